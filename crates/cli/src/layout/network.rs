//! `vumara layout partition`, and `vumara layout check` of a network.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vumara_config::{
    ClusterDirectory, NetworkConfig, NetworkDirectory, Visibility, read_partition, read_toml,
    write_partition, write_toml,
};
use vumara_layout::{
    AreaBlocks, Assignment, Layout, LayoutSummary, MAX_AREA_COUNT, Network, Partition,
    escape_invisible,
};
use vumara_layout_import::{ImportOptions, import_layout};

use crate::diagnostic::get_stdout;

/// How to divide a layout.
#[derive(clap::Args)]
pub struct DivisionArguments {
    /// The number of areas
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=MAX_AREA_COUNT as i64))]
    area_count: Option<u16>,
    /// Each area's share of the blocks, as whole numbers [default: equal shares]
    #[arg(long, value_name = "N,...", value_delimiter = ',', value_parser = clap::value_parser!(u32).range(1..))]
    weights: Vec<u32>,
    /// A TOML file that names the areas and their blocks
    #[arg(long, value_name = "FILE", conflicts_with = "weights")]
    assignment: Option<PathBuf>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct AssignmentFile {
    areas: Vec<AreaBlocks>,
}

impl DivisionArguments {
    /// Returns whether the options ask for more than the single default area.
    pub fn is_network(&self) -> bool {
        self.area_count > Some(1) || !self.weights.is_empty() || self.assignment.is_some()
    }

    fn check_area_count(&self, source: &str, found_count: usize) -> Result<()> {
        let area_count = self.area_count.map_or(found_count, usize::from);
        ensure!(
            area_count == found_count,
            "--area-count={area_count} differs from area_count={found_count} of {source}"
        );
        Ok(())
    }

    /// Reads the output of `vumara layout partition`, which the options must not contradict.
    pub fn read_partition(&self, path: &Path) -> Result<Partition> {
        ensure!(
            self.weights.is_empty() && self.assignment.is_none(),
            "{} is already divided: omit --weights and --assignment",
            path.display()
        );
        let partition = read_partition(path)?;
        self.check_area_count(&path.to_string_lossy(), partition.network.areas().len())?;
        Ok(partition)
    }

    pub fn divide_layout(&self, layout: &Layout) -> Result<Partition> {
        let assignment = if let Some(path) = &self.assignment {
            let AssignmentFile { areas } = read_toml(path, Visibility::Public)?;
            self.check_area_count(&path.to_string_lossy(), areas.len())?;
            Assignment::from_lists(layout, &areas).with_context(|| path.display().to_string())?
        } else if self.weights.is_empty() {
            let area_count =
                (self.area_count).context("expected --area-count, --weights or --assignment")?;
            Assignment::from_weights(layout, &vec![1; area_count.into()])?
        } else {
            self.check_area_count("--weights", self.weights.len())?;
            Assignment::from_weights(layout, &self.weights)?
        };
        Ok(layout.partition(&assignment)?)
    }
}

#[derive(clap::Args)]
pub struct PartitionArguments {
    /// A layout file, or any file that `import` accepts
    file: PathBuf,
    #[command(flatten)]
    division: DivisionArguments,
    /// The directory to create, for `vumara init --layout`. It must be missing or empty
    #[arg(long, short, value_name = "DIR")]
    output: PathBuf,
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
}

pub fn run_partition(arguments: &PartitionArguments) -> Result<()> {
    let import = import_layout(&arguments.file, &ImportOptions::default())?;
    import.layout.check_new_layout_rules()?;
    let partition = arguments.division.divide_layout(&import.layout)?;
    let network = &partition.network;
    network.check()?;
    write_partition(&arguments.output, &partition)?;
    let areas = Vec::from_iter(network.areas().iter().map(|area| AreaBlocks {
        name: area.name.clone(),
        blocks: Vec::from_iter((area.layout.blocks()).map(|it| area.layout.block_name(it).into())),
    }));
    let path = arguments.output.join("assignment.toml");
    write_toml(&path, Visibility::Public, &AssignmentFile { areas })?;
    print_findings(network, import.warnings, arguments.json)
}

/// Checks a network of clusters, with their changes, or a partition.
pub fn check_network(path: &Path, is_json: bool) -> Result<()> {
    let cluster_file = path.join(ClusterDirectory::CLUSTER_FILE);
    ensure!(
        !path.ends_with(ClusterDirectory::CLUSTER_FILE)
            && (!cluster_file.exists() || path.join(NetworkDirectory::NETWORK_FILE).exists()),
        "{} is one cluster: pass its network, or the output of `vumara change export-layout`",
        path.display()
    );
    let network = match path.ends_with(NetworkDirectory::PARTITION_FILE)
        || path.join(NetworkDirectory::PARTITION_FILE).exists()
    {
        true => read_partition(path)?.network,
        false => NetworkConfig::load(path)?.load_network()?,
    };
    (network.check()).with_context(|| path.display().to_string())?;
    print_findings(&network, Vec::new(), is_json)
}

#[derive(Serialize)]
struct AreaFindings<'a> {
    name: &'a str,
    border_count: usize,
    neighbours: Vec<&'a str>,
    #[serde(flatten)]
    summary: LayoutSummary,
}

#[derive(Serialize)]
struct Findings<'a> {
    areas: Vec<AreaFindings<'a>>,
    border_count: usize,
    single_track_border_count: usize,
    warnings: Vec<String>,
}

fn print_findings(network: &Network, warnings: Vec<String>, is_json: bool) -> Result<()> {
    let areas = network.area_ids().map(|area| AreaFindings {
        name: network.area_name(area),
        border_count: network.area_layout(area).borders().len(),
        neighbours: Vec::from_iter(
            (network.list_neighbours(area).into_iter()).map(|it| network.area_name(it)),
        ),
        summary: network.area_layout(area).summarize(),
    });
    let findings = Findings {
        areas: areas.collect(),
        border_count: network.borders().len(),
        single_track_border_count: network.list_single_track_borders()?.len(),
        warnings,
    };
    let mut stdout = get_stdout();
    if is_json {
        return Ok(writeln!(
            stdout,
            "{}",
            serde_json::to_string_pretty(&findings)?
        )?);
    }
    let width = (findings.areas.iter()).fold("Area".len(), |width, it| width.max(it.name.len()));
    writeln!(
        stdout,
        "{:<width$}    Blocks  Components  Borders  Neighbours",
        "Area"
    )?;
    for area in &findings.areas {
        writeln!(
            stdout,
            "{:<width$}  {:>8}  {:>10}  {:>7}  {}",
            area.name,
            area.summary.block_count,
            area.summary.component_count,
            area.border_count,
            area.neighbours.join(", ")
        )?;
    }
    writeln!(
        stdout,
        "Borders: {}, of which {} on single track",
        findings.border_count, findings.single_track_border_count
    )?;
    for warning in &findings.warnings {
        writeln!(stdout, "warning: {}", escape_invisible(warning))?;
    }
    Ok(())
}
