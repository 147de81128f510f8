//! The gateway's side of the decision log: which answers are recorded, and what happens if one cannot be.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    sync::Arc,
    time::{Duration, Instant},
};

use cluster::{
    Node,
    config::Limits,
    ledger::{Ledger, LedgerError},
    store::Store,
};
use control::ledger::{
    keys::LOG_CALL,
    streams::{self, Call, Note},
};
use decisions::{Counts, Lines, Origin, Progress, Records, Settings, Stream};
use prometheus_client::metrics::histogram::Histogram;
use tokio::{sync::Mutex, task::JoinHandle, time::timeout};

use crate::{
    answer::Refusal,
    application::Applications,
    limits,
    metrics::LATENCY_BUCKETS_S,
    registrar::{Registrar, Round},
    scorer::Judged,
    view::View,
};

pub struct Log {
    log: Arc<decisions::DecisionLog>,
    gateway: String,
    members: Vec<String>,
    registrar: Mutex<Registrar>,
    wait_seconds: Histogram,
}

impl Log {
    /// Also returns the task that moves the log to the store, which [`Self::close`] waits for.
    pub async fn open(node: &Node, limits: &Limits, store: Store) -> anyhow::Result<(Self, JoinHandle<()>)> {
        let Counts { stored, waiting, on_one_site, damaged, syncs } = Counts::default();
        let settings = Settings {
            folder: node.log_dir.join("decisions"),
            outbox: node.log_dir.join("outbox"),
            origin: Origin { gateway: node.name.clone(), members: node.charter.member_names() },
            identity: Some(node.identity.clone()),
            site: node.site.clone(),
            file_every: Duration::from_millis(limits.log_every_ms),
            timeout: Duration::from_millis(limits.log_timeout_ms),
            clock: || std::time::SystemTime::now().into(),
            counts: Counts {
                stored: node.register("decisions_stored", "Answers logged in the bank's store", stored),
                waiting: node.register("decisions_waiting", "Answers that wait in the outbox", waiting),
                on_one_site: node.register(
                    "decisions_on_one_site",
                    "Answers that waited for the store, since their disks were on one site",
                    on_one_site,
                ),
                damaged: node.register("decision_files_damaged", "Log files damaged on this disk", damaged),
                syncs: node.register("decision_syncs", "Syncs that have released answers", syncs),
            },
        };
        let log = Arc::new(decisions::DecisionLog::open(settings, store.clone()).await?);
        let (checked, shipped) = (log.clone(), log.clone());
        node.ready_only_while(move || checked.is_writable());
        let shipping = tokio::spawn(cluster::vital(async move { shipped.ship().await }));
        let (gateway, members) = (node.name.clone(), node.charter.member_names());
        let help = "How long a group of answers waits until two disks have it";
        let wait_seconds = node.register("decision_wait_seconds", help, Histogram::new(LATENCY_BUCKETS_S));
        Ok((
            Self { log, gateway, members, registrar: Registrar::new(node, store).into(), wait_seconds },
            shipping,
        ))
    }

    /// How many decisions this disk holds for the store.
    pub fn waiting(&self) -> i64 {
        self.log.counts().waiting.get()
    }

    pub fn is_writable(&self) -> bool {
        self.log.is_writable()
    }

    pub fn has_room_for(&self, token: &str) -> bool {
        self.log.has_room_for(token)
    }

    /// What the log lacks, although it goes on.
    pub fn warning(&self) -> Option<String> {
        let lines = self.log.lines();
        let is_now = lines.are_on_one_site();
        let was_lately =
            lines.last_on_one_site().is_some_and(|at| at.elapsed() < limits::ONE_SITE_REMEMBERED);
        let lacks = [
            (
                is_now,
                "the disks that keep up with its decisions are on one site only, so answers wait for the store",
            ),
            (
                was_lately && !is_now,
                "some of its last minute's answers waited for the store, with disks on one site only",
            ),
            (
                lines.are_cut_off(),
                "it refuses, since neither the other site nor the store takes its decisions",
            ),
            (lines.are_enough() && !lines.have_own_disk(), "its own disk takes no decisions"),
        ];
        let lacks = Vec::from_iter(lacks.into_iter().filter_map(|(holds, words)| holds.then_some(words)));
        (!lacks.is_empty()).then(|| lacks.join(", and "))
    }

    pub fn lines(&self) -> Lines {
        self.log.lines()
    }

