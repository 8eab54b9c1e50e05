//! `upgrade`: switches a running cluster to the other of two releases.

use std::time::Duration;

use anyhow::{Context, Result};
use vumara_protocol::{AGREEMENT_QUORUM, ReplicaMask};
use vumara_server::fetch_status;

use super::Worker;

const STATUS_TIMEOUT: Duration = Duration::from_millis(500);

fn find_field<'a>(output: &'a str, name: &str) -> Result<&'a str> {
    (output.split_whitespace())
        .find_map(|word| word.strip_prefix(name)?.strip_prefix('='))
        .with_context(|| format!("`vumara upgrade stage` printed no {name}: {output}"))
}

impl Worker {
    /// `excused` get the program only after the others have switched to it.
    pub(super) fn upgrade(&mut self, excused: ReplicaMask) -> Result<()> {
        self.releases.reverse();
        let (commands, program) = (&self.commands, &self.releases[0].product.to_string_lossy());
        // A replica that is down cannot try the program until it is back.
        let stage_program = |_| ["upgrade", "stage", program].map(String::from);
        let outputs = commands
            .retry_step(|| commands.run_on_machines(excused.complement(), stage_program))?;
        let output = &outputs[0];
        let (digest, version) = (
            find_field(output, "program_digest")?,
            find_field(output, "version")?,
        );
        let indexes = Vec::from_iter(excused.iter().map(|it| it.to_string())).join(",");
        let options = ["--release", digest, "--excuse", &indexes];
        commands.apply_change(&options[..if excused.is_empty() { 2 } else { 4 }])?;
        commands.run_on_machines(excused, |_| {
            ["upgrade", "stage", "--no-wait", program].map(String::from)
        })?;

        let config = commands.load_config()?;
        commands.wait_until(
            &format!("every correct replica that is up runs version={version}"),
            || {
                let correct = config
                    .replicas
                    .iter()
                    .filter(|it| !self.byzantine.contains(it.index));
                let statuses = Vec::from_iter(
                    correct.filter_map(|it| fetch_status(it.addresses.http, STATUS_TIMEOUT).ok()),
                );
                Ok(
                    statuses.len() >= AGREEMENT_QUORUM.min(self.byzantine.complement().len())
                        && statuses
                            .iter()
                            .all(|it| it.version == version && it.is_ready),
                )
            },
        )?;
        self.commands.binary.clone_from(&self.releases[0].product);
        Ok(())
    }
}
