//! The draw: one noisy label for every customer who was ever trained on, by randomised response.
//!
//! Fresh coins each night would average out, and the same coin on a changed label would show the
//! change. So coins are random, each is tossed once and forgotten, and only the noisy label is kept.
//! It is in the store, and pinned in the ledger, before any member hears of it. A coordinator that
//! crashes or is deposed before that has spent nothing.
//!
//! In a dated history a customer may have many loans, and still has one noisy label. It is of one loan, which it
//! follows whatever its date. If that loan is no longer listed, the towers do without the customer.
//!
//! A kept label goes out of date when the true one changes. Drawing again for just those customers, or leaving them
//! out, would show the members who has defaulted. So [`review`] only notices, and a new draw has to be asked for.
//!
//! Members can see that no towers are trained, so the verdict that a draw is stale is blurred, and a twentieth of
//! each draw's ε pays for that. The noise would hide a small book's verdict altogether. So a draw is also stale if
//! its exact agreement is below a third by more than chance, or is below a third and has fallen by a third since it
//! was drawn, unless half of today's labelled customers are new. That halt tells members one fact about the whole
//! book, which ε does not cover and no member can steer. From about 250,000 labelled customers the blurred verdict
//! always comes first, unless labels are reversed after the draw has gone stale.

use std::{future::ready, ops::Range, sync::Arc};

use bytes::Bytes;
use charter::{CustomerKey, Digest, Epsilon, LabelPrivacy, Row, RunId, Secret, Sharding};
use cluster::{
    blocking,
    folders::{self, delete_where, exported_labels, number_at},
    shards::{self, Index, Shard, Source},
    store::{Store, StoreError, unless_lost},
    wire,
};
use commit::{Draw, DrawNote, Job, Record, Run};
use control::{clock, ledger::keys};
use data::{CustomerList, DataError, Months, Tensor};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use model::{Agreement, randomised_response};
use safetensors::Dtype;

use super::loans::month_number;
use crate::{error::RunError, hub::Hub, leader::Leader};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

pub const IS_STALE: &str = "its noisy labels are stale, since many true labels have changed. Nights refit the heads and \
    keep the towers, until `tribunal repair redraw-labels` spends more label privacy on a new draw";
const LOOKS_STALE: &str = "its noisy labels agree poorly with its true ones, so the towers learn less than they \
    could. Run `tribunal repair redraw-labels`, which spends more label privacy, and then `tribunal train`";

/// A row for each customer ever drawn for, in order: the 32 bytes of their key, then the noisy label. If any of a file's
/// labels is of a loan, its rows go on with the [`Loan`]. Before release 8.0.0 they had only its month.
const DRAW: Tensor = Tensor { name: "draw", dtype: Dtype::U8 };
const UNDATED_BYTES: usize = 33;
const MONTH_BYTES: usize = 35;
const DATED_BYTES: usize = 44;
/// In place of both labels of a loan that is not the one whose label was drawn.
const PASSED_OVER: [u8; 2] = [2; 2];

/// A true label or a noisy one.
#[derive(Clone, Copy, Debug, PartialEq)]
struct Entry {
    customer: CustomerKey,
    loan: Loan,
    label: bool,
}

/// All zeros if a label is of no loan.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Loan {
    /// Its [`month_number`].
    month: u16,
    /// A [hash](data::LoanBook::ids) of its ID, or 0 if that was not kept.
    id: u64,
    /// Whether its customer had another in that month.
    has_sibling: bool,
}

impl Entry {
    /// Which of its customer's loans this noisy label is of, if any: the one with its ID, whatever its date is now. Failing
    /// that it goes by the month, since a bank may number its loans anew. With no month, it is of the [`choice`].
    fn loan_among(self, loans: &[Self]) -> Option<usize> {
        let Loan { month, id, has_sibling } = self.loan;
        if month == 0 || loans[0].loan.month == 0 {
            return Some(choice(loans));
        }
        let by_month = || loans.iter().position(|it| it.loan.month == month).filter(|_| !has_sibling);
        loans.iter().position(|it| it.loan.id == id).or_else(by_month)
    }

    /// This noisy label as it is kept from now on: with its loan's ID, if it had another or none.
    fn tied_to(self, loans: &[Self]) -> Self {
        let own = self.loan_among(loans).map(|at| loans[at].loan);
        Self { loan: own.filter(|it| it.month > 0 && it.id != self.loan.id).unwrap_or(self.loan), ..self }
    }
}

/// Which of a customer's loans a label is drawn for. Members see it, so it goes by the key and the months alone.
fn choice(loans: &[Entry]) -> usize {
    let [.., high, low] = loans[0].customer.0;
    let month = loans[usize::from(u16::from_be_bytes([high, low])) % loans.len()].loan.month;
    loans.partition_point(|it| it.loan.month < month)
}

