//! The generated load: each submission is a pure function of the seed and its sequence number.
//!
//! The skew is that of a retail payment system. Member 0 sends 27% of the transfers, members 0 to
//! 9 send 70%, and member n / 2 receives 40%.

use std::sync::Arc;

use pelham_types::{AccountId, CurrencyCode, MAX_ACCOUNTS, TransferId, ValidatorIndex};

use super::{Mode, Split, Submission, Terms, random::SplitMix};

/// The first member of each group of debtors, and the group's share. Zipf's law applies within it.
const DEBTOR_GROUPS: [(usize, f64); 3] = [(0, 0.27), (1, 0.43), (10, 0.30)];
const LARGEST_CREDITOR_SHARE: f64 = 0.4;
const ADDED_CREDITORS_SHARE: f64 = 0.3;
const MAX_AMOUNT: u64 = 1_000_000;

/// The parameters of a generated load.
#[derive(Clone, Debug, clap::Args)]
pub struct LoadShape {
    /// Transfers per second
    #[arg(long, default_value_t = 1000)]
    pub rate: u32,
    /// Length of the load, in seconds
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..))]
    pub duration: u32,
    /// Length of each payload
    #[arg(long, default_value_t = 2048, value_parser = clap::value_parser!(u32).range(..=65536))]
    pub payload_bytes: u32,
    /// Use random ids, like UETRs, instead of time-ordered ones
    #[arg(long)]
    pub random_ids: bool,
    /// Let member 0 send every transfer
    #[arg(long)]
    pub single_debtor: bool,
    /// Reserve each payment, and let its creditor accept it at once
    #[arg(long)]
    pub two_phase: bool,
    /// Open accounts up to this number. The added ones receive 30% of the transfers, in equal shares
    #[arg(long, value_name = "COUNT", conflicts_with = "two_phase", value_parser = clap::value_parser!(u16).range(..=MAX_ACCOUNTS as i64))]
    pub accounts: Option<u16>,
    /// Add currencies up to this number. The transfers use all equally
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u8).range(..=26))]
    pub currencies: Option<u8>,
    /// Set a cut-over, so that the ledger keeps each account's totals of the day
    #[arg(long)]
    pub business_days: bool,
    /// Also retry this many transfers per second, drawn at random from those before --repeat-from
    #[arg(long, value_name = "RATE", default_value_t = 0, requires = "repeat_from")]
    pub repeat_rate: u32,
    /// The second of the load at which those retries start
    #[arg(long, value_name = "SECONDS", requires = "repeat_rate", value_parser = clap::value_parser!(u32).range(1..))]
    pub repeat_from: Option<u32>,
}

/// The transfers that one machine submits under a split, or else all.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Shard(pub Option<(ValidatorIndex, Arc<Split>)>);

/// One shard of the generated load.
pub struct GeneratedLoad {
    shape: LoadShape,
    seed: u64,
    shard: Shard,
    /// The sequence number of each of the shard's submissions, unless it is the whole load.
    sequences: Option<Vec<u32>>,
    currencies: Vec<CurrencyCode>,
    /// The upper end of each debtor's part of the unit interval.
    cumulative_shares: Vec<f64>,
}

impl Shard {
    pub const WHOLE: Self = Self(None);

    pub fn contains_transfer(&self, debtor: AccountId, id: TransferId) -> bool {
        self.0.as_ref().is_none_or(|(machine, split)| split.find_host(debtor, id) == *machine)
    }

    fn contains_debtor(&self, debtor: AccountId) -> bool {
        self.0.as_ref().is_none_or(|(machine, split)| {
            split.iter_parts().any(|(member, _, host)| (member, host) == (debtor, *machine))
        })
    }
}

impl LoadShape {
    /// Returns the length of the period without retries.
    fn get_repeat_start_seconds(&self) -> u64 {
        self.repeat_from.map_or(self.duration, |seconds| seconds.min(self.duration)).into()
    }

    /// Returns the time of `slot`, which is a sequence number plus a fraction.
    fn compute_time_us(&self, slot: f64) -> u64 {
        let rate = f64::from(self.rate);
        let early_slots = slot.min(rate * self.get_repeat_start_seconds() as f64);
        (early_slots * 1e6 / rate
            + (slot - early_slots) * 1e6 / (rate + f64::from(self.repeat_rate))) as u64
    }
}

impl GeneratedLoad {
    pub fn new(
        shape: LoadShape,
        seed: u64,
        shard: Shard,
        member_count: usize,
        currencies: Vec<CurrencyCode>,
    ) -> Self {
        let cumulative_shares = compute_cumulative_shares(member_count);
        let whole = Self { shape, seed, shard, sequences: None, currencies, cumulative_shares };
        let is_in_shard = |index: &u32| {
            let Submission { debtor, id, .. } = whole.generate_submission(*index as usize);
            whole.shard.contains_transfer(debtor, id)
        };
        let all = 0..whole.get_submission_count() as u32;
        let sequences = (whole.shard != Shard::WHOLE).then(|| all.filter(is_in_shard).collect());
        Self { sequences, ..whole }
    }

