use super::*;
use crate::listing_window::SetBudget;
use crate::set_sizes::SetSizes;
use crate::test_support::{create_input, create_report, create_set, get_replica};
use crate::timing::SHED_DURATION;
use vumara_protocol::{Input, REPORT_CHANGED_FLAG, ReplicaMask};

const ROSTER: DeviceRoster = DeviceRoster {
    sensor_count: 4_000,
    train_count: 90,
    dispatcher_count: 2,
    ..DeviceRoster::EMPTY
};

fn create_pool(inputs: &[Input]) -> Pool {
    let mut pool = Pool::new(ROSTER, Limits::new(&ROSTER), None);
    pool.add_inputs(&inputs.to_vec().into(), 0);
    pool
}

const BUDGET: SetBudget = SetBudget {
    input_count: 1_024,
    byte_count: usize::MAX,
    admission_count: usize::MAX,
    admission_end: Micros::MAX,
    shedding_end: 0,
    is_overloaded: false,
};

fn take_inputs_within(pool: &mut Pool, tick: u64, budget: SetBudget) -> Vec<Input> {
    pool.record_arrival_time(0);
    let (inputs, _) = pool.take_inputs(tick, budget);
    inputs.unpack(budget.input_count).unwrap().to_vec()
}

fn take_inputs_before(pool: &mut Pool, tick: u64, admission_end: Micros) -> Vec<Input> {
    take_inputs_within(
        pool,
        tick,
        SetBudget {
            admission_end,
            ..BUDGET
        },
    )
}

fn take_inputs(pool: &mut Pool, tick: u64) -> Vec<Input> {
    take_inputs_before(pool, tick, Micros::MAX)
}

fn create_sharing_pool(index: usize, active: ReplicaMask) -> Pool {
    let mut share = Share::new(get_replica(index));
    (0..16).for_each(|_| share.record_tick(active));
    Pool::new(ROSTER, Limits::new(&ROSTER), Some(share))
}

fn mark_final(pool: &mut Pool, inputs: &[Input]) {
    pool.mark_final(&Vec::from_iter(inputs.iter().map(|input| input.header)));
}

#[test]
fn keeps_the_newest_input_per_slot() {
    let open = create_input(5, InputKind::Open, 1, 0);
    let mut pool = create_pool(&[
        create_report(5, 2),
        create_report(5, 1),
        open.clone(),
        create_report(1, 1),
    ]);
    assert_eq!(
        take_inputs(&mut pool, 1),
        [create_report(1, 1), open, create_report(5, 2)]
    );
}

#[test]
fn wrong_session_does_not_lock_a_device_out() {
    let mut pool = create_pool(&[]);
    mark_final(&mut pool, &[create_input(1, InputKind::Report, 99, 1_000)]);
    pool.add_inputs(&vec![create_report(1, 1)].into(), 0);
    assert_eq!(take_inputs(&mut pool, 1), [create_report(1, 1)]);
}

#[test]
fn final_input_of_any_other_key_generation_suppresses_nothing() {
    let mut pool = create_pool(&[]);
    for generation in 1..=64 {
        let mut current = create_report(1, 5);
        current.header.generation = generation;
        mark_final(&mut pool, &[create_report(1, 5)]);
        pool.add_inputs(&vec![current.clone()].into(), 0);
        mark_final(&mut pool, &[create_report(1, 5)]);
        let expected = [current];
        assert_eq!(take_inputs(&mut pool, 1), expected);
        mark_final(&mut pool, &expected);
    }
    assert_eq!(pool.count_waiting(), 0);
}

#[test]
fn final_input_settles_the_earlier_ones_of_its_session_only() {
    let mut pool = create_pool(&[create_report(1, 1), create_report(2, 3)]);
    mark_final(
        &mut pool,
        &[
            create_report(1, 2),
            create_report(2, 2),
            create_report(3, 2),
        ],
    );
    pool.add_inputs(&vec![create_report(3, 1)].into(), 0);
    assert_eq!(take_inputs(&mut pool, 1), [create_report(2, 3)]);
}

