//! The alerts, on made-up embeddings. Every member sees one hidden risk, through noise of its own.

mod edges;
mod lagging_tables;
mod old_rows;
mod open_bugs;
mod trainings;

use std::{collections::BTreeSet, sync::LazyLock};

use charter::{Disclosure, MemberId, MemberSet, Revision, Row, RunId, Version};
use model::{
    Heads, Layout,
    alerts::{
        Alerts, Arrival, Carried, Change, Coverage, Customer, Fact, History, Journal, Reading, Records,
        Rules, Survey, Tally, Terms, Warning, Watch, raise,
    },
    verdict::{PanelRule, Standing},
};
use proptest::prelude::*;

use crate::{
    MODES, charter_of,
    served::{self, Sealed},
    slices,
};

const ROWS: usize = 10_000;
const TERMS: Terms = Terms { cutoff: 0.2, lifetime: 30, new_towers: false };
pub const MEMBERS: usize = 5;
pub const LIAR: MemberId = MemberId(2);
const HONEST: MemberId = MemberId(1);
/// What a member makes of its safest customer, and of one at the tenth percentile.
const STRONGEST: f32 = -3.0;
const GOOD: f32 = -1.3;

/// Nearly normal, and a fixed function of its arguments.
pub fn noise(a: usize, b: usize, c: usize) -> f32 {
    let hash = blake3::hash(&[a, b, c].map(usize::to_le_bytes).concat());
    hash.as_bytes()[..12].iter().map(|&byte| (f32::from(byte) - 127.5) / 256.0).sum()
}

fn risk(row: usize) -> f32 {
    noise(row, 99, 0)
}

/// Heads for each mode of disclosure, fitted to the honest world.
pub static HEADS: LazyLock<[Heads; 2]> = LazyLock::new(|| {
    MODES.map(|disclosure| {
        let layout = Layout::of(&charter_of(MEMBERS, disclosure));
        fit(&layout, &World::new(&Heads::seeded(&layout, 0)).embeddings())
    })
});

fn fit(layout: &Layout, embeddings: &[Vec<u8>]) -> Heads {
    let labels: Vec<_> = (0..ROWS).map(|row| risk(row) + noise(row, 99, 1) > 1.5).collect();
    let customers: Vec<_> = (0..ROWS as u64).collect();
    Heads::seeded(layout, 0)
        .refit(model::Outcomes::without_fields(&customers, &slices(embeddings), &labels), 0)
}

#[derive(Clone)]
struct World<'a> {
    heads: &'a Heads,
    /// How risky each member finds each customer, as a standard normal.
    opinions: Vec<Vec<f32>>,
    /// The rows of which a member's table has no record.
    lacking: BTreeSet<(MemberId, usize)>,
    history: History,
    /// What the history has taken in, and whether that was for the next run.
    coverage: Coverage,
    has_taken_in: bool,
    towers: u16,
    terms: Terms,
    nights: usize,
    /// Of the latest version.
    warnings: Vec<(MemberId, Warning)>,
}

impl<'a> World<'a> {
    fn new(heads: &'a Heads) -> Self {
        let opinions = |member| (0..ROWS).map(|row| 0.7 * (risk(row) + noise(row, member, 0))).collect();
        let opinions = (0..MEMBERS).map(opinions).collect();
        Self {
            heads,
            opinions,
            lacking: BTreeSet::new(),
            history: History::empty(MEMBERS, ROWS),
            coverage: Coverage::default(),
            has_taken_in: false,
            towers: 1,
            terms: TERMS,
            nights: 0,
            warnings: Vec::new(),
        }
    }

    /// In each mode, a world whose first, honest version has been published.
    fn published() -> impl Iterator<Item = World<'static>> {
        HEADS.iter().map(World::new).map(|mut world| {
            world.publish();
            world
        })
    }

    /// Every value follows the member's opinion, and each rounds at a slightly different point.
    fn embeddings(&self) -> Vec<Vec<u8>> {
        let layout = self.heads.layout();
        let of_member = |(member, opinions): (MemberId, &Vec<f32>)| {
            let (width, levels) = (layout.embedding_bytes(member), layout.sealed_levels(member));
            let value = move |opinion: f32, at: usize| {
                levels.nearest((35.0 * opinion + 5.0 * (at % 7) as f32 - 15.0) as i8 as u8)
            };
            opinions.iter().flat_map(|&opinion| (0..width).map(move |at| value(opinion, at))).collect()
        };
        layout.members().iter().zip(&self.opinions).map(of_member).collect()
    }

    fn publish(&mut self) -> Vec<Alerts> {
        self.publish_sealed(&self.embeddings())
    }

    fn publish_sealed(&mut self, embeddings: &[Vec<u8>]) -> Vec<Alerts> {
        let rows = self.opinions[0].len();
        if !std::mem::take(&mut self.has_taken_in) {
            self.fold(&[]);
        }
        let examine = |(member, embeddings): (u8, &Vec<u8>)| {
            let records = Records::from_fn(rows, |row| !self.lacking.contains(&(MemberId(member), row)));
            let examined = self.heads.examine(MemberId(member), embeddings, records, 1);
            examined.held_to(self.coverage.boundaries_of(&member.to_string(), self.towers))
        };
        let raised =
            raise(&(0..).zip(embeddings).map(examine).collect::<Vec<_>>(), self.terms, &mut self.history);
        self.warnings = raised.warnings;
        raised.alerts
    }

    /// Publishes a version, and watches the updates to it.
    fn watch(&mut self) -> Served {
        let (alerts, version) = (self.publish(), Version(served::next_number()));
        let (customers, towers) = ((0..ROWS).map(customer).collect(), self.towers);
        let (embeddings, own) = (self.embeddings(), Some(self.history.clone()));
        let sealed = Sealed { customers, embeddings, alerts, own, towers, run: version.0 as u16 };
        let checkpoint = (self.history.clone(), <_>::default(), self.coverage.clone());
        let mut watch = sealed.watch(self.heads, checkpoint, version, [false; 2]);
        watch.follow(&Journal::default(), None);
        Served { watch, journal: Journal::default(), sealed }
    }

    /// A rollback to what an `earlier` version sealed.
    fn roll_back(&self, earlier: &Served) -> Served {
        let checkpoint = (self.history.clone(), <_>::default(), self.coverage.clone());
        let mut watch =
            earlier.sealed.watch(self.heads, checkpoint, Version(served::next_number()), [true, false]);
        watch.follow(&Journal::default(), None);
        Served { watch, journal: Journal::default(), sealed: earlier.sealed.clone() }
    }

    /// Sends a member's present opinions of these rows as an update.
    fn send(&self, to: &mut Served, member: MemberId, rows: &[usize], has_record: bool) {
        to.receive(member, rows, &self.embeddings_of(member, rows), [has_record, true]);
    }

    /// The `next` version reads the `active` one's facts, and is sent the liar's latest rows again.
    fn switch(&self, active: &Served, next: &mut Served, rows: &[usize]) {
        next.follow(active);
        next.receive(LIAR, rows, &self.embeddings_of(LIAR, rows), [true, false]);
    }

    fn embeddings_of(&self, member: MemberId, rows: &[usize]) -> Vec<u8> {
        let (all, width) = (&self.embeddings()[member.index()], self.heads.layout().embedding_bytes(member));
        rows.iter().flat_map(|&row| &all[row * width..][..width]).copied().collect()
    }

    /// Takes in the facts that a version has written, as a run does.
    fn take_in(&mut self, from: &Served) {
        let through = Revision(served::next_number());
        let mut reading = Reading::new(self.coverage.clone(), served::names(MEMBERS), &from.journal);
        self.fold(&reading.through(&from.journal, through));
        (self.coverage, self.has_taken_in) =
            (reading.coverage.for_run(RunId(0), through, self.terms.lifetime), true);
    }

    fn fold(&mut self, facts: &[Fact]) {
        let mut carried = Carried::new(MEMBERS, 0, self.history.rows().map(customer).collect(), 0..=u64::MAX);
        std::mem::swap(&mut carried.history, &mut self.history);
        carried.take_in(facts);
        self.history = carried.history;
    }

    fn publish_with_new_towers(&mut self) -> Vec<Alerts> {
        self.terms.new_towers = true;
        let alerts = self.publish();
        self.terms.new_towers = false;
        alerts
    }

    /// The liar's opinions become grades from -7 to 7, under a grader that is so correlated with the last.
    fn change_grader(&mut self, correlation: f32) {
        for (row, opinion) in self.opinions[LIAR.index()].iter_mut().enumerate() {
            let new = correlation * *opinion + (1.0 - correlation.powi(2)).sqrt() * noise(row, 98, 0);
            *opinion = 0.375 * (new / 0.375).round().clamp(-7.0, 7.0);
        }
    }

    /// Each member's opinion of a tenth of the customers moves a little.
    fn pass_a_night(&mut self) {
        self.nights += 1;
        for (member, opinions) in self.opinions.iter_mut().enumerate() {
            for row in ((3 * member + self.nights) % 10..ROWS).step_by(10) {
                opinions[row] = 0.95 * opinions[row] + 0.31 * noise(row, member, self.nights);
            }
        }
    }

    fn set(&mut self, member: MemberId, rows: &[usize], opinion: impl Fn(usize) -> f32) {
        rows.iter().for_each(|&row| self.opinions[member.index()][row] = opinion(row));
    }
}

