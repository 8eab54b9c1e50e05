//! What disaster recovery reads from the end of a damaged log.

use std::fs;
use std::sync::Arc;

use vumara_observer::log::list_segments;
use vumara_observer::{CertifiedCheckpoint, FinalRun};
use vumara_protocol::{Batch, BatchId, SnapshotImage, Statement};

use crate::chain::{Chain, get_time_ms};

/// Returns the height that the tail reaches after `edit` has changed the newest segment, and its damage.
fn read_edited_tail(edit: impl FnOnce(&mut Vec<u8>)) -> (u64, Option<String>) {
    let chain = Chain::create();
    let mut writer = chain.write_log(&[(0, 4), (4, 12)]);
    writer.sync().unwrap();
    drop(writer);
    let path = list_segments(&chain.log_directory)
        .unwrap()
        .pop()
        .unwrap()
        .path;
    let mut bytes = fs::read(&path).unwrap();
    edit(&mut bytes);
    fs::write(path, bytes).unwrap();
    let tail = chain.open_log().unwrap().read_tail().unwrap();
    (tail.batches.last().unwrap().id().height, tail.damage)
}

#[test]
fn a_torn_write_after_the_synced_length_is_no_damage() {
    for tear in [&[][..], &[0; 4096], &[1, 0, 0, 0, 254, 255, 255, 255, 9]] {
        assert_eq!(read_edited_tail(|bytes| bytes.extend(tear)), (12, None));
    }
}

#[test]
fn a_truncated_or_changed_record_within_the_synced_length_is_damage() {
    let (height, damage) = read_edited_tail(|bytes| bytes.truncate(bytes.len() - 1));
    assert!(height == 10 && damage.unwrap().contains("was truncated"));
    let (height, damage) = read_edited_tail(|bytes| *bytes.last_mut().unwrap() ^= 1);
    assert!(height == 10 && damage.unwrap().contains("checksum"));
}

#[test]
fn a_missing_segment_is_damage_if_it_had_later_batches() {
    for (segments, index, expected) in [
        ([(0, 4), (4, 12)], 1, Some("segment after")),
        ([(0, 12), (4, 12)], 0, Some("segment before")),
        ([(0, 4), (4, 12)], 0, None),
    ] {
        let chain = Chain::create();
        let mut writer = chain.write_log(&segments[..1]);
        chain.start_segment(&mut writer, segments[1].0);
        if segments[0].1 < segments[1].1 {
            chain.append_batches(&mut writer, segments[1].1);
        }
        drop(writer);
        fs::remove_file(&list_segments(&chain.log_directory).unwrap()[index].path).unwrap();
        let damage = chain.open_log().unwrap().read_tail().unwrap().damage;
        match expected {
            Some(expected) => assert!(damage.unwrap().contains(expected)),
            None => assert_eq!(damage, None),
        }
    }
}

#[test]
fn the_tail_has_the_newest_finalization_also_directly_after_a_new_segment() {
    for segments in [[(0, 4), (4, 12)], [(0, 12), (12, 12)]] {
        let chain = Chain::create();
        drop(chain.write_log(&segments));
        let tail = chain.open_log().unwrap().read_tail().unwrap();
        assert!((tail.finalizations).contains(&chain.create_run(11..=12).finalization));
    }
}

#[test]
fn reads_the_identifiers_of_earlier_segments_around_gaps_and_damage() {
    let chain = Chain::create();
    drop(chain.write_log(&[(0, 4), (4, 8), (12, 16), (16, 20)]));
    let path = &list_segments(&chain.log_directory).unwrap()[1].path;
    let mut bytes = fs::read(path).unwrap();
    *bytes.last_mut().unwrap() ^= 1;
    fs::write(path, bytes).unwrap();
    let ids = (chain.open_log().unwrap()).read_batch_ids(&[3, 6, 7, 10, 12, 15].into());
    assert_eq!(
        ids,
        [3, 6, 12, 15].map(|height| chain.batches[height - 1].id())
    );
}

/// Records the genesis of `epoch` after `parent`, and one batch, which it returns.
fn record_epoch(chain: &mut Chain, epoch: u32, parent: BatchId) -> BatchId {
    let image = SnapshotImage::new(BatchId { view: 0, ..parent }, vec![0]);
    let (checkpoint, signatures) = (image.checkpoint, Vec::new());
    chain.config.genesis = checkpoint;
    chain.set_epoch(epoch);
    let mut writer = chain.write_log(&[]);
    let start = CertifiedCheckpoint {
        checkpoint,
        signatures,
    };
    writer.start_segment(start, &image).unwrap();
    let time_ms = get_time_ms(100 * u64::from(epoch));
    let batch = Batch::new(checkpoint.batch, 1, time_ms, Vec::new(), Default::default());
    let run = FinalRun {
        finalization: chain.sign_statement(Statement::Finalize(batch.id()), 5),
        batches: vec![Arc::new(batch)],
    };
    writer.append_run(&run).unwrap();
    writer.last_batch()
}

#[test]
fn a_discarded_epoch_hides_no_batches_that_its_successor_kept() {
    for is_discarded in [false, true] {
        let mut chain = Chain::create();
        drop(chain.write_log(&[(0, 4)]));
        let config = chain.config.clone();
        let [recorded, missed] = [4, 8].map(|height| chain.batches[height - 1].id());
        let continued = record_epoch(&mut chain, 1, recorded);
        record_epoch(&mut chain, 2, if is_discarded { missed } else { continued });
        chain.config = config;
        let summary = chain.verify_log().unwrap();
        let heights = summary
            .missing_end
            .map(|gap| (gap.first_height, gap.last_height));
        assert_eq!(heights, is_discarded.then_some((5, 8)));
        assert_eq!(summary.omissions.len(), usize::from(is_discarded));
    }
}

#[test]
fn a_skipped_or_discarded_epoch_adds_no_missing_batches_to_an_earlier_one() {
    for has_epoch_2 in [false, true] {
        for parent_epoch in [0, 1] {
            let mut chain = Chain::create();
            drop(chain.write_log(&[(0, 4)]));
            let config = chain.config.clone();
            let [recorded, missed] = [4, 8].map(|height| chain.batches[height - 1].id());
            let continued = record_epoch(&mut chain, 1, recorded);
            if has_epoch_2 {
                record_epoch(&mut chain, 2, continued);
            }
            record_epoch(&mut chain, 3, [missed, continued][parent_epoch]);
            chain.config = config;
            let missing_end = chain.verify_log().unwrap().missing_end;
            assert_eq!(
                missing_end.map(|gap| (gap.first_height, gap.last_height)),
                (parent_epoch == 0).then_some((5, 8)),
                "has_epoch_2={has_epoch_2} parent_epoch={parent_epoch}"
            );
        }
    }
}
