//! Finding the very row that a version scored.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, bail, ensure};
use charter::{
    Charter, CustomerId, CustomerKey, ExplainedRows, FormerPositions, Life, LogCursor, Register, Slopes,
    StreamId,
};
use data::{MISSING, Record, RowBinner};
use serde::{Deserialize, Serialize};
use updates::{
    LogView, LoggedRow,
    rule::{History, Verdict},
    version_table::{Given, VersionTable},
};

use super::Asked;
use crate::{
    archive::{Sample, Snapshot},
    nulls, signed,
    strangers::{Found, Strangers, given},
    waiting,
};

/// Which row some reasons are for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cited {
    /// As in a decision's `positions`: 0 for the table's, and `None` for no record.
    pub position: Option<u64>,
    /// Present if the row was found from the positions in a decision from before 5.0.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<FormerPositions>,
}

impl Cited {
    /// Whether these reasons explain a decision that has recorded this.
    pub fn fits(self, decision: Self) -> bool {
        let Some(then) = decision.as_of else { return self.position == decision.position };
        self.as_of.is_some_and(|it| it == then || it == FormerPositions { banks: None, ..then })
    }
}

pub struct ScoredRow {
    pub cells: Vec<u8>,
    pub cited: Cited,
    /// Its values, if it came in an update.
    pub update: Option<Record>,
}

enum Origin {
    Table,
    Update(LoggedRow),
    NoRecord,
}

/// What the member's store has of some customers under one version.
struct Finder<'a> {
    snapshot: &'a Snapshot,
    member: &'a str,
    bank: String,
    sample: Sample,
    /// Its roster has only those customers.
    table: VersionTable,
    log: LogView,
    strangers: Found,
    /// Before 6.0.0, a returned customer's sealed row was served whatever update their erasure had ended.
    ignores_ended_rows: bool,
}

impl Snapshot {
    /// The rows that the slopes ask for, and those of the version's peers.
    pub async fn rows(
        &self,
        customers: &[CustomerId],
        slopes: &Slopes,
    ) -> Result<(Vec<ScoredRow>, Vec<Vec<u8>>)> {
        let (finder, mut rows) = (Finder::open(self, customers, slopes).await?, Vec::new());
        let added: HashMap<_, _> = match &slopes.rows {
            ExplainedRows::Latest { added, .. } => {
                added.iter().map(|it| (CustomerKey(it.key.0), it.life)).collect()
            }
            _ => HashMap::new(),
        };
        for &customer in customers {
            let (origin, as_of) = match slopes.rows {
                ExplainedRows::At(position) => (finder.at(customer, position)?, None),
                ExplainedRows::Latest { ref cursor, .. } => (finder.latest(customer, cursor, &added)?, None),
                ExplainedRows::AsOf(positions) => (finder.as_of(customer, positions)?, Some(positions)),
            };
            rows.push(finder.fetch(customer, origin, as_of).await?);
        }
        // The version's rows leave the log only after its manifest has gone. A backup can bring that back without them.
        signed::manifest(&self.store, self.version).await?;
        ensure!(
            !relies_on_absences(&slopes.rows) || updates::expired_below(&self.store).await? <= self.version,
            "the updates of version {} have expired, so nobody can tell which row was scored; ask for slopes with the \
             decision's `--position`",
            self.version
        );
        Ok((rows, finder.sample.peers()))
    }

    /// The scored rows for the bank's own questions, each of which fails alone. It is told nothing of anyone who is
    /// neither on the version's roster nor was added to it.
    pub async fn rows_at(
        &self,
        asked: &[Asked],
        slopes: &Slopes,
    ) -> Result<(Vec<Result<ScoredRow>>, Vec<Vec<u8>>)> {
        let lowest = asked.iter().filter_map(|&(_, position)| position.filter(|&it| it > 0)).min();
        let slopes = Slopes { rows: ExplainedRows::At(lowest), ..slopes.clone() };
        let customers = Vec::from_iter(asked.iter().map(|&(customer, _)| customer));
        let finder = Finder::open(self, &customers, &slopes).await?;
        let (mut added, mut rows) = (given::added(&self.store, Some(self.table)).await?, Vec::new());
        added.extend(
            crate::new_ids::admitted_late(&self.store, self.table, customers.iter().map(CustomerId::key))
                .await?,
        );
        for &(customer, position) in asked {
            let row = async {
                if finder.member != finder.bank && !added.contains(&customer.key()) {
                    finder.sample.cells_of(customer)?;
                }
                finder.fetch(customer, finder.at(customer, position)?, None).await
            };
            rows.push(row.await);
        }
        Ok((rows, finder.sample.peers()))
    }

