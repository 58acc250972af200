//! Records one validator's inputs and disk, as the starting point for fuzzing.

use std::sync::Arc;

use pelham_faultfs::{MemoryFileSystem, Snapshot};
use pelham_types::ValidatorIndex;
use pelham_validator::{InProcessMirror, Input, Now, ValidatorSetup};

use super::Simulation;
use crate::Scenario;

/// A run without faults, as validator 0 saw it.
pub(crate) struct Recording {
    /// Its inputs, except those from its own executor.
    pub inputs: Vec<(Now, Input)>,
    pub first_disk: Snapshot,
    pub last_disk: Snapshot,
    setup: ValidatorSetup,
}

impl Recording {
    pub fn new(scenario: Scenario) -> Self {
        let mut simulation = Simulation::new(scenario);
        let first_disk = simulation.machines[0].file_system.take_snapshot();
        // Validator 0 starts first, so a copy of the generator gives the seed of its restart nonce.
        let rng = simulation.rng.clone();
        let setup = simulation.create_setup(ValidatorIndex(0));
        (simulation.rng, simulation.recorded_inputs) = (rng, Some(Vec::new()));
        simulation.run_events().expect("a run without faults breaks no promise");
        let mut inputs = simulation.recorded_inputs.unwrap_or_default();
        inputs.retain(|(_, input)| !matches!(input, Input::Executed(_)));
        Self {
            inputs,
            first_disk,
            last_disk: simulation.machines[0].file_system.take_snapshot(),
            setup,
        }
    }

    /// Returns validator 0's set-up on `file_system`.
    pub fn create_setup(&self, file_system: Arc<MemoryFileSystem>) -> ValidatorSetup {
        let ValidatorSetup { network, identity, cryptography, .. } = &self.setup;
        ValidatorSetup {
            network: network.clone(),
            identity: identity.clone(),
            cryptography: cryptography.clone(),
            file_system,
            mirror: Arc::new(InProcessMirror::default()),
            ..self.setup
        }
    }
}
