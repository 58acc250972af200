//! An nftables table, programmed over netlink.
//!
//! The table belongs to the netlink socket, so the kernel removes it when the process ends, however
//! it ends. Attribute numbers are from `linux/netfilter/nf_tables.h`.

use nix::sys::socket::SockProtocol;

use super::netlink::{Attributes, Message, NetlinkSocket, find_attribute, iter_attributes};

const NFT_TABLE_F_OWNER: i32 = 2;
const NFTA_LIST_ELEM: u16 = 1;
const NFTA_DATA_VALUE: u16 = 1;
const NFTA_DATA_VERDICT: u16 = 2;
/// The length of `struct nfgenmsg`, which precedes the attributes of every message.
const FAMILY_HEADER_BYTES: usize = 4;
/// A size limit selects the fixed hash table, which has the cheapest look-up.
const MAX_SET_ELEMENTS: i32 = 8192;

/// Consecutive expressions of a rule.
pub type Expressions = Vec<Attributes>;

/// The part of the IPv4 header that is the key of a set.
#[derive(Clone, Copy)]
pub enum Key {
    Source,
    Destination,
    /// The source, and then the destination.
    Pair,
}

#[derive(Clone, Copy)]
pub struct Set {
    pub name: &'static str,
    pub key: Key,
    /// Whether each element counts the bytes of the packets that match it.
    pub has_counters: bool,
}

/// Collects changes until [`Self::commit_transaction`].
pub struct Table {
    socket: NetlinkSocket,
    name: String,
    pending: Vec<Message>,
}

impl Key {
    fn get_offset_and_length(self) -> (i32, i32) {
        match self {
            Self::Source => (12, 4),
            Self::Destination => (16, 4),
            Self::Pair => (12, 8),
        }
    }
}

impl Set {
    pub const fn new(name: &'static str, key: Key) -> Self {
        Self { name, key, has_counters: false }
    }

    pub fn match_members(self) -> Expressions {
        self.build_lookup(self.key, 0)
    }

    /// Matches the packets whose `key` is not in the set.
    pub fn match_others(self, key: Key) -> Expressions {
        self.build_lookup(key, 1 /* NFT_LOOKUP_F_INV */)
    }

    fn build_lookup(self, key: Key, flags: i32) -> Expressions {
        let (offset, length) = key.get_offset_and_length();
        let lookup = Attributes::default()
            .add_string(1 /* set */, self.name)
            .add_number(2 /* source register */, libc::NFT_REG_1)
            .add_number(5 /* flags */, flags);
        let load = build_load(libc::NFT_PAYLOAD_NETWORK_HEADER, offset, length);
        vec![load, build_expression("lookup", lookup)]
    }
}

impl Table {
    pub fn create(name: String) -> nix::Result<Self> {
        let socket = NetlinkSocket::open(SockProtocol::NetlinkNetFilter)?;
        let mut table = Self { socket, name, pending: Vec::new() };
        let attributes = Attributes::default().add_number(2 /* flags */, NFT_TABLE_F_OWNER);
        table.queue_request(libc::NFT_MSG_NEWTABLE, attributes);
        Ok(table)
    }

    /// Adds a base chain with `rules`. Chains of one hook run in the order of `priority`.
    pub fn add_chain(&mut self, name: &str, hook: i32, priority: i32, rules: Vec<Expressions>) {
        let hook = Attributes::default()
            .add_number(1 /* hook number */, hook)
            .add_number(2 /* priority */, priority);
        let attributes = Attributes::default()
            .add_string(3 /* name */, name)
            .add_nested(4 /* hook */, hook)
            .add_string(7 /* type */, "filter");
        self.queue_request(libc::NFT_MSG_NEWCHAIN, attributes);
        self.add_rules(name, rules);
    }

    /// Replaces all rules of the chain `name`.
    pub fn replace_rules(&mut self, name: &str, rules: Vec<Expressions>) {
        self.queue_request(
            libc::NFT_MSG_DELRULE,
            Attributes::default().add_string(2 /* chain */, name),
        );
        self.add_rules(name, rules);
    }

    fn add_rules(&mut self, name: &str, rules: Vec<Expressions>) {
        for expressions in rules {
            let attributes = Attributes::default()
                .add_string(2 /* chain */, name)
                .add_nested(4 /* expressions */, build_list(expressions));
            self.queue_request(libc::NFT_MSG_NEWRULE, attributes);
        }
    }

    pub fn add_set(&mut self, set: Set) {
        let description = Attributes::default().add_number(1 /* size */, MAX_SET_ELEMENTS);
        let mut attributes = Attributes::default()
            .add_string(2 /* name */, set.name)
            .add_number(4 /* key type */, 7 /* ipv4_addr */)
            .add_number(5 /* key length */, set.key.get_offset_and_length().1)
            .add_nested(9 /* description */, description)
            .add_number(10 /* id */, self.pending.len() as i32);
        if set.has_counters {
            let counter = build_expression("counter", Attributes::default());
            attributes = attributes.add_nested(17 /* expression */, counter);
        }
        self.queue_request(libc::NFT_MSG_NEWSET, attributes);
    }

    pub fn add_elements(&mut self, set: Set, keys: impl IntoIterator<Item = Vec<u8>>) {
        self.queue_elements(libc::NFT_MSG_NEWSETELEM, set, keys);
    }

    pub fn remove_elements(&mut self, set: Set, keys: impl IntoIterator<Item = Vec<u8>>) {
        self.queue_elements(libc::NFT_MSG_DELSETELEM, set, keys);
    }

