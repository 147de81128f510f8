//! Asking one member for its changes. Each has an asker and quotas of its own, so none can hold up another's.
//!
//! While the next version has a backlog, it has calls of its own, so that no fresh row waits for it. From then on one call
//! asks about both versions, which keeps them in step for the switch.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bundle::changes::{BadChanges, MAX_ROWS, SignedChanges, VerifiedChanges};
use charter::{LogCursor, MemberId, PublicKey, Role, Version};
use cluster::{
    blocking,
    identity::Peer,
    net::{self, Channel},
    quota::{
        CHANGED_ROWS, CHANGED_ROWS_PER_VERSION, CHANGED_ROWS_TRICKLE, EXCHANGED_BYTES, RELAYED_CHANGES,
        Resource, TokenBucket, cost_of_relaying,
    },
    retry::Backoff,
    wire::{self, embedder_client::EmbedderClient},
};
use commit::overlay::{Misconduct, Offer, Question};
use futures::{FutureExt, future::Fuse};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::session::Session;
use crate::{
    hub::Hub,
    leader::sequencing::State,
    overlay::{
        Track, Trouble,
        erasures::{Exchanger, Given},
    },
    timers,
};

/// How many roster changes one call relays for each of two versions. That fits one message, however long the IDs.
const RELAYED_AT_ONCE: usize = MAX_ROWS / 2;

type Asked = Vec<(Question, Arc<Track>)>;

pub(super) struct Asker<'a> {
    session: &'a Session<'a>,
    /// The member's place in this node's charter.
    member: MemberId,
    name: &'a str,
    /// Counts the embedders that were tried, so that each is tried in turn.
    tried: AtomicUsize,
    exchanger: Exchanger<'a>,
    /// The cost of the roster changes that have been sent and not yet charged, whether or not their calls were answered.
    relayed: AtomicUsize,
    notes: Mutex<Notes>,
}

/// Which of a member's two series of calls.
#[derive(Clone, Copy, PartialEq)]
enum Lane {
    Fresh,
    Backlog,
}

/// What is known of the member, whichever embedder is asked.
struct Notes {
    /// How long a call may take, for each [`Lane`].
    patience: [Backoff; 2],
    rows: TokenBucket,
    relays: TokenBucket,
    /// The versions in which the member is over its quota, and when it may next be asked about them.
    resting: BTreeMap<Version, Instant>,
    /// The next version, if it has no backlog.
    level: Option<Version>,
    /// The member cannot answer for the active version, so there are no fresh rows to put first.
    is_stuck: bool,
    had_no_backlog: Instant,
    failing_since: Option<Instant>,
    turning: Backoff,
}

struct Embedder {
    client: EmbedderClient<Channel>,
    /// How many of each version's roster changes it last said that it holds.
    held: Mutex<BTreeMap<Version, u64>>,
    erasures: Given,
    /// Why its last call about the backlog failed. Another embedder is tried for that only if no fresh rows are coming.
    backlogs_trouble: Mutex<Option<Arc<Trouble>>>,
}

/// What a reply has shown, besides its changes.
struct Outcome {
    problem: Option<Arc<Trouble>>,
    has_changes: bool,
    /// The embedder has yet to be sent some roster changes.
    is_relaying: bool,
    open_loss: String,
    peer_is_fed: bool,
    /// How long the quota makes the member wait.
    rest: Duration,
}

impl<'a> Asker<'a> {
    pub fn new(session: &'a Session<'a>, member: MemberId) -> Self {
        let hub = &session.leader.hub;
        let (account, quota) =
            (hub.node.identity.accounts().of(member), TokenBucket::new(EXCHANGED_BYTES).into());
        let notes = Notes {
            patience: [timers::ASK_TIMEOUT; 2],
            rows: TokenBucket::new(CHANGED_ROWS),
            relays: TokenBucket::new(RELAYED_CHANGES),
            resting: BTreeMap::new(),
            level: None,
            is_stuck: false,
            had_no_backlog: Instant::now(),
            failing_since: None,
            turning: timers::TURN_TO_THE_FED_EMBEDDER,
        };
        Self {
            session,
            member,
            name: hub.charter().name(member),
            tried: AtomicUsize::new(0),
            exchanger: Exchanger { erasures: &hub.overlay.erasures, member, account, quota },
            relayed: AtomicUsize::new(0),
            notes: notes.into(),
        }
    }

