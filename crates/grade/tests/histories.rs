//! Graders that are fitted to a history, and applied to today's table and its changed rows.

use std::{
    collections::BTreeMap,
    fs, io,
    time::{Duration, Instant},
};

use charter::{CustomerId, Epsilon};
use data::Source;
use grade::{Findings, Grader, Settings};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const CUSTOMERS: usize = 3000;
const MONTHS: usize = 12;
const PLAIN: Settings =
    Settings { label_epsilon: Epsilon::Off, max_exposure: None, earlier: &[], charter: None };

#[derive(Clone, Copy, Debug)]
enum Form {
    Monthly,
    TwiceMonthly,
    Periods,
}

const FORMS: [Form; 3] = [Form::Monthly, Form::TwiceMonthly, Form::Periods];

/// A member with two columns: `sign`, a noisy copy of each customer's habit, and `x`, which each test chooses.
struct Member {
    habits: Vec<f64>,
    noises: Vec<f64>,
    defaults: Vec<bool>,
    folder: TempDir,
}

/// Gives `x` for a customer's number and habit, in a month from 1 to 12.
type Cell<'a> = &'a dyn Fn(usize, f64, usize) -> String;

impl Member {
    fn new() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut normal = |_| (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0;
        let [habits, noises] = [(); 2].map(|()| Vec::from_iter((0..CUSTOMERS).map(&mut normal)));
        let defaults =
            habits.iter().map(|it| rng.random_bool(1.0 / (1.0 + (2.0 - 1.5 * it).exp()))).collect();
        Self { habits, noises, defaults, folder: tempfile::tempdir().unwrap() }
    }

    fn write(&self, name: &str, text: String) -> Source {
        fs::write(self.folder.path().join(name), text).unwrap();
        Source::at(&self.folder.path().join(name)).unwrap()
    }

    fn rows(&self, x: Cell, month: usize, dates: &str) -> String {
        let line = |(id, &habit): (usize, &f64)| {
            format!("{id},{:.2},{}{dates}\n", habit + 0.5 * self.noises[id], x(id, habit, month))
        };
        self.habits.iter().enumerate().map(line).collect()
    }

    fn today(&self, x: Cell, described: &str) -> Source {
        self.write("today.csv", format!("customer_id,sign,x\n{}", self.rows(x, MONTHS, "")));
        self.write("today.toml", format!("source = 'today.csv'\n{described}"))
    }

    fn history(&self, x: Cell, form: Form) -> Source {
        let rows = String::from_iter((1..=MONTHS).map(|month| {
            let on = |day: u8| self.rows(x, month, &format!(",2025-{month:02}-{day}"));
            match form {
                Form::Monthly => on(28),
                Form::TwiceMonthly => on(14) + &on(28),
                Form::Periods if month == MONTHS => self.rows(x, month, ",2025-12-28,"),
                Form::Periods => {
                    self.rows(x, month, &format!(",2025-{month:02}-28,2025-{:02}-28", month + 1))
                }
            }
        }));
        let (header, dates) = match form {
            Form::Periods => ("since,until", "valid = { from = 'since', to = 'until' }"),
            Form::Monthly | Form::TwiceMonthly => ("day", "as_of = 'day'"),
        };
        self.write("past.csv", format!("customer_id,sign,x,{header}\n{rows}"));
        self.write("past.toml", format!("source = 'past.csv'\n{dates}"))
    }

    fn labels(&self, are_dated: bool) -> Source {
        let line = |(id, &it): (usize, &bool)| match are_dated {
            true => format!("{id},{},2025-{:02}\n", u8::from(it), 2 + id % 11),
            false => format!("{id},{}\n", u8::from(it)),
        };
        let lines = String::from_iter(self.defaults.iter().enumerate().map(line));
        self.write(
            "labels.csv",
            format!("customer_id,default{}\n{lines}", if are_dated { ",month" } else { "" }),
        )
    }

