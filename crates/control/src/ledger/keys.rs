//! Everything that is in the ledger.

use std::collections::BTreeMap;

use charter::{Charter, MemberSet, RunId, Step, Version};
use cluster::{
    ledger::{Entry, Ledger, LedgerError, LedgerRevision},
    release::{Incompatible, Release},
};
pub use commit::view::GatewayStatus;
use commit::{Declaration, Floor};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// The name of the coordinator that leads. Its revision fences every write that the leader makes.
pub const LEADER: &str = "leader";
/// The leader's [`Pulse`].
pub const PULSE: &str = "pulse";
/// The highest [`Version`] that any coordinator remembers to have been served.
pub const REMEMBERED: &str = "remembered";
/// The [`commit::Record`].
pub const RECORD: &str = "record";
/// The run and the step of the newest commit that the bank's store has a copy of.
pub const COPIED: &str = "copied";
/// The [`commit::overlay::Head`] that gateways should serve.
pub const OVERLAY: &str = "overlay";
/// What has been declared [`Served`].
pub const SERVED: &str = "served";
/// It is there while a node has found entries of updates to be lost, and the leader has yet to look into that.
pub const LOST_ENTRIES: &str = "lost-entries";
/// It is written whenever a coordinator has put facts back in the bank's store, so that the others look there.
pub const HANDED_FACTS: &str = "handed-facts";
/// The latest [`commit::Order`].
pub const ORDER: &str = "order";
/// The [`commit::Draw`] that an operator has given up, so that the next run makes a new one.
pub const GIVEN_UP_DRAW: &str = "given-up-draw";
/// Followed by a gateway process's name: its [`GatewayStatus`].
pub const GATEWAYS: &str = "gateways/";
/// Followed by a gateway's name. It is written as the gateway leaves, and its revision fences that one's registrations.
pub const DEPARTURES: &str = "departures/";
/// Followed by `<role>/<member>`: the [`super::directory::Nodes`] that have enlisted. With `/stays` after that, the
/// ledger's copy of the [`commit::presence::Stays`] of that member's embedders.
pub const NODES: &str = "nodes/";
/// Followed by `<role>/<name>`: a coordinator's or a gateway's [`super::heartbeat::Heartbeat`].
pub const HEARTBEATS: &str = "heartbeats/";
/// Followed by a node's name: its question about [`super::seniority`], and the best answer so far.
pub const SENIORITY: &str = "seniority/";
/// Followed by the name of a stream of the decision log: the name of the gateway that writes it.
pub const LOG_STREAMS: &str = "log-streams/";
/// Followed by a day, some of whose streams have left those: the digest of the list of its streams in the bank's store.
pub const LOG_DAYS: &str = "log-days/";
/// It is there once the gateways have vouched for what the decision log held when they first met it.
pub const LOG_ADOPTED: &str = "log-adopted";
/// A command writes this to hear from every gateway how far its log has come. See [`super::streams::call`].
pub const LOG_CALL: &str = "log-call";

/// The leader's sign of life, with what it is waiting for.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Pulse {
    pub at_unix_ms: u64,
    /// The names in the leader's charter. A reader's may differ, in the middle of an amendment.
    pub members: Vec<String>,
    pub run: RunId,
    pub step: Step,
    /// The members that have yet to finish what they were last asked.
    pub working: MemberSet,
    /// The committed step, if a new term has begun in the middle of the run and the members are loading their tables again.
    pub resuming_at: Option<Step>,
    pub pause: Option<Pause>,
    /// Some member's embedders do not answer it, or it cannot write the updates, or its store lacks the served version.
    #[serde(default)]
    pub is_cut_off: bool,
    /// Measured during a pause, and while it is cut off.
    pub reach: Option<Reach>,
    /// Why this leader will do no work at all.
    pub refusal: Option<String>,
    /// The members whose updates are not being taken as they come, each with the reason.
    pub lagging: BTreeMap<String, String>,
    /// As in [`crate::operator::Status`].
    #[serde(default)]
    pub lost_erasures: BTreeMap<String, u64>,
    /// The highest version that it has found in any gateway's floor.
    #[serde(default)]
    pub remembered: Version,
    /// It would know of a later one. See [`super::vouching`].
    #[serde(default)]
    pub vouches: bool,
}

