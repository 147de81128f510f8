//! Random histories in which the bank's journals come back late, checked against a list of what was acknowledged.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap, HashSet},
    fs,
};

use charter::{CustomerKey, Digest, Version};

use super::{Member, erasure, key, restores::id};
use crate::{
    Appended, Log, Loss, Reach, Submission,
    compact::{self, Needs},
    erased,
    position::erased_for,
};

const CUSTOMERS: u64 = 3;
const DISKS: [&str; 3] = ["one", "two", "three"];
const KEPT_VERSIONS: usize = 3;

/// An acknowledged submission. Its time is also its ID, and the debt in its rows.
#[derive(Clone)]
struct Change {
    time: u64,
    position: u64,
    customers: Vec<u64>,
    erases: bool,
}

#[derive(Clone, Debug)]
struct Table {
    /// It has the rows of every change before this.
    time: u64,
    reach: Reach,
    roster: BTreeSet<u64>,
}

/// How a version scores a customer.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Scored {
    debt: u64,
    /// The members' tables do not count for them.
    has_new_place: bool,
}

struct History {
    member: Member,
    seed: u64,
    draws: u64,
    time: u64,
    /// The furthest position that a gateway has heard of.
    heard: u64,
    away: BTreeSet<&'static str>,
    changes: Vec<Change>,
    tables: Vec<Table>,
    /// The table, the position, the customer, and the debt that the log gave for them then.
    decisions: Vec<(Reach, u64, u64, Option<u64>)>,
    story: Vec<String>,
}

impl Member {
    /// Collects a version's updates from its start, as the bank's embedder does after a rollback.
    async fn collect(&self, table: Reach, roster: BTreeMap<u64, u64>) -> BTreeMap<u64, Scored> {
        let (log, gone) = (self.embedder().await, erased_for(&self.store, table).await.unwrap());
        let customer = |wanted: &CustomerKey| (0..CUSTOMERS).find(|&it| key(it) == *wanted).unwrap();
        let listed = |(customer, debt)| (customer, Scored { debt, has_new_place: false });
        let (mut scored, mut cursor) = (BTreeMap::from_iter(roster.into_iter().map(listed)), table.position);
        let customers = log.customers().await;
        scored.retain(|&it, _| !gone.contains(&key(it)) || customers.erasures[&key(it)] > table.position);
        drop(customers);
        while let Some(segment) = log.segment(cursor + 1).await.unwrap() {
            for (at, entry) in segment.entries().iter().enumerate().filter(|(_, it)| it.position > cursor) {
                let has_old_place = |key: &_| scored.get(&customer(key)).is_some_and(|it| !it.has_new_place);
                let mut renewals = log.renewals(entry, table, has_old_place).await.unwrap();
                for key in entry.keys().filter(|_| entry.erases).chain(renewals.erased) {
                    scored.remove(&customer(&key));
                }
                renewals.rows.extend(entry.has_rows().then(|| (entry.position, segment.rows(at).unwrap())));
                for (_, rows) in renewals.rows {
                    for (within, id) in rows.customers().enumerate() {
                        let debt = self.debt(&rows.slice(within, 1));
                        let it = scored.entry(customer(&id.key()));
                        let it = it.or_insert(Scored { debt, has_new_place: true });
                        if it.has_new_place || !entry.is_outranked_by(table) {
                            it.debt = debt;
                        }
                    }
                }
            }
            cursor = segment.last();
        }
        scored
    }
}

impl History {
    fn draw(&mut self, below: u64) -> u64 {
        self.draws += 1;
        u64::from(Digest::of_json(&(self.seed, self.draws)).0[0]) % below
    }

    fn submission(&self, change: &Change, name: &str) -> Submission {
        let Change { time, customers, erases, .. } = change;
        match erases {
            true => erasure(name, customers[0]),
            false => self.member.rows(name, &Vec::from_iter(customers.iter().map(|&it| (it, *time)))),
        }
    }

    async fn append(&mut self, log: &Log, submission: Submission) -> u64 {
        let appended = log.append(&[submission], self.heard).await.unwrap();
        let [Appended::At(position)] = appended[..] else { panic!("{appended:?}") };
        self.heard = self.heard.max(position);
        position
    }

    /// An embedder on one of the disks that are not away.
    async fn embedder(&mut self) -> Log {
        let present = Vec::from_iter(DISKS.into_iter().chain(["spare"]).filter(|it| !self.away.contains(it)));
        let disk = present[self.draw(present.len() as u64) as usize];
        let log = self.member.embedder_on(disk).await;
        let copies = self.draw(4) == 0;
        log.copy_through(if copies { log.head() } else { 0 }).await.unwrap();
        self.story.push(format!("on {disk}, copies: {copies}"));
        log
    }

