//! The files that make up a table: which of a folder's count, and the columns that each one gives.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::Read,
    iter,
    ops::Range,
    path::Path,
    sync::{Arc, OnceLock},
};

use arrow_array::BinaryArray;
use arrow_schema::DataType;
use percent_encoding::percent_decode_str;
use unicode_normalization::UnicodeNormalization;

use super::{
    Cells, Description, Kind, MAX_COLUMNS, Notation, Reader,
    csv::CsvReader,
    feed::Feed,
    find_columns,
    header::CsvLayout,
    parquet::Footer,
    storage::{Entry, HUDI_FOLDER, Storage, Window},
    undeclared_marks::{is_metadata, is_nested_mark},
    world::Recipe,
};
use crate::Problem;

/// Where pandas leaves its row numbers. They would only teach the export's order.
const INDEX_COLUMNS: [&str; 3] = ["", "Unnamed: 0", "__index_level_0__"];
const PARQUET_EXTENSIONS: [&str; 3] = ["parquet", "parq", "pq"];
/// What exports and people leave beside a table's files.
const COMPANION_EXTENSIONS: [&str; 4] = ["crc", "md", "metadata", "toml"];
/// Names that are passed over even where the rest of the name is that of a file of rows.
const ROWLESS_NAMES: [&str; 2] = ["manifest", "readme"];
/// JSON may as well hold rows, so it is passed over only if its name has one of these words.
const COMPANION_JSON: [&str; 4] = ["manifest", "metadata", "schema", "summary"];
/// How Hive and Spark write a null in a folder's name.
const NULL_PARTITION: &str = "__HIVE_DEFAULT_PARTITION__";

/// The files that hold rows, by name. Like Spark and Arrow, it passes over names that begin with `_` or `.`.
pub(super) fn list(storage: &dyn Storage) -> Result<Vec<Entry>, Problem> {
    let mut files = storage.list()?;
    if let [only] = &files[..]
        && only.name.is_empty()
    {
        return Ok(files);
    }
    let has = |folder| files.iter().any(|file| file.name.split('/').any(|name| name == folder));
    // S3 may keep the empty marker of that folder after Spark has emptied it.
    let is_marker = |file: &Entry| file.len == 0 && file.name.trim_end_matches('/').ends_with("_temporary");
    if files.iter().any(|file| !is_marker(file) && file.name.split('/').any(|name| name == "_temporary")) {
        return Err(Problem::Unfinished);
    }
    // Delta and Iceberg keep old versions' files in the same folder, and only their logs tell them apart.
    if has("_delta_log") || files.iter().any(|it| it.name.ends_with(".metadata.json")) {
        return Err(Problem::Foreign("a Delta or Iceberg table", "export it as plain Parquet"));
    }
    // Hudi does too, and may keep the newest rows in hidden logs.
    if has(HUDI_FOLDER) {
        return Err(Problem::Foreign("a Hudi table", "export it as plain Parquet"));
    }
    let is_hidden = |name: &str| name.starts_with('.') || (name.starts_with('_') && !name.contains('='));
    files.retain(|file| !file.name.split('/').any(is_hidden));
    // Hive and Athena give their files no extension. An empty one stands for a folder in S3.
    let is_parquet = |file: &Entry| match extension(&file.name) {
        Some(extension) => PARQUET_EXTENSIONS.contains(&extension.as_str()),
        None => {
            file.len > 0
                && file.name.contains(|c: char| c.is_ascii_digit())
                && !is_named(&file.name, &ROWLESS_NAMES)
                && !is_redshifts_manifest(&file.name)
        }
    };
    // Among CSV files, one that is named like a companion may as well hold rows.
    let has_parquet = files.iter().any(is_parquet);
    let is_csv = |file: &Entry| {
        let is_passed_over = file.len == 0 || has_parquet && is_named(&file.name, &ROWLESS_NAMES);
        extension(&file.name).is_some_and(|it| it == "csv") && !is_passed_over
    };
    match (has_parquet, files.iter().any(is_csv)) {
        (true, true) => return Err(Problem::Foreign("a mixture of Parquet and CSV", "keep only one kind")),
        (false, false) => return Err(Problem::NoParts),
        _ => files.sort_by(|a, b| a.name.cmp(&b.name)),
    }
    let (parts, others): (Vec<_>, Vec<_>) = files.into_iter().partition(|it| is_parquet(it) || is_csv(it));
    // Any other file may hold rows, whose customers would be taken to have no record.
    match others.iter().find(|file| file.len > 0 && !is_companion(&file.name)) {
        Some(file) => Err(Problem::StrangeFile(discreet_name(file))),
        None => Ok(parts),
    }
}

