//! `POST /v1/updates`: checks a member's rows against the served version, and commits them.

use std::{path::Path, sync::Arc};

use charter::{Digest, SignedVersion};
use cluster::blocking;
use data::{CustomerList, Doubt, Rows};
use serde_json::{Value, json};
use tokio::{
    sync::OwnedSemaphorePermit,
    time::{sleep, timeout},
};
use updates::{PART_ROWS, Submission};

use super::{
    Intake,
    forwarding::TURNS,
    request::{DEPOSED, Posted, Refusal, conflict, malformed, unavailable},
    served::Outcome,
};
use crate::{consent_note::WITHDRAWN, signed, timers};

const EXPORT_AFRESH: &str =
    "if the store has lost the served version, export the table afresh, repair with no files, and train";

/// A body that has been decoded, which may take a hundred times its length.
struct Parsed {
    digest: Digest,
    /// The rows, in pieces that each fit one reply to the coordinator.
    pieces: Vec<Rows>,
    /// Each row's customer.
    sent: Arc<CustomerList>,
    warnings: Vec<String>,
    /// The parser's permit. It is held for as long as the pieces are, which bounds their memory.
    parser: OwnedSemaphorePermit,
}

impl Intake {
    pub async fn take_rows(&self, posted: &Posted<'_>) -> Result<Value, Refusal> {
        if let Some(taken) = self.take_lone_row(posted).await {
            return taken;
        }
        let is_repair = posted.repair_after.is_some();
        let version = match self.home.served_version() {
            Some(version) => version,
            None if is_repair => {
                return Err(unavailable(format!("no gateway has named a version; {EXPORT_AFRESH}")));
            }
            None => return Err(self.no_version().await),
        };
        self.require_own_store(is_repair).await?;
        let Parsed { digest, pieces, sent, warnings, parser } = match self.parse(posted, &version).await {
            Ok(parsed) => parsed,
            Err(refusal) => return self.refuse(posted, &version, refusal).await,
        };

        let (id, rows) = (posted.id, sent.len());
        let position = match posted.repair_after {
            Some(after) => {
                // A repair waits for the store, and no erasure may wait behind it for a parser.
                drop(parser);
                let mut turns = 1..TURNS;
                loop {
                    let tenure = self.until_writer(true).await?;
                    let _allowance = self.role.allow_for(rows, posted.body.len());
                    match self.repair_rows(posted, after, digest, pieces.clone(), tenure).await {
                        Err(Refusal(DEPOSED, _)) if turns.next().is_some() => {}
                        position => break position?,
                    }
                }
            }
            None => {
                let submission = blocking(move || {
                    let (_parser, pieces) = (parser, pieces);
                    Submission::of_rows(id, digest, &pieces)
                })
                .await;
                self.commit(posted, submission, self.until_writer(false).await?).await?
            }
        };
        if !is_repair {
            return Ok(acknowledgement(
                rows,
                position,
                &warnings,
                self.outcome_at_once(position, sent).await,
            ));
        }
        // `/v1/served` has the outcome too, but nobody waits for a repair to be served.
        let outcome = self.outcome(position, Some(sent.clone())).await.ok();
        let mut reply = acknowledgement(rows, position, &warnings, outcome);
        reply["outranked_by"] = json!(self.outranking(digest, position, sent).await);
        Ok(reply)
    }

    pub(super) async fn outcome_at_once(&self, position: u64, sent: Arc<CustomerList>) -> Option<Outcome> {
        timeout(timers::OUTCOME_AWAITED_FOR, self.outcome(position, Some(sent))).await.ok()?.ok()
    }

    async fn parse(&self, posted: &Posted<'_>, version: &SignedVersion) -> Result<Parsed, Refusal> {
        let advice = String::from_iter(posted.repair_after.map(|_| format!("; {EXPORT_AFRESH}")));
        let sealed = self.home.versions.get(version).await;
        let sealed = sealed.map_err(|error| unavailable(format!("{error:#}{advice}")))?;
        self.home.log.number_above(sealed.highest_position);
        let (description, body, is_bank) =
            (self.description().await?, posted.body.clone(), self.home.is_bank);
        let is_repair = posted.repair_after.is_some();
        // A repair only puts back what was taken before, and the member is missing for everyone until it has.
        let takes_values = is_repair || self.home.may_embed(&sealed);
        let parser = self.parsers.clone().acquire_owned().await.map_err(unavailable)?;
        blocking(move || {
            let digest = Digest::of(&body);
            let source = description.open_rows(Path::new("the update"), body);
            // No column is left out, since a version that was made under another charter may read it.
            let pieces = source.and_then(|it| it.whole_rows(is_bank, &sealed.binner, PART_ROWS));
            let pieces = match pieces {
                // An empty submission is no error, since a feed may have had nothing to say.
                Err(error) if error.is_empty() && !is_repair => {
                    let (pieces, sent) = (Vec::new(), Arc::new(CustomerList::from_iter([])));
                    let warnings = Vec::from_iter(error.doubt_of_empty());
                    return Ok(Parsed { digest: Digest::of(b""), pieces, sent, warnings, parser });
                }
                pieces => pieces.map_err(malformed)?,
            };
            if !takes_values && pieces.iter().any(|rows| data::has_record(&sealed.binner.bin_each(rows).0)) {
                return Err(conflict(WITHDRAWN));
            }
            let warnings = sealed.binner.doubts(&pieces).iter().map(Doubt::with_advice).collect();
            let sent = Arc::new(pieces.iter().flat_map(Rows::customers).collect());
            Ok(Parsed { digest, pieces, sent, warnings, parser })
        })
        .await
    }

    /// Returns the refusal, unless the log already has these rows. A retry is acknowledged even if today's version
    /// refuses it.
    async fn refuse(
        &self,
        posted: &Posted<'_>,
        version: &SignedVersion,
        refusal: Refusal,
    ) -> Result<Value, Refusal> {
        let body = posted.body.clone();
        let (digest, body) = blocking(move || (Digest::of(&body), body)).await;
        let Some(known) = self.known(posted.id).await?.filter(|it| it.body == digest) else {
            return Err(match self.is_replaced(version).await {
                true => unavailable("the served version has just changed; send this again"),
                false => refusal,
            });
        };
        self.require_record_of(posted).await?;
        let (description, home) = (self.description().await.ok(), self.home.clone());
        let count = move || {
            let source = description?.open_rows(Path::new("the update"), body).ok()?;
            source.count_rows().ok()
        };
        // The log lacks only those of its rows that no longer count.
        let logged = move || home.log.index().customers_at(known.position).len();
        Ok(
            json!({ "rows": blocking(move || count().unwrap_or_else(logged)).await, "position": known.position }),
        )
    }

    /// Whether another version is served now. `train` can return before a ping says so, so if one is signed, this
    /// waits.
    async fn is_replaced(&self, version: &SignedVersion) -> bool {
        let highest = signed::highest(&self.home.store).await.ok();
        let replaced = async {
            while self.home.served_version().as_ref() == Some(version) {
                sleep(timers::SWITCH_POLL).await;
            }
        };
        highest > Some(version.version) && timeout(timers::SWITCH_AWAITED_FOR, replaced).await.is_ok()
    }
}

pub(super) fn acknowledgement(
    rows: usize,
    position: u64,
    warnings: &[String],
    outcome: Option<Outcome>,
) -> Value {
    let mut reply = outcome.map_or_else(|| json!({}), |it| json!(it));
    (reply["rows"], reply["position"], reply["warnings"]) = (json!(rows), json!(position), json!(warnings));
    reply
}
