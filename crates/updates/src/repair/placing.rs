//! Where a repair puts a file, and when it must refuse to.

use std::collections::{BTreeMap, HashMap};

use charter::{CustomerId, CustomerKey, Digest, Life};
use data::Rows;

use super::{
    FirstAt, Kept, LostFile, Reach,
    RepairError::{self, Refused},
    files::{Match, Print, ROW_WORK},
};
use crate::{
    Index, Likeness, LoggedRow, Submission, UpdateLog,
    rule::{Batches, Contains, History, Verdict},
    surroundings::work,
};

const GIVE_POSITIONS: &str = "Give the position at which each file was first acknowledged, with one `--first-at` for \
                              each, or the header `First-At`";

/// One row of the file, with what the log has for its customer.
struct Line {
    id: CustomerId,
    print: Print,
    /// The row that [keeps this one out](Reach::is_kept_out_by).
    holder: Option<LoggedRow>,
    /// The customer's row that counts now.
    latest: Option<LoggedRow>,
    /// Whether that row may be served.
    is_good: bool,
    was_put_back: bool,
    /// The customer's life.
    life: Life,
}

/// A file's place.
#[derive(Clone, Copy)]
struct Place {
    reach: Reach,
    first_at: Option<FirstAt>,
    /// The lowest position at which the log has a submission like the whole file.
    copy: Option<u64>,
    /// The file is taken to be newer than all that lies below this position.
    first: u64,
    position: u64,
}

impl UpdateLog {
    /// Chooses a lost file's position, and makes the submission of those of its rows that belong there, which may be
    /// none. `after` is the `Repair-After`, and the log must just have been looked at.
    pub async fn place(
        &self,
        kept: &Kept,
        after: u64,
        file: LostFile,
    ) -> Result<(u64, Submission), RepairError> {
        let LostFile { id, body, pieces, first_at } = file;
        let bytes = pieces.iter().map(Rows::len).sum::<usize>() * ROW_WORK;
        let (index, whole) = (self.reader().index.clone(), pieces.clone());
        let (likeness, copy, unrecognisable) = work(bytes + self.index_bytes(), move || {
            let (likeness, index) = (Likeness::of(&whole), index.read());
            (likeness, index.first_position_of(body, likeness), index.first_unrecognisable())
        })
        .await;
        let place = self.choose(kept, after, first_at, copy)?;
        let mut lines = Vec::new();
        for rows in &pieces {
            let (index, kept, rows) = (self.reader().index.clone(), kept.clone(), rows.clone());
            let survey = move || {
                let prints = Print::of(&rows, &kept.preprocessing);
                let index = index.read();
                let lines = rows.customers().zip(prints);
                Vec::from_iter(lines.map(|(id, print)| Line::new(&index, &kept.member, place, id, print)))
            };
            lines.extend(work(bytes, survey).await);
        }

        let free = Vec::from_iter(lines.iter().filter(|it| it.holder.is_none()));
        let lives = match first_at {
            Some(FirstAt::Position(_)) => {
                self.require_no_other_file(kept, body, &lines).await?;
                place.require_no_later_loss(&lines)?;
                BTreeMap::new()
            }
            _ => {
                self.require_order(kept, place, &free).await?;
                if place.reach.gap.is_some() && first_at != Some(FirstAt::Newer) {
                    self.require_not_replaced(kept, place, unrecognisable, &free).await?;
                }
                self.lives_of_repeats(kept, &free).await?
            }
        };
        let are_free = Vec::from_iter(lines.iter().map(|it| it.holder.is_none()));
        let submission = work(bytes, move || {
            let mut are_free = are_free.into_iter();
            let free = pieces.iter().map(|it| it.filter(&Vec::from_iter(are_free.by_ref().take(it.len()))));
            let free = Vec::from_iter(free.filter(|it| it.len() > 0));
            Submission::of_rows(id, body, &free).part_of(likeness).in_lives(&lives)
        })
        .await;
        let (position, lost_from) = (place.position, place.reach.gap.map(|gap| gap.first));
        let submission = match first_at {
            Some(FirstAt::Position(_)) => submission.repaired_at(position, false),
            Some(FirstAt::Older) => submission.repaired_about(position).while_lost_from(lost_from),
            Some(FirstAt::Newer) => submission.repaired_as_newer(position).while_lost_from(lost_from),
            None => submission.repaired_at(position, true).while_lost_from(lost_from),
        };
        Ok((position, submission))
    }

