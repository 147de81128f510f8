//! A row gets equal bins by any route and under any version, or a refusal that names the cause.
//!
//! Bins go by rank, so every table of the same values must give each customer the same byte, however it writes them.

use std::{collections::BTreeMap, fs, path::Path, sync::Arc};

use arrow_array::{ArrayRef, Date32Array, Float64Array, RecordBatch, StringArray};
use arrow_cast::display::array_value_to_string;
use charter::{CustomerId, CustomerKey, Epsilon};
use data::{DataError, Description, Preprocessing, RowBinner, Rows, Source};
use grade::{Grader, Settings};
use parquet::arrow::ArrowWriter;
use rand::{RngExt, SeedableRng, seq::IndexedRandom};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const CUSTOMERS: usize = 300;
const SEEDS: u64 = 150;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Quantity {
    /// With so many decimals.
    Amount(u32),
    Share,
    Date,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
enum Route {
    /// With the table's delimiter and the table's text.
    OwnCsv,
    ParquetStrings,
    ParquetTyped,
    JsonStrings,
    JsonNumbers,
}

const ROUTES: [Route; 5] =
    [Route::OwnCsv, Route::ParquetStrings, Route::ParquetTyped, Route::JsonStrings, Route::JsonNumbers];

/// How one export writes its table.
#[derive(Clone, Copy, Debug)]
struct Style {
    quantity: Quantity,
    route: Route,
    delimiter: char,
    has_comma: bool,
    has_thousands: bool,
    /// `85%` for 0.85, or `20260131` for a date.
    is_on_other_scale: bool,
    is_day_first: Option<bool>,
    is_stated: bool,
    has_dotted_ids: bool,
}

impl Style {
    fn draw(quantity: Quantity, rng: &mut ChaCha8Rng) -> Self {
        Self {
            quantity,
            route: *[Route::OwnCsv, Route::OwnCsv, Route::ParquetStrings, Route::ParquetTyped]
                .choose(rng)
                .unwrap(),
            delimiter: *[',', ';'].choose(rng).unwrap(),
            has_comma: rng.random(),
            has_thousands: rng.random(),
            is_on_other_scale: rng.random_bool(0.3),
            is_day_first: *[None, Some(true), Some(false)].choose(rng).unwrap(),
            is_stated: rng.random(),
            has_dotted_ids: rng.random(),
        }
    }

    fn toml(self) -> String {
        let mut toml = String::from("source = 'table'\n");
        if self.has_dotted_ids {
            toml += "id = 'party'\nid_form.remove = '.'\n";
        }
        // Between commas a decimal comma must be stated, or its column is one of categories.
        if self.is_stated || self.has_comma && self.delimiter == ',' && self.quantity != Quantity::Amount(0) {
            let mark = if self.has_comma { ',' } else { '.' };
            toml += &format!("csv.delimiter = '{}'\ncsv.decimal = '{mark}'\n", self.delimiter);
        }
        if let Some(is_day_first) = self.is_day_first.filter(|_| self.is_stated) {
            toml += &format!("csv.dates = '{}-first'\n", if is_day_first { "day" } else { "month" });
        }
        toml
    }

    /// `value` counts the quantity's smallest steps.
    fn number(self, value: u32) -> f64 {
        match self.quantity {
            Quantity::Amount(decimals) => f64::from(value) / f64::from(10u32.pow(decimals)),
            Quantity::Share => f64::from(value) / 100.0,
            Quantity::Date => f64::from(value),
        }
    }

    fn text(self, value: u32) -> String {
        let (mark, thousands) = if self.has_comma { (',', '.') } else { ('.', ',') };
        let decimals = match self.quantity {
            Quantity::Share if self.is_on_other_scale && value > 0 => return format!("{value}%"),
            Quantity::Share if value == 0 => return "0".into(),
            Quantity::Share => 2,
            Quantity::Amount(decimals) => decimals,
            Quantity::Date => {
                let iso = array_value_to_string(&Date32Array::from(vec![value as i32]), 0).unwrap();
                let (year, month, day) = (&iso[..4], &iso[5..7], &iso[8..]);
                return match self.is_day_first {
                    _ if self.is_on_other_scale => format!("{year}{month}{day}"),
                    Some(true) => format!("{day}/{month}/{year}"),
                    Some(false) => format!("{month}/{day}/{year}"),
                    None => iso,
                };
            }
        };
        let (whole, fraction) = (value / 10u32.pow(decimals), value % 10u32.pow(decimals));
        let whole = match whole {
            1000.. if self.has_thousands => format!("{}{thousands}{:03}", whole / 1000, whole % 1000),
            _ => whole.to_string(),
        };
        if decimals == 0 { whole } else { format!("{whole}{mark}{fraction:00$}", decimals as usize) }
    }

    fn file(self, route: Route, rows: &[(usize, u32)]) -> Vec<u8> {
        let name = if self.has_dotted_ids { "party" } else { "customer_id" };
        let id =
            |id: usize| if self.has_dotted_ids { format!("{}.{}", id / 10, id % 10) } else { id.to_string() };
        let lines = |line: &dyn Fn(String, u32) -> String| {
            String::from_iter(rows.iter().map(|&(customer, value)| line(id(customer), value) + "\n"))
        };
        let json = |id, cell| format!("{{\"{name}\": \"{id}\", \"x\": {cell}}}");
        let (values, delimiter) = (rows.iter().map(|it| it.1), self.delimiter);
        let cells: ArrayRef = match route {
            Route::OwnCsv => {
                let lines = lines(&|id, value| format!("{id}{delimiter}\"{}\"", self.text(value)));
                return format!("{name}{delimiter}x\n{lines}").into();
            }
            Route::JsonNumbers if self.quantity != Quantity::Date => {
                return lines(&|id, value| json(id, self.number(value).to_string())).into();
            }
            Route::JsonStrings | Route::JsonNumbers => {
                return lines(&|id, value| json(id, format!("\"{}\"", self.text(value)))).into();
            }
            Route::ParquetStrings => Arc::new(StringArray::from_iter_values(values.map(|it| self.text(it)))),
            Route::ParquetTyped if self.quantity == Quantity::Date => {
                Arc::new(Date32Array::from_iter_values(values.map(|it| it as i32)))
            }
            Route::ParquetTyped => Arc::new(Float64Array::from_iter_values(values.map(|it| self.number(it)))),
        };
        let ids: ArrayRef = Arc::new(StringArray::from_iter_values(rows.iter().map(|it| id(it.0))));
        let batch = RecordBatch::try_from_iter([(name, ids), ("x", cells)]).unwrap();
        let mut writer = ArrowWriter::try_new(Vec::new(), batch.schema(), None).unwrap();
        writer.write(&batch).unwrap();
        writer.into_inner().unwrap()
    }
}

/// A table, and the bins of a version that was trained on it.
struct Version {
    style: Style,
    folder: TempDir,
    description: Description,
    binner: RowBinner,
    bytes: BTreeMap<CustomerKey, u8>,
}

impl Version {
    /// `None` if the table is refused, or its owner is told that the column is read as categories.
    fn train(style: Style, rows: &[(usize, u32)]) -> Option<Self> {
        let folder = TempDir::new().unwrap();
        fs::write(folder.path().join("table"), style.file(style.route, rows)).unwrap();
        fs::write(folder.path().join("table.toml"), style.toml()).unwrap();
        let description = Description::at(&folder.path().join("table.toml")).unwrap();
        let (source, mut bytes) = (description.clone().open().unwrap(), BTreeMap::new());
        let bins = Preprocessing::fit(&source, false).unwrap();
        let doubts = unless_refused(source.for_each_of_table(&bins, |binned| {
            bytes.extend(binned.keys().iter().copied().zip(binned.cells.iter().copied()));
            Ok(())
        }))?;
        let is_named = doubts.iter().any(|it| it.to_string().contains("`x` is read as categories"));
        (!is_named).then(|| Self { style, folder, description, binner: RowBinner::new(bins), bytes })
    }

    /// It is read back from its JSON, as the command does.
    fn grader(&self, rows: &[(usize, u32)]) -> Grader {
        let middle = rows.iter().map(|it| u64::from(it.1)).sum::<u64>() / rows.len() as u64;
        let lines = rows.iter().map(|&(id, value)| format!("{id},{}\n", u8::from(u64::from(value) > middle)));
        let labels = format!("customer_id,default\n{}", String::from_iter(lines));
        let labels = Description::default().open_rows(Path::new("labels"), labels.into()).unwrap();
        let settings =
            Settings { label_epsilon: Epsilon::Off, max_exposure: None, earlier: &[], charter: None };
        let (grader, _) = grade::fit(self.description.clone().open().unwrap(), &labels, &settings).unwrap();
        Grader::from_json(&grader.to_json().unwrap()).unwrap()
    }
}

#[track_caller]
fn unless_refused<T>(outcome: Result<T, impl ToString>) -> Option<T> {
    let is_clear =
        |said: &str| said.contains("column `x`, row ") || said.contains("could be a decimal point");
    outcome.map_err(|error| assert!(is_clear(&error.to_string()), "{}", error.to_string())).ok()
}

fn grades(grader: &Grader, rows: Result<Source, DataError>) -> Option<BTreeMap<CustomerKey, String>> {
    let (mut graded, mut grades) = (Vec::new(), BTreeMap::new());
    unless_refused(grader.apply(&unless_refused(rows)?, &mut graded))?;
    let graded = Description::default().open_rows(Path::new("graded"), graded.into()).unwrap();
    graded.for_each_row(&["grade"], |customer, cell| grades.extend([(customer, cell(0))])).unwrap();
    Some(grades)
}

fn key(id: usize) -> CustomerKey {
    CustomerId::from(id as u64).key()
}

#[test]
fn a_row_gets_the_same_bins_by_any_route_and_under_any_version_or_is_refused() {
    // How often each route was tried and read, as an update, as a stored one under another version, and by a grader.
    let mut counts = BTreeMap::<_, [usize; 2]>::new();
    let mut count = |route: Route, way: &'static str, was_read: bool| {
        let [tried, read] = counts.entry((way, route)).or_default();
        (*tried, *read) = (*tried + 1, *read + usize::from(was_read));
    };
    for seed in 0..SEEDS {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (quantity, values) = [
            (Quantity::Amount(0), 0..3000),
            (Quantity::Amount(2), 0..300_000),
            (Quantity::Amount(3), 0..3_000_000),
            (Quantity::Share, 0..100),
            (Quantity::Date, 10_000..20_000),
        ][seed as usize % 5]
            .clone();
        let rows = Vec::from_iter((10..10 + CUSTOMERS).map(|id| (id, rng.random_range(values.clone()))));
        let typed = Style { route: Route::ParquetTyped, has_dotted_ids: false, ..Style::draw(quantity, rng) };
        let truth = Version::train(typed, &rows).unwrap().bytes;
        let mut versions =
            std::iter::repeat_with(|| Version::train(Style::draw(quantity, rng), &rows)).flatten();
        let [first, next] = [(); 2].map(|()| versions.next().unwrap());
        let (style, grader) = (first.style, first.grader(&rows));
        assert!(first.bytes == truth, "seed {seed}: {style:?}");
        assert!(next.bytes == truth, "seed {seed}: {:?}", next.style);
        let true_grades = grades(&grader, first.description.clone().open()).unwrap();

        // A typed table has no text of its own for a row to copy.
        let is_open = |it: &Route| {
            style.route != Route::ParquetTyped || *it == style.route || *it == Route::JsonNumbers
        };
        for route in ROUTES.into_iter().filter(is_open).flat_map(|route| [route; 6]) {
            let size = rng.random_range(1..4);
            let sent = Vec::from_iter(rows.sample(rng, size).copied());
            let (file, expected) =
                (style.file(route, &sent), Vec::from_iter(sent.iter().map(|it| truth[&key(it.0)])));
            let story = format!("seed {seed}: {sent:?} by {route:?}, from {style:?} to {:?}", next.style);

            let update = first.description.open_rows(Path::new("rows"), file.clone().into());
            let update = unless_refused(update.and_then(|it| it.whole_rows(false, &first.binner, 10)));
            count(route, "update", update.is_some());
            if let Some(stored) = update.map(|pieces| Rows::from_bytes(&pieces[0].to_bytes()).unwrap()) {
                assert!(stored.customers().map(|it| it.key()).eq(sent.iter().map(|it| key(it.0))), "{story}");
                assert_eq!(first.binner.bin_each(&stored), (expected.clone(), vec![None; size]), "{story}");
                let (bytes, unreadable) = next.binner.bin_each(&stored);
                for at in 0..size {
                    count(route, "stored", unreadable[at].is_none());
                    assert!(unreadable[at].is_some() || bytes[at] == expected[at], "{story}");
                }
            }

            let path = first.folder.path().join("changed");
            fs::write(&path, file).unwrap();
            let graded = grades(&grader, grader.shape().open(&path).map(Option::unwrap));
            count(route, "grader", graded.is_some());
            let expected =
                BTreeMap::from_iter(sent.iter().map(|it| (key(it.0), true_grades[&key(it.0)].clone())));
            assert!(graded.is_none_or(|graded| graded == expected), "{story}");
        }
    }
    // Refusing everything would pass too.
    assert_eq!(counts.len(), 3 * ROUTES.len());
    assert!(counts.values().all(|[tried, read]| 2 * read > *tried), "{counts:?}");
}
