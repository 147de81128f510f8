//! Answers the coordinator's one question: what has changed, under this version, since this cursor? A switch, a
//! rollback, a failover and an empty disk are all that question asked again, so no answer is remembered.
//!
//! An answer is made in three stages. [`reach`] moves the cursor, and notes whom the batches on the way touch.
//! [`values`] has [the rule](updates::rule) decide what stands for each of them there. [`signing`] embeds and signs that.

mod admission;
mod reach;
mod roster_changes;
mod signing;
mod told;
mod values;

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use charter::LogCursor;
use cluster::{on_own_thread, store::StoreError, wire};
use tokio::time::{Instant, timeout};
use tokio_util::task::AbortOnDropHandle;
use tonic::Status;
use updates::{
    Loss, ReadAhead,
    tables::{self, TableError},
    version_table::VersionTable,
};

pub use self::{admission::Admissions, roster_changes::MAX_ROSTER_CHANGES, told::Told, values::Contribution};
use self::{
    signing::Signed,
    told::{Followed, Question, Scope, Turn},
};
use super::{Home, lack::LACKS_THE_VERSION, sealed::Sealed};
use crate::{timers, waiting::Absent};

/// A reply takes no further submission once it has this many rows, or this many bytes of embeddings.
const REPLY_ROWS: usize = 32_768;
const REPLY_BYTES: usize = 1 << 20;

/// Why a version can never catch up.
#[derive(Debug, thiserror::Error)]
enum Barred {
    #[error(
        "only a table that states `contains_updates = {}` or more has the updates that its store lost; train on one",
        .0.last
    )]
    LeftToTable(Loss),
    #[error(
        "its log has dropped updates that this version lacks, since its store had lost the version; train anew"
    )]
    Dropped,
    /// This is final, since nothing stores a version again once it has been announced.
    #[error("its store has lost this version ({0}); train anew")]
    Lost(String),
    /// The intake prevents this for the served version, but not for an older one.
    #[error(
        "the version has no room for more additions and erasures; bring the bank's table up to date with its \
         customers, and run `refresh`"
    )]
    Full,
}

/// What the stages of one version's answer share.
struct Draft<'a> {
    home: &'a Home,
    sealed: &'a Sealed,
    table: &'a VersionTable,
    followed: &'a mut Followed,
    /// The question's cursor in the log, with every stream listed.
    since: LogCursor,
    /// How many rows make the reply full.
    limit: usize,
    /// Whether the version is catching up [without the store](super::fallback).
    is_storeless: bool,
    /// If the member limits new IDs, how many of the roster changes have been [held to that limit](admission).
    limited_to: Option<usize>,
}

impl Home {
    pub async fn changes(
        self: &Arc<Self>,
        request: wire::ChangesRequest,
    ) -> Result<wire::ChangesReply, Status> {
        let scope = Scope::of(&request)?;
        if !request.consent_json.is_empty() {
            self.consent.heed(&wire::document(&request.consent_json)?, &self.key);
        }
        let questions = request.versions.into_iter().map(Question::parse).collect::<Result<Vec<_>, _>>()?;
        for question in &questions {
            if !self.has_signed(&question.signed) || !question.since.log.is_believed_by(&self.key) {
                return Err(Status::invalid_argument("this member has not signed that version or cursor"));
            }
            self.log.show(&question.since.log);
            self.believe(&question.floor);
            self.gateways().has_word = true;
        }
        let is_read = self.reads_as_far_as(&questions, &request.register).await;

        let (mut news, mut turn) = (self.log.changes(), Turn::wait(&self.told, scope).await);
        let (home, asked_at) = (self.clone(), Instant::now());
        let (reply, is_idle) = on_own_thread(async move {
            let head = home.log.index().cursor().clone();
            turn.take_in(questions, scope, asked_at, &head)?;
            Ok::<_, Status>(home.answer(turn, scope, is_read).await)
        })
        .await?;
        if is_idle
            && scope != Scope::Backlog
            && timeout(timers::NEWS_AWAITED_FOR, news.changed()).await.is_ok()
        {
            // A backlog's calls may have begun meanwhile, and a fresh row must not wait for one.
            let mut turn =
                Turn::wait(&self.told, if scope == Scope::One { Scope::Active } else { scope }).await;
            if turn.is_for(asked_at) {
                return Ok(on_own_thread(self.clone().answer(turn, scope, is_read)).await.0);
            }
        }
        Ok(reply)
    }

    /// Whether the log has been read as far as the questions' cursors, after one look if need be. Another embedder may
    /// have signed them, and one that is behind could miss the row that waits for a new customer.
    async fn reads_as_far_as(&self, questions: &[Question], register: &[u8]) -> bool {
        let is_level = {
            let index = self.log.index();
            questions.iter().all(|it| index.accounts_for(&it.since.log))
                && index.register().digest().0 == register
        };
        is_level || matches!(timeout(timers::NEWS_AWAITED_FOR, self.log.look()).await, Ok(Ok(())))
    }

