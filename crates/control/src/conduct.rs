//! The members' conduct, as the bank's store keeps it. Each coordinator and gateway has a [`Sheet`] of its own for
//! each day, and so has each veto. The sheets are tiny, and are never deleted. No promise rests on them.

use std::{collections::BTreeMap, convert::Infallible, iter, time::Duration};

use chrono::NaiveDate;
use cluster::{
    Node,
    quota::{Breach, Spender},
    store::{Store, StoreError},
    wire,
};
use futures::{StreamExt, TryStreamExt, stream};
pub use report::Sheet;
use report::{Veto, day_of};
use tokio::time::sleep;

use crate::clock;

/// Followed by `<day>/<sheet>`.
const FOLDER: &str = "conduct";
/// A node that is killed loses what it has counted in this long.
const SAVE_EVERY: Duration = Duration::from_secs(2);
const PARALLEL_READS: usize = 8;

/// Keeps this node's sheets. `counted` gives its totals since it started, to which the breaches of quotas are added here.
pub async fn keep(node: &Node, store: &Store, counted: impl Fn() -> Sheet) -> Infallible {
    let (mut began_unix_ms, mut before, mut saved) = (clock::unix_ms(), Sheet::default(), Sheet::default());
    loop {
        sleep(SAVE_EVERY).await;
        let mut totals = counted();
        // A node soon stops reporting a breach, so the earlier ones are carried over.
        for (member, its) in &saved.members {
            totals.of(member).breaches.clone_from(&its.breaches);
        }
        for Breach { spender, resource, count, .. } in node.identity.accounts().breaches() {
            if let Spender::Member(member) = spender {
                totals.of(&member).breaches.insert(resource.label(), count);
            }
        }
        if day_of(clock::unix_ms()) != day_of(began_unix_ms) {
            (began_unix_ms, before) = (clock::unix_ms(), saved.clone());
        }
        // Nodes' names are free text, so only a digest of one is safe in a store.
        let name = format!("{began_unix_ms}-{:.12}", charter::Digest::of(node.name.as_bytes()));
        if totals.since(&saved) != Sheet::default()
            && save(store, began_unix_ms, &name, &totals.since(&before)).await.is_ok()
        {
            saved = totals;
        }
    }
}

/// Records a veto under its run, so that a new leader that meets the same veto does not count it twice.
pub async fn note(store: &Store, member: &str, veto: &Veto) -> Result<(), StoreError> {
    let mut sheet = Sheet::default();
    sheet.of(member).vetoes.push(veto.clone());
    save(store, veto.unix_ms, &format!("run-{}", veto.run), &sheet).await
}

async fn save(store: &Store, unix_ms: u64, name: &str, sheet: &Sheet) -> Result<(), StoreError> {
    store.put(&format!("{FOLDER}/{}/{name}", day_of(unix_ms)), wire::json(sheet)).await
}

/// The sum of the sheets on each of so many days up to today, and how many sheets could not be read.
pub async fn read(store: &Store, days: usize) -> Result<(BTreeMap<NaiveDate, Sheet>, usize), StoreError> {
    let (mut sums, mut damaged) = (BTreeMap::<_, Sheet>::new(), 0);
    for day in iter::successors(Some(day_of(clock::unix_ms())), NaiveDate::pred_opt).take(days) {
        let (names, sum) = (store.list(&format!("{FOLDER}/{day}")).await?, sums.entry(day).or_default());
        let mut sheets = stream::iter(&names).map(|name| store.get_json(name)).buffered(PARALLEL_READS);
        while let Some(sheet) = sheets.try_next().await? {
            match sheet {
                Some(sheet) => sum.add(&sheet),
                None => damaged += 1,
            }
        }
    }
    Ok((sums, damaged))
}
