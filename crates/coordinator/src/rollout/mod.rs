//! Drives the roll-out state machine against the ledger, and declares updates served once the gateways have them.

mod clearance;
mod dismissal;
mod lull;

use std::{convert::Infallible, pin::pin, sync::Arc};

use bytes::Bytes;
use charter::{MemberSet, Role, Version};
use cluster::{
    ledger::{Entry, LedgerError, LedgerRevision},
    retry::Failures,
    wire,
};
use commit::{
    Declaration, Floor, Moment, Outcome, Phase, Record, Stage,
    overlay::{Head, Origin},
    rollout::{Decision, Delay, Rollout, Sighting, votes::Voter},
};
use control::{
    clock,
    ledger::keys::{self, GATEWAYS, GatewayStatus, ReadError, SERVED, Served, lacking_everywhere},
    voters::Voters,
};
use futures::future::OptionFuture;
use tokio::{
    sync::{Mutex, MutexGuard},
    time::{sleep, timeout},
};

use self::{clearance::Clearance, lull::Lull};
use crate::{hub::Hub, leader::Leader, sequencer, timers};

type Listing = Vec<(String, GatewayStatus)>;

/// A head that is yet to be declared served. It is kept until then, since the gateways might never reach the very
/// newest of a steady stream.
struct Awaited {
    head: Head,
    read_at: Moment,
    /// The head that has the members' answers for its added customers. The gateways must reach this one too.
    answered: Option<Head>,
}

pub struct Gateways {
    rollout: Mutex<Rollout>,
    voters: Voters,
}

impl Gateways {
    pub fn new(hub: &Hub) -> Self {
        let rollout = Rollout::new(hub.charter().serving.lease()).into();
        Self { rollout, voters: Voters::new(hub.node.clone()) }
    }

    /// Times the gateways' silences all along, and ends the lease of one that is in the way.
    pub async fn watch(&self, leader: &Leader) -> Infallible {
        let mut failures = Failures::default();
        loop {
            match failures.note(self.dismiss_one(leader).await, "cannot end a silent gateway's lease early") {
                Some(false) => sleep(timers::BEAT).await,
                _ => sleep(timers::DISMISSAL_SPACING).await,
            }
        }
    }

    /// Declares each head of updates served, by the rule in [`commit::rollout::Attendance`], as far as it has [`clearance`].
    pub async fn keep_declaring(&self, leader: &Leader) -> Infallible {
        let clearance = Clearance::default();
        tokio::select! {
            never = clearance.keep_clearing(leader) => never,
            never = self.declare_each(leader, &clearance) => never,
        }
    }

    async fn declare_each(&self, leader: &Leader, clearance: &Clearance) -> Infallible {
        let ledger = &leader.hub.ledger;
        let mut heads = ledger.changes(&[keys::OVERLAY, keys::RECORD]);
        let mut registrations = ledger.changes(&[GATEWAYS]);
        let (mut awaited, mut cleared) = (None, clearance.changes());
        loop {
            let had_one = awaited.is_some();
            match self.declare(leader, clearance, &mut awaited).await {
                // The ledger is also read now and then with no news, since it may have been restored.
                Ok(false) => tokio::select! {
                    () = heads.wait(timers::LEDGER_REREAD) => {}
                    _ = cleared.changed() => {}
                },
                // The gateways may have reached a later head already.
                Ok(true) if had_one && awaited.is_none() => {}
                declared => registrations.wait_or_retry(declared.is_ok(), timers::DECLARE_EVERY).await,
            }
        }
    }

