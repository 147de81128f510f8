//! The alerts, on made-up embeddings. Every member sees one hidden risk, through noise of its own.

use std::sync::LazyLock;

use charter::{Learning, MemberId, MemberSet};
use model::{
    Heads, Layout,
    alerts::{Alerts, Examined, Records, raise},
    verdict::{Rule, Standing},
};
use proptest::prelude::*;

const WIDTH: usize = 28;
const LIAR: MemberId = MemberId(2);
/// The safest-looking customer that there could be.
const DONOR: [f32; 4] = [-1.9, 0.3, -0.2, 0.5];

/// Uniform in -1..1, and a fixed function of its arguments.
fn noise(a: usize, b: usize, c: usize) -> f32 {
    let hash = blake3::hash(&[a, b, c].map(usize::to_le_bytes).concat());
    f32::from(i16::from_le_bytes([hash.as_bytes()[0], hash.as_bytes()[1]])) / 32768.0
}

fn risk(row: usize) -> f32 {
    noise(row, 99, 0)
}

/// The first is the member's view of the risk.
fn columns(member: usize, row: usize) -> [f32; 4] {
    std::array::from_fn(|at| noise(row, member, at) + if at == 0 { risk(row) } else { 0.0 })
}

static WEIGHTS: LazyLock<[[f32; 4]; WIDTH]> =
    LazyLock::new(|| std::array::from_fn(|at| std::array::from_fn(|column| noise(at, column, 7))));

fn embed(columns: [f32; 4]) -> [u8; WIDTH] {
    std::array::from_fn(|at| {
        let others: f32 = (1..4).map(|column| WEIGHTS[at][column] * columns[column]).sum();
        (30.0 * columns[0] + 15.0 * others).round() as i8 as u8
    })
}

static HEADS: LazyLock<Heads> = LazyLock::new(|| {
    let everyone = MemberSet::all(5);
    let layout = Layout::new([everyone.panels(), vec![everyone]].concat(), &Learning::default());
    let labels: Vec<_> = (0..4000).map(|row| risk(row) > 0.5).collect();
    let world = World::new(labels.len(), columns);
    let embeddings: Vec<_> = world.embeddings.iter().map(|rows| rows.as_flattened()).collect();
    Heads::seeded(&layout, 0).refit(&embeddings, &labels, 0)
});

struct World {
    embeddings: Vec<Vec<[u8; WIDTH]>>,
}

impl World {
    fn new(rows: usize, columns: impl Fn(usize, usize) -> [f32; 4]) -> Self {
        let sealed = |member| (0..rows).map(|row| embed(columns(member, row))).collect();
        Self { embeddings: (0..5).map(sealed).collect() }
    }

    fn alerts(&self) -> Vec<Alerts> {
        let examine = |(member, rows): (u8, &Vec<[u8; WIDTH]>)| {
            let records = Records::from_fn(rows.len(), |row| rows[row] != embed([-1.5; 4]));
            Examined::new(&HEADS, MemberId(member), rows.as_flattened(), records, 1)
        };
        raise(&(0..).zip(&self.embeddings).map(examine).collect::<Vec<_>>())
    }

    /// Forges the embeddings of some risky customers, and returns their alerts.
    fn forge(&mut self, victims: usize, forgery: impl Fn(usize) -> [u8; WIDTH]) -> Vec<Alerts> {
        let victims: Vec<_> = (0..).filter(|&row| risk(row) > 0.5).take(victims).collect();
        victims.iter().for_each(|&row| self.embeddings[LIAR.index()][row] = forgery(row));
        let alerts = self.alerts();
        victims.iter().map(|&row| alerts[row]).collect()
    }
}

fn share(alerts: &[Alerts], counts: impl Fn(&Alerts) -> bool) -> f64 {
    alerts.iter().filter(|alerts| counts(alerts)).count() as f64 / alerts.len() as f64
}

fn noisy_donor(row: usize, levels: f32) -> [u8; WIDTH] {
    let donor = embed(DONOR);
    std::array::from_fn(|at| donor[at].wrapping_add_signed((levels * noise(row, at, 8)).round() as i8))
}

