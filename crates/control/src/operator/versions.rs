//! What the bank's store holds of the versions that are kept.

use anyhow::Context;
use bundle::SealedRows;
use charter::{Charter, Contents, MemberId, Publication, Slopes, Version};
use data::{CustomerList, Roster};
use model::{Heads, Layout};

use super::Operator;
use crate::models;

const NO_VERSION: &str = "no version is served yet; run `tribunal train`";

/// What the bank holds from one member in one version.
pub struct Contributions {
    pub version: Version,
    /// The one that the version was made under.
    pub charter: Charter,
    pub member: MemberId,
    pub customers: CustomerList,
    pub embeddings: SealedRows,
}

impl Operator {
    pub async fn served_version(&self) -> anyhow::Result<Version> {
        self.record().await?.serving.version().context(NO_VERSION)
    }

    /// The roster of the served version.
    pub async fn roster(&self) -> anyhow::Result<Roster> {
        self.roster_of(&self.kept(None).await?.manifest.contents).await
    }

    /// The IDs on the served version's roster, by row.
    pub async fn customers(&self) -> anyhow::Result<CustomerList> {
        self.customers_of(&self.kept(None).await?.manifest.contents).await
    }

    /// Of a kept version, or of the served one.
    pub async fn contributions(
        &self,
        version: Option<Version>,
        member: &str,
    ) -> anyhow::Result<Contributions> {
        let publication = self.kept(version).await?;
        let charter = self.charter_of(&publication).await?;
        let member =
            charter.member_named(member).with_context(|| format!("in version {}", publication.version))?;
        Ok(Contributions {
            version: publication.version,
            charter,
            member,
            customers: self.customers_of(&publication.manifest.contents).await?,
            embeddings: SealedRows::load(&self.store, &publication.manifest, member).await?,
        })
    }

    async fn customers_of(&self, contents: &Contents) -> anyhow::Result<CustomerList> {
        let list = self.roster_of(contents).await?.list_digest();
        Ok(CustomerList::from_bytes(self.store.load(&bundle::folder(contents.run), list).await?)?)
    }

    async fn roster_of(&self, contents: &Contents) -> anyhow::Result<Roster> {
        Ok(Roster::from_bytes(self.store.load(&bundle::folder(contents.run), contents.roster).await?)?)
    }

    /// The heads of any version that was published, or of the served one, for an auditor.
    pub async fn heads(&self, version: Option<Version>) -> anyhow::Result<bytes::Bytes> {
        Ok(models::load(&self.store, self.or_served(version).await?).await?.1)
    }

    async fn or_served(&self, version: Option<Version>) -> anyhow::Result<Version> {
        if let Some(version) = version { Ok(version) } else { self.served_version().await }
    }

    /// The members that made any version that was published, or the served one.
    pub async fn members(&self, version: Option<Version>) -> anyhow::Result<Vec<String>> {
        Ok(models::load(&self.store, self.or_served(version).await?).await?.0.member_names())
    }

    /// What a member needs to name its reasons under any version that was published, or the served one.
    pub async fn slopes(&self, version: Option<Version>, member: &str) -> anyhow::Result<Slopes> {
        let version = self.or_served(version).await?;
        let (charter, heads) = models::load(&self.store, version).await?;
        let id = charter.member_named(member).with_context(|| format!("in version {version}"))?;
        let heads = Heads::from_bytes(&Layout::of(&charter), &heads)?;
        let (slopes, typical) = (heads.slopes(id).to_vec(), heads.typical(id).to_vec());
        let signed_as = models::signed_as(&self.store, version, id).await?;
        Ok(Slopes { member: member.into(), version, signed_as, slopes, typical, charter: charter.to_toml() })
    }

    /// The charter that a version was made under.
    async fn charter_of(&self, publication: &Publication) -> anyhow::Result<Charter> {
        let contents = &publication.manifest.contents;
        let text = self.store.load(&bundle::folder(contents.run), contents.charter).await?;
        Ok(Charter::from_toml(str::from_utf8(&text)?)?)
    }

    async fn kept(&self, version: Option<Version>) -> anyhow::Result<Publication> {
        let serving = self.record().await?.serving;
        let version = version.or(serving.version()).context(NO_VERSION)?;
        let kept = serving.kept().find(|kept| kept.version == version);
        kept.cloned().with_context(|| format!("version {version} is not kept"))
    }
}
