//! Why a term of a run can end early.

use bundle::BundleError;
use charter::{Charter, Digest, MemberId, RunId, Step, Version};
use cluster::{explain, ledger::LedgerError, store::StoreError, wire};
use commit::{Impasse, Reply, training::Breach};
use control::ledger::keys::ReadError;
use data::DataError;
use model::WeightsError;
use tokio::task::JoinError;
use tonic::{Code, Status};

/// A message that begins with "it" is about a member, whose name is put in front of it.
#[derive(Debug, thiserror::Error)]
pub enum RunError {
    /// One of the errors below, met while dealing with this member.
    #[error("{error}")]
    Member { member: MemberId, error: Box<Self> },

    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Ledger(#[from] ReadError),
    #[error(transparent)]
    Data(#[from] DataError),
    #[error(transparent)]
    Weights(#[from] WeightsError),
    #[error(transparent)]
    Bundle(#[from] BundleError),
    #[error(transparent)]
    Task(#[from] JoinError),
    /// A call to a trainer failed, or the trainer sent an error of its own.
    #[error("{}", explain(.0))]
    Call(#[from] Status),
    #[error("{}", explain(.0))]
    TrainerGone(Status),

    #[error("the charter was changed during run {0}; start a new one")]
    CharterChanged(RunId),
    #[error(transparent)]
    Impasse(#[from] Impasse),
    #[error("there is no such version to start from")]
    NoSuchVersion,
    #[error("{0:#}")]
    EarlierWeights(anyhow::Error),
    #[error(
        "the bank's new `id_form` gives {0} erased customers other IDs, under which they would be scored again; \
         remove their rows from the table, or `tribunal erase` them once more, as the table writes them. If you \
         have deleted the table's TOML file, keep one without `id_form` until a run has passed"
    )]
    ErasedUnderFormerIds(usize),
    #[error(
        "that version has {0} erased customers under the IDs that they had before the bank's `id_form` changed; \
         use `refresh --weights-of`, or first `tribunal erase` them as that version writes them"
    )]
    ErasedUnderLaterIds(usize),
    #[error(
        "that version has its IDs as an earlier `id_form` of the bank rewrote them, so erased customers cannot be \
         recognised in it; use `refresh --weights-of`"
    )]
    RewrittenIds,
    #[error("{0}; restore it, or train afresh")]
    Irreplaceable(StoreError),
    #[error(
        "{member}'s table cannot be checked, since the served version's counts are damaged. Restore the bank's store \
         or, if the table is sound, run the command once with `--accept-data-change {member}`: {damage}"
    )]
    NoBaseline { member: String, damage: StoreError },
    #[error("every `default` in {bank}'s file is null, so there is nothing to learn")]
    NoLabels { bank: String },
    #[error(
        "the charter requires a history, and {bank}'s data has no `history/`. Today's rows already show the defaults, so a \
         model that learns from them promises too much. Have every member add its rows as they stood before the outcomes, \
         as in docs/tables.md, or amend the charter with `--set require_history=false`"
    )]
    NoHistory { bank: String },
    #[error(
        "{bank}'s history is dated, and its TOML file does not say where the loans are; add a line such as `loans = {{ source = \
         \"loans.parquet\", id = \"application_id\", date = \"applied_on\", matures_months = 12 }}`"
    )]
    NoLoans { bank: String },
    #[error(
        "every matured loan of {bank}'s that has a label is held out, so there is nothing to learn; list older loans too, or \
         amend the charter's `held_out_months`"
    )]
    AllHeldOut { bank: String },
    #[error(
        "none of the loans that the noisy labels were drawn for is left to learn from; list them again, or run `tribunal \
         repair redraw-labels`, which spends more label privacy"
    )]
    DrawnLoansGone,
    #[error(
        "every `default` that training would use in {bank}'s file is {}, so every customer would get the same answer; \
         export the loans with the other outcome too", u8::from(*.outcome)
    )]
    OneOutcome { bank: String, outcome: bool },
    #[error(
        "the application field `{field}` is null for every labelled customer in {bank}'s file; fill it in"
    )]
    FieldUnrecorded { bank: String, field: String },
    #[error(
        "the bank's store has lost the labels of run {0}, and its file has changed since; start a new run"
    )]
    LabelsLost(RunId),
    #[error(
        "run {0} came back with a backup, and its alerts lack those of the versions served since; start a new run"
    )]
    ExaminedBeforeALoss(RunId),
    #[error(
        "a release before 5.0.0 began run {0}, and this one cannot go on from what that stored; start a new run"
    )]
    BegunByEarlierRelease(RunId),
    #[error("{}", control::operator::LABELS_NOT_NOISY)]
    LabelsNotNoisy,
    #[error("cannot read whom the bank has erased: {0:#}")]
    Erasures(anyhow::Error),
    #[error(
        "the bank's store has lost the noisy labels, {folder}/{digest}; restore them from a backup, or spend \
         more label privacy on a new draw with `tribunal repair redraw-labels`"
    )]
    DrawLost { folder: String, digest: Digest },
    #[error(
        "the noisy labels are stale: so many true labels have changed since they were drawn that new towers would learn \
         little or the wrong thing. If today's labels are right, spend more label privacy on a new draw with \
         `tribunal repair redraw-labels`"
    )]
    DrawStale,
    #[error(
        "the served towers learned from labels that say the opposite of today's, as when good and bad are swapped, so \
         no heads can be fitted to them. If today's labels are right, run {}`tribunal train`",
        if *.needs_a_draw { "`tribunal repair redraw-labels`, which spends more label privacy, and then " } else { "" }
    )]
    TowersReversed { needs_a_draw: bool },
    #[error("{}", divergence(*.step, .suspects))]
    Diverged { step: Step, suspects: Vec<String> },

    #[error("at step {step} it {breach}")]
    Breach { step: Step, breach: Breach },
    #[error(
        "{0} has data on none of the roster's customers; its `customer_id` must hold the label holder's IDs, \
         with the same case, spaces and leading zeros, or its TOML file needs an `id_form`. A dated history also \
         needs rows from before the loans' months"
    )]
    NoRecords(&'static str),
    #[error(
        "its trainer's store lacks version {0}, and its other nodes see a later store; check that the store is \
         mounted on every trainer's machine"
    )]
    OtherStore(Version),
    #[error(
        "its store is from before it was admitted again with an empty one, so old updates would replace newer rows; \
         stop its nodes, empty the store and their disks, and restore a later backup or none"
    )]
    FormerLog,
    #[error(
        "its trainer's store lacks version {0}; check that it is mounted. If it is lost, all of the member's \
         trainers and embedders must confirm that, so start them, or `repair forget` those that are gone"
    )]
    StoreInDoubt(Version),
    #[error("it now names other data than this run has pinned")]
    DataChanged,
    #[error("it has sent other {0} than earlier in this run, which no honest trainer does")]
    ReplyChanged(Reply),
    #[error("it names other towers than the served ones, which this run must keep")]
    OtherTowers,
    #[error("its store does not hold the checkpoints that it acknowledged, even after recomputing them")]
    CheckpointsNotKept,
    #[error("it sent {sent} bytes where {due} were due")]
    WrongLength { sent: usize, due: usize },
    #[error("its list of records is not one bit for each customer")]
    MalformedRecords,
    #[error("its signature on version {0} does not match its key in the charter")]
    BadSignature(Version),
}

