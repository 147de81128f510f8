//! The bytes of an earlier night, under a higher position.

use super::*;

impl Member {
    /// A run reads this table, and its version is signed.
    async fn sign(&mut self, rows: &str, line: &str) {
        let found = self.export_with(rows, line).await.unwrap();
        assert_eq!(found.warning, None);
        self.signed = Some(found.contains);
    }

    async fn sign_again(&self, rows: &str, position: u64) {
        assert_eq!(self.state(rows, position).await.unwrap().warning, None);
    }

    async fn is_not_exported_again(&self, rows: &str, position: u64) -> bool {
        matches!(self.state(rows, position).await, Err(TableError::NotExportedAgain { .. }))
    }
}

#[tokio::test]
async fn a_signed_table_that_lacks_a_later_row_halts_however_often_it_is_tried() {
    let withdrawal = r#"{"customer_id":2,"__deleted":true}"#;
    for change in [csv("2,8"), csv("3,8"), withdrawal.into()] {
        for is_stated in [false, true] {
            let mut member = Member::new();
            let log = member.embedder("disk").await;
            let first = append(&log, member.rows("1,7")).await;
            let line = if is_stated { format!("contains_updates = {first}") } else { String::new() };
            member.sign("1,7 2,2", &line).await;
            let last = append(&log, member.submission(Digest::default(), change.clone())).await;
            for _ in 0..2 {
                assert!(member.is_not_exported_again("1,7 2,2", last).await, "{change}");
            }
            assert_eq!(member.state("1,7 2,2", first).await.unwrap().warning, None);
            assert_eq!(member.position("1,7 2,2").await, Some(first));
        }
    }
}

#[tokio::test]
async fn a_signed_table_may_state_a_higher_position_if_that_discards_no_row() {
    let mut member = Member { is_bank: true, ..Member::new() };
    let log = member.embedder("disk").await;
    let first = append(&log, member.rows("1,5")).await;
    // Customer 1 has changed without an update, which the owner's word has settled.
    member.sign("1,6 2,2 3,3", &format!("contains_updates = {first}")).await;
    let unchanged = append(&log, member.rows("2,2")).await;
    append(&log, member.rows("3,9")).await;
    let erased = append(&log, erasure("3")).await;
    let outranked = append(&log, member.rows("1,8")).await;
    append(&log, member.rows("1,9")).await;
    for position in [unchanged, erased, outranked] {
        member.sign("1,6 2,2 3,3", &format!("contains_updates = {position}")).await;
    }
}

#[tokio::test]
async fn a_signed_table_that_is_put_back_halts_even_once_the_rows_that_it_lacks_are_dropped() {
    let mut member = Member::new();
    member.sign("1,1", "").await;
    let last = append(&member.embedder("disk").await, member.rows("1,7")).await;
    member.sign("1,7", &format!("contains_updates = {last}")).await;
    assert!(member.is_not_exported_again("1,1", last).await);
    member.lose_the_log();
    will_drop(&member.store, &[Contains::up_to(last)]).await.unwrap();
    let later = append(&member.embedder("disk").await, member.rows("2,")).await;
    assert!(member.is_not_exported_again("1,1", later).await);
}

#[tokio::test]
async fn a_table_that_lacks_a_later_row_halts_although_no_version_was_signed_with_it() {
    let member = Member::new();
    member.state("1,1", 0).await.unwrap();
    let last = append(&member.embedder("disk").await, member.rows("1,7")).await;
    assert!(member.is_not_exported_again("1,1", last).await);
}

#[tokio::test]
async fn a_table_that_halted_its_own_run_may_state_only_the_updates_that_had_come_by_then() {
    let member = Member::new();
    let log = member.embedder("disk").await;
    let monday = append(&log, member.rows("1,7")).await;
    assert_eq!(member.position("1,8 2,2").await, None);
    let tuesday = append(&log, member.rows("2,7")).await;
    assert!(member.is_not_exported_again("1,8 2,2", tuesday).await);
    member.sign_again("1,8 2,2", monday).await;
    assert_eq!(member.position("1,8 2,2").await, None, "no row shows that it has Monday's");
}

