//! Tags, size limits and parameter ranges, as `docs/authority-rules.md` states them.

use borsh::BorshDeserialize;
use vumara_authority::*;

/// Returns the names of the variants of `T`, by ascending tag.
fn list_variant_names<T: BorshDeserialize + std::fmt::Debug>() -> Vec<String> {
    let decode_tag = |tag| {
        // A wrapped command cannot have the tag 0.
        let value = [0, 1].into_iter().find_map(|filler| {
            T::deserialize(&mut &[[tag].as_slice(), &[filler; 64]].concat()[..]).ok()
        })?;
        let text = format!("{value:?}");
        Some(text.chars().take_while(char::is_ascii_alphabetic).collect())
    };
    (0..).map_while(decode_tag).collect()
}

/// Returns the variants that the specification's encoding table lists for `type_name`, by tag.
fn list_specified_names(type_name: &str) -> Vec<String> {
    let specification = include_str!("../../../docs/authority-rules.md");
    let mut lines = specification
        .lines()
        .skip_while(|line| *line != "## Encoding")
        .skip_while(|line| !line.starts_with(&format!("{type_name} ")));
    let first_line = lines.next();
    let entry = first_line
        .into_iter()
        .chain(lines.take_while(|line| line.starts_with(' ')));
    let words: Vec<_> = entry
        .flat_map(|line| line.split([' ', '(']))
        .filter(|word| !word.is_empty())
        .collect();
    let mut variants: Vec<(u8, &str)> = words
        .windows(2)
        .filter_map(|pair| Some((pair[0].parse().ok()?, pair[1])))
        .collect();
    variants.sort_unstable();
    assert!(
        variants
            .iter()
            .map(|(tag, _)| *tag)
            .eq(0..variants.len() as u8),
        "tags of {type_name}: {variants:?}"
    );
    variants
        .into_iter()
        .map(|(_, name)| name.to_owned())
        .collect()
}

#[test]
fn tags_match_the_specification() {
    macro_rules! compare_tags {
        ($($name:ident)*) => { $(assert_eq!(list_variant_names::<$name>(), list_specified_names(stringify!($name)));)* };
    }
    compare_tags! {
        SensorState Detection Request Outcome AuthorityEnd Obstacle RequestRefusal Command Restriction
        Device CommandReply RestrictionKind CommandRefusal BlockRecord TrainStatus
    }
}

#[test]
fn decoder_rejects_truncated_extended_and_oversized_input() {
    let request = Request::Move {
        path: vec![SegmentId(7); 124],
        marks: 5,
    };
    let bytes = request.encode();
    assert_eq!(Request::decode(&bytes).unwrap(), request);
    for length in 0..bytes.len() {
        assert!(
            Request::decode(&bytes[..length]).is_err(),
            "length={length}"
        );
    }
    for (byte_count, is_too_long) in [(bytes.len() + 1, false), (512, false), (513, true)] {
        let mut padded = bytes.clone();
        padded.resize(byte_count, 0);
        let error = Request::decode(&padded).unwrap_err();
        assert_eq!(
            matches!(error, DecodeError::TooLong { .. }),
            is_too_long,
            "{error}"
        );
    }
    assert!(Request::decode(&[0, 255, 255, 255, 255]).is_err());
    assert!(Request::decode(&[5, 0, 0, 0, 0]).is_err());
}

