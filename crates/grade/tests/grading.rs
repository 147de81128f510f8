//! Graders on a small table whose truth is known.

use std::{collections::BTreeMap, fs, path::PathBuf};

use charter::{Charter, CustomerId, Epsilon};
use data::Source;
use grade::{Findings, Grader, Settings};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;

const ROWS: usize = 30_000;
const PLAIN: Settings =
    Settings { label_epsilon: Epsilon::Off, max_exposure: None, earlier: &[], charter: None };

/// `late` drives the risk, `income` a little, and the others not at all.
struct Person {
    late: f64,
    income: f64,
    height: f64,
    region: &'static str,
    defaults: bool,
    is_flipped: bool,
}

struct Member {
    people: Vec<Person>,
    folder: TempDir,
}

impl Member {
    fn new() -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let person = |_| {
            let [late, income, height] =
                [(); 3].map(|()| (0..12).map(|_| rng.random::<f64>()).sum::<f64>() - 6.0);
            Person {
                late,
                income,
                height,
                region: ["north", "south", "west"][rng.random_range(0..3)],
                defaults: rng.random_bool(1.0 / (1.0 + (2.0 - 1.2 * late + 0.5 * income).exp())),
                is_flipped: rng.random_bool(1.0 / (1.0 + 0.95f64.exp())),
            }
        };
        Self { people: (0..ROWS).map(person).collect(), folder: tempfile::tempdir().unwrap() }
    }

    fn file(&self, name: &str, header: &str, lines: impl Iterator<Item = String>) -> Source {
        let path = self.folder.path().join(name);
        fs::write(&path, format!("customer_id,{header}\n{}", lines.collect::<String>())).unwrap();
        Source::at(&path).unwrap()
    }

    /// One more customer than there are people, whose row is all null.
    fn lines(&self) -> impl DoubleEndedIterator<Item = String> {
        let line = |(id, it): (usize, &Person)| {
            format!("{id},{},{},{},{}\n", it.late, it.income, it.height, it.region)
        };
        self.people.iter().enumerate().map(line).chain([format!("{ROWS},,,,\n")])
    }

    fn table(&self) -> Source {
        self.file("table.csv", "late,income,height,region", self.lines())
    }

    fn labels(&self, label: impl Fn(&Person) -> bool) -> Source {
        let line = |(id, person)| format!("{id},{}\n", u8::from(label(person)));
        self.file("labels.csv", "default", self.people.iter().enumerate().map(line))
    }

    fn fit(&self, label: impl Fn(&Person) -> bool, settings: Settings) -> (Grader, Findings) {
        grade::fit(self.table(), &self.labels(label), &settings).unwrap()
    }

    /// From the graded file, in the order of the people.
    fn grades(&self, grader: &Grader) -> Vec<String> {
        self.grades_of(grader, &self.table())
    }

    fn grades_of(&self, grader: &Grader, table: &Source) -> Vec<String> {
        let (path, mut grades): (PathBuf, _) = (self.folder.path().join("graded.parquet"), BTreeMap::new());
        let stored = Grader::from_json(&grader.to_json().unwrap()).unwrap();
        stored.apply(table, fs::File::create(&path).unwrap()).unwrap();
        let graded = Source::at(&path).unwrap();
        assert_eq!(graded.features(false), ["grade"]);
        graded.for_each_row(&["grade"], |customer, cell| grades.extend([(customer, cell(0))])).unwrap();
        (0..grades.len() as u64).map(|id| grades[&CustomerId::from(id).key()].clone()).collect()
    }

    fn true_auc(&self, grades: &[String]) -> f64 {
        let scored = grades.iter().zip(&self.people).map(|(grade, it)| (grade.parse().unwrap(), it.defaults));
        report::auc(&scored.collect::<Vec<_>>())
    }

    /// The R² of guessing each group's mean, worked out from the raw values.
    fn recovered(&self, groups: &[impl Ord], value: impl Fn(&Person) -> f64) -> f64 {
        let mut by_group = BTreeMap::<_, Vec<f64>>::new();
        groups
            .iter()
            .zip(&self.people)
            .for_each(|(group, it)| by_group.entry(group).or_default().push(value(it)));
        let spread = |values: &Vec<f64>| {
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            values.iter().map(|value| (value - mean).powi(2)).sum::<f64>()
        };
        1.0 - by_group.values().map(spread).sum::<f64>() / spread(&self.people.iter().map(value).collect())
    }
}

