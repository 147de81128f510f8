//! Alerts: the defence against a member that lied before it sealed.
//!
//! The bank examines every sealed embedding once, as it publishes a version. Each member is first
//! examined alone ([`Examined`]), and the members are then compared with each other and with their
//! [`History`]. That goes a shard at a time, once [`Rules`] has had its passes over them all. What comes out is a few bytes for each customer, so serving an alert is a
//! look-up. `docs/alerts.md` says what each test catches.
//!
//! | alert | raised when | module |
//! |---|---|---|
//! | `replay` | a member's view of a customer has leapt towards approval, and the others' have not | `leaps`, `crowds` |
//! | `anomaly` | the others find a member's safest customers risky | `favourites` |
//! | `anomaly` | an embedding is far from all the member's others | `spread` |
//! | `no_record` | too few members know the customer; it names those that used to | `records` |
//!
//! `own_head` turns a member's embeddings into its *view* of a customer. The bank remembers views and alerts as
//! `facts`, which belong to no version, and `judge` is the one rule that makes them. A run folds them into a
//! *checkpoint* (`history`, `carry`). Between runs a [`Watch`] judges each changed row, and the `journal` holds the new
//! facts. A [`Preview`] is a watch over a sample of a candidate, for its report.

mod bitmap;
mod carry;
mod crowds;
mod facts;
mod favourites;
mod former;
mod history;
mod journal;
mod judge;
mod leaps;
mod own_head;
mod preview;
mod records;
mod row_set;
mod rules;
mod sharded_map;
mod spread;
mod watch;

use charter::{Charter, MAX_MEMBERS, MemberId, MemberSet, Row};
use serde::{Deserialize, Serialize};

pub(crate) use self::own_head::OwnHead;
use self::own_head::Scale;
pub use self::records::RecordRule;
pub use self::{
    bitmap::Records,
    carry::{Absent, Carried, absent_to_bytes},
    facts::{Customer, Event, Fact, Kind, Memory, Reason, Seen, Standing, UNKNOWN_PEAK, UNSEEN},
    history::History,
    journal::{Batch, BatchId, BrokenBoundary, Coverage, Hole, Journal, LogStep, Reading},
    own_head::Steps,
    preview::{Excerpt, Expected, Preview},
    rules::{Rules, Survey, Tally, raise},
    sharded_map::ShardedMap,
    spread::Boundary,
    watch::{Arrival, Change, Customers, Watch, WatchBuilder, WatchPart, Watched},
};
use crate::{Heads, Layout};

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
    /// The application leaves out a field that the charter names. Like `out_of_range`, this comes from the request, so
    /// it is no part of a bundle.
    pub incomplete: bool,
    /// A field lies outside the range of all the loans that the heads were fitted to.
    pub out_of_range: bool,
}

impl Alerts {
    /// The third byte of a `no_record` that names nobody. It would also mean all of eight members, which says no more.
    const NAMELESS: u8 = u8::MAX;

    /// Encodes the alerts in [`Layout::alert_bytes`] bytes.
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

/// What the tests need of one member's embeddings, in one shard or in all.
#[derive(Clone)]
pub struct Examined {
    views: Vec<Steps>,
    scale: Scale,
    /// How much each value rises, on average, as the view rises by one in log-odds.
    slopes: Vec<f32>,
    heads: Heads,
    embeddings: Vec<u8>,
    records: Records,
    record_rule: RecordRule,
    boundary: Boundary,
    outliers: Vec<Row>,
    /// The numbered boundaries that standing alerts have broken.
    broken: Vec<(u16, Boundary)>,
}

impl Examined {
    pub(crate) fn new(
        heads: &Heads,
        member: MemberId,
        embeddings: &[u8],
        records: Records,
        boundary: Boundary,
    ) -> Self {
        Self {
            views: heads.views(member, embeddings),
            scale: heads.own_head(member).scale,
            slopes: boundary.slopes_along(&heads.own_head(member).weights),
            heads: heads.clone(),
            embeddings: embeddings.into(),
            records,
            record_rule: heads.layout().record_rule(),
            outliers: Vec::new(),
            broken: <_>::default(),
            boundary,
        }
    }

    /// Finds the outlying embeddings. That takes longer than the views, and only [`Rules::raise`] needs it.
    #[must_use]
    pub fn with_outliers(self) -> Self {
        let outliers =
            self.boundary.outliers(&self.embeddings).into_iter().map(|row| Row(row as u32)).collect();
        Self { outliers, ..self }
    }

