//! What disaster recovery reads from the end of a damaged log.

use std::collections::BTreeMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;

use vumara_authority::BlockId;
use vumara_config::ClusterConfig;
use vumara_observer::audit::{EventFilter, Interval, ReplaySummary};
use vumara_observer::log::record::write_record;
use vumara_observer::log::{SegmentHeader, SegmentReader, list_segments};
use vumara_observer::{CertifiedCheckpoint, FinalRun};
use vumara_protocol::{
    Ancestor, Batch, BatchId, Digest, HashDomain, Inheritance, SnapshotImage, Statement,
};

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
    record_epoch_at(chain, epoch, parent, get_time_ms(100 * u64::from(epoch)))
}

fn record_epoch_at(chain: &mut Chain, epoch: u32, parent: BatchId, time_ms: u64) -> BatchId {
    let image = SnapshotImage::new(BatchId { tick: 0, ..parent }, vec![0]);
    let (checkpoint, signatures) = (image.checkpoint, Vec::new());
    chain.config.genesis = checkpoint;
    chain.set_epoch(epoch);
    let mut writer = chain.write_log(&[]);
    let start = CertifiedCheckpoint {
        checkpoint,
        signatures,
    };
    writer.start_segment(start, &image).unwrap();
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
        assert_eq!(
            (summary.missing_end, summary.unrecorded_epoch),
            (None, is_discarded.then_some(2))
        );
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
            let summary = chain.verify_log().unwrap();
            assert_eq!(
                (summary.missing_end, summary.unrecorded_epoch),
                (None, (parent_epoch == 0).then_some(3)),
                "has_epoch_2={has_epoch_2} parent_epoch={parent_epoch}"
            );
        }
    }
}

fn get_genesis_batch(end: &Ancestor) -> BatchId {
    // A batch that the test does not create gets a digest of its own.
    let digest = Digest([end.epoch as u8; 32]);
    BatchId {
        tick: 0,
        height: end.height,
        time_ms: end.time_ms,
        digest: end.digest.unwrap_or(digest),
    }
}

/// Returns the batch that [`record_epoch_at`] records after `end`.
fn compute_first_batch(epoch: u32, end: &Ancestor, time_ms: u64) -> Ancestor {
    let batch = Batch::new(
        get_genesis_batch(end),
        1,
        time_ms,
        Vec::new(),
        Default::default(),
    );
    Ancestor {
        epoch,
        height: end.height + 1,
        time_ms,
        digest: Some(batch.id().digest),
    }
}

/// How a recovery began an epoch, and whether the observer recorded that epoch.
#[derive(Clone, Copy, Debug)]
struct Recovery {
    parent_epoch: usize,
    /// Whether it kept a batch of the parent after the last one that an observer could record.
    has_unrecorded_end: bool,
    is_recorded: bool,
}

/// Lists every history of the epochs 1 to 3. One that is neither recorded nor continued is skipped.
fn list_histories() -> Vec<Vec<Recovery>> {
    (1..=3).fold(vec![Vec::new()], |histories, epoch| {
        let recoveries = (0..4 * epoch).map(|bits| Recovery {
            parent_epoch: bits / 4,
            has_unrecorded_end: bits & 1 != 0,
            is_recorded: bits & 2 != 0,
        });
        recoveries
            .flat_map(|last| histories.iter().map(move |it| [&it[..], &[last]].concat()))
            .collect()
    })
}

/// Returns the log's files of `epoch`, which continues `ancestors` with one batch at `time_ms`.
fn record_epoch_files(
    chain: &mut Chain,
    epoch: u32,
    time_ms: u64,
    ancestors: &[Ancestor],
    has_manifest: bool,
) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    chain.log_directory = directory.path().to_owned();
    chain.config.inheritance = has_manifest.then(|| Inheritance {
        first_epoch: 1,
        link_digests: Vec::new(),
        retired_keys: Vec::new(),
        ancestors: ancestors.to_vec(),
    });
    record_epoch_at(
        chain,
        epoch,
        get_genesis_batch(ancestors.last().unwrap()),
        time_ms,
    );
    directory
}

