//! What the recovery keys do: they are created, sign a manifest, and sign their own replacement.

use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result, ensure};
use vumara_config::{
    ClusterConfig, ClusterDirectory, ProvisioningFile, RecoveryKey, StatementFile, StatementLog,
    Visibility, read_statements, replace_toml, write_statements,
};
use vumara_protocol::{
    MAX_STATEMENT_BYTES, RECOVERY_QUORUM, RecoveryKeys, RecoveryState, RecoveryStatement,
    ReplicaId, SignedStatement, StatementContent,
};
use vumara_server::{create_directory, create_recovery_keys};

/// Leaves room for a statement's other fields and its signatures.
const MAX_MANIFEST_BYTES: usize = MAX_STATEMENT_BYTES - 512;

/// The last statement of a file, after some keys have signed it.
#[derive(Clone, Debug)]
pub struct SigningReport {
    /// The file of statements.
    pub path: PathBuf,
    /// The statement.
    pub statement: RecoveryStatement,
    /// How many more keys must sign it.
    pub missing_count: usize,
}

/// Reads the keys at `paths`, which must be distinct ones of `state`.
pub(super) fn load_signers(paths: &[PathBuf], state: &RecoveryState) -> Result<Vec<RecoveryKey>> {
    let mut signers = Vec::<RecoveryKey>::new();
    for path in paths {
        let key = RecoveryKey::load(path, state.cluster_id)?;
        ensure!(
            state.keys.public_keys.contains(&key.public_key()),
            "{} is not in key_set={}, the newest that the inputs show: use the newest recovery keys, \
             and put the {} that installed them beside the cluster file",
            path.display(),
            state.keys.key_set,
            ClusterDirectory::STATEMENTS_FILE
        );
        ensure!(
            signers.iter().all(|it| it.public_key() != key.public_key()),
            "{} repeats another recovery key",
            path.display()
        );
        signers.push(key);
    }
    Ok(signers)
}

/// Fails unless `signers` would sign the manifest of `cluster`, and replicas could serve it.
pub(super) fn check_manifest(cluster: &ClusterConfig, signers: &[RecoveryKey]) -> Result<()> {
    let Some(manifest) = cluster.create_manifest() else {
        return Ok(());
    };
    let byte_count = manifest.get_manifest().map_or(0, str::len);
    ensure!(
        byte_count <= MAX_MANIFEST_BYTES,
        "the manifest has byte_count={byte_count}, but at most {MAX_MANIFEST_BYTES} can be served: delete \
         [recovery_keys] from the cluster file, and give every device the new one"
    );
    Ok((signers.iter()).try_for_each(|key| key.check_statement(&manifest))?)
}

/// Returns the file of statements at or in `path`, and its statements. The last one is to be signed.
fn read_draft(path: &Path) -> Result<(PathBuf, Vec<SignedStatement>, SignedStatement)> {
    let path = match path.is_dir() {
        true => path.join(ClusterDirectory::STATEMENTS_FILE),
        false => path.to_owned(),
    };
    let mut statements = read_statements(&path)?;
    let last =
        (statements.pop()).with_context(|| format!("{} has no statement", path.display()))?;
    Ok((path, statements, last))
}

/// Returns the keys that must sign `draft`. The cluster file beside `path` has those of a replacement.
fn find_signing_state(path: &Path, draft: &RecoveryStatement) -> Result<RecoveryState> {
    let cluster = match draft.get_manifest() {
        Some(_) => ClusterConfig::parse_manifest(draft, path)?,
        None => ClusterConfig::load_initial(&path.with_file_name(ClusterDirectory::CLUSTER_FILE))?,
    };
    (cluster.to_recovery_state())
        .filter(|state| state.keys.key_set == draft.key_set)
        .with_context(|| format!("{} lacks key_set={}", cluster.path.display(), draft.key_set))
}

/// Adds the signatures of `key_files` to the last statement in the file at or in `path`, and copies
/// that file into the `replica-N` directories beside it.
pub fn sign_last_statement(path: &Path, key_files: &[PathBuf]) -> Result<SigningReport> {
    let (path, mut statements, mut draft) = read_draft(path)?;
    let state = find_signing_state(&path, &draft.statement)?;
    let mut signers = load_signers(key_files, &state)?;
    (signers.iter()).try_for_each(|key| key.check_statement(&draft.statement))?;
    (draft.signatures).retain(|(signer, _)| state.keys.public_keys.contains(signer));
    (signers.iter_mut()).try_for_each(|key| key.sign_statement(&mut draft))?;
    let report = SigningReport {
        path: path.clone(),
        statement: draft.statement.clone(),
        missing_count: RECOVERY_QUORUM.saturating_sub(draft.count_signers(&state.keys)),
    };
    statements.push(draft);
    write_statements(&path, &statements)?;
    let directory = ClusterDirectory(path.with_file_name(""));
    for replica in ReplicaId::all().map(|it| directory.get_replica_directory(it)) {
        // Only an output of `vumara recover` has no key file.
        if replica.is_dir() && !replica.join("replica.key").exists() {
            let copy = replica.join(ClusterDirectory::STATEMENTS_FILE);
            write_statements(&copy, &statements)?;
        }
    }
    Ok(report)
}

