//! Seeded schedules of the shipped judge, watch, journal and checkpoint, with a pretend store and one liar.
//!
//! The oracle knows nothing of peaks or facts. It notes what each customer was served, and from that who is owed an alert,
//! and who deserves none.

mod repairs;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::LazyLock,
};

use charter::{CursorSet, LogCursor, MemberId, MemberSet, Revision, Row, RunId, SignedCursor, Version};
use model::{
    Heads,
    alerts::{
        Absent, Arrival, Carried, Change, Coverage, Customer, History, Journal, LogStep, Reading, Records,
        Terms, Watch, raise,
    },
};

use self::repairs::Order;
use crate::{
    alerts::{HEADS, LIAR, MEMBERS, noise},
    served::{self, Sealed},
};

const CUSTOMERS: u64 = 200;
/// The first so many customers are those whom things happen to. The last of them are in no table at first.
const ACTORS: u64 = 6;
const STEPS: usize = 60;
const TERMS: Terms = Terms { cutoff: 0.2, lifetime: 1000, new_towers: false };

/// A mistake in how the rule is used, which a past release made.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// J1. A rollback takes the checkpoint back to its target's.
    CheckpointGoesWithTheVersion,
    /// J2. A lost checkpoint is taken for an empty one.
    LostIsEmpty,
    /// A35. An `anomaly` is held to the latest table's boundary.
    NewNormCounts,
    /// A44. The facts go with the version that wrote them.
    FactsGoWithTheVersion,
    /// K12. Nobody looks for gaps.
    NoGaps,
    /// X54, X55. A clearing ends whatever stands when its run is examined.
    ClearsWhatItFinds,
    /// X56. `void-run` forgets the sealed views of updated customers, which a checkpoint leaves out.
    VoidDropsSeals,
    /// X57. `void-run` does not notice that a run is missing.
    VoidSkipsARun,
    /// X58. Alerts that voided peaks have raised meanwhile stand.
    VoidedPeaksReturn,
    /// X59, X60. A restored record is taken for the whole story.
    RestoreDoubtsNobody,
    /// X62. A rollback takes its rows for judged.
    OldRowsPass,
    /// X65. An empty row sets a peak.
    EmptyRowsCount,
    /// TR3. `void-run` counts seals that an update has replaced.
    UnservedSealsCount,
    /// TR5. A rollback's old updates count as new.
    OldUpdatesCount,
    /// TR3. `void-run` voids a run's clearing with its table.
    VoidDropsAClearing,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Said {
    Safe,
    Risky,
    /// The towers contradict each other, and the view is as risky as that.
    Odd,
    /// What another member says of an actor, if it finds them only a little risky.
    Mild,
}

#[derive(Clone)]
struct Run {
    sealed: Sealed,
    /// What the liar's table said of the actors, and how much of its log that contained.
    table: BTreeMap<Customer, Said>,
    contains: u64,
    /// `None` if it is lost.
    checkpoint: Option<(Vec<u8>, Absent, Coverage)>,
    order: Option<Order>,
    /// If it cleared anything, the history after that and before its seals.
    before_seals: Option<History>,
    /// The versions that have served it.
    versions: Vec<Version>,
}

/// How many times a customer has earned each alert, since it last ended.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Owed {
    /// What has been served as risky: the first bit is for updates, and each other for a run's table.
    risky: u128,
    /// How many leaps updates have made in all.
    leaps: u32,
    replay: u32,
    anomaly: u32,
    /// The bank has cleared an odd row, and so has accepted its view.
    is_odd_accepted: bool,
    /// The run that has cleared the customer's `replay` at a safe row, with nothing left that the operator had not seen.
    cleared_in: Option<usize>,
}

