//! Questions about a log.

use vumara_authority::{
    BlockId, Command, Encoding, Request, Restriction, RestrictionId, SegmentId, TrainId,
};
use vumara_observer::audit::{Event, EventDetail, EventFilter, Interval};
use vumara_observer::log::list_segments;
use vumara_observer::{format_time, parse_time};

use vumara_protocol::InputKind;

use crate::chain::{BLOCK_COUNT, Chain, assert_error, create_input, get_time_ms};

const OVERLAPPING_SEGMENTS: [(u64, u64); 4] = [(0, 7), (4, 13), (10, 25), (25, 30)];

#[test]
fn executes_each_batch_once_and_reproduces_the_checkpoints() {
    let chain = Chain::create();
    chain.write_log(&OVERLAPPING_SEGMENTS);
    let summary = chain.verify_log().unwrap();
    assert_eq!(
        (summary.batch_count, summary.matched_checkpoint_count),
        (30, 3)
    );
    assert_eq!(summary.gaps, []);
}

#[test]
fn refuses_a_certified_checkpoint_that_the_replay_does_not_reach() {
    let mut chain = Chain::create();
    let (batch, bytes) = (chain.batches[9].id(), chain.images[&9].bytes.clone());
    chain
        .images
        .insert(10, vumara_protocol::SnapshotImage::new(batch, bytes));
    chain.write_log(&[(0, 12), (10, 12)]);
    assert_error(
        chain.verify_log(),
        "implementation=tables failed at height=10",
    );
}

#[test]
fn finds_the_holder_and_its_grant_in_an_earlier_segment() {
    let chain = Chain::create();
    chain.write_log(&OVERLAPPING_SEGMENTS);
    let log = chain.open_log().unwrap();
    // The time, and then the holder, the heights of the grant and its report, and the restriction count.
    let cases = [
        (get_time_ms(5) - 1, (None, None, None, 0)),
        (get_time_ms(5), (Some(0), Some(5), Some(5), 0)),
        (get_time_ms(22) - 1, (Some(0), Some(5), Some(5), 1)),
        (get_time_ms(22), (None, None, None, 1)),
        (get_time_ms(29), (Some(1), Some(26), Some(26), 0)),
    ];
    for (time_ms, expected) in cases {
        let report = log.find_holder(BlockId(2), Some(time_ms)).unwrap();
        let get_height = |event: Option<Event>| event.map(|event| event.height);
        let holder = report.holder.map(|train| train.0);
        let actual = (
            holder,
            get_height(report.grant),
            get_height(report.report),
            report.restrictions.len(),
        );
        assert_eq!(actual, expected, "time_ms={time_ms}");
    }
    let release = log
        .find_holder(BlockId(2), Some(get_time_ms(23)))
        .unwrap()
        .release;
    assert_eq!(release.unwrap().height, 22);
    assert_eq!(log.find_holder(BlockId(2), None).unwrap().batch.height, 30);
    assert_error(
        log.find_holder(BlockId(2), Some(get_time_ms(31))),
        "not before the log's end",
    );
}

#[test]
fn reports_a_gap_and_infers_nothing_across_it() {
    let chain = Chain::create();
    let writer = chain.write_log(&[(4, 8), (15, 30)]);
    let gaps = chain.verify_log().unwrap().gaps;
    assert_eq!(gaps, writer.position().gaps);
    assert_eq!(
        Vec::from_iter(gaps.iter().map(|gap| (gap.first_height, gap.last_height))),
        [(9, 15)]
    );
    let log = chain.open_log().unwrap();
    let find_holder = |height| log.find_holder(BlockId(2), Some(get_time_ms(height)));
    assert_error(find_holder(3), "before the log's start");
    assert_error(find_holder(12), "in a gap of the log: heights 9 to 15");
    let report = find_holder(20).unwrap();
    assert_eq!(
        (report.holder, report.searched_from.height),
        (Some(TrainId(0)), 15)
    );
    assert!(report.grant.is_none());
}

