//! Tests of the orders that the pool gives for what the index shows.

use kvfleet_config::HomePlacement;
use kvfleet_model::mix;
use kvfleet_protocol::{Assignment, CacheHints, ExtentEvent, RequestId, Tier, WorkerLoad};
use smallvec::smallvec;

use super::*;
use crate::prices::{BlockPrice, DevicePrices};

mod layouts;
mod lifetimes;

const PREFILL: WorkerIndex = 0;
const DECODE: WorkerIndex = 1;
const STRIPE_BLOCKS: u32 = 10;

fn get_node_id(worker: WorkerIndex) -> NodeId {
    std::net::SocketAddr::from(([127, 0, 0, 1], 1000 + worker as u16)).into()
}

fn extend_chain(prefix: &[BlockKey], seed: u64, block_count: u64) -> Chain {
    let hashes = (prefix.len() as u64..block_count).map(|index| mix(mix(seed) ^ index));
    let keys =
        hashes.map(|hash| BlockKey::from_bits(u128::from(mix(hash)) << 64 | u128::from(hash)));
    prefix.iter().copied().chain(keys).collect()
}

/// An order without its chain.
#[derive(Clone, Debug, PartialEq)]
enum Order {
    Copy(WorkerIndex, FetchStep, Retention),
    Drop(WorkerIndex, BlockRange, bool),
}

/// Returns the prices of a busy fleet whose links have `link_rate` bytes per second at full size.
fn create_prices(link_rate: f64, link_price: f64) -> PriceForecast {
    let create_price = |rate: f64, price: f64| {
        let seconds = 512.0 * 35_840.0 / rate;
        BlockPrice {
            cost: seconds * price,
            seconds: seconds * 1.5,
        }
    };
    let devices = DevicePrices {
        ingress: create_price(link_rate, link_price),
        egress: create_price(link_rate, link_price),
        ssd: create_price(7e9, 1.0),
    };
    PriceForecast {
        block_bytes: 2048.0,
        block_tokens: 512,
        path_to_prefill_cost: 0.0,
        path_to_decode_cost: 0.0,
        prefill: devices,
        decode: devices,
        compute_cost: 5.0 * 512.0 / 160_000.0,
        own_compute_cost: 5.0 * 512.0 / 160_000.0,
        typical_seconds: 0.5,
    }
}

struct Fixture {
    pool: Pool,
    index: BlockIndex,
    workers: WorkerTable,
    profile: WorkerProfile,
    now: Timestamp,
    request_count: u64,
    last_plan: Option<Plan>,
    cache_hints: CacheHints,
    prices: PriceForecast,
}

impl Fixture {
    fn new(worker_count: u32) -> Self {
        Self::with_placement(worker_count, HomePlacement::Striped)
    }

    fn with_placement(worker_count: u32, placement: HomePlacement) -> Self {
        let mut config = Config::default();
        config.pool.placement = placement;
        config.pool.stripe_blocks = Some(STRIPE_BLOCKS);
        Self::with_config(worker_count, config)
    }

    fn with_config(worker_count: u32, config: Config) -> Self {
        let mut fixture = Self {
            pool: Pool::new(&config, 1),
            index: BlockIndex::default(),
            workers: WorkerTable::default(),
            profile: config.hardware.scale_to(&config.model),
            now: Timestamp::ZERO,
            request_count: 0,
            last_plan: None,
            cache_hints: CacheHints::default(),
            prices: create_prices(50e9, 0.5),
        };
        for worker in 0..worker_count {
            fixture.index.add_worker(worker);
            fixture
                .pool
                .add_worker(worker, LocationIndex::UNNAMED, &fixture.profile);
            (fixture.workers).insert(
                get_node_id(worker),
                0,
                kvfleet_protocol::Role::Decode,
                &Default::default(),
            );
            (fixture.workers).update_state(worker, |state| state.suspension = None);
        }
        fixture
    }

    fn suspend_worker(&mut self, worker: WorkerIndex) {
        let cause = crate::workers::Suspension::Silent;
        (self.workers).update_state(worker, |state| state.suspension = Some(cause));
        self.pool.handle_suspension(self.now, worker);
    }