/// The warning about so many customers whose noisy label's loan is not among today's training loans.
pub fn loans_are_gone(customers: usize) -> String {
    format!(
        "{customers} of its noisy labels are of loans that it no longer lists for training, so the towers do without those \
         customers. If they are many, run `tribunal repair redraw-labels`, which spends more label privacy, and then \
         `tribunal train`"
    )
}

/// Marks the loans that share their customer and their month.
fn with_siblings(mut known: Vec<Entry>) -> Vec<Entry> {
    let months =
        known.chunk_by_mut(|one, next| (one.customer, one.loan.month) == (next.customer, next.loan.month));
    months.filter(|it| it.len() > 1).flatten().for_each(|it| it.loan.has_sibling = true);
    known
}

fn by_customer(known: &[Entry]) -> impl Iterator<Item = &[Entry]> {
    known.chunk_by(|one, next| one.customer == next.customer)
}

/// The rows of one of a draw's files.
#[derive(Clone, Default)]
struct DrawFile {
    width: usize,
    rows: Bytes,
}

impl DrawFile {
    fn read(file: &Bytes) -> Result<Self, DataError> {
        DRAW.read(file).map(|([_, width], rows)| Self { width, rows })
    }

    fn write(entries: &[Entry]) -> Result<Bytes, DataError> {
        let width = if entries.iter().any(|it| it.loan.month > 0) { DATED_BYTES } else { UNDATED_BYTES };
        let mut rows = vec![0; entries.len() * width];
        for (row, entry) in rows.chunks_exact_mut(width).zip(entries) {
            row[..32].copy_from_slice(&entry.customer.0);
            row[32] = entry.label.into();
            if width == DATED_BYTES {
                row[UNDATED_BYTES..MONTH_BYTES].copy_from_slice(&entry.loan.month.to_le_bytes());
                row[MONTH_BYTES..DATED_BYTES - 1].copy_from_slice(&entry.loan.id.to_le_bytes());
                row[DATED_BYTES - 1] = entry.loan.has_sibling.into();
            }
        }
        DRAW.write(&[entries.len(), width], &rows)
    }

    /// The entries that fall in one shard.
    fn entries(&self, sharding: Sharding, shard: usize) -> Vec<Entry> {
        fn of_width<const BYTES: usize>(rows: &[u8], sharding: Sharding, shard: usize) -> Vec<Entry> {
            let entry = |row: &[u8; BYTES]| Entry {
                customer: CustomerKey(*row.first_chunk().expect("a row begins with a key")),
                loan: Loan {
                    month: row[UNDATED_BYTES..].first_chunk().map_or(0, |&it| u16::from_le_bytes(it)),
                    id: row
                        .get(MONTH_BYTES..)
                        .and_then(<[u8]>::first_chunk)
                        .map_or(0, |&it| u64::from_le_bytes(it)),
                    has_sibling: row.get(DATED_BYTES - 1) == Some(&1),
                },
                label: row[32] == 1,
            };
            let rows = rows.as_chunks().0;
            rows[sharding.rows(rows, |it| entry(it).customer.prefix()).swap_remove(shard)]
                .iter()
                .map(entry)
                .collect()
        }
        let read = match self.width {
            DATED_BYTES => of_width::<DATED_BYTES>,
            MONTH_BYTES => of_width::<MONTH_BYTES>,
            _ => of_width::<UNDATED_BYTES>,
        };
        read(&self.rows, sharding, shard)
    }
}

/// Today's labels for training.
pub struct Known {
    pub customers: CustomerList,
    /// By row.
    pub labels: Vec<Option<bool>>,
    /// Each row's month and the [hash of its ID](data::LoanBook::ids), if the rows are loans.
    pub loans: Option<(Months, Arc<[u64]>)>,
    /// How many customers have any.
    pub count: usize,
}

impl Known {
    pub fn new(
        customers: CustomerList,
        labels: Vec<Option<bool>>,
        loans: Option<(Months, Arc<[u64]>)>,
    ) -> Self {
        let mut known = Self { count: labels.iter().flatten().count(), customers, labels, loans };
        if known.loans.is_some() {
            known.count = by_customer(&known.among(0..known.labels.len())).count();
        }
        known
    }

    /// Keeps only the loan of each customer that the towers learn from, here and in what [`add_noise`] has `drawn`.
    pub fn one_of_each(self: Arc<Self>, drawn: Option<Vec<u8>>) -> (Arc<Self>, Option<Vec<u8>>) {
        if self.loans.is_none() {
            return (self, drawn);
        }
        let chosen: Vec<_> = match &drawn {
            Some(both) => both.as_chunks().0.iter().map(|&both| both != PASSED_OVER).collect(),
            None => {
                let mark =
                    |loans: &[Entry]| (0..loans.len()).map(|at| at == choice(loans)).collect::<Vec<_>>();
                by_customer(&self.among(0..self.labels.len())).flat_map(mark).collect()
            }
        };
        let mut labels = self.labels.clone();
        labels.iter_mut().filter(|it| it.is_some()).zip(chosen).for_each(|(it, is)| *it = it.filter(|_| is));
        let drawn = drawn.map(|both| {
            both.as_chunks().0.iter().copied().filter(|&it| it != PASSED_OVER).flatten().collect()
        });
        (Self::new(self.customers.clone(), labels, self.loans.clone()).into(), drawn)
    }