#[test]
fn exports_by_train_block_and_interval() {
    let chain = Chain::create();
    chain.write_log(&OVERLAPPING_SEGMENTS);
    let log = chain.open_log().unwrap();
    // Returns the heights of all but reports, and the number of reports.
    let export =
        |train: Option<u32>, block: Option<u32>, has_all_reports, [first, last]: [u64; 2]| {
            let filter = EventFilter {
                train: train.map(TrainId),
                block: block.map(BlockId),
                has_all_reports,
            };
            let interval = Interval {
                from_ms: get_time_ms(first),
                to_ms: get_time_ms(last),
                ..Interval::ALL
            };
            let (mut heights, mut report_count) = (Vec::new(), 0);
            let visit = |event: &Event| {
                match event.detail {
                    EventDetail::Report { .. } => report_count += 1,
                    _ => heights.push(event.height),
                }
                Ok(())
            };
            log.export_events(interval, filter, visit).unwrap();
            (heights, report_count)
        };
    assert_eq!(
        export(Some(0), None, false, [1, 30]),
        (vec![1, 3, 5, 12, 22], 0)
    );
    assert_eq!(
        export(None, Some(2), false, [1, 30]),
        (vec![5, 12, 14, 22, 24, 26], 29)
    );
    assert_eq!(export(Some(1), Some(2), false, [1, 30]), (vec![12, 26], 0));
    assert_eq!(
        export(None, None, false, [12, 24]),
        (vec![12, 14, 22, 24], 0)
    );
    assert_eq!(export(None, None, true, [25, 26]), (vec![26], 16));
}

#[test]
fn parses_times_only_with_an_offset() {
    for text in [
        "1700000000250",
        "2023-11-14T22:13:20.25Z",
        "2023-11-14 23:13:20.250+01:00",
    ] {
        assert_eq!(
            format_time(parse_time(text).unwrap()),
            "2023-11-14T22:13:20.250Z"
        );
    }
    assert_error(parse_time("2023-11-14T22:13:20"), "with an offset");
    assert_eq!(format_time(u64::MAX), u64::MAX.to_string());
}

#[test]
fn explains_an_on_sight_grant_by_its_permit_and_not_by_an_expired_report() {
    let mut chain = Chain::create();
    chain.build_batches(get_time_ms, crate::chain::list_on_sight_inputs);
    chain.write_log(&[(0, 15), (15, 18), (18, 30)]);
    let report = chain
        .open_log()
        .unwrap()
        .find_holder(BlockId(2), None)
        .unwrap();
    assert_eq!(report.grant.unwrap().height, 20);
    assert!(report.is_on_sight && report.report.is_none());
    let permit = report.permit.iter().map(|event| match event.detail {
        EventDetail::Command { dispatcher, .. } => (event.height, dispatcher.0),
        _ => panic!("event={event:?} is no command"),
    });
    assert_eq!(Vec::from_iter(permit), [(15, 0), (16, 1)]);
}

#[test]
fn explains_a_reservation_and_its_grant_by_the_passage() {
    let mut chain = Chain::create();
    chain.build_batches(get_time_ms, crate::chain::list_handover_inputs);
    chain.write_log(&[(0, 15), (15, 23), (23, 30)]);
    let log = chain.open_log().unwrap();
    for (height, is_reserved, grant_height) in [(23, true, None), (30, false, Some(26))] {
        let report = log.find_holder_at_height(BlockId(2), height).unwrap();
        assert_eq!(report.holder.map(|train| train.0), Some(1));
        assert_eq!(report.holder_name.as_deref(), Some("IC 7"));
        assert_eq!(report.is_reserved, is_reserved);
        assert_eq!(report.grant.map(|event| event.height), grant_height);
        assert_eq!(
            Vec::from_iter(report.permit.iter().map(|event| event.height)),
            [16, 17]
        );
    }
}

