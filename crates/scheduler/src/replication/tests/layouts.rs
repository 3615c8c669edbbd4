//! Tests of the layouts that prices select for new blocks.

use kvfleet_protocol::WorkerCounters;

use super::*;

const DOCUMENT_BLOCKS: usize = 240;

fn create_fixture(placement: HomePlacement) -> Fixture {
    let mut fixture = Fixture::with_placement(1000, placement);
    fixture.prices = create_prices(6.25e9, 4.0);
    fixture
}

/// Admits a new document. Returns its homes' blocks on the prefill worker, on the decode worker and
/// elsewhere.
fn place_document(fixture: &mut Fixture) -> [usize; 3] {
    let chain = extend_chain(&[], fixture.request_count, DOCUMENT_BLOCKS as u64);
    let homes = fixture.assign_homes(&chain);
    for block in 0..DOCUMENT_BLOCKS as u32 {
        assert!(
            homes.iter().any(|home| home.0.contains(&block)),
            "{homes:?}"
        );
    }
    let mut block_counts = [0; 3];
    for (blocks, worker) in homes {
        block_counts[worker.min(2) as usize] += blocks.len();
    }
    block_counts
}

fn report_counters(fixture: &mut Fixture, worker: WorkerIndex, counters: WorkerCounters) {
    for counters in [WorkerCounters::default(), counters] {
        let mut report = WorkerReport {
            counters,
            ..WorkerReport::default()
        };
        report.load.ssd_usable_bytes = fixture.profile.ssd_bytes;
        (fixture.pool).handle_report(fixture.now, worker, &report, &fixture.workers[worker]);
    }
}

#[test]
fn cheap_links_select_stripes_and_scarce_links_select_two_local_copies() {
    let mut fixture = create_fixture(HomePlacement::Priced);
    assert_eq!(
        place_document(&mut fixture),
        [DOCUMENT_BLOCKS, DOCUMENT_BLOCKS, 0]
    );
    fixture.prices = create_prices(200e9, 0.2);
    assert!(place_document(&mut fixture)[2] >= DOCUMENT_BLOCKS * 3 / 4);
}

#[test]
fn fixed_placements_keep_one_copy_whatever_the_prices() {
    let count_blocks = |placement| place_document(&mut create_fixture(placement));
    assert_eq!(
        count_blocks(HomePlacement::Striped),
        [0, 0, DOCUMENT_BLOCKS]
    );
    assert_eq!(
        count_blocks(HomePlacement::Divided),
        [DOCUMENT_BLOCKS / 2, DOCUMENT_BLOCKS / 2, 0]
    );
    let whole = count_blocks(HomePlacement::Whole);
    assert!(
        [[DOCUMENT_BLOCKS, 0, 0], [0, DOCUMENT_BLOCKS, 0]].contains(&whole),
        "{whole:?}"
    );
}

#[test]
fn second_copies_stop_short_of_the_ssd_write_rate() {
    let mut fixture = create_fixture(HomePlacement::Priced);
    fixture.prices = create_prices(12.5e9, 2.0);
    // An SSD writes 163 blocks in a second, so each can keep 68% of these documents.
    let mut kept_blocks = [0; 3];
    for second in 0..200 {
        fixture.advance_time(1000);
        for (sum, block_count) in kept_blocks.iter_mut().zip(place_document(&mut fixture)) {
            *sum += usize::from(second >= 100) * block_count;
        }
    }
    assert!(
        kept_blocks[..2]
            .iter()
            .all(|sum| (12_100..16_300).contains(sum)),
        "{kept_blocks:?}"
    );
}

#[test]
fn second_copies_stop_when_they_would_displace_hits() {
    let mut fixture = create_fixture(HomePlacement::Priced);
    fixture.prices = create_prices(12.5e9, 3.0);
    assert!(place_document(&mut fixture).iter().sum::<usize>() > DOCUMENT_BLOCKS);
    let counters = WorkerCounters {
        marginal_hit_bytes: 100 * Config::default().model.get_block_bytes(),
        ..WorkerCounters::default()
    };
    report_counters(&mut fixture, 50, counters);
    assert_eq!(
        place_document(&mut fixture).iter().sum::<usize>(),
        DOCUMENT_BLOCKS
    );
}

#[test]
fn participant_that_drains_or_loses_unwritten_blocks_keeps_nothing() {
    let mut fixture = create_fixture(HomePlacement::Priced);
    fixture.prices = create_prices(12.5e9, 2.0);
    let counters = WorkerCounters {
        unwritten_evicted_bytes: fixture.profile.dram_bytes,
        ..WorkerCounters::default()
    };
    report_counters(&mut fixture, PREFILL, counters);
    assert_eq!(place_document(&mut fixture)[0], 0);
    let load = WorkerLoad {
        is_draining: true,
        ..WorkerLoad::default()
    };
    fixture.report_load(DECODE, &load);
    assert_eq!(place_document(&mut fixture)[1], 0);
}

#[test]
fn the_default_stripe_has_as_many_tokens_in_a_deployment_with_small_blocks() {
    let mut config = Config::default();
    config.pool.placement = HomePlacement::Striped;
    let mut fixture = Fixture::with_config(1000, config);
    for block_tokens in [512, 16] {
        fixture.prices.block_tokens = block_tokens;
        let chain = extend_chain(&[], block_tokens.into(), 122_880 / u64::from(block_tokens));
        assert_eq!(fixture.assign_homes(&chain).len(), 10);
    }
}