    fn report_load(&mut self, worker: WorkerIndex, load: &WorkerLoad) {
        (self.workers).update_state(worker, |state| state.is_draining = load.is_draining);
        let report = WorkerReport {
            load: load.clone(),
            ..WorkerReport::default()
        };
        self.pool
            .handle_report(self.now, worker, &report, &self.workers[worker]);
    }

    fn report_copy(
        &mut self,
        worker: WorkerIndex,
        chain: &Chain,
        blocks: BlockRange,
        is_home: bool,
    ) {
        self.report_extent(worker, chain, blocks, is_home, false);
    }

    fn report_extent(
        &mut self,
        worker: WorkerIndex,
        chain: &Chain,
        blocks: BlockRange,
        is_home: bool,
        has_lifetime: bool,
    ) {
        let keys = &chain[blocks.start as usize..blocks.end as usize];
        let event = ExtentEvent::Stored {
            tier: Tier::Dram,
            head: keys[0].to_head_fingerprint(),
            root: chain[0].to_fingerprint(),
            first_index: blocks.start,
            offset: 0,
            fingerprints: keys.iter().map(|key| key.to_fingerprint()).collect(),
            is_home,
            has_lifetime,
        };
        self.index.apply_event(worker, event);
    }

    fn create_request(&mut self, chain: &Chain) -> (PlanRequest, ChainLookup) {
        self.request_count += 1;
        let request = PlanRequest {
            attempt: AttemptId {
                request: RequestId(self.request_count),
                number: 0,
            },
            chain: chain.clone(),
            prompt_tokens: chain.len() as u32 * 512,
            deadline_after: Duration::from_secs(100),
            cache_hints: self.cache_hints,
            ..PlanRequest::default()
        };
        let mut lookup = ChainLookup::default();
        self.index
            .find_holdings(chain, self.request_count, &mut lookup);
        (request, lookup)
    }

    /// Prepares a plan on `PREFILL` and `DECODE` that fetches nothing.
    fn prepare_request(&mut self, chain: &Chain) -> AttemptId {
        let (request, lookup) = self.create_request(chain);
        let create_assignment = |worker| Assignment {
            ready_after: Duration::ZERO,
            worker: get_node_id(worker),
            block_count: chain.len() as u32,
            fetches: Vec::new(),
            retention: Retention::Home,
            remote_sources: Vec::new(),
            home_ranges: Vec::new(),
            due_after: Duration::ZERO,
        };
        let mut plan = Plan {
            prefill: vec![create_assignment(PREFILL)],
            decode: create_assignment(DECODE),
            cached_blocks: 0,
            in_flight_blocks: None,
            history: Default::default(),
            lifetime_copies: Vec::new(),
            service_tier: Default::default(),
            is_admission_checked: true,
            preempted_tenant: None,
            predicted_first_token_after: Duration::from_millis(500),
            first_token_limit: Duration::from_secs(2),
        };
        self.pool.prepare_plan(
            self.now,
            &request,
            &lookup,
            &self.prices,
            &self.workers,
            &mut plan,
        );
        self.last_plan = Some(plan);
        request.attempt
    }

    fn admit_request(&mut self, chain: &Chain) -> Vec<Order> {
        let attempt = self.prepare_request(chain);
        self.pool.handle_admitted(self.now, attempt);
        self.take_orders()
    }

    /// Admits a request, and returns the new homes of its orders and of its plan, in block order.
    fn assign_homes(&mut self, chain: &Chain) -> Vec<(BlockRange, WorkerIndex)> {
        let mut homes = Vec::new();
        for order in self.admit_request(chain) {
            if let Order::Copy(worker, step, Retention::Home) = order
                && !step.sources.is_empty()
            {
                homes.push((step.blocks, worker));
            }
        }
        let plan = self.last_plan.as_ref().unwrap();
        for (assignment, worker) in [(&plan.prefill[0], PREFILL), (&plan.decode, DECODE)] {
            homes.extend(
                assignment
                    .home_ranges
                    .iter()
                    .map(|blocks| (blocks.clone(), worker)),
            );
        }
        homes.sort_by_key(|(blocks, _)| blocks.start);
        homes
    }

