//! Which release this program is, and which others it may run beside.
//!
//! Two releases may run side by side if they have the same major number, and their minor numbers differ by one
//! at most. The TLS handshake enforces that. Each node offers the application protocol of its own minor release
//! and of the one before, so two nodes have a protocol in common exactly when the rule allows them to talk.
//!
//! etcd asks nobody for their release. So the leading coordinator writes its own into the ledger's record, and a
//! gateway, coordinator or command that may not run beside it refuses that record. A command that reads only a store
//! checks nothing.

use std::{fmt, hint::black_box, io, str::FromStr};

/// The only copy of the number in the program. The test of upgrades makes other releases by rewriting it in the file.
static STAMP: &str = concat!("tribunal release ", env!("CARGO_PKG_VERSION"));

/// The protocol that every release offers last. In it, the called node only states its release and hangs up.
pub(crate) const INCOMPATIBLE: &[u8] = b"tribunal";

/// This program's release, as `--version` prints it.
pub fn number() -> &'static str {
    black_box(STAMP).trim_start_matches("tribunal release ")
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Release {
    major: u16,
    minor: u16,
    patch: u16,
}

#[derive(Debug, thiserror::Error)]
#[error("it runs release {0}, which may not run beside this one, {ours}", ours = number())]
pub struct Incompatible(pub(crate) Release);

impl Incompatible {
    pub const FIX: &str = "upgrade whichever is older, by one minor release at a time";

    pub fn is_older(&self) -> bool {
        self.0 < Release::ours()
    }
}

impl Release {
    pub fn ours() -> Self {
        number().parse().expect("the workspace's version is three numbers")
    }

    /// Fails unless this release may run beside ours.
    pub fn check(self) -> Result<(), Incompatible> {
        if self.may_run_beside(Self::ours()) { Ok(()) } else { Err(Incompatible(self)) }
    }

    fn may_run_beside(self, other: Self) -> bool {
        self.major == other.major && self.minor.abs_diff(other.minor) <= 1
    }

    /// In order of preference.
    pub(crate) fn protocols(self) -> Vec<Vec<u8>> {
        let minors = (self.minor.saturating_sub(1)..=self.minor).rev();
        let spoken = minors.map(|minor| format!("tribunal/{}.{minor}", self.major).into_bytes());
        spoken.chain([INCOMPATIBLE.into()]).collect()
    }
}

impl FromStr for Release {
    type Err = io::Error;

    /// Ignores a suffix, as in `1.1.0-rc.1`.
    fn from_str(text: &str) -> io::Result<Self> {
        let mut numbers = text.split(['.', '-', '+']).map(|number| number.parse().ok());
        let mut next = || numbers.next().flatten().ok_or(io::Error::other("it does not state its release"));
        Ok(Self { major: next()?, minor: next()?, patch: next()? })
    }
}

impl fmt::Display for Release {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}.{}", self.major, self.minor, self.patch)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_that_would_take_a_mark_of_returns_for_damage_is_refused() {
        assert!("3.0.0".parse::<Release>().unwrap().check().is_err());
    }

    #[test]
    fn a_release_that_would_take_a_withheld_row_for_data_is_refused() {
        assert!("2.0.0".parse::<Release>().unwrap().check().is_err());
    }

    #[test]
    fn two_releases_share_a_protocol_exactly_when_they_may_run_side_by_side() {
        let releases = ["1.0.0", "1.0.7", "1.1.0-rc.1", "1.2.0", "1.10.0", "2.0.0", "2.1.0"];
        let releases = releases.map(|number| number.parse::<Release>().unwrap());
        let mut allowed = 0;
        for (a, b) in releases.iter().flat_map(|&a| releases.map(|b| (a, b))) {
            let agreed = a.protocols().into_iter().find(|it| b.protocols().contains(it)).unwrap();
            assert_eq!(agreed != INCOMPATIBLE, a.may_run_beside(b), "{a} and {b}");
            allowed += usize::from(a.may_run_beside(b));
        }
        assert_eq!(allowed, releases.len() + 2 * 5);
    }
}
