//! Rules 20 and 21.

use vumara_authority::*;

use crate::fixture::*;

fn build_passage(train: u32, block: u32, closure: Option<u32>, giver: Option<u32>) -> Command {
    Command::PermitPassage {
        train: TrainId(train),
        blocks: build_blocks([block]),
        speed_kmh: 25,
        closure: closure.map(RestrictionId),
        giver: giver.map(TrainId),
    }
}

#[test]
fn passage_exempts_only_its_closure_and_lasts_until_release() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..1);
    fixture.impose_restriction(4, build_closure([1]));
    fixture.impose_restriction(u32::MAX, build_closure([1]));
    fixture.advance_time(1);
    fixture.confirm_command(&build_passage(0, 1, Some(4), None));
    let id = RestrictionId(u32::MAX);
    let outcome = fixture.send_move(0, build_path(0..2)).outcome;
    assert_eq!(outcome, build_obstruction(1, Obstacle::Closed { id }));

    fixture.lift_restriction(4);
    assert_eq!(
        fixture.authority.export_snapshot().passages[0].closure,
        None
    );
    fixture.confirm_command(&build_passage(0, 1, Some(u32::MAX), None));
    assert_eq!(fixture.send_move(0, build_path(0..2)).outcome, PATH_END);
    fixture.send_command(0, &Command::WithdrawOnSight { train: TrainId(0) });
    let reply = fixture.send_move(0, build_path(0..2));
    assert!(reply.authority[1].is_on_sight);
    assert_eq!(reply.authority[1].speed_limit_kmh, Some(25));
    fixture.send_move(0, build_path(0..1));
    assert_eq!(fixture.authority.export_snapshot().passages, []);
}

#[test]
fn released_block_is_reserved_until_the_receiver_takes_it() {
    let mut fixture = Fixture::new();
    fixture.register_train(0, 0..2);
    fixture.confirm_command(&build_passage(1, 1, None, Some(0)));
    let (block, receiver) = (BlockId(1), TrainId(1));
    let refusal = CommandRefusal::HandoverPending { block, receiver };
    fixture.assert_refused(&build_passage(2, 1, None, Some(0)), refusal);

    fixture.send_move(0, build_path(0..1));
    let outcome = fixture.send_move(0, build_path(0..2)).outcome;
    assert_eq!(
        outcome,
        build_obstruction(1, Obstacle::Held { holder: receiver })
    );
    assert_eq!(fixture.send_register(1, build_path(1..2)).outcome, PATH_END);
    assert!(!fixture.authority.export_snapshot().passages[0].is_handover);
    fixture.send_move(1, Vec::new());
    assert_eq!(fixture.send_register(2, build_path(1..2)).outcome, PATH_END);
}
