//! Turns a reply's decisions into signed changes: it fetches their rows, embeds them, and at the bank gives out places.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result};
use bundle::changes::{Changes, TABLE, WITHHELD};
use charter::{Cursor, CustomerId, CustomerKey, Digest, RosterChange, Row, SignedCursor};
use cluster::wire;
use data::MISSING;
use updates::Fetched;

use super::{
    Draft,
    reach::{Reach, Touch},
    values::{Contribution, Decision},
};
use crate::consent_note::WITHDRAWN;

/// For each customer whose row was fetched: their ID, and the row's cells unless the version cannot read them.
type Found = HashMap<CustomerKey, (CustomerId, Option<Vec<u8>>)>;

/// One changed row. With no cells it gets no embedding of its own.
struct Line {
    cells: Option<Vec<u8>>,
    position: Option<u64>,
}

/// A row of nulls shows no column, so the member can still say that it has no record. Returns whether any was withheld.
fn withhold_values(lines: &mut BTreeMap<Row, Line>) -> bool {
    let mut withheld = 0;
    for line in lines.values_mut().filter(|line| line.cells.as_deref().is_some_and(data::has_record)) {
        *line = Line { cells: None, position: None };
        withheld += 1;
    }
    if withheld > 0 {
        tracing::warn!("this member counts as missing for {withheld} customers, since {WITHDRAWN}");
    }
    withheld > 0
}

impl Draft<'_> {
    /// Gives nothing if the cursor has not moved.
    pub async fn sign(&mut self, reach: &Reach, decisions: Vec<Decision>) -> Result<Option<wire::Changes>> {
        let noted = self.note_additions(reach);
        let may_embed = self.home.may_embed(self.sealed);
        let (decisions, ()) = tokio::try_join!(self.look_up_strangers(decisions, may_embed), noted)?;
        self.note_matches(reach, &decisions);
        let found = self.fetch(&decisions).await?;
        let held = self.followed.roster_changes.len();
        let mut has_withheld = false;
        let signed = self.apply(decisions, found).and_then(|(made, mut lines)| {
            has_withheld = !may_embed && withhold_values(&mut lines);
            self.embed(reach, made, &lines)
        });
        // The bank's new roster changes may never be committed. If they are, the coordinator relays them back.
        self.followed.roster_changes.truncate(held);
        if has_withheld {
            let changed = reach.touched.iter().filter(|&(_, &touch)| touch != Touch::Erasure);
            let customers = changed.map(|(&customer, _)| customer).collect();
            self.home.note_withheld(customers).await?;
        }
        signed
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
            let said =
                if data::has_record(&cells) { Contribution::Kept(cells) } else { Contribution::NoRecord };
            *decision = Decision::Give(row, said);
        }
        Ok(decisions)
    }

    async fn fetch(&self, decisions: &[Decision]) -> Result<Found> {
        let wanted = Vec::from_iter(decisions.iter().filter_map(|decision| match decision {
            Decision::Give(_, Contribution::Logged(row)) | Decision::Add { named_in: row, .. } => Some(*row),
            _ => None,
        }));
        let mut found = Found::with_capacity(wanted.len());
        let log = &self.home.log;
        let fetched = match self.is_storeless {
            true => log.rows_from_the_journal(&wanted).await?,
            false => log.rows(&wanted).await?,
        };
        for Fetched { rows, asked } in fetched {
            let positions = Vec::from_iter(asked.iter().map(|&at| wanted[at].position));
            let lines = rows.customers().zip(self.sealed.cells(&rows, &positions));
            found.extend(asked.into_iter().map(|at| wanted[at].customer).zip(lines));
        }
        Ok(found)
    }

    /// Returns the roster changes that it has made, and the changed rows.
    fn apply(
        &mut self,
        decisions: Vec<Decision>,
        mut found: Found,
    ) -> Result<(Vec<RosterChange>, BTreeMap<Row, Line>)> {
        let (mut made, mut lines) = (Vec::new(), BTreeMap::new());
        for decision in decisions {
            let held = &mut self.followed.roster_changes;
            let (row, contribution) = match decision {
                Decision::Give(row, contribution) => (row, contribution),
                Decision::Remove(customer) => {
                    made.push(RosterChange::Erased(customer));
                    held.push(&RosterChange::Erased(customer));
                    continue;
                }
                Decision::Add { named_in, life, contribution } => {
                    // A row is thinned only once a later one has replaced it, which will add the customer.
                    let Some(&(customer, _)) = found.get(&named_in.customer) else { continue };
                    made.push(RosterChange::Added(customer, life));
                    held.push(&RosterChange::Added(customer, life));
                    let row = held.row(&self.table.roster, &named_in.customer, held.len());
                    (row.context("an added customer has no row")?, contribution)
                }
            };
            lines.insert(row, self.line(contribution, &mut found));
        }
        Ok((made, lines))
    }

    fn line(&self, contribution: Contribution, found: &mut Found) -> Line {
        match contribution {
            Contribution::Logged(row) => {
                let cells = found.remove(&row.customer).and_then(|(_, cells)| cells);
                Line { position: cells.is_some().then_some(row.position), cells }
            }
            Contribution::Kept(cells) => Line { cells: Some(cells), position: TABLE },
            Contribution::Sealed => Line { cells: None, position: TABLE },
            Contribution::NoRecord => Line { cells: Some(self.nulls()), position: None },
            Contribution::Withheld | Contribution::Stranger(_) => Line { cells: None, position: None },
        }
    }

    fn nulls(&self) -> Vec<u8> {
        vec![MISSING; self.sealed.binner.preprocessing.columns().len()]
    }

    fn embed(
        &self,
        reach: &Reach,
        roster_changes: Vec<RosterChange>,
        lines: &BTreeMap<Row, Line>,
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
        let added = lines.range(Row(self.table.roster.len() as u32)..).map(|(_, line)| line);
        let withheld = added.filter(|it| it.cells.is_none() && it.position.is_none()).count();
        if withheld > 0 && !reach.has_more {
            tracing::warn!(
                "this member counts as missing for {withheld} added customers in version {version}, since their rows \
                 are in doubt; `tribunal export new-customers` lists those who need a new one"
            );
        }

        let nulls = self.nulls();
        let cells = Vec::from_iter(lines.values().map(|it| it.cells.as_deref().unwrap_or(&nulls)));
        let mut embeddings = self.sealed.embed(&cells);
        let each = embeddings.chunks_mut(self.sealed.embedding_bytes).zip(lines.values());
        each.filter(|(_, line)| line.cells.is_none()).for_each(|(embedding, _)| embedding.fill(WITHHELD));
        let span = Digest::of_json(&(&since, &until));
        let changes = Changes {
            version,
            since,
            until,
            roster_changes,
            rows: lines.keys().copied().collect(),
            embeddings: embeddings.into(),
            records: cells.iter().map(|cells| data::has_record(cells)).collect(),
            positions: lines.values().map(|it| it.position).collect(),
            salt_key: self.home.secret.derive(&format!("salts for changes to {version} over {span}")),
        };
        self.home.metrics.rows_sent.inc_by(cells.len() as u64);
        let customers = |row| self.followed.roster_changes.fingerprint(&self.table.roster, row);
        Ok(Some((&changes.sign(self.followed.signed.manifest, customers, &self.home.secret)?).into()))
    }
}
