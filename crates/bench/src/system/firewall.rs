//! Silent packet drops through nftables, programmed over netlink.
//!
//! Packets are dropped on arrival, so the sender sees no error and its TCP backs off as on a real
//! network. The rules are fixed and look addresses up in three sets. A change replaces the sets'
//! elements in one transaction, so an attacker moves without a gap or an overlap. The table belongs
//! to the netlink socket, so the kernel removes it when the process ends, however it ends.

use std::net::Ipv4Addr;

use anyhow::{Context, Result};
use nix::sys::socket::SockProtocol;
use pelham_types::MemberSet;

use super::netlink::{Attributes, Message, NetlinkSocket};

const CHAIN: &str = "input";
const MUTED_SET: &str = "muted";
const DEAFENED_SET: &str = "deafened";
const LOSSY_SET: &str = "lossy";
const LOSS_PERCENT: u32 = 1;

// From linux/netfilter/nf_tables.h. Other attribute numbers are commented where they are used.
const NFT_TABLE_F_OWNER: i32 = 2;
const NFTA_LIST_ELEM: u16 = 1;
const NFTA_DATA_VALUE: u16 = 1;
const NFTA_DATA_VERDICT: u16 = 2;

/// The validators whose packets are dropped.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Filter {
    /// Everything that they send is dropped.
    pub muted: MemberSet,
    /// Everything that is sent to them is dropped.
    pub deafened: MemberSet,
    /// 1% of what is sent to them is dropped.
    pub lossy: MemberSet,
}

/// Which of an address's packets are its validator's.
#[derive(Clone, Copy, Debug)]
pub enum Scope {
    /// All of them.
    WholeAddress,
    /// Those to or from `mesh_port` at either end, or `service_port` at the validator's end. The
    /// machine's clients and its other programs stay online.
    Ports { mesh_port: u16, service_port: u16 },
}

#[derive(Clone, Copy)]
enum End {
    Source,
    Destination,
}

pub struct Firewall {
    socket: NetlinkSocket,
    table: String,
    addresses: Vec<Ipv4Addr>,
    filter: Filter,
}

impl Firewall {
    /// Installs the rules, with empty sets. `addresses` has each validator's address.
    pub fn install(addresses: Vec<Ipv4Addr>, scope: Scope) -> Result<Self> {
        let context = "cannot install nftables rules, which need CAP_NET_ADMIN and Linux 5.13";
        let socket = NetlinkSocket::open(SockProtocol::NetlinkNetFilter).context(context)?;
        let table = format!("pelham-bench-{}", std::process::id());
        let firewall = Self { socket, table, addresses, filter: Filter::default() };
        let mut messages = vec![firewall.build_table(), firewall.build_chain()];
        let sets = [
            (MUTED_SET, End::Source),
            (DEAFENED_SET, End::Destination),
            (LOSSY_SET, End::Destination),
        ];
        for (set_id, (set, end)) in (1..).zip(sets) {
            messages.push(firewall.build_set(set, set_id));
            for port_match in list_port_matches(scope, end) {
                messages.push(firewall.build_rule(set, end, port_match));
            }
        }
        firewall.commit_transaction(messages).context(context)?;
        Ok(firewall)
    }

    /// Replaces the filter atomically.
    pub fn set_filter(&mut self, filter: Filter) -> Result<()> {
        let sets = [
            (MUTED_SET, self.filter.muted, filter.muted),
            (DEAFENED_SET, self.filter.deafened, filter.deafened),
            (LOSSY_SET, self.filter.lossy, filter.lossy),
        ];
        let mut messages = Vec::new();
        for (set, old, new) in sets {
            messages.extend(self.build_elements(libc::NFT_MSG_DELSETELEM, set, old.subtract(&new)));
            messages.extend(self.build_elements(libc::NFT_MSG_NEWSETELEM, set, new.subtract(&old)));
        }
        self.commit_transaction(messages).context("cannot update the nftables sets")?;
        self.filter = filter;
        Ok(())
    }

