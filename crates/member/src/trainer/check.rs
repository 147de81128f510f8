//! Comparing a member's file with the one behind the served version, so that a broken export is not published in
//! silence. The bank says which version that is, but can only choose among those that the member has signed.

use charter::{CustomerKey, LogCursor, Manifest, RunId, Version};
use cluster::{blocking, folders, wire};
use data::{Change, DataError, Finding, Succession, Tables};
use updates::{LogView, RowKind};

use super::{
    Home, binning,
    ingest::Order,
    reading::{Files, History},
    session::{Material, Session},
};
use crate::{error::TrainerError, signed};

/// Where the member's store has the profiles of the newest file that it has signed for, and of its history.
/// A trainer's disk has a copy, as a series by version, so that the training which mends a lost store is checked too.
const SIGNED_PROFILE: &str = "profile";
/// A warning lists this many findings and counts the rest. The trainer's own log has them all.
const MAX_LISTED: usize = 4;

/// What the check has to tell the bank of a table that may go on.
#[derive(Default)]
pub struct Checked {
    pub warnings: Vec<String>,
    /// See `IngestReply.has_shrunk`.
    pub has_shrunk: bool,
}

impl Home {
    pub async fn copy_profile(&self) -> anyhow::Result<()> {
        let (store, copies) = (self.cache.store(), self.disk.series(SIGNED_PROFILE));
        let version = signed::highest(store).await?;
        if self.copied_version().await < version
            && let run = signed::manifest(store, version).await?.contents.run
            && let Some(profiles) = store.get_json::<Tables>(&version_profile(run)).await?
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

    async fn copied_profiles(&self) -> Option<Tables> {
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
        let history = match &mut files.history {
            Some(History::Undated(file)) => Some(&mut **file).zip(earlier.history.as_ref()),
            Some(History::Dated(..)) | None => None,
        };
        for (file, earlier) in
            [Some((&mut files.current, &earlier.current)), history].into_iter().flatten().collect::<Vec<_>>()
        {
            if let Some(search) = file.file.search(earlier, bins) {
                binning::seek(&self.home, file, search).await?;
            }
        }
        Ok(files)
    }

    /// Halts the run on a finding that the order does not accept.
    pub async fn check(&self, material: &Material, order: &Order) -> Result<Checked, TrainerError> {
        let (earlier, doubt) = self.baseline(order.served_run).await?;
        let history = material.history.as_ref().map(|history| history.profile.clone());
        let mut now = Tables::new(material.preprocessing.clone(), material.current.profile.clone(), history);
        let (is_refitted, keeps_origin) = (order.preprocessing.is_none(), !order.accept_change);
        let (now, earlier) = blocking(move || {
            earlier.iter().for_each(|earlier| now.follow(earlier, keeps_origin && !is_refitted));
            (now, earlier)
        })
        .await;
        let (name, profiles) = (run_profile(self.run), wire::json(&now));
        // A later term finds it there already, and needs no room for it.
        if self.store().get(&name).await?.as_ref() != Some(&profiles) {
            self.store().put(&name, profiles).await?;
        }
        // A table is only pinned once it has passed.
        if order.pinned.is_some() {
            return Ok(Checked::default());
        }
        let successions = earlier.iter().map(|earlier| now.successions(earlier, is_refitted));
        let successions = Vec::from_iter(successions.flat_map(|(it, past)| [it].into_iter().chain(past)));
        let has_shrunk = successions.iter().any(Succession::has_shrunk);
        let has_lost_rows = successions.iter().any(Succession::has_lost_rows);
        let withdrawn = if has_lost_rows { self.withdrawn().await? } else { Vec::new() };
        let is_first = earlier.is_none();
        let needs_history = self.charter().require_history == Some(true);
        let mut findings = blocking(move || {
            let of_history = now.doubt_of_history(earlier.as_ref()).filter(|_| needs_history);
            let of_tables = now.findings(earlier.as_ref(), is_refitted, &withdrawn);
            Vec::from_iter(of_history.map(|it| ("", it)).into_iter().chain(of_tables))
        })
        .await;
        if !is_refitted {
            // Every column of these bins has been read, so one that seems gone was only added after they were fitted.
            findings.retain(|(_, it)| !matches!(it.change, Change::ColumnGone(_)));
        }
        if self.member() == self.charter().bank() {
            // An amendment that makes a column an application field, or the product, takes it out of the table.
            findings.retain(
                |(_, it)| !matches!(&it.change, Change::ColumnGone(name) if self.charter().has_field(name)),
            );
        }
        for (place, Finding { change, .. }) in &findings {
            tracing::warn!(run = self.run.0, "the data differs from the last version's: {place}{change}");
        }
        if let Some(changes) = Finding::halt(&findings).filter(|_| !order.accept_change) {
            let member = self.charter().name(self.member()).into();
            return Err(match is_first {
                true => DataError::Suspect { member, findings: changes }.into(),
                false => DataError::Collapsed { member, changes }.into(),
            });
        }
        let warning = |(place, Finding { change, halts })| match halts {
            true => format!("{place}{change}, which was accepted"),
            false => format!("{place}{change}"),
        };
        let warnings = doubt.map(String::from).into_iter().chain(findings.into_iter().map(warning)).collect();
        Ok(Checked { warnings, has_shrunk })
    }

    /// The customers whose latest update withdraws them. The bank's erasures count only at the bank, since it could
    /// otherwise decide whether another member's table passes.
    async fn withdrawn(&self) -> Result<Vec<CustomerKey>, TrainerError> {
        let log = LogView::read(self.store(), &LogCursor::EMPTY).await.map_err(TrainerError::Log)?;
        let is_bank = self.member() == self.charter().bank();
        let customers = move || {
            let index = log.index();
            let is_withdrawn = |customer: &CustomerKey| {
                let latest = index.history(customer).into_iter().max_by_key(|row| (row.position, row.row));
                latest.is_some_and(|row| row.kind == RowKind::Withdrawn)
            };
            let erased = index.register().customers().copied().filter(|_| is_bank);
            index.customers().filter(is_withdrawn).chain(erased).collect()
        };
        Ok(blocking(customers).await)
    }

    /// The served version's profiles, or else the newest that were signed for, with a warning if any are lost.
    async fn baseline(
        &self,
        served: Option<RunId>,
    ) -> Result<(Option<Tables>, Option<&'static str>), TrainerError> {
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
        let mut newest: Option<Tables> = self.store().get_json(SIGNED_PROFILE).await?;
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
