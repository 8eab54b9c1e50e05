//! Runs one check, and exits with status 1 if a property fails.

use std::process::ExitCode;
use std::time::Instant;

use clap::{Parser, Subcommand};
use vumara_model_check::{DeadlineModel, InstanceModel, ProgressModel, RestartModel, check_model};

#[derive(Subcommand)]
enum Check {
    /// The agreement on one set, among 5 correct and 2 Byzantine replicas
    Instance(InstanceModel),
    /// The time until that agreement decides, while hops meet the assumption
    Deadline(DeadlineModel),
    /// The ballots of one coordinator, while 2 Byzantine replicas stay active
    Progress(ProgressModel),
    /// What one replica signs across restarts and disk faults
    Restart(RestartModel),
}

#[derive(Parser)]
struct Arguments {
    #[command(subcommand)]
    check: Check,
    /// The threads that visit states
    #[arg(long, global = true, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    thread_count: u8,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let started_at = Instant::now();
    let result = match arguments.check {
        Check::Instance(model) => check_model(model, arguments.thread_count.into()),
        Check::Deadline(model) => check_model(model, arguments.thread_count.into()),
        Check::Progress(model) => check_model(model, arguments.thread_count.into()),
        Check::Restart(model) => check_model(model, arguments.thread_count.into()),
    };
    let (state_count, elapsed) = (result.state_count, started_at.elapsed());
    println!("state_count={state_count} elapsed={elapsed:.1?}");
    for (property, steps) in &result.counterexamples {
        println!("violated: {property}\n  {}", steps.join("\n  "));
    }
    if !result.counterexamples.is_empty() {
        return ExitCode::FAILURE;
    }
    for property in &result.unreached {
        println!("unreached: {property}");
    }
    ExitCode::from(u8::from(!result.unreached.is_empty()))
}
