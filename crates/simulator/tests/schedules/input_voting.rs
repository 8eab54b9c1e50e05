//! Inputs and batch time under false input sets.

use crate::support::*;
use std::sync::Arc;
use vumara_authority::{Detection, Encoding, TrainReply};
use vumara_consensus::message::Message;
use vumara_protocol::{DeviceClass, ReplicaMask, Statement};
use vumara_simulator::{CLIENT_COUNT, Delivery, Fault, Healing, LinkSet, MILLISECOND, SECOND};

/// X and Y send empty sets at once, and A has no device connections. The first 5 sets of every
/// view give each input 2 votes.
#[test]
fn leader_waits_for_late_sets_when_the_first_five_starve_an_input() {
    let mut cluster = Cluster::start(create_config());
    for client_index in 0..CLIENT_COUNT {
        let replicas = to_mask(&[A, X, Y]);
        cluster.simulation.begin_fault(Fault::DeviceIsolation {
            client_index,
            replicas,
        });
    }
    cluster.set_filter(&[], |from, leader, message| {
        let is_late = from == D || from == E || (from == C && (leader == D || leader == E));
        match message {
            Message::InputSet(_) if is_late => Delivery::Delay(5 * MILLISECOND),
            _ => Delivery::Deliver,
        }
    });
    let answer_count = cluster.simulation.answers().len();
    cluster.simulation.run_for(3 * SECOND);
    assert!(cluster.simulation.answers().len() > answer_count + 50);
    assert!(cluster.finish().max_wait_us < 200 * MILLISECOND);
}

/// A signs its set before a stall of 10 minutes, and X and Y report old clock readings. The batch
/// gets the old time, at which every old `Clear` would be fresh.
#[test]
fn old_clear_report_is_not_fresh_in_a_batch_with_an_old_time() {
    const STALL_MS: u64 = 600_000;
    let mut cluster = Cluster::start(create_config());
    let view = cluster.find_future_view(X);
    let is_stalled = std::rc::Rc::new(std::cell::Cell::new(true));
    let is_stalled_in_filter = is_stalled.clone();
    cluster.set_filter(&CORRECT, move |from, to, message| {
        drop_if(match get_statement(message) {
            Some(statement) if statement.view() >= view => is_faulty(from),
            Some(Statement::Notarize(batch))
                if batch.view == view - 1 && !matches!(message, Message::Proposal(_)) =>
            {
                is_stalled_in_filter.get() && [B, C, D, E].contains(&to)
            }
            _ => false,
        })
    });
    cluster.wait_until(|cluster| cluster.log.find_set(A, view).is_some());
    let pause = cluster.simulation.begin_fault(Fault::Pause {
        replicas: ReplicaMask::ALL,
    });
    cluster.simulation.run_for(STALL_MS * MILLISECOND);
    cluster.simulation.end_fault(pause);
    cluster.simulation.run_for(3 * SECOND);
    is_stalled.set(false);
    cluster.wait_until(|cluster| {
        [B, C]
            .iter()
            .all(|signer| cluster.log.find_set(*signer, view).is_some())
    });
    let proposal = Arc::new(cluster.create_proposal(view, 0));
    let batch = proposal.batch;
    assert!(batch.time_ms + STALL_MS < cluster.simulation.read_true_time_ms());
    for replica in CORRECT {
        cluster
            .simulation
            .inject_message(X, replica, Message::Proposal(proposal.clone()));
    }
    cluster.wait_for_batches(10);
    cluster.clear_filter();

    let roster = cluster.simulation.get_faulty_identity(X).cluster.roster;
    let detections: Vec<_> = (cluster.simulation.answers().iter())
        .filter(|answer| (answer.height, answer.batch_time_ms) == (batch.height, batch.time_ms))
        .filter(|answer| {
            matches!(
                roster.classify_device(answer.device),
                Some(DeviceClass::Train(_))
            )
        })
        .flat_map(|answer| TrainReply::decode(&answer.decision).unwrap().authority)
        .map(|held| held.detection)
        .collect();
    assert!(
        !detections.is_empty() && !detections.contains(&Detection::Clear),
        "{detections:?}"
    );
    cluster.finish();
}

/// In a long outage, devices probe their sessions with the highest session number.
#[test]
fn session_probe_does_not_delay_later_answers() {
    let mut cluster = Cluster::start(create_config());
    let links = LinkSet::between(ReplicaMask::ALL, ReplicaMask::ALL);
    let outage = cluster.simulation.begin_fault(Fault::Partition {
        links,
        healing: Healing::Reconnect,
    });
    cluster.simulation.run_for(10 * SECOND);
    cluster.simulation.end_fault(outage);
    cluster.simulation.run_for(3 * SECOND);
    assert!(cluster.finish().max_wait_us < 200 * MILLISECOND);
}
