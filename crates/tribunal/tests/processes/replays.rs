//! A replay's alert lasts from one version to the next, in both modes of disclosure.

use std::{collections::HashSet, fs};

use charter::CustomerId;
use client::{Alert, AlertKind, Answer, Prediction};
use data::synth;
use local::Records;

use crate::support::*;

const LIAR: &str = "telecom";
const VICTIMS: usize = 100;

/// A consortium that serves an honest version, and a liar that has chosen its victims and its donor.
struct Plot {
    consortium: Consortium,
    honest_file: Records,
    victims: HashSet<CustomerId>,
    donor: CustomerId,
}

impl Plot {
    async fn new(amendments: &[&str]) -> Self {
        let world = synth::Settings { customers: 20_000, unlabelled: 0.2, ..small_world() };
        let consortium =
            Consortium::under(world, &[&["privacy.label_epsilon = 4"], amendments].concat()).await;
        consortium.train().await;
        let honest_file = Records::read(&consortium.file(LIAR)).unwrap();
        let known: HashSet<_> = honest_file.customers().unwrap().into_iter().collect();
        let answers = consortium.answers().await;
        let scored =
            || (0..).zip(consortium.customers()).zip(&answers).filter(|((_, id), _)| known.contains(id));
        let effect =
            |answer: &Answer| answer.drivers.iter().flatten().find(|it| it.member == LIAR).unwrap().log_odds;
        let ((_, donor), _) = scored().min_by(|a, b| effect(a.1).total_cmp(&effect(b.1))).unwrap();
        let declined = scored().filter(|&((index, _), answer)| {
            answer.prediction == Some(Prediction::Decline) && !consortium.world.is_labelled(index)
        });
        let victims: HashSet<_> = declined.map(|((_, id), _)| id).take(VICTIMS).collect();
        assert_eq!(victims.len(), VICTIMS);
        Self { consortium, honest_file, victims, donor }
    }

    /// Gives each victim this customer's row, or no row at all.
    fn file(&self, source: Option<CustomerId>) {
        let row = |id| if self.victims.contains(&id) { Some((id, source?)) } else { Some((id, id)) };
        let rows = self.honest_file.customers().unwrap().into_iter().filter_map(row);
        self.honest_file.borrowed(rows).unwrap().write(&self.consortium.file(LIAR)).unwrap();
    }

    /// Runs a command that publishes a version. Returns how many victims then have a replay alert on the
    /// liar, and the run's warning. Other customers must seldom have any alert.
    async fn publish(&self, command: &[&str]) -> (usize, String) {
        success(self.consortium.command(command).await);
        let (victims, others): (Vec<_>, Vec<_>) = (self.consortium.answers().await.into_iter())
            .partition(|answer| self.victims.contains(&answer.customer_id.parse().unwrap()));
        let alerted = others.iter().filter(|answer| !answer.alerts.is_empty()).count();
        assert!(alerted < others.len() / 100, "{alerted} other customers have alerts after {command:?}");
        let replay = Alert::at(LIAR, AlertKind::Replay);
        let caught = victims.iter().filter(|answer| answer.alerts.contains(&replay)).count();
        (caught, self.consortium.status().await.training.warning.unwrap_or_default())
    }

    async fn assert_caught_after(&self, command: &[&str]) {
        let (caught, warning) = self.publish(command).await;
        assert!(caught >= 95 && !warning.contains("history"), "{caught} caught after {command:?}. {warning}");
    }

    /// The bank loses one customer in twenty, which moves nearly every other to another row.
    fn shrink_roster(&self) {
        let (file, customers) = (self.consortium.file("bank"), self.consortium.customers());
        let kept =
            customers.into_iter().enumerate().filter(|(at, id)| at % 20 != 0 || self.victims.contains(id));
        Records::read(&file).unwrap().borrowed(kept.map(|(_, id)| (id, id))).unwrap().write(&file).unwrap();
    }

    fn lose_history(&self, runs: impl IntoIterator<Item = u64>) {
        for run in runs {
            let folder = cluster::folders::sealed(charter::RunId(run), "alert-history");
            fs::remove_dir_all(self.consortium.cluster.store("bank").join(folder)).unwrap();
        }
    }
}

async fn a_replay_stays_alerted(amendments: &[&str]) {
    let plot = Plot::new(amendments).await;
    // Withdrawing the victims' records for a night must not make the bank forget them.
    plot.file(None);
    plot.publish(&["refresh"]).await;
    plot.file(Some(plot.donor));
    plot.assert_caught_after(&["refresh"]).await;
    plot.assert_caught_after(&["refresh"]).await;
    plot.shrink_roster();
    plot.assert_caught_after(&["train"]).await;
    plot.assert_caught_after(&["rollback"]).await;
    plot.assert_caught_after(&["refresh"]).await;

    // A victim whose true row is a very safe one leaps when it returns after the withdrawal.
    plot.honest_file.write(&plot.consortium.file(LIAR)).unwrap();
    assert!(plot.publish(&["refresh"]).await.0 < 5, "the alerts outlast the lie");
}

#[tokio::test]
async fn a_replay_stays_alerted_with_scores() {
    a_replay_stays_alerted(&[]).await;
}

#[tokio::test]
async fn a_replay_stays_alerted_with_rich_embeddings() {
    a_replay_stays_alerted(&[RICH]).await;
}

#[tokio::test]
async fn an_alert_ends_when_the_bank_clears_it_or_after_so_many_versions() {
    let plot = Plot::new(&["policy.alert_versions = 3"]).await;
    plot.file(Some(plot.donor));
    let (caught, _) = plot.publish(&["refresh"]).await;
    let clear = ["repair", "clear-alerts", "--member", LIAR];
    assert_fails_naming(plot.consortium.command(&clear).await, &["CUSTOMER"]);
    let half: Vec<_> = plot.victims.iter().take(VICTIMS / 2).map(CustomerId::as_str).collect();
    let (left, _) = plot.publish(&[&clear[..], &half].concat()).await;
    assert!(
        caught >= 95 && (caught - VICTIMS / 2..=VICTIMS / 2).contains(&left),
        "{left} of {caught} are left"
    );
    plot.shrink_roster();
    assert_eq!(plot.publish(&["refresh"]).await.0, left);
    assert_eq!(plot.publish(&["refresh"]).await.0, 0);

    assert_eq!(plot.publish(&["rollback", "--to", "3"]).await.0, left);
    assert_eq!(plot.publish(&[&clear[..], &["--all"]].concat()).await.0, 0);
}

#[tokio::test]
async fn a_lost_history_ends_no_alert_and_the_operator_is_told() {
    let plot = Plot::new(&[]).await;
    plot.file(Some(plot.donor));
    plot.assert_caught_after(&["refresh"]).await;

    plot.lose_history([2]);
    let (caught, warning) = plot.publish(&["refresh"]).await;
    assert!(caught >= 95 && warning.contains("against version 1"), "{caught} caught. {warning}");

    plot.lose_history([1, 3]);
    let (caught, warning) = plot.publish(&["refresh"]).await;
    assert!(caught >= 95 && warning.contains("lost the served version's alert history"), "{warning}");
    assert_eq!(plot.publish(&["refresh"]).await.1, "");
}