    fn advance_time(&mut self, milliseconds: u64) -> Vec<Order> {
        let end = self.now + Duration::from_millis(milliseconds);
        while let Some(due_at) = self.pool.poll_timeout().filter(|&due_at| due_at <= end) {
            self.now = self.now.max(due_at);
            self.pool
                .handle_timeout(self.now, &self.index, &self.workers);
        }
        self.now = end;
        self.take_orders()
    }

    fn take_orders(&mut self) -> Vec<Order> {
        let orders = std::iter::from_fn(|| self.pool.poll_order());
        orders
            .flat_map(|(worker, order)| match order {
                PoolOrder::Copy {
                    step,
                    further_steps,
                    retention,
                    ..
                } => ([step].into_iter().chain(further_steps))
                    .map(|step| Order::Copy(worker, step, retention))
                    .collect(),
                PoolOrder::Drop {
                    blocks,
                    includes_home,
                    ..
                } => vec![Order::Drop(worker, blocks, includes_home)],
            })
            .collect()
    }
}

fn list_ranges(homes: &[(BlockRange, WorkerIndex)]) -> Vec<(u32, u32)> {
    homes
        .iter()
        .map(|(blocks, _)| (blocks.start, blocks.end))
        .collect()
}

fn create_promotion(worker: WorkerIndex, blocks: BlockRange) -> Order {
    Order::Copy(
        worker,
        FetchStep {
            blocks,
            sources: smallvec![],
        },
        Retention::Home,
    )
}

#[test]
fn homes_are_spread_in_proportion_to_capacity() {
    let mut fixture = Fixture::new(10);
    let half_load = WorkerLoad {
        ssd_usable_bytes: (fixture.profile.ssd_bytes - fixture.profile.dram_bytes) / 2,
        ..WorkerLoad::default()
    };
    fixture.report_load(7, &half_load);
    fixture.report_load(
        8,
        &WorkerLoad {
            is_draining: true,
            ..half_load
        },
    );
    fixture.suspend_worker(9);
    let mut stripe_counts = [0; 10];
    for seed in 0..5000 {
        let homes = fixture.assign_homes(&extend_chain(&[], seed, 25));
        assert_eq!(list_ranges(&homes), [(0, 10), (10, 20), (20, 25)]);
        homes
            .iter()
            .for_each(|&(_, worker)| stripe_counts[worker as usize] += 1);
    }
    assert!(
        stripe_counts[..7]
            .iter()
            .all(|count| (1850..2150).contains(count)),
        "{stripe_counts:?}"
    );
    assert!((900..1100).contains(&stripe_counts[7]), "{stripe_counts:?}");
    assert_eq!(stripe_counts[8..], [0, 0]);
}

#[test]
fn new_blocks_join_the_last_stripe_until_it_is_full() {
    let mut fixture = Fixture::new(100);
    let chain = extend_chain(&[], 1, 22);
    fixture.report_copy(50, &chain, 0..10, true);
    fixture.report_copy(60, &chain, 10..17, true);
    let homes = fixture.assign_homes(&chain);
    assert_eq!(list_ranges(&homes), [(17, 20), (20, 22)]);
    assert!(homes[0].1 == 60 && homes[1].1 != 60);
}

#[test]
fn branches_of_one_prefix_get_different_homes() {
    let mut fixture = Fixture::new(100);
    let prefix = extend_chain(&[], 0, 5);
    fixture.report_copy(50, &prefix, 0..5, true);
    let homes = (1..=100).flat_map(|seed| fixture.assign_homes(&extend_chain(&prefix, seed, 6)));
    assert!(homes.filter(|&(_, worker)| worker == 50).count() < 6);
}

