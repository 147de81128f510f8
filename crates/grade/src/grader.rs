use std::io::Write;

use anyhow::{Context, Result, bail};
use data::{Doubt, Fall, Kind, MISSING, OTHER, Preprocessing, Shape, Source, has_record};
use model::LoneTower;
use serde::{Deserialize, Serialize};

use crate::graded::Graded;

const HIGHEST_GRADE: f32 = 7.0;
/// Fewer rows than this may be an update, whose customers need be no fair sample of the table.
const MIN_CHECKED_ROWS: u64 = 1000;

/// A higher grade is a higher risk. A row that is all null has none.
pub(crate) type Grade = Option<i8>;

/// It holds quantiles of raw values, so it belongs beside the raw table.
pub struct Grader {
    pub(crate) preprocessing: Preprocessing,
    /// How its table was read, and so how to read rows that come with no description.
    pub(crate) shape: Shape,
    pub(crate) tower: LoneTower,
    pub(crate) bands: Bands,
    /// Of the table that it was fitted to. The trainer sees only grades, so it cannot notice an empty column.
    pub(crate) fullness: Fullness,
    /// See [`data::reasons::Precision`].
    pub(crate) standard_error: Option<f32>,
}

/// What grading a file showed.
#[derive(Debug)]
pub struct Applied {
    pub rows: usize,
    /// No node sees the raw columns, so nobody else can raise these.
    pub doubts: Vec<Doubt>,
}

/// How many rows have a record, and how many of those have a value in each column.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Fullness {
    records: u64,
    values: Vec<u64>,
    /// How many values each cell of a column has, from the lowest number's.
    #[serde(default)]
    spreads: Vec<Vec<u64>>,
    /// The values but for rare and unseen categories.
    #[serde(default)]
    recognised: Vec<u64>,
}

impl Fullness {
    pub fn add(&mut self, cells: &[u8], bins: &Preprocessing) {
        if self.values.is_empty() {
            self.spreads = vec![vec![0; 256]; bins.columns().len()];
            self.values = vec![0; self.spreads.len()];
            self.recognised = self.values.clone();
        }
        let kinds = Vec::from_iter(bins.kinds());
        for row in cells.chunks(self.values.len()).filter(|row| has_record(row)) {
            self.records += 1;
            for (at, &cell) in row.iter().enumerate().filter(|&(_, &cell)| cell != MISSING) {
                self.values[at] += 1;
                self.recognised[at] += u64::from(cell != OTHER || kinds[at] != Kind::Categories);
                // A number's cell is signed.
                self.spreads[at][usize::from(cell ^ 0x80)] += 1;
            }
        }
    }

    /// The first column that has lost over a third of its values, with what has become of them.
    fn collapse_since(&self, earlier: &Self, bins: &Preprocessing) -> Option<(usize, &'static str)> {
        let lost = earlier.values.iter().zip(&self.values).position(|(&before, &now)| {
            Fall::of_part((before, earlier.records), (now, self.records)) == Some(Fall::Collapse)
        });
        let spreads = || earlier.spreads.iter().zip(&self.spreads);
        let moved = spreads()
            .enumerate()
            .position(|(at, (before, now))| bins.has_a_unit(at) && has_moved(before, now));
        let stuck = spreads().enumerate().position(|(at, (before, now))| {
            // Time takes a few dates all into the last bin.
            let may_stick = bins.has_a_unit(at) || bins.kinds().nth(at) == Some(Kind::Categories);
            bins.tells_apart(at) && (has_lost_a_side(before, now) || may_stick && is_stuck(before, now))
        });
        let stuck = stuck.map(|at| (at, " of one kind, as when every flag turns false,"));
        let moved = moved.map(|at| (at, " to another part of its range, as when a unit changes,"));
        let renamed =
            earlier.recognised.iter().zip(&self.recognised).enumerate().position(|(at, (&before, &now))| {
                bins.tells_apart(at)
                    && Fall::of_part((before, earlier.values[at]), (now, self.values[at]))
                        == Some(Fall::Collapse)
            });
        let renamed = renamed.map(|at| (at, " to new categories"));
        lost.map(|at| (at, "")).or(moved).or(renamed).or(stuck)
    }
}

/// Whether a column had just two values, and one of them has gone where chance cannot explain that.
fn has_lost_a_side(before: &[u64], now: &[u64]) -> bool {
    let sides = Vec::from_iter(before.iter().zip(now).filter(|(before, _)| **before > 0));
    let [all_before, all_now] = [before, now].map(|it| it.iter().sum());
    let is_gone = |&(&before, &now): &(&u64, &u64)| {
        now == 0 && Fall::of_part((before, all_before), (0, all_now)).is_some()
    };
    sides.len() == 2 && sides.iter().any(is_gone)
}

/// Whether the values other than the present commonest have fallen to under a tenth, where chance cannot explain that.
/// It is asked only of a column that mostly had that value, or was a flag but for some rare values.
fn is_stuck(before: &[u64], now: &[u64]) -> bool {
    let Some((usual_before, usual_now)) = before.iter().zip(now).max_by_key(|it| it.1) else { return false };
    let [all_before, all_now] = [before, now].map(|it| it.iter().sum::<u64>());
    let (others_before, others_now) = (all_before - usual_before, all_now - usual_now);
    let mut counts = before.to_vec();
    counts.sort_unstable();
    let was_a_flag = 10 * counts.iter().rev().take(2).sum::<u64>() > 9 * all_before;
    (was_a_flag || *usual_before > others_before)
        && Fall::of_part((others_before, all_before), (others_now, all_now)).is_some()
        && 10.0 * (others_now as f64 / all_now as f64) < others_before as f64 / all_before as f64
}