    pub async fn run(self) -> Infallible {
        loop {
            let Some(embedder) = self.connect().await else {
                // With no version to ask about, there are no updates to wait for.
                if timeout(timers::IDLE_EXCHANGE, self.questions_other_than(Lane::Fresh, &[])).await.is_ok() {
                    self.on_trouble(&Trouble::Silent, Instant::now()).await;
                }
                continue;
            };
            tokio::select! {
                () = Box::pin(self.ask_for_fresh_rows(&embedder)) => {}
                never = Box::pin(self.ask_for_backlogs(&embedder)) => match never {},
            }
        }
    }

    /// Keeps asking one embedder, and returns when the member's next should be tried.
    async fn ask_for_fresh_rows(&self, embedder: &Embedder) {
        let mut peer_fed_since = None;
        loop {
            self.pay_for_relays().await;
            let Some(asked) = self.exchange_until_there_are_questions(embedder).await else { return };
            let due = self.session.state.borrow().next_question;
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let began = Instant::now();
            let mut outcome = match self.ask(Lane::Fresh, embedder, asked).await {
                Ok(outcome) => outcome,
                Err(trouble) => return self.on_trouble(&trouble, began).await,
            };
            outcome.problem = outcome.problem.or_else(|| embedder.backlogs_trouble.lock().clone());
            // Give up only once nothing is moving, since the next embedder may lack every roster change.
            if let Some(problem) =
                outcome.problem.as_ref().filter(|_| !outcome.has_changes && !outcome.is_relaying)
            {
                return self.on_trouble(problem, began).await;
            }
            if self.notes.lock().failing_since.take().is_some() {
                self.note_unanswering(false);
            }
            let lag = self.lag(&outcome);
            peer_fed_since = peer_fed_since.or(Some(Instant::now())).filter(|_| outcome.peer_is_fed);
            let turns_away = lag.is_none() && self.turns_away(embedder, &outcome, peer_fed_since);
            self.report(lag);
            sleep_until((began + timers::ASK_SPACING).max(Instant::now() + outcome.rest)).await;
            if turns_away {
                return;
            }
        }
    }

    async fn ask_for_backlogs(&self, embedder: &Embedder) -> Infallible {
        loop {
            self.pay_for_relays().await;
            let asked = match timeout(timers::ASK_RETRY, self.questions_other_than(Lane::Backlog, &[])).await
            {
                Ok(asked) => asked,
                Err(_) => {
                    *embedder.backlogs_trouble.lock() = None;
                    continue;
                }
            };
            let began = Instant::now();
            let (trouble, rest) = match self.ask(Lane::Backlog, embedder, asked).await {
                Ok(Outcome { has_changes: false, is_relaying: false, problem: Some(it), .. }) => {
                    (Some(it), timers::ASK_RETRY)
                }
                Ok(outcome) => (None, outcome.rest),
                Err(trouble) => (Some(trouble.into()), timers::ASK_RETRY),
            };
            *embedder.backlogs_trouble.lock() = trouble;
            sleep_until((began + timers::ASK_SPACING).max(Instant::now() + rest)).await;
        }
    }

    async fn pay_for_relays(&self) {
        let rest = self.notes.lock().relays.charge(self.relayed.swap(0, Relaxed));
        if let Some(rest) = rest {
            self.breach(Resource::ChangedRows);
            sleep(rest).await;
        }
    }

    /// Notes the failure of a call that `began` then. It is not reported as lag if the next embedder soon answers.
    async fn on_trouble(&self, trouble: &Trouble, began: Instant) {
        let failing_for = self.notes.lock().failing_since.get_or_insert(began).elapsed();
        if trouble.is_lie() || failing_for > timers::ASK_TIMEOUT.wait() {
            self.report(Some(trouble.to_string()));
            self.note_unanswering(!trouble.is_lie());
        }
        sleep(timers::ASK_RETRY).await;
    }

    fn lag(&self, Outcome { problem, open_loss, rest, .. }: &Outcome) -> Option<String> {
        let notes = self.notes.lock();
        match problem {
            Some(problem) => Some(problem.to_string()),
            None if !open_loss.is_empty() => Some(format!("says that {open_loss}")),
            None if !rest.is_zero() || !notes.resting.is_empty() => {
                Some("is over its quota of changed rows".into())
            }
            None => (notes.had_no_backlog.elapsed() > timers::LAGGING_AFTER)
                .then(|| "is working through a backlog".into()),
        }
    }

