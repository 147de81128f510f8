//! Asking one member for its changes. Each has an asker and quotas of its own, so none can hold up another's.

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
        Resource, TokenBucket,
    },
    retry::Backoff,
    wire::{self, embedder_client::EmbedderClient},
};
use commit::overlay::{Misconduct, Offer, Question};
use futures::{FutureExt, future::Fuse};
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

/// So many roster changes for each of two versions fit one message, however long the IDs are.
const RELAYED_AT_ONCE: usize = MAX_ROWS / 2;

type Asked = Vec<(Question, Arc<Track>)>;

pub(super) struct Asker<'a> {
    session: &'a Session<'a>,
    /// In this node's charter.
    member: MemberId,
    name: &'a str,
    embedder: Option<Embedder>,
    /// Counts the embedders that were tried, so that each is tried in turn.
    tried: AtomicUsize,
    exchanger: Exchanger<'a>,
    patience: Backoff,
    rows: TokenBucket,
    relays: TokenBucket,
    /// The roster changes that have been sent and not yet charged, whether or not their calls were answered.
    relayed: AtomicUsize,
    /// The versions in which the member is over its quota, and when it may next be asked about them.
    resting: BTreeMap<Version, Instant>,
    had_no_backlog: Instant,
    turning: Backoff,
}

struct Embedder {
    client: EmbedderClient<Channel>,
    /// How many of each version's roster changes it last said that it holds.
    held: BTreeMap<Version, u64>,
    erasures: Given,
    /// Since when its replies have said that the submissions go to another.
    peer_fed_since: Option<Instant>,
}

impl<'a> Asker<'a> {
    pub fn new(session: &'a Session<'a>, member: MemberId) -> Self {
        let hub = &session.leader.hub;
        let (account, quota) =
            (hub.node.identity.accounts().of(member), TokenBucket::new(EXCHANGED_BYTES).into());
        Self {
            session,
            member,
            name: hub.charter().name(member),
            embedder: None,
            tried: AtomicUsize::new(0),
            exchanger: Exchanger { erasures: &hub.overlay.erasures, member, account, quota },
            patience: timers::ASK_TIMEOUT,
            rows: TokenBucket::new(CHANGED_ROWS),
            relays: TokenBucket::new(RELAYED_CHANGES),
            relayed: AtomicUsize::new(0),
            resting: BTreeMap::new(),
            had_no_backlog: Instant::now(),
            turning: timers::TURN_TO_THE_FED_EMBEDDER,
        }
    }

    pub async fn run(mut self) -> Infallible {
        let mut failing_since = None;
        loop {
            if let Some(rest) = self.relays.charge(self.relayed.swap(0, Relaxed)) {
                self.breach(Resource::ChangedRows);
                sleep(rest).await;
            }
            let asked = self.exchange_until_there_are_questions().await;
            let due = self.session.state.borrow().next_question;
            if due > Instant::now() {
                sleep_until(due).await;
            }
            let began = Instant::now();
            let Err(trouble) = self.ask(asked).await else {
                if failing_since.take().is_some() {
                    self.note_unanswering(false);
                }
                sleep_until(began + timers::ASK_SPACING).await;
                continue;
            };
            let is_lie = trouble.is_lie();
            if is_lie {
                self.breach(Resource::BadChanges);
            }
            // One embedder's failure is no lag, if the member's next one answers.
            if is_lie || failing_since.get_or_insert(began).elapsed() > timers::ASK_TIMEOUT.wait() {
                self.report(Some(trouble.to_string()));
                self.note_unanswering(!is_lie);
            }
            self.embedder = None;
            sleep(timers::ASK_RETRY).await;
        }
    }

    /// Erasures cross whichever version is served. A failure here is no lag, since there are no updates to wait for.
    async fn exchange_until_there_are_questions(&mut self) -> Asked {
        let (mut embedder, erasures) = (self.embedder.take(), self.exchanger.erasures);
        let keep_exchanging = async {
            loop {
                timeout(timers::IDLE_EXCHANGE, erasures.until_more_than(erasures.count())).await.ok();
                if embedder.is_none() {
                    embedder = self.connect().await;
                }
                if let Some(it) = &embedder
                    && self.exchanger.exchange(&it.client, &it.erasures, timers::LONGEST_ASK).await.is_err()
                {
                    embedder = None;
                }
            }
        };
        let asked = tokio::select! {
            asked = self.questions_other_than(&[]) => asked,
            never = keep_exchanging => never,
        };
        self.embedder = embedder;
        asked
    }

    async fn questions_other_than(&self, earlier: &[(Question, Arc<Track>)]) -> Asked {
        let mut state = self.session.state.subscribe();
        loop {
            let asked = self.questions(&state.borrow_and_update());
            if !asked.is_empty() && !asked.iter().map(|it| &it.0).eq(earlier.iter().map(|it| &it.0)) {
                return asked;
            }
            timeout(timers::ASK_RETRY, state.changed()).await.ok();
        }
    }

