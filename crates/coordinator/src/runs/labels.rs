//! The bank's file: its roster, its labels, and the noisy labels that stand in for them in training. If the
//! bank has a history, the labels are there, under a roster of its own. A dated one's has a row for each loan.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use charter::{Charter, Digest, Epsilon, Fingerprint, Lives, MemberSet, Row, RunId, Secret, Sharding};
use cluster::{
    blocking,
    cache::Cache,
    folders,
    shards::{Cut, Source, Spool},
    tables::watched,
};
use commit::{Draw, Inputs, Job, Record, Run};
use data::{
    CustomerList, DataError, Labelled, LoanBook, LoanTerms, Months, NewRoster, Roster, SHARD_ROWS, Tensor,
};
use futures::future::try_join_all;
use model::Plan;
use safetensors::Dtype;
use tokio::runtime::Handle;
use updates::tables::{self, Erased, MembersLog};

use super::{
    draws::{self, Known},
    held_out::{HoldOutHash, Lot, Sample, Split},
    id_forms, label_checks,
    loans::{self, Loans},
};
use crate::{error::RunError, leader::Leader};

/// A row for each labelled customer: the true label, then the noisy one.
const LABELS: Tensor = Tensor { name: "labels", dtype: Dtype::U8 };

/// The labels of the labelled rows, by position. They have no wire encoding.
#[derive(Clone)]
pub struct Labels(Bytes);

impl Labels {
    /// `drawn` has both labels of each customer. Without it, the noisy ones are all 0.
    fn file_of(known: &Known, drawn: Option<Vec<u8>>) -> Result<Bytes, DataError> {
        let (mut file, start) = LABELS.zeros(&[known.count, 2])?;
        if let Some(both) = drawn {
            file[start..].copy_from_slice(&both);
        } else {
            let places = file[start..].iter_mut().step_by(2);
            places.zip(known.labels.iter().flatten()).for_each(|(place, &label)| *place = label.into());
        }
        Ok(file.into())
    }

    pub fn truth(&self, positions: &[u32]) -> Vec<bool> {
        positions.iter().map(|&at| self.0[2 * at as usize] == 1).collect()
    }

    /// It depends on no true label, but through the noisy one.
    pub fn digest_of_noisy(&self) -> Digest {
        Digest::of(&Vec::from_iter(self.0.iter().skip(1).step_by(2).copied()))
    }

    pub fn noisy(&self, positions: &[u32]) -> Vec<bool> {
        positions.iter().map(|&at| self.0[2 * at as usize + 1] == 1).collect()
    }
}

/// The run's inputs, loaded.
pub struct Pinned {
    pub inputs: Inputs,
    pub roster: Roster,
    pub lives: Lives,
    pub customers: CustomerList,
    pub history: Option<(Roster, CustomerList)>,
    /// Row numbers in this field and those below refer to the roster that [`Self::training`] returns.
    pub labelled: Labelled,
    pub labels: Labels,
    pub held_out: Sample,
    pub trained: Sample,
    pub loan_terms: LoanTerms,
    /// The loans, if the history is dated.
    pub loans: Option<Loans>,
    /// See [`Roster::tags`]. They are also among what the members are supplied with.
    pub tags: Digest,
    /// What the members are supplied with.
    pub for_members: Vec<Cut>,
    /// The roster and its list, which are stored with the version from the start.
    pub for_bundle: [Cut; 2],
}

impl Pinned {
    /// The customers whom the run learns from, and measures its candidate on.
    pub fn training(&self) -> (&Roster, &CustomerList) {
        self.history
            .as_ref()
            .map_or((&self.roster, &self.customers), |(roster, customers)| (roster, customers))
    }

    /// The rows to which the bank fits its own weights, and their true labels.
    pub fn refit_rows(&self, plan: &Plan) -> (Vec<Row>, Vec<bool>) {
        match &self.loans {
            Some(Loans { fitted, .. }) => {
                (fitted.rows.clone(), fitted.labels.iter().flatten().copied().collect())
            }
            None => (self.labelled.rows(&plan.refit_positions()), self.labels.truth(&plan.refit_positions())),
        }
    }

