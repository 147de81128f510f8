//! `tribunal score --all`.

use std::{fs::File, ops::Range, path::Path, sync::Arc};

use anyhow::{Context, Result, ensure};
use arrow_array::{ArrayRef, Float64Array, RecordBatch, StringArray, builder::StringBuilder};
use charter::{FieldValues, Row};
use cluster::files::Readers;
use control::operator::{Book, Choice, Names};
use decisions::Status;
use load::Loan;
use model::offer::Action;
use parquet::{
    arrow::{
        ArrowWriter,
        arrow_writer::{ArrowColumnChunk, ArrowColumnWriter, compute_leaves},
    },
    basic::Compression,
    file::{metadata::KeyValue, properties::WriterProperties},
};
use rayon::prelude::*;

use crate::{
    common::{Target, write_whole},
    runs::progress::{progress_bar, spinning},
};

/// One thread scores and encodes so many customers at a time.
const GROUP_ROWS: u32 = 1 << 16;

struct Scoring {
    book: Book,
    names: Names,
    fields: FieldValues,
    product: Option<String>,
    cutoff: Option<f64>,
}

pub async fn score(
    cluster: &Target,
    choice: Option<Choice>,
    (Loan { fields: given, product }, cutoff): (Loan, Option<f64>),
    out: &Path,
) -> Result<()> {
    let operator = cluster.operator()?;
    let book = spinning("loading the version", operator.book(choice)).await?;
    let (choice, revision, charter) = (book.choice, book.snapshot.revision, &book.snapshot.bundle.charter);
    let (given, offered) = (given.unwrap_or_default(), charter.product_names());
    match &product {
        None => ensure!(offered.is_empty(), "give --product, with one of {}", offered.join(", ")),
        Some(name) => ensure!(offered.contains(name), "{choice} has no product `{name}`, but {offered:?}"),
    }
    for name in given.keys() {
        ensure!(charter.application.contains(name), "{choice} has no application field `{name}`");
    }
    ensure!(
        cutoff.is_none_or(|cutoff| charter.policy.allows_cutoff(cutoff)),
        "that cut-off is outside the `policy.cutoff_range` of {choice}"
    );
    for name in charter.application.iter().filter(|&name| !given.contains_key(name)) {
        eprintln!("warning: without `--field {name}=NUMBER`, every action is `refer`");
    }
    let fields = FieldValues::new(charter, product.as_deref(), |name| given.get(name)?.as_f64());
    let scoring = Scoring {
        names: spinning("loading the IDs", operator.names_in(&book)).await?,
        book,
        fields,
        product,
        cutoff,
    };
    let customers = write_whole(out, Readers::Owner, async |file| scoring.write(file)).await?;
    eprintln!("wrote the {customers} customers of {choice}, at revision {revision}, to {}", out.display());
    Ok(())
}

impl Scoring {
    /// Returns how many customers it has written.
    fn write(&self, file: &File) -> Result<i64> {
        let mut metadata = vec![
            KeyValue::new("tribunal.scored_by".into(), self.book.choice.to_string()),
            KeyValue::new("tribunal.revision".into(), self.book.snapshot.revision.to_string()),
        ];
        metadata.extend(self.product.clone().map(|name| KeyValue::new("tribunal.product".into(), name)));
        let properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_column_dictionary_enabled("customer_id".into(), false)
            .set_column_dictionary_enabled("risk".into(), false)
            .set_key_value_metadata(Some(metadata));
        let writer = ArrowWriter::try_new(file, self.table(0..0)?.schema(), Some(properties.build()))?;
        let (mut writer, encoders) = writer.into_serialized_writer()?;
        let (rows, bar) = (self.book.snapshot.rows(), progress_bar().with_message("scoring"));
        let firsts = Vec::from_iter((0..rows).step_by(GROUP_ROWS as usize).enumerate());
        bar.set_length(firsts.len() as u64);
        for firsts in firsts.chunks(4 * rayon::current_num_threads()) {
            let group = |&(nth, first): &(usize, u32)| {
                let table = self.table(first..rows.min(first.saturating_add(GROUP_ROWS)))?;
                bar.inc(1);
                encode(&table, encoders.create_column_writers(nth)?)
            };
            for columns in firsts.par_iter().map(group).collect::<Result<Vec<_>>>()? {
                let mut group = writer.next_row_group()?;
                columns.into_iter().try_for_each(|column| column.append_to_row_group(&mut group))?;
                group.close()?;
            }
        }
        Ok(writer.close()?.file_metadata().num_rows())
    }

    fn table(&self, rows: Range<u32>) -> Result<RecordBatch> {
        let (mut ids, mut answers) = (StringBuilder::new(), Vec::with_capacity(rows.len()));
        for row in rows.map(Row) {
            let customer = self.names.of(row).context("the updates are being collected anew; try again")?;
            // One who was erased and added again has two rows.
            if self.book.row(customer) == Some(row) {
                ids.append_value(customer.as_str());
                answers.push(match self.book.rule(row, &self.fields, self.cutoff) {
                    Some(it) => (Some(it.verdict.risk), Status::of(it.verdict.standing), it.advice.action),
                    None => (None, Status::Refused, Action::Refer),
                });
            }
        }
        let statuses = StringArray::from_iter_values(answers.iter().map(|(_, status, _)| status.name()));
        let actions = StringArray::from_iter_values(answers.iter().map(|(.., action)| action.name()));
        Ok(RecordBatch::try_from_iter_with_nullable([
            ("customer_id", Arc::new(ids.finish()) as ArrayRef, false),
            ("risk", Arc::new(Float64Array::from_iter(answers.iter().map(|&(risk, ..)| risk))), true),
            ("status", Arc::new(statuses), false),
            ("action", Arc::new(actions), false),
        ])?)
    }
}

fn encode(table: &RecordBatch, encoders: Vec<ArrowColumnWriter>) -> Result<Vec<ArrowColumnChunk>> {
    let columns = table.schema_ref().fields().iter().zip(table.columns()).zip(encoders);
    let chunks = columns.map(|((field, column), mut encoder)| {
        compute_leaves(field, column)?.iter().try_for_each(|leaf| encoder.write(leaf))?;
        Ok(encoder.close()?)
    });
    chunks.collect()
}
