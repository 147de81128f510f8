//! Clients and operators, and each step of the group commit.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    sync::LazyLock,
};

use charter::{Digest, Erasure, ErasureBounds, Secret};
use data::{Description, Preprocessing, RowBinner, Rows};
use futures::{FutureExt, future::LocalBoxFuture};

use super::{
    embedder::Put,
    flaws::Flaw,
    oracle::{Event, Outcome, Sent, need},
    world::{BANK, KEYS, MEMBER, NAMES, World},
};
use crate::{Appended, Loss, Submission, shelf};

/// No schedule has more.
pub const SUBMISSIONS: usize = 256;

/// One arrival of a submission at an embedder.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub submission: usize,
    pub arrived: u64,
}

/// A group commit whose put is held up.
pub struct Job {
    append: LocalBoxFuture<'static, anyhow::Result<Vec<Appended>>>,
    attempts: Vec<Attempt>,
    /// Until it lands.
    pub put: Option<Put>,
}

/// A submission's one row, which has its number as its one cell.
pub fn row_of(submission: usize, sent: &Sent) -> &'static Rows {
    static ROWS: LazyLock<Vec<Vec<Rows>>> = LazyLock::new(|| {
        let open = |text: String| Description::default().open_rows(Path::new("rows"), text.into()).unwrap();
        let with = |first, second| open(format!("customer_id,number\n0,{first}\n1,{second}\n"));
        let binner = RowBinner::new(Preprocessing::fit(&with(0, SUBMISSIONS), false).unwrap());
        let withdrawals = open("customer_id,number,__deleted\n0,,true\n1,,true\n".into());
        let files = (0..SUBMISSIONS).map(|number| with(number, number)).chain([withdrawals]);
        files.map(|file| file.whole_rows(false, &binner, 1).unwrap()).collect()
    });
    &ROWS[if sent.withdraws { SUBMISSIONS } else { submission }][sent.customer]
}

/// A repair hands a submission in under another ID.
fn id_of(submission: usize, repaired_at: u64) -> Digest {
    let mut id = Digest::of_json(&repaired_at);
    id.0[0] = submission.try_into().unwrap();
    id
}

pub fn submission_of(id: Digest) -> usize {
    id.0[0].into()
}

impl World {
    pub fn send(&mut self, at: usize, number: usize) -> Outcome {
        self.hand_in(at, number, false)
    }

    pub fn withdraw(&mut self, at: usize, number: usize) -> Outcome {
        self.hand_in(at, number, false)?;
        self.oracle.submissions.last_mut().unwrap().withdraws = true;
        Ok(())
    }

    pub fn erase(&mut self, at: usize, number: usize) -> Outcome {
        self.hand_in(at % 2, number, true)
    }

    fn hand_in(&mut self, at: usize, number: usize, erases: bool) -> Outcome {
        let (party, customer) = (self.embedders[at].party, number % 3 % 2);
        self.oracle.submissions.push(Sent { party, customer, erases, sent: self.now, ..Sent::default() });
        self.enqueue(at, self.oracle.submissions.len() - 1)
    }

    pub fn retry(&mut self, at: usize, number: usize) -> Outcome {
        let all = &self.oracle.submissions;
        let own = (0..all.len()).filter(|&it| all[it].party == self.embedders[at].party);
        match Vec::from_iter(own.rev().take(3))[..] {
            [] => Ok(()),
            ref latest => self.enqueue(at, latest[number % latest.len()]),
        }
    }

    fn enqueue(&mut self, at: usize, submission: usize) -> Outcome {
        if let Some(process) = &mut self.embedders[at].process {
            process.queue.push(Attempt { submission, arrived: self.now });
        }
        Ok(())
    }

    /// Numbers the waiting submissions, or lands their put, or acknowledges them.
    pub fn step(&mut self, at: usize, number: usize) -> Outcome {
        let embedder = &mut self.embedders[at];
        let Some(process) = &mut embedder.process else { return Ok(()) };
        if let Some(put) = process.job.as_mut().and_then(|job| job.put.take()) {
            let party = embedder.party;
            self.put(party, put);
            Ok(())
        } else if let Some(job) = process.job.take() {
            embedder.line.state.lock().verdict = Some(true);
            self.resume(at, job, number)
        } else if process.queue.is_empty() || embedder.line.state.lock().is_cut {
            Ok(())
        } else {
            self.number(at, number)
        }
    }

