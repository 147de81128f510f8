//! Fitting a grader, and finding what it tells of the risk and what it gives away.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Context, Result, bail, ensure};
use charter::{Charter, CustomerKey, Epsilon};
use data::{Calendar, Census, CheckedDates, Gauges, Month, Preprocessing, Source, has_record};
use model::{LoneTower, auc_behind, is_plausible, rate_behind, standard_error};
use serde::Serialize;

use crate::{Grader, grader::Bands, sample};

/// In standard deviations of the score. Fifteen such bands cover nearly everyone.
const BAND_WIDTH: f32 = 0.375;
/// The factor by which the bands are widened, again and again, until the exposures are within their limit.
const WIDENING: f32 = 1.08;
const FOLDS: usize = 5;
const MIN_PER_OUTCOME: usize = 20;

pub struct Settings<'a> {
    /// The noise that the labels already carry.
    pub label_epsilon: Epsilon,
    /// The most that any column may be exposed.
    pub max_exposure: Option<f64>,
    /// Graders whose grades the bank has had already.
    pub earlier: &'a [Grader],
    /// The grader reads no column that this bans.
    pub charter: Option<&'a Charter>,
}

/// What a member should see before it adopts a grader.
#[derive(Debug, Serialize)]
pub struct Findings {
    /// Of the grades alone, by cross-validation. From noisy labels, it is an estimate for the true ones.
    pub auc: f64,
    /// What `auc` would be with no limit on exposure.
    pub auc_without_limit: f64,
    /// By column, read or not, for this grader together with the earlier ones. See [`Gauges::exposure`].
    pub exposure: BTreeMap<String, f64>,
    /// In standard deviations of the score.
    pub band_width: f32,
    pub labelled_rows: usize,
    /// The labels that were read, but whose customers have no record in the table.
    pub unmatched_labels: usize,
    pub warnings: Vec<String>,
}

/// Fits a grader. Equal rows and labels give equal graders, in whatever order their files hold them.
pub fn fit(table: Source, labels: &Source, settings: &Settings) -> Result<(Grader, Findings)> {
    let dates =
        table.is_dated().then(|| table.check_dates(&CheckedDates::default(), &|| Ok(()))).transpose()?;
    let calendar = dates.as_ref().map(CheckedDates::calendar);
    // The exposures are measured on rows that whoever made the labels has no say in.
    let views = sample::views(&table, dates.as_ref())?;
    let known = known_groups(&table, settings.earlier, &views.keys)?;
    let (mut gauges, mut warnings) = (Gauges::new(&views), Vec::new());
    let is_banned = |column: &str| settings.charter.is_some_and(|charter| charter.bans(column));
    for (name, alone) in table.each_unread(is_banned) {
        // A column may be left out just because it cannot be read, as one of lists.
        if let Err(error) = gauges.add(&alone) {
            warnings.push(format!(
                "the exposure of the column `{name}`, which is left out, is not known: {error}"
            ));
        }
    }
    let table = table.without(is_banned);
    gauges.add(&table)?;
    let (table, preprocessing) = fit_bins(table, &mut warnings)?;
    ensure!(preprocessing.inputs() > 0, "the table has no column that varies and that a grader may read");

    let mut lesson = learn((&table, calendar.as_ref()), &preprocessing, labels, settings.label_epsilon)?;
    let (cells, doubts) = sample::cells(&table, &preprocessing, &views.keys)?;
    let (census, history) = count(&table, &preprocessing, calendar.as_ref().zip(views.latest))?;
    warnings.append(&mut lesson.warnings);
    warnings.extend(doubts.iter().map(data::Doubt::with_advice));

    let unplaced = Bands::around([].into_iter(), BAND_WIDTH);
    let mut grader = Grader {
        preprocessing,
        shape: table.kept_shape(),
        tower: lesson.tower.clone(),
        bands: unplaced,
        fitted_shape: Some(table.kept_shape()),
        census,
        history,
        tolerance: table.tolerance(),
        accepts_change: false,
        standard_error: Some(lesson.standard_error()),
    };
    let scores = grader.scores(&cells);
    grader.bands = Bands::around(scores.iter().flatten().copied(), BAND_WIDTH);
    let limit = settings.max_exposure.unwrap_or(1.0);
    let (exposure, is_silent) = loop {
        let grades: Vec<_> = scores.iter().map(|&score| Some(grader.bands.grade(score?))).collect();
        let groups = known.iter().zip(&grades).map(|(known, grade)| grade.map(|grade| (known, grade)));
        let exposure = gauges.exposure(&Vec::from_iter(groups));
        let is_silent = grades.iter().flatten().all(|&grade| grade == 0);
        match exposure.iter().find(|&(_, &exposure)| exposure > limit) {
            Some((column, exposure)) if is_silent => bail!(
                "the earlier graders alone expose `{column}` at {exposure:.2}, and no new one can take that back; raise the limit"
            ),
            Some(_) => grader.bands.width *= WIDENING,
            None => break (exposure, is_silent),
        }
    };
    warnings.extend(is_silent.then(|| ONE_GRADE.into()));
    let findings = Findings {
        // The folds' towers differ a little from this one, so a few of their rows may still leave the middle band.
        auc: if is_silent { 0.5 } else { lesson.auc(grader.bands.width) },
        auc_without_limit: lesson.auc(BAND_WIDTH),
        exposure,
        band_width: grader.bands.width,
        labelled_rows: lesson.labels.len(),
        unmatched_labels: lesson.unmatched,
        warnings,
    };
    Ok((grader, findings))
}

