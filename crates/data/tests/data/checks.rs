//! The four tests of broken data, each beside the honest tables that it must let through.

use std::{fs, sync::atomic::AtomicBool};

use arrow_array::Float64Array;
use charter::{CustomerId, CustomerKey};
use data::{Change, Finding, Preprocessing, Profile, SortedFile, Tables};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::support::{Export, column, ids, parquet_bytes, roster};

const CUSTOMERS: u64 = 4000;
const NAMES: [&str; 3] = ["pay", "spent", "used"];

fn chance(customer: u64, draw: u64) -> f64 {
    xxh3_64_with_seed(&customer.to_le_bytes(), draw) as f64 / u64::MAX as f64
}

fn normal(customer: u64, draw: u64) -> f64 {
    (0..12).map(|at| chance(customer, 1000 + 12 * draw + at)).sum::<f64>() - 6.0
}

/// Steady pay, and two columns that are new each night.
fn row(customer: u64, night: u64) -> [f64; 3] {
    let fresh = |at| normal(customer, 10 * night + at);
    [(8.0 + 0.4 * normal(customer, 0)).exp(), (4.0 + 0.5 * fresh(1)).exp(), fresh(2)]
}

/// NaN is null. `settings` are lines of its TOML file.
fn table(
    customers: impl Iterator<Item = u64> + Clone,
    settings: &str,
    row: impl Fn(u64) -> [f64; 3],
) -> Export {
    let rows = Vec::from_iter(customers.clone().map(row));
    let cells =
        |at: usize| Float64Array::from_iter(rows.iter().map(|row| Some(row[at]).filter(|it| !it.is_nan())));
    let columns = [ids(customers)].into_iter().chain((0..3).map(|at| column(NAMES[at], cells(at))));
    let export = Export::of("bank.parquet", parquet_bytes(columns.collect(), 1500));
    fs::write(export.0.path().join("bank.toml"), format!("source = 'bank.parquet'\n{settings}")).unwrap();
    export
}

fn whole(row: impl Fn(u64) -> [f64; 3]) -> Export {
    table(0..CUSTOMERS, "", row)
}

fn profile(export: &Export, bins: &Preprocessing) -> Profile {
    let cancelled = AtomicBool::new(false);
    let file = SortedFile::read(&export.source().unwrap(), bins, export.0.path(), &cancelled).unwrap();
    file.into_shards(&roster(1), &cancelled, |_| Ok(())).unwrap().0
}

fn halting(findings: Vec<(&str, Finding)>) -> Vec<Change> {
    findings.into_iter().filter(|(_, it)| it.halts).map(|(_, it)| it.change).collect()
}

/// A member's runs, each compared with the last that was published.
struct Member {
    served: Tables,
    withdrawn: Vec<CustomerKey>,
}

impl Member {
    fn trained_on(export: &Export) -> Self {
        let bins = export.fit().unwrap();
        Self { served: Tables::new(bins.clone(), profile(export, &bins), None), withdrawn: Vec::new() }
    }

    fn new() -> Self {
        Self::trained_on(&whole(|id| row(id, 0)))
    }

    fn read(&self, export: &Export, bins: Preprocessing) -> Tables {
        let mut now = Tables::new(bins.clone(), profile(export, &bins), None);
        now.follow(&self.served, false);
        // The store holds it as JSON.
        serde_json::from_slice(&serde_json::to_vec(&now).unwrap()).unwrap()
    }

    fn halts_refresh(&self, export: &Export) -> Vec<Change> {
        let now = self.read(export, self.served.preprocessing.clone());
        halting(now.findings(Some(&self.served), false, &self.withdrawn))
    }

    fn halts_training(&self, export: &Export) -> Vec<Change> {
        halting(self.read(export, export.fit().unwrap()).findings(Some(&self.served), true, &[]))
    }

    fn accept(&mut self, export: &Export) {
        self.served = self.read(export, self.served.preprocessing.clone());
    }

    #[track_caller]
    fn publish(&mut self, export: &Export) {
        assert_eq!(self.halts_refresh(export), []);
        self.accept(export);
    }
}

/// The first night, with so large a share of the pay changed.
fn with_pay(share: f64, settings: &str, change: impl Fn(f64) -> f64) -> Export {
    table(0..CUSTOMERS, settings, |id| {
        let [pay, spent, used] = row(id, 1);
        [if chance(id, 7) < share { change(pay) } else { pay }, spent, used]
    })
}

