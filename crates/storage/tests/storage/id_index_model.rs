//! Compares the ID index with a map, under crashes at arbitrary I/O operations.

use std::collections::BTreeMap;
use std::sync::Arc;

use pelham_faultfs::MemoryFileSystem;
use pelham_storage::{
    Access, FileSystem, IdIndex, IdIndexConfig, IdLookup, PAGE_BYTES, Result, StagedEntries,
    StorageError,
};
use proptest::prelude::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

type Id = (u16, u128);

#[derive(Clone, Debug)]
enum Step {
    Insert { id_count: usize, seed: u64 },
    Publish,
    Checkpoint,
    RunJob,
    FailAfter { operation_count: u64 },
    Crash { power_loss_seed: Option<u64> },
}

fn generate_step() -> impl Strategy<Value = Step> {
    prop_oneof![
        8 => (1..300_usize, any::<u64>()).prop_map(|(id_count, seed)| Step::Insert { id_count, seed }),
        3 => Just(Step::Publish),
        4 => Just(Step::Checkpoint),
        6 => Just(Step::RunJob),
        1 => (0..150_u64).prop_map(|operation_count| Step::FailAfter { operation_count }),
        1 => any::<Option<u64>>().prop_map(|power_loss_seed| Step::Crash { power_loss_seed }),
    ]
}

/// The value of each ID is its index in `ids`, and the user state is the length of `ids`.
struct Model {
    file_system: Arc<MemoryFileSystem>,
    config: IdIndexConfig,
    index: IdIndex,
    ids: Vec<Id>,
    values: BTreeMap<Id, u64>,
    /// Look-ups of any age since the last restart.
    lookups: Vec<IdLookup>,
    published_count: usize,
    requested_count: usize,
    durable_count: usize,
    is_failure_injected: bool,
}

impl Model {
    fn new(memtable_capacity: usize, seed: u64) -> Self {
        let max_filter_bytes = [0, 1 << 20, 2048][(seed % 3) as usize];
        let (file_system, config) =
            (MemoryFileSystem::new(seed), IdIndexConfig { memtable_capacity, max_filter_bytes });
        let (index, _) =
            IdIndex::open_with_config(file_system.clone(), "ids", config).expect("open");
        let (ids, values) = Default::default();
        Self {
            file_system,
            config,
            index,
            ids,
            values,
            lookups: Vec::new(),
            published_count: 0,
            requested_count: 0,
            durable_count: 0,
            is_failure_injected: false,
        }
    }

    /// Draws ordered, late, random, repeated and extreme IDs, and IDs of other debtors.
    fn generate_id(&self, rng: &mut impl Rng, is_ordered: bool) -> Id {
        let debtor = [0, 1, 2, 7, u16::MAX][rng.random_range(0..5)];
        let earlier_id =
            self.ids.get(rng.random_range(0..=self.ids.len())).copied().unwrap_or_default();
        match rng.random_range(0..10) {
            0 => earlier_id,
            1 => (debtor, earlier_id.1),
            _ if is_ordered => (debtor, self.ids.len() as u128 + rng.random_range(0..20)),
            2 => (7, [0, u128::MAX][rng.random_range(0..2)]),
            _ => (debtor, rng.random()),
        }
    }

    fn insert_ids(&mut self, id_count: usize, seed: u64) -> Result<()> {
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        for _ in 0..id_count {
            let (id, value) =
                (self.generate_id(&mut rng, !seed.is_multiple_of(3)), self.ids.len() as u64);
            if rng.random_ratio(1, 4) {
                self.lookups.extend(self.index.get_reader().look_up_ids(&[id, (id.0, id.1 ^ 1)])?);
                let lookup = self.lookups[rng.random_range(0..self.lookups.len())];
                let staged = &mut StagedEntries::with_capacity(1);
                let is_new = self.index.stage_if_absent(staged, &[], &lookup, value)?;
                assert_eq!(is_new, !self.values.contains_key(&lookup.get_id()), "{lookup:?}");
            }
            let expected = self.values.get(&id).copied();
            assert_eq!(
                self.index.get_or_insert(id.0, id.1, value)?,
                expected,
                "insertion of {id:?}"
            );
            if expected.is_none() {
                self.values.insert(id, value);
                self.ids.push(id);
            }
        }
        Ok(())
    }

    fn try_step(&mut self, step: &Step) -> Result<()> {
        match *step {
            Step::Insert { id_count, seed } => self.insert_ids(id_count, seed)?,
            Step::Publish => {
                self.check_reader();
                self.index.publish();
                self.published_count = self.ids.len();
            }
            Step::Checkpoint => {
                self.index.checkpoint(self.ids.len().to_le_bytes().to_vec(), || Ok(()))?;
                self.requested_count = self.ids.len();
            }
            Step::RunJob => {
                self.index.take_job().map_or(Ok(()), |job| job.run())?;
                self.durable_count = self.requested_count;
            }
            Step::FailAfter { operation_count } => {
                self.file_system.fail_after_operations(Some(operation_count));
                self.is_failure_injected = true;
            }
            Step::Crash { power_loss_seed } => self.restart(power_loss_seed),
        }
        Ok(())
    }

