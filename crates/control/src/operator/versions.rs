//! What the bank's store holds of the versions that are kept.

use std::{
    collections::{HashMap, HashSet},
    io,
    pin::pin,
};

use anyhow::Context;
use bundle::{
    SealedRows, Subject,
    changes::Changes,
    charters::bank_keys_since,
    entries::{Base, Reader, Shelf},
};
use charter::{
    Charter, Contents, CustomerId, CustomerKey, Digest, ExplainedRows, Life, MemberId, Publication, Revision,
    RosterChange, Row, Slopes, Version,
};
use cluster::shards::{Source, Stored};
use commit::overlay::Head;
use data::{CustomerList, DataError, Roster};
use futures::TryStreamExt;
use model::{Heads, Layout};

use super::Operator;
use crate::{last_served::LastServed, ledger::keys, models};

const NO_VERSION: &str = "no version is served yet; run `tribunal train`";

/// What the bank holds from one member in one version, with every update so far.
pub struct Contributions {
    pub version: Version,
    pub revision: Revision,
    /// The one that the version was made under.
    pub charter: Charter,
    pub member: MemberId,
    sealed: (CustomerList, SealedRows),
    /// The embeddings that updates have put in place of the sealed ones.
    changed: HashMap<Row, Box<[u8]>>,
    known: Customers,
    /// Whom the served version knows, if this one is older.
    known_now: Option<Customers>,
    /// If this one is older, those who have been erased since, though the bank may have added them again.
    erased_since: HashSet<CustomerKey>,
}

impl Contributions {
    /// Each customer with their embedding. It is zeros until the member has answered for an added customer.
    pub fn iter(&self) -> impl Iterator<Item = (CustomerId, Box<[u8]>)> {
        let (list, seal) = &self.sealed;
        let sealed = |row| {
            let mut embedding = vec![0; seal.shape()[1]];
            seal.place(row).inspect(|&at| seal.read(at, &mut embedding));
            embedding.into()
        };
        self.known
            .iter(list)
            .filter(|(_, customer)| {
                self.known_now.as_ref().is_none_or(|now| {
                    now.row(&customer.key()).is_some() && !self.erased_since.contains(&customer.key())
                })
            })
            .map(move |(row, customer)| {
                (customer, self.changed.get(&row).cloned().unwrap_or_else(|| sealed(row)))
            })
    }
}

/// Whom a version knows, after its additions and erasures.
pub(super) struct Customers {
    roster: Roster,
    revision: Revision,
    pub added: Vec<CustomerId>,
    added_rows: HashMap<CustomerKey, Row>,
    erased: HashSet<Row>,
    /// The bank has withdrawn its record of these, so they are unknown until it sends another.
    withdrawn: HashSet<Row>,
    /// Also those who have been added again, and those whom the version never knew.
    pub ever_erased: Vec<CustomerKey>,
    /// Those among the added who had been erased at some time, under any version.
    pub returned: Vec<(CustomerKey, Life)>,
}

impl Customers {
    pub fn row(&self, key: &CustomerKey) -> Option<Row> {
        let row = self.added_rows.get(key).copied().or_else(|| self.roster.row_of_key(key));
        row.filter(|row| !self.erased.contains(row))
    }

    pub fn serves(&self, key: &CustomerKey) -> bool {
        self.row(key).is_some_and(|row| !self.withdrawn.contains(&row))
    }

    fn apply(&mut self, change: &RosterChange) {
        let ended = self.row(&change.key());
        self.erased.extend(ended);
        if ended.is_some() || matches!(change, RosterChange::Erased(_)) {
            self.ever_erased.push(change.key());
        }
        if let RosterChange::Added(customer, life) = *change {
            self.returned.extend((!life.is_empty()).then(|| (customer.key(), life)));
            self.added_rows.insert(customer.key(), Row((self.roster.len() + self.added.len()) as u32));
            self.added.push(customer);
        }
    }

