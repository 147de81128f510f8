//! Turns a reply's decisions into signed changes: it fetches their rows, embeds them, and at the bank gives out places.

use anyhow::{Context, Result};
use bundle::changes::{Changes, TABLE, WITHHELD};
use charter::{Cursor, Digest, RosterChange, Row, SignedCursor};
use cluster::wire;
use data::{MISSING, Rows};
use rayon::prelude::*;
use updates::{
    Fetched, LoggedRow,
    pool::{self, ROWS_IN_A_SHARE},
};

use super::{
    Draft,
    reach::{Reach, Touch},
    values::{Contribution, Decision},
};
use crate::{consent_note::WITHDRAWN, embedder::sealed::Cells};

pub struct Signed {
    /// `None` if the cursor has not moved.
    pub changes: Option<wire::Changes>,
    /// The store no longer had some row's cells.
    pub lacks_cells: bool,
}

/// The rows that were fetched for some decisions.
struct Found {
    blocks: Vec<(Rows, Cells)>,
    /// For each decision whose row was fetched, the index of its block and of its line in that.
    places: Vec<Option<(usize, usize)>>,
    lacks_cells: bool,
}

/// One changed row. With no cells it gets no embedding of its own.
struct Line<'a> {
    cells: Option<&'a [u8]>,
    position: Option<u64>,
    withdrawn_at: Option<u64>,
}

/// A reply's changed rows, sorted by row.
type Lines<'a> = Vec<(Row, Line<'a>)>;

impl Decision {
    fn logged_row(&self) -> Option<&LoggedRow> {
        match self {
            Self::Give(_, Contribution::Logged(row)) | Self::Add { named_in: row, .. } => Some(row),
            _ => None,
        }
    }
}

impl<'a> Line<'a> {
    /// The line for a contribution. `fetched` has the cells of a logged row, if the version can read them.
    fn of(contribution: &'a Contribution, fetched: Option<&'a [u8]>, nulls: &'a [u8]) -> Self {
        let (cells, position, withdrawn_at) = match contribution {
            Contribution::Logged(row) => (fetched, fetched.map(|_| row.position), None),
            Contribution::Kept(cells) => (Some(&cells[..]), TABLE, None),
            Contribution::Sealed => (None, TABLE, None),
            Contribution::NoRecord(withdrawn_at) => (Some(nulls), None, *withdrawn_at),
            Contribution::Withheld | Contribution::Stranger(_) => (None, None, None),
        };
        Self { cells, position, withdrawn_at }
    }
}

/// Withholds every row that has values, for a member that has withdrawn its consent. A row of nulls shows no column, so
/// it can still say that it has no record. Returns whether any was withheld.
fn withhold_values(lines: &mut Lines) -> bool {
    let mut withheld = 0;
    for (_, line) in lines.iter_mut().filter(|(_, line)| line.cells.is_some_and(data::has_record)) {
        *line = Line { cells: None, position: None, withdrawn_at: None };
        withheld += 1;
    }
    if withheld > 0 {
        tracing::warn!("this member counts as missing for {withheld} customers, since {WITHDRAWN}");
    }
    withheld > 0
}

