//! Reading what a client sends, and saying what is wrong with it.

use charter::CustomerId;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::Value;

pub use super::tokens::Permissions;

pub const MAX_BATCH_CUSTOMERS: usize = 10_000;

// The fields are read loosely and checked by hand, so that every error can name its field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Single {
    customer_id: Value,
    #[serde(default)]
    explain: Value,
    #[serde(default)]
    receipt: Value,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Batch {
    customer_ids: Value,
    #[serde(default)]
    explain: Value,
}

pub struct Application {
    pub customer: CustomerId,
    pub explain: bool,
    /// Implies `explain`.
    pub receipt: bool,
}

/// The token in an `Authorization` header.
pub fn token(credentials: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = credentials.split_at_checked(7)?;
    scheme.eq_ignore_ascii_case(b"bearer ").then_some(token)
}

pub fn single(body: &[u8], permissions: Permissions) -> Result<Application, Rejection> {
    let single: Single = parse(body)?;
    let customer = customer(&single.customer_id).ok_or_else(|| Rejection::NotAnId("customer_id".into()))?;
    let receipt = flag("receipt", &single.receipt, permissions)?;
    Ok(Application { customer, explain: flag("explain", &single.explain, permissions)? || receipt, receipt })
}

pub fn batch(body: &[u8], permissions: Permissions) -> Result<(Vec<CustomerId>, bool), Rejection> {
    let batch: Batch = parse(body)?;
    let ids = batch.customer_ids.as_array().ok_or(Rejection::NotAList)?;
    if ids.len() > MAX_BATCH_CUSTOMERS {
        return Err(Rejection::TooManyCustomers);
    }
    let parse = |(at, id)| customer(id).ok_or_else(|| Rejection::NotAnId(format!("customer_ids[{at}]")));
    let customers = ids.iter().enumerate().map(parse).collect::<Result<_, _>>()?;
    Ok((customers, flag("explain", &batch.explain, permissions)?))
}

pub fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, Rejection> {
    // Serde would also take a list of the fields' values.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(Rejection::NotAnObject);
    }
    Ok(serde_json::from_slice(body)?)
}

fn customer(id: &Value) -> Option<CustomerId> {
    id.as_str()?.parse().ok()
}

/// Panels and receipts both show what lies behind an answer, so they take the same permission.
fn flag(name: &'static str, asked: &Value, permissions: Permissions) -> Result<bool, Rejection> {
    match asked {
        Value::Null | Value::Bool(false) => Ok(false),
        Value::Bool(true) if permissions.explain => Ok(true),
        Value::Bool(true) => Err(Rejection::MayNotExplain),
        _ => Err(Rejection::NotAFlag(name)),
    }
}

/// Why a request was not taken as an application at all.
#[derive(Debug, thiserror::Error)]
pub enum Rejection {
    #[error("send a valid token, as `Authorization: Bearer <token>`")]
    BadToken,
    #[error("this token may not ask for `explain` or a `receipt`")]
    MayNotExplain,
    #[error("there is nothing at this path; send applications to POST /v1/score or /v1/score/batch")]
    NoSuchPath,
    #[error("this path takes another method; send applications with POST")]
    WrongMethod,
    #[error("the body did not arrive whole and in time")]
    SlowBody,
    #[error("too many batch calls are under way; try again shortly")]
    Busy,
    #[error("the answer cannot be written as JSON")]
    Unwritable,
    #[error("the body may have at most {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error("a call may list at most {MAX_BATCH_CUSTOMERS} `customer_ids`; split it")]
    TooManyCustomers,
    #[error("the body must be a JSON object, such as {{\"customer_id\": \"42\"}}")]
    NotAnObject,
    #[error("the body is not a valid request: {0}")]
    Json(#[from] serde_json::Error),
    #[error("`{0}` must be a string of 1 to {max} bytes, such as \"42\"", max = CustomerId::MAX_BYTES)]
    NotAnId(String),
    #[error("`customer_ids` must be a list")]
    NotAList,
    #[error("`{0}` must be true or false")]
    NotAFlag(&'static str),
}
