//! What a member's audit shows of the IDs that were new to it.

use std::collections::{BTreeMap, HashSet};

use charter::RunId;
use cluster::{
    config::Limit,
    store::{Store, StoreError},
};
use serde::Serialize;

use super::{Book, Kind, MATCHED, REFUSED, Verdict, day_folder, month_of, month_start, now};
use crate::strangers::given::added_in;

#[derive(Serialize)]
pub struct NewIds {
    pub this_month: u64,
    /// The month's limit. `None` if the consent is `"unlimited"`.
    pub limit: Option<u64>,
    /// The lists of IDs that were let through free, and those that had any new ID.
    pub lists: Vec<List>,
    /// By the month, as `2026-01`.
    pub additions: BTreeMap<String, Additions>,
    /// For how many added customers the member has ever been missing because of its limit.
    pub refused_additions: usize,
    #[serde(skip)]
    pub damaged_notes: usize,
}

#[derive(Serialize)]
pub struct List {
    pub run: RunId,
    pub unix_seconds: u64,
    pub kind: Kind,
    pub ids: u64,
    pub new_ids: u64,
    pub verdict: Verdict,
    /// For a counted roster, how many of its new IDs the member holds a record of. It is known once they are sealed.
    pub matches: Option<u64>,
}

#[derive(Default, Serialize)]
pub struct Additions {
    pub new_ids: usize,
    pub matches: usize,
}

/// Whether three quarters of the limit are spent, which calls for a warning.
pub fn is_near(spent: u64, limit: u64) -> bool {
    spent > 0 && 4 * spent >= 3 * limit
}

impl NewIds {
    pub(crate) async fn read(store: &Store, stated: Option<Limit>) -> Result<Self, StoreError> {
        let book = Book::new(store, None);
        book.look().await?;
        let mut tally = std::mem::take(&mut *book.tally());
        let (matched, mut additions) = (added_in(store, MATCHED).await?, BTreeMap::<_, Additions>::new());
        let (mut counted, mut listed, start) = (HashSet::new(), Vec::new(), month_start(now()));
        let has_additions = tally.added.range(start..).next().is_some();
        for (_, list) in
            tally.asked().filter(|&(at, it)| has_additions && at >= start && it.verdict == Verdict::Counted)
        {
            for &page in &list.pages {
                listed.extend(book.page(page).await?);
            }
        }
        for (&day, count) in &mut tally.added {
            let mut new = added_in(store, &day_folder(day)).await?;
            new.retain(|it| counted.insert((month_start(day), *it)));
            *count = new.iter().filter(|it| !listed.iter().any(|page| page.has(it.prefix()))).count() as u64;
            let month = additions.entry(month_of(day).to_string()).or_default();
            month.new_ids += new.len();
            month.matches += new.intersection(&matched).count();
        }
        // A run notes each step, and a later run may be let through with the list of one that was refused.
        let mut lists = Vec::from_iter(tally.asked());
        lists.sort_by_key(|(_, it)| (it.kind, it.digest, std::cmp::Reverse(it.verdict)));
        lists.dedup_by_key(|(_, it)| (it.kind, it.digest));
        lists.retain(|(_, it)| it.new_ids > 0 || it.verdict == Verdict::Free);
        lists.sort_by_key(|&(seconds, it)| (it.run, it.kind, seconds));

        let list = |(unix_seconds, it): (_, &super::Asked)| List {
            run: it.run,
            unix_seconds,
            kind: it.kind,
            ids: it.ids,
            new_ids: it.new_ids,
            verdict: it.verdict,
            matches: tally.matches(it.digest).filter(|_| it.kind == Kind::Roster),
        };
        Ok(Self {
            this_month: tally.spent(now(), &[]),
            limit: tally.limit(stated, now()),
            lists: lists.into_iter().map(list).collect(),
            additions,
            refused_additions: added_in(store, REFUSED).await?.len(),
            damaged_notes: tally.damaged(),
        })
    }
}