    /// The grader is read back from its JSON, as the command does.
    fn fit(&self, table: Source, max_exposure: Option<f64>) -> (Grader, Findings) {
        let labels = self.labels(table.is_dated());
        let (grader, findings) = grade::fit(table, &labels, &Settings { max_exposure, ..PLAIN }).unwrap();
        (Grader::from_json(&grader.to_json().unwrap()).unwrap(), findings)
    }

    /// By the customers' numbers.
    fn grades(&self, grader: &Grader, table: &Source) -> Result<Vec<String>, String> {
        let (path, mut grades) = (self.folder.path().join("graded.parquet"), BTreeMap::new());
        grader.apply(table, fs::File::create(&path).unwrap()).map_err(|it| format!("{it:#}"))?;
        let graded = Source::at(&path).unwrap();
        graded.for_each_row(&["grade"], |customer, cell| grades.extend([(customer, cell(0))])).unwrap();
        Ok((0..grades.len() as u64).map(|id| grades[&CustomerId::from(id).key()].clone()).collect())
    }

    /// The share of the habits' variance that lies between grades.
    fn recovered(&self, grades: &[String]) -> f64 {
        let mean = self.habits.iter().sum::<f64>() / CUSTOMERS as f64;
        let mut by_grade = BTreeMap::<_, (f64, f64)>::new();
        for (grade, habit) in grades.iter().zip(&self.habits) {
            let (rows, sum) = by_grade.entry(grade).or_default();
            (*rows, *sum) = (*rows + 1.0, *sum + habit - mean);
        }
        let between: f64 = by_grade.values().map(|(rows, sum)| sum * sum / rows).sum();
        between / self.habits.iter().map(|it| (it - mean).powi(2)).sum::<f64>()
    }
}

fn steady(_: usize, habit: f64, _: usize) -> String {
    format!("{:.0}", 100.0 + 15.0 * habit)
}

/// A tenth of the customers have no score, and get this cell.
fn score_or(none: &str) -> impl Fn(usize, f64, usize) -> String {
    move |id, habit, month| if id % 10 == 0 { none.into() } else { steady(id, habit, month) }
}

#[test]
fn a_column_that_moves_with_the_calendar_is_exposed_as_in_one_month() {
    let member = Member::new();
    let sum = |_, habit: f64, month: usize| format!("{:.0}", (3000.0 + 400.0 * habit) * month as f64);
    // Within a month, these lie in just a few of the whole history's bins.
    let counter = |_, habit: f64, month: usize| format!("{:.2}", 1000.0 * month as f64 + habit);
    let date = |_, habit: f64, month: usize| {
        format!("2025-{month:02}-{:02.0}", (14.0 + 4.0 * habit).clamp(1.0, 27.0))
    };
    for (x, form) in [&sum as Cell, &counter, &date].into_iter().zip(FORMS) {
        let (grader, findings) = member.fit(member.history(x, form), Some(0.4));
        let recovered =
            member.recovered(&member.grades(&grader.accepting_change(), &member.today(x, "")).unwrap());
        assert!(findings.exposure["x"] <= 0.4, "{form:?}: {findings:?}");
        assert!(recovered <= findings.exposure["x"] + 0.02, "{form:?}: {recovered}, {findings:?}");
        assert!(recovered > 0.1, "{form:?}: the grades say nothing: {findings:?}");
    }
}

#[test]
fn a_month_with_a_handful_of_values_does_not_make_a_column_look_exposed() {
    let member = Member::new();
    let unrelated = |id: usize, _, month: usize| match month > 3 || id < 4 {
        true => (id * 7919 % 1000).to_string(),
        false => String::new(),
    };
    let (_, findings) = member.fit(member.history(&unrelated, Form::Monthly), None);
    assert!(findings.exposure["x"] < 0.2 && findings.exposure["sign"] > 0.8, "{findings:?}");
}

