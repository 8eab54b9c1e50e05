//! Seeded violations of rule 25, and of the stop of rule 7.

use crate::degraded_working::build_closure;
use crate::script::{CLEAR, DISPATCHER, EASTBOUND_TRAIN, OCCUPIED, Script, WESTBOUND_TRAIN};
use crate::seeded_violations::assert_detected;
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandReply, Obstacle, Outcome, Restriction, RestrictionId,
    TrainId, TrainReply,
};
use vumara_history::Promise;

const TRAIN: TrainId = TrainId(0);

fn build_stop(restriction: Restriction) -> Command {
    Command::Impose {
        id: RestrictionId(7),
        restriction,
    }
}

/// A faulty service says that block 4 is queued for the eastbound train.
fn request_from_west(script: &mut Script) {
    script.execute_move(WESTBOUND_TRAIN, 4);
    script.alter_decision(|reply: &mut TrainReply| {
        let (block, obstacle) = (BlockId(4), Obstacle::Held { holder: TRAIN });
        reply.outcome = Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle });
        reply.authority.truncate(3);
    });
}

#[test]
fn grant_to_a_later_train_breaks_the_rules() {
    for has_later_ticket in [false, true] {
        assert_detected(
            Promise::Rules,
            "block=4, for which train=0 had asked earlier",
            |script| {
                script.execute_report(4, OCCUPIED);
                script.execute_move(EASTBOUND_TRAIN, 4);
                for index in 0..3 {
                    let input = script.send_move(EASTBOUND_TRAIN, 5);
                    script.execute_and_forget(input);
                    if has_later_ticket && index == 1 {
                        script.execute_move(WESTBOUND_TRAIN, 4);
                    }
                }
                script.execute_report(4, CLEAR);
                script.execute_move(WESTBOUND_TRAIN, 4);
            },
        );
    }
}

#[test]
fn ticket_that_has_ended_or_is_not_due_explains_no_obstacle() {
    let endings: [fn(&mut Script); 4] = [
        |script| script.execute_move(EASTBOUND_TRAIN, 4),
        |script| script.report_for(30),
        |script| {
            script.execute_command(
                DISPATCHER,
                &build_stop(Restriction::StopTrain { train: TRAIN }),
            )
        },
        |script| script.confirm_command(&Command::BeginRemoval { train: TRAIN }),
    ];
    for end_ticket in endings {
        assert_detected(
            Promise::Justification,
            "train=0 does not hold block=4",
            |script| {
                script.execute_report(4, OCCUPIED);
                script.execute_move(EASTBOUND_TRAIN, 5);
                end_ticket(script);
                (4..7).for_each(|block| script.execute_report(block, CLEAR));
                request_from_west(script);
            },
        );
    }
}

#[test]
fn later_ticket_explains_no_obstacle() {
    assert_detected(
        Promise::Justification,
        "train=0 does not hold block=4",
        |script| {
            script.execute_report(4, OCCUPIED);
            script.execute_move(WESTBOUND_TRAIN, 4);
            script.execute_move(EASTBOUND_TRAIN, 5);
            script.execute_report(4, CLEAR);
            request_from_west(script);
        },
    );
}

#[test]
fn wrong_queue_position_breaks_durability() {
    for (train, queue_position) in [(0, 0), (0, 2), (1, 1)] {
        assert_detected(Promise::Durability, "the ticket contradicts", |script| {
            script.execute_report(4, OCCUPIED);
            script.execute_move(EASTBOUND_TRAIN, 5);
            script.execute_move(WESTBOUND_TRAIN, 4);
            script.execute_command(
                DISPATCHER,
                &Command::ShowTrainDetails {
                    train: TrainId(train),
                },
            );
            script.alter_decision(|reply| {
                if let CommandReply::TrainDetails(details) = reply {
                    details.queue_position = queue_position;
                    details.awaited_blocks.truncate(queue_position as usize);
                }
            });
        });
    }
}

#[test]
fn extension_of_a_stopped_train_breaks_durability() {
    for restriction in [
        Restriction::StopAll,
        Restriction::StopBlocks {
            blocks: vec![BlockId(0)],
        },
    ] {
        assert_detected(
            Promise::Durability,
            "[BlockId(0)])=None, which ignores restriction=7",
            |script| {
                script.execute_and_forget_command(&build_stop(restriction.clone()));
                script.execute_move(EASTBOUND_TRAIN, 2);
            },
        );
    }
}

#[test]
fn extension_into_a_stopped_block_breaks_durability() {
    assert_detected(
        Promise::Durability,
        "[BlockId(1)])=None, which ignores restriction=7",
        |script| {
            script.execute_and_forget_command(&build_stop(Restriction::StopBlocks {
                blocks: vec![BlockId(1)],
            }));
            script.execute_move(EASTBOUND_TRAIN, 2);
        },
    );
}

#[test]
fn closure_is_in_force_exactly_while_its_track_is_clear() {
    for state in [CLEAR, OCCUPIED] {
        assert_detected(
            Promise::Justification,
            "does not fit the command",
            |script| {
                script.execute_report(3, state);
                script.execute_command(DISPATCHER, &build_closure(1, 3));
                script.alter_decision(|reply| {
                    if let CommandReply::Imposed(summary) = reply {
                        summary.is_in_force ^= true;
                    }
                });
            },
        );
    }
}

#[test]
fn block_stop_that_is_named_instead_of_the_own_stop_is_unjustified() {
    assert_detected(
        Promise::Justification,
        "no restriction explains",
        |script| {
            let (id, block) = (RestrictionId(3), BlockId(1));
            let restriction = Restriction::StopBlocks {
                blocks: vec![block],
            };
            script.execute_command(DISPATCHER, &Command::Impose { id, restriction });
            script.execute_command(DISPATCHER, &build_stop(Restriction::StopAll));
            script.execute_move(EASTBOUND_TRAIN, 2);
            script.alter_decision(|reply: &mut TrainReply| {
                let obstacle = Obstacle::Closed { id };
                reply.outcome = Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle });
            });
        },
    );
}