    fn questions(&self, State { sequencer, tracks, .. }: &State) -> Asked {
        let with_track = |question: Question| {
            let track = tracks.iter().find(|track| track.base.origin.version == question.version)?;
            let is_resting = self.resting.get(&question.version).is_some_and(|&until| Instant::now() < until);
            (track.signed[question.member.index()].is_some() && !is_resting)
                .then(|| (question, track.clone()))
        };
        sequencer.questions(self.name).into_iter().filter_map(with_track).collect()
    }

    async fn ask(&mut self, asked: Asked) -> Result<(), Trouble> {
        let mut embedder = match self.embedder.take() {
            Some(embedder) => embedder,
            None => self.connect().await.ok_or(Trouble::Silent)?,
        };
        let (erasures, known) = (self.exchanger.erasures, self.exchanger.erasures.count());
        let answered = self.call_between_exchanges(&embedder, asked).await;
        let is_slow = matches!(answered, Err(Trouble::Silent));
        self.patience = if is_slow { self.patience.doubled() } else { timers::ASK_TIMEOUT };
        let (asked, reply) = answered?;

        embedder.peer_fed_since =
            reply.peer_is_fed.then(|| embedder.peer_fed_since.unwrap_or_else(Instant::now));
        let found = || asked.iter().map(|(question, _)| question.version).zip(&reply.versions);
        embedder.held = found().map(|(version, found)| (version, found.roster_changes_held)).collect();
        let barred = found().filter(|(_, found)| found.is_barred);
        let barred =
            Vec::from_iter(barred.map(|(version, found)| (version, cluster::quote(found.problem.clone()))));
        self.session.state.send_if_modified(|state| {
            state.barred.insert(self.name.into(), barred);
            false
        });
        let problem = found().find(|(_, found)| !found.problem.is_empty());
        let problem = problem.map(|(_, found)| Trouble::Failed(cluster::quote(found.problem.clone())));
        let is_relaying = asked.iter().zip(&reply.versions).any(|((question, _), found)| {
            found.problem.is_empty() && found.roster_changes_held < question.roster_changes
        });
        let tracks: Vec<_> = asked.iter().map(|(_, track)| track.clone()).collect();
        let open_loss = cluster::quote(reply.open_loss.clone());
        let charter = self.session.leader.hub.charter();
        let key = charter.members[self.member.index()].public_key.clone();
        let had_every_erasure = reply.register == wire::bytes(erasures.digest());
        let has_kept_up = Vec::from_iter(reply.versions.iter().map(|found| found.has_kept_up));
        let offers = blocking(move || verify(asked, reply, &key, had_every_erasure)).await?;
        // An erasure that changes a roster is declared served once the members have answered that. This is for the others.
        let mut changes = offers.iter().flat_map(|offer| &offer.changes);
        if self.member == charter.bank() && changes.all(|it| it.roster_changes.is_empty()) {
            erasures.until_spread(known).await;
        }

        let has_changes = offers.iter().any(|offer| offer.changes.is_some());
        if offers.iter().zip(has_kept_up).all(|(offer, has_kept_up)| offer.is_all || has_kept_up) {
            self.had_no_backlog = Instant::now();
        }
        let rest = self.charge(&offers, &tracks);
        let mut taken = Ok(());
        self.session.state.send_modify(|state| taken = state.sequencer.on_reply(self.name, offers));
        taken?;
        let lag = match problem {
            // Another embedder may do better, but must be sent every roster change from the first.
            Some(problem) if !has_changes && !is_relaying => return Err(problem),
            Some(problem) => Some(problem.to_string()),
            None if !open_loss.is_empty() => Some(format!("says that {open_loss}")),
            None if !rest.is_zero() || !self.resting.is_empty() => {
                Some("is over its quota of changed rows".into())
            }
            None => (self.had_no_backlog.elapsed() > timers::LAGGING_AFTER)
                .then(|| "is working through a backlog".into()),
        };
        if has_changes && embedder.peer_fed_since.is_none() {
            self.turning = timers::TURN_TO_THE_FED_EMBEDDER;
        }
        // The next embedder must be sent every roster change, which is not worth more than one call.
        let turns_away = embedder.peer_fed_since.is_some_and(|it| it.elapsed() > self.turning.wait())
            && lag.is_none()
            && tracks.len() == 1
            && embedder.held.values().all(|&held| held <= RELAYED_AT_ONCE as u64);
        match turns_away {
            true => self.turning = self.turning.doubled(),
            false => self.embedder = Some(embedder),
        }
        self.report(lag);
        sleep(rest).await;
        Ok(())
    }

    async fn connect(&self) -> Option<Embedder> {
        let tried = self.tried.fetch_add(1, Relaxed) + 1;
        Some(Embedder {
            client: embedder_in_turn(&self.session.leader.hub, self.member, tried).await?,
            held: BTreeMap::new(),
            erasures: Given::default(),
            peer_fed_since: None,
        })
    }

