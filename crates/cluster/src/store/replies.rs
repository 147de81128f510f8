//! Telling S3's replies from a page that a proxy sends in their place, with the status 200.
//!
//! The S3 client would take such a page for an empty listing, for an object's bytes, or for a deletion.

use http::{Method, StatusCode, header::CONTENT_TYPE};
use object_store::{
    Attribute, ClientOptions, GetResult,
    client::{
        HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
        ReqwestConnector,
    },
};

#[derive(Debug, thiserror::Error)]
#[error("invalid {0} response: it is not an S3 server's, and may be a proxy's page")]
pub struct NotS3(&'static str);

/// Every S3 server tags its objects, and none of ours is a page.
pub fn require_object(found: &GetResult) -> Result<(), NotS3> {
    let is_page = found.attributes.get(&Attribute::ContentType).is_some_and(|it| is_html(it.as_bytes()));
    if is_page || found.meta.e_tag.is_none() { Err(NotS3("get")) } else { Ok(()) }
}

fn is_html(content_type: &[u8]) -> bool {
    content_type.starts_with(b"text/html")
}

/// It checks the replies of which the S3 client shows nothing.
#[derive(Debug)]
pub struct Wary;

impl HttpConnector for Wary {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Checked(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct Checked(HttpClient);

#[tonic::async_trait]
impl HttpService for Checked {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let is_listing = request.uri().query().is_some_and(|it| it.split('&').any(|it| it == "list-type=2"));
        let is_deletion = request.method() == Method::DELETE;
        let (head, mut body) = self.0.execute(request).await?.into_parts();
        let mut is_sound = true;
        if head.status == StatusCode::OK && is_listing {
            let bytes = body.bytes().await?;
            is_sound = String::from_utf8_lossy(&bytes).contains("ListBucket");
            body = bytes.into();
        } else if head.status == StatusCode::OK && is_deletion {
            is_sound = !head.headers.get(CONTENT_TYPE).is_some_and(|it| is_html(it.as_bytes()));
        }
        match is_sound {
            true => Ok(HttpResponse::from_parts(head, body)),
            false => {
                Err(HttpError::new(HttpErrorKind::Decode, NotS3(if is_listing { "list" } else { "delete" })))
            }
        }
    }
}
