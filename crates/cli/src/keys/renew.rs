//! `vumara keys renew-replica`

use std::io::Write;
use std::path::PathBuf;

use anyhow::Result;
use vumara_config::{Visibility, write_toml};
use vumara_protocol::ReplicaId;

use super::ProvisioningArguments;
use crate::arguments::parse_replica;
use crate::diagnostic::get_stdout;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    provisioning: ProvisioningArguments,
    /// The replica
    #[arg(long, value_name = "INDEX", value_parser = parse_replica)]
    replica: ReplicaId,
    /// Has no effect: every key file has a new master secret
    #[arg(long, hide = true)]
    new_master_secret: bool,
    /// The replica's key file to create, with mode 0600
    #[arg(long, value_name = "FILE")]
    output: PathBuf,
}

pub fn run(arguments: Arguments) -> Result<()> {
    let (config, mut provisioning) = arguments.provisioning.open_file()?;
    // The keys of an added device depend on the epoch of the change that added it.
    provisioning.check_epoch(&config)?;
    config.check_inherited_changes()?;
    let keys = (provisioning.keys).renew_replica(&config, arguments.replica, rand::random());
    let public_key = keys.to_signing_key().public_key();
    // No key file may exist whose secret later issues would omit.
    provisioning.save_keys()?;
    write_toml(&arguments.output, Visibility::Secret, &keys)?;
    print_diagnostic!(
        "note: a client before version 0.4.0 gets no answer from a replica with a new key, so upgrade all clients first"
    );
    Ok(writeln!(
        get_stdout(),
        "Wrote {}: public_key={}",
        arguments.output.display(),
        hex::encode(public_key.0)
    )?)
}
