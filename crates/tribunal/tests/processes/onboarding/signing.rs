//! Nothing runs on a charter that every member has not signed.

use std::{
    fs,
    os::unix::fs::PermissionsExt,
    process::{Command, Output},
};

use cluster::config::IdentityConfig;
use tempfile::TempDir;

use crate::support::*;

struct Desk(TempDir);

impl Desk {
    /// Three members' keys, a draft `charter.toml`, and a certificate of the telecom's.
    fn new() -> Self {
        let desk = Self(tempfile::tempdir().unwrap());
        for member in ["bank", "insurer", "telecom"] {
            desk.ok(&format!("keys new --member {member} --keys {member}"));
        }
        desk.ok("charter draft bank/card.toml insurer/card.toml telecom/card.toml --label-holder bank --out charter.toml");
        desk.ok("keys issue --keys telecom --role embedder --out node");
        desk
    }

    fn run(&self, line: &str) -> Output {
        Command::new(PROGRAM).args(line.split(' ')).current_dir(&self.0).output().unwrap()
    }

    fn ok(&self, line: &str) -> String {
        success(self.run(line))
    }

    fn sign(&self, charter: &str, members: &[&str]) {
        members.iter().for_each(|member| drop(self.ok(&format!("charter sign {charter} --keys {member}"))));
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.0.path().join(file)).unwrap()
    }

    fn write(&self, file: &str, text: String) {
        fs::write(self.0.path().join(file), text).unwrap();
    }

    /// Why the telecom's node would not start on this charter.
    fn refusal(&self, charter: &str) -> Option<String> {
        let [charter, certificate, key] =
            [charter, "node.crt", "node.key"].map(|file| self.0.path().join(file));
        IdentityConfig { charter, certificate, key }.load().err().map(|error| format!("{error:#}"))
    }
}

#[test]
fn a_charter_needs_every_signature_on_its_very_text() {
    let desk = Desk::new();
    desk.sign("charter.toml", &["telecom"]);
    assert!(desk.refusal("charter.toml").unwrap().contains("lacks a valid signature from bank, insurer:"));
    desk.sign("charter.toml", &["bank", "insurer"]);
    assert_eq!(desk.refusal("charter.toml"), None);

    desk.ok("charter amend charter.toml --set cutoff=0.2 --out next.toml");
    let review = desk.ok("charter review next.toml --against charter.toml");
    assert!(review.starts_with("- cutoff = 0.12\n+ cutoff = 0.2\n\n"), "{review}");
    desk.write("next.signatures", desk.read("charter.signatures"));
    assert!(desk.refusal("next.toml").unwrap().contains("from bank, insurer, telecom:"));
    desk.sign("next.toml", &["bank", "insurer"]);
    assert!(!desk.read("next.signatures").contains("telecom"));
    assert!(desk.refusal("next.toml").unwrap().contains("lacks a valid signature from telecom:"));
}

#[test]
fn a_drafter_cannot_sign_for_a_member_by_listing_another_key_for_it() {
    let desk = Desk::new();
    desk.ok("keys new --member telecom --keys forger");
    let key = |folder| desk.read(&format!("{folder}/card.toml")).lines().nth(1).unwrap().to_owned();
    desk.write("forger/card.toml", desk.read("telecom/card.toml").replace(&key("telecom"), &key("forger")));
    desk.ok("charter amend charter.toml --card forger/card.toml --out forged.toml");
    desk.sign("forged.toml", &["bank", "insurer", "forger"]);
    assert!(desk.refusal("forged.toml").unwrap().contains("gives telecom a signing key other than"));
    assert_fails_naming(desk.run("charter sign forged.toml --keys telecom"), &["telecom's card"]);
}

