//! Showing a run as it goes.

use std::{
    cell::{Cell, RefCell},
    collections::{BTreeMap, BTreeSet},
    fmt::Write,
    time::{Duration, Instant},
};

use cluster::store::STORE_IS_FULL;
use commit::{Job, Stage};
use control::{
    ledger::keys::ReadError,
    operator::{Operator, Published, State, Training, Waivers},
};
use indicatif::{HumanCount, ProgressBar, ProgressFinish, ProgressState, ProgressStyle};

/// A pause that outlasts this is more than a standby taking over.
const ADVISE_AFTER: Duration = Duration::from_secs(5);
const ADVICE: &str = "This waits for as long as that lasts. If something is down, `tribunal doctor`, with the same \
    --dir, says what and how to fix it. Ctrl-C stops the waiting, but not a run that has been ordered.";

/// Carries `job` through, and shows its progress.
pub async fn follow(operator: &Operator, job: Job, waivers: Waivers) -> anyhow::Result<Published> {
    let progress = Progress::new();
    let published = operator.run_waiving(job, waivers, |training| progress.show(training)).await?;
    progress.warn(&published.warning);
    // The rollback is done, so a ledger that is away only costs the advice.
    if matches!(job, Job::Rollback { .. })
        && let Ok(record) = operator.record().await
    {
        progress.bar.suspend(|| crate::repair::advise_on_voiding(&record.serving));
    }
    Ok(published)
}

/// A progress bar on a terminal, and a line for each change elsewhere.
pub struct Progress {
    bar: ProgressBar,
    said: RefCell<String>,
    warned: RefCell<BTreeSet<String>>,
    advise_at: Cell<Option<Instant>>,
}

impl Progress {
    pub fn new() -> Self {
        let advise_at = Cell::new(Some(Instant::now() + ADVISE_AFTER));
        Self { bar: progress_bar(), said: RefCell::default(), warned: RefCell::default(), advise_at }
    }

    pub fn show(&self, training: Result<&Training, &ReadError>) {
        let Self { bar, said, advise_at, .. } = self;
        if training
            .is_ok_and(|training| training.state != State::Paused || training.stage == Some(Stage::Approval))
        {
            advise_at.set(Some(Instant::now() + ADVISE_AFTER));
        } else if advise_at.get().is_some_and(|at| at < Instant::now()) {
            advise_at.set(None);
            bar.suspend(|| eprintln!("{ADVICE}"));
        }
        if let Ok(training) = training {
            self.warn(&training.warning);
            bar.set_length(training.steps.max(1));
            bar.set_position(training.step.0);
        }
        let message = training.map_or_else(|error| format!("waiting for the ledger: {error}"), describe);
        // A countdown is said once, and not every second.
        let words = message.replace(|it: char| it.is_ascii_digit(), "");
        if bar.is_hidden() && said.replace(words.clone()) != words {
            eprintln!("{message}");
        }
        bar.set_message(message);
    }

    fn warn(&self, warning: &Option<String>) {
        for line in warning.iter().flat_map(|warning| warning.lines()) {
            if self.warned.borrow_mut().insert(line.to_owned()) {
                self.bar.suspend(|| eprintln!("warning: {line}"));
            }
        }
    }
}

pub fn summary(published: &Published) -> String {
    let Published { version, steps, rows, held_out, seconds, model_digest, .. } = published;
    let stages: Vec<_> =
        published.stage_seconds.iter().map(|(stage, seconds)| format!("{stage} {seconds:.1}")).collect();
    let work = match (steps, rows) {
        (0, 0) => "published again".into(),
        (0, _) => format!("{rows} rows resealed"),
        _ => format!("{steps} steps over {rows} rows ({held_out} held out)"),
    };
    let line = |(whole, shares): (&str, &BTreeMap<String, f64>)| {
        let shares = shares.iter().map(|(member, share)| format!("{member} {:.1}%", 100.0 * share));
        let shares = shares.reduce(|some, more| format!("{some}, {more}"));
        shares.map(|it| format!("\nEach member's share of the {whole}: {it}.")).unwrap_or_default()
    };
    let matched = [("roster", &published.matched), ("loans", &published.matched_loans)].map(line).concat();
    let approved =
        published.approval.as_ref().map(|it| format!(" Approved by {}.", it.by)).unwrap_or_default();
    format!(
        "Serving version {version}, model {model_digest:.12}: {work} in {seconds:.1} s ({}).{approved}{matched}",
        stages.join(", ")
    )
}

pub fn progress_bar() -> ProgressBar {
    let style = ProgressStyle::with_template("{elapsed:>4} [{bar:30}] {percent:>3}% {wide_msg}");
    let style = style.expect("the template is valid").progress_chars("=> ");
    ProgressBar::new(1).with_style(style).with_finish(ProgressFinish::AndClear)
}

/// For work whose length is not known. It shows how far it has been advanced, if at all.
pub fn spinner(message: &'static str) -> ProgressBar {
    let count = |state: &ProgressState, out: &mut dyn Write| {
        Some(state.pos())
            .filter(|&it| it > 0)
            .into_iter()
            .for_each(|it| _ = write!(out, ": {}", HumanCount(it)))
    };
    let style =
        ProgressStyle::with_template("{elapsed:>4} {spinner} {msg}{count}").expect("the template is valid");
    let bar = ProgressBar::no_length().with_style(style.with_key("count", count)).with_message(message);
    bar.enable_steady_tick(Duration::from_millis(100));
    bar.with_finish(ProgressFinish::AndClear)
}

pub async fn spinning<T>(message: &'static str, work: impl Future<Output = T>) -> T {
    let _spinner = spinner(message);
    work.await
}

pub fn describe(training: &Training) -> String {
    let reason = training.reason.as_deref().unwrap_or_default();
    match (training.state, training.stage) {
        (State::Halted, _) => format!("halted: {reason}"),
        (State::Paused, _) => {
            let seconds = training.paused_since_unix_ms.unwrap_or_default() / 1000 % 86_400;
            let (hours, minutes, seconds) = (seconds / 3600, seconds / 60 % 60, seconds % 60);
            let (since, members) =
                (format!("since {hours:02}:{minutes:02}:{seconds:02} UTC"), training.waiting_for.join(", "));
            match reason.contains(STORE_IS_FULL) {
                true => format!("paused {since}, because the {members}'s store is full: {reason}"),
                false => format!("paused for {members} {since}: {reason}"),
            }
        }
        (_, None) => training.reason.clone().unwrap_or("finished".into()),
        (_, Some(stage)) if !reason.is_empty() => format!("{stage}: {reason}"),
        (_, Some(stage)) if stage == Stage::Training || training.working.is_empty() => stage.to_string(),
        (_, Some(stage)) => format!("{stage} at {}", training.working.join(", ")),
    }
}
