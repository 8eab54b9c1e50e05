//! The lines of `vumara status` about versions and upgrades.

use std::collections::BTreeMap;

use vumara_server::{ClusterSummary, ReplicaStatus};

/// Returns one line per fact, with the replicas that report it.
pub fn list_release_lines(summary: &ClusterSummary) -> Vec<String> {
    let mut indexes = BTreeMap::<_, Vec<_>>::new();
    for replica in &summary.replicas {
        for fact in replica.status.iter().flat_map(list_facts) {
            indexes
                .entry(fact)
                .or_default()
                .push(replica.replica.index());
        }
    }
    // A faulty replica chooses these texts, so control characters are escaped.
    (indexes.into_iter())
        .map(|(fact, indexes)| format!("Replicas {indexes:?} {}", fact.escape_debug()))
        .collect()
}

fn list_facts(status: &ReplicaStatus) -> Vec<String> {
    let mut facts = vec![format!("run version {}.", status.version)];
    facts.extend(match status.upgrade.missing_program {
        Some(digest) => Some(format!(
            "wait for `vumara upgrade stage` of program {digest}."
        )),
        None => (status.node.upgrade_tick).map(|tick| format!("upgrade after tick {tick}.")),
    });
    facts.extend(
        status
            .upgrade
            .trials
            .iter()
            .map(|trial| match &trial.result {
                Ok(release) => format!(
                    "have staged version {}, program {}.",
                    release.version, trial.program_digest
                ),
                Err(cause) => format!("have refused program {}: {cause}", trial.program_digest),
            }),
    );
    facts
}
