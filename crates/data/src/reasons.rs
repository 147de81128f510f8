//! Which of a row's columns raise its score, for a member's towers and for a grader alike.
//!
//! A column's effect is how far the score would fall if the customer had, in that column alone, what their
//! peers have. It is worked out on cells, so a column is one thing however many inputs it becomes. Peers have a record, and
//! no swap takes one away: beside a row that has none, any column would take the credit for the record itself.
//!
//! Training gives every column some effect, even one that says nothing of risk. So an effect is a reason only if it
//! stands clear of that noise. `journal/true-reasons.md` has the measurements behind the constants.
//!
//! A customer against whom the score counts is owed one reason code even so. If none stands clear, the likeliest is given, unless
//! the whole model may be noise. `journal/notices-with-a-reason.md` has those measurements.

use std::{collections::BTreeMap, f32::consts::SQRT_2, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{MISSING, Preprocessing, Record, has_record};

/// How many customers to take as the peers.
pub const PEERS: usize = 256;
pub const NO_REASON: &str = "No one column counts against this customer by more than noise would.";
const MOST_REASONS: usize = 4;
/// Anything less is printed as +0.00, and is no reason to give a customer.
const NEGLIGIBLE_LOG_ODDS: f32 = 0.005;
/// Chance in the labels gives a column effects of up to about so many standard errors.
const STANDARD_ERRORS: f32 = 2.0;
/// Columns share hidden units, so up to about this share of the strongest one's effects shows in any other.
const SPILL: f32 = 0.1;
/// That share stands for both kinds of noise if the standard error is unknown.
const SPILL_ALONE: f32 = 0.4;
/// No number is read as lying further from the middle than about so many standard deviations.
const EXTREME: f32 = 4.0;
/// By chance alone, a column's strength is about this share of the most that noise explains.
const USUAL_NOISE: f32 = 0.4;
/// All of a model's columns together may be stronger than chance makes them by this share of that, however many they are.
const NOISE_SPREAD: f32 = 0.5;
/// If chance gives the luckiest column an effect below this, the strongest are mostly real, however much training has shrunk them.
const WELL_TAUGHT_LOG_ODDS: f32 = 0.105;
/// A column that is so many times as strong as the noise is certainly real, and earns no more trust by being stronger.
const CERTAIN: f32 = 2.0;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Reason {
    pub column: String,
    /// As it was scored, or else in brackets, as near as the cell can say.
    pub value: String,
    pub log_odds: f32,
}

/// How closely a model's effects follow the true ones.
#[derive(Clone, Copy)]
pub struct Precision {
    /// In log-odds, from the labels that it learned from. Releases before 5.0 did not record it.
    pub standard_error: Option<f32>,
    /// How much noisier this kind of model is than a member's towers.
    pub roughness: f32,
    /// How much more of each column's noise it fits than it would among 40 columns.
    pub narrowness: f32,
}

/// The customers with whom one is compared, and what they show of each column's strength.
#[derive(Debug, Default, PartialEq)]
pub struct Peers {
    rows: Vec<Vec<u8>>,
    mean_score: f32,
    /// By column, how far each peer's score moves with the next peer's cell.
    swings: Vec<Vec<f32>>,
    /// The most that noise explains in one column, in log-odds.
    noise: f32,
    /// By column, how far its effects are believed when none stands clear. It is 1 for a column as strong as the noise. All are
    /// 0 if the whole model may be noise.
    trust: Vec<f32>,
}

/// Every column's effect on one customer. There are none if the row is all null.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Effects {
    columns: Vec<Reason>,
    peers: Arc<Peers>,
    /// Scores flatten out for the riskiest customers, which shrinks their effects, and the noise too, by this factor.
    damping: f32,
    /// Whether the row as a whole counts against the customer.
    is_adverse: bool,
    /// Whether it does so mostly by being a record at all, as other holders' rows do.
    is_like_any_record: bool,
}

/// `None` if that would leave the row with no record.
fn with_cell_of(other: &[u8], at: usize, row: &[u8]) -> Option<Vec<u8>> {
    Some([&row[..at], &other[at..=at], &row[at + 1..]].concat()).filter(|it| has_record(it))
}

