mod descriptions;
mod unchanged_bytes;

use std::{
    fs::{self, File},
    path::Path,
    time::{Duration, SystemTime},
};

use charter::{CustomerKey, Erasure, ErasureBounds, LogCursor, Secret};
use cluster::store::{Store, StoreConfig};
use data::{Description, RowBinner};
use tempfile::TempDir;

use super::*;
use crate::{
    Appended, PART_ROWS, Settings, Submission, Surroundings, UpdateLog,
    rule::{Hold, Value},
};

const HOUR: Duration = Duration::from_hours(1);

/// Rows are written as `customer,debt`, with spaces between them.
struct Member {
    folder: TempDir,
    store: Store,
    binner: RowBinner,
    is_bank: bool,
    /// What the bank shows as served.
    floor: LogCursor,
    signed: Option<Contains>,
    /// How far the next export's date lies behind the present.
    age: Duration,
    /// A column that the charter bans.
    banned: Option<&'static str>,
}

impl Member {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("table.csv"), csv("1,1 2,2")).unwrap();
        let fitted = Preprocessing::fit(&Source::at(&folder.path().join("table.csv")).unwrap(), false);
        let store = Store::open(&StoreConfig::folder(&folder.path().join("store"))).unwrap();
        let binner = RowBinner::new(fitted.unwrap());
        Self {
            folder,
            store,
            binner,
            is_bank: false,
            floor: LogCursor::EMPTY,
            signed: None,
            age: Duration::ZERO,
            banned: None,
        }
    }

    fn train_on(&mut self, rows: impl Iterator<Item = String>) {
        let (file, rows) = (self.folder.path().join("history.csv"), Vec::from_iter(rows));
        fs::write(&file, csv(&rows.join(" "))).unwrap();
        self.binner = RowBinner::new(Preprocessing::fit(&Source::at(&file).unwrap(), false).unwrap());
    }

    async fn embedder(&self, disk: &str) -> UpdateLog {
        let surroundings = Surroundings::real(self.store.clone(), &self.folder.path().join(disk));
        let settings = Settings { is_bank: self.is_bank, journal_kept_for: HOUR, ..Settings::default() };
        let log = UpdateLog::open(surroundings, settings).await;
        log.show(&self.floor);
        log.look().await.unwrap();
        log
    }

    fn rows(&self, rows: &str) -> Submission {
        self.submission(Digest::of(rows.as_bytes()), csv(rows))
    }

    fn submission(&self, id: Digest, body: String) -> Submission {
        let source = Description::default().open_rows(Path::new("rows"), body.into()).unwrap();
        Submission::of_rows(id, id, &source.whole_rows(false, &self.binner, PART_ROWS).unwrap())
    }

    /// Writes the table, with this line in its description, and finds what it contains.
    async fn export_with(&self, rows: &str, line: &str) -> Result<Found, TableError> {
        let [file, description] = ["table.csv", "table.toml"].map(|name| self.folder.path().join(name));
        fs::write(&file, csv(rows)).unwrap();
        File::options().write(true).open(file).unwrap().set_modified(SystemTime::now() - self.age).unwrap();
        fs::write(&description, format!("source = 'table.csv'\n{line}")).unwrap();
        let source = Source::at(&description).unwrap().without(|it| Some(it) == self.banned);
        let (digest, preprocessing) = (source.digest().unwrap(), self.binner.preprocessing.clone());
        let table = Table { source, digest, preprocessing, is_label_holder: self.is_bank };
        find(&self.log().await, table.into(), self.signed.as_ref()).await
    }

    async fn export(&self, rows: &str) -> Result<Contains, TableError> {
        Ok(self.export_with(rows, "").await?.contains)
    }

    async fn state(&self, rows: &str, position: u64) -> Result<Found, TableError> {
        self.export_with(rows, &format!("contains_updates = {position}")).await
    }

    /// The highest that the table contains, unless that is in doubt.
    async fn position(&self, rows: &str) -> Option<u64> {
        match self.export(rows).await {
            Err(TableError::InDoubt { .. }) => None,
            found => Some(found.unwrap().highest_position()),
        }
    }

    async fn log(&self) -> MembersLog {
        MembersLog::read(&self.store, "member", None, self.floor.clone()).await.unwrap()
    }

    /// Whether a version with this table takes customer 1's row from the log.
    async fn is_outranked(&self, table: &Contains) -> bool {
        let (log, mut is_outranked) = (self.log().await, false);
        log.each_history(&log.view.index(), |customer, history| {
            is_outranked |= customer == CustomerKey::of("1")
                && matches!(history.value(table, Hold::Speaks), Value::Row(_));
        });
        is_outranked
    }

    fn lose_the_log(&self) {
        fs::remove_dir_all(self.folder.path().join("store/updates")).unwrap();
    }

    /// These rows are served, and then lost with their journal. Returns their positions, and a new embedder.
    async fn lose<const N: usize>(&mut self, rows: [&str; N]) -> ([u64; N], UpdateLog) {
        let (log, mut positions) = (self.embedder("away").await, [0; N]);
        for (rows, position) in rows.iter().zip(&mut positions) {
            *position = append(&log, self.rows(rows)).await;
        }
        self.floor = log.index().cursor().clone();
        self.lose_the_log();
        (positions, self.embedder("new").await)
    }
}