    /// The [refit's rows](Self::refit_rows) if they are loans. Otherwise it is empty, since members then work them out.
    pub fn fitted_loans(&self) -> &[Row] {
        self.loans.as_ref().map_or(&[], |loans| &loans.fitted.rows)
    }
}

/// Reads the bank's file in the run's first term. Later terms get the same, whatever it holds by then.
/// `on_roster` is given today's roster and its tags as soon as they are made, which is before they are pinned.
pub async fn pin(
    leader: &Arc<Leader>,
    run: &Run,
    on_roster: impl FnOnce([Cut; 2]),
) -> Result<Pinned, RunError> {
    let hub = &leader.hub;
    if let Some(inputs) = &run.inputs {
        match load(&hub.cache, run.id, inputs, (None, &hub.secret)).await {
            Err(RunError::Store(error)) if error.is_lost() => {}
            loaded => return loaded,
        }
    }
    let (file, warnings) = read_file(leader, run).await?;
    let scored = file.current.as_ref().unwrap_or(&file.labels.book);
    let tags = Some(scored.tags.clone());
    on_roster([scored.files[0].clone(), scored.tags.clone()]);
    // While these files are held, `load` need not fetch them.
    let (rosters, mut others) = (Vec::from_iter(file.books().map(|book| book.files.clone())), Vec::new());
    let homes = [bundle::folder(run.id), folders::scratch(run.id, "labels")];
    let saves = rosters
        .iter()
        .zip(&homes)
        .flat_map(|(files, home)| files.each_ref().map(|it| it.cache(&hub.cache, home)));
    // At full size each of these files is gigabytes, and so is the draw. That is never abandoned halfway because a roster
    // could not be stored.
    let (drawn, saved) =
        tokio::join!(read(leader, run, file, &mut others), try_join_all(Vec::from_iter(saves)));
    let ((mut inputs, draw, doubts), _) = (drawn?, saved?);
    // Other files may make up for lost inputs, if they give the same ones.
    inputs.sources = run.inputs.as_ref().map_or(inputs.sources, |pinned| pinned.sources);
    if let Some(pinned) = run.inputs.as_ref().filter(|&pinned| *pinned != inputs) {
        // Only releases before 5.0.0 kept today's roster beside the labels.
        let beside = hub.store().list(&folders::scratch(run.id, "labels")).await?;
        let is_former = pinned.history != Some(pinned.roster)
            && beside.iter().any(|name| name.ends_with(&pinned.roster.to_string()));
        return Err(if is_former {
            RunError::BegunByEarlierRelease(run.id)
        } else {
            RunError::LabelsLost(run.id)
        });
    }
    let pinned = load(&hub.cache, run.id, &inputs, (tags, &hub.secret)).await?;
    let (bank, warning) = (hub.charter().label_holder.clone(), cluster::quote(warnings.join("; ")));
    let is_stale = draw.is_none() && draws::is_stale_and_in_force(hub, &leader.record()).await?;
    let doubts = if is_stale { vec![draws::IS_STALE.into()] } else { doubts };
    let pin = move |record: &mut Record| {
        record.run_mut().inputs = Some(inputs);
        record.run_mut().warn(&bank, &warning);
        doubts.iter().for_each(|doubt| record.run_mut().warn(&bank, doubt));
        record.draw = draw.or(record.draw.take());
    };
    leader.update(pin).await;
    Ok(pinned)
}

