//! Rules that depend on this crate's storage: page boundaries, 16-bit dates and shared pages.

use std::sync::Arc;

use vumara_authority::*;

const BLOCK_COUNT: u32 = 700;
const TRAIN_COUNT: u32 = 40;

fn create_configuration(parameters: Parameters) -> Configuration {
    Configuration {
        layout: Arc::new(Layout::straight_line(BLOCK_COUNT)),
        parameters,
        train_count: TRAIN_COUNT,
        dispatcher_count: 2,
        guest_dispatchers: Vec::new(),
        controls_switches: false,
        controllers: Default::default(),
    }
}

fn create_authority(parameters: Parameters) -> Box<dyn Authority> {
    let configuration = create_configuration(parameters);
    vumara_authority_records::restore(&configuration, &Snapshot::genesis(&configuration))
}

fn send_report(authority: &mut dyn Authority, block: u32, state: SensorState, timestamp_ms: u64) {
    authority.apply_reports(&[Report {
        block: BlockId(block),
        state,
        timestamp_ms,
    }]);
}

fn impose_restriction(authority: &mut dyn Authority, id: u32, restriction: Restriction) {
    let command = Command::Impose {
        id: RestrictionId(id),
        restriction,
    };
    let reply = authority.apply_command(&CommandHeader::new(DispatcherId(0), 0), &command);
    assert!(matches!(reply, CommandReply::Imposed(_)), "{reply:?}");
}

/// Each step lands on or next to a multiple of the range of a 16-bit date.
#[test]
fn reports_keep_their_dates_across_the_16_bit_range() {
    for report_max_age_ms in [6_000, 60_000] {
        for (start_ms, step_ms) in [0, u64::MAX - 200_000].into_iter().flat_map(|start_ms| {
            [5_461, 65_532, 65_533, 65_534, 65_535, 65_536].map(|step_ms| (start_ms, step_ms))
        }) {
            let mut authority = create_authority(Parameters {
                report_max_age_ms,
                ..Parameters::default()
            });
            let mut reports = vec![None; BLOCK_COUNT as usize];
            for batch_index in 0..60 {
                let time_ms = start_ms.saturating_add(batch_index * step_ms);
                authority.begin_batch(time_ms);
                for block in (batch_index % 7..u64::from(BLOCK_COUNT)).step_by(7) {
                    let state = match block % 10 {
                        0 => SensorState::Occupied,
                        1 => SensorState::Disturbed,
                        _ => SensorState::Clear,
                    };
                    let ages_ms = [0, report_max_age_ms, report_max_age_ms + 1];
                    let date_ms = time_ms.saturating_sub(ages_ms[block as usize % 3]);
                    send_report(&mut *authority, block as u32, state, date_ms);
                    reports[block as usize] = Some((state, date_ms));
                }
                let compute_record = |report: &Option<(SensorState, u64)>| match *report {
                    Some((SensorState::Occupied, _)) => BlockRecord::Occupied,
                    Some((SensorState::Disturbed, _)) => BlockRecord::Disturbed,
                    Some((_, date_ms)) if time_ms - date_ms <= report_max_age_ms => {
                        BlockRecord::Clear {
                            age_ms: (time_ms - date_ms) as u16,
                        }
                    }
                    _ => BlockRecord::Silent,
                };
                let expected: Vec<_> = reports.iter().map(compute_record).collect();
                assert_eq!(
                    authority.export_snapshot().blocks,
                    expected,
                    "time_ms={time_ms}"
                );
            }
        }
    }
}

#[test]
fn restrictions_cover_exactly_their_blocks_across_shards() {
    let mut authority = create_authority(Parameters::default());
    let list_multiples = |step| (0..BLOCK_COUNT).step_by(step).map(BlockId).collect();
    impose_restriction(
        &mut *authority,
        0,
        Restriction::Closure {
            blocks: list_multiples(2),
        },
    );
    impose_restriction(
        &mut *authority,
        1,
        Restriction::StopBlocks {
            blocks: list_multiples(3),
        },
    );
    impose_restriction(
        &mut *authority,
        u32::MAX,
        Restriction::SpeedLimit {
            blocks: list_multiples(5),
            speed_kmh: 1,
        },
    );
    for block in 0..BLOCK_COUNT {
        let command = Command::ShowBlock {
            block: BlockId(block),
        };
        let expected = CommandReply::Block {
            holder: None,
            detection: Detection::Unknown,
            closure: (block % 2 == 0).then_some(RestrictionId(0)),
            speed_limit_kmh: (block % 5 == 0).then_some(1),
            is_stopped: block % 3 == 0,
        };
        assert_eq!(
            authority.apply_command(&CommandHeader::new(DispatcherId(1), 0), &command),
            expected,
            "block={block}"
        );
    }
}