#[test]
fn finds_the_last_release_in_an_earlier_segment() {
    let chain = Chain::create();
    chain.write_log(&[(0, 23), (23, 24), (24, 30)]);
    let log = chain.open_log().unwrap();
    for height in [25, 30] {
        let report = log.find_holder_at_height(BlockId(2), height).unwrap();
        assert_eq!(report.release.map(|event| event.height), Some(22));
    }
}

#[test]
fn explains_a_grant_by_its_permit_despite_an_earlier_and_a_later_passage() {
    let (train, blocks) = (TrainId(0), vec![BlockId(2)]);
    let create_passage = |speed_kmh| Command::PermitPassage {
        train,
        blocks: blocks.clone(),
        speed_kmh,
        closure: None,
        giver: None,
    };
    let mut chain = Chain::create();
    chain.build_batches(get_time_ms, |height| {
        let command = match height {
            5 => Some(Command::Impose {
                id: RestrictionId(1),
                restriction: Restriction::SpeedLimit {
                    blocks: blocks.clone(),
                    speed_kmh: 60,
                },
            }),
            6 | 7 => Some(create_passage(20)),
            8 => Some(Command::WithdrawOnSight { train }),
            24 | 25 => Some(create_passage(10)),
            _ => None,
        };
        let device = BLOCK_COUNT + 2 + height as u32 % 2;
        let mut inputs = crate::chain::list_on_sight_inputs(height);
        inputs.extend(
            command.map(|it| create_input(height, device, InputKind::Command, 0, &it.encode())),
        );
        inputs
    });
    chain.write_log(&[(0, 18), (18, 22), (22, 30)]);
    let report = (chain.open_log().unwrap().find_holder(BlockId(2), None)).unwrap();
    assert!(report.passage.is_some() && report.is_on_sight);
    let heights = report.permit.iter().map(|event| event.height);
    assert_eq!(Vec::from_iter(heights), [15, 16]);
}

#[test]
fn refuses_a_time_in_unix_seconds() {
    let chain = Chain::create();
    chain.write_log(&[(0, 30)]);
    let (log, time_s) = (chain.open_log().unwrap(), get_time_ms(10) / 1_000);
    assert_error(log.find_holder(BlockId(2), Some(time_s)), "Unix seconds");
    let interval = Interval {
        to_ms: time_s,
        ..Interval::ALL
    };
    assert_error(log.replay(interval, |_| Ok(())), "Unix seconds");
}

#[test]
fn exports_the_commands_that_withdraw_a_permit_or_passage_on_a_block() {
    let train = TrainId(0);
    let create_permit = |block| Command::PermitOnSight {
        train,
        blocks: vec![BlockId(block)],
    };
    let create_passage = |block| Command::PermitPassage {
        train,
        blocks: vec![BlockId(block)],
        speed_kmh: 20,
        closure: None,
        giver: None,
    };
    let mut chain = Chain::create();
    chain.build_batches(get_time_ms, |height| {
        let command = match height {
            6 | 7 | 10 | 11 => Some(create_passage(2)),
            8 | 9 | 17 | 18 => Some(Command::WithdrawOnSight { train }),
            12 | 13 => Some(create_passage(3)),
            22 | 23 => Some(create_permit(2)),
            24 | 25 => Some(Command::BeginRemoval { train }),
            _ => None,
        };
        let device = BLOCK_COUNT + 2 + height as u32 % 2;
        let mut inputs = crate::chain::list_on_sight_inputs(height);
        inputs.extend(
            command.map(|it| create_input(height, device, InputKind::Command, 0, &it.encode())),
        );
        inputs.retain(|input| height != 20 || input.header.kind == InputKind::Report);
        inputs
    });
    chain.write_log(&[(0, 7), (7, 16), (16, 30)]);
    let log = chain.open_log().unwrap();
    let expected = [6, 7, 8, 10, 11, 13, 15, 16, 17, 22, 23, 25];
    // A replay from a later segment takes the permits and passages from its snapshot.
    for from_height in [1, 8, 17] {
        let filter = EventFilter {
            block: Some(BlockId(2)),
            ..EventFilter::default()
        };
        let interval = Interval {
            from_height,
            ..Interval::ALL
        };
        let mut heights = Vec::new();
        let visit = |event: &Event| {
            let is_command = matches!(event.detail, EventDetail::Command { .. });
            heights.extend(is_command.then_some(event.height));
            Ok(())
        };
        log.export_events(interval, filter, visit).unwrap();
        let later = expected.into_iter().filter(|it| *it >= from_height);
        assert_eq!(heights, Vec::from_iter(later), "from_height={from_height}");
    }
}

