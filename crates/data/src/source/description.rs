//! `<member>.toml`, which describes a table as its owner already keeps it.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use arrow_array::BooleanArray;
use charter::Digest;
use encoding_rs::{Encoding, UTF_8};
use serde::{Deserialize, Serialize};

use super::{
    Cells, Misfit, Source,
    changes::is_first_mark,
    dated::{Loans, Valid},
    dates::DateOrder,
    days::Zone,
    declared::{ByColumn, DatePattern, NullCode},
    feed_settings::FeedSettings,
    id_form::IdForm,
    notation::{DecimalMark, Notation},
    storage::{self, Storage},
};
use crate::{DataError, ID_COLUMN, LABEL_COLUMN, Problem};

const EXTENSIONS: [&str; 4] = ["parquet", "csv", "world", "toml"];

/// Where a table is, and how to read it. A plain file has one too, with every default.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Description {
    /// A file, a folder of partitions, or `s3://bucket/prefix`.
    pub source: PathBuf,
    pub id: Option<String>,
    #[serde(default)]
    pub(super) id_form: IdForm,
    #[serde(default)]
    pub(super) ignore: Vec<String>,
    #[serde(default)]
    pub(super) csv: Dialect,
    pub(super) missing: Option<ByColumn<Vec<NullCode>>>,
    /// Whether each of these columns marks the kind of change, as `Op` may.
    #[serde(default)]
    pub(super) change_marks: BTreeMap<String, bool>,
    #[serde(default)]
    pub(super) feed: FeedSettings,
    pub(super) label: Option<Label>,
    #[serde(default)]
    pub s3: S3Access,
    pub(super) contains_updates: Option<ContainsUpdates>,
    /// Columns whose distribution may move from night to night. Like `max_loss`, it changes no cell, so no digest covers it.
    #[serde(default)]
    pub volatile: Vec<String>,
    /// The share of the table's customers, or of a column's values, that may go in one night.
    pub max_loss: Option<f64>,
    /// In a history of whole snapshots, the column that has each one's date.
    pub(super) as_of: Option<String>,
    pub(super) valid: Option<Valid>,
    /// The zone whose midnights stand for days, where a history's dates have none of their own.
    pub(super) zone: Option<Zone>,
    /// Only in the bank's history.
    pub loans: Option<Loans>,
    /// In a table of loans, the column of their IDs. Like the customers', it holds no code and no date.
    #[serde(skip)]
    pub(super) loan_id: Option<String>,
    /// Whether it was written for another table, and so may name columns that this one lacks.
    #[serde(skip)]
    pub(super) is_lent: bool,
}

/// Which of a member's updates its table already contains.
#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
pub(super) enum ContainsUpdates {
    /// Those up to this position in its log, so 0 means none.
    Through(u64),
    /// A run refuses this. It is still parsed, so that updates, which follow the same description, go on meanwhile.
    Time,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Dialect {
    pub delimiter: Option<char>,
    pub decimal: Option<DecimalMark>,
    pub dates: Option<Dates>,
    pub encoding: Option<NamedEncoding>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "`csv.dates` must be \"day-first\", \"month-first\", a pattern with a year and a month such as \"%d-%b-%y\", or a table of columns with such patterns"
)]
pub(super) enum Dates {
    Order(DateOrder),
    Patterns(ByColumn<DatePattern>),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(super) struct NamedEncoding(pub &'static Encoding);

/// With no lists, the column holds 0 and 1.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct Label {
    column: Option<String>,
    bad: Vec<Word>,
    good: Vec<Word>,
    /// Outcomes that are not known yet, such as a loan that is still running.
    unknown: Vec<Word>,
}

/// One of a label's values. TOML may give it as a string, a number or a boolean.
#[derive(Clone, Debug, PartialEq, Deserialize)]
#[serde(from = "toml::Value")]
struct Word(String);

/// How to reach a source in S3. The fields mean what they do for a store, and so do their defaults.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct S3Access {
    pub endpoints: Vec<String>,
    pub region: Option<String>,
    pub credentials: Option<PathBuf>,
    pub authority: Option<PathBuf>,
}

/// The sorted names of the members that have a table in a folder. A file that one of the descriptions
/// refers to is not a member of its own.
pub fn members_in(folder: &Path) -> Result<Vec<String>, DataError> {
    let paths: io::Result<Vec<_>> =
        fs::read_dir(folder).and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect());
    let mut paths = paths.map_err(|cause| Problem::from(cause).at(folder))?;
    let described = paths.iter().filter(|path| is_toml(path)).flat_map(|path| Description::at(path));
    let referred =
        described.flat_map(|it| [Some(it.source), it.s3.credentials, it.loans.map(|it| it.source)]);
    let referred = Vec::from_iter(referred.flatten());
    paths.retain(|path| !referred.iter().any(|other| is_same_file(path, other)));
    let member = |path: &PathBuf| {
        let (stem, extension) = (path.file_stem()?.to_str()?, path.extension()?.to_str()?);
        (EXTENSIONS.contains(&extension) && !stem.starts_with('.')).then(|| stem.to_owned())
    };
    Ok(paths.iter().filter_map(member).collect::<BTreeSet<_>>().into_iter().collect())
}

