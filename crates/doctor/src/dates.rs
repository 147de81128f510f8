//! Dated histories: the dates that each covers, and how many of the bank's loans find a row in it.

use std::{path::Path, time::Instant};

use data::{Calendar, DataError, DateSurvey, Description, Ending, LoanBook, Source, members_in};

use crate::{Check, Finding};

/// The loans that any description in a folder names. A member other than the bank has them only in a trial.
pub fn loans_in(folder: &Path) -> Option<Result<LoanBook, DataError>> {
    let folder = if folder.as_os_str().is_empty() { Path::new(".") } else { folder };
    let described =
        members_in(folder).ok()?.into_iter().flat_map(|member| Description::find(folder, &member));
    described.into_iter().find_map(|table| LoanBook::read(&table, cluster::tables::open).transpose())
}

/// Checks the table of loans itself, which must have the application's `fields`.
pub fn of_loans(bank: &str, loans: &Result<LoanBook, DataError>, fields: &[String]) -> Finding {
    let (subject, fix) = (Check::Data.of(bank), "mend the table of loans");
    match loans.as_ref().map(|loans| (loans, loans.source().require_fields(fields))) {
        Err(error) => subject.failed(error, fix),
        Ok((_, Err(error))) => subject.failed(error, fix),
        Ok((loans, Ok(()))) => subject.ok(format!(
            "{} loans have a label and had matured by {}; {} are too young",
            loans.matured().len(),
            loans.latest.date(),
            loans.young
        )),
    }
}

/// Checks a member's dated history against any `loans`. It blocks until the `deadline` at most.
pub fn of_table(
    member: &str,
    table: &Source,
    loans: Option<&LoanBook>,
    deadline: Instant,
) -> Result<Vec<Finding>, DataError> {
    let (subject, loans) =
        (Check::Data.of(member), Vec::from_iter(loans.into_iter().flat_map(LoanBook::matured)));
    let Some(DateSurvey { calendar, days, rows, doubt, found }) = table.survey_dates(&loans, deadline)?
    else {
        return Ok(vec![subject.ok("there was no time to check its dates, which a run does")]);
    };
    let [first, last] =
        [days.first(), days.last()].map(|it| it.map(|it| it.date().to_string()).unwrap_or_default());
    let covers = match calendar {
        Calendar::Snapshots(months) => {
            format!("{rows} rows in {} snapshots, from {first} to {last}", months.len())
        }
        Calendar::Periods(ending) => {
            let end = match ending {
                Ending::NextStart => "where the next begins",
                Ending::LastInstant => "just before the next begins",
                Ending::LastDay => "with the day that it names",
                Ending::LastMonth => "with the month that it names",
            };
            format!("{rows} periods that begin from {first} to {last}, each ending {end}")
        }
    };
    let covers = match found {
        None => subject.ok(covers),
        Some(0.0) => subject.failed(
            format!("{covers}; none of the loans finds a row"),
            "export rows from before the loans' months, and write the IDs as the label holder does",
        ),
        Some(share) => subject.ok(format!("{covers}; {:.1}% of the loans find a row", 100.0 * share)),
    };
    let doubt = doubt.map(|it| Check::Data.of(member).warning(&it, it.advice()));
    Ok([covers].into_iter().chain(doubt).collect())
}
