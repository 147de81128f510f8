//! Keeping the alerts' history in the bank's store, beside the version that it belongs to.
//!
//! A run starts from the history of the served version. So a rollback takes the history back too, and a
//! candidate that is never published leaves no mark on it. The run then adds what updates have said since.
//! It carries nothing over from one of a customer's lives to another.

use std::collections::{BTreeSet, HashMap};

use charter::{
    Charter, Contents, CustomerId, CustomerKey, Fingerprint, Life, Lives, Manifest, MemberSet, Publication,
    Revision, Row,
};
use cluster::{
    blocking,
    shards::Source,
    store::{Store, StoreError, unless_lost},
};
use commit::{
    Clearance, Record,
    overlay::{Head, Origin},
};
use data::Roster;
use model::alerts::History;
use rayon::prelude::*;

use super::{
    attachments,
    attempt::Attempt,
    error::RunError,
    labels::Pinned,
    overlay::{
        self, Track,
        peaks::{self, LifeTag, Peaks},
        replaced,
    },
};

pub const KIND: &str = "alert-history";
/// A warning lies in the ledger's record, which must stay small.
const NAMED_CUSTOMERS: usize = 5;

/// The life in which each customer on a version's roster was sealed.
pub struct SealedLives {
    returned: HashMap<Fingerprint, (CustomerKey, Life)>,
    of_the_rest: LifeTag,
}

impl SealedLives {
    /// If the file is lost, those who had returned are taken to have begun afresh since.
    pub async fn load(store: &Store, contents: &Contents, charter: &Charter) -> Result<Self, StoreError> {
        let mut lives = Lives::default();
        if let Some(digest) = contents.lives_file() {
            let file = unless_lost(store.load(&bundle::folder(contents.run), digest).await)?;
            lives = file.and_then(|file| Lives::from_bytes(&file).ok()).unwrap_or_default();
        }
        let of_the_rest = match (contents.lives, contents.place(&charter.label_holder)) {
            (None, Some(bank)) => LifeTag::placed_at(contents.positions[bank.index()]),
            _ => LifeTag::of(Life::EMPTY),
        };
        Ok(Self {
            returned: lives.iter().map(|it| (it.0.fingerprint(&contents.salt), it)).collect(),
            of_the_rest,
        })
    }

    pub fn of(&self, customer: Fingerprint) -> LifeTag {
        self.returned(customer).map_or(self.of_the_rest, |(_, life)| LifeTag::of(life))
    }

    /// The customer's key and life, if the version lists them as having been erased before.
    pub fn returned(&self, customer: Fingerprint) -> Option<(CustomerKey, Life)> {
        self.returned.get(&customer).copied()
    }
}

