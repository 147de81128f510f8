//! What a member can learn of true labels, on a cluster whose coins are as random as in production.

use std::{
    collections::HashMap,
    fs,
    sync::{Arc, Mutex},
};

use charter::{CustomerId, Step};
use cluster::wire::to_trainer::Body;
use control::operator::Published;
use data::synth;
use lab::{
    attack::Eavesdropper,
    attack::Meddler,
    campaign::disk::StoreOutage,
    proxy::{GoBetween, Message},
};
use local::Records;
use model::{Plan, Schedule};

use super::damage::{Backup, empty, files};
use crate::support::*;

const STATEFUL_NODES: &[&str] = &["ledger", "coordinator", "gateway", "trainer"];

/// Half of the customers have a label at first. The others are the newcomers.
struct Bank {
    consortium: Consortium,
    telecom: GoBetween,
    regulars: HashMap<CustomerId, bool>,
}

impl Bank {
    async fn up() -> Self {
        Self::disclosing("scores").await
    }

    async fn disclosing(disclosure: &str) -> Self {
        let world = synth::Settings { members: 3, unlabelled: 0.0, ..small_world() };
        let mut consortium = Consortium::up_with(world, |settings| {
            (settings.seed, settings.replicas) = (None, 1);
            settings
                .amendments
                .extend(["held_out = 0".into(), format!("privacy.disclosure = {disclosure:?}")]);
        })
        .await;
        let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
        let labelled = |index| (consortium.world.customer(index), consortium.world.defaults(index));
        let regulars = (0..consortium.world.settings().customers).step_by(2).map(labelled).collect();
        let bank = Self { consortium, telecom, regulars };
        bank.label_newcomers(|_| None);
        bank
    }

    fn label_newcomers(&self, label: impl Fn(CustomerId) -> Option<bool>) {
        let file = self.consortium.file("bank");
        let label = |customer| self.regulars.get(&customer).copied().or_else(|| label(customer));
        Records::read(&file).unwrap().with_labels(label).unwrap().write(&file).unwrap();
    }

    /// Trains on everyone, and returns the noisy labels as the telecom reads them from its gradients.
    async fn train_overheard(&self) -> HashMap<CustomerId, Option<bool>> {
        let (operator, mut customers) = (self.consortium.operator(), self.consortium.customers());
        let plan = Plan::new(&operator.charter, customers.len(), None);
        customers.sort_by_key(CustomerId::key);
        let keys = customers.iter().map(|customer| customer.key().prefix());
        let mut schedule = Schedule::new(&plan, operator.charter.seed, keys);
        let eavesdropper = Arc::new(Mutex::new(Eavesdropper::new(customers.len())));
        let mut listener = eavesdropper.clone();
        self.telecom.meddle(move |message| {
            if let Message::ToTrainer(sent) = &message
                && let Some(Body::Gradients(batch)) = &sent.body
            {
                listener.receive(&schedule.positions(Step(sent.step)), &batch.values);
            }
            vec![message]
        });
        self.consortium.train().await;
        self.telecom.stop_meddling();

        let eavesdropper = eavesdropper.lock().unwrap();
        customers.into_iter().enumerate().map(|(at, customer)| (customer, eavesdropper.guess(at))).collect()
    }

    async fn while_down<T>(&mut self, act: impl FnOnce(&Consortium) -> T) -> T {
        for part in STATEFUL_NODES {
            self.consortium.kill(part).await;
        }
        let result = act(&self.consortium);
        STATEFUL_NODES.iter().for_each(|part| self.consortium.start(part));
        self.consortium.ready("coordinator").await;
        // A kill would miss a node that has yet to write its process ID.
        let is_running = |part: &&str| self.consortium.nodes(part).iter().all(|it| it.running().is_some());
        eventually("they are running", async || STATEFUL_NODES.iter().all(is_running)).await;
        result
    }

