//! Opening one of the member's files, and how a worker finds the one that its trainer has opened.

use std::{
    convert::Infallible,
    path::Path,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;
use charter::{Digest, RunId};
use cluster::{
    Node, blocking, in_background,
    tables::watched,
    work::{Blob, Crew, Task, Workshop},
};
use data::{DataError, HISTORY, Helpers, Question, Source};
use futures::StreamExt;
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, sync::mpsc};

use crate::error::TrainerError;

/// The table as its towers see it. It blocks.
fn open(node: &Node, data: &Path, is_history: bool) -> Result<Source, DataError> {
    let (charter, name) = (&node.charter, node.identity.name());
    // The bank's application fields are a past loan's, and requests bring their own.
    let is_left_out =
        |column: &str| (name == charter.label_holder && charter.has_field(column)) || charter.bans(column);
    let folder = if is_history { &data.join(HISTORY) } else { data };
    Ok(watched::find(folder, name)?.without(is_left_out))
}

/// The same, with any workers as its helpers.
pub fn open_with(crew: &Crew, run: RunId, is_history: bool) -> Result<(Source, Sought), DataError> {
    let source = open(&crew.shop().node, &crew.shop().data, is_history)?;
    let table = Sought { run, is_history, outline: source.outline(), stamp: source.stamp() };
    let asker = Asker { crew: crew.clone(), table: table.clone(), runtime: Handle::current() };
    Ok((source.helped_by(Arc::new(asker)), table))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sought {
    pub run: RunId,
    is_history: bool,
    outline: Digest,
    stamp: Digest,
}

/// The table at a worker.
pub struct Found {
    pub source: Source,
    /// Whether these are not the trainer's very files.
    is_copy: bool,
    digest: OnceLock<Option<Digest>>,
}

impl Sought {
    pub async fn find(self, shop: &Arc<Workshop>) -> Result<Arc<Found>, TrainerError> {
        let (key, own) = (Digest::of_json(&self), shop.clone());
        let open = blocking(move || match open(&own.node, &own.data, self.is_history)? {
            source if source.outline() != self.outline => Err(TrainerError::OtherTable),
            source => Ok(Found { is_copy: source.stamp() != self.stamp, source, digest: OnceLock::new() }),
        });
        shop.keep(key, open).await
    }
}

impl Found {
    /// Nothing that was read from a copy counts until the trainer has compared this with its own table's. It blocks.
    pub fn digest_if_copy(&self) -> Result<Option<Digest>, TrainerError> {
        let digest = || self.digest.get_or_init(|| self.source.digest().ok()).ok_or(TrainerError::OtherTable);
        self.is_copy.then(digest).transpose()
    }
}

struct Asker {
    crew: Crew,
    table: Sought,
    runtime: Handle,
}

impl Helpers for Asker {
    fn ask(&self, questions: Vec<Question>) -> Box<dyn Iterator<Item = Option<Bytes>>> {
        if self.crew.workers().is_empty() {
            return Box::new(std::iter::empty());
        }
        let (table, (sender, mut answered)) = (self.table.clone(), mpsc::channel(1));
        let task = move |question| Ask { table: table.clone(), question, is_at_home: true };
        let mut answers = self.crew.run_all(questions.into_iter().map(task)).boxed();
        self.runtime.spawn(async move {
            while let Some(Ok(answer)) = answers.next().await
                && sender.send(answer.map(|Blob(bytes)| bytes)).await.is_ok()
            {}
        });
        Box::new(std::iter::from_fn(move || answered.blocking_recv()))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    table: Sought,
    question: Question,
    /// The trainer answers for itself, from the file that it has open, when it is told nothing.
    #[serde(skip)]
    is_at_home: bool,
}

impl Task for Ask {
    const KIND: &str = "read table";
    type Output = Option<Blob>;
    type Error = Infallible;

    async fn run(self, shop: Arc<Workshop>) -> Result<Option<Blob>, Infallible> {
        let found = if self.is_at_home { None } else { self.table.find(&shop).await.ok() };
        let Some(found) = found.filter(|found| !found.is_copy) else { return Ok(None) };
        Ok(in_background(move || found.source.answer(&self.question).map(Blob)).await)
    }
}