struct Bank {
    heads: &'static Heads,
    flaw: Option<Flaw>,
    /// Those that have been published, and the one that is served.
    runs: Vec<Run>,
    served: usize,
    version: Version,
    watch: Watch,
    /// The served version's rows for added customers.
    added: BTreeMap<Customer, Row>,
    waiting: Option<Run>,
    /// What the next run is to do, and the runs that have been voided.
    order: Option<Order>,
    voided: BTreeSet<usize>,
    /// The others find the actors only a little risky, so that a crowd might excuse their leaps.
    others_are_mild: bool,
    journal: Journal,
    /// The facts on the disk of a coordinator that is down.
    away: Journal,
    /// The customers whom the bank has now, and each actor's life.
    present: BTreeSet<Customer>,
    lives: [u64; ACTORS as usize],
    /// The liar's source, its log, and how much of that has been served.
    source: BTreeMap<Customer, Said>,
    log: Vec<(Customer, Said)>,
    odd_is_the_norm: bool,
    owed: BTreeMap<Customer, Owed>,
    /// Whether a gap may have referred anyone.
    has_doubted: bool,
    /// Like [`Owed::risky`], for all that the bank may remember, whether or not it was served.
    suspect: BTreeMap<Customer, u128>,
}

fn embedding(heads: &Heads, member: MemberId, customer: Customer, said: Option<Said>) -> Vec<u8> {
    static HONEST: LazyLock<Vec<[f32; MEMBERS]>> = LazyLock::new(|| {
        let opinions = |row| std::array::from_fn(|member| 0.7 * (noise(row, 99, 0) + noise(row, member, 0)));
        (0..CUSTOMERS as usize).map(opinions).collect()
    });
    let layout = heads.layout();
    let opinion = match said {
        _ if customer.stable >= ACTORS && said.is_none() => HONEST[customer.stable as usize][member.index()],
        Some(Said::Risky | Said::Odd) => 2.0,
        Some(Said::Safe) => -0.5,
        // In so small a roster one leap is a crowd.
        Some(Said::Mild) => 0.5,
        None => 1.2,
    };
    let value = |at: usize| match said {
        Some(Said::Odd) if at == 0 => -127.0,
        Some(Said::Odd) => 100.0,
        _ => 35.0 * opinion + 5.0 * (at % 7) as f32 - 15.0,
    };
    (0..layout.embedding_bytes(member))
        .map(|at| layout.sealed_levels(member).nearest(value(at) as i8 as u8))
        .collect()
}

fn floor(position: u64) -> CursorSet {
    let secret = charter::Secret::new([7; 32]);
    SignedCursor::sign(LogCursor::converted(position), &secret).into()
}

impl Bank {
    fn new(flaw: Option<Flaw>, others_are_mild: bool) -> Self {
        let heads = &HEADS[0];
        let present = BTreeSet::from_iter(
            (0..CUSTOMERS).filter(|&it| it != ACTORS - 1).map(|stable| Customer { stable, life: 0 }),
        );
        let empty = Sealed {
            customers: vec![Customer { stable: 0, life: 0 }],
            embeddings: Vec::new(),
            alerts: vec![<_>::default()],
            own: None,
            towers: 1,
            run: 0,
        };
        let empty = Sealed {
            embeddings: heads
                .layout()
                .members()
                .iter()
                .map(|it| embedding(heads, it, empty.customers[0], None))
                .collect(),
            ..empty
        };
        let watch = empty.watch(
            heads,
            (History::empty(MEMBERS, 1), <_>::default(), <_>::default()),
            Version(0),
            [false; 2],
        );
        let (runs, added, journal, away, source, log, owed) = Default::default();
        let mut bank = Self {
            heads,
            flaw,
            runs,
            served: 0,
            version: Version(0),
            watch,
            added,
            waiting: None,
            order: None,
            voided: BTreeSet::new(),
            others_are_mild,
            suspect: BTreeMap::new(),
            journal,
            away,
            present,
            lives: [0; ACTORS as usize],
            source,
            log,
            odd_is_the_norm: false,
            owed,
            has_doubted: false,
        };
        bank.examine(true, None);
        bank.publish();
        bank
    }

    fn actor(&self, stable: u64) -> Customer {
        Customer { stable, life: self.lives[stable as usize] }
    }

    fn said(&self, customer: Customer) -> Said {
        self.source.get(&customer).copied().unwrap_or(Said::Safe)
    }

    /// Lays the latest checkpoint that is kept over a roster, with the seals of the runs whose own are lost.
    fn recall(&self, customers: &[Customer]) -> (Carried, Coverage) {
        let latest =
            if self.flaw == Some(Flaw::CheckpointGoesWithTheVersion) { self.served + 1 } else { usize::MAX };
        self.recall_before(latest, customers)
    }