impl Peers {
    /// Keeps the `rows` that are records. `scores` gives the log-odds of each of some rows.
    pub fn new(
        mut rows: Vec<Vec<u8>>,
        precision: Precision,
        scores: impl Fn(&[Vec<u8>]) -> Vec<f32>,
    ) -> Arc<Self> {
        let width = rows.first().map_or(0, Vec::len);
        rows.retain(|row| has_record(row));
        let own = scores(&rows);
        let swings = |at| {
            let pairs = rows.iter().zip(rows.iter().cycle().skip(1));
            let swapped = pairs.map(|(row, next)| with_cell_of(next, at, row).unwrap_or_else(|| row.clone()));
            let swapped = scores(&Vec::from_iter(swapped));
            // Two cells differ by √2 times as much as one differs from the mean.
            own.iter().zip(swapped).map(|(own, swapped)| (own - swapped) / SQRT_2).collect()
        };
        let swings = (0..width).map(swings).collect();
        Self::with_swings((rows, mean(&own)), swings, precision)
    }

    fn with_swings(
        (rows, mean_score): (Vec<Vec<u8>>, f32),
        swings: Vec<Vec<f32>>,
        precision: Precision,
    ) -> Arc<Self> {
        let strongest = swings.iter().map(|it| variance(it).sqrt()).fold(0.0, f32::max);
        let roughness = precision.roughness * precision.narrowness;
        let noise = match precision.standard_error {
            Some(error) => roughness * (STANDARD_ERRORS * error + SPILL * strongest),
            None => roughness.sqrt() * SPILL_ALONE * strongest,
        };
        let peers = Self { rows, mean_score, swings, noise, trust: Vec::new() };
        let all = Vec::from_iter(0..peers.swings.len());
        let by_chance = noise * (USUAL_NOISE * (all.len() as f32).sqrt() + NOISE_SPREAD);
        // The largest of so many standard normals is a little above this, in half of all draws.
        let luckiest = ((2.0 * (all.len() as f32).ln()).sqrt() - 0.8) * precision.roughness;
        let is_well_taught =
            precision.standard_error.is_some_and(|error| luckiest * error < WELL_TAUGHT_LOG_ODDS);
        let has_learned = is_well_taught || strongest > noise || peers.strength(&all) > by_chance;
        let trust =
            |&at| if has_learned { (peers.strength(&[at]) / noise).min(CERTAIN).powi(3) } else { 0.0 };
        Arc::new(Self { trust: all.iter().map(trust).collect(), ..peers })
    }

    /// The standard deviation of what these columns add together.
    fn strength(&self, columns: &[usize]) -> f32 {
        let swing = |peer: usize| columns.iter().map(|&at| self.swings[at][peer]).sum();
        variance(&Vec::from_iter((0..self.rows.len()).map(swing))).sqrt()
    }
}

impl Preprocessing {
    /// `scores` is as for [`Peers::new`].
    pub fn effects(
        &self,
        (cells, record): (&[u8], Option<&Record>),
        peers: &Arc<Peers>,
        scores: impl Fn(&[Vec<u8>]) -> Vec<f32>,
    ) -> Effects {
        if !has_record(cells) {
            return Effects::default();
        }
        let own = scores(&[cells.to_vec()])[0];
        let effect = |(at, column): (usize, &str)| {
            let swapped =
                scores(&Vec::from_iter(peers.rows.iter().filter_map(|peer| with_cell_of(peer, at, cells))));
            let falls = Vec::from_iter(swapped.into_iter().map(|score| own - score));
            let record = record.filter(|record| record.cells[at] == cells[at] && cells[at] != MISSING);
            let value =
                record.map_or_else(|| self.describe(at, cells[at]), |record| record.values[at].clone());
            (Reason { column: column.into(), value, log_odds: mean(&falls) }, variance(&falls))
        };
        let (columns, here): (_, Vec<_>) = self.columns().enumerate().map(effect).unzip();
        let usual: f32 = peers.swings.iter().map(|it| variance(it)).sum();
        let damping = (here.iter().sum::<f32>() / usual).sqrt().min(1.0);
        Effects {
            columns,
            peers: peers.clone(),
            damping,
            is_adverse: own > peers.mean_score,
            is_like_any_record: false,
        }
    }
}

impl Effects {
    pub fn is_empty(&self) -> bool {
        self.columns.is_empty()
    }

    pub fn columns(&self) -> impl Iterator<Item = &str> {
        self.columns.iter().map(|it| it.column.as_str())
    }

    /// The few columns that count most against the customer, greatest first.
    pub fn reasons(&self) -> Vec<Reason> {
        let clear = self.columns.iter().enumerate().filter(|&(at, _)| self.beyond_noise(&[at]).is_some());
        principal(&Vec::from_iter(clear.map(|(_, it)| it.clone())), |it| it.log_odds)
    }

    /// Goes by the row's real `push`, for a model whose scores are 0 for a typical customer, with a record or without.
    #[must_use]
    pub fn pushing(self, push: f32) -> Self {
        Self { is_adverse: push > 0.0, is_like_any_record: push <= 2.0 * self.peers.mean_score, ..self }
    }