/// Passes each history to `check`, with the last height of epoch 0 that a recorded epoch has kept,
/// and the summary of epoch 0, whose log ends at height 4.
fn check_histories(
    has_manifest: bool,
    get_epoch_time_ms: fn(u64) -> u64,
    check: impl Fn(&[Recovery], u64, ReplaySummary),
) {
    let mut chain = Chain::create();
    drop(chain.write_log(&[(0, 4)]));
    let (config, first_directory) = (chain.config.clone(), chain.log_directory.clone());
    let mut epoch_directories = BTreeMap::new();
    for history in list_histories() {
        let directory = tempfile::tempdir().unwrap();
        let link_files = |source: &Path| {
            for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
                _ = fs::hard_link(entry.path(), directory.path().join(entry.file_name()));
            }
        };
        link_files(&first_directory);
        // By epoch: its ancestors, and then its own last recordable batch.
        let mut lineages = vec![vec![Ancestor {
            epoch: 0,
            height: 4,
            time_ms: get_time_ms(4),
            digest: None,
        }]];
        let mut kept_height = 4;
        for (epoch, recovery) in (1..).zip(&history) {
            let mut lineage = lineages[recovery.parent_epoch].clone();
            let end = lineage.last_mut().unwrap();
            if recovery.has_unrecorded_end {
                end.height += u64::from(epoch);
                end.time_ms += 1;
                end.digest = None;
            }
            let time_ms = get_epoch_time_ms(epoch.into());
            let first_batch = compute_first_batch(epoch, end, time_ms);
            if recovery.is_recorded {
                let files = (epoch_directories.entry(format!("{epoch} {lineage:?}")))
                    .or_insert_with(|| {
                        record_epoch_files(&mut chain, epoch, time_ms, &lineage, has_manifest)
                    });
                link_files(files.path());
                kept_height = kept_height.max(lineage[0].height);
            }
            lineage.push(first_batch);
            lineages.push(lineage);
        }
        (chain.config, chain.log_directory) = (config.clone(), directory.path().to_owned());
        check(&history, kept_height, chain.verify_log().unwrap());
    }
}

#[test]
fn the_missing_end_is_exact_in_every_history_of_epochs_with_slow_clocks() {
    check_histories(
        true,
        |epoch| epoch,
        |history, kept_height, summary| {
            let expected = (kept_height > 4).then_some((5, kept_height));
            let heights = summary
                .missing_end
                .map(|it| (it.first_height, it.last_height));
            assert_eq!(heights, expected, "{history:?}");
            assert_eq!(
                summary.omissions.is_empty(),
                expected.is_none(),
                "{history:?}"
            );
        },
    );
}

#[test]
fn no_history_of_epochs_without_recorded_ancestors_hides_kept_batches() {
    check_histories(
        false,
        |epoch| get_time_ms(100 * epoch),
        |history, kept_height, summary| {
            // The log lacks the batch that an epoch continues, so only clocks could tell its epoch.
            let is_ambiguous = history.iter().any(|recovery| {
                let parent = history[..recovery.parent_epoch].last();
                recovery.is_recorded
                    && (recovery.has_unrecorded_end || parent.is_some_and(|it| !it.is_recorded))
            });
            if kept_height > 4 || !is_ambiguous {
                assert_eq!(
                    summary.omissions.is_empty(),
                    kept_height == 4,
                    "{history:?}"
                );
            }
        },
    );
}

#[test]
fn a_discarded_epoch_lacks_no_batches_of_its_predecessor() {
    let mut chain = Chain::create();
    chain.set_epoch(1);
    drop(chain.write_log(&[(0, 4)]));
    let (config, log_directory) = (chain.config.clone(), chain.log_directory.clone());
    let ancestor = Ancestor {
        epoch: 0,
        height: 60,
        time_ms: get_time_ms(0),
        digest: None,
    };
    let files = record_epoch_files(&mut chain, 2, get_time_ms(200), &[ancestor], true);
    for entry in fs::read_dir(&files).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), log_directory.join(entry.file_name())).unwrap();
    }
    (chain.config, chain.log_directory) = (config, log_directory);
    assert_eq!(chain.verify_log().unwrap().omissions, [""; 0]);

    // Version 3 has no manifest, and a file with the ancestors instead.
    let file = list_segments(&chain.log_directory).unwrap().pop().unwrap();
    let (mut header, _) = SegmentHeader::read(&file).unwrap();
    header.manifest = None;
    let mut bytes = [&b"VUMARAAL\x03\0\0\0"[..], &[0; 8], &(!1u64).to_le_bytes()].concat();
    write_record(
        &mut bytes,
        borsh::to_vec(&header).unwrap().split_last().unwrap().1,
    )
    .unwrap();
    fs::write(&file.path, bytes).unwrap();
    assert!(chain.verify_log().unwrap().missing_end.is_some());
    let bytes = borsh::to_vec(&vec![(0u32, 60u64, get_time_ms(0))]).unwrap();
    let checksum = HashDomain::new("vumara ancestors").hash_bytes(&bytes);
    for (checksum, is_trusted) in [(checksum, true), (Digest::default(), false)] {
        let path = chain.log_directory.join("0000000002.ancestors");
        fs::write(path, [&bytes[..], &checksum.0].concat()).unwrap();
        assert_eq!(chain.verify_log().unwrap().omissions.is_empty(), is_trusted);
    }
}

