//! `/console/` over HTTP. The page's files are public and hold no data. All data needs a token.

use std::sync::Arc;

use axum::{
    Extension, Router,
    body::Body,
    extract::{Path, State},
    http::{
        StatusCode,
        header::{self, HeaderName},
    },
    response::{IntoResponse, Redirect, Response},
    routing::{get, post},
};
use charter::RunId;
use cluster::{config::Permission, quota::Resource};

use super::{Edge, body, request::Rejection, visit::Visit};

/// Trusted types with no policy make the browser itself refuse to treat any string as HTML.
const PAGE_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; \
    connect-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'; \
    require-trusted-types-for 'script'; trusted-types 'none'";
/// A report brings its own styles. It gets no script, no requests, and an origin of its own.
const REPORT_POLICY: &str = "sandbox; default-src 'none'; style-src 'unsafe-inline'; frame-ancestors 'none'";

macro_rules! files {
    ($($name:literal),*) => {
        &[$(($name, include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../console/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = files![
    "index.html",
    "icon.svg",
    "theme.css",
    "console.css",
    "main.js",
    "api.js",
    "dom.js",
    "format.js",
    "health.js",
    "summary.js",
    "traffic.js",
    "training.js",
    "versions.js",
    "lookup.js",
    "panels.js"
];

pub fn routes() -> Router<Arc<Edge>> {
    Router::new()
        .route("/console", get(async || Redirect::permanent("console/")))
        .route("/console/", get(async || file("index.html")))
        .route("/console/{file}", get(async |Path(name): Path<String>| file(&name)))
        .route("/console/api/session", get(session))
        .route("/console/api/overview", get(overview))
        .route("/console/reports/{run}", post(report))
}

fn file(name: &str) -> Result<Response, Rejection> {
    let &(_, text) = FILES.iter().find(|&&(known, _)| known == name).ok_or(Rejection::NoSuchPath)?;
    let media_type = match name.rsplit_once('.') {
        Some((_, "js")) => "text/javascript; charset=utf-8",
        Some((_, "css")) => "text/css; charset=utf-8",
        Some((_, "svg")) => "image/svg+xml",
        _ => "text/html; charset=utf-8",
    };
    Ok((headers(media_type, PAGE_POLICY), text).into_response())
}

async fn session(Extension(visit): Extension<Arc<Visit>>) -> Result<Response, Rejection> {
    let holder = visit.authorize(Permission::Overview)?;
    let granted: Vec<_> = Permission::ALL.into_iter().filter(|&it| holder.permissions.has(it)).collect();
    let session = serde_json::json!({ "name": holder.account.name, "permissions": granted }).to_string();
    Ok((headers("application/json", PAGE_POLICY), session).into_response())
}

async fn overview(
    State(edge): State<Arc<Edge>>,
    Extension(visit): Extension<Arc<Visit>>,
) -> Result<Response, Rejection> {
    visit.authorize(Permission::Overview)?;
    Ok((headers("application/json", PAGE_POLICY), edge.console.overview().await).into_response())
}

/// A browser cannot put a header on a page that it opens, so here the token comes in a plain-text form.
async fn report(
    State(edge): State<Arc<Edge>>,
    Extension(visit): Extension<Arc<Visit>>,
    Path(run): Path<RunId>,
    form: Body,
) -> Result<Response, Rejection> {
    let form = body::read_small(&visit, form).await.unwrap_or_default();
    visit.identify(&edge.tokens, form.trim_ascii_end().strip_prefix(b"token="));
    visit.authorize(Permission::Reports)?.account.spend(Resource::Reports, 1)?;
    let complain = |status, text: String| {
        (status, headers("text/plain; charset=utf-8", REPORT_POLICY), text).into_response()
    };
    Ok(match edge.console.report(run).await {
        Ok(Some(page)) => {
            (headers("text/html; charset=utf-8", REPORT_POLICY), body::hold(&visit, page.into())?)
                .into_response()
        }
        Ok(None) => complain(StatusCode::NOT_FOUND, format!("Run {run} has no report.")),
        Err(error) => {
            tracing::warn!(%run, "cannot show a report: {error:#}");
            complain(StatusCode::SERVICE_UNAVAILABLE, "Cannot read it. The gateway's log says why.".into())
        }
    })
}

fn headers(media_type: &'static str, policy: &'static str) -> [(HeaderName, &'static str); 5] {
    [
        (header::CONTENT_TYPE, media_type),
        (header::CONTENT_SECURITY_POLICY, policy),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::REFERRER_POLICY, "no-referrer"),
        (header::CACHE_CONTROL, "no-store"),
    ]
}
