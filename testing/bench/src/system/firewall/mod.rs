//! Cut-offs, link delay and traffic counters, through nftables.
//!
//! A packet passes its sender's rules, then any delay, and then its receiver's rules. So a cut-off
//! acts at the victim's own end of a link, and spares what the victim sent before it. Drops are
//! silent: the sender sees no error, and its TCP backs off as on a real network. The rules look
//! addresses up in sets, whose elements change in one transaction. Each look-up costs every packet
//! CPU time, so a set gets its rule with its first element.

#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, net::Ipv4Addr, ops::Range, time::Duration};

use anyhow::{Context, Result};
use libc::{NF_INET_LOCAL_IN, NF_INET_LOCAL_OUT, NF_INET_PRE_ROUTING, NFT_CMP_EQ, NFT_CMP_NEQ};
use pelham_types::{MemberSet, ValidatorIndex};

use super::{
    delay_line::DelayLine,
    nftables::{
        Expressions, Key, Set, Table, build_queue_verdict, build_verdict, match_destination_port,
        match_random_share, match_socket_group,
    },
};

const LOSS_PERCENT: u32 = 1;
/// The most queues, and so threads, of one delay line.
const MAX_QUEUE_COUNT: u16 = 8;
const VALIDATORS_PER_QUEUE: usize = 15;

/// The pairs of a validator and its own bank's client, whose packets no rule touches.
const SAME_BANK: Set = Set::new("same_bank", Key::Pair);
const OUTBOUND_CUT: Set = Set::new("outbound_cut", Key::Source);
const INBOUND_CUT: Set = Set::new("inbound_cut", Key::Destination);
const OUTBOUND_CUT_LINKS: Set = Set::new("outbound_cut_links", Key::Pair);
const INBOUND_CUT_LINKS: Set = Set::new("inbound_cut_links", Key::Pair);
const LOSSY: Set = Set::new("lossy", Key::Destination);
const DELAYED: Set = Set::new("delayed", Key::Destination);
const SENT: Set = Set { has_counters: true, ..Set::new("sent", Key::Source) };
const RECEIVED: Set = Set { has_counters: true, ..Set::new("received", Key::Destination) };
const SITES: [Set; 3] = [
    Set::new("site0", Key::Source),
    Set::new("site1", Key::Source),
    Set::new("site2", Key::Source),
];

/// A victim, and the peer to which it has no link.
pub type Link = (ValidatorIndex, ValidatorIndex);

/// What happens to the validators' packets.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// Everything that they send is dropped.
    pub outbound_cut: MemberSet,
    /// Everything that is sent to them is dropped.
    pub inbound_cut: MemberSet,
    /// These drop packets in both directions.
    pub cut_links: BTreeSet<Link>,
    /// 1% of what is sent to them is dropped.
    pub lossy: MemberSet,
    /// What is sent to them, or to their banks' clients, takes [`Topology::extra_delay`] longer.
    pub delayed: MemberSet,
}

/// Which of an address's packets are its validator's.
#[derive(Clone, Copy, Debug)]
pub enum Scope {
    /// All of them. The address is on the loopback interface.
    WholeAddress,
    /// Those to its listening `ports`, and those of the sockets of the process group id `group`.
    /// The machine's clients and its other programs stay online.
    Process { ports: [u16; 2], group: u32 },
}

#[derive(Clone, Debug)]
pub struct Topology {
    /// Each validator's address.
    pub validators: Vec<Ipv4Addr>,
    /// The address of each bank's client.
    pub clients: Vec<Ipv4Addr>,
    /// The validators whose ends of the links are on this machine.
    pub local: MemberSet,
    pub scope: Scope,
    /// The one-way delay between the three sites. Bank `i` is at site `i % 3`.
    pub site_delay: Option<Duration>,
    pub extra_delay: Option<Duration>,
}

pub struct Firewall {
    table: Table,
    topology: Topology,
    filter: Filter,
    /// The names of the filter's sets that have had an element.
    used_sets: BTreeSet<&'static str>,
    delay_lines: Vec<DelayLine>,
}