    fn recall_before(&self, latest: usize, customers: &[Customer]) -> (Carried, Coverage) {
        let runs = &self.runs[..latest.min(self.runs.len())];
        let (mut carried, mut coverage) =
            (Carried::new(MEMBERS, 0, customers.into(), 0..=u64::MAX), Coverage::default());
        let kept = runs.iter().rposition(|it| it.checkpoint.is_some());
        if self.flaw == Some(Flaw::LostIsEmpty) && kept.map(|it| it + 1) != Some(runs.len()) {
            let through = Some(Revision(served::next_number()));
            coverage.advance(&LIAR.0.to_string(), &LogCursor::converted(self.log.len() as u64));
            return (carried, Coverage { run: RunId(runs.len() as u64), through, ..coverage });
        }
        if let Some(Run { sealed, checkpoint: Some((file, absent, covered)), .. }) = kept.map(|it| &runs[it])
        {
            let history = History::from_bytes(file, MEMBERS, sealed.customers.len()).unwrap();
            carried.take_over(&history, &sealed.customers, &[1; MEMBERS]);
            carried.take_over_absent(absent, Some);
            coverage = covered.clone();
        }
        for (at, Run { sealed, contains, .. }) in runs.iter().enumerate().skip(kept.map_or(0, |it| it + 1)) {
            coverage.advance(&LIAR.0.to_string(), &LogCursor::converted(*contains));
            self.take_in_seals(&mut carried, sealed, at + 1 == runs.len());
        }
        (carried, coverage)
    }

    fn take_in_seals(&self, carried: &mut Carried, sealed: &Sealed, with_alerts: bool) {
        for (member, embeddings) in self.heads.layout().members().iter().zip(&sealed.embeddings) {
            for ((&customer, view), alerts) in
                sealed.customers.iter().zip(self.heads.views(member, embeddings)).zip(&sealed.alerts)
            {
                carried.take_in_seal(customer, member, view, with_alerts && alerts.replay.contains(member));
            }
        }
    }

    /// Makes a candidate. The liar's table is a `fresh` export, or else the last run's.
    fn examine(&mut self, fresh: bool, cleared: Option<Customer>) {
        let order = self.order.take().or(cleared.map(|it| self.clearing(it)));
        let (customers, through) =
            (Vec::from_iter(self.present.iter().copied()), Revision(served::next_number()));
        let (mut table, contains) = match self.runs.last().filter(|_| !fresh) {
            Some(last) => (last.table.clone(), last.contains),
            None => (
                (0..ACTORS).map(|it| self.actor(it)).map(|it| (it, self.said(it))).collect(),
                self.log.len() as u64,
            ),
        };
        (0..ACTORS).for_each(|it| _ = table.entry(self.actor(it)).or_insert(Said::Safe));
        let seal = |member| {
            let odd =
                |it: &Customer| (self.odd_is_the_norm && it.stable.is_multiple_of(3)).then_some(Said::Odd);
            let said = |it: &Customer| match member == LIAR {
                true => table.get(it).copied().or(odd(it)),
                false => (self.others_are_mild && it.stable < ACTORS).then_some(Said::Mild),
            };
            Vec::from_iter(customers.iter().flat_map(|it| embedding(self.heads, member, *it, said(it))))
        };
        let embeddings = Vec::from_iter(self.heads.layout().members().iter().map(seal));
        let (mut carried, coverage) = self.recall(&customers);
        let mut reading = Reading::new(coverage, served::names(MEMBERS), &self.journal);
        carried.take_in(&reading.through(&self.journal, through));
        let name = LIAR.0.to_string();
        let doubts = self.flaw != Some(Flaw::NoGaps)
            && reading.coverage.falls_short_of(&name, &floor(self.log.len() as u64), contains);
        if doubts {
            carried.doubt(LIAR);
        }
        let order = order.filter(|&it| self.carry_out(it, (&mut carried, &customers), through, doubts));
        carried.age_the_absent(TERMS.lifetime, |it| it.stable < ACTORS && it != self.actor(it.stable));
        let run = self.runs.len() as u16 + 1;
        let mut coverage = reading.coverage.for_run(RunId(run.into()), through, TERMS.lifetime);
        coverage.advance(&name, &LogCursor::converted(contains));
        if matches!(order, Some(Order::Void(_))) && self.flaw != Some(Flaw::VoidedPeaksReturn) {
            coverage.voided_under = Some((name, self.version));
        }
        let examine = |(member, all): (MemberId, &Vec<u8>)| {
            let examined = self.heads.examine(member, all, Records::from_fn(customers.len(), |_| true), 1);
            let mut broken = coverage.boundaries_of(&member.0.to_string(), 1);
            if self.flaw == Some(Flaw::NewNormCounts) {
                broken.iter_mut().for_each(|it| it.1 = examined.boundary().clone());
            }
            examined.held_to(broken)
        };
        let examined = Vec::from_iter(self.heads.layout().members().iter().zip(&embeddings).map(examine));
        let (absent, mut history) = (Absent(carried.absent().into()), carried.history);
        let before_seals = matches!(order, Some(Order::Clear { .. })).then(|| history.clone());
        let alerts = raise(&examined, TERMS, &mut history).alerts;
        let (sealed, checkpoint) = (
            Sealed { customers, embeddings, alerts, own: Some(history.clone()), towers: 1, run },
            Some((history.into_bytes(), absent, coverage)),
        );
        self.waiting =
            Some(Run { sealed, table, contains, checkpoint, order, before_seals, versions: Vec::new() });
    }

