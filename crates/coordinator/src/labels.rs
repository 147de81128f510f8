//! The bank's file: its roster, its labels, and the noisy labels that stand in for them in training.

use std::sync::Arc;

use bytes::Bytes;
use charter::{CustomerKey, Digest, Epsilon, Row, Secret};
use cluster::{Setback, blocking, folders, store::unless_lost};
use commit::{Draw, Inputs, Job, Record, Run};
use control::clock;
use data::{CustomerList, Labelled, Roster, Source, Tensor};
use model::{Plan, randomised_response};
use rayon::prelude::*;
use safetensors::Dtype;

use super::{
    Hub,
    held_out::{Lots, Sample},
    label_checks,
    leader::Leader,
};

/// Followed by the run that wrote the draw.
pub const DRAWS: &str = "draws";
const DAY_MS: u64 = 24 * 60 * 60 * 1000;

/// A row for each labelled customer: the true label, then the noisy one.
const LABELS: Tensor = Tensor { name: "labels", dtype: Dtype::U8 };
/// A row for each customer ever drawn for, in order: the 32 bytes of their key, then the noisy label.
const DRAW: Tensor = Tensor { name: "draw", dtype: Dtype::U8 };

/// The labels of the labelled rows, by position. They have no wire encoding.
#[derive(Clone)]
pub struct Labels(Bytes);

impl Labels {
    pub fn truth(&self, positions: &[u32]) -> Vec<bool> {
        positions.iter().map(|&at| self.0[2 * at as usize] == 1).collect()
    }

    pub fn noisy(&self, positions: &[u32]) -> Vec<bool> {
        positions.iter().map(|&at| self.0[2 * at as usize + 1] == 1).collect()
    }
}

/// The run's inputs, loaded.
pub struct Pinned {
    pub inputs: Inputs,
    pub roster: Roster,
    pub customers: CustomerList,
    pub labelled: Labelled,
    pub labels: Labels,
    pub held_out: Sample,
    pub trained: Sample,
}

/// Reads the bank's file in the run's first term. Later terms get the same, whatever it holds by then.
pub async fn pin(leader: &Arc<Leader>, run: &Run) -> Result<Pinned, Setback> {
    let hub = &leader.hub;
    if let Some(inputs) = &run.inputs
        && let Some(pinned) = load(hub, run, inputs).await?
    {
        return Ok(pinned);
    }
    let (file, warnings) = read_file(hub, &leader.record(), run).await?;
    let (inputs, draw) = read(hub, run, file, leader.record().draw.clone()).await?;
    if run.inputs.as_ref().is_some_and(|pinned| *pinned != inputs) {
        let reason =
            "the bank's store has lost this run's labels, and its file has changed since; start a new run";
        return Err(Setback::Final(reason.into()));
    }
    let pinned = load(hub, run, &inputs).await?;
    let (bank, warning) = (hub.charter().label_holder.clone(), cluster::quote(warnings.join("; ")));
    let pin = move |record: &mut Record| {
        record.run_mut().inputs = Some(inputs);
        record.run_mut().warn(&bank, &warning);
        record.draw = draw;
    };
    leader.update(pin).await;
    pinned.ok_or_else(|| Setback::Passing("the bank's store lost the labels at once".into()))
}

async fn load(hub: &Hub, run: &Run, inputs: &Inputs) -> Result<Option<Pinned>, Setback> {
    let folder = folders::scratch(run.id, "labels");
    let load = |digest| hub.cache.load(&folder, digest);
    let loaded = unless_lost(tokio::try_join!(
        load(inputs.roster),
        load(inputs.labelled),
        load(inputs.labels),
        load(inputs.held_out),
        load(inputs.trained)
    ))?;
    let Some((roster, labelled, labels, held_out, trained)) = loaded else { return Ok(None) };
    let roster = Roster::from_bytes(roster)?;
    let Some(customers) = unless_lost(load(roster.list_digest()).await)? else { return Ok(None) };
    let customers = blocking(|| CustomerList::from_bytes(customers)).await?;
    let (labelled, labels) = (Labelled::from_bytes(labelled, &roster)?, Labels(LABELS.read::<2>(&labels)?.1));
    let (held_out, trained) = (Sample::from_bytes(&held_out)?, Sample::from_bytes(&trained)?);
    Ok(Some(Pinned { inputs: inputs.clone(), roster, customers, labelled, labels, held_out, trained }))
}

