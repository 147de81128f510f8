//! A whole version in the operator's own memory, for work that should not load a gateway.

use std::{
    collections::{HashMap, HashSet},
    fmt,
    str::FromStr,
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bundle::{Bundle, History, Overlay, Snapshot, Timeline};
use charter::{
    Contents, CustomerId, CustomerKey, FieldValues, Life, Lives, LogCursor, MemberSet, Publication, Revision,
    Row, Version,
};
use data::CustomerList;
use model::scoring::{Case, Ruling};
use updates::{LogView, rule::Logged};

use super::{Operator, versions::Customers};

/// A version that is kept, or the candidate that awaits approval.
#[derive(Clone, Copy, PartialEq)]
pub enum Choice {
    Version(Version),
    Candidate,
}

pub struct Book {
    pub choice: Choice,
    pub snapshot: Arc<Snapshot>,
    /// The members whose acknowledged updates the served version lacks. No other is expected to have them.
    behind: MemberSet,
    /// Whom the served version knows, if this one is older.
    known_now: Option<Customers>,
    /// The erasures that only other versions have been told of and, for a candidate, the bank's withdrawals since its table.
    gone_since: HashSet<CustomerKey>,
}

/// A book as it stood at each revision, so that no application is scored on an update that came after it.
pub struct PastBook {
    pub book: Book,
    /// A candidate has none, since it takes no updates.
    timeline: Option<(Timeline, Revision)>,
}

/// The IDs of a book's rows, with those of customers who have been erased.
pub struct Names {
    sealed: CustomerList,
    added: Vec<CustomerId>,
}

impl Operator {
    /// By default, the served version with every update so far.
    pub async fn book(&self, choice: Option<Choice>) -> Result<Book> {
        let choice =
            if let Some(choice) = choice { choice } else { Choice::Version(self.served_version().await?) };
        let snapshot = match choice {
            Choice::Version(version) => {
                Overlay::new(self.bundle(version).await?, &self.store).load(self.head().await?).await?
            }
            Choice::Candidate => Snapshot::sealed(self.candidate().await?.into()).into(),
        };
        let serving = self.record().await?.serving;
        let is_served = serving.version().map(Choice::Version) == Some(choice);
        ensure!(
            !(is_served && snapshot.may_lack_erasures()),
            "{choice} lacks some of the bank's updates, which may be erasures; see `tribunal status`"
        );
        let behind = if is_served { snapshot.behind } else { MemberSet::EMPTY };
        let mut book = Book { choice, snapshot, behind, known_now: None, gone_since: HashSet::new() };
        let sealed = book.snapshot.bundle.publication.manifest.contents.clone();
        let bank = sealed.place(&self.charter.label_holder);
        let in_table = bank.and_then(|it| sealed.positions.get(it.index())).copied().unwrap_or(0);
        let is_later = |other: &Publication| match choice {
            Choice::Version(version) => other.version > version,
            Choice::Candidate => other.manifest.contents.run > sealed.run,
        };
        let knows_more = |other: &&Publication| {
            is_later(other) || choice == Choice::Candidate && Some(other.version) == serving.version()
        };
        for other in serving.past.iter().chain(&serving.active).filter(knows_more) {
            let known = self.replay(other, |_, _| ()).await?;
            // A version that is no later may have seen a customer erased and added again before the candidate was made.
            let is_news = |key: &&CustomerKey| is_later(other) || known.row(key).is_none();
            book.gone_since.extend(known.ever_erased.iter().filter(is_news));
            book.known_now = is_later(other).then_some(known);
        }
        // No version is told of the erasure or withdrawal of someone whom only the candidate knows.
        if choice == Choice::Candidate {
            let log = self.banks_log().await?;
            book.gone_since.extend(self.erased_since(&log, &sealed, &[]).await?);
            let index = log.index();
            let is_withdrawn = |key: &CustomerKey| {
                index.history(key).last().is_some_and(|row| row.is_withdrawal() && row.position > in_table)
            };
            book.gone_since.extend(index.customers().filter(is_withdrawn));
        }
        Ok(book)
    }

    /// Whoever has left since the version was made is left out at every revision.
    pub async fn past_book(&self, choice: Choice) -> Result<PastBook> {
        let (mut book, mut timeline) = (self.book(Some(choice)).await?, None);
        if choice != Choice::Candidate {
            let bundle = book.snapshot.bundle.clone();
            let known = self.replay(&bundle.publication, |_, _| ()).await?;
            book.gone_since.extend(known.ever_erased.iter());
            book.known_now.get_or_insert(known);
            book.snapshot = Snapshot::sealed(bundle.clone()).into();
            let (mut history, head) = (History::new(bundle, &self.store), self.head().await?);
            let newest = head.revision;
            history.load(head).await?;
            timeline = Some((history.timeline().clone(), newest));
        }
        Ok(PastBook { book, timeline })
    }

    pub(super) async fn banks_log(&self) -> Result<LogView> {
        LogView::read(&self.store, &LogCursor::EMPTY).await
    }

    /// Those whom the bank's register has in another life than these contents do, or than they were `added` in since.
    pub(super) async fn erased_since(
        &self,
        log: &LogView,
        contents: &Contents,
        added: &[(CustomerKey, Life)],
    ) -> Result<HashSet<CustomerKey>> {
        let mut lives = HashMap::new();
        if let Some(digest) = contents.lives_file() {
            lives.extend(
                Lives::from_bytes(&self.store.load(&bundle::folder(contents.run), digest).await?)?.iter(),
            );
        }
        lives.extend(added.iter().copied());
        let index = log.index();
        let register = index.register();
        Ok(register.customers().filter(|&it| lives.get(it) != Some(&register.life(it))).copied().collect())
    }

    pub async fn names_in(&self, book: &Book) -> Result<Names> {
        let publication = &book.snapshot.bundle.publication;
        let sealed = self.customers_of(&publication.manifest.contents).await?;
        let added = match book.snapshot.rows() as usize > sealed.len() {
            true => self.replay(publication, |_, _| ()).await?.added,
            false => Vec::new(),
        };
        Ok(Names { sealed, added })
    }

    /// A kept version at each of its revisions so far.
    pub async fn history(&self, version: Version) -> Result<History> {
        let mut history = History::new(self.bundle(version).await?, &self.store);
        history.load(self.head().await?).await?;
        Ok(history)
    }

    async fn bundle(&self, version: Version) -> Result<Arc<Bundle>> {
        Ok(Bundle::load(&self.store, &self.charter, self.kept(Some(version)).await?).await?.into())
    }

    async fn candidate(&self) -> Result<Bundle> {
        let record = self.record().await?;
        anyhow::ensure!(
            !record.has_outlived_candidate(),
            "the candidate has waited for longer than `keep_versions` nights, so its rows are deleted; it can still be \
             approved, or train again for one that can be scored"
        );
        let held = record.waiting().and_then(|run| run.candidate.clone());
        let candidate = held.context("no candidate waits for approval")?;
        let charter = self.charter_in(&candidate.manifest.contents).await?;
        Ok(Bundle::of_candidate(&self.store, &charter, candidate).await?)
    }
}

impl Book {
    /// `None` for a customer who is unknown, or has been erased at any time since.
    pub fn row(&self, customer: CustomerId) -> Option<Row> {
        self.snapshot.row(customer).filter(|_| !self.is_gone(customer))
    }

    fn is_gone(&self, customer: CustomerId) -> bool {
        let is_gone = |key| {
            self.gone_since.contains(&key) || self.known_now.as_ref().is_some_and(|it| !it.serves(&key))
        };
        (self.known_now.is_some() || !self.gone_since.is_empty()) && is_gone(customer.key())
    }

    /// What a gateway would say with every member present. `None` if it would refuse, for too few members' rows.
    pub fn rule(&self, row: Row, fields: &FieldValues, cutoff: Option<f64>) -> Option<Ruling> {
        rule((&self.snapshot, self.behind), row, fields, cutoff)
    }
}

impl PastBook {
    /// [`Book::rule`], with the updates that the version had been sent by this revision.
    pub fn rule(
        &self,
        (customer, revision): (CustomerId, Revision),
        fields: &FieldValues,
        cutoff: Option<f64>,
    ) -> Option<Ruling> {
        let snapshot = match &self.timeline {
            Some((timeline, newest)) => timeline.at(revision.min(*newest))?,
            None => &self.book.snapshot,
        };
        let row = snapshot.row(customer).filter(|_| !self.book.is_gone(customer))?;
        rule((snapshot, MemberSet::EMPTY), row, fields, cutoff)
    }
}

fn rule(
    (snapshot, behind): (&Snapshot, MemberSet),
    row: Row,
    fields: &FieldValues,
    cutoff: Option<f64>,
) -> Option<Ruling> {
    let (Bundle { charter, recipe, heads, .. }, inputs) = (&*snapshot.bundle, snapshot.inputs(row));
    let case = Case {
        embeddings: &inputs.embeddings(),
        alerts: inputs.alerts,
        fields: fields.of(charter),
        missing: behind.iter().chain(inputs.awaited.iter()).collect(),
        recently_present: false,
    };
    recipe.at(case.fields, cutoff).apply(heads, &case, false)
}

impl Names {
    pub fn of(&self, row: Row) -> Option<CustomerId> {
        match (row.0 as usize).checked_sub(self.sealed.len()) {
            None => Some(self.sealed.customer(row)),
            Some(nth) => self.added.get(nth).copied(),
        }
    }
}

impl FromStr for Choice {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "candidate" => Ok(Self::Candidate),
            _ => text.parse().map(Self::Version).map_err(|_| "give a version's number, or `candidate`"),
        }
    }
}

impl fmt::Display for Choice {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Version(version) => write!(f, "version {version}"),
            Self::Candidate => f.write_str("the candidate"),
        }
    }
}