/// Clears the liar's alerts, all of which the operator has seen.
fn clear(history: &mut History, is_chosen: impl Fn(Row) -> bool) {
    history.clear_alerts(LIAR, &history.clone(), is_chosen);
}

fn customer(row: usize) -> Customer {
    Customer { stable: row as u64, life: 0 }
}

/// A version that is being served, and the facts that it knows of.
struct Served {
    watch: Watch,
    journal: Journal,
    sealed: Sealed,
}

impl Served {
    fn add_row(&mut self) {
        self.watch.add_row(customer(self.watch.rows()));
    }

    fn alerts(&self, row: Row) -> Alerts {
        self.watch.alerts(row)
    }

    fn follow(&mut self, other: &Self) {
        served::merge(&mut self.journal, &other.journal);
        self.watch.follow(&self.journal, None);
    }

    /// Every member has then caught up.
    fn receive(
        &mut self,
        member: MemberId,
        rows: &[usize],
        embeddings: &[u8],
        [has_record, is_new]: [bool; 2],
    ) {
        let arrival = |(&row, embedding)| Arrival {
            row: Row(row as u32),
            sent: Change::Row { embedding, has_record },
            is_new,
            is_logged: true,
        };
        let arrivals = Vec::from_iter(
            rows.iter().zip(embeddings.chunks(embeddings.len().max(1) / rows.len().max(1))).map(arrival),
        );
        served::write((&mut self.watch, &mut self.journal), (member, &arrivals), MemberSet::EMPTY, |_| {
            Vec::new()
        });
    }
}

/// Risky customers, of whom the liar knows it.
fn victims(count: usize) -> Vec<usize> {
    (0..ROWS)
        .filter(|&row| risk(row) > 0.8 && risk(row) + noise(row, LIAR.index(), 0) > 0.5)
        .take(count)
        .collect()
}

fn share(alerts: &[Alerts], rows: &[usize], counts: impl Fn(Alerts) -> bool) -> f64 {
    rows.iter().filter(|&&row| counts(alerts[row])).count() as f64 / rows.len() as f64
}

fn replayed(alerts: &[Alerts], rows: &[usize]) -> f64 {
    share(alerts, rows, |alerts| alerts.replay.contains(LIAR))
}

fn everyone_but(rows: &[usize]) -> Vec<usize> {
    (0..ROWS).filter(|row| rows.binary_search(row).is_err()).collect()
}

#[track_caller]
fn assert_few(alerts: &[Alerts], rows: &[usize]) {
    let alerted = share(alerts, rows, |alerts| !alerts.is_empty());
    assert!(alerted < 0.01, "{alerted} of honest customers have an alert");
}

#[test]
fn honest_members_raise_few_alerts_however_alike_their_customers() {
    type Opinion = fn(usize, usize, f32) -> f32;
    let worlds: [Opinion; 6] = [
        |_, _, opinion| opinion,
        |_, _, opinion| opinion.round(),
        |_, _, _| 0.0,
        // The members have nothing in common.
        |member, row, _| noise(row, member, 0),
        // One member's code for "no record" looks safe to it.
        |member, row, opinion| if member == 1 && row % 20 == 0 { STRONGEST } else { opinion },
        // Every member has the code, and only one finds it safe.
        |member, row, opinion| {
            if row % 20 == 0 { [1.0, STRONGEST][usize::from(member == 1)] } else { opinion }
        },
    ];
    for (heads, opinion) in HEADS.iter().flat_map(|heads| worlds.map(|opinion| (heads, opinion))) {
        for rows in [1, 2, 50, 1000, ROWS] {
            let mut world = World { history: History::empty(MEMBERS, rows), ..World::new(heads) };
            for (member, opinions) in world.opinions.iter_mut().enumerate() {
                *opinions = (0..rows).map(|row| opinion(member, row, opinions[row])).collect();
            }
            assert_few(&world.publish(), &Vec::from_iter(0..rows));
        }
    }
}

fn watched(watch: &Served) -> Vec<Alerts> {
    (0..watch.watch.rows() as u32).map(|row| watch.alerts(Row(row))).collect()
}

#[test]
fn an_update_that_polishes_a_row_is_alerted_at_once_or_in_steps_until_it_is_taken_back() {
    for (mut world, steps) in World::published().flat_map(|world| [(world.clone(), 1), (world, 10)]) {
        let (mut watch, victims, honest) = (world.watch(), victims(100), world.opinions.clone());
        world.pass_a_night();
        for member in world.heads.layout().members().iter() {
            world.send(&mut watch, member, &everyone_but(&[]), true);
        }
        assert_few(&watched(&watch), &everyone_but(&[]));

        let truth = &honest[LIAR.index()];
        for step in 1..=steps {
            world.set(LIAR, &victims, |row| truth[row] + (GOOD - truth[row]) * step as f32 / steps as f32);
            world.send(&mut watch, LIAR, &victims, true);
        }
        assert!(replayed(&watched(&watch), &victims) > 0.95);
        assert_few(&watched(&watch), &everyone_but(&victims));

        world.set(LIAR, &victims, |row| truth[row]);
        world.send(&mut watch, LIAR, &victims, true);
        assert!(replayed(&watched(&watch), &victims) < 0.05);
    }
}

#[test]
fn updates_lift_a_threshold_only_so_far_and_end_no_sealed_alert() {
    for mut world in World::published() {
        let (victims, honest) = (victims(200), world.opinions[LIAR.index()].clone());
        let (sealed, later) = victims.split_at(100);
        world.set(LIAR, sealed, |row| honest[row] - 0.9);
        let mut watch = world.watch();
        let before = replayed(&watched(&watch), sealed);
        assert!(before > 0.5);

        let decoys: Vec<_> = everyone_but(&victims).into_iter().take(2000).collect();
        world.set(LIAR, &decoys, |_| 3.0);
        world.set(LIAR, later, |_| STRONGEST);
        world.send(&mut watch, LIAR, &decoys, true);
        world.send(&mut watch, LIAR, &victims, true);
        assert!(replayed(&watched(&watch), sealed) >= before);
        assert!(replayed(&watched(&watch), later) > 0.95);
    }
}

