//! Finds the time before which datagrams are discarded after a pause, when the endpoint asks for that.

use std::time::{Duration, SystemTime};

use super::{Mesh, poller::SocketId, udp::peek_arrival_time};

impl<T: Copy + PartialEq> Mesh<T> {
    /// Call it at the start of each drain of the sockets `ids`. Returns the earliest arrival time of
    /// the datagrams that count, unless all do.
    pub(super) fn start_drain(&mut self, now_us: u64, ids: &[SocketId]) -> Option<SystemTime> {
        let ids = if self.endpoint.is_drain_overdue(now_us) { ids } else { &[] };
        let oldest_time =
            ids.iter().filter_map(|id| peek_arrival_time(self.find_socket(*id)?)).min();
        let backlog_age = oldest_time.and_then(|time| time.elapsed().ok()).unwrap_or_default();
        let max_age_us = self.endpoint.start_drain(now_us, backlog_age.as_micros() as u64)?;
        SystemTime::now().checked_sub(Duration::from_micros(max_age_us))
    }
}
