//! The change that names another release.

use crate::driver::*;
use crate::inputs::{TRAINS, create_move};
use crate::notifications::connect_subscribed;
use crate::reconfiguration::Fixture;
use vumara_change::{Amendment, Change, ChangeRefusal, ClusterReply, UpgradeChange};
use vumara_consensus::ExecutionEvent;
use vumara_protocol::frame::ReplicaFrame;
use vumara_protocol::{
    Digest, KEY_ACTIVATION_TICKS, PERIOD_TICKS, Release, ReplicaId, ScheduledUpgrade,
    TrialStatement,
};

fn create_release(version: &str) -> Release {
    Release {
        program_digest: Digest([7; 32]),
        version: version.into(),
        state_version: 4,
    }
}

/// Returns an upgrade to `release` with the signatures of `signer_indexes` for `configuration_number`.
fn prepare_upgrade(
    fixture: &Fixture,
    release: Release,
    configuration_number: u32,
    signer_indexes: &[usize],
) -> Change {
    let statement = TrialStatement {
        configuration_number,
        release,
    };
    let signers = signer_indexes.iter().map(|&it| ReplicaId::new(it).unwrap());
    let sign = |signer| statement.sign(&fixture.replica.deployment.get_identity(signer));
    Change {
        upgrade: Some(UpgradeChange {
            trial_signatures: signers.map(|signer| (signer, sign(signer))).collect(),
            release: statement.release,
        }),
        ..fixture.prepare_change(Default::default(), |_| {})
    }
}

fn find_scheduled(replica: &Replica) -> Option<ScheduledUpgrade> {
    replica.events.iter().find_map(|event| match event {
        ExecutionEvent::UpgradeScheduled(upgrade) => Some(upgrade.clone()),
        _ => None,
    })
}

#[test]
fn an_upgrade_needs_5_statements_for_its_program_and_configuration_and_changes_nothing_else() {
    let mut fixture = Fixture::start(get_tables());
    let (release, signers) = (create_release("9.0.0"), [0, 1, 2, 3, 4]);
    let valid = prepare_upgrade(&fixture, release.clone(), 0, &signers);
    let mut other_program = valid.clone();
    other_program
        .upgrade
        .as_mut()
        .unwrap()
        .release
        .program_digest = Digest([8; 32]);
    let add_train = |amendment: &mut Amendment| amendment.device_counts[1] += 1;
    let combined = Change {
        upgrade: valid.upgrade.clone(),
        ..fixture.prepare_change(Default::default(), add_train)
    };
    for change in [
        prepare_upgrade(&fixture, release.clone(), 0, &[0, 1, 2, 3]),
        prepare_upgrade(&fixture, release.clone(), 0, &[0, 1, 2, 3, 3]),
        prepare_upgrade(&fixture, release.clone(), 1, &signers),
        prepare_upgrade(&fixture, create_release("9.0\n"), 0, &signers),
        other_program,
        combined,
    ] {
        let expected = ClusterReply::Refused(ChangeRefusal::InvalidUpgrade);
        assert_eq!(fixture.confirm_change(&change), expected, "{change:?}");
    }
    assert_eq!(find_scheduled(&fixture.replica), None);

    let ClusterReply::Pending { link } = fixture.confirm_change(&valid) else {
        panic!("an upgrade is pending until its first tick");
    };
    let (scheduled, tick) = (
        find_scheduled(&fixture.replica).unwrap(),
        fixture.replica.last_batch.tick,
    );
    assert_eq!(
        (scheduled.last_tick + 1, &scheduled.release),
        (link.first_tick, &release)
    );
    assert!(scheduled.last_tick.is_multiple_of(PERIOD_TICKS));
    assert!((1..=PERIOD_TICKS).contains(&(scheduled.last_tick - tick - KEY_ACTIVATION_TICKS)));

    let next = fixture.prepare_change(Default::default(), add_train);
    let expected = ClusterReply::Refused(ChangeRefusal::Unpublished { number: 1 });
    assert_eq!(fixture.confirm_change(&next), expected);
    let mut restored = Replica::start();
    restored.restore_image(fixture.replica.take_snapshot());
    assert_eq!(find_scheduled(&restored), Some(scheduled));
}

#[test]
fn the_last_batch_notifies_a_train_whose_answer_is_unchanged() {
    let mut fixture = Fixture::start(get_tables());
    let change = prepare_upgrade(&fixture, create_release("9.0.0"), 0, &[0, 1, 2, 3, 4]);
    fixture.confirm_change(&change);
    let last_tick = find_scheduled(&fixture.replica).unwrap().last_tick;
    let request = create_move(TRAINS[0], fixture.take_sequence(TRAINS[0]), &[0]);
    let replica = &mut fixture.replica;
    let link = connect_subscribed(replica);
    replica.send_input(link, &request);
    replica.execute_batch([request]);
    let mut notified_ticks = Vec::new();
    while replica.last_batch.tick < last_tick {
        replica.execute_batch([]);
        replica.poll_executor();
        let bytes = replica.read_bytes(link);
        let mut remainder = &bytes[..];
        while let Some(frame) = ReplicaFrame::parse(&mut remainder).unwrap() {
            if let ReplicaFrame::Notification(_) = frame {
                notified_ticks.push(replica.last_batch.tick);
            }
        }
    }
    assert_eq!(notified_ticks, [last_tick]);
}
