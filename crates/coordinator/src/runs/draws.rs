//! The draw: one noisy label for every customer who was ever trained on, by randomised response.
//!
//! Fresh coins each night would average out, and the same coin on a changed label would show the
//! change. So coins are random, each is tossed once and forgotten, and only the noisy label is kept.
//! It is in the store, and pinned in the ledger, before any member hears of it. A coordinator that
//! crashes or is deposed before that has spent nothing.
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
use data::{CustomerList, Tensor};
use futures::{Stream, StreamExt, TryStreamExt, stream};
use model::{Agreement, randomised_response};
use safetensors::Dtype;

use crate::{error::RunError, hub::Hub, leader::Leader};

const DAY_MS: u64 = 24 * 60 * 60 * 1000;

pub const IS_STALE: &str = "its noisy labels are stale, since many true labels have changed. Nights refit the heads and \
    keep the towers, until `tribunal repair redraw-labels` spends more label privacy on a new draw";
const LOOKS_STALE: &str = "its noisy labels agree poorly with its true ones, so the towers learn less than they \
    could. Run `tribunal repair redraw-labels`, which spends more label privacy, and then `tribunal train`";

/// A row for each customer ever drawn for, in order: the 32 bytes of their key, then the noisy label.
const DRAW: Tensor = Tensor { name: "draw", dtype: Dtype::U8 };

/// Today's labels for training.
pub struct Known {
    pub customers: CustomerList,
    /// By row.
    pub labels: Vec<Option<bool>>,
    /// How many there are.
    pub count: usize,
}