fn stem(name: &str) -> String {
    Path::new(name).file_stem().unwrap_or_default().to_string_lossy().to_lowercase()
}

fn is_named(name: &str, stems: &[&str]) -> bool {
    stems.contains(&stem(name).as_str())
}

/// Redshift adds the word to whatever prefix the files have.
fn is_redshifts_manifest(name: &str) -> bool {
    name.ends_with("manifest")
}

fn is_companion(name: &str) -> bool {
    let is_prose = extension(name).is_none_or(|it| it == "txt");
    is_named(name, &ROWLESS_NAMES)
        || is_redshifts_manifest(name)
        || is_prose && is_named(name, &["license"])
        || extension(name).is_some_and(|it| match it.as_str() {
            "json" => COMPANION_JSON.iter().any(|word| stem(name).contains(word)),
            other => COMPANION_EXTENSIONS.contains(&other),
        })
}

/// The `.c000` with which Spark ends a name for Hive is a counter, and says nothing of the format.
fn extension(name: impl AsRef<Path>) -> Option<String> {
    let is_counter = |it: &str| it.strip_prefix('c').is_some_and(|digits| digits.parse::<u32>().is_ok());
    Some(name.as_ref().extension()?.to_string_lossy().to_lowercase()).filter(|it| !is_counter(it))
}

/// A file's name without the values of its partition, which are cells.
pub(super) fn discreet_name(file: &Entry) -> String {
    let hide = |name: &str| name.split_once('=').map_or(name.into(), |(column, _)| format!("{column}=*"));
    file.name.split('/').map(hide).collect::<Vec<_>>().join("/")
}

/// One open file. A table may have thousands, so each is opened when its turn comes.
pub(super) struct Part {
    pub file: Window,
    pub format: Format,
    names: Vec<String>,
    /// `None` if the IDs are in the path.
    pub id_column: Option<usize>,
    /// The columns that a path such as `region=north/part-0.parquet` gives to every row.
    partition: Vec<(String, Vec<u8>)>,
    /// Those that the file also stores.
    repeated: Vec<(String, Vec<u8>)>,
}

/// A file's own names for its columns, and how to read it.
pub(super) type Header = (Vec<String>, Format);

#[derive(Clone)]
pub(super) enum Format {
    Parquet(Footer),
    Csv(CsvLayout),
    Feed(Arc<Feed>),
    World(Arc<Recipe>),
}