impl Attempt<'_> {
    /// Tells whether something from one of a customer's lives is from the life that they have on this run's roster.
    fn is_present_life(&self, pinned: &Pinned) -> impl Fn(CustomerKey, LifeTag) -> bool + use<> {
        let (lives, erasures) = (pinned.lives.clone(), self.leader.hub.overlay.erasures.clone());
        move |customer, then| {
            let now = lives.of(&customer);
            now.is_empty() || then.stands_for((customer, now), &erasures)
        }
    }

    /// The history to compare this run's seals with, in the order of this run's roster. Its loss must not
    /// stop every later version, so an older one is used, or none, and the operator is warned.
    pub async fn alert_history(&self, pinned: &Pinned) -> Result<History, RunError> {
        let serving = self.leader.record().serving.clone();
        let mut found = None;
        for kept in serving.past.iter().chain(&serving.active).rev() {
            found = self.history_of(&kept.manifest, pinned).await?.map(|history| (kept.version, history));
            if found.is_some() {
                break;
            }
        }
        let version = found.as_ref().map(|&(version, _)| version);
        if version != serving.version() {
            let outcome = match version {
                Some(older) => format!("replays are sought against version {older}"),
                None => "earlier replays lose their alerts, and this run cannot find new ones".into(),
            };
            let warning = format!("its store has lost the served version's alert history, so {outcome}");
            tracing::warn!(warning, "the alert history is lost");
            self.warn(self.charter().bank(), warning).await;
        }
        let empty = || History::empty(self.layout.members().len(), pinned.roster.len());
        let mut history = found.map_or_else(empty, |(_, history)| history);
        if let Some(served) = &serving.active {
            history = self.with_updates(history, served, pinned).await?;
        }
        if let Some(clearance) = self.pinned(|run| run.cleared.clone()) {
            self.clear(&mut history, clearance, &pinned.roster).await;
        }
        Ok(history)
    }

    /// Adds the served version's updates, up to a revision that is pinned so that every term raises the same alerts.
    /// Later ones are not in this run's tables, so the new version is sent them, and takes their alerts over then.
    async fn with_updates(
        &self,
        mut history: History,
        served: &Publication,
        pinned: &Pinned,
    ) -> Result<History, RunError> {
        let hub = &self.leader.hub;
        let head = overlay::announced_head(hub).await;
        let revision = self.pinned(|run| run.examined_through).unwrap_or(head.revision);
        if self.pinned(|run| run.examined_through.is_none()) {
            self.leader
                .update(move |record: &mut Record| record.run_mut().examined_through = Some(revision))
                .await;
        }
        let mut track = None;
        if head.summary.firsts.get(&served.version).is_some_and(|&first| first <= revision) {
            track = Track::at(&hub.overlay.cache, self.charter(), served, (revision, &head)).await?;
            if track.is_none() {
                let warning = "its store has lost the served version or its updates, so the alerts that those raised may end";
                self.warn(self.charter().bank(), warning).await;
            }
        }
        let unsent = self.unsent_peaks(served, track.as_deref(), (revision, &head)).await?;
        let (charter, roster, customers) =
            (hub.node.charter.clone(), pinned.roster.clone(), pinned.customers.clone());
        let (contents, is_present_life) = (served.manifest.contents.clone(), self.is_present_life(pinned));
        Ok(blocking(move || {
            let find = |stable, life| {
                let namesakes = roster.rows_with(stable).map(|row| (customers.key(row), row));
                Vec::from_iter(namesakes.filter(|&(customer, _)| is_present_life(customer, life)))
            };
            for member in charter.everyone().iter() {
                for (row, trace) in track.iter().flat_map(|it| it.traces(charter.name(member), find)) {
                    history.take_in(member, row, trace);
                }
                let place = contents.place(charter.name(member));
                for (owner, &peak) in unsent.iter().filter(|(owner, _)| Some(owner.member) == place) {
                    find(owner.stable, owner.life)
                        .into_iter()
                        .for_each(|(_, row)| history.raise(member, row, peak));
                }
            }
            history
        })
        .await)
    }

    /// The peaks that the served version has yet to take over, since a member has not sent it those rows after a loss or
    /// a rollback. The next version is never sent them if its table contains them.
    async fn unsent_peaks(
        &self,
        served: &Publication,
        track: Option<&Track>,
        (revision, head): (Revision, &Head),
    ) -> Result<Peaks, RunError> {
        let (hub, record) = (&self.leader.hub, self.leader.record());
        let (folder, origin) = (peaks::folder(&hub.node), Origin::of(served, &self.charter().label_holder));
        let first = head.summary.firsts.get(&served.version).copied().filter(|_| track.is_some());
        let mut unsent = peaks::read(&folder, served, first.unwrap_or(revision.next())).await;
        let behind: Option<MemberSet> = track.and_then(|it| it.tally().behind);
        let behind = behind.unwrap_or_else(|| head.summary.below_floors(&origin, &origin.cursors));
        if !behind.is_empty() {
            for earlier in replaced::by_rollbacks(&record) {
                let found =
                    replaced::peaks_of((&hub.overlay.cache, self.charter(), &folder), (earlier, head), None);
                peaks::merge(
                    &mut unsent,
                    found.await?.into_iter().filter(|(owner, _)| behind.contains(owner.member)),
                );
            }
        }
        Ok(unsent)
    }

    async fn clear(&self, history: &mut History, clearance: Clearance, roster: &Roster) {
        let Clearance { member, customers, withdrawals } = clearance;
        let rows: BTreeSet<_> = customers.iter().filter_map(|&id| roster.row(id)).collect();
        let is_chosen = |row| customers.is_empty() || rows.contains(&row);
        let cleared = match withdrawals {
            true => history.clear_withdrawals(member, is_chosen),
            false => history.clear_alerts(member, is_chosen),
        };
        let is_left = |id: &&CustomerId| roster.row(**id).is_none_or(|row| !cleared.contains(&row));
        let left = Vec::from_iter(customers.iter().filter(is_left).map(CustomerId::as_str));
        let whom = match left.len() {
            0 if cleared.is_empty() => "anyone".into(),
            0 => return,
            1..=NAMED_CUSTOMERS => left.join(", "),
            count => format!("{} and {} more", left[..NAMED_CUSTOMERS].join(", "), count - NAMED_CUSTOMERS),
        };
        let why = "since no such alert names it for them, or the bank's table lacks them";
        self.warn(member, format!("nothing was cleared for {whom}, {why}")).await;
    }

    pub async fn keep_alert_history(&self, manifest: &Manifest, history: History) -> Result<(), RunError> {
        let file = blocking(|| history.into_bytes()).await;
        Ok(attachments::save(self.store(), KIND, manifest, file.into()).await?)
    }

    /// `None` if the history is lost, or the roster that says whose it is.
    async fn history_of(&self, manifest: &Manifest, pinned: &Pinned) -> Result<Option<History>, RunError> {
        let (store, contents) = (self.store(), &manifest.contents);
        let Some(file) = attachments::load(store, KIND, manifest).await? else { return Ok(None) };
        let (members, rows) = (contents.members.len(), manifest.customers as usize);
        let Ok(history) = blocking(move || History::from_bytes(&file, members, rows)).await else {
            return Ok(None);
        };
        let places = self.charter().members.iter().map(|member| contents.place(&member.name));
        let history = history.reseated(&places.collect::<Vec<_>>());
        let has_the_same_lives = pinned.lives.is_empty() || contents.lives == Some(pinned.lives.digest());
        if contents.roster == pinned.inputs.roster && has_the_same_lives {
            return Ok(Some(history));
        }
        let Some(roster) = unless_lost(
            self.leader.hub.overlay.cache.cut(&bundle::folder(contents.run), contents.roster).await,
        )?
        else {
            return Ok(None);
        };
        let (earlier, customers) =
            (blocking(|| Roster::from_bytes(roster.file)).await?, pinned.customers.clone());
        let lives = SealedLives::load(store, contents, self.charter()).await?;
        let is_present_life = self.is_present_life(pinned);
        let reorder = move || {
            let earlier_row = |row| {
                let customer = customers.key(Row(row));
                earlier
                    .row_of_key(&customer)
                    .filter(|&it| is_present_life(customer, lives.of(earlier.fingerprint(it))))
            };
            history
                .reordered(&(0..customers.len() as u32).into_par_iter().map(earlier_row).collect::<Vec<_>>())
        };
        Ok(Some(blocking(reorder).await))
    }
}
