//! From refusals and rejections to HTTP's status codes.

use axum::{
    body::Body,
    http::{HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
};
use schemars::JsonSchema;
use serde::Serialize;

use super::request::Rejection;
use crate::answer::Refusal;

/// Why a request was not answered, and how to mend it.
#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Error", deny_unknown_fields)]
pub struct ErrorJson {
    error: String,
}

pub fn json(status: StatusCode, body: impl Into<Body>) -> Response {
    let mut response = Response::new(body.into());
    *response.status_mut() = status;
    response
        .headers_mut()
        .insert(header::CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
    response
}

/// An error may quote the request, and no quota counts it while it waits to be read, so it is cut short.
pub fn error_json(error: &impl ToString) -> String {
    serde_json::json!(ErrorJson { error: cluster::quote(error.to_string()) }).to_string()
}

pub fn error(status: StatusCode, error: &impl ToString) -> Response {
    let mut response = json(status, error_json(error));
    if status == StatusCode::UNAUTHORIZED {
        response.headers_mut().insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
    }
    response
}

impl Refusal {
    pub fn status(self) -> StatusCode {
        match self {
            Self::UnknownCustomer => StatusCode::NOT_FOUND,
            Self::Overload => StatusCode::TOO_MANY_REQUESTS,
            Self::TooFewMembers | Self::NoVersion | Self::CatchingUp | Self::LogUnavailable => {
                StatusCode::SERVICE_UNAVAILABLE
            }
        }
    }
}

impl Rejection {
    pub fn status(&self) -> StatusCode {
        match self {
            Self::BadToken => StatusCode::UNAUTHORIZED,
            Self::Forbidden(_) => StatusCode::FORBIDDEN,
            Self::NoSuchPath => StatusCode::NOT_FOUND,
            Self::WrongMethod => StatusCode::METHOD_NOT_ALLOWED,
            Self::TooLarge { .. } | Self::TooManyCustomers => StatusCode::PAYLOAD_TOO_LARGE,
            Self::Busy | Self::OverQuota(_) => StatusCode::TOO_MANY_REQUESTS,
            Self::InApplication(_, rejection) => rejection.status(),
            Self::NoReceipt => StatusCode::BAD_GATEWAY,
            Self::NoTokens | Self::SlowBody | Self::AskAnother | Self::OthersDoBetter => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            Self::Unwritable => StatusCode::INTERNAL_SERVER_ERROR,
            _ => StatusCode::BAD_REQUEST,
        }
    }
}

impl IntoResponse for Rejection {
    fn into_response(self) -> Response {
        error(self.status(), &self)
    }
}
