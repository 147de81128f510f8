//! Comparing a member's file with the one behind the served version, so that a broken export is not published in
//! silence. The bank says which version that is, but can only choose among those that the member has signed.

use charter::{Manifest, RunId, Version};
use cluster::{folders, wire};
use data::{Change, DataError, Fall, Kind, Preprocessing, Profile};
use serde::{Deserialize, Serialize};

use super::{
    Home, binning,
    ingest::Order,
    reading::Files,
    session::{Material, Session},
};
use crate::{error::TrainerError, signed};

/// Where the member's store has the profiles of the newest file that it has signed for, and of its history.
/// A trainer's disk has a copy, as a series by version, so that the training which mends a lost store is checked too.
const SIGNED_PROFILE: &str = "profile";
/// A warning lists this many findings and counts the rest. The trainer's own log has them all.
const MAX_LISTED: usize = 4;
/// See [`Profile::columns_apart_from`].
const APART_PERCENT: usize = 10;

#[derive(Serialize, Deserialize)]
struct Profiles {
    preprocessing: Preprocessing,
    current: Profile,
    history: Option<Profile>,
    /// `current` as it was when the bins were fitted, or a change was last accepted, unless that is in this run.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    origin: Option<Profile>,
}

impl Profiles {
    fn of(material: &Material) -> Self {
        let history = material.history.as_ref().map(|history| history.profile.clone());
        Self {
            preprocessing: material.preprocessing.clone(),
            current: material.current.profile.clone(),
            history,
            origin: None,
        }
    }

    /// The amounts that have come, by small steps, as far as would halt a run in one.
    fn drift(&self, earlier: Option<&Self>) -> Vec<(String, Change)> {
        let Some((origin, earlier)) = self.origin.as_ref().zip(earlier) else { return Vec::new() };
        let [in_all, tonight] =
            [origin, &earlier.current].map(|it| self.current.amounts_shifted_since(it, &self.preprocessing));
        let changes = in_all.difference(&tonight).cloned().map(Change::Drifted);
        changes.map(|change| (change.to_string(), change)).collect()
    }

    /// Each change comes with its words. The bins may have been `refitted` in this run.
    fn changes_since(&self, earlier: &Self, refitted: bool) -> Vec<(String, Change)> {
        // New bins are fitted to the history, if there is one, and today's rows must then go with them.
        let current = ("", (&self.current, &earlier.current), refitted && self.history.is_none());
        let histories = self.history.as_ref().zip(earlier.history.as_ref());
        let histories = histories.map(|both| ("in its history, ", both, refitted));
        let (bins, mut changes) = ([&earlier.preprocessing, &self.preprocessing], Vec::new());
        for (place, (now, earlier), refitted) in [current].into_iter().chain(histories) {
            let found = now.changes_since(earlier, bins, refitted);
            changes.extend(found.into_iter().map(|change| (format!("{place}{change}"), change)));
        }
        changes
    }

    /// The columns in which the history and today's table have parted in this run. Towers that learn from the one cannot
    /// score the other. Those that had parted before were accepted then, and must not halt every night.
    fn columns_apart(&self, earlier: Option<&Self>) -> Vec<(String, Change)> {
        let apart = |it: &Self, percent| {
            it.history.as_ref().map(|history| it.current.columns_apart_from(history, percent))
        };
        let mut columns = apart(self, APART_PERCENT).unwrap_or_default();
        // The wider margin keeps a column that hovers at the limit from halting every other night.
        let mut accepted = earlier.and_then(|it| apart(it, 2 * APART_PERCENT)).unwrap_or_default();
        // A year may move a column, but not so that a history which has moved is still far from today's table.
        if let (Some(history), Some(earlier)) = (&self.history, earlier)
            && let Some(former) = &earlier.history
        {
            let bins = &self.preprocessing;
            let far = self.current.columns_shifted_since(history, [bins; 2]);
            let moved = history.columns_shifted_since(former, [&earlier.preprocessing, bins]);
            columns.extend(moved.intersection(&far).cloned());
            // What was accepted was the former history's difference. Dates move with every new one.
            let amounts = self.current.amounts_shifted_since(history, bins);
            accepted.retain(|it| !(moved.contains(it) && amounts.contains(it)));
        }
        let changes = columns.difference(&accepted).cloned().map(Change::Apart);
        changes.map(|change| (change.to_string(), change)).collect()
    }

