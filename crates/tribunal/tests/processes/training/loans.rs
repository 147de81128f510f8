//! Learning from each loan of a dated history.

use std::{collections::BTreeMap, fs, sync::Arc};

use arrow_array::Int8Array;
use control::{operator::Published, reports::Report};
use data::synth::{self, Application, World};
use lab::proxy::Call;
use local::Records;

use super::{trap::Trap, trial::*};
use crate::support::*;

/// Its first eight months have matured.
fn book(customers: u64) -> synth::Settings {
    synth::Settings {
        customers,
        features: 24,
        months: Some(20),
        applying: Some(0.2),
        default_rate: 0.15,
        application: 0.2,
        ..<_>::default()
    }
}

const TERMS: [&str; 4] = [
    "held_out = 0.2",
    "held_out_months = 2",
    "application = ['amount', 'term']",
    "privacy.label_epsilon = 3",
];

impl Consortium {
    /// Those of the months before `end`, in the order of the bank's table.
    fn loans(&self, end: u32) -> Vec<Application> {
        (0..self.world.roster().end).flat_map(|customer| self.world.applications(customer, end)).collect()
    }

    fn live_until(&mut self, months: u32) {
        let settings = synth::Settings { months: Some(months), ..self.world.settings().clone() };
        self.world = World::new(settings).unwrap();
        self.world.write(&self.settings.data, drop).unwrap();
    }

    /// Gives some loans the other outcome.
    fn reverse(&self, is_chosen: impl Fn(&Application) -> bool) {
        let (file, now) =
            (self.settings.data.join("history/loans.parquet"), self.world.settings().months.unwrap());
        let label =
            |loan: &Application| i8::from(loan.default_month.is_some_and(|it| it < now) != is_chosen(loan));
        let labels = Int8Array::from_iter_values(self.loans(now).iter().map(label));
        Records::read(&file).unwrap().with("default", Arc::new(labels)).unwrap().write(&file).unwrap();
    }

    /// Each customer's noisy label, and the month of its loan. Reading them refuses a customer with two.
    async fn noisy_labels(&self) -> BTreeMap<charter::CustomerKey, [String; 2]> {
        let (file, mut labels) = (self.cluster.dir.join("labels.parquet"), BTreeMap::new());
        success(self.command(&["export", "labels", "--out", text(&file)]).await);
        let note = |customer, cell: &dyn Fn(usize) -> String| drop(labels.insert(customer, [0, 1].map(cell)));
        data::Source::at(&file).unwrap().for_each_row(&["default", "month"], note).unwrap();
        labels
    }
}

#[tokio::test]
async fn the_report_on_a_dated_book_comes_true_and_its_months_go_by() {
    let terms = [&TERMS[..], &["gates = { max_auc_drop = 0.02, max_drift = 0.25 }"]].concat();
    let mut consortium = Consortium::under(synth::Settings { members: 3, ..book(20_000) }, &terms).await;
    let (trained, matured) = (consortium.train().await, consortium.loans(8));
    assert_eq!(trained.rows as usize, matured.len());
    let report: Report = consortium.json(&["report"]).await;
    let latest = report.out_of_time.unwrap();
    assert_eq!(latest.months, ["2024-07", "2024-08"]);
    assert_eq!(latest.loans, matured.iter().filter(|loan| loan.month >= 6).count());

    // Next month's applicants, on today's rows.
    let next = Vec::from_iter(consortium.loans(21).into_iter().filter(|loan| loan.month == 20));
    let customers = Vec::from_iter(next.iter().map(|loan| consortium.world.customer(loan.customer)));
    let answers = consortium.client().score_all(&customers, false).await.unwrap();
    let scored = answers.iter().zip(&next).map(|(it, loan)| (it.risk.unwrap(), loan.default_month.is_some()));
    let real = lab::auc(&Vec::from_iter(scored));
    // Those are scored with no terms, which the report's loans have.
    for promised in [latest.auc.unwrap(), report.figures.unwrap().auc().unwrap()] {
        assert!(real > 0.65 && (-0.02..0.07).contains(&(promised - real)), "{promised} and {real}");
    }
    assert!((latest.predicted / latest.realised - 1.0).abs() < 0.25, "{latest:?}");

    let drawn = consortium.noisy_labels().await;
    consortium.live_until(21);
    success(consortium.command(&["refresh"]).await);
    let refreshed: Report = consortium.json(&["report"]).await;
    assert_eq!(refreshed.out_of_time.unwrap().months, ["2024-08", "2024-09"]);
    assert_eq!(
        refreshed.checks[0].measured,
        Some(0.0),
        "the same loans have the same risks, so no noise is added"
    );

    // The served weights have learned from June, so it is not out of time however many months are held out.
    success(consortium.command(&["amend", "--set", "held_out_months=4"]).await);
    success(consortium.command(&["refresh"]).await);
    assert!(consortium.json::<Report>(&["report"]).await.out_of_time.unwrap().months[0].as_str() > "2024-06");

    consortium.live_until(25);
    consortium.train().await;
    let challenger: Report = consortium.json(&["report"]).await;
    assert_eq!(
        challenger.comparison.unwrap().outcomes.iter().sum::<usize>(),
        refreshed.figures.unwrap().labelled
    );
    let later = consortium.noisy_labels().await;
    assert!(later.len() > drawn.len() && drawn.iter().all(|(customer, label)| later[customer] == *label));
}