#[track_caller]
fn assert_near(found: f64, expected: f64, within: f64) {
    assert!((found - expected).abs() <= within, "{found} is not within {within} of {expected}");
}

#[test]
fn the_findings_are_true_of_the_graded_file() {
    let member = Member::new();
    let (grader, findings) = member.fit(|it| it.defaults, PLAIN);
    let grades = member.grades(&grader);
    assert!(grades[..ROWS].iter().all(|grade| (-7..=7).contains(&grade.parse::<i8>().unwrap())));
    assert_eq!(grades[ROWS], "", "a row that is all null has no grade");
    assert!(findings.auc > 0.78, "{findings:?}");
    assert_near(findings.auc, member.true_auc(&grades), 0.005);
    assert_near(findings.exposure["late"], member.recovered(&grades, |it| it.late), 0.005);
    assert_near(findings.exposure["income"], member.recovered(&grades, |it| it.income), 0.005);
    assert!(findings.exposure["height"] < 0.01 && findings.exposure["region"] < 0.01);
}

#[test]
fn noisy_labels_teach_the_true_risk_and_give_its_auc() {
    let (member, noisy) = (Member::new(), || Settings { label_epsilon: Epsilon::Of(1.0), ..PLAIN });
    let (grader, findings) = member.fit(|it| it.defaults ^ it.is_flipped, noisy());
    let auc = member.true_auc(&member.grades(&grader));
    assert!(auc > 0.78 && findings.warnings.is_empty(), "{auc}");
    assert_near(findings.auc, auc, 0.03);

    let (_, mistaken) = member.fit(|it| it.defaults, noisy());
    assert!(mistaken.auc > 0.78 && mistaken.warnings[0].contains("taken as true"), "{mistaken:?}");
}

#[test]
fn labels_that_were_faked_to_aim_at_a_column_show_in_its_exposure() {
    let member = Member::new();
    let (_, at_a_number) = member.fit(|it| it.height > 0.0, PLAIN);
    let (_, at_a_category) = member.fit(|it| it.region == "west", PLAIN);
    assert!(at_a_number.exposure["height"] > 0.8 && at_a_category.exposure["region"] > 0.95);
}

#[test]
fn a_limit_holds_over_all_graders_together_and_its_cost_is_shown() {
    let member = Member::new();
    let (first, findings) = member.fit(|it| it.defaults, Settings { max_exposure: Some(0.4), ..PLAIN });
    let old = member.grades(&first);
    assert!((0.3..0.41).contains(&member.recovered(&old, |it| it.late)), "{findings:?}");
    assert!(findings.auc + 0.05 < findings.auc_without_limit);
    assert_near(findings.auc, member.true_auc(&old), 0.01);

    let (earlier, aimed) = ([first], |it: &Person| it.late + it.height > 0.0);
    let (second, findings) =
        member.fit(aimed, Settings { max_exposure: Some(0.5), earlier: &earlier, ..PLAIN });
    let both: Vec<_> = old.into_iter().zip(member.grades(&second)).collect();
    assert!(findings.exposure.values().all(|&exposure| exposure <= 0.5));
    assert_near(findings.exposure["late"], member.recovered(&both, |it| it.late), 0.01);

    let too_late = Settings { max_exposure: Some(0.2), earlier: &earlier, ..PLAIN };
    let error = grade::fit(member.table(), &member.labels(aimed), &too_late).err().unwrap();
    assert!(error.to_string().contains("earlier graders alone expose `late`"), "{error}");
}