#[test]
fn a_segment_is_refused_under_another_manifest_of_its_epoch() {
    let mut chain = Chain::create();
    chain.config.inheritance = Some(Inheritance {
        first_epoch: 1,
        link_digests: Vec::new(),
        retired_keys: Vec::new(),
        ancestors: Vec::new(),
    });
    record_epoch(&mut chain, 2, BatchId::default());
    let file = list_segments(&chain.log_directory).unwrap().remove(0);
    chain.config.replicas[0].addresses.peer.set_port(9);
    SegmentReader::open(&file, &chain.config).unwrap();
    chain.config.inheritance.as_mut().unwrap().first_epoch = 2;
    let error = SegmentReader::open(&file, &chain.config).err().unwrap();
    assert!(format!("{error:#}").contains("its manifest"), "{error:#}");
}

#[test]
fn a_query_is_incomplete_if_the_next_epoch_kept_another_batch_of_the_same_height() {
    for is_same in [true, false] {
        let mut chain = Chain::create();
        drop(chain.write_log(&[(0, 4)]));
        let (config, log_directory) = (chain.config.clone(), chain.log_directory.clone());
        let ancestor = Ancestor {
            epoch: 0,
            height: 4,
            time_ms: get_time_ms(4),
            digest: Some(chain.batches[if is_same { 3 } else { 0 }].id().digest),
        };
        let files = record_epoch_files(&mut chain, 1, get_time_ms(100), &[ancestor], true);
        for file in list_segments(files.path()).unwrap() {
            fs::copy(
                &file.path,
                log_directory.join(file.path.file_name().unwrap()),
            )
            .unwrap();
        }
        (chain.config, chain.log_directory) = (config, log_directory);
        assert_eq!(chain.verify_log().unwrap().omissions.is_empty(), is_same);
    }
}

/// Records `epoch` in the log of `chain`, and returns the epoch's configuration.
fn add_epoch(chain: &mut Chain, epoch: u32, ancestors: &[(u32, u64)]) -> ClusterConfig {
    let (config, log_directory) = (chain.config.clone(), chain.log_directory.clone());
    let ancestors = Vec::from_iter(ancestors.iter().map(|&(epoch, height)| Ancestor {
        epoch,
        height,
        time_ms: get_time_ms(height),
        digest: None,
    }));
    let files = record_epoch_files(chain, epoch, get_time_ms(100), &ancestors, true);
    for file in list_segments(files.path()).unwrap() {
        let name = file.path.file_name().unwrap();
        fs::copy(&file.path, log_directory.join(name)).unwrap();
    }
    chain.log_directory = log_directory;
    std::mem::replace(&mut chain.config, config)
}