    /// Whether to look for the embedder that takes the member's submissions.
    fn turns_away(&self, embedder: &Embedder, outcome: &Outcome, peer_fed_since: Option<Instant>) -> bool {
        let is_rolling_out = self.session.state.borrow().tracks.len() > 1;
        let turning = &mut self.notes.lock().turning;
        if outcome.has_changes && peer_fed_since.is_none() {
            *turning = timers::TURN_TO_THE_FED_EMBEDDER;
        }
        // The next embedder may have to be sent every roster change, which is not worth more than one call.
        let turns_away = peer_fed_since.is_some_and(|it| it.elapsed() > turning.wait())
            && !is_rolling_out
            && embedder.held.lock().values().all(|&held| held <= RELAYED_AT_ONCE as u64);
        if turns_away {
            *turning = turning.doubled();
        }
        turns_away
    }

    /// Exchanges erasures until there is a version to ask about. `None` if an exchange fails, which delays no update.
    async fn exchange_until_there_are_questions(&self, embedder: &Embedder) -> Option<Asked> {
        let erasures = self.exchanger.erasures;
        let keep_exchanging = async {
            loop {
                timeout(timers::IDLE_EXCHANGE, erasures.until_more_than(erasures.count())).await.ok();
                self.exchanger
                    .exchange(&embedder.client, &embedder.erasures, timers::LONGEST_ASK)
                    .await
                    .ok()?;
            }
        };
        tokio::select! {
            asked = self.questions_other_than(Lane::Fresh, &[]) => Some(asked),
            failed = keep_exchanging => failed,
        }
    }

    /// Waits for questions that differ from the `earlier` ones. A higher floor does not count, as it rises with each
    /// entry.
    async fn questions_other_than(&self, lane: Lane, earlier: &[(Question, Arc<Track>)]) -> Asked {
        let mut state = self.session.state.subscribe();
        let gist = |(it, _): &(Question, _)| (it.version, it.since.clone(), it.roster_changes);
        loop {
            let asked = self.questions(lane, &state.borrow_and_update());
            if !asked.is_empty() && !asked.iter().map(gist).eq(earlier.iter().map(gist)) {
                return asked;
            }
            timeout(timers::ASK_RETRY, state.changed()).await.ok();
        }
    }