#[test]
fn the_exposure_of_a_skewed_column_is_that_of_its_values() {
    for unit in [1.0, 1e-200, 1e200] {
        let mut member = Member::new();
        member.people.truncate(6000);
        let days = |it: &Person| if it.late > 1.3 { 90.0 } else { (it.height + 3.0).round() };
        let raw: Vec<_> = member.people.iter().map(days).collect();
        let lines = raw.iter().zip(&member.people).enumerate();
        let table = || {
            let lines =
                lines.clone().map(|(id, (days, it))| format!("{id},{:e},{}\n", days * unit, it.income));
            member.file("skewed.csv", "days,income", lines)
        };
        for max_exposure in [None, Some(0.4)] {
            let settings = Settings { max_exposure, ..PLAIN };
            let (grader, findings) =
                grade::fit(table(), &member.labels(|it| it.defaults), &settings).unwrap();
            let recovered = member.recovered(&member.grades_of(&grader, &table()), days);
            assert!(recovered <= findings.exposure["days"] + 0.001, "{recovered}, {findings:?}");
            assert!(findings.exposure["days"] <= max_exposure.unwrap_or(1.0));
        }
    }
}

#[test]
fn a_limit_that_only_one_grade_can_meet_is_said_to_cost_everything() {
    let member = Member::new();
    let only_regions = member.table().without(|column| ["late", "income", "height"].contains(&column));
    let labels = member.labels(|it| it.defaults || it.region == "west");
    let (_, findings) =
        grade::fit(only_regions, &labels, &Settings { max_exposure: Some(0.1), ..PLAIN }).unwrap();
    assert!(findings.auc == 0.5 && findings.warnings[0].contains("the same grade"), "{findings:?}");
}

#[test]
fn neither_a_banned_column_nor_the_order_of_rows_changes_a_grader() {
    let (member, mut charter) = (Member::new(), Charter::new(Vec::new(), "bank", 0));
    charter.banned_columns = vec!["LATE".into()];
    let (banning, _) = member.fit(|it| it.defaults, Settings { charter: Some(&charter), ..PLAIN });
    let backwards = member.file("backwards.csv", "late,income,height,region", member.lines().rev());
    let (lacking, _) =
        grade::fit(backwards.without(|column| column == "late"), &member.labels(|it| it.defaults), &PLAIN)
            .unwrap();
    assert!(banning.to_json().unwrap() == lacking.to_json().unwrap());
}

#[test]
fn the_limit_holds_for_a_column_that_is_banned_or_ignored_or_has_a_stray_word() {
    const LIMIT: f64 = 0.4;
    let (member, mut charter) = (Member::new(), Charter::new(Vec::new(), "bank", 0));
    charter.banned_columns = vec!["age".into()];
    let age = |person: &Person| person.late + 0.3 * person.height;
    let table = |stray: usize| {
        let line = |(id, it): (usize, &Person)| {
            let age = if id == stray { "refused".into() } else { age(it).to_string() };
            format!("{id},{age},{},{}\n", it.late + it.income, it.late - it.income)
        };
        member.file("table.csv", "age,one,other", member.people.iter().enumerate().map(line))
    };
    let ignoring = member.folder.path().join("table.toml");
    fs::write(&ignoring, "source = 'table.csv'\nignore = ['age']").unwrap();
    for how in ["banned", "ignored", "worded"] {
        let open = || match how {
            "ignored" => Source::at(&ignoring).unwrap(),
            _ => table(if how == "worded" { 7 } else { ROWS }),
        };
        let charter = (how == "banned").then_some(&charter);
        let settings = Settings { max_exposure: Some(LIMIT), charter, ..PLAIN };
        let (grader, findings) = grade::fit(open(), &member.labels(|it| it.defaults), &settings).unwrap();
        let customers = Vec::from_iter((0..ROWS as u64).map(CustomerId::from));
        let mut by_grade = BTreeMap::<_, (f64, f64)>::new();
        for (notice, person) in grader.notices(&open(), &customers).unwrap().iter().zip(&member.people) {
            let (rows, sum) = by_grade.entry(notice.grade).or_default();
            (*rows, *sum) = (*rows + 1.0, *sum + age(person));
        }
        // Its mean is 0.
        let between: f64 = by_grade.values().map(|(rows, sum)| sum * sum / rows).sum();
        let explained = between / member.people.iter().map(|it| age(it).powi(2)).sum::<f64>();
        assert!((0.2..LIMIT + 0.01).contains(&explained), "{how}: {explained}");
        assert!((findings.exposure["age"] - explained).abs() < 0.01, "{how}: {findings:?}");
    }
}

