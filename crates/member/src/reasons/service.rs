//! A trainer's release of reason codes at the bank's request, which its member must have consented to.
//!
//! The member cannot check that there was a decision, or that the slopes are true. So each new question counts against
//! a daily limit, and none is answered about someone whom the bank has not put on the roster or added.

use std::{collections::HashMap, path::PathBuf, sync::Arc};

use anyhow::{Context, Result, ensure};
use charter::{CustomerId, Digest, ExplainedRows, Slopes};
use cluster::{
    blocking,
    config::{self, ReasonCodes},
    store::Store,
    wire::{self, reasons_server},
};
use futures::{StreamExt, stream, stream::BoxStream};
use rayon::prelude::*;
use tokio::sync::{Mutex, mpsc};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status};

use super::{
    Codebook, Release, Scales,
    recent::{PIECE, Recent},
    released::Released,
    rows::ScoredRow,
};
use crate::{
    archive::Snapshot,
    notes::{Notes, unix_time},
    raw_columns::RawColumns,
};

/// The most that one request may ask about. Each request reads the version's table once.
pub const MAX_ASKED: usize = 20_000;
const LIMIT_REACHED: &str = "it has reached its daily limit";

/// A customer, and the position of the row that was scored.
pub type Asked = (CustomerId, Option<u64>);
/// The codes, or why there are none.
pub type Answered = Result<Release, String>;

#[derive(Clone)]
pub struct Releaser(Arc<Desk>);

struct Desk {
    raw_columns: RawColumns,
    consent: Option<ReasonCodes>,
    store: Store,
    /// The folder with the member's table.
    data: PathBuf,
    notes: Notes,
    turn: Mutex<()>,
}

impl Releaser {
    pub(crate) fn new(
        raw_columns: RawColumns,
        consent: Option<ReasonCodes>,
        store: Store,
        data: PathBuf,
        notes: Notes,
    ) -> Self {
        // The file is read for each request, so a mistake in it must not stop the trainer's other work at its next start.
        if let Some(Err(error)) = consent.as_ref().map(|it| config::read::<Codebook>(&it.codes)) {
            logged(&error);
        }
        Self(Arc::new(Desk { raw_columns, consent, store, data, notes, turn: Mutex::default() }))
    }
}

#[tonic::async_trait]
impl reasons_server::Reasons for Releaser {
    type ReleaseStream = BoxStream<'static, Result<wire::ReleaseReply, Status>>;

    async fn consents(&self, _: Request<wire::Empty>) -> Result<Response<wire::ConsentsReply>, Status> {
        Ok(Response::new(wire::ConsentsReply { consents: self.0.consent.is_some() }))
    }

    async fn release(
        &self,
        request: Request<wire::ReleaseRequest>,
    ) -> Result<Response<Self::ReleaseStream>, Status> {
        let consent =
            self.0.consent.clone().ok_or_else(|| Status::permission_denied("it has not consented"))?;
        let wire::ReleaseRequest { slopes_json, asked_json } = request.into_inner();
        let (slopes, asked): (Slopes, Vec<Asked>) =
            (wire::document(&slopes_json)?, wire::document(&asked_json)?);
        if slopes.member != self.0.raw_columns.member || asked.len() > MAX_ASKED {
            return Err(Status::invalid_argument("the request is for another member, or too long"));
        }
        let (desk, (replies, mut sent)) = (self.0.clone(), mpsc::channel(1));
        let work = AbortOnDropHandle::new(tokio::spawn(async move {
            let _turn = desk.turn.lock().await;
            if let Err(error) = desk.answer(&consent, slopes, &asked, &replies).await {
                replies.send(Err(Status::failed_precondition(logged(&error)))).await.ok();
            }
        }));
        Ok(Response::new(
            stream::poll_fn(move |context| sent.poll_recv(context)).inspect(move |_| _ = &work).boxed(),
        ))
    }
}

