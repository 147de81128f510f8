//! What the member's store has lost, and the calls of [the repair](updates::repair) of whatever no journal has.

use std::{collections::BTreeSet, sync::Arc};

use axum::http::HeaderValue;
use charter::Digest;
use cluster::blocking;
use data::{CustomerList, Rows};
use serde::Deserialize;
use serde_json::{Value, json};
pub use updates::repair::FirstAt;
use updates::{
    Loss, Tenure,
    repair::{Kept, LostFile, RepairError},
};

use super::{
    Intake,
    request::{Posted, Refusal, conflict, malformed, refusal_of, unavailable},
};

#[derive(Deserialize)]
struct Repair {
    #[serde(flatten)]
    lost: Loss,
    #[serde(default)]
    in_table: bool,
}

/// Reads the headers `Repair-After` and `First-At`.
pub fn read_headers(
    after: Option<u64>,
    first_at: Option<&HeaderValue>,
) -> Result<(Option<u64>, Option<FirstAt>), Refusal> {
    match (after, first_at.map(HeaderValue::to_str).transpose().map_err(malformed)?) {
        (_, None) => Ok((after, None)),
        (None, Some(_)) => Err(malformed("only lost rows have an old position")),
        // This says that no loss was open as the repair began, and nothing of the file.
        (Some(_), Some("before-recovered")) => Ok((Some(0), None)),
        (Some(_), Some(text)) => Ok((after, Some(text.parse().map_err(refusal_of_repair)?))),
    }
}

pub fn refusal_of_repair(error: RepairError) -> Refusal {
    match error {
        RepairError::Malformed(_) => malformed(error),
        RepairError::Refused(_) => conflict(error),
        RepairError::Log(error) => unavailable(error),
    }
}

impl Intake {
    pub async fn lost(&self) -> Result<Value, Refusal> {
        self.home.log.look().await.map_err(unavailable)?;
        let index = self.home.log.index();
        Ok(json!({ "lost": index.gap(), "recovered": index.recovered(), "has_erasures": self.home.is_bank }))
    }

    /// Says what a repair must make up for. Only the bank's nodes can tell whether more is lost than the log shows.
    pub async fn begin_repair(&self) -> Result<Value, Refusal> {
        let has_word = self.home.gateways().has_word;
        let mut reply = self.lost().await?;
        if !has_word && reply["lost"].is_null() {
            return Err(unavailable(
                "this embedder cannot tell yet what is lost, since nobody has told it how far the log had come; start \
                 a gateway or a coordinator",
            ));
        }
        reply["may_be_more"] = json!(!has_word);
        Ok(reply)
    }

    /// Writes the gaps off. An empty body stands for all of them.
    pub async fn end_repair(&self, posted: &Posted<'_>) -> Result<Value, Refusal> {
        let Repair { lost, in_table } = match posted.body.is_empty() {
            true => Repair { lost: Loss { first: 0, last: u64::MAX }, in_table: false },
            false => serde_json::from_slice(&posted.body).map_err(malformed)?,
        };
        self.require_contact()?;
        self.require_stay_in_store().await?;
        let position = self.home.log.write_off(lost, in_table).await.map_err(|it| refusal_of(&it))?;
        Ok(json!({ "rows": 0, "position": position }))
    }

    /// Stores lost rows where they belong, and returns that position.
    pub async fn repair_rows(
        &self,
        posted: &Posted<'_>,
        after: u64,
        body: Digest,
        pieces: Vec<Rows>,
        tenure: Tenure,
    ) -> Result<u64, Refusal> {
        let kept = self.kept().await.map_err(unavailable)?;
        self.home.log.look().await.map_err(unavailable)?;
        let file = LostFile { id: posted.id, body, pieces, first_at: posted.first_at };
        match self.home.log.place(&kept, after, file).await.map_err(refusal_of_repair)? {
            (position, submission) if submission.rows() == 0 => Ok(position),
            (_, submission) => self.commit(posted, submission, tenure).await,
        }
    }

    async fn kept(&self) -> anyhow::Result<Kept> {
        let version = self.home.served_version().ok_or_else(|| anyhow::anyhow!("no version is served"))?;
        let served = self.home.versions.get(&version).await?;
        let tables = self.home.positions_of_kept_tables().await?;
        Ok(Kept {
            member: self.home.node.identity.name().into(),
            tables: tables.into_iter().chain([served.highest_position]).collect(),
            preprocessing: served.binner.preprocessing.clone().into(),
        })
    }

    /// The repaired files that would be served in place of rows of this one, which has taken this position.
    pub async fn outranking(&self, body: Digest, position: u64, sent: Arc<CustomerList>) -> BTreeSet<Digest> {
        let home = self.home.clone();
        blocking(move || {
            let member = home.node.identity.name();
            home.with_index(sent.iter(), |index, id| index.outranking(member, body, position, &id.key()))
                .collect()
        })
        .await
    }
}
