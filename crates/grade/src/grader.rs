use std::io::Write;

use anyhow::{Context, Result, bail};
use data::{
    Census, CheckedDates, Doubt, Finding, Preprocessing, Shape, Source, Succession, Tolerance, has_record,
};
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
    /// The counts of the table that it was fitted to. The trainer sees only grades, so it cannot notice a broken
    /// column.
    pub(crate) census: Census,
    /// What that table's description allowed, for rows that come with no description.
    pub(crate) tolerance: Tolerance,
    pub(crate) accepts_change: bool,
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
    #[serde(default, rename = "fullness")]
    census: Census,
    #[serde(default)]
    tolerance: Tolerance,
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
            census: self.census.clone(),
            tolerance: self.tolerance.clone(),
            standard_error: self.standard_error,
        })?)
    }

    pub fn from_json(json: &[u8]) -> Result<Self> {
        let Stored { bands, preprocessing, shape, tower, census, tolerance, standard_error } =
            serde_json::from_slice(json)?;
        let tower = LoneTower::from_weights(preprocessing.inputs(), &tower);
        Ok(Self {
            tower: tower.context("its tower does not fit its columns")?,
            preprocessing,
            shape,
            bands,
            census,
            tolerance,
            accepts_change: false,
            standard_error,
        })
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// Lets this grader grade a table however broken it looks.
    #[must_use]
    pub fn accepting_change(self) -> Self {
        Self { accepts_change: true, ..self }
    }

    /// Writes `customer_id` and `grade` for each of the table's rows, as Parquet, sorted by ID. A dated table also
    /// keeps its columns of dates, under their names.
    pub fn apply(&self, table: &Source, out: impl Write + Send) -> Result<Applied> {
        let (bins, mut census, mut graded) = (&self.preprocessing, Census::default(), Graded::like(table));
        if table.is_dated() {
            // The trainer would name the rows of the graded file, which are in another order.
            table.check_dates(&CheckedDates::default(), &|| Ok(()))?;
        }
        let doubts = table.for_each_binned(bins, |binned| {
            census.add(&binned.cells, bins);
            census.note_far(&binned.far);
            graded.extend(binned.ids(), self.grades(&binned.cells), &binned.periods);
            Ok(())
        })?;
        // A grader from release 1.0.0 has counted nothing.
        if census.records() >= MIN_CHECKED_ROWS && self.census.records() > 0 && !self.accepts_change {
            let mut tolerance = table.tolerance();
            tolerance.extend(&self.tolerance);
            let (fitted, now) =
                (self.census.profile(bins, Tolerance::default()), census.profile(bins, tolerance));
            // The tests of whole rows are left to the trainer, which has last night's grades to compare with.
            let findings = Succession::under(bins, &fitted, &now).findings_in_columns();
            if let Some(changes) = Finding::halt(&Vec::from_iter(findings.into_iter().map(|it| ("", it)))) {
                bail!(
                    "the table looks broken beside the one that the grader was fitted to. Mend it or, if the change is \
                     meant, fit the grader again or add `--accept-data-change`. What changed: {changes}"
                );
            }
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