impl RunError {
    pub fn of(member: MemberId, error: impl Into<Self>) -> Self {
        Self::Member { member, error: Box::new(error.into()) }
    }

    /// The member whose error it is. `None` means that it is the coordinator's own.
    pub fn member(&self) -> Option<MemberId> {
        if let Self::Member { member, .. } = self { Some(*member) } else { None }
    }

    /// Whom to put it down to, and what the operator is told.
    pub fn blame(&self, charter: &Charter) -> (MemberId, String) {
        match self.member() {
            Some(member) => {
                (member, format!("{}: {}", charter.name(member), cluster::quote(self.to_string())))
            }
            None => (charter.bank(), self.to_string()),
        }
    }

    /// The member to blame, if this error halts the run and is that member's doing alone.
    pub fn vetoer(&self, charter: &Charter) -> Option<MemberId> {
        match self {
            Self::CharterChanged(_) | Self::Impasse(_) | Self::EarlierWeights(_) => None,
            Self::ExaminedBeforeALoss(_) => None,
            Self::ErasedUnderFormerIds(_) | Self::ErasedUnderLaterIds(_) | Self::RewrittenIds => None,
            Self::Diverged { suspects, .. } => match &suspects[..] {
                [only] => charter.member(only),
                _ => None,
            },
            _ => Some(self.member().unwrap_or(charter.bank())),
        }
    }

    /// Whether another term may do better. Otherwise the run halts.
    pub fn is_retryable(&self) -> bool {
        match self {
            Self::Member { error, .. } => error.is_retryable(),
            Self::Data(error) => !error.is_bad_input(),
            Self::Bundle(error) => matches!(error, BundleError::Store(_)),
            Self::Erasures(error) => error.is::<StoreError>() || error.is::<updates::former::Unconverted>(),
            Self::EarlierWeights(error) => error.downcast_ref().is_some_and(|it: &StoreError| !it.is_lost()),
            Self::Call(status) => wire::is_retryable(status),
            Self::OtherStore(_) | Self::StoreInDoubt(_) => true,
            Self::Store(_) | Self::Ledger(_) | Self::Task(_) | Self::TrainerGone(_) => true,
            _ => false,
        }
    }

    /// Whether this error, which would halt the run, may be that of one trainer's machine.
    pub fn is_of_one_machine(&self) -> bool {
        match self {
            Self::Member { error, .. } => error.is_of_one_machine(),
            Self::Call(status) => status.code() == Code::NotFound,
            _ => false,
        }
    }

    /// Whether this error may be that of this coordinator's own machine.
    pub fn is_of_own_machine(&self) -> bool {
        matches!(self, Self::Data(error) if error.is_of_this_machine())
    }

    /// For an object that this run cannot make again.
    pub fn irreplaceable(error: StoreError) -> Self {
        if error.is_lost() { Self::Irreplaceable(error) } else { Self::Store(error) }
    }
}

/// One member's change alters the gradients, and so what the others send. Only the transcripts show whose came first.
fn divergence(step: Step, suspects: &[String]) -> String {
    let what = format!("recomputing step {step} gave other results than before");
    match suspects {
        [only] => format!("{only}: {what}"),
        _ => format!(
            "{what}, and the bank cannot tell whose fault that is. It may be that of just one of {}, since one \
             member's change alters what the others send",
            suspects.join(", ")
        ),
    }
}

impl From<LedgerError> for RunError {
    fn from(error: LedgerError) -> Self {
        Self::Ledger(error.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_divergence_that_cannot_be_traced_accuses_nobody() {
        let said = |suspects: &[&str]| {
            let suspects = suspects.iter().map(|&name| name.into()).collect();
            RunError::Diverged { step: Step(9), suspects }.to_string()
        };
        assert!(said(&["telecom"]).starts_with("telecom: recomputing"));
        let untraced = said(&["insurer", "telecom"]);
        assert!(untraced.starts_with("recomputing") && untraced.contains("cannot tell"), "{untraced}");
    }
}
