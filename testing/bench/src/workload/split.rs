//! Divides the largest banks among several clients, which run on the least loaded machines.

use pelham_types::{AccountId, Partition, TransferId, ValidatorIndex};

use super::Workload;

/// A validator accepts 64 connections with one key, and each client has two.
const MAX_PART_COUNT: usize = 16;

/// The *parts* of each member. Each is a client that submits and streams one partition.
#[derive(Debug, PartialEq, Eq)]
pub struct Split(Vec<Vec<(Partition, ValidatorIndex)>>);

impl Split {
    /// Gives a member a part for each `max_rate` transfers a second that it sends and receives in
    /// `whole_load`. The first is on its own machine, and each other one on another of the first
    /// `honest_count`. All machines compute the same.
    pub fn new(
        whole_load: &Workload,
        (member_count, honest_count): (usize, usize),
        max_rate: Option<u32>,
    ) -> Self {
        let mut counts = vec![0; member_count];
        for index in 0..max_rate.map_or(0, |_| whole_load.get_submission_count()) {
            let submission = whole_load.get_submission(index);
            counts[usize::from(submission.debtor)] += 1;
            counts.get_mut(usize::from(submission.creditor)).into_iter().for_each(|x| *x += 1);
        }
        let max_count = u64::from(max_rate.unwrap_or(1)) * whole_load.get_duration_us() / 1_000_000;
        let count_parts = |count: u64| {
            (count.div_ceil(max_count.max(1)) as usize).clamp(1, MAX_PART_COUNT.min(honest_count))
        };
        let mut loads = Vec::from_iter(counts.iter().map(|&x| x / count_parts(x) as u64));
        let place_parts = |(member, &count): (usize, &u64)| {
            let (mut hosts, part_count) = (vec![member], count_parts(count));
            while hosts.len() < part_count {
                let others = (0..honest_count).filter(|host| !hosts.contains(host));
                let host = others.min_by_key(|&host| loads[host]).expect("part_count is limited");
                loads[host] += count / part_count as u64;
                hosts.push(host);
            }
            let build_part = |(index, host)| {
                let partition = Partition::new(index, part_count as u32);
                (partition.expect("part_count is limited"), ValidatorIndex::from_position(host))
            };
            (0..).zip(hosts).map(build_part).collect()
        };
        Self(counts.iter().enumerate().map(place_parts).collect())
    }

    /// Iterates over the member, the partition and the machine of each part.
    pub fn iter_parts(&self) -> impl Iterator<Item = (AccountId, Partition, ValidatorIndex)> {
        let members = (0..).map(AccountId).zip(&self.0);
        members.flat_map(|(member, parts)| parts.iter().map(move |part| (member, part.0, part.1)))
    }

    /// Returns the machine that submits the transfer `id` of `debtor`.
    pub fn find_host(&self, debtor: AccountId, id: TransferId) -> ValidatorIndex {
        let part = self.0[usize::from(debtor)].iter().find(|part| part.0.contains_id(id));
        part.expect("the partitions cover all ids").1
    }
}
