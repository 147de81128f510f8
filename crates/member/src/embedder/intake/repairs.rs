//! What the member's store has lost, and the repair by hand of whatever no journal has.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use axum::http::HeaderValue;
use charter::{CustomerKey, Digest, Erasure, Life};
use cluster::blocking;
use data::{CustomerList, Rows};
use serde::Deserialize;
use serde_json::{Value, json};
use updates::{
    EPOCH_UNIX_US, Fetched, Index, Likeness, LoggedRow, Loss, Submission, Tenure,
    rule::{Contains, Verdict},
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

/// What the log recognises a file by.
#[derive(Clone, Copy)]
struct File {
    body: Digest,
    likeness: Likeness,
}

/// The header `First-At`.
#[derive(Clone, Copy, PartialEq)]
pub enum FirstAt {
    Position(u64),
    /// The rows are older, or newer, than whatever has survived from inside the loss.
    Older,
    Newer,
    /// The repair began when the journals had put back all that is known to be lost. The rows go below that.
    BeforeRecovered,
}

impl FirstAt {
    pub fn read(header: &HeaderValue, repair_after: Option<u64>) -> Result<Self, Refusal> {
        repair_after.ok_or_else(|| malformed("only lost rows have an old position"))?;
        match header.to_str().map_err(malformed)? {
            "older" => Ok(Self::Older),
            "newer" => Ok(Self::Newer),
            "before-recovered" => Ok(Self::BeforeRecovered),
            text => text
                .parse()
                .ok()
                .filter(|&it| it > 0)
                .map(Self::Position)
                .ok_or_else(|| malformed("the header first-at must be `older`, `newer` or a position")),
        }
    }
}

/// The customers whose lost erasure a repair must make again.
#[derive(Default)]
pub struct ToErase {
    pub standing: Vec<CustomerKey>,
    /// Those for whom the bank may have sent a row since their erasure. That row stays, but members' earlier rows must
    /// not.
    pub returned: Vec<CustomerKey>,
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

    /// Stores lost rows at the position that they first had, or else at one end of the gap. Returns that position.
    pub async fn repair_rows(
        &self,
        posted: &Posted<'_>,
        after: u64,
        digest: Digest,
        pieces: Vec<Rows>,
        tenure: Tenure,
    ) -> Result<u64, Refusal> {
        self.home.log.look().await.map_err(unavailable)?;
        if after > self.home.log.index().cursor().position() {
            return Err(malformed("the log has not come as far as the position in `Repair-After`"));
        }
        let (home, id, first_at) = (self.home.clone(), posted.id, posted.first_at);
        let gap = self.home.log.index().gap().filter(|gap| gap.first <= after);
        let (likeness, pieces) = blocking(move || (Likeness::of(&pieces), pieces)).await;
        let position = self.place(first_at, gap, after, File { body: digest, likeness }, &pieces).await?;
        let lives = match first_at {
            Some(FirstAt::Position(_)) => BTreeMap::new(),
            _ => self.lives_of_repeats(pieces.clone()).await,
        };
        let submission = blocking(move || {
            // The files of one repair share a position and come newest first, so a customer who has a row there keeps
            // it. The exception is a row that came with no `First-At`, which gives way to one that has it.
            let is_placed = matches!(first_at, Some(FirstAt::Position(_) | FirstAt::Newer));
            let gives_way = |it: &LoggedRow| is_placed && it.undated_from.is_some() && !it.is_estimated;
            // A file that is called `newer` lies at the end of the loss, and is still newer than one from beyond that.
            let is_called_newer = |it: &LoggedRow| it.position == after && it.undated_from.is_some();
            let has_place = |it: &LoggedRow| {
                (it.position == position || position > after && is_called_newer(it)) && !gives_way(it)
            };
            let is_first = |index: &Index, key| !index.history(&key).iter().any(has_place);
            let unrepaired = |rows: &Rows| {
                let chosen = home.with_index(rows.customers(), |index, id| Some(is_first(index, id.key())));
                rows.filter(&Vec::from_iter(chosen))
            };
            let pieces = Vec::from_iter(pieces.iter().map(unrepaired).filter(|it| it.len() > 0));
            let submission = Submission::of_rows(id, digest, &pieces).part_of(likeness).in_lives(&lives);
            let lost_from = gap.map(|gap| gap.first);
            match first_at {
                Some(FirstAt::Position(_)) => submission.repaired_at(position, false),
                Some(FirstAt::Older) => submission.repaired_about(position).while_lost_from(lost_from),
                Some(FirstAt::Newer) => submission.repaired_as_newer(position).while_lost_from(lost_from),
                Some(FirstAt::BeforeRecovered) => submission.repaired_at(position, true),
                None => submission.repaired_at(position, true).while_lost_from(lost_from),
            }
        });
        match submission.await {
            submission if submission.rows() == 0 => Ok(position),
            submission => self.commit(posted, submission, tenure).await,
        }
    }

    /// The present life of each customer who has been erased, and whose row here only repeats the good one that the log has.
    ///
    /// A row with no position is withheld since it may be from before an erasure. One that says just what is served
    /// brings nothing back, and to withhold it would only make a customer who has returned unknown.
    async fn lives_of_repeats(&self, pieces: Vec<Rows>) -> BTreeMap<CustomerKey, Life> {
        let home = self.home.clone();
        let (served, sent): (Vec<LoggedRow>, Vec<(Life, Rows)>) = blocking(move || {
            let lines = pieces.iter().flat_map(|rows| (0..rows.len()).map(move |line| (rows, line)));
            let returned = home.with_index(lines, |index, (sent, line)| {
                let key = sent.customer(line).key();
                let life = Some(index.register().life(&key)).filter(|it| !it.is_empty())?;
                let rows = index.history(&key);
                let history = home.history(index, &key, &rows);
                let winner = history.winner(&Contains::NOTHING)?;
                (history.judge(winner) == Verdict::Good).then(|| (*winner, (life, sent.slice(line, 1))))
            });
            returned.unzip()
        })
        .await;
        // A row that cannot be read vouches for nothing, so the repair's is withheld and named.
        let fetched = self.home.log.rows(&served).await.unwrap_or_default();
        blocking(move || {
            let mut lives = BTreeMap::new();
            for Fetched { rows, asked } in fetched {
                let repeats =
                    asked.iter().enumerate().filter(|&(line, &at)| rows.slice(line, 1) == sent[at].1);
                lives.extend(repeats.map(|(_, &at)| (served[at].customer, sent[at].0)));
            }
            lives
        })
        .await
    }

    /// The repaired files that would be served in place of rows of this one, which has taken this position. Each must be
    /// later in the sender's list, or else an earlier attempt has left it.
    pub async fn outranking(&self, body: Digest, position: u64, sent: Arc<CustomerList>) -> BTreeSet<Digest> {
        let (home, Some(gap)) = (self.home.clone(), self.home.log.index().gap()) else {
            return BTreeSet::new();
        };
        blocking(move || {
            let bodies = home.with_index(sent.iter(), |index, id| {
                let rows = index.history(&id.key());
                let history = home.history(index, &id.key(), &rows);
                let winner = history.winner(&Contains::NOTHING)?;
                // A higher copy of this very file does harm only by hiding a row that follows its present place.
                let is_hidden =
                    |it: &LoggedRow| it.position > position && it.body != body && !it.is_guessed();
                let is_other = winner.body != body || rows.iter().any(is_hidden);
                let is_of_this_loss = winner.is_repaired
                    && winner.position >= position.min(gap.last)
                    && (gap.contains(winner.position) || index.repairs_the_gap(winner.batch));
                (is_other && is_of_this_loss && history.judge(winner) == Verdict::Good).then_some(winner.body)
            });
            bodies.collect()
        })
        .await
    }

    /// The position that a file takes.
    async fn place(
        &self,
        first_at: Option<FirstAt>,
        gap: Option<Loss>,
        after: u64,
        file: File,
        pieces: &[Rows],
    ) -> Result<u64, Refusal> {
        match (first_at, gap) {
            (Some(FirstAt::Position(position)), _) => self.require_given_out(position).map(|()| position),
            (Some(FirstAt::BeforeRecovered), _) => Ok(after + 1),
            // No loss ends at 0, so these rows are older than the whole log.
            (None, None) if after == 0 => Ok(1),
            // At the end of a loss that has come back, an older file would outrank the newer rows in it.
            (_, None) => Err(conflict(format!(
                "the updates up to position {after} are no longer lost, since they have come back or been given up; \
                 run the repair again"
            ))),
            (Some(FirstAt::Newer), Some(_)) => Ok(after),
            (Some(FirstAt::Older), Some(gap)) => {
                let (first, _) = self.span_of(file, gap.first, after).await?;
                self.require_not_replaced(file, first, pieces.to_vec()).await.map(|()| first)
            }
            (None, Some(gap)) => {
                let (first, tables) = self.span_of(file, gap.first, after).await?;
                self.require_nothing_inside(Loss { first, last: after }, tables, pieces.to_vec()).await?;
                self.require_not_replaced(file, after, pieces.to_vec()).await.map(|()| after)
            }
        }
    }

    /// Refuses a position that the log cannot have given out. A revision, or a number with a digit missing, would put a
    /// change below all that the log has. One with a digit too many would put it above what is acknowledged from now
    /// on.
    ///
    /// A loss ends where the last survivor's knowledge does, so any position from there to the present may be true.
    fn require_given_out(&self, position: u64) -> Result<(), Refusal> {
        let index = self.home.log.index();
        let now = (cluster::clock::unix_us().max(0) as u64).saturating_sub(EPOCH_UNIX_US);
        let may_be_lost = |gap: Loss| (gap.first..=gap.last.max(now)).contains(&position);
        let is_given = index.has_given_out(position) || index.gap().is_some_and(may_be_lost);
        is_given.then(|| self.home.log.number_above(position)).ok_or_else(|| {
            conflict(format!(
                "this log never gave out position {position}. Give the `position` that was acknowledged, and not the revision. \
                 If a clock that was ahead gave it, say `newer`"
            ))
        })
    }

    /// The position from which a file must be ordered against what has survived, and the kept tables' positions from
    /// there to `after`. It is the gap's start, unless the log has the same rows below a table that is older than the
    /// gap.
    async fn span_of(&self, file: File, gap: u64, after: u64) -> Result<(u64, Vec<u64>), Refusal> {
        let home = self.home.clone();
        let mut tables = BTreeSet::from_iter(home.positions_of_kept_tables().await.map_err(unavailable)?);
        if let Some(served) = home.served_version() {
            tables.insert(home.versions.get(&served).await.map_err(unavailable)?.highest_position);
        }
        let copy = blocking(move || home.log.index().first_position_of(file.body, file.likeness)).await;
        let first = copy.filter(|&copy| tables.iter().any(|it| (copy..gap).contains(it))).unwrap_or(gap);
        Ok((first, tables.range(first..after).copied().collect()))
    }

    /// Refuses a file that the log still has, if a later row has replaced one of its rows. It was either never lost or
    /// sent again, and nothing tells which. Any file may be such a one, if the log has had one that it would not
    /// recognise.
    async fn require_not_replaced(
        &self,
        file: File,
        position: u64,
        pieces: Vec<Rows>,
    ) -> Result<(), Refusal> {
        let home = self.home.clone();
        let replaced = blocking(move || {
            let copy = home.log.index().first_position_of(file.body, file.likeness);
            let earliest = copy.into_iter().chain(home.log.index().first_unrecognisable()).min()?;
            let mut later = home.with_index(pieces.iter().flat_map(Rows::customers), |index, id| {
                let rows = index.history(&id.key());
                // A later file of this repair then has the place, or a later row outranks it, so this one changes nothing.
                let is_taken = rows.iter().any(|it| it.position >= position);
                let row = rows.into_iter().rfind(|it| !is_taken && it.position > earliest)?;
                Some((id, row.position))
            });
            later.next().map(|(id, later)| (copy.filter(|&copy| copy < later), id, later))
        });
        replaced.await.map_or(Ok(()), |(copy, id, later)| {
            Err(conflict(match copy {
                Some(copy) => format!(
                    "the log still has this file at position {copy}, and a later row for one of its customers at {later}. \
                     Leave the file out or, if it was sent again, give the position of that"
                ),
                None => format!(
                    "the log still has a row for customer {id} at position {later}, and can no longer tell whether this \
                     file came before that. Give the position at which each file was first acknowledged, with one \
                     `--first-at` for each, or the header `First-At`. If you no longer know it, leave the file out if it is \
                     from before the backup, and otherwise give the word `newer`. Never guess a number"
                ),
            }))
        })
    }

    /// Refuses rows with no old position if a row or a table has survived from inside their span, which they would
    /// outrank.
    async fn require_nothing_inside(
        &self,
        span: Loss,
        tables: Vec<u64>,
        pieces: Vec<Rows>,
    ) -> Result<(), Refusal> {
        let (home, inside) = (self.home.clone(), span.first..span.last);
        let tables = Vec::from_iter(tables.iter().map(u64::to_string)).join(" or ");
        let surviving_row = move || {
            let mut found = home.with_index(pieces.iter().flat_map(Rows::customers), |index, id| {
                let row = index.history(&id.key()).into_iter().find(|it| inside.contains(&it.position))?;
                Some(format!("the log still has a row for customer {id} at position {}", row.position))
            });
            found.next()
        };
        let survivor = match tables.is_empty() {
            true => blocking(surviving_row).await,
            false => Some(format!("a kept version's table contains the updates up to position {tables}")),
        };
        survivor.map_or(Ok(()), |survivor| {
            Err(conflict(format!(
                "{survivor}, so it may be newer than these rows or older. Give the position at which each file was \
                 first acknowledged, with one `--first-at` for each, or the header `First-At`. If you no longer know it, \
                 give the word `older` or `newer`, as the file is older than that or newer. Never guess a number"
            )))
        })
    }

    /// Repairs an erasure that was first acknowledged at this position. The customers' erasures up to there that the
    /// log has are signed again, so that the bank's later rows follow them even when handed in anew. That begins no new
    /// life, so the members' rows stay. Returns those for whom neither this erasure nor a later one has come back.
    pub async fn date_erasures(
        &self,
        position: u64,
        customers: Vec<CustomerKey>,
    ) -> Result<ToErase, Refusal> {
        let home = self.home.clone();
        home.log.look().await.map_err(unavailable)?;
        self.require_given_out(position)?;
        let (dated, returned) = blocking(move || {
            let (bank, mut held, mut left) = (home.node.identity.name(), BTreeMap::new(), Vec::new());
            let records = |index: &Index, key| Some((key, index.register().of(&key).to_vec()));
            for (key, records) in home.with_index(BTreeSet::from_iter(customers), records) {
                left.extend(records.iter().all(|it| it.bounds_at(bank).ends < position).then_some(key));
                let earlier = records.into_iter().filter(|it| it.bounds_at(bank).ends <= position);
                held.extend(earlier.map(|it| ((it.name, it.bounds_at(bank).ends), it)));
            }
            let dated = held.into_values().map(|record| {
                let mut copy = Erasure::clone(&record);
                copy.bounds.entry(bank.into()).and_modify(|own| own.after = own.after.or(Some(own.ends)));
                copy.signed_again(&home.secret)
            });
            (Vec::from_iter(dated), left)
        })
        .await;
        self.home.log.store_erasures(dated).await.map_err(unavailable)?;
        Ok(ToErase { returned, standing: Vec::new() })
    }

    /// Those of the customers who have not been erased since the loss. An erasure that has come back from within the
    /// loss is not enough, since a later one of the same customer may still be lost.
    pub async fn left_to_erase(&self, after: u64, customers: Vec<CustomerKey>) -> Result<ToErase, Refusal> {
        let home = self.home.clone();
        home.log.look().await.map_err(unavailable)?;
        let is_lost = home.log.index().gap().is_some_and(|gap| gap.first <= after);
        let sort = move || {
            let left = home.with_index(BTreeSet::from_iter(customers), |index, key| {
                let erasures = index.register().bounds(&key, home.node.identity.name());
                let last_erased = erasures.iter().map(|it| it.ends).max().unwrap_or(0);
                // A repaired row from beyond the noticed loss may still be older than the erasure.
                let is_later = |it: &LoggedRow| it.position > after && !index.repairs_the_gap(it.batch);
                let has_returned = index.history(&key).iter().any(is_later);
                let is_left = match has_returned {
                    true => is_lost && last_erased < after,
                    false => last_erased <= after,
                };
                is_left.then_some((key, has_returned))
            });
            let mut sorted = ToErase::default();
            for (key, has_returned) in left {
                if has_returned { &mut sorted.returned } else { &mut sorted.standing }.push(key);
            }
            sorted
        };
        Ok(blocking(sort).await)
    }
}
