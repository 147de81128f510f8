//! An erased customer's data leaves every store and disk on its timetable. The search knows only where the noisy labels
//! are, which the manual says are kept for good.

use std::{collections::BTreeSet, fmt::Write, fs, path::PathBuf};

use charter::{CustomerKey, Digest, Version};
use control::reports::Report;
use data::synth;

use crate::support::*;

const CUSTOMERS: usize = 6000;
const ERASED: usize = 100;
const COLUMNS: usize = 24;
/// No packing makes a table of random cells smaller than this. Every member's embeddings of it are larger.
const TABLE_BYTES: usize = CUSTOMERS * COLUMNS / 2;

fn id(customer: usize) -> String {
    format!("client-{customer:06}-x")
}

/// The members' own tables, without the first so many customers.
fn export(data: &std::path::Path, without: usize) {
    for member in ["bank", "insurer", "telecom"] {
        let mut table = String::from_iter((0..COLUMNS).map(|column| format!("c{column},")));
        table += if member == "bank" { "default,customer_id\n" } else { "customer_id\n" };
        for customer in without..CUSTOMERS {
            let cells = Digest::of_json(&(member, customer)).0;
            cells[..COLUMNS].iter().for_each(|cell| write!(table, "{cell},").unwrap());
            if member == "bank" {
                write!(table, "{},", u8::from(cells[0] / 2 + cells[31] / 2 < 60)).unwrap();
            }
            writeln!(table, "{}", id(customer)).unwrap();
        }
        fs::write(data.join(format!("{member}.new")), table).unwrap();
        fs::rename(data.join(format!("{member}.new")), data.join(format!("{member}.csv"))).unwrap();
    }
}

/// Every file of every store and disk.
fn files(consortium: &Consortium) -> Vec<(PathBuf, Vec<u8>)> {
    let mut found = Vec::new();
    let mut unread = Vec::from(["stores", "disks"].map(|it| consortium.cluster.dir.join(it)));
    while let Some(path) = unread.pop() {
        match fs::read_dir(&path) {
            Ok(entries) => unread.extend(entries.flatten().map(|it| it.path())),
            Err(_) => found.extend(fs::read(&path).ok().map(|bytes| (path, bytes))),
        }
    }
    found
}

/// Whether the file has an erased customer's ID in the clear, or their row of a sample, which follows a short hash.
fn names_an_erased_customer(file: &[u8]) -> bool {
    let (text, sampled) = (String::from_utf8_lossy(file), |id: &str| CustomerKey::of(id).prefix());
    let may_have = |mark: &str| text.contains(mark);
    (may_have("client-") || may_have("\":\""))
        && (0..ERASED).map(id).any(|id| may_have(&id) || may_have(&format!("\"{}\":\"", sampled(&id))))
}

/// Whether it could hold a row for every customer, in a form that no search can read. Reports are as large, but JSON,
/// and the decision log's segments begin as zeros.
fn may_be_a_table(file: &[u8]) -> bool {
    file.iter().filter(|&&byte| byte != 0).count() >= TABLE_BYTES && !file.starts_with(b"{\"")
}

/// X22 and X23.
#[tokio::test]
async fn refreshes_beside_a_waiting_candidate_leave_nothing_of_an_erased_customer() {
    let consortium = Consortium::up_with(synth::Settings { members: 3, ..small_world() }, |settings| {
        fs::remove_dir_all(&settings.data).and_then(|()| fs::create_dir(&settings.data)).unwrap();
        export(&settings.data, 0);
        settings.replicas = 1;
        let terms = [
            "gates.approval = true",
            "explain_days = 0",
            "schedule.every_seconds = 3",
            "privacy.label_epsilon = 'off'",
        ];
        settings.amendments.extend(terms.map(String::from));
    })
    .await;
    let status = async || consortium.status().await;
    eventually("a first candidate waits", async || status().await.candidate.is_some()).await;
    success(consortium.command(&["approve"]).await);
    eventually("a night has set another aside", async || {
        let status = status().await;
        status.candidate.is_some() && status.version > Some(Version(1))
    })
    .await;
    let candidate = status().await.candidate.unwrap().to_string();
    let labels = consortium.cluster.store("bank").join(cluster::folders::DRAWS);
    let tables = files(&consortium)
        .into_iter()
        .filter(|(path, file)| may_be_a_table(file) && !path.starts_with(&labels));
    let tables = BTreeSet::from_iter(tables.map(|(path, file)| (path, Digest::of(&file))));
    assert!(tables.len() >= 3 && files(&consortium).iter().any(|(_, file)| names_an_erased_customer(file)));

    let erased = Vec::from_iter((0..ERASED).map(id));
    success(
        consortium.command(&Vec::from_iter(["erase"].into_iter().chain(erased.iter().map(|it| &**it)))).await,
    );
    export(&consortium.settings.data, ERASED);
    // A run may be under way. Then `keep_versions` more follow, and the stores are tidied after the last.
    let due = Version(status().await.version.unwrap().0 + 1 + 4 + 1);
    let is_trace = |(path, file): &(PathBuf, Vec<u8>)| {
        names_an_erased_customer(file) || tables.contains(&(path.clone(), Digest::of(file)))
    };
    eventually("the nights have passed", async || status().await.version >= Some(due)).await;
    eventually("the last of them is tidied", async || {
        let is_late = status().await.version > Some(Version(due.0 + 10));
        let traces = Vec::from_iter(files(&consortium).into_iter().filter(is_trace).map(|(path, _)| path));
        assert!(traces.is_empty() || !is_late, "{traces:#?}");
        traces.is_empty()
    })
    .await;

    let report: Report = consortium.json(&["report", "--run", &candidate]).await;
    success(consortium.command(&["approve", "--run", &candidate]).await);
    let models = consortium.json::<Report>(&["report"]).await.model_digest;
    assert_eq!(models, report.model_digest, "the candidate's weights are served");
}