    /// For when nothing stands clear: the group of columns that most probably counted against the customer. A large effect of
    /// a column that hardly moves the peers is mostly chance, so each effect is weighed by its column's strength.
    /// A push that any record would give is no sign that some column is real, so then only a column that is stronger than the
    /// noise counts. `group_of` gives the group of the column at each place.
    pub fn likeliest(&self, group_of: impl Fn(usize) -> usize) -> Option<usize> {
        let mut weights = BTreeMap::<usize, f32>::new();
        for (at, (column, trust)) in self.columns.iter().zip(&self.peers.trust).enumerate() {
            let trust = if self.is_like_any_record && *trust <= 1.0 { 0.0 } else { *trust };
            *weights.entry(group_of(at)).or_default() += trust * column.log_odds;
        }
        // A group that has every column says only that the row counted against the customer.
        let is_whole = weights.len() == 1;
        let (group, weight) = weights.into_iter().max_by(|a, b| a.1.total_cmp(&b.1))?;
        (self.is_adverse && (is_whole || weight > 0.0)).then_some(group)
    }

    /// What some columns add together. Those that are too faint alone count if they stand out as one, as a year of
    /// monthly figures may.
    pub fn together(&self, is_chosen: impl Fn(&str) -> bool) -> f32 {
        let chosen = (0..self.columns.len()).filter(|&at| is_chosen(&self.columns[at].column));
        let (clear, faint): (Vec<_>, Vec<_>) = chosen.partition(|&at| self.beyond_noise(&[at]).is_some());
        clear.into_iter().map(|at| self.columns[at].log_odds).chain(self.beyond_noise(&faint)).sum()
    }

    /// The sum of these columns' effects, if noise does not explain it. Noise alone can move a customer whose value is
    /// extreme, so far more is asked of a column that hardly moves the peers, such as a flag that few of them have.
    fn beyond_noise(&self, columns: &[usize]) -> Option<f32> {
        let noise = self.peers.noise * (columns.len() as f32).sqrt();
        let least = if self.peers.strength(columns) > noise { noise } else { EXTREME * noise };
        let sum: f32 = columns.iter().map(|&at| self.columns[at].log_odds).sum();
        (sum.abs() > least * self.damping).then_some(sum)
    }
}

fn mean(values: &[f32]) -> f32 {
    values.iter().sum::<f32>() / values.len().max(1) as f32
}

fn variance(values: &[f32]) -> f32 {
    let middle = mean(values);
    mean(&Vec::from_iter(values.iter().map(|value| (value - middle).powi(2))))
}