#[test]
fn far_values_halt_a_refresh_unless_they_are_few_or_were_accepted() {
    let (mut member, far_out) = (Member::new(), [Change::FarOut("pay".into())]);
    assert_eq!(member.halts_refresh(&with_pay(0.001, "", |pay| 100.0 * pay)), []);
    for unit in [100.0, 0.001] {
        assert_eq!(member.halts_refresh(&with_pay(0.03, "", |pay| unit * pay)), far_out);
    }
    let in_cents = with_pay(0.03, "", |pay| 100.0 * pay);
    member.accept(&in_cents);
    member.publish(&in_cents);
    assert_eq!(member.halts_refresh(&with_pay(0.09, "", |pay| 100.0 * pay)), far_out);
}

#[test]
fn a_code_hides_no_far_values_and_is_none_itself() {
    let night = |code: f64, coded: f64, in_cents: f64| {
        whole(|id| {
            let [pay, spent, used] = row(id, 0);
            let pay = if chance(id, 7) < in_cents { 100.0 * pay } else { pay };
            [if chance(id, 8) < coded { code } else { pay }, spent, used]
        })
    };
    for code in [9_999_999.9, -9_999_999.0] {
        let mut member = Member::trained_on(&night(code, 0.15, 0.0));
        member.publish(&night(code, 0.15, 0.0));
        assert_eq!(member.halts_refresh(&night(code, 0.15, 0.03)), [Change::FarOut("pay".into())]);
        for coded in [0.12, 0.18] {
            assert_eq!(member.halts_refresh(&night(code, coded, 0.0)), []);
        }
        assert_eq!(member.halts_refresh(&night(f64::from(code as f32), 0.15, 0.0)), []);
    }
    // Rare codes may treble, which far values may not.
    let member = Member::trained_on(&night(9_999_999.0, 0.02, 0.0));
    assert_eq!(member.halts_refresh(&night(9_999_999.0, 0.06, 0.0)), []);
    assert!(!serde_json::to_string(&Member::new().served.preprocessing).unwrap().contains("ordinary"));
}

#[test]
fn amounts_that_grow_by_a_quarter_each_night_halt_within_a_week() {
    let night = |night: i32| {
        let minutes = |id: u64| (5.0 + (id * 13 % 997) as f64 / 330.0).exp() * 1.25f64.powi(night);
        whole(|id| [minutes(id), 0.0, 0.0])
    };
    let mut member = Member::trained_on(&night(0));
    (1..=3).for_each(|at| member.publish(&night(at)));
    assert_eq!(member.halts_refresh(&night(4)), [Change::FarOut("pay".into())]);
}

#[test]
fn a_unit_that_changes_in_some_rows_halts_a_training_too() {
    let member = Member::new();
    for (share, unit) in [(0.45, 100.0), (0.15, 100.0), (0.2, 1.0 / 12.0), (0.3, 0.0), (0.7, 12.0)] {
        let export = with_pay(share, "", |pay| unit * pay);
        for halts in [member.halts_refresh(&export), member.halts_training(&export)] {
            assert_eq!(halts, [Change::ShiftedInPart("pay".into())], "{share} times {unit}");
        }
    }
    assert_eq!(member.halts_refresh(&with_pay(0.4, "", |pay| 1.15 * pay)), [], "a raise for some");
}

#[test]
fn zeros_from_a_failed_join_halt_any_run_however_restless_their_column() {
    let member = Member::new();
    let export = whole(|id| {
        let [pay, spent, used] = row(id, 1);
        [pay, spent, if id % 6 == 0 { 0.0 } else { used }]
    });
    for halts in [member.halts_refresh(&export), member.halts_training(&export)] {
        assert_eq!(halts, [Change::ShiftedInPart("used".into())]);
    }
}

#[test]
fn a_column_that_goes_with_the_ids_does_not_hide_a_file_that_is_shifted_by_a_row() {
    let night = |night, by| {
        whole(|id| {
            let (holder, drift) = (id + by, 0.3 * normal(id + by, 10 * night + 3));
            let tenure = if holder > 3000 { 0.0 } else { 1.0 + (90.0 * chance(holder, 5)).floor() };
            [normal(holder, 0) + drift, tenure, row(holder, night)[2]]
        })
    };
    let mut member = Member::trained_on(&night(1, 0));
    member.publish(&night(2, 0));
    assert_eq!(member.halts_refresh(&night(3, 1)), [Change::LessAlike]);
}

