use super::*;
use crate::message::{OwnerStatement, SetVersion};
use crate::test_support::{
    create_identities, create_input, create_report, create_set, create_set_with_clock, get_replica,
};
use vumara_protocol::{
    Answer, Certificate, DeviceId, Digest, Input, LinkSignature, Outcome, Signature, Vote,
};

fn apply_sets(ledger: &mut Ledger, sets: impl IntoIterator<Item = InputSet>) -> AppliedTick {
    let sets: Vec<_> = sets.into_iter().map(Arc::new).collect();
    let cluster = &create_identities()[0].cluster;
    ledger.apply_tick(cluster, Some(get_replica(0)), &Vec::from_iter(&sets))
}

/// Returns the inputs of the batch, after `owners` have each listed `inputs`.
fn list_inputs(ledger: &mut Ledger, owners: &[usize], inputs: &[Input]) -> Option<Vec<Input>> {
    let applied = apply_sets(
        ledger,
        owners.iter().map(|owner| create_set(*owner, inputs)),
    );
    applied.batch.map(|batch| batch.inputs().decode().unwrap())
}

fn create_ledger(seed: u64) -> Ledger {
    let tip = BatchId {
        tick: FIRST_TICK,
        ..BatchId::default()
    };
    Ledger::new(tip, seed, false)
}

#[test]
fn input_enters_one_batch_when_a_third_owner_has_listed_it() {
    let (mut ledger, inputs) = (create_ledger(1), [create_report(1, 1)]);
    assert_eq!(list_inputs(&mut ledger, &[5, 6], &inputs), None);
    assert_eq!(list_inputs(&mut ledger, &[5, 6], &inputs), None);
    assert_eq!(
        list_inputs(&mut ledger, &[0], &inputs),
        Some(inputs.to_vec())
    );
    assert_eq!(list_inputs(&mut ledger, &[1, 2, 3, 4], &inputs), None);
}

#[test]
fn listings_with_another_payload_do_not_add_up() {
    let header = create_input(100, InputKind::Request, 1, 1).header;
    let mut ledger = create_ledger(1);
    assert_eq!(
        list_inputs(&mut ledger, &[5, 6], &[Input::new(header, b"forged")]),
        None
    );
    assert_eq!(
        list_inputs(&mut ledger, &[0, 1], &[Input::new(header, b"honest")]),
        None
    );
}

#[test]
fn batch_holds_the_newest_input_of_a_slot_whatever_the_seed() {
    let batches = [1, 2].map(|seed| {
        let sets = (0..6).map(|owner| {
            let inputs =
                Vec::from_iter((0..50).map(|device| create_report(device, 1 + owner as u32 / 3)));
            create_set(owner, &inputs)
        });
        apply_sets(&mut create_ledger(seed), sets).batch.unwrap()
    });
    assert_eq!(batches[0], batches[1]);
    let expected = Vec::from_iter((0..50).map(|device| create_report(device, 2)));
    assert_eq!(batches[0].inputs().decode().unwrap(), expected);
}

#[test]
fn period_ends_with_a_batch_from_which_another_ledger_continues_alike() {
    let (mut ledger, inputs) = (create_ledger(1), [create_report(1, 1)]);
    for _ in 1..PERIOD_TICKS {
        assert_eq!(list_inputs(&mut ledger, &[0, 1], &inputs), None);
    }
    let applied = apply_sets(&mut ledger, []);
    assert_eq!(applied.unmatched_inputs, [inputs[0].header]);
    let mut other = Ledger::new(applied.batch.unwrap().id(), 2, false);
    for ledger in [&mut ledger, &mut other] {
        assert_eq!(list_inputs(ledger, &[2], &inputs), None);
        assert_eq!(list_inputs(ledger, &[3, 4], &inputs), Some(inputs.to_vec()));
    }
    assert_eq!(ledger.get_tip(), other.get_tip());
}

