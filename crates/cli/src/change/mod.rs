//! `vumara change`

mod difference;
mod network;
mod prepare;
mod release;
mod restrictions;
mod track;

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use vumara_authority::Recovery;
use vumara_change::{Change, ChangeChecks, compute_window_margin_ms};
use vumara_client::{ConsoleError, read_monotonic_us};
use vumara_config::{ClusterConfig, ClusterDirectory, read_change_file, read_recorded_change_file};
use vumara_recovery::find_raised_fence_ms;

use crate::arguments::ClusterArgument;
use crate::console::{Console, ConsoleArguments, EXIT_STATUS_HELP, Status};
use crate::diagnostic::get_stdout;

/// A command that is over 64 steps old is dated at 0, and the steps can lead real time by 2 s.
const MAX_COMMAND_AGE: Duration = Duration::from_secs(62);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: ClusterArgument,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Write a change of the layout, the roster, the parameters, one replica or the release, and show it
    Prepare(Box<prepare::Arguments>),
    /// Check a prepared change, and show its difference. Offline
    Show {
        /// The output of `prepare`
        file: PathBuf,
        #[command(flatten)]
        network: network::Arguments,
    },
    /// Send a prepared change. It takes effect when a second dispatcher sends the same
    #[command(after_help = format!("{EXIT_STATUS_HELP}\n\nIn a network, the status is also 1 if the change is applied, and the check after it fails."))]
    Confirm {
        /// The output of `prepare`
        file: PathBuf,
        /// The restrictions that cover track which the change removes, and that must not pass to
        /// the track that it adds. Without this option the command lists them
        #[arg(long, value_name = "ID,...", value_delimiter = ',')]
        ending_restrictions: Vec<u32>,
        #[command(flatten)]
        network: network::Arguments,
        #[command(flatten)]
        console: ConsoleArguments,
    },
    /// Write the current layout, with the cluster's identifiers, for programs that cannot apply
    /// changes.bin themselves. Offline
    ExportLayout {
        /// The file to write: JSON if its name ends in .json, otherwise binary
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Update changes.bin beside the cluster file
    Sync {
        #[command(flatten)]
        console: ConsoleArguments,
    },
}

pub fn run(arguments: Arguments) -> Result<ExitCode> {
    let mut config = arguments.cluster.load_config()?;
    match arguments.action {
        Action::Prepare(arguments) => prepare::run(&config, *arguments)?,
        Action::Show { file, network } => {
            print_change(&config, &read_change_file(&file)?, &file, &network)?
        }
        Action::Confirm {
            file,
            ending_restrictions,
            network,
            console,
        } => {
            let (change, has_fence_record) = read_recorded_change_file(&file)?;
            let console_arguments = console;
            let mut console = console_arguments.connect(&mut config)?;
            download_changes(&mut console, &mut config)?;
            network.update_other_areas(&config, &change, &console_arguments)?;
            let waited_us = read_monotonic_us() - console.started_us;
            print_change(&config, &change, &file, &network)?;
            ensure!(
                has_fence_record
                    || find_raised_fence_ms(&config, &change.amendment.parameters).is_none(),
                "{} raises report_max_age_ms + removal_wait_ms, but no provisioning file records that: \
                 prepare it again with this version",
                file.display()
            );
            let next_serial_number = restrictions::check_ending_restrictions(
                &mut console,
                &config,
                &change,
                &ending_restrictions,
                waited_us,
            )?;
            let [current_ms, next_ms] = [&config.parameters, &change.amendment.parameters]
                .map(Recovery::compute_fence_duration_ms);
            let checks = ChangeChecks {
                next_serial_number,
                has_fence_record: next_ms > current_ms,
                first_stop_id: network.choose_stop_id(&config, &change)?,
            };
            let status = confirm_change(&mut console, &mut config, &change, checks)?;
            if status == Status::Applied {
                network.check_applied_change(
                    &mut console,
                    &config,
                    &change,
                    checks,
                    &console_arguments,
                )?;
            } else if status == Status::Unknown && checks.first_stop_id.is_some() {
                let advice = network::describe_pending_check(&change, checks);
                writeln!(get_stdout(), "If it is: {advice}.")?;
            }
            return Ok(status.to_exit_code());
        }
        Action::ExportLayout { output } => export_layout(&config, &output)?,
        Action::Sync { console } => {
            download_changes(&mut console.connect(&mut config)?, &mut config)?;
            writeln!(
                get_stdout(),
                "Configuration {} is in force.",
                config.number()
            )?;
        }
    }
    Ok(ExitCode::SUCCESS)
}

