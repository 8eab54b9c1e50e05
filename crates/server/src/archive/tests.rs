use vumara_change::{Amendment, Chain, Link, ReplicaChange};
use vumara_protocol::{BatchId, Identity, ReplicaId, SigningKey, Statement, Vote};

use super::*;
use crate::test_support::create_identities;

const RUN_LENGTH: usize = 32;

type Damage = fn(&mut Vec<u8>);

fn create_batches(count: u64) -> Vec<Arc<Batch>> {
    let mut parent = BatchId::default();
    let create_child = |tick| {
        let batch = Batch::new(parent, tick, tick, Vec::new(), Default::default());
        parent = batch.id();
        Arc::new(batch)
    };
    (1..=count).map(create_child).collect()
}

fn sign_finalization(signers: &[Identity], run: &[Arc<Batch>]) -> Certificate {
    let statement = Statement::Finalize(run.last().unwrap().id());
    let votes = signers.iter().map(|signer| Vote::sign(signer, statement));
    Certificate {
        statement,
        signatures: votes.map(|vote| (vote.signer, vote.signature)).collect(),
    }
}

fn append_batches(writer: &mut ArchiveWriter<'_>, batches: &[Arc<Batch>]) -> io::Result<()> {
    let signers = &create_identities(0)[..1];
    (batches.chunks(RUN_LENGTH))
        .try_for_each(|run| writer.append_run(run, Some(&sign_finalization(signers, run))))
}

fn create_archive(directory: &Path, max_bytes: u64) -> Archive {
    let cluster = create_identities(0).remove(0).cluster;
    Archive {
        min_available_bytes: 0,
        ..Archive::new(
            directory.to_owned(),
            &KeySchedule::new(Chain::new(cluster)),
            max_bytes,
        )
    }
}

fn read_response(archive: &Archive, first_height: u64) -> Option<Response> {
    archive.read_batches(first_height, Instant::now()).unwrap()
}

fn read_all(archive: &Archive, first_height: u64) -> Vec<Arc<Batch>> {
    let mut all = Vec::new();
    while let Some(Response::FinalBatches {
        batches,
        finalization,
        ..
    }) = read_response(archive, first_height + all.len() as u64)
    {
        assert_eq!(
            finalization.unwrap().statement,
            Statement::Finalize(batches.last().unwrap().id())
        );
        all.extend(batches);
    }
    all
}

#[test]
fn serves_the_newest_batches_within_its_budget() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(6_400));
    let archive = create_archive(directory.path(), 100_000);
    append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches).unwrap();
    let entries = fs::read_dir(directory.path()).unwrap();
    let byte_count: u64 = entries
        .map(|entry| entry.unwrap().metadata().unwrap().len())
        .sum();
    assert!((90_000..=100_000).contains(&byte_count), "{byte_count}");
    assert!(read_all(&archive, 1).is_empty());
    // An empty batch takes less than 45 bytes.
    assert_eq!(read_all(&archive, 4_402), batches[4_401..]);
}

#[test]
fn resumes_after_an_interrupted_write() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(128));
    let archive = create_archive(directory.path(), 1 << 20);
    append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches[..96]).unwrap();
    let path = archive.get_path(FileName {
        epoch: 0,
        first_height: 1,
        lacks_cluster_id: false,
    });
    let bytes = fs::read(&path).unwrap();
    fs::write(&path, &bytes[..bytes.len() - 1]).unwrap();
    let mut writer = ArchiveWriter::open(&archive).unwrap();
    assert_eq!(writer.next_height, 65);
    append_batches(&mut writer, &batches[64..]).unwrap();
    assert_eq!(read_all(&archive, 1), batches);
}

#[test]
fn deletes_its_files_and_writes_nothing_when_the_disk_is_nearly_full() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(64));
    let mut archive = create_archive(directory.path(), 1 << 20);
    append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches).unwrap();
    archive.min_available_bytes = u64::MAX;
    assert!(ArchiveWriter::open(&archive).is_err());
    assert_eq!(fs::read_dir(directory.path()).unwrap().count(), 0);
}