#[test]
fn input_that_was_final_before_its_session_opened_is_ordered_again() {
    let mut pool = create_pool(&[]);
    mark_final(&mut pool, &[create_report(1, 9)]);
    mark_final(&mut pool, &[create_input(1, InputKind::Open, 0, 0)]);
    pool.add_inputs(&vec![create_report(1, 1)].into(), 0);
    assert_eq!(take_inputs(&mut pool, 1), [create_report(1, 1)]);
}

#[test]
fn payloads_are_listed_whole_and_within_the_limit_of_a_set() {
    let create_request = |device, length| {
        let header = create_input(device, InputKind::Request, 1, 1).header;
        Input::new(header, &vec![device as u8; length])
    };
    let command = Input::new(
        create_input(4_091, InputKind::Command, 1, 1).header,
        &[7; 20_000],
    );
    let mut inputs: Vec<_> = (4_000..4_090)
        .map(|device| create_request(device, 512))
        .collect();
    inputs.push(command);
    let mut pool = create_pool(&inputs);
    let selected = take_inputs(&mut pool, 1);
    let payload_bytes: usize = selected.iter().map(|input| input.payload().len()).sum();
    assert!(((64 << 10) - 20_000..=64 << 10).contains(&payload_bytes));
    let mut selected = [selected, take_inputs(&mut pool, 2)].concat();
    selected.sort_by_key(|input| input.header.slot());
    assert_eq!(selected, inputs);
}

#[test]
fn no_input_under_revoked_keys_suppresses_a_current_one() {
    let mut current = create_report(1, 5);
    current.header.generation = 1;
    let mut pool = create_pool(&[current.clone()]);
    (1..=1 << 16).for_each(|sequence| mark_final(&mut pool, &[create_report(1, sequence)]));
    assert_eq!(take_inputs(&mut pool, 1), [current]);
}

#[test]
fn resent_input_is_listed_again_only_after_its_period_and_unless_it_is_final() {
    let inputs = [create_report(1, 1)];
    let mut pool = create_pool(&inputs);
    assert_eq!(take_inputs(&mut pool, 10), inputs);
    pool.add_inputs(&inputs.to_vec().into(), 63);
    assert_eq!(take_inputs(&mut pool, 70), []);
    pool.add_inputs(&inputs.to_vec().into(), 64);
    assert_eq!(take_inputs(&mut pool, 71), inputs);
    mark_final(&mut pool, &inputs);
    pool.add_inputs(&inputs.to_vec().into(), 128);
    pool.requeue_inputs([inputs[0].header].into_iter(), false);
    assert_eq!(take_inputs(&mut pool, 129), []);
}

#[test]
fn input_expires_when_it_stays_unmatched_but_not_when_its_sets_are_excluded() {
    let input = create_report(1, 1);
    for (is_unmatched, expected) in [(true, usize::from(MIN_LISTING_COUNT)), (false, 1_000)] {
        let mut pool = create_pool(std::slice::from_ref(&input));
        let listings = (0..1_000).take_while(|tick| {
            let is_listed = !take_inputs(&mut pool, *tick).is_empty();
            pool.requeue_inputs([input.header].into_iter(), is_unmatched);
            is_listed
        });
        assert_eq!(listings.count(), expected);
    }
}

/// The resend arrives before the period of the last listing has ended.
#[test]
fn resend_of_a_listed_input_gives_it_one_more_period() {
    let input = create_report(1, 1);
    let mut pool = create_pool(std::slice::from_ref(&input));
    let listings = (0..1_000).take_while(|period| {
        let is_listed = !take_inputs(&mut pool, period * PERIOD_TICKS + 1).is_empty();
        if period + 1 == u64::from(MIN_LISTING_COUNT) {
            pool.add_inputs(&vec![input.clone()].into(), period * PERIOD_TICKS);
        }
        pool.requeue_inputs([input.header].into_iter(), true);
        is_listed
    });
    assert_eq!(listings.count(), usize::from(MIN_LISTING_COUNT) + 1);
}

