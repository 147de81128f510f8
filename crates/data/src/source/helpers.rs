//! Having other machines hash a table, or pick its sample. Whatever they leave unanswered is read here.

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, cast::AsArray};
use arrow_ipc::{reader::StreamReader, writer::StreamWriter};
use bytes::Bytes;
use charter::Digest;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Cells, Source, stretch::Piece};
use crate::Problem;

/// A table is hashed in pieces of this size, several at once.
const HASHED_BYTES: u64 = 8 << 20;
const PIECES_PER_QUESTION: usize = 8;
/// What a picked column is called if it comes from the name of a folder.
const FOLDER: &str = "folder";

/// Machines that see the very same files.
pub trait Helpers: Send + Sync {
    /// Each question's [answer](Source::answer) in order, if any. It blocks.
    fn ask(&self, questions: Vec<Question>) -> Box<dyn Iterator<Item = Option<Bytes>>>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Question(Asked);

#[derive(Clone, Serialize, Deserialize)]
enum Asked {
    /// Each with its file, and where in that it begins.
    Hash(Vec<(usize, u64)>),
    Pick {
        piece: Piece,
        names: Vec<String>,
        rows: Vec<u64>,
    },
}

impl Source {
    #[must_use]
    pub fn helped_by(self, helpers: Arc<dyn Helpers>) -> Self {
        Self { helpers: Some(helpers), ..self }
    }

    /// For a question about a table with the same [outline](Self::outline). After a failure, the asker tries for itself.
    pub fn answer(&self, Question(asked): &Question) -> Option<Bytes> {
        let answer = match asked {
            Asked::Hash(pieces) => self.hash(pieces).ok()?.iter().flat_map(|digest| digest.0).collect(),
            Asked::Pick { piece, names, rows } => {
                encode(self.pick_in(piece, &Vec::from_iter(names.iter().map(String::as_str)), rows).ok()?)?
            }
        };
        self.require_unchanged().ok().map(|()| answer)
    }

    fn ask(&self, questions: impl Iterator<Item = Asked>) -> impl Iterator<Item = Option<Bytes>> {
        let answers = self.helpers.as_ref().map(|helpers| helpers.ask(questions.map(Question).collect()));
        answers.into_iter().flatten().fuse().chain(std::iter::repeat(None))
    }

    /// The digest of each piece of each file, with the file's name.
    pub(super) fn hash_pieces(&self) -> Result<Vec<(&String, Digest)>, Problem> {
        let starts = |(at, len)| (0..len).step_by(HASHED_BYTES as usize).map(move |start| (at, start));
        let pieces = Vec::from_iter(self.files.iter().map(|file| file.len).enumerate().flat_map(starts));
        let groups = pieces.chunks(PIECES_PER_QUESTION);
        let answered = Vec::from_iter(groups.clone().zip(self.ask(groups.map(|it| Asked::Hash(it.into())))));
        let digests = answered.into_par_iter().map(|(pieces, answer)| match answer {
            Some(bytes) => Ok(bytes.as_chunks().0.iter().copied().map(Digest).collect()),
            None => self.hash(pieces),
        });
        let digests: Vec<_> = digests.collect::<Result<_, _>>()?;
        Ok(pieces.iter().map(|&(file, _)| &self.files[file].name).zip(digests.concat()).collect())
    }

    fn hash(&self, pieces: &[(usize, u64)]) -> Result<Vec<Digest>, Problem> {
        let read =
            |file: &super::Entry, start| self.storage.read(file, start..file.len.min(start + HASHED_BYTES));
        pieces.par_iter().map(|&(file, start)| Ok(Digest::of(&read(&self.files[file], start)?))).collect()
    }

    /// For each piece in turn, what [`Self::pick_in`] gives, if a helper has said.
    pub(super) fn ask_to_pick<'a>(
        &self,
        pieces: impl Iterator<Item = &'a Piece>,
        names: &[&str],
        rows: &[u64],
    ) -> impl Iterator<Item = Option<Vec<Cells>>> {
        let question = |piece: &Piece| Asked::Pick {
            piece: piece.clone(),
            names: names.iter().map(|&name| name.into()).collect(),
            rows: piece.own_among(rows).into(),
        };
        self.ask(pieces.map(question)).map(|answer| decode(&answer?))
    }
}

/// As Arrow's stream, which keeps each column's type.
fn encode(columns: Vec<Cells>) -> Option<Bytes> {
    let named = |cells| match cells {
        Cells::Typed(array) => Some(("", array, true)),
        Cells::Folder(values) => Some((FOLDER, Arc::new(values) as ArrayRef, true)),
        Cells::Text(..) => None,
    };
    let columns: Option<Vec<_>> = columns.into_iter().map(named).collect();
    let batch = RecordBatch::try_from_iter_with_nullable(columns?).ok()?;
    let mut stream = StreamWriter::try_new(Vec::new(), batch.schema_ref()).ok()?;
    stream.write(&batch).ok()?;
    stream.into_inner().ok().map(Bytes::from)
}

fn decode(bytes: &[u8]) -> Option<Vec<Cells>> {
    let batch = StreamReader::try_new(bytes, None).ok()?.next()?.ok()?;
    let cells = batch.schema_ref().fields().iter().zip(batch.columns()).map(|(field, array)| {
        if field.name() == FOLDER {
            array.as_binary_opt().cloned().map(Cells::Folder)
        } else {
            Some(Cells::Typed(array.clone()))
        }
    });
    cells.collect()
}