#[test]
fn a_historys_dates_change_no_grade() {
    let member = Member::new();
    let in_year =
        |year: u32| move |id: usize, _, month: usize| format!("{year}-{month:02}-{:02}", 1 + id % 27);
    let (grader, findings) = member.fit(member.history(&in_year(2025), Form::Monthly), None);
    assert!(findings.warnings.iter().any(|it| it.contains("`x` are left out")), "{findings:?}");
    let grades = |year| member.grades(&grader, &member.today(&in_year(year), "")).unwrap();
    assert_eq!(grades(2025), grades(2028));
}

#[test]
fn todays_table_is_refused_if_it_has_lost_values_that_only_the_latest_months_had() {
    let member = Member::new();
    let recent = |id, habit, month| if month > 6 { steady(id, habit, month) } else { String::new() };
    let lost = |id, habit, month| if id % 5 < 2 { String::new() } else { steady(id, habit, month) };
    for form in FORMS {
        let (grader, _) = member.fit(member.history(&recent, form), None);
        let refusal = member.grades(&grader, &member.today(&lost, "")).expect_err("it is graded");
        assert!(refusal.contains("`x` has lost"), "{form:?}: {refusal}");
        member.grades(&grader, &member.today(&recent, "")).unwrap();
        grader.apply(&member.history(&recent, form), Vec::new()).unwrap();
    }
}

#[test]
fn a_column_that_grows_with_time_passes_in_todays_table_and_in_the_history() {
    let member = Member::new();
    let tenure = |id: usize, _, month: usize| (id % 6 + month).to_string();
    for form in FORMS {
        let (grader, _) = member.fit(member.history(&tenure, form), None);
        member.grades(&grader, &member.today(&tenure, "")).unwrap();
        grader.apply(&member.history(&tenure, form), Vec::new()).unwrap();
    }
}

#[test]
fn beside_an_undated_history_todays_table_is_held_to_the_one_that_the_grader_was_given() {
    let member = Member::new();
    let tenure = |id: usize, _, month: usize| (id % 20 + month).to_string();
    let older = member.write("older.csv", format!("customer_id,sign,x\n{}", member.rows(&tenure, 1, "")));
    let grader = member.fit(older.clone(), None).0.reading_as(&member.today(&tenure, "")).unwrap();
    grader.apply(&older, Vec::new()).unwrap();
    member.grades(&grader, &member.today(&tenure, "")).unwrap();
    let reset = member.grades(&grader, &member.today(&|id, habit, _| tenure(id, habit, 2), ""));
    assert!(reset.expect_err("it is graded").contains("`x`"));
}

#[test]
fn todays_table_is_refused_if_its_changed_rows_would_be_read_otherwise() {
    let member = Member::new();
    let (grader, _) = member.fit(member.history(&score_or(""), Form::Monthly), None);
    for (lines, described) in [
        ("missing", "missing = { x = [0] }"),
        ("id_form", "id_form.remove = '-'"),
        ("feed", "feed.table = 'payroll'"),
    ] {
        let cell = score_or(if lines == "missing" { "0" } else { "" });
        let refusal = member.grades(&grader, &member.today(&cell, described)).expect_err("it is graded");
        assert!(refusal.contains(&format!("`{lines}`")) && refusal.contains("--today"), "{refusal}");
    }
    member.grades(&grader, &member.today(&score_or(""), "max_loss = 0.2\ncsv.delimiter = ','")).unwrap();
}