#[test]
fn backlog_drains_requests_first_and_in_the_same_order_on_every_replica() {
    let reports = (0..4_000).map(|device| create_report(device, 1));
    let requests = (4_000..4_090).map(|device| create_input(device, InputKind::Request, 1, 1));
    let mut inputs: Vec<_> = reports.chain(requests).collect();
    let mut first = create_pool(&inputs);
    inputs.rotate_left(4_000);
    let mut second = create_pool(&inputs);
    let sizes = [0, 1, 2, 3, 4].map(|tick| {
        let selected = take_inputs(&mut first, tick);
        assert_eq!(selected, take_inputs(&mut second, tick));
        assert!(selected.is_sorted_by_key(|input| input.header.slot()));
        let is_request = |input: &&Input| input.header.kind == InputKind::Request;
        (selected.len(), selected.iter().filter(is_request).count())
    });
    assert_eq!(
        sizes,
        [(1_024, 90), (1_024, 0), (1_024, 0), (1_018, 0), (0, 0)]
    );
}

/// Reports wait in order of arrival, and their listings count for a whole period.
#[test]
fn backlog_in_reverse_order_gives_the_same_requests_at_once_and_the_same_reports_in_all() {
    let reports = (0..4_000).map(|device| create_report(device, 1));
    let requests = (4_000..4_090).map(|device| create_input(device, InputKind::Request, 1, 1));
    let inputs: Vec<_> = reports.chain(requests).collect();
    let mut pool = create_pool(&Vec::from_iter(inputs.iter().rev().cloned()));
    let mut listed = take_inputs(&mut pool, 0);
    assert!(listed.ends_with(&inputs[4_000..]));
    listed.extend((1..4).flat_map(|tick| take_inputs(&mut pool, tick)));
    listed.sort_by_key(|input| input.header.slot());
    assert_eq!(listed, inputs);
}

#[test]
fn full_window_holds_back_reports_but_not_requests() {
    let request = create_input(4_000, InputKind::Request, 1, 1);
    let mut pool = create_pool(&[create_report(1, 1), request.clone()]);
    assert_eq!(take_inputs_before(&mut pool, 1, 0), [request]);
    pool.add_inputs(&vec![create_report(1, 2)].into(), 0);
    assert_eq!((pool.count_waiting(), pool.shed_count), (1, 1));
}

#[test]
fn device_that_was_added_to_the_roster_gets_a_slot() {
    let inputs = [create_report(9_999, 1)];
    let mut pool = create_pool(&[]);
    mark_final(&mut pool, &[create_report(20_000, 1)]);
    pool.add_inputs(&inputs.to_vec().into(), 0);
    assert_eq!(take_inputs(&mut pool, 1), inputs);
}

#[test]
fn shared_reports_are_listed_by_3_active_owners_then_by_2_more_then_by_all() {
    let mut inputs = Vec::from_iter((0..420).map(|device| create_report(device, 1)));
    inputs.push(create_input(4_000, InputKind::Request, 1, 1));
    for active in [ReplicaMask::ALL, ReplicaMask(0b111_1100)] {
        let mut pools = Vec::from_iter((0..7).map(|index| create_sharing_pool(index, active)));
        (pools.iter_mut()).for_each(|pool| pool.add_inputs(&inputs.clone().into(), 0));
        let mut count_listings = |applied_tick, tick| {
            let mut listing_counts = vec![0; 421];
            for pool in &mut pools {
                pool.end_turns(applied_tick, tick);
                let listed = take_inputs(pool, tick);
                let devices = listed.iter().map(|input| input.header.device.0.min(420));
                devices.for_each(|device| listing_counts[device as usize] += 1);
                mark_final(pool, &inputs[7..]);
            }
            listing_counts
        };
        assert_eq!(count_listings(0, 10), [&[3; 420][..], &[5]].concat());
        let open_counts = [&[2; 7][..], &[0; 414]].concat();
        assert_eq!(count_listings(9, 19), [0; 421]);
        assert_eq!(count_listings(10, 20), open_counts);
        assert_eq!(count_listings(19, 29), [0; 421]);
        assert_eq!(count_listings(20, 30), open_counts);
        assert!(pools.iter().all(|pool| pool.count_waiting() == 0));
    }
}