/// Counts the rows that today's table must resemble, which in a dated history are those that reach its `latest` month. A
/// dated history's rows are also counted all together. A sample would not do: the test of Loss takes a larger table's
/// further rows for newcomers, who need have no values.
pub(crate) fn count(
    table: &Source,
    bins: &Preprocessing,
    latest: Option<(&Calendar, Month)>,
) -> Result<(Census, Option<Census>)> {
    let (mut all, mut todays) = (Census::default(), Census::default());
    table.for_each_of_table(bins, |binned| {
        all.add(&binned.cells, bins);
        let Some((calendar, month)) = latest else { return Ok(()) };
        let moment = month.start();
        let rows = binned.cells.chunks(bins.columns().len()).zip(&binned.periods);
        let rows = rows.filter(|(_, period)| period.is_some_and(|it| calendar.span(it).reaches(moment)));
        todays.add(&Vec::from_iter(rows.flat_map(|(row, _)| row).copied()), bins);
        Ok(())
    })?;
    Ok(if latest.is_some() { (todays, Some(all)) } else { (all, None) })
}

/// A dated history's dates mean something only as the time before a loan's month. A row gets one grade, whichever loans it
/// serves and whenever it is scored, so a grader leaves them out.
fn fit_bins(table: Source, warnings: &mut Vec<String>) -> Result<(Source, Preprocessing)> {
    let bins = Preprocessing::fit(&table, true)?;
    let dates = Vec::from_iter(bins.columns_of_dates().filter(|_| table.is_dated()).map(String::from));
    if dates.is_empty() {
        return Ok((table, bins));
    }
    warnings.push(format!(
        "the dates in `{}` are left out, since a grade cannot depend on its loan's month; export the time since each \
         instead, in days or months",
        dates.join("`, `")
    ));
    let table = table.without(|name| dates.iter().any(|it| it == name));
    let bins = Preprocessing::fit(&table, true)?;
    Ok((table, bins))
}

const ONE_GRADE: &str = "every row gets the same grade, so this grader adds nothing to the model; \
    give it more labels, or a higher limit on exposure";

/// A number for each customer, which is the same for those whom the earlier graders cannot tell apart.
fn known_groups(table: &Source, earlier: &[Grader], customers: &[CustomerKey]) -> Result<Vec<usize>> {
    let mut groups = vec![0; customers.len()];
    for grader in earlier {
        let (cells, _) = sample::cells(table, &grader.preprocessing, customers)
            .context("an earlier grader cannot read the table")?;
        let mut numbers = HashMap::new();
        for (group, grade) in groups.iter_mut().zip(grader.grades(&cells)) {
            let next = numbers.len();
            *group = *numbers.entry((*group, grade)).or_insert(next);
        }
    }
    Ok(groups)
}

/// What the labelled rows taught.
struct Lesson {
    tower: LoneTower,
    labels: Vec<bool>,
    unmatched: usize,
    epsilon: Epsilon,
    /// Each fold's scores, from a tower that had not met its labels. Row `n` is in fold `n % FOLDS`.
    folds: Vec<Vec<f32>>,
    warnings: Vec<String>,
}