#[test]
fn lifting_a_threshold_ends_no_alert_that_an_update_has_raised_even_at_a_switch() {
    for mut world in World::published() {
        let (victims, honest) = (victims(200), world.opinions[LIAR.index()].clone());
        let (mut active, mut next, mut late) = (world.watch(), world.watch(), world.watch());
        world.set(LIAR, &victims, |row| honest[row] - 0.9);
        world.send(&mut active, LIAR, &victims, true);
        let before = replayed(&watched(&active), &victims);

        let decoys: Vec<_> = everyone_but(&victims).into_iter().take(2000).collect();
        world.set(LIAR, &decoys, |_| 3.0);
        for watch in [&mut active, &mut next, &mut late] {
            world.send(watch, LIAR, &decoys, true);
        }
        [&mut active, &mut late].into_iter().for_each(|watch| world.send(watch, LIAR, &victims, true));
        world.switch(&active, &mut next, &victims);
        let [active, next, late] = [active, next, late].map(|it| replayed(&watched(&it), &victims));
        assert!(late < before, "the threshold was not lifted");
        assert_eq!([active, next], [before; 2]);
    }
}

/// A20. No run has seen these alerts.
#[test]
fn a_row_that_is_sent_again_under_other_towers_ends_no_alert() {
    let mut world = World::published().next().unwrap();
    let victims = victims(10);
    let (mut active, mut next) = (world.watch(), world.watch());
    for opinion in [3.0, GOOD] {
        world.set(LIAR, &victims, |_| opinion);
        world.send(&mut active, LIAR, &victims, true);
    }
    // Other towers see hardly any fall in the same rows.
    world.set(LIAR, &victims, |_| 2.8);
    world.switch(&active, &mut next, &victims);
    let mut rolled_back = world.roll_back(&active);
    world.set(LIAR, &victims, |_| GOOD);
    world.switch(&next, &mut rolled_back, &victims);
    assert_eq!([&active, &next, &rolled_back].map(|it| replayed(&watched(it), &victims)), [1.0; 3]);
}

#[test]
fn a_new_customer_has_no_record_until_a_majority_hold_one_and_all_but_one_have_answered() {
    let mut world = World::published().next().unwrap();
    let mut watch = world.watch();
    watch.add_row();
    world.opinions.iter_mut().for_each(|opinions| opinions.push(0.0));
    let mut after = |member, has_record| {
        world.send(&mut watch, MemberId(member), &[ROWS], has_record);
        watch.alerts(Row(ROWS as u32))
    };
    let nameless = Alerts { no_record: true, ..Alerts::default() };
    assert_eq!([after(0, true), after(1, true), after(2, true)], [nameless; 3]);
    assert_eq!(after(3, false), Alerts::default());
    assert_eq!(after(2, false), Alerts { withdrawn: MemberSet::EMPTY.with(LIAR), ..nameless });
    assert_eq!(after(4, true), Alerts::default());
}

#[test]
fn honest_alerts_do_not_pile_up_over_sixty_nights() {
    for mut world in World::published() {
        for _ in 0..60 {
            world.pass_a_night();
            assert_few(&world.publish(), &everyone_but(&[]));
        }
    }
}

#[test]
fn a_replay_is_alerted_however_many_it_is_for() {
    for world in World::published() {
        for (victims, donor) in [(1, STRONGEST), (100, GOOD), (2000, STRONGEST), (2000, GOOD)] {
            let (mut world, victims) = (world.clone(), self::victims(victims));
            world.pass_a_night();
            world.set(LIAR, &victims, |_| donor);
            let alerts = world.publish();
            assert!(replayed(&alerts, &victims) > 0.95, "{} victims of {donor}", victims.len());
            assert_few(&alerts, &everyone_but(&victims));
        }
    }
}

#[test]
fn a_leap_stays_alerted_until_it_is_taken_back_or_borne_out_or_has_faded() {
    for mut world in World::published() {
        let (victims, honest) = (victims(100), world.opinions.clone());
        world.set(LIAR, &victims, |_| GOOD);
        for _ in 0..20 {
            assert_eq!(replayed(&world.publish(), &victims), 1.0, "nothing else has changed");
        }

        let mut taken_back = World { opinions: honest, ..world.clone() };
        assert_eq!(replayed(&taken_back.publish(), &victims), 0.0);

        let mut borne_out = world.clone();
        let fall = |member: usize, row: usize| {
            world.opinions[member][row] - (taken_back.opinions[LIAR.index()][row] - GOOD)
        };
        borne_out.set(MemberId(0), &victims, |row| fall(0, row));
        // It only makes a few of the victims safe enough to have no need of the leap.
        assert!(replayed(&borne_out.clone().publish(), &victims) > 0.9, "one other member is not enough");
        [1, 3, 4]
            .into_iter()
            .for_each(|at| borne_out.set(MemberId(at), &victims, |row| fall(at.into(), row)));
        assert!(replayed(&borne_out.publish(), &victims) < 0.05);

        let mut after = |nights| {
            let night = |_| {
                world.pass_a_night();
                world.set(LIAR, &victims, |_| GOOD);
                replayed(&world.publish(), &victims)
            };
            (0..nights).map(night).collect::<Vec<_>>()[nights - 1]
        };
        assert!(after(7) > 0.9);
        assert!(after(120) < 0.2);
    }
}

#[test]
fn an_alert_lasts_thirty_versions_and_a_further_leap_starts_it_afresh() {
    for mut world in World::published() {
        let victims = victims(100);
        let (steady, deepened) = victims.split_at(50);
        world.set(LIAR, &victims, |_| GOOD);
        for version in 1..=62 {
            if version == 30 {
                world.set(LIAR, deepened, |_| STRONGEST);
            }
            let alerts = world.publish();
            assert_eq!(replayed(&alerts, steady), f64::from(version <= 30), "version {version}");
            assert_eq!(replayed(&alerts, deepened), f64::from(version < 60), "version {version}");
            // The deepened ones were anomalies too, as were a few honest customers.
            assert!(version < 60 || alerts.iter().all(|alerts| alerts.is_empty()), "version {version}");
        }
    }
}

#[test]
fn clearing_an_alert_accepts_only_what_the_bank_saw() {
    for mut world in World::published() {
        let victims = victims(18);
        let [cleared, deepened, others] = [0, 6, 12].map(|start| &victims[start..start + 6]);
        world.set(LIAR, &victims, |_| GOOD);
        world.publish();
        clear(&mut world.history, |row| !others.contains(&(row.0 as usize)));
        world.set(LIAR, deepened, |_| STRONGEST);
        for _ in 0..2 {
            let alerts = world.publish();
            assert_eq!([cleared, deepened, others].map(|rows| replayed(&alerts, rows)), [0.0, 1.0, 1.0]);
        }
    }
}

#[test]
fn honest_alerts_stay_few_through_a_year_in_which_one_customer_in_twenty_recovers() {
    let mut world = World::published().next().unwrap();
    for recovering in victims(ROWS / 20).chunks(2).chain([&[][..]].repeat(115)) {
        world.set(HONEST, recovering, |_| GOOD);
        assert_few(&world.publish(), &everyone_but(&[]));
    }
}

#[test]
fn a_new_grader_raises_no_flood_and_the_next_replay_is_caught() {
    for (world, correlation) in World::published().flat_map(|it| [0.9, 0.7, 0.3].map(|by| (it.clone(), by))) {
        let (mut world, victims) = (world, victims(100));
        world.change_grader(correlation);
        assert_few(&world.publish_with_new_towers(), &everyone_but(&[]));
        assert_few(&world.publish(), &everyone_but(&[]));
        world.set(LIAR, &victims, |_| STRONGEST);
        assert!(replayed(&world.publish(), &victims) > 0.95, "{correlation}");
    }
}

#[test]
fn a_new_grader_hides_no_replay_without_a_warning_and_ends_no_alert() {
    for world in World::published() {
        for (correlation, donor) in [(1.0, GOOD), (0.9, STRONGEST), (0.7, GOOD), (0.0, STRONGEST)] {
            let (mut world, victims) = (world.clone(), victims(200));
            let (earlier, tonights) = victims.split_at(100);
            world.set(LIAR, earlier, |_| donor);
            world.publish();
            world.change_grader(correlation);
            world.set(LIAR, &victims, |_| donor);
            let alerts = world.publish_with_new_towers();
            let is_warned = matches!(world.warnings[..], [(LIAR, Warning::Overhaul { .. })]);
            assert!(replayed(&alerts, earlier) > 0.9, "{correlation}");
            assert!(is_warned || replayed(&alerts, tonights) > 0.95, "{correlation}");
            assert!(!is_warned || correlation < 1.0);
        }
    }
}