impl Firewall {
    /// Installs the rules, with an empty filter.
    pub fn install(topology: Topology) -> Result<Self> {
        let context = "cannot install nftables rules, which need CAP_NET_ADMIN and Linux 5.13";
        let table =
            Table::create(format!("pelham-bench-{}", std::process::id())).context(context)?;
        let mut firewall = Self {
            table,
            topology,
            filter: Filter::default(),
            used_sets: BTreeSet::new(),
            delay_lines: Vec::new(),
        };
        firewall.add_sets();
        for (name, hook, rules) in firewall.build_validator_chains() {
            firewall.table.add_chain(name, hook, 0, rules);
        }
        firewall.add_delay_chains()?;
        firewall.table.commit_transaction().context(context)?;
        Ok(firewall)
    }

    /// Replaces the filter atomically.
    pub fn set_filter(&mut self, filter: Filter) -> Result<()> {
        let old_keys = self.topology.list_keys(&self.filter);
        let used_count = self.used_sets.len();
        for ((set, old), (_, new)) in old_keys.into_iter().zip(self.topology.list_keys(&filter)) {
            self.table.remove_elements(set, old.difference(&new).cloned());
            self.table.add_elements(set, new.difference(&old).cloned());
            self.used_sets.extend((!new.is_empty()).then_some(set.name));
        }
        if self.used_sets.len() > used_count {
            for (name, _, rules) in self.build_validator_chains() {
                self.table.replace_rules(name, rules);
            }
        }
        self.table.commit_transaction().context("cannot update the nftables sets")?;
        self.filter = filter;
        Ok(())
    }

    /// Returns the bytes that each local validator has received from and sent to other banks.
    pub fn read_traffic_bytes(&self) -> Result<Vec<(ValidatorIndex, [u64; 2])>> {
        let counts = [self.table.read_byte_counts(RECEIVED)?, self.table.read_byte_counts(SENT)?];
        let find_bytes = |index: ValidatorIndex| {
            let key = self.topology.build_key(index);
            let find = |counts: &Vec<(Vec<u8>, u64)>| {
                counts.iter().find(|(other, _)| *other == key).map_or(0, |(_, bytes)| *bytes)
            };
            (index, counts.each_ref().map(find))
        };
        Ok(self.topology.local.iter().map(find_bytes).collect())
    }

    pub fn get_delay_overflow_count(&self) -> u64 {
        self.delay_lines.iter().map(DelayLine::get_overflow_count).sum()
    }

    fn add_sets(&mut self) {
        let Self { table, topology, filter, .. } = self;
        topology.list_keys(filter).into_iter().for_each(|(set, _)| table.add_set(set));
        [SAME_BANK, SENT, RECEIVED].into_iter().chain(SITES).for_each(|set| table.add_set(set));
        for index in topology.local.iter() {
            let [validator, client] = topology.build_bank_keys(index);
            let pairs = [[&validator[..], &client].concat(), [&client[..], &validator].concat()];
            table.add_elements(SAME_BANK, pairs);
            table.add_elements(SENT, [validator.clone()]);
            table.add_elements(RECEIVED, [validator.clone()]);
            table.add_elements(SITES[usize::from(index) % SITES.len()], [validator, client]);
        }
    }

