//! `vumara layout`

mod network;

use std::fmt::Display;
use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use serde::Serialize;
use vumara_config::is_area_listing;
use vumara_layout::{
    FileError, GeneratorConfig, Layout, LayoutError, LayoutSummary, escape_invisible,
    generate_layout, generate_through_layout,
};
use vumara_layout_import::{ImportOptions, LimitedElements, import_layout};
use vumara_railway::count_train_capacity;

use crate::diagnostic::get_stdout;

pub use network::DivisionArguments;

#[derive(clap::Subcommand)]
pub enum Arguments {
    /// Convert OSRD RailJSON, OpenStreetMap PBF or either form of a layout file
    Import {
        /// The source. Its format is recognized by its content
        file: PathBuf,
        #[command(flatten)]
        output: OutputArguments,
        /// OpenStreetMap only: the values of the `railway` tag that count as track
        #[arg(long, value_name = "TYPE,...", value_delimiter = ',', default_values_t = ImportOptions::default().railway_types)]
        railway_types: Vec<String>,
        /// OpenStreetMap only: the greatest distance between synthesized detectors
        #[arg(long, value_name = "METRES", default_value_t = ImportOptions::default().max_block_length_m)]
        max_block_length_m: u32,
        /// The line speed wherever the source gives none
        #[arg(long, value_name = "KMH", default_value_t = ImportOptions::default().unknown_speed_kmh)]
        unknown_speed_kmh: u16,
        /// The highest line speed over derailers, level crossings and the other hazards that the warnings name
        #[arg(long, value_name = "KMH", default_value_t = ImportOptions::default().hazard_speed_kmh)]
        hazard_speed_kmh: u16,
        /// The most links of a block that is merged to remove a boundary within a junction's clearance. 0 merges none, and limits the speed instead
        #[arg(long, value_name = "N", default_value_t = ImportOptions::default().max_merged_link_count)]
        max_merged_link_count: u16,
    },
    /// Validate a layout or a network of areas, and print its counts
    Check {
        /// A layout file, any file that `import` accepts, or the directory of a partition or a network
        file: PathBuf,
        /// Print the findings as JSON
        #[arg(long)]
        json: bool,
    },
    /// Generate a fictional national network
    Generate {
        #[command(flatten)]
        output: OutputArguments,
        /// The exact number of blocks
        #[arg(long, value_name = "N", default_value_t = GeneratorConfig::default().sensor_count)]
        sensor_count: u32,
        /// Fail unless this many trains fit
        #[arg(long, value_name = "N")]
        train_count: Option<u32>,
        /// Equal options and seeds give equal layouts
        #[arg(long, value_name = "N", default_value_t = GeneratorConfig::default().seed)]
        seed: u64,
        /// How much larger the largest hubs are. At 0 all are equal
        #[arg(long, value_name = "X", default_value_t = GeneratorConfig::default().hub_zipf_exponent)]
        hub_zipf_exponent: f64,
        /// Join half of the neighbouring hubs by double track, as a network of areas needs
        #[arg(long)]
        through_lines: bool,
    },
    /// Divide a layout into areas, by balance or by an assignment
    Partition(network::PartitionArguments),
}

#[derive(clap::Args)]
pub struct OutputArguments {
    /// The layout file to create or replace: JSON if it ends in .json, and otherwise binary
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// Print the findings as JSON
    #[arg(long)]
    json: bool,
}

#[derive(Serialize)]
struct Findings {
    #[serde(flatten)]
    summary: LayoutSummary,
    /// The most simulated trains that fit.
    train_capacity: u32,
    warnings: Vec<String>,
    limited_elements: LimitedElements,
}

