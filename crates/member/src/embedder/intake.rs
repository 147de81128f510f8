//! Where a member hands in its updates: HTTP, on a listener that only the member's own tokens open.
//! `docs/updates.md` describes the calls.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use axum::{
    Json,
    body::Body,
    http::{Request, StatusCode, header},
    response::{IntoResponse, Response},
};
use bundle::entries::{ReadError, Shelf};
use bytes::Bytes;
use charter::{CustomerId, CustomerKey, Digest, SignedVersion, Version};
use cluster::{
    blocking,
    config::{IntakeConfig, Permission, Tokens},
    net::{self, Caller, Owner, PublicListener, Site, Tls},
};
use commit::{Floor, overlay::Head};
use data::Description;
use futures::StreamExt;
use serde::Deserialize;
use serde_json::{Value, json};
use tokio::{
    runtime::Handle,
    sync::{Semaphore, SemaphorePermit, mpsc, oneshot},
    time::{sleep, timeout},
};
use updates::{Appended, ENTRY_ROWS, Entry, Loss, Sent, Submission};

use super::{
    Home,
    headroom::{Headroom, NoRoom},
    lack::LACKS_THE_VERSION,
};
use crate::signed;

const MAX_CONNECTIONS: usize = 4096;
const MAX_BODY_BYTES: usize = 256 << 20;
/// The most bytes of bodies in memory at once. Each body counts as at least [`LEAST_BODY_BYTES`].
const BUFFER_BYTES: usize = 2 * MAX_BODY_BYTES;
const LEAST_BODY_BYTES: usize = 2 << 20;
/// How many bodies are parsed at once.
const PARSERS: usize = 2;
/// How long a body may stay silent.
const BODY_SILENCE: Duration = Duration::from_secs(10);
/// How long one call waits for the gateways, and how often it looks.
const SERVED_PATIENCE: Duration = Duration::from_secs(2);
const SERVED_POLL: Duration = Duration::from_millis(20);
/// How long a repair waits for the bank to speak again. It is less than a client waits for a reply.
const WORD_PATIENCE: Duration = Duration::from_secs(3);
/// How long an erasure waits for the next ping, which says what was served before it.
const PING_PATIENCE: Duration = Duration::from_secs(1);

/// The header that makes a submission part of a repair. It replaces nothing that the log has after this position.
const REPAIR_AFTER: &str = "repair-after";
/// The header that says at which position the rows of a repair were first acknowledged.
const FIRST_AT: &str = "first-at";
/// The header by which a caller vouches that it first sent this ID after the log had reached this position.
const MADE_AFTER: &str = "made-after";
const EXPORT_AFRESH: &str =
    "if the store has lost the served version, export the table afresh, repair with no files, and train";

type Waiting = (Submission, oneshot::Sender<Result<Appended, String>>);

struct Intake {
    home: Arc<Home>,
    data: PathBuf,
    tokens: PathBuf,
    owner: Arc<Owner>,
    buffers: Semaphore,
    parsers: Arc<Semaphore>,
    /// The queue needs no bound of its own, since each waiting call holds some of `buffers`.
    queue: mpsc::UnboundedSender<Waiting>,
    /// Counts the submissions that came with no ID.
    unnamed: AtomicU64,
    headroom: Headroom,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Rows,
    Erasures,
    /// In a repair, the customers who were erased and then added again.
    Returns,
    Repair,
}

struct Refusal(StatusCode, String);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Erasures {
    customer_ids: Vec<CustomerId>,
}

#[derive(Deserialize)]
struct Repair {
    #[serde(flatten)]
    lost: Loss,
    #[serde(default)]
    in_table: bool,
}