#[test]
fn serves_the_parts_of_a_run_across_files() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(64));
    let archive = create_archive(directory.path(), 1 << 20);
    let proof = sign_finalization(&create_identities(0)[..5], &batches);
    let parts = [(&batches[..40], None), (&batches[40..], Some(proof))];
    for (part, finalization) in parts {
        let mut writer = ArchiveWriter::open(&archive).unwrap();
        writer.append_run(part, finalization.as_ref()).unwrap();
        let first_height = part[0].id().height;
        let expected = Response::FinalBatches {
            retained_height: first_height,
            batches: part.to_vec(),
            finalization,
        };
        assert_eq!(read_response(&archive, first_height), Some(expected));
    }
}

#[test]
fn uses_only_files_of_its_own_cluster() {
    let batches = create_batches(64);
    for (seed, has_cluster_id) in [(0, false), (0, true), (1, false), (1, true)] {
        let (directory, signers) = (tempfile::tempdir().unwrap(), create_identities(seed));
        let name = FileName {
            epoch: 0,
            first_height: 1,
            lacks_cluster_id: !has_cluster_id,
        };
        let path = name.to_path(directory.path(), signers[0].cluster.id);
        let proof = sign_finalization(&signers[..5], &batches);
        let record = file::encode_record(&batches, Some(&proof)).unwrap();
        fs::write(&path, &record).unwrap();
        let archive = create_archive(directory.path(), 1 << 20);
        let mut writer = ArchiveWriter::open(&archive).unwrap();
        if seed == 0 {
            assert_eq!(writer.next_height, 65);
            assert_eq!(read_all(&archive, 1), batches);
        } else {
            assert_eq!((writer.next_height, read_response(&archive, 1)), (0, None));
            append_batches(&mut writer, &batches[..8]).unwrap();
            assert_eq!(read_all(&archive, 1), batches[..8]);
        }
        // After a rollback, the earlier release finds its files only under their own names.
        assert_eq!(fs::read(&path).unwrap(), record);
    }
}

#[test]
fn adopts_files_from_before_and_after_a_key_replacement() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(64));
    let old_signers = create_identities(0);
    let (cluster, mut new_signers) = (&old_signers[0].cluster, old_signers.clone());
    let new_key = SigningKey::from_seed([9; 32]);
    let link = Link {
        amendment: Amendment {
            cluster_id: cluster.id,
            number: 1,
            layout_digest: Default::default(),
            device_counts: cluster.roster.counts(),
            parameters: Default::default(),
            replica: Some(ReplicaChange {
                index: ReplicaId::FIRST,
                public_key: Some(new_key.public_key()),
                implementation: None,
                addresses: None,
            }),
        },
        epoch: 0,
        height: 1,
        first_tick: batches[RUN_LENGTH].id().tick,
    };
    new_signers[0].signer = Arc::new(new_key);
    let mut chain = Chain::new(cluster.clone());
    chain.append_link(link).unwrap();
    for (run, signers) in batches.chunks(RUN_LENGTH).zip([&old_signers, &new_signers]) {
        let name = FileName {
            epoch: 0,
            first_height: run[0].id().height,
            lacks_cluster_id: true,
        };
        let record = file::encode_record(run, Some(&sign_finalization(&signers[..5], run)));
        fs::write(name.to_path(directory.path(), cluster.id), record.unwrap()).unwrap();
    }
    let archive = Archive {
        min_available_bytes: 0,
        ..Archive::new(
            directory.path().to_owned(),
            &KeySchedule::new(chain),
            1 << 20,
        )
    };
    assert_eq!(ArchiveWriter::open(&archive).unwrap().next_height, 65);
    assert_eq!(read_all(&archive, 1), batches);
}

