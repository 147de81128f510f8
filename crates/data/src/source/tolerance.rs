//! What a description tells the tests of broken data.

use super::Source;
use crate::Tolerance;

impl Source {
    pub fn tolerance(&self) -> Tolerance {
        let volatile = self.description.volatile.iter().cloned().collect();
        Tolerance { volatile, max_loss: self.description.max_loss }
    }
}