/// Files a copy of the noisy labels that training would use. They are pinned first, as for training, so the
/// copy tells a member nothing that its gradients would not.
pub async fn export(leader: &Arc<Leader>, run: &Run) -> Result<Digest, RunError> {
    if leader.hub.charter().privacy.label_epsilon == Epsilon::Off {
        return Err(RunError::LabelsNotNoisy);
    }
    let pinned = pin(leader, run, drop).await?;
    let (runtime, mut spool) = (Handle::current(), Spool::new(&leader.hub.cache));
    let file = blocking(move || {
        let (Pinned { labelled, labels, .. }, (_, customers)) = (&pinned, pinned.training());
        let batch = |first| {
            let positions = Vec::from_iter((first..labelled.count() as u32).take(SHARD_ROWS));
            (labelled.rows(&positions), labels.noisy(&positions))
        };
        let batches = (0..labelled.count() as u32).step_by(SHARD_ROWS).map(batch);
        let months = pinned.loans.as_ref().map(|loans| &loans.months);
        customers.write_labels(months, batches, |piece| runtime.block_on(spool.push(piece)));
        runtime.block_on(spool.finish()).map(Cut::anywhere)
    });
    Ok(file.await?.save(leader.hub.store(), &folders::exported_labels(run.id)).await?)
}

/// Loads what a run has pinned. The roster's `tags` are not stored, so they are worked out unless they are given.
async fn load(
    cache: &Cache,
    run: RunId,
    inputs: &Inputs,
    (tags, secret): (Option<Cut>, &Secret),
) -> Result<Pinned, RunError> {
    let folder = folders::scratch(run, "labels");
    let load = |digest| cache.cut(&folder, digest);
    let (labelled, labels, held_out, trained) = tokio::try_join!(
        load(inputs.labelled),
        load(inputs.labels),
        load(inputs.held_out),
        load(inputs.trained)
    )?;
    let load_roster = async |folder: String, digest| {
        let load = |digest| cache.cut(&folder, digest);
        let file = load(digest).await?;
        let bytes = file.file.clone();
        let roster = blocking(|| Roster::from_bytes(bytes)).await?;
        let list = load(roster.list_digest()).await?;
        let bytes = list.file.clone();
        Ok::<_, RunError>((roster, blocking(|| CustomerList::from_bytes(bytes)).await?, [file, list]))
    };
    let (roster, customers, for_bundle) = load_roster(bundle::folder(run), inputs.roster).await?;
    let (list, secret, shards) = (customers.clone(), secret.clone(), roster.shards());
    let tags =
        blocking(move || tags.unwrap_or_else(|| Cut::even(Roster::tags(&list, &secret), &shards, 2))).await;
    let (mut for_members, mut history, mut lives) =
        (vec![tags.clone(), for_bundle[0].clone(), labelled.clone()], None, Lives::default());
    if let Some(digest) = inputs.lives {
        let file = load(digest).await?;
        lives = Lives::from_bytes(&file.file).map_err(|it| RunError::Erasures(it.into()))?;
        for_members.push(file);
    }
    if let Some(digest) = inputs.history {
        let (roster, customers, [file, _]) = load_roster(folder.clone(), digest).await?;
        history = Some((roster, customers));
        for_members.push(file);
    }
    let training = history.as_ref().map_or(&roster, |(roster, _)| roster).clone();
    let mut loans = None;
    if let Some(inputs) = &inputs.loans {
        let (loaded, months) = Loans::load(cache, &folder, inputs, &training).await?;
        loans = Some(loaded);
        for_members.push(months);
    }
    Ok(Pinned {
        inputs: inputs.clone(),
        labelled: blocking(move || Labelled::from_bytes(labelled.file, &training)).await?,
        labels: Labels(LABELS.read::<2>(&labels.file)?.1),
        held_out: Sample::from_bytes(&held_out.file)?,
        trained: Sample::from_bytes(&trained.file)?,
        loan_terms: match inputs.loan_terms {
            Some(digest) => LoanTerms::from_bytes(&load(digest).await?.file)?,
            None => LoanTerms::default(),
        },
        loans,
        lives,
        roster,
        customers,
        history,
        tags: tags.digest,
        for_members,
        for_bundle,
    })
}

/// A roster with its list, and the files of both.
struct Book {
    roster: Roster,
    customers: CustomerList,
    files: [Cut; 2],
    tags: Cut,
    held_out: Vec<Lot>,
}