#[test]
fn counts_as_damaged_until_an_unreadable_file_is_pruned() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(6_400));
    let archive = create_archive(directory.path(), 100_000);
    let (mut writer, now) = (
        ArchiveWriter::open(&archive).unwrap(),
        *archive.progressed_at.lock(),
    );
    append_batches(&mut writer, &batches[..640]).unwrap();
    assert_eq!(read_all(&archive, 1), batches[..640]);
    assert!(!archive.is_hung_or_damaged(now));

    let path = archive.get_path(*archive.files.lock().keys().next().unwrap());
    let mut bytes = fs::read(&path).unwrap();
    bytes[16..].fill(0xff);
    fs::write(&path, bytes).unwrap();
    assert_eq!(read_response(&archive, 1), None);
    assert!(archive.is_hung_or_damaged(now));
    append_batches(&mut writer, &batches[640..]).unwrap();
    assert!(!archive.is_hung_or_damaged(now));
}

fn get_first_path(archive: &Archive) -> PathBuf {
    archive.get_path(*archive.files.lock().keys().next().unwrap())
}

#[test]
fn a_zeroed_or_truncated_file_counts_as_damaged_and_serves_only_intact_records() {
    let batches = create_batches(96);
    // The damage, the intact batches before it, and whether a later process can tell it from a torn end.
    let cases: [(Damage, usize, bool); 5] = [
        (|bytes| bytes[..512].fill(0), 0, true),
        (|bytes| bytes[..8].fill(0), 0, true),
        (|bytes| bytes.truncate(bytes.len() / 2), 32, false),
        (|bytes| bytes.fill(0), 0, false),
        // A truncation within a signature, which later writes turn into a hole, still decodes.
        (
            |bytes| {
                let end = bytes.len() / 3 * 2;
                bytes[end - 8..end].fill(0);
            },
            32,
            true,
        ),
    ];
    for (index, (damage_bytes, intact_count, is_evident)) in cases.into_iter().enumerate() {
        let directory = tempfile::tempdir().unwrap();
        let [archive, restarted] = [(); 2].map(|()| create_archive(directory.path(), 1 << 20));
        append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches).unwrap();
        let mut bytes = fs::read(get_first_path(&archive)).unwrap();
        damage_bytes(&mut bytes);
        fs::write(get_first_path(&archive), bytes).unwrap();
        ArchiveWriter::open(&restarted).unwrap();
        for (archive, expected) in [(archive, true), (restarted, is_evident)] {
            assert!(
                read_all(&archive, 1) == batches[..intact_count],
                "case={index}"
            );
            let now = *archive.progressed_at.lock();
            assert_eq!(archive.is_hung_or_damaged(now), expected, "case={index}");
        }
    }
}

#[test]
fn an_archive_from_an_old_backup_continues_after_a_gap_without_an_alarm() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(192));
    let archive = create_archive(directory.path(), 1 << 20);
    append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches[..64]).unwrap();
    let bytes = fs::read(get_first_path(&archive)).unwrap();
    fs::write(get_first_path(&archive), &bytes[..bytes.len() - 1]).unwrap();
    append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches[128..]).unwrap();
    assert_eq!(read_all(&archive, 1), batches[..32]);
    assert_eq!(read_all(&archive, 129), batches[128..]);
    let now = *archive.progressed_at.lock();
    assert!(!archive.is_hung_or_damaged(now));
}

#[test]
fn a_short_file_hides_no_longer_one_that_was_written_after_a_rollback() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(128));
    let archive = create_archive(directory.path(), 1 << 20);
    append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches[8..16]).unwrap();
    let signers = create_identities(0);
    let name = FileName {
        epoch: 0,
        first_height: 1,
        lacks_cluster_id: true,
    };
    let mut bytes = Vec::new();
    for run in batches.chunks(RUN_LENGTH) {
        let proof = sign_finalization(&signers[..5], run);
        let mut record = file::encode_record(run, Some(&proof)).unwrap();
        // That release wrote no checksum.
        record[12..16].fill(0);
        bytes.extend(record);
    }
    fs::write(archive.get_path(name), bytes).unwrap();
    ArchiveWriter::open(&archive).unwrap();
    assert_eq!(read_all(&archive, 17), batches[16..]);
}

