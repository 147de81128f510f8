//! A60. Updates that are sent again all at once keep the alerts that they got one by one, although some lifted the threshold.
//! Once a later run has ended those alerts, a rollback judges the updates by that run's threshold instead.

use super::{disputes::value, *};

/// Payroll has moved some customers towards approval, then many towards decline, and then more towards approval.
struct Scene {
    consortium: Consortium,
    /// Those who fell before the threshold rose, and then as many who fell after.
    fallen: Vec<usize>,
    position: Value,
}

impl Scene {
    /// Payroll's rows in other bytes, so that a run does not take a new position for that of a failed export.
    fn export_again(&self) {
        let file = self.consortium.settings.data.join("payroll.csv");
        fs::write(&file, fs::read_to_string(&file).unwrap() + "\n").unwrap();
    }

    /// Also returns who has a `replay`. Version 2 is served.
    async fn new() -> (Self, Vec<usize>) {
        let consortium = Consortium::trained_on_values(false).await;
        success(consortium.command(&["refresh"]).await);
        let within = |range: std::ops::Range<f32>, count| {
            Vec::from_iter((0..3000).filter(|&it| range.contains(&value("payroll", it))).take(count))
        };
        let (fallen, risen) = (within(0.2..0.9, 40), within(-9.0..-1.0, 100));
        let mut position = Value::Null;
        for (numbers, step) in [(&fallen[..20], -1.0), (&risen[..], 4.0), (&fallen[20..], -1.0)] {
            let rows = numbers.iter().map(|&it| format!("c{it},{:.4}\n", value("payroll", it) + step));
            let file = consortium.cluster.dir.join("values.csv");
            fs::write(&file, format!("customer_id,value\n{}", String::from_iter(rows))).unwrap();
            position =
                consortium.json::<Value>(&["update", "--member", "payroll", text(&file)]).await["position"]
                    .take();
        }
        let scene = Self { consortium, fallen, position };
        let replays = scene.replays().await;
        let early = replays.iter().filter(|it| scene.fallen[..20].contains(it)).count();
        assert!(early > replays.len() - early, "the threshold was not lifted: {replays:?}");
        (scene, replays)
    }

    async fn replays(&self) -> Vec<usize> {
        let mut found = Vec::new();
        for &number in &self.fallen {
            let customer = format!("c{number}").parse().unwrap();
            self.consortium.until_all_have_answered(customer).await;
            found.extend(self.consortium.has_a_replay(customer).await.then_some(number));
        }
        found
    }

    /// The `earlier` replays are all back, every other fall as large has one too, and no customer who has not moved does.
    async fn assert_that_only_the_fallen_have_replays(&self, earlier: &[usize]) {
        let replays = self.replays().await;
        assert!(earlier.iter().all(|it| replays.contains(it)), "{replays:?}");
        assert_eq!(replays, self.fallen);
        let unmoved = (0..3000).filter(|it| value("payroll", *it) >= -1.0 && !self.fallen.contains(it));
        for number in unmoved.take(100) {
            assert!(!self.consortium.has_a_replay(format!("c{number}").parse().unwrap()).await, "{number}");
        }
    }
}

#[tokio::test]
async fn a_rollback_past_a_table_that_disowns_a_lift_gives_every_leap_a_replay() {
    let (scene, replays) = Scene::new().await;
    scene.export_again();
    let description = format!("source = 'payroll.csv'\ncontains_updates = {}", scene.position);
    fs::write(scene.consortium.settings.data.join("payroll.toml"), description).unwrap();
    success(scene.consortium.command(&["refresh", "--accept-data-change", "payroll"]).await);
    assert!(scene.replays().await.is_empty(), "the table has the true rows");
    success(scene.consortium.command(&["rollback"]).await);
    scene.assert_that_only_the_fallen_have_replays(&replays).await;
}

#[tokio::test]
async fn a_rollback_that_the_member_misses_keeps_the_replays_from_before_a_lift_and_adds_none() {
    let (mut scene, replays) = Scene::new().await;
    scene.consortium.kill("payroll-embedder").await;
    success(scene.consortium.command(&["rollback"]).await);
    scene.consortium.start("payroll-embedder");
    assert_eq!(scene.replays().await, replays);
}

#[tokio::test]
async fn a_second_rollback_after_a_run_that_began_while_the_member_was_away_gives_every_leap_a_replay() {
    let (mut scene, replays) = Scene::new().await;
    scene.export_again();
    let description = format!("source = 'payroll.csv'\ncontains_updates = {}", scene.position);
    let consortium = &mut scene.consortium;
    consortium.kill("payroll-embedder").await;
    success(consortium.command(&["rollback"]).await);
    consortium.send_value("bank", "added", 0.9).await;
    fs::write(consortium.settings.data.join("payroll.toml"), description).unwrap();
    let refresh = tokio::spawn(consortium.command(&["refresh", "--accept-data-change", "payroll"]));
    let operator = consortium.operator();
    eventually("the next version is made", async || operator.record().await.unwrap().serving.next.is_some())
        .await;
    consortium.start("payroll-embedder");
    success(refresh.await.unwrap());
    success(consortium.command(&["rollback", "--to", "1"]).await);
    scene.assert_that_only_the_fallen_have_replays(&replays).await;
}

#[tokio::test]
async fn a_loss_of_the_entries_keeps_the_replays_from_before_a_lift_and_adds_none() {
    let (mut scene, replays) = Scene::new().await;
    scene.consortium.lose_the_entries().await;
    scene.consortium.send_value("payroll", "listed", 0.0).await;
    assert_eq!(scene.replays().await, replays);
}
