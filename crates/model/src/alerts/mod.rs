//! Alerts: the defence against a member that lied before it sealed.
//!
//! The bank examines every sealed embedding once, as it publishes a version. Each member is first
//! examined alone ([`Examined`]), and the members are then compared with each other and with their
//! [`History`] ([`raise`]). What comes out is a few bytes for each customer, so serving an alert is a
//! look-up. `docs/alerts.md` says what each test catches.
//!
//! | alert | raised when | module |
//! |---|---|---|
//! | `replay` | a member's view of a customer has leapt towards approval, and the others' have not | `leaps` |
//! | `anomaly` | the others find a member's safest customers risky | `favourites` |
//! | `anomaly` | an embedding is far from all the member's others | `spread` |
//! | `no_record` | too few members know the customer; it names those that used to | `records` |
//!
//! `own_head` turns a member's values into its view, and `lifetime` says when an alert ends. Between
//! versions, a [`Watch`] puts each changed row through the same tests.

mod bitmap;
mod favourites;
mod history;
mod leaps;
mod lifetime;
mod own_head;
mod records;
mod spread;
mod watch;

use std::collections::BTreeMap;

use charter::{Charter, MAX_MEMBERS, MemberId, MemberSet, Row};

pub use self::{
    bitmap::Records,
    history::{History, Trace},
    own_head::Steps,
    watch::{Inherited, Switch, Watch},
};
use self::{history::MemberHistory, leaps::Leaps, lifetime::Age, own_head::Scale, spread::Boundary};
pub(crate) use self::{own_head::OwnHead, records::RecordRule};
use crate::Layout;

/// Why one customer's application must be referred, whatever the panels say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Alerts {
    /// The members whose sealed embeddings for this customer look like lies, by the kind of lie.
    pub replay: MemberSet,
    pub anomaly: MemberSet,
    /// Too few members hold a record of the customer, who may be an invented identity.
    pub no_record: bool,
    /// The members that `no_record` names: those that once held a record of the customer, and now deny it.
    pub withdrawn: MemberSet,
    /// Under the anchored layer, the members that hold no record of the customer. It is no alert, but is worked out and
    /// signed with them, since it limits what an answer holds against.
    pub unknown_to: MemberSet,
    /// The application leaves out a field that the charter names. This and the next come from the
    /// request, so they are no part of a bundle.
    pub incomplete: bool,
    /// A field lies outside the range of all the loans that the heads were fitted to.
    pub out_of_range: bool,
}

impl Alerts {
    /// The third byte of a `no_record` that names nobody. It would also mean all of eight members, which says no more.
    const NAMELESS: u8 = u8::MAX;

    /// There are [`Layout::alert_bytes`] of them.
    pub fn to_bytes(self, layout: &Layout) -> impl Iterator<Item = u8> + use<> {
        let is_nameless = self.no_record && self.withdrawn.is_empty();
        let no_record = if is_nameless { Self::NAMELESS } else { self.withdrawn.bits() };
        [self.replay.bits(), self.anomaly.bits(), no_record, self.unknown_to.bits()]
            .into_iter()
            .take(layout.alert_bytes())
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        let [replay, anomaly, no_record, unknown_to] =
            std::array::from_fn(|at| MemberSet::from_bits(bytes.get(at).copied().unwrap_or_default()));
        let withdrawn = if no_record.bits() == Self::NAMELESS { MemberSet::EMPTY } else { no_record };
        Self { replay, anomaly, no_record: !no_record.is_empty(), withdrawn, unknown_to, ..Self::default() }
    }

    /// Every member that an alert names.
    pub fn named(self) -> MemberSet {
        MemberSet::from_bits(self.replay.bits() | self.anomaly.bits() | self.withdrawn.bits())
    }

    pub fn is_empty(self) -> bool {
        self == Self { unknown_to: self.unknown_to, ..Self::default() }
    }
}

/// What is kept of one member's embeddings, so that only one member's need be in memory at once.
#[derive(Clone)]
pub struct Examined {
    views: Vec<Steps>,
    scale: Scale,
    /// The log-odds of default among all customers.
    base_log_odds: f32,
    records: Records,
    record_rule: RecordRule,
    boundary: Boundary,
    outliers: Vec<Row>,
}

impl Examined {
    pub(crate) fn new(
        layout: &Layout,
        own_head: &OwnHead,
        base_log_odds: f32,
        member: MemberId,
        embeddings: &[u8],
        records: Records,
        seed: u64,
    ) -> Self {
        let boundary = Boundary::of(layout, member, embeddings, own_head.rare_distance, seed);
        Self {
            views: own_head.views(layout, member, embeddings),
            scale: own_head.scale,
            base_log_odds,
            records,
            record_rule: layout.record_rule(),
            outliers: boundary.outliers(embeddings).into_iter().map(|row| Row(row as u32)).collect(),
            boundary,
        }
    }

    /// Whether the member holds a record of this customer.
    pub fn holds(&self, row: Row) -> bool {
        self.records.holds(row.0 as usize)
    }
}

/// What the examination needs to know of the charter and the run.
#[derive(Clone, Copy)]
pub struct Terms {
    /// Alerts are raised before any request, so this is the lowest that one may name.
    pub cutoff: f64,
    /// For how many versions a `replay` or an `anomaly` is raised.
    pub lifetime: u16,
    /// Whether the towers have been trained since the served version.
    pub new_towers: bool,
}

