//! Each structural defect of a snapshot is rejected with an error that names it.

use std::sync::Arc;

use vumara_authority::*;

fn build_configuration() -> Configuration {
    Configuration {
        layout: Arc::new(Layout::straight_line(100)),
        parameters: Parameters {
            report_max_age_ms: 6_000,
            max_restrictions_per_dispatcher: 2,
            max_proposals_per_dispatcher: 1,
            ..Parameters::default()
        },
        train_count: 2,
        dispatcher_count: 2,
        guest_dispatchers: Vec::new(),
        controls_switches: false,
        controllers: Default::default(),
    }
}

/// Returns a valid snapshot in which many values are at their limits.
fn build_snapshot() -> Snapshot {
    let mut snapshot = Snapshot::genesis(&build_configuration());
    snapshot.batch_time_ms = 10_000;
    snapshot.counted_time_ms = 10_000;
    snapshot.blocks[0] = BlockRecord::Clear { age_ms: 6000 };
    snapshot.releases = [(3, 4000), (99, 10_000)]
        .map(|(block, released_at_ms)| Release {
            block: BlockId(block),
            released_at_ms,
        })
        .into();
    snapshot.trains[0].path = (0..64).map(|block| SegmentId(2 * block)).collect();
    snapshot.trains[0].permit = vec![BlockId(98), BlockId(99)];
    snapshot.trains[1].status = TrainStatus::Removing {
        since_counted_ms: 10_000,
    };
    let restrictions = [
        Restriction::StopTrain { train: TrainId(1) },
        Restriction::SpeedLimit {
            blocks: vec![BlockId(99)],
            speed_kmh: 1,
        },
        Restriction::StopAll,
    ];
    for (id, restriction) in (0..).zip(restrictions) {
        snapshot.restrictions.push(RestrictionRecord {
            id: RestrictionId(id),
            owner: DispatcherId(id / 2),
            restriction,
            creation: build_creation(id.into()),
        });
    }
    snapshot.removals.push(Removal {
        train: TrainId(1),
        creation: build_creation(3),
    });
    snapshot.next_serial.number = 4;
    let (train, block, segment) = (TrainId(0), BlockId(70), SegmentId(140));
    snapshot.withholdings.push(Withholding {
        block,
        train,
        segment,
        since_ms: 10_000,
    });
    snapshot.yield_orders.push(YieldOrder {
        train,
        block,
        leader: None,
    });
    snapshot.ticket_count = 1;
    snapshot.tickets.push(Ticket {
        train,
        number: 0,
        renewed_at_ms: 2_000,
        entries: vec![TicketEntry {
            segment,
            is_overtaken: true,
        }],
        claimed_at_ms: Some(0),
        expiry_count: 4,
        is_paused: false,
    });
    snapshot.fence_duration_ms = 500;
    snapshot.fences = [(1, None), (99, Some(10_500))]
        .map(|(block, ends_at_ms)| Fence {
            block: BlockId(block),
            ends_at_ms,
        })
        .into();
    snapshot.successions.push(Succession {
        retired: BlockId(80),
        successors: vec![BlockId(99)],
        is_complete: true,
    });
    for (dispatcher, expires_at_ms) in [(0, 10_000), (1, 70_000)] {
        snapshot.proposals.push(Proposal {
            dispatcher: DispatcherId(dispatcher),
            command: Command::Lift {
                id: RestrictionId(0),
            },
            expires_at_ms,
        });
    }
    snapshot.passages = vec![build_passage(0, 63, false), build_passage(0, 64, true)];
    snapshot.names = [(0, "é".repeat(16)), (1, "IC 7".into())]
        .map(|(train, name)| NameRecord {
            train: TrainId(train),
            name,
        })
        .into();
    snapshot.reasons = [(0, "x".repeat(200)), (2, "Flood".into())]
        .map(|(id, reason)| ReasonRecord {
            id: RestrictionId(id),
            reason,
        })
        .into();
    snapshot
}

fn build_creation(number: u64) -> Creation {
    Creation {
        serial: Serial { epoch: 0, number },
        ..Creation::default()
    }
}

fn build_passage(train: u32, block: u32, is_handover: bool) -> Passage {
    Passage {
        train: TrainId(train),
        block: BlockId(block),
        speed_kmh: 40,
        closure: None,
        is_handover,
    }
}

#[test]
fn valid_snapshots_are_accepted() {
    let configuration = build_configuration();
    for snapshot in [Snapshot::genesis(&configuration), build_snapshot()] {
        assert_eq!(snapshot.validate(&configuration), Ok(()));
        assert_eq!(Snapshot::decode(&snapshot.encode()).unwrap(), snapshot);
    }
}