#[test]
fn pruning_waits_only_for_an_archive_that_works() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(64));
    let archive = create_archive(directory.path(), 1 << 20);
    let now = *archive.progressed_at.lock();
    let get_heights = || {
        let progress = archive.get_progress(now);
        (progress.copied_height, progress.synced_height)
    };
    assert_eq!(get_heights(), (0, 0));
    let mut writer = ArchiveWriter::open(&archive).unwrap();
    append_batches(&mut writer, &batches).unwrap();
    assert_eq!(get_heights(), (64, 0));
    for (awaited_height, expected) in [(65, 0), (64, 64)] {
        archive.request_sync(awaited_height);
        writer.sync_if_due().unwrap();
        assert_eq!(get_heights(), (64, expected));
    }
    *archive.progress.lock() = ArchiveProgress::default();
    ArchiveWriter::open(&archive).unwrap();
    assert_eq!(get_heights(), (64, 64));
    let disabled = create_archive(directory.path(), 0);
    for progress in [
        archive.get_progress(now + 2 * COPY_TIMEOUT),
        disabled.get_progress(now),
    ] {
        assert_eq!(progress, ArchiveProgress::INACTIVE);
    }
}

#[test]
fn serves_its_files_although_the_sync_at_its_start_fails() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(64));
    let [archive, restarted] = [(); 2].map(|()| create_archive(directory.path(), 1 << 20));
    append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches).unwrap();
    let newest_path = archive.get_path(FileName {
        epoch: 0,
        first_height: 100,
        lacks_cluster_id: false,
    });
    // A sync of this device fails.
    std::os::unix::fs::symlink("/dev/null", newest_path).unwrap();
    let now = *restarted.progressed_at.lock();
    assert!(restarted.is_opening(now) && !restarted.is_opening(now + 2 * COPY_TIMEOUT));
    assert!(ArchiveWriter::open(&restarted).is_err());
    assert!(!restarted.is_opening(now));
    assert_eq!(read_all(&restarted, 1), batches);
}

#[test]
fn an_unreadable_batch_counts_as_pruned_only_after_a_timeout() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(64));
    let archive = create_archive(directory.path(), 1 << 20);
    append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches).unwrap();
    let (path, moved_path) = (get_first_path(&archive), directory.path().join("moved"));
    let start = Instant::now();
    let read_after = |seconds| archive.read_batches(1, start + Duration::from_secs(seconds));
    fs::rename(&path, &moved_path).unwrap();
    assert_eq!(read_after(0).unwrap(), None);
    // Opening a link to itself fails with `ELOOP`.
    std::os::unix::fs::symlink(&path, &path).unwrap();
    assert!(read_after(0).is_err() && read_after(29).is_err());
    assert_eq!(read_after(30).unwrap(), None);
    // Reading a directory fails with `EISDIR`. The pause starts a new series.
    fs::remove_file(&path).unwrap();
    fs::create_dir(&path).unwrap();
    assert!(read_after(60).is_err());
    fs::remove_dir(&path).unwrap();
    fs::rename(&moved_path, &path).unwrap();
    assert_eq!(read_all(&archive, 1), batches);
}

/// Calls `read` while opening the file at `path` fails with `ELOOP`.
fn run_with_unreadable_file<T>(path: &Path, read: impl FnOnce() -> T) -> T {
    let moved_path = path.with_extension("moved");
    fs::rename(path, &moved_path).unwrap();
    std::os::unix::fs::symlink(path, path).unwrap();
    let result = read();
    fs::rename(moved_path, path).unwrap();
    result
}