#[test]
fn twofold_overload_serves_every_second_report_of_every_sensor() {
    let mut pool = create_pool(&[]);
    let mut served_sequences = [0; 2_048];
    for sequence in 1..=50 {
        let reports = Vec::from_iter((0..2_048).map(|device| create_report(device, sequence)));
        pool.add_inputs(&reports.into(), 0);
        let listed = take_inputs(&mut pool, 0);
        (listed.iter())
            .for_each(|input| served_sequences[input.header.device.0 as usize] = sequence);
        mark_final(&mut pool, &listed);
        assert!(
            served_sequences.iter().all(|served| sequence - served < 2),
            "sequence={sequence}"
        );
        assert_eq!(pool.count_waiting(), 1_024);
    }
}

#[test]
fn owners_with_uneven_budgets_list_the_same_shared_reports_in_a_period() {
    let reports = Vec::from_iter((0..4_000).map(|device| create_report(device, 1)));
    let listed_devices = [[100, 100, 100], [0, 250, 50]].map(|input_counts| {
        let share = Share::new(get_replica(0));
        let mut pool = Pool::new(ROSTER, Limits::new(&ROSTER), Some(share));
        pool.add_inputs(&reports.clone().into(), 0);
        let mut devices = std::collections::BTreeSet::new();
        for (tick, input_count) in [65, 100, 128].into_iter().zip(input_counts) {
            let budget = SetBudget {
                input_count,
                ..BUDGET
            };
            let listed = take_inputs_within(&mut pool, tick, budget);
            devices.extend(listed.iter().map(|input| input.header.device));
        }
        devices
    });
    assert_eq!(listed_devices[0].len(), 300);
    assert_eq!(listed_devices[0], listed_devices[1]);
}

#[test]
fn common_admission_end_gives_each_report_3_listings_or_none() {
    let mut listing_counts = vec![0; 4_000];
    for index in 0..7 {
        let mut pool = create_sharing_pool(index, ReplicaMask::ALL);
        for time in 0..40 {
            // Each replica reads its connections in another order.
            let devices = (0..100).map(|offset| time * 100 + (offset + index as u32 * 13) % 100);
            pool.add_inputs(
                &Vec::from_iter(devices.map(|id| create_report(id, 1))).into(),
                0,
            );
            pool.record_arrival_time(time.into());
        }
        assert_eq!(pool.find_admission_end(1_550), Some(15));
        assert_eq!(pool.find_admission_end(4_000), None);
        for input in take_inputs_before(&mut pool, 1 + index as u64, 15) {
            listing_counts[input.header.device.0 as usize] += 1;
        }
    }
    assert_eq!(listing_counts, [vec![3; 1_500], vec![0; 2_500]].concat());
}

#[test]
fn dropped_input_is_taken_again_when_it_is_resent() {
    let inputs = [
        create_report(1, 1),
        create_input(4_000, InputKind::Request, 1, 1),
    ];
    let mut pool = create_pool(&inputs);
    pool.drop_waiting();
    assert_eq!(take_inputs(&mut pool, 1), []);
    pool.add_inputs(&inputs.to_vec().into(), 0);
    assert_eq!(take_inputs(&mut pool, 2), inputs);
}

