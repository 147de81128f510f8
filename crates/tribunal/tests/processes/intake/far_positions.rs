//! A thief of a member's key claims a position far beyond the end of its log.

use charter::{CursorSet, LogCursor};
use cluster::{
    config::{self, NodeConfig, RoleConfig},
    wire,
};
use lab::{
    forger::{Forger, Forgery, made_up},
    liar::{Liar, Lie},
};

use super::*;

#[tokio::test]
async fn a_position_that_no_log_can_reach_raises_no_floor() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    consortium.flooder = Some("telecom");
    let liar = Liar::stand_before(&mut consortium.cluster, "telecom-embedder-0").await.unwrap();
    liar.forge(Forgery::Leap, Forger::new(&consortium.cluster, "telecom-trainer-0").await.unwrap());
    eventually("it is named", async || {
        assert_eq!(consortium.operator().head().await.unwrap().summary.floor("telecom").position(), 0);
        consortium.status().await.lagging.get("telecom").is_some_and(|lag| lag.contains("no log can reach"))
    })
    .await;
}

#[tokio::test]
async fn a_far_floor_counts_as_lost_only_if_the_member_signed_it_and_one_repair_mends_it() {
    const FLOOR: u64 = 1 << 50;
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
    let signed = served.signed_versions().nth(served.manifest.contents.place("payroll").unwrap().index());
    let signed = signed.as_ref().map(Into::into);
    let node: NodeConfig = config::read(&consortium.nodes("payroll-embedder")[0].config).unwrap();
    let RoleConfig::Embedder(own) = node.role else { unreachable!() };
    let intake = consortium.intake("payroll");
    let (stranger, own) = (charter::Secret::new([7; 32]), config::read_secret(&own.secret).unwrap());
    for (secret, position) in [(&stranger, FLOOR), (&own, u64::MAX), (&own, FLOOR)] {
        assert_eq!(intake.lost().await.unwrap(), None);
        let floor = CursorSet::from(made_up(&LogCursor::EMPTY, 1, position, secret)).to_bytes().into();
        let wanted =
            wire::ChangesWanted { version: 1, signed: Option::clone(&signed), floor, ..Default::default() };
        let request = wire::ChangesRequest { versions: vec![wanted], ..Default::default() };
        consortium.embedder_of("payroll").changes(request).await.unwrap();
    }

    let lost = intake.lost().await.unwrap().unwrap();
    assert_eq!(lost.last, FLOOR);
    let customer = consortium.customers()[0];
    let rows = consortium.lend("payroll", &[(customer, customer)]);
    success(
        consortium
            .command(&["repair", "lost-updates", "--member", "payroll", "--give-up", text(&rows)])
            .await,
    );
    consortium.update_with("payroll", customer, customer).await;
}

#[tokio::test]
async fn a_false_head_in_a_ping_is_not_blamed_on_the_bank_and_one_repair_mends_it() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let intake = consortium.intake("payroll");
    let liar = Liar::stand_before(&mut consortium.cluster, "payroll-embedder-0").await.unwrap();
    liar.tell(Some(Lie::Endless));
    eventually("it counts as lost", async || intake.lost().await.is_ok_and(|it| it.is_some())).await;
    liar.tell(None);
    let breaches = r#"tribunal_quota_breaches_total{member="bank",resource="store_space"}"#;
    assert!(consortium.nodes("payroll-embedder")[0].metric(breaches).await <= Some(0.0));

    let customer = consortium.customers()[0];
    let rows = consortium.lend("payroll", &[(customer, customer)]);
    let repair = ["repair", "lost-updates", "--member", "payroll", "--give-up", text(&rows)];
    let lost = intake.lost().await.unwrap().unwrap();
    success(consortium.command(&repair).await);
    assert!(consortium.send_row("payroll", customer, customer).await > lost.last, "the repair outranks it");
    assert!(intake.lost().await.unwrap().is_none());
}

#[tokio::test]
async fn a_false_head_that_no_update_could_follow_holds_up_none_and_hides_no_loss() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let liar = Liar::stand_before(&mut consortium.cluster, "payroll-embedder-0").await.unwrap();
    let (intake, customer) = (consortium.intake("payroll"), consortium.customers()[0]);
    liar.tell(Some(Lie::Exhausted));
    consortium.update_with("payroll", customer, customer).await;
    liar.tell(None);
    assert_eq!(intake.lost().await.unwrap(), None);

    // Only the gateways hear of this one.
    consortium.kill("coordinator").await;
    let rows = consortium.lent("payroll", &[(customer, customer)]);
    let position = intake.update("unserved", rows).await.unwrap().position;
    consortium.until_the_gateways_have_heard("payroll-embedder").await;
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.lose_journals("payroll");
    consortium.start("payroll-embedder");
    assert_eq!(consortium.noticed_loss("payroll").await.last, position);
}

#[tokio::test]
async fn a_false_claim_of_a_loss_ends_with_the_lie() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    let liar = Liar::stand_before(&mut consortium.cluster, "payroll-embedder-0").await.unwrap();
    liar.tell(Some(Lie::Bereft));
    let pings =
        async || consortium.nodes("payroll-embedder")[0].metric("tribunal_embedder_pings_total").await;
    let before = pings().await.unwrap_or(0.0);
    eventually("the gateway has heard it", async || pings().await > Some(before + 20.0)).await;
    liar.tell(None);
    let is_whole = async || consortium.ask_each(customer).await.iter().all(|it| it.status.is_full());
    eventually("payroll is present", is_whole).await;
}

#[tokio::test]
async fn a_false_floor_beside_a_dead_member_does_not_stop_a_restarted_embedder() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    let liar = Liar::stand_before(&mut consortium.cluster, "telecom-embedder-0").await.unwrap();
    liar.tell(Some(Lie::Remembering));
    for part in ["retailer-embedder", "payroll-embedder", "gateway"] {
        consortium.kill(part).await;
    }
    consortium.start("gateway");
    consortium.ready("gateway").await;
    let hears_the_liar = r#"tribunal_embedders_up{member="telecom"}"#;
    let gateway = consortium.nodes("gateway").remove(0);
    eventually("the liar is heard", async || gateway.metric(hears_the_liar).await == Some(1.0)).await;
    consortium.start("payroll-embedder");
    let (intake, rows) = (consortium.intake("payroll"), consortium.lent("payroll", &[(customer, customer)]));
    eventually("the update is taken", async || intake.update("one", rows.clone()).await.is_ok()).await;
    let lacks_only_the_dead = |answer: &Answer| answer.missing == ["retailer"] && answer.risk.is_some();
    eventually("it is scored", async || consortium.ask_each(customer).await.iter().all(lacks_only_the_dead))
        .await;
}