    /// How today's columns differ from the history's. A column is compared only the first time that it is in both,
    /// since each table is held to its own predecessor from then on, and an accepted difference must not halt every night.
    fn changes_beside_history(&self, earlier: Option<&Self>) -> Vec<(String, Change)> {
        let Some(history) = &self.history else { return Vec::new() };
        let was_compared = |column: &str| {
            let had_values = |(name, kind)| name == column && kind != Kind::Nothing;
            earlier.is_some_and(|it| {
                it.history.is_some()
                    && it.preprocessing.columns().zip(it.preprocessing.kinds()).any(had_values)
            })
        };
        // A year moves honest columns too, so only lost values halt the run.
        let judge = |change| match change {
            Change::FewerValues(ref column, _) if !was_compared(column) => Some(change),
            Change::Shifted(column, Fall::Collapse) if !was_compared(&column) => {
                Some(Change::Shifted(column, Fall::Notable))
            }
            Change::NewCategories(column, Fall::Collapse) if !was_compared(&column) => {
                Some(Change::NewCategories(column, Fall::Notable))
            }
            _ => None,
        };
        let changes = self.current.changes_since(history, [&self.preprocessing; 2], false).into_iter();
        changes.filter_map(judge).map(|change| (format!("beside its history, {change}"), change)).collect()
    }
}

impl Home {
    pub async fn copy_profile(&self) -> anyhow::Result<()> {
        let (store, copies) = (self.cache.store(), self.disk.series(SIGNED_PROFILE));
        let version = signed::highest(store).await?;
        if self.copied_version().await < version
            && let run = signed::manifest(store, version).await?.contents.run
            && let Some(profiles) = store.get_json::<Profiles>(&version_profile(run)).await?
        {
            copies.save(version.0, wire::json(&profiles)).await?;
            copies.delete_below(version.0).await?;
        }
        Ok(())
    }

    /// The disk is only a second copy, so its faults stop no run.
    async fn copied_version(&self) -> Version {
        let copies = self.disk.series(SIGNED_PROFILE).list().await;
        Version(copies.ok().and_then(|mut it| it.pop()).map_or(0, |(version, _)| version))
    }

    async fn copied_profiles(&self) -> Option<Profiles> {
        wire::document(&self.disk.series(SIGNED_PROFILE).newest().await.ok()??).ok()
    }
}

impl Session {
    /// Keeps this run's profile for as long as its version is kept, unless the run is a rollback. The profile
    /// is read from the store, since a term that follows an approval reads no file.
    pub async fn keep_profile(&self, signed: &Manifest) -> Result<(), TrainerError> {
        if signed.contents.run == self.run
            && let Some(profiles) = self.store().get(&run_profile(self.run)).await?
        {
            self.store().put(&version_profile(self.run), profiles.clone()).await?;
            self.store().put(SIGNED_PROFILE, profiles).await?;
        }
        Ok(())
    }

    /// The part of the check that needs the whole of each file, and so comes before the roster's rows are picked.
    pub async fn seek_former_rows(&self, mut files: Files, order: &Order) -> Result<Files, TrainerError> {
        let (Some(earlier), _) = self.baseline(order.served_run).await? else { return Ok(files) };
        let bins = [&earlier.preprocessing, &files.preprocessing];
        let history = files.history.as_mut().zip(earlier.history.as_ref());
        for (file, earlier) in
            [Some((&mut files.current, &earlier.current)), history].into_iter().flatten().collect::<Vec<_>>()
        {
            if let Some(search) = file.file.search(earlier, bins) {
                binning::seek(&self.home, file, search).await?;
            }
        }
        Ok(files)
    }

