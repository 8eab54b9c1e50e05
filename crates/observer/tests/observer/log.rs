//! Tampering, crashes and retention.

use std::fs::{self, File};
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use vumara_observer::audit::{AuditLog, Interval};
use vumara_observer::log::record::{RecordReader, write_preamble, write_record};
use vumara_observer::log::{LogWriter, Retention, list_segments};

use crate::chain::{Chain, UNLIMITED, assert_error};

fn list_paths(chain: &Chain) -> Vec<PathBuf> {
    list_segments(&chain.log_directory)
        .unwrap()
        .into_iter()
        .map(|file| file.path)
        .collect()
}

#[test]
fn detects_a_change_of_any_byte() {
    let chain = Chain::create();
    chain.write_log(&[(0, 4), (3, 5)]);
    assert_eq!(chain.verify_log().unwrap().last_batch.height, 5);
    for path in list_paths(&chain) {
        let original = fs::read(&path).unwrap();
        for offset in 0..original.len() {
            let mut bytes = original.clone();
            bytes[offset] ^= 1 << (offset % 8);
            fs::write(&path, bytes).unwrap();
            assert_error(chain.verify_log(), path.to_str().unwrap());
        }
        fs::write(&path, original).unwrap();
    }
}

#[test]
fn detects_a_change_of_any_byte_whose_checksum_was_recomputed() {
    let chain = Chain::create();
    chain.write_log(&[(0, 4), (3, 5)]);
    for path in list_paths(&chain) {
        let mut reader = RecordReader::open(&path).unwrap();
        let original: Vec<_> = std::iter::from_fn(|| reader.read_record().unwrap()).collect();
        let write_records = |records: &[Vec<u8>]| {
            let mut bytes = Vec::new();
            write_preamble(&mut bytes).unwrap();
            records
                .iter()
                .for_each(|record| write_record(&mut bytes, record).unwrap());
            fs::write(&path, bytes).unwrap();
        };
        for (index, record) in original.iter().enumerate() {
            for offset in 0..record.len() {
                let mut records = original.clone();
                records[index][offset] ^= 1 << (offset % 8);
                write_records(&records);
                assert!(
                    chain.verify_log().is_err(),
                    "{path:?}: index={index} offset={offset}"
                );
            }
        }
        write_records(&original);
        chain.verify_log().unwrap();
    }
}

#[test]
fn detects_a_removed_truncated_or_renamed_segment() {
    let chain = Chain::create();
    chain.write_log(&[(0, 12), (10, 22), (20, 30)]);
    let path = &list_paths(&chain)[1];
    let original = fs::read(path).unwrap();
    let mut reader = RecordReader::open(path).unwrap();
    (0..4).for_each(|_| _ = reader.read_record().unwrap());
    for bytes in [
        &original[..reader.offset() as usize],
        &[original.as_slice(), &[0]].concat(),
    ] {
        fs::write(path, bytes).unwrap();
        assert_error(
            chain.verify_log(),
            "a segment was truncated, extended or removed",
        );
    }
    fs::remove_file(path).unwrap();
    assert_error(chain.verify_log(), "ends at height=12");
    fs::write(
        path.to_str().unwrap().replace("10.audit", "11.audit"),
        original,
    )
    .unwrap();
    assert_error(chain.verify_log(), "height=10 differ from the file's name");
}

#[test]
fn resumes_after_an_interrupted_write_of_any_length() {
    let chain = Chain::create();
    let mut writer = chain.write_log(&[(0, 2)]);
    let (file, intact_length) = writer.position().end.clone().unwrap();
    chain.append_batches(&mut writer, 4);
    drop(writer);
    let original = fs::read(&file.path).unwrap();
    for length in (intact_length as usize..original.len()).step_by(7) {
        fs::write(&file.path, &original[..length]).unwrap();
        assert_eq!(
            chain.verify_log().unwrap().incomplete_byte_count,
            length as u64 - intact_length
        );
        chain.append_batches(&mut chain.open_writer(UNLIMITED), 4);
        assert_eq!(fs::read(&file.path).unwrap(), original);
    }
}

