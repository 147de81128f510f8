//! What is wrong with a charter.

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
    #[error("it would unseat {0}; only one member can be expelled or given a new key between two trainings")]
    TooMany(String),
    #[error("it lists the members in another order, which would rule out every rollback; restore the order")]
    Reordered,
    #[error("it does not amend the charter {0:.32}; draft it with `tribunal charter amend`")]
    Unrelated(crate::Digest),
}

pub(crate) fn require(holds: bool, field: &'static str, rule: impl Into<String>) -> Result<(), CharterError> {
    if holds { Ok(()) } else { Err(CharterError::Field { field, rule: rule.into() }) }
}