#[test]
fn it_takes_everyone_to_admit_a_member_and_all_the_others_to_expel_one() {
    let desk = Desk::new();
    let amend = |line: &str| desk.run(&format!("charter amend {line}"));
    assert_fails_naming(amend("charter.toml --expel insurer --out two.toml"), &["consortium of three"]);

    desk.ok("keys new --member payroll --keys payroll");
    success(amend("charter.toml --admit payroll/card.toml --out four.toml"));
    desk.sign("four.toml", &["bank", "payroll", "telecom"]);
    assert!(desk.refusal("four.toml").unwrap().contains("lacks a valid signature from insurer:"));
    desk.sign("four.toml", &["insurer"]);
    assert_eq!(desk.refusal("four.toml"), None);

    assert_fails_naming(amend("four.toml --expel bank --out next.toml"), &["label holder"]);
    success(amend("four.toml --expel insurer --out next.toml"));
    assert!(desk.ok("charter review next.toml --against four.toml").starts_with("- member insurer "));
    assert_fails_naming(desk.run("charter review next.toml --against charter.toml"), &["does not amend"]);
    desk.sign("next.toml", &["bank", "telecom"]);
    assert!(desk.refusal("next.toml").unwrap().contains("lacks a valid signature from payroll:"));
    desk.sign("next.toml", &["payroll"]);
    assert_eq!(desk.refusal("next.toml"), None);
}

/// A version cannot be published again with its members in other places, so this would block every rollback.
#[test]
fn a_draft_cannot_move_the_members_unseen() {
    let desk = Desk::new();
    desk.ok("charter amend charter.toml --set cutoff=0.1 --out next.toml");
    let mut draft = charter::Charter::from_toml(&desk.read("next.toml")).unwrap();
    draft.members.swap(1, 2);
    fs::write(desk.0.path().join("next.toml"), draft.to_toml()).unwrap();
    assert_fails_naming(desk.run("charter review next.toml --against charter.toml"), &["order"]);
}

#[test]
fn private_files_are_for_their_owner_and_never_overwritten() {
    let desk = Desk::new();
    let private = ["telecom/secret.toml", "telecom/authority.key", "node.key"];
    let before = private.map(|file| desk.read(file));
    assert_fails_naming(desk.run("keys new --member telecom --keys telecom"), &["never overwritten"]);
    fs::remove_file(desk.0.path().join("node.crt")).unwrap();
    assert_fails_naming(
        desk.run("keys issue --keys telecom --role trainer --out node"),
        &["never overwritten"],
    );
    desk.ok("keys new-authority --keys telecom");
    assert_eq!(private.map(|file| desk.read(file)), before);
    for file in private.into_iter().chain(["telecom/authority-2.key"]) {
        assert_eq!(fs::metadata(desk.0.path().join(file)).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

#[test]
fn a_draft_has_gates_requires_a_history_and_needs_a_direction_for_each_field() {
    let desk = Desk::new();
    let review = desk.ok("charter review charter.toml");
    assert!(
        review.contains("gates.max_auc_drop = 0.02") && review.contains("require_history = true"),
        "{review}"
    );
    let cards = "bank/card.toml insurer/card.toml telecom/card.toml";
    let draft = |flags: &str| desk.run(&format!("charter draft {cards} --label-holder bank {flags}"));
    success(draft("--no-gates --set require_history=false --out waived.toml"));
    let review = desk.ok("charter review waived.toml");
    assert!(!review.contains("gates") && review.contains("require_history = false"), "{review}");

    let fields = "--set application=['amount','term'] --set risk_rises_with=['amount'] --out fields.toml";
    assert_fails_naming(draft(fields), &["one direction for `term`", "risk_may_fall_with"]);
    assert_fails_naming(
        draft(&format!("{fields} --set risk_may_fall_with=['amount','term']")),
        &["`amount`"],
    );
    success(draft(&format!("{fields} --set risk_may_fall_with=['term']")));

    // A charter from before directions were asked for stays valid, and can be amended until it gains a field.
    desk.write("old.toml", desk.read("fields.toml").replace("risk_may_fall_with", "#"));
    desk.sign("old.toml", &["bank", "insurer", "telecom"]);
    assert_eq!(desk.refusal("old.toml"), None);
    desk.ok("charter amend old.toml --set cutoff=0.2 --out next.toml");
    let gains = "charter amend old.toml --set application=['amount','term','rate'] --out more.toml";
    assert_fails_naming(desk.run(gains), &["one direction"]);
}