#[test]
fn keeps_a_damaged_end_in_a_separate_file() {
    let chain = Chain::create();
    let (file, intact_length) = chain.write_log(&[(0, 2)]).position().end.clone().unwrap();
    chain.append_batches(&mut chain.open_writer(UNLIMITED), 6);
    let mut bytes = fs::read(&file.path).unwrap();
    bytes[intact_length as usize + 20..][..512].fill(0);
    fs::write(&file.path, &bytes).unwrap();

    let mut writer = chain.open_writer(UNLIMITED);
    assert_eq!(writer.last_batch().height, 2);
    chain.append_batches(&mut writer, 8);
    let summary = chain.verify_log().unwrap();
    assert_eq!(summary.batch_count, 8);
    assert_eq!(
        fs::read(&summary.discarded_files[0]).unwrap(),
        bytes[intact_length as usize..]
    );
}

#[test]
fn deletes_the_oldest_segments_by_size_and_by_age() {
    let chain = Chain::create();
    let byte_count = chain
        .write_log(&[(0, 12), (10, 22), (20, 30)])
        .position()
        .byte_count;
    let paths = list_paths(&chain);
    for (max_bytes, first_index) in [(byte_count, 0), (byte_count - 1, 1)] {
        chain.open_writer(Retention {
            max_bytes,
            ..UNLIMITED
        });
        assert_eq!(list_paths(&chain), paths[first_index..]);
    }
    let summary = chain.verify_log().unwrap();
    assert_eq!((summary.first_batch.height, summary.batch_count), (10, 20));

    let hour = Duration::from_secs(3_600);
    // By the labels, the second segment is 10 s old.
    for (age, max_age, first_index) in [
        (Duration::ZERO, Duration::from_secs(9), 1),
        (hour * 2, hour, 1),
        (hour, Duration::from_secs(9), 2),
    ] {
        for path in &paths[1..] {
            File::open(path)
                .unwrap()
                .set_modified(SystemTime::now() - age)
                .unwrap();
        }
        chain.open_writer(Retention {
            max_age,
            ..UNLIMITED
        });
        assert_eq!(list_paths(&chain), paths[first_index..]);
    }
    assert_eq!(chain.verify_log().unwrap().batch_count, 10);
}

#[test]
fn a_segment_is_full_at_a_sixteenth_of_either_limit() {
    let by_size = Retention {
        max_bytes: 16 * 2_500,
        ..UNLIMITED
    };
    let by_age = Retention {
        max_age: Duration::from_secs(16 * 10),
        ..UNLIMITED
    };
    for retention in [by_size, by_age] {
        let chain = Chain::create();
        let mut writer = chain.open_writer(retention);
        chain.start_segment(&mut writer, 10);
        chain.append_batches(&mut writer, 12);
        assert_eq!(writer.get_full_segment_height(), None);
        chain.append_batches(&mut writer, 20);
        assert_eq!(writer.get_full_segment_height(), Some(10));
    }
}

#[test]
fn refuses_a_second_writer_another_cluster_an_older_epoch_and_another_format() {
    let mut chain = Chain::create();
    let old_config = chain.config.clone();
    chain.set_epoch(1);
    let open_writer = |config| LogWriter::open(&chain.log_directory, config, UNLIMITED);
    let writer = chain.write_log(&[(0, 2)]);
    assert_error(open_writer(&chain.config), "in use by another observer");
    drop(writer);
    let other = Chain::create();
    assert_error(open_writer(&other.config), "differs from cluster_id=");
    assert_error(open_writer(&old_config), "has the older epoch=0");
    let path = &list_paths(&chain)[0];
    let mut bytes = fs::read(path).unwrap();
    bytes[8] = 7;
    fs::write(path, &bytes).unwrap();
    assert_error(
        open_writer(&chain.config),
        "format_version=7, expected 1 to 6",
    );
    assert_eq!(fs::read(path).unwrap(), bytes);
}

#[test]
fn detects_a_truncated_or_removed_newest_segment() {
    let chain = Chain::create();
    chain.write_log(&[(0, 12), (10, 30)]).sync().unwrap();
    let paths = list_paths(&chain);
    let bytes = fs::read(&paths[1]).unwrap();
    fs::write(&paths[1], &bytes[..bytes.len() / 2]).unwrap();
    assert_error(chain.verify_log(), "was truncated");
    fs::remove_file(&paths[1]).unwrap();
    assert_eq!(
        chain.verify_log().unwrap().omissions,
        ["the log lacks the segments after height 12"]
    );
    // An observer fetches the missing batches again.
    chain.append_batches(&mut chain.open_writer(UNLIMITED), 30);
    let summary = chain.verify_log().unwrap();
    assert_eq!((summary.batch_count, summary.omissions.len()), (30, 0));
}