    pub fn finish(&mut self, at: usize, number: usize) -> Outcome {
        (0..3).try_for_each(|_| self.step(at, number))
    }

    fn number(&mut self, at: usize, number: usize) -> Outcome {
        let mut attempts = std::mem::take(&mut self.embedders[at].process().queue);
        // A client does not retry once its ID may have been forgotten.
        attempts.retain(|it| !self.oracle.submissions[it.submission].has_expired);
        let has_erasure = attempts.iter().any(|it| self.oracle.submissions[it.submission].erases);
        let has_ping = has_erasure && !number.is_multiple_of(5) && self.is_pinged(at, 0)?;
        let group = Vec::from_iter(attempts.iter().map(|&attempt| self.submission(at, attempt, has_ping)));

        let (party, log, line) =
            (self.embedders[at].party, self.embedders[at].log(), self.embedders[at].line.clone());
        line.state.lock().holds_all_but = Some(self.oracle.batches_that(party, |_| true));
        if self.has(Flaw::NoLook) {
            let (held, names) = (self.held(at), self.oracle.names[party].iter());
            line.state.lock().overlooked =
                names.filter(|it| !held.contains(it.1)).map(|it| it.0.clone()).collect();
        }
        let append = async move { log.append(&group).await }.boxed_local();
        self.resume(at, Job { append, attempts, put: None }, number)?;

        let mut line = line.state.lock();
        (line.holds_all_but, line.overlooked) = (None, BTreeSet::new());
        let Some(put) = line.held.take() else { return Ok(()) };
        for key in KEYS.iter() {
            let register = self.embedders[at].log().index().register().clone();
            self.oracle.lengths.insert(register.life(key), register.bounds(key, NAMES[party]).len());
        }
        let heard = self.heard_of(at);
        self.oracle.written(party, &put, &heard)?;
        let visible = &self.in_store(party) | &self.held(at);
        let has_claim = |batch| {
            self.stores[party]
                .0
                .lock()
                .contains_key(&shelf::intent_of(&self.oracle.batches[party][&batch].head))
        };
        let claimed = self.oracle.batches_that(party, has_claim);
        let process = self.embedders[at].process();
        process.claimed.extend(claimed);
        let signs = [&visible, &heard, &process.claimed];
        let blind_to = self.oracle.batches_that(party, |batch| signs.iter().all(|it| !it.contains(&batch)));
        self.oracle.batches[party].get_mut(&self.oracle.names[party][&put.0]).unwrap().blind_to = blind_to;
        let served = self.hub.parties[MEMBER].served.batches.clone();
        self.oracle.numbered(party, &put, [&visible, &process.shown, &heard], &served, has_ping)?;
        process.job.as_mut().unwrap().put = Some(put);
        Ok(())
    }

    fn submission(&self, at: usize, Attempt { submission, arrived }: Attempt, has_ping: bool) -> Submission {
        let (it, id) = (&self.oracle.submissions[submission], id_of(submission, 0));
        let served = self.embedders[at].process.as_ref().unwrap().member_served;
        let has_after = (has_ping || self.has(Flaw::AfterUnasked))
            && (self.is_former || self.has(Flaw::AfterByClock))
            && !self.has(Flaw::NoAfter);
        let has_after_at_bank = self.has(Flaw::AfterAtBank);
        let sign = move |name, customers, position: u64, origin| {
            let bounds = [
                (BANK, ErasureBounds { ends: position, after: has_after_at_bank.then_some(position) }),
                (MEMBER, ErasureBounds { ends: served, after: has_after.then_some(position.max(served)) }),
            ];
            let bounds = BTreeMap::from(bounds.map(|(party, bounds)| (NAMES[party].into(), bounds)));
            Erasure::sign_at(Some(origin), name, customers, bounds, &Secret::new([0; 32]))
        };
        let made = match it.erases {
            true => Submission::of_erasures(id, id, vec![KEYS[it.customer]], sign),
            false => Submission::of_rows(id, id, std::slice::from_ref(row_of(submission, it))),
        };
        // Only a first attempt can be vouched for.
        if arrived == it.sent || self.has(Flaw::LostIds) { made } else { made.made_after(0) }
    }

