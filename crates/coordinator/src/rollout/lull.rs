//! A pause in the entries of updates, around a switch.
//!
//! A gateway that changes versions answers nothing until it has every announced entry. So none is announced just
//! before the votes close, and no request waits for a read of the store. The leader also needs a gap between two entries to see
//! that the next version has caught up.

use tokio::{
    sync::oneshot,
    time::{sleep, timeout},
};

use crate::{leader::Leader, timers};

/// A pause in writing entries. It ends when it is dropped, or by itself if the switch stalls.
pub struct Lull(oneshot::Sender<()>);

impl Lull {
    /// Waits for the entry that is being written, and then begins the pause. `None` if that entry takes too long.
    pub async fn begin(leader: &Leader) -> Option<Self> {
        let turn =
            timeout(timers::LULL_AWAITED_FOR, leader.sequencing.turn.clone().lock_owned()).await.ok()?;
        let (end, ended) = oneshot::channel();
        tokio::spawn(async move {
            if let Ok(Ok(())) = timeout(timers::LONGEST_LULL, ended).await {
                sleep(timers::ACTIVATION_HEARD_WITHIN).await;
            }
            drop(turn);
        });
        Some(Self(end))
    }

    pub fn lasts(&self) -> bool {
        !self.0.is_closed()
    }

    /// Ends the pause once the gateways have had a moment to hear of the new version.
    pub fn end_soon(self) {
        self.0.send(()).ok();
    }
}
