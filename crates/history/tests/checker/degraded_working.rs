//! Seeded violations of rules 16 and 20 to 22.

use crate::script::{CLEAR, DISPATCHER, EASTBOUND_TRAIN, OCCUPIED, Script, WESTBOUND_TRAIN};
use crate::seeded_violations::assert_detected;
use crate::service::Entry;
use vumara_authority::{
    BlockId, Command, CommandReply, Restriction, RestrictionId, SensorState, TrainId, TrainReply,
};
use vumara_history::Promise;
use vumara_protocol::{DeviceId, InputHeader};

const TRAIN: TrainId = TrainId(0);

pub fn build_passage(block: u32, closure: Option<u32>, giver: Option<u32>) -> Command {
    Command::PermitPassage {
        train: TRAIN,
        blocks: vec![BlockId(block)],
        speed_kmh: 20,
        closure: closure.map(RestrictionId),
        giver: giver.map(TrainId),
    }
}

pub fn build_closure(id: u32, block: u32) -> Command {
    Command::ImposeWithReason {
        id: RestrictionId(id),
        restriction: Restriction::Closure {
            blocks: vec![BlockId(block)],
        },
        reason: "track work".into(),
    }
}

impl Script {
    pub fn execute_command(&mut self, dispatcher: u32, command: &Command) {
        let input = self.send_command(dispatcher, command.clone());
        self.execute_input(input);
    }

    pub fn execute_and_forget_command(&mut self, command: &Command) {
        let input = self.send_command(DISPATCHER, command.clone());
        self.execute_and_forget(input);
    }

    /// Both commands are dated at the newest height.
    pub fn confirm_command(&mut self, command: &Command) {
        let height = std::mem::replace(&mut self.min_reference_height, self.service.find_height(0));
        self.execute_command(DISPATCHER + 1, command);
        self.execute_command(DISPATCHER, command);
        self.min_reference_height = height;
    }

    pub fn execute_report(&mut self, block: u32, state: u8) {
        let input = self.send_report(block, state);
        self.execute_input(input);
    }

    /// A faulty service acts as if two dispatchers had sent `command`.
    pub fn invent_command(&mut self, command: &Command) {
        if self.is_faulty {
            let recorded_count = self.service.entries.len();
            self.confirm_command(command);
            self.service.entries.truncate(recorded_count);
        }
    }

    /// Leaves block 6 clear and reserved for the eastbound train, unless the service is faulty.
    fn hand_over_and_forget(&mut self) {
        let passage = build_passage(6, None, Some(1));
        self.execute_move(WESTBOUND_TRAIN, 2);
        self.execute_command(DISPATCHER + 1, &passage);
        self.execute_and_forget_command(&passage);
        self.execute_move(WESTBOUND_TRAIN, 1);
        self.execute_report(6, CLEAR);
    }
}

#[test]
fn passage_that_is_invented_used_twice_or_withdrawn_breaks_the_rules() {
    let preparations: [fn(&mut Script); 3] = [
        |_| {},
        |script| {
            script.confirm_command(&build_passage(1, None, None));
            script.execute_move(EASTBOUND_TRAIN, 2);
            script.execute_move(EASTBOUND_TRAIN, 1);
        },
        |script| {
            script.confirm_command(&build_passage(1, None, None));
            script.execute_command(DISPATCHER, &Command::WithdrawOnSight { train: TRAIN });
        },
    ];
    for prepare in preparations {
        assert_detected(
            Promise::Rules,
            "block=1 is said to be grantable",
            |script| {
                script.execute_report(1, OCCUPIED);
                prepare(script);
                script.invent_command(&build_passage(1, None, None));
                script.execute_move(EASTBOUND_TRAIN, 2);
            },
        );
    }
}

#[test]
fn passage_from_one_dispatcher_breaks_the_rules() {
    assert_detected(Promise::Rules, "no other dispatcher", |script| {
        script.execute_command(DISPATCHER, &build_passage(1, None, None));
        script.alter_decision(|reply| *reply = CommandReply::Applied);
    });
}

#[test]
fn lost_passage_or_ceiling_breaks_durability() {
    assert_detected(
        Promise::Durability,
        "passage on block=1 is ignored",
        |script| {
            script.execute_report(1, OCCUPIED);
            script.execute_command(DISPATCHER + 1, &build_passage(1, None, None));
            script.execute_and_forget_command(&build_passage(1, None, None));
            script.execute_move(EASTBOUND_TRAIN, 2);
        },
    );
    assert_detected(Promise::Durability, "ceiling_kmh=20", |script| {
        script.confirm_command(&build_passage(1, None, None));
        script.execute_move(EASTBOUND_TRAIN, 2);
        script.execute_command(DISPATCHER, &Command::WithdrawOnSight { train: TRAIN });
        script.execute_move(EASTBOUND_TRAIN, 2);
        script
            .alter_decision(|reply: &mut TrainReply| reply.authority[1].speed_limit_kmh = Some(21));
    });
}