#[test]
fn delayed_and_partial_reports_cause_no_second_home() {
    let mut fixture = Fixture::new(100);
    let document = extend_chain(&[], 0, 25);
    let homes = fixture.assign_homes(&extend_chain(&document, 1, 26));
    fixture.advance_time(300);
    assert_eq!(
        list_ranges(&fixture.assign_homes(&extend_chain(&document, 2, 26))),
        [(25, 26)]
    );
    fixture.report_copy(homes[0].1, &document, 0..4, true);
    assert_eq!(
        list_ranges(&fixture.assign_homes(&extend_chain(&document, 3, 26))),
        [(25, 26)]
    );

    // Orders that no report confirms are repeated, to the same workers.
    fixture.advance_time(5000);
    let repeated = fixture.assign_homes(&document);
    assert_eq!(list_ranges(&repeated), [(4, 10), (10, 20), (20, 25)]);
    assert!(repeated.iter().zip(&homes).all(|(new, old)| new.1 == old.1));
}

#[test]
fn cancelled_plan_orders_nothing() {
    let mut fixture = Fixture::new(100);
    let attempt = fixture.prepare_request(&extend_chain(&[], 1, 25));
    fixture.pool.handle_cancelled(attempt);
    fixture.pool.handle_admitted(fixture.now, attempt);
    assert_eq!(fixture.take_orders(), []);
}

#[test]
fn home_that_the_plan_does_not_read_is_refreshed() {
    let mut fixture = Fixture::new(100);
    let chain = extend_chain(&[], 1, 10);
    fixture.report_copy(50, &chain, 0..10, true);
    assert_eq!(fixture.admit_request(&chain), [create_promotion(50, 0..10)]);
    assert_eq!(fixture.admit_request(&chain), []);
}

#[test]
fn home_on_the_decode_worker_gets_a_copy_elsewhere() {
    let mut fixture = Fixture::new(100);
    let chain = extend_chain(&[], 1, 10);
    fixture.report_copy(DECODE, &chain, 0..10, true);
    let [Order::Copy(worker, step, Retention::Surplus { .. })] = &fixture.admit_request(&chain)[..]
    else {
        panic!("expected one surplus copy");
    };
    assert!(
        *worker != DECODE && step.blocks == (0..10) && step.sources[..] == [get_node_id(DECODE)]
    );
}

#[test]
fn surplus_copy_is_promoted_once_when_its_home_disappears() {
    let mut fixture = Fixture::new(100);
    let chain = extend_chain(&[], 1, 20);
    fixture.report_copy(50, &chain, 0..10, true);
    fixture.report_copy(60, &chain, 10..20, true);
    fixture.report_copy(70, &chain, 0..20, false);
    fixture.admit_request(&chain);
    fixture.admit_request(&chain);
    fixture.index.remove_worker(60);
    fixture.suspend_worker(60);
    assert_eq!(fixture.advance_time(100), [create_promotion(70, 10..20)]);
    assert_eq!(fixture.pool.poll_timeout(), None);
}

#[test]
fn replicas_of_a_hot_prefix_double_each_round() {
    let mut fixture = Fixture::new(1000);
    let prefix = extend_chain(&[], 0, 156);
    fixture.report_copy(50, &prefix, 0..156, true);
    let mut holders = vec![get_node_id(50)];
    let mut round_sizes = Vec::new();
    for _ in 0..400 {
        fixture.admit_request(&prefix);
        let (orders, holder_count) = (fixture.advance_time(1), holders.len());
        round_sizes.extend((!orders.is_empty()).then_some(orders.len()));
        for order in orders {
            let Order::Copy(worker, step, Retention::Surplus { .. }) = order else {
                panic!("expected a surplus copy, got {order:?}");
            };
            assert!(step.blocks == (0..156) && holders[..holder_count].contains(&step.sources[0]));
            assert!(!holders.contains(&get_node_id(worker)));
            holders.push(get_node_id(worker));
        }
    }
    assert_eq!(round_sizes, [1, 1, 2, 4, 8, 16, 32]);
    let is_hot = |&index: &usize| {
        let target = fixture
            .pool
            .get_target_copy_count(fixture.now, prefix[index]);
        target.is_some()
    };
    assert_eq!(Vec::from_iter((0..prefix.len()).filter(is_hot)), [155]);
}

