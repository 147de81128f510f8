//! What a run stores beside a table's shards, so that updates can be applied to it.
//!
//! The shards have only the roster's rows. But if the table contains an update for a customer whom the bank adds later,
//! the table's row is the newer. So the run keeps what the table says of each customer who has a row waiting in the log.
//! Those are held in memory. Everyone else's rows are among the [`strangers`](crate::strangers).

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    io::BufReader,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use charter::{Charter, Contents, CustomerId, CustomerKey, Life, Lives};
use cluster::{
    blocking, folders,
    store::{Store, StoreError, unless_lost},
    wire,
};
use data::{DataError, Preprocessing, Roster, SortedFile};
use serde::{Deserialize, Serialize};
use updates::{
    Loss,
    rule::Contains,
    tables::MembersLog,
    version_table::{KeptRow, LeftOut, RosterLives, VersionTable, WithheldReturns},
};

use crate::archive::TableId;

/// The format that is written. The earlier ones are still read, since a kept version may be from an earlier release.
const FORMAT: u8 = 4;
/// If a table has more customers than this who are not on the roster, it counts as having anyone.
const LISTED_STRANGERS: usize = 1 << 20;

/// The [hint](updates::version_table::hint) of each of a table's customers who are not on the roster, until there are too many to list.
#[derive(Clone, Default)]
pub struct Hints(Vec<u32>);

impl Hints {
    pub fn extend(&mut self, more: Vec<u32>) {
        if self.0.len() <= LISTED_STRANGERS {
            self.0.extend(more);
        }
    }
}

/// See [`VersionTable`] for the fields.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Waiting {
    contains: Contains,
    #[serde(skip)]
    kept: HashMap<CustomerKey, KeptRow>,
    strangers: Option<Vec<u32>>,
    keeps_strangers: bool,
    /// In order, so that the same table gives the same bytes.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    withheld: BTreeMap<CustomerKey, Option<CustomerId>>,
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    left_out: LeftOut,
    /// Only in an earlier format: the updates that were lost when the table was read, whose customers were not kept.
    #[serde(skip_serializing)]
    lost: Vec<Loss>,
}

/// Nothing stores these rows again once their version has been announced.
#[derive(Debug, thiserror::Error)]
#[error("its store lacks the table's rows for new customers; run `refresh`")]
pub struct Absent;

/// For a version that is still kept.
pub async fn version_table(
    store: &Store,
    contents: &Contents,
    member: &str,
    roster: Roster,
) -> Result<VersionTable> {
    let charter = TableId::of(contents, member).load(store, "charter", contents.charter).await?;
    let bank = Charter::from_toml(str::from_utf8(&charter)?)?.label_holder;
    table_with_bank(store, contents, member, &bank, roster).await
}

/// For any version that the member can still explain.
pub async fn table_with_bank(
    store: &Store,
    contents: &Contents,
    member: &str,
    bank: &str,
    roster: Roster,
) -> Result<VersionTable> {
    let (table, is_banks) = (TableId::of(contents, member), member == bank);
    let place = contents.place(member).context("its manifest leaves this member out")?;
    let preprocessing = table.load(store, "preprocessing", contents.preprocessing[place.index()]).await?;
    let columns = wire::document::<Preprocessing>(&preprocessing)?.columns().len();
    let former = formerly_contained(contents, member);
    // Earlier releases stored nothing for the bank, or for a table that contained no update.
    let Waiting { contains, kept, strangers, keeps_strangers, withheld, left_out, lost } = match &former {
        Some(contains) if is_banks || *contains == Contains::NOTHING => Waiting::default(),
        _ => Waiting::load(store, table, columns).await?,
    };
    let lives = match (formerly_contained(contents, bank), contents.lives_file()) {
        (Some(banks), _) => RosterLives::Unlisted {
            bank: bank.into(),
            banks_position: banks.stated,
            saw_every_row: lost.is_empty(),
        },
        (None, Some(digest)) => {
            RosterLives::Listed(Lives::from_bytes(&table.load(store, "lives", digest).await?)?)
        }
        (None, None) => RosterLives::Listed(Lives::default()),
    };
    Ok(VersionTable {
        contains: former.unwrap_or(contains),
        roster,
        lives,
        kept,
        withheld: withheld.into_iter().collect(),
        left_out,
        strangers,
        keeps_strangers,
        is_banks,
    })
}