/// What a run takes from the bank's file.
struct BankFile {
    roster: Roster,
    customers: CustomerList,
    /// By row.
    outcomes: Vec<Option<bool>>,
}

/// Also returns the warnings that the file draws.
async fn read_file(hub: &Hub, record: &Record, run: &Run) -> Result<(BankFile, Vec<String>), Setback> {
    let (data, bank, secret) = (hub.data.clone(), hub.charter().label_holder.clone(), hub.secret.clone());
    let read = move || {
        let source = Source::find(&data, &bank)?;
        let (customers, outcomes) = source.labels()?;
        let roster = Roster::new(&customers, &secret)?;
        source
            .label_copies(true, &roster, &outcomes)
            .map(|copies| (BankFile { roster, customers, outcomes }, copies))
    };
    let (file, copies) = blocking(read).await?;
    let mut warnings = label_checks::check(hub, (record, run), &file.roster, &file.outcomes).await?;
    warnings.extend(copies.iter().map(ToString::to_string));
    Ok((file, warnings))
}

async fn read(
    hub: &Hub,
    run: &Run,
    BankFile { roster, customers, outcomes }: BankFile,
    mut draw: Option<Draw>,
) -> Result<(Inputs, Option<Draw>), Setback> {
    let charter = hub.charter();
    let (lots, share, everyone) = (Lots::new(&hub.secret), charter.held_out, customers.clone());
    let split = blocking(move || lots.split(share, &everyone, outcomes)).await;
    let (mut rows, mut labels, mut plan) = (Vec::new(), Vec::new(), None);
    if let Job::Train { epochs } = run.job {
        let (everyone, training) = (customers.clone(), split.training);
        rows = (0..).map(Row).zip(&training).filter_map(|(row, label)| label.map(|_| row)).collect();
        let keyed = move |(row, label): (usize, Option<bool>)| {
            label.map(|label| (everyone.customer(Row(row as u32)).key(), label))
        };
        let known: Vec<_> =
            blocking(|| training.into_par_iter().enumerate().filter_map(keyed).collect()).await;
        if known.is_empty() {
            let bank = &charter.label_holder;
            return Err(Setback::Final(format!(
                "every `default` in {bank}'s file is null, so there is nothing to learn"
            )));
        }
        plan = Some(Plan::new(charter, known.len(), epochs));
        let (extended, both) = add_noise(hub, run, draw, known).await?;
        (draw, labels) = (Some(extended), both);
    }

    let folder = folders::scratch(run.id, "labels");
    hub.cache.save(&folder, customers.to_bytes()).await?;
    let inputs = Inputs {
        roster: hub.cache.save(&folder, roster.to_bytes()).await?,
        labelled: hub.cache.save(&folder, Labelled::new(&rows, &roster)?.to_bytes()).await?,
        labels: hub.cache.save(&folder, LABELS.write(&[rows.len(), 2], &labels)?).await?,
        held_out: hub.cache.save(&folder, split.held_out.to_bytes()?).await?,
        trained: hub.cache.save(&folder, split.trained.to_bytes()?).await?,
        customers: roster.len() as u64,
        labelled_rows: (rows.len() + split.hidden) as u64,
        held_out_rows: split.hidden as u64,
        steps: plan.as_ref().map_or(0, |plan| plan.steps),
        warning: plan.and_then(|plan| plan.warning(charter.privacy.label_epsilon)),
    };
    Ok((inputs, draw))
}

