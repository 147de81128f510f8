use bundle::{changes::BadChanges, exchange::BadExchange};
use cluster::explain;
use commit::overlay::Misconduct;
use tokio::time::error::Elapsed;
use tonic::Status;

/// Why a member's updates are not coming. Each message is printed after the member's name.
#[derive(Debug, thiserror::Error)]
pub enum Trouble {
    #[error("has no embedder that answers")]
    Silent,
    #[error("cannot give its changes: {0}")]
    Failed(String),
    #[error(transparent)]
    Bad(#[from] BadChanges),
    #[error(transparent)]
    Misconduct(#[from] Misconduct),
    #[error(transparent)]
    Register(#[from] BadExchange),
}

impl Trouble {
    pub fn is_lie(&self) -> bool {
        !matches!(self, Self::Silent | Self::Failed(_) | Self::Register(BadExchange::OtherKey))
    }
}

impl From<Elapsed> for Trouble {
    fn from(_: Elapsed) -> Self {
        Self::Silent
    }
}

impl From<Status> for Trouble {
    fn from(status: Status) -> Self {
        Self::Failed(cluster::quote(explain(&status)))
    }
}
