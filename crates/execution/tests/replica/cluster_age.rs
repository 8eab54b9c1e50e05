//! What the changes of a long-lived cluster add to its regular work.

use crate::driver::get_tables;
use crate::reconfiguration::Fixture;
use crate::switches::create_switch_change;
use vumara_authority::BlockId;
use vumara_change::{CHANGE_PART_BYTES, ClusterCommand, ClusterReply, KeySchedule};
use vumara_layout::LayoutChange;
use vumara_protocol::input_codec::EncodedInputs;
use vumara_protocol::{Batch, BatchVersion};

fn measure_snapshot(fixture: &mut Fixture) -> usize {
    fixture.replica.take_snapshot().bytes.len()
}

#[test]
fn an_expired_proposal_leaves_the_snapshots_except_in_version_4() {
    for (version, is_kept) in [
        (BatchVersion::V4, true),
        (BatchVersion::V5, false),
        (BatchVersion::V6, false),
    ] {
        let mut fixture = Fixture::start_with_rules(get_tables(), version);
        let part = ClusterCommand::ProposeChange {
            byte_count: 2 * CHANGE_PART_BYTES as u32,
            offset: 0,
            bytes: vec![1; CHANGE_PART_BYTES],
        };
        assert_eq!(
            fixture.send_command::<ClusterReply>(0, &part),
            ClusterReply::PartStored
        );
        let mut measure_after_steps = |step_count| {
            for _ in 0..step_count {
                let (parent, inputs) = (fixture.replica.last_batch, EncodedInputs::encode(&[]));
                let batch = Batch::with_aged_height(
                    parent,
                    parent.tick + 1,
                    parent.time_ms,
                    parent.height,
                    vec![],
                    inputs,
                );
                let batch = batch.into_version(version);
                fixture.replica.last_batch = batch.id();
                fixture.replica.submit_batch(batch.into(), false);
            }
            measure_snapshot(&mut fixture)
        };
        assert!(measure_after_steps(50) > CHANGE_PART_BYTES);
        assert_eq!(measure_after_steps(20) > CHANGE_PART_BYTES, is_kept);
    }
}

/// Each change replaces the curve of one block, so the layout keeps its size.
#[test]
#[should_panic(expected = "the snapshot has grown")]
fn replaced_changes_leave_the_snapshots() {
    let mut fixture = Fixture::start(get_tables());
    let byte_counts = Vec::from_iter((0..10).map(|index| {
        let mut layout = create_switch_change(BlockId(1), 1, 1);
        let labels = layout.relabeled_blocks.get_mut(&BlockId(1)).unwrap();
        labels.details.links[0].curve_dm = Vec::from_iter((0..200).map(|x_dm| [x_dm, index]));
        fixture.apply_change(&fixture.prepare_change(layout, |_| {}));
        measure_snapshot(&mut fixture)
    }));
    assert!(
        byte_counts[9] < byte_counts[0] + 9 * 1_000,
        "the snapshot has grown: byte_counts={byte_counts:?}"
    );
}

#[test]
#[should_panic(expected = "ordering has the initial roster")]
fn ordering_follows_the_roster_of_a_change_after_a_restart() {
    let mut fixture = Fixture::start(get_tables());
    fixture.apply_change(
        &fixture.prepare_change(LayoutChange::default(), |it| it.device_counts[1] += 3),
    );
    let chain = fixture.replica.executor.state().unwrap().chain().clone();
    let expected = chain.current().roster;
    let cluster = KeySchedule::new(chain).create_ordering_cluster(None);
    assert_eq!(cluster.roster, expected, "ordering has the initial roster");
}