impl Description {
    /// Of a member's table in a folder of data: `<member>.parquet`, `.csv`, `.world` or `.toml`.
    pub fn find(folder: &Path, member: &str) -> Result<Self, DataError> {
        let mut found = Vec::new();
        for extension in EXTENSIONS {
            let path = folder.join(format!("{member}.{extension}"));
            if path.try_exists().map_err(|cause| Problem::from(cause).at(&path))? {
                found.push((path, extension));
            }
        }
        let (last, _) = found.last().ok_or(Problem::NoFile(member.into()).at(folder))?;
        let description = Self::at(last)?;
        if is_toml(last) {
            // A description may well be of the file beside it.
            found.retain(|(path, _)| !is_same_file(path, &description.source));
        }
        match &found[..] {
            [(_, one), (_, other), ..] => Err(Problem::TwoFiles(member.into(), one, other).at(folder)),
            _ => Ok(description),
        }
    }

    /// Reads a TOML file. Any other path is taken for the table itself.
    pub fn at(path: &Path) -> Result<Self, DataError> {
        if !is_toml(path) {
            return Ok(Self { source: path.into(), ..Self::default() });
        }
        let text = fs::read_to_string(path).map_err(|cause| Problem::from(cause).at(path))?;
        let mut description = Self::parse(&text).map_err(|problem| problem.at(path))?;
        let source = description.bucket().is_none().then_some(&mut description.source);
        let loans = description.loans.as_mut().map(|it| &mut it.source).filter(|it| bucket_of(it).is_none());
        for relative in
            [source, loans, description.s3.credentials.as_mut(), description.s3.authority.as_mut()]
        {
            relative.into_iter().for_each(|relative| *relative = path.with_file_name("").join(&relative));
        }
        Ok(description)
    }

    fn parse(text: &str) -> Result<Self, Problem> {
        let mut description: Self = toml::from_str(text).map_err(|error| {
            let before = text.get(..error.span().unwrap_or_default().start).unwrap_or_default();
            Problem::NotToml {
                line: before.matches('\n').count() + 1,
                words: error.message().trim_end().into(),
            }
        })?;
        // It is no feature anyway, and to ignore it would take deleted rows for live ones.
        description.ignore.retain(|column| !is_first_mark(column));
        let source = description.source.to_string_lossy();
        let Label { bad, good, unknown, .. } = &description.label.clone().unwrap_or_default();
        let in_use = [Some(description.id()), description.label.as_ref().map(Label::column)];
        let overlap = |these: &[Word], those: &[Word]| {
            these.iter().any(|this| those.iter().any(|that| this.matches(&that.0) || that.matches(&this.0)))
        };
        let fault = if source.contains("://") && description.bucket().is_none() {
            "`source` must be a path, or begin with s3://"
        } else if description
            .bucket()
            .and_then(|it| it.split('/').next())
            .is_some_and(|it| it.contains([':', '@']))
        {
            "`source` must begin with a bucket's name; give a server in `s3.endpoints`, and a key in `s3.credentials`"
        } else if source.is_empty() || source.contains('*') {
            "`source` must name one file or one folder, with no wildcards"
        } else if description.csv.delimiter.is_some_and(|it| !it.is_ascii() || "\"\r\n".contains(it)) {
            "`csv.delimiter` must be one character, such as \";\", \"|\" or \"\\t\""
        } else if bad.is_empty() != good.is_empty() || (bad.is_empty() && !unknown.is_empty()) {
            "`label` needs both `bad` and `good`, or no list at all if its column holds 0 and 1"
        } else if overlap(bad, good) || overlap(bad, unknown) || overlap(good, unknown) {
            "`label` has the same value in two of its lists"
        } else if description.max_loss.is_some_and(|share| !(0.0..=1.0).contains(&share)) {
            "`max_loss` must be a share from 0 to 1, such as 0.1"
        } else if in_use[0] == in_use[1] || in_use.iter().flatten().any(|&it| description.ignores(it)) {
            "`id`, `label` and `ignore` must name different columns"
        } else if let Some(fault) = description.fault_of_dates() {
            fault
        } else {
            return Ok(description.clone());
        };
        Err(Problem::BadDescription(fault))
    }