#[test]
fn largest_messages_fit_their_limits() {
    fn assert_round_trip<T: Encoding + PartialEq + std::fmt::Debug>(value: T) {
        assert_eq!(T::decode(&value.encode()).unwrap(), value);
    }
    let (id, speed_kmh) = (RestrictionId(1), 40);
    let restriction = Restriction::SpeedLimit {
        blocks: vec![BlockId(0); MAX_RESTRICTION_BLOCK_COUNT],
        speed_kmh,
    };
    assert_round_trip(Command::ImposeWithReason {
        id,
        restriction,
        reason: "x".repeat(MAX_REASON_BYTE_COUNT),
    });
    let summary = RestrictionSummary {
        id,
        owner: DispatcherId(0),
        kind: RestrictionKind::SpeedLimit { speed_kmh },
        block_count: 4096,
        is_in_force: true,
    };
    assert_round_trip(CommandReply::PartlyImposed {
        summary,
        removed_blocks: vec![BlockId(0); MAX_RESTRICTION_BLOCK_COUNT],
    });
    assert_round_trip(CommandReply::Restriction {
        summary,
        restriction: Restriction::SpeedLimit {
            blocks: vec![BlockId(0); vumara_authority::MAX_STORED_RESTRICTION_BLOCK_COUNT],
            speed_kmh,
        },
    });
    let (train, blocks) = (TrainId(0), vec![BlockId(0); MAX_PATH_LENGTH]);
    let entry = TrainEntry {
        train,
        name: "x".repeat(MAX_NAME_BYTE_COUNT),
        record: TrainRecord {
            status: TrainStatus::Removing {
                since_counted_ms: 0,
            },
            path: vec![SegmentId(0); MAX_PATH_LENGTH],
            permit: blocks.clone(),
        },
        passage_count: 128,
    };
    assert_round_trip(CommandReply::Trains {
        entries: vec![entry; PAGE_LENGTH],
        next_train: Some(train),
    });
    let proposal = Proposal {
        dispatcher: DispatcherId(0),
        command: Command::PermitPassage {
            train,
            blocks,
            speed_kmh,
            closure: Some(id),
            giver: Some(train),
        },
        expires_at_ms: 0,
    };
    assert_round_trip(CommandReply::Proposals {
        entries: vec![proposal; PAGE_LENGTH],
        next_index: Some(0),
    });
    let held = HeldBlock {
        segment: SegmentId(0),
        detection: Detection::Clear,
        speed_limit_kmh: Some(speed_kmh),
        is_stopped: true,
        is_on_sight: false,
    };
    assert_round_trip(TrainReply {
        outcome: Outcome::Accepted(AuthorityEnd::Obstructed {
            block: BlockId(0),
            obstacle: Obstacle::Closed { id },
        }),
        is_removed: false,
        stop_order: Some(id),
        authority: vec![held; MAX_PATH_LENGTH],
        unconfirmed_mask: 0,
    });
}

#[test]
fn a_serial_wraps_only_a_command_that_names_an_object() {
    let serial: Serial = "2.17".parse().unwrap();
    let lift = Command::Lift {
        id: RestrictionId(5),
    }
    .with_serial(serial);
    let bytes = [19, 2, 0, 0, 0, 17, 0, 0, 0, 0, 0, 0, 0, 1, 5, 0, 0, 0];
    assert_eq!(Command::decode(&bytes).unwrap(), lift);
    for command in [lift, Command::BeginRemoval { train: TrainId(0) }] {
        let error = Command::decode(&command.with_serial(serial).encode()).unwrap_err();
        assert!(error.to_string().contains("cannot have a serial"));
    }
}

#[test]
fn decoder_rejects_text_that_is_not_utf_8() {
    let decode_name = |byte| Command::decode(&[13, 0, 0, 0, 0, 1, 0, 0, 0, byte]);
    assert!(decode_name(b'x').is_ok());
    assert!(decode_name(0xff).is_err());
}

#[test]
fn parameter_errors_name_the_field_and_value() {
    let defaults = Parameters::default();
    assert_eq!(defaults.validate(), Ok(()));
    for (parameters, expected) in [
        (
            Parameters {
                report_interval_ms: u64::MAX,
                ..defaults
            },
            "report_interval_ms=18446744073709551615 must be between 1 and 30000",
        ),
        (
            Parameters {
                report_max_age_ms: 2000,
                ..defaults
            },
            "report_max_age_ms=2000 must be between 2001 and 60000",
        ),
        (
            Parameters {
                removal_wait_ms: 20_999,
                ..defaults
            },
            "removal_wait_ms=20999 must be between 21000 and 86400000",
        ),
        (
            Parameters {
                max_proposals_per_dispatcher: 0,
                ..defaults
            },
            "max_proposals_per_dispatcher=0 must be between 1 and 256",
        ),
    ] {
        assert_eq!(parameters.validate().unwrap_err().to_string(), expected);
    }
}

#[test]
fn unconfirmed_mask_is_a_trailer_that_is_never_zero() {
    let mut reply = TrainReply {
        outcome: Outcome::Described,
        is_removed: false,
        stop_order: None,
        authority: Vec::new(),
        unconfirmed_mask: 0,
    };
    let basic_bytes = reply.encode();
    assert_eq!(basic_bytes, [2, 0, 0, 0, 0, 0, 0]);
    reply.unconfirmed_mask = 0x0102;
    let bytes = reply.encode();
    assert_eq!(
        bytes,
        [&basic_bytes[..], &[2, 1, 0, 0, 0, 0, 0, 0]].concat()
    );
    assert_eq!(TrainReply::decode(&bytes).unwrap(), reply);
    for trailer in [&[0; 8][..], &[1; 7], &[1; 9]] {
        assert!(TrainReply::decode(&[&basic_bytes, trailer].concat()).is_err());
    }
}
