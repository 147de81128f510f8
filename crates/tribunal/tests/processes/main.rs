//! Whole consortia on real processes, driven as a user would drive them.

mod answers;
mod application_fields;
mod attacks;
mod bad_input;
mod broken_data;
mod commands;
mod console;
mod customer_ids;
mod decision_log;
mod defences;
mod disclosure;
mod edge;
mod explanations;
mod fair_lending;
mod grading;
mod interfaces;
mod movable_clock;
mod no_record;
mod observability;
mod onboarding;
mod policies;
mod receipts;
mod replays;
mod serving;
mod support;
mod training;