#[test]
fn csv_and_parquet_count_the_same_far_values() {
    let cell = |id: u64, unit| if id.is_multiple_of(50) { unit * (id % 97 + 1) } else { id % 97 + 1 };
    let csv = |unit| String::from_iter((0..CUSTOMERS).map(|id| format!("{id},{}\n", cell(id, unit))));
    let csv = |unit| Export::csv(format!("customer_id,pay\n{}", csv(unit)));
    let pay = Float64Array::from_iter_values((0..CUSTOMERS).map(|id| cell(id, 1000) as f64));
    let parquet = Export::of("bank.parquet", parquet_bytes(vec![ids(0..CUSTOMERS), column("pay", pay)], 700));
    let bins = csv(1).fit().unwrap();
    let [one, other] = [csv(1000), parquet].map(|it| serde_json::to_value(profile(&it, &bins)).unwrap());
    assert_eq!(one["columns"][0]["far"]["all"], CUSTOMERS / 50);
    assert_eq!(one, other);
}

#[test]
fn a_file_may_lose_a_tenth_of_its_rows_or_what_its_description_says() {
    let member = Member::new();
    let halts = |rows, settings| member.halts_refresh(&table(0..rows, settings, |id| row(id, 1)));
    assert_eq!([halts(3650, ""), halts(2800, "max_loss = 0.35"), halts(8000, "")], [[], [], []]);
    for halts in [halts(3550, ""), halts(2800, ""), halts(3900, "max_loss = 0.01")] {
        assert_eq!(halts, [Change::FewerCustomers]);
    }
    assert_eq!(member.halts_refresh(&table(1000..5000, "", |id| row(id, 1))), [], "churn");
    let small = Member::trained_on(&table(0..60, "", |id| row(id, 0)));
    assert_eq!(small.halts_refresh(&table(0..50, "", |id| row(id, 1))), []);
    assert_eq!(small.halts_refresh(&table(0..30, "", |id| row(id, 1))), [Change::FewerCustomers]);
}

#[test]
fn withdrawals_excuse_their_own_customers_and_no_others() {
    let (mut member, halved) = (Member::new(), table(0..2000, "", |id| row(id, 1)));
    let keys = |ids: std::ops::Range<u64>| Vec::from_iter(ids.map(|id| CustomerId::from(id).key()));
    member.withdrawn = keys(2000..4000);
    assert_eq!(member.halts_refresh(&halved), []);
    for others in [3000..4000, 4000..9000, 0..2000] {
        member.withdrawn = keys(others);
        assert_eq!(member.halts_refresh(&halved), [Change::FewerCustomers]);
    }
}

#[test]
fn a_column_may_lose_a_tenth_of_its_values_even_if_it_is_volatile() {
    let member = Member::new();
    let halts = |share, settings| member.halts_refresh(&with_pay(share, settings, |_| f64::NAN));
    assert_eq!([halts(0.07, ""), halts(0.2, "max_loss = 0.3")], [[], []]);
    for settings in ["", "volatile = ['pay']"] {
        assert_eq!(halts(0.15, settings), [Change::FewerValues("pay".into())]);
    }
}

#[test]
fn a_sum_for_the_month_to_date_passes_once_it_is_listed_as_volatile() {
    let on_day = |days: u64, unit: f64, settings| {
        table(0..CUSTOMERS, settings, |id| {
            let [pay, _, used] = row(id, days);
            [pay, unit * (1..=days).map(|day| 20.0 + 20.0 * chance(id, day)).sum::<f64>(), used]
        })
    };
    for (trained, tonight) in [(26, 1), (1, 31)] {
        let member = Member::trained_on(&on_day(trained, 1.0, ""));
        let halts = member.halts_refresh(&on_day(tonight, 1.0, ""));
        assert_eq!(halts, [Change::Shifted("spent".into())]);
        assert!(halts[0].remedy().contains("`volatile`"));
        assert_eq!(member.halts_refresh(&on_day(tonight, 1.0, "volatile = ['spent']")), []);
        let in_cents = on_day(trained, 100.0, "volatile = ['spent']");
        assert_eq!(member.halts_refresh(&in_cents), [Change::FarOut("spent".into())]);
    }
}