#[test]
fn a_banned_column_that_cannot_be_read_only_draws_a_warning() {
    let (member, mut charter) = (Member::new(), Charter::new(Vec::new(), "bank", 0));
    charter.banned_columns = vec!["region".into()];
    let file = member.folder.path().join("table.csv");
    member.table();
    let mut bytes = fs::read(&file).unwrap();
    bytes.extend(b"30001,1,1,1,K\xf6ln\n");
    fs::write(&file, bytes).unwrap();
    let (labels, settings) = (member.labels(|it| it.defaults), Settings { charter: Some(&charter), ..PLAIN });
    let (_, findings) = grade::fit(Source::at(&file).unwrap(), &labels, &settings).unwrap();
    assert!(findings.warnings.iter().any(|it| it.contains("`region`")), "{findings:?}");
    assert!(findings.exposure["late"] > 0.5);
}

#[test]
fn reasons_name_the_raw_column_that_made_a_grade_high() {
    let member = Member::new();
    let (grader, _) = member.fit(|it| it.defaults, PLAIN);
    let find = |is: fn(&Person) -> bool| member.people.iter().position(is).unwrap();
    let (late, poor) =
        (find(|it| it.late > 2.0 && it.income > 0.0), find(|it| it.late < 0.0 && it.income < -2.0));
    let customers = [late, poor, ROWS, ROWS + 1].map(|id| CustomerId::from(id as u64));
    let notices = grader.notices(&member.table(), &customers).unwrap();
    let first = |nth: usize| (notices[nth].reasons[0].column.as_str(), notices[nth].reasons[0].value.parse());
    assert_eq!(
        [first(0), first(1)],
        [("late", Ok(member.people[late].late)), ("income", Ok(member.people[poor].income))]
    );
    assert_eq!(notices[0].grade.unwrap().to_string(), member.grades(&grader)[late]);
    for without_record in [&notices[2], &notices[3]] {
        assert!(without_record.grade.is_none() && without_record.reasons.is_empty());
    }
}

#[test]
fn a_graded_file_shows_nothing_of_its_tables_order() {
    let member = Member::new();
    let (grader, _) = member.fit(|it| it.defaults, PLAIN);
    let backwards = member.file("backwards.csv", "late,income,height,region", member.lines().rev());
    let path = member.folder.path().join("graded.parquet");
    let [one, other] = [member.table(), backwards].map(|table| {
        grader.apply(&table, fs::File::create(&path).unwrap()).unwrap();
        fs::read(&path).unwrap()
    });
    let mut ids = Vec::new();
    Source::at(&path).unwrap().for_each_row(&["grade"], |customer, _| ids.push(customer)).unwrap();
    assert!(one == other && (0..=ROWS as u64).map(|id| CustomerId::from(id).key()).eq(ids));
}

#[test]
fn a_column_that_has_lost_its_values_is_refused_unless_the_rows_are_few_or_it_is_meant() {
    let member = Member::new();
    let (grader, _) = member.fit(|it| it.defaults, PLAIN);
    let grader = Grader::from_json(&grader.to_json().unwrap()).unwrap();
    let emptied = |rows| {
        member.file(
            "emptied.csv",
            "late,income,height,region",
            (0..rows).map(|id| format!("{id},,1,1,west\n")),
        )
    };
    let error = grader.apply(&emptied(5000), Vec::new()).unwrap_err();
    assert!(error.to_string().contains("`late` has lost"), "{error}");
    assert_eq!(grader.apply(&emptied(500), Vec::new()).unwrap().rows, 500);
    assert_eq!(grader.accepting_change().apply(&emptied(5000), Vec::new()).unwrap().rows, 5000);
}

