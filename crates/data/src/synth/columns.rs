//! What a member can see. The factors shape a customer's lasting *habit* for each measure, and a column is
//! one month's noisy view of a habit. So more months give a sharper picture, but never the truth.

use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, Float32Array, Int32Array, StringArray};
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

    /// One cell for each of these rows of a group, from its customer's habit.
    pub fn cells(&self, rows: &[usize], habits: &[f32], rng: SeededRng) -> ArrayRef {
        let noise = (1.0 - self.fidelity * self.fidelity).sqrt();
        let draws_per_row = 1 + usize::from(self.missing > 0.0);
        let views = rows.iter().zip(habits).map(|(row, habit)| {
            let mut rng = rng.after(row * draws_per_row);
            let view = self.fidelity * habit + noise * rng.normal();
            let missing = self.missing > 0.0 && rng.uniform() < self.missing * (1.0 + self.reticence * view);
            (!missing).then_some(view)
        });
        let skewed = |median: f32, view: f32| median * libm::expf(self.skew * view);
        let cents = |amount: f32| (amount * 100.0) as i32 as f32 / 100.0;
        match self.shape {
            Shape::Amount(median) => array::<Float32Array, _>(views, |view| cents(skewed(median, view))),
            Shape::Sometimes(median) => {
                array::<Float32Array, _>(views, |view| cents((skewed(median, view - 0.4) - median).max(0.0)))
            }
            Shape::Count(median) => array::<Int32Array, _>(views, |view| skewed(median, view) as i32),
            Shape::Percent => {
                array::<Int32Array, _>(views, |view| (42.0 + 30.0 * view).clamp(0.0, 100.0) as i32)
            }
            Shape::Flag => array::<BooleanArray, _>(views, |view| view > self.skew),
            Shape::Levels(names) => array::<StringArray, _>(views, |view| {
                let rank = 1.0 / (1.0 + libm::expf(-1.7 * view));
                names[((rank * rank * names.len() as f32) as usize).min(names.len() - 1)]
            }),
        }
    }
}

fn array<A, T>(views: impl Iterator<Item = Option<f32>>, cell: impl Fn(f32) -> T) -> ArrayRef
where
    A: arrow_array::Array + FromIterator<Option<T>> + 'static,
{
    Arc::new(views.map(|view| view.map(&cell)).collect::<A>())
}