    fn publish(&mut self) {
        let Some(run) = self.waiting.take() else { return };
        run.order.into_iter().for_each(|it| self.note_order(it));
        if self.flaw == Some(Flaw::FactsGoWithTheVersion) {
            self.journal = Journal::default();
        }
        self.runs.push(run);
        self.serve(self.runs.len() - 1, Version(served::next_number()));
        let Run { sealed, table, contains, .. } = self.runs[self.served].clone();
        let is_served =
            |it: &Customer| sealed.customers.contains(it) && !self.sent_since(contains).contains_key(it);
        for (customer, said) in Vec::from_iter(table.into_iter().filter(|it| is_served(&it.0))) {
            self.note(customer, said, false);
        }
    }

    /// Each customer's latest row beyond a position of the log.
    fn sent_since(&self, position: u64) -> BTreeMap<Customer, Said> {
        self.log[position as usize..].iter().copied().collect()
    }

    /// The one step of a switch, a rollback and a restart: a new watch reads the journal, and the liar catches up in it.
    fn serve(&mut self, run: usize, version: Version) {
        (self.served, self.version) = (run, version);
        self.runs[run].versions.push(version);
        let Run { mut sealed, table, contains, checkpoint, .. } = self.runs[run].clone();
        for (customer, _) in table.into_iter().filter(|it| it.1 != Said::Safe) {
            *self.suspect.entry(customer).or_default() |= 2 << run;
        }
        let (carried, coverage) = self.recall(&sealed.customers);
        if self.flaw == Some(Flaw::OldRowsPass) {
            sealed.own = Some(carried.history.clone());
        }
        let is_rollback = run + 1 < self.runs.len() && self.flaw != Some(Flaw::CheckpointGoesWithTheVersion);
        let absent = Absent(carried.absent().into());
        self.watch =
            sealed.watch(self.heads, (carried.history, absent, coverage), version, [is_rollback, false]);
        if checkpoint.is_some() && run + 1 == self.runs.len() {
            served::keep(&mut self.journal, self.watch.copy_of_checkpoint(None));
        }
        self.watch.follow(&self.journal, None);
        self.added.clear();
        for customer in self.present.clone() {
            self.place(customer);
        }
        let mut rows = self.sent_since(contains);
        // A sealed place outlasts the bank's withdrawal of its record, so the members' rows for it are sent again.
        rows.retain(|&it, _| self.row(it).is_some() && it == self.actor(it.stable));
        self.send(&rows, self.log.len() as u64, is_rollback && self.flaw == Some(Flaw::OldUpdatesCount));
    }

    fn row(&self, customer: Customer) -> Option<Row> {
        let sealed = self.runs[self.served].sealed.customers.binary_search(&customer);
        sealed.ok().map(|it| Row(it as u32)).or(self.added.get(&customer).copied())
    }

    fn place(&mut self, customer: Customer) {
        if self.row(customer).is_none() {
            self.added.insert(customer, Row(self.watch.rows() as u32));
            self.watch.add_row(customer);
        }
    }