impl Book {
    /// Makes the roster of these customers, and holds out a `share` of them if one is given. This blocks.
    fn of(
        customers: CustomerList,
        is_of_loans: bool,
        share: Option<f64>,
        secret: &Secret,
    ) -> Result<Self, RunError> {
        let shards = customers.shards(Sharding::of(customers.len()));
        let list = Cut::new(customers.to_bytes(), &shards, |rows| customers.bytes_of(rows));
        let hash = HoldOutHash::new(secret);
        let pick = |first, keys: &[_]| share.map_or_else(Vec::new, |share| hash.pick(share, first, keys));
        let NewRoster { roster, tags, picked } =
            Roster::of_stored((&customers, list.digest), is_of_loans, secret, pick)?;
        let files = [Cut::even(roster.to_bytes(), &shards, Fingerprint::BYTES), list];
        Ok(Self { roster, customers, files, tags: Cut::even(tags, &shards, 2), held_out: picked })
    }

    fn digest(&self) -> Digest {
        self.files[0].digest
    }
}

/// The rows that a run learns from and is measured on, less those of erased customers.
struct LabelledBook {
    book: Book,
    /// By row.
    outcomes: Vec<Option<bool>>,
    loan_terms: LoanTerms,
    /// Each row's month, if the rows are loans.
    months: Option<Months>,
    /// And then also the hash of its ID.
    loan_ids: Vec<u64>,
    warnings: Vec<String>,
}

/// These block.
impl LabelledBook {
    fn of_customers(
        source: &data::Source,
        charter: &Charter,
        erased: &Erased,
        secret: &Secret,
    ) -> Result<Self, RunError> {
        let (customers, mut outcomes) = source.labels()?;
        let book =
            Book::of(customers.without(&erased.gone, &mut outcomes), false, Some(charter.held_out), secret)?;
        let products = charter.product_names();
        let loan_terms = LoanTerms::read(source, &charter.application, &products, &book.roster)?;
        let copies = source.label_copies(true, &book.roster, &outcomes)?;
        let mut warnings = loan_terms.check_products(source, &products, &outcomes)?;
        warnings.extend(copies.iter().map(ToString::to_string));
        Ok(Self { book, outcomes, loan_terms, months: None, loan_ids: Vec::new(), warnings })
    }

    fn of_loans(
        mut loans: LoanBook,
        charter: &Charter,
        erased: &Erased,
        secret: &Secret,
    ) -> Result<Self, RunError> {
        // An erasure has no date, so nothing tells a returned customer's new loans from those that it took.
        loans.leave_out(|customer| erased.gone.contains(customer) || erased.returned.contains_key(customer));
        let outcomes = loans.labels();
        if outcomes.is_empty() {
            return Err(RunError::NoLabels { bank: charter.label_holder.clone() });
        }
        let book = Book::of(loans.customers(), true, Some(charter.held_out), secret)?;
        let months = Months::new(&Vec::from_iter(loans.matured().map(|(_, month)| month)));
        let loan_terms = loans.terms(&charter.application, &charter.product_names())?;
        let warnings = loan_terms.check_products(loans.source(), &charter.product_names(), &outcomes)?;
        Ok(Self { book, outcomes, loan_terms, months: Some(months), loan_ids: loans.ids(), warnings })
    }
}

/// What a run takes from the bank's file of labels.
struct BankFile {
    /// Today's customers, if that file is a history.
    current: Option<Book>,
    labels: LabelledBook,
    /// Of the roster that is scored.
    lives: Lives,
    sources: Digest,
    /// The `max_loss` of the table that is scored.
    max_loss: f64,
}

impl BankFile {
    fn books(&self) -> impl Iterator<Item = &Book> {
        self.current.iter().chain([&self.labels.book])
    }
}

