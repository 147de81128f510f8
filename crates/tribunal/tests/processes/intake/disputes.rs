//! An update keeps its `anomaly` in a version whose table has so many such rows that it would raise none itself.

use super::*;

/// What payroll says of a forged customer. Each member has one column, in which more is riskier.
const SAFEST: f32 = -4.0;

/// Nearly normal.
pub(super) fn value(member: &str, number: usize) -> f32 {
    let hash = charter::Digest::of_json(&(member, number));
    hash.0[..12].iter().map(|&byte| (f32::from(byte) - 127.5) / 256.0).sum()
}

impl Consortium {
    /// Only payroll finds `listed` and `added` safe. In a `crowded` table, it has the forged row for many safe customers.
    fn export_values(&self, member: &str, crowded: bool, listed: f32) {
        let is_bank = member == "bank";
        let row = |number| {
            let all = MEMBERS.map(|it| value(it, number));
            let own = if crowded && all.iter().sum::<f32>() < -2.2 { SAFEST } else { value(member, number) };
            let label = u8::from(all.iter().sum::<f32>() + value("luck", number) > 3.0);
            format!("c{number},{own:.4}{}\n", if is_bank { format!(",{label}") } else { String::new() })
        };
        let head = match is_bank {
            true => format!("customer_id,value,default\nlisted,{listed},\n"),
            false => format!("customer_id,value\nlisted,{listed}\nadded,{listed}\n"),
        };
        let file = self.settings.data.join(member);
        fs::remove_file(file.with_extension("parquet")).ok();
        fs::write(file.with_extension("csv"), head + &String::from_iter((0..3000).map(row))).unwrap();
        fs::write(file.with_extension("toml"), format!("source = '{member}.csv'\ncontains_updates = 0"))
            .unwrap();
    }

    pub(super) async fn trained_on_values(crowded: bool) -> Self {
        let consortium = Self::under(world(), &["privacy.label_epsilon = 'off'"]).await;
        MEMBERS.iter().for_each(|it| consortium.export_values(it, false, 0.9));
        consortium.export_values("payroll", crowded, -1.9);
        consortium.train().await;
        consortium
    }

    async fn refresh_values(&self, crowded: bool) {
        self.export_values("payroll", crowded, -1.9);
        success(self.command(&["refresh", "--accept-data-change", "payroll"]).await);
    }

    pub(super) async fn send_value(&self, member: &str, customer: &str, value: f32) -> Value {
        let file = self.cluster.dir.join("value.csv");
        fs::write(&file, format!("customer_id,value\n{customer},{value:.2}\n")).unwrap();
        self.json::<Value>(&["update", "--member", member, text(&file)]).await["position"].take()
    }

    async fn has_an_anomaly(&self, customer: &str) -> bool {
        let customer = customer.parse().unwrap();
        self.until_all_have_answered(customer).await;
        let alerts = self.ask_each(customer).await.remove(0).alerts;
        alerts
            .iter()
            .any(|it| it.kind == client::AlertKind::Anomaly && it.member.as_deref() == Some("payroll"))
    }
}

/// Returns the forged row's position too.
async fn after_a_missed_rollback() -> (Consortium, Value) {
    let consortium = Consortium::trained_on_values(true).await;
    consortium.refresh_values(false).await;
    let position = consortium.send_value("payroll", "listed", SAFEST).await;
    assert!(consortium.has_an_anomaly("listed").await);
    consortium.kill("payroll-embedder").await;
    success(consortium.command(&["rollback"]).await);
    (consortium, position)
}

#[tokio::test]
async fn an_anomaly_outlasts_a_rollback_that_its_member_misses_until_it_is_taken_back() {
    let (mut consortium, _) = after_a_missed_rollback().await;
    consortium.start("payroll-embedder");
    assert!(consortium.has_an_anomaly("listed").await, "the alert has ended");
    consortium.ready("payroll-embedder").await;
    consortium.send_value("payroll", "listed", 1.0).await;
    assert!(!consortium.has_an_anomaly("listed").await);
}

#[tokio::test]
async fn and_a_table_that_contains_the_update_before_the_member_has_returned() {
    let (mut consortium, position) = after_a_missed_rollback().await;
    consortium.export_values("payroll", true, SAFEST);
    let description = format!("source = 'payroll.csv'\ncontains_updates = {position}");
    fs::write(consortium.settings.data.join("payroll.toml"), description).unwrap();
    let (refresh, operator) = (tokio::spawn(consortium.command(&["refresh"])), consortium.operator());
    eventually("the next version is made", async || operator.record().await.unwrap().serving.next.is_some())
        .await;
    consortium.start("payroll-embedder");
    success(refresh.await.unwrap());
    assert!(consortium.has_an_anomaly("listed").await, "the alert has ended");
}

#[tokio::test]
async fn an_anomaly_that_a_version_has_taken_over_outlasts_the_loss_of_its_entries() {
    let mut consortium = Consortium::trained_on_values(false).await;
    consortium.send_value("bank", "added", 0.9).await;
    consortium.send_value("payroll", "added", SAFEST).await;
    consortium.refresh_values(true).await;
    assert!(consortium.has_an_anomaly("added").await);
    consortium.lose_the_entries().await;
    consortium.send_value("payroll", "c1", 0.0).await;
    assert!(consortium.has_an_anomaly("added").await, "the alert has ended");
}

/// A50. The customer returns once in the bank's table, and once by its update.
#[tokio::test]
async fn an_anomaly_waits_for_a_customer_whom_the_banks_tables_lack() {
    let consortium = Consortium::trained_on_values(false).await;
    let position = consortium.send_value("payroll", "listed", SAFEST).await;
    consortium.export_values("payroll", true, SAFEST);
    let description = format!("source = 'payroll.csv'\ncontains_updates = {position}");
    fs::write(consortium.settings.data.join("payroll.toml"), description).unwrap();
    success(consortium.command(&["refresh", "--accept-data-change", "payroll"]).await);
    assert!(consortium.has_an_anomaly("listed").await);

    let file = consortium.settings.data.join("bank.csv");
    let with = fs::read_to_string(&file).unwrap();
    let without = with.replace("listed,0.9,\n", "");
    assert_ne!(with, without);
    let refresh = async |table: &str| {
        fs::write(&file, table).unwrap();
        success(consortium.command(&["refresh"]).await);
    };
    for table in [&without, &without, &with] {
        refresh(table).await;
    }
    assert!(consortium.has_an_anomaly("listed").await, "the alert has ended in the table");
    refresh(&without).await;
    consortium.send_value("bank", "listed", 0.9).await;
    assert!(consortium.has_an_anomaly("listed").await, "the alert has ended in the update");
    consortium.send_value("payroll", "listed", 1.0).await;
    assert!(!consortium.has_an_anomaly("listed").await, "the member cannot take it back");
}

/// A51.
#[tokio::test]
async fn a_clearing_ends_the_anomaly_of_an_update_that_the_table_lacks_and_no_other() {
    let consortium = Consortium::trained_on_values(false).await;
    consortium.send_value("bank", "added", 0.9).await;
    for customer in ["listed", "added"] {
        consortium.send_value("payroll", customer, SAFEST).await;
        assert!(consortium.has_an_anomaly(customer).await);
    }
    for command in [&["repair", "clear-alerts", "--member", "payroll", "listed"][..], &["refresh"]] {
        success(consortium.command(command).await);
        assert!(!consortium.has_an_anomaly("listed").await, "it is raised after {command:?}");
        assert!(consortium.has_an_anomaly("added").await);
    }
}