    /// Judges the applications, and sends the decisions on their way. The future gives the answers that may be sent: either
    /// they have enough copies, or they have become refusals.
    ///
    /// An answer with no version was refused before its customer was looked up, as in an overload. It
    /// decides nothing and must stay cheap, so it is counted in the metrics but not logged.
    pub fn record(
        &self,
        applications: Applications,
        view: Arc<View>,
        token: &str,
    ) -> (Arc<Judged>, impl Future<Output = Arc<Judged>> + use<>) {
        let dismissal = view.dismissal.clone();
        let mut records = Records::with_room_for(applications.len());
        let judged =
            Judged::new(applications, view, (token, &self.members), |decision| records.push(decision));
        let ticket = (records.rows() > 0).then(|| self.log.append(&records));
        let (appended, wait_seconds) = (Instant::now(), self.wait_seconds.clone());
        (judged.clone(), async move {
            if let Some(ticket) = ticket {
                let logged = ticket.await;
                wait_seconds.observe(appended.elapsed().as_secs_f64());
                match logged {
                    Ok(_) if dismissal.has_come() => {
                        return Judged::refused(judged.applications.clone(), Refusal::CatchingUp);
                    }
                    Ok(first) => _ = judged.first_record.set(first),
                    Err(_) => return Judged::refused(judged.applications.clone(), Refusal::LogUnavailable),
                }
            }
            judged
        })
    }

    /// Makes each stream known outside this disk, with how many answers it has and how many are in the store, so
    /// that any loss shows as a gap. That is repeated now and then, since a restored ledger or store has forgotten it.
    /// The ledger and the store are told apart, so that neither waits for the other.
    pub async fn keep_announcing(&self, ledger: &Ledger) -> Infallible {
        tokio::select! {
            never = self.keep_entering(ledger) => never,
            never = self.keep_registering(ledger) => never,
        }
    }

    async fn keep_entering(&self, ledger: &Ledger) -> Infallible {
        let mut begun = self.log.stream();
        let mut calls = ledger.changes(&[LOG_CALL]);
        let mut call = Call::default();
        let lines = self.log.lines();
        loop {
            let (mut noted, began) = (BTreeMap::new(), Instant::now());
            while began.elapsed() < limits::ANNOUNCE_EVERY {
                let last = streams::last_call(ledger).await.unwrap_or(call);
                if std::mem::replace(&mut call, last) != call && call.is_hurried {
                    lines.finish_segment();
                }
                if let Err(error) = self.enter(ledger, call, &mut noted).await {
                    tracing::warn!("cannot tell the ledger how far the log has come: {error:#}");
                }
                tokio::select! {
                    Ok(()) = begun.changed() => {}
                    () = calls.wait(limits::ANNOUNCE_RETRY) => {}
                }
            }
        }
    }

    async fn keep_registering(&self, ledger: &Ledger) -> Infallible {
        let (mut begun, mut registrar) = (self.log.stream(), self.registrar.lock().await);
        loop {
            let (latest, mut pause) = (begun.borrow_and_update().clone(), limits::ANNOUNCE_RETRY);
            if let Some(stream) = latest {
                let own = self.log.progress().into_iter().map(|it| it.stream).collect();
                match registrar.round(ledger, own).await {
                    Ok(Round::Done) => pause = limits::ANNOUNCE_EVERY,
                    Ok(Round::AwaitsAVersion) => {}
                    Err(error) => tracing::warn!(%stream, "cannot announce the log's stream yet: {error:#}"),
                }
            }
            timeout(pause, begun.changed()).await.ok();
        }
    }

    /// Enters what has changed since it was `noted`. The oldest goes first, since the last entry is the open stream.
    async fn enter(
        &self,
        ledger: &Ledger,
        call: Call,
        noted: &mut BTreeMap<Stream, Note>,
    ) -> Result<(), LedgerError> {
        for Progress { stream, logged, ended } in self.log.progress() {
            let stored = self.log.stored(&stream).await;
            let note = Note { gateway: self.gateway.clone(), logged, stored, ended, call: call.revision };
            if noted.get(&stream) != Some(&note) {
                streams::enter(ledger, &stream.to_string(), &note).await?;
            }
            if ended {
                self.log.forget(&stream);
            }
            noted.insert(stream, note);
        }
        Ok(())
    }

    pub async fn close(&self, shipping: JoinHandle<()>, ledger: &Ledger) {
        self.log.close();
        if timeout(limits::LOG_FLUSH_TIMEOUT, shipping).await.is_err() {
            tracing::warn!("decisions stay on this node's disk until it starts again");
        }
        timeout(limits::LAST_ANNOUNCE_TIMEOUT, self.enter(ledger, Call::default(), &mut BTreeMap::new()))
            .await
            .ok();
    }
}