#[test]
fn a_grader_that_is_given_todays_table_reads_changed_rows_as_that_is_read() {
    let (member, described) = (Member::new(), "missing = { x = [0] }");
    let older =
        member.write("older.csv", format!("customer_id,sign,x\n{}", member.rows(&score_or(""), 1, "")));
    for history in [member.history(&score_or(""), Form::Monthly), older] {
        let today = member.today(&score_or("0"), described);
        let told = member.fit(history.clone(), None).0.reading_as(&today).unwrap();
        let grader = Grader::from_json(&told.to_json().unwrap()).unwrap();
        grader.apply(&history, Vec::new()).unwrap();
        let nightly = member.grades(&grader, &today).unwrap();
        let rows = fs::read_to_string(member.folder.path().join("today.csv")).unwrap();
        let rows = String::from_iter(rows.split_inclusive('\n').take(301));
        let changed = grader.shape().open_rows("rows".as_ref(), rows.into()).unwrap();
        assert_eq!(member.grades(&grader, &changed).unwrap(), nightly[..300]);
    }
}

#[test]
fn a_grader_from_release_7_gives_the_same_grades_and_warns_of_another_description() {
    let member = Member::new();
    let (grader, _) = member.fit(member.history(&score_or(""), Form::Monthly), None);
    let mut stored: serde_json::Value = serde_json::from_slice(&grader.to_json().unwrap()).unwrap();
    let fields = stored.as_object_mut().unwrap();
    fields.remove("fitted_shape").unwrap();
    fields["fullness"] = fields.remove("history").unwrap();
    let former = Grader::from_json(&serde_json::to_vec(&stored).unwrap()).unwrap();
    let grades = member.grades(&grader, &member.today(&score_or(""), "")).unwrap();
    let today = member.today(&score_or("0"), "missing = { x = [0] }");
    assert_eq!(member.grades(&former, &today).unwrap(), grades);
    assert!(former.apply(&today, Vec::new()).unwrap().mismatch.unwrap().contains("`missing`"));
}

#[test]
fn labels_with_months_are_refused_for_a_table_without_dates() {
    let member = Member::new();
    let refusal = grade::fit(member.today(&steady, ""), &member.labels(true), &PLAIN).err().expect("it fits");
    assert!(refusal.to_string().contains("`month`"), "{refusal}");
    // In a table that has its own labels, `month` is only a column.
    let line = |(id, &it): (usize, &bool)| format!("{id},{},{},2025-12\n", u8::from(it), member.habits[id]);
    let lines = String::from_iter(member.defaults.iter().enumerate().map(line));
    let own = member.write("own.csv", format!("customer_id,default,x,month\n{lines}"));
    grade::fit(own.clone(), &own, &PLAIN).unwrap();
}

#[test]
fn a_history_is_refused_without_its_description_and_gives_no_reasons() {
    let member = Member::new();
    let history = member.history(&steady, Form::Monthly);
    let (grader, _) = member.fit(history.clone(), None);
    let bare = grader.shape().open(&member.folder.path().join("past.csv")).unwrap().unwrap();
    let refusal = grader.apply(&bare, Vec::new()).expect_err("it is graded").to_string();
    assert!(refusal.contains("more than one row") && refusal.contains("TOML"), "{refusal}");
    let refusal = grader.notices(&history, &[CustomerId::from(1)]).expect_err("it gives reasons");
    assert!(refusal.to_string().contains("is dated"), "{refusal}");
}

#[test]
fn a_feed_meets_the_test_of_range() {
    let member = Member::new();
    let (grader, _) = member.fit(member.today(&steady, ""), None);
    let feeds = |unit: f64| {
        let rows = member.habits.iter().enumerate().map(|(id, habit)| {
            let x = (100.0 + 15.0 * habit).round() * if id % 20 == 0 { unit } else { 1.0 };
            (id, format!("{:.2}", habit + 0.5 * member.noises[id]), x)
        });
        let json = |(id, sign, x)| format!("{{\"customer_id\": {id}, \"sign\": {sign}, \"x\": {x}}}\n");
        let delta = |(id, sign, x)| format!("{id},{sign},{x},update_postimage\n");
        let start = "customer_id,sign,x,_change_type\n0,0.5,100,update_preimage\n";
        [rows.clone().map(json).collect(), start.to_owned() + &String::from_iter(rows.map(delta))]
    };
    let apply = |feed: String| {
        grader.apply(&grader.shape().open_rows("rows".as_ref(), feed.into()).unwrap(), Vec::new())
    };
    for feed in feeds(100.0) {
        let refusal = apply(feed).expect_err("it is graded").to_string();
        assert!(refusal.contains("`x` has values far beyond"), "{refusal}");
    }
    for feed in feeds(1.0) {
        assert_eq!(apply(feed).unwrap().rows, CUSTOMERS);
    }
}