impl Pulse {
    pub fn names(&self, members: MemberSet) -> Vec<String> {
        members.iter().filter_map(|member| self.members.get(member.index()).cloned()).collect()
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Pause {
    pub members: MemberSet,
    pub reason: String,
    pub since_unix_ms: u64,
}

/// What a coordinator can reach. The greater makes the better leader, as [`Self::exceeds`] compares them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Reach {
    /// Whether the latest of its writes to the bank's store to end has succeeded. False until one has.
    pub store: bool,
    /// False while its own disk hangs.
    #[serde(default)]
    pub disk: bool,
    /// False if its store answers, but has nothing of the served version, as when a folder is not mounted.
    #[serde(default)]
    pub served: bool,
    /// How many members have a trainer that answers it, or can be done without.
    pub members: usize,
    /// False if its own table has lately failed to answer in this run.
    #[serde(default)]
    pub table: bool,
    /// How many members have an embedder that answers it, or can be done without.
    #[serde(default)]
    pub embedders: usize,
    #[serde(default)]
    pub writes: WritePace,
}

/// How soon a coordinator's small writes to the bank's store end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum WritePace {
    /// One is under way and late, and the one before it did not fail.
    Overdue,
    #[default]
    Unremarkable,
    /// The latest succeeded as soon as it would on a store that is not busy.
    Quick,
}

impl Reach {
    /// Whether this standby would make a better leader. A busy store is slow for every coordinator, by turns, so an
    /// overdue write counts against one only while the other's are quick.
    pub fn exceeds(self, leader: Self) -> bool {
        use WritePace::{Overdue, Quick};
        let (own, leaders) = match (self.writes, leader.writes) {
            (Quick, Overdue) => (true, false),
            (Overdue, Quick) => (false, true),
            (_, Overdue) => (self.store, leader.store || self.store),
            _ => (self.store, leader.store),
        };
        Self { store: own, writes: leader.writes, ..self } > Self { store: leaders, ..leader }
    }
}