#[test]
fn newer_report_takes_over_the_turn_of_one_that_did_not_become_final() {
    for (is_served, expected_count) in [(false, 5), (true, 0)] {
        let is_listed_again = |index: &usize| {
            let mut pool = create_sharing_pool(*index, ReplicaMask::ALL);
            pool.add_inputs(&vec![create_report(1, 1)].into(), 0);
            take_inputs(&mut pool, 10);
            pool.add_inputs(&vec![create_report(1, 2)].into(), 0);
            if is_served {
                mark_final(&mut pool, &[create_report(1, 1)]);
            }
            pool.end_turns(10, 20);
            take_inputs_before(&mut pool, 20, 0) == [create_report(1, 2)]
        };
        assert_eq!((0..7).filter(is_listed_again).count(), expected_count);
    }
}

#[test]
fn report_whose_turn_was_cancelled_is_listed_only_if_it_is_resent() {
    let inputs = [create_report(0, 1)];
    let mut pool = create_sharing_pool(4, ReplicaMask::ALL);
    pool.add_inputs(&inputs.to_vec().into(), 0);
    assert_eq!(take_inputs(&mut pool, 10), []);
    pool.cancel_turns(10);
    pool.end_turns(10, 20);
    assert_eq!(take_inputs(&mut pool, 20), []);
    pool.add_inputs(&inputs.to_vec().into(), 10);
    assert_eq!(take_inputs(&mut pool, 21), []);
    pool.end_turns(21, 30);
    assert_eq!(take_inputs(&mut pool, 30), inputs);
}

#[test]
fn stale_backlog_is_dropped_unless_the_sensor_lost_its_previous_report() {
    let mut pool = create_pool(&[
        create_report(1, 1),
        create_report(2, 1),
        create_report(2, 2),
    ]);
    let take_inputs = |pool: &mut Pool| {
        take_inputs_within(
            pool,
            1,
            SetBudget {
                shedding_end: 1,
                ..BUDGET
            },
        )
    };
    assert_eq!(take_inputs(&mut pool), [create_report(2, 2)]);
    pool.add_inputs(&vec![create_report(1, 1)].into(), PERIOD_TICKS);
    assert_eq!(pool.count_waiting(), 0);
    mark_final(&mut pool, &[create_report(2, 2)]);
    pool.add_inputs(&vec![create_report(1, 2), create_report(2, 3)].into(), 0);
    assert_eq!(take_inputs(&mut pool), [create_report(1, 2)]);
    assert_eq!(pool.shed_count, 3);
}

#[test]
fn overload_lists_a_request_5_times_at_once_except_around_the_end_of_a_period() {
    let inputs = [create_input(4_000, InputKind::Request, 1, 1)];
    let budget = SetBudget {
        is_overloaded: true,
        ..BUDGET
    };
    for (first_tick, expected) in [
        (10, [5, 2]),
        (PERIOD_TICKS, [7, 0]),
        (PERIOD_TICKS + 1, [7, 0]),
    ] {
        let mut listing_counts = [0; 2];
        for index in 0..7 {
            let mut pool = create_sharing_pool(index, ReplicaMask::ALL);
            pool.add_inputs(&inputs.to_vec().into(), 0);
            listing_counts[0] += take_inputs_within(&mut pool, first_tick, budget).len();
            pool.end_urgent_turns(first_tick);
            listing_counts[1] += take_inputs_within(&mut pool, first_tick + 10, budget).len();
        }
        assert_eq!(listing_counts, expected);
    }
}

#[test]
fn shed_report_is_listed_later_unless_a_newer_one_supersedes_it() {
    let mut pool = create_pool(&[create_report(1, 1), create_report(2, 1)]);
    let budget = SetBudget {
        shedding_end: 1,
        ..BUDGET
    };
    assert_eq!(take_inputs_within(&mut pool, 1, budget), []);
    mark_final(&mut pool, &[create_report(2, 2)]);
    pool.record_arrival_time(SHED_DURATION);
    assert_eq!(take_inputs(&mut pool, 2), []);
    pool.record_arrival_time(SHED_DURATION + 1);
    assert_eq!(take_inputs(&mut pool, 3), [create_report(1, 1)]);
}