#[test]
fn tick_without_inputs_has_a_batch_if_3_owners_request_one() {
    for (request_count, expected) in [(2, false), (3, true)] {
        let sets = (0..7).map(|owner| InputSet {
            version: SetVersion::V6(OwnerStatement {
                requests_batch: owner < request_count,
                ..OwnerStatement::default()
            }),
            ..create_set(owner, &[])
        });
        let batch = apply_sets(&mut create_ledger(1), sets).batch;
        assert_eq!(batch.is_some(), expected, "request_count={request_count}");
    }
}

#[test]
fn two_owners_choose_neither_the_time_nor_the_aged_height() {
    for lie in [0, u64::MAX] {
        let sets = [lie, lie, 10, 11, 12]
            .into_iter()
            .enumerate()
            .map(|(owner, value)| InputSet {
                wall_clock_ms: value,
                aged_height: value,
                ..create_set(owner, &[create_report(1, 1)])
            });
        let batch = apply_sets(&mut create_ledger(1), sets).batch.unwrap();
        assert!(
            (10..=12).contains(&batch.id().time_ms) && (10..=12).contains(&batch.aged_height())
        );
    }
}

#[test]
fn malformed_set_counts_as_empty() {
    let inputs = [create_report(1, 1)];
    let mut sets = Vec::from_iter((0..3).map(|owner| create_set(owner, &inputs)));
    sets[2].inputs.bytes.push(0xff);
    assert_eq!(apply_sets(&mut create_ledger(1), sets).batch, None);
}

#[test]
fn first_batch_extends_the_highest_valid_certificate_of_version_1() {
    let identities = create_identities();
    let create_id = |tick| BatchId {
        tick,
        height: 3,
        ..BatchId::default()
    };
    let create_sets = |count: usize| {
        let certificates = [(7, 5), (9, 5), (99, 4), (8, 5), (1, 5)].map(|(tick, signer_count)| {
            let statement = Statement::Notarize(create_id(tick));
            let votes = identities[..signer_count]
                .iter()
                .map(|identity| Vote::sign(identity, statement));
            Certificate {
                statement,
                signatures: votes.map(|vote| (vote.signer, vote.signature)).collect(),
            }
        });
        (certificates.into_iter().take(count).enumerate()).map(|(owner, certificate)| InputSet {
            predecessor: Some(certificate),
            ..create_set(owner, &[])
        })
    };
    let mut ledger = Ledger::new(BatchId::default(), 1, true);
    while ledger.get_applied_tick() <= LAST_PREDECESSOR_TICK {
        assert_eq!(apply_sets(&mut ledger, []).batch, None);
    }
    assert_eq!(apply_sets(&mut ledger, create_sets(4)).batch, None);
    let batch = apply_sets(&mut ledger, create_sets(5)).batch.unwrap();
    assert_eq!((batch.parent(), batch.id().height), (create_id(9), 4));
}

#[test]
fn large_tick_yields_the_inputs_with_three_listings_in_slot_order() {
    let reports: Vec<_> = (0..40_000)
        .map(|index| create_report(3 * index, 1))
        .collect();
    let expected: Vec<_> = reports.iter().step_by(2).cloned().collect();
    let mut ledger = create_ledger(1);
    let sets = [
        create_set(0, &reports),
        create_set(3, &expected),
        create_set(6, &reports),
    ];
    let batch = apply_sets(&mut ledger, sets).batch.unwrap();
    assert_eq!(batch.inputs().decode().unwrap(), expected);

    while !is_period_end(ledger.get_applied_tick() + 1) {
        apply_sets(&mut ledger, []);
    }
    let mut unmatched = apply_sets(&mut ledger, [create_set(0, &reports)]).unmatched_inputs;
    unmatched.sort_by_key(InputHeader::slot);
    assert!(
        unmatched
            .into_iter()
            .eq(reports.iter().skip(1).step_by(2).map(|input| input.header))
    );
    assert_eq!(list_inputs(&mut ledger, &[1, 2], &reports), None);
}

