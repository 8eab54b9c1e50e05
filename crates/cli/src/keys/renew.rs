//! `vumara keys renew-replica`

use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::Result;
use vumara_config::{FormatVersion, Renewal, ReplicaKeys, Visibility, write_toml};
use vumara_protocol::{KeyTable, MacKey, MasterSecret, ReplicaId};

use super::ProvisioningArguments;
use crate::arguments::parse_replica;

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
    let mut provisioning = arguments.provisioning.open_file()?;
    let mut keys = ReplicaKeys {
        format_version: FormatVersion,
        signing_seed: rand::random(),
        master_secret: MasterSecret(MacKey(rand::random())),
        key_table: KeyTable::default(),
    };
    let public_key = keys.to_signing_key().public_key();
    let renewal = Renewal {
        replica: arguments.replica,
        public_key,
        master_secret: keys.master_secret,
    };
    keys.key_table = (provisioning.keys).record_renewal(&provisioning.config, renewal);
    // No key file may exist whose secret later issues would omit.
    provisioning.save_keys()?;
    write_toml(&arguments.output, Visibility::Secret, &keys)?;
    Ok(writeln!(
        io::stdout(),
        "Wrote {}: public_key={}",
        arguments.output.display(),
        hex::encode(public_key.0)
    )?)
}
