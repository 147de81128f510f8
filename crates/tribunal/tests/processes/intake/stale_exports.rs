//! Exports that lack an update, and do not say so.

use super::*;

/// A member with one column. Each of the customers 1 to 19 has that debt, and the first one's changes.
struct Debts {
    consortium: Consortium,
    customers: Vec<CustomerId>,
    member: &'static str,
}

impl Debts {
    async fn trained(member: &'static str, debt: usize) -> Self {
        let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
        let debts = Self { customers: consortium.customers(), consortium, member };
        fs::remove_file(debts.consortium.file(member)).unwrap();
        debts.export(debt, "");
        success(debts.consortium.command(&["train"]).await);
        debts
    }

    /// No two exports have the same bytes.
    fn export(&self, debt: usize, line: &str) {
        let (folder, is_bank) = (&self.consortium.settings.data, self.member == "bank");
        let row = |(at, customer): (usize, &CustomerId)| {
            let label = if is_bank { [",0", ",1"][usize::from(at % 20 > 12 + at % 7)] } else { "" };
            format!("{customer},{}{label}\n", if at == 0 { debt } else { at % 20 })
        };
        let rows = String::from_iter(self.customers.iter().enumerate().map(row));
        let (number, label) = (fs::read_dir(folder).unwrap().count(), if is_bank { ",default" } else { "" });
        let table = format!("customer_id,debt{label}\n{rows}{}", "\n".repeat(number));
        fs::write(folder.join(format!("{number}.csv")), table).unwrap();
        self.describe(&format!("{number}.csv"), line);
    }

    fn describe(&self, source: &str, line: &str) {
        let file = self.consortium.settings.data.join(format!("{}.toml", self.member));
        fs::write(file, format!("source = '{source}'\n{line}")).unwrap();
    }

    fn source(&self) -> String {
        let file = self.consortium.settings.data.join(format!("{}.toml", self.member));
        fs::read_to_string(file).unwrap().split('\'').nth(1).unwrap().into()
    }

    async fn night_on(&self, source: &str, line: &str) -> std::process::Output {
        self.describe(source, line);
        self.consortium.command(&["refresh"]).await
    }

    async fn update(&self, debt: usize) -> u64 {
        let file = self.consortium.cluster.dir.join("debt.csv");
        fs::write(&file, format!("customer_id,debt\n{},{debt}\n", self.customers[0])).unwrap();
        let sent: serde_json::Value =
            self.consortium.json(&["update", "--member", self.member, text(&file)]).await;
        sent["position"].as_u64().unwrap()
    }

    async fn night_serves(&self, debt: usize) {
        self.export(debt, "");
        success(self.consortium.command(&["refresh"]).await);
        self.assert_serves(debt).await;
    }

    async fn assert_serves(&self, debt: usize) {
        let held = self.consortium.held_from(self.member).await;
        assert_eq!(held[&self.customers[0].key()], held[&self.customers[debt].key()]);
    }

    fn rewrite_the_export(&self, change: impl Fn(String) -> String) {
        let file = self.consortium.settings.data.join(self.source());
        fs::write(&file, change(fs::read_to_string(&file).unwrap())).unwrap();
    }

    async fn night_halts(&self, debt: usize) {
        self.export(debt, "");
        assert_fails_naming(
            self.consortium.command(&["refresh"]).await,
            &[self.member, "1 of its rows differ"],
        );
    }
}

#[tokio::test]
async fn an_export_that_differs_from_an_update_must_state_its_position() {
    let debts = Debts::trained("payroll", 1).await;
    debts.update(3).await;
    let position = debts.update(7).await;
    debts.night_serves(7).await;
    // No table or update has shown 18, but a stale replica may have it.
    for debt in [18, 3, 1] {
        debts.night_halts(debt).await;
    }
    debts.night_serves(7).await;
    debts.export(18, &format!("contains_updates = {position}"));
    success(debts.consortium.command(&["refresh"]).await);
    debts.assert_serves(18).await;
}

