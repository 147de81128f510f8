//! A repair obeys what it is given, whatever the journals have put back.
//!
//! If every node that knew of an update is gone, nothing shows its loss. A position just beyond the log's last row
//! stands for such an update here.

use super::*;

const REPAIR: [&str; 5] = ["repair", "lost-updates", "--member", "payroll", "--give-up"];

impl Consortium {
    /// The member sends this row, its store loses that, and its journal puts it back. Returns its position.
    async fn send_and_put_back(&mut self, member: &str, customer: CustomerId, donor: CustomerId) -> u64 {
        self.update_with(member, donor, donor).await;
        self.kill(&format!("{member}-embedder")).await;
        disk::snapshot(&self.cluster.store(member).join("updates")).unwrap();
        self.start(&format!("{member}-embedder"));
        let position = self.send_row(member, customer, donor).await;
        self.put_back(member, true).await;
        self.update_with(member, donor, donor).await;
        position
    }

    async fn repair_with(&self, file: &std::path::Path, more: &[&str]) -> std::process::Output {
        self.command(&[&REPAIR[..], &[text(file)], more].concat()).await
    }

    async fn has_payrolls_row_of(&self, customer: CustomerId, donor: CustomerId) -> bool {
        self.update_with("payroll", donor, donor).await;
        self.payrolls_part(customer).await == self.payrolls_part(donor).await
    }
}

#[tokio::test]
async fn a_listed_erasure_ends_a_row_that_a_journal_has_put_back() {
    let mut consortium = Consortium::for_returns().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    consortium.send_and_put_back("bank", erased, other).await;
    let repair = ["repair", "lost-updates", "--member", "bank", "--erased-at", "newer", "--erase"];
    success(consortium.command(&[&repair[..], &[erased.as_str()]].concat()).await);
    consortium.update_with("bank", other, other).await;
    assert!(consortium.is_unknown(erased).await);

    // The other's last row may be from before a lost erasure, or a return since.
    let refused = consortium.command(&[&repair[..], &[other.as_str()]].concat()).await;
    assert_fails_naming(refused, &[other.as_str(), "--erased-at"]);
}

#[tokio::test]
async fn a_file_with_a_position_or_the_word_newer_outranks_what_a_journal_has_put_back() {
    for is_called_newer in [false, true] {
        let mut consortium = Consortium::for_returns().await;
        let [safe, risky] = consortium.opposites().await;
        let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
        let monday = consortium.send_and_put_back("payroll", changed, safe).await;
        let tuesday = consortium.lend("payroll", &[(changed, risky)]);
        let when = if is_called_newer { "newer".into() } else { (monday + 16).to_string() };
        if is_called_newer {
            assert_fails_naming(consortium.repair_with(&tuesday, &[]).await, &[changed.as_str(), "`newer`"]);
        }
        success(consortium.repair_with(&tuesday, &["--first-at", &when]).await);
        assert!(consortium.has_payrolls_row_of(changed, risky).await, "{when}");
    }
}

#[tokio::test]
async fn an_earlier_restore_does_not_put_a_file_below_the_rows_that_followed_it() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let changed = consortium.customers().into_iter().find(|it| ![safe, risky].contains(it)).unwrap();
    consortium.send_and_put_back("payroll", risky, risky).await;
    let monday = consortium.send_row("payroll", changed, safe).await;
    let tuesday = consortium.lend("payroll", &[(changed, risky)]);
    for unplaced in [&[][..], &["--first-at", "newer"], &["--first-at", "older"]] {
        assert_fails_naming(consortium.repair_with(&tuesday, unplaced).await, &[&monday.to_string()]);
    }
    success(consortium.repair_with(&tuesday, &["--first-at", &(monday + 16).to_string()]).await);
    assert!(consortium.has_payrolls_row_of(changed, risky).await);
}

#[tokio::test]
async fn a_merged_file_does_not_put_a_replaced_row_over_its_successor() {
    let mut consortium = Consortium::for_returns().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [early, late] = [(); 2].map(|()| others.next().unwrap());
    for donor in [safe, risky] {
        consortium.update_with("payroll", early, donor).await;
    }
    consortium.back_up_payroll().await;
    consortium.update_with("payroll", late, safe).await;
    consortium.put_back("payroll", false).await;
    consortium.noticed_loss("payroll").await;

    let merged = consortium.lend("payroll", &[(early, safe), (late, safe)]);
    assert_fails_naming(consortium.repair_with(&merged, &[]).await, &[early.as_str()]);
    let present = consortium.lend("payroll", &[(early, risky), (late, safe)]);
    success(consortium.repair_with(&present, &[]).await);
    assert!(consortium.has_payrolls_row_of(early, risky).await);
    assert!(consortium.has_payrolls_row_of(late, safe).await);
}