impl Known {
    pub fn new(customers: CustomerList, labels: Vec<Option<bool>>) -> Self {
        Self { count: labels.iter().flatten().count(), customers, labels }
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

    fn among(&self, rows: Range<usize>) -> Vec<(CustomerKey, bool)> {
        let keyed = |row: usize| self.labels[row].map(|label| (self.customers.key(Row(row as u32)), label));
        rows.filter_map(keyed).collect()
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
    fn read<'a>(&'a self, store: &'a Store) -> impl Stream<Item = Result<Bytes, RunError>> + Send + 'a {
        let read = async |digest| Ok(DRAW.read::<2>(&store.load(&self.folder, digest).await?)?.1);
        stream::iter(Vec::from_iter(self.shards.iter().copied().map(read))).buffered(shards::AT_ONCE)
    }

    /// How many customers have each true label, and then each noisy one.
    async fn compare(&self, store: &Store, known: &Arc<Known>) -> Result<[[u64; 2]; 2], RunError> {
        let count = |(file, rows): (Result<Bytes, RunError>, _)| {
            let known = known.clone();
            blocking(move || {
                let mut counts = [[0; 2]; 2];
                pairs(file?.as_chunks().0, &known.among(rows))
                    .for_each(|(truth, noisy)| counts[usize::from(truth)][usize::from(noisy)] += 1);
                Ok(counts)
            })
        };
        let shards = self.read(store).zip(stream::iter(known.customers.shards(self.sharding)));
        let counts = shards.map(count).buffered(shards::AT_ONCE).boxed();
        counts.try_fold([[0; 2]; 2], |sum, more| ready(Ok(add(sum, more)))).await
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
    let (counts, files) = match read.await {
        Err(RunError::Store(error)) if error.is_lost() => (None, None),
        read => read.map(Some)?.unzip(),
    };
    let has_everyone = counts.is_some_and(|it| it.as_flattened().iter().sum::<u64>() == known.count as u64);
    // A run that reads the bank's file a second time has been through this already.
    if run.inputs.is_some() {
        return Ok((Some(Stored { draw, files, has_everyone }), None));
    }

    if let Some(is_reversed) = hub.spent.get().forgotten_verdict(&draw).filter(|_| epsilon != Epsilon::Off) {
        leader.update(move |record| record.condemn_draw(is_reversed)).await;
        draw.is_stale = true;
    }
    let mut looks_stale = false;
    if let Some(counts) = counts {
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

/// The true and the noisy label of each customer who has both. Both lists are in the order of their keys.
fn pairs(stored: &[[u8; 33]], known: &[(CustomerKey, bool)]) -> impl Iterator<Item = (bool, bool)> {
    let mut stored = stored.iter().peekable();
    known.iter().filter_map(move |&(customer, label)| {
        while stored.next_if(|entry| customer_of(entry) < customer).is_some() {}
        stored.next_if(|entry| customer_of(entry) == customer).map(|entry| (label, entry[32] == 1))
    })
}

fn customer_of(&[key @ .., _]: &[u8; 33]) -> CustomerKey {
    CustomerKey(key)
}

/// Gives each customer the noisy label that they already have, or their first. Returns the stored
/// draw, and each customer's true label followed by the noisy one.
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
    /// Each known customer's true label, followed by the noisy one.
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
    let files = files.chain(stream::repeat(Bytes::new()).map(Ok::<_, RunError>));
    let merge = async |(file, (shard, rows)): (Result<Bytes, RunError>, (usize, Range<usize>))| {
        let (file, known, coins) = (file?, known.clone(), coins.clone());
        let merge = move || {
            let (stored, mut counts) = (file.as_chunks().0, [[0; 2]; 2]);
            let stored = &stored[sharding.rows(stored, |it| customer_of(it).prefix()).swap_remove(shard)];
            let (drawn, labels) = extend(stored, &known.among(rows), &coins, epsilon, &mut counts);
            let file = DRAW.write(&[drawn.len(), 33], drawn.as_flattened());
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
    stored: &[[u8; 33]],
    known: &[(CustomerKey, bool)],
    coins: &Secret,
    epsilon: Epsilon,
    as_drawn: &mut [[u64; 2]; 2],
) -> (Vec<[u8; 33]>, Vec<u8>) {
    let mut stored = stored.iter().copied().peekable();
    let (mut drawn, mut labels) = (Vec::with_capacity(known.len()), Vec::with_capacity(2 * known.len()));
    for &(customer, label) in known {
        // Those who have left keep their draw, in case they come back.
        drawn.extend(std::iter::from_fn(|| stored.next_if(|entry| customer_of(entry) < customer)));
        let entry = stored.next_if(|entry| customer_of(entry) == customer).unwrap_or_else(|| {
            let tossed = randomised_response(coins, epsilon, customer, label);
            as_drawn[usize::from(label)][usize::from(tossed)] += 1;
            let mut entry = [tossed.into(); 33];
            entry[..32].copy_from_slice(&customer.0);
            entry
        });
        drawn.push(entry);
        labels.extend([label.into(), entry[32]]);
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

    #[test]
    fn a_noisy_label_outlasts_a_changed_outcome_and_an_absence() {
        let night = |stored: &[[u8; 33]], customers: std::ops::Range<u64>, label| {
            let mut known: Vec<_> = customers.map(|id| (CustomerId::from(id).key(), label)).collect();
            known.sort();
            let (drawn, labels) =
                extend(stored, &known, &Secret::new([1; 32]), Epsilon::Of(1.0), &mut <_>::default());
            let pairs = labels.as_chunks().0.iter().map(|&[truth, noisy]| (truth == 1, noisy == 1));
            let (truth, noisy): (Vec<_>, Vec<_>) = pairs.unzip();
            assert_eq!(truth, vec![label; known.len()]);
            (drawn, noisy)
        };
        let (drawn, first) = night(&[], 100..300, false);
        let (drawn, _) = night(&drawn, 0..200, true);
        let (drawn, third) = night(&drawn, 100..300, true);
        assert!(first.contains(&true) && first.contains(&false));
        assert_eq!(third, first);
        assert_eq!(drawn.len(), 300);
    }

    #[test]
    fn only_those_who_are_both_drawn_and_labelled_are_compared() {
        let known = |customers: std::ops::Range<u64>, label| {
            let mut known: Vec<_> = customers.map(|id| (CustomerId::from(id).key(), label)).collect();
            known.sort();
            known
        };
        let (drawn, _) =
            extend(&[], &known(0..200, false), &Secret::new([1; 32]), Epsilon::Off, &mut <_>::default());
        assert_eq!(Vec::from_iter(pairs(&drawn, &known(150..400, true))), [(true, false); 50]);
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
