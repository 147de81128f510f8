//! Reading what a client sends, and saying what is wrong with it.

use std::{collections::BTreeMap, sync::Arc};

use charter::{Charter, CustomerId, MAX_FIELD_NAME_BYTES};
use cluster::{config::Permission, quota::Exceeded};
use schemars::{JsonSchema, Schema};
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{Value, json};

use super::loose::Loose;
use crate::{
    application::{Applications, Details},
    limits::{MAX_APPLICATION_ID_CHARS, MAX_BATCH_CUSTOMERS},
    strict_json::strictly,
};

// The fields are read loosely and checked by hand, so that every error can name its field.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Application")]
pub struct Single<'a> {
    #[serde(borrow)]
    #[schemars(with = "CustomerId")]
    customer_id: Loose<'a>,
    /// Your own name for an application. The answer and the decision log repeat it.
    #[serde(default)]
    #[schemars(with = "Option<String>", length(min = 1, max = MAX_APPLICATION_ID_CHARS))]
    #[schemars(pattern(r"^[^\x00-\x1f\x7f-\x9f]+$"))]
    application_id: Value,
    /// The terms of the loan, under the names in the charter's `application`. A field that is left out, or
    /// null, draws the alert `incomplete`. One that the charter does not name is an error.
    #[serde(default, deserialize_with = "strictly")]
    #[schemars(with = "Option<BTreeMap<String, Option<f64>>>")]
    application: Value,
    /// One of the charter's `products`. If it has any, a request must name one.
    #[serde(default)]
    #[schemars(with = "Option<String>", length(min = 1, max = MAX_FIELD_NAME_BYTES))]
    product: Value,
    /// Decides at this cut-off, which must be within the charter's `policy.cutoff_range`. The token must allow it.
    #[serde(default)]
    #[schemars(with = "Option<f64>", range(min = 0, max = 1))]
    cutoff: Value,
    /// Adds what lies behind the answer. The token must allow it.
    #[serde(default)]
    #[schemars(with = "Option<bool>")]
    explain: Value,
    /// Adds a receipt, and implies `explain`. A batch cannot ask for it.
    #[serde(default)]
    #[schemars(with = "Option<bool>")]
    receipt: Value,
}

/// It has either `customer_ids` or `applications`.
#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
#[schemars(rename = "Applications", extend("oneOf" = [
    {"required": ["customer_ids"], "properties": {"customer_ids": {"type": "array"}}},
    {"required": ["applications"], "properties": {"applications": {"type": "array"}}},
]))]
pub struct Batch<'a> {
    #[serde(default, borrow)]
    #[schemars(with = "Option<Vec<CustomerId>>", length(max = MAX_BATCH_CUSTOMERS))]
    customer_ids: Loose<'a, Loose<'a>>,
    #[serde(default, borrow)]
    #[schemars(with = "Option<Vec<Single>>", length(max = MAX_BATCH_CUSTOMERS), transform = without_receipts)]
    applications: Loose<'a, Body<'a>>,
    /// The product for each application that names none of its own.
    #[serde(default)]
    #[schemars(with = "Option<String>", length(min = 1, max = MAX_FIELD_NAME_BYTES))]
    product: Value,
    /// The cut-off for each application that names none of its own. The token must allow it.
    #[serde(default)]
    #[schemars(with = "Option<f64>", range(min = 0, max = 1))]
    cutoff: Value,
    /// Adds what lies behind every answer. The token must allow it.
    #[serde(default)]
    #[schemars(with = "Option<bool>")]
    explain: Value,
}

type Body<'a> = Loose<'a, IgnoredAny, Box<Single<'a>>>;

fn without_receipts(list: &mut Schema) {
    let no_receipt = json!({"properties": {"receipt": {"enum": [false, null]}}});
    list.insert("items".into(), json!({"allOf": [list.get("items"), no_receipt]}));
}

