//! A model of the mesh: ordered sessions that survive a short silence and are reset by a long one.

use pelham_types::{MemberIndex, frame::Message};

/// A silence longer than this ends the session and drops its backlog.
const SESSION_TIMEOUT_US: u64 = 600_000;

/// One direction between two validators.
#[derive(Clone, Default)]
pub(crate) struct Link {
    pub is_up: bool,
    pub delay_us: u64,
    /// Frames in flight are lost when this changes.
    pub session: u64,
    pub last_delivery_us: u64,
    pub backlog: Vec<Vec<Message>>,
    pub silent_since_us: Option<u64>,
}

/// What a probe found.
pub(crate) enum LinkChange {
    Up,
    Down,
    Resumed(Vec<Vec<Message>>),
}

impl Link {
    /// Ends the session. The sender is not told until the next one begins.
    pub fn reset_session(&mut self) {
        *self = Self {
            delay_us: self.delay_us,
            session: self.session + 1,
            last_delivery_us: self.last_delivery_us,
            ..Self::default()
        };
    }

    pub fn probe(&mut self, now_us: u64, is_answering: bool) -> Option<LinkChange> {
        if is_answering {
            self.silent_since_us = None;
            if !std::mem::replace(&mut self.is_up, true) {
                return Some(LinkChange::Up);
            }
            return (!self.backlog.is_empty())
                .then(|| LinkChange::Resumed(std::mem::take(&mut self.backlog)));
        }
        let since_us = *self.silent_since_us.get_or_insert(now_us);
        if since_us == u64::MAX || now_us < since_us + SESSION_TIMEOUT_US {
            return None;
        }
        self.reset_session();
        self.silent_since_us = Some(u64::MAX);
        Some(LinkChange::Down)
    }
}

/// All links, by sender and recipient.
pub(crate) struct Links {
    member_count: usize,
    links: Vec<Link>,
}

impl Links {
    pub fn new(member_count: usize, mut draw_delay_us: impl FnMut() -> u64) -> Self {
        let create_link = |_| Link { delay_us: draw_delay_us(), ..Link::default() };
        Self { member_count, links: (0..member_count * member_count).map(create_link).collect() }
    }

    pub fn get_mut(&mut self, from: MemberIndex, to: MemberIndex) -> &mut Link {
        &mut self.links[usize::from(from) * self.member_count + usize::from(to)]
    }
}