impl Part {
    /// It reads the header into `known`, unless that has it already.
    pub fn open(
        table: &Description,
        storage: &Arc<dyn Storage>,
        entry: &Entry,
        known: &OnceLock<Header>,
    ) -> Result<Self, Problem> {
        let file = Window::new(storage.clone(), entry.clone());
        let path = if entry.name.is_empty() { &table.source } else { Path::new(&entry.name) };
        let (names, format) = match known.get() {
            Some(known) => known.clone(),
            None => {
                let read = header(table, path, &file).map_err(|problem| file.blame(problem))?;
                known.get_or_init(|| read).clone()
            }
        };
        let value = |text| percent_decode_str(if text == NULL_PARTITION { "" } else { text });
        let pairs = entry.name.rsplit('/').skip(1).filter_map(|folder| folder.split_once('='));
        let pairs =
            pairs.map(|(column, text)| (value(column).decode_utf8_lossy().into(), value(text).collect()));
        let (repeated, added): (Vec<(String, _)>, Vec<_>) =
            pairs.partition(|(column, _)| names.contains(column));
        let (own, (columns, values)): (_, (Vec<_>, Vec<_>)) = (names, added.into_iter().unzip());
        let mut names = as_described(table, own.iter().chain(&columns));
        let partition = names.split_off(own.len()).into_iter().zip(values).collect();
        let renamed =
            |(column, value)| Some((names[own.iter().position(|it| *it == column)?].clone(), value));
        let repeated = repeated.into_iter().filter_map(renamed).collect();
        let id_column = names.iter().position(|name| name == table.id());
        let part = Self { file, format, names, id_column, partition, repeated };
        // This check comes first: in a CSV file with no header the names are cells, and must not be quoted.
        if !part.names().any(|name| name == table.id()) {
            return Err(match &part.format {
                Format::Parquet(footer) if footer.has_index(table.id()) => Problem::IdsInIndex,
                _ => Problem::NoIds(table.id().into()),
            });
        }
        if part.names().count() > MAX_COLUMNS + table.ignore.len() {
            return Err(Problem::TooMany { what: "columns", limit: MAX_COLUMNS });
        }
        Ok(part)
    }

    fn names(&self) -> impl Iterator<Item = &str> {
        let names = self.names.iter().chain(self.partition.iter().map(|(column, _)| column));
        let counts =
            |&(at, name): &(usize, &str)| Some(at) == self.id_column || !INDEX_COLUMNS.contains(&name);
        names.map(String::as_str).enumerate().filter(counts).map(|(_, name)| name)
    }

    /// The positions of the columns that have no name, and yet values in their first rows. A first column of whole
    /// numbers is an index, and an empty one comes from a delimiter at the end of each line.
    pub fn unnamed(&self) -> Result<Vec<usize>, Problem> {
        let is_unnamed = |&at: &usize| self.names[at].is_empty() && Some(at) != self.id_column;
        let places = Vec::from_iter((0..self.names.len()).filter(is_unnamed));
        let (&Format::Csv(layout), [_, ..]) = (&self.format, &places[..]) else { return Ok(places) };
        let columns = match CsvReader::open(&self.file, layout, &places)?.with_ids_in(self.id_column).read(1)
        {
            // Nothing else reads these columns, so they may be in any encoding.
            Err(Problem::NotUtf8 { .. } | Problem::OtherEncoding { .. }) => return Ok(places),
            read => read?.unwrap_or_default(),
        };
        let has_values = |(at, cells): &(usize, Cells)| {
            let mut filled = (0..cells.len()).filter(|&row| !cells.is_null(row));
            filled.any(|row| *at > 0 || cells.value(row).parse::<u64>().is_err())
        };
        Ok(places.into_iter().zip(columns).filter(has_values).map(|(at, _)| at).collect())
    }

    /// For a file that was Parquet when the table was opened.
    pub fn footer(&self) -> Result<&Footer, Problem> {
        if let Format::Parquet(footer) = &self.format { Ok(footer) } else { Err(Problem::Changed) }
    }

    pub fn has_uuids(&self) -> bool {
        matches!((&self.format, self.id_column), (Format::Parquet(footer), Some(ids)) if footer.has_uuids(ids))
    }

    /// What a column holds, as far as the file says without being read.
    fn kind_of(&self, name: &str) -> Kind {
        match (&self.format, self.position(name)) {
            (Format::Parquet(footer), Some(column)) => footer.kind(column),
            _ => Kind::Nothing,
        }
    }

    pub fn has_numbers_in(&self, name: &str) -> bool {
        self.kind_of(name) == Kind::Numbers
    }

    /// `None` for a column of text.
    fn type_of(&self, name: &str) -> Option<DataType> {
        let Format::Parquet(footer) = &self.format else { return None };
        Some(footer.type_of(self.position(name)?).clone())
    }