#[test]
fn open_is_never_shed() {
    let inputs = [create_input(1, InputKind::Open, 0, 0)];
    let budget = SetBudget {
        shedding_end: 1,
        ..BUDGET
    };
    assert_eq!(
        take_inputs_within(&mut create_pool(&inputs), 1, budget),
        inputs
    );
}

#[test]
fn no_burst_makes_a_set_look_padded() {
    let create_request = |device| {
        let header = create_input(device, InputKind::Request, 1, 1).header;
        Input::new(header, &[device as u8; 512])
    };
    // Their headers have nothing in common, and so take the most bytes.
    let create_irregular_report = |device: u32| {
        let mut input = create_input(device, InputKind::Report, device << 20, !device << 16);
        input.header.generation = (device as u16) << 4;
        input.header.reference_height = u64::from(device).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        input
    };
    let inputs: Vec<_> = ((0..4_000).map(create_irregular_report))
        .chain((4_000..4_090).map(create_request))
        .collect();
    let (mut pool, sizes, mut listed) = (create_pool(&inputs), SetSizes::default(), Vec::new());
    let budget = SetBudget {
        input_count: sizes.get_max_input_count(),
        byte_count: sizes.get_max_byte_count(),
        ..BUDGET
    };
    for tick in 0..10 {
        let selected = take_inputs_within(&mut pool, tick, budget);
        assert!(!sizes.is_padded(&create_set(0, &selected)), "tick={tick}");
        listed.extend(selected);
    }
    listed.sort_by_key(|input| input.header.slot());
    assert_eq!(listed, inputs);
}

#[test]
fn flood_of_requests_starves_no_command_no_changed_report_and_no_train() {
    let command = Input::new(
        create_input(4_091, InputKind::Command, 1, 1).header,
        &[7; 9],
    );
    let mut changed = create_report(10, 1);
    changed.header.value |= REPORT_CHANGED_FLAG;
    let requests = (4_000..4_090).map(|device| create_input(device, InputKind::Request, 1, 1));
    let inputs: Vec<_> = requests.chain([changed.clone(), command.clone()]).collect();
    let budget = SetBudget {
        input_count: 40,
        ..BUDGET
    };
    let mut last_train_count = 0;
    for tick in 0..100 {
        let selected = take_inputs_within(&mut create_pool(&inputs), tick, budget);
        assert!(
            selected.contains(&command) && selected.contains(&changed),
            "tick={tick}"
        );
        last_train_count += usize::from(selected.contains(&inputs[89]));
    }
    assert!(
        last_train_count >= 20,
        "last_train_count={last_train_count}"
    );
}

#[test]
fn unordered_input_of_newer_keys_or_a_newer_session_locks_no_device_out() {
    for kind in [InputKind::Open, InputKind::Request] {
        let valid = [create_input(4_000, kind, 1, 1)];
        let mut newer_keys = valid[0].clone();
        newer_keys.header.generation = 2;
        for unordered in [newer_keys, create_input(4_000, kind, 9, 1)] {
            let mut pool = create_pool(std::slice::from_ref(&unordered));
            take_inputs(&mut pool, 1);
            pool.requeue_inputs([unordered.header].into_iter(), true);
            pool.add_inputs(&valid.to_vec().into(), PERIOD_TICKS);
            assert_eq!(take_inputs(&mut pool, PERIOD_TICKS + 1), valid);
        }
    }
}

#[test]
fn dropped_input_that_awaited_other_owners_is_taken_again_when_it_is_resent() {
    let inputs = Vec::from_iter((0..7).map(|device| create_report(device, 1)));
    let mut pool = create_sharing_pool(0, ReplicaMask::ALL);
    pool.add_inputs(&inputs.clone().into(), 0);
    assert_eq!(take_inputs(&mut pool, 1).len(), 3);
    pool.drop_waiting();
    pool.add_inputs(&inputs.into(), PERIOD_TICKS);
    let mut listed_count = 0;
    for tick in PERIOD_TICKS + 1..PERIOD_TICKS + 4 {
        listed_count += take_inputs(&mut pool, tick).len();
        pool.end_turns(tick, tick + 1);
    }
    assert_eq!(listed_count, 7);
}

