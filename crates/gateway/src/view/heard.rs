//! Keeps on the disk how far each member's log has come, and tells the embedders, whose acknowledgements wait for that.
//! No answer does.

use std::convert::Infallible;

use charter::{CursorSet, MemberId};
use cluster::{FloorFile, retry::Failures, wire};
use commit::view::Heard;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{Views, pings::Connection};
use crate::limits;

impl Views {
    pub(super) async fn keep_what_was_heard(&self) -> Infallible {
        let file = FloorFile::of_heard(&self.node.data_dir, &self.node.charter);
        let mut failures = Failures::default();
        loop {
            timeout(limits::HEARD_WRITTEN_WITHIN, self.record_wanted.notified()).await.ok();
            let (heard, began) = (self.viewer.lock().heard(), Instant::now());
            if heard == *self.recorded.borrow() {
                continue;
            }
            let outcome = file.write(&heard).await;
            if failures.note(outcome, "cannot remember how far the members' logs have come").is_some() {
                self.recorded.send_replace(heard);
            }
            sleep_until(began + limits::HEARD_WRITE_SPACING).await;
        }
    }

    /// It has one call at a time, with no deadline, since the pings find out when the connection must be replaced.
    pub(super) async fn keep_recording(&self, member: MemberId, mut embedder: Connection) -> Infallible {
        let (name, mut recorded) = (self.node.charter.name(member), self.recorded.subscribe());
        loop {
            self.allowances[member.index()].recordings.lock().await.tick().await;
            let known = recorded.borrow().cursors.get(name).map(CursorSet::to_bytes).unwrap_or_default();
            let reply = embedder.record(wire::RecordRequest { recorded: known.into() }).await;
            let Ok(cursor) = reply.and_then(|it| wire::signed_cursor(&it.get_ref().cursor)) else {
                sleep(limits::REDIAL_AFTER).await;
                continue;
            };
            self.tell(|viewer, _| viewer.on_cursor(member, cursor.clone()));
            self.record_wanted.notify_one();
            let has_it = |heard: &Heard| heard.cursors.get(name).is_some_and(|it| it.covers(&cursor));
            timeout(limits::HEARD_WRITTEN_WITHIN, recorded.wait_for(has_it)).await.ok();
        }
    }
}