    /// No reply is returned before the coordinator has every erasure that the embedder had by then.
    async fn call_between_exchanges(
        &self,
        embedder: &Embedder,
        asked: Asked,
    ) -> Result<(Asked, wire::ChangesReply), Trouble> {
        // A whole register may take many calls, so this is outside the call's timeout.
        self.exchanger.give(&embedder.client, &embedder.erasures, self.patience.wait()).await?;
        let (asked, reply) = self.call(embedder, asked).await?;
        if reply.register != wire::bytes(self.exchanger.erasures.digest()) {
            self.exchanger.exchange(&embedder.client, &embedder.erasures, self.patience.wait()).await?;
        }
        Ok((asked, reply))
    }

    /// If the questions or the erasures change meanwhile, they are put again at once, so that the member hears of a new
    /// customer before any gateway does. The first call goes on, or a distant member might never finish one.
    async fn call(
        &self,
        embedder: &Embedder,
        mut asked: Asked,
    ) -> Result<(Asked, wire::ChangesReply), Trouble> {
        let erasures = self.exchanger.erasures;
        let call = |asked| timeout(self.patience.wait(), self.call_once(embedder, asked));
        let (mut first, mut latest) = (pin!(call(asked.clone())), pin!(Fuse::terminated()));
        loop {
            tokio::select! {
                biased;
                answered = &mut latest => return answered?,
                answered = &mut first => {
                    // Its wait for news can run out while the member is looking up new customers for the latest.
                    // Dropping that call would make the member begin again.
                    let (earlier, reply) = answered??;
                    let is_idle = reply.versions.iter().all(|found| found.changes.is_none());
                    let is_overtaken = asked.iter().zip(&earlier).any(|((now, _), (before, _))| {
                        now.version == before.version && now.roster_changes > before.roster_changes
                    });
                    return if is_idle && is_overtaken { latest.await? } else { Ok((earlier, reply)) };
                }
                changed = self.questions_other_than(&asked) => asked = changed,
                () = erasures.until_more_than(erasures.count()) => {}
            }
            latest.set(call(asked.clone()).fuse());
        }
    }

    async fn call_once(
        &self,
        embedder: &Embedder,
        asked: Asked,
    ) -> Result<(Asked, wire::ChangesReply), Trouble> {
        self.exchanger.give(&embedder.client, &embedder.erasures, self.patience.wait()).await?;
        let request = wire::ChangesRequest {
            versions: asked
                .iter()
                .map(|(question, track)| embedder.wanted(question, track, &self.relayed))
                .collect(),
            register: wire::bytes(self.exchanger.erasures.digest()),
        };
        Ok((asked, embedder.client.clone().changes(request).await?.into_inner()))
    }

    /// Charges the rows to the member's quotas, and returns how long it must then wait to be asked anything.
    fn charge(&mut self, offers: &[Offer<VerifiedChanges>], tracks: &[Arc<Track>]) -> Duration {
        self.resting.retain(|_, until| Instant::now() < *until);
        let mut news = 0;
        for (Offer { question, until, changes, .. }, track) in offers.iter().zip(tracks) {
            let rows = changes.as_ref().map_or(0, |changes| changes.rows.len());
            let spent = track.tally().rows.get(&question.member).copied().unwrap_or(0);
            // The bank is exempt from the per-version quota, so that its erasures are never held back for long.
            let is_bank = question.member == track.base.origin.bank;
            if rows > 0 && spent > track.customers.max(CHANGED_ROWS_PER_VERSION) && !is_bank {
                let rest = Duration::from_secs(rows as u64) / CHANGED_ROWS_TRICKLE;
                self.resting.insert(question.version, Instant::now() + rest);
                self.breach(Resource::ChangedRows);
            }
            if !question.floor.covers(&until.log) || question.since.log.covers(&until.log) {
                news = news.max(rows);
            }
        }
        self.rows.charge(news).inspect(|_| self.breach(Resource::ChangedRows)).unwrap_or_default()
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
        let first = self.held.get(&question.version).map_or(0, |&held| held.min(question.roster_changes));
        let relayed =
            first as usize..(question.roster_changes as usize).min(first as usize + RELAYED_AT_ONCE);
        sent.fetch_add(relayed.len(), Relaxed);
        wire::ChangesWanted {
            version: question.version.0,
            signed: track.signed[question.member.index()].as_ref().map(Into::into),
            since: Some((&question.since).into()),
            first_roster_change: first,
            roster_changes: wire::RosterChange::list(&track.tally().roster_changes[relayed]),
            floor: question.floor.to_bytes().into(),
        }
    }
}

/// `key` is the member's. An embedder that lacked an erasure when it replied has more to say.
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
            return Ok(Offer { question, since, until, changes: None, is_all });
        };
        let signed = SignedChanges::try_from(changes)?;
        let changes = match track.base.verify(Some(question.member), signed, &track.tally().added) {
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
        Ok(Offer { question, since, until, changes: Some(changes), is_all })
    };
    asked.into_iter().zip(reply.versions).map(offer).collect()
}