    /// Returns the warnings, or halts the run on a breaking change that the order does not accept.
    pub async fn check(&self, material: &Material, order: &Order) -> Result<Vec<String>, TrainerError> {
        let (earlier, doubt) = self.baseline(order.served_run).await?;
        let mut now = Profiles::of(material);
        if order.preprocessing.is_some() && !order.accept_change {
            let earlier = earlier.as_ref().filter(|it| it.preprocessing == now.preprocessing);
            now.origin = earlier.map(|it| it.origin.as_ref().unwrap_or(&it.current).clone());
        }
        let (name, profiles) = (run_profile(self.run), wire::json(&now));
        // A later term finds it there already, and needs no room for it.
        if self.store().get(&name).await?.as_ref() != Some(&profiles) {
            self.store().put(&name, profiles).await?;
        }
        // A table is only pinned once it has passed.
        if order.pinned.is_some() {
            return Ok(Vec::new());
        }
        let mut changes = now.columns_apart(earlier.as_ref());
        changes.extend(now.drift(earlier.as_ref()));
        changes.extend(now.changes_beside_history(earlier.as_ref()));
        changes.extend(
            earlier.iter().flat_map(|earlier| now.changes_since(earlier, order.preprocessing.is_none())),
        );
        if self.member() == self.charter().bank() {
            // An amendment that makes a column an application field takes it out of the table.
            let fields = &self.charter().application;
            changes.retain(
                |(_, change)| !matches!(change, Change::ColumnGone(column) if fields.contains(column)),
            );
        }
        for (change, _) in &changes {
            tracing::warn!(run = self.run.0, %change, "the data differs from the last version's");
        }
        let breaking = changes.iter().filter(|(_, change)| change.is_breaking());
        let breaking: Vec<_> = breaking.map(|(words, _)| words.clone()).collect();
        if !breaking.is_empty() && !order.accept_change {
            return Err(DataError::Collapsed {
                member: self.charter().name(self.member()).into(),
                changes: summarise(&breaking),
            }
            .into());
        }
        let warning = |(words, change): (String, Change)| match change.is_breaking() {
            true => format!("{words}, which was accepted"),
            false => words,
        };
        Ok(doubt.map(String::from).into_iter().chain(changes.into_iter().map(warning)).collect())
    }

    /// The served version's profiles, or else the newest that were signed for, with a warning if any are lost.
    async fn baseline(
        &self,
        served: Option<RunId>,
    ) -> Result<(Option<Profiles>, Option<&'static str>), TrainerError> {
        let highest = signed::highest(self.store()).await?;
        // An empty store may be a lost one, so only the bank can tell that this is the member's first run.
        if served.is_none() && highest == Version(0) {
            return Ok((None, None));
        }
        if let Some(run) = served
            && let Some(profiles) = self.store().get_json(&version_profile(run)).await?
        {
            return Ok((Some(profiles), None));
        }
        let mut newest: Option<Profiles> = self.store().get_json(SIGNED_PROFILE).await?;
        if newest.is_none() || self.home.copied_version().await > highest {
            newest = self.home.copied_profiles().await.or(newest);
        }
        let doubt = match newest {
            Some(_) => {
                served.map(|_| "its store has no profile of the served version, so the newest was used")
            }
            None => Some("its data was not checked, as its store has lost the last version's profile"),
        };
        Ok((newest, doubt))
    }
}

fn run_profile(run: RunId) -> String {
    folders::scratch(run, "profile")
}

fn version_profile(run: RunId) -> String {
    folders::sealed(run, "profile")
}

/// One line that is short enough for the ledger.
pub fn summarise(findings: &[String]) -> String {
    let (listed, rest) = findings.split_at(findings.len().min(MAX_LISTED));
    let rest = (!rest.is_empty()).then(|| format!("and {} more, which its trainer has logged", rest.len()));
    listed.iter().cloned().chain(rest).collect::<Vec<_>>().join("; ")
}
