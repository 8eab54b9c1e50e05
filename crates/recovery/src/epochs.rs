//! Chooses the number of the new epoch, and the fence that outlasts the permissions of all earlier
//! ones. A faulty machine's files raise neither. No I/O.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use vumara_authority::Recovery;
use vumara_change::{Link, SignedLink};
use vumara_config::{ClusterConfig, StatementLog};

use crate::RecoveryOptions;
use crate::survivor::Survivor;

/// How far `--epoch` may exceed every signed epoch. A mistake must not use up the numbers.
const MAX_SKIPPED_EPOCH_COUNT: u32 = 1_024;
const AUDIT_LOG_NAME: &str = "the audit log";

/// Returns the number of the new epoch, which is above that of every input. `signed_epoch` is the
/// highest that a cluster file, a verified manifest, a recovery key or the key records show.
pub(super) fn choose_epoch(
    old_cluster: &ClusterConfig,
    options: &RecoveryOptions,
    survivors: &[Survivor],
    signed_epoch: u32,
) -> Result<u32> {
    let old_epoch = old_cluster.epoch;
    let highest_epoch = (survivors.iter().filter_map(|survivor| survivor.epoch))
        .chain(options.audit_tail.as_ref().map(|tail| tail.highest_epoch))
        .fold(old_epoch, u32::max);
    let source = (survivors.iter().find(|it| it.epoch == Some(highest_epoch)))
        .map_or(AUDIT_LOG_NAME.into(), |it| it.path.to_string_lossy());
    let max_epoch = signed_epoch.saturating_add(1 + MAX_SKIPPED_EPOCH_COUNT);
    // Without recovery keys, nothing signs an epoch.
    let is_credible = match old_cluster.recovery_keys {
        Some(_) if options.epoch.is_none() => highest_epoch <= signed_epoch,
        _ => highest_epoch < max_epoch,
    };
    ensure!(
        is_credible,
        "an input is of epoch={highest_epoch} ({source}), but no signature shows an epoch after \
         {signed_epoch}: leave that input out, since its machine may be faulty. If that epoch has run, \
         pass its cluster file, or a higher --epoch and --accept-data-loss to discard it"
    );
    ensure!(
        highest_epoch == old_epoch || options.accepts_data_loss,
        "an input is of epoch={highest_epoch} ({source}), but {} has epoch={old_epoch}: pass the cluster file \
         of epoch={highest_epoch}, or --accept-data-loss to discard every epoch after {old_epoch}",
        old_cluster.path.display()
    );
    let epoch = options.epoch.unwrap_or(highest_epoch.saturating_add(1));
    ensure!(
        epoch > highest_epoch,
        "epoch={epoch} must be greater than the old epoch={highest_epoch}"
    );
    ensure!(
        epoch <= max_epoch,
        "epoch={epoch} must be at most {max_epoch}"
    );
    // A signed epoch may have run, even if no input has its data. So only `--epoch` passes over it.
    ensure!(
        epoch > signed_epoch,
        "the recovery keys have signed epoch={signed_epoch}: if it has run, pass its cluster file and new \
         evidence. To discard it, pass --epoch {}",
        signed_epoch.saturating_add(1)
    );
    Ok(epoch)
}

/// A link that an input claims for a discarded epoch.
pub(super) struct DiscardedLink {
    pub link: Link,
    signed: SignedLink,
    /// The input.
    source: PathBuf,
}

/// Adds the old epoch's links that inputs of other epochs have to `newest`. Returns their other links,
/// unverified and oldest first.
pub(super) fn collect_foreign_links(
    newest: &mut ClusterConfig,
    options: &RecoveryOptions,
    survivors: &[Survivor],
) -> Vec<DiscardedLink> {
    let stored_links = (survivors.iter().filter(|it| it.replica_index.is_none()))
        .flat_map(|it| it.iter_links().map(|signed| (signed, it.path.clone())));
    let audited_links = (options.audit_tail.iter().flat_map(|it| &it.later_links))
        .map(|signed| (signed.clone(), AUDIT_LOG_NAME.into()));
    let mut links = Vec::from_iter(stored_links.chain(audited_links).filter_map(
        |(signed, source)| {
            Some(DiscardedLink {
                link: signed.decode_link().ok()?,
                signed,
                source,
            })
        },
    ));
    links.sort_by_key(|it| (it.link.epoch, it.link.amendment.number));
    // A later epoch may have inherited links that the old one signed.
    links.retain(|it| {
        newest.add_change(it.signed.clone().into()).is_err() && it.link.epoch >= newest.epoch
    });
    links
}

/// Returns the fence duration that the parameters of `link` need.
pub(super) fn compute_link_fence_ms(link: &Link) -> u64 {
    Recovery::compute_fence_duration_ms(&link.amendment.parameters)
}

/// Returns `duration_ms`, raised to cover each of `links` that verifies under a manifest of `log`.
/// Fails if another of them needs more, since only the operator can tell whether it is forged.
pub(super) fn cover_discarded_links(
    mut duration_ms: u64,
    old_cluster: &ClusterConfig,
    log: Option<&StatementLog>,
    options: &RecoveryOptions,
    links: &[DiscardedLink],
) -> Result<u64> {
    let later_epochs = (log.iter().flat_map(|log| log.statements()))
        .filter_map(|it| ClusterConfig::parse_manifest(&it.statement, &old_cluster.path).ok())
        .filter(|it| it.epoch > old_cluster.epoch);
    for mut config in later_epochs {
        (old_cluster.published_changes().iter())
            .map(|it| &it.signed_link)
            .chain(links.iter().map(|it| &it.signed))
            .for_each(|signed| _ = config.add_change(signed.clone().into()));
        duration_ms =
            (config.to_chain().iter_links().map(compute_link_fence_ms)).fold(duration_ms, u64::max);
    }
    duration_ms = duration_ms.max(options.min_fence_duration_ms);
    let is_valid = |link: &Link| (link.amendment.parameters.validate_inherited(u32::MAX)).is_ok();
    for DiscardedLink { link, source, .. } in links.iter().filter(|it| is_valid(&it.link)) {
        let claimed_ms = compute_link_fence_ms(link);
        ensure!(
            claimed_ms <= duration_ms,
            "a link of epoch={} in {} needs fence_duration_ms={claimed_ms} instead of {duration_ms}, \
             but no signature shows it: leave that input out, since its machine may be faulty. If the \
             dispatchers have made that change, pass --fence-duration-ms {claimed_ms}",
            link.epoch,
            source.display()
        );
    }
    Ok(duration_ms)
}
