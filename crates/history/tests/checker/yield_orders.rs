//! Seeded violations of rule 26.

use crate::script::{CLEAR, DISPATCHER, EASTBOUND_TRAIN, OCCUPIED, Script, WESTBOUND_TRAIN};
use crate::seeded_violations::assert_detected;
use vumara_authority::{
    AuthorityEnd, BlockId, Command, CommandReply, Obstacle, Outcome, TrainId, TrainReply,
};
use vumara_history::Promise;

const TRAIN: TrainId = TrainId(0);
const YIELD: Command = Command::Yield {
    train: TRAIN,
    block: BlockId(2),
    leader: Some(TrainId(1)),
};

#[test]
fn lost_yield_order_breaks_durability() {
    for held_count in [1, 3] {
        assert_detected(
            Promise::Durability,
            "yield order for block=2 is ignored",
            |script| {
                script.execute_move(EASTBOUND_TRAIN, held_count);
                script.execute_and_forget_command(&YIELD);
                script.execute_move(EASTBOUND_TRAIN, 3);
            },
        );
    }
    assert_detected(
        Promise::Durability,
        "the yield order contradicts",
        |script| {
            script.execute_and_forget_command(&YIELD);
            script.execute_command(DISPATCHER, &Command::ShowTrainDetails { train: TRAIN });
        },
    );
}

#[test]
fn recall_of_a_train_inside_the_block_is_not_justified() {
    assert_detected(
        Promise::Justification,
        "has run into the recalled",
        |script| {
            script.execute_move(EASTBOUND_TRAIN, 3);
            script.execute_command(DISPATCHER, &YIELD);
            (1..3).for_each(|block| script.execute_report(block, OCCUPIED));
            script.execute_move(EASTBOUND_TRAIN, 3);
            let (block, obstacle) = (
                BlockId(2),
                Obstacle::Held {
                    holder: TrainId::RECALL,
                },
            );
            script.alter_decision(|reply: &mut TrainReply| {
                reply.outcome = Outcome::Accepted(AuthorityEnd::Obstructed { block, obstacle });
            });
        },
    );
}

#[test]
fn yield_order_that_has_ended_explains_no_obstacle_and_no_recall() {
    let endings: [fn(&mut Script); 3] = [
        |script| {
            script.execute_command(
                DISPATCHER,
                &Command::Yield {
                    train: TrainId(1),
                    block: BlockId(2),
                    leader: Some(TRAIN),
                },
            )
        },
        |script| script.execute_command(DISPATCHER, &Command::WithdrawYield { train: TRAIN }),
        |script| {
            script.execute_move(WESTBOUND_TRAIN, 6);
            script.execute_move(WESTBOUND_TRAIN, 1);
            script.execute_report(2, CLEAR);
        },
    ];
    for end_order in endings {
        for (held_count, expected) in [
            (1, "train=1 does not hold block=2"),
            (3, "explains the recall"),
        ] {
            assert_detected(Promise::Justification, expected, |script| {
                script.execute_command(DISPATCHER, &YIELD);
                end_order(script);
                script.execute_move(EASTBOUND_TRAIN, held_count);
                script.invent_command(&YIELD);
                script.execute_move(EASTBOUND_TRAIN, 3);
            });
        }
    }
}

#[test]
fn recall_that_takes_the_block_breaks_durability() {
    assert_detected(Promise::Durability, "block=2, granted by", |script| {
        script.execute_move(EASTBOUND_TRAIN, 3);
        script.execute_command(DISPATCHER, &YIELD);
        script.execute_move(EASTBOUND_TRAIN, 4);
        script.alter_decision(|reply: &mut TrainReply| reply.authority.truncate(2));
    });
}

#[test]
fn leader_that_holds_the_block_breaks_the_rules() {
    assert_detected(Promise::Rules, "expected refusal=InvalidLeader", |script| {
        script.execute_move(WESTBOUND_TRAIN, 6);
        script.execute_command(DISPATCHER, &YIELD);
        script.alter_decision(|reply| *reply = CommandReply::Applied);
    });
}