#[test]
fn clone_is_unaffected_by_later_inputs() {
    let mut authority = create_authority(Parameters::default());
    let accepted = Outcome::Accepted(AuthorityEnd::PathEnd);
    let blocks: Vec<_> = (0..TRAIN_COUNT).map(|train| BlockId(train * 17)).collect();
    for (train, block) in (0..).map(TrainId).zip(&blocks) {
        send_report(&mut *authority, block.0, SensorState::Occupied, 0);
        let request = Request::Register {
            path: vec![SegmentId(2 * block.0)],
        };
        assert_eq!(
            authority.apply_request(train, 0, &request).outcome,
            accepted
        );
    }
    let expected = authority.export_snapshot();
    let mut clone = authority.clone_box();

    impose_restriction(
        &mut *authority,
        0,
        Restriction::Closure {
            blocks: blocks.clone(),
        },
    );
    for (train, &block) in (0..).map(TrainId).zip(&blocks) {
        send_report(&mut *authority, block.0, SensorState::Clear, 0);
        let request = Request::Move {
            path: Vec::new(),
            marks: 0,
        };
        assert_eq!(
            authority.apply_request(train, 0, &request).outcome,
            accepted
        );
        assert_eq!(
            clone.apply_command(
                &CommandHeader::new(DispatcherId(0), 0),
                &Command::ShowBlock { block }
            ),
            CommandReply::Block {
                holder: Some(train),
                detection: Detection::Occupied,
                closure: None,
                speed_limit_kmh: None,
                is_stopped: false,
            }
        );
    }
    assert_eq!(clone.export_snapshot(), expected);
    let releases = authority.export_snapshot().releases;
    assert!(releases.iter().map(|release| release.block).eq(blocks));
}

#[test]
fn clone_keeps_its_name_index_after_renaming() {
    let configuration = Configuration {
        train_count: 600,
        ..create_configuration(Parameters::default())
    };
    let mut authority =
        vumara_authority_records::restore(&configuration, &Snapshot::genesis(&configuration));
    let set_name = |authority: &mut dyn Authority, train: u32, name: String| {
        let train = TrainId(train);
        authority.apply_command(
            &CommandHeader::new(DispatcherId(0), 0),
            &Command::NameTrain { train, name },
        )
    };
    for train in 1..600 {
        let reply = set_name(&mut *authority, train, format!("old {train}"));
        assert_eq!(reply, CommandReply::Applied);
    }
    let expected = authority.export_snapshot();
    let mut clone = authority.clone_box();
    for train in 1..600 {
        let reply = set_name(&mut *authority, train, format!("new {train}"));
        assert_eq!(reply, CommandReply::Applied);
        let reply = set_name(&mut *authority, 0, format!("old {train}"));
        assert_eq!(reply, CommandReply::Applied);
        assert_eq!(
            set_name(&mut *clone, 0, format!("old {train}")),
            CommandReply::Refused(CommandRefusal::NameInUse {
                train: TrainId(train)
            })
        );
    }
    assert_eq!(clone.export_snapshot(), expected);
}

/// Registers `train` on `block`, withholds that, and obtains a ticket for the next two blocks.
fn create_waiting_train(authority: &mut dyn Authority, train: TrainId, block: u32) {
    send_report(authority, block, SensorState::Occupied, 0);
    let path: Vec<_> = (block..block + 3)
        .map(|block| SegmentId(2 * block))
        .collect();
    authority.apply_request(
        train,
        0,
        &Request::Register {
            path: vec![path[0]],
        },
    );
    authority.open_session(train);
    authority.apply_request(train, 0, &Request::Move { path, marks: 0b100 });
}

#[test]
fn change_adds_pages_and_shards_without_affecting_a_clone() {
    let mut authority = create_authority(Parameters::default());
    impose_restriction(
        &mut *authority,
        0,
        Restriction::Closure {
            blocks: vec![BlockId(5)],
        },
    );
    let expected = authority.export_snapshot();
    let clone = authority.clone_box();
    let next = Configuration {
        layout: Arc::new(Layout::straight_line(3_000)),
        train_count: 100,
        ..create_configuration(Parameters::default())
    };
    let successions = [Succession {
        retired: BlockId(5),
        successors: vec![BlockId(2_999)],
        is_complete: true,
    }];
    assert_eq!(authority.apply_change(&next, &successions), Ok(()));
    create_waiting_train(&mut *authority, TrainId(99), 2_046);

    let snapshot = authority.export_snapshot();
    assert_eq!(snapshot.validate(&next), Ok(()));
    assert_eq!(
        snapshot.restrictions[0].restriction,
        Restriction::Closure {
            blocks: vec![BlockId(2_999)]
        }
    );
    assert_eq!(snapshot.withholdings[0].block, BlockId(2_046));
    assert_eq!(snapshot.tickets[0].entries.len(), 2);
    assert_eq!(clone.export_snapshot(), expected);
}

#[test]
fn expired_records_stay_expired_when_limits_rise() {
    let mut authority = create_authority(Parameters::default());
    create_waiting_train(&mut *authority, TrainId(30), 63);
    authority.begin_batch(129_000);
    send_report(&mut *authority, 0, SensorState::Clear, 121_000);
    let snapshot = authority.export_snapshot();
    assert_eq!(snapshot.withholdings.len(), 1);
    assert_eq!(snapshot.blocks[0], BlockRecord::Clear { age_ms: 8_000 });

    authority.begin_batch(129_001);
    let next = create_configuration(Parameters {
        report_max_age_ms: 60_000,
        removal_wait_ms: 600_000,
        ..Parameters::default()
    });
    assert_eq!(authority.apply_change(&next, &[]), Ok(()));
    let snapshot = authority.export_snapshot();
    assert_eq!(snapshot.withholdings, []);
    assert_eq!(snapshot.tickets, []);
    assert_eq!(snapshot.blocks[0], BlockRecord::Silent);
}
