//! Carries the state of the movement-authority rules across a change.

use crate::restrictions::transform_restrictions;
use crate::{Change, ChangeRefusal, Link};
use std::sync::Arc;
use vumara_authority::{
    BlockId, BlockRecord, Configuration, Parameters, Passage, Release, Restriction, Snapshot,
    TrainId,
};

/// Returns the configuration that `change` makes of `current`. `earlier_links` and
/// `initial_parameters` are what devices with an old cluster file may still use.
pub fn derive_configuration<'a>(
    current: &Configuration,
    change: &Change,
    initial_parameters: &Parameters,
    earlier_links: impl Iterator<Item = &'a Link>,
) -> Result<Configuration, ChangeRefusal> {
    let amendment = &change.amendment;
    let parameters = amendment.parameters;
    parameters
        .validate_inherited(current.parameters.max_restrictions_per_dispatcher)
        .or(Err(ChangeRefusal::InvalidParameters))?;
    let longest_lifetime_ms = (earlier_links
        .map(|it| it.amendment.parameters.permission_lifetime_ms))
    .fold(initial_parameters.permission_lifetime_ms, u64::max);
    let minimum_ms = longest_lifetime_ms + parameters.max_batch_step_ms;
    if parameters.removal_wait_ms < minimum_ms {
        return Err(ChangeRefusal::RemovalWaitTooShort { minimum_ms });
    }
    let layout = match change.has_layout_change() {
        true => (current
            .layout
            .apply_checked_change(&change.layout)
            .map(Arc::new))
        .or(Err(ChangeRefusal::InvalidLayout))?,
        false => current.layout.clone(),
    };
    let [sensor_count, train_count, dispatcher_count] = amendment.device_counts;
    if layout.digest() != amendment.layout_digest.0 {
        return Err(ChangeRefusal::InvalidLayout);
    } else if layout.block_count() != sensor_count {
        return Err(ChangeRefusal::InvalidRoster);
    }
    Ok(Configuration {
        layout,
        parameters,
        train_count,
        dispatcher_count,
    })
}

/// Converts `snapshot` from the configuration `current` to `next`, which `change` derives from it.
pub(crate) fn transform_snapshot(
    mut snapshot: Snapshot,
    change: &Change,
    (current, next): (&Configuration, &Configuration),
) -> Result<Snapshot, ChangeRefusal> {
    check_retired_blocks(&snapshot, change, current)?;
    (snapshot.passages).retain(|passage| !change.layout.retired_blocks.contains(&passage.block));
    for record in &mut snapshot.trains {
        (record.permit).retain(|block| !change.layout.retired_blocks.contains(block));
    }
    transform_restrictions(&mut snapshot.restrictions, &change.layout.successions)?;
    convert_report_ages(&mut snapshot, &current.parameters, &next.parameters);
    (snapshot.blocks).resize(next.layout.block_count() as usize, BlockRecord::Silent);
    (snapshot.trains).resize_with(next.train_count as usize, Default::default);
    let latest_ms = (snapshot.batch_time_ms).saturating_add(next.parameters.confirmation_window_ms);
    for proposal in &mut snapshot.proposals {
        proposal.expires_at_ms = proposal.expires_at_ms.min(latest_ms);
    }
    // Everything else that depends on the configuration has been converted.
    snapshot
        .validate(next)
        .or(Err(ChangeRefusal::QuotaExceeded))?;
    Ok(snapshot)
}

fn check_retired_blocks(
    snapshot: &Snapshot,
    change: &Change,
    current: &Configuration,
) -> Result<(), ChangeRefusal> {
    let retired_blocks = &change.layout.retired_blocks;
    let mut open_blocks = retired_blocks.clone();
    for record in &snapshot.restrictions {
        if let Restriction::Closure { blocks } = &record.restriction {
            blocks
                .iter()
                .for_each(|block| _ = open_blocks.remove(block));
        }
    }
    if let Some(&block) = open_blocks.first() {
        return Err(ChangeRefusal::BlockNotClosed { block });
    }
    for (holder, record) in (0..).map(TrainId).zip(&snapshot.trains) {
        let mut blocks = (record.path.iter()).map(|&segment| current.layout.segment_block(segment));
        if let Some(block) = blocks.find(|block| retired_blocks.contains(block)) {
            return Err(ChangeRefusal::BlockHeld { block, holder });
        }
    }
    let mut handovers = snapshot.passages.iter().filter(|it| it.is_handover);
    match handovers.find(|passage| retired_blocks.contains(&passage.block)) {
        Some(&Passage { block, train, .. }) => Err(ChangeRefusal::BlockHeld {
            block,
            holder: train,
        }),
        None => Ok(()),
    }
}

/// A snapshot omits reports and releases that are older than `report_max_age_ms`. If that grows, a
/// report from before an omitted release could count again. So every block gets the latest release
/// that can have been omitted.
fn convert_report_ages(snapshot: &mut Snapshot, current: &Parameters, next: &Parameters) {
    let (time_ms, max_age_ms) = (snapshot.batch_time_ms, next.report_max_age_ms);
    for record in &mut snapshot.blocks {
        if matches!(*record, BlockRecord::Clear { age_ms } if u64::from(age_ms) > max_age_ms) {
            *record = BlockRecord::Silent;
        }
    }
    if let Some(released_at_ms) = time_ms.checked_sub(current.report_max_age_ms + 1) {
        let blocks = (0..snapshot.blocks.len() as u32).map(BlockId);
        (snapshot.releases).extend(blocks.map(|block| Release {
            block,
            released_at_ms,
        }));
    }
    (snapshot.releases).retain(|release| time_ms - release.released_at_ms <= max_age_ms);
    // The sort is stable, so a block's own release comes first and stays.
    snapshot.releases.sort_by_key(|release| release.block);
    snapshot.releases.dedup_by_key(|release| release.block);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_changed_report_age_expires_reports_or_restores_omitted_releases() {
        let current = Configuration {
            layout: Arc::new(vumara_layout::Layout::straight_line(2)),
            parameters: Parameters {
                report_max_age_ms: 6_000,
                ..Parameters::default()
            },
            train_count: 0,
            dispatcher_count: 0,
        };
        let convert = |report_max_age_ms| {
            let mut snapshot = Snapshot::genesis(&current);
            snapshot.batch_time_ms = 100_000;
            snapshot.blocks[0] = BlockRecord::Clear { age_ms: 5_000 };
            snapshot.releases.push(Release {
                block: BlockId(1),
                released_at_ms: 95_000,
            });
            let next = Parameters {
                report_max_age_ms,
                ..current.parameters
            };
            convert_report_ages(&mut snapshot, &current.parameters, &next);
            let times = snapshot.releases.iter().map(|it| it.released_at_ms);
            (snapshot.blocks[0], times.collect::<Vec<_>>())
        };
        let clear = BlockRecord::Clear { age_ms: 5_000 };
        assert_eq!(convert(4_000), (BlockRecord::Silent, vec![]));
        assert_eq!(convert(6_000), (clear, vec![95_000]));
        assert_eq!(convert(9_000), (clear, vec![93_999, 95_000]));
    }
}