/// What the member's table in a version contains, unless the store has lost that.
pub async fn contains(store: &Store, contents: &Contents, member: &str) -> Result<Option<Contains>> {
    Ok(contains_and_left_out(store, contents, member).await?.map(|(contains, _)| contains))
}

pub async fn contains_and_left_out(
    store: &Store,
    contents: &Contents,
    member: &str,
) -> Result<Option<(Contains, LeftOut)>> {
    if let Some(contains) = formerly_contained(contents, member) {
        return Ok(Some((contains, LeftOut::new())));
    }
    let Some(object) = find(store, TableId::of(contents, member), FORMAT).await? else { return Ok(None) };
    let mut line = serde_json::Deserializer::from_reader(BufReader::new(zstd::Decoder::new(&object[..])?));
    let Waiting { contains, left_out, .. } = Waiting::deserialize(&mut line)?;
    Ok(Some((contains, left_out)))
}

/// Before 5.0.0, the manifest's position said all.
fn formerly_contained(contents: &Contents, member: &str) -> Option<Contains> {
    let position = contents.place(member).and_then(|place| contents.positions.get(place.index()));
    contents.lives.is_none().then(|| Contains::up_to(position.copied().unwrap_or(0)))
}

impl Waiting {
    /// It blocks.
    pub fn of(
        log: &MembersLog,
        file: &SortedFile,
        contains: Contains,
        roster: &Roster,
        lives: &Lives,
        (hints, keeps_strangers): (Hints, bool),
    ) -> Result<Self, DataError> {
        let strangers =
            (hints.0.len() <= LISTED_STRANGERS).then(|| BTreeSet::from_iter(hints.0).into_iter().collect());
        Ok(Self {
            kept: log.kept_rows(file, &contains, roster, lives, !keeps_strangers)?,
            contains,
            strangers,
            keeps_strangers,
            ..Self::default()
        })
    }

    pub fn with(self, withheld: WithheldReturns, left_out: LeftOut) -> Self {
        Self { withheld: withheld.into_iter().collect(), left_out, ..self }
    }

    /// One line of JSON comes first. Each customer then has a key, a life, a byte that says whether cells follow, and those.
    pub async fn save(self, store: &Store, table: TableId) -> Result<(), StoreError> {
        let compress = move || {
            let mut bytes = [&wire::json(&self)[..], b"\n"].concat();
            let mut rows = Vec::from_iter(self.kept);
            rows.sort_unstable_by_key(|&(customer, _)| customer);
            for (customer, KeptRow { life, cells }) in rows {
                bytes.extend(customer.0.into_iter().chain(life.0).chain([cells.is_some().into()]));
                bytes.extend(cells.unwrap_or_default());
            }
            Bytes::from(zstd::bulk::compress(&bytes, 1).expect("memory takes any write"))
        };
        store.save(&folder(table, FORMAT), blocking(compress).await).await.map(drop)
    }

    pub async fn is_stored(store: &Store, table: TableId) -> Result<bool, StoreError> {
        Ok(find(store, table, FORMAT).await?.is_some())
    }

    async fn load(store: &Store, table: TableId, columns: usize) -> Result<Self> {
        for format in (1..=FORMAT).rev() {
            if let Some(found) = find(store, table, format).await? {
                let decoded = blocking(move || Self::decode(&found, format, columns)).await;
                return decoded.context("the table's rows for new customers are damaged; run `refresh`");
            }
        }
        Err(Absent.into())
    }

