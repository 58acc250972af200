//! What a validator tells its peers about itself, in the header of every mesh packet.
//!
//! These are claims, for operators only.

use pelham_mesh::LinkStatus;

/// The width of each number of the release.
const NUMBER_BITS: u32 = 10;

/// One validator's claims. Bit 0 is `is_complete`. The major, minor and patch numbers follow.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Advertisement(pub u32);

impl Advertisement {
    /// Returns this program's advertisement. `is_complete` is that of its repair status.
    pub fn new(is_complete: bool) -> Self {
        let numbers = [
            env!("CARGO_PKG_VERSION_PATCH"),
            env!("CARGO_PKG_VERSION_MINOR"),
            env!("CARGO_PKG_VERSION_MAJOR"),
        ];
        let append_number = |bits: u32, number: &str| {
            bits << NUMBER_BITS | number.parse::<u32>().expect("Cargo has checked the version")
        };
        Self(numbers.into_iter().fold(0, append_number) << 1 | u32::from(is_complete))
    }

    /// Returns the claims of the peer of `link`, unless that peer is silent.
    pub fn from_live_link(link: &LinkStatus) -> Option<Self> {
        link.peer_status.filter(|_| link.is_up).map(Self)
    }

    pub fn is_complete(self) -> bool {
        self.0 & 1 == 1
    }

    pub fn format_version(self) -> String {
        let [major, minor, patch] =
            [0, 1, 2].map(|index| self.0 >> (1 + index * NUMBER_BITS) & ((1 << NUMBER_BITS) - 1));
        format!("{major}.{minor}.{patch}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn peer_reads_the_version_and_trusts_the_repair_status_only_while_the_link_is_up() {
        for is_complete in [false, true] {
            let peer_status = Some(Advertisement::new(is_complete).0);
            let link = LinkStatus { is_up: true, peer_status, ..LinkStatus::default() };
            let received = Advertisement::from_live_link(&link).unwrap();
            assert_eq!(received.is_complete(), is_complete);
            assert_eq!(received.format_version(), env!("CARGO_PKG_VERSION"));
            assert_eq!(Advertisement::from_live_link(&LinkStatus { is_up: false, ..link }), None);
        }
    }
}