#[test]
fn a_column_in_another_unit_is_refused_but_one_that_has_crept_is_not() {
    let member = Member::new();
    let (grader, _) = member.fit(|it| it.defaults, PLAIN);
    let grader = Grader::from_json(&grader.to_json().unwrap()).unwrap();
    let with_income = |change: fn(f64) -> f64| {
        let line = |(id, it): (usize, &Person)| {
            format!("{id},{},{},{},{}\n", it.late, change(it.income), it.height, it.region)
        };
        member.file("changed.csv", "late,income,height,region", member.people.iter().enumerate().map(line))
    };
    let error = grader.apply(&with_income(|it| 100.0 * it), Vec::new()).expect_err("it is graded");
    assert!(error.to_string().contains("`income`") && error.to_string().contains("unit"), "{error}");
    for within_its_range in [|it: f64| it / 12.0, |it| it + 1.5] {
        grader.apply(&with_income(within_its_range), Vec::new()).expect_err("it is graded");
    }
    grader.apply(&with_income(|it| 1.2 * it + 0.7), Vec::new()).unwrap();
    grader.accepting_change().apply(&with_income(|it| 100.0 * it), Vec::new()).unwrap();
}

#[test]
fn bad_input_is_refused_with_its_cause() {
    let member = Member::new();
    let refusal = |table, labels| format!("{:#}", grade::fit(table, &labels, &PLAIN).err().unwrap());
    let strangers = member.file("strangers.csv", "default", (0..100).map(|id| format!("x{id},{}\n", id % 2)));
    assert!(refusal(member.table(), strangers).contains("write their IDs alike"));
    let twice =
        member.file("twice.csv", "late,income,height,region", member.lines().chain(member.lines().take(1)));
    assert!(refusal(twice, member.labels(|it| it.defaults)).contains("duplicate"));

    let (grader, _) = member.fit(|it| it.defaults, PLAIN);
    let error = grader.apply(&member.table().without(|column| column == "late"), Vec::new()).unwrap_err();
    assert!(error.to_string().contains("`late` is gone"));
}

#[test]
fn a_flag_that_drives_the_grade_is_exposed_and_unmatched_labels_are_counted() {
    let member = Member::new();
    let line =
        |(id, it): (usize, &Person)| format!("{id},{},{}\n", if it.late > 1.0 { "Y" } else { "" }, it.height);
    let table =
        member.file("table.csv", "bankrupt,height", member.people.iter().enumerate().skip(100).map(line));
    let (_, findings) = grade::fit(table, &member.labels(|it| it.defaults), &PLAIN).unwrap();
    assert!(findings.exposure["bankrupt"] > 0.9, "{findings:?}");
    assert_eq!(findings.unmatched_labels, 100);
}

#[test]
fn a_column_whose_categories_have_new_names_is_refused_but_one_with_a_few_new_ones_is_not() {
    let member = Member::new();
    let (grader, _) = member.fit(|it| it.defaults, PLAIN);
    let renaming = |one_in: usize| {
        let line =
            |(id, line): (usize, String)| if id % one_in == 0 { line.replace('\n', "ern\n") } else { line };
        member.file("renamed.csv", "late,income,height,region", member.lines().enumerate().map(line))
    };
    let error = grader.apply(&renaming(1), Vec::new()).expect_err("it is graded").to_string();
    assert!(error.contains("`region`") && error.contains("new categories"), "{error}");
    grader.apply(&renaming(10), Vec::new()).unwrap();
    grader.accepting_change().apply(&renaming(1), Vec::new()).unwrap();
}

#[test]
fn a_column_of_booleans_that_has_become_all_false_is_refused() {
    let member = Member::new();
    for words in [["false", "true"], ["0", "1"]] {
        let above = |limit: f64| {
            let line = |(id, it): (usize, &Person)| {
                format!("{id},{},{}\n", words[usize::from(it.late > limit)], it.height)
            };
            member.file(
                "table.csv",
                "in_arrears,height",
                member.people.iter().enumerate().take(5000).map(line),
            )
        };
        let (grader, _) = grade::fit(above(1.0), &member.labels(|it| it.defaults), &PLAIN).unwrap();
        let grader = Grader::from_json(&grader.to_json().unwrap()).unwrap();
        let error = grader.apply(&above(9.0), Vec::new()).expect_err("it is graded").to_string();
        assert!(error.contains("`in_arrears`"), "{error}");
        grader.apply(&above(2.0), Vec::new()).unwrap();
        grader.accepting_change().apply(&above(9.0), Vec::new()).unwrap();
    }
}

