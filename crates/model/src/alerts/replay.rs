//! Which crowds are replays. Honest members have crowds too: the customers they do not know,
//! dormant accounts, and everyone at all if their columns take only a few values.

use charter::Row;

use super::{
    SIGNIFICANT, STRONG,
    crowds::{Crowd, MIN_CROWD_ROWS},
    view::{Comparison, View},
};

/// What another member makes of a crowd that looks safe to its own. Customers who really are alike
/// look safe to both. A replay's do not.
#[derive(PartialEq)]
enum Testimony {
    Confirms,
    Contradicts,
    Unsure,
}

/// The replayed rows among one member's crowds of one radius. At most `allowance` of them are
/// picked for being rare. The rest must be outsized and strong, and the others must not bear them out.
pub fn replayed(
    crowds: &[Crowd],
    exact: bool,
    own: &View,
    others: &[Comparison],
    allowance: usize,
) -> Vec<Row> {
    if crowds.iter().map(Vec::len).sum::<usize>() <= allowance {
        return crowds.concat();
    }
    let usual = usual_rows(crowds, own.rows());
    let is_unfounded = |crowd: &Crowd| {
        let count = |said| others.iter().filter(|views| testimony(views, crowd) == said).count();
        // Where copies never arise by chance, the crowd must be confirmed. Elsewhere it must be
        // contradicted. Either way it takes a majority to convict, as one could be framing it.
        if exact && usual == 1 {
            2 * count(Testimony::Confirms) < others.len()
        } else {
            2 * count(Testimony::Contradicts) > others.len()
        }
    };
    let is_suspect = |crowd: &Crowd| crowd.len() >= MIN_CROWD_ROWS * usual && own.mean(crowd) < -STRONG;
    crowds.iter().filter(|crowd| is_suspect(crowd) && is_unfounded(crowd)).flatten().copied().collect()
}

fn testimony(views: &Comparison, crowd: &Crowd) -> Testimony {
    let (seen, expected) = (views.other.mean(crowd), views.correlation * views.own.mean(crowd));
    let margin = SIGNIFICANT / (crowd.len() as f32).sqrt();
    if seen < (expected / 3.0).min(-margin) {
        Testimony::Confirms
    } else if seen > (expected / 3.0).max(expected + margin) {
        Testimony::Contradicts
    } else {
        Testimony::Unsure
    }
}

/// The size of the largest crowd after the first few, which may be a liar's donors.
fn usual_rows(crowds: &[Crowd], rows: usize) -> usize {
    let mut sizes: Vec<_> = crowds.iter().map(Vec::len).collect();
    sizes.sort_unstable_by(|a, b| b.cmp(a));
    let different = rows - sizes.iter().sum::<usize>() + sizes.len();
    let donors = (different / 100).min(4 + different / 2000);
    sizes.get(donors).copied().unwrap_or(1)
}
