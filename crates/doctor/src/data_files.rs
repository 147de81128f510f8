//! The members' files, as far as they can be read in the time allowed.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, Instant},
};

use charter::{Charter, column_key};
use data::{
    DataError, Description, Doubt, HISTORY, Kind, LoanBook, Overlap, Roster, Source, Survey, history_in,
};
use futures::future::join_all;
use tokio::time::{error::Elapsed, timeout};

use crate::{Check, Finding, Report, dates};

const READING: Duration = Duration::from_secs(15);
pub const PATIENCE: Duration = Duration::from_secs(40);

/// A table's survey and, if it is dated, what was found of its dates.
type Surveyed = (Survey, Vec<Finding>);

fn survey(
    member: &str,
    table: &Source,
    has_labels: bool,
    loans: Option<&LoanBook>,
) -> Result<Surveyed, DataError> {
    let of_dates = table.is_dated().then(|| dates::of_table(member, table, loans, Instant::now() + READING));
    let of_dates = of_dates.transpose()?.unwrap_or_default();
    Ok((table.survey(has_labels, Instant::now() + READING)?, of_dates))
}

/// One table by itself, which needs no charter and no node.
pub async fn table(path: &Path) -> Report {
    let (name, path) = (path.file_stem().unwrap_or_default().to_string_lossy(), path.to_owned());
    let member = name.to_string();
    let read = move || {
        let table = Description::at(&path)?;
        let (names_loans, source) = (table.loans.is_some(), cluster::tables::open(table.clone())?);
        let loans = match names_loans {
            true => LoanBook::read(&table, cluster::tables::open).transpose(),
            false => path.parent().filter(|_| source.is_dated()).and_then(dates::loans_in),
        };
        // Only beside a history may a table do without the label that its description names.
        let needs_labels = source.names_a_label() && path.parent().and_then(history_in).is_none();
        let mut surveyed =
            survey(&member, &source, source.has_labels() || needs_labels, loans.iter().flatten().next())?;
        surveyed.1.extend(loans.filter(|_| names_loans).map(|loans| dates::of_loans(&member, &loans, &[])));
        Ok(surveyed)
    };
    Report::new(findings_of(&name, &timeout(PATIENCE, cluster::blocking(read)).await, None))
}

/// Takes each member's name with its folder.
pub async fn check(charter: &Charter, folders: impl IntoIterator<Item = (String, PathBuf)>) -> Vec<Finding> {
    let folders: Vec<_> = folders.into_iter().collect();
    let bank = folders.iter().find(|(member, _)| *member == charter.label_holder);
    // The bank's folder decides whether runs read histories. A member that cannot see it goes by its own.
    let is_used = |folder: &PathBuf| history_in(bank.map_or(folder, |(_, folder)| folder)).is_some();
    let histories = folders.iter().filter(|(_, folder)| is_used(folder));
    let histories: Vec<_> =
        histories.map(|(member, folder)| (member.clone(), folder.join(HISTORY))).collect();
    let mut findings: Vec<_> =
        folders.iter().filter_map(|(member, folder)| fit(charter, member, folder, is_used(folder))).collect();
    for (member, _) in folders.iter().filter(|it| charter.require_history == Some(true) && !is_used(&it.1)) {
        let fix = "put each table as it stood before the outcomes in `history/`, or agree on `require_history = false`";
        findings
            .push(Check::Data.of(member).failed("the charter requires a history, and there is none", fix));
    }
    let (current, past) =
        tokio::join!(read(charter, folders, histories.is_empty()), read(charter, histories.clone(), true));
    let mark = |finding: Finding| Finding { detail: format!("its history: {}", finding.detail), ..finding };
    findings.extend(current.into_iter().chain(past.into_iter().map(mark)));
    findings
}