fn export_layout(config: &ClusterConfig, output: &Path) -> Result<()> {
    config.check_inherited_changes()?;
    let layout = config.load_layout()?;
    let first_layout = config.path.with_file_name(ClusterDirectory::LAYOUT_FILE);
    anyhow::ensure!(
        output.canonicalize().ok() != Some(first_layout.canonicalize()?),
        "output={} is the cluster's first layout, to which every change refers",
        output.display()
    );
    Ok(layout.save(output)?)
}

fn print_change(
    config: &ClusterConfig,
    change: &Change,
    path: &Path,
    network: &network::Arguments,
) -> Result<()> {
    let text =
        describe_change(config, change, network).with_context(|| path.display().to_string())?;
    Ok(get_stdout().write_all(text.as_bytes())?)
}

/// Checks `change`, and returns its difference.
fn describe_change(
    config: &ClusterConfig,
    change: &Change,
    network: &network::Arguments,
) -> Result<String> {
    let layout = config.load_layout()?;
    config
        .check_number(change)
        .map_err(|cause| anyhow!(cause))?;
    let removed = config.load_removed_track()?;
    let review = track::Review::new(&layout, &change.layout, &removed)?;
    review.check_completeness()?;
    let (next, next_layout) = config
        .check_change(&layout, change)
        .map_err(|cause| anyhow!(cause))?;
    network.check_change(config, change)?;
    let replica = change.amendment.replica.as_ref();
    if let Some(name) = replica.and_then(|replica| replica.implementation.as_deref()) {
        vumara_execution::Implementation::find(name)?;
    }
    Ok(difference::format_difference(
        change,
        &review,
        (config, &layout),
        (&next, &next_layout),
    ))
}

fn download_changes(console: &mut Console, config: &mut ClusterConfig) -> Result<()> {
    let number = console.client.wait_for_change(console.timeout)?;
    ensure!(
        number >= config.number(),
        "the cluster has configuration_number={number}, but changes.bin has {}: delete it, and run \
         `vumara change sync`",
        config.number()
    );
    console.fetch_changes(config, number)?;
    console.save_changes(config)
}

fn confirm_change(
    console: &mut Console,
    config: &mut ClusterConfig,
    change: &Change,
    checks: ChangeChecks,
) -> Result<Status> {
    let number = change.amendment.number;
    let (status, text) = match console
        .client
        .upload_change(change, checks, console.timeout)
    {
        Ok((false, last_part_us)) => {
            let window_ms = change.compute_window_ms(&config.parameters, config.roster.counts());
            let window_ms =
                window_ms - compute_window_margin_ms(config.parameters.confirmation_window_ms);
            let start_us =
                last_part_us.or((!console.is_session_overdue).then_some(console.started_us));
            let age = start_us.map(|it| Duration::from_micros(read_monotonic_us() - it));
            let text = describe_proposal(Duration::from_millis(window_ms), age);
            (Status::AwaitingConfirmation, text)
        }
        Ok((true, _)) => match download_changes(console, config) {
            Ok(()) => (
                Status::Applied,
                format!("Configuration {number} is in force."),
            ),
            Err(error) => {
                let text = format!(
                    "The change is applied, and the replicas finish it by themselves. \
                     changes.bin is not updated: {error:#}."
                );
                (Status::Applied, text)
            }
        },
        Err(ConsoleError::Refused(refusal)) => {
            let cause = difference::describe_refusal(refusal, config)?;
            (Status::Refused, format!("Refused: {cause}."))
        }
        Err(error) => {
            let text = format!(
                "The change may or may not take effect: {error}. `vumara change sync` shows whether configuration {number} is in force."
            );
            (Status::Unknown, text)
        }
    };
    writeln!(get_stdout(), "{text}")?;
    Ok(status)
}

/// `age` is the time since the start of `window`, or `None` for a proposal without a reference
/// height. The reply states no expiry, so this is the console's estimate.
fn describe_proposal(window: Duration, age: Option<Duration>) -> String {
    match age.filter(|age| *age < window.min(MAX_COMMAND_AGE)) {
        Some(age) => format!(
            "Not in effect until a second dispatcher confirms it within {} s.",
            (window - age).as_secs()
        ),
        None => "Not in effect: the proposal was delayed, and may have expired. Repeat this \
                 command; a second dispatcher must confirm it too."
            .to_owned(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_age_of_a_proposal_counts_against_its_window() {
        for (window_s, age_s, expected) in [
            (60, Some(0), "within 60 s"),
            (60, Some(25), "within 35 s"),
            (60, Some(60), "may have expired"),
            (60, None, "may have expired"),
            (150, Some(61), "within 89 s"),
            (150, Some(62), "may have expired"),
        ] {
            let age = age_s.map(Duration::from_secs);
            let text = describe_proposal(Duration::from_secs(window_s), age);
            assert!(text.contains(expected), "age={age:?}: {text}");
        }
    }
}