#[tokio::test]
async fn no_label_but_the_drawn_ones_reaches_a_member_and_an_erasure_takes_every_loan() {
    let consortium = Consortium::under(synth::Settings { members: 3, ..book(6000) }, &TERMS).await;
    let train = async || {
        let published: Published = consortium.train_accepting(&["bank"]).await;
        let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
        (published, served.manifest.contents.towers[1..].to_vec())
    };
    let (first, towers) = train().await;

    // Neither the young loans nor the held-out months teach anything.
    consortium.reverse(|loan| loan.month >= 8 || loan.month >= 6 && loan.customer % 10 == 0);
    assert_eq!(train().await.0.model_digest, first.model_digest);

    // The bank learns from a loan that the towers do not.
    let (drawn, matured) = (consortium.noisy_labels().await, consortium.loans(8));
    let is_passed_over = |loan: &Application| {
        let own = drawn.get(&consortium.world.customer(loan.customer).key());
        loan.month < 6 && own.is_some_and(|[_, month]| *month != format!("2024-{:02}", loan.month + 1))
    };
    consortium.reverse(|loan| is_passed_over(loan) && loan.customer % 10 == 0);
    let (second, same_towers) = train().await;
    assert!(second.model_digest != first.model_digest && same_towers == towers);

    consortium.reverse(|loan| loan.customer % 20 == 0);
    assert_eq!(train().await.1, towers);
    assert_eq!(consortium.noisy_labels().await, drawn);

    let most = matured.chunk_by(|a, b| a.customer == b.customer).filter(|its| its.iter().any(is_passed_over));
    let most = most.max_by_key(|its| its.len()).unwrap();
    let customer = consortium.world.customer(most[0].customer);
    success(consortium.command(&["erase", customer.as_str()]).await);
    assert_eq!(train().await.0.rows, first.rows - most.len() as u64);
    assert!(!consortium.noisy_labels().await.contains_key(&customer.key()));

    let description = consortium.settings.data.join("history/bank.toml");
    let lines = fs::read_to_string(&description).unwrap();
    fs::write(&description, lines.replace("matures_months = 12", "matures_months = 18")).unwrap();
    let accepting = ["train", "--accept-data-change", "bank"];
    assert_fails_naming(consortium.command(&accepting).await, &["held_out_months"]);
    fs::write(&description, lines.split_once("loans =").unwrap().0).unwrap();
    assert_fails_naming(consortium.command(&accepting).await, &["does not say where the loans are"]);
}

#[tokio::test]
async fn a_loan_that_is_no_longer_listed_gets_no_second_label_until_a_new_draw() {
    let consortium = Consortium::under(synth::Settings { members: 3, ..book(6000) }, &TERMS).await;
    let drawn = consortium.noisy_labels().await;
    let file = consortium.settings.data.join("history/loans.parquet");
    let withdraw = |is_gone: &dyn Fn(&Application) -> bool| {
        let loans = consortium.loans(20);
        let labels = loans.iter().map(|it| (!is_gone(it)).then(|| i8::from(it.default_month.is_some())));
        let labels = Arc::new(Int8Array::from_iter(labels));
        Records::read(&file).unwrap().with("default", labels).unwrap().write(&file).unwrap();
    };
    let is_drawn = |loan: &Application| {
        let own = drawn.get(&consortium.world.customer(loan.customer).key());
        own.is_some_and(|[_, month]| *month == format!("2024-{:02}", loan.month + 1))
    };
    withdraw(&is_drawn);
    assert_fails_naming(consortium.command(&["train"]).await, &["none of the loans", "redraw-labels"]);

    withdraw(&|loan| is_drawn(loan) && loan.customer % 10 > 0);
    let warning = consortium.train().await.warning.unwrap();
    assert!(warning.contains("loans that it no longer lists"), "{warning}");
    let left = consortium.noisy_labels().await;
    assert!(left.iter().all(|(customer, label)| drawn[customer] == *label));

    success(consortium.command(&["repair", "redraw-labels"]).await);
    assert!(consortium.noisy_labels().await.len() > 2 * left.len());
}

#[tokio::test]
async fn a_dated_run_with_workers_outlasts_crashes_and_the_loss_of_its_pinned_loans() {
    let shape = Shape { world: book(8000), amendments: &TERMS };
    let mut trial = Trial::up_with(shape, 10, |it| (it.replicas, it.workers) = (1, 1)).await;
    let train = trial.order_until(50).await;
    trial.crash(TRAINING_NODES).await;
    fs::remove_dir_all(trial.store("bank").join("scratch/1/labels")).unwrap();
    fs::remove_dir_all(&trial.nodes("coordinator")[0].data_dir).unwrap();
    trial.set(Trap::Call(Call::Embed));
    trial.revive(TRAINING_NODES).await;
    trial.sprung().await;
    trial.crash(&["coordinator", "telecom-worker"]).await;
    trial.meddle(|message| vec![message]);
    trial.revive(&["coordinator", "telecom-worker"]).await;
    trial.finish(train).await;
}
