//! What the logged applications say of the members.

use std::collections::HashMap;

use anyhow::Result;
use arrow_array::{Array, RecordBatch, cast::AsArray};
use charter::Version;
use chrono::{DateTime, NaiveDate};
use cluster::store::Store;
use serde::{Deserialize, Serialize};

use crate::{Coverage, Search};

pub const COLUMNS: [&str; 3] = ["missing", "could_flip", "alerts"];

/// The members that one answer names.
#[derive(Default, Serialize, Deserialize)]
pub struct Marks<S = String> {
    pub missing: Vec<S>,
    pub could_flip: Vec<S>,
    /// Each member, with the kind of its alert.
    pub alerts: Vec<(S, S)>,
}

/// The applications of one day and version that have the same marks.
pub struct Marked {
    pub day: NaiveDate,
    pub version: Version,
    pub marks: Marks,
    pub applications: u64,
}

/// Each row's [`Marks`], as JSON. `None` if a column is absent.
pub fn of_rows(table: &RecordBatch) -> Option<Vec<String>> {
    let [missing, could_flip, alerts] = COLUMNS.map(|name| table.column_by_name(name)?.as_list_opt::<i32>());
    let lists @ [missing, could_flip, alerts] = [missing?, could_flip?, alerts?];
    let of_alerts = |name| alerts.values().as_struct_opt()?.column_by_name(name)?.as_string_opt::<i32>();
    let (members, kinds) = (of_alerts("member")?, of_alerts("kind")?);
    let missing = missing.values().as_string_opt::<i32>()?;
    let could_flip = could_flip.values().as_string_opt::<i32>()?;
    let of_row = |row: usize| {
        let [absent, flippers, alerted] =
            lists.map(|list| list.value_offsets()[row] as usize..list.value_offsets()[row + 1] as usize);
        let marks = Marks {
            missing: absent.map(|at| missing.value(at)).collect(),
            could_flip: flippers.map(|at| could_flip.value(at)).collect(),
            alerts: alerted
                .filter(|&at| members.is_valid(at))
                .map(|at| (members.value(at), kinds.value(at)))
                .collect(),
        };
        serde_json::to_string(&marks).ok()
    };
    (0..table.num_rows()).map(of_row).collect()
}

impl Search {
    /// Counts what [`Self::for_each_application`] gives.
    pub async fn count_marks(self, store: &Store) -> Result<(Vec<Marked>, Coverage)> {
        let mut counts = HashMap::<_, u64>::new();
        let coverage = Self { reads_marks: true, ..self }
            .for_each_application(store, |it| {
                let day = DateTime::from_timestamp_micros(it.unix_us).unwrap_or_default().date_naive();
                *counts.entry((day, it.version, it.marks.to_owned())).or_default() += 1;
                Ok(())
            })
            .await?;
        let marked = |((day, version, marks), applications): ((_, _, String), _)| {
            Ok(Marked { day, version, marks: serde_json::from_str(&marks)?, applications })
        };
        Ok((counts.into_iter().map(marked).collect::<Result<_>>()?, coverage))
    }
}