impl Details {
    /// Fails on a cut-off that the served charter does not allow, a product that it lacks, or a field that no charter
    /// names. After an amendment, clients may so begin to send a new field, or the first products, before the first version
    /// that reads them is served, and go on sending one of the `former` fields after it.
    pub fn check(&self, served: &Charter, latest: &Charter, former: &[String]) -> Result<(), Rejection> {
        if self.cutoff.is_some_and(|cutoff| !served.policy.allows_cutoff(cutoff)) {
            return Err(served
                .policy
                .cutoff_range
                .map_or(Rejection::NoCutoffRange, Rejection::CutoffOutside));
        }
        let offered = if served.products.is_empty() { latest } else { served };
        match self.product.as_deref() {
            None if served.products.is_empty() => {}
            None => return Err(Rejection::NoProduct(served.product_names())),
            Some(name) if offered.products.contains_key(name) => {}
            Some(_) if offered.products.is_empty() => return Err(Rejection::NoProducts),
            Some(name) => {
                return Err(Rejection::UnknownProduct {
                    product: name.into(),
                    known: offered.product_names(),
                });
            }
        }
        let known = || served.application.iter().chain(&latest.application).chain(former);
        match self.fields.iter().find(|(name, _)| !known().any(|field| **field == **name)) {
            Some((name, _)) => {
                Err(Rejection::UnknownField { field: shortened(name), known: served.application.clone() })
            }
            None => Ok(()),
        }
    }
}

/// A name that is safe to quote back, however long a client made it.
pub fn shortened(field: &str) -> String {
    field.chars().take(2 * MAX_FIELD_NAME_BYTES).collect()
}

fn fields(application: Value) -> Result<Vec<(Arc<str>, f64)>, Rejection> {
    let field = |(name, value): (String, Value)| match value.as_f64() {
        None if !value.is_null() => Err(Rejection::NotANumber(shortened(&name))),
        number => Ok((name.into(), number.unwrap_or(f64::NAN))),
    };
    match application {
        Value::Null => Ok(Vec::new()),
        Value::Object(fields) => fields.into_iter().map(field).collect(),
        _ => Err(Rejection::NotFields),
    }
}

/// What the token that came with a request allows.
#[derive(Clone, Copy)]
pub struct Permissions(u8);

impl Permissions {
    pub fn of(granted: &[Permission]) -> Self {
        Self(granted.iter().fold(0, |bits, &permission| bits | 1 << permission as u8))
    }

    pub fn has(self, permission: Permission) -> bool {
        self.0 & 1 << permission as u8 != 0
    }

    pub fn require(self, permission: Permission) -> Result<(), Rejection> {
        if self.has(permission) { Ok(()) } else { Err(Rejection::Forbidden(permission)) }
    }
}

/// The token in an `Authorization` header.
pub fn token(credentials: &[u8]) -> Option<&[u8]> {
    let (scheme, token) = credentials.split_at_checked(7)?;
    scheme.eq_ignore_ascii_case(b"bearer ").then_some(token)
}

pub fn single(body: &[u8], permissions: Permissions) -> Result<Applications, Rejection> {
    let mut one = Applications::default();
    parse::<Single>(body)?.add_to(&mut one, permissions)?;
    Ok(one)
}

pub fn batch(body: &[u8], permissions: Permissions) -> Result<Applications, Rejection> {
    let batch: Batch = parse(body)?;
    let mut applications = Applications::default();
    match (batch.customer_ids, batch.applications) {
        (Loose::List(ids), Loose::Null) => each(ids, |at, id| {
            add_customer(&mut applications, &id)
                .ok_or_else(|| Rejection::NotAnId(format!("customer_ids[{at}]")))
        }),
        (Loose::Null, Loose::List(bodies)) => each(bodies, |at, body| {
            add_batched(&mut applications, body, permissions)
                .map_err(|rejection| Rejection::InApplication(at, rejection.into()))
        }),
        _ => Err(Rejection::NotAList),
    }?;
    if flag("explain", &batch.explain)? {
        permissions.require(Permission::Explain)?;
        applications.all_details().iter_mut().for_each(|details| details.explain = true);
    }
    if let Some(product) = product(&batch.product)? {
        let all = applications.all_details().iter_mut();
        all.for_each(|details| _ = details.product.get_or_insert_with(|| product.clone()));
    }
    if let Some(cutoff) = cutoff(&batch.cutoff, permissions)? {
        applications.all_details().iter_mut().for_each(|details| _ = details.cutoff.get_or_insert(cutoff));
    }
    Ok(applications)
}