#[tokio::test]
async fn a_stale_export_is_compared_again_once_its_description_is_corrected() {
    let debts = Debts::trained("payroll", 1).await;
    let first = debts.customers[0];
    debts.consortium.delete("payroll", first).await;
    debts.export(1, "");
    debts.rewrite_the_export(|table| table.replace(&format!("\n{first},"), &format!("\n{first}_,")));
    let stale = debts.source();
    success(debts.night_on(&stale, "").await);
    success(debts.night_on(&stale, "csv.dates = 'day-first'").await);
    let corrected = debts.night_on(&stale, "id_form.remove = '_'").await;
    assert_fails_naming(corrected, &["payroll", "1 of its rows differ"]);
}

#[tokio::test]
async fn last_nights_export_under_tonights_position_halts_the_run() {
    for member in ["payroll", "bank"] {
        let debts = Debts::trained(member, 1).await;
        let (old, position) = (debts.source(), debts.update(7).await);
        let tonights = format!("contains_updates = {position}");
        success(debts.night_on(&old, "csv.dates = 'day-first'").await);
        let halted = debts.night_on(&old, &tonights).await;
        assert_fails_naming(halted, &[member, "not exported again", "`contains_updates = 0`"]);
        debts.assert_serves(7).await;
        success(debts.night_on(&old, "contains_updates = 0").await);
        debts.assert_serves(7).await;

        debts.export(7, &tonights);
        success(debts.consortium.command(&["refresh"]).await);
        assert_fails_naming(debts.night_on(&old, &tonights).await, &[member, "not exported again"]);
    }
}

#[tokio::test]
async fn an_old_export_does_not_keep_a_position_whose_line_was_removed() {
    for member in ["payroll", "bank"] {
        let debts = Debts::trained(member, 1).await;
        let position = debts.update(7).await;
        debts.export(1, "");
        let old = debts.source();
        success(debts.night_on(&old, &format!("contains_updates = {position}")).await);
        assert_fails_naming(debts.night_on(&old, "").await, &[member, "1 of its rows differ"]);
        success(debts.night_on(&old, "contains_updates = 0").await);
        debts.assert_serves(7).await;
    }
}

impl Debts {
    async fn until_sighted(&self, folder: &std::path::Path, tables: usize) {
        let count = || fs::read_dir(folder.join(updates::tables::SIGHTINGS)).map_or(0, Iterator::count);
        eventually("the table is sighted", async || count() >= tables).await;
    }

    /// The export fails and leaves the last file, and its script goes on.
    async fn failed_export_halts(&self, position: u64) {
        let halted = self.night_on(&self.source(), &format!("contains_updates = {position}")).await;
        assert_fails_naming(halted, &[self.member, "not exported again"]);
        self.export(7, &format!("contains_updates = {position}"));
        success(self.consortium.command(&["refresh"]).await);
        self.assert_serves(7).await;
    }
}

/// TM2.
#[tokio::test]
async fn a_failed_export_halts_although_the_last_run_ended_before_it_read_that_table() {
    let debts = Debts::trained("payroll", 1).await;
    // The member's own reading stops short too, in case it is quicker than the bank's.
    let (banks, history) = (debts.consortium.file("bank"), debts.consortium.settings.data.join("history"));
    let sound = fs::read(&banks).unwrap();
    debts.export(2, "contains_updates = 0");
    fs::write(&banks, "").unwrap();
    fs::create_dir(&history).and_then(|()| fs::write(history.join("bank.csv"), "")).unwrap();
    assert!(!debts.consortium.command(&["refresh"]).await.status.success());
    debts.until_sighted(&debts.consortium.cluster.store("payroll"), 2).await;

    fs::write(&banks, sound).and_then(|()| fs::remove_dir_all(history)).unwrap();
    debts.failed_export_halts(debts.update(7).await).await;
}

/// TM3.
#[tokio::test]
async fn a_failed_export_halts_although_the_store_is_from_before_that_table() {
    let mut debts = Debts::trained("payroll", 1).await;
    let (tables, earlier) =
        (debts.consortium.cluster.store("payroll").join("tables"), tempfile::tempdir().unwrap());
    lab::campaign::disk::copy(&tables, &earlier.path().join("tables")).unwrap();
    debts.night_serves(2).await;
    let position = debts.update(7).await;

    debts.consortium.kill("payroll-trainer").await;
    fs::remove_dir_all(&tables).unwrap();
    lab::campaign::disk::copy(&earlier.path().join("tables"), &tables).unwrap();
    debts.consortium.start("payroll-trainer");
    debts.failed_export_halts(position).await;
}