    /// `bucket/prefix`, if the source is in S3.
    pub fn bucket(&self) -> Option<&str> {
        bucket_of(&self.source)
    }

    /// Opens a table on this machine. This crate has no network code, so one in S3 needs [`Self::open_in`].
    pub fn open(self) -> Result<Source, DataError> {
        let local = self.local_storage()?;
        self.open_in(local)
    }

    pub fn local_storage(&self) -> Result<Arc<dyn Storage>, DataError> {
        let local = if self.bucket().is_some() { Err(Problem::NotLocal) } else { storage::at(&self.source) };
        local.map_err(|problem| problem.at(&self.source))
    }

    pub fn open_in(self, storage: Arc<dyn Storage>) -> Result<Source, DataError> {
        let (path, source) = (self.source.clone(), Source::open(self, storage, None)?);
        // A misspelt name would leave in the very column that the owner meant to keep out.
        source.ignored_in_vain().map_or(Ok(()), |column| Err(Problem::NothingToIgnore(column).at(&path)))?;
        source
            .described_in_vain()
            .map_or(Ok(()), |column| Err(Problem::NothingToDescribe(column).at(&path)))?;
        Ok(source)
    }

    /// A digest of all that decides which cells the bytes give. Where they are kept may differ from machine to machine.
    pub(super) fn reading(&self) -> Digest {
        let Label { bad, good, unknown, .. } = self.label.clone().unwrap_or_default();
        let lists = [bad, good, unknown].map(|words| BTreeSet::from_iter(words.into_iter().map(|it| it.0)));
        let dialect =
            (self.csv.delimiter.filter(|&it| it != ','), self.csv.decimal == Some(DecimalMark::Comma));
        let digest = Digest::of_json(&(
            self.id(),
            self.label_column(),
            lists,
            BTreeSet::from_iter(&self.ignore),
            dialect,
        ));
        // Stores hold these digests, so a description that has none of the following must keep the one above.
        let more = (self.id_form.clone(), self.csv.encoding().map(Encoding::name), self.csv.dates.as_ref());
        let digest = if more == Default::default() { digest } else { digest.then(Digest::of_json(&more)) };
        let dates = (&self.as_of, &self.valid);
        let digest = if self.is_dated() { digest.then(Digest::of_json(&dates)) } else { digest };
        let digest = self.zone.map_or(digest, |zone| digest.then(Digest::of_json(&zone)));
        if self.missing.is_none() && self.change_marks.is_empty() {
            return digest;
        }
        digest.then(Digest::of_json(&(&self.missing, &self.change_marks)))
    }

    /// A digest of what an update would be misread without: where the ID is, its form, and what its cells mean.
    pub fn shape(&self) -> Digest {
        Self { ignore: Vec::new(), label: None, ..self.clone() }.reading()
    }

    pub(super) fn null_codes(&self, column: &str) -> &[NullCode] {
        self.missing.as_ref().and_then(|it| it.of(column)).map_or(&[], Vec::as_slice)
    }

    /// How a feed's columns of order are read. A counter passes through every number, so none that is listed for all
    /// columns means "no value" there.
    pub(super) fn of_order(&self) -> Self {
        let mut description = self.clone();
        if let Some(ByColumn::Every(codes)) = &mut description.missing {
            codes.retain(|code| !code.is_number());
        }
        description
    }

    pub(super) fn date_patterns(&self) -> Option<&ByColumn<DatePattern>> {
        if let Some(Dates::Patterns(patterns)) = &self.csv.dates { Some(patterns) } else { None }
    }

    /// A mark's cells, with its dates in ISO 8601. No code for "no value" applies, since it could hide a deletion.
    pub(super) fn with_stated_dates(&self, column: &str, cells: Cells) -> Cells {
        self.date_patterns().and_then(|it| cells.with_dates_of(it.of(column)?)).unwrap_or(cells)
    }

    /// The columns that `missing` or `csv.dates` names.
    pub(super) fn named_features(&self) -> impl Iterator<Item = &String> {
        let dated = self.date_patterns().into_iter().flat_map(ByColumn::named);
        self.missing.iter().flat_map(ByColumn::named).chain(dated)
    }

    /// Whether [`Self::interpret`] may change any cell of this feature, even if its file gives it a type.
    pub(super) fn rewrites(&self, column: &str) -> bool {
        !self.null_codes(column).is_empty() || self.date_patterns().is_some_and(|it| it.of(column).is_some())
    }

