//! A change feed's submissions, of one CSV row each. All that wait are checked, read, stored and answered together.
//!
//! This only saves work. Whatever is out of the ordinary is handed back, and is then taken or refused by itself.

use std::sync::Arc;

use charter::Digest;
use cluster::blocking;
use data::{CustomerList, Doubt, LoneRow, Rows};
use futures::future::join_all;
use serde_json::Value;
use tokio::{
    sync::oneshot,
    time::{Instant, sleep_until},
};
use updates::Submission;

use super::{
    Intake,
    request::{Posted, Refusal, unavailable},
};
use crate::timers;

const MAX_GROUP: usize = 2048;
/// A group that cannot be read together is halved, but only so often, since the next one is waiting.
const MAX_HALVINGS: usize = 16;

pub struct Waiting {
    row: LoneRow,
    id: Digest,
    body: Digest,
    made_after: Option<u64>,
    /// Takes the submission's position and warnings. Dropping it hands the submission back, to be taken by itself.
    reply: oneshot::Sender<(Result<u64, Refusal>, Read)>,
}

/// One submission's share of a reading.
struct Read {
    rows: Arc<Rows>,
    line: usize,
    warnings: Vec<String>,
}

impl Intake {
    /// Takes a submission of one CSV row as part of a group. `None` if it must be taken by itself.
    pub async fn take_lone_row(&self, posted: &Posted<'_>) -> Option<Result<Value, Refusal>> {
        let row = LoneRow::of(&posted.body).filter(|_| posted.repair_after.is_none())?;
        let (body, (reply, replied)) = (Digest::of(&posted.body), oneshot::channel());
        let _place =
            self.feed.join(Waiting { row, id: posted.id, body, made_after: posted.made_after, reply });
        let (position, Read { rows, line, warnings }) = replied.await.ok()?;
        Some(match position {
            Ok(position) => {
                let outcome = match self.plain_outcome(&rows.customer(line).key()) {
                    None => {
                        self.outcome_at_once(
                            position,
                            Arc::new(CustomerList::from_iter([rows.customer(line)])),
                        )
                        .await
                    }
                    plain => plain,
                };
                Ok(super::rows::acknowledgement(1, position, &warnings, outcome))
            }
            Err(refusal) => Err(refusal),
        })
    }

    pub async fn take_feed(self: Arc<Self>) {
        loop {
            let group = self.feed.take(MAX_GROUP).await;
            let began = Instant::now();
            if let Some(read) = self.read_group(group).await {
                // The next group is read while this one is being stored.
                tokio::spawn(self.clone().commit_group(read));
            }
            sleep_until(began + timers::GROUP_SPACING).await;
        }
    }

    async fn read_group(&self, group: Vec<Waiting>) -> Option<Vec<(Waiting, Read)>> {
        let version = self.home.served_version()?;
        let ((), description) = tokio::try_join!(self.require_own_store(false), self.description()).ok()?;
        let (sealed, is_bank) = (self.home.versions.get(&version).await.ok()?, self.home.is_bank);
        self.home.may_embed(&sealed).then_some(())?;
        self.home.log.number_above(sealed.highest_position);
        let read = move |rows: &[&LoneRow]| description.lone_rows(rows, is_bank, &sealed.binner);
        Some(blocking(move || read_together(group, read)).await)
    }

    async fn commit_group(self: Arc<Self>, mut group: Vec<(Waiting, Read)>) {
        let tenure = tokio::select! {
            biased;
            tenure = self.until_writer(false) => tenure,
            () = until_all_have_left(group.iter_mut().map(|(it, _)| &mut it.reply)) => return,
        };
        let tenure = match tenure {
            Ok(tenure) => tenure,
            Err(refusal) => {
                return group
                    .into_iter()
                    .for_each(|(it, read)| _ = it.reply.send((Err(refusal.clone()), read)));
            }
        };
        let submissions = group.iter().map(|(it, read)| {
            Submission::of_line(it.id, it.body, read.rows.clone(), read.line).made_after(it.made_after)
        });
        let admissions = join_all(submissions.map(|it| self.admit(it))).await;
        let (mut admitted, mut replies) = (Vec::new(), Vec::new());
        for (admission, (waiting, read)) in admissions.into_iter().zip(group) {
            if let Ok(admission) = admission {
                admitted.push(admission);
                replies.push((waiting.reply, read));
            }
        }
        let ids = Vec::from_iter(admitted.iter().map(|(it, _)| it.id()));
        let positions = tokio::select! {
            positions = self.append(admitted, tenure) => positions,
            () = until_all_have_left(replies.iter_mut().map(|(reply, _)| reply)) => return,
        };
        let committed = ids.into_iter().zip(&positions).filter(|(_, it)| it.is_ok()).map(|(id, _)| id);
        let committed = Vec::from_iter(committed);
        let recorded = self.home.until_recorded(committed).await;
        for (position, (reply, read)) in positions.into_iter().zip(replies) {
            let position = position.and_then(|it| recorded.as_ref().map(|()| it).map_err(unavailable));
            reply.send((position, read)).ok();
        }
    }
}

fn until_all_have_left<'a, T: 'a>(
    replies: impl Iterator<Item = &'a mut oneshot::Sender<T>>,
) -> impl Future<Output = ()> {
    let replies = Vec::from_iter(replies);
    async {
        for reply in replies {
            reply.closed().await;
        }
    }
}

/// Reads a group's rows, those with the same header together. It leaves out any that must be read by themselves.
fn read_together(
    group: Vec<Waiting>,
    read: impl Fn(&[&LoneRow]) -> Option<(Rows, Vec<Vec<Doubt>>)>,
) -> Vec<(Waiting, Read)> {
    let mut by_header = Vec::<Vec<Waiting>>::new();
    for waiting in group {
        match by_header.iter_mut().find(|alike| alike[0].row.header == waiting.row.header) {
            Some(alike) => alike.push(waiting),
            None => by_header.push(vec![waiting]),
        }
    }
    let (mut unread, mut halvings, mut all) = (by_header, 0, Vec::new());
    while let Some(mut alike) = unread.pop() {
        if let Some((rows, doubts)) = read(&Vec::from_iter(alike.iter().map(|it| &it.row))) {
            let rows = Arc::new(rows);
            let shares = doubts.iter().enumerate().map(|(line, doubts)| Read {
                rows: rows.clone(),
                line,
                warnings: doubts.iter().map(Doubt::with_advice).collect(),
            });
            all.extend(alike.into_iter().zip(shares));
        } else if alike.len() > 1 && halvings < MAX_HALVINGS {
            halvings += 1;
            unread.extend([alike.split_off(alike.len() / 2), alike]);
        }
    }
    all
}
