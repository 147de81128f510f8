//! When a consortium retrains by itself, and what a candidate must meet to be published.

use chrono::{DateTime, NaiveTime, Timelike};
use serde::{Deserialize, Serialize};

use crate::error::{CharterError, require, require_within};

const DAY_SECONDS: u32 = 24 * 60 * 60;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Schedule {
    /// When a night begins, as `"02:30"`.
    pub at_utc: TimeOfDay,
    /// From one night to the next. Any period counts from `at_utc` on the first day of 1970.
    pub every_seconds: u32,
    /// New towers are trained on one night in this many. The nights between only refit the heads, on new
    /// data, which tells the bank less about the members' columns and changes fewer decisions.
    pub towers_every_nights: u32,
}

impl Default for Schedule {
    fn default() -> Self {
        Self { at_utc: TimeOfDay::default(), every_seconds: DAY_SECONDS, towers_every_nights: 30 }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct TimeOfDay(NaiveTime);

/// One period of the schedule, named by the Unix time at which it begins, in seconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Night(pub i64);

impl Schedule {
    /// The night that has begun most recently.
    pub fn night(&self, unix_ms: u64) -> Night {
        let (now, first) = ((unix_ms / 1000) as i64, i64::from(self.at_utc.0.num_seconds_from_midnight()));
        Night(now - (now - first).rem_euclid(self.every_seconds.into()))
    }

    pub fn after(&self, night: Night) -> Night {
        Night(night.0 + i64::from(self.every_seconds))
    }

    pub(crate) fn validate(&self) -> Result<(), CharterError> {
        require(self.towers_every_nights > 0, "schedule.towers_every_nights", "must be at least 1")?;
        let sensible = (2..=366 * DAY_SECONDS).contains(&self.every_seconds);
        require(sensible, "schedule.every_seconds", "must be from 2 seconds to a year")
    }
}

/// What a candidate must meet. The first five are measured on the held-out customers. One that is unset
/// admits everything.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Gates {
    pub min_auc: Option<f64>,
    /// The least share of answers that must be certified.
    pub min_certified: Option<f64>,
    /// The most that the AUC may fall below the served version's.
    pub max_auc_drop: Option<f64>,
    pub max_certified_drop: Option<f64>,
    /// The highest population stability index, from the served version's risks to the candidate's.
    pub max_drift: Option<f64>,
    /// The highest share of recent applications that may get another action than the served version gives.
    pub max_changed_actions: Option<f64>,
    /// Hold back a candidate that has passed, until someone at the bank approves it.
    ///
    /// A person then reads each report before its version is served. That gain was not measured. It is off by default,
    /// since the old version stays served for as long as nobody answers. Turn it on if the bank must sign off every
    /// model. See `journal/gates.md`.
    pub approval: bool,
}

impl Gates {
    /// Those that suit any table, since they compare a candidate with the served version. A floor does not, and
    /// `max_changed_actions` tells members a little of who has applied.
    pub fn usual() -> Self {
        Self {
            max_auc_drop: Some(0.02),
            max_certified_drop: Some(0.1),
            max_drift: Some(0.25),
            ..Self::default()
        }
    }

    pub(crate) fn validate(&self, held_out: f64) -> Result<(), CharterError> {
        let on_held_out = Self { max_changed_actions: None, approval: false, ..self.clone() };
        require(
            held_out > 0.0 || on_held_out == Self::default(),
            "held_out",
            "must be above 0 for these gates",
        )?;
        require_within("gates.min_auc", self.min_auc, 0.0..=1.0)?;
        require_within("gates.min_certified", self.min_certified, 0.0..=1.0)?;
        require_within("gates.max_auc_drop", self.max_auc_drop, 0.0..=1.0)?;
        require_within("gates.max_certified_drop", self.max_certified_drop, 0.0..=1.0)?;
        require_within("gates.max_drift", self.max_drift, 0.0..=100.0)?;
        require_within("gates.max_changed_actions", self.max_changed_actions, 0.0..=1.0)
    }
}

impl TryFrom<String> for TimeOfDay {
    type Error = String;

    fn try_from(text: String) -> Result<Self, String> {
        let time = NaiveTime::parse_from_str(&text, "%H:%M");
        time.map(Self)
            .map_err(|_| format!("`schedule.at_utc` must be a time such as \"02:30\", not {text:?}"))
    }
}

impl From<TimeOfDay> for String {
    fn from(time: TimeOfDay) -> Self {
        time.0.format("%H:%M").to_string()
    }
}

impl std::fmt::Display for Night {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        DateTime::from_timestamp(self.0, 0).unwrap_or_default().fmt(f)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_night_lasts_from_its_time_to_the_next_day_s() {
        let schedule: Schedule = toml::from_str("at_utc = \"02:30\"").unwrap();
        let begins_ms = 1_800_066_600_000;
        assert_eq!(schedule.night(begins_ms).to_string(), "2027-01-16 02:30:00 UTC");
        assert_eq!(schedule.night(begins_ms + 86_399_999), schedule.night(begins_ms));
        assert_eq!(schedule.after(schedule.night(begins_ms - 1)), schedule.night(begins_ms));
    }
}
