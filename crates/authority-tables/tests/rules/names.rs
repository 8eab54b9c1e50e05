//! Rule 22.

use vumara_authority::*;

use crate::fixture::*;

#[test]
fn names_are_unique_and_reusable_after_renaming() {
    let build_command = |train, name: &str| Command::NameTrain {
        train: TrainId(train),
        name: name.into(),
    };
    let mut fixture = Fixture::new();
    fixture.configuration.train_count = 600;
    let genesis = Snapshot::genesis(&fixture.configuration);
    fixture.authority = vumara_authority_tables::restore(&fixture.configuration, &genesis);
    for (train, name) in [
        (599, "A"),
        (599, "A"),
        (599, "B"),
        (256, "A"),
        (599, ""),
        (0, "B"),
    ] {
        assert_eq!(
            fixture.send_command(0, &build_command(train, name)),
            CommandReply::Applied
        );
    }
    let train = TrainId(256);
    fixture.assert_refused(
        &build_command(599, "A"),
        CommandRefusal::NameInUse { train },
    );
    let names = fixture.authority.export_snapshot().names;
    let names: Vec<_> = names
        .iter()
        .map(|record| (record.train.0, record.name.as_str()))
        .collect();
    assert_eq!(names, [(0, "B"), (256, "A")]);
}