    /// A feature's cells with the stated notation, with nulls for its codes, and with its dates in ISO 8601.
    pub(super) fn interpret(&self, column: &str, cells: Cells) -> Cells {
        if self.loan_id.as_ref().is_some_and(|id| charter::column_key(id) == charter::column_key(column)) {
            return cells;
        }
        let cells = cells.written_in(self.csv.notation());
        let without_codes =
            |cells: Cells| cells.without_codes(self.null_codes(column), Notation::default()).unwrap_or(cells);
        let cells = without_codes(cells);
        // A code may be given as the file writes it, or as the date that it is.
        let dated = self.date_patterns().and_then(|it| cells.with_dates_of(it.of(column)?));
        dated.map_or(cells, without_codes)
    }

    pub(crate) fn id(&self) -> &str {
        self.id.as_deref().unwrap_or(ID_COLUMN)
    }

    pub(crate) fn label_column(&self) -> &str {
        self.label.as_ref().map_or(LABEL_COLUMN, Label::column)
    }

    pub(super) fn ignores(&self, column: &str) -> bool {
        self.ignore.iter().any(|ignored| ignored == column)
    }
}

impl Dialect {
    /// What it states for text in any format.
    pub fn notation(&self) -> Notation {
        let order = if let Some(Dates::Order(order)) = self.dates { Some(order) } else { None };
        Notation { mark: self.decimal, order, ..Notation::default() }
    }

    /// `None` for UTF-8, which is checked and not decoded, so that a bad byte is refused and not replaced.
    pub fn encoding(&self) -> Option<&'static Encoding> {
        self.encoding.map(|named| named.0).filter(|&it| it != UTF_8)
    }
}

impl From<NamedEncoding> for String {
    fn from(named: NamedEncoding) -> Self {
        named.0.name().into()
    }
}

impl TryFrom<String> for NamedEncoding {
    type Error = &'static str;

    fn try_from(label: String) -> Result<Self, Self::Error> {
        let known = Encoding::for_label_no_replacement(label.as_bytes()).map(Self);
        known.ok_or("`csv.encoding` must be a name such as \"windows-1252\", \"latin1\", \"shift_jis\" or \"utf-16le\"")
    }
}

impl Label {
    fn column(&self) -> &str {
        self.column.as_deref().unwrap_or(LABEL_COLUMN)
    }

    /// Turns the owner's words into booleans, where true is a default.
    pub fn translate(&self, cells: &Cells) -> Result<Cells, Misfit> {
        let lists = [(&self.bad, Some(true)), (&self.good, Some(false)), (&self.unknown, None)];
        let label = |at: usize| {
            let word = cells.value(at);
            let list = lists.iter().find(|(words, _)| words.iter().any(|it| it.matches(word.trim())));
            list.map(|&(_, label)| label).or_else(|| cells.is_null(at).then_some(None)).ok_or(Misfit(at))
        };
        let labels = match self.bad[..] {
            [] => cells.labels()?,
            _ => (0..cells.len()).map(label).collect::<Result<_, _>>()?,
        };
        Ok(Cells::Typed(Arc::new(BooleanArray::from(labels))))
    }
}

impl TryFrom<toml::Value> for ContainsUpdates {
    type Error = &'static str;

    fn try_from(value: toml::Value) -> Result<Self, Self::Error> {
        let parsed = match value {
            toml::Value::Integer(position) => position.try_into().ok().map(Self::Through),
            toml::Value::Datetime(_) => Some(Self::Time),
            _ => None,
        };
        parsed.ok_or("`contains_updates` must be a position in the log of updates, such as 0 or 1207")
    }
}

impl From<toml::Value> for Word {
    fn from(value: toml::Value) -> Self {
        Self(value.as_str().map_or_else(|| value.to_string(), |word| word.trim().into()))
    }
}

impl Word {
    /// A column of codes that has a null is written by pandas as 2.0, and its booleans as True. Any other
    /// spelling may be another code, as `01` and `1` are, or `1.1` and `1.10`.
    fn matches(&self, cell: &str) -> bool {
        let is_boolean = matches!(self.0.as_str(), "true" | "false");
        without_empty_fraction(&self.0) == without_empty_fraction(cell)
            || (is_boolean && self.0.eq_ignore_ascii_case(cell))
    }
}

fn without_empty_fraction(code: &str) -> &str {
    let is_whole = |(whole, fraction): &(&str, &str)| {
        whole.parse::<i128>().is_ok() && fraction.bytes().all(|digit| digit == b'0')
    };
    code.split_once('.').filter(is_whole).map_or(code, |(whole, _)| whole)
}

fn bucket_of(source: &Path) -> Option<&str> {
    let source = source.to_str()?;
    source.strip_prefix("s3://").or(source.strip_prefix("s3a://"))
}

pub(super) fn is_toml(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "toml")
}

fn is_same_file(one: &Path, other: &Path) -> bool {
    let real = |path: &Path| Some(path.with_file_name(".").canonicalize().ok()?.join(path.file_name()?));
    real(one).is_some_and(|one| Some(one) == real(other))
}
