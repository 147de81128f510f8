//! The members' files, as far as they can be read in the time allowed.

use std::{
    path::PathBuf,
    time::{Duration, Instant},
};

use charter::Charter;
use data::{Source, Survey};
use futures::future::join_all;
use tokio::time::timeout;

use crate::{Check, Finding};

const READING: Duration = Duration::from_secs(15);
const PATIENCE: Duration = Duration::from_secs(40);

/// Takes each member's name with its folder.
pub async fn check(charter: &Charter, folders: impl IntoIterator<Item = (String, PathBuf)>) -> Vec<Finding> {
    let survey = async |(member, folder): (String, PathBuf)| {
        let (name, has_labels) = (member.clone(), member == charter.label_holder);
        let read = move || Source::find(&folder, &name)?.survey(has_labels, Instant::now() + READING);
        (member, timeout(PATIENCE, cluster::blocking(read)).await)
    };
    let surveys = join_all(folders.into_iter().map(survey)).await;
    let roster = surveys.iter().find(|(member, _)| *member == charter.label_holder);
    let roster = roster.and_then(|(_, survey)| survey.as_ref().ok()?.as_ref().ok());
    let finding = |(member, survey): &(String, Result<Result<Survey, _>, _>)| {
        let subject = Check::Data.of(member);
        match survey {
            Ok(Ok(survey)) => judge(member, survey, roster),
            Ok(Err(error)) => {
                subject.failed(error, "mend the file. Each run reads it afresh, with no restart")
            }
            Err(_) => subject.failed("reading it does not return", "check the disk or mount that it is on"),
        }
    };
    surveys.iter().map(finding).collect()
}

fn judge(member: &str, survey: &Survey, roster: Option<&Survey>) -> Finding {
    let (subject, rows) = (Check::Data.of(member), survey.customers.len());
    let shape = format!("{rows} rows of {} features", survey.features);
    if !survey.is_whole {
        return subject.ok(format!("the first {shape} are sound; there was no time for the rest"));
    }
    let is_known = |customer| survey.customers.binary_search(customer).is_ok();
    let knows_nobody = roster.is_some_and(|roster| roster.is_whole && !roster.customers.iter().any(is_known));
    match survey.labelled {
        Some(0) => subject.failed("no customer has a label", "fill `default` with 0 or 1 where it is known"),
        Some(labelled) => subject.ok(format!("{shape}, {labelled} of them labelled")),
        None if knows_nobody => subject
            .failed("it holds none of the roster's customers", "use the label holder's IDs in `customer_id`"),
        None => subject.ok(shape),
    }
}
