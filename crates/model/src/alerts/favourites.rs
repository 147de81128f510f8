//! Customers whom one member finds very safe and most of the others find risky.
//!
//! A forgery is of no use unless it looks safe, and is not needed unless the customer is risky. So this
//! test needs no history. But honest members disagree too, and it notices only the strongest forgeries,
//! or those that are so many that they outnumber the honest customers who look the same.

use charter::Row;
use serde::{Deserialize, Serialize};

use super::{
    Counts, Examined, others_view,
    own_head::{Steps, deviations},
};

/// The other members find a customer risky if most of their views are above this.
const RISKY: Steps = deviations(0.3);
/// Only customers whom the member finds safer than this are its favourites.
const FAVOURITE: Steps = deviations(-0.8);
/// Among a member's very safest customers, even one is suspect if the others' view is high enough. Each
/// pair is a share of the roster, which the members divide among them, and the view that goes with it.
const SAFEST: [(f64, Steps); 2] = [(0.02, RISKY), (0.1, deviations(0.8))];
/// Favourites are judged in bands of at least this many, so that a majority is unlikely to be chance.
const MIN_BAND_ROWS: usize = 32;

/// Counts a member's favourites by its view and the others' view. Any of the latter below [`RISKY`] counts as that.
#[derive(Serialize, Deserialize)]
pub struct Favourites(Counts<(Steps, Steps)>);

/// For each band of favourites: the last view in it, and the others' view above which a customer is disputed, if any is.
#[derive(Clone, Serialize, Deserialize)]
pub struct Disputes(Vec<(Steps, Option<Steps>)>);

impl Favourites {
    pub fn of(members: &[Examined], member: usize) -> Self {
        let (views, mut undisputed, mut disputed) = (&members[member].views, Vec::new(), Vec::new());
        for row in rows_below(views, FAVOURITE) {
            match others_view(members, member, row) {
                ..=RISKY => undisputed.push(views[row]),
                others => disputed.push((views[row], others)),
            }
        }
        // Most are undisputed, and those need no sorting.
        let mut counts = Counts::of(disputed);
        counts.0.extend(Counts::of_views(&undisputed).iter().map(|(view, count)| ((view, RISKY), count)));
        Self(counts)
    }

    pub fn add(&mut self, other: Self) {
        self.0.add(other.0);
    }

    /// Finds the bands of favourites in which the others dispute too many. `rows` is the size of the roster.
    pub fn disputes(&self, rows: usize, members: usize) -> Disputes {
        let (mut bands, mut band, mut end) = (Vec::new(), Counts::default(), 0);
        let counts = Vec::from_iter(self.0.iter());
        // Customers with the same view are in the same band, so their order does not matter.
        let mut views = counts.chunk_by(|(a, _), (b, _)| a.0 == b.0).peekable();
        while let Some(same) = views.next() {
            band.add(Counts(same.iter().map(|&((_, others), count)| (others, count)).collect()));
            if band.rows() >= MIN_BAND_ROWS || views.peek().is_none() {
                let (band, ((last, _), _)) = (std::mem::take(&mut band), same[0]);
                end += band.rows();
                let rank = (end * members) as f64 / rows as f64;
                let by_rank = SAFEST.iter().find(|&&(share, _)| rank <= share).map(|&(_, view)| view);
                bands.push((last, is_mostly_risky(&band).then_some(RISKY).or(by_rank)));
            }
        }
        Disputes(bands)
    }
}

impl Disputes {
    /// The member's disputed favourites in one shard.
    pub fn among(&self, members: &[Examined], member: usize) -> Vec<Row> {
        let limit = |view| self.0.get(self.0.partition_point(|&(last, _)| last < view))?.1;
        let Some(&(last, _)) = self.0.iter().rfind(|(_, limit)| limit.is_some()) else { return Vec::new() };
        let views = &members[member].views;
        let is_disputed =
            |&row: &usize| limit(views[row]).is_some_and(|limit| others_view(members, member, row) > limit);
        let rows = rows_below(views, FAVOURITE.min(last.saturating_add(1)));
        rows.filter(is_disputed).map(|row| Row(row as u32)).collect()
    }
}

/// The rows whose views are below `edge`. A branch would be mispredicted, so every row is written to the output, and
/// the count advances only past those that are wanted.
fn rows_below(views: &[Steps], edge: Steps) -> impl Iterator<Item = usize> {
    const TILE_ROWS: usize = 256;
    views.chunks(TILE_ROWS).enumerate().flat_map(move |(tile, views)| {
        let (mut rows, mut count) = ([0u8; TILE_ROWS], 0);
        for (row, &view) in views.iter().enumerate() {
            rows[count] = row as u8;
            count += usize::from(view < edge);
        }
        rows.into_iter().take(count).map(move |row| tile * TILE_ROWS + usize::from(row))
    })
}

/// Whether the dispute over an `updated` view goes on, given the member's present `view` and the `others`'. It does not
/// depend on rank. Otherwise a member could end the alert by updating many customers to look as safe.
pub fn is_still_disputed((view, others): (Steps, Steps), updated: Steps, threshold: Steps) -> bool {
    view < FAVOURITE && view.saturating_sub(updated) <= threshold && others > RISKY
}

/// The [`SAFEST`] test for one updated row, which is ranked among the views that the member has sealed.
pub struct Safest([Steps; SAFEST.len()]);

impl Safest {
    pub(super) fn among(sealed: &Counts<Steps>, members: usize) -> Self {
        let rank = |share: f64| (share * sealed.rows() as f64) as usize / members;
        Self(SAFEST.map(|(share, _)| FAVOURITE.min(sealed.nth(rank(share)).unwrap_or_default())))
    }

    pub fn is_disputed(&self, view: Steps, others: Steps) -> bool {
        self.0.iter().zip(SAFEST).any(|(&edge, (_, limit))| view < edge && others > limit)
    }
}

/// Customers who share a code for "no record", such as -9, look alike to every member. The others then
/// hold a single opinion about all of them, which is no evidence however often it is repeated.
fn is_mostly_risky(band: &Counts<Steps>) -> bool {
    let opinions = || band.iter().filter(|&(others, _)| others > RISKY).map(|(_, holders)| holders);
    let count: usize = opinions().sum();
    2 * count > band.rows().max(MIN_BAND_ROWS) && opinions().all(|holders| 2 * holders < count)
}