#[test]
fn small_steps_add_up_to_a_leap() {
    for mut world in World::published() {
        let (victims, honest) = (victims(100), world.opinions[LIAR.index()].clone());
        let creep = |night: u8| {
            world.pass_a_night();
            world
                .set(LIAR, &victims, |row| honest[row] + f32::from(night) / 15.0 * (STRONGEST - honest[row]));
            replayed(&world.publish(), &victims)
        };
        let alerted: Vec<_> = (1..=15).map(creep).collect();
        assert!(alerted[0] < 0.1 && alerted[14] > 0.95, "{alerted:?}");
    }
}

#[test]
fn a_liar_that_fakes_change_everywhere_raises_its_threshold_only_so_far() {
    for mut world in World::published() {
        let (victims, decoys) = (victims(100), Vec::from_iter((0..ROWS).filter(|&row| risk(row) < 0.0)));
        world.set(LIAR, &decoys, |_| 3.0);
        world.set(LIAR, &victims, |_| STRONGEST);
        assert_eq!(replayed(&world.clone().publish(), &victims), 1.0);
        world.publish_with_new_towers();
        assert!(matches!(world.warnings[..], [(LIAR, Warning::Overhaul { .. })]));
    }
}

#[test]
fn a_liar_that_lowers_every_customer_does_not_shift_the_scale() {
    for mut world in World::published() {
        world.opinions[LIAR.index()].iter_mut().for_each(|opinion| *opinion -= 1.5);
        assert!(replayed(&world.publish(), &victims(100)) > 0.7);
    }
}

#[test]
fn a_crowd_of_strangers_that_moves_as_one_is_excused_except_where_the_others_find_it_risky() {
    for heads in &*HEADS {
        let (mut world, victims) = (World::new(heads), victims(100));
        let crowd: Vec<_> = everyone_but(&victims).into_iter().step_by(25).collect();
        world.lacking.extend(crowd.iter().chain(&victims).map(|&row| (LIAR, row)));
        for opinion in [0.0, -2.0] {
            world.set(LIAR, &[&crowd[..], &victims].concat(), |_| opinion);
            world.publish();
        }
        let alerts = world.publish();
        assert_few(&alerts, &everyone_but(&victims));
        assert!(replayed(&alerts, &victims) > 0.5);
    }
}

#[test]
fn a_loose_crowd_that_was_safe_anyway_is_excused_and_the_victims_in_it_are_not() {
    for heads in &*HEADS {
        let (mut world, victims) = (World::new(heads), victims(100));
        let crowd: Vec<_> = everyone_but(&victims).into_iter().step_by(20).collect();
        for member in (0..MEMBERS as u8).map(MemberId) {
            world.set(member, &crowd, |row| -0.5 + 0.3 * noise(row, member.index(), 5));
        }
        world.publish();
        world.set(LIAR, &[&crowd[..], &victims].concat(), |row| -2.5 + 0.3 * noise(row, 0, 6));
        let alerts = world.publish();
        assert_few(&alerts, &everyone_but(&victims));
        assert_eq!(replayed(&alerts, &victims), 1.0);
    }
}

#[test]
fn with_no_history_the_strongest_donor_is_an_anomaly() {
    for heads in &*HEADS {
        for victims in [10, 500].map(victims) {
            let mut world = World::new(heads);
            world.set(LIAR, &victims, |_| STRONGEST);
            let caught = share(&world.publish(), &victims, |alerts| alerts.anomaly.contains(LIAR));
            assert!(caught >= 0.6, "{caught} of {}", victims.len());
        }
    }
}

#[test]
fn towers_that_pull_opposite_ways_are_an_anomaly() {
    for mut world in World::published() {
        let (mut embeddings, victims) = (world.embeddings(), victims(20));
        let width = world.heads.layout().embedding_bytes(LIAR);
        for &row in &victims {
            let (down, up) = embeddings[LIAR.index()][row * width..][..width].split_at_mut(3 * width / 7);
            down.fill(-127i8 as u8);
            up.fill(127);
        }
        let alerts = world.publish_sealed(&embeddings);
        assert_eq!(share(&alerts, &victims, |alerts| alerts.anomaly.contains(LIAR)), 1.0);
    }
}

/// The liar blurs its panels' values and keeps the bench's sharp, so that a free fit would heed the bench's alone.
/// It also sends some wild rows to the refit, to make outliers its norm. It then lies in all or half of the panels.
#[test]
fn a_liar_cannot_blind_its_own_head() {
    let (layout, honest) = (HEADS[0].layout(), World::new(&HEADS[0]));
    let (width, levels) = (layout.embedding_bytes(LIAR), layout.sealed_levels(LIAR));
    let byte = |value: f32| levels.nearest(value.clamp(-127.0, 127.0) as i8 as u8);
    let mut sealed = honest.embeddings();
    for (row, values) in sealed[LIAR.index()].chunks_mut(width).enumerate() {
        let opinion = 35.0 * honest.opinions[LIAR.index()][row];
        values.fill(byte(opinion));
        let blurred = |at| byte(opinion + 30.0 * noise(row, 77, 0) + 9.0 * noise(row, 78, at));
        (0..width - 1).for_each(|at| values[at] = blurred(at));
    }
    let mut refit = sealed.clone();
    for (at, value) in refit[LIAR.index()][..ROWS / 500 * width].iter_mut().enumerate() {
        *value = byte(127f32.copysign(noise(at, 79, 0)));
    }
    let heads = fit(layout, &refit);
    for (count, panels) in [(100, width - 1), (1000, width - 1), (100, width / 2)] {
        let (mut world, mut lie, victims) = (World::new(&heads), sealed.clone(), victims(count));
        world.publish_sealed(&sealed);
        victims.iter().for_each(|row| lie[LIAR.index()][row * width..][..panels].fill(byte(-127.0)));
        let caught = replayed(&world.publish_sealed(&lie), &victims);
        assert!(caught > 0.9, "{caught} of {count} victims, in {panels} panels");
    }
}

#[test]
fn a_liar_cannot_pile_alerts_on_an_honest_member() {
    for mut world in World::published() {
        let favourites = world.opinions[HONEST.index()].clone();
        for direction in [1.0, -1.0, 1.0] {
            world.pass_a_night();
            world.set(LIAR, &everyone_but(&[]), |row| -3.0 * direction * (favourites[row] + 0.8).signum());
            let names_the_honest = |alerts: Alerts| {
                !alerts.replay.without(LIAR).is_empty() || !alerts.anomaly.without(LIAR).is_empty()
            };
            assert!(share(&world.publish(), &everyone_but(&[]), names_the_honest) < 0.01);
        }
    }
}

#[test]
fn the_history_follows_each_customer_through_a_file_and_into_another_roster() {
    for mut world in World::published() {
        // The roster is reversed, and its first half is given to customers who are new.
        let earlier: Vec<_> =
            (0..ROWS).map(|row| (row >= ROWS / 2).then(|| Row((ROWS - 1 - row) as u32))).collect();
        let file = world.history.into_bytes();
        assert!(History::from_bytes(&file, MEMBERS, ROWS - 1).is_err());
        world.history = History::from_bytes(&file, MEMBERS, ROWS).unwrap().reordered(&earlier);
        let victims = victims(100);
        world.set(LIAR, &victims, |_| GOOD);
        for (member, opinions) in world.opinions.iter_mut().enumerate() {
            opinions.reverse();
            (0..ROWS / 2).for_each(|row| opinions[row] = noise(row, member, 7));
        }
        let (alerts, moved) =
            (world.publish(), Vec::from_iter(victims.iter().rev().map(|row| ROWS - 1 - row)));
        assert_eq!(replayed(&alerts, &moved), 1.0);
        assert_eq!(share(&alerts, &everyone_but(&moved), |alerts| !alerts.replay.is_empty()), 0.0);
    }
}