    /// The columns that hold a tool's metadata, with a field that is named like a mark.
    fn with_marks_within(&self) -> Vec<String> {
        let has_one = |footer: &Footer, at: usize| match footer.type_of(at) {
            DataType::Struct(fields) => fields.iter().any(|it| is_nested_mark(it.name())),
            _ => false,
        };
        match &self.format {
            Format::Feed(feed) => feed.with_marks_within.iter().cloned().collect(),
            Format::Parquet(footer) => {
                let names = self.names.iter().enumerate();
                names
                    .filter(|(at, name)| has_one(footer, *at) && is_metadata(name))
                    .map(|it| it.1.clone())
                    .collect()
            }
            Format::Csv(_) | Format::World(_) => Vec::new(),
        }
    }

    /// `None` if only reading it can tell.
    pub fn rows(&self) -> Option<u64> {
        if let Format::Parquet(footer) = &self.format { Some(footer.rows()) } else { None }
    }

    pub fn position(&self, name: &str) -> Option<usize> {
        self.names.iter().position(|stored| stored == name)
    }

    /// The positions of those of these columns that the file itself stores.
    pub fn stored(&self, names: &[&str]) -> Vec<usize> {
        names.iter().filter_map(|name| self.position(name)).collect()
    }

    /// The [stored](Self::stored) columns' positions, but at least one, since something has to count the rows.
    pub fn counted(&self, names: &[&str]) -> Vec<usize> {
        Some(self.stored(names)).filter(|columns| !columns.is_empty()).unwrap_or_else(|| vec![0])
    }

    /// A reader of the [`Self::stored`] columns. Parquet may be limited to some row groups.
    pub fn reader(
        &self,
        names: &[&str],
        groups: Option<&Range<usize>>,
    ) -> Result<Box<dyn Reader + '_>, Problem> {
        let columns = self.counted(names);
        Ok(match &self.format {
            Format::Parquet(footer) => Box::new(footer.readers(
                &self.file,
                &columns,
                &groups.cloned().unwrap_or(footer.all_groups()),
            )?),
            &Format::Csv(layout) => {
                Box::new(CsvReader::open(&self.file, layout, &columns)?.with_ids_in(self.id_column))
            }
            Format::Feed(feed) => Box::new(feed.reader(columns)),
            Format::World(recipe) => Box::new(recipe.reader(columns)),
        })
    }

    /// What the file's path says of a column that the file also stores.
    pub fn repeated(&self, name: &str) -> Option<&[u8]> {
        self.repeated.iter().find(|(column, _)| column == name).map(|(_, value)| &value[..])
    }

    /// The position of the first cell that contradicts the file's path. Arrow would believe the path, and others the file.
    pub fn contradiction(&self, name: &str, cells: &Cells) -> Option<usize> {
        let folder = Cells::Folder(BinaryArray::from_iter_values([self.repeated(name)?]), Notation::POINT);
        let (text, [expected, numbers]) =
            (folder.value(0), [&folder, cells].map(|it| it.numbers(Notation::POINT).ok()));
        let agrees = |at: usize| {
            expected
                .as_ref()
                .zip(numbers.as_ref())
                .is_some_and(|(expected, numbers)| expected[0] == numbers[at])
                || cells.value(at).trim() == text
                || folder.is_null(0) && cells.is_null(at)
        };
        (0..cells.len()).find(|&at| !agrees(at))
    }

    /// Puts the partition's columns in their places among the stored ones.
    pub fn complete(&self, names: &[&str], stored: Vec<Cells>, rows: usize) -> Result<Vec<Cells>, Problem> {
        let mut stored = stored.into_iter();
        let column = |&name: &&str| match self.partition.iter().find(|(column, _)| column == name) {
            Some((_, value)) => {
                let cells = BinaryArray::from_iter_values(iter::repeat_n(value, rows));
                Ok(match self.format {
                    Format::Parquet(_) => Cells::Folder(cells, Notation::POINT),
                    _ => Cells::Text(cells, Notation::POINT),
                })
            }
            None => stored.next().ok_or(Problem::Changed),
        };
        names.iter().map(column).collect()
    }
}

