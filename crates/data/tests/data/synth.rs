use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    path::{Path, PathBuf},
    sync::atomic::{AtomicU64, Ordering},
};

use arrow_array::{
    RecordBatch,
    cast::AsArray,
    types::{Int8Type, UInt64Type},
};
use arrow_schema::DataType;
use data::{
    Preprocessing, Roster, Source, Table, members_in,
    synth::{Settings, World},
};
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use tempfile::TempDir;

use crate::support::{assert_refused, decode, on_threads, roster_of, shards_of};

fn written(settings: Settings) -> (World, TempDir) {
    let (world, folder, rows) = (World::new(settings).unwrap(), TempDir::new().unwrap(), AtomicU64::new(0));
    world.write(folder.path(), |total| rows.store(total, Ordering::Relaxed)).unwrap();
    assert_eq!(rows.into_inner(), world.settings().customers * world.settings().members as u64);
    (world, folder)
}

fn contents(folder: &Path, member: &str) -> RecordBatch {
    let file = File::open(folder.join(format!("{member}.parquet"))).unwrap();
    ParquetRecordBatchReader::try_new(file, 1 << 20).unwrap().next().unwrap().unwrap()
}

#[test]
fn the_seed_alone_decides_the_files() {
    let files = |threads, seed| {
        let settings = Settings { customers: 140_000, features: 9, members: 3, seed, ..Settings::default() };
        let (world, folder) = on_threads(threads, || written(settings));
        let read = |member| fs::read(folder.path().join(format!("{member}.parquet"))).unwrap();
        world.members().map(read).collect::<Vec<_>>()
    };
    let expected = files(1, 1);
    assert!(files(3, 1) == expected);
    assert!(files(2, 2).iter().zip(&expected).all(|(file, other)| file != other));
}

fn roster_and_labels(folder: &Path) -> (Roster, Vec<Option<bool>>) {
    let (customers, labels) = Source::find(folder, "bank").unwrap().labels().unwrap();
    (roster_of(&customers), labels)
}

#[test]
fn the_banks_file_holds_the_worlds_outcomes() {
    let customers = 140_000;
    let (world, folder) =
        written(Settings { customers, features: 5, unlabelled: 0.25, ..Settings::default() });
    let (roster, labels) = roster_and_labels(folder.path());
    assert_eq!(roster.len() as u64, customers);
    for index in 0..customers {
        let label = labels[roster.row(world.customer(index)).unwrap().0 as usize];
        assert_eq!(label, world.is_labelled(index).then(|| world.defaults(index)));
    }
    let share = |label| labels.iter().filter(|&&other| other == label).count() as f64 / customers as f64;
    assert!((share(None) - 0.25).abs() < 0.01 && (share(Some(true)) / 0.75 - 0.08).abs() < 0.004);
    assert!((0..customers).any(|index| world.customer_number(index) >> 63 == 1));
}

#[test]
fn the_files_follow_the_settings() {
    let customers = 5_000;
    let untidy = Settings { missing: 0.2, categories: 0.25, absent: 0.1, ..Settings::default() };
    let (world, folder) = written(Settings { customers, members: 8, features: 400, ..untidy });
    assert_eq!(members_in(folder.path()).unwrap().len(), 8);
    let files: Vec<_> = world.members().map(|member| contents(folder.path(), member)).collect();

    assert_eq!(files[0].num_rows(), 5_000);
    assert!(files[1..].iter().all(|file| file.num_rows().abs_diff(4_500) < 100));
    assert!(files[1..].iter().all(|file| file.column_by_name("default").is_none()));
    let first_id = |file: &RecordBatch| file.column(0).as_primitive::<UInt64Type>().value(0);
    assert_eq!(files.iter().map(first_id).collect::<BTreeSet<_>>().len(), 8);
    assert!(files.iter().map(RecordBatch::num_columns).collect::<BTreeSet<_>>().len() > 3);

    let columns: Vec<_> = files.iter().flat_map(|file| &file.columns()[1..]).collect();
    assert_eq!(columns.len(), 400 + 1);
    assert!(columns.iter().filter(|cells| *cells.data_type() == DataType::Utf8).count().abs_diff(100) < 5);
    let nulls: f64 = columns.iter().map(|cells| cells.null_count() as f64 / cells.len() as f64).sum();
    assert!((nulls / 400.0 - 0.2).abs() < 0.04);
}

/// For each member, a score for each customer: their inputs, weighted by covariance with default.
fn solo_scores(shared: f64) -> (Vec<Vec<f32>>, Vec<f32>) {
    let (world, folder) =
        written(Settings { customers: 30_000, features: 100, shared, ..Settings::default() });
    let (roster, labels) = roster_and_labels(folder.path());
    let labels: Vec<f32> = labels.iter().map(|&label| f32::from(label == Some(true))).collect();
    let scores = |member: &str| {
        let source = Source::find(folder.path(), member).unwrap();
        let fitted = Preprocessing::fit(&source, member == "bank").unwrap();
        let shards = shards_of(&source, &roster, &fitted).unwrap();
        let rows = decode(&Table::new(fitted, shards).unwrap());
        let weight = |input| covariance(&rows.iter().map(|row| row[input]).collect::<Vec<f32>>(), &labels);
        let weights: Vec<f32> = (0..rows[0].len()).map(weight).collect();
        rows.iter().map(|row| row.iter().zip(&weights).map(|(input, weight)| input * weight).sum()).collect()
    };
    (world.members().map(scores).collect(), labels)
}

fn covariance(a: &[f32], b: &[f32]) -> f32 {
    let mean = |values: &[f32]| values.iter().sum::<f32>() / values.len() as f32;
    a.iter().zip(b).map(|(a, b)| a * b).sum::<f32>() / a.len() as f32 - mean(a) * mean(b)
}