    fn commit_transaction(&self, mut messages: Vec<Message>) -> nix::Result<()> {
        if messages.is_empty() {
            return Ok(());
        }
        let body = [0, 0, 0, libc::NFNL_SUBSYS_NFTABLES as u8];
        messages.insert(0, Message::new(libc::NFNL_MSG_BATCH_BEGIN as u16, 0, &body));
        messages.push(Message::new(libc::NFNL_MSG_BATCH_END as u16, 0, &body));
        self.socket.send_messages(&messages)
    }

    /// Builds a request whose first attribute is the table's name, as it is in every request.
    fn build_message(&self, kind: i32, attributes: Attributes) -> Message {
        let table = Attributes::default().add_string(1, &self.table);
        let body = [&[libc::NFPROTO_IPV4 as u8, 0, 0, 0], &table.0[..], &attributes.0].concat();
        let flags = if kind == libc::NFT_MSG_DELSETELEM { 0 } else { libc::NLM_F_CREATE };
        Message::new((libc::NFNL_SUBSYS_NFTABLES << 8 | kind) as u16, flags, &body)
    }

    fn build_table(&self) -> Message {
        let attributes = Attributes::default().add_number(2 /* flags */, NFT_TABLE_F_OWNER);
        self.build_message(libc::NFT_MSG_NEWTABLE, attributes)
    }

    fn build_chain(&self) -> Message {
        let hook = Attributes::default()
            .add_number(1 /* hook number */, libc::NF_INET_LOCAL_IN)
            .add_number(2 /* priority */, 0);
        let attributes = Attributes::default()
            .add_string(3 /* name */, CHAIN)
            .add_nested(4 /* hook */, hook)
            .add_string(7 /* type */, "filter");
        self.build_message(libc::NFT_MSG_NEWCHAIN, attributes)
    }

    fn build_set(&self, set: &str, set_id: i32) -> Message {
        // A size limit selects the fixed hash table, which has the cheapest look-up.
        let description = Attributes::default().add_number(1 /* size */, 1024);
        let attributes = Attributes::default()
            .add_string(2 /* name */, set)
            .add_number(4 /* key type */, 7 /* ipv4_addr */)
            .add_number(5 /* key length */, 4)
            .add_nested(9 /* description */, description)
            .add_number(10 /* id */, set_id);
        self.build_message(libc::NFT_MSG_NEWSET, attributes)
    }

    fn build_rule(&self, set: &str, end: End, port_match: Option<(End, u16)>) -> Message {
        let address_offset = match end {
            End::Source => 12,
            End::Destination => 16,
        };
        let lookup = Attributes::default()
            .add_string(1 /* set */, set)
            .add_number(2 /* source register */, libc::NFT_REG_1);
        let mut expressions = vec![
            build_load(libc::NFT_PAYLOAD_NETWORK_HEADER, address_offset, 4),
            build_expression("lookup", lookup),
        ];
        if let Some((port_end, port)) = port_match {
            let offset = 2 * i32::from(matches!(port_end, End::Destination));
            expressions.push(build_load(libc::NFT_PAYLOAD_TRANSPORT_HEADER, offset, 2));
            expressions.push(build_comparison(libc::NFT_CMP_EQ, &port.to_be_bytes()));
        }
        if set == LOSSY_SET {
            let random = Attributes::default()
                .add_number(1 /* destination register */, libc::NFT_REG_1)
                .add_number(2 /* key */, libc::NFT_META_PRANDOM);
            let threshold = u32::MAX / 100 * LOSS_PERCENT;
            expressions.push(build_expression("meta", random));
            expressions.push(build_comparison(libc::NFT_CMP_LT, &threshold.to_be_bytes()));
        }
        expressions.push(build_drop());
        let attributes = Attributes::default()
            .add_string(2 /* chain */, CHAIN)
            .add_nested(4 /* expressions */, build_list(expressions));
        self.build_message(libc::NFT_MSG_NEWRULE, attributes)
    }

    fn build_elements(&self, kind: i32, set: &str, members: MemberSet) -> Option<Message> {
        let elements = members.iter().map(|member| {
            let key = build_value(&self.addresses[usize::from(member)].octets());
            Attributes::default().add_nested(1 /* key */, key)
        });
        let attributes = Attributes::default()
            .add_string(2 /* set */, set)
            .add_nested(3 /* elements */, build_list(elements));
        (!members.is_empty()).then(|| self.build_message(kind, attributes))
    }
}