#[test]
fn each_defect_is_rejected() {
    type Corruption = fn(&mut Snapshot);
    #[rustfmt::skip]
    let cases: &[(&str, Corruption)] = &[
        ("counted_time_ms=10001", |state| state.counted_time_ms += 1),
        ("block_count=99", |state| state.blocks.truncate(99)),
        ("age_ms=6001", |state| state.blocks[5] = BlockRecord::Clear { age_ms: 6001 }),
        ("expected at most 5999", |state| (state.batch_time_ms, state.counted_time_ms) = (5999, 0)),
        ("releases are not", |state| state.releases[1].block.0 = 3),
        ("BlockId(100)", |state| state.releases[1].block.0 = 100),
        ("3999", |state| state.releases[0].released_at_ms = 3999),
        ("10001", |state| state.releases[0].released_at_ms = 10_001),
        ("fences are not", |state| state.fences[1].block.0 = 1),
        ("unknown or clear block", |state| state.fences[0].block.0 = 0),
        ("unknown or clear block", |state| state.fences[1].block.0 = 100),
        ("Some(10500)", |state| state.fence_duration_ms = 499),
        ("train_count=1", |state| state.trains.truncate(1)),
        ("path_length=65", |state| state.trains[0].path.push(SegmentId(128))),
        ("unknown segment=200", |state| state.trains[1].path.push(SegmentId(200))),
        ("block=63, which is already held", |state| state.trains[1].path.push(SegmentId(127))),
        ("status=Active", |state| state.trains[0].permit[0].0 = 99),
        ("status=Active", |state| state.trains[0].permit[1].0 = 100),
        ("status=Active", |state| state.trains[0].permit = (0..65).map(BlockId).collect()),
        ("status=Removing", |state| state.trains[1].permit.push(BlockId(0))),
        ("status=Removing", |state| state.counted_time_ms -= 1),
        ("status=Removed", |state| (state.trains[0].status, state.trains[0].permit) = (TrainStatus::Removed, Vec::new())),
        ("restrictions are not", |state| state.restrictions[1].id.0 = 0),
        ("restriction=0", |state| state.restrictions[0].restriction = Restriction::StopTrain { train: TrainId(2) }),
        ("restriction=0", |state| state.restrictions[0].restriction = Restriction::Closure { blocks: Vec::new() }),
        ("restriction=0", |state| state.restrictions[0].restriction = Restriction::SpeedLimit { blocks: vec![BlockId(0)], speed_kmh: 0 }),
        ("name dispatcher=2", |state| state.restrictions[2].owner.0 = 2),
        ("more than 2 restrictions", |state| state.restrictions[2].owner.0 = 0),
        ("proposals are not", |state| state.proposals[1].dispatcher.0 = 0),
        ("9999", |state| state.proposals[0].expires_at_ms = 9999),
        ("70001", |state| state.proposals[0].expires_at_ms = 70_001),
        ("ShowTrain", |state| state.proposals[0].command = Command::ShowTrain { train: TrainId(0) }),
        ("PermitOnSight", |state| state.proposals[0].command = Command::PermitOnSight { train: TrainId(0), blocks: Vec::new() }),
        ("more than 1 proposals", |state| (state.proposals[1].dispatcher.0, state.proposals[1].command) = (0, Command::BeginRemoval { train: TrainId(0) })),
        ("passages are not", |state| state.passages[1].block.0 = 63),
        ("unknown train=2", |state| state.passages[1].train.0 = 2),
        ("invalid block, speed", |state| state.passages[1].block.0 = 100),
        ("speed_kmh: 0", |state| state.passages[0].speed_kmh = 0),
        ("speed_kmh: 41", |state| state.passages[0].speed_kmh = 41),
        ("or closure", |state| state.passages[0].closure = Some(RestrictionId(1))),
        ("hands over", |state| state.passages[0].is_handover = true),
        ("another receiver", |state| { state.trains[1].status = TrainStatus::Active; state.passages.push(build_passage(1, 64, true)) }),
        ("1 passages outside its path", |state| state.passages.push(build_passage(1, 64, false))),
        ("65 passages outside its path", |state| (state.trains[1].status, state.passages) = (TrainStatus::Active, (0..65).map(|block| build_passage(1, block, false)).collect())),
        ("lifted buckets", |state| state.lifted_buckets = vec![1, 1]),
        ("without a removal", |state| state.removals.clear()),
        ("is repeated", |state| state.removals[0].creation.serial.number = 2),
        ("next_serial=0.3", |state| state.next_serial.number = 3),
        ("invalid train, segment", |state| state.withholdings[0].segment.0 = 142),
        ("since_ms: 10001", |state| state.withholdings[0].since_ms += 1),
        ("invalid train or number", |state| state.ticket_count = 0),
        ("renewed_at_ms: 1999", |state| state.tickets[0].renewed_at_ms -= 1),
        ("expiry_count: 200", |state| state.tickets[0].expiry_count = 200),
        ("unknown or repeated block", |state| state.tickets[0].entries[0].segment.0 = 160),
        ("block or leader", |state| state.yield_orders[0].leader = Some(TrainId(1))),
        ("do not ascend", |state| state.successions[0].successors[0].0 = 80),
        ("held or retired", |state| state.successions[0].retired.0 = 5),
        ("names are not", |state| state.names[1].train.0 = 0),
        ("unknown train, or", |state| state.names[1].train.0 = 2),
        ("repeated name", |state| state.names[0].name = "IC 7".into()),
        ("éx", |state| state.names[0].name.push('x')),
        ("name: \"\"", |state| state.names[0].name.clear()),
        ("IC 7\\n", |state| state.names[1].name.push('\n')),
        ("reasons are not", |state| state.reasons[1].id.0 = 0),
        ("unknown restriction", |state| state.reasons[1].id.0 = 3),
        ("xy", |state| state.reasons[0].reason.push('y')),
        ("Flood", |state| state.reasons[1].reason.push('\u{202e}')),
    ];
    let configuration = build_configuration();
    for (expected, corrupt) in cases {
        let mut snapshot = build_snapshot();
        corrupt(&mut snapshot);
        let message = snapshot
            .validate(&configuration)
            .expect_err(expected)
            .to_string();
        assert!(
            message.contains(expected),
            "expected {expected:?} in {message:?}"
        );
    }
}