fn each<T>(list: Vec<T>, mut read: impl FnMut(usize, T) -> Result<(), Rejection>) -> Result<(), Rejection> {
    if list.len() > MAX_BATCH_CUSTOMERS {
        return Err(Rejection::TooManyCustomers);
    }
    list.into_iter().enumerate().try_for_each(|(at, item)| read(at, item))
}

fn add_batched(batch: &mut Applications, body: Body, permissions: Permissions) -> Result<(), Rejection> {
    let Loose::Object(body) = body else { return Err(Rejection::NotAnObject) };
    body.add_to(batch, permissions)?;
    if batch.get(batch.len() - 1).receipt { Err(Rejection::ReceiptInBatch) } else { Ok(()) }
}

impl Single<'_> {
    fn add_to(self, applications: &mut Applications, permissions: Permissions) -> Result<(), Rejection> {
        add_customer(applications, &self.customer_id)
            .ok_or_else(|| Rejection::NotAnId("customer_id".into()))?;
        let id = match self.application_id {
            Value::Null => None,
            Value::String(id) => Some(application_id(id)?),
            _ => return Err(Rejection::NotAnApplicationId),
        };
        let receipt = flag("receipt", &self.receipt)?;
        let explain = flag("explain", &self.explain)? || receipt;
        if receipt {
            permissions.require(Permission::Receipts)?;
        }
        if explain {
            permissions.require(Permission::Explain)?;
        }
        let cutoff = cutoff(&self.cutoff, permissions)?;
        applications.describe_last(Details {
            id,
            fields: fields(self.application)?,
            product: product(&self.product)?,
            cutoff,
            explain,
            receipt,
        });
        Ok(())
    }
}

pub fn application_id(id: String) -> Result<String, Rejection> {
    let valid =
        (1..=MAX_APPLICATION_ID_CHARS).contains(&id.chars().count()) && !id.contains(char::is_control);
    if valid { Ok(id) } else { Err(Rejection::NotAnApplicationId) }
}

pub fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Rejection> {
    // Serde would also take a list of the fields' values.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(Rejection::NotAnObject);
    }
    // To check the whole text at once is quicker than string by string.
    Ok(str::from_utf8(body).map_or_else(|_| serde_json::from_slice(body), serde_json::from_str)?)
}

#[inline]
fn add_customer(applications: &mut Applications, id: &Loose) -> Option<()> {
    let Loose::Text(id) = id else { return None };
    applications.push(id).ok()
}

fn product(named: &Value) -> Result<Option<Arc<str>>, Rejection> {
    match named {
        Value::Null => Ok(None),
        Value::String(name) => product_name(name).map(Some),
        _ => Err(Rejection::NotAProduct),
    }
}

pub fn product_name(name: &str) -> Result<Arc<str>, Rejection> {
    (1..=MAX_FIELD_NAME_BYTES).contains(&name.len()).then(|| name.into()).ok_or(Rejection::NotAProduct)
}

fn cutoff(named: &Value, permissions: Permissions) -> Result<Option<f64>, Rejection> {
    if named.is_null() {
        return Ok(None);
    }
    permissions.require(Permission::Cutoff)?;
    named.as_f64().filter(|cutoff| (0.0..=1.0).contains(cutoff)).map(Some).ok_or(Rejection::NotACutoff)
}

fn flag(name: &'static str, asked: &Value) -> Result<bool, Rejection> {
    match asked {
        Value::Null => Ok(false),
        Value::Bool(asked) => Ok(*asked),
        _ => Err(Rejection::NotAFlag(name)),
    }
}