    /// `sealed` has the roster's IDs.
    fn iter(&self, sealed: &CustomerList) -> impl Iterator<Item = (Row, CustomerId)> {
        let rows = (0..).map(Row).zip(sealed.iter().chain(self.added.iter().copied()));
        rows.filter(|(row, _)| !self.erased.contains(row))
    }
}

impl Operator {
    pub async fn served_version(&self) -> anyhow::Result<Version> {
        self.record().await?.serving.version().context(NO_VERSION)
    }

    /// The roster of the served version.
    pub async fn roster(&self) -> anyhow::Result<Roster> {
        self.roster_of(&self.kept(None).await?.manifest.contents).await
    }

    /// The head of updates that the ledger announces.
    pub async fn head(&self) -> anyhow::Result<Head> {
        Ok(keys::overlay(&self.ledger).await?.0)
    }

    /// The IDs that the served version knows: its roster's by row, and then those that were added.
    pub async fn customers(&self) -> anyhow::Result<CustomerList> {
        let served = self.kept(None).await?;
        let changes = self.changed_customers(&served).await?;
        let sealed = self.customers_of(&served.manifest.contents).await?;
        Ok(changes.map_or_else(|| sealed.clone(), |(gone, added)| sealed.amended(&gone, &added)))
    }

    /// Shows the first so many of the same, and fetches only the shards that have them.
    pub async fn show_customers(
        &self,
        count: usize,
        mut show: impl FnMut(CustomerId) -> io::Result<()>,
    ) -> anyhow::Result<()> {
        let served = self.kept(None).await?;
        let (contents, (gone, added)) =
            (&served.manifest.contents, self.changed_customers(&served).await?.unwrap_or_default());
        let (folder, mut rows, mut left) = (bundle::folder(contents.run), 0.., count);
        let mut show_some = |customers: &mut dyn Iterator<Item = Result<CustomerId, DataError>>| {
            let stays = |_: &_| rows.next().is_some_and(|row| gone.binary_search(&row).is_err());
            for customer in customers.filter(stays).take(left) {
                show(customer?)?;
                left -= 1;
            }
            anyhow::Ok(left)
        };
        match self.store.stored(&folder, self.list_digest(contents).await?).await? {
            Stored::Whole(file) => _ = show_some(&mut CustomerList::from_bytes(file)?.iter().map(Ok))?,
            Stored::Sharded(index) => {
                let mut shards = pin!(self.store.shards(&folder, &index));
                while let Some(shard) = shards.try_next().await?
                    && show_some(&mut CustomerList::in_piece(&shard))? > 0
                {}
            }
        }
        show_some(&mut added.into_iter().map(Ok)).map(drop)
    }

    /// The roster's rows that have been erased or withdrawn, in order, and the added customers who have not, if there is any change.
    async fn changed_customers(
        &self,
        served: &Publication,
    ) -> anyhow::Result<Option<(Vec<usize>, Vec<CustomerId>)>> {
        let cursors = self.head().await?.summary.cursors.remove(&served.version).unwrap_or_default();
        let bank = served.manifest.contents.place(&self.charter.label_holder);
        let has_banks_rows =
            bank.and_then(|it| cursors.get(it.index())).is_some_and(|it| it.log.position() > 0);
        if !has_banks_rows && cursors.iter().all(|cursor| cursor.roster_changes == 0) {
            return Ok(None);
        }
        let Customers { roster, added, mut erased, withdrawn, .. } = self.replay(served, |_, _| ()).await?;
        erased.extend(withdrawn);
        let mut gone =
            Vec::from_iter(erased.iter().map(|row| row.0 as usize).filter(|&row| row < roster.len()));
        gone.sort_unstable();
        let added = (roster.len() as u32..).zip(added).filter(|(row, _)| !erased.contains(&Row(*row)));
        Ok(Some((gone, added.map(|(_, customer)| customer).collect())))
    }