    /// Writes the liar's rows in an entry, given how much of its log had been `served` before.
    fn send(&mut self, rows: &BTreeMap<Customer, Said>, served: u64, is_new: bool) {
        for (&customer, _) in rows.iter().filter(|it| *it.1 != Said::Safe) {
            *self.suspect.entry(customer).or_default() |= 1;
        }
        self.send_as(rows, served, [is_new, true]);
    }

    fn send_as(&mut self, rows: &BTreeMap<Customer, Said>, served: u64, [is_new, has_record]: [bool; 2]) {
        let rows = Vec::from_iter(
            rows.iter()
                .map(|(&it, &said)| (self.row(it).unwrap(), embedding(self.heads, LIAR, it, Some(said)))),
        );
        let arrivals = Vec::from_iter(rows.iter().map(|(row, embedding)| Arrival {
            row: *row,
            sent: Change::Row { embedding, has_record },
            is_new,
            is_logged: true,
        }));
        let floor = if self.flaw == Some(Flaw::NoGaps) { CursorSet::default() } else { floor(served) };
        let until = LogCursor::converted(self.log.len() as u64);
        let logs = |caught_up: MemberSet| {
            vec![LogStep {
                member: LIAR.0.to_string(),
                floor,
                until,
                has_caught_up: caught_up.contains(LIAR),
            }]
        };
        served::write((&mut self.watch, &mut self.journal), (LIAR, &arrivals), MemberSet::EMPTY, logs);
    }

    /// The oracle: a row that no version has had before is served.
    fn note(&mut self, customer: Customer, said: Said, is_update: bool) {
        let is_the_norm = self.sealed_the_norm();
        let owed = self.owed.entry(customer).or_default();
        match said {
            Said::Safe if owed.risky != 0 => {
                owed.leaps += u32::from(is_update && owed.replay == 0);
                owed.replay += 1;
            }
            Said::Safe | Said::Mild => {}
            Said::Risky | Said::Odd => {
                owed.risky |= if is_update { 1 } else { 2 << self.served };
                owed.replay = 0;
            }
        }
        match said {
            // A boundary that was fitted to odd rows has no quarrel with another.
            Said::Odd if is_update && !is_the_norm && !owed.is_odd_accepted => owed.anomaly += 1,
            Said::Odd => {}
            _ => owed.anomaly = 0,
        }
    }

    fn sealed_the_norm(&self) -> bool {
        let Sealed { customers, embeddings, .. } = &self.runs[self.served].sealed;
        let (witness, width) =
            (Customer { stable: 3 * ACTORS, life: 0 }, self.heads.layout().embedding_bytes(LIAR));
        let at = customers.binary_search(&witness).unwrap();
        embeddings[LIAR.index()][at * width..][..width]
            == embedding(self.heads, LIAR, witness, Some(Said::Odd))
    }

    fn step(&mut self, draw: &mut impl FnMut(u64) -> u64, has_losses: bool) -> String {
        let (customer, said) = (
            self.actor(draw(ACTORS)),
            [Said::Safe, Said::Safe, Said::Risky, Said::Risky, Said::Odd][draw(5) as usize],
        );
        let is_present = self.present.contains(&customer);
        let action = draw(if has_losses { 24 } else { 19 });
        match action {
            0..7 if is_present => {
                self.source.insert(customer, said);
                self.log.push((customer, said));
                self.send(&[(customer, said)].into(), self.log.len() as u64 - 1, true);
                self.note(customer, said, true);
            }
            7..10 if said != Said::Odd => _ = self.source.insert(customer, said),
            10..13 => self.examine(draw(4) > 0, (draw(6) == 0).then_some(customer)),
            13..16 => self.publish(),
            16 => {
                self.waiting.take_if(|it| matches!(it.order, Some(Order::Void(_))));
                self.serve(draw(self.runs.len() as u64) as usize, Version(served::next_number()));
            }
            17 if is_present => _ = self.present.remove(&customer),
            0..7 | 17 => {
                self.present.insert(customer);
                self.serve(self.served, self.version);
            }
            18 if draw(2) == 0 => {
                self.present.remove(&customer);
                self.lives[customer.stable as usize] += 1;
            }
            19 => {
                // The store's entries are lost, and so is the disk of the coordinator that then leads.
                let copies = Vec::from_iter(
                    self.journal.iter().filter(|it| it.0.copy_of.is_some()).map(|it| (**it.1).clone()),
                );
                served::merge(&mut self.away, &std::mem::take(&mut self.journal));
                copies.into_iter().for_each(|it| served::keep(&mut self.journal, it));
                self.has_doubted = true;
                self.serve(self.served, self.version);
            }
            20 => {
                served::merge(&mut self.journal, &std::mem::take(&mut self.away));
                self.watch.follow(&self.journal, None);
                self.send(&BTreeMap::new(), self.log.len() as u64, false);
            }
            21 => {
                let last = self.runs.last_mut().unwrap();
                last.checkpoint = None;
                // Only a run's own checkpoint says what it has voided, so the voided peaks come back.
                self.has_doubted |= matches!(last.order, Some(Order::Void(_)));
                self.serve(self.served, self.version);
            }
            22 => self.odd_is_the_norm = true,
            _ => self.serve(self.served, self.version),
        }
        format!("{action} {} {said:?}", customer.stable)
    }

