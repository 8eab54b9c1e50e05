//! Soundness and tightness on random histories. `VUMARA_HISTORY_SEED_COUNT` sets their number.

use crate::service::{Entry, Service};
use crate::workload::Workload;
use rand::RngExt;
use rand::seq::IndexedRandom;
use rayon::prelude::*;
use std::collections::BTreeSet;
use vumara_authority::{CommandReply, Encoding, SwitchReply, TrainReply};
use vumara_protocol::{DeviceClass, Outcome};

const BATCH_COUNT: u32 = 300;

fn iter_seeds() -> impl ParallelIterator<Item = u64> {
    let count = std::env::var("VUMARA_HISTORY_SEED_COUNT").map_or(100, |it| it.parse().unwrap());
    (0..count).into_par_iter()
}

fn create_lossy_workload(seed: u64) -> Workload {
    Workload::new(seed, [0.0, 0.02, 0.1, 0.3, 0.7][seed as usize % 5])
}

fn assert_no_violation(service: &Service, seed: u64) {
    let report = service.check_history();
    assert_eq!(report.violations.first(), None, "seed={seed}");
    assert!(report.statistics.certificate_count > 0, "seed={seed}");
}

/// Turns some of `devices` into unrecorded ones.
fn omit_random_devices(workload: &mut Workload, devices: [u32; 3]) {
    let Service {
        header, entries, ..
    } = &mut workload.service;
    for device in devices {
        if workload.random.random() {
            header.unrecorded_devices.push(device..device + 1);
        }
    }
    entries.retain(|(_, entry)| !header.is_unrecorded(entry.get_device()));
}

/// Iterates over the debug representations of the decisions.
fn iter_decisions(service: &Service) -> impl Iterator<Item = String> {
    service.entries.iter().filter_map(|(_, entry)| {
        let Entry::Certificate(certificate) = entry else {
            return None;
        };
        let answer = &certificate.answer;
        Some(
            match service.header.roster.classify_device(answer.device)? {
                _ if answer.decision.is_empty() => format!("{:?}", answer.outcome),
                DeviceClass::Train(_) => {
                    format!("{:?}", TrainReply::decode(&answer.decision).ok()?)
                }
                DeviceClass::Dispatcher(index)
                    if (service.header.controllers.iter()).any(|it| it.0.0 == index) =>
                {
                    format!("{:?}", SwitchReply::decode(&answer.decision).ok()?)
                }
                _ => format!("{:?}", CommandReply::decode(&answer.decision).ok()?),
            },
        )
    })
}

#[test]
fn correct_histories_with_lost_answers_and_superseded_inputs_pass() {
    let collect_decisions = |seed| {
        let mut workload = create_lossy_workload(seed);
        workload.run_batches(BATCH_COUNT);
        assert_no_violation(&workload.service, seed);
        let decisions = iter_decisions(&workload.service).filter(|_| seed < 100);
        decisions.collect::<Vec<_>>()
    };
    let decisions: BTreeSet<_> = iter_seeds().flat_map_iter(collect_decisions).collect();
    let cases = "PathEnd|Unmarked|obstacle: Held|obstacle: Closed|obstacle: Occupied|obstacle: Unknown|\
        AwaitingClear|is_on_sight: true|is_stopped: true|is_removed: true|BlockHeld|BlockClosed|\
        BlockNotOccupied|FirstBlockNotHeld|SegmentMismatch|Disconnected|RemovalTooEarly|\
        status: Removed|TooManyProposals|TooManyRestrictions|is_in_force: false|KeysRevoked|SessionMismatch|\
        LayoutMismatch|UnknownClosure|InvalidGiver|BlockNotHeld|HandoverPending|NameInUse|UnprintableText|\
        InvalidLeader|holder: TrainId(4294967295)|queue_position: 1|yield_order: Some|removal_serial: Some|\
        SpeedTooHigh|is_handover: true|detection: Occupied, speed_limit_kmh: Some(21)|[Proposal|reason: \"a";
    for case in cases.split('|') {
        assert!(
            decisions.iter().any(|it| it.contains(case)),
            "no reply has case={case}"
        );
    }
}

#[test]
fn correct_histories_of_an_area_pass() {
    let collect_decisions = |seed: u64| {
        let mut workload = Workload::in_area(seed, [0.0, 0.02, 0.1, 0.3, 0.7][seed as usize % 5]);
        workload.run_batches(BATCH_COUNT / 3);
        match seed % 4 {
            0 => workload.restart_recording(),
            1 => _ = workload.change_parameters(),
            _ => {}
        }
        workload.run_batches(BATCH_COUNT);
        assert_no_violation(&workload.service, seed);
        Vec::from_iter(iter_decisions(&workload.service).filter(|_| seed < 100))
    };
    // These list a handover's passage whose block was given back unused.
    let seeds = iter_seeds().chain([870, 1_997]);
    let decisions: BTreeSet<_> = seeds.flat_map_iter(collect_decisions).collect();
    for case in [
        "Ready",
        "Due {",
        "Queued {",
        "NotAuthorized",
        "TrainId(4294967295)",
    ] {
        assert!(
            decisions.iter().any(|it| it.contains(case)),
            "no reply has case={case}"
        );
    }
}