    /// Returns each chain's name, hook and rules.
    fn build_validator_chains(&self) -> [(&'static str, i32, Vec<Expressions>); 2] {
        let drop = build_verdict(libc::NF_DROP);
        // A drop on output would fail the sender's call, but a queue without a reader does not.
        let (outbound_hook, outbound_drop, outbound_scopes, inbound_scopes) = match self
            .topology
            .scope
        {
            Scope::WholeAddress => (NF_INET_PRE_ROUTING, drop.clone(), vec![vec![]], vec![vec![]]),
            Scope::Process { ports, group } => {
                let other_ports = ports.map(|port| match_destination_port(NFT_CMP_NEQ, port));
                let mut inbound =
                    ports.map(|port| match_destination_port(NFT_CMP_EQ, port)).to_vec();
                inbound.push([other_ports.concat(), match_socket_group(group)].concat());
                let silent_drop = build_queue_verdict(allocate_queues(0, 1));
                (NF_INET_LOCAL_OUT, silent_drop, vec![match_socket_group(group)], inbound)
            }
        };
        let build_rules = |actions: &[(Set, Expressions)], counter: Set, scopes: &[Expressions]| {
            let used = actions.iter().filter(|(set, _)| self.used_sets.contains(set.name));
            let rules = used.map(|(set, action)| [&set.match_members()[..], action].concat());
            restrict_rules(&Vec::from_iter(rules.chain([counter.match_members()])), scopes)
        };
        let outbound = [(OUTBOUND_CUT, outbound_drop.clone()), (OUTBOUND_CUT_LINKS, outbound_drop)];
        let inbound = [
            (INBOUND_CUT, drop.clone()),
            (INBOUND_CUT_LINKS, drop.clone()),
            (LOSSY, [match_random_share(LOSS_PERCENT), drop].concat()),
        ];
        [
            ("outbound", outbound_hook, build_rules(&outbound, SENT, &outbound_scopes)),
            ("inbound", NF_INET_LOCAL_IN, build_rules(&inbound, RECEIVED, &inbound_scopes)),
        ]
    }

    /// Packets wait on arrival, where they no longer count toward the sender's socket buffer.
    fn add_delay_chains(&mut self) -> Result<()> {
        let match_other_site =
            |site: Set| [site.match_members(), site.match_others(Key::Destination)].concat();
        let chains = [
            ("sites", self.topology.site_delay, SITES.map(match_other_site).to_vec()),
            ("extra_delay", self.topology.extra_delay, vec![DELAYED.match_members()]),
        ];
        for (priority, (name, delay, conditions)) in (1..).zip(chains) {
            let Some(delay) = delay else { continue };
            let queues = allocate_queues(priority, self.topology.local.len());
            self.delay_lines.push(DelayLine::start(queues.clone(), delay)?);
            let rules = restrict_rules(&[build_queue_verdict(queues)], &conditions);
            self.table.add_chain(name, NF_INET_PRE_ROUTING, priority.into(), rules);
        }
        Ok(())
    }
}

impl Topology {
    /// Returns the elements that `filter` puts into each set, for the local validators.
    fn list_keys(&self, filter: &Filter) -> [(Set, BTreeSet<Vec<u8>>); 6] {
        let iter_local = |members: MemberSet| members.intersect(&self.local).iter();
        let collect_keys =
            |members| iter_local(members).map(|index| self.build_key(index)).collect();
        let links = filter.cut_links.iter().filter(|(victim, _)| self.local.contains(*victim));
        let build_pair = |from, to| [self.build_key(from), self.build_key(to)].concat();
        [
            (OUTBOUND_CUT, collect_keys(filter.outbound_cut)),
            (INBOUND_CUT, collect_keys(filter.inbound_cut)),
            (OUTBOUND_CUT_LINKS, links.clone().map(|link| build_pair(link.0, link.1)).collect()),
            (INBOUND_CUT_LINKS, links.map(|link| build_pair(link.1, link.0)).collect()),
            (LOSSY, collect_keys(filter.lossy)),
            (
                DELAYED,
                iter_local(filter.delayed).flat_map(|index| self.build_bank_keys(index)).collect(),
            ),
        ]
    }

    fn build_key(&self, index: ValidatorIndex) -> Vec<u8> {
        self.validators[usize::from(index)].octets().into()
    }

    /// Returns the keys of validator `index` and of its bank's client.
    fn build_bank_keys(&self, index: ValidatorIndex) -> [Vec<u8>; 2] {
        [self.build_key(index), self.clients[usize::from(index)].octets().into()]
    }
}

/// Returns a chain that applies `rules` under each of `conditions`, except within a bank.
fn restrict_rules(rules: &[Expressions], conditions: &[Expressions]) -> Vec<Expressions> {
    let exemption = [SAME_BANK.match_members(), build_verdict(libc::NF_ACCEPT)].concat();
    let restricted = (rules.iter())
        .flat_map(|rule| conditions.iter().map(move |condition| [&condition[..], rule].concat()));
    std::iter::once(exemption).chain(restricted).collect()
}

/// Returns the queue numbers of `group`, which is below 4. They depend on the process id, so that
/// several benchmarks can share a network namespace.
fn allocate_queues(group: u16, validator_count: usize) -> Range<u16> {
    let first = ((std::process::id() % 2000 + 1) as u16 * 4 + group) * MAX_QUEUE_COUNT;
    first..first + validator_count.div_ceil(VALIDATORS_PER_QUEUE).min(MAX_QUEUE_COUNT.into()) as u16
}