#[test]
fn a_code_that_has_left_todays_description_is_noticed() {
    let member = Member::new();
    let grader = member.fit(member.history(&score_or(""), Form::Monthly), None).0;
    let told = grader.reading_as(&member.today(&score_or("100"), "missing = { x = [100] }")).unwrap();
    let grader = Grader::from_json(&told.to_json().unwrap()).unwrap();
    member.grades(&grader, &member.today(&score_or("100"), "missing = { x = [100] }")).unwrap();
    let refusal = member.grades(&grader, &member.today(&score_or(""), "")).unwrap_err();
    assert!(refusal.contains("`missing`"), "{refusal}");
}

#[test]
fn graded_periods_that_end_in_months_still_do() {
    let member = Member::new();
    let grader = member.fit(member.history(&steady, Form::Periods), None).0;
    let rows =
        [",2025-01,2025-03", ",2025-06,2025-08", ",2025-11,"].map(|dates| member.rows(&steady, 1, dates));
    member.write("spells.csv", format!("customer_id,sign,x,since,until\n{}", rows.concat()));
    let valid = "valid = { from = 'since', to = 'until' }";
    let raw = member.write("spells.toml", format!("source = 'spells.csv'\n{valid}"));
    grader.apply(&raw, fs::File::create(member.folder.path().join("graded.parquet")).unwrap()).unwrap();
    let graded = member.write("graded.toml", format!("source = 'graded.parquet'\n{valid}"));
    for table in [raw, graded] {
        let calendar = table.check_dates(&<_>::default(), &|| Ok(())).unwrap().calendar();
        assert_eq!(calendar, data::Calendar::Periods(data::Ending::LastMonth));
    }
}

#[test]
fn a_whole_tables_old_deleted_row_never_withdraws_the_live_one() {
    let member = Member::new();
    let grader = member.fit(member.today(&steady, ""), None).0;
    let live = member.rows(&steady, MONTHS, ",false,2026-11-02 03:00:00");
    let file = |live: &str| {
        let header = "customer_id,sign,x,_fivetran_deleted,_fivetran_synced";
        member.write("loaded.csv", format!("{header}\n0,1,100,true,2026-11-03 03:00:00\n{live}"))
    };
    let refusal = member.grades(&grader, &file(&live)).unwrap_err();
    assert!(refusal.contains("a live row and a later deleted one"), "{refusal}");
    let changes = String::from_iter(live.split_inclusive('\n').take(300));
    assert_eq!(member.grades(&grader, &file(&changes)).unwrap()[0], "");
    assert_eq!(member.grades(&grader.accepting_change(), &file(&live)).unwrap()[0], "");
}

#[test]
fn another_tables_events_are_refused_in_a_folder_too() {
    let member = Member::new();
    let grader = member.fit(member.today(&steady, "feed = { table = 'staff' }"), None).0;
    let folder = member.folder.path().join("changes");
    let apply = |table: &str| {
        fs::create_dir_all(&folder).unwrap();
        for (id, table) in [(0, "staff"), (1, table)] {
            let rows = format!("customer_id,sign,x,__deleted,__table\n{id},1,100,true,{table}\n");
            fs::write(folder.join(format!("part-{id}.csv")), rows).unwrap();
        }
        member.grades(&grader, &grader.shape().open(&folder).unwrap().unwrap())
    };
    assert_eq!(apply("staff").unwrap(), ["", ""]);
    assert!(apply("bonuses").unwrap_err().contains("row 2"));
}