fn csv(rows: &str) -> String {
    let has_days = rows.split(' ').any(|row| row.matches(',').count() > 1);
    format!("customer_id,debt{}\n{}\n", if has_days { ",days" } else { "" }, rows.replace(' ', "\n"))
}

fn erasure(customer: &str) -> Submission {
    let sign = |name, customers, ends, _| {
        let bounds = [("member".into(), ErasureBounds { ends, after: None })].into();
        Erasure::sign(name, customers, bounds, &Secret::new([0; 32]))
    };
    Submission::of_erasures(
        Digest::of(customer.as_bytes()),
        Digest::default(),
        vec![CustomerKey::of(customer)],
        sign,
    )
}

async fn append(log: &UpdateLog, submission: Submission) -> u64 {
    let [Appended::At(position)] = log.append(&[submission]).await.unwrap()[..] else { panic!("refused") };
    position
}

async fn write_off(log: &UpdateLog) {
    let gap = log.index().gap().unwrap();
    log.write_off(gap, false).await.unwrap();
}

#[tokio::test]
async fn a_table_that_is_copied_or_put_back_contains_what_it_did_whatever_its_date() {
    let member = Member::new();
    assert_eq!(member.position("1,1 2,2").await, Some(0));
    let update = append(&member.embedder("disk").await, member.rows("1,7")).await;
    assert_eq!(member.position("1,1 2,2").await, Some(0));
    assert_eq!(member.position("1,7 2,3").await, Some(update));
    assert_eq!(member.position("1,7 2,4").await, Some(update));
    assert_eq!(
        member.position("1,8 2,3").await,
        None,
        "a stale replica may have a value that no table showed"
    );
    assert_eq!(member.position("1,1 2,3").await, None, "it may be older than the update, or newer");
    assert_eq!(member.position("1,1 2,2").await, Some(0));
}

#[tokio::test]
async fn a_changed_table_contains_the_updates_only_if_it_has_each_customers_latest() {
    let mut member = Member::new();
    let log = member.embedder("disk").await;
    let (first, last) =
        (append(&log, member.rows("1,5 2,6")).await, append(&log, member.rows("1,7 3,1")).await);
    let head = append(&log, erasure("3")).await;
    for lacking in ["1,5 2,6", "1,7 2,2", "1,7", "1,7 2,", "1,7.001 2,6"] {
        assert_eq!(member.position(lacking).await, None, "{lacking}");
    }
    let halt = member.export("1,1 2,2").await.unwrap_err().to_string();
    for advice in [&format!("`contains_updates = {head}`"), "`contains_updates = 0`", "2 of"] {
        assert!(halt.contains(advice), "{halt}");
    }
    assert_eq!(member.position("2,6.0 1,7e0").await, Some(last));
    member.signed = Some(member.state("1,5 2,6", first).await.unwrap().contains);
    assert_eq!(member.position("1,7 2,2").await, None, "only the last table was said to contain the first");
    assert_eq!(member.position("1,7 2,6 4,4").await, Some(last));
}

