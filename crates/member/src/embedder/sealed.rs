//! What it takes to embed a row under one version: its preprocessing, its towers and its table.

use std::{
    collections::VecDeque,
    sync::{Arc, Weak},
};

use anyhow::{Context, Result};
use charter::{Charter, Contents, Digest, SignedVersion};
use cluster::{blocking, cache::Cache, folders, on_own_thread, shards::Source, store::Store, wire};
use data::{Roster, RowBinner, Rows};
use model::{Layout, Towers};
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use updates::version_table::VersionTable;

use super::{fallback::Clearance, loaded_once::LoadedOnce, newcomers::Newcomers};
use crate::{archive::TableId, nulls, signed, waiting};

/// The active version, the next, and the one that a slow gateway may still name.
const LOADED_VERSIONS: usize = 3;

pub struct Sealed {
    pub contents: Contents,
    /// The highest position that the version's table contains. New submissions must be numbered above it.
    pub highest_position: u64,
    pub binner: RowBinner,
    pub embedding_bytes: usize,
    pub newcomers: Newcomers,
    pub clearance: Mutex<Option<Clearance>>,
    /// See [`nulls`].
    nulls_through: u64,
    towers: Towers,
    /// The roster is large, so it is fetched only where there may be updates.
    table: Arc<TableCell>,
}

/// Some rows as one version reads them.
pub struct Cells {
    all: Vec<u8>,
    width: usize,
    are_withheld: Vec<bool>,
}

impl Cells {
    pub fn of(&self, line: usize) -> Option<&[u8]> {
        (!self.are_withheld[line]).then(|| &self.all[line * self.width..][..self.width])
    }
}

type TableCell = LoadedOnce<Arc<VersionTable>>;

/// Whoever wants a version first fills it, and the others wait.
type Slot = Arc<OnceCell<Arc<Sealed>>>;

/// Loads versions from the member's store, and holds the few that are in use.
pub struct Versions {
    pub cache: Cache,
    /// Where this node keeps its copy of the notes of additions, unless its disk has failed.
    pub own_notes: Option<Store>,
    member: String,
    loaded: Mutex<VecDeque<(Digest, Slot)>>,
    /// The tables that a version in use has, or that somebody is loading. Versions with the same contents share one.
    tables: Mutex<Vec<(Contents, Weak<TableCell>)>>,
}

impl Versions {
    pub fn new(cache: Cache, own_notes: Option<Store>, member: &str) -> Self {
        Self { cache, own_notes, member: member.into(), loaded: Mutex::default(), tables: Mutex::default() }
    }

    pub async fn get(&self, version: &SignedVersion) -> Result<Arc<Sealed>> {
        let cell = {
            let mut loaded = self.loaded.lock();
            let held = loaded.iter().position(|(manifest, _)| *manifest == version.manifest);
            let (_, cell) = held.and_then(|at| loaded.remove(at)).unwrap_or_default();
            loaded.push_front((version.manifest, cell.clone()));
            loaded.truncate(LOADED_VERSIONS);
            cell
        };
        let unloadable = || format!("cannot load version {} from the member's store", version.version);
        cell.get_or_try_init(|| self.load(version)).await.cloned().with_context(unloadable)
    }

    pub async fn with_table(&self, version: &SignedVersion) -> Result<(Arc<Sealed>, Arc<VersionTable>)> {
        let sealed = self.get(version).await?;
        let table = match sealed.table.get() {
            Some(table) => table,
            None => self.table_of(&sealed.contents).await?,
        };
        Ok((sealed, table))
    }

    pub fn table_in_use(&self, version: &SignedVersion) -> Option<Arc<VersionTable>> {
        let loaded = self.loaded.lock();
        loaded.iter().find(|(manifest, _)| *manifest == version.manifest)?.1.get()?.table.get()
    }

    /// The versions that the bank still keeps, as far as the member's store knows.
    pub async fn kept(&self) -> Result<Vec<Contents>> {
        let (store, mut kept) = (self.cache.store(), Vec::new());
        for manifest in signed::manifests(store).await? {
            let contents = manifest.contents;
            // A version's charter goes when the bank no longer keeps the version.
            if contents.place(&self.member).is_some()
                && !kept.contains(&contents)
                && !store.list(&folders::sealed(contents.run, "charter")).await?.is_empty()
            {
                kept.push(contents);
            }
        }
        Ok(kept)
    }

