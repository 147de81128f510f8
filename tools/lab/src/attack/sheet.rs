use charter::Row;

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