    async fn back_up(&mut self) -> (Vec<u8>, Backup) {
        self.while_down(|it| {
            (fs::read(it.cluster.store("ledger.redb")).unwrap(), Backup::of(&it.cluster.store("bank")))
        })
        .await
    }

    /// Follows "If the bank's store is old too" in `docs/recovery.md`.
    async fn restore(&mut self, (ledger, store): &(Vec<u8>, Backup)) {
        self.while_down(|it| {
            fs::write(it.cluster.store("ledger.redb"), ledger).unwrap();
            store.restore();
            let chains = it.world.members().map(|member| it.cluster.store(member).join("chain"));
            chains.filter(|chain| chain.exists()).for_each(|chain| empty(&chain));
        })
        .await;
    }

    async fn until_on_the_coordinators_disk(&self, word: &str) {
        let file = self.consortium.nodes("coordinator")[0].data_dir.join("spent.json");
        eventually("it is noted", async || fs::read_to_string(&file).is_ok_and(|it| it.contains(word))).await;
    }

    async fn draws(&self) -> u64 {
        self.consortium.status().await.label_privacy.unwrap().draws
    }
}

#[tokio::test]
async fn the_exported_labels_are_those_that_a_later_training_discloses() {
    let mut bank = Bank::up().await;
    let file = bank.consortium.cluster.dir.join("labels.parquet");
    let export = async |bank: &Bank| -> HashMap<_, _> {
        success(bank.consortium.command(&["export", "labels", "--out", text(&file)]).await);
        let (customers, labels) = data::Source::at(&file).unwrap().labels().unwrap();
        customers.iter().zip(labels).collect()
    };
    // A member that grades has no node yet.
    bank.consortium.kill("insurer-trainer").await;
    let first = export(&bank).await;
    let flipped = first.iter().filter(|&(id, &label)| label != Some(bank.regulars[id])).count();
    assert_eq!(first.len(), bank.regulars.len());
    assert!((0.23..0.33).contains(&(flipped as f64 / first.len() as f64)), "{flipped} were flipped");

    // A new coordinator has new coins.
    bank.consortium.kill("coordinator").await;
    ["coordinator", "insurer-trainer"].iter().for_each(|part| bank.consortium.start(part));
    bank.label_newcomers(|_| Some(false));
    let (overheard, second) = (bank.train_overheard().await, export(&bank).await);
    let agreeing = second.iter().filter(|&(id, label)| overheard[id] == *label).count();
    assert!(agreeing as f64 > 0.97 * overheard.len() as f64, "only {agreeing} agree");
    assert!(first.iter().all(|(id, label)| second[id] == *label));
    assert_eq!((bank.draws().await, bank.consortium.status().await.version), (1, Some(charter::Version(1))));
}

#[tokio::test]
async fn true_labels_are_never_exported() {
    let consortium = Consortium::under(
        synth::Settings { members: 3, ..small_world() },
        &["privacy.label_epsilon = 'off'"],
    )
    .await;
    let file = consortium.cluster.dir.join("labels.parquet");
    assert_fails_naming(
        consortium.command(&["export", "labels", "--out", text(&file)]).await,
        &["privacy is off"],
    );
    // The coordinator refuses too, in case the operator's copy of the charter is out of date.
    let refusal = consortium.operator().run(commit::Job::ExportLabels, |_| ()).await.unwrap_err();
    assert!(refusal.to_string().contains("privacy is off") && !file.exists());
}

