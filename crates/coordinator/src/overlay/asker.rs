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

use bundle::changes::{BadChanges, MAX_ROWS, SignedChanges, VerifiedChanges, furthest_position};
use charter::{MemberId, Role, RosterChange, Version};
use cluster::{
    blocking, explain,
    identity::Peer,
    net::{self, Channel},
    quota::{
        CHANGED_ROWS, CHANGED_ROWS_PER_VERSION, CHANGED_ROWS_TRICKLE, RELAYED_CHANGES, Resource, TokenBucket,
    },
    wire::{self, embedder_client::EmbedderClient},
};
use commit::overlay::{Misconduct, Offer, Question};
use futures::{FutureExt, future::Fuse};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::{State, Stint, replica::Track};

/// The first and the longest timeout of a call. It doubles for a slow embedder, and covers its 1 s wait for news.
const PATIENCE: [Duration; 2] = [Duration::from_secs(3), Duration::from_secs(48)];
/// The least time between two calls, however promptly the embedder says that it has nothing.
const SPACING: Duration = Duration::from_millis(25);
const RETRY: Duration = Duration::from_millis(250);
/// A member that has had more to send for this long is lagging.
const BACKLOG: Duration = Duration::from_secs(5);
/// A reply with fewer erasures than this cannot have been cut short for lack of room.
const FEW_ERASURES: usize = 256;
/// So many roster changes for each of two versions fit one message, however long the IDs are.
const RELAYED_AT_ONCE: usize = MAX_ROWS / 2;

type Asked = Vec<(Question, Arc<Track>)>;

pub(super) struct Asker<'a> {
    stint: &'a Stint,
    /// In this node's charter.
    member: MemberId,
    name: &'a str,
    embedder: Option<Embedder>,
    /// Counts the embedders that were tried, so that each is tried in turn.
    tried: usize,
    patience: Duration,
    rows: TokenBucket,
    relays: TokenBucket,
    /// The roster changes that have been sent and not yet charged, whether or not their calls were answered.
    relayed: AtomicUsize,
    /// The versions in which the member is over its quota, and when it may next be asked about them.
    resting: BTreeMap<Version, Instant>,
    had_no_backlog: Instant,
    /// From where to where the member has raised its own floor. Rows in between are news, and count for its quota.
    raised: (u64, u64),
}

struct Embedder {
    client: EmbedderClient<Channel>,
    /// How many of each version's roster changes it last said that it holds.
    held: BTreeMap<Version, u64>,
}

