//! What is wrong with a charter.

use std::{fmt::Display, ops::RangeInclusive};

#[derive(Debug, thiserror::Error)]
pub enum CharterError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("`{field}` {rule}")]
    Field { field: &'static str, rule: String },
    #[error("`{0}` is not `field = value`; put text in double quotes")]
    Amendment(String),
    #[error("{name} is not a member; choose one of {members}")]
    NoMember { name: String, members: String },
    #[error("{0} is a member already")]
    AlreadyMember(String),
    #[error("{0} holds the labels, and no amendment can expel or replace the label holder")]
    LabelHolder(String),
    #[error("{0} cannot be expelled from a consortium of three; admit another member, and train, first")]
    TooFew(String),
    #[error(
        "it would unseat {0}; an amendment can expel one member or give it a new key, and a coordinator must have \
         started under it before the next can unseat another"
    )]
    TooMany(String),
    #[error("it lists the members in another order, which would rule out every rollback; restore the order")]
    Reordered,
    #[error("it does not amend the charter {0:.32}; draft it with `tribunal charter amend`")]
    Unrelated(crate::Digest),
}

pub(crate) fn require(holds: bool, field: &'static str, rule: impl Into<String>) -> Result<(), CharterError> {
    if holds { Ok(()) } else { Err(CharterError::Field { field, rule: rule.into() }) }
}

/// A value that is unset passes.
pub(crate) fn require_within<T: PartialOrd + Display>(
    field: &'static str,
    value: impl Into<Option<T>>,
    range: RangeInclusive<T>,
) -> Result<(), CharterError> {
    let rule = format!("must be from {} to {}", range.start(), range.end());
    require(value.into().is_none_or(|value| range.contains(&value)), field, rule)
}

/// For the names of members and of application fields, which appear in paths, metrics and JSON.
pub(crate) fn require_plain(field: &'static str, name: &str, max_bytes: usize) -> Result<(), CharterError> {
    let plain = name.bytes().all(|c| c.is_ascii_alphanumeric() || c == b'-' || c == b'_');
    let rule = format!("takes names of 1 to {max_bytes} letters, digits, `-` or `_`, not {name:?}");
    require(plain && (1..=max_bytes).contains(&name.len()), field, rule)
}