pub async fn serve(home: Arc<Home>, config: IntakeConfig) -> Result<()> {
    let IntakeConfig { listen, data, tokens, .. } = config;
    let node = home.node.clone();
    let listener = PublicListener {
        socket: net::listen(listen)?,
        tls: node.https.clone().map(|key| Tls::new(key, Handle::current())).transpose()?,
        max_connections: MAX_CONNECTIONS,
        runtimes: vec![Handle::current()],
        runtime_for_floods: None,
    };
    let (queue, waiting) = mpsc::unbounded_channel();
    tokio::spawn(cluster::vital(commit(home.clone(), waiting)));
    let owner = Owner::new(node.identity.accounts().of_token("updates"));
    let (buffers, parsers) = (Semaphore::new(BUFFER_BYTES), Semaphore::new(PARSERS).into());
    let (unnamed, headroom) = Default::default();
    let intake = Intake { home, data, tokens, owner, buffers, parsers, queue, unnamed, headroom };
    listener.serve(intake, node.stopping.clone()).await;
    Ok(())
}

/// Whatever arrives during one write to the store shares the next.
async fn commit(home: Arc<Home>, mut waiting: mpsc::UnboundedReceiver<Waiting>) {
    let mut group = Vec::new();
    while waiting.recv_many(&mut group, usize::MAX).await > 0 {
        group.retain(|(_, reply)| !reply.is_closed());
        let (submissions, replies): (Vec<_>, Vec<_>) = group.drain(..).unzip();
        let served = home.gateways().highest_position;
        let appended = home.log.append(&submissions, served).await.map_err(|error| format!("{error:#}"));
        // The bank may already have been told how far this embedder came.
        let appended =
            if home.closed.is_cancelled() { Err("this embedder is stopping".into()) } else { appended };
        for (at, reply) in replies.into_iter().enumerate() {
            reply.send(appended.as_ref().map(|all| all[at]).map_err(Clone::clone)).ok();
        }
    }
}

impl Site for Intake {
    async fn respond(&self, request: Request<Body>, caller: &Arc<Caller>) -> Response {
        match self.route(request, caller).await {
            Ok(reply) => Json(reply).into_response(),
            Err(Refusal(status, error)) => {
                self.home.metrics.refused.inc();
                (status, Json(json!({ "error": error }))).into_response()
            }
        }
    }
}

impl Intake {
    async fn route(&self, request: Request<Body>, caller: &Arc<Caller>) -> Result<Value, Refusal> {
        self.authorize(request.headers().get(header::AUTHORIZATION).cloned()).await?;
        caller.vouch_for(&self.owner);
        let position =
            request.uri().path().strip_prefix("/v1/served/").and_then(|number| number.parse().ok());
        match (request.method().as_str(), request.uri().path(), position) {
            ("POST", "/v1/updates", _) => self.submit(request, caller, Kind::Rows).await,
            ("POST", "/v1/erasures", _) => self.submit(request, caller, Kind::Erasures).await,
            ("POST", "/v1/returns", _) => self.submit(request, caller, Kind::Returns).await,
            ("POST", "/v1/repairs", _) => self.submit(request, caller, Kind::Repair).await,
            ("GET", "/v1/position", _) => self.position().await,
            ("GET", "/v1/lost", _) => self.lost().await,
            ("POST", "/v1/lost", _) => self.begin_repair().await,
            ("GET", "/v1/new-customers", _) => self.new_customers().await,
            ("GET", _, Some(position)) => self.served_as(position, id_of(&request)).await,
            _ => Err(Refusal(StatusCode::NOT_FOUND, "there is no such call; see docs/updates.md".into())),
        }
    }

    /// The file is read for each request, so tokens rotate without a restart.
    async fn authorize(&self, shown: Option<header::HeaderValue>) -> Result<(), Refusal> {
        let refusal = || {
            Refusal(
                StatusCode::UNAUTHORIZED,
                "send one of this member's own tokens with the permission `update`".into(),
            )
        };
        // Digests are compared, so that the time taken says nothing about a token.
        let shown = Digest::of(
            shown.as_ref().and_then(|it| it.as_bytes().strip_prefix(b"Bearer ")).ok_or_else(refusal)?,
        );
        let file = self.tokens.clone();
        let tokens = blocking(move || Tokens::read(&file)).await.map_err(|error| {
            tracing::warn!("{error:#}");
            unavailable("the embedder cannot read its tokens")
        })?;
        let found = tokens.iter().find(|known| Digest::of(known.token.as_bytes()) == shown);
        found.filter(|it| it.permissions.contains(&Permission::Update)).map(drop).ok_or_else(refusal)
    }