    pub fn get_submission_count(&self) -> usize {
        let LoadShape { rate, duration, repeat_rate, .. } = self.shape;
        let repeat_seconds = duration as usize - self.shape.get_repeat_start_seconds() as usize;
        let total_count = rate as usize * duration as usize + repeat_rate as usize * repeat_seconds;
        self.sequences.as_ref().map_or(total_count, Vec::len)
    }

    pub fn get_duration_us(&self) -> u64 {
        u64::from(self.shape.duration) * 1_000_000
    }

    pub fn is_two_phase(&self) -> bool {
        self.shape.two_phase
    }

    pub fn list_debtors(&self) -> Vec<AccountId> {
        (0..=self.find_debtor(1.0).0)
            .map(AccountId)
            .filter(|debtor| self.shard.contains_debtor(*debtor))
            .collect()
    }

    pub fn generate_submission(&self, index: usize) -> Submission {
        let sequence = self.get_sequence(index);
        let new @ Submission { submit_at_us, .. } = self.generate_new_submission(sequence);
        let original = self.find_original(sequence).map(|x| self.generate_new_submission(x));
        Submission { submit_at_us, ..original.unwrap_or(new) }
    }

    /// Returns the index of the submission that submission `index` retries, or else `index`.
    pub fn get_first_index(&self, index: usize) -> usize {
        let Some(original) = self.find_original(self.get_sequence(index)) else { return index };
        let find_index = |all: &Vec<u32>| all.partition_point(|x| u64::from(*x) < original);
        self.sequences.as_ref().map_or(original as usize, find_index)
    }

    fn get_sequence(&self, index: usize) -> u64 {
        self.sequences.as_ref().map_or(index as u64, |all| all[index].into())
    }

    /// Returns the sequence number that `sequence` retries, if it is a retry.
    fn find_original(&self, sequence: u64) -> Option<u64> {
        let [rate, repeat_rate] = [self.shape.rate, self.shape.repeat_rate].map(u64::from);
        let original_count = rate * self.shape.get_repeat_start_seconds();
        let mut random =
            (sequence >= original_count).then(|| SplitMix::from_parts(&[!self.seed, sequence]))?;
        let is_retry = random.generate_word() % (rate + repeat_rate) < repeat_rate;
        random.generate_word().checked_rem(original_count).filter(|_| is_retry)
    }

    fn generate_new_submission(&self, sequence: u64) -> Submission {
        let mut random = SplitMix::from_parts(&[self.seed, sequence]);
        // The first word is a bijection of `sequence`, so random ids are unique too.
        let unique_word = random.generate_word();
        let high_word = if self.shape.random_ids { random.generate_word() } else { sequence };
        let slot = sequence as f64 + random.generate_fraction();
        let debtor = self.find_debtor(random.generate_fraction());
        let mode = if self.shape.two_phase { Mode::TwoPhase } else { Mode::Immediate };
        Submission {
            submit_at_us: self.shape.compute_time_us(slot),
            id: TransferId::from_u64_pair(high_word, unique_word),
            debtor,
            creditor: self.draw_creditor(debtor, &mut random),
            amount: (1 + random.generate_word() % MAX_AMOUNT) as i64,
            currency: self.currencies[random.generate_word() as usize % self.currencies.len()],
            payload_bytes: self.shape.payload_bytes,
            terms: Terms { mode, ..Terms::default() },
        }
    }

    fn find_debtor(&self, fraction: f64) -> AccountId {
        if self.shape.single_debtor {
            return AccountId(0);
        }
        self.find_member(fraction)
    }

    fn find_member(&self, point: f64) -> AccountId {
        let member = self.cumulative_shares.partition_point(|end| *end <= point);
        AccountId(member.min(self.cumulative_shares.len() - 1) as u16)
    }

    fn draw_creditor(&self, debtor: AccountId, random: &mut SplitMix) -> AccountId {
        let member_count = self.cumulative_shares.len() as u16;
        let added_count = self.shape.accounts.unwrap_or(0).saturating_sub(member_count);
        let fraction = random.generate_fraction();
        let creditor = if fraction < LARGEST_CREDITOR_SHARE {
            AccountId(member_count / 2)
        } else if added_count > 0 && fraction < LARGEST_CREDITOR_SHARE + ADDED_CREDITORS_SHARE {
            AccountId(member_count + (random.generate_word() % u64::from(added_count)) as u16)
        } else {
            self.find_member(random.generate_fraction())
        };
        if creditor == debtor { AccountId((creditor.0 + 1) % member_count) } else { creditor }
    }
}

