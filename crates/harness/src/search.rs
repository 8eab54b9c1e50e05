//! `search`: looks for the strategy of 2 faulty replicas that causes the longest wait.

use std::num::NonZeroU32;
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Result;
use clap::Args;
use rayon::prelude::*;
use vumara_simulator::{Outcome, Profile, climb_strategies};

#[derive(Args)]
pub struct SearchArguments {
    /// The hardware: one_site, four_sites, slow_syncs or distant_sites
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "one_site,four_sites,slow_syncs,distant_sites"
    )]
    profile: Vec<Profile>,
    /// The seed of the first climb
    #[arg(long, default_value_t = 0)]
    seed: u32,
    /// The number of climbs per profile, with consecutive seeds
    #[arg(long, default_value = "8")]
    count: NonZeroU32,
    /// The number of mutations per climb
    #[arg(long, default_value_t = 100)]
    step_count: u32,
    /// The number of threads [default: one per core]
    #[arg(long)]
    thread_count: Option<NonZeroU32>,
}

fn describe_outcome(outcome: &Outcome) -> String {
    let Outcome {
        attack,
        wait_us,
        bound_us,
        violations,
    } = outcome;
    let faulty: Vec<_> = attack.faulty.iter().map(|id| id.index()).collect();
    let violations: String = violations
        .iter()
        .map(|violation| format!(" {violation}"))
        .collect();
    format!(
        "profile={} wait_us={wait_us} bound_us={bound_us} faulty={faulty:?} {:?}{violations}",
        attack.profile, attack.strategy
    )
}

pub fn run_search(arguments: SearchArguments) -> Result<ExitCode> {
    let start = Instant::now();
    let seeds =
        (0..arguments.count.get()).map(|index| u64::from(arguments.seed) + u64::from(index));
    let climbs: Vec<_> = (seeds.flat_map(|seed| {
        arguments
            .profile
            .iter()
            .map(move |profile| (*profile, seed))
    }))
    .collect();
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(
            arguments
                .thread_count
                .map_or(0, |count| count.get() as usize),
        )
        .build()?;
    let run_climb = |&(profile, seed): &(Profile, u64)| {
        let outcome = climb_strategies(profile, seed, arguments.step_count);
        if outcome.is_failure() {
            println!("seed={seed}: search at {}", describe_outcome(&outcome));
        }
        outcome
    };
    let outcomes: Vec<_> =
        pool.install(|| climbs.par_iter().with_max_len(1).map(run_climb).collect());
    for profile in arguments.profile {
        let own = outcomes
            .iter()
            .filter(|outcome| outcome.attack.profile == profile);
        if let Some(longest) = own.max_by_key(|outcome| outcome.wait_us) {
            println!("longest: {}", describe_outcome(longest));
        }
    }
    let failed_count = outcomes
        .iter()
        .filter(|outcome| outcome.is_failure())
        .count();
    println!(
        "climb_count={} failed_count={failed_count} elapsed_s={:.1}",
        outcomes.len(),
        start.elapsed().as_secs_f64()
    );
    Ok(ExitCode::from(u8::from(failed_count > 0)))
}
