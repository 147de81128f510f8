//! Cutting CSV into stretches, so that several machines can read it.
//!
//! It is cut at line breaks, and each stretch's rows are first counted, to give them their numbers. That also tests the
//! cuts. If one lies within quotes, or any row could bear on another stretch's, the table is left whole.

use std::ops::Range;

use rayon::prelude::*;

use super::{
    Reader, Source, Stretch,
    csv::CsvReader,
    hashing::{LEAF_BYTES, cut},
    parts::Part,
    stretch::Piece,
};
use crate::Problem;

const WANTED_STRETCHES: u64 = 64;
/// The least and the most that one piece takes.
const PIECE_BYTES: [u64; 2] = [4 << 20, 64 << 20];

impl Source {
    /// Cuts the table into stretches, if it is CSV that allows it. This takes a pass, so it pays only with helpers.
    #[must_use]
    pub fn cut_text(mut self) -> Self {
        if self.groups.iter().any(Option::is_some) {
            return self;
        }
        let mut stretches = self.by_bytes();
        if stretches.len() < 2 {
            return self;
        }
        let answers = stretches.iter().zip(self.ask_to_count(&stretches));
        let counts = answers.map(|(stretch, answer)| answer.unwrap_or_else(|| self.count_in(stretch)));
        let counts = counts.collect::<Option<Vec<_>>>().unwrap_or_default().concat();
        if counts.iter().all(|&count| count == 0) {
            return self;
        }
        let (mut next_row, mut by_file) = (1, vec![0; self.files.len()]);
        for (piece, count) in stretches.iter_mut().flat_map(|it| &mut it.pieces).zip(counts) {
            piece.rows = next_row..next_row + count;
            next_row += count;
            by_file[piece.file] += count;
        }
        stretches.iter_mut().for_each(|stretch| stretch.first_row = stretch.pieces[0].rows.start);
        self.rows = by_file.into_iter().map(Into::into).collect();
        Self { text_stretches: Some(stretches.into()), ..self }
    }

    /// Their rows have no numbers yet.
    fn by_bytes(&self) -> Vec<Stretch> {
        let share = self.files.iter().map(|file| file.len).sum::<u64>() / WANTED_STRETCHES;
        let most = share.clamp(PIECE_BYTES[0], PIECE_BYTES[1]).next_multiple_of(LEAF_BYTES);
        let (mut all, mut taken) = (Vec::<Stretch>::new(), most);
        for (file, entry) in self.files.iter().enumerate() {
            for bytes in cut(0..entry.len, most) {
                if taken >= most {
                    all.push(Stretch { number: all.len(), first_row: 0, pieces: Vec::new() });
                    taken = 0;
                }
                taken += bytes.end - bytes.start;
                let piece = Piece { file, groups: 0..0, text: Some(bytes), rows: 0..0 };
                all.last_mut().expect("there is one").pieces.push(piece);
            }
        }
        all
    }

    /// The rows in each piece, if all can be read by themselves.
    pub(super) fn count_in(&self, stretch: &Stretch) -> Option<Vec<u64>> {
        self.fetch_ahead(stretch).ok()?;
        let count = |piece: &Piece| {
            let mut reader = self.part(piece.file).ok()?.text_reader(&[], piece.text.clone()?).ok()?;
            let mut rows = 0;
            while let Some(columns) = reader.read(1 + rows).ok()? {
                rows += columns[0].len() as u64;
            }
            reader.stands_alone().then_some(rows)
        };
        stretch.pieces.par_iter().map(count).collect()
    }
}

impl Part {
    /// Like [`Self::reader`], for the lines that follow the breaks within some bytes of CSV.
    pub fn text_reader(&self, names: &[&str], bytes: Range<u64>) -> Result<CsvReader, Problem> {
        let super::Format::Csv(layout) = self.format else { return Err(Problem::Changed) };
        Ok(CsvReader::open_part(&self.file, layout, &self.counted(names), bytes)?.with_ids_in(self.id_column))
    }
}
