//! From a call's applications to its answers, whatever its protocol.
//!
//! The small calls that one token has brought to a thread in one poll are decided together, as a *round*. So they share
//! one view, one visit to the token's quota, the lanes of the heads, and one wait for the log. A large call is a round by
//! itself, on a worker. No call waits for company: a round begins once the tasks that were ready have had their turn.

use std::{cell::RefCell, ops::Range, sync::Arc, time::Instant};

use cluster::quota::{Exceeded, Resource};
use futures::FutureExt;
use thread_local::ThreadLocal;
use tokio::sync::oneshot;

use super::{Edge, request::Rejection, visit::Visit};
use crate::{
    admission::Permit,
    answer::{Answer, Refusal},
    application::{Applications, Details},
    limits::{EXPLANATION_WEIGHT, ROUND_APPLICATIONS, SMALL_CALL_APPLICATIONS},
    log::Log,
    quota::Account,
    scorer::Judged,
    view::View,
};

/// One call's answers, in order.
#[derive(Clone)]
pub struct Answers {
    pub judged: Arc<Judged>,
    rows: Range<usize>,
    turned_away: Option<TurnedAway>,
}

/// Why a call was refused before the gateway looked at what it could serve.
#[derive(Clone, Copy, PartialEq, Eq)]
enum TurnedAway {
    /// The token is to blame.
    OverQuota,
    NoRoom,
}

/// The rounds that each thread is gathering. There is at most one for each token.
#[derive(Default)]
pub struct Rounds(ThreadLocal<RefCell<Vec<Round>>>);

struct Round {
    account: &'static Account,
    /// Those of all its calls, end to end.
    applications: Applications,
    calls: Vec<Call>,
    weight: usize,
}

struct Call {
    rows: usize,
    began: Instant,
    reply: oneshot::Sender<Result<Answers, Rejection>>,
}

/// A call that is on its way. It is kept small, since a thousand may be waiting for the log, and crowd the cache.
pub enum Begun {
    InARound { _permit: Permit, began: Instant, answered: oneshot::Receiver<Result<Answers, Rejection>> },
    YetToBeAdmitted(Box<Applications>),
}

/// Is shown a large call's answers while the log is still syncing them, so nothing that it makes may be sent yet.
type Drafter = Box<dyn FnOnce(&Answers) + Send>;

impl Answers {
    pub fn iter(&self) -> impl ExactSizeIterator<Item = Answer<'_>> {
        self.judged.answers(self.rows.clone())
    }

    /// Nobody is scored, and another gateway may do better. To send an overload's excess on would only multiply it.
    fn call_for_another_gateway(&self) -> bool {
        self.turned_away.is_none()
            && self.iter().all(|it| it.refusal().is_some())
            && self.iter().any(|it| it.refusal() != Some(Refusal::UnknownCustomer))
    }
}

/// How much work a call is, in plain applications.
fn weight(applications: &Applications) -> usize {
    let explained = applications.details().iter().filter(|it| it.explain).count();
    applications.len() + explained * (EXPLANATION_WEIGHT - 1)
}

impl Rounds {
    /// Returns whether the call has begun a round, and whether it has filled one.
    fn join(&self, account: &'static Account, applications: Applications, call: Call) -> (bool, bool) {
        let (mut rounds, weight) = (self.0.get_or_default().borrow_mut(), weight(&applications).max(1));
        let Some(round) = rounds.iter_mut().find(|round| round.account.number == account.number) else {
            rounds.push(Round { account, applications, calls: vec![call], weight });
            return (true, false);
        };
        round.applications.append(applications);
        round.calls.push(call);
        round.weight += weight;
        (false, round.weight >= ROUND_APPLICATIONS)
    }

    fn take(&self, account: &Account) -> Option<Round> {
        let mut rounds = self.0.get()?.borrow_mut();
        let at = rounds.iter().position(|round| round.account.number == account.number)?;
        Some(rounds.swap_remove(at))
    }
}

