//! The newest version that the log names. A log in a place of its own can outlast every other record of that version.

use anyhow::Result;
use arrow_array::{RecordBatch, cast::AsArray, types::UInt64Type};
use charter::Version;
use cluster::{blocking, store::Store};

use crate::{
    file::{self, File},
    index,
    joined::Shelf,
    opened::Opened,
    stream::Stream,
};

/// How many of the latest streams with an answer are read. Versions only rise, but gateways' clocks order the streams.
const STREAMS: usize = 32;
/// How many of a stream's last files are searched for an answer, since a refusal may name no version.
const FILES: usize = 64;

/// It reads only the ends of the latest streams, and passes over files that are damaged or forged.
pub async fn newest_version(store: &Store) -> Result<Option<Version>> {
    let mut versions = Vec::new();
    for stream in index::list(store).await?.iter().rev() {
        versions.extend(last_in(store, stream).await?);
        if versions.len() == STREAMS {
            break;
        }
    }
    Ok(versions.into_iter().max())
}

async fn last_in(store: &Store, stream: &Stream) -> Result<Option<Version>> {
    let shelf = Shelf::of(store, store.list(&file::stream_folder(stream)).await?).await?;
    for name in shelf.names().iter().rev().take(FILES) {
        let file = shelf.get(name).await?;
        if let Some(version) = blocking(move || highest_in(file?)).await {
            return Ok(Some(version));
        }
    }
    Ok(None)
}

fn highest_in(file: File) -> Option<Version> {
    (!file.is_forged()).then_some(())?;
    let tables = Opened::of(file).and_then(|it| it.columns(&["version"])).ok()?;
    let highest = |table: &RecordBatch| {
        table.column_by_name("version")?.as_primitive_opt::<UInt64Type>()?.iter().flatten().max()
    };
    tables.iter().filter_map(highest).max().map(Version)
}