/// An entry that cannot be read counts as a gateway that has reported nothing.
pub fn gateway_status(entry: &Entry) -> GatewayStatus {
    serde_json::from_slice(&entry.value).unwrap_or_default()
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Served {
    /// The newest that no gateway will answer without. A member that may lack an earlier erasure has an earlier floor here.
    pub head: commit::overlay::Head,
    /// That head, in the signed form in which members keep it.
    pub declaration: Option<Declaration>,
}

#[derive(Debug, thiserror::Error)]
pub enum ReadError {
    #[error(transparent)]
    Ledger(#[from] LedgerError),
    #[error("the ledger's `{0}` is not what this release wrote: {1}")]
    Malformed(&'static str, serde_json::Error),
    #[error(
        "the leading coordinator has written the ledger, and {0}; {fix}. If no node runs that release any longer, run \
         `tribunal repair restore-ledger`",
        fix = Incompatible::FIX
    )]
    OtherRelease(Incompatible),
}

pub async fn read<T: DeserializeOwned>(
    ledger: &Ledger,
    key: &'static str,
) -> Result<(Option<T>, LedgerRevision), ReadError> {
    let Some(entry) = ledger.get(key).await? else { return Ok((None, LedgerRevision::ABSENT)) };
    let value = serde_json::from_slice(&entry.value).map_err(|error| ReadError::Malformed(key, error))?;
    Ok((Some(value), entry.revision))
}

pub async fn record(ledger: &Ledger) -> Result<(commit::Record, LedgerRevision), ReadError> {
    record_as_stored(ledger).await.map(|(record, entry)| (record, entry.revision))
}

/// The record with the bytes that it was read from, which another release may have written.
pub async fn record_as_stored(
    ledger: &Ledger,
) -> Result<(commit::Record, cluster::ledger::Entry), ReadError> {
    parse_record(ledger.get(RECORD).await?)
}

/// The record and the head of updates, as of one moment.
pub async fn record_and_head(ledger: &Ledger) -> Result<(commit::Record, commit::overlay::Head), ReadError> {
    let [record, head] = ledger.get_together([RECORD, OVERLAY]).await?;
    let head = head.map(|it| serde_json::from_slice(&it.value)).transpose();
    Ok((
        parse_record(record)?.0,
        head.map_err(|error| ReadError::Malformed(OVERLAY, error))?.unwrap_or_default(),
    ))
}

fn parse_record(entry: Option<Entry>) -> Result<(commit::Record, Entry), ReadError> {
    let Some(entry) = entry else {
        let (key, value) = (RECORD.to_owned(), bytes::Bytes::new());
        return Ok((<_>::default(), cluster::ledger::Entry { key, value, revision: LedgerRevision::ABSENT }));
    };
    // The release is read by itself, since the rest may have changed its form.
    #[derive(Deserialize)]
    struct Stamp {
        release: String,
    }
    let stamp = serde_json::from_slice::<Stamp>(&entry.value).ok().and_then(|it| it.release.parse().ok());
    stamp.map_or(Ok(()), Release::check).map_err(ReadError::OtherRelease)?;
    Ok((serde_json::from_slice(&entry.value).map_err(|error| ReadError::Malformed(RECORD, error))?, entry))
}

pub async fn overlay(ledger: &Ledger) -> Result<(commit::overlay::Head, LedgerRevision), ReadError> {
    read(ledger, OVERLAY).await.map(|(head, revision)| (head.unwrap_or_default(), revision))
}

pub async fn served(ledger: &Ledger) -> Result<(Served, LedgerRevision), ReadError> {
    read(ledger, SERVED).await.map(|(served, revision)| (served.unwrap_or_default(), revision))
}

/// The floors that the gateways have registered.
pub async fn floors(ledger: &Ledger) -> Result<Vec<Floor>, LedgerError> {
    Ok(ledger.list(GATEWAYS).await?.iter().map(|entry| gateway_status(entry).floor).collect())
}

/// One try at raising [`REMEMBERED`] to this version. Returns the higher of the two.
pub async fn remember(ledger: &Ledger, version: Version) -> Result<Version, ReadError> {
    let (found, revision) = read::<Version>(ledger, REMEMBERED).await?;
    let found = found.unwrap_or_default();
    if version > found {
        ledger.put(REMEMBERED, cluster::wire::json(&version), &[(REMEMBERED, revision)]).await?;
    }
    Ok(version.max(found))
}

/// Asks the leader to read the entries of updates afresh, and to make them again if it cannot.
pub async fn report_lost_entries(ledger: &Ledger) {
    ledger.put(LOST_ENTRIES, bytes::Bytes::new(), &[(LOST_ENTRIES, LedgerRevision::ABSENT)]).await.ok();
}

/// The members that no gateway finds present for the version. If only some cannot, the fault may be the bank's.
pub async fn lacking_everywhere(ledger: &Ledger, charter: &Charter) -> Option<MemberSet> {
    let entries = ledger.list(GATEWAYS).await.ok()?;
    let charter = charter.digest();
    let alike = entries.iter().map(gateway_status).filter(|status| status.charter == charter);
    let lacking = alike.map(|status| status.lacking.bits());
    lacking.reduce(|all, one| all & one).map(MemberSet::from_bits).filter(|members| !members.is_empty())
}

#[test]
fn a_registration_that_an_earlier_release_left_keeps_its_lease_and_its_floor() {
    let mut status = GatewayStatus::default();
    (status.registration.lease, status.floor.version) = (std::time::Duration::from_secs(5), Version(7));
    let mut json = serde_json::to_value(&status).unwrap();
    json.as_object_mut().unwrap().remove("sent").unwrap();
    assert_eq!(serde_json::from_value::<GatewayStatus>(json).unwrap(), status);
}
