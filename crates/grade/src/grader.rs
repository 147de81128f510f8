use std::io::{self, Write};

use anyhow::{Context, Result, bail};
use charter::column_key;
use data::{
    Calendar, Census, CheckedDates, Doubt, Finding, Preprocessing, RawMonths, Shape, Source, Succession,
    Tolerance, has_record,
};
use model::LoneTower;
use serde::{Deserialize, Serialize};

use crate::{fit::count, graded::Graded};

const HIGHEST_GRADE: f32 = 7.0;
/// Fewer rows than this may be an update, whose customers need be no fair sample of the table.
const MIN_CHECKED_ROWS: u64 = 1000;

/// A higher grade is a higher risk. A row that is all null has none.
pub(crate) type Grade = Option<i8>;

/// It holds quantiles of raw values, so it belongs beside the raw table.
pub struct Grader {
    pub(crate) preprocessing: Preprocessing,
    /// How today's table is read, and so how to read rows that come with no description.
    pub(crate) shape: Shape,
    /// How the table that it was fitted to was read, which may be a history. A grader from before release 8.0.0 does not
    /// say, and was never told of today's table.
    pub(crate) fitted_shape: Option<Shape>,
    pub(crate) tower: LoneTower,
    pub(crate) bands: Bands,
    /// The counts of the table that it was fitted to, or of a dated history's latest rows. The trainer sees only grades,
    /// so it cannot notice a broken column.
    pub(crate) census: Census,
    /// The counts of all a history's rows. A grader from before release 8.0.0 has those as its `census`.
    pub(crate) history: Option<Census>,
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
    /// Says so if changed rows would be read otherwise than this table, and that did not get it refused.
    pub mismatch: Option<String>,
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
    #[serde(default, skip_serializing_if = "Option::is_none")]
    fitted_shape: Option<Shape>,
    tower: Vec<f32>,
    #[serde(default, rename = "fullness")]
    census: Census,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    history: Option<Census>,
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
            fitted_shape: self.fitted_shape.clone(),
            census: self.census.clone(),
            history: self.history.clone(),
            tolerance: self.tolerance.clone(),
            standard_error: self.standard_error,
        })?)
    }

    pub fn from_json(json: &[u8]) -> Result<Self> {
        let Stored {
            bands,
            preprocessing,
            shape,
            fitted_shape,
            tower,
            census,
            history,
            tolerance,
            standard_error,
        } = serde_json::from_slice(json)?;
        let tower = LoneTower::from_weights(preprocessing.inputs(), &tower);
        Ok(Self {
            tower: tower.context("its tower does not fit its columns")?,
            preprocessing,
            shape,
            fitted_shape,
            bands,
            census,
            history,
            tolerance,
            accepts_change: false,
            standard_error,
        })
    }

    pub fn shape(&self) -> &Shape {
        &self.shape
    }

    /// For a grader that was fitted to a history: reads rows that come with no description as today's table is read.
    /// An undated history has no latest rows to hold later tables to, so today's take their place.
    pub fn reading_as(mut self, today: &Source) -> Result<Self> {
        today.require_undated()?;
        if self.history.is_none() {
            let (todays, _) = count(today, &self.preprocessing, None)?;
            self.history = Some(std::mem::replace(&mut self.census, todays));
        }
        let mut tolerance = today.tolerance();
        tolerance.extend(&self.tolerance);
        (self.shape, self.tolerance) = (today.kept_shape(), tolerance);
        Ok(self)
    }

    /// Lets this grader grade a table however broken it looks.
    #[must_use]
    pub fn accepting_change(self) -> Self {
        Self { accepts_change: true, ..self }
    }

    /// Writes `customer_id` and `grade` for each of the table's rows, as Parquet, sorted by ID. A dated table also
    /// keeps its columns of dates, under their names.
    pub fn apply(&self, table: &Source, out: impl Write + Send) -> Result<Applied> {
        // The trainer would name the rows of the graded file, which are in another order.
        let checked = table.is_dated().then(|| table.check_dates(&CheckedDates::default(), &|| Ok(())));
        let calendar = checked.transpose()?.map(|it| it.calendar());
        let (bins, mut census, mut graded) =
            (&self.preprocessing, Census::default(), Graded::like(table, calendar.as_ref()));
        if !self.accepts_change
            && table
                .customers_if_stamps_overrule()?
                .is_some_and(|count| 2 * count as u64 >= self.census.records().max(MIN_CHECKED_ROWS))
        {
            bail!(
                "some customers have a live row and a later deleted one, or two live ones in a folder, and there are \
                 enough to be the whole table, in which each live row would count; give one export without its deleted \
                 rows or, if these are only changed rows, add `--accept-data-change`"
            );
        }
        let doubts = table.for_each_binned(bins, |binned| {
            census.add(&binned.cells, bins);
            census.note_far(&binned.far);
            graded.extend(binned.ids(), self.grades(&binned.cells), &binned.periods);
            Ok(())
        })?;
        let findings = match calendar.filter(|_| !self.accepts_change) {
            Some(calendar) => self.broken_months(table, &calendar)?,
            None => Vec::new(),
        };
        if let Some(Finding { change, .. }) = findings.iter().find(|it| it.halts) {
            bail!(
                "the history looks broken: {change}; export that month's rows again, with every month in the same unit, \
                 and fit the grader again or, if the change is real, add `--accept-data-change`"
            );
        }
        let is_table = census.records() >= MIN_CHECKED_ROWS;
        let mismatch = self.mismatch(table).filter(|_| is_table);
        if is_table && !self.accepts_change {
            if let Some(mismatch) = mismatch.as_ref().filter(|_| self.fitted_shape.is_some()) {
                bail!("{mismatch}; or, if these are only changed rows, add `--accept-data-change`");
            }
            if let Some(changes) = self.changes(table, &census) {
                // A history without its description looks broken too, and its repeated IDs are the better clue.
                graded.write(io::sink())?;
                bail!(
                    "the table looks broken beside the one that the grader was fitted to. Mend it or, if the change is \
                     meant, fit the grader again or add `--accept-data-change`. What changed: {changes}"
                );
            }
        }
        Ok(Applied { rows: graded.write(out)?, doubts, mismatch })
    }

    /// Finds that a customer's row in this table would get another grade if it came alone, with no description. That is
    /// no matter for a history, which gets no changed rows.
    fn mismatch(&self, table: &Source) -> Option<String> {
        let is_history = table.is_dated() || self.fitted_shape.as_ref().is_some_and(|it| it.may_be_of(table));
        let lines = self.shape.lines_unlike(table, self.fitted_shape.as_ref().unwrap_or(&self.shape));
        (!is_history && !lines.is_empty()).then(|| {
            format!(
                "this table's description differs from the grader's in `{}`, so the grader would read changed rows \
                 otherwise than the table; fit it again to the same table and labels, and give `--today` this \
                 table's TOML file",
                lines.join("`, `")
            )
        })
    }

    /// What a trainer would find in a history's months. It needs bins of that very history, since the grader's put all that is
    /// beyond their own range in one cell.
    fn broken_months(&self, table: &Source, calendar: &Calendar) -> Result<Vec<Finding>> {
        let is_read = |name: &str| self.preprocessing.columns().any(|it| column_key(it) == column_key(name));
        let features = table.features(true);
        let table = &table.clone().without(|name| features.contains(&name) && !is_read(name));
        let bins = Preprocessing::fit(table, true)?;
        let mut months = RawMonths::default();
        table.for_each_binned(&bins, |binned| {
            months.add(&binned, calendar, &bins);
            Ok(())
        })?;
        Ok(months.findings(&bins, &self.tolerance_of(table)))
    }

    fn tolerance_of(&self, table: &Source) -> Tolerance {
        let mut tolerance = table.tolerance();
        tolerance.extend(&self.tolerance);
        tolerance
    }

    /// What is broken in a table with these counts.
    fn changes(&self, table: &Source, census: &Census) -> Option<String> {
        let (bins, tolerance) = (&self.preprocessing, self.tolerance_of(table));
        let history = self.history.as_ref().filter(|it| table.is_dated() || it.is_same_as(census));
        let fitted = history.unwrap_or(&self.census);
        // A grader from release 1.0.0 has counted nothing.
        let fitted = (fitted.records() > 0).then(|| fitted.profile(bins, Tolerance::default()))?;
        // The tests of whole rows are left to the trainer, which has last night's grades to compare with.
        let findings =
            Succession::under(bins, &fitted, &census.profile(bins, tolerance)).findings_in_columns();
        Finding::halt(&Vec::from_iter(findings.into_iter().map(|it| ("", it))))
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