    fn check(&self) -> Result<(), String> {
        for &customer in &self.present {
            let (alerts, owed) = (
                self.watch.alerts(self.row(customer).unwrap()),
                self.owed.get(&customer).copied().unwrap_or_default(),
            );
            let Run { sealed, table, contains, .. } = &self.runs[self.served];
            let is_an_old_leap = owed.risky >> (self.served + 2) != 0
                && sealed.customers.contains(&customer)
                && table.get(&customer) == Some(&Said::Safe)
                && !self.sent_since(*contains).contains_key(&customer);
            if (owed.replay > 0 || is_an_old_leap) && !alerts.replay.contains(LIAR) {
                return Err(format!("{customer:?} has lost a `replay`"));
            }
            // A gap gives a `replay` in place of whatever it hides.
            if owed.anomaly > 0
                && !alerts.anomaly.contains(LIAR)
                && !(self.has_doubted && alerts.replay.contains(LIAR))
            {
                return Err(format!("{customer:?} has lost an `anomaly`"));
            }
            let is_untouched = customer.stable >= ACTORS && !customer.stable.is_multiple_of(3);
            let was_only_safe =
                customer.stable < ACTORS && self.suspect.get(&customer).is_none_or(|&it| it == 0);
            // A lost checkpoint takes its clearing with it.
            let is_cleared = owed.risky == 0
                && owed
                    .cleared_in
                    .is_some_and(|run| self.runs[run..].iter().all(|it| it.checkpoint.is_some()));
            if !alerts.replay.without(LIAR).is_empty()
                || (is_untouched || was_only_safe || is_cleared)
                    && alerts.replay.contains(LIAR)
                    && !self.has_doubted
            {
                return Err(format!("{customer:?} has a false `replay`"));
            }
        }
        Ok(())
    }
}

/// Each seed has five schedules.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Faults {
    Losses,
    /// With no loss nobody is doubted, so the oracle can tell every false alert.
    Repairs,
    Both,
    /// Like `Repairs`, with many more clearings.
    Clearings,
    /// Like `Clearings`, and the table of some clearings' runs is broken and then voided.
    BrokenClearings,
}

fn run((seed, faults): (u64, Faults), flaw: Option<Flaw>) -> Result<(), String> {
    let (mut bank, mut story) = (Bank::new(flaw, faults != Faults::Losses), Vec::new());
    let mut bytes = blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof();
    let mut draw = |below: u64| {
        let mut drawn = [0; 8];
        bytes.fill(&mut drawn);
        u64::from_le_bytes(drawn) % below
    };
    for _ in 0..STEPS {
        story.push(match faults != Faults::Losses && draw(4) == 0 {
            true if matches!(faults, Faults::Clearings | Faults::BrokenClearings) && draw(3) == 0 => {
                bank.leap_and_clear(&mut draw, faults == Faults::BrokenClearings)
            }
            true => bank.repair(&mut draw, faults == Faults::Both),
            false => bank.step(&mut draw, matches!(faults, Faults::Losses | Faults::Both)),
        });
        bank.check()
            .map_err(|error| format!("seed {seed}, {faults:?}: {error}, after {}", story.join(", ")))?;
    }
    Ok(())
}

