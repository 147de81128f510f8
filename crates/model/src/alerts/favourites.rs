//! The customers whom a member finds safest. Forged embeddings, whatever their shape, must be among
//! them to be of use. Honest favourites may look ordinary to the other members, but not risky.

use charter::Row;
use rayon::prelude::*;

use super::{
    SIGNIFICANT, STRONG,
    crowds::Crowd,
    view::{Comparison, View},
};

/// Favourites are judged in bands of a thousandth of the roster, or of this many if that is more.
const MIN_BAND_ROWS: usize = 64;
/// In standard deviations. On a large roster, far less than this is significant.
const RISKY: f32 = 0.2;

/// Safest first.
#[derive(Clone)]
pub struct Favourites(Vec<Row>);

impl Favourites {
    /// Exact copies are left out. One honest value of a discrete column may be misjudged by the
    /// heads, and would then fill band after band.
    pub fn new(embeddings: &[u8], blank: &[u8], copies: &[Crowd], view: &View) -> Self {
        let mut copied = vec![false; view.rows()];
        copies.iter().flatten().for_each(|row| copied[row.0 as usize] = true);
        let rows = embeddings.par_chunks(embeddings.len() / view.rows()).zip(0..view.rows() as u32);
        let known = rows
            .filter(|&(embedding, row)| embedding != blank && !copied[row as usize])
            .map(|(_, row)| Row(row));
        let mut rows: Vec<_> = known.filter(|&row| view.mean(&[row]) < -STRONG).collect();
        rows.par_sort_unstable_by_key(|&row| (view.steps(row.0 as usize), row));
        Self(rows)
    }

    /// The rows of every band that most of the other members find risky.
    pub fn disowned(&self, others: &[Comparison]) -> impl Iterator<Item = &Row> {
        let finds_risky = |views: &Comparison, band: &[Row]| {
            let expected = (views.correlation * views.own.mean(band)).max(0.0);
            views.other.mean(band) - expected > RISKY.max(SIGNIFICANT / (band.len() as f32).sqrt())
        };
        let bands = self.0.chunks(MIN_BAND_ROWS.max(others[0].own.rows() / 1000));
        let against = move |band| others.iter().filter(|views| finds_risky(views, band)).count();
        bands.filter(move |band| 2 * against(band) > others.len()).flatten()
    }
}
