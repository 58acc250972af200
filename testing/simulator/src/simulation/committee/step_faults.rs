//! Interrupts machines at the steps of a committee change.

use rand::Rng;

use super::{CommitteeEvent, HostId};
use crate::{
    ChangeStep, Interruption, StepFault, Violation,
    simulation::{Event, Simulation},
};

impl Simulation {
    pub(super) fn is_fault_armed(&self, host: HostId, steps: &[ChangeStep]) -> bool {
        self.committee
            .armed_faults
            .iter()
            .any(|(it, fault)| *it == host && steps.contains(&fault.step))
    }

    /// Fires the faults that wait for `host` to reach `step`. Returns whether one is immediate.
    pub(super) fn trigger_faults(&mut self, host: HostId, step: ChangeStep) -> bool {
        let faults = self
            .committee
            .armed_faults
            .extract_if(.., |(it, fault)| *it == host && fault.step == step);
        let faults = Vec::from_iter(faults.map(|(_, fault)| fault));
        for fault in &faults {
            let event = Event::Committee(CommitteeEvent::Interrupt(host, *fault));
            match fault.delay_us {
                0 => self.interrupt_host(host, *fault),
                delay_us => self.schedule_event(self.now_us + delay_us, event),
            }
        }
        faults.iter().any(|fault| fault.delay_us == 0)
    }

    pub(super) fn interrupt_host(&mut self, host: HostId, fault: StepFault) {
        match fault.interruption {
            Interruption::Kill => self.stop_host(host),
            Interruption::LosePower => {
                self.stop_host(host);
                let seed = self.rng.random();
                self.get_host(host).lose_power(seed);
            }
            cut => self.get_host(host).interruption = Some(cut),
        }
        let event = Event::Committee(CommitteeEvent::EndInterruption(host, fault));
        self.schedule_event(self.now_us + fault.duration_us, event);
    }

    pub(super) fn end_interruption(
        &mut self,
        host: HostId,
        fault: StepFault,
    ) -> Result<(), Violation> {
        match (fault.interruption, self.find_index(host)) {
            (Interruption::CutOff | Interruption::CutOutbound, _) => {
                self.get_host(host).interruption = None
            }
            (_, Some(index)) => self.start_process(index)?,
            (_, None) => _ = self.start_member(host)?,
        }
        Ok(())
    }

    pub(super) fn stop_host(&mut self, host: HostId) {
        match self.find_index(host) {
            Some(index) => self.stop_process(index),
            None => self.get_host(host).stop_process(),
        }
    }
}