/// A file's names with their accents composed, and spelt as the description spells those that it names.
fn as_described<'a>(table: &Description, names: impl Iterator<Item = &'a String>) -> Vec<String> {
    let mut names: Vec<String> = names.map(|name| name.nfc().collect()).collect();
    let described =
        [table.id(), table.label_column()].into_iter().chain(table.ignore.iter().map(String::as_str));
    let described = Vec::from_iter(BTreeSet::from_iter(described.chain(table.date_columns())));
    let found = find_columns(&described, &Vec::from_iter(names.iter().map(String::as_str)));
    for (at, name) in found.into_iter().zip(described) {
        at.into_iter().for_each(|at| names[at] = name.into());
    }
    names
}

/// The columns that a table's files agree on, in whatever order each has them.
#[derive(Default)]
pub(super) struct Schema {
    pub kinds: BTreeMap<String, Kind>,
    pub groups: Vec<Option<Vec<(u64, u64)>>>,
    pub id_types: BTreeSet<Option<DataType>>,
    pub with_marks_within: BTreeSet<String>,
}

impl Schema {
    pub fn admit(&mut self, table: &Description, part: &Part) -> Result<(), Problem> {
        let (is_first, mut own) = (self.kinds.is_empty(), BTreeSet::new());
        self.id_types.insert(part.type_of(table.id()));
        self.with_marks_within.extend(part.with_marks_within());
        for name in part.names() {
            let (is_new, kind) = (!self.kinds.contains_key(name), part.kind_of(name));
            let known = self.kinds.entry(name.into()).or_insert(kind);
            if table.ignores(name) {
                continue;
            } else if !own.insert(name) {
                return Err(Problem::DuplicateColumn(name.into()));
            } else if is_new && !is_first {
                return Err(Problem::NotInEveryFile(name.into()));
            } else if *known == Kind::Nothing {
                *known = kind;
            } else if ![*known, Kind::Nothing].contains(&kind) && name != table.id() {
                return Err(Problem::MixedTypes(name.into()));
            }
        }
        let lacking = self.kinds.keys().find(|name| !own.contains(name.as_str()) && !table.ignores(name));
        lacking.map_or(Ok(()), |name| Err(Problem::NotInEveryFile(name.clone())))
    }
}

/// The format goes by the file's first bytes, unless its extension promises Parquet.
fn header(table: &Description, path: &Path, file: &Window) -> Result<(Vec<String>, Format), Problem> {
    let (mut magic, extension) = (Vec::new(), extension(path).unwrap_or_default());
    let is_promised = PARQUET_EXTENSIONS.contains(&extension.as_str());
    file.cursor(0).take(if is_promised { 0 } else { 4 }).read_to_end(&mut magic)?;
    if is_promised || magic == b"PAR1" {
        return Footer::read(file).map(|footer| (footer.names(), Format::Parquet(footer)));
    }
    match magic[..] {
        [0x1f, 0x8b, ..] | [0x28, 0xb5, 0x2f, 0xfd] => Err(Problem::Foreign("compressed", "unpack it")),
        [b'P', b'K', 3, 4] | [0xd0, 0xcf, 0x11, 0xe0] => {
            Err(Problem::Foreign("a workbook or a zip file", "save the table as \"CSV UTF-8\""))
        }
        _ if extension == "world" => {
            let recipe = Recipe::read(file, &path.file_stem().unwrap_or_default().to_string_lossy())?;
            Ok((recipe.names(), Format::World(recipe.into())))
        }
        _ => {
            let layout = CsvLayout::find(table, file, if extension == "tsv" { b'\t' } else { b',' })?;
            Ok((CsvReader::open(file, layout, &[])?.names(), Format::Csv(layout)))
        }
    }
}