#[test]
fn a_count_in_another_unit_is_refused_but_a_new_label_for_the_export_is_not() {
    let member = Member::new();
    let export = |unit: i32, label: &str| {
        let line = |(id, it): (usize, &Person)| {
            format!("{id},{},{}\n", unit * (4.0 - it.late) as i32, if id < 3 { "sunday" } else { label })
        };
        member.file("table.csv", "tenure,batch", member.people.iter().enumerate().take(5000).map(line))
    };
    let (grader, _) = grade::fit(export(1, "monday"), &member.labels(|it| it.defaults), &PLAIN).unwrap();
    grader.apply(&export(1, "tuesday"), Vec::new()).unwrap();
    let error = grader.apply(&export(12, "monday"), Vec::new()).expect_err("it is graded").to_string();
    assert!(error.contains("`tenure`") && error.contains("unit"), "{error}");
}

/// `cell` takes how late someone is beyond a limit. Nobody reaches the highest limit.
fn refuses_only_a_column_that_is_stuck(cell: fn(usize, f64) -> String) {
    let member = Member::new();
    let above = |limit: f64, rows: usize| {
        let line = |(id, it): (usize, &Person)| format!("{id},{},{}\n", cell(id, it.late - limit), it.height);
        member.file("table.csv", "arrears,height", member.people.iter().enumerate().take(rows).map(line))
    };
    let (grader, _) = grade::fit(above(0.7, 5000), &member.labels(|it| it.defaults), &PLAIN).unwrap();
    for (limit, rows) in [(0.7, 1000), (0.7, ROWS), (0.3, 5000), (1.6, 5000), (9.0, 999)] {
        grader.apply(&above(limit, rows), Vec::new()).unwrap();
    }
    let error = grader.apply(&above(9.0, 5000), Vec::new()).expect_err("it is graded").to_string();
    assert!(error.contains("`arrears`"), "{error}");
    grader.accepting_change().apply(&above(9.0, 5000), Vec::new()).unwrap();
}

#[test]
fn a_flag_that_turns_all_no_is_refused_even_if_its_rare_third_value_stays() {
    refuses_only_a_column_that_is_stuck(|id, late| match id % 100 {
        0 => "U".into(),
        _ => ["N", "Y"][usize::from(late > 0.0)].into(),
    });
}

#[test]
fn a_count_that_was_mostly_zero_and_turns_all_zero_is_refused() {
    refuses_only_a_column_that_is_stuck(|_, late| ((3.0 * late).ceil() as u32).to_string());
}

#[test]
fn a_grader_meets_the_same_tests_as_a_table_and_heeds_its_description() {
    let member = Member::new();
    let (grader, _) = member.fit(|it| it.defaults, PLAIN);
    let apply = |grader: &Grader, settings: &str, (one_in, income): (usize, fn(f64) -> String)| {
        let line = |(id, it): (usize, &Person)| {
            let income = if id % one_in == 0 { income(it.income) } else { it.income.to_string() };
            format!("{id},{},{income},{},{}\n", it.late, it.height, it.region)
        };
        member.file("changed.csv", "late,income,height,region", member.people.iter().enumerate().map(line));
        let described = member.folder.path().join("changed.toml");
        fs::write(&described, format!("source = 'changed.csv'\n{settings}")).unwrap();
        grader.apply(&Source::at(&described).unwrap(), Vec::new()).err().map(|error| error.to_string())
    };
    let mut stored: serde_json::Value = serde_json::from_slice(&grader.to_json().unwrap()).unwrap();
    // That is all that release 6.0.0 lacked.
    stored.as_object_mut().unwrap().remove("tolerance").unwrap();
    let former = Grader::from_json(&serde_json::to_vec(&stored).unwrap()).unwrap();
    for grader in [&grader, &former] {
        let [in_cents, emptied, moved]: [fn(f64) -> String; 3] =
            [|it| (100.0 * it).to_string(), |_| String::new(), |it| (it + 1.5).to_string()];
        assert!(apply(grader, "", (20, in_cents)).unwrap().contains("`income` has values far beyond"));
        assert!(apply(grader, "", (6, emptied)).unwrap().contains("`max_loss`"));
        assert_eq!(apply(grader, "max_loss = 0.2", (6, emptied)), None);
        assert!(apply(grader, "", (1, moved)).unwrap().contains("`volatile`"));
        assert_eq!(apply(grader, "volatile = ['income']", (1, moved)), None);
    }
}