    /// In the earlier formats each customer has only a key and cells. The first has no line of JSON.
    fn decode(object: &[u8], format: u8, columns: usize) -> Result<Self> {
        let bytes = zstd::decode_all(object)?;
        let mut parts = bytes.splitn(2, |&byte| byte == b'\n');
        let line = parts.next().unwrap_or_default();
        let mut rest = if format == 1 { &bytes[..] } else { parts.next().unwrap_or_default() };
        let mut waiting = match format {
            1 => Self::default(),
            2 => Self { lost: serde_json::from_slice(line)?, ..Self::default() },
            _ => serde_json::from_slice(line)?,
        };
        while !rest.is_empty() {
            let mut take = |bytes| rest.split_off(..bytes).context("they end in part of a row");
            let customer = CustomerKey(take(size_of::<CustomerKey>())?.try_into()?);
            let (life, has_cells) = match format {
                FORMAT => (Life(take(size_of::<Life>())?.try_into()?), take(1)?[0]),
                _ => (Life::EMPTY, 1),
            };
            ensure!(has_cells <= 1, "a row has another length");
            let cells = (has_cells == 1).then(|| take(columns).map(<[u8]>::to_vec)).transpose()?;
            waiting.kept.insert(customer, KeptRow { life, cells });
        }
        Ok(waiting)
    }
}

/// Two trainers may each have saved one. Either will do, since they agree on every customer whom both have kept.
async fn find(store: &Store, table: TableId, format: u8) -> Result<Option<Bytes>, StoreError> {
    let folder = folder(table, format);
    for name in store.list(&folder).await? {
        if let Some(Ok(digest)) = name.rsplit('/').next().map(str::parse)
            && let Some(found) = unless_lost(store.load(&folder, digest).await)?
        {
            return Ok(Some(found));
        }
    }
    Ok(None)
}

/// Each format has a folder of its own, so a node that does not know it finds nothing, and says so.
fn folder(TableId { run, listing }: TableId, format: u8) -> String {
    let number = if format == 1 { String::new() } else { format!("{format}-") };
    format!("{}/{number}{listing}", folders::sealed(run, "waiting"))
}

#[cfg(test)]
mod tests {
    use charter::{Digest, RunId};
    use cluster::store::StoreConfig;

    use super::*;

    const TABLE: TableId = TableId { run: RunId(1), listing: Digest([7; 32]) };

    /// The first format had no line of JSON, and lay in a folder without a number.
    #[tokio::test]
    async fn rows_are_never_found_by_a_reader_of_another_format() {
        let disk = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(disk.path())).unwrap();
        let waiting = || {
            let present = (CustomerKey([1; 32]), KeptRow { life: Life::EMPTY, cells: Some(vec![7]) });
            let absent = (CustomerKey([0; 32]), KeptRow { life: Life([3; 16]), cells: None });
            Waiting { contains: Contains::up_to(5), kept: [present, absent].into(), ..Waiting::default() }
        };
        waiting().save(&store, TABLE).await.unwrap();
        assert!(store.list(&folder(TABLE, 1)).await.unwrap().is_empty(), "an earlier build would misread it");
        assert_eq!(Waiting::load(&store, TABLE, 1).await.unwrap(), waiting());
    }

    #[tokio::test]
    async fn the_rows_of_a_version_from_an_earlier_release_are_still_read() {
        let known = CustomerKey([b'\n'; 32]);
        let lines = ["", "[{\"first\":4,\"last\":5}]\n", "{\"lost\":[],\"strangers\":[9]}\n"];
        for (format, line) in (1..).zip(lines) {
            let disk = tempfile::tempdir().unwrap();
            let store = Store::open(&StoreConfig::folder(disk.path())).unwrap();
            let bytes = [line.as_bytes(), &known.0, &[7, 8]].concat();
            store
                .save(&folder(TABLE, format), zstd::bulk::compress(&bytes, 1).unwrap().into())
                .await
                .unwrap();
            let waiting = Waiting::load(&store, TABLE, 2).await.unwrap();
            assert_eq!(
                waiting.kept,
                [(known, KeptRow { life: Life::EMPTY, cells: Some(vec![7, 8]) })].into()
            );
            assert_eq!(waiting.lost.is_empty(), format != 2);
            assert!(Waiting::load(&store, TABLE, 3).await.is_err(), "the rows have another length");
        }
    }
}
