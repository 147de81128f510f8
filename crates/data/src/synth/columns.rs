//! What a member can see. The factors shape a customer's lasting *habit* for each measure, and a column is
//! one month's noisy view of a habit. So more months give a sharper picture, but never the truth.

use std::{f32::consts::LOG2_E, sync::Arc};

use arrow_array::{ArrayRef, BooleanArray, Float32Array, Int32Array, StringArray};
use arrow_buffer::{BooleanBuffer, NullBuffer};
use arrow_schema::{DataType, Field};

use super::{
    Settings,
    catalogue::{BUSINESSES, Measure, Shape},
    risk::{COMMON_FACTORS, Factors, PRIVATE_FACTORS},
    rng::SeededRng,
};

const VISIBLE_FACTORS: usize = COMMON_FACTORS + PRIVATE_FACTORS;
/// The factor that each measure mostly reflects, in the catalogue's order: common and private by turns,
/// and then none.
const MAIN_FACTORS: [Option<usize>; 6] = [Some(0), Some(3), Some(1), Some(4), Some(2), None];

#[derive(Clone, Debug)]
pub(super) struct Habit {
    member: usize,
    loadings: [f32; VISIBLE_FACTORS],
    quirk: f32,
}

impl Habit {
    fn draw(settings: &Settings, member: usize, measure: usize, rng: &mut SeededRng) -> Self {
        let mut loadings = [0.0; VISIBLE_FACTORS];
        if let Some(main) = MAIN_FACTORS[measure % MAIN_FACTORS.len()]
            && member + settings.useless < settings.members
        {
            loadings = loadings.map(|_| rng.between(-0.15, 0.15));
            loadings[main] = rng.between(0.75, 0.92);
        }
        let explained: f32 = loadings.iter().map(|loading| loading * loading).sum();
        Self { member, loadings, quirk: (1.0 - explained).sqrt() }
    }

    /// A standard normal.
    pub fn of(&self, factors: &Factors, rng: &mut SeededRng) -> f32 {
        let visible = factors.common.iter().chain(&factors.private[self.member]);
        let explained: f32 = visible.zip(self.loadings).map(|(factor, loading)| factor * loading).sum();
        explained + self.quirk * rng.normal()
    }
}

#[derive(Clone, Debug)]
pub(super) struct Column {
    name: String,
    shape: Shape,
    pub habit: usize,
    /// The correlation with the habit, which fades with age.
    fidelity: f32,
    skew: f32,
    missing: f32,
    /// How much likelier a null is when the value would have been high. Zero is missing at random.
    reticence: f32,
}

/// A member's habits, and `count` columns that view them.
pub(super) fn draw(
    settings: &Settings,
    member: usize,
    count: usize,
    mut rng: SeededRng,
) -> (Vec<Habit>, Vec<Column>) {
    let business = &BUSINESSES[member];
    let measures = business.numbers.len() + business.categories.len();
    let habits = (0..measures).map(|measure| Habit::draw(settings, member, measure, &mut rng)).collect();
    let categories = (count as f64 * settings.categories).round() as usize;
    let views = months(&business.numbers, 0)
        .take(count - categories)
        .chain(months(&business.categories, business.numbers.len()).take(categories));
    // Nulls gather in a third of the columns, unless there are too many for that.
    let gappy_share = (2.0 * settings.missing).clamp(1.0 / 3.0, 1.0);
    let column = |(month, habit, (name, shape)): (usize, usize, Measure)| Column {
        name: format!("{name}_m{month}"),
        shape,
        habit,
        fidelity: rng.between(0.8, 0.95) / (1.0 + 0.03 * month as f32),
        skew: rng.between(0.6, 1.2),
        missing: if rng.chance(gappy_share) { (settings.missing / gappy_share) as f32 } else { 0.0 },
        reticence: if rng.chance(0.5) { 0.5 } else { 0.0 },
    };
    (habits, views.map(column).collect())
}

/// Every measure for month 1, then for month 2, and so on, each with the index of its habit.
fn months(measures: &[Measure], first_habit: usize) -> impl Iterator<Item = (usize, usize, Measure)> {
    (1..).flat_map(move |month| {
        (first_habit..).zip(measures).map(move |(habit, &measure)| (month, habit, measure))
    })
}