#[test]
fn batch_has_the_highest_version_of_the_included_sets() {
    for (old, new, max_old_flags) in [
        (SetVersion::V2, SetVersion::V3, 1),
        (SetVersion::V2, SetVersion::default(), 1),
        (SetVersion::V3, SetVersion::default(), 3),
        (SetVersion::V4(Default::default()), SetVersion::default(), 5),
    ] {
        for new_set_count in [0, 1, 5] {
            let get_version = |owner| if owner < new_set_count { &new } else { &old };
            let sets = (0..5).map(|owner| {
                let set = InputSet {
                    version: get_version(owner).clone(),
                    ..create_set(owner, &[create_report(1, 1)])
                };
                let bytes = borsh::to_vec(&set).unwrap();
                // The older program rejects a set with higher flags.
                assert_eq!(bytes[25] > max_old_flags, set.version == new);
                borsh::from_slice(&bytes).unwrap()
            });
            let batch = apply_sets(&mut create_ledger(1), sets).batch.unwrap();
            assert_eq!(batch.version(), get_version(0).to_batch_version());
        }
    }
}

/// A device has restarted, and the opens of both its processes match in one tick.
#[test]
fn displaced_open_matches_again_in_its_period_unless_the_tick_is_of_version_2() {
    let opens = [1, 2].map(|nonce| {
        let header = InputHeader {
            reference_height: nonce,
            ..create_input(1, InputKind::Open, 0, 0).header
        };
        [Input::new(header, &[])]
    });
    for is_version_3 in [true, false] {
        let mut ledger = create_ledger(1);
        let sets = (0..6).map(|owner| InputSet {
            version: if is_version_3 {
                SetVersion::V3
            } else {
                SetVersion::V2
            },
            ..create_set(owner, &opens[owner / 3])
        });
        let applied = apply_sets(&mut ledger, sets);
        assert_eq!(applied.batch.unwrap().inputs().decode().unwrap(), opens[0]);
        let expected = Vec::from_iter(is_version_3.then_some(opens[1][0].header));
        assert_eq!(applied.displaced_inputs, expected);
        assert_eq!(list_inputs(&mut ledger, &[3, 4], &opens[1]), None);
        assert_eq!(
            list_inputs(&mut ledger, &[5], &opens[1]),
            is_version_3.then(|| opens[1].to_vec())
        );
    }
}

fn create_command() -> Input {
    Input::new(create_input(100, InputKind::Command, 1, 1).header, &[1])
}

/// Owner 0 lists after an outage. The set of owner 1 is from before it, and 5 and 6 deny it.
#[test]
fn command_of_a_single_stalled_owner_counts_only_when_it_is_listed_again() {
    let (mut ledger, inputs) = (create_ledger(1), [create_report(1, 1), create_command()]);
    let sets = [
        create_set_with_clock(0, &inputs, 80_000, true),
        create_set_with_clock(1, &[], 0, false),
        create_set_with_clock(5, &inputs, 0, false),
        create_set_with_clock(6, &inputs, 0, true),
    ];
    let applied = apply_sets(&mut ledger, sets);
    assert_eq!(
        applied.batch.unwrap().inputs().decode().unwrap(),
        inputs[..1]
    );
    assert_eq!(applied.displaced_inputs, [inputs[1].header]);
    let sets = [0, 1].map(|owner| create_set_with_clock(owner, &inputs, 80_100, false));
    let batch = apply_sets(&mut ledger, sets).batch.unwrap();
    assert_eq!(batch.inputs().decode().unwrap(), inputs[1..]);
    let clocks = batch.owner_clocks().unwrap();
    assert_eq!(clocks.readings_ms[..3], [Some(80_100), Some(80_100), None]);
    assert!(clocks.stalled_listers.is_empty());
}