/// Why a request was not taken as an application at all.
#[derive(Debug, thiserror::Error)]
pub enum Rejection {
    #[error("send a valid token, as `Authorization: Bearer <token>`")]
    BadToken,
    #[error("this gateway cannot read its file of tokens; try another, and see its log for what to mend")]
    NoTokens,
    #[error("this token lacks the `{0}` permission, which the gateway's file of tokens can grant")]
    Forbidden(Permission),
    #[error("there is nothing at this path; send applications to POST /v1/score or /v1/score/batch")]
    NoSuchPath,
    #[error("this path takes another method; send applications with POST")]
    WrongMethod,
    #[error("the body was cut short, or its chunks are malformed")]
    BrokenBody,
    /// The fault may be the network's, or that of a gateway that was paused, so the client should try again.
    #[error("the body did not arrive in time; send the request again")]
    SlowBody,
    #[error("too many batch calls are under way; try again shortly")]
    Busy,
    #[error("this gateway can score none of these at present; ask another")]
    AskAnother,
    #[error("this gateway lacks a member that others have; ask another")]
    OthersDoBetter,
    #[error(transparent)]
    OverQuota(#[from] Exceeded),
    #[error("the answer cannot be written as JSON")]
    Unwritable,
    #[error(
        "the bank's store cannot give the updates that this receipt must cite; try again, or ask without one"
    )]
    NoReceipt,
    #[error("the body may have at most {max_bytes} bytes")]
    TooLarge { max_bytes: usize },
    #[error("a call may list at most {MAX_BATCH_CUSTOMERS} `customer_ids` or `applications`; split it")]
    TooManyCustomers,
    #[error("the body must be a JSON object, such as {{\"customer_id\": \"42\"}}")]
    NotAnObject,
    #[error("the body is not a valid request: {0}")]
    Json(#[from] serde_json::Error),
    #[error("`{0}` must be a string of 1 to {max} bytes, such as \"42\"", max = CustomerId::MAX_BYTES)]
    NotAnId(String),
    #[error("`application_id` must be a string of 1 to {MAX_APPLICATION_ID_CHARS} printable characters")]
    NotAnApplicationId,
    #[error("`application` must be an object, such as {{\"amount\": 12000}}")]
    NotFields,
    #[error("the application field `{0}` must be a number")]
    NotANumber(String),
    #[error("`{field}` is not an application field; the charter names {known:?}")]
    UnknownField { field: String, known: Vec<String> },
    #[error("`product` must be a string of 1 to {MAX_FIELD_NAME_BYTES} bytes, such as \"card\"")]
    NotAProduct,
    #[error("send a `product`, which must be one of {0:?}")]
    NoProduct(Vec<String>),
    #[error("{product:?} is not a `product` of the served version; send one of {known:?}")]
    UnknownProduct { product: String, known: Vec<String> },
    #[error("send no `product`, since the charter has no `products`")]
    NoProducts,
    #[error("`cutoff` must be a probability of default, such as 0.12")]
    NotACutoff,
    #[error("`cutoff` must be within the `policy.cutoff_range` of the served version's charter, {0:?}")]
    CutoffOutside([f64; 2]),
    #[error("send no `cutoff`, since the served version's charter has no `policy.cutoff_range`")]
    NoCutoffRange,
    #[error("send either `customer_ids` or `applications`, which must be a list")]
    NotAList,
    #[error("a batch gives no `receipt`; ask for each at POST /v1/score")]
    ReceiptInBatch,
    #[error("in `applications[{0}]`: {1}")]
    InApplication(usize, Box<Self>),
    #[error("`{0}` must be true or false")]
    NotAFlag(&'static str),
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_appears_twice_is_refused_at_any_depth() {
        let permissions = Permissions::of(&Permission::ALL);
        let read = |application: &str| {
            let in_batch = format!(r#"{{"applications": [{application}]}}"#);
            [single(application.as_bytes(), permissions).err(), batch(in_batch.as_bytes(), permissions).err()]
        };
        assert!(matches!(
            read(r#"{"customer_id": "1", "application": {"amount": 1, "term": null}}"#),
            [None, None]
        ));
        for (key, application) in [
            ("amount", r#"{"customer_id": "1", "application": {"amount": 90000, "\u0061mount": 1}}"#),
            ("customer_id", r#"{"customer_id": "1", "customer_id": "2"}"#),
        ] {
            for rejection in read(application) {
                assert!(rejection.is_some_and(|it| it.to_string().contains(key)), "{application}");
            }
        }
    }
}