#[tokio::test]
async fn a_row_of_nulls_may_be_left_out_except_by_the_bank() {
    for is_bank in [false, true] {
        let member = Member { is_bank, ..Member::new() };
        append(&member.embedder("disk").await, member.rows("3,")).await;
        assert_eq!(member.position("1,1").await.is_none(), is_bank);
    }
}

#[tokio::test]
async fn a_stated_position_counts_only_if_the_log_has_given_it_out() {
    let mut member = Member::new();
    let log = member.embedder("disk").await;
    let (first, last) = (append(&log, member.rows("1,1")).await, append(&log, member.rows("1,2")).await);
    for position in [0, first, last] {
        let found = member.state(&format!("1,9 2,{position}"), position).await.unwrap();
        assert_eq!((found.contains, found.warning), (Contains::up_to(position), None));
    }
    for position in [1, 2, first / 1000, last + 1] {
        assert!(matches!(member.state("1,9", position).await, Err(TableError::NoSuchPosition { .. })));
    }
    let time = member.export_with("1,9", "contains_updates = 2030-01-31T02:00:00Z").await;
    assert!(time.unwrap_err().to_string().contains("a time"));
    member.signed = Some(Contains::up_to(first));
    assert!(member.state("1,10", first).await.unwrap().warning.unwrap().contains("still states"));
    member.state("1,11", last).await.unwrap();
    assert!(matches!(member.state("1,10", last).await, Err(TableError::NotExportedAgain { .. })));
}

#[tokio::test]
async fn a_table_that_lacks_an_update_which_the_last_one_had_must_state_its_position_whatever_its_date() {
    for age in [Duration::ZERO, HOUR] {
        let mut member = Member::new();
        let update = append(&member.embedder("disk").await, member.rows("1,7")).await;
        member.signed = Some(member.export("1,7").await.unwrap());
        member.age = age;
        assert_eq!(member.position("1,8").await, None);
        assert_eq!(member.position("1,7 2,8").await, Some(update));
        assert_eq!(member.state("1,8", 0).await.unwrap().contains, Contains::NOTHING);
    }
}

#[tokio::test]
async fn only_a_statement_takes_a_table_past_lost_updates() {
    for is_written_off in [false, true] {
        let mut member = Member::new();
        member.export("1,1").await.unwrap();
        let ([lost], log) = member.lose(["1,7"]).await;
        if is_written_off {
            write_off(&log).await;
        }
        let halt = member.export("1,7").await.unwrap_err();
        assert!(matches!(halt, TableError::Lost(_) | TableError::FollowsARepair { .. }), "{halt}");
        let older = member.export("1,1").await.expect("an earlier run has found what this one contains");
        let stated = member.state("1,8", lost).await.unwrap().contains;
        let later = append(&log, member.rows("2,3")).await;
        let same = member.export("1,8").await.unwrap();
        let halt = member.export("1,9 2,3").await.expect_err("it may be from before the lost update");
        assert!(matches!(halt, TableError::Lost(_) | TableError::FollowsARepair { .. }), "{halt}");
        let next = member.state("1,9 2,3", later).await.unwrap().contains;
        member.embedder("away").await;
        for (table, is_outranked) in [(older, true), (stated, false), (same, false), (next, false)] {
            assert_eq!(member.is_outranked(&table).await, is_outranked, "{table:?}");
        }
    }
}

#[tokio::test]
async fn an_export_that_follows_an_older_table_is_compared_from_there_even_if_that_was_never_signed() {
    let mut member = Member::new();
    member.export("1,1 2,2").await.unwrap();
    let update = append(&member.embedder("disk").await, member.rows("1,7")).await;
    member.signed = member.export("1,7 2,2").await.ok();
    assert_eq!(member.position("1,1 2,2").await, Some(0));
    assert_eq!(member.position("1,1 2,3").await, None);
    assert_eq!(member.position("1,7 2,3").await, Some(update));
}