#[test]
fn the_batches_that_the_newest_epoch_has_not_kept_are_lost() {
    // The heights of epoch 0 that epochs 1 and 2 keep. Epoch 2 discards epoch 1.
    for (kept_heights, expected) in [
        (&[4][..], Some(5)),
        (&[12], None),
        (&[4, 11], Some(12)),
        (&[12, 4], Some(5)),
    ] {
        let mut chain = Chain::create();
        drop(chain.write_log(&[(0, 12)]));
        for (epoch, &height) in (1..).zip(kept_heights) {
            add_epoch(&mut chain, epoch, &[(0, height)]);
        }
        let (log, mut lost_heights) = (chain.open_log().unwrap(), Vec::new());
        let summary = log.export_events(Interval::ALL, EventFilter::default(), |event| {
            lost_heights.extend(event.is_lost.then_some(event.height));
            Ok(())
        });
        assert_eq!(summary.unwrap().lost_from_height, expected);
        let is_lost = |height: &u64| expected.is_some_and(|first| *height >= first);
        assert_eq!(
            lost_heights,
            Vec::from_iter([5, 12].into_iter().filter(is_lost))
        );
        for height in [4, 5, 12] {
            let report = log.find_holder_at_height(BlockId(2), height).unwrap();
            assert_eq!(report.is_lost, is_lost(&height), "height={height}");
        }
    }
}

#[test]
fn an_epoch_without_segments_between_recorded_ones_is_a_gap() {
    // Whether epoch 0 is still in the log, the ancestors of epoch 3, and the missed heights.
    let cases: [(bool, &[_], &[_]); 3] = [
        (true, &[(0, 4), (1, 9), (2, 20)], &[(5, 9), (10, 20)]),
        (true, &[(0, 4)], &[]),
        (false, &[(0, 4), (1, 9), (2, 20)], &[]),
    ];
    for (has_epoch_0, ancestors, expected) in cases {
        let mut chain = Chain::create();
        drop(chain.write_log(&[(0, 4)]));
        chain.config = add_epoch(&mut chain, 3, ancestors);
        if !has_epoch_0 {
            fs::remove_file(&list_segments(&chain.log_directory).unwrap()[0].path).unwrap();
        }
        let gaps = chain.write_log(&[]).position().gaps.clone();
        let heights = gaps.iter().map(|gap| (gap.first_height, gap.last_height));
        assert_eq!(Vec::from_iter(heights), expected, "ancestors={ancestors:?}");
    }
}

#[test]
fn slow_clocks_hide_no_kept_batches_without_recorded_ancestors() {
    check_histories(
        false,
        |epoch| epoch,
        |history, kept_height, summary| {
            let is_hidden = kept_height > 4 && summary.omissions.is_empty();
            assert!(!is_hidden, "kept batches are not reported: {history:?}");
        },
    );
}

/// The part of an epoch that the observer recorded.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Coverage {
    Full,
    /// Without the last batches, which each successor keeps.
    Early,
    /// From a checkpoint after the genesis.
    Late,
    Absent,
}

#[derive(Clone, Debug)]
struct EpochShape {
    coverage: Coverage,
    ancestors: Vec<Ancestor>,
    /// How many of the last `ancestors` the cluster file has: 0 if an earlier version wrote it.
    known_count: usize,
    last_recorded: Ancestor,
}

/// Lists every history of the epochs 0 to 3. The log of epoch 0 ends at height 4.
fn list_mixed_histories() -> Vec<Vec<EpochShape>> {
    use Coverage::*;
    let mut histories = Vec::from([Full, Early].map(|coverage| {
        vec![EpochShape {
            coverage,
            ancestors: Vec::new(),
            known_count: 0,
            last_recorded: Ancestor {
                epoch: 0,
                height: 4,
                time_ms: get_time_ms(4),
                digest: None,
            },
        }]
    }));
    for epoch in 1..=3 {
        for history in std::mem::take(&mut histories) {
            for parent in &history {
                let mut end = parent.last_recorded;
                if parent.coverage == Early {
                    end.height += [3, 5, 1][epoch as usize - 1];
                    end.time_ms += 1;
                    end.digest = None;
                }
                for known_count in [0, parent.known_count + 1] {
                    histories.extend([Full, Early, Late, Absent].map(|coverage| {
                        let shape = EpochShape {
                            coverage,
                            ancestors: [&parent.ancestors[..], &[end]].concat(),
                            known_count,
                            last_recorded: compute_first_batch(
                                epoch,
                                &end,
                                get_time_ms(100 * u64::from(epoch)),
                            ),
                        };
                        [&history[..], &[shape]].concat()
                    }));
                }
            }
        }
    }
    histories
}