    async fn submit(&self, request: Request<Body>, caller: &Caller, kind: Kind) -> Result<Value, Refusal> {
        let id = id_of(&request).unwrap_or_else(|| {
            Digest::of_json(&(
                &self.home.node.name,
                cluster::clock::unix_us(),
                self.unnamed.fetch_add(1, Relaxed),
            ))
        });
        let (after, made_after) = (position_in(&request, REPAIR_AFTER)?, position_in(&request, MADE_AFTER)?);
        let first_at = position_in(&request, FIRST_AT)?;
        // Nothing else is promised to be applied once, or could undo what followed it.
        let may_be_retry = id_of(&request).is_some() && after.is_none() && kind != Kind::Repair;
        let (body, _room) = self.read(request, caller).await?;
        if matches!(kind, Kind::Erasures | Kind::Returns) && !self.home.is_bank {
            return Err(Refusal(StatusCode::FORBIDDEN, "only the bank can erase a customer".into()));
        }
        if kind == Kind::Returns {
            after.ok_or_else(|| malformed("returns are handed in only as part of a repair"))?;
            self.require_rows(body.clone()).await?;
        }
        if self.home.gateways().is_isolated() {
            return Err(unavailable("this embedder has not heard from the bank for an hour"));
        }
        // No version can be made until the bank has repaired a loss, so a repair cannot wait for one.
        let (version, is_repair) = (self.home.served_version(), self.is_repair(after).await);
        if version.is_none() && (kind == Kind::Rows || !is_repair) {
            return Err(self.no_version(is_repair).await);
        }
        if after.is_none() && kind != Kind::Repair {
            self.check_store().await?;
        }
        // In a repair only rows need the version, which a store that is an old copy may lack.
        let advice = if is_repair { format!("; {EXPORT_AFRESH}") } else { String::new() };
        let sealed = match version.as_ref().filter(|_| kind == Kind::Rows) {
            Some(version) => {
                let sealed = self.home.versions.get(version).await;
                Some((
                    sealed.map_err(|error| unavailable(format!("{error:#}{advice}")))?,
                    self.description().await,
                ))
            }
            None => None,
        };
        match (after.zip(sealed.as_ref()), first_at) {
            (Some((after, (sealed, _))), None) => self.require_no_table_within(after, sealed.start).await?,
            (Some((after, _)), Some(first_at)) if (1..=after).contains(&first_at) => {}
            (_, Some(_)) => {
                return Err(malformed(
                    "only lost rows have an old position, and it cannot be beyond the loss",
                ));
            }
            (None, None) => {}
        }
        let home = self.home.clone();
        let erasures = (kind == Kind::Erasures).then(|| body.clone());
        let rows = (kind == Kind::Rows).then(|| body.clone());
        let parser = self.parsers.clone().acquire_owned().await;
        let submission = blocking(move || {
            let (_parser, digest) = (parser, Digest::of(&body));
            if matches!(kind, Kind::Erasures | Kind::Returns) {
                // Two clients may write the same list as different JSON.
                let keys = Vec::from_iter(parse_erasures(&body)?.iter().map(CustomerId::key));
                let digest = Digest::of(&Vec::from_iter(keys.iter().flat_map(|key| key.0)));
                let of =
                    if kind == Kind::Erasures { Submission::of_erasures } else { Submission::of_returns };
                return Ok(of(id, digest, &keys));
            }
            let Some((sealed, description)) = sealed else {
                let repair = (!body.is_empty()).then(|| serde_json::from_slice(&body));
                return Ok(match repair.transpose().map_err(malformed)? {
                    Some(Repair { lost, in_table: true }) => Submission::of_repair_by_table(id, lost),
                    repair => Submission::of_repair(id, repair.map(|it| it.lost)),
                });
            };
            let source = description?.open_rows(Path::new("the update"), body);
            // No column is left out, since a version that was made under another charter may read it.
            let pieces = source.and_then(|it| it.whole_rows(home.is_bank, &sealed.binner, ENTRY_ROWS));
            Ok(Submission::of_rows(id, digest, &pieces.map_err(malformed)?))
        });
        let submission = match (submission.await, rows) {
            (Err(refusal), Some(rows)) => match self.repeated(id, rows).await? {
                Some(reply) => return Ok(reply),
                None if self.is_replaced(version.as_ref()).await => {
                    return Err(unavailable("the served version has just changed; send this again"));
                }
                None => return Err(refusal),
            },
            (submission, _) => submission?,
        };
        let submission = match after {
            _ if kind == Kind::Erasures => {
                let (version, positions) = self.positions_served().await?;
                submission.under(version).after_positions(&positions)
            }
            // These rows were first sent long ago, but not before the entries that precede the loss.
            Some(after) => {
                let customers = self.home.log.customers().await;
                submission.under(customers.version_before_loss(first_at.unwrap_or(after)))
            }
            None => submission.under(version.as_ref().map(|it| it.version).unwrap_or_default()),
        };
        let submission = match after {
            Some(position) => {
                first_at.into_iter().fold(submission.older_than_all_after(position), Submission::first_at)
            }
            None => submission,
        };
        let submission =
            if may_be_retry { submission.made_after(made_after.unwrap_or(0)) } else { submission };
        let (rows, position) = (submission.rows(), self.append(version.as_ref(), id, submission).await?);
        self.home.metrics.rows_accepted.inc_by(rows as u64);
        let mut reply = json!({ "rows": rows, "position": position });
        // An erasure stands even so, since an older version or a later file may have the customer.
        if let Some((body, version)) = erasures.zip(version)
            && let Ok((_, roster)) = self.home.versions.with_roster(&version).await
        {
            let customers = self.home.log.customers().await;
            let is_unknown = move |key| roster.row_of_key(&key).is_none() && customers.row(&key).is_none();
            let unknown = move || {
                parse_erasures(&body)
                    .map(|ids| Vec::from_iter(ids.into_iter().filter(|it| is_unknown(it.key()))))
            };
            reply["unknown"] = json!(blocking(unknown).await?);
        }
        Ok(reply)
    }