    fn choose(
        &self,
        kept: &Kept,
        after: u64,
        first_at: Option<FirstAt>,
        copy: Option<u64>,
    ) -> Result<Place, RepairError> {
        let index = self.index();
        if after > index.cursor().position() {
            return Err(RepairError::Malformed(
                "the log has not come as far as the position in `Repair-After`".into(),
            ));
        }
        let reach = Reach::of(&index, after);
        // A file that the log has below a table may be older than that table.
        let is_below_a_table = |&copy: &u64| kept.tables.iter().any(|it| (copy..reach.first()).contains(it));
        let first = copy.filter(is_below_a_table).unwrap_or(reach.first());
        let position = match first_at {
            Some(FirstAt::Position(position)) => {
                index.require_given_out(position, self.position_by_the_clock())?;
                self.number_above(position);
                position
            }
            // The files that came before this one were placed by another reach.
            _ if reach.gap.is_none() && (after > 0 || index.gap().is_some()) => {
                return Err(Refused(
                    "some of the updates are no longer lost, or more have been lost, since the repair began; run the \
                     repair again"
                        .into(),
                ));
            }
            Some(FirstAt::Older) => first,
            Some(FirstAt::Newer) | None => reach.top(),
        };
        Ok(Place { reach, first_at, copy, first, position })
    }

    /// For each line, whether it says just what its customer's latest row does.
    async fn are_repeats(&self, kept: &Kept, lines: &[&Line]) -> Result<Vec<bool>, RepairError> {
        let pairs = Vec::from_iter(lines.iter().filter_map(|it| Some((it.latest?, it.print))));
        let mut matches = self.compare(kept, &pairs).await?.into_iter();
        Ok(lines.iter().map(|it| it.latest.is_some() && matches.next() == Some(Match::Same)).collect())
    }

    /// Refuses a position at which the log has another row for one of the file's customers.
    async fn require_no_other_file(
        &self,
        kept: &Kept,
        body: Digest,
        lines: &[Line],
    ) -> Result<(), RepairError> {
        let held = lines.iter().filter_map(|it| Some((it.id, (it.holder?, it.print))));
        let (ids, pairs): (Vec<_>, Vec<_>) =
            held.filter(|(_, (row, _))| !row.is_repaired && row.body != body).unzip();
        match self.compare(kept, &pairs).await?.into_iter().position(|it| it == Match::Different) {
            None => Ok(()),
            Some(at) => Err(Refused(format!(
                "the log still has position {}, with another row for customer {}, so that is not this file's position",
                pairs[at].0.position, ids[at]
            ))),
        }
    }

    /// Refuses a file with no position if its place leaves its order with a row or a table in doubt, or defies the word
    /// that it came with.
    async fn require_order(&self, kept: &Kept, place: Place, lines: &[&Line]) -> Result<(), RepairError> {
        let (lines, rivals): (Vec<&Line>, Vec<_>) =
            lines.iter().filter_map(|&line| Some((line, place.rival(kept, line)?))).unzip();
        let are_repeats = self.are_repeats(kept, &lines).await?;
        let mut doubts = lines.into_iter().zip(rivals).zip(are_repeats);
        let Some(((line, Rival { position, is_table, .. }), _)) =
            doubts.find(|((_, rival), is_repeat)| !(*is_repeat && rival.yields_to_a_repeat))
        else {
            return Ok(());
        };
        let survivor = match is_table {
            true => format!("a kept version's table contains the updates up to position {position}"),
            false => format!("the log still has a row for customer {} at position {position}", line.id),
        };
        let otherwise = match place.first_at {
            None if position < place.reach.top() => {
                "give the word `older` or `newer`, as the file is older than that or newer"
            }
            _ => "leave the file out, and hand in its customers' present rows with `tribunal update`",
        };
        Err(Refused(format!(
            "{survivor}, so it may be newer than these rows or older. {GIVE_POSITIONS}. If you no longer know it, \
             {otherwise}. Never guess a number"
        )))
    }