pub fn run(arguments: Arguments) -> Result<()> {
    match arguments {
        Arguments::Import {
            file,
            output,
            railway_types,
            max_block_length_m,
            unknown_speed_kmh,
            hazard_speed_kmh,
            max_merged_link_count,
        } => {
            let import = import_layout(
                &file,
                &ImportOptions {
                    railway_types,
                    max_block_length_m,
                    unknown_speed_kmh,
                    hazard_speed_kmh,
                    max_merged_link_count,
                },
            )?;
            ensure!(
                output.output.canonicalize().ok() != Some(file.canonicalize()?),
                "output={} would replace the source file",
                output.output.display()
            );
            import.layout.save(&output.output)?;
            print_findings(
                &import.layout,
                import.warnings,
                import.limited_elements,
                output.json,
            )
        }
        Arguments::Partition(arguments) => network::run_partition(&arguments),
        Arguments::Check { file, json } if is_area_listing(&file) => {
            network::check_network(&file, json)
        }
        Arguments::Check { file, json } => check_file(&file, json),
        Arguments::Generate {
            output,
            sensor_count,
            train_count,
            seed,
            hub_zipf_exponent,
            through_lines,
        } => {
            let generate = select_generator(through_lines);
            let train_count = train_count.unwrap_or(0);
            let layout = generate(&GeneratorConfig {
                train_count,
                sensor_count,
                seed,
                hub_zipf_exponent,
            })?;
            layout.save(&output.output)?;
            print_findings(&layout, Vec::new(), LimitedElements::new(), output.json)
        }
    }
}

/// Imports `path` with the default options, and prints the warnings to standard error.
pub fn import_with_warnings(path: &Path) -> Result<Layout, FileError> {
    let import = import_layout(path, &ImportOptions::default())?;
    for warning in &import.warnings {
        print_diagnostic!("warning: {}", escape_invisible(warning));
    }
    Ok(import.layout)
}

pub fn select_generator(
    has_through_lines: bool,
) -> fn(&GeneratorConfig) -> Result<Layout, LayoutError> {
    match has_through_lines {
        true => generate_through_layout,
        false => generate_layout,
    }
}

fn check_file(file: &Path, is_json: bool) -> Result<()> {
    let import = import_layout(file, &ImportOptions::default())?;
    (import.layout.check_new_layout_rules()).map_err(|error| FileError::new(file, error))?;
    print_findings(
        &import.layout,
        import.warnings,
        import.limited_elements,
        is_json,
    )
}

fn print_findings(
    layout: &Layout,
    mut warnings: Vec<String>,
    limited_elements: LimitedElements,
    is_json: bool,
) -> Result<()> {
    // The authority rules ignore routes, so a layout with an unusable one is still valid.
    let train_capacity = count_train_capacity(layout).unwrap_or_else(|error| {
        warnings.push(format!("simulated trains cannot run: {error}"));
        0
    });
    let findings = Findings {
        summary: layout.summarize(),
        train_capacity,
        warnings,
        limited_elements,
    };
    let mut stdout = get_stdout();
    if is_json {
        return Ok(writeln!(
            stdout,
            "{}",
            serde_json::to_string_pretty(&findings)?
        )?);
    }
    let summary = &findings.summary;
    let rows: [(&str, &dyn Display); 11] = [
        ("Blocks", &summary.block_count),
        ("Segments", &summary.segment_count),
        ("Switch and crossing blocks", &summary.junction_block_count),
        ("Platforms", &summary.platform_count),
        ("Track ends", &summary.track_end_count),
        ("Connected components", &summary.component_count),
        (
            "Blocks in the largest",
            &summary.largest_component_block_count,
        ),
        (
            "Length",
            &format!("{:.1} km", summary.total_length_m as f64 / 1000.0),
        ),
        ("Declared routes", &summary.route_count),
        ("Simulated trains that fit", &train_capacity),
        ("Digest", &summary.digest),
    ];
    for (label, value) in rows {
        writeln!(stdout, "{label:<28}{value}")?;
    }
    for warning in &findings.warnings {
        writeln!(stdout, "warning: {}", escape_invisible(warning))?;
    }
    Ok(())
}
