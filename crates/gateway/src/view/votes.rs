//! What the mirrors say of this gateway's lease: their [`votes`](commit::rollout::votes) in a switch, and its
//! [`dismissal`](commit::rollout::dismissal).

use std::{
    convert::Infallible,
    sync::{Arc, atomic::Ordering::SeqCst},
};

use cluster::{dismissals, retry};
use commit::rollout::votes::{Begun, Voter};
use control::{clock, voters};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{Instant, sleep, sleep_until};

use super::Views;
use crate::limits;

impl Views {
    pub(super) async fn follow_the_votes(self: &Arc<Self>) -> Infallible {
        tokio::join!(self.keep_asking(0), self.keep_asking(1), self.keep_looking()).0
    }

    pub(super) fn want_votes(&self) {
        self.votes_wanted.iter().for_each(|it| it.notify_one());
    }

    /// Asks one voter whenever votes are wanted. Questions overlap, so that no request waits for an earlier one's
    /// answer.
    async fn keep_asking(&self, nth: usize) -> Infallible {
        let (mut questions, mut due) = (FuturesUnordered::new(), Instant::now());
        loop {
            let is_idle = questions.is_empty();
            let wanted = async {
                if !is_idle {
                    sleep_until(due).await;
                }
                self.votes_wanted[nth].notified().await;
            };
            tokio::select! {
                () = wanted, if questions.len() < limits::MAX_VOTES_IN_FLIGHT => {
                    let question = self.viewer.lock().lease().ballot().and_then(|it| it.question(nth));
                    questions.extend(question.map(|(voter, begun)| self.ask(voter, begun)));
                    due = Instant::now() + limits::VOTE_SPACING;
                }
                Some(_) = questions.next() => {}
            }
        }
    }

    async fn ask(&self, voter: Voter, begun: Option<Begun>) -> Option<()> {
        let (connection, sent) = (self.voters.lock().get(&voter.address)?.clone(), clock::now());
        let vote = voters::ask(connection, voter.token, begun.as_ref()).await.ok()?;
        // The other voter may not have heard, since the leader can die between its two calls.
        let is_news = begun.is_none() && vote.begun.is_some();
        self.tell(|viewer, now| viewer.on_vote(&voter, sent, vote, now));
        is_news.then(|| self.want_votes())
    }

    /// Takes in the tags of dismissed keys. Call it before passing on the acknowledgement that they came with.
    pub fn heed_dismissals(&self, dismissed: &[u64]) {
        if dismissed.is_empty() {
            return;
        }
        let is_ours = self.tell(|viewer, now| {
            let is_ours = dismissed.contains(&self.key_tag.load(SeqCst));
            is_ours && viewer.on_dismissed(now)
        });
        if is_ours {
            tracing::warn!("this gateway was taken for dead, and answers nothing until it has a new lease");
            self.read_wanted.notify_one();
        }
    }

    /// Returns once the gateway has heard of any dismissal that the bank's store had before this call.
    pub async fn look_for_a_dismissal(self: Arc<Self>) {
        let (began, key) = (clock::now(), self.key_tag.load(SeqCst));
        let warning = "cannot ask the bank's store whether this gateway still has its lease";
        match retry::until_ok_warning(warning, limits::LOOK_EVERY, || dismissals::has(&self.store, key)).await
        {
            true => self.heed_dismissals(&[key]),
            false => self.viewer.lock().on_looked(began),
        }
    }

    /// A gateway that is left with its own site's mirrors and the store stays ready, even with no answers to log.
    async fn keep_looking(self: &Arc<Self>) -> Infallible {
        loop {
            sleep(limits::LOOK_EVERY).await;
            if self.viewer.lock().should_look(clock::now()) {
                self.clone().look_for_a_dismissal().await;
            }
        }
    }

    /// Notes whether this mirror is at the gateway's own site. Call it before passing on any of its acknowledgements.
    pub fn note_site(&self, address: &str, is_own: bool) {
        self.tell(|viewer, now| viewer.on_site(address, is_own, now));
    }

    /// Notes whether the decision log has enough copies to take an answer. The next tick registers any change.
    pub fn note_log(&self, can_log: bool) {
        self.viewer.lock().on_log(can_log);
    }

    pub fn mirrors(&self) -> Vec<String> {
        self.viewer.lock().mirrors(clock::now())
    }

    /// Registers the only mirrors that the gateway will call from now on.
    pub fn name_mirrors(&self, addresses: Vec<String>) {
        self.cleared.lock().retain(|it| addresses.contains(it));
        if self.status.borrow().mirrors.as_ref() != Some(&addresses) {
            self.tell(|viewer, _| viewer.on_mirrors(addresses));
        }
    }

    /// Returns once this mirror, which has been named, may be called. A later dismissal will then be told to it too, and
    /// the gateway has heard of any earlier one.
    pub async fn clear_mirror(&self, address: &str) {
        let named = clock::now();
        while !self.viewer.lock().has_registered_since(named) {
            sleep(limits::MIRRORS_REFRESH).await;
        }
        let warning = "not calling a new mirror until the bank's store answers";
        let read = || dismissals::read(&self.store);
        self.heed_dismissals(&retry::until_ok_warning(warning, limits::LOAD_RETRY, read).await);
        self.cleared.lock().insert(address.to_owned());
    }
}