fn compute_cumulative_shares(member_count: usize) -> Vec<f64> {
    let mut shares = Vec::with_capacity(member_count);
    for (group, (first_member, group_share)) in DEBTOR_GROUPS.into_iter().enumerate() {
        let end = DEBTOR_GROUPS.get(group + 1).map_or(member_count, |(next, _)| *next);
        let weights = (first_member..end.min(member_count)).map(|member| 1.0 / (member + 1) as f64);
        let total_weight: f64 = weights.clone().sum();
        shares.extend(weights.map(|weight| group_share * weight / total_weight));
    }
    let total_share: f64 = shares.iter().sum();
    let accumulate = |sum: &mut f64, share: &f64| {
        *sum += share / total_share;
        Some(*sum)
    };
    shares.iter().scan(0.0, accumulate).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::workload::Workload;

    fn build_split(max_rate: Option<u32>) -> Arc<Split> {
        let whole_load = Workload::Generated(build_load(Shard::WHOLE, true));
        Split::new(&whole_load, (120, 87), max_rate).into()
    }

    fn build_load(shard: Shard, random_ids: bool) -> GeneratedLoad {
        let shape = LoadShape {
            rate: 30_001,
            duration: 2,
            payload_bytes: 2048,
            random_ids,
            single_debtor: false,
            two_phase: false,
            accounts: None,
            currencies: None,
            business_days: false,
            repeat_rate: 0,
            repeat_from: None,
        };
        GeneratedLoad::new(shape, 1, shard, 120, vec![CurrencyCode(*b"EUR")])
    }

    fn list_submissions(load: &GeneratedLoad) -> Vec<Submission> {
        (0..load.get_submission_count()).map(|index| load.generate_submission(index)).collect()
    }

    #[test]
    fn shards_add_up_to_the_skewed_load() {
        for (count, max_rate) in [(1, None), (120, None), (120, Some(3000))] {
            let (mut all, split) = (Vec::new(), build_split(max_rate));
            for index in 0..count {
                let machine = (ValidatorIndex::from_position(index), Arc::clone(&split));
                let load = build_load(Shard((count > 1).then_some(machine)), count > 1);
                let (submissions, debtors) = (list_submissions(&load), load.list_debtors());
                assert!(submissions.is_sorted_by_key(|submission| submission.submit_at_us));
                assert!(submissions.iter().all(|submission| debtors.contains(&submission.debtor)));
                match max_rate {
                    None => assert!(count == 1 || debtors == [AccountId(index as u16)]),
                    Some(rate) => {
                        assert!(submissions.len() <= 2 * rate as usize, "machine {index}")
                    }
                }
                all.extend(submissions);
            }
            let compute_percent = |filter: fn(&&Submission) -> bool| {
                (all.iter().filter(filter).count() as f64 * 100.0 / all.len() as f64).round()
            };
            assert_eq!(compute_percent(|submission| submission.debtor == AccountId(0)), 27.0);
            assert_eq!(compute_percent(|submission| submission.debtor < AccountId(10)), 70.0);
            assert_eq!(compute_percent(|submission| submission.creditor == AccountId(60)), 40.0);
            assert!(all.iter().all(|submission| submission.debtor != submission.creditor));
            let ids: BTreeSet<_> = all.iter().map(|submission| submission.id).collect();
            assert_eq!(ids.len(), 60_002);
        }
    }

    #[test]
    fn retries_repeat_early_submissions_of_their_shard_at_their_own_rate() {
        let shard = Shard(Some((ValidatorIndex(0), build_split(None))));
        let shape = LoadShape {
            repeat_rate: 60_000,
            repeat_from: Some(1),
            ..build_load(shard.clone(), true).shape
        };
        let load = GeneratedLoad::new(shape, 1, shard, 120, vec![CurrencyCode(*b"EUR")]);
        let (submissions, mut retry_count) = (list_submissions(&load), 0);
        assert!(submissions.is_sorted_by_key(|submission| submission.submit_at_us));
        for index in (0..submissions.len()).filter(|index| load.get_first_index(*index) != *index) {
            let (retry, original) = (submissions[index], submissions[load.get_first_index(index)]);
            assert_eq!([original, retry].map(|x| x.submit_at_us / 1_000_000), [0, 1]);
            assert_eq!(Submission { submit_at_us: original.submit_at_us, ..retry }, original);
            retry_count += 1;
        }
        assert!((15_500..17_000).contains(&retry_count), "{retry_count} is not 27% of the retries");
    }

    #[test]
    fn added_accounts_receive_their_share_equally() {
        let shape = LoadShape { accounts: Some(1120), ..build_load(Shard::WHOLE, true).shape };
        let load = GeneratedLoad::new(shape, 1, Shard::WHOLE, 120, vec![CurrencyCode(*b"EUR")]);
        let creditors = list_submissions(&load).into_iter().map(|submission| submission.creditor.0);
        let added = Vec::from_iter(creditors.filter(|creditor| *creditor >= 120));
        assert!((17_500..18_500).contains(&added.len()), "{} is not 30%", added.len());
        assert_eq!(BTreeSet::from_iter(added), BTreeSet::from_iter(120..1120));
    }

    #[test]
    fn payloads_are_repeatable_and_use_all_byte_values() {
        let submissions = list_submissions(&build_load(Shard::WHOLE, false));
        let payload = submissions[0].build_payload();
        assert_eq!((payload.len(), &payload), (2048, &submissions[0].build_payload()));
        assert_ne!(payload, submissions[1].build_payload());
        assert!(payload.iter().collect::<BTreeSet<_>>().len() > 250);
    }
}