    /// Applies the pending changes atomically.
    pub fn commit_transaction(&mut self) -> nix::Result<()> {
        let mut messages = std::mem::take(&mut self.pending);
        if messages.is_empty() {
            return Ok(());
        }
        let body = [0, 0, 0, libc::NFNL_SUBSYS_NFTABLES as u8];
        messages.insert(0, Message::new(libc::NFNL_MSG_BATCH_BEGIN as u16, 0, &body));
        messages.push(Message::new(libc::NFNL_MSG_BATCH_END as u16, 0, &body));
        self.socket.send_messages(&messages)
    }

    /// Returns the key and the byte count of each element of a set with counters.
    pub fn read_byte_counts(&self, set: Set) -> nix::Result<Vec<(Vec<u8>, u64)>> {
        let attributes = Attributes::default().add_string(2 /* set */, set.name);
        let request = self.build_request(libc::NFT_MSG_GETSETELEM, libc::NLM_F_DUMP, attributes);
        let bodies = self.socket.request_dump(&request)?;
        let lists = (bodies.iter()).filter_map(|body| {
            find_attribute(body.get(FAMILY_HEADER_BYTES..)?, &[3 /* elements */])
        });
        let parse_element = |(_, element)| {
            let key = find_attribute(element, &[1 /* key */, NFTA_DATA_VALUE])?;
            let bytes =
                find_attribute(element, &[7 /* expression */, 2 /* data */, 1 /* bytes */])?;
            Some((key.to_vec(), u64::from_be_bytes(bytes.try_into().ok()?)))
        };
        Ok(lists.flat_map(iter_attributes).filter_map(parse_element).collect())
    }

    fn queue_elements(&mut self, kind: i32, set: Set, keys: impl IntoIterator<Item = Vec<u8>>) {
        let build_element =
            |key: Vec<u8>| Attributes::default().add_nested(1 /* key */, build_value(&key));
        let elements = build_list(keys.into_iter().map(build_element));
        if !elements.0.is_empty() {
            let attributes = Attributes::default()
                .add_string(2 /* set */, set.name)
                .add_nested(3 /* elements */, elements);
            self.queue_request(kind, attributes);
        }
    }

    fn queue_request(&mut self, kind: i32, attributes: Attributes) {
        let flags = match kind {
            libc::NFT_MSG_DELSETELEM | libc::NFT_MSG_DELRULE => 0,
            libc::NFT_MSG_NEWRULE => libc::NLM_F_CREATE | libc::NLM_F_APPEND,
            _ => libc::NLM_F_CREATE,
        };
        self.pending.push(self.build_request(kind, flags, attributes));
    }

    /// Builds a request whose first attribute is the table's name, as it is in every request.
    fn build_request(&self, kind: i32, flags: i32, attributes: Attributes) -> Message {
        let table = Attributes::default().add_string(1, &self.name);
        let body = [&[libc::NFPROTO_IPV4 as u8, 0, 0, 0], &table.0[..], &attributes.0].concat();
        Message::new((libc::NFNL_SUBSYS_NFTABLES << 8 | kind) as u16, flags, &body)
    }
}

/// Compares the TCP or UDP destination port with `port`.
pub fn match_destination_port(operator: i32, port: u16) -> Expressions {
    let load = build_load(libc::NFT_PAYLOAD_TRANSPORT_HEADER, 2, 2);
    vec![load, build_comparison(operator, &port.to_be_bytes())]
}

/// Matches the packets of the sockets that a process with the group id `group` has opened.
pub fn match_socket_group(group: u32) -> Expressions {
    let comparison = build_comparison(libc::NFT_CMP_EQ, &group.to_ne_bytes());
    vec![build_metadata_load(libc::NFT_META_SKGID), comparison]
}

/// Matches a random `percent` of the packets.
pub fn match_random_share(percent: u32) -> Expressions {
    let comparison = build_comparison(libc::NFT_CMP_LT, &(u32::MAX / 100 * percent).to_be_bytes());
    vec![build_metadata_load(libc::NFT_META_PRANDOM), comparison]
}

/// Ends the chain with `NF_ACCEPT` or `NF_DROP`.
pub fn build_verdict(code: i32) -> Expressions {
    let verdict = Attributes::default().add_number(1 /* code */, code);
    let data = Attributes::default()
        .add_number(1 /* destination register */, libc::NFT_REG_VERDICT)
        .add_nested(
            2, /* data */
            Attributes::default().add_nested(NFTA_DATA_VERDICT, verdict),
        );
    vec![build_expression("immediate", data)]
}

/// Passes the packet to one of `queues`, chosen by its addresses. This is the iptables target,
/// which more kernels have than the native expression.
pub fn build_queue_verdict(queues: std::ops::Range<u16>) -> Expressions {
    let options = [queues.start, queues.len() as u16, 0, 0].map(u16::to_ne_bytes).concat();
    let data = Attributes::default()
        .add_string(1 /* name */, "NFQUEUE")
        .add_number(2 /* revision */, 1)
        .add_bytes(3 /* options */, &options);
    vec![build_expression("target", data)]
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

fn build_metadata_load(key: i32) -> Attributes {
    let data = Attributes::default()
        .add_number(1 /* destination register */, libc::NFT_REG_1)
        .add_number(2 /* key */, key);
    build_expression("meta", data)
}

fn build_comparison(operator: i32, value: &[u8]) -> Attributes {
    let data = Attributes::default()
        .add_number(1 /* source register */, libc::NFT_REG_1)
        .add_number(2 /* operator */, operator)
        .add_nested(3 /* data */, build_value(value));
    build_expression("cmp", data)
}