fn record_epoch_shape(chain: &mut Chain, shape: &EpochShape) -> tempfile::TempDir {
    let directory = tempfile::tempdir().unwrap();
    chain.log_directory = directory.path().to_owned();
    chain.config.inheritance = (shape.known_count > 0).then(|| Inheritance {
        first_epoch: 1,
        link_digests: Vec::new(),
        retired_keys: Vec::new(),
        ancestors: shape.ancestors[shape.ancestors.len() - shape.known_count..].to_vec(),
    });
    let [genesis, last] =
        [shape.ancestors.last().unwrap(), &shape.last_recorded].map(get_genesis_batch);
    if shape.coverage == Coverage::Late {
        chain.config.genesis = SnapshotImage::new(genesis, vec![0]).checkpoint;
        chain.set_epoch(shape.last_recorded.epoch);
        let image = SnapshotImage::new(BatchId { tick: 1, ..last }, vec![0]);
        chain.start_segment_from(&mut chain.write_log(&[]), &image);
    } else {
        record_epoch_at(chain, shape.last_recorded.epoch, genesis, last.time_ms);
    }
    directory
}

/// Checks `summary`, which is of epoch 0, against the true `history`.
fn check_missing_end(history: &[EpochShape], summary: &ReplaySummary) {
    let recorded = Vec::from_iter(
        history[1..]
            .iter()
            .filter(|it| it.coverage != Coverage::Absent),
    );
    let kept_height = (recorded.iter()).fold(4, |max, it| it.ancestors[0].height.max(max));
    let listed_height = summary.missing_end.map_or(4, |gap| gap.last_height);
    let is_uncertain = summary.unrecorded_epoch.is_some();
    assert!(
        listed_height >= kept_height || is_uncertain,
        "understated: {history:?}"
    );
    assert_eq!(
        summary.omissions.is_empty(),
        listed_height == 4 && !is_uncertain,
        "{history:?}"
    );
    // Only the first segment of an epoch without ancestors extends the range, and only if the log
    // has no batch that leads to it from epoch 0.
    let ends_gap = |shape: &&EpochShape| {
        let start_height = shape.last_recorded.height - u64::from(shape.coverage != Coverage::Late);
        (shape.known_count, start_height) == (0, listed_height)
            && (shape.ancestors[1..].iter())
                .all(|it| history[it.epoch as usize].coverage == Coverage::Absent)
    };
    assert!(
        listed_height <= kept_height || recorded.iter().any(ends_gap),
        "overstated: {history:?}"
    );
    let has_known_start = |shape: &EpochShape| match shape.coverage {
        Coverage::Full | Coverage::Early => true,
        Coverage::Late => shape.known_count > 0,
        Coverage::Absent => false,
    };
    // After epoch 1, only clocks could tell whose unrecorded batch such an epoch continues.
    let has_known_parent = |shape: &EpochShape| {
        let parent = &history[shape.ancestors.last().unwrap().epoch as usize];
        shape.known_count > 0 || parent.coverage != Coverage::Early
    };
    if (history.iter().all(has_known_start) && history[2..].iter().all(has_known_parent))
        || history[1..].iter().all(|it| it.known_count > 0)
    {
        assert_eq!(
            (listed_height, is_uncertain),
            (kept_height, false),
            "{history:?}"
        );
    }
}

#[test]
fn no_mix_of_versions_and_partial_logs_hides_kept_batches_or_lists_recorded_ones() {
    let mut chain = Chain::create();
    drop(chain.write_log(&[(0, 4)]));
    let (config, log_directory) = (chain.config.clone(), chain.log_directory.clone());
    let mut epoch_directories = BTreeMap::new();
    for history in list_mixed_histories() {
        let mut linked_paths = Vec::new();
        for shape in history[1..]
            .iter()
            .filter(|it| it.coverage != Coverage::Absent)
        {
            let files = (epoch_directories.entry(format!("{shape:?}")))
                .or_insert_with(|| record_epoch_shape(&mut chain, shape));
            for entry in fs::read_dir(files).unwrap().map(Result::unwrap) {
                let path = log_directory.join(entry.file_name());
                if !path.exists() {
                    fs::hard_link(entry.path(), &path).unwrap();
                    linked_paths.push(path);
                }
            }
        }
        (chain.config, chain.log_directory) = (config.clone(), log_directory.clone());
        check_missing_end(&history, &chain.verify_log().unwrap());
        (linked_paths.iter()).for_each(|path| fs::remove_file(path).unwrap());
    }
}