/// The faulty owners complete the command in a later tick, with sets of an earlier version.
#[test]
fn batch_names_the_stalled_listers_of_its_whole_period() {
    let (mut ledger, inputs) = (create_ledger(1), [create_command()]);
    let sets = [
        create_set_with_clock(0, &inputs, 80_000, true),
        create_set_with_clock(5, &[], 0, true),
        create_set_with_clock(6, &[], 0, true),
    ];
    assert_eq!(apply_sets(&mut ledger, sets).batch, None);
    let sets = [5, 6].map(|owner| InputSet {
        version: SetVersion::V3,
        ..create_set(owner, &inputs)
    });
    let batch = apply_sets(&mut ledger, sets).batch.unwrap();
    let clocks = batch.owner_clocks().unwrap();
    assert_eq!(clocks.readings_ms[0], Some(80_000));
    assert_eq!(clocks.stalled_listers, ReplicaMask::of(get_replica(0)));
}

#[test]
fn ledger_that_continues_from_a_period_end_states_the_same_clocks() {
    let mut ledger = create_ledger(1);
    let create_sets = |owners: std::ops::Range<usize>| {
        owners.map(|owner| create_set_with_clock(owner, &[create_command()], 7, true))
    };
    (0..PERIOD_TICKS).for_each(|_| drop(apply_sets(&mut ledger, create_sets(0..3))));
    let mut continued = Ledger::new(ledger.get_tip().unwrap(), 2, false);
    assert_eq!(
        apply_sets(&mut continued, create_sets(3..6)).batch.unwrap(),
        apply_sets(&mut ledger, create_sets(3..6)).batch.unwrap()
    );
}

#[test]
fn an_observer_is_revoked_once_3_sets_state_it() {
    let lists = [vec![5, 5, 5, 9], vec![5, 9], vec![], vec![7], vec![9, 7]];
    let sets = lists
        .into_iter()
        .enumerate()
        .map(|(owner, revoked_observers)| {
            let statement = OwnerStatement {
                revoked_observers,
                ..OwnerStatement::default()
            };
            let set = InputSet {
                version: SetVersion::V6(statement),
                ..create_set(owner, &[])
            };
            borsh::from_slice::<InputSet>(&borsh::to_vec(&set).unwrap()).unwrap()
        });
    let mut ledger = create_ledger(1);
    assert_eq!(apply_sets(&mut ledger, sets.clone().take(4)).batch, None);
    assert_eq!(
        apply_sets(&mut ledger, sets)
            .batch
            .unwrap()
            .revoked_observers(),
        [9]
    );
}

#[test]
fn link_signatures_form_a_batch_once_3_sets_have_the_same_answer() {
    let create_signed_set = |(owner, height): (usize, u64)| {
        let answer = Answer {
            device: DeviceId(0),
            input_digest: Digest::default(),
            outcome: Outcome::Executed,
            session: 0,
            height,
            batch_time_ms: 0,
            decision: Vec::new(),
        };
        let signature = Signature([owner as u8; _]);
        InputSet {
            version: SetVersion::V6(OwnerStatement {
                link_signature: Some(Arc::new(LinkSignature { answer, signature })),
                ..OwnerStatement::default()
            }),
            ..create_set(owner, &[])
        }
    };
    let sets = [9, 9, 4, 4, 4]
        .into_iter()
        .enumerate()
        .map(create_signed_set);
    let mut ledger = create_ledger(1);
    assert_eq!(apply_sets(&mut ledger, sets.clone().take(4)).batch, None);
    let batch = apply_sets(&mut ledger, sets).batch.unwrap();
    let signatures = batch.link_signatures().unwrap();
    let signers = Vec::from_iter(signatures.proofs.iter().map(|it| it.replica.index()));
    assert_eq!((signatures.answer.height, signers), (4, vec![2, 3, 4]));
    assert_eq!(
        borsh::from_slice::<Batch>(&borsh::to_vec(&batch).unwrap()).unwrap(),
        *batch
    );
}
