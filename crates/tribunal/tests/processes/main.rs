//! Whole consortia on real processes, driven as a user would drive them.

mod anchored;
mod answers;
mod application_fields;
mod attacks;
mod backups;
mod bad_input;
mod bank_alone;
mod broken_data;
mod commands;
mod consent;
mod console;
mod customer_ids;
mod daily_work;
mod decision_log;
mod decision_mirrors;
mod defences;
mod disclosure;
mod edge;
mod evidence;
mod explanations;
mod fair_lending;
mod grading;
mod history;
mod intake;
mod interfaces;
mod kubernetes;
mod monitor;
mod movable_clock;
mod no_record;
mod nothing_overwritten;
mod observability;
mod onboarding;
mod policies;
mod receipts;
mod replays;
mod serving;
mod spliced_receipts;
mod support;
mod tables;
mod training;
mod true_records;
mod written_files;

/// Tests start in the order of their names, and this is by far the longest.
#[tokio::test]
async fn all_crash_with_the_bank_at_step_91_200_and_the_telecom_at_91_180() {
    training::long_run::crash_and_resume().await;
}