    async fn step(&mut self) {
        self.time += 1;
        match self.draw(8) {
            0 | 1 if self.member.embedder().await.open_loss().is_none() => self.train().await,
            _ => {
                let (erases, first) = (self.draw(3) == 0, self.draw(CUSTOMERS));
                let count = if erases { 1 } else { 1 + self.draw(2) };
                let customers = Vec::from_iter((first..first + count).map(|it| it % CUSTOMERS));
                let mut change = Change { time: self.time, position: 0, customers, erases };
                let log = self.embedder().await;
                change.position = self.append(&log, self.submission(&change, &self.time.to_string())).await;
                let Change { time, position, customers, .. } = &change;
                self.story.push(format!("  {time}: {customers:?} at {position}, erases: {erases}"));
                self.changes.push(change);
            }
        }
    }

    /// The table states its position. It may be from before the latest change, though its roster is not.
    async fn train(&mut self) {
        let log = self.member.embedder().await;
        log.append(&[], self.heard).await.unwrap();
        let Ok(gone) = erased(&self.member.store).await else { return };
        let roster = (0..CUSTOMERS).filter(|&it| !gone.contains(&key(it))).collect();
        let (time, position) = match self.changes.last().cloned() {
            Some(last) if last.position == log.head() && self.draw(3) == 0 => (last.time, last.position - 1),
            _ => (self.time, log.head()),
        };
        if position >= compact::dropped_through(&self.member.store).await.unwrap() {
            self.tables.push(Table { time, reach: Reach { position, stated: position }, roster });
            self.story.push(format!("{:?}", self.tables.last().unwrap()));
            self.heard = self.heard.max(log.head());
        }
    }

    async fn sweep(&mut self) {
        let log = self.member.embedder().await;
        self.tables.drain(..self.tables.len().saturating_sub(KEPT_VERSIONS));
        let (tables, served) = (self.tables.clone(), log.head());
        let contained = tables.iter().map(|it| it.reach.position).min().unwrap();
        let is_needless = Box::new(move |customer: &CustomerKey, entry: &crate::Entry| {
            entry.position <= contained
                && tables.iter().all(|it| it.roster.iter().any(|&it| key(it) == *customer))
        });
        compact::will_drop_through(&self.member.store, contained).await.unwrap();
        let needs = Needs { version: Version(1), served, contained, is_needless };
        compact::sweep_at_bank(&self.member.store, needs).await.unwrap();
        if self.draw(2) == 0 {
            compact::expire(&self.member.store, Version(2)).await.unwrap();
            self.decisions.clear();
        }
        self.story.push(format!("sweep of {contained}, served {served}"));
    }

    fn back_up(&mut self) {
        fs::remove_dir_all(self.member.folder.path().join("backup")).ok();
        self.member.back_up();
        self.story.push("backup".into());
    }

    /// The store goes back while the three journals are away, and the operator repairs what is lost, or some of it.
    async fn restore_and_repair(&mut self) {
        self.member.restore();
        self.away = DISKS.into();
        let log = self.member.embedder_on("spare").await;
        log.append(&[], self.heard).await.unwrap();
        let (Some(lost @ Loss { first, last }), kind) = (log.open_loss(), self.draw(4)) else { return };
        self.story.push(format!("restore loses {first} to {last}, repair {kind}"));
        let name = format!("repair {}", self.time);
        let repair = match kind {
            0 => return,
            1 => Submission::of_repair_by_table(id(&name), lost),
            _ => Submission::of_repair(id(&name), Some(lost)),
        };
        if kind == 3 {
            let stays_erased =
                |it: &&Change| it.erases && self.latest(it.customers[0], u64::MAX).unwrap().erases;
            let files = self.changes.iter().rev().filter(|it| !it.erases);
            let again = self.changes.iter().filter(stays_erased).chain(files);
            for change in Vec::from_iter(again.filter(|it| lost.contains(it.position)).cloned()) {
                let again = self.submission(&change, &format!("{name} {}", change.time));
                self.append(&log, again.older_than_all_after(last).first_at(change.position)).await;
            }
        }
        self.append(&log, repair).await;
    }

    async fn cited(&self, table: Reach, until: u64, customer: u64) -> anyhow::Result<Option<u64>> {
        let row =
            compact::row_as_of(&self.member.store, (Version(1), table), key(customer), table.position, until);
        Ok(row.await?.map(|(_, row)| self.member.debt(&row)))
    }

    async fn decide(&mut self) {
        let (table, customer) = (self.tables.last().unwrap().reach, self.draw(CUSTOMERS));
        if let Ok(debt) = self.cited(table, self.heard, customer).await {
            self.decisions.push((table, self.heard, customer, debt));
        }
    }

    fn latest(&self, customer: u64, before: u64) -> Option<&Change> {
        self.changes.iter().rfind(|it| it.time < before && it.customers.contains(&customer))
    }

    /// What every version must come to once no journal is away.
    fn expected(&self, table: &Table) -> BTreeMap<u64, Scored> {
        let scored = |customer| {
            let latest = self.latest(customer, u64::MAX);
            let is_erasure = |it: &Change| it.erases && it.customers == [customer];
            let has_new_place = !table.roster.contains(&customer)
                || self.latest(customer, table.time).is_some_and(is_erasure)
                || self.changes.iter().any(|it| it.time >= table.time && is_erasure(it));
            let scored = Scored { debt: latest.map_or(0, |it| it.time), has_new_place };
            (!latest.is_some_and(is_erasure)).then_some((customer, scored))
        };
        (0..CUSTOMERS).filter_map(scored).collect()
    }