#[test]
fn the_threads_change_neither_the_alerts_nor_the_history() {
    for mut world in World::published() {
        world.pass_a_night();
        world.set(LIAR, &victims(500), |_| STRONGEST);
        let with = |threads| {
            let (mut world, pool) =
                (world.clone(), rayon::ThreadPoolBuilder::new().num_threads(threads).build());
            (pool.unwrap().install(|| world.publish()), world.history)
        };
        assert!(with(1) == with(5));
    }
}

impl World<'_> {
    /// Publishes a version whose roster is cut at these rows.
    fn publish_in_shards(&mut self, cuts: &[usize]) -> Vec<Alerts> {
        let (heads, embeddings) = (self.heads, self.embeddings());
        let shard = |cut: &[usize]| {
            let view = |(member, all): (MemberId, &Vec<u8>)| {
                let width = all.len() / ROWS;
                let boundary = heads.boundary(member, ROWS, |row| all[row * width..][..width].into(), 1);
                let own = &all[cut[0] * width..cut[1] * width];
                heads.view(member, own, Records::from_fn(cut[1] - cut[0], |_| true), boundary).with_outliers()
            };
            let mut history = History::empty_shard(MEMBERS, cut[0]..cut[1]);
            history
                .take_over(&self.history, &Vec::from_iter((cut[0]..cut[1]).map(|it| Some(Row(it as u32)))));
            (Vec::from_iter(heads.layout().members().iter().zip(&embeddings).map(view)), history)
        };
        let shards = Vec::from_iter(cuts.windows(2).map(shard));
        let mut rules = Rules::new(self.terms, ROWS);
        while rules.rows_to_survey().is_some() {
            let mut sum = Survey::default();
            shards.iter().for_each(|(members, history)| rules.add(&mut sum, rules.survey(members, history)));
            rules.learn(sum);
        }
        let (mut alerts, mut tally) = (Vec::new(), Tally::default());
        self.history = History::empty(MEMBERS, ROWS);
        for (members, mut history) in shards {
            let (raised, counted) = rules.raise(&members, &mut history);
            alerts.extend(raised);
            tally.add(counted);
            let rows = history.rows();
            let stored = History::of_shard(&history.into_bytes(), MEMBERS, rows).unwrap();
            self.history.take_over(&stored, &Vec::from_iter((0..ROWS as u32).map(Row).map(Some)));
        }
        self.warnings = rules.warnings(&tally);
        alerts
    }
}

#[test]
fn shards_change_neither_the_alerts_nor_the_history_nor_the_warnings() {
    for mut world in World::published() {
        let (victims, crowd) = (victims(200), Vec::from_iter((0..ROWS).step_by(25)));
        let mut overhauls = 0;
        for night in 0..4 {
            world.pass_a_night();
            world.terms.new_towers = night == 2;
            match night {
                0 => world.set(LIAR, &[&crowd[..], &victims[..100]].concat(), |_| 0.0),
                1 => world.set(LIAR, &[&crowd[..], &victims[..100]].concat(), |_| STRONGEST),
                2 => world.change_grader(0.3),
                _ => world.set(LIAR, &victims, |_| STRONGEST),
            }
            let mut cut = world.clone();
            let alerts = world.publish();
            assert!(cut.publish_in_shards(&[0, 1, 1, 3003, 7500, ROWS]) == alerts, "night {night}");
            assert!((&cut.history, &cut.warnings) == (&world.history, &world.warnings), "night {night}");
            assert!(night == 0 || replayed(&alerts, &victims) > 0.0);
            overhauls += world.warnings.len();
        }
        assert_eq!(overhauls, 1);
    }
}

proptest! {
    #[test]
    fn an_alert_only_demotes(risks in prop::array::uniform11(0f32..0.14), missing in prop::sample::select(&[0, 0, 4, 6][..]), bytes: [u8; 4]) {
        let (rule, missing) = (PanelRule::new(MemberSet::all(5), 0.12), MemberSet::from_bits(missing));
        let alerts = Alerts::from_bytes(&bytes);
        let mut due = rule.judge(missing, Alerts::default(), &risks);
        if let Some(due) = &mut due && matches!(due.standing, Standing::Certified(_)) && !alerts.is_empty() {
            due.standing = Standing::Flagged { could_flip: MemberSet::EMPTY };
        }
        prop_assert_eq!(rule.judge(missing, alerts, &risks), due);
    }
}

#[test]
fn tables_that_lack_riskier_updates_excuse_no_leap() {
    for mut world in World::published() {
        let (mut watch, victims, tables) = (world.watch(), victims(10), world.opinions.clone());
        for member in [0, 1, 3, 4].map(MemberId) {
            world.set(member, &victims, |row| tables[member.index()][row] + 4.0);
            world.send(&mut watch, member, &victims, true);
        }
        world.opinions = tables;
        world.set(LIAR, &victims, |_| GOOD);
        world.take_in(&watch);
        assert_eq!(replayed(&world.publish(), &victims), 1.0);
    }
}

#[test]
fn a_leap_between_two_updates_is_alerted_in_thirty_versions() {
    let mut world = World::published().next().unwrap();
    let safe = Vec::from_iter(
        (0..ROWS).filter(|&row| (-1.5..-1.0).contains(&world.opinions[LIAR.index()][row])).take(5),
    );
    let (mut watch, table) = (world.watch(), world.opinions.clone());
    world.set(LIAR, &safe, |_| 2.5);
    world.send(&mut watch, LIAR, &safe, true);
    world.opinions = table;
    for version in 1..=33 {
        let earlier = (version > 1).then(|| {
            world.take_in(&watch);
            std::mem::replace(&mut watch, world.watch())
        });
        match earlier {
            Some(earlier) => world.switch(&earlier, &mut watch, &safe),
            None => world.send(&mut watch, LIAR, &safe, true),
        }
        assert_eq!(replayed(&watched(&watch), &safe), f64::from(version <= 30), "version {version}");
    }
}

#[test]
fn a_cleared_alert_on_an_update_stays_cleared_while_the_file_lags_and_once_it_has_caught_up() {
    for mut world in World::published() {
        let (mut watch, victims, table) = (world.watch(), victims(6), world.opinions.clone());
        for version in 0..5 {
            world.set(LIAR, &victims, |_| GOOD);
            world.send(&mut watch, LIAR, &victims, true);
            assert_eq!(replayed(&watched(&watch), &victims), f64::from(version == 0), "version {version}");
            world.take_in(&watch);
            clear(&mut world.history, |_| version == 0);
            if version < 3 {
                world.opinions = table.clone();
            }
            watch = world.watch();
        }
        world.set(LIAR, &victims, |_| STRONGEST);
        world.send(&mut watch, LIAR, &victims, true);
        assert_eq!(replayed(&watched(&watch), &victims), 1.0);
    }
}

/// The next version's history is from after the clearing, and never hears of the second leap.
#[test]
fn a_new_alert_on_a_customer_who_was_once_cleared_outlasts_a_switch() {
    let mut world = World::published().next().unwrap();
    let safe = Vec::from_iter(
        (0..ROWS).filter(|&row| (-1.5..-1.0).contains(&world.opinions[LIAR.index()][row])).take(5),
    );
    let leap = |world: &mut World, watch: &mut Served| {
        let table = world.opinions.clone();
        world.set(LIAR, &safe, |_| 2.5);
        world.send(watch, LIAR, &safe, true);
        world.opinions = table;
        world.send(watch, LIAR, &safe, true);
        assert_eq!(replayed(&watched(watch), &safe), 1.0);
    };
    let mut first = world.watch();
    leap(&mut world, &mut first);
    world.take_in(&first);
    clear(&mut world.history, |_| true);
    let mut active = world.watch();
    let mut rolled_back = world.roll_back(&first);
    world.switch(&first, &mut active, &safe);
    assert_eq!(replayed(&watched(&active), &safe), 0.0);
    let mut waiting = world.clone().watch();

    leap(&mut world, &mut active);
    for next in [&mut waiting, &mut rolled_back] {
        world.switch(&active, next, &safe);
        assert_eq!(replayed(&watched(next), &safe), 1.0, "the switch has ended the new alert");
    }

    world.take_in(&active);
    clear(&mut world.history, |_| true);
    let mut cleared = world.watch();
    world.switch(&active, &mut cleared, &safe);
    assert_eq!(replayed(&watched(&cleared), &safe), 0.0, "the switch has undone the second clearing");
}