    /// `train` can return before a ping has named its version here. So if a later one is signed, this waits for that.
    async fn is_replaced(&self, version: Option<&SignedVersion>) -> bool {
        let highest = signed::highest(self.home.log.store()).await.ok();
        let replaced = async {
            while self.home.served_version().as_ref() == version {
                sleep(SERVED_POLL).await;
            }
        };
        highest > version.map(|it| it.version) && timeout(SERVED_PATIENCE, replaced).await.is_ok()
    }

    /// An embedder's machine need not have the table, only its TOML file if it has one.
    async fn description(&self) -> Result<Description, Refusal> {
        let file = self.data.join(format!("{}.toml", self.home.node.identity.name()));
        match blocking(move || file.exists().then(|| Description::at(&file))).await {
            Some(Err(error)) => Err(unavailable(error.to_string())),
            Some(Ok(found)) if self.is_out_of_date(&found).await? => Err(unavailable(
                "a run has since read the table in another way than the TOML file in this embedder's `intake.data` says; \
                 copy the table's file there, or delete this one if the table has none. If this one is right, run `tribunal refresh`",
            )),
            Some(Ok(found)) => Ok(found),
            None if self.needs_description().await? => Err(unavailable(
                "the table was last read by a TOML file, and this embedder's `intake.data` has none; mount that folder, \
                     or copy the file there. If the table has none any more, run `tribunal refresh`",
            )),
            None => Ok(Description::default()),
        }
    }

