//! Which crowds are replays. Honest members have crowds too: the customers they do not know,
//! dormant accounts, and everyone at all if their columns take only a few values.

use charter::Row;

use super::{
    crowds::{Crowd, MIN_CROWD_ROWS},
    view::Comparison,
};

/// A crowd is worth replaying if its member's view of it is this many standard deviations safer
/// than usual.
const STRONG: f32 = 0.8;
/// How many standard errors the others' disagreement must come to, where crowds arise by chance.
const SIGNIFICANT: f32 = 4.0;

/// The replayed rows among one member's crowds of one radius. At most `allowance` of them are
/// picked for being rare. The rest must be outsized, strong, and not borne out by the others.
pub fn replayed(crowds: &[Crowd], exact: bool, views: &Comparison, allowance: usize) -> Vec<Row> {
    if crowds.iter().map(Vec::len).sum::<usize>() <= allowance {
        return crowds.concat();
    }
    let usual = usual_rows(crowds, views.own.rows());
    let is_replay = |crowd: &&Crowd| {
        let (own, others) = (views.own.mean(crowd), views.others.mean(crowd));
        // Customers who really are alike look safe to the others too. A replay's do not.
        let expected = views.correlation * own;
        let significant = (others - expected) * (crowd.len() as f32).sqrt() > SIGNIFICANT;
        let not_borne_out = significant && others > expected / 3.0;
        own < -STRONG && crowd.len() >= MIN_CROWD_ROWS * usual && (not_borne_out || exact && usual == 1)
    };
    crowds.iter().filter(is_replay).flatten().copied().collect()
}

/// The size of the largest crowd after the first few, which may be a liar's donors.
fn usual_rows(crowds: &[Crowd], rows: usize) -> usize {
    let mut sizes: Vec<_> = crowds.iter().map(Vec::len).collect();
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let different = rows - sizes.iter().sum::<usize>() + sizes.len();
    let donors = (different / 100).min(4 + different / 2000);
    sizes.get(donors).copied().unwrap_or(1)
}