/// Whether a member's history, if it has one, goes with its current table.
fn fit(charter: &Charter, member: &str, folder: &Path, is_used: bool) -> Option<Finding> {
    let (subject, history) =
        (Check::Data.of(member), cluster::tables::find(&history_in(folder)?, member).ok()?);
    if !is_used {
        return Some(
            subject.warning("its history is not used, as the label holder has none", "give every member one"),
        );
    }
    let (current, is_bank) = (cluster::tables::find(folder, member).ok()?, member == charter.label_holder);
    let is_field = |column: &str| is_bank && charter.has_field(column);
    let present: Vec<_> = current.features(is_bank).into_iter().map(column_key).collect();
    let mut lacking = history.features(is_bank);
    lacking.retain(|column| {
        !(present.contains(&column_key(column)) || is_field(column) || charter.bans(column))
    });
    let detail = format!("its history has columns that its current table lacks: {}", lacking.join(", "));
    (!lacking.is_empty()).then(|| subject.failed(detail, "give both tables the same columns"))
}

/// `is_for_training` says that the label holder's file among these must hold the labels.
async fn read(charter: &Charter, folders: Vec<(String, PathBuf)>, is_for_training: bool) -> Vec<Finding> {
    let bank = folders.iter().find(|(member, _)| is_for_training && *member == charter.label_holder).cloned();
    let has_bank = bank.is_some();
    let loans = cluster::blocking(move || dates::loans_in(&bank?.1));
    let loans = Arc::new(timeout(PATIENCE, loans).await.ok().flatten());
    let of_loans =
        loans.iter().map(|loans| dates::of_loans(&charter.label_holder, loans, &charter.application));
    let copies =
        timeout(PATIENCE, label_copies(charter, if is_for_training { folders.clone() } else { Vec::new() }));
    let survey = async |(member, folder): (String, PathBuf)| {
        let (name, has_labels) = (member.clone(), is_for_training && member == charter.label_holder);
        let fields = if has_labels { charter.application.clone() } else { Vec::new() };
        let (charter, loans) = (charter.clone(), loans.clone());
        let read = move || {
            let source = cluster::tables::find(&folder, &name)?;
            // With a dated history they are in the table of loans.
            source.require_fields(if source.is_dated() { &[] } else { &fields })?;
            if has_labels && !source.is_dated() && !charter.products.is_empty() {
                data::LoanTerms::require_product(&source)?;
            }
            let banned = source.features(has_labels).into_iter().filter(|column| charter.bans(column));
            let banned: Vec<String> = banned.map(Into::into).collect();
            let source = source.without(|column| banned.iter().any(|it| it == column));
            let (mut survey, mut of_dates) =
                self::survey(&name, &source, has_labels, loans.iter().flatten().next())?;
            if has_bank && source.is_dated() != loans.is_some() {
                let fix = "give every member's history `as_of` or `valid`, and the bank's `loans` too";
                of_dates
                    .push(Check::Data.of(&name).failed("either all histories are dated, or none is", fix));
            }
            survey.columns.extend(banned.into_iter().map(|column| (column, "banned by the charter".into())));
            for (_, reading) in
                survey.columns.iter_mut().filter(|(name, _)| has_labels && charter.has_field(name))
            {
                reading.insert_str(0, "an application field: ");
            }
            Ok((survey, of_dates))
        };
        (member, timeout(PATIENCE, cluster::blocking(read)).await)
    };
    let (surveys, copies) = tokio::join!(join_all(folders.into_iter().map(survey)), copies);
    let roster = surveys.iter().find(|(member, _)| *member == charter.label_holder);
    let roster = roster
        .and_then(|(_, survey)| Some(&survey.as_ref().ok()?.as_ref().ok()?.0))
        .filter(|_| loans.is_none());
    let findings = surveys.iter().flat_map(|(member, survey)| findings_of(member, survey, roster));
    findings.chain(of_loans).chain(copies.unwrap_or_default()).collect()
}