    /// Declares the `awaited` head or the newest, if the gateways have reached it. Returns whether there was one to
    /// declare.
    async fn declare(
        &self,
        leader: &Leader,
        clearance: &Clearance,
        awaited: &mut Option<Awaited>,
    ) -> Result<bool, ReadError> {
        let (ledger, began) = (&leader.hub.ledger, clock::now());
        let (Served { head: served, declaration }, revision) = keys::served(ledger).await?;
        let Awaited { head, read_at, mut answered } = match awaited.take() {
            Some(awaited) => awaited,
            None => Awaited { head: keys::overlay(ledger).await?.0, read_at: began, answered: None },
        };
        let limited = |head| clearance.limit(head, &served, &leader.hub.charter().label_holder);
        if head.revision <= served.revision {
            // A declaration holds for one version, and under one key.
            let (version, charter) = (leader.record().serving.version(), leader.hub.charter());
            let is_old = |it: Declaration| Some(it.version) < version || !it.is_by_the_bank(charter);
            // A head that was declared while no version was active has no signed declaration, and the bank's reports
            // need one.
            let is_lacking = version.is_some() && served.revision.0 > 0;
            let is_same_entry = (head.revision, head.digest) == (served.revision, served.digest);
            // A member whose floor was held back may have been cleared since.
            let head = limited(head);
            if is_same_entry && (head != served || declaration.map_or(is_lacking, is_old)) {
                leader.put(SERVED, declared(leader, head, clearance), revision).await?;
            }
            return Ok(false);
        }
        if answered.is_none() {
            let newest = if read_at == began { head.clone() } else { keys::overlay(ledger).await?.0 };
            let wait = leader.record().serving.active.as_ref().map(|active| {
                let origin = Origin::of(active, &leader.hub.charter().label_holder);
                head.summary.wait_for_answers(&origin, &served.summary, &newest.summary)
            });
            answered = (began.since(read_at) >= wait.unwrap_or_default()).then_some(newest);
        }
        let (rollout, gateways) = self.look(leader).await?;
        let is_reached = |head| gateways.iter().all(|(_, gateway)| gateway.floor.has_reached(head));
        let is_served = is_reached(&head) && answered.as_ref().is_some_and(is_reached);
        let has_every_lease = rollout.lists_every_lease(&leader.record(), began);
        drop(rollout);
        // After a restore, this head may have a revision that was used before. The overlay begins again once a
        // gateway's floor shows that, so the head is read afresh until all gateways are listed and none is beyond it.
        let announced = leader.sequencing.announced();
        if !has_every_lease || gateways.iter().any(|(_, gateway)| Some(gateway.floor.revision) > announced) {
            return Ok(true);
        }
        // A gateway that returns must find this head in the ledger, and a restored one may lack it.
        if ledger.unbroken_since() <= read_at {
            match is_served {
                true => {
                    let number = head.revision.0;
                    leader.put(SERVED, declared(leader, limited(head), clearance), revision).await?;
                    tracing::debug!(revision = number, "declared");
                }
                false => *awaited = Some(Awaited { head, read_at, answered }),
            }
        }
        Ok(true)
    }

