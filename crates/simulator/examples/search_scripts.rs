//! Prints the longest wait of each timed attack, and of the scripts that a search derives from them.
//!
//! Usage: `search_scripts CLIMB_COUNT STEP_COUNT PLACEMENT...`

use rayon::prelude::*;
use std::error::Error;
use std::process::ExitCode;
use vumara_adversary::peer::list_timed_attacks;
use vumara_simulator::{MILLISECOND, Placement};

fn main() -> Result<ExitCode, Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let [climb_count, step_count, names @ ..] = &arguments[..] else {
        return Err("usage: search_scripts CLIMB_COUNT STEP_COUNT PLACEMENT...".into());
    };
    let (climb_count, step_count): (u64, u32) = (climb_count.parse()?, step_count.parse()?);
    let mut has_violation = false;
    for name in names {
        let placement: Placement = name
            .parse()
            .map_err(|_| format!("placement={name:?} is unknown"))?;
        let named = (list_timed_attacks().into_par_iter())
            .map(|(name, fault)| (placement.run_attack(0, fault), format!("attack={name}")));
        let climbed = (0..climb_count).into_par_iter().map(|seed| {
            let (result, seed, script) = placement.climb_scripts(seed, step_count);
            (result, format!("seed={seed} {script:?}"))
        });
        for (result, description) in named.chain(climbed).collect::<Vec<_>>() {
            let (wait_ms, violations) = (result.wait_us / MILLISECOND, result.violations);
            println!(
                "placement={placement} wait_ms={wait_ms} violations={violations:?} {description}"
            );
            has_violation |= !violations.is_empty();
        }
    }
    Ok(ExitCode::from(u8::from(has_violation)))
}
