//! What a member lets the bank's runs do with its table. It is the member's own choice, so it is in no charter.

use std::{path::PathBuf, time::Duration};

use charter::Charter;
use data::GRADE_COLUMN;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Consent {
    /// Take a table that has other columns than `grade`.
    ///
    /// With all four members' raw columns the AUC was .005 to .019 higher than with their grades. It is off by default,
    /// since a bank that cheats can then read any column. Turn it on if you trust the bank to follow the protocol. See
    /// `journal/safe-defaults.md`.
    pub raw_columns: bool,
    /// How often towers may be trained on raw columns in 365 days. Each training shows an honest bank more of them.
    pub trainings_a_year: Limit,
    /// How many IDs that are new to the member the bank may ask about in a calendar month. Each tells the bank whether
    /// the member holds that person. The default is a fiftieth of the roster, and at least 10,000.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub new_ids_a_month: Option<Limit>,
}

/// Consent for a trainer to release reason codes whenever the bank's operator asks.
///
/// With it, a day's notices take one command, and no exchange of files. It is off by default, since codes tell the bank
/// more than embeddings or grades do, and each request tells the member who was declined. Turn it on once the member
/// and the bank have agreed to both. See `journal/daily-notices.md`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ReasonCodes {
    /// The file that groups the member's columns under codes. It is read for each request.
    pub codes: PathBuf,
    /// How many releases all of the member's trainers together may make in a day, by UTC.
    pub daily_limit: usize,
}

/// Written as a number, or `"unlimited"`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "toml::Value", into = "toml::Value")]
pub enum Limit {
    Unlimited,
    AtMost(u32),
}

impl Consent {
    /// For the bank's own trainer, and for a trial, where one person holds all of the data.
    pub const FULL: Self = Self {
        raw_columns: true,
        trainings_a_year: Limit::Unlimited,
        new_ids_a_month: Some(Limit::Unlimited),
    };

    pub const YEAR: Duration = Duration::from_hours(365 * 24);

    /// What a member can do about a raw table that is refused.
    pub const CHOICES: &str = "either give its trainers only a grade, from `tribunal grade`, or, if it trusts the \
        bank not to cheat and read its columns, add `consent.raw_columns = true` under `[role.trainer]` in their \
        configuration and restart them. See docs/disclosure.md";

    /// What is in force for a member whose configuration has `stated`.
    pub fn in_force(stated: Option<Self>, charter: &Charter, member: &str) -> Self {
        if member == charter.label_holder { Self::FULL } else { stated.unwrap_or_default() }
    }

    /// Whether towers may read these columns.
    pub fn covers<'a>(self, columns: impl IntoIterator<Item = &'a str>) -> bool {
        self.raw_columns || columns.into_iter().all(|column| column == GRADE_COLUMN)
    }
}

impl Default for Consent {
    /// The trainings are twice what the default schedule needs.
    fn default() -> Self {
        Self { raw_columns: false, trainings_a_year: Limit::AtMost(24), new_ids_a_month: None }
    }
}

impl TryFrom<toml::Value> for Limit {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Self, String> {
        match value.as_integer().map(u32::try_from) {
            Some(Ok(most)) => Ok(Self::AtMost(most)),
            _ if value.as_str() == Some("unlimited") => Ok(Self::Unlimited),
            _ => Err(format!("a limit must be a whole number or \"unlimited\", not {value}")),
        }
    }
}

impl From<Limit> for toml::Value {
    fn from(limit: Limit) -> Self {
        match limit {
            Limit::Unlimited => "unlimited".into(),
            Limit::AtMost(most) => most.into(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn consent_to_raw_columns_comes_with_a_limit_unless_that_is_lifted() {
        let read = toml::from_str::<Consent>;
        assert!(read("").unwrap().covers(["grade"]) && !read("").unwrap().covers(["grade", "income"]));
        assert_eq!(read("raw_columns = true").unwrap().trainings_a_year, Limit::AtMost(24));
        assert_eq!(read(&toml::to_string(&Consent::FULL).unwrap()), Ok(Consent::FULL));
        for bad in ["trainings_a_year = -1", "trainings_a_year = 'many'", "new_ids_a_month = 1.5"] {
            assert!(toml::from_str::<Consent>(bad).unwrap_err().to_string().contains("a whole number"));
        }
    }
}