#[test]
fn a_graded_snapshot_keeps_the_deletions_that_end_a_months_earlier_rows() {
    let member = Member::new();
    let grader = member.fit(member.history(&steady, Form::Monthly), None).0;
    let live = member.rows(&steady, 1, ",2025-01-14,false");
    let deleted = "0,1,1,2025-01-28,true\n1,1,1,2025-01-14,true\n2,1,1,,true\n";
    member.write("loaded.csv", format!("customer_id,sign,x,day,_fivetran_deleted\n{live}{deleted}"));
    let raw = member.write("loaded.toml", "source = 'loaded.csv'\nas_of = 'day'".into());
    grader.apply(&raw, fs::File::create(member.folder.path().join("graded.parquet")).unwrap()).unwrap();
    let graded = member.write("graded.toml", "source = 'graded.parquet'\nas_of = 'day'".into());
    assert_eq!(graded.features(false), ["grade"]);
    for (id, expected) in [(0, 0.0), (1, 1.0), (2, 1.0)] {
        let loan = (CustomerId::from(id).key(), data::Month::new(2025, 2));
        let survey = graded.survey_dates(&[loan], Instant::now() + Duration::from_hours(1)).unwrap();
        assert_eq!(survey.unwrap().found, Some(expected), "customer {id}");
    }
}

#[test]
fn a_month_in_cents_is_refused_though_the_grader_was_fitted_to_it() {
    let member = Member::new();
    let in_june = |end: &'static str| {
        move |id, habit, month| steady(id, habit, month) + if month == 6 { end } else { "" }
    };
    for form in FORMS {
        let history = member.history(&in_june("00"), form);
        let grader = member.fit(history.clone(), None).0;
        let refusal = format!("{:#}", grader.apply(&history, io::sink()).unwrap_err());
        assert!(
            refusal.contains("2025-06") && refusal.contains("`x` have changed a hundredfold"),
            "{refusal}"
        );
        grader.accepting_change().apply(&history, io::sink()).unwrap();
    }
    let season = member.history(&in_june("0"), Form::Monthly);
    member.fit(season.clone(), None).0.apply(&season, io::sink()).unwrap();
}

#[test]
fn a_month_that_has_lost_a_column_is_refused_before_it_is_graded() {
    let member = Member::new();
    let x = |id, habit, month| if month == 6 { String::new() } else { steady(id, habit, month) };
    let history = member.history(&x, Form::Monthly);
    let grader = member.fit(history.clone(), None).0;
    let refusal = grader.apply(&history, io::sink()).unwrap_err().to_string();
    assert!(refusal.contains("2025-06, column `x` has lost"), "{refusal}");
    grader.accepting_change().apply(&history, io::sink()).unwrap();
}

#[test]
fn a_folder_with_a_live_row_and_its_deletion_gives_one_graded_row() {
    let member = Member::new();
    let grader = member.fit(member.today(&steady, ""), None).0;
    let folder = member.folder.path().join("changes");
    fs::create_dir(&folder).unwrap();
    for (at, is_deleted) in [false, true].into_iter().enumerate() {
        let rows = format!("customer_id,sign,x,__deleted,__lsn\n0,1,100,{is_deleted},{at}1\n");
        fs::write(folder.join(format!("part-{at}.csv")), rows).unwrap();
    }
    let changes = grader.shape().open(&folder).unwrap().unwrap();
    assert_eq!(grader.apply(&changes, Vec::new()).unwrap().rows, 1);
    assert_eq!(member.grades(&grader, &changes).unwrap(), [""]);
}

