//! Having other machines count a table's rows, or choose and pick its sample. Whatever they leave unanswered is read here.

use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch, cast::AsArray};
use arrow_ipc::{reader::StreamReader, writer::StreamWriter};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

use super::{Cells, Notation, Source, Stretch, lowest::Lowest};

/// What a picked column is called if it comes from the name of a folder.
const FOLDER: &str = "folder";

/// Machines that see the very same files.
pub trait Helpers: Send + Sync {
    /// Each question's [answer](Source::answer) in order, if any. It blocks.
    fn ask(&self, questions: Vec<Question>) -> Box<dyn Iterator<Item = Option<Bytes>>>;
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Question {
    /// Whoever answers is left with its bytes.
    pub stretch: Stretch,
    asked: Asked,
}

#[derive(Clone, Serialize, Deserialize)]
enum Asked {
    Count,
    Lowest { most: usize, highest: u64 },
    Pick { names: Vec<String>, rows: Vec<u64> },
}

impl Source {
    #[must_use]
    pub fn helped_by(self, helpers: Arc<dyn Helpers>) -> Self {
        Self { helpers: Some(helpers), ..self }
    }

    /// For a question about a table with the same [outline](Self::outline). After a failure, the asker tries for itself.
    pub fn answer(&self, Question { stretch, asked }: &Question) -> Option<Bytes> {
        let answer = match asked {
            Asked::Count => serde_json::to_vec(&self.count_in(stretch)).ok()?,
            &Asked::Lowest { most, highest } => {
                self.lowest_in(stretch, &[], &Lowest::new(most, highest)).ok()?.to_bytes()
            }
            Asked::Pick { names, rows } => {
                let names = Vec::from_iter(names.iter().map(String::as_str));
                self.fetch_ahead(stretch).ok()?;
                let picked =
                    stretch.pieces.iter().map(|piece| encode(self.pick_in(piece, &names, rows).ok()?));
                picked.collect::<Option<Vec<_>>>()?.concat()
            }
        };
        self.require_unchanged().ok().map(|()| answer.into())
    }

    fn ask(&self, questions: impl Iterator<Item = Question>) -> impl Iterator<Item = Option<Bytes>> {
        let answers = self.helpers.as_ref().map(|helpers| helpers.ask(questions.collect()));
        answers.into_iter().flatten().fuse().chain(std::iter::repeat(None))
    }

    /// For each stretch in turn, what [`Self::count_in`] gives, if a helper has said.
    pub(super) fn ask_to_count(
        &self,
        stretches: &[Stretch],
    ) -> impl Iterator<Item = Option<Option<Vec<u64>>>> {
        let question = |it: &Stretch| Question { stretch: it.clone(), asked: Asked::Count };
        self.ask(stretches.iter().map(question)).map(|answer| serde_json::from_slice(&answer?).ok())
    }

    /// For each stretch in turn, what [`Self::lowest_in`] gives without labels, if a helper has said.
    pub(super) fn ask_for_lowest<'a>(
        &self,
        stretches: impl Iterator<Item = &'a Stretch>,
        (most, highest): (usize, u64),
    ) -> impl Iterator<Item = Option<Lowest>> {
        let question =
            move |it: &Stretch| Question { stretch: it.clone(), asked: Asked::Lowest { most, highest } };
        self.ask(stretches.map(question)).map(move |answer| Lowest::from_bytes(most, &answer?))
    }

    /// For each piece of each stretch in turn, what [`Self::pick_in`] gives, if a helper has said.
    pub(super) fn ask_to_pick<'a>(
        &self,
        stretches: impl Iterator<Item = &'a Stretch>,
        names: &[&str],
        rows: &[u64],
    ) -> impl Iterator<Item = impl Iterator<Item = Option<Vec<Cells>>>> {
        let question = |stretch: &Stretch| {
            let rows = stretch.pieces.iter().flat_map(|piece| piece.own_among(rows)).copied().collect();
            let names = names.iter().map(|&name| name.into()).collect();
            Question { stretch: stretch.clone(), asked: Asked::Pick { names, rows } }
        };
        self.ask(stretches.map(question)).map(|answer| {
            let mut rest = answer.unwrap_or_default();
            std::iter::repeat_with(move || decode(&mut rest))
        })
    }
}

/// As Arrow's stream, which keeps each column's type, after its length.
fn encode(columns: Vec<Cells>) -> Option<Vec<u8>> {
    let named = |cells| match cells {
        Cells::Typed(array) => Some(("", array, true)),
        Cells::Folder(values, _) => Some((FOLDER, Arc::new(values) as ArrayRef, true)),
        Cells::Text(..) | Cells::Strings(..) => None,
    };
    let columns: Option<Vec<_>> = columns.into_iter().map(named).collect();
    let batch = RecordBatch::try_from_iter_with_nullable(columns?).ok()?;
    let mut stream = StreamWriter::try_new(Vec::new(), batch.schema_ref()).ok()?;
    stream.write(&batch).ok()?;
    stream.into_inner().ok().map(|bytes| [&(bytes.len() as u64).to_le_bytes()[..], &bytes].concat())
}

/// Takes one stream off the front.
fn decode(streams: &mut Bytes) -> Option<Vec<Cells>> {
    let length = streams.try_get_u64_le().ok()? as usize;
    let batch =
        StreamReader::try_new(&streams.split_to(length.min(streams.len()))[..], None).ok()?.next()?.ok()?;
    let cells = batch.schema_ref().fields().iter().zip(batch.columns()).map(|(field, array)| {
        if field.name() == FOLDER {
            array.as_binary_opt().cloned().map(|values| Cells::Folder(values, Notation::POINT))
        } else {
            Some(Cells::Typed(array.clone()))
        }
    });
    cells.collect()
}
