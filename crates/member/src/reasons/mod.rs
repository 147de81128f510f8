//! Reasons for an adverse-action notice: which of a member's own columns counted most against a
//! customer. Only a command on the member's machine names a column or a value. A trainer may release codes for them.

mod codes;
mod recent;
mod released;
mod rows;
mod service;

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use charter::{Charter, CustomerId, Digest, Slopes, Version};
use cluster::{
    blocking,
    config::{NodeConfig, RoleConfig, TrainerConfig},
    store::Store,
};
use data::{
    DataError, MISSING, Record,
    reasons::{Effects, Peers, Reason},
};
use model::{Layout, Towers};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use self::rows::ScoredRow;
pub use self::{
    codes::{Code, Codebook, Release},
    released::note_by_hand,
    rows::Cited,
    service::{Answered, Asked, MAX_ASKED},
};
pub(crate) use self::{
    released::{RELEASES, Released},
    service::Releaser,
};
use crate::{archive::Snapshot, precision};

/// What one member holds against one customer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Notice {
    pub customer_id: String,
    pub version: Version,
    pub member: String,
    pub row: Cited,
    /// What the member's values add to the log-odds of default, beside a typical customer's. With `scores`
    /// it has the sign of the member's driver in the answer.
    pub log_odds: f32,
    /// Greatest first. There are fewer than four if fewer clearly count against the customer.
    pub reasons: Vec<Reason>,
    /// The member had no cell for this customer, so no column is to blame.
    pub no_record: bool,
    /// How the member's file differs from the snapshot that the version sealed, and that this explains.
    pub changed: Option<String>,
    /// Every column's effect, for a [`Codebook`].
    #[serde(skip)]
    pub effects: Effects,
}

/// `config` is one of the member's trainers', which need not be running.
pub async fn notices(config: NodeConfig, slopes: Slopes, customers: Vec<CustomerId>) -> Result<Vec<Notice>> {
    let (trainer, snapshot) = open(config, &slopes).await?;
    let (rows, peers) = snapshot.rows(&customers, &slopes).await?;
    let (member, preprocessing, wanted) =
        (slopes.member.clone(), snapshot.preprocessing.clone(), customers.clone());
    let file = blocking(move || {
        let source = cluster::tables::find(&trainer.data, &member)?;
        Ok::<_, DataError>((Record::find(&source, &preprocessing, &wanted)?, source.digest()?))
    });
    let file = file.await;
    let is_sealed_file = match &file {
        Ok((_, digest)) => snapshot.was_read_from(*digest).await?,
        Err(_) => None,
    };
    let scales = Scales::new(snapshot, slopes, peers).await?;
    Ok(blocking(move || {
        let notice = |(&customer, ScoredRow { cells, cited, update }): (&CustomerId, _)| {
            let notice = match (update, &file) {
                (Some(record), _) => scales.notice(customer, &cells, Some(&record)),
                // These nulls came from no file.
                (None, _) if cited.position != Some(0) => scales.notice(customer, &cells, None),
                (None, Ok((records, _))) => match (records.get(&customer), is_sealed_file) {
                    // Another release may have read the same bytes otherwise.
                    (record, Some(true)) => {
                        Notice { changed: None, ..scales.notice(customer, &cells, record) }
                    }
                    (Some(record), known) => scales.notice_beside(customer, &cells, record, known.is_some()),
                    (None, _) => scales.notice(customer, &cells, None),
                },
                (None, Err(error)) => Notice {
                    changed: Some(format!("it can no longer be read: {error}")),
                    ..scales.notice(customer, &cells, None)
                },
            };
            Notice { row: cited, ..notice }
        };
        customers.par_iter().zip(rows).map(notice).collect()
    })
    .await)
}

/// Fails unless these are the grades that the version had. A raw table that gives others would not
/// explain the decision. For each, it returns what [`Notice::row`] would be.
pub async fn confirm_grades(
    config: NodeConfig,
    slopes: &Slopes,
    grades: Vec<(CustomerId, Option<i8>)>,
) -> Result<Vec<Cited>> {
    let ((_, snapshot), version) = (open(config, slopes).await?, slopes.version);
    let (rows, _) = snapshot.rows(&grades.iter().map(|&(it, _)| it).collect::<Vec<_>>(), slopes).await?;
    let confirm = |((customer, grade), row): ((CustomerId, Option<i8>), ScoredRow)| {
        ensure!(
            snapshot.preprocessing.bin_numbers(&[grade.map_or(f64::NAN, f64::from)]) == row.cells,
            "version {version} sealed another grade for customer {customer}, or was sent one; give the grader and \
             the table that it was made from"
        );
        Ok(row.cited)
    };
    grades.into_iter().zip(rows).map(confirm).collect()
}