#[test]
fn standby_orders_no_replica_but_drops_cold_copies() {
    let mut fixture = Fixture::new(100);
    let prefix = extend_chain(&[], 0, 156);
    fixture.report_copy(50, &prefix, 0..156, true);
    fixture.report_copy(60, &prefix, 100..156, true);
    (70..90).for_each(|worker| fixture.report_copy(worker, &prefix, 0..156, false));
    for _ in 0..500 {
        let (request, lookup) = fixture.create_request(&prefix);
        fixture
            .pool
            .handle_shared(fixture.now, &request, &lookup, 2048.0);
        assert_eq!(fixture.advance_time(1), []);
    }
    assert_eq!(fixture.advance_time(9000), []);
    let surplus_drops = (70..90).map(|worker| Order::Drop(worker, 0..156, false));
    let expected: Vec<_> = surplus_drops
        .chain([Order::Drop(60, 100..156, true)])
        .collect();
    assert_eq!(fixture.advance_time(2000), expected);

    for worker in 60..90 {
        fixture.index.add_worker(worker);
    }
    assert_eq!(fixture.advance_time(10_000), []);
    assert_eq!(fixture.pool.poll_timeout(), None);
}

#[test]
fn another_surplus_copy_is_promoted_when_a_promoted_home_disappears() {
    let mut fixture = Fixture::new(100);
    let chain = extend_chain(&[], 1, 10);
    fixture.report_copy(50, &chain, 0..10, true);
    fixture.report_copy(60, &chain, 0..10, false);
    fixture.report_copy(70, &chain, 0..8, false);
    fixture.admit_request(&chain);
    for (lost, promotion) in [
        (50, create_promotion(60, 0..10)),
        (60, create_promotion(70, 0..8)),
    ] {
        fixture.index.remove_worker(lost);
        fixture.suspend_worker(lost);
        assert_eq!(fixture.advance_time(100), [promotion]);
    }
}

#[test]
fn of_two_homes_the_draining_one_is_dropped() {
    let mut fixture = Fixture::new(100);
    let prefix = extend_chain(&[], 0, 156);
    fixture.report_copy(50, &prefix, 0..156, true);
    fixture.report_copy(60, &prefix, 0..156, true);
    for _ in 0..500 {
        let (request, lookup) = fixture.create_request(&prefix);
        fixture
            .pool
            .handle_shared(fixture.now, &request, &lookup, 2048.0);
    }
    let load = WorkerLoad {
        is_draining: true,
        ..WorkerLoad::default()
    };
    fixture.report_load(50, &load);
    assert_eq!(
        fixture.advance_time(11_000),
        [Order::Drop(50, 0..156, true)]
    );
}

#[test]
fn puts_are_spread_in_proportion_to_capacity_and_find_the_last_worker() {
    let mut fixture = Fixture::new(300);
    let keys = extend_chain(&[], 1, 3000);
    (1..300).for_each(|worker| fixture.suspend_worker(worker));
    assert!(
        keys.iter()
            .all(|&key| fixture.pool.select_home(key, &[]) == Some(0))
    );

    let mut fixture = Fixture::new(2);
    let half_load = WorkerLoad {
        ssd_usable_bytes: (fixture.profile.ssd_bytes - fixture.profile.dram_bytes) / 2,
        ..WorkerLoad::default()
    };
    fixture.report_load(0, &half_load);
    let homes = keys.iter().map(|&key| fixture.pool.select_home(key, &[]));
    let count = homes.filter(|&home| home == Some(0)).count();
    assert!((900..1100).contains(&count), "{count}");
}

#[test]
fn a_worker_gets_one_order_for_all_of_its_stripes_of_a_chain() {
    let mut fixture = Fixture::new(4);
    let attempt = fixture.prepare_request(&extend_chain(&[], 1, 6000));
    fixture.pool.handle_admitted(fixture.now, attempt);
    // Two workers are not participants and get homes. One gets the decode worker's backups.
    assert_eq!(std::iter::from_fn(|| fixture.pool.poll_order()).count(), 3);
}

#[test]
fn a_plan_has_the_earlier_turns_of_its_session() {
    let mut fixture = Fixture::with_placement(8, HomePlacement::Whole);
    fixture.pool.has_learned_order = true;
    for turn in 0..3 {
        fixture.admit_request(&extend_chain(&[], 1, 40 + u64::from(turn)));
        assert_eq!(fixture.last_plan.as_ref().unwrap().history.use_count, turn);
    }
}