#[tokio::test]
async fn restoring_old_backups_does_not_show_who_has_defaulted_since() {
    let mut bank = Bank::up().await;
    bank.consortium.train().await;
    let backup = bank.back_up().await;
    bank.label_newcomers(|_| Some(false));
    let before = bank.train_overheard().await;

    let newcomers: Vec<_> = before.keys().copied().filter(|id| !bank.regulars.contains_key(id)).collect();
    let (defaulters, repayers) = newcomers.split_at(newcomers.len() / 5);
    bank.label_newcomers(|customer| Some(defaulters.contains(&customer)));
    bank.restore(&backup).await;
    let after = bank.train_overheard().await;

    // The telecom accuses everyone whose noisy label has changed. With independent coins at ε = 1,
    // that is 60% of the defaulters and 40% of the others.
    let accused = |group: &[CustomerId]| {
        group.iter().filter(|&id| before[id] != after[id]).count() as f64 / group.len() as f64
    };
    let regulars: Vec<_> = bank.regulars.keys().copied().collect();
    let [regulars, defaulters, repayers] = [&regulars[..], defaulters, repayers].map(accused);
    println!("accused: {regulars} of regulars, {defaulters} of defaulters, {repayers} of repayers");
    assert!(regulars < 0.05, "the attack is too blunt to prove anything");
    assert!((0.49..0.71).contains(&defaulters) && (0.34..0.47).contains(&repayers));
    assert_eq!(bank.draws().await, 2);
    bank.consortium.train().await;
    assert_eq!(bank.draws().await, 2);
}

#[tokio::test]
async fn a_forgotten_draw_is_counted_even_if_its_run_never_committed_a_step() {
    let mut bank = Bank::up().await;
    bank.consortium.train().await;
    let backup = bank.back_up().await;
    // Nothing has been drawn since the backup, so going back to it costs nothing.
    bank.consortium.train().await;
    bank.restore(&backup).await;
    bank.consortium.train().await;
    assert_eq!(bank.draws().await, 1);

    bank.label_newcomers(|_| Some(false));
    for draws in [1, 2, 3] {
        let (gradients, mut sent) = tokio::sync::watch::channel(false);
        bank.telecom.meddle(move |message| match &message {
            Message::ToTrainer(it) if matches!(it.body, Some(Body::Gradients(_))) => {
                gradients.send_replace(true);
                Vec::new()
            }
            _ => vec![message],
        });
        let train = tokio::spawn(bank.consortium.command(&["train"]));
        sent.changed().await.unwrap();
        success(bank.consortium.command(&["cancel"]).await);
        assert_fails_naming(train.await.unwrap(), &["cancelled"]);
        assert_eq!(bank.draws().await, draws);
        bank.restore(&backup).await;
    }
}

#[tokio::test]
async fn a_forgotten_draw_is_counted_even_if_it_was_only_exported() {
    let mut bank = Bank::up().await;
    let file = bank.consortium.cluster.dir.join("labels.parquet");
    bank.consortium.train().await;
    let backup = bank.back_up().await;
    bank.label_newcomers(|_| Some(false));
    for draws in [1, 2, 3] {
        success(bank.consortium.command(&["export", "labels", "--out", text(&file)]).await);
        assert_eq!(bank.draws().await, draws);
        bank.restore(&backup).await;
    }
}

#[tokio::test]
async fn so_is_one_that_was_exported_before_the_first_training() {
    let mut bank = Bank::up().await;
    let file = bank.consortium.cluster.dir.join("labels.parquet");
    let (ledger, store) = bank.back_up().await;
    for draws in [1, 2] {
        // One member grades, and has no node yet.
        bank.consortium.kill("insurer-trainer").await;
        success(bank.consortium.command(&["export", "labels", "--out", text(&file)]).await);
        assert_eq!(bank.draws().await, draws);
        bank.while_down(|it| {
            fs::write(it.cluster.store("ledger.redb"), &ledger).unwrap();
            store.restore();
        })
        .await;
    }
}

#[tokio::test]
async fn a_draw_expires_by_the_members_clocks_and_not_by_the_coordinators_alone() {
    let mut consortium = Consortium::under(small_world(), &["privacy.redraw_days = 30"]).await;
    let draws = async |it: &Consortium| {
        it.train().await;
        it.status().await.label_privacy.unwrap().draws
    };
    assert_eq!(draws(&consortium).await, 1);
    consortium.go_to_day(40);
    consortium.restart_with_a_movable_clock("coordinator").await;
    assert_eq!(draws(&consortium).await, 1);
    consortium.restart_with_a_movable_clock("trainer").await;
    consortium.ready("trainer").await;
    assert_eq!(draws(&consortium).await, 2);
}