    /// Returns once the announced version is active, or with why it never may be.
    pub async fn roll_out(&self, leader: &Arc<Leader>) -> Result<(), Outcome> {
        let charter = leader.hub.charter();
        let (keep_versions, lease) = (charter.keep_versions, charter.serving.lease());
        let (mut progressed, mut hold) = (clock::now(), None);
        let mut lull = None;
        while let record = leader.record()
            && let Some(next) = &record.serving.next
        {
            let version = next.publication.version;
            let (decision, is_loading) = match self.look(leader).await {
                Ok((mut rollout, gateways)) => {
                    let floors = gateways.iter().map(|(_, gateway)| &gateway.floor);
                    let above = Floor::forbidding(floors, &next.publication);
                    let decision = match (above, next.phase) {
                        (Some(served), Phase::Announced) => return Err(below_the_floor(version, served)),
                        // No run ends in the middle of a switch.
                        (Some(_), Phase::Switching) => Some(Decision::Enter(Phase::Announced)),
                        _ => rollout.decide(&record, clock::now()),
                    };
                    (decision, gateways.iter().any(|(key, it)| it.loading && !rollout.is_silent(key)))
                }
                Err(_) => (None, false),
            };
            let is_beginning = decision == Some(Decision::Enter(Phase::Switching));
            let voters = if is_beginning { self.choose_voters(leader).await } else { None };
            match OptionFuture::from(decision.map(|it| heed_updates(leader, version, it, &mut lull))).await {
                Some(Decision::Enter(phase)) => {
                    if is_beginning && phase == Phase::Switching {
                        sequencer::require_known_alerts(leader, version)?;
                    }
                    if phase == Phase::Announced {
                        tracing::warn!(
                            version = version.0,
                            "a lease that may be held, or an update, postpones the switch"
                        );
                    }
                    let enter = move |record: &mut Record| match phase {
                        Phase::Switching => record.begin_switch(voters),
                        _ => record.enter(phase),
                    };
                    let written = leader.update(enter).await;
                    tracing::debug!(?phase, "entered");
                    let unbroken_since = *leader.wrote_over.lock();
                    self.rollout.lock().await.on_written(&written, unbroken_since);
                    continue;
                }
                Some(Decision::Activate) => {
                    let lull = Lull::begin(leader).await;
                    let is_prepared = |it: &GatewayStatus| {
                        it.registration.ready != Some(version)
                            || it.prepared >= Some(leader.sequencing.announced().unwrap_or_default())
                    };
                    self.give_a_moment(leader, is_prepared).await;
                    if let Err(error) = self.close_the_votes(leader, &record, lull).await {
                        tracing::warn!("cannot close the votes on the switch yet: {error}");
                        sleep(timers::BEAT).await;
                        continue;
                    }
                    let activate = move |record: &mut Record| {
                        record.run_mut().reach(Stage::Ended, clock::unix_ms());
                        record.activate(keep_versions, lease);
                    };
                    leader.update(activate).await;
                    tracing::info!(version = version.0, "serving");
                }
                Some(Decision::Wait(_)) if is_loading => (progressed, hold) = (clock::now(), None),
                Some(Decision::Wait(delay)) if clock::now().since(progressed) > timers::USUAL_ROLLOUT => {
                    let (members, cause) = blame(leader, delay).await;
                    let reason = format!("version {version} waits for {cause}");
                    leader.progress.keep_holding(&mut hold, members, reason);
                }
                Some(Decision::Wait(_)) | None => {}
            }
            sleep(timers::DECIDE_EVERY).await;
        }
        Ok(())
    }

    async fn choose_voters(&self, leader: &Leader) -> Option<[Voter; 2]> {
        let addresses = leader.hub.directory.addresses(Role::Embedder).await.ok()?;
        self.voters.choose(&addresses[leader.hub.charter().bank().index()]).await
    }

    async fn close_the_votes(
        &self,
        leader: &Leader,
        decided: &Record,
        lull: Option<Lull>,
    ) -> anyhow::Result<()> {
        let closing = self.voters.close(&leader.hub.ledger, decided);
        let reason = "the switch waits for one of the embedders that vote on it, or for a lease to run out";
        let mut closing = pin!(closing);
        if let Ok(closed) = timeout(timers::USUAL_ROLLOUT, &mut closing).await {
            lull.into_iter().for_each(Lull::end_soon);
            return closed;
        }
        let _hold = leader.progress.hold(MemberSet::only(leader.hub.charter().bank()), reason);
        closing.await
    }

    /// Waits a little until `has_come` holds for every gateway that is answering. Only the speed of answers rests on
    /// it.
    async fn give_a_moment(&self, leader: &Leader, has_come: impl Fn(&GatewayStatus) -> bool) {
        let wait = async {
            let mut registrations = leader.hub.ledger.changes(&[GATEWAYS]);
            while self.look(leader).await.is_ok_and(|(rollout, gateways)| {
                gateways.iter().any(|(key, it)| !has_come(it) && !rollout.is_silent(key))
            }) {
                registrations.wait(timers::DECIDE_EVERY).await;
            }
        };
        // A slower ledger could bring no news in time.
        if *leader.write_time.lock() < timers::PREPARATION_AWAITED_FOR / 2 {
            timeout(timers::PREPARATION_AWAITED_FOR, wait).await.ok();
        }
    }