#[test]
fn separate_errors_of_a_file_do_not_add_up() {
    for is_requested_again in [true, false] {
        let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(64));
        let archive = create_archive(directory.path(), 1 << 20);
        append_batches(&mut ArchiveWriter::open(&archive).unwrap(), &batches).unwrap();
        let (path, start) = (get_first_path(&archive), Instant::now());
        for seconds in [0, 20, 40] {
            let now = start + Duration::from_secs(seconds);
            let result = run_with_unreadable_file(&path, || archive.read_batches(1, now));
            assert!(result.is_err(), "seconds={seconds}");
            match is_requested_again {
                true => assert!(archive.read_batches(1, now).unwrap().is_some()),
                false => archive.retry_failed_reads(now),
            }
        }
    }
}

#[test]
fn a_hung_retry_of_a_read_does_not_block_the_writer() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(128));
    let archive = create_archive(directory.path(), 1 << 20);
    for part in batches.chunks(64) {
        append_batches(&mut ArchiveWriter::open(&archive).unwrap(), part).unwrap();
    }
    let path = get_first_path(&archive);
    run_with_unreadable_file(&path, || archive.read_batches(1, Instant::now())).unwrap_err();
    // Opening a FIFO for reading blocks until it has a writer.
    fs::remove_file(&path).unwrap();
    let status = std::process::Command::new("mkfifo").arg(&path).status();
    assert!(status.unwrap().success());
    let (requests, receiver) = std::sync::mpsc::channel();
    let poll = mio::Poll::new().unwrap();
    let node = NodeRequester {
        requests,
        ordering_waker: Arc::new(mio::Waker::new(poll.registry(), mio::Token(0)).unwrap()),
    };
    let shutdown = Shutdown::default();
    let expected_count = (2 * READ_RETRY_INTERVAL.as_millis() / POLL_INTERVAL.as_millis()) as usize;
    let (request_count, _fifo) = thread::scope(|scope| {
        scope.spawn(|| archive.run(&node, &Metrics::default(), &shutdown));
        scope.spawn(|| archive.run_read_retries(&shutdown));
        let requests = std::iter::from_fn(move || receiver.recv_timeout(COPY_TIMEOUT).ok());
        let request_count = requests.take(expected_count).count();
        shutdown.request();
        let fifo = fs::File::options().read(true).write(true).open(&path);
        (request_count, fifo.unwrap())
    });
    assert_eq!(request_count, expected_count);
}

#[test]
fn a_permanent_error_is_independent_of_other_files_and_heights() {
    let (directory, batches) = (tempfile::tempdir().unwrap(), create_batches(128));
    let archive = create_archive(directory.path(), 1 << 20);
    for part in batches.chunks(64) {
        append_batches(&mut ArchiveWriter::open(&archive).unwrap(), part).unwrap();
    }
    let start = Instant::now();
    for (seconds, height, is_transient) in [
        (0, 40, true),
        (20, 40, true),
        (40, 40, false),
        (40, 65, true),
    ] {
        let now = start + Duration::from_secs(seconds);
        let path = archive.get_path(archive.find_file(height, false).unwrap().0);
        let result = run_with_unreadable_file(&path, || {
            archive.retry_failed_reads(now);
            archive.read_batches(height, now)
        });
        assert_eq!(
            result.is_err(),
            is_transient,
            "seconds={seconds} height={height}"
        );
        assert!(archive.read_batches(1, now).unwrap().is_some());
    }
}

#[test]
fn a_failed_listing_is_awaited_until_a_timeout() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("loop");
    std::os::unix::fs::symlink(&path, &path).unwrap();
    let archive = create_archive(&path.join("archive"), 1 << 20);
    let start = *archive.progressed_at.lock();
    for (seconds, expected) in [(0, true), (29, true), (30, false)] {
        let error = ArchiveWriter::open(&archive).err().unwrap();
        archive.record_writer_error(&error, start + Duration::from_secs(seconds));
        assert_eq!(archive.is_opening(start), expected, "seconds={seconds}");
    }
}
