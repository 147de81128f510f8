//! Where a repair puts the files and erasures that come with no position.

use super::{
    repair_schedules::{erasing, kept},
    repairs::{bank, lose},
    *,
};
use crate::repair::{FirstAt, Kept, LostFile};

/// Hands in a file, and gives the reason if that is refused.
async fn hand_in(log: &UpdateLog, kept: &Kept, csv: &str, first_at: Option<FirstAt>) -> Result<u64, String> {
    let (body, after) = (Digest::of(csv.as_bytes()), log.index().gap().map_or(0, |gap| gap.last));
    let file = LostFile { id: body.then(body), body, pieces: read(csv.into()), first_at };
    let (_, submission) = log.place(kept, after, file).await.map_err(|it| it.to_string())?;
    Ok(send(log, submission).await)
}

/// The store goes back to how it is now, and loses one more submission. Returns an embedder that knows of that.
async fn lose_another(member: &Member, log: &UpdateLog) -> UpdateLog {
    let backup = member.backup();
    send(log, rows("zoe,9")).await;
    member.restore(&backup);
    let after = member.embedder().await;
    after.show(&cursor(log));
    after.look().await.unwrap();
    after
}

#[tokio::test]
async fn a_repaired_erasure_spares_whoever_returns_before_its_commit_or_in_it() {
    let bank = bank();
    let (_, log) = lose(&bank, vec![rows("zoe,1")]).await;
    let after = log.index().gap().unwrap().last;
    let lost = log.lost_erasure(MEMBER, after, None).unwrap();
    let customers = ["ann", "bob", "cy"].map(key);
    assert!(customers.iter().all(|it| lost.is_due(&log.index(), it) == Ok(true)));

    let ann = send(&log, rows("ann,1")).await;
    let erasure = erasing(Digest::default(), customers.into(), Some(&lost));
    let Appended::At(bob) = log.append(&[rows("bob,1"), erasure]).await.unwrap()[0] else {
        panic!("refused")
    };
    assert_eq!([served(&log, "ann").await, served(&log, "bob").await], [Some(ann), Some(bob)]);
    assert!(customers.iter().all(|it| !log.index().register().life(it).is_empty()));
    // A lost row from beyond the noticed loss is still no return.
    send(&log, rows("cy,1").repaired_at(after + 1, false)).await;
    assert_eq!(served(&log, "cy").await, None);
}

#[tokio::test]
async fn a_returned_customers_row_is_a_repeat_in_any_format() {
    for (file, is_a_repeat) in [
        ("debt,customer_id\n1.25e3,ann\n", true),
        ("{\"customer_id\":\"ann\",\"debt\":1250.0}", true),
        ("customer_id,debt\nann,125\n", false),
    ] {
        let bank = bank();
        let (journal, _) = lose(&bank, vec![erasure("erasure", "ann"), rows("ann,1250")]).await;
        let log = bank.on(&journal).await;
        hand_in(&log, &kept(), file, Some(FirstAt::Newer)).await.unwrap();
        assert_eq!(served(&log, "ann").await.is_some(), is_a_repeat, "{file}");
    }
}

#[tokio::test]
async fn a_row_that_only_a_table_has_replaced_is_recognised_in_a_merged_file_and_after_its_id_has_expired() {
    for has_expired in [false, true] {
        let member = Member::default();
        let log = member.embedder().await;
        let position = send(&log, rows("ann,1 bob,1")).await;
        for _ in 0..if has_expired { 4 } else { 0 } {
            log.tidy(thinning::needs(&log, 1, [member.table(&log, position)])).await.unwrap();
            member.wait(DAY);
        }
        let (log, kept) = (lose_another(&member, &log).await, Kept { tables: [position].into(), ..kept() });
        for first_at in [None, Some(FirstAt::Older)] {
            let refusal =
                hand_in(&log, &kept, "customer_id,debt\nann,1.0\nzoe,9\n", first_at).await.unwrap_err();
            assert!(refusal.contains(&position.to_string()), "{refusal}");
        }
        let first_at = has_expired.then_some(FirstAt::Newer);
        let repaired = hand_in(&log, &kept, "customer_id,debt\nann,2\nzoe,9\n", first_at).await.unwrap();
        assert_eq!(served(&log, "ann").await, Some(repaired));
    }
}

#[tokio::test]
async fn a_position_at_which_the_log_has_another_row_is_refused() {
    let member = Member::default();
    let log = member.embedder().await;
    let first_at = Some(FirstAt::Position(send(&log, rows("ann,1")).await));
    let log = lose_another(&member, &log).await;
    let refusal = hand_in(&log, &kept(), "customer_id,debt\nann,2\n", first_at).await.unwrap_err();
    assert!(refusal.contains("not this file's position"), "{refusal}");
    hand_in(&log, &kept(), "customer_id,debt\nann,1.0\nzoe,9\n", first_at).await.unwrap();
}
