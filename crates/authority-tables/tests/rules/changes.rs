//! Changes and recovery (rules 27 and 28).

use std::sync::Arc;

use vumara_authority::*;

use crate::fixture::*;

#[test]
fn higher_limits_revive_no_report_or_withholding() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..1);
    fixture.authority.open_session(TrainId(0));
    fixture.advance_time(121_000);
    fixture.send_reports([1], SensorState::Clear);
    fixture.advance_time(6_001);
    fixture.configuration.parameters.report_max_age_ms = 60_000;
    assert_eq!(
        fixture.authority.apply_change(&fixture.configuration, &[]),
        Ok(())
    );
    let snapshot = fixture.authority.export_snapshot();
    assert_eq!(snapshot.withholdings, []);
    assert_eq!(snapshot.blocks[1], BlockRecord::Silent);
    assert_eq!(snapshot.releases[1].released_at_ms, START_MS + 121_000);
}

#[test]
fn restrictions_inherit_a_shared_successor_once() {
    let mut fixture = Fixture::new();
    let successions = [1, 2].map(|block| Succession {
        retired: BlockId(block),
        successors: build_blocks([BLOCK_COUNT]),
        is_complete: block == 1,
    });
    fixture.impose_restriction(7, build_closure(0..3));
    fixture.configuration.layout = Arc::new(Layout::straight_line(BLOCK_COUNT + 1));
    assert_eq!(
        fixture
            .authority
            .apply_change(&fixture.configuration, &successions),
        Ok(())
    );
    let restrictions = fixture.authority.export_snapshot().restrictions;
    assert_eq!(
        restrictions[0].restriction,
        build_closure([0, 2, BLOCK_COUNT])
    );
    let refusal = RequestRefusal::BlockClosed {
        block: BlockId(BLOCK_COUNT),
        id: RestrictionId(7),
    };
    let reply = fixture.send_register(0, build_path([BLOCK_COUNT]));
    assert_eq!(reply.outcome, Outcome::Refused(refusal));
}

#[test]
fn stop_follows_a_long_chain_of_successions() {
    let mut fixture = Fixture::new();
    let last_block = BLOCK_COUNT - 1;
    let mut snapshot = fixture.authority.export_snapshot();
    snapshot
        .successions
        .extend((1..=last_block).map(|block| Succession {
            retired: BlockId(block - 1),
            successors: build_blocks([block]),
            is_complete: block != last_block,
        }));
    fixture.authority = vumara_authority_tables::restore(&fixture.configuration, &snapshot);
    let build_stop = |block| Restriction::StopBlocks {
        blocks: build_blocks([block]),
    };
    let reply = fixture.send_command(0, &build_impose(0, build_stop(0)));
    let CommandReply::PartlyImposed { removed_blocks, .. } = reply else {
        panic!("expected PartlyImposed, got {reply:?}");
    };
    assert_eq!(removed_blocks, [BlockId(0)]);
    let restrictions = fixture.authority.export_snapshot().restrictions;
    assert_eq!(restrictions[0].restriction, build_stop(last_block));
}

#[test]
fn recovery_stops_held_permit_blocks_under_unused_identifiers() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..1);
    fixture.confirm_command(&build_permit(0, [1, 2]));
    fixture.send_move(0, build_path(0..2));
    fixture.impose_restriction(u32::MAX - 1, build_closure([9]));
    fixture.authority.apply_recovery(Recovery {
        epoch: 1,
        may_have_lost_answers: true,
        fence_duration_ms: 0,
    });
    let records = fixture.authority.export_snapshot().restrictions.into_iter();
    let restrictions: Vec<_> = records
        .map(|record| (record.id.0, record.restriction))
        .collect();
    let blocks = build_blocks([1]);
    let expected = [
        (u32::MAX - 2, Restriction::StopBlocks { blocks }),
        (u32::MAX - 1, build_closure([9])),
        (u32::MAX, Restriction::StopAll),
    ];
    assert_eq!(restrictions, expected);
}