    /// Of a kept version, or of the served one. A customer who has been erased since is left out of either.
    pub async fn contributions(
        &self,
        version: Option<Version>,
        member: &str,
    ) -> anyhow::Result<Contributions> {
        let (publication, served) = (self.kept(version).await?, self.kept(None).await?);
        let (version, charter) = (publication.version, self.charter_of(&publication).await?);
        let member = charter.member_named(member).with_context(|| format!("in version {version}"))?;
        let width = Layout::of(&charter).embedding_bytes(member);
        let seal =
            SealedRows::load(&self.store, &publication.manifest, Subject::Embeddings(member), width).await?;
        let mut changed = HashMap::new();
        let update = |author, changes: &Changes| {
            for change in changes.iter().filter(|_| author == member) {
                match seal.place(change.row).filter(|_| change.restores_the_seal()) {
                    Some(_) => changed.remove(&change.row),
                    None => changed.insert(change.row, change.embedding.into()),
                };
            }
        };
        let known = self.replay(&publication, update).await?;
        let known_now =
            if version < served.version { Some(self.replay(&served, |_, _| ()).await?) } else { None };
        let erased_since = match known_now {
            Some(_) => {
                self.erased_since(&self.banks_log().await?, &publication.manifest.contents, &known.returned)
                    .await?
            }
            None => HashSet::new(),
        };

        let sealed = (self.customers_of(&publication.manifest.contents).await?, seal);
        Ok(Contributions {
            version,
            revision: known.revision,
            charter,
            member,
            sealed,
            changed,
            known,
            known_now,
            erased_since,
        })
    }

    /// Reads a version's updates without loading its bundle, and shows each member's changes in order.
    pub(super) async fn replay(
        &self,
        publication: &Publication,
        mut show: impl FnMut(MemberId, &Changes),
    ) -> anyhow::Result<Customers> {
        let roster = self.roster_of(&publication.manifest.contents).await?;
        let charter = self.charter_of(publication).await?;
        let keys = bank_keys_since(&self.store, &charter, &self.charter).await?;
        let bank = charter.bank();
        let base = Base::new(publication, charter, keys, roster.clone());
        let head = Shelf(self.store.clone()).later_than(self.head().await?, &base.bank_keys).await?;
        let (added, added_rows, erased, withdrawn, ever_erased, returned) = Default::default();
        let mut customers = Customers {
            roster,
            revision: head.revision,
            added,
            added_rows,
            erased,
            withdrawn,
            ever_erased,
            returned,
        };
        let mut reader = Reader::new(&self.store, base.into());
        while let Some(entries) = reader.next(&head).await? {
            for (member, changes) in entries.iter().flat_map(|entry| &entry.changes) {
                changes.roster_changes.iter().for_each(|change| customers.apply(change));
                for change in changes.iter().filter(|_| *member == bank && !changes.lack_positions()) {
                    match change.is_withdrawal() {
                        true => customers.withdrawn.insert(change.row),
                        false => customers.withdrawn.remove(&change.row),
                    };
                }
                show(*member, changes);
            }
        }
        Ok(customers)
    }

    pub(super) async fn customers_of(&self, contents: &Contents) -> anyhow::Result<CustomerList> {
        let list = self.list_digest(contents).await?;
        Ok(CustomerList::from_bytes(self.store.cut(&bundle::folder(contents.run), list).await?.file)?)
    }

    async fn list_digest(&self, contents: &Contents) -> anyhow::Result<Digest> {
        Ok(match self.store.stored(&bundle::folder(contents.run), contents.roster).await? {
            Stored::Whole(file) => Roster::from_bytes(file)?.list_digest(),
            Stored::Sharded(index) => Roster::list_digest_in(&index.header)?,
        })
    }

    async fn roster_of(&self, contents: &Contents) -> anyhow::Result<Roster> {
        Ok(Roster::from_bytes(self.store.cut(&bundle::folder(contents.run), contents.roster).await?.file)?)
    }