#[tokio::test]
async fn a_table_from_before_the_rows_that_were_dropped_is_refused() {
    let member = Member::new();
    member.export("1,0").await.unwrap();
    let (log, mut positions) = (member.embedder("disk").await, Vec::new());
    for debt in 1..=9 {
        positions.push(append(&log, member.rows(&format!("1,{debt}"))).await);
        let table = member.state(&format!("1,{debt}"), positions[debt - 1]).await.unwrap();
        will_drop(&member.store, &[table.contains]).await.unwrap();
    }
    will_drop(&member.store, &[Contains::up_to(positions[1])]).await.unwrap();
    for halt in
        [member.export("1,0").await.unwrap_err(), member.state("1,20", positions[7]).await.unwrap_err()]
    {
        assert!(matches!(halt, TableError::TooOld { dropped, .. } if dropped == positions[8]), "{halt}");
    }
    assert!(matches!(member.export("1,30").await, Err(TableError::FollowsDroppedRows { .. })));
    member.state("1,30", positions[8]).await.unwrap();
    assert!(matches!(member.export("1,40").await, Err(TableError::FollowsDroppedRows { .. })));
    assert!(member.store.list("updates/dropped").await.unwrap().len() < 6);
}

/// Neither of these tables can be seen to include the other.
#[tokio::test]
async fn what_a_stated_table_shares_with_a_compared_one_counts_as_dropped() {
    let member = Member::new();
    let log = member.embedder("disk").await;
    let first = append(&log, member.rows("1,7")).await;
    append(&log, member.rows("2,8")).await;
    let kept = [member.export("1,7 2,8").await.unwrap(), Contains::up_to(first)];
    will_drop(&member.store, &kept).await.unwrap();
    for table in &kept {
        require_later_updates(&member.store, table).await.unwrap();
    }
    assert!(
        matches!(member.state("1,1", 0).await, Err(TableError::TooOld { dropped, .. }) if dropped == first)
    );
}

#[tokio::test]
async fn a_customer_stands_erased_until_the_table_contains_their_return() {
    let member = Member { is_bank: true, ..Member::new() };
    let log = member.embedder("disk").await;
    let mut is_gone = Vec::new();
    for submission in [member.rows("1,1"), erasure("1"), member.rows("1,2"), member.rows("1,3")] {
        is_gone.push(append(&log, submission).await);
    }
    let log = member.log().await;
    let is_gone = is_gone.iter().map(|&at| log.erased(&Contains::up_to(at)).unwrap().returned.is_empty());
    assert_eq!(Vec::from_iter(is_gone), [true, true, false, false]);
}

#[tokio::test]
async fn neither_a_journal_nor_a_repair_outranks_a_table_that_was_compared_with_the_row_before_its_loss() {
    for is_repaired in [false, true] {
        let mut member = Member::new();
        append(&member.embedder("away").await, member.rows("1,7")).await;
        member.export("1,7").await.unwrap();
        let newer = member.export("1,7 2,8").await.unwrap();
        let ([lost], log) = member.lose(["1,7"]).await;
        match is_repaired {
            true => _ = append(&log, member.rows("1,7.0").repaired_at(lost, false)).await,
            false => _ = member.embedder("away").await,
        }
        assert!(!member.is_outranked(&newer).await && member.is_outranked(&Contains::NOTHING).await);
    }
}

/// U114. The later update changes nothing, so it does not show that the table was exported after the hidden one.
#[tokio::test]
async fn a_row_that_turns_up_later_outranks_a_compared_table_but_not_one_that_states_a_later_position() {
    let member = Member::new();
    append(&member.embedder("away").await, member.rows("1,7")).await;
    member.lose_the_log();
    let later = append(&member.embedder("new").await, member.rows("2,2")).await;
    let (compared, stated) =
        (member.export("1,1 2,2").await.unwrap(), member.state("1,8 2,2", later).await.unwrap());
    member.embedder("away").await;
    assert!(member.is_outranked(&compared).await && !member.is_outranked(&stated.contains).await);
}

#[tokio::test]
async fn u127_a_table_that_is_dated_before_its_updates_does_not_halt_the_next_night() {
    let mut member = Member { age: 2 * HOUR, ..Member::new() };
    append(&member.embedder("disk").await, member.rows("1,7")).await;
    member.signed = Some(member.export("1,7 2,2").await.unwrap());
    member.age = Duration::ZERO;
    assert!(!member.is_outranked(&member.export("1,7 2,8").await.unwrap()).await);
}