#[tokio::test]
async fn the_slower_clock_of_only_two_members_does_not_date_a_draw() {
    let mut consortium = Consortium::under(small_world(), &["privacy.redraw_days = 30"]).await;
    let file = consortium.cluster.dir.join("labels.parquet");
    consortium.kill("trainer").await;
    consortium.go_to_day(40);
    consortium.restart_with_a_movable_clock("coordinator").await;
    consortium.restart_with_a_movable_clock("bank-trainer").await;
    consortium.start("payroll-trainer");
    consortium.ready("bank-trainer").await;
    consortium.ready("payroll-trainer").await;
    success(consortium.command(&["export", "labels", "--out", text(&file)]).await);

    consortium.restart_with_a_movable_clock("trainer").await;
    consortium.ready("trainer").await;
    consortium.train().await;
    assert_eq!(consortium.status().await.label_privacy.unwrap().draws, 1);
}

#[tokio::test]
async fn a_lost_draw_is_replaced_only_when_the_operator_says_so() {
    let bank = Bank::up().await;
    let (consortium, draws) = (&bank.consortium, bank.consortium.cluster.store("bank").join("draws"));
    let first = consortium.train().await.model_digest;
    let backup = Backup::of(&draws);
    assert_eq!(consortium.train().await.model_digest, first);

    empty(&draws);
    assert_fails_naming(consortium.command(&["train"]).await, &["noisy labels", "redraw-labels"]);
    fs::create_dir_all(&draws).unwrap();
    backup.restore();
    assert_eq!((consortium.train().await.model_digest, bank.draws().await), (first, 1));

    empty(&draws);
    success(consortium.command(&["repair", "redraw-labels"]).await);
    let second = consortium.train().await.model_digest;
    assert_ne!(second, first);
    assert_eq!((consortium.train().await.model_digest, bank.draws().await), (second, 2));
}

#[tokio::test]
async fn a_draw_that_is_stored_but_never_pinned_costs_neither_privacy_nor_room() {
    let mut bank = Bank::up().await;
    let store = bank.consortium.cluster.store("bank");
    // The run's other inputs are stored after its draw, and before anything is pinned.
    fs::create_dir_all(store.join("scratch")).unwrap();
    let outage = StoreOutage::begin(&store.join("scratch")).unwrap();
    let (train, coordinator) =
        (tokio::spawn(bank.consortium.train()), &bank.consortium.nodes("coordinator")[0]);
    eventually("three terms fail", async || coordinator.log().matches("the term has ended").count() >= 3)
        .await;
    assert_eq!(files(&store.join("draws")).len(), 1);

    bank.while_down(|_| outage.end().unwrap()).await;
    let digest = train.await.unwrap().model_digest;
    assert_eq!((bank.consortium.train().await.model_digest, bank.draws().await), (digest, 1));
    eventually("the unused draw is deleted", async || files(&store.join("draws")).len() == 1).await;
}