    /// Lists the gateways, each with its key.
    async fn look(&self, leader: &Leader) -> Result<(MutexGuard<'_, Rollout>, Listing), LedgerError> {
        let (ledger, mut rollout) = (&leader.hub.ledger, self.rollout.lock().await);
        let sighting = |entry: &Entry| Sighting {
            registration: keys::gateway_status(entry).registration,
            gateway: entry.key.clone(),
            revision: entry.revision.0,
        };
        let entries = ledger.list(GATEWAYS).await?;
        let unbroken_since = ledger.unbroken_since();
        leader.hub.seniority.tell(&mut rollout, unbroken_since);
        rollout.write_time = *leader.write_time.lock();
        let sightings = entries.iter().map(sighting).collect();
        for expired in rollout.observe(sightings, unbroken_since, clock::now()) {
            let is_it = |entry: &&Entry| {
                entry.key == expired.gateway && entry.revision == LedgerRevision(expired.revision)
            };
            if let Some(entry) = entries.iter().find(is_it) {
                ledger.delete_exactly(entry).await?;
            }
        }
        let gateways =
            Vec::from_iter(entries.iter().map(|entry| (entry.key.clone(), keys::gateway_status(entry))));
        for (_, gateway) in &gateways {
            leader.hub.highest_floor.raise_to(gateway.floor.version);
        }
        Ok((rollout, gateways))
    }
}

fn declared(leader: &Leader, head: Head, clearance: &Clearance) -> Bytes {
    let (charter, register) = (leader.hub.charter(), clearance.register());
    let sign = |active| Declaration::sign(&head, register, active, charter, &leader.hub.secret);
    let record = leader.record();
    let declaration = record.serving.active.as_ref().map(sign);
    wire::json(&Served { head, declaration })
}

fn below_the_floor(version: Version, served: Version) -> Outcome {
    let reason = format!(
        "version {version} may not be served, since the gateways remember a version {served} that the ledger has \
         forgotten; run `tribunal train` again, which takes a higher number"
    );
    Outcome::Halted { reason }
}

/// Holds a switch back until the next version has the members' updates. That is asked again at the last step,
/// in case another leader's entry has come between.
async fn heed_updates(
    leader: &Leader,
    version: Version,
    decision: Decision,
    lull: &mut Option<Lull>,
) -> Decision {
    let Decision::Enter(phase) = decision else { return decision };
    let mut held = lull.take();
    if matches!(phase, Phase::Announced | Phase::Decided) {
        return decision;
    }
    // A busy member is late for as long as each entry takes to write and announce, so this asks between two.
    let began = clock::now();
    let allowed = loop {
        let held = match held.take().filter(Lull::lasts) {
            None => Lull::begin(leader).await,
            held => held,
        };
        match sequencer::allow_phase(leader, version, phase) {
            Ok(()) => {
                *lull = held;
                break Ok(());
            }
            refused if clock::now().since(began) >= timers::GAP_AWAITED_FOR => break refused,
            Err(_) => drop(held),
        }
        sleep(timers::DECIDE_EVERY).await;
    };
    match (allowed, phase) {
        (Ok(()), _) => decision,
        (Err(late), Phase::Switching) => Decision::Wait(Delay::Updates(late)),
        (Err(_), _) => Decision::Enter(Phase::Announced),
    }
}

/// Whom a roll-out is paused for, and what it waits for.
async fn blame(leader: &Leader, delay: Delay) -> (MemberSet, String) {
    const LOADING: &str =
        "gateways to load it and hear from every member, or for the leases of silent ones to run out";
    let hub = &leader.hub;
    let cause = match (lacking_everywhere(&hub.ledger, hub.charter()).await, delay) {
        (_, Delay::Updates(late)) if !late.is_empty() => {
            let members = late.iter().filter_map(|name| hub.charter().member(name)).collect();
            return (members, "their updates to catch up with it".into());
        }
        (_, Delay::Updates(_)) => sequencer::awaited(leader).into(),
        (Some(members), _) => return (members, "one of their embedders to stand by it".into()),
        (None, Delay::Gateways(gateways)) if gateways.is_empty() => format!("{LOADING}: none is running"),
        (None, Delay::Gateways(gateways)) => format!("{LOADING}: {}", gateways.join(", ")),
        (None, Delay::ForgottenLeases(remaining)) => format!(
            "another {} s, since this coordinator has only just connected to the ledger, and a ledger that \
             was restored from a backup may have forgotten a gateway's lease",
            remaining.as_secs() + 1
        ),
    };
    (MemberSet::only(hub.charter().bank()), cause)
}