#[test]
fn a_grader_learns_from_each_loans_own_month_and_keeps_the_dates() {
    let member = Member::new();
    let rows = |(id, it): (usize, &Person)| {
        // Only the row before a loan's month tells its risk, and the next one shows how it ended.
        let (values, first) = ([it.height, it.late, 9.0 * f64::from(it.defaults)], 1 + id % 2);
        (first..).zip(values).map(move |(month, late)| (id, month, late))
    };
    let rows = Vec::from_iter(member.people.iter().enumerate().flat_map(rows));
    let label =
        |(id, it): (usize, &Person)| format!("{id},{},2025-{:02}\n", u8::from(it.defaults), 3 + id % 2);
    let undated = member.fit(|it| it.defaults, PLAIN).1.auc;
    let labels = member.file("labels.csv", "default,month", member.people.iter().enumerate().map(label));

    for (dates, header) in
        [("as_of = 'day'", "day"), ("valid = { from = 'since', to = 'until' }", "since,until")]
    {
        let line = |&(id, month, late): &(usize, usize, f64)| match header {
            "day" => format!("{id},{late},2025-{month:02}-28\n"),
            _ => format!("{id},{late},2025-{month:02}-28,2025-{:02}-28\n", month + 1),
        };
        member.file("rows.csv", &format!("late,{header}"), rows.iter().map(line));
        let described = |source: &str| {
            let path = member.folder.path().join("history.toml");
            fs::write(&path, format!("source = '{source}'\n{dates}")).unwrap();
            Source::at(&path).unwrap()
        };
        let (grader, findings) = grade::fit(described("rows.csv"), &labels, &PLAIN).unwrap();
        assert!(findings.unmatched_labels == 0 && (findings.auc - undated).abs() < 0.04, "{findings:?}");
        assert!(findings.exposure.keys().eq(["late"]));

        let out = fs::File::create(member.folder.path().join("graded.parquet")).unwrap();
        assert_eq!(grader.apply(&described("rows.csv"), out).unwrap().rows, rows.len());
        let of_rows = |table: Source, bins: &data::Preprocessing| {
            let mut all = BTreeMap::new();
            let note = |it: data::Binned| {
                all.extend(it.keys().iter().copied().zip(it.periods.clone()).zip(it.cells.clone()));
                Ok(())
            };
            table.for_each_of_table(bins, note).unwrap();
            all
        };
        let [raw, graded] = ["rows.csv", "graded.parquet"].map(|source| {
            of_rows(described(source), &data::Preprocessing::fit(&described(source), false).unwrap())
        });
        assert!(raw.keys().eq(graded.keys()) && described("graded.parquet").features(false) == ["grade"]);
        let mut pairs =
            Vec::from_iter(raw.into_values().zip(graded.into_values()).map(|(a, b)| (a as i8, b as i8)));
        pairs.sort_unstable();
        assert!(pairs[pairs.len() / 10].1 < pairs[pairs.len() / 2 + pairs.len() / 4].1);

        let refusal = grade::fit(
            described("rows.csv"),
            &member.file("l.csv", "default", (0..99).map(|id| format!("{id},{}\n", id % 2))),
            &PLAIN,
        );
        assert!(refusal.err().unwrap().to_string().contains("no `month` column"));
    }
}