/// Records the epoch of a completely signed manifest in the provisioning file beside its output
/// directory, if there is one, as a recovery does that has 2 keys.
pub fn record_signed_epoch(report: &SigningReport) -> Result<()> {
    let machine = ClusterDirectory(report.path.with_file_name(".."));
    let (statement, path) = (&report.statement, machine.get_provisioning_file());
    if report.missing_count > 0 || statement.get_manifest().is_none() || !path.exists() {
        return Ok(());
    }
    let cluster = ClusterConfig::parse_manifest(statement, &machine.get_cluster_file())?;
    let mut provisioning = ProvisioningFile::open(&cluster, &path)?;
    let record = &mut provisioning.keys.recovery;
    record.signed_epoch = record.signed_epoch.max(statement.epoch);
    Ok(provisioning.save_keys()?)
}

/// Fails unless `statements` have the manifest of `cluster`, with enough signatures.
pub(super) fn check_signatures(
    cluster: &ClusterConfig,
    statements: &[SignedStatement],
) -> Result<()> {
    let (Some(keys), cluster) = (cluster.recovery_keys, cluster.initial()) else {
        return Ok(());
    };
    let is_its_manifest = |signed: &&SignedStatement| {
        ClusterConfig::parse_manifest(&signed.statement, &cluster.path)
            .is_ok_and(|it| it == *cluster)
    };
    let signed = statements.iter().rfind(is_its_manifest).with_context(|| {
        format!(
            "{} differs from the manifest in {}: do not edit it, but recover again",
            cluster.path.display(),
            ClusterDirectory::STATEMENTS_FILE
        )
    })?;
    let signer_count = signed.count_signers(&keys);
    ensure!(
        signer_count >= RECOVERY_QUORUM,
        "the manifest of {} has signer_count={signer_count}, expected {RECOVERY_QUORUM}: run \
         `vumara recover sign`, and copy the directory again",
        cluster.path.display()
    );
    Ok(())
}

/// Returns a number above that of any lost keys, whose statements devices and replicas have stored. This
/// machine may have missed some, so it is at least the Unix time, which no count of replacements reaches.
fn choose_key_set(cluster: &ClusterConfig) -> Result<u32> {
    let stored =
        read_statements(&(cluster.path).with_file_name(ClusterDirectory::STATEMENTS_FILE))?;
    let adopted =
        StatementFile::read_intact_statements(&cluster.get_link_directory(), cluster.cluster_id);
    let time_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs();
    // A replacement installs the set after its own.
    let key_set = (stored.iter().chain(&adopted))
        .map(|it| u64::from(it.statement.key_set) + 2)
        .fold(time_s, u64::max);
    u32::try_from(key_set)
        .with_context(|| format!("key_set={key_set}: correct this machine's clock"))
}

/// Gives a cluster without recovery keys its first, in the missing or empty `output_directory`, and adds
/// them to its cluster file. Only the holder of `provisioning_file` may do that.
pub fn create_first_keys(
    cluster: &ClusterConfig,
    provisioning_file: &Path,
    output_directory: &Path,
) -> Result<RecoveryKeys> {
    let provisioning = ProvisioningFile::open(cluster, provisioning_file)?;
    // Another process may have added keys before this one had the lock.
    let mut cluster = ClusterConfig::load_initial(&cluster.path)?;
    ensure!(
        cluster.recovery_keys.is_none(),
        "{} has recovery_keys, which only 2 of them can replace: use `vumara keys replace-recovery`",
        cluster.path.display()
    );
    provisioning.check_epoch(&cluster)?;
    let key_set = choose_key_set(&cluster)?;
    create_directory(output_directory, "", |staging| {
        let staging = ClusterDirectory(staging.to_owned());
        cluster.recovery_keys = Some(create_recovery_keys(&staging, cluster.cluster_id, key_set)?);
        Ok(())
    })?;
    replace_toml(&cluster.path, Visibility::Public, &cluster)?;
    cluster.recovery_keys.context("no keys were created")
}

/// Creates the next recovery keys in the missing or empty `output_directory`, with the statement that
/// installs them. `key_files` sign it. `log` has the newest statements of `cluster`.
pub fn replace_recovery_keys(
    cluster: &ClusterConfig,
    log: &StatementLog,
    key_files: &[PathBuf],
    output_directory: &Path,
) -> Result<SigningReport> {
    let state = log.state();
    let signers = load_signers(key_files, &state)?;
    create_directory(
        output_directory,
        ClusterDirectory::STATEMENTS_FILE,
        |staging| {
            let directory = ClusterDirectory(staging.to_owned());
            let keys = create_recovery_keys(&directory, state.cluster_id, state.keys.key_set + 1)?;
            let draft = RecoveryStatement {
                cluster_id: state.cluster_id,
                key_set: state.keys.key_set,
                epoch: state.epoch,
                content: StatementContent::KeyReplacement(keys.public_keys),
            };
            for key in &signers {
                key.check_statement(&draft)?;
            }
            // It tells a later signer which keys may sign.
            let signing_cluster = ClusterConfig {
                recovery_keys: Some(state.keys),
                ..cluster.initial().clone()
            };
            replace_toml(
                &directory.get_cluster_file(),
                Visibility::Public,
                &signing_cluster,
            )?;
            let statements = [log.statements(), &[draft.into()]].concat();
            Ok(write_statements(
                &staging.join(ClusterDirectory::STATEMENTS_FILE),
                &statements,
            )?)
        },
    )?;
    sign_last_statement(output_directory, key_files)
}