    /// A version's table. All who want it while it loads share that load.
    pub async fn table_of(&self, contents: &Contents) -> Result<Arc<VersionTable>> {
        let fetch = || {
            self.clear_disk();
            let (cache, contents, member) = (self.cache.clone(), contents.clone(), self.member.clone());
            async move {
                let roster = load_roster(cache.clone(), &contents).await?;
                Ok(waiting::version_table(cache.store(), &contents, &member, roster).await?.into())
            }
        };
        self.cell_of(contents).get_or_load(fetch).await
    }

    fn cell_of(&self, contents: &Contents) -> Arc<TableCell> {
        let mut tables = self.tables.lock();
        tables.retain(|(_, cell)| cell.strong_count() > 0);
        let held = tables.iter().filter(|(of, _)| of == contents).find_map(|(_, cell)| cell.upgrade());
        held.unwrap_or_else(|| {
            let cell = Arc::new(LoadedOnce::new());
            tables.push((contents.clone(), Arc::downgrade(&cell)));
            cell
        })
    }

    /// Deletes the copies of rosters that are neither in use nor being loaded.
    pub fn clear_disk(&self) {
        let tables = self.tables.lock();
        let held = tables.iter().filter(|(_, cell)| cell.strong_count() > 0);
        self.cache.keep_only(held.map(|(contents, _)| folders::sealed(contents.run, "roster")).collect());
    }

    async fn load(&self, version: &SignedVersion) -> Result<Arc<Sealed>> {
        let store = self.cache.store();
        let contents = signed::exactly(store, version).await?.contents;
        let member = contents.place(&self.member).context("its manifest leaves this member out")?;
        let load = async |kind, digest| store.load(&folders::sealed(contents.run, kind), digest).await;
        let (charter, towers, preprocessing, nulls_through) = tokio::try_join!(
            load("charter", contents.charter),
            load("towers", contents.towers[member.index()]),
            load("preprocessing", contents.preprocessing[member.index()]),
            nulls::accepted_through(store, contents.run),
        )?;
        let (store, table) = (store.clone(), TableId::of(&contents, &self.member));
        let (disk, cell) = (self.own_notes.clone(), self.cell_of(&contents));
        blocking(move || {
            let binner = RowBinner::new(wire::document(&preprocessing)?);
            let layout = Layout::of(&Charter::from_toml(&String::from_utf8_lossy(&charter))?);
            Ok(Arc::new(Sealed {
                highest_position: contents.positions[member.index()],
                contents,
                newcomers: Newcomers::new(store, disk, table, binner.preprocessing.clone()),
                clearance: Mutex::default(),
                binner,
                embedding_bytes: layout.embedding_bytes(member),
                nulls_through,
                towers: Towers::from_bytes(&layout, member, &towers)?,
                table: cell,
            }))
        })
        .await
    }
}

/// Loading a roster takes enough memory to hold up the pings, so it is done on a thread of its own.
async fn load_roster(cache: Cache, contents: &Contents) -> Result<Roster> {
    let (folder, digest) = (folders::sealed(contents.run, "roster"), contents.roster);
    on_own_thread(async move { Ok(Roster::from_bytes(cache.cut(&folder, digest).await?.file)?) }).await
}

impl Sealed {
    /// The cells of each of the rows at these positions, unless it must be withheld. Each is judged alone, as `reasons`
    /// judges it, so its cells do not depend on the rows that came with it.
    pub fn cells(&self, rows: &Rows, positions: &[u64]) -> Cells {
        let (all, unreadable) = self.binner.bin_each(rows);
        let misfit =
            |at: usize| unreadable[at].zip(Some(positions[at]).filter(|&it| it > self.nulls_through));
        if let Some((column, position)) = (0..rows.len()).find_map(misfit) {
            tracing::warn!(
                "the version of run {} cannot read `{column}` in the update at position {position}, so this member \
                 counts as missing for some of its customers; hand their rows in again with that column",
                self.contents.run
            );
        }
        let (width, are_withheld) = (self.binner.preprocessing.columns().len(), (0..rows.len()).map(misfit));
        Cells { are_withheld: are_withheld.map(|it| it.is_some()).collect(), all, width }
    }

    /// Exactly as a seal would embed these rows of cells.
    pub fn embed(&self, rows: &[&[u8]]) -> Vec<u8> {
        let (decode, inputs) = (self.binner.preprocessing.decoder(), self.towers.inputs().max(1));
        self.towers.embed(rows.len(), |range, out| {
            rows[range].iter().zip(out.chunks_exact_mut(inputs)).for_each(|(cells, out)| decode(cells, out));
        })
    }
}