/// The liar's view of an added customer falls at a switch, by a little more than its threshold or by far more.
#[test]
fn other_towers_excuse_an_added_customers_small_fall_but_no_leap_and_end_no_alert() {
    let mut world = World::published().next().unwrap();
    let mut is_alerted = |before: &[f32], after: f32, has_other_towers: bool| {
        let mut active = world.watch();
        world.towers += u16::from(has_other_towers);
        let (mut next, mut sender) = (world.watch(), world.clone());
        sender.opinions.iter_mut().for_each(|opinions| opinions.push(0.0));
        [&mut active, &mut next].into_iter().for_each(Served::add_row);
        sender.send_each(&mut active, &[ROWS], before);
        sender.set(LIAR, &[ROWS], |_| after);
        sender.switch(&active, &mut next, &[ROWS]);
        next.alerts(Row(ROWS as u32)).replay.contains(LIAR)
    };
    assert!(is_alerted(&[1.0], 0.1, false));
    assert!(!is_alerted(&[1.0], 0.1, true));
    assert!(is_alerted(&[1.0], -0.5, true));
    assert!(is_alerted(&[1.0, 0.1], 0.1, true));
}

/// The history never hears of these updates, as if they had come after the candidate was examined.
#[test]
fn small_steps_between_updates_add_up_across_a_switch() {
    let mut world = World::published().next().unwrap();
    let safe = Vec::from_iter(
        (0..ROWS).filter(|&row| (-1.5..-1.0).contains(&world.opinions[LIAR.index()][row])).take(5),
    );
    let (mut active, mut next) = (world.watch(), world.watch());
    for opinion in [1.0, 0.7] {
        world.set(LIAR, &safe, |_| opinion);
        world.send(&mut active, LIAR, &safe, true);
    }
    assert_eq!(replayed(&watched(&active), &safe), 0.0);
    world.switch(&active, &mut next, &safe);
    let alerted = [&mut active, &mut next].map(|watch| {
        let steps = (0..30).map(|step| 0.7 - 0.05 * step as f32).filter(|&opinion| {
            world.set(LIAR, &safe, |_| opinion);
            world.send(watch, LIAR, &safe, true);
            replayed(&watched(watch), &safe) == 1.0
        });
        steps.count()
    });
    assert!(alerted[0] > 0 && alerted[1] == alerted[0], "{alerted:?}");
}

#[test]
fn updates_that_a_table_lacks_excuse_no_other_customers_leap() {
    let [without, with] = [0, 300].map(|count| {
        let mut world = World::published().next().unwrap();
        let (mut watch, table) = (world.watch(), world.opinions.clone());
        let is_safe = |&row: &usize| table.iter().all(|opinions| (-1.5..-0.3).contains(&opinions[row]));
        let leapers = Vec::from_iter((0..ROWS).filter(is_safe).take(3));
        let updated = Vec::from_iter(everyone_but(&leapers).into_iter().take(count));
        world.set(LIAR, &updated, |row| table[LIAR.index()][row] + 3.0);
        world.send(&mut watch, LIAR, &updated, true);
        world.opinions = table.clone();
        world.set(LIAR, &leapers, |row| table[LIAR.index()][row] - 1.5);
        world.take_in(&watch);
        replayed(&world.publish(), &leapers)
    });
    assert_eq!([without, with], [1.0; 2]);
}

#[test]
fn nor_do_such_updates_excuse_a_leap_on_a_later_night() {
    let mut world = World::published().next().unwrap();
    let (mut watch, table) = (world.watch(), world.opinions.clone());
    let is_safe = |&row: &usize| table.iter().all(|opinions| (-1.5..-0.3).contains(&opinions[row]));
    let leapers = Vec::from_iter((0..ROWS).filter(is_safe).take(3));
    let updated = Vec::from_iter(everyone_but(&leapers).into_iter().take(300));
    world.set(LIAR, &updated, |row| table[LIAR.index()][row] + 3.0);
    world.send(&mut watch, LIAR, &updated, true);
    world.opinions = table.clone();
    world.take_in(&watch);
    world.publish();

    let stored = History::from_bytes(&world.history.clone().into_bytes(), table.len(), ROWS).unwrap();
    world.history = stored.reordered(&Vec::from_iter((0..ROWS as u32).map(|row| Some(Row(row)))));
    world.set(LIAR, &leapers, |row| table[LIAR.index()][row] - 1.5);
    assert_eq!(replayed(&world.publish(), &leapers), 1.0);
}

#[test]
fn nor_do_updates_to_rows_whose_sealed_fall_the_others_bear_out() {
    let [without, with] = [false, true].map(|is_updated| {
        let mut world = World::published().next().unwrap();
        let (mut watch, table) = (world.watch(), world.opinions.clone());
        let is_safe = |&row: &usize| table.iter().all(|opinions| (-1.5..-0.3).contains(&opinions[row]));
        let leapers = Vec::from_iter((0..ROWS).filter(is_safe).take(3));
        let improved = Vec::from_iter(everyone_but(&leapers).into_iter().take(300));
        if is_updated {
            world.set(LIAR, &improved, |row| table[LIAR.index()][row] + 5.0);
            world.send(&mut watch, LIAR, &improved, true);
            world.opinions = table.clone();
        }
        for member in (0..table.len() as u8).map(MemberId) {
            let fall = if member == LIAR { 1.5 } else { 2.0 };
            world.set(member, &improved, |row| table[member.index()][row] - fall);
        }
        world.set(LIAR, &leapers, |row| table[LIAR.index()][row] - 1.5);
        world.take_in(&watch);
        replayed(&world.publish(), &leapers)
    });
    assert_eq!([without, with], [1.0; 2]);
}

#[test]
fn an_added_customers_peak_is_carried_before_the_row_has_fallen() {
    let mut world = World::published().next().unwrap();
    let (mut active, mut next) = (world.watch(), world.watch());
    world.opinions.iter_mut().for_each(|opinions| opinions.push(0.0));
    [&mut active, &mut next].into_iter().for_each(Served::add_row);
    world.send_each(&mut active, &[ROWS], &[2.5]);
    world.set(LIAR, &[ROWS], |_| GOOD);
    world.switch(&active, &mut next, &[ROWS]);
    assert!(next.alerts(Row(ROWS as u32)).replay.contains(LIAR));
}

/// New towers move so many of the liar's views both ways that its sealed leaps are just short of an overhaul, or beyond it.
#[test]
fn updates_neither_make_an_overhaul_nor_take_the_places_that_it_keeps() {
    for leapers in [30, 60] {
        let [without, with] = [false, true].map(|is_updated| {
            let mut world = World::published().next().unwrap();
            let (mut watch, table, victims) = (world.watch(), world.opinions.clone(), victims(leapers));
            let others = everyone_but(&victims);
            let (updated, untouched) = others.split_at(300);
            if is_updated {
                world.set(LIAR, updated, |_| 3.5);
                world.send(&mut watch, LIAR, updated, true);
                world.opinions = table.clone();
            }
            world.take_in(&watch);
            world.set(LIAR, &untouched[..1000], |row| table[LIAR.index()][row] + 3.0);
            world.set(LIAR, &victims, |_| -2.0);
            let alerts = world.publish_with_new_towers();
            assert!(!is_updated || replayed(&alerts, updated) > 0.0);
            (Vec::from_iter(victims.iter().map(|&row| alerts[row].replay)), world.warnings.len())
        });
        assert_eq!(without.1, usize::from(leapers == 60));
        assert_eq!(without, with);
    }
}

