//! The `vumara-harness` command: benchmarks and fault tests on real processes.

mod check;
mod deployment;
mod load;
mod proxy;
mod replica;
mod report;
mod run;
mod scenario;
mod search;
mod simulate;

use std::process::ExitCode;

use anyhow::Result;
use clap::{Parser, Subcommand};

/// The exit code when nothing was judged, as opposed to 1 for an invalid run or a violation.
const ERROR_EXIT_CODE: u8 = 2;

/// Benchmarks and fault tests for Vumara.
#[derive(Parser)]
#[command(name = "vumara-harness", version)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a scenario on 7 replica processes per area, and check the whole history
    Run(run::RunArguments),
    /// Run this machine's part of a scenario on separate machines
    Machine(run::MachineArguments),
    /// Run a scenario's load against a cluster or network that is already running, and record it
    Load(load::LoadArguments),
    /// Check a recorded history, report its waits, and optionally export it
    Check(check::CheckArguments),
    /// Simulate the cluster under faults, deterministically from seeds
    Simulate(simulate::SimulateArguments),
    /// Search, in simulation, for the attack of 2 replicas that causes the longest wait
    Search(search::SearchArguments),
    /// Run one replica of an existing cluster with a scenario's faults
    FaultyReplica(replica::StandaloneArguments),
    /// Run a faulty replica that `run` controls through standard input
    #[command(hide = true)]
    ServeReplica {
        /// It replaces the harness of another release
        #[arg(long)]
        successor: bool,
    },
    /// Run a part of the load generator that its parent controls through standard input
    #[command(hide = true)]
    ServeLoad,
}

fn run_command(command: Command) -> Result<ExitCode> {
    match command {
        Command::Run(arguments) => return run::run_scenario(arguments),
        Command::Machine(arguments) => return run::run_machine(arguments),
        Command::Load(arguments) => return load::run_load(arguments),
        Command::Check(arguments) => return check::run_check(arguments),
        Command::Simulate(arguments) => return simulate::run_simulation(arguments),
        Command::Search(arguments) => return search::run_search(arguments),
        Command::FaultyReplica(arguments) => replica::run_standalone(arguments)?,
        Command::ServeReplica { successor } => replica::serve_control(successor)?,
        Command::ServeLoad => vumara_load::serve_stdio()?,
    }
    Ok(ExitCode::SUCCESS)
}

#[global_allocator]
static ALLOCATOR: vumara_allocator::Allocator = vumara_allocator::Allocator;

fn main() -> ExitCode {
    vumara_allocator::configure_allocator();
    run_command(Arguments::parse().command).unwrap_or_else(|error| {
        eprintln!("error: {error:#}");
        ExitCode::from(ERROR_EXIT_CODE)
    })
}