#[tokio::test]
async fn an_unchanged_table_halts_if_it_has_a_row_that_was_replaced_or_withdrawn_before_an_erasure() {
    let withdrawal = r#"{"customer_id":2,"__deleted":true}"#;
    for (change, customer, halts) in [
        (withdrawal.into(), "2", true),
        (csv("2,8"), "2", true),
        (csv("2,2"), "2", false),
        (csv("3,8"), "3", false),
    ] {
        let mut member = Member::new();
        member.sign("1,1 2,2", "contains_updates = 0").await;
        let log = member.embedder("disk").await;
        let last = append(&log, member.submission(Digest::default(), change.clone())).await;
        append(&log, erasure(customer)).await;
        assert_eq!(member.is_not_exported_again("1,1 2,2", last).await, halts, "{change}");
    }
}

#[tokio::test]
async fn a_table_may_return_to_earlier_bytes_once_the_log_has_dropped_the_rows_in_between() {
    let mut member = Member::new();
    member.sign("1,1 2,2", "contains_updates = 0").await;
    let log = member.embedder("disk").await;
    let flagged = append(&log, member.rows("1,7 2,7")).await;
    member.sign_again("1,7 2,7", flagged).await;
    will_drop(&member.store, &[Contains::up_to(flagged)]).await.unwrap();
    let half = append(&log, member.rows("1,1")).await;
    assert!(member.is_not_exported_again("1,1 2,2", half).await);
    member.sign_again("1,1 2,2", append(&log, member.rows("2,2")).await).await;
}

#[tokio::test]
async fn no_unchanged_table_makes_up_for_lost_rows_until_it_is_written_again() {
    for (is_bank, is_written_off) in [(false, false), (false, true), (true, false), (true, true)] {
        let mut member = Member { is_bank, ..Member::new() };
        member.sign("1,1 2,2", "contains_updates = 0").await;
        let ([lost], log) = member.lose(["1,7"]).await;
        if is_written_off {
            log.write_off(crate::Loss { first: 0, last: lost }, true).await.unwrap();
        }
        assert!(member.is_not_exported_again("1,1 2,2", lost).await);
        member.sign_again("2,2 1,1", lost).await;
    }
}

/// TM4.
#[tokio::test]
async fn the_banks_unchanged_table_passes_a_loss_only_if_that_is_shown_to_have_held_no_rows() {
    // What is lost beside the erasure: nothing, a row in its batch, or a row in another.
    for (groups, halts) in
        [(vec![vec![]], false), (vec![vec!["1,7"]], true), (vec![vec![], vec!["1,7"]], true)]
    {
        let mut member = Member { is_bank: true, ..Member::new() };
        member.sign("1,1 2,2", "contains_updates = 0").await;
        let sign = |name, customers, _, origin| {
            Erasure::sign_at(Some(origin), name, customers, <_>::default(), &Secret::new([0; 32]))
        };
        let erased = vec![CustomerKey::of("2")];
        let mut erasure = Some(Submission::of_erasures(Digest::of(b"id"), Digest::of(b"2"), erased, sign));
        let log = member.embedder("away").await;
        for rows in groups {
            let group =
                Vec::from_iter(erasure.take().into_iter().chain(rows.iter().map(|it| member.rows(it))));
            log.append(&group).await.unwrap();
        }
        let handed_back = log.index().register().iter().map(|it| Erasure::clone(it)).collect();
        member.floor = log.index().cursor().clone();
        member.lose_the_log();

        let log = member.embedder("new").await;
        let lost = log.index().gap().unwrap();
        log.write_off(lost, true).await.unwrap();
        assert!(member.is_not_exported_again("1,1 2,2", lost.last).await, "nothing shows yet what was lost");
        log.store_erasures(handed_back).await.unwrap();
        let found = member.state("1,1 2,2", lost.last).await;
        assert_eq!(matches!(found, Err(TableError::NotExportedAgain { .. })), halts, "{found:?}");
        assert_eq!(found.is_err(), halts);
    }
}

