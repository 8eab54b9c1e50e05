use super::*;
use vumara_protocol::{DeviceId, Input};

const ROSTER: DeviceRoster = DeviceRoster {
    sensor_count: 4_000,
    train_count: 90,
    dispatcher_count: 2,
    ..DeviceRoster::EMPTY
};

fn create_input(device: u32, kind: InputKind, session: u32, sequence: u32) -> Input {
    Input::new(
        InputHeader {
            device: DeviceId(device),
            kind,
            session,
            sequence,
            ..Default::default()
        },
        &[],
    )
}

fn create_report(device: u32, sequence: u32) -> Input {
    create_input(device, InputKind::Report, 1, sequence)
}

fn create_pool(inputs: &[Input]) -> Pool {
    let mut pool = Pool::new(ROSTER, Limits::new(&ROSTER));
    pool.add_inputs(&inputs.to_vec().into());
    pool
}

fn select_inputs(pool: &mut Pool, view: u64, counts_toward_expiry: bool) -> Vec<Input> {
    pool.select_inputs(view, &[], counts_toward_expiry).to_vec()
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
        select_inputs(&mut pool, 1, true),
        [create_report(1, 1), open, create_report(5, 2)]
    );
}

#[test]
fn lists_a_notarized_input_again_until_it_is_final() {
    let batch = [create_report(1, 1)];
    let mut pool = create_pool(&batch);
    assert_eq!(
        pool.select_inputs(1, &[&[batch[0].header]], true).to_vec(),
        []
    );
    assert_eq!(select_inputs(&mut pool, 2, true), batch);
    mark_final(&mut pool, &batch);
    pool.add_inputs(&batch.to_vec().into());
    assert_eq!(select_inputs(&mut pool, 3, true), []);
}

#[test]
fn wrong_session_does_not_lock_a_device_out() {
    let mut pool = create_pool(&[]);
    mark_final(&mut pool, &[create_input(1, InputKind::Report, 99, 1_000)]);
    pool.add_inputs(&vec![create_report(1, 1)].into());
    assert_eq!(select_inputs(&mut pool, 1, true), [create_report(1, 1)]);
}

#[test]
fn no_input_under_revoked_keys_suppresses_a_current_one() {
    let mut current = create_report(1, 5);
    current.header.generation = 1;
    let mut pool = create_pool(&[current.clone()]);
    for sequence in 1..=1 << 16 {
        mark_final(&mut pool, &[create_report(1, sequence)]);
        let selected = select_inputs(&mut pool, 1, false);
        assert_eq!(selected, [current.clone()], "sequence={sequence}");
    }
}

#[test]
fn input_expires_only_while_batches_are_notarized() {
    let mut pool = create_pool(&[create_report(1, 1)]);
    assert!((0..1_000).all(|view| select_inputs(&mut pool, view, false).len() == 1));
    let listing_count =
        (0..1_000).take_while(|view| select_inputs(&mut pool, *view, true).len() == 1);
    assert_eq!(listing_count.count(), usize::from(MAX_LISTING_COUNT));
}

#[test]
fn backlog_drains_in_the_same_order_on_every_replica() {
    let reports = (0..4_000).map(|device| create_report(device, 1));
    let requests = (4_000..4_090).map(|device| create_input(device, InputKind::Request, 1, 1));
    let mut inputs: Vec<_> = reports.chain(requests).collect();
    let mut first = create_pool(&inputs);
    inputs.reverse();
    let mut second = create_pool(&inputs);
    let mut sizes = Vec::new();
    for view in 0..5 {
        let selected = select_inputs(&mut first, view, true);
        assert_eq!(selected, select_inputs(&mut second, view, true));
        assert!(selected.is_sorted_by_key(|input| input.header.slot()));
        let requests = selected
            .iter()
            .filter(|input| input.header.kind == InputKind::Request);
        sizes.push((selected.len(), requests.count()));
        mark_final(&mut first, &selected);
        mark_final(&mut second, &selected);
    }
    assert_eq!(
        sizes,
        [(1_024, 90), (1_024, 0), (1_024, 0), (1_018, 0), (0, 0)]
    );
}

#[test]
fn final_input_of_any_other_key_generation_suppresses_nothing() {
    let mut pool = create_pool(&[]);
    for generation in 1..=64 {
        let mut current = create_report(1, 5);
        current.header.generation = generation;
        mark_final(&mut pool, &[create_report(1, 5)]);
        pool.add_inputs(&vec![current.clone()].into());
        mark_final(&mut pool, &[create_report(1, 5)]);
        let expected = [current];
        assert_eq!(select_inputs(&mut pool, 1, true), expected);
        mark_final(&mut pool, &expected);
    }
    assert_eq!(pool.len(), 0);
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
    pool.add_inputs(&vec![create_report(3, 1)].into());
    assert_eq!(select_inputs(&mut pool, 1, true), [create_report(2, 3)]);
}

#[test]
fn input_that_was_final_before_its_session_opened_is_ordered_again() {
    let mut pool = create_pool(&[]);
    mark_final(&mut pool, &[create_report(1, 9)]);
    mark_final(&mut pool, &[create_input(1, InputKind::Open, 0, 0)]);
    pool.add_inputs(&vec![create_report(1, 1)].into());
    assert_eq!(select_inputs(&mut pool, 1, true), [create_report(1, 1)]);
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
    inputs.push(command.clone());
    let selected = select_inputs(&mut create_pool(&inputs), 1, true);
    assert_eq!(selected.len(), 1 + ((64 << 10) - 20_000) / 512);
    assert!(selected.iter().all(|input| inputs.contains(input)));
    assert_eq!(selected.last(), Some(&command));
}

#[test]
fn a_restore_keeps_a_few_inputs_for_some_views_and_drops_a_backlog() {
    let mut pool = create_pool(&[create_report(1, 1)]);
    pool.expire_inputs();
    let listing_count = (0..).take_while(|view| !select_inputs(&mut pool, *view, true).is_empty());
    assert_eq!(listing_count.count(), AGED_LISTING_COUNT.into());

    let mut pool = create_pool(&Vec::from_iter(
        (0..1_000).map(|device| create_report(device, 1)),
    ));
    pool.expire_inputs();
    assert_eq!(pool.len(), 0);
}