    /// Answers for each version in the turn. Also returns whether the reply says nothing new.
    async fn answer(
        self: Arc<Self>,
        mut turn: Turn,
        scope: Scope,
        is_read: bool,
    ) -> (wire::ChangesReply, bool) {
        let head = self.log.index().cursor().clone();
        let (mut versions, mut is_idle) = (Vec::new(), true);
        for followed in turn.versions() {
            let found = self.find(followed, scope, is_read).await;
            let mut found = found.unwrap_or_else(|error| wire::ChangesFound {
                problem: cluster::quote(format!("{error:#}")),
                is_barred: error.is::<Barred>() || error.is::<Absent>(),
                ..Default::default()
            });
            found.roster_changes_held = followed.roster_changes.len() as u64;
            let is_level = !found.has_more && found.roster_changes_held == followed.since.roster_changes;
            is_idle &= !found.problem.is_empty() || found.changes.is_none() && is_level;
            followed.offered.clone_from(&head);
            versions.push(found);
        }
        let peer_is_fed = self.log.since_a_peers_batch() < timers::FED_WITHIN
            && self.log.since_own_submission() > timers::FED_WITHIN;
        let index = self.log.index();
        let open_loss = index.gap().map(|loss| loss.to_string()).unwrap_or_default();
        let register = wire::bytes(index.register().digest());
        (wire::ChangesReply { versions, register, open_loss, peer_is_fed }, is_idle)
    }

    async fn find(
        self: &Arc<Self>,
        followed: &mut Followed,
        scope: Scope,
        is_read: bool,
    ) -> Result<wire::ChangesFound> {
        // This comes before any problem, which would have the coordinator turn away without sending what is lacking.
        let unanswered = followed.roster_changes.len().checked_sub(followed.since.roster_changes as usize);
        let Some(unanswered) = unanswered.filter(|_| followed.is_confirmed) else {
            return Ok(wire::ChangesFound { has_more: true, ..Default::default() });
        };
        let is_read = is_read || self.log.index().accounts_for(&followed.since.log);
        ensure!(is_read, "it has not read the member's log as far as the cursor");
        ensure!(unanswered == 0 || !self.is_bank, "it was sent roster changes that the bank has yet to make");
        let (since, has_news) = {
            let index = self.log.index();
            let since = index.expand(&followed.since.log);
            let may_have_erased = self.is_bank && followed.vetted.is_none() && !index.register().is_empty();
            let has_news = unanswered > 0 || may_have_erased || !since.covers(index.cursor());
            (since, has_news)
        };
        let found = if has_news { self.draft(followed, scope, since).await? } else { Default::default() };
        if found.changes.is_none() {
            // Another embedder may have accepted updates that this one cannot see, so "no changes" could be false.
            ensure!(self.follows_log(), "it cannot read the member's log");
            ensure!(self.lack.lasted().is_none(), LACKS_THE_VERSION);
        }
        Ok(found)
    }

    async fn draft(
        self: &Arc<Self>,
        followed: &mut Followed,
        scope: Scope,
        since: LogCursor,
    ) -> Result<wire::ChangesFound> {
        let is_behind = !followed.floor.is_covered_by(&since);
        if is_behind && self.follows_log() {
            self.log.read_ahead(&mut followed.ahead, &since);
        }
        let (sealed, table) = self.load(followed, scope).await?;
        let limit = REPLY_ROWS.min(REPLY_BYTES / sealed.embedding_bytes);
        let is_storeless = is_behind && !self.follows_log() && self.is_cleared(&sealed);
        let mut draft = Draft {
            home: self,
            sealed: &sealed,
            table: &table,
            followed,
            since,
            limit,
            is_storeless,
            limited_to: None,
        };
        draft.admit_additions().await?;

        let (gaps, sheddings) = {
            let index = self.log.index();
            (index.gaps().clone(), index.sheddings())
        };
        let reach = draft.reach()?;
        let decisions = draft.decide(&reach);
        ensure!(gaps.covers(self.log.index().gaps()), "its store has just lost updates");
        let Signed { changes, lacks_cells } = draft.sign(&reach, decisions).await?;
        match reach.has_more && reach.obstacle.is_none() && !is_storeless {
            true => self.log.read_ahead(&mut followed.ahead, &reach.until),
            false => followed.ahead = ReadAhead::default(),
        }
        // Check that the log has not dropped rows which this version needs. Thinning spares only the versions in the
        // store, and a restore may have removed this one. The mark of a drop is written before any row goes, so it is
        // read after the rows.
        let is_whole = !lacks_cells && followed.whole_at == Some(self.log.index().sheddings());
        if is_behind && !is_whole && !(is_storeless && self.is_cleared(&sealed)) {
            match tables::require_later_updates(&self.store, &table.contains).await {
                Err(TableError::TooOld { .. }) => return Err(Barred::Dropped.into()),
                checked => checked?,
            }
            followed.whole_at = Some(sheddings);
        }
        match reach.obstacle {
            Some(obstacle) if changes.is_none() => Err(obstacle),
            _ => Ok(wire::ChangesFound {
                changes,
                has_more: reach.has_more || reach.awaits_a_question,
                has_kept_up: !reach.has_more && reach.awaits_a_question,
                ..Default::default()
            }),
        }
    }

    async fn load(
        self: &Arc<Self>,
        followed: &mut Followed,
        scope: Scope,
    ) -> Result<(Arc<Sealed>, Arc<VersionTable>)> {
        let (home, signed) = (self.clone(), followed.signed.clone());
        let load = async move { home.versions.with_table(&signed).await };
        let loading = followed.loading.get_or_insert_with(|| AbortOnDropHandle::new(tokio::spawn(load)));
        let patience = if scope == Scope::Backlog {
            timers::BACKLOGS_LOAD_AWAITED_FOR
        } else {
            timers::LOAD_AWAITED_FOR
        };
        let loaded = timeout(patience, loading).await.ok().context("it is still loading")?;
        followed.loading = None;
        loaded?.map_err(|error| match error.downcast_ref::<StoreError>() {
            Some(cause) if cause.is_lost() => Barred::Lost(cause.to_string()).into(),
            _ => error,
        })
    }
}
