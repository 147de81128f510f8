//! Telling S3's replies from a page that a proxy sends in their place, with the status 200.
//!
//! The S3 client would take such a page for an empty listing, for an object's bytes, or for a put or a deletion.

use http::{
    Method, StatusCode,
    header::{AUTHORIZATION, CONTENT_TYPE},
};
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
        let method = request.method().clone();
        // The client also gets its credentials through this, with a put that is not S3's.
        let is_signed = request.headers().contains_key(AUTHORIZATION);
        let (head, mut body) = self.0.execute(request).await?.into_parts();
        let false_reply = match method {
            _ if head.status != StatusCode::OK => None,
            _ if is_listing => {
                let bytes = body.bytes().await?;
                body = bytes.clone().into();
                (!String::from_utf8_lossy(&bytes).contains("ListBucket")).then_some("list")
            }
            Method::PUT if is_signed => {
                let bytes = body.bytes().await?;
                body = bytes.clone().into();
                (!bytes.trim_ascii().is_empty()).then_some("put")
            }
            Method::DELETE => {
                head.headers.get(CONTENT_TYPE).is_some_and(|it| is_html(it.as_bytes())).then_some("delete")
            }
            _ => None,
        };
        match false_reply {
            None => Ok(HttpResponse::from_parts(head, body)),
            Some(verb) => Err(HttpError::new(HttpErrorKind::Decode, NotS3(verb))),
        }
    }
}
