//! `vumara keys create-recovery` and `vumara keys replace-recovery`

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context, Result};
use vumara_config::StatementLog;
use vumara_recovery::{create_first_keys, replace_recovery_keys};

use super::ProvisioningArguments;
use crate::arguments::ClusterArgument;
use crate::diagnostic::get_stdout;
use crate::recover::{RecoveryKeyArguments, write_signing_report};

#[derive(clap::Args)]
pub struct CreationArguments {
    #[command(flatten)]
    provisioning: ProvisioningArguments,
    /// The directory to create, with the 3 private keys
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
}

#[derive(clap::Args)]
pub struct ReplacementArguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(flatten)]
    keys: RecoveryKeyArguments,
    /// The directory to create, with the 3 new private keys and the statement that installs them
    #[arg(long, value_name = "DIRECTORY")]
    output: PathBuf,
}

pub fn create_keys(arguments: CreationArguments) -> Result<()> {
    let config = arguments.provisioning.cluster.load_initial_config()?;
    let provisioning_file = arguments.provisioning.get_path(&config);
    create_first_keys(&config, &provisioning_file, &arguments.output)?;
    Ok(writeln!(
        get_stdout(),
        "Move each key in {} to a different person.\n\
         Give the new {} to every replica, device, console and observer. A device or observer trusts \
         any lost keys until it starts with that file. Clients before version 0.4.0 refuse it.",
        arguments.output.display(),
        config.path.display()
    )?)
}

pub fn replace_keys(arguments: ReplacementArguments) -> Result<()> {
    let config = arguments.cluster.load_initial_config()?;
    let log = StatementLog::load(&config)?.with_context(|| {
        let path = config.path.display();
        format!("{path} has no recovery_keys: use `vumara keys create-recovery`")
    })?;
    let key_files = arguments.keys.list_files(&config);
    let report = replace_recovery_keys(&config, &log, &key_files, &arguments.output)?;
    let output = &mut get_stdout();
    let directory = arguments.output.display();
    writeln!(
        output,
        "Move each new key in {directory} to a different person."
    )?;
    write_signing_report(output, &report)
}
