//! Why a trainer cannot do what the coordinator has asked.

use charter::Version;
use cluster::{config::Consent, explain, quote, store::StoreError, wire};
use commit::{ChainError, training::Breach};
use data::DataError;
use model::WeightsError;
use tokio::task::JoinError;
use tonic::{Code, Status};
use updates::tables::TableError;

/// These cross to the bank, whose operator reads them after the member's name. None may hold a cell's value.
#[derive(Debug, thiserror::Error)]
pub enum TrainerError {
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Data(DataError),
    #[error(transparent)]
    Weights(#[from] WeightsError),
    #[error(transparent)]
    Task(#[from] JoinError),
    #[error("cannot read its log of updates: {0:#}")]
    Log(anyhow::Error),
    #[error(transparent)]
    Updates(TableError),
    /// A message from the coordinator was malformed, or did not arrive.
    #[error("{}", explain(.0))]
    Call(#[from] Status),

    #[error("a later term has begun")]
    Superseded,
    #[error("this term is being trained in another stream")]
    AlreadyTraining,
    #[error("its store has lost the table that it was just given")]
    TableNotKept,
    #[error("the copy of its table on its trainer's own disk has gone bad; check that disk")]
    DiskWentBad,
    #[error("one of its workers was lost while it trained")]
    WorkerLost,
    #[error("its store has lost this run's table, and its file has changed since; start a new run")]
    TableLost,
    #[error("it has begun to grade, and this run's table has its raw columns; start a new run")]
    NowGraded,
    #[error("its table has raw columns, and it has not consented to their use. It must {}", Consent::CHOICES)]
    NoConsent,
    #[error(
        "its consent allows {limit} trainings of its towers in 365 days, and those are spent. `tribunal refresh --refit` \
         needs none. For new towers, it must raise `consent.trainings_a_year` in its trainers' configuration, or grade"
    )]
    TrainingsSpent { limit: u32 },
    #[error(
        "the bank's tables have {new} IDs that are new to it, and its consent leaves {left} of {limit} this month. If \
         they are customers, it must raise `consent.new_ids_a_month` in its trainers' configuration"
    )]
    NewIdsSpent { new: u64, left: u64, limit: u64 },
    #[error("{0}; restore it, or train afresh")]
    Irreplaceable(StoreError),
    #[error("{0}, so it may be an old copy; see \"An old ledger\" in docs/recovery.md")]
    OldLedger(#[from] ChainError),

    #[error("the coordinator {0}")]
    Breach(#[from] Breach),
    #[error("an input may have at most {max_bytes} bytes")]
    InputTooLarge { max_bytes: usize },
    #[error(
        "an input may have at most {max_mb} MB; if the roster is that long, raise its trainers' `max_roster_mb`"
    )]
    RosterTooLong { max_mb: f64 },
    #[error("that table was made for another roster, or with other preprocessing")]
    OtherRoster,
    #[error(
        "its trainer and its coordinator have read different customers or cells, so its table was replaced as the run began, \
         or they have different copies; give them the same table and TOML file, and run the command again"
    )]
    TwoReadings,
    #[error(
        "column `{column}` is absent from an update that its table does not contain, or holds another kind of value \
         there. Export a table that contains those updates or, to count it as null in them, \
         run the command once with `--accept-data-change {member}`"
    )]
    UnreadableUpdate { column: String, member: String },
    #[error("its worker sees another table than its trainer; give them the same `data`")]
    OtherTable,
    #[error("its worker finds a shard of the table absent or damaged; check that it has its trainer's store")]
    ShardUnseen,
    #[error(
        "the bank learns from dated loans, and this member's history has no dates; add `as_of` or `valid` to its TOML \
         file in `history/`, as docs/tables.md shows"
    )]
    HistoryUndated,
    #[error(
        "its history is dated, and the bank has named no loans; the bank must add `loans` to its TOML file in \
         `history/`, as docs/tables.md shows"
    )]
    NoLoans,
    #[error("no customer has a label")]
    NoLabels,
    #[error("nothing has been ingested in this term")]
    NotIngested,
    #[error("no towers have been frozen in this term")]
    NotFrozen,
    #[error("those towers were trained with other preprocessing")]
    OtherPreprocessing,
    #[error("it was asked to seal contents other than those it made")]
    OtherContents,
    #[error("it will not sign version {version}: {reason}")]
    WillNotSign { version: Version, reason: &'static str },
}

impl TrainerError {
    /// For an object that this run cannot make again.
    pub fn irreplaceable(error: StoreError) -> Self {
        if error.is_lost() { Self::Irreplaceable(error) } else { Self::Store(error) }
    }

    /// Whether its table is absent or unreadable here, as after a failed mount, so that a standby may do better.
    fn is_of_this_machine(&self) -> bool {
        match self {
            Self::Data(error) => error.is_of_this_machine(),
            Self::Call(status) => status.code() == Code::NotFound,
            _ => false,
        }
    }

    /// Whether another term may do better. Otherwise the run halts.
    fn is_retryable(&self) -> bool {
        match self {
            Self::Data(error) => !error.is_bad_input(),
            Self::Call(status) => wire::is_retryable(status),
            Self::Store(_) | Self::Log(_) | Self::Task(_) | Self::Superseded | Self::TableNotKept => true,
            // The next term checks the disk's copy against its digest, and fetches it again.
            Self::DiskWentBad => true,
            // A `Begin` that arrives late, after the coordinator has repeated it, empties the session.
            Self::NotIngested | Self::NotFrozen => true,
            Self::AlreadyTraining | Self::WorkerLost => true,
            _ => false,
        }
    }
}

impl From<DataError> for TrainerError {
    fn from(mut error: DataError) -> Self {
        if let DataError::File { problem, .. } = &mut error
            && let Some(words) = problem.private_words()
        {
            tracing::warn!("cannot read the table: {words}");
            *words = "(its trainer has logged this)".into();
        }
        Self::Data(error)
    }
}

impl From<TableError> for TrainerError {
    fn from(error: TableError) -> Self {
        match error {
            TableError::Table(error) => error.into(),
            TableError::Store(error) => error.into(),
            TableError::Log(error) => Self::Log(error),
            halt => Self::Updates(halt),
        }
    }
}

impl From<TrainerError> for Status {
    fn from(error: TrainerError) -> Self {
        let text = quote(error.to_string());
        if error.is_retryable() {
            Self::unavailable(text)
        } else if error.is_of_this_machine() {
            Self::not_found(text)
        } else {
            Self::failed_precondition(text)
        }
    }
}