async fn open(config: NodeConfig, slopes: &Slopes) -> Result<(TrainerConfig, Snapshot)> {
    let RoleConfig::Trainer(trainer) = config.role else {
        bail!(
            "{} is not a trainer; give the configuration of one, which names the member's file",
            config.name
        )
    };
    let (_, identity) = config.identity.load()?;
    let name = identity.name();
    ensure!(slopes.member == name, "these slopes are for {}; ask the bank for {name}'s", slopes.member);
    let snapshot = Snapshot::load(Store::open(&trainer.store)?, name, slopes.signed_as).await?;
    Ok((trainer, snapshot))
}

struct Scales {
    snapshot: Snapshot,
    towers: Towers,
    /// Columns are weighed on towers that do not round, since rounding could hide one column's small effect.
    unrounded: Towers,
    slopes: Slopes,
    charter: Charter,
    peers: Arc<Peers>,
}

impl Scales {
    async fn new(snapshot: Snapshot, slopes: Slopes, peers: Vec<Vec<u8>>) -> Result<Self> {
        let signed = Charter::from_toml(&slopes.charter)?;
        let towers = snapshot.towers(&signed).await?;
        let (digest, columns) = (Digest::of(&towers.to_bytes()), snapshot.preprocessing.columns().len());
        let precision = precision::of(&snapshot.store, digest, columns).await?;
        let values = Layout::of(&signed).embedding_bytes(snapshot.member);
        ensure!(
            [slopes.slopes.len(), slopes.typical.len()] == [values; 2],
            "the slopes do not fit the towers"
        );
        Ok(blocking(move || {
            let mut scales = Self {
                snapshot,
                unrounded: towers.clone().unrounded(),
                towers,
                slopes,
                charter: signed,
                peers: <_>::default(),
            };
            scales.peers = Peers::new(peers, precision, |rows| scales.push(&scales.unrounded, rows));
            scales
        })
        .await)
    }

    fn notice(&self, customer: CustomerId, cells: &[u8], record: Option<&Record>) -> Notice {
        let preprocessing = &self.snapshot.preprocessing;
        let push = self.push(&self.towers, &[cells.to_vec()])[0];
        let effects = preprocessing
            .effects((cells, record), &self.peers, |rows| self.push(&self.unrounded, rows))
            .pushing(push);
        let differs =
            |&(at, _): &(usize, &str)| record.map_or(MISSING, |record| record.cells[at]) != cells[at];
        let changed: Vec<_> =
            preprocessing.columns().enumerate().filter(differs).map(|(_, name)| name).collect();
        // Columns are chosen and ranked before this, since a cap would hide them all where they count most.
        let passed_on = |push| model::slopes::passed_on(&self.charter, self.snapshot.member, push);
        let reason = |it: Reason| Reason { log_odds: passed_on(it.log_odds), ..it };
        Notice {
            customer_id: customer.to_string(),
            version: self.slopes.version,
            member: self.slopes.member.clone(),
            row: Cited::default(),
            log_odds: passed_on(push),
            reasons: effects.reasons().into_iter().map(reason).collect(),
            no_record: effects.is_empty(),
            effects,
            changed: (!changed.is_empty()).then(|| match record {
                Some(_) => format!("it now has other values in {}", changed.join(", ")),
                None => "it no longer has this customer".into(),
            }),
        }
    }

    /// With a record from a file that may not be the sealed one. The store holds only cells, so even a value that gives
    /// the sealed cell may not be the one that was scored.
    fn notice_beside(
        &self,
        customer: CustomerId,
        cells: &[u8],
        record: &Record,
        has_changed: bool,
    ) -> Notice {
        let notice = self.notice(customer, cells, Some(&record.hedged(&self.snapshot.preprocessing)));
        let doubt =
            has_changed.then(|| "this customer's values are scored as before, but may be other ones".into());
        Notice { changed: notice.changed.or(doubt), ..notice }
    }

    /// How far each of these rows of cells pushes the log-odds, beside a typical customer's.
    fn push(&self, towers: &Towers, rows: &[Vec<u8>]) -> Vec<f32> {
        let decode = self.snapshot.preprocessing.decoder();
        let embeddings = towers.embed(rows.len(), |range, out| {
            rows[range]
                .iter()
                .zip(out.chunks_mut(towers.inputs().max(1)))
                .for_each(|(row, out)| decode(row, out))
        });
        let Slopes { slopes, typical, .. } = &self.slopes;
        embeddings.chunks(slopes.len()).map(|row| model::slopes::push(slopes, typical, row)).collect()
    }
}
