//! What a failed call to an S3 server means.

use super::bucket::Failure;
use crate::explain;

/// S3's codes for a call to the wrong region, and the client's words for the redirect that Amazon sends.
const WRONG_REGION: [&str; 3] =
    ["AuthorizationHeaderMalformed", "IllegalLocationConstraint", "incorrectly configured region"];

/// Every server understood a call, and said no.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(String);

impl Refusal {
    pub fn with_advice(reasons: &str) -> Self {
        Self(format!("{}{reasons}", advice(reasons)))
    }
}

/// Whether a reply was cut off, as Garage's is at a block that it lacks. If that is the first, not even the status may
/// arrive, and a proxy then answers 502. Any other status is the server's own word on something else.
pub fn is_broken_off(failure: &Failure) -> bool {
    let words = explain(&**failure);
    let is_of_the_client = failure.is::<object_store::Error>();
    is_of_the_client && (!words.contains("status code: ") || words.contains("status code: 502"))
}

/// Turns S3's own `NoSuchKey` into `None`. A missing bucket, or a proxy with no server behind it, also gives a 404, and
/// must not pass for lost objects.
pub fn unless_absent<T>(result: object_store::Result<T>) -> Result<Option<T>, Failure> {
    match result {
        Err(object_store::Error::NotFound { source, .. }) if explain(&*source).contains("NoSuchKey") => {
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

/// Whether the server understood and said no, which asking again will not change.
pub fn is_refusal(failure: &Failure) -> bool {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    // A failed listing has no kind of its own, so only its words tell.
    let words = explain(&**failure);
    let says = |any: &[&str]| any.iter().any(|it| words.contains(it));
    // S3 also gives 400 for a body that the network has delayed, cut short or damaged, and for an upload that another has overtaken.
    let is_bad_request = says(&["400 Bad Request"])
        && !says(&["RequestTimeout", "IncompleteBody", "BadDigest", "ChecksumMismatch", "InvalidPart"]);
    matches!(failure.downcast_ref(), Some(PermissionDenied { .. } | Unauthenticated { .. }))
        || is_bad_request
        || says(&["403 Forbidden", "NoSuchBucket"])
        || says(&WRONG_REGION)
}

/// Whether the server says that it is too busy, as S3 does with `SlowDown`.
pub fn asks_for_less(failure: &Failure) -> bool {
    let words = explain(&**failure);
    ["503 Service Unavailable", "429 Too Many Requests"].iter().any(|it| words.contains(it))
}

/// What to change after a refusal in these words, if they are too cryptic to say so themselves.
fn advice(reasons: &str) -> &'static str {
    let says = |any: &[&str]| any.iter().any(|it| reasons.contains(it));
    if says(&WRONG_REGION) {
        "the bucket seems to be in another region, so set `region`: "
    } else if says(&["ExpiredToken", "InvalidToken", "TokenRefreshRequired"]) {
        "the session token is no longer valid, so renew the credentials: "
    } else {
        ""
    }
}
