//! What is wrong with a charter.

#[derive(Debug, thiserror::Error)]
pub enum CharterError {
    #[error(transparent)]
    Syntax(#[from] toml::de::Error),
    #[error("`{field}` {rule}")]
    Field { field: &'static str, rule: String },
    #[error("`{0}` is not `field = value`; put text in double quotes")]
    Amendment(String),
}

pub(crate) fn require(holds: bool, field: &'static str, rule: impl Into<String>) -> Result<(), CharterError> {
    if holds { Ok(()) } else { Err(CharterError::Field { field, rule: rule.into() }) }
}