/// The few that count most against the customer, greatest first.
pub fn principal<T: Clone>(all: &[T], log_odds: impl Fn(&T) -> f32) -> Vec<T> {
    let mut adverse: Vec<_> = all.iter().filter(|it| log_odds(it) > NEGLIGIBLE_LOG_ODDS).collect();
    adverse.sort_by(|a, b| log_odds(b).total_cmp(&log_odds(a)));
    adverse.into_iter().take(MOST_REASONS).cloned().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each column has its name, its effect on the customer, and its swing among the peers.
    fn effects(standard_error: Option<f32>, columns: &[(&str, f32, f32)]) -> Effects {
        let of_column = |&(column, log_odds, swing): &(&str, f32, f32)| {
            (Reason { column: column.into(), value: String::new(), log_odds }, vec![swing, -swing])
        };
        let (columns, swings) = columns.iter().map(of_column).unzip();
        let peers = Peers::with_swings(
            (vec![Vec::new(); 2], 0.0),
            swings,
            Precision { standard_error, roughness: 1.0, narrowness: 1.0 },
        );
        Effects { columns, peers, damping: 1.0, is_adverse: false, is_like_any_record: false }
    }

    #[test]
    fn the_fewer_labels_a_model_has_had_the_fewer_effects_are_reasons() {
        let columns = [
            ("strong", 0.5, 0.3),
            ("weak", 0.1, 0.1),
            ("noise at an extreme", 0.12, 0.04),
            ("near the middle", 0.02, 0.3),
            ("rare", 1.0, 0.0),
        ];
        let named =
            |error| Vec::from_iter(effects(error, &columns).reasons().into_iter().map(|it| it.column));
        assert_eq!(named(Some(0.02)), ["rare", "strong", "weak"]);
        assert_eq!(named(Some(0.05)), ["rare", "strong"]);
        assert_eq!(named(None), ["rare", "strong"]);
        assert!(named(Some(0.3)).is_empty());
    }

    #[test]
    fn if_nothing_stands_clear_a_real_columns_small_effect_beats_a_faint_ones_larger_one() {
        let columns =
            [("noise at an extreme", 0.12, 0.03), ("real", 0.05, 0.3), ("real, and in favour", -0.02, 0.3)];
        let named = |error, is_adverse: bool| {
            effects(Some(error), &columns).pushing(if is_adverse { 0.1 } else { -0.1 }).likeliest(|at| at)
        };
        assert!(effects(Some(0.05), &columns).reasons().is_empty());
        assert_eq!(named(0.05, true), Some(1));
        assert_eq!(named(0.05, false), None, "nothing is owed to a customer whom the row favours");
        assert_eq!(named(0.5, true), None, "a model that may be all noise must not guess");
        let shrunk = |(error, idle)| {
            let columns = [vec![("real", 0.05, 0.06)], vec![("idle", 0.0, 0.001); idle]].concat();
            effects(Some(error), &columns).pushing(0.1).likeliest(|at| at)
        };
        let named = [(0.1, 3), (0.13, 3), (0.1, 7), (0.05, 39), (0.06, 39)].map(shrunk);
        assert_eq!(named, [Some(0), None, None, Some(0), None], "more columns need more labels");
        let unlearned = effects(Some(0.5), &columns).pushing(0.1);
        assert_eq!([unlearned.likeliest(|_| 7), unlearned.likeliest(|at| at / 2)], [Some(7), None]);
    }

    #[test]
    fn no_faint_column_is_guessed_for_a_push_that_any_record_would_give() {
        let named = |(push, swing)| {
            let mut effects = effects(Some(0.05), &[("a", 0.05, swing), ("b", 0.0, 0.01)]);
            Arc::get_mut(&mut effects.peers).unwrap().mean_score = 0.8;
            effects.pushing(push).likeliest(|at| at)
        };
        assert_eq!([(0.9, 0.06), (2.0, 0.06), (0.9, 0.5)].map(named), [None, Some(0), Some(0)]);
    }

    #[test]
    fn no_column_takes_the_credit_for_the_record() {
        let row =
            |at: u32| if at.is_multiple_of(3) { [at % 7, at % 11].map(f64::from) } else { [f64::NAN; 2] };
        let numbers = Vec::from_iter((0..900).flat_map(row).chain([6.0, 10.0]));
        let (preprocessing, cells) = Preprocessing::of_numbers(&numbers, &["noise", "cause"]);
        let rows = Vec::from_iter(cells.chunks(2).map(<[u8]>::to_vec));
        let worst = rows[900].clone();
        // Towers know a record by its cells, so each cell that is not null adds part of what the record does.
        let score = |row: &Vec<u8>| {
            0.6 * row.iter().filter(|&&it| it != MISSING).count() as f32 + f32::from(row[1] == worst[1])
        };
        let scores = |rows: &[Vec<u8>]| rows.iter().map(score).collect();
        let precision = Precision { standard_error: Some(0.02), roughness: 1.0, narrowness: 1.0 };
        let effects = preprocessing.effects((&worst, None), &Peers::new(rows, precision, scores), scores);
        assert_eq!(Vec::from_iter(effects.reasons().into_iter().map(|it| it.column)), ["cause"]);
    }

    #[test]
    fn a_rows_only_value_takes_no_credit_for_the_record_beside_peers_with_nulls() {
        let cell = |value: u32, is_null| if is_null { f64::NAN } else { f64::from(value) };
        let row = |at: u32| [cell(at % 7, at % 5 < 2), cell(at % 11, at % 3 == 1)];
        let numbers = Vec::from_iter((0..900).flat_map(row).chain([6.0, f64::NAN]));
        let (preprocessing, cells) = Preprocessing::of_numbers(&numbers, &["noise", "more noise"]);
        let rows = Vec::from_iter(cells.chunks(2).map(<[u8]>::to_vec));
        let scores = |rows: &[Vec<u8>]| rows.iter().map(|row| f32::from(has_record(row))).collect();
        let precision = Precision { standard_error: Some(0.02), roughness: 1.0, narrowness: 1.0 };
        let peers = Peers::new(rows.clone(), precision, scores);
        assert_eq!(preprocessing.effects((&rows[900], None), &peers, scores).reasons(), []);
    }

    #[test]
    fn faint_columns_count_together_only_if_they_move_together() {
        let months = effects(Some(0.03), &[("late", 0.05, 0.05); 6]);
        assert!(months.reasons().is_empty() && (months.together(|_| true) - 0.3).abs() < 1e-4);
        let noise = effects(Some(0.03), &[("a", 0.05, 0.05), ("b", 0.05, -0.05)].repeat(3));
        assert_eq!(noise.together(|_| true), 0.0);
    }
}
