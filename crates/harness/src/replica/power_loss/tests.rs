use std::collections::BTreeSet;

use rand::SeedableRng;
use rand::rngs::ChaCha8Rng;

use super::*;

type Content = BTreeMap<String, Vec<u8>>;

/// Returns the distinct directory contents that `operate` and a power loss leave, over many seeds.
fn collect_outcomes(
    skips_syncs: bool,
    operate: impl Fn(&dyn FileSystem, &Path) -> io::Result<()>,
) -> BTreeSet<Content> {
    let collect_outcome = |seed| -> io::Result<Content> {
        let directory = tempfile::tempdir()?;
        let path = directory.path();
        fs::write(path.join("old"), [1; 2 * SECTOR_BYTES])?;
        let file_system = PowerLossFileSystem::new(skips_syncs);
        operate(&file_system, path)?;
        file_system.cut_power(&mut ChaCha8Rng::seed_from_u64(seed))?;
        let names = OsFileSystem.list_directory(path)?.into_iter();
        names
            .map(|name| Ok((name.clone(), fs::read(path.join(name))?)))
            .collect()
    };
    (0..64).map(|seed| collect_outcome(seed).unwrap()).collect()
}

/// Each file is given by its name and the fill byte of each sector.
fn build_content(files: &[(&str, &[u8])]) -> Content {
    let expand = |fills: &[u8]| {
        fills
            .iter()
            .flat_map(|&fill| [fill; SECTOR_BYTES])
            .collect()
    };
    files
        .iter()
        .map(|(name, fills)| (name.to_string(), expand(fills)))
        .collect()
}

#[test]
fn unsynced_writes_restore_the_synced_bytes_and_the_last_may_tear() {
    let outcomes = collect_outcomes(false, |file_system, path| {
        let file = file_system.open_file(&path.join("old"))?;
        file.write_at(0, &[2; 2 * SECTOR_BYTES])?;
        file.sync()?;
        file.write_at(0, &[3; 3 * SECTOR_BYTES])?;
        file.write_at(0, &[4; 2 * SECTOR_BYTES])
    });
    let expected = [[2, 2], [2, 4], [4, 2], [4, 4]].map(|fills| build_content(&[("old", &fills)]));
    assert_eq!(outcomes, expected.into());
}

fn replace_old_file(file_system: &dyn FileSystem, path: &Path) -> io::Result<()> {
    let file = file_system.create_file(&path.join("new"))?;
    file.write_at(0, &[2; SECTOR_BYTES])?;
    file.sync()?;
    file_system.rename_file(&path.join("new"), &path.join("old"))
}

#[test]
fn a_prefix_of_unsynced_name_changes_survives() {
    let outcomes = collect_outcomes(false, |file_system, path| {
        replace_old_file(file_system, path)?;
        file_system.remove_file(&path.join("old"))
    });
    let expected = [
        build_content(&[("old", &[1, 1])]),
        build_content(&[("old", &[1, 1]), ("new", &[2])]),
        build_content(&[("old", &[2])]),
        build_content(&[]),
    ];
    assert_eq!(outcomes, expected.into());
}

#[test]
fn synced_changes_survive_unless_syncs_are_skipped() {
    for (skips_syncs, expected) in [(false, &[2][..]), (true, &[1, 1])] {
        let outcomes = collect_outcomes(skips_syncs, |file_system, path| {
            replace_old_file(file_system, path)?;
            file_system.sync_directory(path)
        });
        assert_eq!(outcomes, [build_content(&[("old", expected)])].into());
    }
}

#[test]
fn a_replacement_counts_as_interrupted_until_its_name_is_synced() -> io::Result<()> {
    for (name, step_count, expected) in [
        ("snapshot-1", 0, (1, 0)),
        ("snapshot-1", 1, (1, 0)),
        ("snapshot-1", 2, (0, 0)),
        ("log-manifest", 1, (0, 1)),
    ] {
        let directory = tempfile::tempdir()?;
        let path = directory.path();
        let temporary_path = path.join(format!("{name}.tmp"));
        let file_system = PowerLossFileSystem::new(false);
        file_system.create_file(&temporary_path)?;
        let steps: [&dyn Fn() -> io::Result<()>; 2] = [
            &|| file_system.rename_file(&temporary_path, &path.join(name)),
            &|| file_system.sync_directory(path),
        ];
        steps[..step_count].iter().try_for_each(|step| step())?;
        let counts = file_system.cut_power(&mut ChaCha8Rng::seed_from_u64(0))?;
        let found = (
            counts.interrupted_checkpoint_count,
            counts.interrupted_manifest_count,
        );
        assert_eq!(found, expected, "name={name} step_count={step_count}");
    }
    Ok(())
}
