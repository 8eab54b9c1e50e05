//! Rule 22, and the queries for reasons, trains and proposals.

use vumara_authority::{
    CommandRefusal as Refusal, CommandReply, Device, Parameters, TrainEntry, TrainRecord,
};

use super::*;
use crate::fixture::{Fixture, build_path};

fn name_train(train: u32, name: &str) -> Command {
    Command::NameTrain {
        train: TrainId(train),
        name: name.into(),
    }
}

fn impose_with_reason(id: u32, restriction: Restriction, reason: &str) -> Command {
    Command::ImposeWithReason {
        id: RestrictionId(id),
        restriction,
        reason: reason.into(),
    }
}

fn list_trains(fixture: &mut Fixture, first_train: u32) -> (Vec<TrainEntry>, Option<TrainId>) {
    match fixture.send_command(
        0,
        &Command::ListTrains {
            first_train: TrainId(first_train),
        },
    ) {
        CommandReply::Trains {
            entries,
            next_train,
        } => (entries, next_train),
        reply => panic!("expected Trains, got {reply:?}"),
    }
}

fn list_reasons(fixture: &mut Fixture, first_id: u32) -> (Vec<String>, Option<RestrictionId>) {
    match fixture.send_command(
        0,
        &Command::ListReasons {
            first_id: RestrictionId(first_id),
        },
    ) {
        CommandReply::Reasons { entries, next_id } => (
            entries.into_iter().map(|entry| entry.reason).collect(),
            next_id,
        ),
        reply => panic!("expected Reasons, got {reply:?}"),
    }
}

/// Rule 22: the order of checks, lengths in bytes, and both sides of each excluded range.
pub fn text_is_bounded_and_printable(subject: Subject) {
    let mut fixture = subject.start_line();
    let longest_name = "é".repeat(16);
    for (command, reason) in [
        (name_train(8, "\n"), Refusal::UnknownTrain),
        (
            name_train(0, &format!("{longest_name}\n")),
            Refusal::TextTooLong,
        ),
        (
            impose_with_reason(1, close_blocks([]), &"\n".repeat(201)),
            Refusal::TextTooLong,
        ),
        (
            impose_with_reason(1, close_blocks([]), &"\n".repeat(200)),
            Refusal::UnprintableText,
        ),
        (
            impose_with_reason(1, close_blocks([]), "Flood"),
            Refusal::EmptyBlockList,
        ),
    ] {
        fixture.expect_command_refusal(0, &command, reason);
    }
    fixture.expect_applied(0, &name_train(0, &longest_name));
    for character in
        "\0\u{1f}\u{7f}\u{9f}\u{61c}\u{200e}\u{200f}\u{2028}\u{202e}\u{2066}\u{2069}".chars()
    {
        fixture.expect_command_refusal(
            0,
            &name_train(0, &format!("a{character}b")),
            Refusal::UnprintableText,
        );
    }
    for character in
        " ~\u{a0}\u{61b}\u{61d}\u{200d}\u{2010}\u{2027}\u{202f}\u{2065}\u{206a}\u{10ffff}".chars()
    {
        fixture.expect_applied(0, &name_train(0, &format!("a{character}b")));
    }
}

/// Rule 22: names are compared as bytes, outlast a registration, and can be deleted.
pub fn names_are_unique(subject: Subject) {
    let mut fixture = subject.start_line();
    for (train, name) in [(0, "IC 7"), (0, "IC 7"), (1, "ic 7"), (2, ""), (3, "")] {
        fixture.expect_applied(2, &name_train(train, name));
    }
    fixture.expect_grant(0, &[]);
    fixture.confirm_command(&BEGIN_REMOVAL);
    fixture.expect_command_refusal(
        0,
        &name_train(1, "IC 7"),
        Refusal::NameInUse { train: TrainId(0) },
    );
    for (train, name) in [(0, ""), (1, "IC 7"), (2, "ic 7")] {
        fixture.expect_applied(0, &name_train(train, name));
    }
    let (entries, _) = list_trains(&mut fixture, 0);
    let names: Vec<_> = entries.iter().map(|entry| entry.name.as_str()).collect();
    assert_eq!(names, ["", "IC 7", "ic 7", "", "", "", "", ""]);
}

/// Rule 22: a refused command replaces no reason, and `Lift` deletes it.
pub fn reasons_last_as_long_as_their_restrictions(subject: Subject) {
    let mut fixture = subject.start_line();
    let reply = fixture.send_command(0, &impose_with_reason(40, Restriction::StopAll, "Flood"));
    assert!(matches!(reply, CommandReply::Imposed(summary) if summary.id.0 == 40));
    assert_eq!(fixture.open_session(0).stop_order, Some(RestrictionId(40)));
    fixture.expect_command_refusal(
        1,
        &impose_with_reason(40, Restriction::StopAll, "Test"),
        Refusal::IdentifierInUse,
    );
    for id in 0..32 {
        fixture.send_command(1, &impose_with_reason(id, Restriction::StopAll, ""));
    }
    assert_eq!(
        list_reasons(&mut fixture, 0),
        (vec![String::new(); 32], Some(RestrictionId(40)))
    );
    assert_eq!(list_reasons(&mut fixture, 32), (vec!["Flood".into()], None));
    fixture.expect_applied(0, &lift_restriction(40));
    fixture.impose_restriction(40, Restriction::StopAll);
    assert_eq!(list_reasons(&mut fixture, 40), (vec![String::new()], None));
}

/// `ListTrains` has an entry for every train, and none beyond the last.
pub fn trains_are_listed_in_pages(subject: Subject) {
    let mut fixture =
        subject.start_with_trains(Layout::straight_line(4), Parameters::default(), 33);
    fixture.register(32, &[2]);
    fixture.expect_applied(0, &name_train(32, "Tamper"));
    let train = TrainId(32);
    fixture.confirm_command(&Command::PermitPassage {
        train,
        blocks: build_blocks([1, 2]),
        speed_kmh: 5,
        closure: None,
        giver: None,
    });
    for (first_train, expected) in [
        (0, (32, Some(train))),
        (1, (32, None)),
        (33, (0, None)),
        (u32::MAX, (0, None)),
    ] {
        let (entries, next_train) = list_trains(&mut fixture, first_train);
        assert_eq!((entries.len(), next_train), expected);
    }
    let record = TrainRecord {
        path: build_path(&[2]),
        ..TrainRecord::default()
    };
    assert_eq!(
        list_trains(&mut fixture, 32).0,
        [TrainEntry {
            train,
            name: "Tamper".into(),
            record,
            passage_count: 2
        }]
    );
}

/// `ListProposals` indexes the live proposals of all dispatchers.
pub fn proposals_are_listed_in_pages(subject: Subject) {
    let mut fixture = subject.start_line();
    fixture.expect_proposal(0, &BEGIN_REMOVAL);
    fixture.advance_time(1);
    for block in (0..33).rev() {
        fixture.expect_proposal(
            block % 3,
            &Command::RevokeKeys {
                device: Device::Sensor(BlockId(block)),
            },
        );
    }
    fixture.advance_time(60_000);
    let proposals = fixture.export_snapshot().proposals;
    assert_eq!(proposals.len(), 33);
    for (first_index, indexes, next_index) in [
        (0, 0..32, Some(32)),
        (1, 1..33, None),
        (32, 32..33, None),
        (u32::MAX, 0..0, None),
    ] {
        let entries = proposals[indexes].to_vec();
        assert_eq!(
            fixture.send_command(1, &Command::ListProposals { first_index }),
            CommandReply::Proposals {
                entries,
                next_index
            }
        );
    }
}