    /// What the table says of people who are not on its roster. Once the version has gone, only notes remain.
    async fn strangers(&self, mut wanted: HashSet<CustomerKey>) -> Result<Found> {
        let (Self { store, table, preprocessing, .. }, mut found) = (self, Found::new());
        if !wanted.is_empty()
            && let Some(strangers) = Strangers::open(store, *table, preprocessing).await?
        {
            found = strangers.find(&Vec::from_iter(wanted.iter().copied())).await?;
            wanted.retain(|it| !found.contains_key(it));
        }
        if !wanted.is_empty() {
            found.extend(given::find(store, *table, preprocessing, &wanted).await?);
        }
        Ok(found)
    }
}

impl<'a> Finder<'a> {
    async fn open(snapshot: &'a Snapshot, customers: &[CustomerId], slopes: &'a Slopes) -> Result<Self> {
        let (Snapshot { store, contents, .. }, member) = (snapshot, &slopes.member);
        let sample = snapshot.sample(&Vec::from_iter(customers.iter().map(|it| it.key().prefix()))).await?;
        let bank = Charter::from_toml(&slopes.charter)?.label_holder;
        let table =
            waiting::table_with_bank(store, contents, member, &bank, sample.roster_among(customers)?).await?;
        let lowest = match slopes.rows {
            ExplainedRows::At(Some(position @ 1..)) => position,
            ExplainedRows::At(_) => u64::MAX,
            _ => 0,
        };
        let log =
            LogView::of_customers(store, &customers.iter().map(CustomerId::key).collect(), lowest).await?;
        let is_stranger = |key: &CustomerKey| {
            table.roster.row_of_key(key).is_none()
                && !table.kept.contains_key(key)
                && table.may_keep_a_row(key)
        };
        let strangers =
            snapshot.strangers(customers.iter().map(CustomerId::key).filter(is_stranger).collect());
        let ignores_ended_rows = signed::is_from_before_release_6(store, snapshot.version).await?;
        Ok(Self {
            strangers: strangers.await?,
            ignores_ended_rows,
            snapshot,
            member,
            bank,
            sample,
            table,
            log,
        })
    }

    fn at(&self, customer: CustomerId, position: Option<u64>) -> Result<Origin> {
        let position = match position {
            None => return Ok(Origin::NoRecord),
            Some(0) => return Ok(Origin::Table),
            Some(position) => position,
        };
        let mut rows = self.log.index().history(&customer.key());
        rows.retain(|row| row.position == position);
        let &row = rows.iter().find(|row| !row.is_thinned).with_context(|| {
            format!(
                "the log has no row at position {position} for customer {customer}. Either it is lost, or the slopes \
                 were exported for another customer's decision"
            )
        })?;
        ensure!(
            rows.iter().all(|other| other.submission == row.submission),
            "the log has several rows at position {position} for customer {customer}, so nobody can tell which was scored"
        );
        Ok(Origin::Update(row))
    }

    /// A customer who has since been erased is explained in the last life in which the version knew them.
    fn latest(
        &self,
        customer: CustomerId,
        cursor: &LogCursor,
        added: &HashMap<CustomerKey, Option<Life>>,
    ) -> Result<Origin> {
        let (key, version) = (customer.key(), self.snapshot.version);
        let mut lives = self.lives_of(&key).into_iter();
        let register = match added.get(&key) {
            None => {
                self.sample.cells_of(customer)?;
                lives.rfind(|it| self.table.lives.is_unchanged(&key, it))
            }
            Some(&Some(life)) => lives.find(|it| it.life(&key) == life),
            Some(None) => bail!(
                "the bank lacks this member's answer for customer {customer}, whom version {version} added"
            ),
        };
        let register = register.with_context(|| {
            format!("this member's store lacks an erasure of customer {customer}; start its embedders, which fetch it")
        })?;
        self.served(customer, cursor, &register, |row| !row.is_retired)
    }

    fn as_of(
        &self,
        customer: CustomerId,
        FormerPositions { members, banks }: FormerPositions,
    ) -> Result<Origin> {
        let key = customer.key();
        let is_later = |row: &LoggedRow| row.position == members && row.batch.stream != StreamId::CONVERTED;
        if self.log.index().history(&key).iter().any(is_later) {
            return self.at(customer, Some(members));
        }
        let mut lives = self.lives_of(&key);
        let register = match banks {
            Some(banks) => lives
                .into_iter()
                .rfind(|it| it.bounds(&key, &self.bank).iter().all(|erasure| erasure.ends < banks)),
            None => lives.pop().filter(|it| self.table.lives.is_unchanged(&key, it)),
        };
        let register = register.with_context(|| {
            format!(
                "customer {customer} has been erased, so a position alone does not say which row version {} scored; ask \
                 for slopes with the decision's `--revision` too",
                self.snapshot.version
            )
        })?;
        self.served(customer, &LogCursor::converted(members), &register, |_| true)
    }