#[test]
fn an_exports_time_stamp_draws_a_halt_that_names_ignore_and_its_batch_draws_none() {
    let export = |night: u64| {
        let line = |id| format!("{id},{},2027-01-0{night} 01:{:02}:00,run-{night}\n", id % 97, id / 100);
        Export::csv(format!(
            "customer_id,pay,loaded_at,batch\n{}",
            String::from_iter((0..CUSTOMERS).map(line))
        ))
    };
    let halts = Member::trained_on(&export(1)).halts_refresh(&export(2));
    assert_eq!(halts, [Change::DatesMoved("loaded_at".into())]);
    assert!(halts[0].remedy().contains("`ignore`"));
}

/// Its first column correlates at a half with the month before, and the others not at all.
fn month(month: u64, holder: impl Fn(u64) -> u64) -> Export {
    whole(|id| {
        let [_, spent, used] = row(holder(id), month);
        [normal(holder(id), 0) + normal(holder(id), 10 * month + 3), spent, used]
    })
}

#[test]
fn new_months_of_usage_pass_and_a_shuffled_one_does_not() {
    let mut member = Member::trained_on(&month(1, |id| id));
    assert_eq!(member.halts_refresh(&month(2, |id| id + 1)), [Change::Shuffled]);
    for at in 2..=13 {
        // The nights between two months, on which nothing changes, raise no expectation.
        (0..2).for_each(|_| member.publish(&month(at, |id| id)));
    }
    let mostly = |id: u64| if id % 10 < 3 { id } else { id + 10 };
    assert_eq!(member.halts_refresh(&month(14, mostly)).len(), 1);
    member.accept(&month(14, |id| id + 1));
    assert_eq!(member.halts_refresh(&month(15, |id| id + 2)), [Change::Shuffled], "after one was accepted");
}

#[test]
fn rows_that_are_far_less_alike_than_usual_halt_until_that_is_accepted_once() {
    let night = |night: u64, noise: f64| {
        whole(|id| {
            [0, 1, 2].map(|at| (normal(id, at) + noise * normal(id, 10 * night + at)) / noise.hypot(1.0))
        })
    };
    let mut member = Member::trained_on(&night(1, 0.2));
    member.publish(&night(2, 0.2));
    assert_eq!(member.halts_refresh(&night(3, 3.0)), [Change::LessAlike]);
    member.accept(&night(3, 3.0));
    for (at, noise) in [(4, 0.2), (5, 0.2), (6, 3.0)] {
        member.publish(&night(at, noise));
    }
}

/// A table of columns that each keep a share of their variance from night to night. `holder` says whose cell a customer has.
fn drifting(kept: &[f64], customers: u64, night: u64, holder: impl Fn(u64, u64) -> u64) -> Export {
    let cells = |(at, kept): (u64, &f64)| {
        let level = |id| kept.sqrt() * normal(id, at) + (1.0 - kept).sqrt() * normal(id, 100 * night + at);
        let cells = (0..customers).map(|id| level(holder(id, at)));
        column(format!("c{at}").leak(), Float64Array::from_iter_values(cells))
    };
    Export::parquet([ids(0..customers)].into_iter().chain((0..).zip(kept).map(cells)).collect())
}

/// What halts each of some nights on which the cells are `holder`'s, each after an honest one.
fn halts_after_honest_nights(
    kept: &[f64],
    customers: u64,
    holder: impl Fn(u64, u64) -> u64,
) -> Vec<Vec<Change>> {
    let mut member = Member::trained_on(&drifting(kept, customers, 1, |id, _| id));
    let night = |night| {
        member.publish(&drifting(kept, customers, night, |id, _| id));
        member.halts_refresh(&drifting(kept, customers, night + 1, &holder))
    };
    (2..10).map(night).collect()
}

#[test]
fn a_large_shuffle_halts_beside_many_weak_columns_and_in_a_small_restless_table() {
    let mostly = |id: u64, _| if id % 10 < 3 { id } else { id + 10 };
    let wide = Vec::from_iter([0.95].into_iter().chain([0.15; 39]));
    for (kept, customers) in [(&wide[..], 1500), (&[0.6, 0.1], 300)] {
        for halts in halts_after_honest_nights(kept, customers, mostly) {
            assert!(matches!(halts[..], [Change::LessAlike | Change::Shuffled]), "{halts:?} of {customers}");
        }
    }
}