fn correlation(a: &[f32], b: &[f32]) -> f32 {
    covariance(a, b) / (covariance(a, a) * covariance(b, b)).sqrt()
}

#[test]
fn every_member_has_signal_and_sharing_makes_them_agree() {
    for (shared, agreement) in [(0.0, -0.2..0.2), (1.0, 0.5..0.95)] {
        let (scores, labels) = solo_scores(shared);
        for (member, next) in scores.iter().zip(&scores[1..]) {
            assert!(correlation(member, &labels).min(correlation(next, &labels)) > 0.08);
            assert!(agreement.contains(&correlation(member, next)), "{}", correlation(member, next));
        }
    }
}

#[test]
fn impossible_settings_are_named() {
    let refuse = |settings, name| assert_refused(World::new(settings), &[name]);
    refuse(Settings { customers: 0, ..Settings::default() }, "`customers`");
    refuse(Settings { members: 9, ..Settings::default() }, "`members`");
    refuse(Settings { features: 4, ..Settings::default() }, "`features`");
    refuse(Settings { shared: f64::NAN, ..Settings::default() }, "`shared`");
}

#[test]
fn a_streamed_world_ingests_as_its_files_do() {
    let (world, files) = written(Settings { customers: 140_000, features: 20, ..Settings::default() });
    let streamed = TempDir::new().unwrap();
    world.write_streamed(streamed.path()).unwrap();
    let ingest = |folder: &Path| {
        let (roster, labels) = roster_and_labels(folder);
        let source = Source::find(folder, "telecom").unwrap();
        (labels, shards_of(&source, &roster, &Preprocessing::fit(&source, false).unwrap()).unwrap())
    };
    assert!(ingest(streamed.path()) == ingest(files.path()));
}

#[test]
fn members_may_hold_uneven_shares_of_the_safer_customers_and_of_strangers() {
    let (absent_last, absence_signal, strangers) = (Some(0.85), Some(0.6), Some(20_000));
    let base = Settings { customers: 120_000, features: 5, absent: 0.3, ..Settings::default() };
    let (world, folder) = (
        World::new(Settings { absent_last, absence_signal, strangers, ..base }).unwrap(),
        TempDir::new().unwrap(),
    );
    world.write(folder.path(), |rows| assert!(rows <= world.rows())).unwrap();
    for ((at, member), share) in world.members().enumerate().zip([1.0, 0.7, 0.517, 0.333, 0.15]) {
        let ids = contents(folder.path(), member).column(0).as_primitive::<UInt64Type>().values().to_vec();
        let held = Vec::from_iter((0..140_000).filter(|&index| world.holds(at, index)));
        assert_eq!(ids.len(), held.len());
        assert!(BTreeSet::from_iter(ids) == held.iter().map(|&index| world.customer_number(index)).collect());

        let (customers, strangers) = held.split_at(held.partition_point(|&index| index < 120_000));
        assert!((customers.len() as f64 / 120_000.0 - share).abs() < 0.015, "{member}");
        let risk =
            customers.iter().map(|&index| world.probability(index)).sum::<f64>() / customers.len() as f64;
        match at {
            0 => assert!(strangers.is_empty()),
            _ => assert!(
                (strangers.len() as f64 / 20_000.0 - share).abs() < 0.02 && risk < 0.075,
                "{member}: {risk}"
            ),
        }
    }
}

fn dated(months: u32) -> World {
    let months = Some(months);
    World::new(Settings { customers: 3000, features: 15, months, ..Settings::default() }).unwrap()
}

fn files_below(folder: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    let below = |path: PathBuf| {
        let name = PathBuf::from(path.file_name().unwrap());
        match path.is_dir() {
            true => files_below(&path).into_iter().map(|(it, bytes)| (name.join(it), bytes)).collect(),
            false => vec![(name, fs::read(&path).unwrap())],
        }
    };
    fs::read_dir(folder).unwrap().flat_map(|entry| below(entry.unwrap().path())).collect()
}

#[test]
fn a_dated_book_with_more_months_is_the_same_book_later() {
    let written = |months: &[u32]| {
        let folder = TempDir::new().unwrap();
        for &months in months {
            assert_eq!(dated(months).foreign_file_in(folder.path()), None);
            dated(months).write(folder.path(), drop).unwrap();
        }
        folder
    };
    let (now, later) = (written(&[5]), written(&[17]));
    let (files, later_files) = (files_below(now.path()), files_below(later.path()));
    let snapshots = files.iter().filter(|(path, _)| path.to_string_lossy().contains("202"));
    assert_eq!(snapshots.filter(|&(path, bytes)| later_files[path] == *bytes).count(), 4 * 6);
    assert!(files_below(written(&[5, 17]).path()) == later_files);
    assert!(files_below(written(&[17, 5]).path()) == files);

    let labels = |loans: RecordBatch| {
        let (ids, labels) =
            (loans["application_id"].as_string::<i32>(), loans["default"].as_primitive::<Int8Type>());
        BTreeMap::from_iter(ids.iter().flatten().map(String::from).zip(labels.iter().flatten()))
    };
    let [known, coming, final_labels] =
        [(&now, "history/loans"), (&now, "future/outcomes"), (&later, "history/loans")]
            .map(|(folder, file)| labels(contents(folder.path(), file)));
    assert!(coming.len() > 50 && coming.iter().all(|(id, label)| final_labels[id] == *label));
    assert!(known.iter().all(|(id, label)| final_labels[id] >= *label));
    assert!(known.iter().any(|(id, label)| final_labels[id] > *label), "young loans hide defaults");
}
