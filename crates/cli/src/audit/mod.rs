//! `vumara audit`

mod epochs;
mod journey;
mod network;
mod output;

use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, bail, ensure};
use vumara_authority::{BlockId, TrainId};
use vumara_config::{ClusterConfig, Visibility, read_text};
use vumara_observer::audit::{
    AuditLog, EventFilter, FeedChange, FeedLine, Interval, Step, describe_answer, find_kept_height,
};
use vumara_observer::{add_stored_changes, list_epochs, parse_time};
use vumara_protocol::AnswerCertificate;

use crate::arguments::ClusterArgument;
use crate::diagnostic::{get_fallible_stdout, get_stdout};
use epochs::{
    EpochArguments, count_unverified_segments, describe_absent_epoch, describe_later_epoch,
    describe_loss, select_epoch, warn_of_loss,
};
use network::{AreaLogs, InArea, check_coverages};
use output::{wait_for_closed_output, write_holder, write_json, write_summary};

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Verify every signature and digest of a log, and replay it. A gap is a failure
    Verify {
        #[command(flatten)]
        log: EpochArguments,
        /// Succeed even if the observer missed batches
        #[arg(long)]
        allow_gaps: bool,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Verify certificates that trains or dispatchers received, and print what each certifies
    VerifyCertificate {
        #[command(flatten)]
        cluster: ClusterArgument,
        /// An audit log's directory, for the key replacements and recoveries that its observer has stored [default: audit, beside the cluster file]
        #[arg(long, value_name = "PATH")]
        log: Option<PathBuf>,
        /// The epoch of the certificates [default: the newest]
        #[arg(long, value_name = "N")]
        epoch: Option<u32>,
        /// One JSON certificate, or one per line
        file: PathBuf,
    },
    /// Show who held a block at a time, and why
    Holder {
        #[command(flatten)]
        log: EpochArguments,
        /// The block's name in the layout
        #[arg(long, value_name = "NAME")]
        block: String,
        /// RFC 3339 with an offset, or Unix milliseconds [default: the end of the log]
        #[arg(long, value_name = "TIME", value_parser = parse_time)]
        at: Option<u64>,
        /// After the batch at this height, whatever the clocks were
        #[arg(long, value_name = "N", conflicts_with = "at")]
        height: Option<u64>,
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Print requests, commands and reports as JSON Lines
    Export {
        #[command(flatten)]
        log: EpochArguments,
        #[command(flatten)]
        interval: IntervalArguments,
        /// Only what concerns this train
        #[arg(long, value_name = "N")]
        train: Option<u32>,
        /// Only what concerns this block, including the reports of its sensor and controller
        #[arg(long, value_name = "NAME")]
        block: Option<String>,
        /// Include the reports of every sensor, and those of switch controllers that change nothing
        #[arg(long, conflicts_with_all = ["train", "block"])]
        reports: bool,
        /// Keep running, and print each change of holdings, occupancy, switches and restrictions. It begins with the whole state, or resumes at --from-height
        #[arg(long, conflicts_with_all = ["train", "block", "reports", "from", "to", "to_height", "allow_gaps"])]
        follow: bool,
    },
    /// Show one train's grants, releases and orders, in all areas of a network
    Journey {
        #[command(flatten)]
        log: EpochArguments,
        #[command(flatten)]
        interval: IntervalArguments,
        /// The train's index
        #[arg(long, value_name = "N")]
        train: u32,
        /// Print JSON Lines, as `export` does
        #[arg(long)]
        json: bool,
    },
    /// Print every answer as JSON Lines, exactly as a certificate contains it
    Replay {
        #[command(flatten)]
        log: EpochArguments,
        #[command(flatten)]
        interval: IntervalArguments,
    },
}

#[derive(clap::Args)]
pub struct IntervalArguments {
    /// The earliest batch time: RFC 3339 with an offset, or Unix milliseconds
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    from: Option<u64>,
    /// The latest batch time
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    to: Option<u64>,
    /// The lowest height
    #[arg(long, value_name = "N", conflicts_with_all = ["from", "to"])]
    from_height: Option<u64>,
    /// The greatest height
    #[arg(long, value_name = "N", conflicts_with_all = ["from", "to"])]
    to_height: Option<u64>,
    /// Succeed even if the log does not cover the whole interval
    #[arg(long)]
    allow_gaps: bool,
}

impl IntervalArguments {
    fn to_interval(&self) -> Interval {
        // In an `Interval`, a start of 0 means wherever the log starts. No batch has that height or time.
        let convert_start = |start: Option<u64>, end| match start {
            Some(0) if end != Some(0) => 1,
            _ => start.unwrap_or(0),
        };
        Interval {
            from_ms: convert_start(self.from, self.to),
            to_ms: self.to.unwrap_or(Interval::ALL.to_ms),
            from_height: convert_start(self.from_height, self.to_height),
            to_height: self.to_height.unwrap_or(Interval::ALL.to_height),
        }
    }
}

/// Fails unless the output that was written is a complete answer from the only history.
fn check_completeness(log: &AuditLog, omissions: &[String], allows_gaps: bool) -> Result<()> {
    if let Some(fork) = &log.fork {
        bail!("{fork}");
    }
    check_omissions(omissions, allows_gaps)
}

fn check_omissions(omissions: &[String], allows_gaps: bool) -> Result<()> {
    ensure!(
        allows_gaps || omissions.is_empty(),
        "the output is authentic but incomplete: {}",
        omissions.join("; ")
    );
    omissions
        .iter()
        .for_each(|omission| print_diagnostic!("warning: {omission}"));
    Ok(())
}

pub fn run(arguments: Arguments) -> Result<()> {
    let output: Box<dyn Write> = match arguments {
        Arguments::Export { .. } | Arguments::Replay { .. } => Box::new(get_fallible_stdout()),
        _ => Box::new(get_stdout()),
    };
    let output = &mut BufWriter::new(output);
    match arguments {
        Arguments::Verify {
            log,
            allow_gaps,
            json,
        } if log.is_network() => {
            AreaLogs::locate_all_epochs(&log)?.verify_logs(output, json, allow_gaps)?;
        }
        Arguments::Verify {
            log,
            allow_gaps,
            json,
        } => {
            let (path, configs) = log.select_epochs()?;
            let open_epoch = |config| log.open_epoch(&path, config);
            let logs: Vec<_> = configs.iter().map(open_epoch).collect::<Result<_>>()?;
            let verify_logs = logs.iter().map(AuditLog::verify_batches);
            let mut summaries: Vec<_> = verify_logs.collect::<Result<_>>()?;
            count_unverified_segments(summaries.iter_mut().collect());
            let mut result = Ok(());
            for (epoch_log, mut summary) in logs.iter().zip(summaries) {
                if log.epoch.is_none() {
                    summary.include_missed_epochs(Interval::ALL);
                    summary.omissions.extend(describe_absent_epoch(epoch_log));
                }
                if logs.len() > 1 && !json {
                    writeln!(output, "Epoch {}:", summary.epoch)?;
                }
                match json {
                    true => write_json(output, &summary)?,
                    false => write_summary(output, &summary, log.log.implementation.name())?,
                }
                result = result.and(check_completeness(
                    epoch_log,
                    &summary.omissions,
                    allow_gaps,
                ));
            }
            result?;
        }
        Arguments::VerifyCertificate {
            cluster,
            log,
            epoch,
            file,
        } => {
            let clusters = match cluster.load_network_config()? {
                Some(_) if epoch.is_some() => bail!("--epoch needs one area as --cluster"),
                Some(it) => Vec::from_iter(
                    it.areas
                        .into_iter()
                        .map(|it| Some(it.name))
                        .zip(it.clusters),
                ),
                None => vec![(None, cluster.load_installed_config()?)],
            };
            let add_changes = |(area, config): (Option<String>, ClusterConfig)| {
                let log = log
                    .as_ref()
                    .map(|it| it.join(area.as_deref().unwrap_or_default()));
                let log = log.unwrap_or_else(|| config.path.with_file_name("audit"));
                let configs = list_epochs(&config, &log)?;
                let config = add_stored_changes(select_epoch(&configs, epoch)?, &log)?;
                Ok((area, find_kept_height(&config, &log)?, config))
            };
            let clusters: Vec<_> = clusters
                .into_iter()
                .map(add_changes)
                .collect::<Result<_>>()?;
            verify_certificates(output, &clusters, &file)
                .with_context(|| format!("cannot verify {}", file.display()))?;
        }
        Arguments::Holder {
            log,
            block,
            at,
            height,
            json,
        } => {
            let is_present = (log.epoch, at, height) == (None, None, None);
            let find_holder = |log: &AuditLog, block| match height {
                Some(height) => log.find_holder_at_height(block, height),
                None if let Some(reason) = describe_later_epoch(log).filter(|_| is_present) => {
                    bail!(reason)
                }
                None => log.find_holder(block, at),
            };
            let (report, log) = if log.is_network() {
                AreaLogs::locate(&log)?.query_block(&block, find_holder)?
            } else {
                let mut log = log.open_log()?;
                let block = find_block(&mut log, &block)?;
                (find_holder(&log, block)?, log)
            };
            match json {
                true => write_json(output, &report)?,
                false => write_holder(output, &report)?,
            }
            check_completeness(&log, &[], false)?;
        }
        Arguments::Export {
            log,
            interval,
            follow: true,
            ..
        } => {
            let write_line = |line: &FeedLine| {
                write_json(output, line)?;
                if let FeedChange::Progress = line.change {
                    output.flush()?;
                }
                Ok(())
            };
            log.follow_changes(interval.from_height, write_line, wait_for_closed_output)?;
        }
        Arguments::Export {
            log,
            interval,
            train,
            block,
            reports,
            follow: false,
        } if log.is_network() => {
            let filter = EventFilter {
                train: train.map(TrainId),
                block: None,
                has_all_reports: reports,
            };
            let mut logs = AreaLogs::locate_all_epochs(&log)?;
            if let Some(name) = block {
                logs.select_block(name)?;
            }
            let coverages = logs.merge_events(interval.to_interval(), filter, |area, value| {
                write_json(output, &InArea { area, value })
            })?;
            check_coverages(&coverages, interval.allow_gaps)?;
        }
        Arguments::Journey {
            log,
            interval,
            train,
            json,
        } => {
            let (logs, bounds) = (AreaLogs::locate_all_epochs(&log)?, interval.to_interval());
            journey::write_journey(
                output,
                &logs,
                TrainId(train),
                bounds,
                json,
                interval.allow_gaps,
            )?;
        }
        Arguments::Export {
            log: arguments,
            interval,
            train,
            block,
            reports,
            follow: false,
        } => {
            let (mut log, bounds) = (arguments.open_log()?, interval.to_interval());
            train.map_or(Ok(()), |train| check_train(&mut log, TrainId(train)))?;
            let filter = EventFilter {
                train: train.map(TrainId),
                block: block.map(|name| find_block(&mut log, &name)).transpose()?,
                has_all_reports: reports,
            };
            let mut summary =
                log.export_events(bounds, filter, |event| write_json(output, event))?;
            warn_of_loss(&summary);
            let needs_present = arguments.epoch.is_none() && !bounds.has_end();
            (summary.omissions).extend(describe_later_epoch(&log).filter(|_| needs_present));
            check_completeness(&log, &summary.omissions, interval.allow_gaps)?;
        }
        Arguments::Replay { log, interval } => {
            let (log, bounds) = (log.open_log()?, interval.to_interval());
            let summary = log.replay(bounds, |step| match step {
                Step::Executed(executed) if log.is_within(executed.batch.into(), bounds) => {
                    (executed.iter_answers()).try_for_each(|(_, answer)| write_json(output, answer))
                }
                _ => Ok(()),
            })?;
            warn_of_loss(&summary);
            check_completeness(&log, &summary.omissions, interval.allow_gaps)?;
        }
    }
    Ok(output.flush()?)
}

fn check_train(log: &mut AuditLog, train: TrainId) -> Result<()> {
    if train.0 >= log.roster().train_count {
        log.load_logged_changes()?;
    }
    check_train_count(train, log.roster().train_count)
}

fn check_train_count(TrainId(train): TrainId, train_count: u32) -> Result<()> {
    ensure!(
        train < train_count,
        "--train={train} must be less than train_count={train_count}"
    );
    Ok(())
}

fn find_block(log: &mut AuditLog, name: &str) -> Result<BlockId> {
    if log.find_block(name).is_none() {
        log.load_logged_changes()?;
    }
    log.find_block(name)
        .with_context(|| format!("--block={name:?} is not in the layout"))
}

/// `clusters` has each area with its name, or one cluster, and the last height that a recovery has kept.
fn verify_certificates(
    output: &mut impl Write,
    clusters: &[(Option<String>, Option<u64>, ClusterConfig)],
    path: &Path,
) -> Result<()> {
    let text = &read_text(path, Visibility::Public).map_err(|it| anyhow!(it.message))?;
    let chains = Vec::from_iter(clusters.iter().map(|(.., config)| config.to_chain()));
    for (index, certificate) in serde_json::Deserializer::from_str(text)
        .into_iter()
        .enumerate()
    {
        let certificate: AnswerCertificate = certificate?;
        let signer_index =
            (chains.iter()).position(|it| it.verify_certificate(&certificate).is_ok());
        let ((area, kept_height, config), chain) = (
            &clusters[signer_index.unwrap_or(0)],
            &chains[signer_index.unwrap_or(0)],
        );
        let cluster = chain.current();
        (chain.verify_certificate(&certificate)).with_context(|| {
            format!("the certificate at index={index} is not valid in {cluster:?} at configuration_number={} (a later key replacement needs a newer changes.bin, or --log, and an earlier epoch needs --epoch)", config.number())
        })?;
        let mut description = describe_answer(config, &certificate.answer)?;
        if let Some(height) = kept_height.filter(|&it| certificate.answer.height > it) {
            description["is_lost"] = true.into();
            let loss = describe_loss(config.epoch, height + 1);
            print_diagnostic!("warning: {loss}, including the certificate at index={index}");
        }
        description["signers"] = certificate
            .proofs
            .iter()
            .map(|proof| proof.replica.index())
            .collect();
        write_json(
            output,
            &InArea {
                area: area.as_deref(),
                value: description,
            },
        )?;
    }
    Ok(())
}