#[test]
fn one_column_that_has_left_its_customers_halts_if_it_was_steady_or_the_steadiest() {
    let first = |id: u64, at| id + u64::from(at == 0);
    for kept in [[0.9, 0.99, 0.2], [0.45, 0.35, 0.3]] {
        for halts in halts_after_honest_nights(&kept, 1500, first) {
            assert_eq!(halts, [Change::OutOfOrder("c0".into())], "{kept:?}");
        }
    }
    // A restless column may have an odd day, and one that has never changed may be new each month.
    for kept in [[0.5, 0.95, 0.2], [1.0, 0.95, 0.2]] {
        assert!(halts_after_honest_nights(&kept, 1500, first).iter().all(Vec::is_empty), "{kept:?}");
    }
}

#[test]
#[should_panic(expected = "open bug O13")]
fn a_shuffle_of_a_fifth_halts_though_every_amount_moves_each_night() {
    let some = |id: u64, _| if id.is_multiple_of(5) { id + 5 } else { id };
    let halts = halts_after_honest_nights(&[0.95; 3], 1500, some);
    assert!(halts.iter().all(|it| !it.is_empty()), "open bug O13: a small shuffle is published");
}

#[test]
fn a_table_in_which_nothing_is_steady_passes_once_all_its_columns_are_volatile() {
    let night = |night, settings| table(0..CUSTOMERS, settings, |id| row(id + night * CUSTOMERS, 0));
    let member = Member::trained_on(&night(0, ""));
    assert_eq!(member.halts_refresh(&night(1, "volatile = ['spent']")), [Change::Shuffled]);
    assert_eq!(member.halts_refresh(&night(1, "volatile = ['pay', 'spent', 'used']")), []);
}

fn with_history(current: &Export, history: &Export) -> Tables {
    let bins = history.fit().unwrap();
    Tables::new(bins.clone(), profile(current, &bins), Some(profile(history, &bins)))
}

#[test]
fn a_history_that_is_a_copy_or_is_cut_short_is_doubted_until_it_has_been_served() {
    let today = whole(|id| row(id, 1));
    let doubt = |history: &Export, served: Option<&Tables>| {
        with_history(&today, history).doubt_of_history(served).map(|it| it.change)
    };
    let past = |rows| table(0..rows, "", |id| row(id, 0));
    assert_eq!([doubt(&past(CUSTOMERS), None), doubt(&past(500), None)], [None, None]);
    let (copy, some_of_it) = (whole(|id| row(id, 1)), table(0..2500, "", |id| row(id, 1)));
    let sound = with_history(&today, &past(CUSTOMERS));
    for (history, change) in
        [(past(50), Change::ShortHistory), (copy, Change::CopiedHistory), (some_of_it, Change::CopiedHistory)]
    {
        assert_eq!(
            [None, Some(&sound)].map(|served| doubt(&history, served)),
            [Some(change.clone()), Some(change)]
        );
        assert_eq!(doubt(&history, Some(&with_history(&today, &history))), None);
        // A refit accepted it under older bins.
        let bins = &sound.preprocessing;
        let refit = Tables::new(bins.clone(), profile(&today, bins), Some(profile(&history, bins)));
        assert_eq!(doubt(&history, Some(&refit)), None);
    }
    assert_eq!(doubt(&past(60), Some(&with_history(&today, &past(50)))), Some(Change::ShortHistory));
}

#[test]
fn far_values_in_todays_table_halt_the_first_training_on_a_history() {
    let history = whole(|id| row(id, 0));
    let halts = |today: Export| halting(with_history(&today, &history).findings(None, true, &[]));
    assert_eq!(halts(with_pay(1.0, "", |pay| 1.3 * pay)), []);
    for share in [0.05, 0.45] {
        assert_eq!(halts(with_pay(share, "", |pay| 100.0 * pay)), [Change::FarOut("pay".into())]);
    }
}

