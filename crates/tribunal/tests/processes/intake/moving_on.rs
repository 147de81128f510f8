//! Exports that state no position, and differ from an update which an earlier export had.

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

    /// A run has been given 5. An update replaces that, a table has the update, and a stale one has 5 again.
    async fn cannot_go_back_to_5(&self) {
        self.update(18).await;
        self.night_serves(18).await;
        self.night_halts(5).await;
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
async fn an_export_may_move_on_from_an_update_but_not_go_back_to_a_replaced_row() {
    // No row moves on after a halt, so each replaced row needs a consortium in which no run has halted.
    for replaced in [1, 3] {
        let debts = Debts::trained("payroll", 1).await;
        debts.update(3).await;
        debts.update(7).await;
        debts.night_serves(7).await;
        debts.night_serves(18).await;
        debts.night_serves(12).await;
        debts.night_halts(replaced).await;
        debts.night_halts(15).await;
        debts.night_serves(7).await;
    }
}

#[tokio::test]
async fn nor_go_back_to_a_row_of_the_banks_that_a_withdrawal_kept_off_the_roster() {
    let debts = Debts::trained("bank", 1).await;
    debts.consortium.delete("bank", debts.customers[0]).await;
    debts.export(3, "contains_updates = 0");
    success(debts.consortium.command(&["refresh"]).await);
    debts.update(18).await;
    debts.night_serves(18).await;
    debts.night_halts(3).await;
}

#[tokio::test]
async fn nor_to_a_row_of_an_export_that_could_not_be_read() {
    for is_repeated in [false, true] {
        let debts = Debts::trained("payroll", 1).await;
        debts.export(5, "");
        let row = format!("\n{},3", debts.customers[3]);
        let broken = if is_repeated { row.repeat(2) } else { format!("\n{},#REF!", debts.customers[3]) };
        debts.rewrite_the_export(|table| table.replace(&row, &broken));
        assert_fails_naming(debts.consortium.command(&["refresh"]).await, &["payroll"]);
        debts.cannot_go_back_to_5().await;
    }
}

#[tokio::test]
async fn nor_to_a_row_of_the_history() {
    let debts = Debts::trained("payroll", 1).await;
    debts.export(5, "");
    let data = &debts.consortium.settings.data;
    let files = Vec::from_iter(fs::read_dir(data).unwrap().map(Result::unwrap));
    fs::create_dir(data.join("history")).unwrap();
    for file in files {
        fs::copy(file.path(), data.join("history").join(file.file_name())).unwrap();
    }
    debts.export(1, "");
    success(debts.consortium.command(&["train"]).await);
    debts.cannot_go_back_to_5().await;
}

#[tokio::test]
async fn nor_to_a_row_of_a_version_that_a_restore_took_away() {
    let debts = Debts::trained("payroll", 1).await;
    let (it, backup) = (&debts.consortium, tempfile::tempdir().unwrap());
    success(it.command(&["backup", "--member", "payroll", "--out", text(backup.path())]).await);
    debts.night_serves(5).await;
    it.kill("payroll").await;
    fs::remove_dir_all(it.cluster.store("payroll")).unwrap();
    success(it.command(&["restore", "--member", "payroll", text(backup.path())]).await);
    let mut debts = debts;
    debts.consortium.start("payroll");
    debts.export(1, "contains_updates = 0");
    success(debts.consortium.command(&["train"]).await);
    debts.consortium.ready("payroll-embedder").await;
    debts.cannot_go_back_to_5().await;
}

#[tokio::test]
async fn nor_to_a_row_whose_id_was_read_in_another_form() {
    const FORM: &str = "id_form = { remove = '_' }";
    let debts = Debts::trained("payroll", 1).await;
    let night = async |debt, line| {
        let first = debts.customers[0];
        debts.export(debt, line);
        debts.rewrite_the_export(|table| table.replace(&format!("\n{first},"), &format!("\n{first}_,")));
        debts.consortium.command(&["refresh"]).await
    };
    success(night(5, "").await);
    debts.update(18).await;
    success(night(18, FORM).await);
    assert_fails_naming(night(5, FORM).await, &["payroll", "1 of its rows differ"]);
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
async fn an_old_export_does_not_keep_a_position_whose_line_was_removed() {
    for member in ["payroll", "bank"] {
        let debts = Debts::trained(member, 1).await;
        let (old, position) = (debts.source(), debts.update(7).await);
        success(debts.night_on(&old, "csv.dates = 'day-first'").await);
        debts.assert_serves(7).await;
        success(debts.night_on(&old, &format!("contains_updates = {position}")).await);
        assert_fails_naming(debts.night_on(&old, "").await, &[member, "1 of its rows differ"]);
        success(debts.night_on(&old, "contains_updates = 0").await);
        debts.assert_serves(7).await;
    }
}