    /// The rows that have one.
    pub fn rows(&self) -> impl Iterator<Item = Row> + Clone {
        (0..).map(Row).zip(&self.labels).filter_map(|(row, label)| label.map(|_| row))
    }

    /// Where each shard's are among those.
    pub fn positions(&self, shards: &[Range<usize>]) -> Vec<Range<usize>> {
        let next = |end: &mut usize, rows: &Range<usize>| {
            let start = *end;
            *end += self.labels.get(rows.clone()).unwrap_or_default().iter().flatten().count();
            Some(start..*end)
        };
        shards.iter().scan(0, next).collect()
    }

    fn among(&self, rows: Range<usize>) -> Vec<Entry> {
        let rows = rows.filter_map(|row| Some((Row(row as u32), self.labels[row]?)));
        let entry = |((row, label), customer): ((Row, bool), _)| {
            let loan = |(months, ids): &(Months, Arc<[u64]>)| Loan {
                month: month_number(months.of(row)),
                id: ids[row.0 as usize],
                has_sibling: false,
            };
            Entry { customer, loan: self.loans.as_ref().map(loan).unwrap_or_default(), label }
        };
        with_siblings(rows.clone().zip(self.customers.keys_of(rows.map(|it| it.0))).map(entry).collect())
    }
}

/// The draw that the ledger's record names, with its files unless any is lost.
pub struct Stored {
    draw: Draw,
    files: Option<Files>,
    /// Whether it has a noisy label for everyone who has a true one today.
    has_everyone: bool,
}

/// A draw's files, which are read from the store a few at a time. It has one for each shard, unless it is small or older
/// than 5.0.0.
struct Files {
    folder: String,
    shards: Vec<Digest>,
    sharding: Sharding,
    rows: usize,
}

impl Files {
    async fn open(store: &Store, draw: &Draw) -> Result<Self, RunError> {
        let folder = folders::draw(draw.run);
        let (shards, rows) = match store.stored(&folder, draw.digest).await? {
            shards::Stored::Whole(file) => (vec![draw.digest], DRAW.read::<2>(&file)?.0[0]),
            shards::Stored::Sharded(index) => {
                (index.shards.iter().map(|it| it.digest).collect(), index.rows())
            }
        };
        Ok(Self { folder, sharding: Sharding::with_count(shards.len()), shards, rows })
    }

    /// Each file's rows.
    fn read<'a>(&'a self, store: &'a Store) -> impl Stream<Item = Result<DrawFile, RunError>> + Send + 'a {
        let read = async |digest| Ok(DrawFile::read(&store.load(&self.folder, digest).await?)?);
        stream::iter(Vec::from_iter(self.shards.iter().copied().map(read))).buffered(shards::AT_ONCE)
    }

    async fn compare(&self, store: &Store, known: &Arc<Known>) -> Result<Compared, RunError> {
        let count = |(file, rows): (Result<DrawFile, RunError>, _)| {
            let known = known.clone();
            blocking(move || Ok(compare(&file?.entries(Sharding::with_count(1), 0), &known.among(rows))))
        };
        let shards = self.read(store).zip(stream::iter(known.customers.shards(self.sharding)));
        let counts = shards.map(count).buffered(shards::AT_ONCE).boxed();
        let sum = |sum: Compared, more: Compared| {
            ready(Ok(Compared { counts: add(sum.counts, more.counts), settled: sum.settled + more.settled }))
        };
        counts.try_fold(Compared::default(), sum).await
    }
}

fn add(one: [[u64; 2]; 2], other: [[u64; 2]; 2]) -> [[u64; 2]; 2] {
    [0, 1].map(|truth| [0, 1].map(|noisy| one[truth][noisy] + other[truth][noisy]))
}

