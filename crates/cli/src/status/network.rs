//! `vumara status` for all areas of a network.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Result, ensure};
use serde::Serialize;
use vumara_config::NetworkConfig;
use vumara_server::ClusterSummary;

use super::{fetch_summary, is_margin_unknown};
use crate::diagnostic::get_stdout;

#[derive(Serialize)]
struct AreaSummary<'a> {
    name: &'a str,
    #[serde(flatten)]
    summary: ClusterSummary,
}

/// Fails, after printing, if any area's fault margin is negative.
pub(super) fn run(network: NetworkConfig, timeout: Duration, prints_json: bool) -> Result<()> {
    _ = vumara_service::raise_open_file_limit();
    // A dead area takes the whole timeout, so all are asked at once.
    let threads = Vec::from_iter(
        (network.clusters.into_iter())
            .map(|config| std::thread::spawn(move || fetch_summary(config, timeout))),
    );
    let areas =
        Vec::from_iter(
            network
                .areas
                .iter()
                .zip(threads)
                .map(|(area, thread)| AreaSummary {
                    name: &area.name,
                    summary: thread.join().expect("fetch_summary does not panic"),
                }),
        );
    let mut output = get_stdout();
    if prints_json {
        let report = serde_json::json!({ "areas": areas });
        writeln!(output, "{}", serde_json::to_string_pretty(&report)?)?;
    } else {
        write_table(&mut output, &areas)?;
    }
    let dead_areas = areas.iter().filter(|area| area.summary.fault_margin < 0);
    let names = Vec::from_iter(dead_areas.map(|area| area.name));
    ensure!(
        names.is_empty(),
        "the fault margin of areas={names:?} is negative: pass an area's directory as --cluster to see its replicas"
    );
    Ok(())
}

fn write_table(output: &mut impl Write, areas: &[AreaSummary<'_>]) -> io::Result<()> {
    let name_lengths = areas.iter().map(|area| area.name.chars().count());
    let width = name_lengths.fold("AREA".len(), usize::max);
    writeln!(
        output,
        "{:<width$}  STATE  MARGIN  HEALTHY  EPOCH      HEIGHT  ALARMS",
        "AREA"
    )?;
    for AreaSummary { name, summary } in areas {
        let statuses = summary.replicas.iter().filter_map(|it| it.status.as_ref());
        let alarms = BTreeSet::from_iter(statuses.flat_map(|it| &it.alarms).map(|it| it.as_str()));
        let (state, margin) = match summary.fault_margin {
            margin if is_margin_unknown(summary) => ("idle", format!("<={margin}")),
            margin @ 0.. => ("live", margin.to_string()),
            margin => ("DEAD", margin.to_string()),
        };
        writeln!(
            output,
            "{name:<width$}  {state:<5}  {margin:>6}  {:>7}  {:>5}  {:>10}  {}",
            summary.healthy_count,
            summary.epoch,
            summary.final_height,
            if alarms.is_empty() {
                "-".to_owned()
            } else {
                Vec::from_iter(alarms).join(",")
            },
        )?;
    }
    Ok(())
}