    /// Refuses rows that may be from before the loss, if they would outrank what has replaced them. Each was either never
    /// lost or sent again, and nothing tells which. Any row may be such a one, if the log has had some that it would not
    /// know again, from the position `unrecognisable` on.
    async fn require_not_replaced(
        &self,
        kept: &Kept,
        place: Place,
        unrecognisable: Option<u64>,
        lines: &[&Line],
    ) -> Result<(), RepairError> {
        let last_table = kept.tables.range(1..place.position.min(place.reach.first())).next_back().copied();
        let outranked = |line: &Line| match line.latest.map(|row| row.position) {
            Some(position) if position >= place.position => None,
            row => row.max(last_table),
        };
        let lines = Vec::from_iter(lines.iter().copied().filter(|it| outranked(it).is_some()));
        let first_with_a_row_above = |earliest: Option<u64>| {
            let mut rows = lines.iter().filter_map(|it| Some((it.id, it.latest?.position)));
            rows.find(|&(_, later)| earliest.is_some_and(|it| it < later))
        };
        if let Some((copy, (_, later))) = place.copy.zip(first_with_a_row_above(place.copy)) {
            return Err(Refused(format!(
                "the log still has this file at position {copy}, and a later row for one of its customers at {later}. \
                 Leave the file out or, if it was sent again, give the position of that"
            )));
        }
        let require_recognisable = |earliest: Option<u64>| {
            // The word `older` already says that the file is from inside the loss, and so newer than such a table.
            let may_contain_it = |&it: &u64| place.first_at.is_none() && earliest.is_some_and(|at| at <= it);
            let survivor = match (first_with_a_row_above(earliest), last_table.filter(may_contain_it)) {
                (Some((id, later)), _) => {
                    format!("the log still has a row for customer {id} at position {later}")
                }
                (None, Some(table)) if !lines.is_empty() => {
                    format!("a kept version's table contains the updates up to position {table}")
                }
                _ => return Ok(()),
            };
            Err(Refused(format!(
                "{survivor}, and the log can no longer tell whether this file came before that. {GIVE_POSITIONS}. If you \
                 no longer know it, leave the file out if it is from before the backup, and otherwise give the word \
                 `newer`. Never guess a number"
            )))
        };
        require_recognisable(unrecognisable)?;
        if lines.is_empty() {
            return Ok(());
        }

        let by_key = HashMap::<_, _>::from_iter(lines.iter().map(|&line| (line.id.key(), line)));
        let mut pairs = Vec::new();
        let note = |row: LoggedRow| {
            let line = by_key[&row.customer];
            let is_replaced = outranked(line) > Some(row.position) || last_table >= Some(row.position);
            pairs.extend(is_replaced.then_some((row, line.print)));
        };
        let thinned = self.reader().visit_rows(0, |key| by_key.contains_key(key), note).await?;
        require_recognisable(thinned.positions().map(|it| it.first))?;
        let matches = pairs.iter().zip(self.compare(kept, &pairs).await?);
        let (rows, lines): (Vec<_>, Vec<_>) = matches
            .filter(|(_, found)| *found != Match::Different)
            .map(|((row, _), _)| (row.position, by_key[&row.customer]))
            .unzip();
        // A row that repeats the latest undoes nothing, unless a table has followed that too.
        let are_repeats = self.are_repeats(kept, &lines).await?;
        let is_harmless = |at: usize| are_repeats[at] && lines[at].latest.map(|it| it.position) > last_table;
        (0..lines.len()).find(|&at| !is_harmless(at)).map_or(Ok(()), |at| {
            Err(Refused(format!(
                "the log already has a row like this file's for customer {} at position {}, which a later row or table \
                 has replaced. If the file has rows from before the backup, take them out. If they were sent again, give \
                 the position of that, with one `--first-at` for each file, or else the word `newer`",
                lines[at].id, rows[at]
            )))
        })
    }

    /// The present life of each customer who has been erased, and whose row here only repeats the good one that the log has.
    ///
    /// A row with no position is withheld since it may be from before an erasure. One that says just what is served
    /// brings nothing back, and to withhold it would only make a customer who has returned unknown.
    async fn lives_of_repeats(
        &self,
        kept: &Kept,
        lines: &[&Line],
    ) -> Result<BTreeMap<CustomerKey, Life>, RepairError> {
        let returned = Vec::from_iter(lines.iter().copied().filter(|it| it.is_good && !it.life.is_empty()));
        let repeats = returned.iter().zip(self.are_repeats(kept, &returned).await?).filter(|it| it.1);
        Ok(repeats.map(|(line, _)| (line.id.key(), line.life)).collect())
    }
}

impl Line {
    fn new(index: &Index, member: &str, place: Place, id: CustomerId, print: Print) -> Self {
        let rows = index.history(&id.key());
        let history = History::new(&id.key(), &rows, index, index.register(), member);
        let latest = history.winner(&Contains::NOTHING).copied();
        // Repairs that meet no gap may all choose the same positions.
        let has_a_place = |row: &LoggedRow| {
            place.reach.gap.is_some() || !row.is_guessed() || index.follows_the_last_repair(row.batch)
        };
        Self {
            id,
            print,
            holder: rows
                .iter()
                .copied()
                .find(|it| has_a_place(it) && place.reach.is_kept_out_by(it, place.position, place.first_at)),
            latest,
            is_good: latest.is_some_and(|row| history.judge(&row) == Verdict::Good),
            was_put_back: latest.is_some_and(|row| index.was_put_back(row.batch)),
            life: history.life(),
        }
    }
}