/// Also returns the warnings that the file draws.
async fn read_file(leader: &Leader, run: &Run) -> Result<(BankFile, Vec<String>), RunError> {
    let (hub, record) = (&leader.hub, &*leader.record());
    let (data, bank, secret) = (hub.data.clone(), hub.charter().label_holder.clone(), hub.secret.clone());
    let charter = hub.node.charter.clone();
    // The bank's files may still hold a customer whom it has erased. No new version may.
    let served = hub.announced().await.summary.floor(&bank).clone();
    let log = MembersLog::once_refilled(hub.store(), &bank, hub.node.own_key(), &served)
        .await
        .map_err(RunError::Erasures)?;
    let (runtime, earlier_forms) =
        (Handle::current(), id_forms::of_kept_versions(hub.store(), record).await?);
    let served_form = id_forms::of_served_version(hub.store(), record).await?;
    let (store, run_id) = (hub.store().clone(), run.id);
    let read = move || {
        let history = watched::history_in(&data)?;
        let description = watched::describe(&data, &bank)?;
        let table = watched::open(description.clone())?;
        let (digest, max_loss) = (table.digest()?, table.tolerance().max_loss());
        let contains = runtime.block_on(tables::expect(&log, table.stated_position()?, digest));
        let erased = contains.and_then(|contains| Ok(log.erased(&contains)?)).map_err(RunError::Erasures)?;
        let still_erased = id_forms::carry_erasures_over(
            (&store, run_id),
            &description,
            (&earlier_forms, served_form.as_ref()),
            &erased,
        );
        if matches!(still_erased, Err(RunError::ErasedUnderFormerIds(_))) {
            // The trainer will not get to note this, and embedders would refuse the erasures that the error asks for.
            runtime.block_on(cluster::tables::shapes::note_shape(&store, run_id, description.shape()))?;
        }
        still_erased?;
        let current = history.as_ref().map(|_| {
            Book::of(table.customers()?.without(&erased.gone, &mut Vec::<()>::new()), false, None, &secret)
        });
        let current = current.transpose()?;
        let history = history.map(|folder| watched::describe(&folder, &bank)).transpose()?;
        let (labels, sources) = match history {
            // Its snapshots are for the bank's trainer alone to read.
            Some(history) if history.is_dated() => {
                let loans = LoanBook::read(&history, watched::open)?.ok_or(RunError::NoLoans { bank })?;
                (
                    LabelledBook::of_loans(loans, &charter, &erased, &secret)?,
                    data::digest_of_both((&table, digest), None),
                )
            }
            history => {
                let history = history.map(watched::open).transpose()?;
                let past = history.as_ref().map(|it| it.digest().map(|bytes| (it, bytes))).transpose()?;
                let sources = data::digest_of_both((&table, digest), past);
                (LabelledBook::of_customers(&history.unwrap_or(table), &charter, &erased, &secret)?, sources)
            }
        };
        let profiles =
            charter.application.iter().cloned().zip(labels.loan_terms.profiles(&labels.outcomes)).collect();
        Ok((
            BankFile { current, labels, lives: erased.lives(), sources, max_loss },
            profiles,
            description.id_rewriter(),
        ))
    };
    // The pause goes on through the next try, so that a standby has the time to take over.
    let pause = hub.table.is_failing(run.id).then(|| {
        let reason = "the coordinator's table has failed to answer, and is being read again";
        leader.progress.hold(MemberSet::only(hub.charter().bank()), reason)
    });
    let read = blocking(read).await;
    let has_failed =
        matches!(&read, Err(RunError::Data(it)) if !it.is_bad_input() || it.is_of_this_machine());
    hub.table.note(run.id, has_failed);
    drop(pause);
    let (file, profiles, form) = read?;
    id_forms::file(hub.store(), run.id, &form).await?;
    if file.current.is_none() && run.job != Job::Refresh && hub.charter().require_history == Some(true) {
        return Err(RunError::NoHistory { bank: hub.charter().label_holder.clone() });
    }
    let scored = file.current.as_ref().unwrap_or(&file.labels.book);
    let scored = (scored.digest(), scored.roster.len(), file.max_loss);
    let mut warnings =
        label_checks::check(hub, (record, run), scored, &file.labels.outcomes, profiles).await?;
    warnings.extend(file.labels.warnings.clone());
    Ok((file, warnings))
}