    /// Lets the group commit go as far as it can.
    fn resume(&mut self, at: usize, mut job: Job, number: usize) -> Outcome {
        let ended = job.append.as_mut().now_or_never();
        self.observe(at)?;
        let outcomes = match ended {
            None => {
                self.embedders[at].process().job = Some(job);
                return Ok(());
            }
            Some(Ok(outcomes)) if !number.is_multiple_of(8) => outcomes,
            // It has failed, or its replies are lost.
            Some(_) => return Ok(()),
        };
        let (party, journalled) = (self.embedders[at].party, self.embedders[at].journalled());
        for (attempt, outcome) in job.attempts.into_iter().zip(outcomes) {
            let Appended::At(position) = outcome else { continue };
            let mut copies = self.oracle.submissions[attempt.submission].copies.iter().copied();
            let has_it = |batch| {
                self.oracle.batches[party][&batch]
                    .submissions()
                    .any(|it| it == (attempt.submission, position))
            };
            let copy = copies.find(|&batch| journalled.contains(batch) && has_it(batch));
            need(copy.is_some(), "nothing lost", "acknowledged without two copies")?;
            self.oracle.acknowledged(attempt, position, copy.unwrap(), self.now);
        }
        Ok(())
    }

    /// The held put may land at any time. Its caller hears of a failure, or else the store's client repeats it.
    pub fn time_out(&mut self, at: usize, number: usize) -> Outcome {
        let embedder = &mut self.embedders[at];
        let Some(put) = embedder.process.as_ref().and_then(|it| it.job.as_ref()?.put.clone()) else {
            return Ok(());
        };
        self.late.push((embedder.party, put));
        if number % 4 == 3 {
            return Ok(());
        }
        embedder.line.state.lock().verdict = Some(false);
        let job = embedder.process().job.take().unwrap();
        self.resume(at, job, number)
    }

    /// Writes the gaps off. Half of the time the operator hands their rows in first, each at its first position.
    pub fn repair(&mut self, at: usize, number: usize) -> Outcome {
        if !self.look(at)? {
            return Ok(());
        }
        let (party, gaps) = (self.embedders[at].party, self.embedders[at].log().index().gaps().clone());
        if gaps.is_empty() {
            return Ok(());
        }
        let mut files = Vec::new();
        for (submission, it) in self.oracle.submissions.iter_mut().enumerate() {
            let is_wanted = it.party == party && !it.erases && !it.has_expired && number % 2 == 1;
            if let Some(acked) = it.acked.filter(|acked| is_wanted && gaps.contains(acked.batch)) {
                let (id, rows) = (id_of(submission, self.now), row_of(submission, it));
                files.push(
                    Submission::of_rows(id, id, std::slice::from_ref(rows))
                        .repaired_at(acked.position, false),
                );
                it.was_repaired = true;
            }
        }
        // The operator gives up the positions that are reported, which may have batches whose very names are lost.
        let (log, batches) = (self.embedders[at].log(), &self.oracle.batches[party]);
        let (reported, named) = (log.index().gap(), log.index().cursor().clone());
        let nameless = self.oracle.batches_that(party, |it| {
            !named.contains(it) && reported.is_some_and(|loss| loss.contains(batches[&it].head.position))
        });
        self.oracle.given_up.extend(nameless.into_iter().filter(|_| log.index().lacks_names()));
        let repair = async |log: &crate::UpdateLog| {
            log.append(&files).await?;
            log.write_off(Loss { first: 0, last: u64::MAX }, false).await
        };
        if self.call(at, repair)?.is_some() {
            self.oracle.count(Event::Repair);
        }
        Ok(())
    }
}
