//! Alerts: the defence against a member that lied before it sealed.
//!
//! The bank examines every sealed embedding once, as it publishes a version. Each member is first
//! examined alone ([`Examined`]), and the members are then compared ([`raise`]). What comes out is
//! three bytes for each customer, so serving an alert is a look-up.

mod crowds;
mod favourites;
mod records;
mod replay;
mod spread;
mod view;

use std::ops::Range;

use charter::{MemberId, MemberSet, Row};
use rayon::prelude::*;

pub use self::records::Records;
use self::{
    crowds::Crowd,
    favourites::Favourites,
    replay::replayed,
    spread::Spread,
    view::{Comparison, View},
};
use crate::{Heads, dice::Dice, verdict::Standing};

/// The share of honest customers that may get an alert. Each member's three tests get equal parts.
const BUDGET: f64 = 0.005;
const SAMPLE_ROWS: usize = 1 << 16;
/// A squared distance from the member's mean, for each value, that is an anomaly in any number of
/// rows. The average row's is below 1.
const FAR: f32 = 9.0;
/// An embedding is worth forging if its member's view of it is this many standard deviations safer
/// than usual.
const STRONG: f32 = 0.8;
/// By how many standard errors another member's view of some rows must be out, to count.
const SIGNIFICANT: f32 = 2.5;

/// Why one customer's application must be referred, whatever the panels say.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Alerts {
    /// The members whose sealed embeddings for this customer look like lies, by the kind of lie.
    pub replay: MemberSet,
    pub anomaly: MemberSet,
    /// No majority of the members holds a record of the customer, who may be an invented identity.
    pub no_record: bool,
}

impl Alerts {
    pub const BYTES: usize = 3;

    /// Where a row's alerts lie among a whole roster's, end to end.
    pub fn place(row: Row) -> Range<usize> {
        row.0 as usize * Self::BYTES..(row.0 as usize + 1) * Self::BYTES
    }

    pub fn to_bytes(self) -> [u8; Self::BYTES] {
        [self.replay.bits(), self.anomaly.bits(), self.no_record.into()]
    }

    pub fn from_bytes(bytes: [u8; Self::BYTES]) -> Self {
        let [replay, anomaly, no_record] = bytes.map(MemberSet::from_bits);
        Self { replay, anomaly, no_record: !no_record.is_empty() }
    }

    pub fn is_empty(self) -> bool {
        self == Self::default()
    }

    /// All that an alert can do. It is given no risk, prediction or contribution to change: if it
    /// could drop one, a liar that framed an honest member would control two.
    pub(crate) fn demote(self, standing: Standing) -> Standing {
        match standing {
            Standing::Certified(_) if !self.is_empty() => Standing::Flagged { could_flip: MemberSet::EMPTY },
            standing => standing,
        }
    }
}

/// What is kept of one member's embeddings, so that only one member's need be in memory at once.
#[derive(Clone)]
pub struct Examined {
    view: View,
    records: Records,
    /// The rows that are implausible alone.
    strays: Vec<Row>,
    favourites: Favourites,
    /// For each radius.
    crowds: Vec<Vec<Crowd>>,
}

impl Examined {
    /// `seed` picks the rows that the tests are fitted to, and must be hidden from the member.
    pub fn new(heads: &Heads, member: MemberId, embeddings: &[u8], records: Records, seed: u64) -> Self {
        let width = heads.layout().embedding_bytes(member);
        // The heads read each byte as its nearest level, so a copy cannot hide between the levels.
        let levels = heads.layout().sealed_levels(member);
        let embeddings: &[u8] = &embeddings.iter().map(|&byte| levels.nearest(byte)).collect::<Vec<_>>();
        let rows = embeddings.len() / width;
        // All the customers whom a member does not know share one embedding, and are no replay.
        let unknown = (0..rows).find(|&row| !records.holds(row));
        let blank = unknown.map_or(&[][..], |row| &embeddings[row * width..][..width]);
        let sample: Vec<&[u8]> = if rows <= SAMPLE_ROWS {
            embeddings.chunks(width).collect()
        } else {
            let mut dice = Dice::new(seed, "alerts");
            (0..SAMPLE_ROWS).map(|_| &embeddings[dice.below(rows) * width..][..width]).collect()
        };
        let spread = Spread::fit(&sample);
        let view = View::new(heads, member, spread.mean(), embeddings);
        let crowds = crowds::find(embeddings, blank, &view);

        let (mut distances, far) = (spread.distances(embeddings), FAR * width as f32);
        // A rare category is far too, but unlike noise it gives the same embedding again and again.
        for row in crowds[0].iter().flatten() {
            distances[row.0 as usize] = distances[row.0 as usize].min(far);
        }
        let limit = limit(&distances, allowance(rows, heads.layout().members()));
        Self {
            strays: above(&distances, limit.min(far)),
            favourites: Favourites::new(embeddings, blank, &crowds[0], &view),
            view,
            records,
            crowds,
        }
    }
}

/// Every row's alerts, given each member's examination in order.
pub fn raise(members: &[Examined]) -> Vec<Alerts> {
    let rows = members[0].view.rows();
    let allowance = allowance(rows, MemberSet::all(members.len()));
    let holders = |row| members.iter().filter(|member| member.records.holds(row)).count();
    let of_records = |row| Alerts { no_record: 2 * holders(row) <= members.len(), ..Alerts::default() };
    let mut alerts: Vec<_> = (0..rows).into_par_iter().map(of_records).collect();
    for (member, examined) in (0..).map(MemberId).zip(members) {
        let own = &examined.view;
        let mut others: Vec<_> = members.iter().map(|other| &other.view).collect();
        others.remove(member.index());
        let surprises = Comparison::new(own, &View::median(&others)).surprises();
        let discordant = above(&surprises, limit(&surprises, allowance));
        let others: Vec<_> = others.iter().map(|other| Comparison::new(own, other)).collect();
        for row in examined.strays.iter().chain(&discordant).chain(examined.favourites.disowned(&others)) {
            let alerts = &mut alerts[row.0 as usize];
            alerts.anomaly = alerts.anomaly.with(member);
        }
        let radii = examined.crowds.iter().enumerate();
        let allowance = allowance / radii.len();
        for row in radii.flat_map(|(at, crowds)| replayed(crowds, at == 0, own, &others, allowance)) {
            let alerts = &mut alerts[row.0 as usize];
            alerts.replay = alerts.replay.with(member);
        }
    }
    alerts
}

/// How many rows one test of one member may pick just for being its oddest.
fn allowance(rows: usize, members: MemberSet) -> usize {
    (rows as f64 * BUDGET / (3 * members.len()) as f64) as usize
}

/// The least score that at most `allowance` of the scores are above.
fn limit(scores: &[f32], allowance: usize) -> f32 {
    *scores.to_vec().select_nth_unstable_by(allowance, |a, b| b.total_cmp(a)).1
}

fn above(scores: &[f32], limit: f32) -> Vec<Row> {
    scores.par_iter().positions(|&score| score > limit).map(|row| Row(row as u32)).collect()
}

fn value(byte: u8) -> f32 {
    f32::from(byte as i8)
}