    /// Rows that come without their old position outrank every table from before the end of the loss.
    async fn require_no_table_within(&self, after: u64, served: u64) -> Result<(), Refusal> {
        let kept = self.home.kept_versions().await.map_err(unavailable)?;
        let losses = self.home.log.customers().await.losses.clone();
        let tables = kept.into_iter().map(|(_, start)| start).chain([served]);
        let tables = BTreeSet::from_iter(tables.filter(|&it| it < after && losses.would_straddle(it)));
        if tables.is_empty() {
            return Ok(());
        }
        let tables = Vec::from_iter(tables.iter().map(u64::to_string)).join(" or ");
        let advice = format!(
            "a kept version's table contains the updates up to position {tables}, so it may be newer than these rows \
             or older. Give the position at which each file was first acknowledged, with one `--first-at` for each, or \
             the header `First-At`. If you no longer know it, give the position of the first table that was exported \
             after the file was sent, or {after} if none of these was"
        );
        Err(Refusal(StatusCode::CONFLICT, advice))
    }

    /// A customer gets their new place from their row, so that must have been handed in first.
    async fn require_rows(&self, returned: Bytes) -> Result<(), Refusal> {
        self.home.log.catch_up().await.map_err(unavailable)?;
        let customers = self.home.log.customers().await;
        let is_unknown = move |key| customers.row(&key).is_none() && !customers.erasures.contains_key(&key);
        let find =
            move || parse_erasures(&returned).map(|ids| ids.into_iter().find(|it| is_unknown(it.key())));
        blocking(find).await?.map_or(Ok(()), |customer| {
            let advice =
                format!("the log has no row for customer {customer}; hand in the file that added them again");
            Err(Refusal(StatusCode::CONFLICT, advice))
        })
    }

    async fn is_out_of_date(&self, description: &Description) -> Result<bool, Refusal> {
        crate::described::is_replaced(self.home.log.store(), description.shape()).await.map_err(unavailable)
    }

    async fn needs_description(&self) -> Result<bool, Refusal> {
        let marked = crate::described::last_run(self.home.log.store()).await.map_err(unavailable)?;
        let (Some(marked), Some(served)) = (marked, self.home.served_version()) else {
            return Ok(marked.is_some());
        };
        Ok(self.home.versions.get(&served).await.map_err(unavailable)?.contents.run <= marked)
    }

    async fn check_store(&self) -> Result<(), Refusal> {
        let lacks = self.home.store_lacks_version().await.map_err(unavailable)?;
        if lacks { Err(unavailable(LACKS_THE_VERSION)) } else { Ok(()) }
    }

    /// How far the bank has come in each member's log, and under which version. An erasure ends rows only up to there.
    /// The pings may be old, or may not reach this embedder, so the newest entry in the bank's store counts too.
    async fn positions_served(&self) -> Result<(Version, BTreeMap<String, u64>), Refusal> {
        let mut furthest = self.home.gateways().furthest.subscribe();
        let is_pinged = timeout(PING_PATIENCE, furthest.changed()).await.is_ok();
        let (shelf, keys) = (Shelf(self.home.log.store().clone()), std::slice::from_ref(&self.home.key));
        let stored = match shelf.later_than(Head::default(), keys).await {
            Err(ReadError::Store(error)) if !is_pinged => return Err(unavailable(error)),
            found => found.unwrap_or_default().summary,
        };
        let Floor { version, mut positions, .. } = furthest.borrow().clone();
        let collected_under = stored.cursors.keys().last().copied().unwrap_or_default();
        // An entry names no version once two have had no changes, and a position ends no row without its version.
        let is_unheard = |(member, &floor): (&String, &u64)| {
            member != self.home.node.identity.name() && floor > positions.get(member).copied().unwrap_or(0)
        };
        if !is_pinged && collected_under < version && stored.floors.iter().any(is_unheard) {
            return Err(unavailable(
                "no gateway has told this embedder of the members' latest updates, which the erasure must end",
            ));
        }
        // The positions under an earlier version may be those of a member's former log.
        if collected_under > version {
            positions = self.home.node.charter.member_names().into_iter().map(|name| (name, 0)).collect();
        }
        if collected_under >= version {
            positions.iter_mut().for_each(|(member, at)| *at = stored.floor(member).max(*at));
        }
        Ok((version.max(collected_under), positions))
    }