    /// For each of the customer's lives in turn, a register with the erasures that came before it.
    fn lives_of(&self, customer: &CustomerKey) -> Vec<Register> {
        let mut erasures = self.log.index().register().of(customer).to_vec();
        erasures.sort_by_key(|erasure| erasure.bounds_at(&self.bank).ends);
        let (mut register, mut lives) = (Register::default(), vec![Register::default()]);
        for next in &erasures {
            erasures
                .iter()
                .filter(|copy| copy.name == next.name)
                .for_each(|copy| _ = register.insert(copy.clone()));
            lives.push(register.clone());
        }
        lives
    }

    /// What an embedder gave at this cursor.
    fn served(
        &self,
        customer: CustomerId,
        cursor: &LogCursor,
        register: &Register,
        counts: fn(&LoggedRow) -> bool,
    ) -> Result<Origin> {
        let (index, key, version) = (self.log.index(), customer.key(), self.snapshot.version);
        let mut rows = index.history_within(&key, &index.expand(cursor));
        rows.retain(counts);
        let history = History::new(&key, &rows, &*index, register, self.member);
        let is_ignored = |row| {
            self.ignores_ended_rows
                && history.judge(row) == Verdict::Ended
                && !self.table.withheld.contains_key(&key)
        };
        let given = match self.table.sealed_row(&key, register) {
            Some(row) if history.winner(&self.table.contains).is_some_and(is_ignored) => Given::Sealed(row),
            _ => self.table.value(&key, &history, register),
        };
        let (origin, known_through) = match given {
            Given::Stranger if !data::has_record(self.cells_in_table(customer)?) => (Origin::NoRecord, 0),
            Given::Sealed(_) | Given::Kept(_) | Given::Stranger => {
                (Origin::Table, self.table.contains.highest_position())
            }
            Given::Row(&row) => (Origin::Update(row), row.position),
            Given::NoRecord => (Origin::NoRecord, 0),
            Given::Withheld => bail!(
                "this member withheld its row for customer {customer} in version {version}, so it was missing for them, \
                 and has no reasons to give"
            ),
        };
        let may_hide_it = |lost: &updates::WriteOff| {
            lost.loss.last > known_through && (lost.loss.first..lost.position).contains(&cursor.position())
        };
        ensure!(
            index.accounts_for(cursor) && !index.write_offs().iter().any(may_hide_it),
            "this member's store has lost updates that version {version} served, so nobody can tell which row was scored \
             for customer {customer}"
        );
        Ok(origin)
    }

    async fn fetch(
        &self,
        customer: CustomerId,
        origin: Origin,
        as_of: Option<FormerPositions>,
    ) -> Result<ScoredRow> {
        let (position, cells, update) = match origin {
            Origin::NoRecord => (None, vec![MISSING; self.snapshot.preprocessing.columns().len()], None),
            Origin::Table => (Some(0), self.cells_in_table(customer)?.to_vec(), None),
            Origin::Update(row) => {
                let record = self.read(customer, row).await?;
                (Some(row.position), record.cells.clone(), Some(record))
            }
        };
        Ok(ScoredRow { cells, cited: Cited { position, as_of }, update })
    }

    fn cells_in_table(&self, customer: CustomerId) -> Result<&[u8]> {
        let key = customer.key();
        let kept = self.table.kept.get(&key).and_then(|it| it.cells.as_ref());
        match kept.or(self.strangers.get(&key)) {
            Some(cells) => Ok(cells),
            None if self.table.may_keep_a_row(&key) => self.sample.cells_of(customer).context(
                "the store has no note of what the table said of them; if the bank added them, restore it from a backup",
            ),
            None => self.sample.cells_of(customer),
        }
    }

    async fn read(&self, customer: CustomerId, row: LoggedRow) -> Result<Record> {
        let Snapshot { store, contents, version, preprocessing, .. } = self.snapshot;
        let fetched = self.log.rows(&[row]).await?.pop();
        let fetched =
            fetched.with_context(|| format!("the update at position {} has expired", row.position))?;
        let binner = RowBinner::new(preprocessing.clone());
        if let Some(column) = binner.unreadable(&fetched.rows).first() {
            ensure!(
                row.position <= nulls::accepted_through(store, contents.run).await?,
                "version {version} could not read `{column}` in the update for customer {customer}, so this member was \
                 missing for them, and has no reasons to give"
            );
        }
        Ok(Record::of(&fetched.rows, &binner))
    }
}

/// Whether a row that has been thinned could lead to another's being cited.
fn relies_on_absences(rows: &ExplainedRows) -> bool {
    match rows {
        ExplainedRows::At(_) => false,
        ExplainedRows::Latest { cursor, .. } => !cursor.is_empty(),
        ExplainedRows::AsOf(positions) => positions.members > 0,
    }
}