/// Why a member's updates are not coming. Each message is printed after the member's name.
#[derive(Debug, thiserror::Error)]
enum Trouble {
    #[error("has no embedder that answers")]
    Silent,
    #[error("cannot give its changes: {0}")]
    Failed(String),
    #[error(transparent)]
    Bad(#[from] BadChanges),
    #[error(transparent)]
    Misconduct(#[from] Misconduct),
}

impl<'a> Asker<'a> {
    pub fn new(stint: &'a Stint, member: MemberId) -> Self {
        Self {
            stint,
            member,
            name: stint.leader.hub.charter().name(member),
            embedder: None,
            tried: 0,
            patience: PATIENCE[0],
            rows: TokenBucket::new(CHANGED_ROWS),
            relays: TokenBucket::new(RELAYED_CHANGES),
            relayed: AtomicUsize::new(0),
            resting: BTreeMap::new(),
            had_no_backlog: Instant::now(),
            raised: (0, 0),
        }
    }

    pub async fn run(mut self) -> Infallible {
        let mut failing_since = None;
        loop {
            if let Some(rest) = self.relays.charge(self.relayed.swap(0, Relaxed)) {
                self.breach(Resource::ChangedRows);
                sleep(rest).await;
            }
            let (asked, began) = (self.questions_other_than(&[]).await, Instant::now());
            let Err(trouble) = self.ask(asked).await else {
                if failing_since.take().is_some() {
                    self.note_unanswering(false);
                }
                sleep_until(began + SPACING).await;
                continue;
            };
            let is_lie = matches!(trouble, Trouble::Bad(_) | Trouble::Misconduct(_));
            if is_lie {
                self.breach(Resource::BadChanges);
            }
            // One embedder's failure is no lag, if the member's next one answers.
            if is_lie || failing_since.get_or_insert(began).elapsed() > PATIENCE[0] {
                self.report(Some(trouble.to_string()));
                self.note_unanswering(!is_lie);
            }
            self.embedder = None;
            sleep(RETRY).await;
        }
    }

    async fn questions_other_than(&self, earlier: &[(Question, Arc<Track>)]) -> Asked {
        let mut state = self.stint.state.subscribe();
        loop {
            let asked = self.questions(&state.borrow_and_update());
            if !asked.is_empty() && !asked.iter().map(|it| it.0).eq(earlier.iter().map(|it| it.0)) {
                return asked;
            }
            timeout(RETRY, state.changed()).await.ok();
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
        let answered = timeout(self.patience, self.call(&embedder, asked)).await;
        self.patience = if answered.is_ok() { PATIENCE[0] } else { PATIENCE[1].min(2 * self.patience) };
        let (asked, reply) = answered.map_err(|_| Trouble::Silent)??;

        let found = || asked.iter().map(|(question, _)| question.version).zip(&reply.versions);
        embedder.held = found().map(|(version, found)| (version, found.roster_changes_held)).collect();
        let barred = found().filter(|(_, found)| found.is_barred);
        let barred =
            Vec::from_iter(barred.map(|(version, found)| (version, cluster::quote(found.problem.clone()))));
        self.stint.state.send_if_modified(|state| {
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
        let offers = blocking(move || verify(asked, reply)).await?;

        let has_changes = offers.iter().any(|offer| offer.changes.is_some());
        if offers.iter().all(|offer| offer.is_all) {
            self.had_no_backlog = Instant::now();
        }
        let rest = self.charge(&offers, &tracks);
        let mut taken = Ok(());
        self.stint.state.send_modify(|state| taken = state.sequencer.on_reply(self.name, offers));
        taken?;
        let lag = match problem {
            // Another embedder may do better, but must be sent every roster change from the first.
            Some(problem) if !has_changes && !is_relaying => return Err(problem),
            Some(problem) => Some(problem.to_string()),
            None if !open_loss.is_empty() => Some(format!("says that {open_loss}")),
            None if !rest.is_zero() || !self.resting.is_empty() => {
                Some("is over its quota of changed rows".into())
            }
            None => (self.had_no_backlog.elapsed() > BACKLOG).then(|| "is working through a backlog".into()),
        };
        self.report(lag);
        self.embedder = Some(embedder);
        sleep(rest).await;
        Ok(())
    }

    async fn connect(&mut self) -> Option<Embedder> {
        let hub = &self.stint.leader.hub;
        let addresses = hub.directory.addresses(Role::Embedder).await.ok()?.swap_remove(self.member.index());
        self.tried += 1;
        let address = addresses.get(self.tried.checked_rem(addresses.len())?)?;
        let peer = Peer { member: self.member, role: Role::Embedder };
        let client = EmbedderClient::new(net::channel(&hub.node.identity, address, peer).ok()?);
        Some(Embedder {
            client: client.max_decoding_message_size(wire::MAX_MESSAGE_BYTES),
            held: BTreeMap::new(),
        })
    }

    /// If the questions change meanwhile, they are put again at once, so that the member hears of a new customer
    /// before any gateway does. The first call goes on, or a distant member might never finish one.
    async fn call(
        &self,
        embedder: &Embedder,
        mut asked: Asked,
    ) -> Result<(Asked, wire::ChangesReply), Trouble> {
        let (mut first, mut latest) =
            (pin!(embedder.call(asked.clone(), &self.relayed)), pin!(Fuse::terminated()));
        loop {
            tokio::select! {
                biased;
                answered = &mut latest => return answered,
                answered = &mut first => return answered,
                changed = self.questions_other_than(&asked) => asked = changed,
            }
            latest.set(embedder.call(asked.clone(), &self.relayed).fuse());
        }
    }

    /// Charges the rows to the member's quotas, and returns how long it must then wait to be asked anything.
    fn charge(&mut self, offers: &[Offer<VerifiedChanges>], tracks: &[Arc<Track>]) -> Duration {
        self.resting.retain(|_, until| Instant::now() < *until);
        let mut news = 0;
        for (Offer { question, until, changes, whole_at, .. }, track) in offers.iter().zip(tracks) {
            let rows = changes.as_ref().map_or(0, |changes| changes.rows.len());
            let spent = track.tally().rows.get(&question.member).copied().unwrap_or(0);
            // The bank is exempt from the per-version quota, so that its erasures are never held back for long.
            let is_bank = question.member == track.base.origin.bank;
            if rows > 0 && spent > track.customers.max(CHANGED_ROWS_PER_VERSION) && !is_bank {
                let rest = Duration::from_secs(rows as u64) / CHANGED_ROWS_TRICKLE;
                self.resting.insert(question.version, Instant::now() + rest);
                self.breach(Resource::ChangedRows);
            }
            let floor = if question.floor <= self.raised.1 { self.raised.0 } else { question.floor };
            if *whole_at > question.floor {
                self.raised = (floor, self.raised.1.max(*whole_at));
            }
            if until.position > floor || question.since.position == until.position {
                news = news.max(rows);
            }
        }
        self.rows.charge(news).inspect(|_| self.breach(Resource::ChangedRows)).unwrap_or_default()
    }

    fn breach(&self, resource: Resource) {
        self.stint.leader.hub.node.identity.accounts().of(self.member).breach(resource);
    }

    fn note_unanswering(&self, is_unanswering: bool) {
        self.stint.state.send_if_modified(|State { unanswering, .. }| {
            match is_unanswering {
                true => unanswering.insert(self.name.into()),
                false => unanswering.remove(self.name),
            };
            false
        });
    }

    fn report(&self, lag: Option<String>) {
        self.stint.state.send_if_modified(|State { lagging, .. }| {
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

impl Embedder {
    async fn call(&self, asked: Asked, sent: &AtomicUsize) -> Result<(Asked, wire::ChangesReply), Trouble> {
        let wanted = |(question, track): &(Question, Arc<Track>)| {
            let first = self.held.get(&question.version).map_or(0, |&held| held.min(question.roster_changes));
            let tally = track.tally();
            let relayed =
                first as usize..(question.roster_changes as usize).min(first as usize + RELAYED_AT_ONCE);
            sent.fetch_add(relayed.len(), Relaxed);
            wire::ChangesWanted {
                version: question.version.0,
                signed: track.signed[question.member.index()].as_ref().map(Into::into),
                since: Some(question.since.into()),
                first_roster_change: first,
                roster_changes: wire::RosterChange::list(&tally.roster_changes[relayed.clone()]),
                positions_before: relayed
                    .flat_map(|at| tally.positions_before.of(at, question.member).to_bytes())
                    .collect(),
                floor: question.floor,
                is_bank_behind: question.is_bank_behind,
            }
        };
        let request = wire::ChangesRequest { versions: asked.iter().map(wanted).collect() };
        let reply = self.client.clone().changes(request).await;
        Ok((asked, reply.map_err(|status| Trouble::Failed(cluster::quote(explain(&status))))?.into_inner()))
    }
}

fn verify(asked: Asked, reply: wire::ChangesReply) -> Result<Vec<Offer<VerifiedChanges>>, Trouble> {
    if reply.versions.len() != asked.len() {
        return Err(BadChanges::Malformed("there must be an answer for each version".into()).into());
    }
    let offer = |((question, track), found): ((Question, Arc<Track>), wire::ChangesFound)| {
        let is_able = found.problem.is_empty() && found.roster_changes_held >= question.roster_changes;
        let Some(changes) = found.changes else {
            let Question { since, .. } = question;
            return Ok(Offer { question, since, until: since, changes: None, is_all: is_able, whole_at: 0 });
        };
        let signed = SignedChanges::try_from(changes)?;
        let changes = match track.base.verify(Some(question.member), signed, &track.tally().added) {
            Err(BadChanges::NotForward) => return Err(Misconduct::Equivocation.into()),
            verified => verified?,
        };
        let furthest = furthest_position();
        if changes.until.position > furthest {
            return Err(BadChanges::Malformed("they end at a position that no log can reach".into()).into());
        }
        let erasures =
            changes.roster_changes.iter().filter(|it| matches!(it, RosterChange::Erased(_))).count();
        let is_all = is_able && changes.until.position >= reply.head && erasures < FEW_ERASURES;
        let (since, until, whole_at) = (changes.since, changes.until, found.whole_at.min(furthest));
        Ok(Offer { question, since, until, changes: Some(changes), is_all, whole_at })
    };
    asked.into_iter().zip(reply.versions).map(offer).collect()
}