impl Edge {
    /// Every protocol gets its answers here or from [`Self::score_and_write`], so none can send one that is not in the decision log.
    /// The runtime must have a single thread, as those that serve clients do.
    pub async fn answers(self: &Arc<Self>, mut call: Begun, visit: &Visit) -> Result<Answers, Rejection> {
        match &mut call {
            Begun::InARound { began, answered, .. } => account_for(answered.await.ok(), *began, visit),
            Begun::YetToBeAdmitted(applications) => {
                Box::pin(self.score(std::mem::take(applications), visit, None)).await
            }
        }
    }

    /// A small call that need not wait joins its round at once.
    pub fn begin(self: &Arc<Self>, applications: Applications, visit: &Visit) -> Begun {
        let (account, rows, weight) = (visit.account(), applications.len(), weight(&applications));
        let is_plain =
            weight <= SMALL_CALL_APPLICATIONS && !wants_receipts(&applications) && !self.passes_on(visit);
        let Some(_permit) = is_plain.then(|| self.admission.admit_at_once(account.number, weight)).flatten()
        else {
            return Begun::YetToBeAdmitted(applications.into());
        };
        visit.note_applications(rows);
        let (began, (reply, answered)) = (Instant::now(), oneshot::channel());
        self.join(account, applications, Call { rows, began, reply });
        Begun::InARound { _permit, began, answered }
    }