/// Gives each customer the noisy label that they already have, or their first. Fresh coins each
/// night would average out, and the same coin on a changed label would show the change.
async fn add_noise(
    hub: &Hub,
    run: &Run,
    last: Option<Draw>,
    known: Vec<(CustomerKey, bool)>,
) -> Result<(Draw, Vec<u8>), Setback> {
    let (privacy, now) = (&hub.charter().privacy, clock::unix_ms());
    let epsilon = privacy.label_epsilon;
    let in_force = |draw: &&Draw| {
        let expired = |days| now.saturating_sub(draw.drawn_unix_ms) >= u64::from(days) * DAY_MS;
        draw.run == run.id
            || draw.epsilons.last() == Some(&epsilon.to_string()) && !privacy.redraw_days.is_some_and(expired)
    };
    let kept = last.as_ref().filter(in_force);
    let mut epsilons = last.as_ref().map_or_else(Vec::new, |draw| draw.epsilons.clone());
    epsilons.extend(kept.is_none().then(|| epsilon.to_string()));

    let reused = kept.filter(|_| epsilon != Epsilon::Off);
    let stored = match reused {
        Some(draw) => unless_lost(hub.store().load(&format!("{DRAWS}/{}", draw.run), draw.digest).await)?,
        None => None,
    };
    let lost = reused.filter(|_| stored.is_none());
    let stored = stored.map(|file| DRAW.read::<2>(&file)).transpose()?.unwrap_or_default().1;
    let coins = hub.secret.derive(&format!("label draw {}", epsilons.len()));
    let (drawn, labels) = blocking(move || extend(stored.as_chunks().0, &known, &coins, epsilon)).await;
    let file = DRAW.write(&[drawn.len(), 33], drawn.as_flattened())?;
    // The same coins give a lost draw back, but only while no label has changed.
    if let Some(lost) = lost.filter(|lost| lost.digest != Digest::of(&file)) {
        return Err(Setback::Final(format!(
            "the bank's store has lost the noisy labels, {DRAWS}/{}/{}; restore them, or spend a new draw by amending \
             `privacy` in the charter",
            lost.run, lost.digest
        )));
    }
    let digest = hub.store().save(&format!("{DRAWS}/{}", run.id), file).await?;
    Ok((
        Draw { epsilons, drawn_unix_ms: kept.map_or(now, |draw| draw.drawn_unix_ms), run: run.id, digest },
        labels,
    ))
}

/// Merges newcomers into a draw. Returns it, and the rows of [`LABELS`].
fn extend(
    stored: &[[u8; 33]],
    known: &[(CustomerKey, bool)],
    coins: &Secret,
    epsilon: Epsilon,
) -> (Vec<[u8; 33]>, Vec<u8>) {
    let customer_of = |&[key @ .., _]: &[u8; 33]| CustomerKey(key);
    let mut stored = stored.iter().copied().peekable();
    let (mut drawn, mut labels) = (Vec::with_capacity(known.len()), Vec::with_capacity(2 * known.len()));
    for &(customer, label) in known {
        // Those who have left keep their draw, in case they come back.
        drawn.extend(std::iter::from_fn(|| stored.next_if(|entry| customer_of(entry) < customer)));
        let entry = stored.next_if(|entry| customer_of(entry) == customer).unwrap_or_else(|| {
            let mut entry = [randomised_response(coins, epsilon, customer, label).into(); 33];
            entry[..32].copy_from_slice(&customer.0);
            entry
        });
        drawn.push(entry);
        labels.extend([label.into(), entry[32]]);
    }
    drawn.extend(stored);
    (drawn, labels)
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
            let (drawn, labels) = extend(stored, &known, &Secret::new([1; 32]), Epsilon::Of(1.0));
            let positions: Vec<_> = (0..known.len() as u32).collect();
            let labels = Labels(labels.into());
            assert_eq!(labels.truth(&positions), vec![label; known.len()]);
            (drawn, labels.noisy(&positions))
        };
        let (drawn, first) = night(&[], 100..300, false);
        let (drawn, _) = night(&drawn, 0..200, true);
        let (drawn, third) = night(&drawn, 100..300, true);
        assert!(first.contains(&true) && first.contains(&false));
        assert_eq!(third, first);
        assert_eq!(drawn.len(), 300);
    }
}