    /// The versions that the member can be asked about, and the one of them that has a backlog.
    fn askable<'s>(&self, state: &'s State) -> (Vec<&'s Arc<Track>>, Option<Version>) {
        let notes = self.notes.lock();
        let tracks = Vec::from_iter(state.tracks.iter().filter(|track| {
            let origin = &track.base.origin;
            origin.place(self.name).is_some_and(|place| track.signed[place.index()].is_some())
                && notes.resting.get(&origin.version).is_none_or(|&until| until <= Instant::now())
        }));
        let next = tracks.get(1).map(|track| track.base.origin.version);
        (tracks, next.filter(|_| !notes.is_stuck && notes.level != next))
    }

    fn questions(&self, lane: Lane, state: &State) -> Asked {
        let (tracks, backlog) = self.askable(state);
        let track = |version| {
            let is_in_lane = (Some(version) == backlog) == (lane == Lane::Backlog);
            tracks
                .iter()
                .find(|track| is_in_lane && track.base.origin.version == version)
                .map(|&it| it.clone())
        };
        let questions = state.sequencer.questions_about(self.name, |version| track(version).is_some());
        questions
            .into_iter()
            .filter_map(|question| track(question.version).map(|it| (question, it)))
            .collect()
    }

    async fn ask(&self, lane: Lane, embedder: &Embedder, asked: Asked) -> Result<Outcome, Trouble> {
        let (known, patience) = (self.exchanger.erasures.count(), self.notes.lock().patience[lane as usize]);
        let began = Instant::now();
        let answered = self.call_between_exchanges(lane, embedder, asked, patience.wait()).await;
        let is_slow = matches!(answered, Err(Trouble::Silent));
        self.notes.lock().patience[lane as usize] =
            if is_slow { patience.doubled() } else { timers::ASK_TIMEOUT };
        tracing::debug!(member = self.name, is_backlog = lane == Lane::Backlog, took = ?began.elapsed(), "reply");
        let outcome = async { self.take_in(lane, embedder, answered?, known).await };
        outcome.await.inspect_err(|trouble| {
            if trouble.is_lie() {
                self.breach(Resource::BadChanges);
            }
        })
    }

    /// Verifies a reply, and gives it to the sequencer. `known` is how many erasures the coordinator had before the
    /// call.
    async fn take_in(
        &self,
        lane: Lane,
        embedder: &Embedder,
        (asked, reply): (Asked, wire::ChangesReply),
        known: usize,
    ) -> Result<Outcome, Trouble> {
        self.note_versions(embedder, &asked, &reply);
        let problem = reply.versions.iter().find(|found| !found.problem.is_empty());
        let problem = problem.map(|found| Trouble::Failed(cluster::quote(found.problem.clone())).into());
        let is_relaying = asked.iter().zip(&reply.versions).any(|((question, _), found)| {
            found.problem.is_empty() && found.roster_changes_held < question.roster_changes
        });
        let tracks: Vec<_> = asked.iter().map(|(_, track)| track.clone()).collect();
        let (open_loss, peer_is_fed) = (cluster::quote(reply.open_loss.clone()), reply.peer_is_fed);
        let (charter, erasures) = (self.session.leader.hub.charter(), self.exchanger.erasures);
        let key = charter.members[self.member.index()].public_key.clone();
        let had_every_erasure = reply.register == wire::bytes(erasures.digest());
        let is_stuck = reply.versions.first().is_some_and(|found| !found.problem.is_empty());
        let is_level =
            |found: &wire::ChangesFound| found.problem.is_empty() && (!found.has_more || found.has_kept_up);
        let are_level = Vec::from_iter(reply.versions.iter().map(is_level));
        let offers = blocking(move || verify(asked, reply, &key, had_every_erasure)).await?;
        // Give the members a moment to store an erasure that changes no roster. For one that does, their answers are
        // awaited.
        let mut changes = offers.iter().flat_map(|offer| &offer.changes);
        if self.member == charter.bank() && changes.all(|it| it.roster_changes.is_empty()) {
            erasures.until_spread(known).await;
        }

        let (has_changes, rest) =
            (offers.iter().any(|offer| offer.changes.is_some()), self.charge(&offers, &tracks));
        let mut taken = Ok(());
        self.session.state.send_modify(|state| {
            let has_a_backlog = self.askable(state).1.is_some();
            let mut notes = self.notes.lock();
            let next = (lane == Lane::Backlog || offers.len() > 1).then(|| offers.len() - 1);
            if let Some((version, is_level)) = next.map(|at| (offers[at].question.version, are_level[at])) {
                // A call about both versions would have to wait until the backlog had left the queue.
                let is_written = lane == Lane::Fresh || !state.sequencer.has_waiting(self.name, version);
                notes.level = Some(version).filter(|_| is_level && is_written);
            }
            if !has_a_backlog && !is_relaying && are_level.iter().all(|&it| it) {
                notes.had_no_backlog = Instant::now();
            }
            taken = match lane {
                Lane::Backlog => state.sequencer.on_backlog(self.name, offers),
                Lane::Fresh => {
                    notes.is_stuck = is_stuck;
                    state.sequencer.on_reply(self.name, offers)
                }
            };
        });
        taken?;
        Ok(Outcome { problem, has_changes, is_relaying, open_loss, peer_is_fed, rest })
    }

    /// Notes what the embedder holds of each version that it was asked about, and in which it can never catch up.
    fn note_versions(&self, embedder: &Embedder, asked: &Asked, reply: &wire::ChangesReply) {
        self.session.state.send_if_modified(|State { tracks, barred, .. }| {
            let is_unasked = |version: &Version| {
                tracks.iter().any(|it| it.base.origin.version == *version)
                    && asked.iter().all(|(it, _)| it.version != *version)
            };
            let (mut held, barred) = (embedder.held.lock(), barred.entry(self.name.into()).or_default());
            held.retain(|version, _| is_unasked(version));
            barred.retain(|(version, _)| is_unasked(version));
            for ((Question { version, .. }, _), found) in asked.iter().zip(&reply.versions) {
                held.insert(*version, found.roster_changes_held);
                barred.extend(found.is_barred.then(|| (*version, cluster::quote(found.problem.clone()))));
            }
            false
        });
    }

    async fn connect(&self) -> Option<Embedder> {
        let tried = self.tried.fetch_add(1, Relaxed) + 1;
        Some(Embedder {
            client: embedder_in_turn(&self.session.leader.hub, self.member, tried).await?,
            held: Mutex::default(),
            erasures: Given::default(),
            backlogs_trouble: Mutex::default(),
        })
    }

    /// Makes a call, with erasures exchanged on both sides of it. So no reply is used before the coordinator has them
    /// all.
    async fn call_between_exchanges(
        &self,
        lane: Lane,
        embedder: &Embedder,
        asked: Asked,
        patience: Duration,
    ) -> Result<(Asked, wire::ChangesReply), Trouble> {
        // A whole register may take many calls, so this is outside the call's timeout.
        self.exchanger.give(&embedder.client, &embedder.erasures, patience).await?;
        let (asked, reply) = self.call(lane, embedder, asked, patience).await?;
        if reply.register != wire::bytes(self.exchanger.erasures.digest()) {
            self.exchanger.exchange(&embedder.client, &embedder.erasures, patience).await?;
        }
        Ok((asked, reply))
    }

    /// Makes one call. If the questions or the erasures change meanwhile, it asks again at once, so that the member
    /// hears of a new customer before any gateway does. The first call goes on, or a distant member might never finish
    /// one.
    async fn call(
        &self,
        lane: Lane,
        embedder: &Embedder,
        mut asked: Asked,
        patience: Duration,
    ) -> Result<(Asked, wire::ChangesReply), Trouble> {
        let erasures = self.exchanger.erasures;
        let call = |asked| timeout(patience, self.call_once(lane, embedder, asked, patience));
        let (mut first, mut latest) = (pin!(call(asked.clone())), pin!(Fuse::terminated()));
        loop {
            tokio::select! {
                biased;
                answered = &mut latest => return answered?,
                answered = &mut first => {
                    // The first call may come back empty while the member is looking up new customers for the latest.
                    // Dropping the latest would then make the member begin again.
                    let (earlier, reply) = answered??;
                    let is_idle = reply.versions.iter().all(|found| found.changes.is_none());
                    let is_overtaken = asked.iter().zip(&earlier).any(|((now, _), (before, _))| {
                        now.version == before.version && now.roster_changes > before.roster_changes
                    });
                    return if is_idle && is_overtaken { latest.await? } else { Ok((earlier, reply)) };
                }
                changed = self.questions_other_than(lane, &asked) => asked = changed,
                () = erasures.until_more_than(erasures.count()) => {}
            }
            latest.set(call(asked.clone()).fuse());
        }
    }

    async fn call_once(
        &self,
        lane: Lane,
        embedder: &Embedder,
        asked: Asked,
        patience: Duration,
    ) -> Result<(Asked, wire::ChangesReply), Trouble> {
        self.exchanger.give(&embedder.client, &embedder.erasures, patience).await?;
        let has_a_backlog = self.askable(&self.session.state.borrow()).1.is_some();
        let stays = self.session.leader.hub.stays.merge(self.name, &Default::default());
        let request = wire::ChangesRequest {
            consent_json: stays.consent().map(wire::json).unwrap_or_default(),
            is_for_backlog: lane == Lane::Backlog,
            leaves_out_backlog: lane == Lane::Fresh && asked.len() == 1 && has_a_backlog,
            versions: asked
                .iter()
                .map(|(question, track)| embedder.wanted(question, track, &self.relayed))
                .collect(),
            register: wire::bytes(self.exchanger.erasures.digest()),
        };
        Ok((asked, embedder.client.clone().changes(request).await?.into_inner()))
    }

    /// Charges the rows to the member's quotas, and returns how long it must then wait to be asked anything.
    fn charge(&self, offers: &[Offer<VerifiedChanges>], tracks: &[Arc<Track>]) -> Duration {
        let (state, mut news) = (self.session.state.borrow(), 0);
        let (summary, mut notes) = (&state.sequencer.head().summary, self.notes.lock());
        notes.resting.retain(|_, until| Instant::now() < *until);
        for (offer @ Offer { question, until, .. }, track) in offers.iter().zip(tracks) {
            // The bank's additions are its own doing. It is never charged under a version, so that its erasures are not
            // held back for long.
            let rows = if question.member == track.base.origin.bank { offer.rows } else { offer.own_rows() };
            let spent = summary.charged_rows(self.name, question.version);
            if rows > 0 && spent > track.customers.max(CHANGED_ROWS_PER_VERSION) {
                let rest = Duration::from_secs(rows as u64) / CHANGED_ROWS_TRICKLE;
                notes.resting.insert(question.version, Instant::now() + rest);
                self.breach(Resource::ChangedRows);
            }
            if !question.floor.covers(&until.log) || question.since.log.covers(&until.log) {
                news = news.max(rows);
            }
        }
        notes.rows.charge(news).inspect(|_| self.breach(Resource::ChangedRows)).unwrap_or_default()
    }

    fn breach(&self, resource: Resource) {
        self.exchanger.account.breach(resource);
    }

    fn note_unanswering(&self, is_unanswering: bool) {
        self.session.state.send_if_modified(|State { unanswering, .. }| {
            match is_unanswering {
                true => unanswering.insert(self.name.into()),
                false => unanswering.remove(self.name),
            };
            false
        });
    }

    fn report(&self, lag: Option<String>) {
        self.session.state.send_if_modified(|State { lagging, .. }| {
            match lag {
                Some(lag) if !lagging.contains_key(self.name) => {
                    tracing::warn!("{}'s updates are lagging: it {lag}", self.name);
                    lagging.insert(self.name.into(), lag)
                }
                Some(lag) => lagging.insert(self.name.into(), lag),
                None => lagging.remove(self.name),
            };
            false
        });
    }
}

