//! Opening one of the member's files, and how a worker finds the one that its trainer has opened.

use std::{
    collections::HashMap,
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
use data::{DataError, HISTORY, Helpers, Question, Source, Stretch};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::{runtime::Handle, sync::mpsc};

use crate::error::TrainerError;

/// The table as its towers see it. It blocks.
pub fn open(node: &Node, data: &Path, is_history: bool) -> Result<Source, DataError> {
    let (charter, name) = (&node.charter, node.identity.name());
    // The bank's application fields are a past loan's, and requests bring their own.
    let is_left_out =
        |column: &str| (name == charter.label_holder && charter.has_field(column)) || charter.bans(column);
    let folder = if is_history { &data.join(HISTORY) } else { data };
    let source = watched::find(folder, name)?;
    if !is_history {
        source.require_undated()?;
    }
    Ok(source.without(is_left_out).fetched_once())
}

/// Opens the member's table or history, with any workers as its helpers.
pub fn open_with(crew: &Crew, run: RunId, is_history: bool) -> Result<(Source, Sought), DataError> {
    let source = open(&crew.shop().node, &crew.shop().data, is_history)?;
    let table =
        Sought { run, is_history, outline: source.outline(), stamp: source.stamp(), readers: Arc::default() };
    let asker = Asker { crew: crew.clone(), table: table.clone(), runtime: Handle::current() };
    let source = source.helped_by(Arc::new(asker));
    Ok((if crew.workers().is_empty() { source } else { source.cut_text() }, table))
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Sought {
    pub run: RunId,
    is_history: bool,
    outline: Digest,
    stamp: Digest,
    /// At the trainer, the address of the worker that last read each stretch.
    #[serde(skip)]
    readers: Arc<Mutex<HashMap<usize, String>>>,
}

/// The table at a worker.
pub struct Found {
    pub source: Source,
    /// Whether these are not the trainer's very files.
    is_copy: bool,
    digest: OnceLock<Option<Digest>>,
}

impl Sought {
    /// This crew, preferring the worker that has a stretch's bytes.
    pub fn near(&self, crew: &Crew, stretch: &Stretch) -> Crew {
        crew.preferring(self.readers.lock().get(&stretch.number).cloned())
    }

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
        let (table, crew, (sender, mut answered)) = (self.table.clone(), self.crew.clone(), mpsc::channel(1));
        let ask = move |question: Question| {
            let (table, crew, stretch) =
                (table.clone(), table.near(&crew, &question.stretch), question.stretch.number);
            async move {
                let Ok(answer) = crew.run(Ask { table: table.clone(), question }).await;
                let (Blob(bytes), reader) = answer?;
                table.readers.lock().insert(stretch, reader);
                Some(bytes)
            }
        };
        let mut answers = stream::iter(questions).map(ask).buffered(Crew::WINDOW).boxed();
        self.runtime.spawn(async move {
            while let Some(answer) = answers.next().await
                && sender.send(answer).await.is_ok()
            {}
        });
        Box::new(std::iter::from_fn(move || answered.blocking_recv()))
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ask {
    table: Sought,
    question: Question,
}

impl Task for Ask {
    const KIND: &str = "read table";
    /// With the worker's address.
    type Output = Option<(Blob, String)>;
    type Error = Infallible;

    fn at_once(&self, _: usize) -> usize {
        3
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Self::Output, Infallible> {
        // The trainer answers for itself, from the file that it has open, when it is told nothing.
        let Some(address) = shop.address.clone() else { return Ok(None) };
        let Some(found) = self.table.find(&shop).await.ok().filter(|it| !it.is_copy) else { return Ok(None) };
        Ok(in_background(move || found.source.answer(&self.question).map(|it| (Blob(it), address))).await)
    }
}
