//! `vumara keys renew-replica`

use std::fs;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use vumara_config::{FormatVersion, ReplicaKeys, Visibility, write_toml};
use vumara_protocol::{MacKey, MasterSecret, ReplicaId};
use vumara_storage::{FileSystem, OsFileSystem};

use super::ProvisioningArguments;
use crate::arguments::parse_replica;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    provisioning: ProvisioningArguments,
    /// The replica
    #[arg(long, value_name = "INDEX", value_parser = parse_replica)]
    replica: ReplicaId,
    /// For a stolen key file: also replace the replica's master secret in the provisioning file.
    /// Devices and observers then need new key files to use this replica again. The previous file is kept
    #[arg(long)]
    new_master_secret: bool,
    /// The replica's key file to create, with mode 0600
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (_, path, mut provisioning) = arguments.provisioning.load_keys()?;
    // A rename would replace a symbolic link instead of its target.
    let path = fs::canonicalize(path)?;
    let previous = provisioning.clone();
    let secret = &mut provisioning.master_secrets[arguments.replica.index()];
    if arguments.new_master_secret {
        *secret = MasterSecret(MacKey(rand::random()));
    }
    let keys = ReplicaKeys {
        format_version: FormatVersion,
        signing_seed: rand::random(),
        master_secret: *secret,
    };
    write_toml(&arguments.output, Visibility::Secret, &keys)?;
    let public_key = hex::encode(keys.to_signing_key().public_key().0);
    let mut output = io::stdout();
    if arguments.new_master_secret {
        // Until the change is confirmed, the replica runs with the previous secret.
        let backup_path = path.with_added_extension(format!("before-{}", &public_key[..8]));
        write_toml(&backup_path, Visibility::Secret, &previous)?;
        OsFileSystem.sync_directory(&path.with_file_name("."))?;
        let temporary_path = path.with_extension(format!("{}.new", std::process::id()));
        write_toml(&temporary_path, Visibility::Secret, &provisioning)?;
        fs::rename(&temporary_path, &path)?;
        OsFileSystem.sync_directory(&path.with_file_name("."))?;
        writeln!(
            output,
            "Kept {}: rename it back if the change is abandoned, and delete it otherwise.",
            backup_path.display()
        )?;
    }
    Ok(writeln!(
        output,
        "Wrote {}: public_key={public_key}",
        arguments.output.display()
    )?)
}