#[test]
fn correct_histories_with_controlled_switches_pass() {
    let collect_decisions = |seed: u64| {
        let mut workload =
            Workload::with_switches(seed, [0.0, 0.02, 0.1, 0.3, 0.7][seed as usize % 5]);
        workload.run_batches(BATCH_COUNT / 3);
        match seed % 7 {
            0 => workload.restart_recording(),
            1 => _ = workload.change_parameters(),
            _ => {}
        }
        workload.run_batches(BATCH_COUNT);
        if seed % 7 == 2 {
            let roster = workload.service.header.roster;
            let first_train = roster.sensor_count;
            let devices = [
                first_train,
                first_train + roster.train_count,
                roster.device_count() - 1,
            ];
            omit_random_devices(&mut workload, devices);
        }
        assert_no_violation(&workload.service, seed);
        Vec::from_iter(iter_decisions(&workload.service).filter(|_| seed < 100))
    };
    let decisions: BTreeSet<_> = iter_seeds().flat_map_iter(collect_decisions).collect();
    let cases = "Idle|Deferred|Mismatch|positions: []|positions: [Switch|clamps: [Switch|command: Some|\
        SwitchClamped|UnknownSwitch|Refused(BlockHeld { holder|TrainId(4294967294)|Controller(";
    for case in cases.split('|') {
        assert!(
            decisions.iter().any(|it| it.contains(case)),
            "no reply has case={case}"
        );
    }
}

#[test]
fn correct_histories_with_a_change_of_the_parameters_pass() {
    let run_seed = |&seed: &u64| {
        let mut workload = create_lossy_workload(seed);
        workload.run_batches(BATCH_COUNT / 3);
        let is_changed = workload.change_parameters();
        workload.run_batches(BATCH_COUNT);
        assert_no_violation(&workload.service, seed);
        is_changed
    };
    let changed_count = iter_seeds().filter(run_seed).count();
    assert!(
        4 * changed_count > iter_seeds().count(),
        "changed_count={changed_count}"
    );
}

#[test]
fn correct_histories_that_start_with_existing_state_pass() {
    iter_seeds().for_each(|seed| {
        let mut workload = create_lossy_workload(seed);
        workload.run_batches(BATCH_COUNT / 3);
        workload.restart_recording();
        workload.run_batches(BATCH_COUNT);
        assert_no_violation(&workload.service, seed);
    });
}

#[test]
fn correct_histories_with_unrecorded_devices_pass() {
    iter_seeds().for_each(|seed| {
        let mut workload = create_lossy_workload(seed);
        workload.run_batches(BATCH_COUNT);
        let roster = workload.service.header.roster;
        let first_train = roster.sensor_count;
        omit_random_devices(
            &mut workload,
            [5, first_train + 1, first_train + roster.train_count],
        );
        assert_no_violation(&workload.service, seed);
    });
}

/// Changes one byte in a decision for a train, and returns whether the checker notices.
fn is_mutation_detected(workload: &mut Workload) -> bool {
    let Workload {
        service, random, ..
    } = workload;
    let roster = service.header.roster;
    let candidates =
        (service.entries.iter().enumerate()).filter_map(|(index, (_, entry))| match entry {
            Entry::Certificate(it) if it.answer.outcome == Outcome::Executed => {
                Some((index, &it.answer))
            }
            _ => None,
        });
    let candidates: Vec<_> = candidates
        .filter(|(_, answer)| {
            matches!(
                roster.classify_device(answer.device),
                Some(DeviceClass::Train(_))
            )
        })
        .collect();
    let (index, answer) = loop {
        let (index, answer) = *candidates.choose(random).unwrap();
        let mut answer = answer.clone();
        let byte_index = random.random_range(0..answer.decision.len());
        answer.decision[byte_index] ^= random.random_range(1..8);
        let is_plausible = TrainReply::decode(&answer.decision).is_ok_and(|reply| {
            (reply.authority.iter())
                .all(|held| service.header.layout.contains_segment(held.segment))
        });
        if is_plausible && answer.decision[byte_index] < 128 {
            break (index, answer);
        }
    };
    let reply = TrainReply::decode(&answer.decision);
    let mutated = Entry::Certificate(service.certify_answer(answer));
    let original = std::mem::replace(&mut service.entries[index].1, mutated);
    let is_detected = service.check_history().violation_count > 0;
    if let (false, Entry::Certificate(certificate)) = (is_detected, &original) {
        let original_reply = TrainReply::decode(&certificate.answer.decision);
        println!("undetected: original={original_reply:?} mutated={reply:?}");
    }
    service.entries[index].1 = original;
    is_detected
}

fn compute_detection_rate(create_workload: fn(u64, f64) -> Workload, loss_probability: f64) -> f64 {
    let results: Vec<bool> = (iter_seeds().flat_map_iter(|seed| {
        let mut workload = create_workload(seed, loss_probability);
        workload.run_batches(BATCH_COUNT / 2);
        (0..10).map(move |_| is_mutation_detected(&mut workload))
    }))
    .collect();
    let rate = results.iter().filter(|it| **it).count() as f64 / results.len() as f64;
    println!(
        "loss_probability={loss_probability} mutation_count={} detection_rate={rate}",
        results.len()
    );
    rate
}

#[test]
fn every_altered_reply_to_a_train_is_detected_if_no_answer_is_lost() {
    assert_eq!(compute_detection_rate(Workload::new, 0.0), 1.0);
}

#[test]
fn most_altered_replies_to_trains_are_detected_if_a_tenth_of_the_answers_are_lost() {
    assert!(compute_detection_rate(Workload::new, 0.1) > 0.9);
}

#[test]
fn nearly_every_altered_reply_in_an_area_is_detected_if_no_answer_is_lost() {
    assert!(compute_detection_rate(Workload::in_area, 0.0) > 0.98);
}

#[test]
fn nearly_every_altered_reply_under_switch_control_is_detected_if_no_answer_is_lost() {
    assert!(compute_detection_rate(Workload::with_switches, 0.0) > 0.97);
}
