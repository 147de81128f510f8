//! A look-up reads only the files that an index cannot rule out, and no harm to the index hides a decision.

use super::*;

/// A closed stream of 40 files, with 30 decisions each. Customer 1 is in the first file and the last but six.
async fn indexed() -> Site {
    let site = Site::new();
    let log = site.start(&[]).await;
    let ids = Vec::from_iter((0..1200).map(|nth| ((nth % 1000).to_string(), format!("A-{nth}"))));
    for file in ids.chunks(30) {
        let decisions =
            file.iter().map(|(customer, id)| Decision { application_id: Some(id), ..decision(customer) });
        log.record(decisions).await.unwrap();
    }
    stop(log).await;
    site
}

/// The sequence numbers that were found, how many decisions were read for that, and the gaps.
async fn look_up(site: &Site, search: Search) -> (Vec<u64>, u64, Gaps) {
    let read = search.check(&site.store).await.unwrap().decisions;
    let (rows, gaps) = site.search(search).await;
    (rows.iter().map(|row| row["sequence"].as_u64().unwrap()).collect(), read, gaps)
}

fn customer(id: u64) -> Search {
    Search { customer: Some(id.into()), ..Search::default() }
}

#[tokio::test]
async fn ids_are_found_in_a_few_files_whether_or_not_those_are_joined() {
    let site = indexed().await;
    for _ in ["loose", "joined"] {
        for nth in (0..1200).step_by(59).chain([29, 30, 1199]) {
            let search = Search { application_id: Some(format!("A-{nth}")), ..Search::default() };
            let decision =
                site.search(search.clone()).await.0[0]["decision_id"].as_str().unwrap().parse().ok();
            assert_eq!(
                look_up(&site, Search { decision, ..Search::default() }).await,
                (vec![nth], 30, vec![])
            );
            let theirs = Vec::from_iter((nth % 1000..1200).step_by(1000));
            for (search, expected) in [(search, vec![nth]), (customer(nth % 1000), theirs)] {
                let (found, read, gaps) = look_up(&site, search).await;
                assert_eq!((found, gaps), (expected, vec![]));
                assert!(read <= 300, "{read} decisions were read");
            }
        }
        site.join_all().await;
    }
}

#[tokio::test]
async fn a_look_up_that_passes_over_pages_gives_the_rows_that_a_scan_does() {
    let site = Site::new();
    let log = site.start(&[]).await;
    let ids = Vec::from_iter((0..20_000).map(|nth| (nth % 8191).to_string()));
    let decisions = (0..).zip(&ids).map(|(nth, customer)| Decision {
        positions: (0..nth % 4).map(|at| (at != 1).then_some(nth)).collect(),
        ..decision(customer)
    });
    log.record(decisions).await.unwrap();
    stop(log).await;
    assert_eq!(site.files("store", "_index-").len(), 1);
    let (all, _) = site.search(Search::default()).await;
    for id in [0, 1, 2, 3617, 4095, 4096, 8190] {
        let theirs = Vec::from_iter(all[id..].iter().step_by(8191).cloned());
        assert_eq!(site.search(customer(id as u64)).await, (theirs, vec![]));
    }
}

#[tokio::test]
async fn an_index_that_is_changed_cut_short_or_another_streams_hides_nothing() {
    let (site, other) = (indexed().await, indexed().await);
    let index = site.files("store", "_index-").remove(0);
    let bytes = fs::read(&index).unwrap();
    let zeroed = |from: usize| [&bytes[..from], &vec![0; bytes.len() - from]].concat();
    // The head ends after a proof and two pages' listings.
    let harmed = [0, 96, 96 + 2 * 36].into_iter().flat_map(|at| [zeroed(at), bytes[..at].to_vec()]);
    for harmed in harmed.chain([fs::read(&other.files("store", "_index-")[0]).unwrap()]) {
        fs::write(&index, harmed).unwrap();
        assert_eq!(look_up(&site, customer(1)).await, (vec![1, 1001], 1200, vec![]));
    }
}

#[tokio::test]
async fn a_look_up_states_every_missing_file_and_damage_to_any_that_may_have_the_id() {
    let site = indexed().await;
    let files = site.files("store", ".parquet");
    fs::write(&files[0], "damaged").unwrap();
    [10, 39].into_iter().for_each(|at| fs::remove_file(&files[at]).unwrap());
    let (found, _, gaps) = look_up(&site, customer(1)).await;
    assert_eq!(found, [1001]);
    assert_eq!(
        gaps,
        [(0, Some(30), Loss::Damaged), (300, Some(330), Loss::Missing), (1170, Some(1200), Loss::Missing)]
    );
}