/// An error may tell of the member's files, or of rows that the bank has never been sent, so the bank hears none.
fn logged(error: &anyhow::Error) -> &'static str {
    tracing::warn!("cannot release reason codes: {error:#}");
    "it cannot give them, and its trainer has logged why"
}

impl Desk {
    async fn answer(
        &self,
        consent: &ReasonCodes,
        slopes: Slopes,
        asked: &[Asked],
        replies: &mpsc::Sender<Result<wire::ReleaseReply, Status>>,
    ) -> Result<()> {
        let (codebook, limit) = (Arc::new(config::read::<Codebook>(&consent.codes)?), consent.daily_limit);
        let terms =
            Digest::of_json(&(&*codebook, Slopes { rows: ExplainedRows::At(None), ..slopes.clone() }));
        let question = |asked: &Asked| terms.then(Digest::of_json(asked));
        self.notes.level().await?;
        let mut recent = Recent::read(&self.store, &self.notes).await?;

        let mut fresh =
            Vec::from_iter(asked.iter().copied().filter(|it| recent.answer(question(it), limit).is_none()));
        fresh.sort_unstable();
        fresh.dedup();
        let (mut rows, mut scales, mut refusal) = (HashMap::new(), None, LIMIT_REACHED);
        if !fresh.is_empty() && recent.today() < limit {
            let snapshot = Snapshot::load(self.store.clone(), &slopes.member, slopes.signed_as).await?;
            if let Err(error) = self.raw_columns.allow(&snapshot.preprocessing).await {
                refusal = logged(&error.into());
            } else {
                let columns = Vec::from_iter(snapshot.preprocessing.columns());
                codebook.check((&self.store, &self.data), &slopes, &columns).await?;
                let (found, peers) = snapshot.rows_at(&fresh, &slopes).await?;
                rows.extend(fresh.into_iter().zip(found));
                scales = Some(Arc::new(Scales::new(snapshot, slopes, peers).await?));
            }
        }

        for piece in asked.chunks(PIECE) {
            let (mut due, mut refusals) = (Vec::new(), HashMap::new());
            let room = limit.saturating_sub(recent.today());
            for asked in piece {
                match rows.remove(asked) {
                    Some(Ok(row)) if due.len() < room => due.push((question(asked), asked.0, row)),
                    Some(Err(error)) => _ = refusals.insert(asked, logged(&error)),
                    _ => {}
                }
            }
            if let Some(scales) = scales.clone().filter(|_| !due.is_empty()) {
                let codebook = codebook.clone();
                let released = blocking(move || scales.release(&codebook, due, limit)).await?;
                self.notes.keep(unix_time().as_secs(), &released).await?;
                // The bank could ask two trainers at once, so each writes before it looks, and at least one sees the other.
                recent.catch_up().await?;
                ensure!(
                    recent.today() <= limit,
                    "two trainers were asked at once, and passed the daily limit"
                );
            }
            recent.mark_sent(Vec::from_iter(piece.iter().map(question)), limit).await?;
            let answer = |asked: &Asked| -> Answered {
                let release = recent.answer(question(asked), limit).cloned();
                release.ok_or_else(|| refusals.get(asked).copied().unwrap_or(refusal).into())
            };
            let answers_json = wire::json(&Vec::from_iter(piece.iter().map(answer)));
            replies
                .send(Ok(wire::ReleaseReply { answers_json }))
                .await
                .ok()
                .context("the bank has hung up")?;
        }
        Ok(())
    }
}

impl Scales {
    fn release(
        &self,
        codebook: &Codebook,
        due: Vec<(Digest, CustomerId, ScoredRow)>,
        limit: usize,
    ) -> Result<Vec<Released>> {
        let release = |(question, customer, ScoredRow { cells, cited, .. })| {
            let effects = self.notice(customer, &cells, None).effects;
            let release = codebook.release(&self.slopes, customer, cited, &effects)?;
            Ok(Released { release, question: Some(question), limit })
        };
        due.into_par_iter().map(release).collect()
    }
}