    /// Lets a sealed row end an `anomaly` that broke one of these boundaries. Only [`Rules::raise`] needs them.
    #[must_use]
    pub fn held_to(self, broken: Vec<(u16, Boundary)>) -> Self {
        Self { broken, ..self }
    }

    pub fn boundary(&self) -> &Boundary {
        &self.boundary
    }

    fn embedding(&self, row: usize) -> &[u8] {
        let width = self.embeddings.len() / self.views.len();
        &self.embeddings[row * width..][..width]
    }

    fn passes(&self, row: Row, number: u16) -> bool {
        let embedding = self.embedding(row.0 as usize);
        self.broken.iter().any(|(of, boundary)| *of == number && boundary.outliers(embedding).is_empty())
    }
}

/// What the examination needs to know of the charter and the run.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Terms {
    /// Alerts are raised before any request, so this is [`crate::Heads::strictest_cutoff`].
    pub cutoff: f64,
    /// For how many versions a `replay` or an `anomaly` is raised.
    pub lifetime: u16,
    /// Whether the towers have been trained since the served version.
    pub new_towers: bool,
}

impl Terms {
    pub fn new(charter: &Charter, heads: &Heads, new_towers: bool) -> Self {
        Self { cutoff: heads.strictest_cutoff(charter), lifetime: charter.policy.alert_versions, new_towers }
    }
}

/// What the examination of a version found.
pub struct Raised {
    /// The alerts of each row.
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

/// How many rows have each value. Those of several shards add up to the roster's.
#[derive(Clone, Default, Serialize, Deserialize)]
struct Counts<K: Ord>(std::collections::BTreeMap<K, usize>);

impl<K: Ord + Copy + Send> Counts<K> {
    fn of(mut values: Vec<K>) -> Self {
        rayon::slice::ParallelSliceMut::par_sort_unstable(&mut values[..]);
        Self(values.chunk_by(|a, b| a == b).map(|same| (same[0], same.len())).collect())
    }

    fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(value, count)| *self.0.entry(value).or_default() += count);
    }

    /// In rising order.
    fn iter(&self) -> impl DoubleEndedIterator<Item = (K, usize)> {
        self.0.iter().map(|(&value, &count)| (value, count))
    }

    fn rows(&self) -> usize {
        self.0.values().sum()
    }

    /// The value that so many rows come before, in rising order.
    fn nth(&self, mut before: usize) -> Option<K> {
        self.iter()
            .find(|&(_, count)| before.checked_sub(count).map(|left| before = left).is_none())
            .map(|it| it.0)
    }
}

impl Counts<Steps> {
    /// Counts views without sorting them, since there are only 65,536 possible ones.
    fn of_views(views: &[Steps]) -> Self {
        let mut counts = vec![0; 1 << Steps::BITS];
        views.iter().for_each(|&view| counts[usize::from(view as u16)] += 1);
        Self(
            counts
                .into_iter()
                .enumerate()
                .filter(|it| it.1 > 0)
                .map(|(view, count)| (view as Steps, count))
                .collect(),
        )
    }
}

fn others_view(members: &[Examined], member: usize, row: usize) -> Steps {
    let view = |at: usize| members[at].records.holds(row).then_some(members[at].views[row]);
    ByMember::of_views(members.len(), view).others_view(member)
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

    /// Each member's view, where one with no record counts as finding the customer average. Having no record may well
    /// be risky, but then the members that know few customers would dispute all of another's favourites.
    fn of_views(members: usize, view: impl Fn(usize) -> Option<Steps>) -> Self {
        Self::from_fn(members, |at| view(at).unwrap_or(0))
    }

    /// The highest view that a majority of the other members reach. One liar cannot move it outside
    /// the range of the honest views.
    fn others_view(self, member: usize) -> Steps {
        self.middle_of_others(member)[0]
    }

    /// The lower and the upper median of the other members' numbers.
    fn middle_of_others(mut self, member: usize) -> [Steps; 2] {
        self.steps[member] = Steps::MAX;
        // An insertion sort with no branch, in one register.
        let insert = |sorted: [Steps; MAX_MEMBERS], &new: &Steps| {
            let before = |at: usize| if at == 0 { Steps::MIN } else { sorted[at - 1] };
            std::array::from_fn(|at| sorted[at].min(new).max(before(at)))
        };
        let sorted = self.steps[..self.members].iter().fold([Steps::MAX; MAX_MEMBERS], insert);
        let others = self.members - 1;
        [sorted[(others - 1) / 2], sorted[others / 2]]
    }
}