#[tokio::test]
async fn files_that_no_run_has_read_may_state_only_the_updates_that_had_come_when_they_were_noticed() {
    for is_position_written in [false, true] {
        let member = Member::new();
        member.state("1,1", 0).await.unwrap();
        let (log, description) = (member.embedder("disk").await, member.folder.path().join("table.toml"));
        let stating = |position: u64| {
            fs::write(&description, format!("source = 'table.csv'\ncontains_updates = {position}")).unwrap();
            Source::at(&description).unwrap()
        };
        let monday = append(&log, member.rows("1,7")).await;
        // Its first row has changed again with no update.
        fs::write(member.folder.path().join("table.csv"), csv("1,8 2,2")).unwrap();
        if !is_position_written {
            sight_files(&member.store, &stating(0)).await.unwrap();
        }
        let tuesday = append(&log, member.rows("2,7")).await;
        if is_position_written {
            sight_files(&member.store, &stating(monday)).await.unwrap();
        }
        let find_at = async |position| {
            let (source, preprocessing) = (stating(position), member.binner.preprocessing.clone());
            sight_files(&member.store, &source).await.unwrap();
            let table =
                Table { digest: source.digest().unwrap(), source, preprocessing, is_label_holder: false };
            find(&member.log().await, table.into(), None).await
        };
        let halt = find_at(tuesday).await;
        let advised = is_position_written.then_some(monday);
        assert!(matches!(halt, Err(TableError::NotExportedAgain { had, .. }) if had == advised), "{halt:?}");
        find_at(monday).await.unwrap();
    }
}

/// UL2.
#[tokio::test]
async fn a_halt_advises_no_position_beyond_the_export_of_files_that_stated_none_of_their_own() {
    let member = Member::new();
    member.state("1,1", 0).await.unwrap();
    let (log, description) = (member.embedder("disk").await, member.folder.path().join("table.toml"));
    let stating = |position: u64| {
        fs::write(&description, format!("source = 'table.csv'\ncontains_updates = {position}")).unwrap();
        Source::at(&description).unwrap()
    };
    let exported = append(&log, member.rows("1,7")).await;
    fs::write(member.folder.path().join("table.csv"), csv("1,7 2,2 3,3")).unwrap();
    let sighted = append(&log, member.rows("2,7")).await;
    sight_files(&member.store, &stating(0)).await.unwrap();
    let source = stating(append(&log, member.rows("3,7")).await);
    let (digest, preprocessing) = (source.digest().unwrap(), member.binner.preprocessing.clone());
    let table = Table { digest, source, preprocessing, is_label_holder: false };
    let table = Arc::new(table);
    // The first halt leaves a sighting of its own.
    for _ in 0..2 {
        let halt = find(&member.log().await, table.clone(), None).await.unwrap_err();
        assert!(matches!(halt, TableError::NotExportedAgain { had: None, .. }), "{halt:?}");
        assert!(!halt.to_string().contains(&format!("contains_updates = {sighted}`")), "{halt}");
    }
    member.sign_again("1,7 2,2 3,3", exported).await;
    let halt = member.state("1,7 2,2 3,3", sighted).await;
    assert!(
        matches!(halt, Err(TableError::NotExportedAgain { had, .. }) if had == Some(exported)),
        "{halt:?}"
    );
}

/// Monday's files rightly state the last table's position. Tuesday's export fails, and its script states the log's end.
#[tokio::test]
#[should_panic(expected = "open bug VL1")]
async fn a_failed_export_halts_though_no_update_came_after_its_files_were_noticed() {
    for has_a_later_update in [true, false] {
        let member = Member::new();
        member.state("1,1", 0).await.unwrap();
        let (log, description) = (member.embedder("disk").await, member.folder.path().join("table.toml"));
        let stating = |position: u64| {
            fs::write(&description, format!("source = 'table.csv'\ncontains_updates = {position}")).unwrap();
            Source::at(&description).unwrap()
        };
        fs::write(member.folder.path().join("table.csv"), csv("1,1 2,2 3,3")).unwrap();
        let mut end = append(&log, member.rows("2,7")).await;
        sight_files(&member.store, &stating(0)).await.unwrap();
        if has_a_later_update {
            end = append(&log, member.rows("3,7")).await;
        }
        let source = stating(end);
        let (digest, preprocessing) = (source.digest().unwrap(), member.binner.preprocessing.clone());
        let table = Table { digest, source, preprocessing, is_label_holder: false };
        let found = find(&member.log().await, table.into(), None).await;
        assert!(has_a_later_update || found.is_err(), "open bug VL1: the update is discarded");
        assert!(matches!(found, Err(TableError::NotExportedAgain { .. })), "{found:?}");
    }
}