#[test]
fn names_the_dispatcher_whose_proposal_was_live_at_the_confirmation() {
    let permit = Command::PermitOnSight {
        train: TrainId(0),
        blocks: vec![BlockId(2)],
    };
    // The heights of the proposal, of an expired command, and of the confirmation by dispatcher 2.
    for heights in [[14, 15, 16], [15, 16, 16], [16, 16, 16]] {
        let mut chain = Chain::create();
        chain.config.parameters.confirmation_window_ms = 5_000;
        chain.build_batches(get_time_ms, |height| {
            let mut inputs = crate::chain::list_on_sight_inputs(height);
            inputs.retain(|input| input.header.device.0 < BLOCK_COUNT + 2);
            for (index, command_height) in (0..).zip(heights) {
                let device = BLOCK_COUNT + 2 + index;
                if height == 1 {
                    inputs.push(create_input(height, device, InputKind::Open, 0, &[]));
                } else if height == command_height {
                    let mut input =
                        create_input(height, device, InputKind::Command, 0, &permit.encode());
                    input.header.reference_height = if index == 1 { 1 } else { height - 1 };
                    inputs.push(input);
                }
            }
            inputs
        });
        chain.write_log(&[(0, 16), (15, 30)]);
        let report = (chain.open_log().unwrap().find_holder(BlockId(2), None)).unwrap();
        let dispatchers = report.permit.iter().map(|event| match event.detail {
            EventDetail::Command { dispatcher, .. } => dispatcher.0,
            _ => unreachable!(),
        });
        assert_eq!(Vec::from_iter(dispatchers), [0, 2], "heights={heights:?}");
    }
}

#[test]
fn exports_a_registration_that_the_train_obstructed() {
    let mut chain = Chain::create();
    chain.build_batches(get_time_ms, |height| {
        let mut inputs = crate::chain::list_inputs(height);
        inputs.retain(|input| height == 1 || input.header.device.0 <= BLOCK_COUNT);
        let path = vec![SegmentId(0)];
        let payload = Request::Register { path }.encode();
        inputs.extend(
            (height == 4)
                .then(|| create_input(height, BLOCK_COUNT + 1, InputKind::Request, 0, &payload)),
        );
        inputs
    });
    chain.write_log(&[(0, 4)]);
    let filter = EventFilter {
        train: Some(TrainId(0)),
        ..EventFilter::default()
    };
    let (log, mut heights) = (chain.open_log().unwrap(), Vec::new());
    log.export_events(Interval::ALL, filter, |event| {
        heights.push(event.height);
        Ok(())
    })
    .unwrap();
    assert_eq!(heights, [1, 3, 4]);
}

