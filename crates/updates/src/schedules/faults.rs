//! What befalls the embedders, their disks and their stores.

use super::{hub::Hub, intake::SUBMISSIONS, oracle::Outcome, world::World};

impl World {
    pub fn crash(&mut self, at: usize, _: usize) -> Outcome {
        self.time_out(at, 0)?;
        self.embedders[at].process = None;
        Ok(())
    }

    pub fn start(&mut self, at: usize, _: usize) -> Outcome {
        self.embedders[at].start();
        Ok(())
    }

    /// Each restart begins a stream, and a few of these make more than a cursor lists.
    pub fn churn(&mut self, at: usize, _: usize) -> Outcome {
        let restarts = if self.oracle.submissions.len() < SUBMISSIONS / 4 { 7 } else { 0 };
        for act in [Self::crash, Self::start, Self::send, Self::finish].repeat(restarts) {
            self.tick();
            act(self, at, 1)?;
        }
        Ok(())
    }

    pub fn land(&mut self, _: usize, number: usize) -> Outcome {
        if !self.late.is_empty() {
            let (party, put) = self.late.remove(number % self.late.len());
            self.put(party, put);
        }
        Ok(())
    }

    /// One of the embedder's next few writes fails, in the middle of whatever it is doing.
    pub fn falter(&mut self, at: usize, number: usize) -> Outcome {
        self.oracle.claims_are_sound = false;
        self.embedders[at].line.state.lock().fuse = Some(number % 6);
        Ok(())
    }

    pub fn back_up(&mut self, at: usize, _: usize) -> Outcome {
        let embedder = &mut self.embedders[at];
        self.backups[embedder.party].push(self.stores[embedder.party].0.lock().clone());
        embedder.disk_images.push(embedder.disk.files.lock().clone());
        Ok(())
    }

    pub fn old_disk(&mut self, at: usize, number: usize) -> Outcome {
        self.crash(at, number)?;
        let embedder = &self.embedders[at];
        embedder.disk.files.lock().clone_from(&embedder.disk_images[number % embedder.disk_images.len()]);
        self.start(at, number)
    }

    /// One backup in four has missed an object.
    pub fn old_store(&mut self, at: usize, number: usize) -> Outcome {
        let party = self.embedders[at].party;
        let mut backup = self.backups[party][number % self.backups[party].len()].clone();
        if (number / 7).is_multiple_of(4)
            && let Some(missed) = backup.keys().nth(number / 31 % backup.len().max(1)).cloned()
        {
            backup.remove(&missed);
        }
        self.oracle.claims_are_sound = false;
        *self.stores[party].0.lock() = backup;
        Ok(())
    }

    /// The worst pair of faults: a store goes back while an embedder is down.
    pub fn hide(&mut self, at: usize, number: usize) -> Outcome {
        self.crash(at, number)?;
        self.old_store(at, number)
    }

    /// All that the bank has goes back. Mostly the members give it the floor again.
    pub fn old_site(&mut self, _: usize, number: usize) -> Outcome {
        self.old_disk(0, number)?;
        self.old_disk(1, number)?;
        let restored = Hub::new(self.hub.version.clone());
        let lost = std::mem::replace(&mut self.hub, restored);
        if !number.is_multiple_of(4) {
            self.hub.parties.iter_mut().zip(lost.parties).for_each(|(now, lost)| now.served = lost.served);
        }
        self.old_store(0, number)
    }

    pub fn cut(&mut self, at: usize, number: usize) -> Outcome {
        self.embedders[at].line.state.lock().is_cut = number.is_multiple_of(4);
        self.embedders[at].is_cut_from_bank = (number / 4).is_multiple_of(3);
        Ok(())
    }

    pub fn leap(&mut self, at: usize, number: usize) -> Outcome {
        self.embedders[at].skew = (number as i64 % 5 - 2) * 200;
        Ok(())
    }
}