#[test]
fn honest_members_raise_few_alerts_however_alike_their_customers() {
    type Columns = fn(usize, usize) -> [f32; 4];
    let worlds: [(&str, Columns); 5] = [
        ("continuous", columns),
        ("discrete", |member, row| columns(member, row).map(f32::round)),
        ("constant", |_, _| [0.0; 4]),
        ("unknown", |member, row| if noise(row, member, 9) > 0.7 { [-1.5; 4] } else { columns(member, row) }),
        ("dormant", |member, row| if member == 1 && risk(row) < -0.8 { DONOR } else { columns(member, row) }),
    ];
    for (name, columns) in worlds {
        for rows in [1, 2, 50, 1000, 20_000] {
            let alerted = share(&World::new(rows, columns).alerts(), |alerts| {
                !(alerts.replay.is_empty() && alerts.anomaly.is_empty())
            });
            assert!(alerted <= 0.005, "{alerted} of {rows} {name} customers");
        }
    }
}

#[test]
fn copies_of_a_strong_donor_are_replays() {
    for victims in [4, 100, 3000] {
        let alerts = World::new(20_000, columns).forge(victims, |_| embed(DONOR));
        assert_eq!(share(&alerts, |alerts| alerts.replay == MemberSet::only(LIAR)), 1.0, "{victims} victims");
    }
    let alerts = World::new(20_000, columns).forge(2000, |row| noisy_donor(row, 1.0));
    assert!(share(&alerts, |alerts| alerts.replay.contains(LIAR)) > 0.8);
}

#[test]
fn what_is_implausible_alone_or_beside_the_others_is_an_anomaly() {
    let noisy = World::new(20_000, columns).forge(200, |row| noisy_donor(row, 12.0));
    assert_eq!(share(&noisy, |alerts| alerts.anomaly.contains(LIAR)), 1.0);
    let discordant = World::new(20_000, columns).forge(3, |row| embed([-1.9, noise(row, 0, 9), 0.0, 0.0]));
    assert_eq!(share(&discordant, |alerts| alerts.anomaly.contains(LIAR)), 1.0);
}

#[test]
fn a_member_whose_favourites_look_risky_to_the_others_raises_anomalies() {
    let plausible =
        |row| embed([-2.2 + 0.2 * noise(row, 0, 9), noise(row, 1, 9), noise(row, 2, 9), noise(row, 3, 9)]);
    let alerts = World::new(20_000, columns).forge(2000, plausible);
    assert!(share(&alerts, |alerts| alerts.anomaly.contains(LIAR)) > 0.9);
}

#[test]
fn a_liar_cannot_pile_alerts_on_an_honest_member() {
    let dormant = |row| risk(row) < -0.8;
    let framed = World::new(20_000, |member, row| match member {
        1 if dormant(row) => DONOR,
        2 if dormant(row) => [3.0, noise(row, 0, 9), 0.0, 0.0],
        _ => columns(member, row),
    });
    let honest = |members: MemberSet| !members.without(LIAR).is_empty();
    assert!(share(&framed.alerts(), |alerts| honest(alerts.replay) || honest(alerts.anomaly)) <= 0.005);
}

#[test]
fn the_threads_do_not_change_the_alerts() {
    let world =
        World::new(80_000, |member, row| if row % 50 == member { DONOR } else { columns(member, row) });
    LazyLock::force(&HEADS);
    let with = |threads| {
        rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| world.alerts())
    };
    assert_eq!(with(1), with(5));
}

proptest! {
    #[test]
    fn an_alert_only_demotes(risks in prop::array::uniform11(0f32..0.14), missing in prop::sample::select(&[0, 0, 4, 6][..]), bytes: [u8; Alerts::BYTES]) {
        let (rule, missing) = (Rule::new(MemberSet::all(5), 0.12), MemberSet::from_bits(missing));
        let alerts = Alerts::from_bytes(bytes);
        let mut due = rule.judge(missing, Alerts::default(), &risks);
        if let Some(due) = &mut due && matches!(due.standing, Standing::Certified(_)) && !alerts.is_empty() {
            due.standing = Standing::Flagged { could_flip: MemberSet::EMPTY };
        }
        prop_assert_eq!(rule.judge(missing, alerts, &risks), due);
    }
}