/// Once the noisy labels are drawn, the true ones can be changed at will. Whatever then stays the
/// same, to the bit, can tell no attack anything about them.
#[tokio::test]
async fn true_labels_change_no_bit_of_the_slopes() {
    for disclosure in ["scores", "rich"] {
        let bank = Bank::disclosing(disclosure).await;
        let (consortium, mut nights) = (&bank.consortium, Vec::new());
        let refit = ["refresh", "--refit", "--accept-data-change", "bank"];
        // Towers are not trained on a draw that has lost its meaning, so the greatest change reaches only the heads.
        for (one_in, trains) in [(None, true), (Some(32), true), (Some(1), false)] {
            let defaults =
                |customer: CustomerId| one_in.is_some_and(|it| customer.key().0[31].is_multiple_of(it));
            bank.label_newcomers(|customer| Some(defaults(customer)));
            let model = match trains {
                true => consortium.train_accepting(&["bank"]).await.model_digest,
                false => consortium.json::<Published>(&refit).await.model_digest,
            };
            success(consortium.command(&["refresh"]).await);
            let handed_over = consortium.operator().slopes(None, "telecom").await.unwrap();
            nights.push((model, handed_over.slopes, handed_over.typical));
        }
        for pair in nights.windows(2) {
            assert_ne!(pair[0].0, pair[1].0);
            assert_eq!((&pair[0].1, &pair[0].2), (&pair[1].1, &pair[1].2));
        }
        assert!(nights[0].1.iter().all(|&slope| slope != 0.0));
    }
}

#[tokio::test]
async fn a_coordinators_disk_is_enough_to_count_a_forgotten_draw() {
    let mut bank = Bank::up().await;
    let file = bank.consortium.cluster.dir.join("labels.parquet");
    let backup = bank.back_up().await;
    for draws in [1, 2] {
        success(bank.consortium.command(&["export", "labels", "--out", text(&file)]).await);
        assert_eq!(bank.draws().await, draws);
        bank.until_on_the_coordinators_disk("serial").await;
        let forget = |it: &Consortium| {
            it.world.members().for_each(|member| empty(&it.cluster.store(member).join("draw-notes")))
        };
        bank.while_down(forget).await;
        bank.restore(&backup).await;
    }
}

/// Asking again would spend label privacy that nobody counts. The labels are as they were, so it would say no.
#[tokio::test]
async fn a_restore_does_not_take_back_the_verdict_that_a_draw_is_stale() {
    let mut bank = Bank::up().await;
    let (file, table) = (bank.consortium.cluster.dir.join("labels.parquet"), bank.consortium.file("bank"));
    let export = ["export", "labels", "--out", text(&file)];
    bank.label_newcomers(|_| Some(true));
    success(bank.consortium.command(&export).await);
    let (backup, sound) = (bank.back_up().await, fs::read(&table).unwrap());
    let swapped = |customer| Some(bank.regulars.contains_key(&customer));
    Records::read(&table).unwrap().with_labels(swapped).unwrap().write(&table).unwrap();
    assert_fails_naming(bank.consortium.command(&export).await, &["stale"]);
    bank.until_on_the_coordinators_disk("is_reversed").await;

    fs::write(&table, sound).unwrap();
    bank.restore(&backup).await;
    assert_fails_naming(bank.consortium.command(&export).await, &["stale"]);
}

/// Each export labels more customers, so the record's own notes pass the one that the telecom holds.
#[tokio::test]
async fn a_forgotten_draw_is_counted_once_the_member_with_its_note_is_back() {
    let mut bank = Bank::up().await;
    let file = bank.consortium.cluster.dir.join("labels.parquet");
    let export = ["export", "labels", "--out", text(&file)];
    let (ledger, store) = bank.back_up().await;
    bank.consortium.kill("insurer-trainer").await;
    success(bank.consortium.command(&export).await);
    bank.while_down(|it| {
        fs::write(it.cluster.store("ledger.redb"), &ledger).unwrap();
        store.restore();
        empty(&it.nodes("coordinator")[0].data_dir);
    })
    .await;

    bank.consortium.kill("telecom-trainer").await;
    let newcomers =
        Vec::from_iter(bank.consortium.customers().into_iter().filter(|it| !bank.regulars.contains_key(it)));
    for labelled in [0, 10, 20] {
        bank.label_newcomers(|it| newcomers[..labelled].contains(&it).then_some(false));
        success(bank.consortium.command(&export).await);
    }
    assert_eq!(bank.draws().await, 1, "nobody who is up has the note");
    bank.consortium.start("telecom-trainer");
    bank.consortium.train().await;
    assert_eq!(bank.draws().await, 2);
}
