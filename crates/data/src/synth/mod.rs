//! A made-up consortium whose files look like real ones, at any size.
//!
//! Hidden factors decide who defaults (`risk`), and each member records noisy traces of those it can see
//! (`columns`). A customer is a function of the seed and their index, so nothing is kept for each.

mod catalogue;
mod columns;
mod dated;
mod file;
mod lives;
mod risk;
mod rng;

use std::{
    f64::consts::SQRT_2,
    fs, io,
    ops::Range,
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use charter::{CustomerId, MAX_MEMBERS, MIN_MEMBERS};

pub(crate) use self::file::MemberFile;
pub use self::lives::Application;
use self::{
    catalogue::BUSINESSES,
    dated::Book,
    risk::{Factors, Risk},
    rng::SeededRng,
};
use crate::{DataError, HISTORY, Roster};

const MAX_FEATURES: usize = 8_000;
const MAX_MONTHS: u32 = 240;
/// The share of a dated world's customers who take a loan each month, unless the settings say.
const APPLYING: f64 = 1.0 / 30.0;
/// Since a world's history, one customer in this many has left, and as many have joined.
const TURNOVER: u64 = 10;
/// Below a world's folder: how the customers with no label will turn out.
const OUTCOMES: &str = "future/outcomes.parquet";
/// How the columns are shared among the members, in the catalogue's order.
const COLUMN_WEIGHTS: [usize; MAX_MEMBERS] = [12, 9, 11, 8, 10, 9, 8, 10];

#[derive(Clone, Debug, PartialEq, serde::Serialize, serde::Deserialize, clap::Args)]
#[serde(deny_unknown_fields)]
pub struct Settings {
    /// How many customers the bank has.
    #[arg(long, value_name = "N")]
    pub customers: u64,
    /// Columns of all members together.
    #[arg(long, default_value_t = Settings::default().features)]
    pub features: usize,
    /// From 3 to 8.
    #[arg(long, default_value_t = Settings::default().members)]
    pub members: usize,
    /// Of the additive signal's variance, the share that every member sees. The rest is private to one.
    #[arg(long, default_value_t = Settings::default().shared)]
    pub shared: f64,
    /// Of all the signal's variance, the share that only two members together can see.
    #[arg(long, default_value_t = Settings::default().interactions)]
    pub interactions: f64,
    /// Of all the signal's variance, the share that comes from the loan's terms. Above 0, the bank's file gains
    /// the columns `amount` and `term`.
    #[arg(long, default_value_t = Settings::default().application)]
    #[serde(default)]
    pub application: f64,
    /// Of that, the share that acts through the other members: a large loan makes their columns matter more.
    #[arg(long, default_value_t = Settings::default().application_interactions)]
    #[serde(default)]
    pub application_interactions: f64,
    /// The variance of the bank's private signal, over another member's. It sees repayments, so it knows more.
    #[arg(long, default_value_t = Settings::default().bank_weight)]
    pub bank_weight: f64,
    /// How many members, counted from the last, have columns that tell nothing.
    #[arg(long, default_value_t = Settings::default().useless)]
    pub useless: usize,
    /// The share of cells that are null.
    #[arg(long, default_value_t = Settings::default().missing)]
    pub missing: f64,
    /// The share of columns that are strings.
    #[arg(long, default_value_t = Settings::default().categories)]
    pub categories: f64,
    /// The share of customers that each member but the bank lacks.
    #[arg(long, default_value_t = Settings::default().absent)]
    pub absent: f64,
    /// The share that the last member lacks. The members before it are then spaced evenly from `--absent` to this.
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absent_last: Option<f64>,
    /// How far having no record goes with having thin means, which is risky. It is a correlation, from 0 to 1.
    #[arg(long)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absence_signal: Option<f64>,
    /// How many more people there are, whom the bank does not know. The other members hold their usual share of them.
    #[arg(long, value_name = "N")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub strangers: Option<u64>,
    /// The share of customers with a null label.
    #[arg(long, default_value_t = Settings::default().unlabelled)]
    pub unlabelled: f64,
    /// The share of customers who default.
    #[arg(long, default_value_t = Settings::default().default_rate)]
    pub default_rate: f64,
    /// How far a default that has happened shows in today's rows, in standard deviations of the customer's habits.
    /// In a dated book it shows in every later snapshot, and 0 stands for 1.5.
    #[arg(long, default_value_t = Settings::default().arrears)]
    #[serde(default)]
    pub arrears: f64,
    /// Also write `history/`, with the rows as they stood before the outcomes, and put the labels there. A tenth of
    /// its customers have since left, and as many have joined.
    #[arg(long)]
    #[serde(default)]
    pub history: bool,
    /// Write a dated book: `history/` has this many months of loans from January 2024, and each member's rows at every
    /// month's end. A larger number gives the same world that much later.
    #[arg(long, value_name = "N", conflicts_with = "history")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub months: Option<u32>,
    /// The share of a dated book's customers who take a loan each month. It is a thirtieth unless given.
    #[arg(long, value_name = "SHARE", requires = "months")]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub applying: Option<f64>,
    /// The same settings and seed give the same files.
    #[arg(long, default_value_t = Settings::default().seed)]
    pub seed: u64,
}

impl Default for Settings {
    fn default() -> Self {
        Self {
            customers: 100_000,
            features: 200,
            members: 5,
            shared: 0.5,
            interactions: 0.05,
            application: 0.0,
            application_interactions: 0.0,
            bank_weight: 2.0,
            useless: 0,
            missing: 0.05,
            categories: 0.05,
            absent: 0.02,
            absent_last: None,
            absence_signal: None,
            strangers: None,
            unlabelled: 0.0,
            default_rate: 0.08,
            arrears: 0.0,
            history: false,
            months: None,
            applying: None,
            seed: 0,
        }
    }
}

impl Settings {
    fn check(&self) -> Result<(), DataError> {
        let bounds = [
            ("customers", self.customers as f64, 1.0, Roster::MAX_ROWS as f64),
            ("members", self.members as f64, MIN_MEMBERS as f64, MAX_MEMBERS as f64),
            ("features", self.features as f64, self.members as f64, MAX_FEATURES as f64),
            ("shared", self.shared, 0.0, 1.0),
            ("interactions", self.interactions, 0.0, 1.0),
            ("application", self.application, 0.0, 1.0),
            ("application_interactions", self.application_interactions, 0.0, 1.0),
            ("bank_weight", self.bank_weight, 0.0, 1000.0),
            ("useless", self.useless as f64, 0.0, self.members as f64),
            ("missing", self.missing, 0.0, 0.9),
            ("categories", self.categories, 0.0, 1.0),
            ("absent", self.absent, 0.0, 0.9),
            ("absent_last", self.absent_last.unwrap_or_default(), 0.0, 0.9),
            ("absence_signal", self.absence_signal.unwrap_or_default(), 0.0, 1.0),
            ("strangers", self.strangers.unwrap_or_default() as f64, 0.0, Roster::MAX_ROWS as f64),
            ("unlabelled", self.unlabelled, 0.0, 1.0),
            ("default_rate", self.default_rate, 0.001, 0.999),
            ("arrears", self.arrears, 0.0, 5.0),
            ("months", self.months.unwrap_or(1).into(), 1.0, MAX_MONTHS.into()),
            ("applying", self.applying.unwrap_or_default(), 0.0, 1.0),
        ];
        match bounds.into_iter().find(|&(_, value, low, high)| !(low..=high).contains(&value)) {
            Some((name, value, low, high)) => {
                Err(DataError::Settings(format!("`{name}` is {value}, but must be from {low} to {high}")))
            }
            None => Ok(()),
        }
    }

    /// The share of people that a member other than the bank lacks.
    fn absent_at(&self, member: usize) -> f64 {
        let spread = self.absent_last.map_or(0.0, |last| last - self.absent);
        self.absent + spread * (member - 1) as f64 / (self.members - 2) as f64
    }

    /// How many people a member could hold.
    fn people_at(&self, member: usize) -> u64 {
        self.customers + self.strangers.filter(|_| member > 0).unwrap_or_default()
    }

    /// Every member has one column, and the rest go by weight.
    fn columns_of(&self, member: usize) -> usize {
        let weight_before = |member: usize| COLUMN_WEIGHTS[..member].iter().sum::<usize>();
        let before =
            |member| (self.features - self.members) * weight_before(member) / weight_before(self.members);
        1 + before(member + 1) - before(member)
    }
}

/// Each has a generator of its own, so that changing one setting leaves the rest of the world as it was.
#[derive(Clone, Copy)]
enum Purpose {
    Id,
    Factors,
    Outcome,
    Labelled,
    Absence,
    Calibration,
    Columns,
    Order,
    Quirks,
    Cells,
    Applications,
    Years,
    Terms,
    Rewrites,
    Days,
}

/// Customers are numbered from 0, and those who joined after the history come last. Then come the strangers. The
/// numbers appear in no file.
#[derive(Clone, Debug)]
pub struct World {
    settings: Settings,
    root: SeededRng,
    risk: Risk,
}

impl World {
    pub fn new(settings: Settings) -> Result<Self, DataError> {
        settings.check()?;
        let root = SeededRng::new(settings.seed);
        Ok(Self { risk: Risk::calibrate(&settings, root.fork(Purpose::Calibration as u64)), root, settings })
    }

    pub fn settings(&self) -> &Settings {
        &self.settings
    }

    /// The members' names, the bank's first.
    pub fn members(&self) -> impl Iterator<Item = &'static str> + use<> {
        BUSINESSES[..self.settings.members].iter().map(|business| business.member)
    }

    /// The world as it stood before any outcome, if it has a history.
    fn past(&self) -> Option<Self> {
        let settings = Settings { history: false, arrears: 0.0, ..self.settings.clone() };
        self.settings.history.then(|| Self { settings, ..self.clone() })
    }

    fn book(&self) -> Option<Book<'_>> {
        self.settings.months.map(|months| Book { world: self, months })
    }

    /// Today's customers.
    pub fn roster(&self) -> Range<u64> {
        if let Some(months) = self.settings.months {
            return self.people_in(0, months);
        }
        let left = if self.settings.history { self.settings.customers / TURNOVER } else { 0 };
        left..self.settings.customers + left
    }

    /// The rows of all files, counting those that a member lacks.
    pub fn rows(&self) -> u64 {
        if let Some(book) = self.book() {
            return book.rows();
        }
        let today: u64 = (0..self.settings.members).map(|member| self.settings.people_at(member)).sum();
        today + self.past().map_or(0, |past| past.rows())
    }

    /// Writes `<member>.parquet` for each member; a file appears only once it is whole. `progress` is told
    /// the running total of [`Self::rows`]. With a history or arrears, the outcomes still to come are written too.
    pub fn write(&self, folder: &Path, progress: impl Fn(u64) + Sync) -> Result<(), DataError> {
        let rows = AtomicU64::new(0);
        let advance = |more| progress(rows.fetch_add(more, Ordering::Relaxed) + more);
        if let Some(book) = self.book() {
            return book.write(folder, advance);
        }
        let past = self.past();
        for (world, folder) in
            past.iter().map(|past| (past, folder.join(HISTORY))).chain([(self, folder.into())])
        {
            for (member, name) in world.members().enumerate() {
                let path = folder.join(format!("{name}.parquet"));
                write_whole(&path, |file| MemberFile::new(world, member).write(file, advance))?;
            }
        }
        if self.has_outcomes() {
            write_whole(&folder.join(OUTCOMES), |file| file::write_outcomes(self, file))?;
        }
        Ok(())
    }

    /// A file that [`Self::write`] would replace, and that no world wrote. It may be a member's real table.
    pub fn foreign_file_in(&self, folder: &Path) -> Option<PathBuf> {
        if let Some(book) = self.book() {
            return book.foreign_file_in(folder);
        }
        let folders = self.settings.history.then(|| folder.join(HISTORY)).into_iter().chain([folder.into()]);
        let tables =
            folders.flat_map(|it| self.members().map(move |name| it.join(format!("{name}.parquet"))));
        let mut files = tables.chain(self.has_outcomes().then(|| folder.join(OUTCOMES)));
        files.find(|path| path.symlink_metadata().is_ok() && !file::is_synthetic(path))
    }

    fn has_outcomes(&self) -> bool {
        self.settings.history || self.settings.arrears > 0.0
    }

    /// Writes `<member>.world` for each member, which ingests as its Parquet file would and takes no room.
    pub fn write_streamed(&self, folder: &Path) -> Result<(), DataError> {
        if self.book().is_some() {
            return Err(DataError::Settings("a book with `months` cannot be streamed".into()));
        }
        self.past().map_or(Ok(()), |past| past.write_streamed(&folder.join(HISTORY)))?;
        let write =
            |name| fs::write(folder.join(format!("{name}.world")), serde_json::to_vec(&self.settings)?);
        fs::create_dir_all(folder)
            .and_then(|()| self.members().try_for_each(write))
            .map_err(DataError::disk(folder))
    }

    /// A Parquet file with one member's rows of these customers on a later day: the same habits, through other noise.
    pub fn changed_rows(&self, member: usize, indices: &[u64], noise: u64) -> bytes::Bytes {
        MemberFile::new(self, member).changed(indices, noise).expect("memory takes any write").into()
    }

    /// No two indices have the same ID.
    pub fn customer(&self, index: u64) -> CustomerId {
        CustomerId::from(self.customer_number(index))
    }

    /// The ID as the world's files hold it.
    pub fn customer_number(&self, index: u64) -> u64 {
        self.rng(Purpose::Id, index).bits()
    }

    /// The true probability of default, which no model can beat.
    pub fn probability(&self, index: u64) -> f64 {
        self.risk.probability(&self.factors(index))
    }

    /// The loan that the customer took: its amount, and its term in months.
    pub fn loan(&self, index: u64) -> [u32; 2] {
        self.factors(index).loan.terms()
    }

    /// The outcome, whether or not the bank's file shows it.
    pub fn defaults(&self, index: u64) -> bool {
        self.rng(Purpose::Outcome, index).chance(self.probability(index))
    }

    pub fn is_labelled(&self, index: u64) -> bool {
        index < self.settings.customers
            && !self.rng(Purpose::Labelled, index).chance(self.settings.unlabelled)
    }

    /// Whether a member's file has a row for this customer or stranger.
    pub fn holds(&self, member: usize, index: u64) -> bool {
        if member == 0 {
            return self.roster().contains(&index);
        }
        let mut rng = self.rng(Purpose::Absence, index).fork(member as u64);
        let absent = self.settings.absent_at(member);
        let Some(signal) = self.settings.absence_signal else { return !rng.chance(absent) };
        // This is a standard normal too, so the member lacks just its share, whatever the signal.
        let [.., thin_means] = self.factors(index).common.map(f64::from);
        let aloofness = signal * thin_means + (1.0 - signal * signal).sqrt() * f64::from(rng.normal());
        0.5 * libm::erfc(aloofness / SQRT_2) >= absent
    }

    fn factors(&self, index: u64) -> Factors {
        Factors::draw(self.rng(Purpose::Factors, index))
    }

    /// What the members' rows reflect. A customer with no label has had no outcome yet.
    fn factors_today(&self, index: u64) -> Factors {
        let is_in_arrears = self.settings.arrears > 0.0 && self.is_labelled(index) && self.defaults(index);
        let factors = self.factors(index);
        if is_in_arrears { factors.in_arrears(self.settings.arrears as f32) } else { factors }
    }

    fn rng(&self, purpose: Purpose, key: u64) -> SeededRng {
        self.root.fork(purpose as u64).fork(key)
    }
}

fn write_whole(
    path: &Path,
    write: impl FnOnce(fs::File) -> parquet::errors::Result<()>,
) -> Result<(), DataError> {
    let partial = path.with_file_name(format!(".{}.partial", path.file_stem().unwrap_or_default().display()));
    (path.parent().map_or(Ok(()), fs::create_dir_all))
        .and_then(|()| fs::File::create(&partial))
        .and_then(|file| write(file).map_err(io::Error::other))
        .and_then(|()| fs::rename(&partial, path))
        .inspect_err(|_| drop(fs::remove_file(&partial)))
        .map_err(DataError::disk(path))
}