#[tokio::test]
async fn a_table_whose_position_is_inside_a_loss_outranks_only_the_files_that_were_sent_before_it() {
    for first_at in [None, Some(0), Some(1)] {
        let mut member = Member::new();
        let (lost, log) = member.lose(["1,5", "1,6"]).await;
        append(&log, member.rows("1,1").repaired_at(lost[first_at.unwrap_or(1)], first_at.is_none())).await;
        write_off(&log).await;
        match (member.state("1,8", lost[0]).await, first_at) {
            (found, Some(at)) => assert_eq!(member.is_outranked(&found.unwrap().contains).await, at == 1),
            (found, None) => assert!(matches!(found, Err(TableError::WithinARepair { .. })), "{found:?}"),
        }
        for stated in [0, lost[1]] {
            let found = member.state(&format!("1,8 2,{stated}"), stated).await.unwrap();
            assert_eq!(member.is_outranked(&found.contains).await, stated == 0);
        }
    }
}

/// S3 may apply a put again long after it was acknowledged.
#[tokio::test]
async fn a_late_put_does_not_make_a_member_forget_that_its_exports_have_gone_back() {
    let (mut member, mut late) = (Member::new(), Vec::new());
    append(&member.embedder("disk").await, member.rows("1,7")).await;
    member.signed = member.export("1,7 2,2").await.ok();
    for name in member.store.list("").await.unwrap() {
        late.push((member.store.get(&name).await.unwrap().unwrap(), name));
    }
    for rows in ["1,1 2,2", "1,1 2,3", "1,1 2,4"] {
        member.state(rows, 0).await.unwrap();
    }
    for (bytes, name) in late {
        member.store.put(&name, bytes).await.unwrap();
    }
    assert_eq!(member.position("1,1 2,5").await, None, "a table without the update was taken to have it");
}

#[tokio::test]
async fn a_reading_with_a_wrong_digit_is_not_believed() {
    let member = Member::new();
    member.state("1,1 2,2", 0).await.unwrap();
    member.state("1,1 2,3", 0).await.unwrap();
    let sound = Reading::all(&member.store).await.unwrap();
    for name in member.store.list("tables/read").await.unwrap() {
        let list = String::from_utf8(member.store.get(&name).await.unwrap().unwrap().into()).unwrap();
        member.store.put(&name, list.replacen(r#""position":0"#, r#""position":8"#, 1).into()).await.unwrap();
    }
    assert!(sound.len() == 2 && Reading::all(&member.store).await.unwrap() == sound[1..]);
}

/// S18.
#[tokio::test]
async fn a_list_that_is_listed_and_not_found_hides_no_earlier_one() {
    let member = Member::new();
    member.state("1,1 2,2", 0).await.unwrap();
    let cut_short = member.folder.path().join("store/tables/read/000000000002.1-0000000000000000");
    std::os::unix::fs::symlink("nowhere", cut_short).unwrap();
    assert_eq!(member.store.list("tables/read").await.unwrap().len(), 2);
    member.state("1,1 2,3", 0).await.unwrap();
    assert_eq!(Reading::all(&member.store).await.unwrap().len(), 2);
}

/// S7.
#[tokio::test]
async fn a_table_that_is_read_again_gets_a_list_that_outranks_a_failed_put() {
    let member = Member::new();
    let lists = async || {
        member.state("1,1 2,2", 0).await.unwrap();
        member.store.list("tables").await.unwrap()
    };
    assert_ne!(lists().await, lists().await);
}

#[tokio::test]
async fn a_column_that_an_update_lacks_is_accepted_only_as_far_as_the_served_version_reads_it_as_null() {
    let mut member = Member::new();
    let position = append(&member.embedder("disk").await, member.rows("1,7")).await;
    member.train_on((1..=9).map(|it| format!("{it},{it},{it}")));
    let (log, wider) = (member.log().await, &member.binner.preprocessing);
    for (accepted, due) in [(position, None), (position - 1, Some("days"))] {
        let found = log.unreadable_column(&Contains::NOTHING, wider, Some(wider.clone()), accepted).await;
        assert_eq!(found.unwrap().as_deref(), due);
    }
}