/// A surviving row or table that stands in the way of a line.
struct Rival {
    position: u64,
    is_table: bool,
    /// The order does not matter if the line repeats its customer's latest row.
    yields_to_a_repeat: bool,
}

impl Place {
    /// Refuses a position which shows that a row above the gap is older than a file that was called `newer`, and has been
    /// put below that row.
    fn require_no_later_loss(self, lines: &[Line]) -> Result<(), RepairError> {
        let mut kept_out = lines.iter().filter_map(|it| Some((it.id, it.holder?, it.latest?)));
        let is_between = |&(_, newer, row): &(_, LoggedRow, LoggedRow)| {
            self.reach.is_followed_by(row.position)
                && (newer.position + 1..self.position).contains(&row.position)
        };
        kept_out.find(is_between).map_or(Ok(()), |(id, _, row)| {
            Err(Refused(format!(
                "the log has a row for customer {id} at position {}, which is beyond the known loss and older than this \
                 file, so the word `newer` cannot place the later ones. Hand in the present rows of their customers with \
                 `tribunal update`, and run the repair again while that waits",
                row.position
            )))
        })
    }

    fn rival(self, kept: &Kept, line: &Line) -> Option<Rival> {
        let (reach, row) = (self.reach, line.latest.map(|it| it.position));
        let is_above = |at: u64| match reach.gap {
            Some(_) => at > self.position && !reach.is_followed_by(at),
            None => at >= self.position,
        };
        let is_in_the_way = |at: u64| match (self.first_at, reach.gap) {
            // Nothing shows which rows are from before the backup, and the file would go below those too.
            (Some(FirstAt::Older), None) => !line.was_put_back,
            (Some(FirstAt::Older), Some(_)) => at < self.position && line.was_put_back,
            (Some(_), _) => is_above(at),
            (None, _) => (self.first..self.position).contains(&at) || is_above(at),
        };
        // A table that lacks the customer's latest row does not speak for them.
        let mut tables = kept.tables.range(row.unwrap_or(1)..).copied();
        let is_older = self.first_at == Some(FirstAt::Older);
        if let Some(position) = tables.find(|&it| is_in_the_way(it)) {
            return Some(Rival {
                position,
                is_table: true,
                yields_to_a_repeat: is_older && reach.gap.is_none(),
            });
        }
        // The rule would put an undated row in doubt beside one from inside its gap, even if the two are equal.
        let yields = |at: u64| match at > self.position {
            true => line.is_good,
            false => reach.gap.is_none() || is_older,
        };
        let position = row.filter(|&it| is_in_the_way(it))?;
        Some(Rival { position, is_table: false, yields_to_a_repeat: yields(position) })
    }
}

impl Index {
    /// The repaired file whose row would be served for this customer in place of that of this one, which has taken this
    /// position. It must be later in the operator's list, or else an earlier attempt has left it.
    pub fn outranking(
        &self,
        member: &str,
        body: Digest,
        position: u64,
        customer: &CustomerKey,
    ) -> Option<Digest> {
        let rows = self.history(customer);
        let Some(gap) = self.gap() else {
            // A row of an earlier attempt keeps this one out even if it has since been replaced.
            let top = Reach::of(self, 0).top();
            let holder = rows.iter().rfind(|it| {
                it.is_guessed()
                    && self.follows_the_last_repair(it.batch)
                    && (position.min(top)..=top).contains(&it.position)
            });
            let is_settled = position > top && rows.iter().any(|it| it.position >= position);
            return holder.map(|it| it.body).filter(|&it| it != body && !is_settled);
        };
        let history = History::new(customer, &rows, self, self.register(), member);
        let winner = history.winner(&Contains::NOTHING)?;
        // A higher copy of this very file does harm only by hiding a row that follows its present place.
        let is_hidden = |it: &LoggedRow| it.position > position && it.body != body && !it.is_guessed();
        let is_other = winner.body != body || rows.iter().any(is_hidden);
        let is_of_this_loss = winner.is_repaired
            && winner.position >= position.min(gap.last)
            && (gap.contains(winner.position) || self.repairs_the_gap(winner.batch));
        (is_other && is_of_this_loss && history.judge(winner) == Verdict::Good).then_some(winner.body)
    }
}