/// Returns one port condition for each rule that matches a validator at `end`.
fn list_port_matches(scope: Scope, end: End) -> Vec<Option<(End, u16)>> {
    match scope {
        Scope::WholeAddress => vec![None],
        Scope::Ports { mesh_port, service_port } => {
            [(End::Source, mesh_port), (End::Destination, mesh_port), (end, service_port)]
                .map(Some)
                .into()
        }
    }
}

fn build_list(items: impl IntoIterator<Item = Attributes>) -> Attributes {
    (items.into_iter())
        .fold(Attributes::default(), |list, item| list.add_nested(NFTA_LIST_ELEM, item))
}

fn build_value(value: &[u8]) -> Attributes {
    Attributes::default().add_bytes(NFTA_DATA_VALUE, value)
}

fn build_expression(name: &str, data: Attributes) -> Attributes {
    Attributes::default().add_string(1 /* name */, name).add_nested(2 /* data */, data)
}

fn build_load(base: i32, offset: i32, length: i32) -> Attributes {
    let data = Attributes::default()
        .add_number(1 /* destination register */, libc::NFT_REG_1)
        .add_number(2 /* base */, base)
        .add_number(3 /* offset */, offset)
        .add_number(4 /* length */, length);
    build_expression("payload", data)
}

fn build_comparison(operator: i32, value: &[u8]) -> Attributes {
    let data = Attributes::default()
        .add_number(1 /* source register */, libc::NFT_REG_1)
        .add_number(2 /* operator */, operator)
        .add_nested(3 /* data */, build_value(value));
    build_expression("cmp", data)
}

fn build_drop() -> Attributes {
    let verdict = Attributes::default().add_number(1 /* code */, libc::NF_DROP);
    let data = Attributes::default()
        .add_number(1 /* destination register */, libc::NFT_REG_VERDICT)
        .add_nested(
            2, /* data */
            Attributes::default().add_nested(NFTA_DATA_VERDICT, verdict),
        );
    build_expression("immediate", data)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;

    use super::*;
    use crate::system::enter_network_namespace;

    /// Returns how many of `count` datagrams arrive.
    fn count_deliveries(from: &UdpSocket, to: &UdpSocket, count: usize) -> usize {
        let is_delivered = |_: &usize| {
            from.send_to(&[0], to.local_addr().unwrap()).unwrap();
            to.recv(&mut [0]).is_ok()
        };
        (0..count).filter(is_delivered).count()
    }

    #[test]
    fn drops_are_silent_and_selective() {
        if let Err(errno) = enter_network_namespace().unwrap() {
            eprintln!("skipped: a network namespace is unavailable: {errno}");
            return;
        }
        let addresses = vec![Ipv4Addr::new(127, 0, 1, 1), Ipv4Addr::new(127, 0, 1, 2)];
        let [victim, peer, client] = [(0, 7000), (1, 7001), (0, 9000)].map(|(index, port)| {
            let socket = UdpSocket::bind((addresses[index], port)).unwrap();
            socket.set_nonblocking(true).unwrap();
            socket
        });
        let victims = MemberSet::from_iter([0]);
        let ports = Scope::Ports { mesh_port: 7000, service_port: 7001 };
        for (scope, expected_client_count) in [(Scope::WholeAddress, 0), (ports, 1)] {
            let mut firewall = Firewall::install(addresses.clone(), scope).unwrap();
            let mut probe_filter = |filter| {
                firewall.set_filter(filter).unwrap();
                [(&victim, &peer), (&peer, &victim), (&client, &peer)]
                    .map(|(from, to)| count_deliveries(from, to, 1))
            };
            let muted = Filter { muted: victims, ..Filter::default() };
            assert_eq!(probe_filter(muted), [0, 1, expected_client_count]);
            assert_eq!(probe_filter(Filter { deafened: victims, ..Filter::default() }), [1, 0, 1]);
            assert_eq!(probe_filter(Filter::default()), [1, 1, 1]);
            firewall.set_filter(Filter { lossy: victims, ..Filter::default() }).unwrap();
            assert!((19_700..19_900).contains(&count_deliveries(&peer, &victim, 20_000)));
        }
    }
}