/// Compares the last draw with today's labels, and halts a run that would learn the wrong thing. Returns that draw, and
/// any warning for the bank. Members can see a halt, so the verdict is blurred unless the case is a plain one.
pub async fn review(
    leader: &Arc<Leader>,
    run: &Run,
    known: &Arc<Known>,
) -> Result<(Option<Stored>, Option<&'static str>), RunError> {
    let hub = &leader.hub;
    let Some(mut draw) = leader.record().draw.clone() else { return Ok((None, None)) };
    let (epsilon, is_refit) = (draw.privacy.epsilon, run.job == Job::Refit);
    let read = async {
        let files = Files::open(hub.store(), &draw).await?;
        Ok((files.compare(hub.store(), known).await?, files))
    };
    let (compared, files) = match read.await {
        Err(RunError::Store(error)) if error.is_lost() => (None, None),
        read => read.map(Some)?.unzip(),
    };
    let has_everyone = compared.is_some_and(|it| it.settled == known.count);
    // A run that reads the bank's file a second time has been through this already.
    if run.inputs.is_some() {
        return Ok((Some(Stored { draw, files, has_everyone }), None));
    }

    if let Some(is_reversed) = hub.spent.get().forgotten_verdict(&draw).filter(|_| epsilon != Epsilon::Off) {
        leader.update(move |record| record.condemn_draw(is_reversed)).await;
        draw.is_stale = true;
    }
    let mut looks_stale = false;
    if let Some(Compared { counts, .. }) = compared {
        let (labelled, agreement) = (known.count, Agreement::of_counts(epsilon, counts));
        let coins = coins(leader, run.id, draw.privacy).derive(&format!("verdict of run {}", run.id));
        // Only one noisy yes is paid for, so the graver question comes first, and a stale draw is asked no more.
        let seed = draw.threshold_seed.filter(|_| !draw.is_stale);
        let is_below = |plainly, level| {
            agreement.is_below(plainly)
                || agreement.has_fallen_below(plainly, draw.as_drawn, labelled)
                || seed.is_some_and(|seed| agreement.is_judged_below(level, &Secret::new(seed.0), &coins))
        };
        let is_reversed = is_below(Agreement::PLAINLY_REVERSED, Agreement::REVERSED);
        let can_go_stale = epsilon != Epsilon::Off && !draw.is_stale;
        if is_reversed || can_go_stale && is_below(Agreement::PLAINLY_STALE, Agreement::STALE) {
            hub.remember(&*leader.update(move |record| record.condemn_draw(is_reversed)).await);
            draw.is_stale = true;
        }
        looks_stale = epsilon != Epsilon::Off && agreement.is_below(Agreement::STALE);
    }
    if is_refit && leader.record().serves_reversed_towers() {
        return Err(RunError::TowersReversed {
            needs_a_draw: is_stale_and_in_force(hub, &leader.record()).await?,
        });
    }
    if !is_refit && is_stale_and_in_force(hub, &leader.record()).await? {
        return Err(RunError::DrawStale);
    }
    let warning = match looks_stale && !draw.is_stale && is_in_force(hub, &draw).await? {
        true => Some(LOOKS_STALE),
        false => None,
    };
    Ok((Some(Stored { draw, files, has_everyone }), warning))
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Compared {
    /// How many customers have each true label, and then each noisy one.
    counts: [[u64; 2]; 2],
    /// How many of today's customers already have an entry in the draw that need not change.
    settled: usize,
}

/// Both lists are in the order of their keys.
fn compare(stored: &[Entry], known: &[Entry]) -> Compared {
    let (mut stored, mut compared) = (stored.iter().peekable(), Compared::default());
    for loans in by_customer(known) {
        while stored.next_if(|it| it.customer < loans[0].customer).is_some() {}
        let Some(noisy) = stored.next_if(|it| it.customer == loans[0].customer) else { continue };
        compared.settled += usize::from(noisy.tied_to(loans) == *noisy);
        if let Some(at) = noisy.loan_among(loans) {
            compared.counts[usize::from(loans[at].label)][usize::from(noisy.label)] += 1;
        }
    }
    compared
}

/// Gives each customer the noisy label that they already have, or their first. Returns the stored
/// draw, and each known row's true label followed by the noisy one.
pub async fn add_noise(
    leader: &Leader,
    run: &Run,
    last: Option<Stored>,
    known: Arc<Known>,
) -> Result<(Draw, Vec<u8>), RunError> {
    let hub = &leader.hub;
    let epsilon = hub.charter().privacy.label_epsilon;
    // A run that reads the bank's file a second time must arrive at the labels that it has pinned.
    let (kept, privacy) = match last {
        Some(last) if run.inputs.is_some() || is_in_force(hub, &last.draw).await? => {
            let privacy = last.draw.privacy;
            (Some(last), privacy)
        }
        Some(last) => (None, last.draw.privacy.and_draw(epsilon)),
        None => (None, LabelPrivacy::first_draw(epsilon)),
    };

    let reused = kept.as_ref().filter(|_| epsilon != Epsilon::Off);
    let coins = coins(leader, run.id, privacy);
    let seed = Digest(*coins.derive("threshold").expose());
    let earlier = reused.and_then(|it| Some((it.files.as_ref()?, it.draw.as_drawn)));
    let make = |under| extend_all(hub.store(), earlier, &known, (&coins, epsilon), under);
    // A draw that has gained nobody stays where it is, so that older backups of the store still hold it.
    let (filed_under, Extended { digest, labels, as_drawn }) = match (&kept, reused) {
        (_, Some(Stored { draw, has_everyone: true, .. })) => {
            (draw.run, Extended { digest: draw.digest, ..make(None).await? })
        }
        (Some(kept), _) if earlier.is_none() && make(None).await?.digest == kept.draw.digest => {
            (kept.draw.run, make(Some(kept.draw.run)).await?)
        }
        // Only the same coins can give a lost draw back, and only while no label has changed.
        (_, Some(Stored { draw: lost, files: None, .. })) => {
            return Err(RunError::DrawLost { folder: folders::draw(lost.run), digest: lost.digest });
        }
        _ => (run.id, make(Some(run.id)).await?),
    };
    let now = hub.trainer_reports.borne_out(clock::unix_ms());
    let (drawn_unix_ms, threshold_seed) =
        kept.map_or((now, Some(seed)), |kept| (kept.draw.drawn_unix_ms, kept.draw.threshold_seed));
    let (run, is_stale, is_reversed) = (filed_under, false, false);
    Ok((
        Draw { privacy, drawn_unix_ms, run, digest, threshold_seed, is_stale, is_reversed, as_drawn },
        labels,
    ))
}

/// Whether new towers would have to learn from noisy labels that have been judged stale.
pub async fn is_stale_and_in_force(hub: &Hub, record: &Record) -> Result<bool, RunError> {
    match record.draw.as_ref().filter(|draw| draw.is_stale && draw.privacy.epsilon != Epsilon::Off) {
        Some(draw) => is_in_force(hub, draw).await,
        None => Ok(false),
    }
}

async fn is_in_force(hub: &Hub, draw: &Draw) -> Result<bool, RunError> {
    let terms = &hub.charter().privacy;
    // A new draw cannot be taken back, so this coordinator's clock alone does not bring one about.
    let age_ms =
        clock::unix_ms().min(hub.trainer_reports.unix_ms().unwrap_or(0)).saturating_sub(draw.drawn_unix_ms);
    let has_expired = terms.redraw_days.is_some_and(|days| age_ms >= u64::from(days) * DAY_MS);
    let (given_up, _) = keys::read::<Draw>(&hub.ledger, keys::GIVEN_UP_DRAW).await?;
    let is_given_up = given_up.is_some_and(|it| it.drawn_unix_ms == draw.drawn_unix_ms);
    Ok(draw.privacy.epsilon == terms.label_epsilon && !has_expired && !is_given_up)
}

/// A coordinator makes one when it is elected, and holds it only in memory.
pub fn random_coin_key() -> Result<Secret, getrandom::Error> {
    let mut key = [0; 32];
    getrandom::fill(&mut key).map(|()| Secret::new(key))
}

/// The coins for one run's newcomers. A run pins its labels once, so members hear of one toss at most. Its
/// retries get the same coins, or each would leave another copy of the draw in a store that may be full.
///
/// A trial that was founded with `--seed` must repeat its digests, so its coins come from the bank's
/// secret. No setting asks for that. It happens only if anyone could work the secret out from the charter.
fn coins(leader: &Leader, run: RunId, privacy: LabelPrivacy) -> Secret {
    let charter = leader.hub.charter();
    let public = Secret::of_trial(charter.seed, &charter.label_holder);
    if leader.hub.secret.expose() == public.expose() {
        public.derive(&format!("label draw {}", privacy.draws))
    } else {
        leader.coin_key.derive(&format!("run {run}"))
    }
}

struct Extended {
    digest: Digest,
    /// Each known row's true label followed by the noisy one, or [`PASSED_OVER`].
    labels: Vec<u8>,
    as_drawn: [[u64; 2]; 2],
}

/// Merges newcomers into an `earlier` draw, a few shards at a time. The result is stored only if it has a run to go `under`.
async fn extend_all(
    store: &Store,
    earlier: Option<(&Files, [[u64; 2]; 2])>,
    known: &Arc<Known>,
    (coins, epsilon): (&Secret, Epsilon),
    under: Option<RunId>,
) -> Result<Extended, RunError> {
    let (files, as_drawn) = earlier.unzip();
    let rows = known.count.max(files.map_or(0, |files| files.rows));
    let sharding = if rows > shards::MAX_WHOLE_ROWS { Sharding::of(rows) } else { Sharding::with_count(1) };
    // A draw never shrinks, so each of its files becomes a whole number of shards.
    let shards_a_file = sharding.count() / files.map_or(1, |files| files.shards.len());
    let files = stream::iter(files.map(|files| files.read(store))).flatten();
    let files = files.map_ok(|file| stream::repeat(file).take(shards_a_file).map(Ok)).try_flatten();
    let files = files.chain(stream::repeat(DrawFile::default()).map(Ok::<_, RunError>));
    let merge = async |(file, (shard, rows)): (Result<DrawFile, RunError>, (usize, Range<usize>))| {
        let (file, known, coins) = (file?, known.clone(), coins.clone());
        let merge = move || {
            let (stored, mut counts) = (file.entries(sharding, shard), [[0; 2]; 2]);
            let (drawn, labels) = extend(&stored, &known.among(rows), &coins, epsilon, &mut counts);
            let file = DrawFile::write(&drawn);
            file.map(|file| (Shard::of(&file, drawn.len()), file, labels, counts))
        };
        let (shard, file, labels, counts) = blocking(merge).await?;
        if let Some(run) = under {
            store.save(&folders::draw(run), file).await?;
        }
        Ok::<_, RunError>((shard, labels, counts))
    };
    let shards = stream::iter(known.customers.shards(sharding).into_iter().enumerate());
    let mut merged = files.zip(shards).map(merge).buffered(shards::AT_ONCE).boxed();
    let mut index = Index::default();
    let (mut labels, mut as_drawn) = (Vec::with_capacity(2 * known.count), as_drawn.unwrap_or_default());
    while let Some((shard, more, counts)) = merged.try_next().await? {
        index.shards.push(shard);
        labels.extend(more);
        as_drawn = add(as_drawn, counts);
    }
    let digest = match (&index.shards[..], under) {
        ([whole], _) => whole.digest,
        (_, Some(run)) => store.save_index(&folders::draw(run), &index).await?,
        (_, None) => index.digest(),
    };
    Ok(Extended { digest, labels, as_drawn })
}

/// Merges newcomers into part of a draw, and counts them in `as_drawn`.
fn extend(
    stored: &[Entry],
    known: &[Entry],
    coins: &Secret,
    epsilon: Epsilon,
    as_drawn: &mut [[u64; 2]; 2],
) -> (Vec<Entry>, Vec<u8>) {
    let mut stored = stored.iter().copied().peekable();
    let (mut drawn, mut labels) = (Vec::with_capacity(known.len()), Vec::with_capacity(2 * known.len()));
    for loans in by_customer(known) {
        let chosen @ Entry { customer, label, .. } = loans[choice(loans)];
        // Those who have left keep their draw, in case they come back.
        drawn.extend(std::iter::from_fn(|| stored.next_if(|it| it.customer < customer)));
        let noisy = stored.next_if(|it| it.customer == customer).unwrap_or_else(|| {
            let tossed = randomised_response(coins, epsilon, customer, label);
            as_drawn[usize::from(label)][usize::from(tossed)] += 1;
            Entry { label: tossed, ..chosen }
        });
        drawn.push(noisy.tied_to(loans));
        let own = noisy.loan_among(loans);
        let both = |(at, loan): (usize, &Entry)| match Some(at) == own {
            true => [loan.label.into(), noisy.label.into()],
            false => PASSED_OVER,
        };
        labels.extend(loans.iter().enumerate().flat_map(both));
    }
    drawn.extend(stored);
    (drawn, labels)
}

/// Deletes the draws of the runs up to the record's last, but for the one in force, and any copy that an
/// operator may still be fetching.
pub async fn prune(store: &Store, record: &Record) -> Result<(), StoreError> {
    let mut in_force = Vec::new();
    if let Some(draw) = &record.draw {
        let folder = folders::draw(draw.run);
        in_force = store.list(&folder).await?;
        // While its index is lost, nothing says which of the files beside it are its shards.
        if in_force.len() > 1
            && let Some(pieces) = unless_lost(store.pieces(&folder, draw.digest).await)?
        {
            in_force = pieces.iter().map(|digest| format!("{folder}/{digest}")).collect();
        }
        in_force.retain(|name| !name.starts_with(&exported_labels(draw.run)));
        in_force.push(format!("{folder}/{}", draw.digest));
    }
    let is_kept = |name: &str| {
        in_force.iter().any(|kept| kept == name)
            || record.runs.iter().any(|run| name.starts_with(&exported_labels(run.id)))
    };
    let has_ended = |name: &str| number_at(name, 1).is_some_and(|run| run <= record.last_run().0);
    delete_where(store, folders::DRAWS, |name| has_ended(name) && !is_kept(name)).await
}

/// A note as a member keeps it: a tag that only the bank can make, and then the note's JSON. The tag
/// lets the bank believe a single member, since none can invent a draw.
pub fn tag_note(bank_secret: &Secret, note: &DrawNote) -> wire::DrawNote {
    let json = wire::json(note);
    wire::DrawNote {
        serial: note.serial,
        tagged: [tag(bank_secret, &json).as_bytes(), &json[..]].concat().into(),
    }
}

/// Which of the members' notes are believed. One that was tagged under a secret which the bank has since replaced counts
/// if two members hold it, since one of those is honest.
pub fn believed_notes(bank_secret: &Secret, held: &[Bytes]) -> Vec<DrawNote> {
    let seconded = |tagged: &Bytes| {
        let is_seconded = held.iter().filter(|&other| other == tagged).count() >= 2;
        wire::document(tagged.get(blake3::OUT_LEN..).filter(|_| is_seconded)?).ok()
    };
    held.iter().filter_map(|tagged| genuine_note(bank_secret, tagged).or_else(|| seconded(tagged))).collect()
}

/// The note that a member has handed back, unless it is empty or forged.
fn genuine_note(bank_secret: &Secret, tagged: &Bytes) -> Option<DrawNote> {
    let (stated, json) = tagged.split_first_chunk()?;
    (tag(bank_secret, json) == *stated).then(|| wire::document(json).ok())?
}

fn tag(bank_secret: &Secret, json: &[u8]) -> blake3::Hash {
    blake3::keyed_hash(bank_secret.derive("draw notes").expose(), json)
}

#[cfg(test)]
mod tests {
    use charter::CustomerId;

    use super::*;

    /// Each customer has a loan in each of the months.
    fn known(customers: Range<u64>, months: &[u16], label: impl Fn(u16) -> bool) -> Vec<Entry> {
        let mut keys = Vec::from_iter(customers.map(|id| CustomerId::from(id).key()));
        keys.sort();
        let loan = |at: usize| {
            let (month, earlier) = (months[at], months[..at].iter().filter(|&&it| it == months[at]).count());
            Loan { month, id: 10 * u64::from(month) + earlier as u64, has_sibling: false }
        };
        let loans =
            keys.into_iter().flat_map(|customer| (0..months.len()).map(move |at| (customer, loan(at))));
        with_siblings(
            loans.map(|(customer, loan)| Entry { customer, loan, label: label(loan.month) }).collect(),
        )
    }

    /// Returns the draw as it is read back, and the month and both labels of each row that the towers learn from.
    fn night(stored: &[Entry], known: &[Entry]) -> (Vec<Entry>, Vec<(u16, [u8; 2])>) {
        let coins = random_coin_key().unwrap();
        let (drawn, labels) = extend(stored, known, &coins, Epsilon::Of(1.0), &mut <_>::default());
        let file = DrawFile::read(&DrawFile::write(&drawn).unwrap()).unwrap();
        let rows = known.iter().map(|it| it.loan.month).zip(labels.as_chunks().0.iter().copied());
        (file.entries(Sharding::with_count(1), 0), rows.filter(|it| it.1 != PASSED_OVER).collect())
    }

    fn noisy(taught: &[(u16, [u8; 2])]) -> Vec<u8> {
        taught.iter().map(|(_, [_, noisy])| *noisy).collect()
    }

    #[test]
    fn a_noisy_label_outlasts_a_changed_outcome_and_an_absence() {
        let (drawn, first) = night(&[], &known(100..300, &[0], |_| false));
        let (drawn, _) = night(&drawn, &known(0..200, &[0], |_| true));
        let (drawn, third) = night(&drawn, &known(100..300, &[0], |_| true));
        assert!(noisy(&first).contains(&1) && noisy(&first).contains(&0));
        assert!(first.iter().all(|it| it.1[0] == 0) && third.iter().all(|it| it.1[0] == 1));
        assert_eq!(noisy(&third), noisy(&first));
        assert_eq!(drawn.len(), 300);
        assert_eq!(DRAW.read(&DrawFile::write(&drawn).unwrap()).unwrap().0, [300, 33]);
    }

    #[test]
    fn a_customer_has_one_noisy_label_which_stays_with_its_loan() {
        let (drawn, first) = night(&[], &known(0..300, &[5, 7, 7, 9], |month| month == 7));
        assert_eq!(first.len(), 300);
        assert!([5, 7, 9].iter().all(|month| first.iter().any(|it| it.0 == *month)));
        assert!(first.iter().all(|&(month, [truth, _])| truth == u8::from(month == 7)));

        let more = known(0..300, &[2, 5, 7, 7, 9, 11, 12], |month| month == 7);
        assert_eq!(night(&drawn, &more), (drawn.clone(), first.clone()));
        let undated = night(&drawn, &known(0..300, &[0], |_| false));
        assert_eq!((undated.0, noisy(&undated.1)), (drawn.clone(), noisy(&first)));

        // Those whose loan is no longer listed get no second label for another.
        let fewer = known(0..300, &[7, 7, 9, 11], |month| month == 7);
        let kept = Vec::from_iter(first.iter().copied().filter(|it| it.0 != 5));
        let compared = compare(&drawn, &fewer);
        assert_eq!((compared.counts.as_flattened().iter().sum(), compared.settled), (kept.len() as u64, 300));
        assert_eq!(night(&drawn, &fewer), (drawn, kept));
    }

    fn with(known: &[Entry], change: impl Fn(&mut Loan)) -> Vec<Entry> {
        let mut known = known.to_vec();
        known.iter_mut().for_each(|it| change(&mut it.loan));
        known.sort_by_key(|it| (it.customer, it.loan.month));
        known
    }

    #[test]
    fn a_noisy_label_follows_its_loan_to_another_month_even_if_another_loan_takes_its_place() {
        let loans = known(0..300, &[5, 6, 6, 9], |month| month == 6);
        let (drawn, first) = night(&[], &loans);
        let later = Vec::from_iter(first.iter().map(|&(month, labels)| (month + 1, labels)));
        assert_eq!(night(&drawn, &with(&loans, |loan| loan.month += 1)), (drawn, later));
    }

    #[test]
    fn a_noisy_label_outlasts_new_numbers_but_never_passes_to_another_loan_of_its_month() {
        let loans = known(0..300, &[5, 7, 7], |month| month == 7);
        let (drawn, first) = night(&[], &loans);
        let alone = Vec::from_iter(first.iter().copied().filter(|it| it.0 == 5));
        assert_eq!(night(&drawn, &with(&loans, |loan| loan.id += 1000)).1, alone);
        assert_eq!(night(&drawn, &Vec::from_iter(loans.into_iter().filter(|it| it.loan.id != 70))).1, alone);
    }

    #[test]
    fn a_label_that_was_kept_with_only_a_month_learns_its_loan() {
        let loans = known(0..300, &[5, 7, 7, 9], |month| month == 7);
        let (drawn, first) = night(&[], &loans);
        let rows = DrawFile::read(&DrawFile::write(&drawn).unwrap()).unwrap().rows;
        let rows = Vec::from_iter(rows.chunks(DATED_BYTES).flat_map(|row| &row[..MONTH_BYTES]).copied());
        let former = DrawFile::read(&DRAW.write(&[300, MONTH_BYTES], &rows).unwrap()).unwrap();
        let former = former.entries(Sharding::with_count(1), 0);
        assert_eq!(compare(&former, &loans).settled, 0);
        assert_eq!(night(&former, &loans), (drawn, first));
    }

    #[test]
    fn the_loan_that_is_drawn_for_does_not_depend_on_the_labels() {
        let months = |bad| {
            Vec::from_iter(night(&[], &known(0..300, &[5, 7, 9], |it| it == bad)).1.iter().map(|it| it.0))
        };
        assert_eq!(months(5), months(9));
    }

    #[test]
    fn a_label_that_was_drawn_with_no_date_is_kept_for_one_loan() {
        let (undated, before) = night(&[], &known(0..300, &[0], |_| false));
        let loans = known(0..300, &[5, 7], |_| false);
        assert_eq!(compare(&undated, &loans).settled, 0);
        let (dated, after) = night(&undated, &loans);
        assert_eq!((noisy(&after), compare(&dated, &loans).settled), (noisy(&before), 300));
        assert_eq!(night(&dated, &known(0..300, &[5, 7, 9], |_| false)).1, after);
    }

    #[test]
    fn only_those_who_are_both_drawn_and_labelled_are_compared() {
        let (drawn, today) = (known(0..200, &[0], |_| false), known(150..400, &[0], |_| true));
        assert_eq!(compare(&drawn, &today), Compared { counts: [[0, 0], [50, 0]], settled: 50 });
    }

    #[test]
    fn a_note_from_before_the_bank_replaced_its_secret_counts_if_two_members_hold_it() {
        let (old, new) = (Secret::new([1; 32]), Secret::new([2; 32]));
        let privacy = LabelPrivacy::first_draw(Epsilon::Off);
        let note = DrawNote { serial: 1, labels: Digest::default(), privacy, covered: None };
        let (held, none) = (tag_note(&old, &note).tagged, Bytes::new());
        assert_eq!(believed_notes(&new, &[held.clone(), none.clone(), none.clone()]), []);
        assert_eq!(believed_notes(&new, &[held.clone(), none, held]), [note.clone(), note]);
    }

    #[test]
    fn a_member_cannot_invent_a_note() {
        let (bank, privacy) = (Secret::new([1; 32]), LabelPrivacy::first_draw(Epsilon::Off));
        let note = DrawNote { serial: 1, labels: Digest::default(), privacy, covered: None };
        let tagged = tag_note(&bank, &note).tagged;
        assert_eq!(genuine_note(&bank, &tagged), Some(note));
        for at in 0..tagged.len() {
            let mut forged = tagged.to_vec();
            forged[at] ^= 2;
            assert_eq!(genuine_note(&bank, &forged.into()), None);
        }
    }
}