impl Draft<'_> {
    pub async fn sign(&mut self, reach: &Reach, decisions: Vec<Decision>) -> Result<Signed> {
        let noted = self.note_additions(reach);
        let may_embed = self.home.may_embed(self.sealed);
        let (decisions, ()) = tokio::try_join!(self.look_up_strangers(decisions, may_embed), noted)?;
        self.note_matches(reach, &decisions);
        let found = self.fetch(&decisions).await?;
        let held = self.followed.roster_changes.len();
        let (mut has_withheld, nulls) =
            (false, vec![MISSING; self.sealed.binner.preprocessing.columns().len()]);
        let signed = self.apply(&decisions, &found, &nulls).and_then(|(made, mut lines)| {
            has_withheld = !may_embed && withhold_values(&mut lines);
            pool::shared(lines.len(), || self.embed(reach, made, &lines, &nulls))
        });
        // The bank's new roster changes may never be committed. If they are, the coordinator relays them back.
        self.followed.roster_changes.truncate(held);
        if has_withheld {
            let changed = reach.touched.iter().filter(|it| it.1 != Touch::Erasure);
            let customers = changed.map(|it| it.0).collect();
            self.home.note_withheld(customers).await?;
        }
        Ok(Signed { changes: signed?, lacks_cells: found.lacks_cells })
    }

    /// Replaces each [`Contribution::Stranger`] by what the table says, unless the store has lost that.
    async fn look_up_strangers(
        &self,
        mut decisions: Vec<Decision>,
        may_embed: bool,
    ) -> Result<Vec<Decision>> {
        let stranger = |decision: &Decision| match *decision {
            Decision::Give(row, Contribution::Stranger(customer)) => Some((row, customer)),
            _ => None,
        };
        let wanted = Vec::from_iter(decisions.iter().filter_map(stranger).map(|(_, customer)| customer));
        let mut found = match may_embed {
            true => self.sealed.newcomers.give(&wanted).await?,
            false => self.sealed.newcomers.find(&wanted).await?,
        };
        for decision in &mut decisions {
            let Some((row, customer)) = stranger(decision) else { continue };
            let Some(cells) = found.remove(&customer) else { continue };
            let said = if data::has_record(&cells) {
                Contribution::Kept(cells)
            } else {
                Contribution::NoRecord(None)
            };
            *decision = Decision::Give(row, said);
        }
        Ok(decisions)
    }

    async fn fetch(&self, decisions: &[Decision]) -> Result<Found> {
        let (askers, wanted): (Vec<_>, Vec<LoggedRow>) =
            decisions.iter().enumerate().filter_map(|(at, it)| Some((at, *it.logged_row()?))).unzip();
        let log = &self.home.log;
        let fetched = match self.is_storeless {
            true => log.rows_from_the_journal(&wanted).await?,
            false => log.rows_with(&wanted, &self.followed.ahead).await?,
        };
        let mut places = vec![None; decisions.len()];
        for (block, Fetched { asked, .. }) in fetched.iter().enumerate() {
            asked.iter().enumerate().for_each(|(line, &at)| places[askers[at]] = Some((block, line)));
        }
        let lacks_cells = askers.iter().any(|&at| places[at].is_none());
        let read = |Fetched { rows, asked }| {
            let cells =
                self.sealed.cells(&rows, &Vec::from_iter(asked.iter().map(|&at| wanted[at].position)));
            (rows, cells)
        };
        let least = fetched.len() * ROWS_IN_A_SHARE / wanted.len().max(1);
        Ok(Found {
            blocks: pool::shared(wanted.len(), || {
                fetched.into_par_iter().with_min_len(least).map(read).collect()
            }),
            places,
            lacks_cells,
        })
    }

    /// Carries out the decisions. Returns the roster changes that they make, and the changed rows.
    fn apply<'a>(
        &mut self,
        decisions: &'a [Decision],
        found: &'a Found,
        nulls: &'a [u8],
    ) -> Result<(Vec<RosterChange>, Lines<'a>)> {
        let (mut made, mut lines) = (Vec::new(), Vec::with_capacity(decisions.len()));
        for (decision, place) in decisions.iter().zip(&found.places) {
            let held = &mut self.followed.roster_changes;
            let fetched = place.map(|(block, line)| (&found.blocks[block], line));
            let (row, contribution) = match decision {
                Decision::Give(row, contribution) => (*row, contribution),
                &Decision::Remove(customer) => {
                    made.push(RosterChange::Erased(customer));
                    held.push(&RosterChange::Erased(customer));
                    continue;
                }
                Decision::Add { named_in, life, contribution } => {
                    // A row is thinned only once a later one has replaced it, which will add the customer.
                    let Some(((rows, _), line)) = fetched else { continue };
                    let addition = RosterChange::Added(rows.customer(line), *life);
                    held.push(&addition);
                    made.push(addition);
                    let row = held.row(&self.table.roster, &named_in.customer, held.len());
                    (row.context("an added customer has no row")?, contribution)
                }
            };
            lines.push((
                row,
                Line::of(contribution, fetched.and_then(|((_, cells), line)| cells.of(line)), nulls),
            ));
        }
        lines.sort_by_key(|it| it.0);
        lines.dedup_by_key(|it| it.0);
        Ok((made, lines))
    }

    fn embed(
        &self,
        reach: &Reach,
        roster_changes: Vec<RosterChange>,
        lines: &Lines,
        nulls: &[u8],
    ) -> Result<Option<wire::Changes>> {
        let (version, since) = (self.followed.version, self.followed.since.clone());
        let log = match reach.until == self.since {
            true => since.log.clone(),
            false => SignedCursor::sign(self.home.log.index().shorten(&reach.until), &self.home.secret),
        };
        let until = Cursor { log, roster_changes: (reach.answered + roster_changes.len()) as u64 };
        if until == since {
            return Ok(None);
        }
        let added = lines.iter().filter(|it| it.0.0 as usize >= self.table.roster.len()).map(|it| &it.1);
        let withheld = added.filter(|it| it.cells.is_none() && it.position.is_none()).count();
        if withheld > 0 && !reach.has_more {
            tracing::warn!(
                "this member counts as missing for {withheld} added customers in version {version}, since their rows \
                 are in doubt; `tribunal export new-customers` lists those who need a new one"
            );
        }

        let cells = Vec::from_iter(lines.iter().map(|it| it.1.cells.unwrap_or(nulls)));
        let mut embeddings = self.sealed.embed(&cells);
        let each = embeddings.chunks_mut(self.sealed.embedding_bytes).zip(lines);
        each.filter(|(_, (_, line))| line.cells.is_none())
            .for_each(|(embedding, _)| embedding.fill(WITHHELD));
        let span = Digest::of_json(&(&since, &until));
        // The bank is not told that this member once had a record of someone whom it has only just added.
        let withdrawn_at = |(row, line): &(Row, Line)| {
            line.withdrawn_at.filter(|_| (row.0 as usize) < self.table.roster.len()).unwrap_or(0)
        };
        let has_withdrawals = lines.iter().any(|it| withdrawn_at(it) > 0);
        let changes = Changes {
            version,
            since,
            until,
            roster_changes,
            rows: lines.iter().map(|it| it.0).collect(),
            embeddings: embeddings.into(),
            records: cells.iter().map(|cells| data::has_record(cells)).collect(),
            positions: lines.iter().map(|it| it.1.position).collect(),
            withdrawn_at: lines.iter().take_while(|_| has_withdrawals).map(withdrawn_at).collect(),
            salt_key: self.home.secret.derive(&format!("salts for changes to {version} over {span}")),
        };
        self.home.metrics.rows_sent.inc_by(cells.len() as u64);
        let customers = |row| self.followed.roster_changes.fingerprint(&self.table.roster, row);
        Ok(Some((&changes.sign(self.followed.signed.manifest, customers, &self.home.secret)?).into()))
    }
}