    fn run_steps(&mut self, steps: &[Step], seed: u64) {
        for step in steps {
            if let Err(error) = self.try_step(step) {
                assert!(self.is_failure_injected, "unexpected error: {error}");
                self.restart((!seed.is_multiple_of(4)).then_some(seed));
            }
        }
        self.restart(Some(seed));
    }

    fn restart(&mut self, power_loss_seed: Option<u64>) {
        self.file_system.fail_after_operations(None);
        self.is_failure_injected = false;
        power_loss_seed.inspect(|&seed| self.file_system.lose_power(seed));
        let (index, state) =
            IdIndex::open_with_config(self.file_system.clone(), "ids", self.config)
                .expect("reopen");
        let count =
            state.map_or(0, |state| usize::from_le_bytes(state.try_into().expect("8 bytes")));
        assert!(count >= self.durable_count, "a durable checkpoint was lost");
        assert_eq!(index.get_statistics().entry_count, count as u64);
        self.index = index;
        self.lookups.clear();
        (self.published_count, self.requested_count, self.durable_count) = (count, count, count);
        self.check_reader();
        self.ids.truncate(count);
        self.values.retain(|_, value| *value < count as u64);
    }

    fn check_reader(&self) {
        let reader = self.index.get_reader();
        for (value, &(debtor, id)) in self.ids.iter().enumerate() {
            let expected = (value < self.published_count).then_some(value as u64);
            assert_eq!(reader.get(debtor, id).expect("read"), expected);
        }
    }
}

fn create_checkpoint_steps() -> Vec<Step> {
    (0..4)
        .flat_map(|seed| [Step::Insert { id_count: 70, seed }, Step::Checkpoint, Step::RunJob])
        .collect()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn index_matches_a_map(
        memtable_capacity in prop::sample::select(vec![1, 7, 40, 400]),
        steps in prop::collection::vec(generate_step(), 1..50),
        seed: u64,
    ) {
        Model::new(memtable_capacity, seed).run_steps(&steps, seed);
    }
}

#[test]
fn checkpoints_survive_a_crash_at_every_operation() {
    for seed in 0..2500 {
        let mut steps = vec![Step::FailAfter { operation_count: seed / 5 }];
        steps.extend(create_checkpoint_steps());
        Model::new(8, 1).run_steps(&steps, seed);
    }
}

#[test]
#[should_panic(expected = "reopen")]
fn model_detects_an_ignored_fsync() {
    for seed in 0..20 {
        let mut model = Model::new(8, seed);
        model.run_steps(&create_checkpoint_steps(), seed);
        model.file_system.set_sync_ignored(true);
        model.run_steps(&create_checkpoint_steps(), seed);
    }
}

/// Returns a model whose shards have cold filters, with `step_count` further random steps.
fn run_with_cold_filters(seed: u64, step_count: usize) -> Model {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    // With a seed of 2 modulo 3, `max_filter_bytes` is 2048.
    let mut model = Model::new(20, 3 * seed + 2);
    // Multiples of 3 draw random IDs, which probe every run.
    let generate_insertion = |rng: &mut ChaCha8Rng| Step::Insert {
        id_count: 200,
        seed: 3 * u64::from(rng.random::<u32>()),
    };
    let mut steps = Vec::new();
    for _ in 0..50 {
        steps.extend([generate_insertion(&mut rng), Step::Checkpoint, Step::RunJob]);
    }
    for _ in 0..step_count {
        let failure = Step::FailAfter { operation_count: rng.random_range(0..1500) };
        steps.extend(rng.random_ratio(1, 4).then_some(failure));
        steps.extend([generate_insertion(&mut rng), Step::Checkpoint, Step::RunJob]);
    }
    model.run_steps(&steps, seed);
    model
}

#[test]
fn cold_filters_match_a_map_under_failures_and_power_loss() {
    (0..4).for_each(|seed| drop(run_with_cold_filters(seed, 60)));
}

#[test]
fn corruption_of_a_cold_filter_never_hides_an_id() {
    let Model { file_system, config, ids, .. } = run_with_cold_filters(1, 0);
    let look_up_ids = || -> Result<()> {
        let (index, _) = IdIndex::open_with_config(file_system.clone(), "ids", config)?;
        let lookups = index.get_reader().look_up_ids(&ids)?;
        assert!(lookups.iter().zip(0..).all(|(lookup, value)| lookup.get_value() == Some(value)));
        Ok(())
    };
    // Only a cold filter is shorter than the three pages of a filter, entries and a summary.
    let is_cold_filter = |name: &String| {
        let file = file_system.open_file(name, Access::Direct).expect("open");
        name.ends_with(".run") && file.get_length().expect("length") < 3 * PAGE_BYTES as u64
    };
    let names =
        Vec::from_iter(file_system.list_files().unwrap().into_iter().filter(is_cold_filter));
    assert!(names.len() >= 8, "only {} of 16 shards have a cold filter", names.len());
    for name in names {
        for offset in [9, PAGE_BYTES as u64 + 9] {
            assert!(file_system.corrupt_byte(&name, offset));
            let result = look_up_ids();
            assert!(matches!(result, Err(StorageError::Damaged { .. })), "{name} at {offset}");
            file_system.corrupt_byte(&name, offset);
        }
    }
    look_up_ids().unwrap();
}