/// Fails unless there is something to learn from these labels.
fn require_lesson(charter: &Charter, known: &Known, loan_terms: &LoanTerms) -> Result<(), RunError> {
    let bank = charter.label_holder.clone();
    let Some(&outcome) = known.labels.iter().flatten().next() else {
        return Err(if known.loans.is_some() {
            RunError::AllHeldOut { bank }
        } else {
            RunError::NoLabels { bank }
        });
    };
    if !known.labels.contains(&Some(!outcome)) {
        return Err(RunError::OneOutcome { bank, outcome });
    }
    let unrecorded =
        |field: usize| RunError::FieldUnrecorded { bank, field: charter.application[field].clone() };
    loan_terms.unrecorded(known.rows()).map(unrecorded).map_or(Ok(()), Err)
}

/// Stores all the inputs but the rosters, and leaves the large ones in `files`. Also returns the draw, if the run needs
/// noisy labels, and any warnings about the last one.
async fn read(
    leader: &Arc<Leader>,
    run: &Run,
    BankFile { current, labels, lives, sources, .. }: BankFile,
    files: &mut Vec<Cut>,
) -> Result<(Inputs, Option<Draw>, Vec<String>), RunError> {
    let LabelledBook { mut book, outcomes, loan_terms, months, loan_ids, .. } = labels;
    let (hub, charter) = (&leader.hub, leader.hub.charter());
    let (held, rows) = (std::mem::take(&mut book.held_out), book.customers.len());
    let (dates, count) = (months.clone(), charter.held_out_months.unwrap_or_default());
    let split = blocking(move || {
        let latest = dates.map(|months| loans::in_latest_months(&months, rows, count));
        Split::new(held, outcomes, &latest.unwrap_or_default())
    });
    let Split { training, hidden, held_out, trained, out_of_time } = split.await;
    // A refresh learns from nobody.
    let (everyone, training) =
        (book.customers.clone(), if run.job == Job::Refresh { Vec::new() } else { training });
    let of_node = hub.node.charter.clone();
    let (known, taught, loans) = blocking(move || {
        let known = Known::new(everyone, training, months.clone().map(|it| (it, loan_ids.into())));
        let (taught, loans) =
            (known.rows().count(), months.map(|it| Loans::new(&of_node, it, &known, out_of_time)));
        (Arc::new(known), taught, loans)
    })
    .await;
    let (mut draw, mut doubt) = (None, None);
    let draw_labels = async {
        if run.job == Job::Refresh {
            return Ok(None);
        }
        let (checked, terms, of_node) = (known.clone(), loan_terms.clone(), hub.node.charter.clone());
        blocking(move || require_lesson(&of_node, &checked, &terms)).await?;
        let (last, warning) = draws::review(leader, run, &known).await?;
        doubt = warning;
        // A refit sends no gradient, so nobody needs a noisy label.
        if run.job == Job::Refit {
            return Ok(None);
        }
        let (extended, both) = draws::add_noise(leader, run, last, known.clone()).await?;
        draw = Some(extended);
        Ok::<_, RunError>(Some(both))
    };
    let (drawn, folder) = (draw_labels.await?, folders::scratch(run.id, "labels"));

    let (scored, shards) = (current.as_ref().unwrap_or(&book), book.roster.shards());
    let (of_shards, borrowers) = (shards.clone(), known.count);
    let (count, positions, (labelled, labels)) = blocking(move || {
        let (known, drawn) = known.one_of_each(drawn);
        let labelled = || Labelled::file_of(known.count, known.rows());
        (known.count, known.positions(&of_shards), rayon::join(labelled, || Labels::file_of(&known, drawn)))
    })
    .await;
    let plan = match run.job {
        Job::Train { .. } | Job::ExportLabels if count == 0 => return Err(RunError::DrawnLoansGone),
        Job::Train { epochs } => Some(Plan::new(charter, count, epochs)),
        _ => None,
    };
    let gone = (count < borrowers).then(|| draws::loans_are_gone(borrowers - count));
    let doubts = Vec::from_iter(doubt.map(String::from).into_iter().chain(gone));
    let mut save = async |file, shards: &[Range<usize>], width| {
        let shards = shards.to_vec();
        let file = blocking(move || Cut::even(file, &shards, width)).await;
        files.push(file.clone());
        file.cache(&hub.cache, &folder).await
    };
    let inputs = Inputs {
        roster: scored.digest(),
        lives: match lives.is_empty() {
            true => None,
            false => Some(hub.cache.save(&folder, lives.to_bytes().into()).await?),
        },
        history: current.as_ref().map(|_| book.digest()),
        labelled: save(labelled?, &positions, size_of::<Row>()).await?,
        labels: save(labels?, &positions, 2).await?,
        held_out: hub.cache.save(&folder, held_out.to_bytes()?).await?,
        trained: hub.cache.save(&folder, trained.to_bytes()?).await?,
        loan_terms: match loan_terms.to_bytes() {
            Some(file) => Some(save(file, &shards, loan_terms.row_bytes()).await?),
            None => None,
        },
        customers: scored.roster.len() as u64,
        labelled_rows: (taught + hidden) as u64,
        held_out_rows: hidden as u64,
        steps: plan.as_ref().map_or(0, |plan| plan.steps),
        warning: plan.and_then(|plan| plan.warning(charter.privacy.label_epsilon)),
        sources: Some(sources),
        loans: match loans {
            Some(loans) => Some(loans.save(&hub.cache, &folder, &book.roster).await?),
            None => None,
        },
    };
    Ok((inputs, draw, doubts))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use cluster::{
        cache::MAX_IN_MEMORY_BYTES,
        store::{Store, StoreConfig},
    };

    use super::*;

    #[tokio::test]
    async fn a_leader_whose_disk_is_broken_loads_a_large_list_of_customers() {
        const CUSTOMERS: u64 = 150_000;
        let dir = tempfile::tempdir().unwrap();
        let [disk, store] = ["disk", "store"].map(|name| dir.path().join(name));
        let cache = Cache::open(&disk, Store::open(&StoreConfig::folder(&store)).unwrap()).unwrap();
        // A file in the folder's place fails every write below it, as a full disk would.
        fs::remove_dir_all(&disk).unwrap();
        fs::write(&disk, "not a directory").unwrap();

        let customers = CustomerList::sorted((0..CUSTOMERS).map(|id| format!("{id:0128}").parse().unwrap()));
        let roster = Roster::for_inspection(&customers).unwrap();
        assert!(customers.to_bytes().len() > MAX_IN_MEMORY_BYTES);
        let run = RunId(1);
        let save = async |file| cache.save(&folders::scratch(run, "labels"), file).await.unwrap();
        let keep = async |file| cache.save(&bundle::folder(run), file).await.unwrap();
        keep(customers.to_bytes()).await;
        let nobody = save(Sample::default().to_bytes().unwrap()).await;
        let inputs = Inputs {
            roster: keep(roster.to_bytes()).await,
            lives: None,
            history: None,
            labelled: save(Labelled::new(&[Row(7)], &roster).unwrap().to_bytes()).await,
            labels: save(LABELS.write(&[1, 2], &[1, 0]).unwrap()).await,
            held_out: nobody,
            trained: nobody,
            loan_terms: None,
            customers: CUSTOMERS,
            labelled_rows: 1,
            held_out_rows: 0,
            steps: 1,
            warning: None,
            sources: None,
            loans: None,
        };

        let pinned = load(&cache, run, &inputs, (None, &Secret::new([0; 32]))).await.unwrap();
        assert_eq!(pinned.roster.row(customers.customer(Row(7))), Some(Row(7)));
        assert_eq!(pinned.labels.truth(&[0]), [true]);
    }
}