    /// Returns where the submission ends, once it is durable.
    async fn append(
        &self,
        version: Option<&SignedVersion>,
        id: Digest,
        submission: Submission,
    ) -> Result<u64, Refusal> {
        loop {
            let (latest, (reply, appended)) =
                (self.room(version, id, &submission).await?, oneshot::channel());
            let submission = latest.into_iter().fold(submission.clone(), Submission::no_later_than);
            self.queue.send((submission, reply)).ok();
            return match appended.await.map_err(unavailable)?.map_err(unavailable)? {
                Appended::At(position) => Ok(position),
                Appended::Overtaken => continue,
                Appended::IdTaken => Err(Refusal(
                    StatusCode::UNPROCESSABLE_ENTITY,
                    "another submission has had this ID; give each its own".into(),
                )),
                Appended::MayBeLost { through } => Err(self.may_be_lost(through)),
            };
        }
    }

    /// While the loss is open a journal may yet bring the ID back, so the caller should try again.
    fn may_be_lost(&self, through: u64) -> Refusal {
        let (status, if_sent) = match self.home.log.open_loss() {
            Some(_) => (
                StatusCode::SERVICE_UNAVAILABLE,
                "start any embedder that is down, or else give it to `tribunal repair lost-updates`",
            ),
            None => (StatusCode::CONFLICT, "do not send it again, and hand in the customers' present rows"),
        };
        let advice = format!(
            "the member's store has lost the IDs of submissions up to position {through}. This may be one of them, \
             and could undo what followed it, so it was not taken. If it was first sent after the store was put back, \
             add `--made-after {through}`, or the header `Made-After: {through}`. If it was sent before, {if_sent}"
        );
        Refusal(status, advice)
    }

    async fn no_version(&self, is_repair: bool) -> Refusal {
        match signed::highest(self.home.log.store()).await.map(|it| it.0) {
            Err(error) => unavailable(error),
            Ok(0) => Refusal(
                StatusCode::CONFLICT,
                "no version is served yet; put the rows in the table, and train".into(),
            ),
            _ if is_repair => unavailable(format!("no gateway has named a version; {EXPORT_AFRESH}")),
            _ => unavailable("no gateway has told this embedder which version is served"),
        }
    }

    /// A position that the log has reached by now. Until a gateway has been heard, a loss may have gone unnoticed.
    async fn position(&self) -> Result<Value, Refusal> {
        if self.home.served_version().is_none() && !self.is_repair(None).await {
            return Err(self.no_version(false).await);
        }
        Ok(json!({ "position": self.home.log.head().max(self.home.gateways().highest_position) }))
    }

    /// The last position that the submission may follow. Only the bank's have one, since they change the roster.
    async fn room(
        &self,
        version: Option<&SignedVersion>,
        id: Digest,
        submission: &Submission,
    ) -> Result<Option<u64>, Refusal> {
        let Some(version) = version.filter(|_| self.home.is_bank && submission.rows() > 0) else {
            return Ok(None);
        };
        match self.headroom.lasts_through(&self.home, version, submission).await {
            Ok(position) => Ok(Some(position)),
            Err(error) if error.is::<NoRoom>() => {
                match self.home.log.position_of(id).await.map_err(unavailable)? {
                    // A repeat takes no room.
                    Some(_) => Ok(None),
                    None => Err(Refusal(StatusCode::CONFLICT, error.to_string())),
                }
            }
            Err(error) if submission.entries().any(Entry::has_rows) => Err(unavailable(error)),
            // An erasure needs no version, which a store that is an old copy may lack.
            Err(_) => Ok(None),
        }
    }