#[test]
fn exemption_from_another_closure_breaks_durability() {
    assert_detected(Promise::Durability, "ignores restriction=2", |script| {
        script.execute_command(DISPATCHER, &build_closure(1, 1));
        script.confirm_command(&build_passage(1, Some(1), None));
        script.execute_and_forget_command(&build_closure(2, 1));
        script.execute_move(EASTBOUND_TRAIN, 2);
    });
    assert_detected(Promise::Durability, "ignores restriction=1", |script| {
        script.execute_command(DISPATCHER, &build_closure(1, 1));
        script.confirm_command(&build_passage(1, Some(1), None));
        script.execute_command(
            DISPATCHER,
            &Command::Lift {
                id: RestrictionId(1),
            },
        );
        script.execute_and_forget_command(&build_closure(1, 1));
        script.execute_move(EASTBOUND_TRAIN, 2);
    });
}

#[test]
fn lost_reservation_is_detected_in_grants_and_queries() {
    assert_detected(Promise::Exclusion, "reserved for train=0", |script| {
        script.hand_over_and_forget();
        script.execute_move(WESTBOUND_TRAIN, 2);
    });
    for (promise, expected, command) in [
        (
            Promise::Durability,
            "handover of block=6",
            Command::ShowBlock { block: BlockId(6) },
        ),
        (
            Promise::Durability,
            "passage on block=6",
            Command::ListPassages { train: TRAIN },
        ),
        (
            Promise::Durability,
            "passage_count",
            Command::ListTrains { first_train: TRAIN },
        ),
        (
            Promise::Justification,
            "is_in_force: true",
            build_closure(1, 6),
        ),
    ] {
        assert_detected(promise, expected, |script| {
            script.hand_over_and_forget();
            script.execute_command(DISPATCHER, &command);
        });
    }
}

#[test]
fn a_shown_permit_lacks_a_held_block_that_was_withdrawn_before_its_grant() {
    assert_detected(Promise::Durability, "record contradicts", |script| {
        let (train, blocks) = (TRAIN, vec![BlockId(1)]);
        script.execute_report(1, SensorState::Disturbed as u8);
        script.confirm_command(&Command::PermitOnSight { train, blocks });
        script.execute_command(DISPATCHER, &Command::WithdrawOnSight { train });
        script.execute_report(1, CLEAR);
        script.execute_move(EASTBOUND_TRAIN, 2);
        script.execute_command(DISPATCHER, &Command::ShowTrain { train });
        script.alter_decision(|reply| {
            let CommandReply::Train { record, .. } = reply else {
                panic!("expected a train record");
            };
            assert_eq!(record.path.len(), 2);
            record.permit = vec![BlockId(1)];
        });
    });
}

#[test]
fn a_later_key_rotation_does_not_explain_a_lost_proposal() {
    assert_detected(Promise::Durability, "is not listed", |script| {
        let list = Command::ListProposals { first_index: 0 };
        script.execute_and_forget_command(&build_passage(1, None, None));
        script.execute_command(DISPATCHER + 1, &list);
        let open = script.service.create_open(InputHeader {
            device: DeviceId(DISPATCHER),
            generation: 1,
            ..InputHeader::default()
        });
        script.service.log_entry(Entry::Input(open.clone()));
        script.execute_input(open);
        if !script.is_faulty {
            script.execute_command(DISPATCHER + 1, &list);
        }
    });
}

#[test]
fn lost_name_reason_or_proposal_is_detected() {
    let build_naming = |train| Command::NameTrain {
        train: TrainId(train),
        name: "IC 7".into(),
    };
    for (promise, expected, lost, query) in [
        (
            Promise::Durability,
            "name of train=0",
            build_naming(0),
            Command::ListTrains { first_train: TRAIN },
        ),
        (
            Promise::Rules,
            "NameInUse",
            build_naming(0),
            build_naming(1),
        ),
        (
            Promise::Durability,
            "is not listed",
            build_passage(1, None, None),
            Command::ListProposals { first_index: 0 },
        ),
    ] {
        assert_detected(promise, expected, |script| {
            script.execute_and_forget_command(&lost);
            script.execute_command(DISPATCHER, &query);
        });
    }
    assert_detected(Promise::Durability, "reason of restriction=1", |script| {
        script.execute_command(DISPATCHER, &build_closure(1, 3));
        script.execute_command(
            DISPATCHER,
            &Command::ListReasons {
                first_id: RestrictionId(0),
            },
        );
        script.alter_decision(|reply| {
            if let CommandReply::Reasons { entries, .. } = reply {
                entries[0].reason.clear();
            }
        });
    });
}

#[test]
fn end_of_on_sight_movement_in_a_held_block_breaks_durability() {
    type Trigger = fn(&mut Script);
    let triggers: [(&str, Trigger); 2] = [
        ("is_on_sight=false", |script| {
            script.execute_command(DISPATCHER, &Command::WithdrawOnSight { train: TRAIN })
        }),
        ("the permit's ceiling", |script| {
            script.execute_report(1, OCCUPIED)
        }),
    ];
    for (reason, trigger) in triggers {
        assert_detected(Promise::Durability, reason, |script| {
            script.execute_report(1, SensorState::Disturbed as u8);
            let blocks = vec![BlockId(1)];
            script.confirm_command(&Command::PermitOnSight {
                train: TRAIN,
                blocks,
            });
            script.execute_move(EASTBOUND_TRAIN, 2);
            trigger(script);
            script.execute_move(EASTBOUND_TRAIN, 2);
            script.alter_decision(|reply: &mut TrainReply| {
                let held = &mut reply.authority[1];
                (held.is_on_sight, held.speed_limit_kmh) = (false, None);
            });
        });
    }
}