#[test]
fn raises_an_alarm_before_the_size_limit_deletes_anything() {
    let chain = Chain::create();
    let byte_count = chain.write_log(&[(0, 12), (10, 30)]).position().byte_count;
    for (max_bytes, is_space_low) in [(byte_count * 2, false), (byte_count + 1, true), (1, true)] {
        let retention = Retention {
            max_bytes,
            min_alarm_duration: Duration::from_secs(3_600),
            ..UNLIMITED
        };
        assert_eq!(
            chain.open_writer(retention).position().is_space_low,
            is_space_low
        );
        assert_eq!(list_paths(&chain).len(), 2);
    }
}

#[test]
fn waits_on_a_full_disk_only_until_the_size_limit_frees_space() {
    let chain = Chain::create();
    let byte_count = chain.write_log(&[(0, 12), (10, 30)]).position().byte_count;
    for (max_bytes, min_available_bytes, alarm_duration_s, expected) in [
        (1, 0, 3_600, (false, 2)),
        (byte_count, u64::MAX, 3_600, (false, 2)),
        (1, u64::MAX, 3_600, (true, 2)),
        (1, u64::MAX, 0, (false, 1)),
    ] {
        let writer = chain.open_writer(Retention {
            max_bytes,
            min_available_bytes,
            min_alarm_duration: Duration::from_secs(alarm_duration_s),
            ..UNLIMITED
        });
        assert_eq!(
            (writer.is_waiting_for_space(), list_paths(&chain).len()),
            expected
        );
    }
}

#[test]
fn a_log_of_format_version_1_verifies_and_is_resumed() {
    let fixture = PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/format-1");
    let config = vumara_config::ClusterConfig::load(&fixture).unwrap();
    let copy = tempfile::tempdir().unwrap();
    for file in list_segments(&fixture.join("audit")).unwrap() {
        fs::copy(&file.path, copy.path().join(file.path.file_name().unwrap())).unwrap();
    }
    // The last run is cut off and appended again, which must give the same bytes.
    let newest = list_segments(copy.path()).unwrap().pop().unwrap();
    let (mut reader, _) = vumara_observer::log::SegmentReader::open(&newest, &config).unwrap();
    let last_run = std::iter::from_fn(|| reader.read_run().unwrap())
        .last()
        .unwrap();
    let bytes = fs::read(&newest.path).unwrap();
    fs::write(&newest.path, &bytes[..bytes.len() - 1]).unwrap();
    let mut writer = LogWriter::open(copy.path(), &config, UNLIMITED).unwrap();
    writer.append_run(&last_run).unwrap();
    writer.sync().unwrap();
    assert_eq!(fs::read(&newest.path).unwrap(), bytes);
    for implementation in vumara_execution::Implementation::list_all() {
        let log = AuditLog::open(copy.path(), &config, implementation).unwrap();
        let summary = log.replay(Interval::ALL, |_| Ok(())).unwrap();
        assert_eq!(
            (
                summary.batch_count,
                summary.answer_count,
                summary.matched_checkpoint_count
            ),
            (21, 5, 1)
        );
        let report = log.find_holder(vumara_authority::BlockId(3), None).unwrap();
        assert_eq!(report.restrictions[0].id.0, 7);
    }
}

#[test]
fn writes_unsynced_records_again_when_it_resumes() {
    let count_written_bytes = || -> u64 {
        let text = fs::read_to_string("/proc/thread-self/io").unwrap();
        let count = text.lines().find_map(|line| line.strip_prefix("wchar: "));
        count.unwrap().parse().unwrap()
    };
    let chain = Chain::create();
    let mut writer = chain.write_log(&[(0, 10)]);
    writer.sync().unwrap();
    let synced_bytes = writer.position().byte_count;
    chain.append_batches(&mut writer, 30);
    let unsynced_bytes = writer.position().byte_count - synced_bytes;
    drop(writer);
    let start_count = count_written_bytes();
    drop(chain.open_writer(UNLIMITED));
    assert!(count_written_bytes() - start_count >= unsynced_bytes);
    assert_eq!(chain.verify_log().unwrap().batch_count, 30);
}

