//! The `[[radios]]` entries and the `[trackside_link]` table: a preset, and what differs from it.

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use toml::{Table, Value};
use vumara_link_model::LinkProfile;
use vumara_load::{Deadlines, RadioClass};

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum RadioPreset {
    Metro,
    Frmcs,
    GsmR,
}

impl RadioPreset {
    fn create_class(self) -> RadioClass {
        let (name, link, request_period_ms, [max_ms, p99_ms, start_ms]) = match self {
            Self::Metro => ("metro", LinkProfile::METRO, 500, [500, 500, 3_000]),
            Self::Frmcs => ("frmcs", LinkProfile::FRMCS, 2_000, [1_000, 1_000, 3_000]),
            Self::GsmR => ("gsm_r", LinkProfile::GSM_R, 2_000, [8_000, 3_500, 15_000]),
        };
        RadioClass {
            name: name.to_owned(),
            link,
            train_count: None,
            areas: Vec::new(),
            request_period_ms,
            deadlines: Deadlines {
                max_ms,
                p99_ms,
                start_ms,
            },
            start_timeout_ms: 60_000,
            blackouts: Vec::new(),
        }
    }
}

fn merge_tables(table: &mut Table, overrides: Table) {
    for (key, value) in overrides {
        match (table.get_mut(&key), value) {
            (Some(Value::Table(inner)), Value::Table(value)) => merge_tables(inner, value),
            (_, value) => _ = table.insert(key, value),
        }
    }
}

fn apply_overrides<T: Serialize + DeserializeOwned>(preset: T, overrides: Table) -> Result<T> {
    let mut table = Table::try_from(preset)?;
    merge_tables(&mut table, overrides);
    Ok(table.try_into()?)
}

#[derive(Clone, Debug, Deserialize)]
#[serde(try_from = "Table")]
pub struct Radio(pub RadioClass);

impl TryFrom<Table> for Radio {
    type Error = anyhow::Error;

    fn try_from(mut table: Table) -> Result<Self> {
        let name = table
            .remove("preset")
            .context("preset is required: metro, frmcs or gsm_r")?;
        let class = apply_overrides(name.try_into::<RadioPreset>()?.create_class(), table)?;
        class.validate()?;
        Ok(Self(class))
    }
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "Table")]
pub struct TracksideLink(pub LinkProfile);

impl TryFrom<Table> for TracksideLink {
    type Error = anyhow::Error;

    fn try_from(table: Table) -> Result<Self> {
        let profile = apply_overrides(LinkProfile::TRACKSIDE, table)?;
        profile.validate()?;
        Ok(Self(profile))
    }
}
