//! Decides which changes the new epoch starts with. No I/O.

use std::collections::BTreeMap;

use vumara_authority::Parameters;
use vumara_change::{
    Amendment, Chain, ChangeLog, Link, ReplicaAddresses, ReplicaChange, SignedLink,
};
use vumara_config::ClusterConfig;
use vumara_execution::StateMachine;
use vumara_protocol::{Cluster, Inheritance, ReplicaId};

pub(super) struct InheritedChanges {
    /// Every link is published.
    pub log: ChangeLog,
    pub inheritance: Inheritance,
    /// The changes of replicas that the last state had not published.
    pub completed: Vec<ReplicaChange>,
    /// The verified links of discarded epochs.
    pub discarded_links: Vec<Link>,
    /// The other changes of replicas that inputs of those epochs claim.
    pub unverified: Vec<ReplicaChange>,
}

/// Gives `cluster` the new key of `link`, if it has one. Returns `None` if that key is invalid.
fn apply_new_key(cluster: &mut Cluster, link: &Link) -> Option<()> {
    if let Some((replica, key)) = link.amendment.get_new_key() {
        cluster.verifier = cluster.verifier.replace_key(replica, &key)?;
    }
    Some(())
}

/// Returns the `candidates` that were signed after the epoch of `signers`, which has that epoch's last
/// keys. Without the later cluster files, their numbers and unsigned links cannot be checked.
fn verify_later_links(mut signers: Cluster, candidates: &[&SignedLink]) -> Vec<Link> {
    let mut candidates: Vec<_> = (candidates.iter().filter(|it| it.epoch > signers.epoch))
        .filter_map(|signed| Some((signed, signed.decode_link().ok()?)))
        .collect();
    candidates.sort_by_key(|(signed, link)| (signed.epoch, link.amendment.number));
    let mut links = Vec::new();
    for (signed, link) in candidates {
        signers.epoch = signed.epoch;
        if !links.contains(&link)
            && signed.certificate.verify(&signers).is_ok()
            && apply_new_key(&mut signers, &link).is_some()
        {
            links.push(link);
        }
    }
    links
}

/// Returns the changes of `state` for the new `epoch`. `known` has the old epoch's links of every
/// input, and `later_links` the unverified ones of inputs from other epochs.
///
/// A replica may already have the key or the address of a change that `state` lacks, and its old key
/// may be stolen. So that part of a lost change is repeated, as a new link. Further links move
/// replicas to `addresses`, and set `raised_quota` as `max_restrictions_per_dispatcher`.
pub(super) fn inherit_changes(
    old_cluster: &ClusterConfig,
    (known, later_links): (&Chain, Vec<&SignedLink>),
    state: &StateMachine,
    epoch: u32,
    (addresses, raised_quota): (&BTreeMap<ReplicaId, ReplicaAddresses>, Option<u32>),
) -> InheritedChanges {
    let (mut log, chain) = (state.change_log().clone(), state.chain());
    let (height, mut completed) = (state.last_batch().height, Vec::new());
    let create_unsigned =
        |link: &Link| SignedLink::create_unsigned(link.clone(), old_cluster.epoch, height);
    let links = chain.iter_links().zip(known.iter_links());
    let common_count = links.take_while(|(own, other)| own == other).count();
    if let Some(link) = (chain.iter_links().nth(chain.published_number() as usize)).cloned() {
        let number = link.amendment.number;
        // Devices may hold that certificate.
        let signed = (known.get_signed_link(number)).filter(|_| number as usize <= common_count);
        log.publish_inherited(signed.cloned().unwrap_or_else(|| create_unsigned(&link)));
        completed.extend(link.amendment.replica);
    }
    let configuration = state.configuration();
    let lost = known.iter_links().skip(common_count);
    let mut signers = Cluster::clone(chain.current());
    (lost.clone()).for_each(|link| _ = apply_new_key(&mut signers, link));
    let discarded_links = verify_later_links(signers, &later_links);
    let lost = lost.chain(&discarded_links);
    let mut unverified = Vec::new();
    for change in (later_links.iter()).filter_map(|it| it.decode_link().ok()?.amendment.replica) {
        let mut verified = chain.iter_links().chain(lost.clone());
        if !verified.any(|link| link.amendment.replica.as_ref() == Some(&change))
            && !unverified.contains(&change)
        {
            unverified.push(change);
        }
    }
    let moves = addresses.iter().map(|(&index, &addresses)| ReplicaChange {
        index,
        public_key: None,
        implementation: None,
        addresses: Some(addresses),
    });
    let replicas = (lost.filter_map(|link| link.amendment.replica.clone())).chain(moves);
    let raised = raised_quota.map(|max_restrictions_per_dispatcher| Parameters {
        max_restrictions_per_dispatcher,
        ..configuration.parameters
    });
    let changes = (replicas.map(|replica| (Some(replica), configuration.parameters)))
        .chain(raised.map(|parameters| (None, parameters)));
    for (number, (replica, parameters)) in (chain.number() + 1..).zip(changes) {
        let link = Link {
            amendment: Amendment {
                cluster_id: old_cluster.cluster_id,
                number,
                layout_digest: vumara_protocol::Digest(configuration.layout.digest()),
                device_counts: chain.current().roster.counts(),
                parameters,
                replica: replica.clone(),
            },
            epoch: old_cluster.epoch,
            height,
            first_tick: state.last_batch().view,
        };
        log.append_inherited(link.clone(), create_unsigned(&link));
        completed.extend(replica);
    }
    let links = log.iter_published().map(|change| change.signed_link);
    let inheritance = Inheritance {
        first_epoch: (old_cluster.inheritance.as_ref()).map_or(epoch, |it| it.first_epoch),
        link_digests: links.map(|link| link.compute_digest()).collect(),
    };
    InheritedChanges {
        log,
        inheritance,
        completed,
        discarded_links,
        unverified,
    }
}
