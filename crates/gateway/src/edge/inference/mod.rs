//! The Open Inference Protocol (KServe v2), over [`rest`] and [`grpc`]. It is another spelling of
//! `/v1/score/batch`: applications come in as [`input`] tensors, and answers leave as [`output`] tensors.

pub mod grpc;
mod input;
mod output;
pub mod rest;

use std::sync::Arc;

use axum::http::StatusCode;
use bundle::Bundle;
use bytes::Bytes;
use charter::Version;
use cluster::config::Permission;

use self::output::Output;
use super::{Edge, body::Share, request::Rejection, rounds::Answers, visit::Visit};
use crate::{
    answer::Refusal,
    application::{Applications, Details},
};

/// Of the server, its one model, and that model's platform.
pub const NAME: &str = "tribunal";
const EXTENSIONS: [&str; 1] = ["binary_tensor_data"];
/// Room for one customer's part of every output.
const ANSWER_BYTES: usize = 320;

/// What a client says that it wants to be answered by.
#[derive(serde::Deserialize)]
struct Model {
    name: String,
    /// Empty for the served one.
    #[serde(default)]
    version: String,
}

struct Call {
    model: Model,
    applications: Applications,
    outputs: Vec<Output>,
}

struct Reply<'a> {
    version: Version,
    answers: &'a Answers,
    outputs: &'a [Output],
}

#[derive(Debug, thiserror::Error)]
enum Failure {
    #[error(transparent)]
    Rejected(#[from] Rejection),
    /// The whole call was refused, so there is no version for a reply to name.
    #[error("{}", .0.reason())]
    Refused(Refusal),
    #[error("there is no such model; ask for `{NAME}`")]
    NoSuchModel,
    #[error("only version {0} is served; ask for that one, or for none")]
    OtherVersion(Version),
    #[error("{0}")]
    Malformed(String),
}

impl Failure {
    fn malformed(why: impl Into<String>) -> Self {
        Self::Malformed(why.into())
    }

    fn status(&self) -> StatusCode {
        match self {
            Self::Rejected(rejection) => rejection.status(),
            Self::Refused(refusal) => refusal.status(),
            Self::NoSuchModel | Self::OtherVersion(_) => StatusCode::NOT_FOUND,
            Self::Malformed(_) => StatusCode::BAD_REQUEST,
        }
    }
}

impl Model {
    /// The served version, if this names it.
    async fn resolve(&self, edge: &Edge) -> Result<Arc<Bundle>, Failure> {
        if self.name != NAME {
            return Err(Failure::NoSuchModel);
        }
        let bundle = edge.views.served().await.map_err(Failure::Refused)?.bundle.clone();
        self.accept(bundle.version()).map(|_| bundle)
    }

    /// Like [`Self::resolve`], but a call with answers to log need not wait for the version to be confirmed.
    async fn presume(&self, edge: &Edge, answers: usize) -> Result<Arc<Bundle>, Failure> {
        match edge.views.presumed().await.map_err(Failure::Refused) {
            Ok(it) if answers > 0 && self.name == NAME && self.accept(it.bundle.version()).is_ok() => {
                Ok(it.bundle.clone())
            }
            Err(refused) if self.name == NAME => Err(refused),
            _ => Box::pin(self.resolve(edge)).await,
        }
    }

    fn accept(&self, served: Version) -> Result<Version, Failure> {
        let wanted = self.version.is_empty() || self.version == served.to_string();
        if wanted { Ok(served) } else { Err(Failure::OtherVersion(served)) }
    }
}

impl Call {
    /// Scores the customers, and has `encode` write the reply, which holds `share` until it is sent.
    async fn answer<T: Send + 'static>(
        self,
        edge: &Arc<Edge>,
        visit: &Visit,
        mut share: Share,
        encode: impl Fn(Reply) -> (T, Vec<u8>) + Send + Sync + 'static,
    ) -> Result<(T, Bytes), Failure> {
        let Self { model, mut applications, outputs } = self;
        let resolved = model.presume(edge, applications.len()).await.inspect_err(|failure| {
            // The client is not to blame for a gateway that has no version.
            if matches!(failure, Failure::Refused(_)) {
                visit.note_applications(applications.len());
            }
        });
        let served = resolved?;
        // A charter with no range of cut-offs may have given that name to a field.
        if !served.charter.application.iter().any(|field| field == input::CUTOFF) {
            input::take_cutoffs(&mut applications, visit.authorize(Permission::Score)?.permissions)?;
        }
        let outputs = if outputs.is_empty() { output::usual(&served.charter) } else { outputs };
        let resolved = served.version();
        let repeated = |it: &Details| {
            2 * it.id.as_ref().map_or(0, String::len) + it.product.as_deref().map_or(0, str::len)
        };
        share.grow(
            applications.len() * ANSWER_BYTES + applications.details().iter().map(repeated).sum::<usize>(),
        )?;
        let write = move |answers: &Answers| {
            // A roll-out may have come between. All of a call's answers are from one version.
            // An answer with none refuses the call.
            let telling = answers.iter().find(|it| it.terms().is_none()).or(answers.iter().next());
            let version = match telling.map(|answer| (answer.terms(), answer.refusal())) {
                Some((Some(terms), _)) => model.accept(terms.version)?,
                Some((None, Some(refusal))) => return Err(Failure::Refused(refusal)),
                _ => resolved,
            };
            Ok(encode(Reply { version, answers, outputs: &outputs }))
        };
        let (head, body) = edge.score_and_write(applications, visit, write).await??;
        Ok((head, share.hold_until_sent(body, visit.caller.clone())))
    }
}