#[test]
fn a_training_takes_a_column_that_has_moved_alike_in_the_history_and_in_todays_table() {
    let graded = |night: u64, band: f64| {
        whole(|id| {
            let [_, spent, used] = row(id, night);
            [((normal(id, 0) + 0.1 * used) / band).round().clamp(-7.0, 7.0), spent, used]
        })
    };
    let (coarse, fine) = (2.0, 0.375);
    let served = with_history(&graded(1, coarse), &graded(0, coarse));
    let halts = |today: f64, history: f64, is_refitted: bool| {
        let mut now = with_history(&graded(1, today), &graded(0, history));
        now.follow(&served, false);
        halting(now.findings(Some(&served), is_refitted, &[]))
    };
    assert_eq!(halts(fine, fine, true), []);
    // The last is a refresh, whose towers never learn the new values.
    for (today, history, is_refitted) in [(0.8, coarse, true), (0.1, 0.8, true), (fine, fine, false)] {
        let found = halts(today, history, is_refitted);
        assert!(found.contains(&Change::Shifted("pay".into())), "{today}, {history}: {found:?}");
    }
}

#[test]
fn a_profile_without_the_newer_fields_still_guards() {
    let mut member = Member::new();
    let stored = serde_json::to_string(&member.served).unwrap();
    // So this is just what release 6.0.0 stored.
    assert!(
        ["far", "usual_resemblance", "tolerance"].iter().all(|it| !stored.contains(&format!("\"{it}\"")))
    );
    member.served = serde_json::from_str(&stored).unwrap();
    assert_eq!(member.halts_refresh(&with_pay(0.03, "", |pay| 100.0 * pay)), [Change::FarOut("pay".into())]);
}

#[test]
fn a_column_that_is_new_for_a_few_each_night_may_be_new_for_most_on_pay_day() {
    let after = |shares: &[f64]| {
        whole(|id| {
            let renewed = (1..).zip(shares).filter(|&(night, &share)| chance(id, 100 + night) < share).last();
            let [_, second, third] = row(id, 0);
            [3000.0 + 500.0 * normal(id, 200 + 10 * renewed.map_or(0, |it| it.0)), second, third]
        })
    };
    for usual in [0.03, 0.15, 0.5] {
        let mut member = Member::trained_on(&after(&[]));
        member.publish(&after(&[usual]));
        for pay_day in [0.9, 1.0] {
            assert_eq!(member.halts_refresh(&after(&[usual, pay_day])), [], "{usual}, then {pay_day}");
        }
    }
}

#[test]
fn a_column_in_which_a_few_move_a_little_each_night_halts_when_it_is_out_of_order() {
    let after = |night: u64, holder: fn(u64) -> u64| {
        whole(|id| {
            let ([_, second, third], id) = (row(id, 0), holder(id));
            let step = if chance(id, 100 + night) < 0.15 { 0.5 * normal(id, 200 + 10 * night) } else { 0.0 };
            [3000.0 + 500.0 * (normal(id, 200) + step), second, third]
        })
    };
    let mut member = Member::trained_on(&after(1, |id| id));
    member.publish(&after(2, |id| id));
    assert_eq!(member.halts_refresh(&after(3, |id| id + 1)), [Change::OutOfOrder("pay".into())]);
}

#[test]
fn a_few_new_jobs_do_not_end_the_guard_of_a_column_that_moves_by_a_little() {
    // Each night has the share of the customers who get a small raise, and of those who get a wholly new pay.
    for nights in [&[(1.0, 0.0), (0.0, 0.05), (1.0, 0.0)][..], &[(0.2, 0.04); 2]] {
        let after = |count: usize, holder: fn(u64) -> u64| {
            whole(|id| {
                let ([_, second, third], id) = (row(id, 0), holder(id));
                let step =
                    |pay: f64, (night, &(raised, renewed)): (u64, &(f64, f64))| match chance(id, 100 + night)
                    {
                        it if it < renewed => normal(id, 200 + 10 * night),
                        it if it < raised => pay + 0.1 * if night % 2 == 0 { 1.0 } else { -1.0 },
                        _ => pay,
                    };
                [3000.0 + 500.0 * (1..).zip(&nights[..count]).fold(normal(id, 200), step), second, third]
            })
        };
        let mut member = Member::trained_on(&after(0, |id| id));
        (1..=nights.len()).for_each(|count| member.publish(&after(count, |id| id)));
        let halts = member.halts_refresh(&after(nights.len(), |id| id + 1));
        assert_eq!(halts, [Change::OutOfOrder("pay".into())], "{nights:?}");
    }
}