pub(super) async fn embedder_in_turn(
    hub: &Hub,
    member: MemberId,
    turn: usize,
) -> Option<EmbedderClient<Channel>> {
    let addresses = hub.directory.addresses(Role::Embedder).await.ok()?.swap_remove(member.index());
    let address = addresses.get(turn.checked_rem(addresses.len())?)?;
    let peer = Peer { member, role: Role::Embedder };
    let client = EmbedderClient::new(net::channel(&hub.node.identity, address, peer).ok()?);
    Some(client.max_decoding_message_size(wire::MAX_MESSAGE_BYTES))
}

impl Embedder {
    fn wanted(&self, question: &Question, track: &Track, sent: &AtomicUsize) -> wire::ChangesWanted {
        // An embedder that has yet to say what it holds may hold them all, so it is sent none.
        let (all, held) = (question.roster_changes, self.held.lock().get(&question.version).copied());
        let (first, tally) = (held.unwrap_or(all).min(all), track.tally());
        let relayed = first as usize..(all as usize).min(first as usize + RELAYED_AT_ONCE);
        sent.fetch_add(cost_of_relaying(relayed.len(), all as usize), Relaxed);
        wire::ChangesWanted {
            version: question.version.0,
            signed: track.signed[question.member.index()].as_ref().map(Into::into),
            since: Some((&question.since).into()),
            first_roster_change: first,
            roster_checksum: tally.checksums.of_first(relayed.start),
            roster_changes: wire::RosterChange::list(&tally.roster_changes[relayed]),
            floor: question.floor.to_bytes().into(),
        }
    }
}

