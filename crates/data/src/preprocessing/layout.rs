//! From a row's bytes to its inputs: the scores, then the one-hot groups, then the marks of nulls, of codes and of
//! an absent row.

use std::ops::Range;

use charter::Input;

use super::{Bins, MISSING, Preprocessing, has_record};

pub(crate) struct Layout {
    /// This many leading bytes are scores.
    scores: usize,
    one_hots: Vec<(usize, Range<u8>)>,
    one_hot_inputs: usize,
    marked_missing: Vec<usize>,
    /// Each code's column and byte.
    codes: Vec<(usize, u8)>,
    marks_absent: bool,
}

impl Layout {
    pub fn of(preprocessing: &Preprocessing) -> Self {
        let columns = || preprocessing.columns.iter().enumerate();
        let one_hots: Vec<_> = columns()
            .filter_map(|(index, column)| match &column.bins {
                Bins::Categories(bins) => Some((index, bins.one_hot_bytes())),
                _ => None,
            })
            .filter(|(_, bytes)| !bytes.is_empty())
            .collect();
        Self {
            scores: columns().take_while(|(_, column)| column.is_scored()).count(),
            one_hot_inputs: one_hots.iter().map(|(_, bytes)| bytes.len()).sum(),
            one_hots,
            marked_missing: columns()
                .filter(|(_, column)| column.marks_missing)
                .map(|(index, _)| index)
                .collect(),
            codes: columns().flat_map(|(index, it)| it.code_bytes().map(move |byte| (index, byte))).collect(),
            marks_absent: preprocessing.marks_absent,
        }
    }

    pub fn inputs(&self) -> usize {
        self.scores
            + self.one_hot_inputs
            + self.marked_missing.len()
            + self.codes.len()
            + usize::from(self.marks_absent)
    }

    pub fn decode(&self, row: &[u8], inputs: &mut [Input]) {
        let (scores, rest) = inputs.split_at_mut(self.scores);
        let (one_hots, rest) = rest.split_at_mut(self.one_hot_inputs);
        let (missing, rest) = rest.split_at_mut(self.marked_missing.len());
        let (codes, absent) = rest.split_at_mut(self.codes.len());

        for (score, &byte) in scores.iter_mut().zip(row) {
            *score = Input(byte as i8);
        }
        one_hots.fill(flag(false));
        let mut group = 0;
        for (column, bytes) in &self.one_hots {
            // A byte with no input of its own writes a zero over a zero, which is cheaper than a branch.
            let (hot, width) =
                (usize::from(row[*column].wrapping_sub(bytes.start)), usize::from(bytes.end - bytes.start));
            one_hots[group + hot.min(width - 1)] = flag(hot < width);
            group += width;
        }
        for (mark, &column) in missing.iter_mut().zip(&self.marked_missing) {
            *mark = flag(row[column] == MISSING);
        }
        for (mark, &(column, byte)) in codes.iter_mut().zip(&self.codes) {
            *mark = flag(row[column] == byte);
            scores[column] =
                std::hint::select_unpredictable(row[column] == byte, Input::ZERO, scores[column]);
        }
        if let [mark] = absent {
            *mark = flag(!has_record(row));
        }
    }
}

fn flag(set: bool) -> Input {
    std::hint::select_unpredictable(set, Input::ONE, Input::ZERO)
}
