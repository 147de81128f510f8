//! Asks an embedder whose updates are kept waiting which customers they are for. See [`Backlog`].
//!
//! Like a ping, the call has nothing to do with who applies. It names only the customers whom the bank has added, of
//! whom the members are told anyway.
//!
//! The sealed roster comes first, with the first page of added customers, as far as the log goes. If some updates are for
//! others, the later pages follow, each for that whole stretch of the log. So the two numbers of calls add up, and do not
//! multiply.

use std::{convert::Infallible, ops::Range, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bundle::Snapshot;
use charter::{LogCursor, MemberId, Role, Row, Version};
use cluster::{
    identity::Peer,
    net,
    retry::Failures,
    wire::{self, BacklogReply, BacklogRequest, MAX_ASKED_CUSTOMERS, embedder_client::EmbedderClient},
};
use commit::{
    presence::{Applied, Backlog, Listing},
    view::{HeldBacklog, LoadId, Loaded},
};
use tokio::{
    sync::watch,
    time::{Interval, timeout},
};

use super::Views;
use crate::limits;

/// What an embedder last said of the updates that a version lacks.
#[derive(Clone)]
pub struct Waiting {
    pub version: Version,
    /// How far the backlog reached when it was asked, or nothing if there was none.
    pub listed: LogCursor,
    /// How far the embedder knew the log to have come.
    pub head: LogCursor,
    /// How long the oldest update beyond `listed` had waited.
    pub unlisted: Duration,
}

/// Puts the questions to one member. If an embedder fails, another goes on with the draft.
pub struct Lister {
    turns: Interval,
    /// The backlog being fetched, after the load and the snapshot for which it was begun.
    draft: Option<(LoadId, Arc<Snapshot>, Draft)>,
}

/// A backlog that has yet to be asked for in full.
struct Draft {
    /// What was [`Applied`] when it was begun.
    cursor: LogCursor,
    rows: u32,
    numbering: u64,
    backlog: Backlog,
    /// The updates outside this cursor are those that the draft adds to the backlog.
    since: LogCursor,
    /// How far the sealed rows are to be listed. `None` once they have been.
    goal: Option<LogCursor>,
    /// Some of the new updates are for customers off the sealed roster.
    has_others: bool,
    /// The added rows that are asked about with the sealed ones. An update of unknown age is overdue at once, so the first
    /// reply is used as it is.
    first_page: Range<u32>,
    /// The other added rows that may be asked about.
    added: Range<u32>,
    /// The first of the `added` rows that is not yet known in full, and the cursor up to which its page is known.
    next: (u32, LogCursor),
}

struct Question {
    /// The page of added rows to ask about. With `None`, it is about the sealed roster and the first page.
    added: Option<Range<u32>>,
    since: LogCursor,
    through: LogCursor,
}

pub async fn keep_listing(
    views: &Views,
    member: MemberId,
    address: &str,
    waiting: &watch::Sender<Option<Waiting>>,
) -> Infallible {
    let (mut replies, mut failures) = (waiting.subscribe(), Failures::default());
    let warning = format!(
        "cannot learn which customers the waiting updates of {} are for",
        views.node.charter.name(member)
    );
    loop {
        replies.changed().await.ok();
        // The member's other embedders wait, and may then find that the work is done.
        let mut lister = views.allowances[member.index()].listings.lock().await;
        loop {
            let Some(waiting) = replies.borrow_and_update().clone() else { break };
            let asked = match lister.ask(views, member, address, waiting).await {
                Ok(false) => break,
                asked => asked.map_err(|error| cluster::quote(format!("{error:#}"))),
            };
            if failures.note(asked, &warning).is_none() {
                break;
            }
        }
    }
}

impl Lister {
    pub fn new(turns: Interval) -> Self {
        Self { turns, draft: None }
    }

    /// Puts the next question, if there is one, and returns whether the reply took the list further.
    async fn ask(
        &mut self,
        views: &Views,
        member: MemberId,
        address: &str,
        waiting: Waiting,
    ) -> Result<bool> {
        let staleness = views.timers.staleness;
        // The backlog is fetched early, so that it is there when it is needed.
        let is_due = waiting.unlisted > staleness / 2;
        if !is_due && self.draft.is_none() {
            return Ok(false);
        }
        let Some(HeldBacklog { load, place, signed, snapshot, backlog: before }) =
            views.viewer.lock().backlog(waiting.version, member)
        else {
            return Ok(false);
        };
        let applied = snapshot.applied(place);
        let is_current = waiting.listed == *before.listed(applied).unwrap_or(&LogCursor::EMPTY);
        self.draft.take_if(|(begun_for, _, draft)| *begun_for != load || !draft.is_of_use(applied));
        if self.draft.is_none() && is_due && is_current {
            let sealed = snapshot.bundle.roster.len() as u32;
            // Asking about every one of very many added customers would take until the updates were overdue.
            let pages = staleness.div_duration_f32(8 * limits::BACKLOG_SPACING).ceil() as u32;
            let added = sealed..applied.rows.min(sealed.saturating_add(pages * MAX_ASKED_CUSTOMERS as u32));
            // Requests go on reading the old list meanwhile.
            let draft = Draft::new(Backlog::clone(&before), applied, added, waiting.head.clone());
            self.draft = Some((load, snapshot.clone(), draft));
        }
        let Some((_, snapshot, draft)) = &mut self.draft else { return Ok(false) };
        let publish = |draft: &Draft| {
            let backlog = draft.so_far();
            views.tell(|viewer, _| viewer.on_backlog(load, place, backlog));
        };
        // When time is short, it is better for the member to be missing for the added customers than for everyone.
        if waiting.unlisted > staleness * 3 / 4 && is_current {
            if !before.reach(applied).covers(draft.through()) {
                publish(draft);
            } else if !draft.through().covers(&waiting.head) {
                draft.goal.get_or_insert(waiting.head);
            }
        }

        let question = draft.question();
        let added = question.added.clone().unwrap_or(draft.first_page.clone());
        let request = BacklogRequest {
            version: Some((&signed).into()),
            since: question.since.to_bytes().into(),
            through: question.through.to_bytes().into(),
            leaves_out_roster: question.added.is_some(),
            first_added: added.start,
            added: added.filter_map(|row| Some(snapshot.fingerprint(Row(row))?.stable())).collect(),
        };
        self.turns.tick().await;
        let channel = net::channel(&views.node.identity, address, Peer { member, role: Role::Embedder })?;
        let mut embedder =
            EmbedderClient::new(channel).max_decoding_message_size(limits::MAX_BACKLOG_REPLY_BYTES);
        let reply =
            timeout(limits::BACKLOG_TIMEOUT, embedder.backlog(request)).await.context("no reply")??;
        let has_advanced = draft.take_in(question, reply.into_inner())?;
        if draft.is_finished() {
            publish(draft);
            self.draft = None;
        }
        Ok(has_advanced)
    }
}

impl Draft {
    fn new(backlog: Backlog, applied: Applied, added: Range<u32>, head: LogCursor) -> Self {
        let since = backlog.reach(applied).clone();
        let first_page = added.start..added.end.min(added.start.saturating_add(MAX_ASKED_CUSTOMERS as u32));
        let added = first_page.end..added.end;
        Self {
            cursor: applied.cursor.clone(),
            rows: applied.rows,
            numbering: applied.numbering,
            backlog,
            goal: Some(head),
            has_others: false,
            next: (added.start, since.clone()),
            since,
            first_page,
            added,
        }
    }

    fn through(&self) -> &LogCursor {
        self.backlog.reach(Applied { cursor: &self.cursor, rows: self.rows, numbering: self.numbering })
    }

    fn extended(&self, mut backlog: Backlog, listing: &Listing) -> Backlog {
        backlog.extend(Applied { cursor: &self.cursor, rows: self.rows, numbering: self.numbering }, listing);
        backlog
    }

    /// Whether it still follows on from what is applied, and goes beyond it.
    fn is_of_use(&self, now: Applied) -> bool {
        now.numbering == self.numbering
            && now.cursor.covers(&self.cursor)
            && !now.cursor.covers(self.through())
    }

    fn is_finished(&self) -> bool {
        !self.has_others || self.next.0 >= self.added.end
    }

    fn question(&self) -> Question {
        let (first, since) = self.next.clone();
        let rows = first..self.added.end.min(first.saturating_add(MAX_ASKED_CUSTOMERS as u32));
        match &self.goal {
            Some(head) => Question { added: None, since: self.through().clone(), through: head.clone() },
            None => Question { added: Some(rows), since, through: self.through().clone() },
        }
    }

    /// Returns whether the reply took the list further.
    fn take_in(&mut self, Question { added, since, through }: Question, reply: BacklogReply) -> Result<bool> {
        let mut reached = wire::log_cursor(&reply.through)?;
        // A claim to have listed updates that are yet to come would outlast the liar.
        if reached.position() > through.position().max(since.position()) {
            reached.clone_from(&through);
        }
        let (has_advanced, is_through) =
            (reached.covers(&since) && reached != since, reached.covers(&through));
        let BacklogReply { changed, erased, removes_others, .. } = reply;
        let mut listing = Listing { changed, erased, removes_others, ..Listing::default() };
        match added {
            None => {
                listing.through = reached;
                self.goal.take_if(|_| !has_advanced || !reply.has_more || is_through);
                // The pages that are known so far say nothing of these updates.
                if has_advanced && reply.has_others {
                    (self.has_others, self.next) = (true, (self.added.start, self.since.clone()));
                }
            }
            Some(rows) => {
                ensure!(has_advanced, "it cannot read its log beyond position {}", since.position());
                listing.changed.retain(|row| rows.contains(row));
                listing.erased.retain(|row| rows.contains(row));
                self.next = if is_through { (rows.end, self.since.clone()) } else { (rows.start, reached) };
            }
        }
        let backlog = std::mem::take(&mut self.backlog);
        self.backlog = self.extended(backlog, &listing);
        Ok(has_advanced)
    }

    /// The backlog as far as it is known. Added customers who have not been asked about count as having updates.
    fn so_far(&self) -> Backlog {
        let unasked = Listing { unasked_from: Some(self.next.0), ..Listing::default() };
        if self.has_others { self.extended(self.backlog.clone(), &unasked) } else { self.backlog.clone() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SEALED: u32 = 1000;
    const PAGES: u32 = 30;
    const ROWS: u32 = SEALED + PAGES * MAX_ASKED_CUSTOMERS as u32;
    const APPLIED: Applied = Applied { cursor: &LogCursor::EMPTY, rows: ROWS, numbering: 0 };

    /// The update at each position is for one sealed customer and one added one.
    fn rows_at(position: u64) -> [u32; 2] {
        [position as u32, SEALED + position as u32 * 2999]
    }

    /// Answers until the draft is finished, or `calls` have been made, and returns how many were. One reply has room for
    /// the sealed rows of one position, and time for `span` positions. The list must be safe to use after each.
    fn answer(draft: &mut Draft, span: u64, calls: u32) -> u32 {
        for call in 1..=calls {
            let question = draft.question();
            let (since, end) = (question.since.position(), question.through.position());
            let (rows, through) = match question.added.clone() {
                None => (0..draft.first_page.end, since + 1),
                Some(rows) => (rows, end.min(since + span)),
            };
            let changed = (since + 1..=through).flat_map(rows_at).filter(|it| rows.contains(it)).collect();
            let through = LogCursor::converted(through).to_bytes().into();
            let reply =
                BacklogReply { through, changed, has_others: true, has_more: true, ..Default::default() };
            assert!(draft.take_in(question, reply).unwrap());
            let backlog = draft.so_far();
            assert!(
                (1..=backlog.reach(APPLIED).position())
                    .flat_map(rows_at)
                    .all(|row| backlog.concerns(Row(row)))
            );
            if draft.is_finished() {
                return call;
            }
        }
        calls
    }

    fn concerned(draft: &Draft) -> usize {
        let backlog = draft.so_far();
        (0..ROWS).filter(|&row| backlog.concerns(Row(row))).count()
    }

    #[test]
    fn the_added_customers_are_asked_about_once_however_long_the_backlog_is() {
        let mut draft = Draft::new(Backlog::default(), APPLIED, SEALED..ROWS, LogCursor::converted(40));
        assert_eq!(answer(&mut draft, 40, 10_000), 40 + PAGES - 1);
        assert_eq!((draft.through().position(), concerned(&draft)), (40, 80));
    }

    #[test]
    fn a_page_counts_only_once_it_covers_every_update_that_is_listed() {
        let mut draft = Draft::new(Backlog::default(), APPLIED, SEALED..ROWS, LogCursor::converted(10));
        answer(&mut draft, 3, 10 + 4 * (PAGES - 2));
        // Later updates are nearly overdue, and some are for the pages that are done.
        draft.goal = Some(LogCursor::converted(40));
        answer(&mut draft, 3, 10_000);
        assert_eq!((draft.through().position(), concerned(&draft)), (40, 80));
    }
}
