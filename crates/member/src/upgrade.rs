//! What a node does about a store that an earlier release wrote.

use std::{collections::BTreeSet, path::Path};

use anyhow::{Context, Result};
use charter::{Secret, Version};
use cluster::{Node, store::Store};
use updates::former::{self, Bank};

use crate::signed;

/// Converts the log of updates, unless that is done. An embedder names the folder of its journal.
pub async fn convert_log(node: &Node, store: &Store, secret: &Secret, journal: Option<&Path>) -> Result<()> {
    if !journal.is_some_and(former::has_journal) && former::is_converted(store).await? {
        return Ok(());
    }
    let bank = match node.identity.peer().member == node.charter.bank() {
        true => Some(bank(node, store, secret).await?),
        false => None,
    };
    let converted = former::convert(store, journal, bank, signed::highest(store).await?).await;
    converted.context("cannot convert the log of updates")
}

async fn bank(node: &Node, store: &Store, secret: &Secret) -> Result<Bank> {
    let manifests = signed::numbered_manifests(store).await?;
    let mut names = BTreeSet::from_iter(node.charter.member_names());
    names.extend(manifests.iter().flat_map(|(_, manifest)| manifest.contents.members.clone()));
    let with_last_absence = |name: String| {
        let absences = manifests.iter().filter(|(_, manifest)| manifest.contents.place(&name).is_none());
        let last = absences.map(|&(version, _)| version).max().unwrap_or(Version(0));
        (name, last)
    };
    let members = names.into_iter().map(with_last_absence).collect();
    Ok(Bank { name: node.identity.name().into(), secret: secret.clone(), members })
}