    /// The heads of any version that was published, or of the served one, for an auditor.
    pub async fn heads(&self, version: Option<Version>) -> anyhow::Result<bytes::Bytes> {
        Ok(models::load(&self.store, self.or_served(version).await?).await?.1)
    }

    pub async fn or_served(&self, version: Option<Version>) -> anyhow::Result<Version> {
        if let Some(version) = version { Ok(version) } else { self.served_version().await }
    }

    /// The members that made any version that was published, or the served one.
    pub async fn members(&self, version: Option<Version>) -> anyhow::Result<Vec<String>> {
        Ok(models::load(&self.store, self.or_served(version).await?).await?.0.member_names())
    }

    /// What a member needs to give its reasons under a published version, by default the served one.
    /// It covers all of that version's updates so far.
    pub async fn slopes(&self, version: Option<Version>, member: &str) -> anyhow::Result<Slopes> {
        let version = self.or_served(version).await?;
        let (charter, _) = models::load(&self.store, version).await?;
        let id = charter.member_named(member).with_context(|| format!("in version {version}"))?;
        let rows = self.last_served(version).await?.and_then(|it| it.rows(id, charter.bank()));
        let rows = rows.with_context(|| {
            format!(
                "the bank's store has lost which rows version {version} served last; export slopes with the member's \
                 `--position` from the decision"
            )
        })?;
        self.slopes_for(version, member, rows).await
    }

    pub async fn slopes_for(
        &self,
        version: Version,
        member: &str,
        rows: ExplainedRows,
    ) -> anyhow::Result<Slopes> {
        let (charter, heads) = models::load(&self.store, version).await?;
        let id = charter.member_named(member).with_context(|| format!("in version {version}"))?;
        let heads = Heads::from_bytes(&Layout::of(&charter), &heads)?;
        let (slopes, typical) = (heads.slopes(id).to_vec(), heads.typical(id).to_vec());
        let signed_as = models::signed_as(&self.store, version, id).await?;
        Ok(Slopes {
            member: member.into(),
            version,
            signed_as,
            rows,
            slopes,
            typical,
            charter: charter.to_toml(),
        })
    }

    /// `None` if the bank's store has lost it, and the version is no longer kept.
    async fn last_served(&self, version: Version) -> anyhow::Result<Option<LastServed>> {
        let (announced, serving) = (self.head().await?, self.record().await?.serving);
        // A ledger that has been put back announces less than was served, and may want a version that has since gone.
        let shelf = Shelf(self.store.clone());
        let is_behind = shelf.newest().await?.revision > announced.revision;
        if (is_behind || serving.wanted().all(|it| it.version != version))
            && let Some(filed) = LastServed::filed(&self.store, version).await?
        {
            return Ok(Some(filed));
        }
        let Some(kept) = serving.kept().chain(&serving.departed).find(|it| it.version == version) else {
            return Ok(None);
        };
        let head = match is_behind {
            true => {
                let keys = bank_keys_since(&self.store, &self.charter_of(kept).await?, &self.charter).await?;
                shelf.later_than(announced, &keys).await?
            }
            false => announced,
        };
        LastServed::read(&self.store, &self.charter, kept, &head).await.map(Some)
    }

    /// The charter that a version was made under.
    async fn charter_of(&self, publication: &Publication) -> anyhow::Result<Charter> {
        self.charter_in(&publication.manifest.contents).await
    }

    pub(super) async fn charter_in(&self, contents: &Contents) -> anyhow::Result<Charter> {
        let text = self.store.load(&bundle::folder(contents.run), contents.charter).await?;
        Ok(Charter::from_toml(str::from_utf8(&text)?)?)
    }

    pub(super) async fn kept(&self, version: Option<Version>) -> anyhow::Result<Publication> {
        let serving = self.record().await?.serving;
        let version = version.or(serving.version()).context(NO_VERSION)?;
        let kept = serving.kept().find(|kept| kept.version == version);
        kept.cloned().with_context(|| format!("version {version} is not kept"))
    }
}
