//! Customers whom one member finds very safe and most of the others find risky.
//!
//! A forgery is of no use unless it looks safe, and is not needed unless the customer is risky. So this
//! test needs no history. But honest members disagree too, and it notices only the strongest forgeries,
//! or those that are so many that they outnumber the honest customers who look the same.

use std::collections::HashMap;

use charter::Row;
use rayon::prelude::*;

use super::{
    Examined, others_view,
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

struct Favourite {
    view: Steps,
    others: Steps,
    row: Row,
}

/// The member's favourites that the others dispute, where there are too many of them to be honest.
pub fn disputed(members: &[Examined], member: usize) -> Vec<Row> {
    let own = &members[member].views;
    let favourite = |(row, &view): (usize, &Steps)| {
        (view < FAVOURITE).then(|| Favourite {
            view,
            others: others_view(members, member, row),
            row: Row(row as u32),
        })
    };
    let mut favourites: Vec<_> = own.par_iter().enumerate().filter_map(favourite).collect();
    favourites.par_sort_unstable_by_key(|favourite| favourite.view);

    let (mut disputed, mut start) = (Vec::new(), 0);
    while start < favourites.len() {
        // Customers with the same view are in the same band, so their order does not matter.
        let last = favourites[favourites.len().min(start + MIN_BAND_ROWS) - 1].view;
        let end = favourites.partition_point(|favourite| favourite.view <= last);
        let (band, rank) = (&favourites[start..end], (end * members.len()) as f64 / own.len() as f64);
        let by_rank = SAFEST.iter().find(|&&(share, _)| rank <= share).map(|&(_, view)| view);
        if let Some(limit) = is_mostly_risky(band).then_some(RISKY).or(by_rank) {
            disputed.extend(band.iter().filter(|it| it.others > limit).map(|it| it.row));
        }
        start = end;
    }
    disputed
}

/// The same test for one changed row, which is ranked among the views that the member has sealed.
pub struct Safest([Steps; SAFEST.len()]);

impl Safest {
    pub fn among(sealed: &[Steps], members: usize) -> Self {
        let mut views = sealed.to_vec();
        let rank = |share: f64| (share * sealed.len() as f64) as usize / members;
        Self(SAFEST.map(|(share, _)| FAVOURITE.min(*views.select_nth_unstable(rank(share)).1)))
    }

    pub fn is_disputed(&self, view: Steps, others: Steps) -> bool {
        self.0.iter().zip(SAFEST).any(|(&edge, (_, limit))| view < edge && others > limit)
    }
}

/// Customers who share a code for "no record", such as -9, look alike to every member. The others then
/// hold a single opinion about all of them, which is no evidence however often it is repeated.
fn is_mostly_risky(band: &[Favourite]) -> bool {
    let risky = || band.iter().map(|favourite| favourite.others).filter(|&others| others > RISKY);
    let count = risky().count();
    if 2 * count <= band.len().max(MIN_BAND_ROWS) {
        return false;
    }
    let mut opinions = HashMap::<Steps, usize>::new();
    risky().for_each(|opinion| *opinions.entry(opinion).or_default() += 1);
    opinions.into_values().all(|holders| 2 * holders < count)
}