#[test]
fn a_deletion_that_no_order_settles_is_left_out_of_a_graded_table_and_refused_in_an_update() {
    let member = Member::new();
    let grader = member.fit(member.today(&steady, ""), None).0;
    let live = member.rows(&steady, MONTHS, ",false");
    let deleted = "0,1,100,true\n".repeat(2);
    let raw = member.write("loaded.csv", format!("customer_id,sign,x,_fivetran_deleted\n{deleted}{live}"));
    let expected = member.grades(&grader, &member.today(&steady, "")).unwrap();
    assert_eq!(member.grades(&grader, &raw).unwrap(), expected);
    let graded = Source::at(&member.folder.path().join("graded.parquet")).unwrap();
    assert_eq!(graded.customers().unwrap().len(), CUSTOMERS);
    let binner = data::RowBinner::new(data::Preprocessing::fit(&graded, false).unwrap());
    let refusal = graded.whole_rows(false, &binner, CUSTOMERS).map(drop).unwrap_err().to_string();
    assert!(refusal.contains("duplicate"), "{refusal}");
}

#[test]
fn labels_whose_local_midnights_were_turned_to_utc_are_refused_until_their_zone_is_stated() {
    let member = Member::new();
    let history = member.history(&steady, Form::Monthly);
    let expected = member.fit(history.clone(), None).0.to_json().unwrap();
    let line = |(id, &it): (usize, &bool)| {
        let eve = data::Month::new(2025, 2 + id as u32 % 11).start().date().pred_opt().unwrap();
        format!("{id},{},{eve}T15:00:00Z\n", u8::from(it))
    };
    let lines = String::from_iter(member.defaults.iter().enumerate().map(line));
    let labels = member.write("utc.csv", format!("customer_id,default,month\n{lines}"));
    let refusal = |table| format!("{:#}", grade::fit(table, &labels, &PLAIN).map(drop).unwrap_err());
    assert!(refusal(history.clone()).contains("zone = "));
    assert!(refusal(member.today(&steady, "")).contains("the table has no dates"));
    let described = member.write("utc.toml", "source = 'utc.csv'\nzone = 'Asia/Tokyo'".into());
    assert_eq!(grade::fit(history, &described, &PLAIN).unwrap().0.to_json().unwrap(), expected);
}

#[test]
fn the_names_of_a_folders_files_settle_no_tie_and_two_whole_exports_are_not_merged() {
    let member = Member::new();
    let grader = member.fit(member.today(&steady, ""), None).0;
    let refusal = |name: &str, header: &str, parts: [String; 2]| {
        let folder = member.folder.path().join(name);
        fs::create_dir(&folder).unwrap();
        for (at, rows) in (9..).zip(parts) {
            fs::write(folder.join(format!("part-{at}.csv")), format!("customer_id,sign,x,{header}\n{rows}"))
                .unwrap();
        }
        member.grades(&grader, &grader.shape().open(&folder).unwrap().unwrap()).unwrap_err()
    };
    let tie = refusal(
        "changes",
        "__deleted,__source_ts_ms",
        ["false", "true"].map(|it| format!("0,1,100,{it},5\n")),
    );
    assert!(tie.contains("order = "), "{tie}");
    let nights = [1, 2].map(|day| member.rows(&steady, MONTHS, &format!(",false,2026-11-0{day} 10:00:00")));
    let twice = refusal("exports", "_fivetran_deleted,_fivetran_synced", nights);
    assert!(twice.contains("two live ones in a folder"), "{twice}");
}

#[test]
fn a_few_rows_in_cents_are_refused_though_the_grader_was_fitted_before_them() {
    let member = Member::new();
    let grader = member.fit(member.history(&steady, Form::Monthly), None).0;
    let x = |id, habit, month| steady(id, habit, month) + if month == 10 && id % 20 == 0 { "00" } else { "" };
    let refusal = grader.apply(&member.history(&x, Form::Monthly), io::sink()).unwrap_err().to_string();
    assert!(refusal.contains("2025-10") && refusal.contains("`x`"), "{refusal}");
}