/// Checks a reply against the member's `key`. Unless its embedder `had_every_erasure`, no offer counts as its last
/// word.
fn verify(
    asked: Asked,
    reply: wire::ChangesReply,
    key: &PublicKey,
    had_every_erasure: bool,
) -> Result<Vec<Offer<VerifiedChanges>>, Trouble> {
    if reply.versions.len() != asked.len() {
        return Err(BadChanges::Malformed("there must be an answer for each version".into()).into());
    }
    let offer = |((question, track), found): ((Question, Arc<Track>), wire::ChangesFound)| {
        let is_able = found.problem.is_empty() && found.roster_changes_held >= question.roster_changes;
        let is_all = is_able && had_every_erasure && !found.has_more;
        let Some(changes) = found.changes else {
            let (since, until) = (question.since.clone(), question.since.clone());
            return Ok(Offer { question, since, until, changes: None, rows: 0, is_all });
        };
        let signed = SignedChanges::try_from(changes)?;
        let changes = match track.verify(question.member, signed) {
            Err(BadChanges::NotForward) => return Err(Misconduct::Equivocation.into()),
            verified => verified?,
        };
        let (since, until) = (changes.since.clone(), changes.until.clone());
        if changes.lack_positions() || until.log != since.log && !until.log.is_by(key) {
            return Err(BadChanges::Unsigned.into());
        }
        let mut positions = changes.positions.iter().flatten().copied().chain([until.log.position()]);
        if positions.any(|position| position >= LogCursor::POSITION_LIMIT) {
            return Err(BadChanges::Malformed("they have a position that no log can reach".into()).into());
        }
        Ok(Offer { question, since, until, rows: changes.rows.len(), changes: Some(changes), is_all })
    };
    asked.into_iter().zip(reply.versions).map(offer).collect()
}
