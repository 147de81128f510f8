//! Application fields: the terms of the loan that is asked for, such as its amount and length.
//!
//! The charter names them. They are columns of the bank's file in training, and come with each request
//! in serving. `docs/application-fields.md` says why nothing else may be one.

use crate::{
    CharterError,
    error::{require, require_plain},
};

pub const MAX_FIELDS: usize = 8;
pub const MAX_FIELD_NAME_BYTES: usize = 40;

/// These already mean something else, in the bank's file or in a request.
const RESERVED: [&str; 3] = ["customer_id", "application_id", "default"];

pub(crate) fn validate(
    fields: &[String],
    rising: &[String],
    free: Option<&[String]>,
) -> Result<(), CharterError> {
    require(fields.len() <= MAX_FIELDS, "application", format!("may list at most {MAX_FIELDS} fields"))?;
    for (index, name) in fields.iter().enumerate() {
        require_plain("application", name, MAX_FIELD_NAME_BYTES)?;
        require(!RESERVED.contains(&name.as_str()), "application", format!("cannot list `{name}`"))?;
        require(!fields[..index].contains(name), "application", format!("lists `{name}` twice"))?;
    }
    for (term, names) in [("risk_rises_with", rising), ("risk_may_fall_with", free.unwrap_or_default())] {
        for name in names {
            let rule = format!("may list only fields that `application` lists, and `{name}` is not one");
            require(fields.contains(name), term, rule)?;
        }
    }
    let Some(free) = free else { return Ok(()) };
    fields.iter().try_for_each(|name| {
        let rule = format!(
            "needs one direction for `{name}`: list it either in `risk_rises_with`, if more of it is never safer, or in \
             `risk_may_fall_with`, if asking for more may win an approval"
        );
        require(rising.contains(name) != free.contains(name), "application", rule)
    })
}