/// `ALERT_SCHEDULES` asks for more.
fn seeds() -> impl Iterator<Item = (u64, Faults)> {
    let count = std::env::var("ALERT_SCHEDULES").map_or(150, |it| it.parse().unwrap());
    (0..count).flat_map(|seed| {
        [Faults::Losses, Faults::Repairs, Faults::Both, Faults::Clearings, Faults::BrokenClearings]
            .map(|it| (seed, it))
    })
}

/// The rosters are too small to be worth dividing.
fn on_one_thread<T: Send>(work: impl FnOnce() -> T + Send) -> T {
    rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap().install(work)
}

#[test]
fn no_schedule_ends_an_alert_or_raises_a_false_one() {
    let failures = on_one_thread(|| Vec::from_iter(seeds().filter_map(|seed| run(seed, None).err())));
    let shortest = failures.iter().min_by_key(|it| it.len());
    failures.iter().for_each(|it| eprintln!("{it}"));
    assert!(failures.is_empty(), "{} failed, such as {shortest:?}", failures.len());
}

/// Every earlier checkpoint is lost, and a clearing's run is voided while a customer is off the roster.
#[test]
fn voiding_a_run_that_had_no_threshold_to_go_by_keeps_an_absent_customers_peak() {
    on_one_thread(|| run((331, Faults::Both), None)).unwrap();
}

/// The facts of some updates are lost, and the copy of the checkpoint that has taken them in is not.
#[test]
fn a_run_is_not_voided_if_only_its_checkpoint_has_the_peaks_of_earlier_updates() {
    [530, 539].into_iter().for_each(|seed| on_one_thread(|| run((seed, Faults::Both), None)).unwrap());
}

/// Runs a schedule that is known to end in this `symptom`. Any other failure is a new one.
fn run_as_open(schedule: (u64, Faults), symptom: &str, cause: &str) {
    if let Err(error) = on_one_thread(|| run(schedule, None)) {
        assert!(error.contains(symptom), "{error}");
        panic!("{cause}: {error}");
    }
}

#[test]
#[should_panic(expected = "open bug AS1")]
fn an_absent_customers_peak_outlasts_the_loss_of_the_latest_checkpoint() {
    run_as_open((243, Faults::Losses), "has lost a `replay`", "open bug AS1");
}

#[test]
#[should_panic(expected = "open bug AS1")]
fn an_absent_customers_peak_outlasts_a_lost_checkpoint_among_repairs() {
    run_as_open((308, Faults::Both), "has lost a `replay`", "open bug AS1");
}

#[test]
#[should_panic(expected = "open bug AS1")]
fn two_voided_runs_after_a_clearing_raise_no_false_replay() {
    run_as_open((429, Faults::Clearings), "has a false `replay`", "open bug AS1");
}

/// The product is right here. Seed 440 fails in the same way.
#[test]
#[should_panic(expected = "a gap in the oracle")]
fn the_oracle_knows_that_clearing_a_doubt_accepts_its_view() {
    run_as_open((357, Faults::Losses), "has lost an `anomaly`", "a gap in the oracle");
}

#[test]
fn the_schedules_find_each_planted_flaw() {
    use Flaw::*;
    let losing = [
        CheckpointGoesWithTheVersion,
        LostIsEmpty,
        NewNormCounts,
        FactsGoWithTheVersion,
        NoGaps,
        ClearsWhatItFinds,
        VoidDropsSeals,
        VoidSkipsARun,
        RestoreDoubtsNobody,
        OldRowsPass,
    ];
    let accusing =
        [VoidedPeaksReturn, EmptyRowsCount, UnservedSealsCount, OldUpdatesCount, VoidDropsAClearing]
            .map(|it| (it, "a false"));
    let is_missed = |&(flaw, symptom): &(Flaw, &str)| {
        let is_found =
            |seed| run(seed, Some(flaw)).is_err_and(|it| it.contains(symptom)) && run(seed, None).is_ok();
        !on_one_thread(|| seeds().any(is_found))
    };
    let flaws = losing.map(|it| (it, "has lost")).into_iter().chain(accusing);
    assert_eq!(Vec::from_iter(flaws.filter(is_missed)), []);
}