    /// What `write` makes of a call's answers. A large call's worker writes a draft while the disks sync, and
    /// the answers are in its cache. The draft is used only if the log then takes them.
    pub async fn score_and_write<T: Send + 'static>(
        self: &Arc<Self>,
        applications: Applications,
        visit: &Visit,
        write: impl Fn(&Answers) -> T + Send + Sync + 'static,
    ) -> Result<T, Rejection> {
        let is_large = weight(&applications) > SMALL_CALL_APPLICATIONS;
        let needs_decision_ids = applications.details().iter().any(|it| it.id.is_some());
        let write = Arc::new(write);
        let (drafted, mut draft) = oneshot::channel();
        let drafter = (is_large && !needs_decision_ids).then(|| {
            let write = write.clone();
            Box::new(move |answers: &Answers| _ = drafted.send(write(answers))) as Drafter
        });
        let answers = self.score(applications, visit, drafter).await?;
        if visit.can_fail_over && answers.call_for_another_gateway() {
            return Err(Rejection::AskAnother);
        }
        Ok(match draft.try_recv() {
            Ok(draft) if answers.judged.first_record.get().is_some() => draft,
            _ => visit.account().work(is_large, move || write(&answers)).await,
        })
    }

    async fn score(
        self: &Arc<Self>,
        applications: Applications,
        visit: &Visit,
        drafter: Option<Drafter>,
    ) -> Result<Answers, Rejection> {
        let (began, account, (reply, answered)) = (Instant::now(), visit.account(), oneshot::channel());
        let (weight, call) = (weight(&applications), Call { rows: applications.len(), began, reply });
        visit.note_applications(applications.len());
        if self.passes_on(visit) {
            return Err(Rejection::OthersDoBetter);
        }
        let permit = self.admission.admit(account.number, weight).await;
        if let Ok(permit) = &permit {
            permit.take_turn().await;
        }
        if let Err(refusal) = permit {
            self.reply(Judged::refused(applications, refusal), vec![call], Some(TurnedAway::NoRoom));
        } else if wants_receipts(&applications) && account.spend(Resource::Receipts, 1).is_err() {
            self.reply(
                Judged::refused(applications, Refusal::Overload),
                vec![call],
                Some(TurnedAway::OverQuota),
            );
        } else if weight > SMALL_CALL_APPLICATIONS {
            Box::pin(self.clone().decide(
                Round { account, applications, calls: vec![call], weight },
                true,
                drafter,
            ))
            .await;
        } else {
            self.join(account, applications, call);
        }
        account_for(answered.await.ok(), began, visit)
    }

    /// Whether the call is left to another gateway. That is settled before it is judged, so it is logged only once.
    fn passes_on(&self, visit: &Visit) -> bool {
        visit.can_fail_over && self.siblings.do_better()
    }

    /// A round has a task of its own, so that no client ends it by hanging up.
    fn join(self: &Arc<Self>, account: &'static Account, applications: Applications, call: Call) {
        let (has_begun, has_filled) = self.rounds.join(account, applications, call);
        if !has_begun && !has_filled {
            return;
        }
        let edge = self.clone();
        let mut deciding = Box::pin(async move {
            if let Some(round) = edge.rounds.take(account) {
                edge.decide(round, false, None).await;
            }
        });
        // A full round goes to the log at once, so that the disks work while the thread reads on.
        if has_begun || (&mut deciding).now_or_never().is_none() {
            tokio::spawn(deciding);
        }
    }

    async fn decide(self: Arc<Self>, mut round: Round, is_large: bool, drafter: Option<Drafter>) {
        let account = round.account;
        if pay_for(round.applications.len(), account, &self.log).is_err() {
            return self.reply(
                Judged::refused(round.applications, Refusal::Overload),
                round.calls,
                Some(TurnedAway::OverQuota),
            );
        }
        // Every call in the round has arrived by now, so the view is out of date for none.
        let view = match self.views.settled().await {
            Ok(view) => view,
            Err(refusal) => {
                return self.reply(Judged::refused(round.applications, refusal), round.calls, None);
            }
        };
        self.reject_misfits(&mut round, &view);
        let Round { applications, calls, .. } = round;
        let log = self.log.clone();
        let judge = move || {
            let rows = 0..applications.len();
            let (judged, logged) = log.record(applications, view, &account.name);
            account.charge(Resource::Decisions, judged.records as usize);
            account.charge(Resource::LogBytes, judged.chosen_bytes);
            if let Some(drafter) = drafter {
                drafter(&Answers { judged, rows, turned_away: None });
            }
            logged
        };
        let logged = account.work(is_large, judge).await;
        self.reply(logged.await, calls, None);
    }

    /// Takes out the calls that ask for what the version's charter does not allow.
    fn reject_misfits(&self, Round { applications, calls, .. }: &mut Round, view: &View) {
        let (mut at, mut first, former_fields) = (0, 0, self.former_fields.names());
        while let Some(&Call { rows, .. }) = calls.get(at) {
            let check = |(nth, details): (usize, &Details)| {
                let rejection = details.check(view.charter(), &self.node.charter, &former_fields).err()?;
                Some(if rows == 1 { rejection } else { Rejection::InApplication(nth, rejection.into()) })
            };
            // An application with no details fits any charter that has no products.
            let described = applications.details().len().saturating_sub(first).min(rows);
            let doubtful = if view.charter().products.is_empty() { described } else { rows };
            match (0..doubtful).map(|nth| (nth, applications.get(first + nth).details)).find_map(check) {
                Some(rejection) => {
                    applications.remove(first..first + rows);
                    calls.remove(at).reply.send(Err(rejection)).ok();
                }
                None => (at, first) = (at + 1, first + rows),
            }
        }
    }

    fn reply(&self, judged: Arc<Judged>, calls: Vec<Call>, turned_away: Option<TurnedAway>) {
        self.metrics.note_answers(&judged);
        let (now, mut first) = (Instant::now(), 0);
        for Call { rows, began, reply } in calls {
            self.metrics.note_call(rows, now - began);
            reply.send(Ok(Answers { judged: judged.clone(), rows: first..first + rows, turned_away })).ok();
            first += rows;
        }
    }
}

fn wants_receipts(applications: &Applications) -> bool {
    applications.details().iter().any(|it| it.receipt)
}

/// A call that was turned away through its client's fault is charged as overhead.
fn account_for(
    reply: Option<Result<Answers, Rejection>>,
    began: Instant,
    visit: &Visit,
) -> Result<Answers, Rejection> {
    let answers = reply.unwrap_or(Err(Rejection::Unwritable));
    tracing::debug!(elapsed = ?began.elapsed(), "logged");
    if !answers.as_ref().is_ok_and(|answers| answers.turned_away != Some(TurnedAway::OverQuota)) {
        visit.note_applications(0);
    }
    answers
}

/// The log's bytes are charged once they are known, so here it is enough that they are not in debt.
fn pay_for(applications: usize, account: &Account, log: &Log) -> Result<(), Exceeded> {
    if !log.has_room_for(&account.name) {
        return Err(account.owner.breaches.record(Resource::LogRoom));
    }
    account.spend(Resource::LogBytes, 0)?;
    account.spend_applications(applications, log.waiting())
}
