//! What Garage before 2.6 needs if it is to lose no object.
//!
//! It has two faults, both only with objects that it keeps in blocks:
//!
//! - If a plain put is cut short in its last step, it takes the new version back after that has replaced the old, and no
//!   object is left. A multipart upload is never taken back, so each such object is sent as one.
//! - Before 2.3 it acknowledges blocks that a full disk has refused, so each such object is read back.

use std::str::FromStr;

/// Garage stores a smaller object with its name, in one step.
const INLINE_BYTES: usize = 3072;
/// The first release that has neither fault.
const FIRST_SOUND: Version = Version(2, 6);

/// A release's major and minor number.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
struct Version(u32, u32);

impl FromStr for Version {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let mut numbers = text.trim_start_matches('v').split('.').map(|it| it.parse().ok());
        let (major, minor) = (numbers.next().flatten(), numbers.next().flatten());
        let version = major.zip(minor).map(|(major, minor)| Self(major, minor));
        version.ok_or_else(|| format!("`garage_version` is {text:?}, and must be a release such as \"2.6\""))
    }
}

/// One process's precautions for a bucket, should that be on Garage.
pub struct Garage {
    is_stated_to_be_sound: bool,
}

impl Garage {
    /// `version` is the release of Garage that the operator has stated, since no reply shows it.
    pub fn new(version: Option<&str>) -> Result<Self, String> {
        let is_stated_to_be_sound = version.map(str::parse).transpose()? >= Some(FIRST_SOUND);
        Ok(Self { is_stated_to_be_sound })
    }

    /// Whether Garage could lose an object of this size, if it were put plainly.
    pub fn endangers(&self, bytes: usize) -> bool {
        bytes >= INLINE_BYTES && !self.is_stated_to_be_sound
    }
}

#[test]
fn only_a_stated_release_from_2_6_on_is_trusted() {
    let is_trusted = |version| Garage::new(version).map(|it| !it.endangers(INLINE_BYTES));
    for version in [None, Some("2.2"), Some("v2.5.9"), Some("1.10")] {
        assert_eq!(is_trusted(version), Ok(false), "{version:?}");
    }
    for version in ["2.6", "v2.6.0", "2.10", "3.0.0-beta1"] {
        assert_eq!(is_trusted(Some(version)), Ok(true), "{version}");
    }
    assert!(is_trusted(Some("latest")).unwrap_err().contains("garage_version"));
}