#[tokio::test]
async fn a_halt_advises_no_position_for_a_table_that_had_halted_its_own_run() {
    let member = Member::new();
    let log = member.embedder("disk").await;
    append(&log, member.rows("1,7")).await;
    assert_eq!(member.position("1,1 2,2").await, None);
    let halt = member.state("1,1 2,2", append(&log, member.rows("2,7")).await).await;
    assert!(matches!(halt, Err(TableError::NotExportedAgain { had: None, .. })), "{halt:?}");
}

/// UL1.
#[tokio::test]
async fn a_sighting_does_not_outrank_the_reading_of_a_release_that_kept_none() {
    let member = Member::new();
    member.state("1,1 2,2", 0).await.unwrap();
    fs::remove_dir_all(member.folder.path().join("store").join(SIGHTINGS)).unwrap();
    let last = append(&member.embedder("disk").await, member.rows("1,7")).await;
    let table = Source::at(&member.folder.path().join("table.csv")).unwrap();
    table.digest().unwrap();
    member.log().await.sight(&table).await.unwrap();
    assert!(member.is_not_exported_again("1,1 2,2", last).await);
}

#[tokio::test]
async fn a_signed_table_is_known_again_by_its_sighting_alone() {
    let mut member = Member::new();
    member.sign("1,1 2,2", "contains_updates = 0").await;
    let last = append(&member.embedder("disk").await, member.rows("1,7")).await;
    fs::remove_dir_all(member.folder.path().join("store/tables/read")).unwrap();
    assert!(member.is_not_exported_again("1,1 2,2", last).await);
}

#[tokio::test]
async fn a_reading_holds_only_for_the_columns_that_it_compared() {
    let stale = "1,1,1 2,2,2";
    for (is_stated, is_banned) in [(false, true), (true, true), (true, false)] {
        let mut member = Member { banned: is_banned.then_some("days"), ..Member::new() };
        let hide = if is_banned { "" } else { "ignore = ['days']" };
        if is_stated {
            member.sign(stale, &format!("contains_updates = 0\n{hide}")).await;
        }
        let last = append(&member.embedder("disk").await, member.rows("1,1,9")).await;
        let line = if is_stated { format!("contains_updates = {last}") } else { String::new() };
        member.sign(stale, &format!("{line}\n{hide}")).await;
        member.banned = None;
        let found = member.export_with(stale, &line).await;
        let halts = matches!(found, Err(TableError::InDoubt { .. } | TableError::NotExportedAgain { .. }));
        assert!(halts, "stated: {is_stated}, banned: {is_banned}: {found:?}");
    }
}

#[tokio::test]
async fn a_folder_whose_file_has_only_been_renamed_has_not_been_exported_again() {
    let member = Member::new();
    let [folder, description] = ["export", "export.toml"].map(|it| member.folder.path().join(it));
    let export = async |name: &str, rows: &str, stated: u64| {
        fs::remove_dir_all(&folder).ok();
        fs::create_dir(&folder).and_then(|()| fs::write(folder.join(name), csv(rows))).unwrap();
        fs::write(&description, format!("source = 'export'\ncontains_updates = {stated}")).unwrap();
        let source = Source::at(&description).unwrap();
        let (digest, preprocessing) = (source.digest().unwrap(), member.binner.preprocessing.clone());
        find(
            &member.log().await,
            Table { source, digest, preprocessing, is_label_holder: false }.into(),
            None,
        )
        .await
    };
    export("monday.csv", "1,1", 0).await.unwrap();
    let log = member.embedder("disk").await;
    export("tuesday.csv", "1,1", append(&log, member.rows("1,1")).await).await.unwrap();
    let last = append(&log, member.rows("1,7")).await;
    assert!(matches!(export("wednesday.csv", "1,1", last).await, Err(TableError::NotExportedAgain { .. })));
    export("wednesday.csv", "1,7", last).await.unwrap();
}