/// Whether some stretch of a column's range has lost over a third of all its values, which is Kuiper's statistic.
/// A new unit leaves zeros alone, so this is also asked of the values other than the commonest.
fn has_moved(before: &[u64], now: &[u64]) -> bool {
    let commonest = (0..before.len()).max_by_key(|&cell| before[cell]);
    [None, commonest].into_iter().any(|left_out| {
        let cells = || before.iter().zip(now).enumerate().filter(|it| Some(it.0) != left_out).map(|it| it.1);
        let (all_before, all_now) =
            cells().fold((0, 0), |sums, (before, now)| (sums.0 + before, sums.1 + now));
        let (mut lead, mut least, mut most) = (0f64, 0f64, 0f64);
        for (&before, &now) in cells() {
            lead += before as f64 / all_before.max(1) as f64 - now as f64 / all_now.max(1) as f64;
            (least, most) = (least.min(lead), most.max(lead));
        }
        let judged = all_before.min(all_now);
        Fall::of(judged, ((1.0 - most + least) * judged as f64) as u64) == Some(Fall::Collapse)
    })
}

/// A grade counts bands from the mean score.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Bands {
    mean: f32,
    deviation: f32,
    /// In standard deviations.
    pub width: f32,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Stored {
    bands: Bands,
    preprocessing: Preprocessing,
    /// A grader from before release 6.0.0 has none, and reads plain files.
    #[serde(default)]
    shape: Shape,
    tower: Vec<f32>,
    #[serde(default)]
    fullness: Fullness,
    standard_error: Option<f32>,
}

impl Bands {
    pub fn around(scores: impl Iterator<Item = f32> + Clone, width: f32) -> Self {
        let (scores, count) = (scores.clone().map(f64::from), scores.count().max(1) as f64);
        let mean = scores.clone().sum::<f64>() / count;
        let variance = scores.map(|score| (score - mean).powi(2)).sum::<f64>() / count;
        // Scores that are all but equal get one grade, and not a grade for each rounding error.
        Self { mean: mean as f32, deviation: (variance.sqrt() as f32).max(1e-4), width }
    }

    pub fn grade(self, score: f32) -> i8 {
        ((score - self.mean) / self.deviation / self.width).round().clamp(-HIGHEST_GRADE, HIGHEST_GRADE) as i8
    }
}

impl Grader {
    pub fn to_json(&self) -> Result<Vec<u8>> {
        let (preprocessing, tower) = (self.preprocessing.clone(), self.tower.weights().to_vec());
        Ok(serde_json::to_vec(&Stored {
            bands: self.bands,
            preprocessing,
            shape: self.shape.clone(),
            tower,
            fullness: self.fullness.clone(),
            standard_error: self.standard_error,
        })?)
    }

    pub fn from_json(json: &[u8]) -> Result<Self> {
        let Stored { bands, preprocessing, shape, tower, fullness, standard_error } =
            serde_json::from_slice(json)?;
        let tower = LoneTower::from_weights(preprocessing.inputs(), &tower);
        Ok(Self {
            tower: tower.context("its tower does not fit its columns")?,
            preprocessing,
            shape,
            bands,
            fullness,
            standard_error,
        })
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// The same grader, which will grade a table however many values its columns have lost.
    #[must_use]
    pub fn accepting_change(self) -> Self {
        Self { fullness: Fullness::default(), ..self }
    }

    /// Writes `customer_id` and `grade` for each of the table's rows, as Parquet, sorted by ID.
    pub fn apply(&self, table: &Source, out: impl Write + Send) -> Result<Applied> {
        let (mut fullness, mut graded) = (Fullness::default(), Graded::default());
        let doubts = table.for_each_binned(&self.preprocessing, |binned| {
            fullness.add(&binned.cells, &self.preprocessing);
            graded.extend(binned.ids(), self.grades(&binned.cells));
            Ok(())
        })?;
        let is_judged = fullness.records >= MIN_CHECKED_ROWS;
        if let Some((at, how)) =
            fullness.collapse_since(&self.fullness, &self.preprocessing).filter(|_| is_judged)
            && let Some(column) = self.preprocessing.columns().nth(at)
        {
            bail!(
                "column `{column}` has lost more than a third of its values{how} since the grader was fitted; mend the \
                 table or, if the change is meant, fit the grader again or add `--accept-data-change`"
            );
        }
        Ok(Applied { rows: graded.write(out)?, doubts })
    }

    pub(crate) fn width(&self) -> usize {
        self.preprocessing.columns().len()
    }

    /// The score of each row of cells.
    pub(crate) fn scores(&self, cells: &[u8]) -> Vec<Option<f32>> {
        let (decode, width) = (self.preprocessing.decoder(), self.width());
        let scores =
            self.tower.scores(cells.len() / width, |row, out| decode(&cells[row * width..][..width], out));
        cells.chunks(width).zip(scores).map(|(row, score)| has_record(row).then_some(score)).collect()
    }

    pub(crate) fn grades(&self, cells: &[u8]) -> Vec<Grade> {
        self.scores(cells).into_iter().map(|score| Some(self.bands.grade(score?))).collect()
    }
}