    async fn read(
        &self,
        request: Request<Body>,
        caller: &Caller,
    ) -> Result<(Bytes, SemaphorePermit<'_>), Refusal> {
        let too_large = || {
            let advice =
                format!("a submission may have at most {} MB; split it, or refresh", MAX_BODY_BYTES >> 20);
            Refusal(StatusCode::PAYLOAD_TOO_LARGE, advice)
        };
        let announced =
            request.headers().get(header::CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        let most = Some(announced.unwrap_or(MAX_BODY_BYTES))
            .filter(|&it| it <= MAX_BODY_BYTES)
            .ok_or_else(too_large)?;
        let room = self.buffers.acquire_many(most.max(LEAST_BODY_BYTES) as u32).await.map_err(unavailable)?;
        let (mut chunks, mut body) =
            (request.into_body().into_data_stream(), Vec::with_capacity(announced.unwrap_or(0)));
        while let Some(chunk) =
            timeout(BODY_SILENCE, chunks.next()).await.map_err(|_| unavailable("the body stalled"))?
        {
            let chunk = chunk.map_err(malformed)?;
            caller.note_read(chunk.len());
            if body.len() + chunk.len() > most {
                return Err(too_large());
            }
            body.extend_from_slice(&chunk);
        }
        Ok((body.into(), room))
    }

    /// The reply for rows that were applied once, although the version that is served now would refuse them.
    async fn repeated(&self, id: Digest, body: Bytes) -> Result<Option<Value>, Refusal> {
        let (digest, body) = blocking(move || (Digest::of(&body), body)).await;
        let Some(position) = self.home.log.repeat(id, digest).await.map_err(unavailable)? else {
            return Ok(None);
        };
        let description = self.description().await.ok();
        let count = move || {
            let source = description?.open_rows(Path::new("the update"), body).ok()?;
            Some(source.customers().ok()?.len())
        };
        Ok(Some(json!({ "rows": blocking(count).await.unwrap_or(0), "position": position })))
    }

    /// Whether a submission that comes now, with this `Repair-After`, may be part of a repair.
    async fn is_repair(&self, after: Option<u64>) -> bool {
        let log = &self.home.log;
        // With no loss open nothing waits for a repair, so none need risk taking the position of a lost entry.
        let may_append = self.home.gateways().has_word() || log.has_heard();
        log.open_loss().is_some() || (after.is_some() && may_append && log.recovered().await.is_some())
    }

    /// A repair may be needed before any gateway has named a version, and must know what the journal has. But only the
    /// bank can say whether more is lost than the log shows.
    async fn begin_repair(&self) -> Result<Value, Refusal> {
        // A busy bank may have been silent for a moment.
        let is_current = async {
            while self.home.log.is_word_old() {
                sleep(SERVED_POLL).await;
            }
        };
        let has_word = timeout(WORD_PATIENCE, is_current).await.is_ok() && self.home.gateways().has_word();
        if has_word {
            self.home.log.hear(self.home.gateways().highest_position);
        }
        let mut reply = self.lost().await?;
        if !has_word && reply["lost"].is_null() {
            return Err(unavailable(
                "this embedder cannot tell yet what is lost, since nobody has told it how far the log had come; start \
                 a gateway or a coordinator",
            ));
        }
        reply["may_be_more"] = json!(!has_word);
        Ok(reply)
    }

    async fn lost(&self) -> Result<Value, Refusal> {
        let log = &self.home.log;
        log.reread().await.map_err(unavailable)?;
        // An append also marks what was put back, which takes a position, and so must wait for a gateway's word.
        let is_told = self.home.served_version().is_some();
        let seen = self.home.gateways().highest_position;
        if is_told && !self.home.store_lacks_version().await.map_err(unavailable)? {
            log.append(&[], seen).await.map_err(unavailable)?;
        } else if seen > log.head() {
            log.skip_to(seen).await.map_err(unavailable)?;
        }
        let recovered = log.recovered().await;
        Ok(json!({ "lost": log.open_loss(), "recovered": recovered, "has_erasures": self.home.is_bank }))
    }

    /// After a restore a position may hold another submission, so the caller's ID says which one it means.
    async fn served_as(&self, position: u64, id: Option<Digest>) -> Result<Value, Refusal> {
        let Some(id) = id else { return Ok(json!({ "revision": self.served(position).await })) };
        let find = async || {
            let advice = "the member's log does not have that submission, as after a restore of its store; \
                          send it again under the same ID";
            let found = self.home.log.position_of(id).await.map_err(unavailable)?;
            if found.is_none() {
                self.check_store().await?;
            }
            found.ok_or_else(|| Refusal(StatusCode::GONE, advice.into()))
        };
        let position = find().await?.max(position);
        let revision = self.served(position).await;
        let has_moved = revision.is_some() && find().await? > position;
        Ok(json!({ "revision": revision.filter(|_| !has_moved) }))
    }

    async fn served(&self, position: u64) -> Option<u64> {
        let served = async {
            loop {
                let revision = self.home.gateways().revision_serving(position);
                let is_safe = !self.home.is_bank || self.home.gateways().outlasts_the_bank(position);
                match revision.filter(|_| is_safe) {
                    Some(revision) => return revision,
                    None => sleep(SERVED_POLL).await,
                }
            }
        };
        timeout(SERVED_PATIENCE, served).await.ok()
    }

    /// The customers whom the bank has added to the served version, and of whom the log has no row that counts.
    async fn new_customers(&self) -> Result<Value, Refusal> {
        self.home.log.catch_up().await.map_err(unavailable)?;
        let (told, customers) = (self.home.told.clone().lock_owned().await, self.home.log.customers().await);
        let is_bank = self.home.is_bank;
        blocking(move || {
            let active = told.active().filter(|it| it.roster_changes.len() as u64 >= it.since.roster_changes);
            let changes = &active
                .ok_or_else(|| unavailable("the coordinator is not asking this embedder"))?
                .roster_changes;
            let counts = |key, row| is_bank || customers.sent(row, changes.erased_after(&key)) == Sent::After;
            let has_row = |key: &CustomerKey| customers.row(key).is_some_and(|row| counts(*key, row));
            let new = changes.additions(0..changes.len()).filter(|it| !has_row(&it.key));
            Ok(json!({ "customer_ids": new.map(|it| it.customer).collect::<Vec<_>>() }))
        })
        .await
    }
}

fn id_of(request: &Request<Body>) -> Option<Digest> {
    request.headers().get("idempotency-key").map(|key| Digest::of(key.as_bytes()))
}

fn position_in(request: &Request<Body>, header: &str) -> Result<Option<u64>, Refusal> {
    let position = request.headers().get(header).map(|it| it.to_str().ok()?.parse().ok());
    position
        .map(|it| it.ok_or_else(|| malformed(format!("the header {header} must be a position"))))
        .transpose()
}

fn parse_erasures(body: &[u8]) -> Result<Vec<CustomerId>, Refusal> {
    let Erasures { customer_ids } = serde_json::from_slice(body).map_err(malformed)?;
    if customer_ids.is_empty() { Err(malformed("name at least one customer")) } else { Ok(customer_ids) }
}

fn malformed(error: impl ToString) -> Refusal {
    Refusal(StatusCode::BAD_REQUEST, error.to_string())
}

fn unavailable(error: impl std::fmt::Display) -> Refusal {
    Refusal(StatusCode::SERVICE_UNAVAILABLE, format!("{error:#}"))
}
