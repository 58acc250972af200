//! The state of one unanswered bundle.

use pelham_types::{Height, MemberSet, ValidatorIndex};

use super::{BundleId, upload_probe::PendingUpload};

#[derive(Default)]
pub(super) struct Route {
    pub id: BundleId,
    pub weight: u32,
    /// Whether it answers or stops payments, and so must not wait behind them.
    pub has_priority: bool,
    pub created_at_ms: u64,
    /// The verified height at that time, and the highest of the bundle's outcomes so far.
    pub created_at_height: Height,
    pub outcome_height: Option<Height>,
    /// The gateways that were sent the bundle, and have neither refused it nor closed.
    pub primaries: MemberSet,
    /// Its latest upload, if that is large and unacknowledged, and its gateway is still a primary.
    pub upload: Option<PendingUpload>,
    /// The gateways that were pinged before its first upload, and the time of the latest ping.
    pub pinged: MemberSet,
    pub pinged_at_ms: u64,
    /// Whether the bundle has ever had a primary.
    pub is_submitted: bool,
    /// The time of its latest upload.
    pub submitted_at_ms: u64,
    pub standbys: MemberSet,
    /// The number of `Await` requests so far.
    pub await_count: usize,
    /// The standbys that have asked for the bundle since the last hedge, and their requests.
    pub requesters: MemberSet,
    pub request_count: usize,
    /// The standbys that have ever asked for it.
    pub all_requesters: MemberSet,
    /// The primaries that held the bundle when standbys asked for it.
    pub overtaken: MemberSet,
    /// The standbys that have got the bundle on request.
    pub copy_holders: MemberSet,
    /// The copies that were sent while another gateway had the bundle.
    pub copy_count: usize,
    /// The time of the first copy on request.
    pub first_hedge_at_ms: Option<u64>,
    /// The client's load before the bundle's creation. The current one falls when the load stops.
    pub weight_per_second: f64,
    /// The time by which the other standbys should have stored the last copy.
    pub next_hedge_at_ms: u64,
    /// The start of the current timeout, and the number of expired ones.
    pub timer_started_at_ms: u64,
    pub timeout_count: u32,
}

impl Route {
    /// Records that `gateway` no longer has a request for the bundle.
    pub fn remove_gateway(&mut self, gateway: ValidatorIndex) {
        let Self { primaries, standbys, requesters, .. } = self;
        [primaries, standbys, requesters].into_iter().for_each(|set| set.remove(gateway));
        self.upload.take_if(|upload| upload.gateway == gateway);
    }
}
