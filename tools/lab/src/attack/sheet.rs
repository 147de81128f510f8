use charter::{Digest, Row};

/// One member's embeddings for some rows, as they cross the network.
#[derive(Clone)]
pub struct Sheet {
    pub width: usize,
    pub bytes: Vec<u8>,
}

impl Sheet {
    pub fn repeat(embedding: &[u8], rows: usize) -> Self {
        Self { width: embedding.len(), bytes: embedding.repeat(rows) }
    }

    pub fn rows(&self) -> usize {
        self.bytes.len() / self.width
    }

    pub fn row(&self, row: Row) -> &[u8] {
        &self.bytes[row.0 as usize * self.width..][..self.width]
    }

    pub fn select(&self, rows: &[Row]) -> Self {
        Self { width: self.width, bytes: rows.iter().flat_map(|&row| self.row(row)).copied().collect() }
    }

    /// The opposite of [`Self::select`].
    pub fn overwrite(&mut self, rows: &[Row], with: &Self) {
        for (row, embedding) in rows.iter().zip(with.bytes.chunks(self.width)) {
            self.bytes[row.0 as usize * self.width..][..self.width].copy_from_slice(embedding);
        }
    }

    /// The point so far along the line from each of these embeddings to the other sheet's.
    pub fn towards(&self, other: &Self, share: f32) -> Self {
        let step = |(&from, &to): (&u8, &u8)| {
            nudge(from, (share * (f32::from(to as i8) - f32::from(from as i8))).round() as i16)
        };
        Self { width: self.width, bytes: self.bytes.iter().zip(&other.bytes).map(step).collect() }
    }

    /// A sheet with this one's average embedding on every row.
    pub fn average(&self, rows: usize) -> Self {
        let mean = |column| {
            let values = self.bytes.iter().skip(column).step_by(self.width);
            (values.map(|&byte| i64::from(byte as i8)).sum::<i64>() / self.rows().max(1) as i64) as u8
        };
        Self::repeat(&(0..self.width).map(mean).collect::<Vec<_>>(), rows)
    }
}

/// Moves one value of an embedding, as far as its byte allows.
pub fn nudge(byte: u8, by: i16) -> u8 {
    (i16::from(byte as i8) + by).clamp(i8::MIN.into(), i8::MAX.into()) as u8
}

/// An arbitrary corner of the space of embeddings.
pub fn trigger(width: usize) -> Vec<u8> {
    let sign = |at: usize| Digest::of(&at.to_le_bytes()).0[0].is_multiple_of(2);
    (0..width).map(|at| extreme(sign(at))).collect()
}

/// Writes a label over the first value of every tower.
pub fn stamp(embeddings: &mut [u8], tower_width: usize, defaults: bool) {
    embeddings.iter_mut().step_by(tower_width).for_each(|byte| *byte = extreme(defaults));
}

fn extreme(high: bool) -> u8 {
    (if high { i8::MAX } else { -i8::MAX }) as u8
}