impl Column {
    pub fn field(&self) -> Field {
        let kind = match self.shape {
            Shape::Amount(_) | Shape::Sometimes(_) => DataType::Float32,
            Shape::Count(_) | Shape::Percent => DataType::Int32,
            Shape::Flag => DataType::Boolean,
            Shape::Levels(_) => DataType::Utf8,
        };
        Field::new(&self.name, kind, true)
    }

    /// One cell for each of these rows of a group, from its customer's habit. No loop here branches on a random
    /// number, since the mispredictions would cost more than all the rest of an ingest.
    pub fn cells(&self, rows: &[usize], habits: &[f32], rng: SeededRng) -> ArrayRef {
        let noise = (1.0 - self.fidelity * self.fidelity).sqrt();
        let draws_per_row = 1 + usize::from(self.missing > 0.0);
        let view = |(&row, &habit): (&usize, &f32)| {
            self.fidelity * habit + noise * rng.after(row * draws_per_row).normal()
        };
        let views: Vec<f32> = rows.iter().zip(habits).map(view).collect();
        let is_present = |at: usize| {
            rng.after(2 * rows[at] + 1).uniform() >= self.missing * (1.0 + self.reticence * views[at])
        };
        let nulls = (self.missing > 0.0)
            .then(|| NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), is_present)));

        let skewed = |median: f32, shift: f32| map(&views, |view| median * exp(self.skew * (view - shift)));
        let cents = |amount: f32| (amount * 100.0) as i32 as f32 / 100.0;
        let floats = |values: Vec<f32>| Arc::new(Float32Array::new(values.into(), nulls.clone()));
        let integers = |values: Vec<i32>| Arc::new(Int32Array::new(values.into(), nulls.clone()));
        match self.shape {
            Shape::Amount(median) => floats(map(&skewed(median, 0.0), cents)),
            Shape::Sometimes(median) => floats(map(&skewed(median, 0.4), |it| cents((it - median).max(0.0)))),
            Shape::Count(median) => integers(map(&skewed(median, 0.0), |count| count as i32)),
            Shape::Percent => integers(map(&views, |view| (42.0 + 30.0 * view).clamp(0.0, 100.0) as i32)),
            Shape::Flag => {
                let flags = BooleanBuffer::collect_bool(views.len(), |at| views[at] > self.skew);
                Arc::new(BooleanArray::new(flags, nulls))
            }
            Shape::Levels(names) => {
                let ranks = map(&views, |view| 1.0 / (1.0 + exp(-1.7 * view)));
                let name = |(at, rank): (usize, f32)| {
                    let name = names[((rank * rank * names.len() as f32) as usize).min(names.len() - 1)];
                    nulls.as_ref().is_none_or(|nulls| nulls.is_valid(at)).then_some(name)
                };
                Arc::new(ranks.into_iter().enumerate().map(name).collect::<StringArray>())
            }
        }
    }
}

fn map<T>(numbers: &[f32], cell: impl Fn(f32) -> T) -> Vec<T> {
    numbers.iter().map(|&number| cell(number)).collect()
}

/// For powers from -80 to 80. It has no branches, so a loop over it vectorises. The power is split into a whole
/// number of doublings and a small rest, for which a short rational function is exact to the last bit or so.
fn exp(power: f32) -> f32 {
    /// Adding it rounds to a whole number, and leaves that in the last bits.
    const ROUNDER: f32 = (3 << 22) as f32;
    /// The logarithm of two, in two parts so that multiples of the first are exact.
    const LN_2: [f32; 2] = [0.693_145_75, 1.428_606_8e-6];
    let rounded = power * LOG2_E + ROUNDER;
    let [high, low] = LN_2.map(|part| part * (rounded - ROUNDER));
    let rest = power - high - low;
    let bent = rest - rest * rest * (0.166_666_25 - rest * rest * 0.002_766_733_3);
    let doublings = f32::from_bits(rounded.to_bits().wrapping_add(127) << 23);
    (1.0 + (rest * bent / (2.0 - bent) - low + (power - high))) * doublings
}

#[cfg(test)]
mod tests {
    #[test]
    fn exp_agrees_with_the_librarys() {
        for power in (-80_000..80_000).map(|step| step as f32 / 1000.0) {
            assert!(super::exp(power).to_bits().abs_diff(libm::expf(power).to_bits()) <= 1, "{power}");
        }
    }
}