#[test]
fn cites_no_fenced_command_as_the_proposal_of_a_passage() {
    let (id, blocks) = (RestrictionId(9), vec![BlockId(2)]);
    let passage = Command::PermitPassage {
        train: TrainId(0),
        blocks: blocks.clone(),
        speed_kmh: 20,
        closure: Some(id),
        giver: None,
    };
    let restriction = Restriction::Closure { blocks };
    let (impose, lift) = (Command::Impose { id, restriction }, Command::Lift { id });
    let mut chain = Chain::create();
    chain.build_batches(get_time_ms, |height| {
        let mut inputs = crate::chain::list_on_sight_inputs(height);
        inputs.retain(|input| input.header.kind != InputKind::Command);
        let (dispatcher, command, reference_height) = match height {
            12 | 14 => (0, &impose, height - 1),
            13 => (0, &lift, 12),
            15 => (1, &passage, 14),
            // Fenced: the reference height precedes the second closure with `id`.
            16 => (1, &passage, 13),
            17 => (0, &passage, 16),
            _ => return inputs,
        };
        let device = BLOCK_COUNT + 2 + dispatcher;
        let mut input = create_input(height, device, InputKind::Command, 0, &command.encode());
        input.header.reference_height = reference_height;
        inputs.push(input);
        inputs
    });
    chain.write_log(&[(0, 30)]);
    let report = (chain.open_log().unwrap().find_holder(BlockId(2), None)).unwrap();
    let heights = report.permit.iter().map(|event| event.height);
    assert_eq!(Vec::from_iter(heights), [15, 17]);
}

#[test]
fn a_damaged_header_fails_only_the_queries_that_need_its_segment() {
    for damaged_index in [0, 1] {
        let chain = Chain::create();
        chain.write_log(&[(0, 6), (6, 10), (10, 14), (14, 18), (18, 30)]);
        let path = &list_segments(&chain.log_directory).unwrap()[damaged_index].path;
        let mut bytes = std::fs::read(path).unwrap();
        bytes[50] ^= 1;
        std::fs::write(path, bytes).unwrap();
        let log = chain.open_log().unwrap();
        let count_batches = |from_height, from_ms| {
            let interval = Interval {
                from_height,
                from_ms,
                ..Interval::ALL
            };
            log.replay(interval, |_| Ok(())).map(|it| it.batch_count)
        };
        assert_eq!(count_batches(11, 0).unwrap(), 20);
        assert_eq!(count_batches(0, get_time_ms(25)).unwrap(), 12);
        assert_error(count_batches(4, 0), "invalid header");
        assert_error(count_batches(0, get_time_ms(8)), "invalid header");
        assert_error(log.verify_batches(), "invalid header");
        assert_eq!(log.read_tail().unwrap().batches.len(), 12);
    }
}

#[test]
fn exports_each_input_that_ends_a_yield_order_for_its_leader() {
    let (train, leader, block) = (TrainId(0), TrainId(1), BlockId(5));
    let create_yield = |train, leader| Command::Yield {
        train,
        block,
        leader,
    };
    let (path, unused) = (Vec::new(), Vec::new());
    // The request of `train` at height 8, and the heights that the leader's export then has.
    for (request, expected) in [
        (Request::Release { path, unused }, [6, 10]),
        (Request::Deregister, [6, 8]),
    ] {
        let mut chain = Chain::create();
        chain.build_batches(get_time_ms, |height| {
            let (device, kind, payload) = match height {
                6 => (
                    2,
                    InputKind::Command,
                    create_yield(train, Some(leader)).encode(),
                ),
                8 => (0, InputKind::Request, request.encode()),
                10 => (
                    2,
                    InputKind::Command,
                    Command::WithdrawYield { train }.encode(),
                ),
                _ => return crate::chain::list_inputs(height),
            };
            vec![create_input(
                height,
                BLOCK_COUNT + device,
                kind,
                0,
                &payload,
            )]
        });
        chain.write_log(&[(0, 11)]);
        let filter = EventFilter {
            train: Some(leader),
            ..EventFilter::default()
        };
        let (log, mut heights) = (chain.open_log().unwrap(), Vec::new());
        log.export_events(Interval::ALL, filter, |event| {
            heights.extend((event.height > 3).then_some(event.height));
            Ok(())
        })
        .unwrap();
        assert_eq!(heights, expected, "request={request:?}");
    }
}