/// Tables, towers and the bank's clearings change at random, and so do the updates, which only one world gets.
#[test]
fn customers_whom_no_update_touches_have_the_alerts_of_a_world_without_updates() {
    let (updated, mut overhauls) = (Vec::from_iter(0..600), 0);
    for seed in 0..4 {
        let mut twin = World::published().next().unwrap();
        twin.terms.lifetime = 4;
        let mut world = twin.clone();
        for night in 0..10 {
            let draw = |what| noise(seed, 200 + night, what);
            let mut watch = world.watch();
            let alerts = twin.publish();
            let differs = |&row: &usize| watch.alerts(Row(row as u32)) != alerts[row];
            assert_eq!((updated.len()..ROWS).find(differs), None, "seed {seed}, night {night}");
            overhauls += twin.warnings.len();
            let stored = History::from_bytes(&world.history.into_bytes(), MEMBERS, ROWS).unwrap();
            world.history = stored.reordered(&Vec::from_iter((0..ROWS as u32).map(|row| Some(Row(row)))));

            for (member, turn) in [(LIAR, 0), (HONEST, 1), (MemberId(0), 2), (LIAR, 3)] {
                world.set(member, &updated, |row| 1.5 * noise(row, 300 + night, turn));
                world.send(&mut watch, member, &updated, true);
            }
            world.take_in(&watch);
            if draw(0) > 0.0 {
                twin.change_grader(0.5);
            }
            twin.pass_a_night();
            twin.terms.new_towers = draw(1) > -0.3;
            (world.opinions, world.terms) = (twin.opinions.clone(), twin.terms);
            for history in [&mut world.history, &mut twin.history] {
                clear(history, |row| draw(2) > 0.5 && row.0 % 2 == 0);
            }
        }
    }
    assert!(overhauls > 0);
}

/// Having no record is risky here, so each member's view of those whom it does not know is well above its average.
#[test]
fn members_with_no_record_dispute_nobodys_favourites() {
    let charter =
        charter::Charter { top_layer: charter::TopLayer::Anchored, ..charter_of(8, Disclosure::Scores) };
    let layout = Layout::of(&charter);
    let holds = |member: MemberId, row| {
        member == charter.bank() || noise(row, member.index(), 1) - 0.5 * risk(row) > 0.5
    };
    let seal = |member: MemberId| {
        let opinion =
            |row| if holds(member, row) { 0.3 * (risk(row) + noise(row, member.index(), 0)) } else { 1.0 };
        Vec::from_iter(
            (0..ROWS).flat_map(|row| vec![(35.0 * opinion(row)) as i8 as u8; layout.embedding_bytes(member)]),
        )
    };
    let seals: Vec<_> = layout.members().iter().map(seal).collect();
    let heads = fit(&layout, &seals);
    let alerted = |holds: &dyn Fn(MemberId, usize) -> bool| {
        let records = |member| Vec::from_iter((0..ROWS).map(|row| holds(member, row)));
        let examine = |(member, seal): (_, &Vec<u8>)| {
            let records = records(member);
            heads.examine(member, seal, Records::from_fn(ROWS, |row| records[row]), 1)
        };
        let examined: Vec<_> = layout.members().iter().zip(&seals).map(examine).collect();
        raise(&examined, TERMS, &mut History::empty(8, ROWS))
            .alerts
            .iter()
            .filter(|it| !it.is_empty())
            .count()
    };
    let (found, if_all_had_records) = (alerted(&holds), alerted(&|_, _| true));
    assert!(found < ROWS / 200 && if_all_had_records > ROWS / 10, "{found} and {if_all_had_records}");
}

/// The victims' sealed `replay` is in the third of its five versions.
fn with_an_old_alert(victims: &[usize]) -> (World<'static>, Served) {
    let mut world = World::published().next().unwrap();
    world.terms.lifetime = 5;
    world.set(LIAR, victims, |_| 2.5);
    world.publish();
    world.set(LIAR, victims, |_| GOOD);
    world.publish();
    world.publish();
    let watch = world.watch();
    (world, watch)
}

impl World<'_> {
    fn send_each(&mut self, watch: &mut Served, rows: &[usize], opinions: &[f32]) {
        for &opinion in opinions {
            self.set(LIAR, rows, |_| opinion);
            self.send(watch, LIAR, rows, true);
        }
    }

    fn more_versions_with_a_replay(&mut self, watch: &Served, rows: &[usize]) -> usize {
        self.take_in(watch);
        (0..6).filter(|_| replayed(&self.publish(), rows) == 1.0).count()
    }
}

/// A34. The member takes its leap back wholly, by half, or not at all, and then sends the good row again.
#[test]
fn a_leap_that_is_made_again_between_versions_starts_its_count_again() {
    let versions = [2.5, 0.6, GOOD].map(|between| {
        let victims = victims(5);
        let (mut world, mut watch) = with_an_old_alert(&victims);
        world.send_each(&mut watch, &victims, &[between, GOOD]);
        world.more_versions_with_a_replay(&watch, &victims)
    });
    assert_eq!(versions, [4, 4, 2], "the new leap has the old one's age");
}

#[test]
fn so_does_one_that_is_made_again_after_the_candidate_was_examined() {
    let victims = victims(5);
    let (mut world, mut active) = with_an_old_alert(&victims);
    let mut next = world.watch();
    world.send_each(&mut active, &victims, &[2.5, GOOD]);
    world.switch(&active, &mut next, &victims);
    let versions = world.more_versions_with_a_replay(&next, &victims);
    assert!(versions >= 3, "no history hears of the new leap");
}

/// A35. So many safe customers get the forged view too that the seal's test finds it unremarkable.
#[test]
fn an_anomaly_on_an_update_outlasts_a_table_with_the_same_rows() {
    let mut world = World::published().next().unwrap();
    world.terms.lifetime = 3;
    let (mut watch, table) = (world.watch(), world.opinions.clone());
    let all_find = |range: std::ops::Range<f32>, count| {
        Vec::from_iter((0..ROWS).filter(|&row| table.iter().all(|it| range.contains(&it[row]))).take(count))
    };
    let (forged, safe) = (all_find(1.0..9.0, 5), all_find(-9.0..0.0, 400));
    let anomalies = |alerts: &[Alerts]| share(alerts, &forged, |it| it.anomaly.contains(LIAR));
    world.send_each(&mut watch, &[&forged[..], &safe].concat(), &[STRONGEST]);
    assert_eq!(anomalies(&watched(&watch)), 1.0);
    world.take_in(&watch);
    let mut watch = world.watch();
    assert_eq!(anomalies(&watched(&watch)), 1.0, "the seal has ended it");

    world.send(&mut watch, LIAR, &forged, true);
    let stored = History::from_bytes(&world.history.into_bytes(), MEMBERS, ROWS).unwrap();
    world.history = stored.reordered(&Vec::from_iter((0..ROWS as u32).map(|row| Some(Row(row)))));
    world.take_in(&watch);
    let [mut cleared, mut taken_back, mut borne_out] = [(); 3].map(|()| world.clone());
    clear(&mut cleared.history, |_| true);
    taken_back.set(LIAR, &forged, |_| GOOD);
    [0, 1, 3, 4].into_iter().for_each(|member| borne_out.set(MemberId(member), &forged, |_| 0.0));
    assert_eq!([cleared, taken_back, borne_out].map(|mut it| anomalies(&it.publish())), [0.0; 3]);
    // The version that was updated was the first of its three.
    assert_eq!([(); 4].map(|()| anomalies(&world.publish())), [1.0, 0.0, 0.0, 0.0]);
}

