//! What a description tells the tests of broken data.

use super::Source;
use crate::{Profile, Tolerance};

impl Source {
    pub fn tolerance(&self) -> Tolerance {
        let volatile = self.description.volatile.iter().cloned().collect();
        Tolerance { volatile, max_loss: self.description.max_loss }
    }

    /// For a history: whatever is usual in today's table is so in its months too.
    pub fn tolerate_as_in(&mut self, todays: &Profile) {
        let mut both = self.tolerance();
        both.extend(&todays.tolerance);
        (self.description.volatile, self.description.max_loss) =
            (both.volatile.into_iter().collect(), both.max_loss);
    }
}