#[test]
fn unmatched_input_is_listed_until_it_has_reached_the_most_distant_owner() {
    let (report, command) = (
        create_report(1, 1),
        create_input(4_091, InputKind::Command, 1, 1),
    );
    let reports = [500, 2_000, 9_000, 32_000].map(|interval| (&report, interval, MAX_ARRIVAL_SKEW));
    let commands = [2_000, 32_000].map(|interval| (&command, interval, MAX_COMMAND_ARRIVAL_SKEW));
    for (input, interval, skew) in reports.into_iter().chain(commands) {
        let mut pool = create_pool(std::slice::from_ref(input));
        pool.set_tick_interval(interval);
        let listings = (0..1_000).take_while(|period| {
            let is_listed = !take_inputs(&mut pool, period * PERIOD_TICKS).is_empty();
            pool.requeue_inputs([input.header].into_iter(), true);
            is_listed
        });
        // The first listing may be in the last tick of its period.
        let (period, later_count) = (PERIOD_TICKS * interval, listings.count() as u64 - 1);
        assert!((skew..skew + period).contains(&(later_count * period)));
    }
}

#[test]
fn resend_of_an_ordered_open_locks_no_device_out() {
    let valid = [create_input(4_000, InputKind::Open, 1, 0)];
    let mut refused = valid.clone();
    refused[0].header.generation = 5;
    let mut pool = create_pool(&[]);
    mark_final(&mut pool, &refused);
    pool.add_inputs(&refused.to_vec().into(), 0);
    assert_eq!(take_inputs(&mut pool, 1), refused);
    pool.add_inputs(&valid.to_vec().into(), PERIOD_TICKS);
    assert_eq!(take_inputs(&mut pool, PERIOD_TICKS + 1), valid);
}

/// A path packs to a quarter of its length.
#[test]
fn sets_of_requests_double_until_the_backlog_is_gone() {
    let roster = DeviceRoster {
        sensor_count: 600_000,
        train_count: 40_000,
        ..DeviceRoster::EMPTY
    };
    let words = (0..30u32).flat_map(|index| (1_000 + index).to_le_bytes());
    let path = Vec::from_iter([1, 30, 0, 0, 0].into_iter().chain(words));
    let requests = (600_000..610_000)
        .map(|device| Input::new(create_input(device, InputKind::Request, 1, 1).header, &path));
    let (mut pool, mut sizes) = (
        Pool::new(roster, Limits::new(&roster), None),
        SetSizes::default(),
    );
    pool.add_inputs(&Vec::from_iter(requests).into(), 0);
    for tick in 0..4 {
        let budget = SetBudget {
            input_count: sizes.get_max_input_count(),
            byte_count: sizes.get_max_byte_count(),
            ..BUDGET
        };
        let set = create_set(0, &take_inputs_within(&mut pool, tick, budget));
        assert!(!sizes.is_padded(&set), "tick={tick}");
        sizes.record_sets([&set; 3].into_iter());
    }
    assert_eq!(pool.count_waiting(), 0);
}

#[test]
fn sorted_backlog_is_listed_alike_whichever_connection_opened_first() {
    let list_backlog = |first_device: u32, connected_at| {
        let reports = (0..4_000).map(|index| create_report((first_device + index) % 4_000, 1));
        let mut pool = create_pool(&Vec::from_iter(reports));
        pool.record_arrival_time(connected_at);
        pool.sort_arrivals(crate::SECOND);
        let admission_end = pool.find_admission_end(500).unwrap();
        (
            admission_end,
            take_inputs_before(&mut pool, 1, admission_end),
        )
    };
    let expected = list_backlog(0, 0);
    assert_eq!(expected.1.len(), 500);
    assert_eq!(list_backlog(2_500, 900_000), expected);
}