impl Terms {
    pub fn new(charter: &Charter, new_towers: bool) -> Self {
        Self { cutoff: charter.lowest_cutoff(), lifetime: charter.policy.alert_versions, new_towers }
    }
}

/// What the examination of a version found.
pub struct Raised {
    /// By row.
    pub alerts: Vec<Alerts>,
    /// What the bank's operator should know of a member, which no single alert shows.
    pub warnings: Vec<(MemberId, Warning)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Warning {
    #[error(
        "it denies holding the records of {customers} customers that it once held, and {referred} of them are \
         referred with `no_record`{}",
        if *.by_update { ". That counts its updates to the version that was served when this run began" } else { "" }
    )]
    Withdrawn { customers: usize, referred: usize, by_update: bool },
    #[error(
        "its new towers see its customers so differently that {excused} leaps towards approval got no `replay` \
         alert. Unless it has changed its grader or its columns, they may hide replays, and you should roll back"
    )]
    Overhaul { excused: usize },
}

/// Raises the alerts, given each member's examination in order. `history` comes in as that of the
/// served version, and goes out as that of the new one.
pub fn raise(members: &[Examined], terms: Terms, history: &mut History) -> Raised {
    let Raised { mut alerts, mut warnings } = records::compare(members, history);
    // Some tests look at all customers together. They are first run as if no member had ever sent an update.
    let mut sealed = Vec::from_iter(history.members.iter().map(MemberHistory::of_seals_alone));
    let sealed_leaps = leaps::find(members, terms, &mut sealed, None);
    let leaps = leaps::find(members, terms, &mut history.members, Some(&sealed_leaps));
    for (index, (past, mut sealed)) in history.members.iter_mut().zip(sealed).enumerate() {
        let (member, Examined { views, outliers, .. }) = (MemberId(index as u8), &members[index]);
        let anomalies = [&favourites::disputed(members, index)[..], outliers].concat();
        count_version(&mut sealed, views, (&sealed_leaps[index], &anomalies), terms);
        for (row, Found { replay, anomaly }) in count_version(past, views, (&leaps[index], &anomalies), terms)
        {
            let alerts = &mut alerts[row.0 as usize];
            let add = |named: MemberSet, is_found| if is_found { named.with(member) } else { named };
            (alerts.replay, alerts.anomaly) = (add(alerts.replay, replay), add(alerts.anomaly, anomaly));
        }
        warnings.extend(leaps[index].warning.map(|warning| (member, warning)));
        past.updated.clear();
        past.keep_beside(sealed);
    }
    Raised { alerts, warnings }
}

/// Ages one member's alerts by a version, and returns those that are raised in it.
fn count_version(
    past: &mut MemberHistory,
    views: &[Steps],
    (leaps, anomalies): (&Leaps, &[Row]),
    terms: Terms,
) -> BTreeMap<Row, Found> {
    let mut found = BTreeMap::<Row, Found>::new();
    leaps.rows.iter().for_each(|&row| found.entry(Row(row as u32)).or_default().replay = true);
    anomalies.iter().for_each(|&row| found.entry(row).or_default().anomaly = true);
    let before = past.ages.clone();
    past.just_ended = std::mem::take(&mut past.cleared);
    let stays = |&(&row, age): &(&Row, &Age)| {
        age.still_accepts(views[row.0 as usize], leaps.threshold) || past.accepted_update(row).is_some()
    };
    past.ages = before.iter().filter(stays).map(|(&row, &age)| (row, age)).collect();
    found.retain(|&row, found| {
        let at = row.0 as usize;
        let mut age = Age::next(before.get(&row).copied(), views[at], found.replay, leaps.threshold);
        let is_raised = !age.has_ended();
        if age.versions as u16 >= terms.lifetime {
            age.end(&mut past.peaks[at]);
            past.just_ended.insert(row);
        }
        past.ages.insert(row, age);
        is_raised
    });
    found
}

/// What the tests have found against one member for one customer.
#[derive(Default)]
struct Found {
    replay: bool,
    anomaly: bool,
}

/// The highest view of a row that a majority of the other members reach. One liar cannot move it outside
/// the range of the honest views.
///
/// A member with no record counts as finding the customer average. Having none may well be risky, but then the members
/// that know few customers would dispute all of another's favourites.
fn others_view(members: &[Examined], member: usize, row: usize) -> Steps {
    let view = |at: usize| if members[at].records.holds(row) { members[at].views[row] } else { 0 };
    ByMember::from_fn(members.len(), view).middle_of_others(member)[0]
}

/// One number for each member, without allocating.
#[derive(Clone, Copy)]
struct ByMember {
    steps: [Steps; MAX_MEMBERS],
    members: usize,
}

impl ByMember {
    fn from_fn(members: usize, of: impl Fn(usize) -> Steps) -> Self {
        Self { steps: std::array::from_fn(|at| if at < members { of(at) } else { Steps::MAX }), members }
    }

    /// The lower and the upper median of the other members' numbers.
    fn middle_of_others(mut self, member: usize) -> [Steps; 2] {
        self.steps[member] = Steps::MAX;
        self.steps.sort_unstable();
        let others = self.members - 1;
        [self.steps[(others - 1) / 2], self.steps[others / 2]]
    }
}