/// Refuses the labels of dated loans for a table with no dates, whose rows may show how the loans ended. A file that has
/// all the table's columns is that table itself, and its `month` is one of them.
fn refuse_months(table: &Source, labels: &Source, customers: &[CustomerKey]) -> Result<()> {
    let theirs = labels.features(true);
    let has_months =
        !table.features(true).iter().all(|it| theirs.contains(it)) && labels.dates_a_loan_of(customers);
    ensure!(
        !has_months,
        "the labels give each loan's `month`, but the table has no dates, so its rows may show how the loans ended; \
         give `--table` the history's TOML file, with its `as_of` or `valid`, or, if these rows are older than every \
         loan, leave `month` out of the labels"
    );
    Ok(())
}

fn learn(
    (table, calendar): (&Source, Option<&Calendar>),
    preprocessing: &Preprocessing,
    labels: &Source,
    mut epsilon: Epsilon,
) -> Result<Lesson> {
    let width = preprocessing.columns().len();
    let (customers, outcomes): (Vec<_>, Vec<_>) =
        labels.sample_labels(sample::most_rows(width))?.into_iter().unzip();
    let cells = match calendar {
        Some(it) => {
            sample::cells_as_of((table, it), preprocessing, &customers, &labels.months_of(&customers)?)?
        }
        None => {
            refuse_months(table, labels, &customers)?;
            sample::cells(table, preprocessing, &customers)?.0
        }
    };
    let labels = outcomes;
    let offered = labels.len();
    let all = cells.chunks(width).zip(customers).zip(labels);
    let held =
        all.filter(|((row, _), _)| has_record(row)).map(|((row, key), label)| (row, key.prefix(), label));
    let (rows, customers, labels): (Vec<_>, Vec<_>, Vec<_>) = held.collect();
    let defaults = labels.iter().filter(|&&label| label).count();
    ensure!(
        defaults.min(labels.len() - defaults) >= MIN_PER_OUTCOME,
        "{} of the table's rows have a label, and {defaults} of those defaulted, but a grader needs \
         {MIN_PER_OUTCOME} of each outcome; check that both files write their IDs alike",
        labels.len()
    );
    let mut warnings = Vec::new();
    if !is_plausible(&labels, epsilon) {
        warnings.push(format!(
            "one outcome is rarer than noise of ε = {epsilon} would leave it, so the labels were taken as true ones"
        ));
        epsilon = Epsilon::Off;
    }

    let decode = preprocessing.decoder();
    let tower_without = |fold: Option<usize>| {
        let kept: Vec<_> = (0..rows.len()).filter(|row| Some(row % FOLDS) != fold).collect();
        let (customers, labels): (Vec<_>, Vec<_>) =
            kept.iter().map(|&row| (customers[row], labels[row])).unzip();
        LoneTower::fit(preprocessing.inputs(), &customers, &labels, epsilon, 1.0, |at, out| {
            decode(rows[kept[at]], out)
        })
    };
    let scores_of = |fold: usize| {
        let count = (rows.len() - fold).div_ceil(FOLDS);
        tower_without(Some(fold)).scores(count, |at, out| decode(rows[at * FOLDS + fold], out))
    };
    Ok(Lesson {
        tower: tower_without(None),
        folds: (0..FOLDS).map(scores_of).collect(),
        unmatched: offered - labels.len(),
        labels,
        epsilon,
        warnings,
    })
}

impl Lesson {
    fn standard_error(&self) -> f32 {
        standard_error(self.labels.len() as f64, rate_behind(&self.labels, self.epsilon), self.epsilon)
    }

    fn auc(&self, band_width: f32) -> f64 {
        let graded = self.folds.iter().enumerate().flat_map(|(fold, scores)| {
            let bands = Bands::around(scores.iter().copied(), band_width);
            let grades = scores.iter().map(move |&score| f64::from(bands.grade(score)));
            grades.zip(self.labels[fold..].iter().copied().step_by(FOLDS))
        });
        auc_behind(report::auc(&graded.collect::<Vec<_>>()), &self.labels, self.epsilon)
    }
}
