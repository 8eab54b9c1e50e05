use super::*;
use crate::test_support::{create_input, create_report, get_replica};
use vumara_protocol::{Input, ReplicaMask};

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

fn take_inputs(pool: &mut Pool, tick: u64) -> Vec<Input> {
    let budget = SetBudget {
        input_count: 1_024,
        regular_count: usize::MAX,
    };
    pool.take_inputs(tick, budget).to_vec()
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
fn resent_input_is_listed_again_only_after_its_tick_and_unless_it_is_final() {
    let inputs = [create_report(1, 1)];
    let mut pool = create_pool(&inputs);
    assert_eq!(take_inputs(&mut pool, 10), inputs);
    pool.add_inputs(&inputs.to_vec().into(), 9);
    assert_eq!(take_inputs(&mut pool, 11), []);
    pool.add_inputs(&inputs.to_vec().into(), 10);
    assert_eq!(take_inputs(&mut pool, 12), inputs);
    mark_final(&mut pool, &inputs);
    pool.add_inputs(&inputs.to_vec().into(), 12);
    pool.requeue_inputs([inputs[0].header].into_iter(), false);
    assert_eq!(take_inputs(&mut pool, 13), []);
}

#[test]
fn input_expires_when_it_stays_unmatched_but_not_when_its_sets_are_excluded() {
    let input = create_report(1, 1);
    for (is_unmatched, expected) in [(true, usize::from(MAX_UNMATCHED_COUNT)), (false, 1_000)] {
        let mut pool = create_pool(std::slice::from_ref(&input));
        let listings = (0..1_000).take_while(|tick| {
            let is_listed = !take_inputs(&mut pool, *tick).is_empty();
            pool.requeue_inputs([input.header].into_iter(), is_unmatched);
            is_listed
        });
        assert_eq!(listings.count(), expected);
    }
}

#[test]
fn backlog_drains_requests_first_and_in_the_same_order_on_every_replica() {
    let reports = (0..4_000).map(|device| create_report(device, 1));
    let requests = (4_000..4_090).map(|device| create_input(device, InputKind::Request, 1, 1));
    let mut inputs: Vec<_> = reports.chain(requests).collect();
    let mut first = create_pool(&inputs);
    inputs.reverse();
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

#[test]
fn full_window_holds_back_reports_but_not_requests() {
    let request = create_input(4_000, InputKind::Request, 1, 1);
    let mut pool = create_pool(&[create_report(1, 1), request.clone()]);
    let budget = SetBudget {
        input_count: 1_024,
        regular_count: 0,
    };
    assert_eq!(pool.take_inputs(1, budget).to_vec(), [request]);
    pool.add_inputs(&vec![create_report(1, 2)].into(), 0);
    assert_eq!((pool.count_waiting(), pool.replaced_count), (1, 1));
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
fn shared_reports_are_listed_by_3_active_owners_and_by_the_others_only_if_still_open() {
    let mut inputs = Vec::from_iter((0..420).map(|device| create_report(device, 1)));
    inputs.push(create_input(4_000, InputKind::Request, 1, 1));
    for active in [ReplicaMask::ALL, ReplicaMask(0b111_1100)] {
        let mut listing_counts = [0; 421];
        for index in 0..7 {
            let mut share = Share::new(get_replica(index));
            (0..16).for_each(|_| share.record_tick(active));
            let mut pool = Pool::new(ROSTER, Limits::new(&ROSTER), Some(share));
            pool.add_inputs(&inputs.clone().into(), 0);
            let listed = take_inputs(&mut pool, 10);
            let devices = listed.iter().map(|input| input.header.device.0.min(420));
            devices.for_each(|device| listing_counts[device as usize] += 1);
            mark_final(&mut pool, &inputs[7..]);
            pool.promote_deferred(9);
            assert_eq!(take_inputs(&mut pool, 11), []);
            pool.promote_deferred(10);
            let expected = Vec::from_iter(
                inputs[..7]
                    .iter()
                    .filter(|input| !listed.contains(input))
                    .cloned(),
            );
            assert_eq!(take_inputs(&mut pool, 12), expected);
        }
        assert_eq!(
            (&listing_counts[..420], listing_counts[420]),
            (&[3; 420][..], 7)
        );
    }
}

#[test]
fn overload_serves_every_sensor_within_4_reports() {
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
            served_sequences.iter().all(|served| sequence - served < 4),
            "sequence={sequence}"
        );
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
                regular_count: usize::MAX,
            };
            devices.extend(
                pool.take_inputs(tick, budget)
                    .iter()
                    .map(|input| input.header.device),
            );
        }
        devices
    });
    assert_eq!(listed_devices[0].len(), 300);
    assert_eq!(listed_devices[0], listed_devices[1]);
}