/// A34. The history has heard of the first new leap, which must not start the count yet again at the switch.
#[test]
fn a_switch_starts_the_count_again_only_for_a_leap_that_the_history_has_not_heard_of() {
    let victims = victims(5);
    let (mut world, mut active) = with_an_old_alert(&victims);
    world.send_each(&mut active, &victims, &[2.5, GOOD]);
    world.take_in(&active);
    let switch = |world: &World, active: &Served, clears: bool| {
        let mut world = world.clone();
        clear(&mut world.history, |_| clears);
        world.history = History::from_bytes(&world.history.into_bytes(), MEMBERS, ROWS).unwrap();
        let mut next = world.watch();
        world.switch(active, &mut next, &victims);
        world.more_versions_with_a_replay(&next, &victims)
    };
    assert_eq!([false, true].map(|clears| switch(&world, &active, clears)), [3, 0]);
    world.send_each(&mut active, &victims, &[2.5, GOOD]);
    assert_eq!([false, true].map(|clears| switch(&world, &active, clears)), [4, 4]);
}

/// So many safe customers fall together that the seal's test excuses them.
#[test]
fn a_row_that_is_sent_as_it_was_sealed_keeps_its_excuse_and_one_that_moves_does_not() {
    let mut world = World::published().next().unwrap();
    let is_safe = |&row: &usize| world.opinions.iter().all(|it| it[row] < 0.0);
    let crowd = Vec::from_iter((0..ROWS).filter(is_safe).take(300));
    world.set(LIAR, &crowd, |_| 0.0);
    world.publish();
    world.set(LIAR, &crowd, |_| -2.2);
    let shares = [&[][..], &[-2.2], &[-2.8], &[0.0, -2.2]].map(|opinions| {
        let mut world = world.clone();
        let mut watch = world.watch();
        world.send_each(&mut watch, &crowd, opinions);
        replayed(&watched(&watch), &crowd)
    });
    assert_eq!(shares, [0.0, 0.0, 1.0, 1.0]);
}

/// A35. The next table lacks the forged rows, and has so many as safe that their rank is unremarkable.
#[test]
fn an_anomaly_on_an_update_outlasts_a_table_that_lacks_it_until_it_is_cleared() {
    let mut world = World::published().next().unwrap();
    let (mut active, table) = (world.watch(), world.opinions.clone());
    let all_find = |range: std::ops::Range<f32>, count| {
        Vec::from_iter((0..ROWS).filter(|&row| table.iter().all(|it| range.contains(&it[row]))).take(count))
    };
    let (forged, safe) = (all_find(1.0..9.0, 5), all_find(-9.0..0.0, 400));
    let anomalies = |watch: &Served| share(&watched(watch), &forged, |it| it.anomaly.contains(LIAR));
    world.clone().send_each(&mut active, &forged, &[-2.4]);
    assert_eq!(anomalies(&active), 1.0);
    world.set(LIAR, &safe, |_| STRONGEST);
    let shares = [(false, false), (true, false), (true, true)].map(|(is_heard_of, is_cleared)| {
        let mut world = world.clone();
        if is_heard_of {
            world.take_in(&active);
        }
        clear(&mut world.history, |_| is_cleared);
        let mut next = world.watch();
        world.set(LIAR, &forged, |_| -2.4);
        world.switch(&active, &mut next, &forged);
        let share = anomalies(&next);
        world.send_each(&mut next, &forged, &[1.0]);
        assert_eq!(anomalies(&next), 0.0, "the member cannot take it back");
        share
    });
    assert_eq!(shares, [1.0, 1.0, 0.0]);
}

/// The liar updates some risky customers with a `first` tower that contradicts the `rest`, and its next table has a third of
/// all rows so. Returns the share of those customers who then have an `anomaly`.
fn anomalies_once_odd_rows_are_the_norm(first: i8, rest: i8) -> f64 {
    let mut world = World::published().next().unwrap();
    let (mut watch, mut embeddings) = (world.watch(), world.embeddings());
    let forged =
        Vec::from_iter((0..ROWS).filter(|&row| world.opinions.iter().all(|it| it[row] > 1.0)).take(5));
    let width = world.heads.layout().embedding_bytes(LIAR);
    let odd = Vec::from_iter((0..width).map(|at| if at == 0 { first } else { rest } as u8));
    forged.iter().for_each(|&row| watch.receive(LIAR, &[row], &odd, [true; 2]));
    let anomalies = |alerts: &[Alerts]| share(alerts, &forged, |it| it.anomaly.contains(LIAR));
    assert_eq!(anomalies(&watched(&watch)), 1.0);
    world.take_in(&watch);
    for row in (0..ROWS).step_by(3).chain(forged.iter().copied()) {
        embeddings[LIAR.index()][row * width..][..width].copy_from_slice(&odd);
    }
    anomalies(&world.publish_sealed(&embeddings))
}

/// A35.
#[test]
fn an_anomaly_for_towers_that_contradict_each_other_stays_while_the_others_dispute_the_view() {
    assert_eq!(anomalies_once_odd_rows_are_the_norm(127, -75), 1.0);
}

#[test]
fn an_anomaly_for_contradicting_towers_outlasts_a_new_norm_although_its_view_is_not_safe() {
    assert_eq!(anomalies_once_odd_rows_are_the_norm(-127, 75), 1.0, "the seal has judged it anew");
}

/// A35. The row is corrected by an update, or in the table.
#[test]
fn an_anomaly_for_contradicting_towers_ends_with_a_row_that_passes_the_boundary_that_it_broke() {
    let mut world = World::published().next().unwrap();
    let (mut watch, forged) = (world.watch(), victims(2));
    let width = world.heads.layout().embedding_bytes(LIAR);
    let odd = Vec::from_iter((0..width).map(|at| if at == 0 { -127i8 } else { 75 } as u8));
    forged.iter().for_each(|&row| watch.receive(LIAR, &[row], &odd, [true; 2]));
    let anomalies =
        |alerts: &[Alerts]| Vec::from_iter(forged.iter().map(|&row| alerts[row].anomaly.contains(LIAR)));
    assert_eq!(anomalies(&watched(&watch)), [true, true]);
    world.send(&mut watch, LIAR, &forged[..1], true);
    assert_eq!(anomalies(&watched(&watch)), [false, true]);
    world.take_in(&watch);
    let mut next = world.watch();
    world.switch(&watch, &mut next, &[]);
    assert_eq!(anomalies(&watched(&next)), [false, false]);
}

/// J3. Some customers turned risky on an earlier night, and the new towers then find others safer.
#[test]
fn rises_from_an_earlier_table_make_no_overhaul_of_new_towers() {
    for mut world in World::published() {
        let victims = victims(100);
        world.set(LIAR, &everyone_but(&victims)[..700], |_| 3.0);
        world.publish();
        world.set(LIAR, &victims, |_| STRONGEST);
        assert_eq!(replayed(&world.publish_with_new_towers(), &victims), 1.0);
        assert_eq!(world.warnings, []);
    }
}

#[test]
fn a_voided_table_leaves_no_peak_and_any_other_still_does() {
    let mut world = World::published().next().unwrap();
    let (table, victims) = (world.opinions.clone(), victims(20));
    let carried = |world: &World| {
        let mut carried = Carried::new(MEMBERS, 0, (0..ROWS).map(customer).collect(), 0..=u64::MAX);
        carried.history = world.history.clone();
        carried
    };
    let before = carried(&world);
    world.set(LIAR, &everyone_but(&[]), |row| 2.5 + 0.5 * noise(row, 97, 0));
    world.publish();
    world.opinions = table;
    world.set(LIAR, &victims, |_| STRONGEST);
    assert!(replayed(&world.publish(), &everyone_but(&victims)) > 0.2);
    let mut after = carried(&world);
    after.void(LIAR, &before);
    world.history = after.history;
    let alerts = world.publish();
    assert_few(&alerts, &everyone_but(&victims));
    assert_eq!(replayed(&alerts, &victims), 1.0);
}
