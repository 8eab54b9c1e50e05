use vumara_protocol::{BatchId, Statement};

use super::*;

const RUN_LENGTH: usize = 32;

fn create_batches(count: u64) -> Vec<Arc<Batch>> {
    let mut parent = BatchId::default();
    let create_child = |view| {
        let batch = Batch::new(parent, view, view, Vec::new(), Default::default());
        parent = batch.id();
        Arc::new(batch)
    };
    (1..=count).map(create_child).collect()
}

fn append_batches(writer: &mut ArchiveWriter<'_>, batches: &[Arc<Batch>]) -> io::Result<()> {
    batches.chunks(RUN_LENGTH).try_for_each(|run| {
        let statement = Statement::Finalize(run.last().unwrap().id());
        writer.append_run(
            run,
            &Certificate {
                statement,
                signatures: Vec::new(),
            },
        )
    })
}

fn create_archive(directory: &std::path::Path, max_bytes: u64) -> Archive {
    Archive {
        min_available_bytes: 0,
        ..Archive::new(directory.to_owned(), 0, max_bytes)
    }
}

fn read_all(archive: &Archive, first_height: u64) -> Vec<Arc<Batch>> {
    let mut all = Vec::new();
    while let Some(Response::FinalBatches {
        batches,
        finalization,
        ..
    }) = archive.read_batches(first_height + all.len() as u64)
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
    let path = FileName {
        epoch: 0,
        first_height: 1,
    }
    .to_path(directory.path());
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
