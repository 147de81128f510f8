//! A charter on disk: `NAME.toml`, and its members' signatures beside it in `NAME.signatures`.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use charter::{Charter, MemberSet, Signatures, SignedCharter};

use super::{Authorities, Keys};
use crate::files::{self, Readers};

pub struct CharterFile {
    path: PathBuf,
    pub text: String,
    /// Not to be acted on before [`Self::signed`].
    pub draft: Charter,
    signatures: Signatures,
}

impl CharterFile {
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let (text, beside) = (files::read(path)?, Self::signatures_of(path));
        let invalid = || format!("{} is not a valid charter", path.display());
        let draft = Charter::from_toml(&text).with_context(invalid)?;
        Authorities::of(&draft).with_context(invalid)?;
        let signatures = if beside.exists() { files::read_toml(&beside)? } else { Signatures::default() };
        Ok(Self { path: path.to_owned(), text, draft, signatures })
    }

    fn signatures_of(charter: &Path) -> PathBuf {
        charter.with_extension("signatures")
    }

    pub fn unsigned_by(&self) -> MemberSet {
        self.signatures.lacking(&self.text, &self.draft)
    }

    pub fn with_signatures(&self) -> SignedCharter {
        SignedCharter { text: self.text.clone(), signatures: self.signatures.clone() }
    }

    /// The charter, if every member has signed it.
    pub fn signed(self) -> anyhow::Result<Charter> {
        ensure!(
            self.unsigned_by().is_empty(),
            "{} lacks a valid signature from {}: each must run `tribunal charter sign` on this very file, \
             whose signatures belong in {}. Any edit voids them all",
            self.path.display(),
            self.draft.names(self.unsigned_by()).join(", "),
            Self::signatures_of(&self.path).display(),
        );
        Ok(self.draft)
    }

    /// Adds one member's signature, if the charter lists that member's card as the member made it.
    pub fn sign(&mut self, keys: &Keys) -> anyhow::Result<()> {
        let card = keys.card();
        ensure!(
            self.draft.members.contains(card),
            "{} does not list {}'s card as it is now, so it was not signed; have it drafted or amended with that card",
            self.path.display(),
            card.name,
        );
        self.signatures.add(&self.text, &self.draft, &card.name, keys.secret());
        files::replace(&Self::signatures_of(&self.path), &toml::to_string(&self.signatures)?, Readers::Anyone)
    }
}