    async fn check(&self) -> Result<(), String> {
        for table in &self.tables {
            let debt = |customer| {
                let rows = self.changes.iter().filter(|it| !it.erases && it.customers.contains(&customer));
                (customer, rows.map(|it| it.time).filter(|&it| it < table.time).max().unwrap_or(0))
            };
            let scored =
                self.member.collect(table.reach, table.roster.iter().copied().map(debt).collect()).await;
            let (doubtful, mut expected) = (self.member.may_lose_their_place().await, self.expected(table));
            for (customer, it) in expected.iter_mut().filter(|it| doubtful.contains(&key(*it.0))) {
                it.has_new_place |= scored.get(customer).is_some_and(|it| it.has_new_place);
            }
            if scored != expected {
                return Err(self.report(format!("{table:?}\n got {scored:?}\nwant {expected:?}")).await);
            }
        }
        for decision @ &(table, until, customer, debt) in &self.decisions {
            if let Ok(cited) = self.cited(table, until, customer).await
                && cited != debt
            {
                return Err(self.report(format!("{decision:?} is explained by {cited:?}")).await);
            }
        }
        Ok(())
    }

    async fn report(&self, fault: String) -> String {
        format!("seed {}\n{}\n{}{fault}", self.seed, self.story.join("\n"), self.member.dump().await)
    }
}

impl Member {
    /// An erasure that comes back before its return may cost the customer their place needlessly. It is then in the log,
    /// or has left a mark that a later one corrects.
    async fn may_lose_their_place(&self) -> HashSet<CustomerKey> {
        let note = |(doubtful, marks): &mut (HashSet<_>, HashMap<_, _>), entry: &crate::Entry| {
            doubtful.extend(entry.keys().filter(|_| entry.erases));
            for key in entry.renewed() {
                let (birth, table) = (entry.birth().position, entry.first_table());
                let earlier: &mut Vec<(u64, u64)> = marks.entry(key).or_default();
                earlier.push((birth, table));
                if earlier.iter().any(|it| it.0 < birth && it.1 > table) {
                    doubtful.insert(key);
                }
            }
        };
        crate::shelf::gather(&self.store, note).await.unwrap().0.0
    }

    async fn dump(&self) -> String {
        let note = |text: &mut String, it: &crate::Entry| {
            let names = |keys: Vec<_>| Vec::from_iter((0..CUSTOMERS).filter(|&it| keys.contains(&key(it))));
            let [keys, returns, renewed] =
                [it.keys().collect(), it.returns().collect(), it.renewed().collect()].map(names);
            let mark = it.mark.as_ref().filter(|_| renewed.is_empty());
            *text += &format!(
                "{}: erases {} {keys:?} returns {returns:?} renewed {renewed:?} {mark:?} {:?} in tables {:?} {:?}\n",
                it.position, it.erases, it.origin, it.in_tables_from, it.lost_at
            );
        };
        crate::shelf::gather(&self.store, note).await.unwrap().0
    }
}

async fn late_history(seed: u64) -> Result<(), String> {
    let first = Table { time: 0, reach: Reach::default(), roster: (0..CUSTOMERS).collect() };
    let (away, changes, decisions, story) = Default::default();
    let (member, tables) = (Member::new(), vec![first]);
    let mut history =
        History { member, seed, draws: 0, time: 0, heard: 0, away, changes, tables, decisions, story };
    for _ in 0..history.draw(3) {
        history.step().await;
    }
    for _ in 0..1 + seed % 2 {
        history.back_up();
        history.away = ["spare"].into();
        for _ in 0..2 + history.draw(7) {
            history.step().await;
            history.decide().await;
        }
        history.restore_and_repair().await;
        while !history.away.is_empty() {
            for _ in 0..history.draw(4) {
                history.step().await;
            }
            if history.draw(3) == 0 && history.member.embedder().await.open_loss().is_none() {
                history.sweep().await;
            }
            let at = history.draw(history.away.len() as u64) as usize;
            let disk = *history.away.iter().nth(at).unwrap();
            history.away.remove(disk);
            history.story.push(format!("{disk} is back"));
            let log = history.member.embedder_on(disk).await;
            log.append(&[], history.heard).await.unwrap();
            log.copy_through(log.head()).await.unwrap();
            history.heard = history.heard.max(log.head());
        }
        history.check().await?;
    }
    Ok(())
}

#[tokio::test]
async fn every_kept_version_comes_to_what_was_acknowledged_once_the_journals_are_back() {
    for seed in (0..24).chain([26, 30, 35, 42, 48, 53, 65, 67, 138, 178, 301, 360, 378, 465, 855, 856]) {
        late_history(seed).await.unwrap_or_else(|report| panic!("{report}"));
    }
}

#[tokio::test]
async fn the_copy_of_an_earlier_return_does_not_end_an_erasure_that_is_put_back_below_it() {
    late_history(3624).await.unwrap_or_else(|report| panic!("{report}"));
}