#[test]
fn reports_a_gap_at_the_start_of_a_later_epoch() {
    let mut chain = Chain::create();
    chain.write_log(&[(0, 4)]);
    chain.set_epoch(1);
    let writer = chain.write_log(&[(10, 30)]);
    let summary = chain.verify_log().unwrap();
    let heights = (summary.gaps.iter()).map(|gap| (gap.first_height, gap.last_height));
    assert_eq!(Vec::from_iter(heights), [(1, 10)]);
    assert_eq!(summary.gaps, writer.position().gaps);
    assert_eq!(summary.omissions.len(), 1);
}

#[test]
fn a_query_from_before_a_recovered_epoch_refers_to_the_earlier_epoch() {
    let mut chain = Chain::create();
    chain.config.genesis = chain.images[&10].checkpoint;
    chain.set_epoch(1);
    chain.write_log(&[(10, 30)]);
    let log = chain.open_log().unwrap();
    for (from_ms, from_height, is_complete) in
        [(0, 0, true), (0, 11, true), (0, 10, false), (1, 0, false)]
    {
        let interval = Interval {
            from_ms,
            from_height,
            ..Interval::ALL
        };
        let omissions = log.replay(interval, |_| Ok(())).unwrap().omissions;
        assert_eq!(omissions.is_empty(), is_complete, "{omissions:?}");
        let has_advice = |text: &String| text.contains("their epoch's --cluster file");
        assert!(omissions.iter().all(has_advice), "{omissions:?}");
    }
}

#[test]
fn a_query_reports_the_batches_that_only_the_next_epoch_inherited() {
    for last_height in [4, 10] {
        let mut chain = Chain::create();
        chain.write_log(&[(0, last_height)]);
        chain.set_epoch(1);
        chain.write_log(&[(10, 30)]);
        chain.set_epoch(0);
        let (log, is_complete) = (chain.open_log().unwrap(), last_height == 10);
        let omissions = chain.verify_log().unwrap().omissions;
        assert_eq!(omissions.is_empty(), is_complete, "{omissions:?}");
        let block = vumara_authority::BlockId(2);
        assert_eq!(log.find_holder(block, None).is_ok(), is_complete);
        log.find_holder_at_height(block, 4).unwrap();
        let interval = vumara_observer::audit::Interval {
            to_height: 4,
            ..vumara_observer::audit::Interval::ALL
        };
        assert!(
            log.replay(interval, |_| Ok(()))
                .unwrap()
                .omissions
                .is_empty()
        );
    }
}

#[test]
fn verifies_up_to_a_zeroed_sector_only_if_that_was_not_synced() {
    for is_synced in [false, true] {
        let chain = Chain::create();
        let mut writer = chain.write_log(&[(0, 10)]);
        writer.sync().unwrap();
        let (file, length) = writer.position().end.clone().unwrap();
        chain.append_batches(&mut writer, 30);
        if is_synced {
            writer.sync().unwrap();
        }
        let mut bytes = fs::read(&file.path).unwrap();
        bytes[(length as usize).next_multiple_of(512)..][..512].fill(0);
        fs::write(&file.path, bytes).unwrap();
        if is_synced {
            assert_error(chain.verify_log(), "invalid record");
        } else {
            let summary = chain.verify_log().unwrap();
            assert!((10..30).contains(&summary.last_batch.height));
            assert!(summary.incomplete_byte_count >= 512);
        }
    }
}

#[test]
fn a_damaged_header_does_not_stop_the_deletion_by_age() {
    let chain = Chain::create();
    drop(chain.write_log(&[(0, 6), (6, 10), (10, 25), (25, 30)]));
    let paths = list_paths(&chain);
    std::fs::write(&paths[1], "damaged").unwrap();
    for path in &paths {
        let modified_at = std::time::SystemTime::now() - Duration::from_secs(3_600);
        File::open(path).unwrap().set_modified(modified_at).unwrap();
    }
    chain.open_writer(Retention {
        max_age: Duration::from_secs(15),
        ..UNLIMITED
    });
    assert_eq!(list_paths(&chain), paths[2..]);
}