fn findings_of(
    member: &str,
    survey: &Result<Result<Surveyed, DataError>, Elapsed>,
    roster: Option<&Survey>,
) -> Vec<Finding> {
    let subject = Check::Data.of(member);
    let (survey, of_dates) = match survey {
        Ok(Ok(survey)) => survey,
        Ok(Err(error)) => {
            return vec![subject.failed(error, "mend the file. Each run reads it afresh, with no restart")];
        }
        Err(_) => {
            return vec![
                subject.failed("reading it does not return", "check the disk or server that it is on"),
            ];
        }
    };
    let column = |(name, reading)| Check::Column.of(member).ok(format!("`{name}`: {reading}"));
    let doubts = survey.doubts.iter().map(|doubt| warn(member, doubt));
    let whole = if of_dates.is_empty() { vec![judge(member, survey, roster)] } else { of_dates.clone() };
    survey.columns.iter().map(column).chain(doubts).chain(whole).collect()
}

fn warn(member: &str, doubt: &Doubt) -> Finding {
    Check::Data.of(member).warning(doubt, doubt.advice())
}

/// This takes the label holder's file. A file that cannot be read is passed over, as its survey says why.
async fn label_copies(charter: &Charter, folders: Vec<(String, PathBuf)>) -> Vec<Finding> {
    let bank = charter.label_holder.clone();
    let find = move || {
        let (_, folder) = folders.iter().find(|(member, _)| *member == bank)?;
        let (customers, labels) =
            cluster::tables::find(folder, &bank).and_then(|source| source.labels()).ok()?;
        let roster = Roster::for_inspection(&customers).ok()?;
        let of_member = |(member, folder): &(String, PathBuf)| {
            let copies =
                cluster::tables::find(folder, member)?.label_copies(*member == bank, &roster, &labels)?;
            Ok::<Vec<_>, DataError>(copies.iter().map(|doubt| warn(member, doubt)).collect())
        };
        Some(folders.iter().flat_map(of_member).flatten().collect())
    };
    cluster::blocking(find).await.unwrap_or_default()
}

/// Such as "12 of numbers, 3 of categories".
fn describe(columns: &[Kind]) -> String {
    let count = |kind: Kind| {
        let count = columns.iter().filter(|&&column| column == kind).count();
        (count > 0).then(|| format!("{count} of {kind}"))
    };
    let counts = [Kind::Numbers, Kind::Categories, Kind::Nothing].into_iter().filter_map(count);
    counts.reduce(|some, more| format!("{some}, {more}")).unwrap_or("none".into())
}

fn judge(member: &str, survey: &Survey, roster: Option<&Survey>) -> Finding {
    let (subject, rows) = (Check::Data.of(member), survey.customers.len());
    let mut shape = format!("{rows} rows; columns: {}", describe(&survey.features));
    if survey.checked_rows < rows {
        shape += &format!("; there was time to check the cells of only the first {}", survey.checked_rows);
    }
    if !survey.has_every_id {
        return subject.ok(format!("there was time only for the first {shape}"));
    }
    let overlap =
        roster.filter(|it| it.has_every_id && !std::ptr::eq(*it, survey)).map(|it| survey.overlap(it));
    let advice = "write the IDs as the label holder does, or add a line such as \
        `id_form = { remove = \"- \", lowercase = true, digits = 9 }` to the table's TOML file";
    match (survey.labelled, overlap) {
        (Some(0), _) => {
            subject.failed("no customer has a label", "fill in the label where the outcome is known")
        }
        (Some(labelled), _) => subject.ok(format!("{shape}; {labelled} labels")),
        (None, None) => subject.ok(shape),
        (None, Some(Overlap { matched: 0.0, .. })) => {
            subject.failed("it holds none of the roster's customers", advice)
        }
        (None, Some(Overlap { matched, nearly })) => {
            let detail = format!("{shape}; it holds {:.1}% of the roster", 100.0 * matched);
            if nearly == 0.0 {
                return subject.ok(detail);
            }
            let more = "more whose IDs differ only in leading zeros, capitals or punctuation";
            subject.warning(format!("{detail}, and misses {:.1}% {more}", 100.0 * nearly), advice)
        }
    }
}
