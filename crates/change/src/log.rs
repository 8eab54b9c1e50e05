//! The replicated part of reconfiguration: applied changes, and proposals of the next one.

mod publication;

use crate::command_ages::CommandAges;
use crate::{
    CHANGE_PART_BYTES, Chain, Change, ChangeRefusal, ClusterReply, Link, MAX_CHANGE_BYTES,
    PublishedChange, SignedLink, derive_configuration,
};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_authority::{Configuration, DispatcherId, Encoding, Parameters};
use vumara_layout::Succession;
use vumara_protocol::{Batch, BatchId, Cluster, LayoutTag, ScheduledUpgrade, get_layout_tag};

/// The most dispatchers that have a proposal at one time. It bounds their memory to 128 MiB.
pub const MAX_PROPOSAL_COUNT: usize = 8;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct AppliedChange {
    link: Link,
    /// The first batch of version 4 or later in which `link` was in force.
    activation_height: Option<u64>,
    signed_link: Option<SignedLink>,
    /// The encoded [`Change`].
    bytes: Arc<Vec<u8>>,
}

impl AppliedChange {
    fn copy_part(&self, offset: u32) -> Vec<u8> {
        let remainder = self.bytes.get(offset as usize..).unwrap_or_default();
        remainder[..remainder.len().min(CHANGE_PART_BYTES)].to_vec()
    }
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
struct Proposal {
    byte_count: u32,
    /// A prefix of the encoded [`Change`].
    bytes: Arc<Vec<u8>>,
    /// The date of its last part.
    date_ms: u64,
    expires_at_ms: u64,
}

/// What a snapshot holds of reconfiguration. Cloning it shares the changes' bytes.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ChangeLog {
    changes: Vec<AppliedChange>,
    proposals: BTreeMap<DispatcherId, Proposal>,
    command_ages: CommandAges,
}

impl ChangeLog {
    /// Returns whether there is neither a change nor a proposal.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.proposals.is_empty()
    }

    /// Returns the configuration that the applied changes make of `initial`.
    pub fn compute_configuration(&self, initial: &Configuration) -> Result<Configuration, String> {
        let Some(amendment) = self.changes.last().map(|last| &last.link.amendment) else {
            return Ok(initial.clone());
        };
        let changes = self.decode_changes()?;
        let layout = (initial
            .layout
            .apply_changes(changes.iter().map(|it| &it.layout)))
        .map_err(|error| format!("changed layout: {error}"))?;
        let [sensor_count, train_count, dispatcher_count] = amendment.device_counts;
        if (layout.digest(), layout.block_count()) != (amendment.layout_digest.0, sensor_count) {
            return Err(format!(
                "the changes do not lead to layout_digest={}",
                amendment.layout_digest
            ));
        }
        (amendment.parameters.validate_inherited(u32::MAX)).map_err(|error| error.to_string())?;
        Ok(Configuration {
            layout: Arc::new(layout),
            parameters: amendment.parameters,
            train_count,
            dispatcher_count,
            guest_dispatchers: (initial.guest_dispatchers.iter().copied())
                .chain(changes.iter().flat_map(Change::iter_added_guests))
                .collect(),
            controls_switches: initial.controls_switches
                || changes.iter().any(|it| it.roles.starts_switch_control),
            controllers: (initial.controllers.iter())
                .chain(changes.iter().flat_map(Change::iter_added_controllers))
                .collect(),
        })
    }

    /// Returns the successions of all applied changes, oldest first.
    fn list_successions(&self) -> Result<Vec<Succession>, String> {
        let changes = self.decode_changes()?.into_iter();
        Ok(changes.flat_map(|it| it.layout.successions).collect())
    }

    fn decode_changes(&self) -> Result<Vec<Change>, String> {
        (self.changes.iter().map(|it| Change::decode(&it.bytes)))
            .collect::<Result<_, _>>()
            .map_err(|error| format!("change: {error}"))
    }

    /// Returns whether an upgrade was confirmed in any epoch.
    pub fn has_upgrade(&self) -> bool {
        (self.changes.iter())
            .filter(|change| change.bytes.len() <= CHANGE_PART_BYTES)
            .any(|change| Change::decode(&change.bytes).is_ok_and(|it| it.upgrade.is_some()))
    }

    /// Returns the newest upgrade that was confirmed in `epoch`. A recovery abandons earlier ones.
    pub fn find_last_upgrade(&self, epoch: u32) -> Option<ScheduledUpgrade> {
        // An upgrade changes no layout, so larger changes need no decoding.
        (self.changes.iter().rev())
            .take_while(|change| change.link.epoch == epoch)
            .filter(|change| change.bytes.len() <= CHANGE_PART_BYTES)
            .find_map(|AppliedChange { link, bytes, .. }| {
                Some(ScheduledUpgrade {
                    number: link.amendment.number,
                    last_tick: link.first_tick.checked_sub(1)?,
                    release: Change::decode(bytes).ok()?.upgrade?.release,
                })
            })
    }

    /// Iterates over the changes that have a certificate.
    pub fn iter_published(&self) -> impl Iterator<Item = PublishedChange> {
        self.changes.iter().map_while(|change| {
            let decoded = Change::decode(&change.bytes).ok();
            Some(PublishedChange {
                signed_link: change.signed_link.clone()?,
                roles: decoded.as_ref().map(|it| it.roles.clone()),
                layout: decoded.map(|it| it.layout),
            })
        })
    }

    /// Returns the certificates of the published changes.
    pub fn into_signed_links(self) -> impl Iterator<Item = SignedLink> {
        self.changes.into_iter().filter_map(|it| it.signed_link)
    }

    /// Deletes every proposal, for an epoch that lacks batches which may have withdrawn them.
    pub fn withdraw_proposals(&mut self) {
        self.proposals.clear();
    }

    /// Gives the last change, which is unpublished, the link that the next epoch inherits.
    pub fn publish_inherited(&mut self, signed_link: SignedLink) {
        if let Some(last) = self.changes.last_mut() {
            last.signed_link = Some(signed_link);
        }
    }

    /// Removes what each change says about a replica, for an epoch whose manifest lists all of them.
    /// Such a link loses its signatures, and the manifest names it.
    pub fn remove_replica_changes(&mut self) -> Result<(), String> {
        let changes = self.decode_changes()?;
        for (applied, mut change) in self.changes.iter_mut().zip(changes) {
            if applied.link.amendment.replica.take().is_some() {
                change.amendment.replica = None;
                applied.bytes = Arc::new(change.encode());
                let link = &applied.link;
                applied.signed_link = Some(SignedLink::create_unsigned(
                    link.clone(),
                    link.epoch,
                    link.height,
                ));
            }
        }
        Ok(())
    }

    /// Appends a change of only the parameters, which the next epoch inherits.
    pub fn append_inherited(&mut self, link: Link, signed_link: SignedLink) {
        let change = Change {
            amendment: link.amendment.clone(),
            layout: Default::default(),
            roles: Default::default(),
            upgrade: None,
        };
        self.proposals.clear();
        self.changes.push(AppliedChange {
            link,
            activation_height: None,
            signed_link: Some(signed_link),
            bytes: Arc::new(change.encode()),
        });
    }

    /// Verifies the links from `initial` on.
    pub fn verify_chain(&self, initial: &Arc<Cluster>) -> Result<Chain, String> {
        let mut chain = Chain::new(initial.clone());
        for change in &self.changes {
            let number = chain.number() + 1;
            (chain.append_link(change.link.clone()))
                .and_then(|()| {
                    (change.signed_link.clone()).map_or(Ok(()), |it| chain.publish_link(it))
                })
                .map_err(|error| format!("configuration_number={number}: {error}"))?;
        }
        Ok(chain)
    }
}

/// The position of a [`crate::ClusterCommand`] in the order.
#[derive(Clone, Copy, Debug)]
pub struct CommandContext {
    /// The executing batch.
    pub batch: BatchId,
    /// The time of the movement-authority rules.
    pub time_ms: u64,
    /// The sender.
    pub dispatcher: DispatcherId,
    /// The command's timestamp, on the scale of `time_ms`.
    pub timestamp_ms: u64,
}

/// A confirmed and validated change, which the caller applies or refuses as a whole.
pub struct Transition {
    change: Change,
    bytes: Arc<Vec<u8>>,
    chain: Chain,
    configuration: Configuration,
}

impl Transition {
    /// The change.
    pub fn change(&self) -> &Change {
        &self.change
    }

    /// The configuration after the change.
    pub fn configuration(&self) -> &Configuration {
        &self.configuration
    }
}

/// A [`ChangeLog`] with what follows from it.
pub struct Configurations {
    log: ChangeLog,
    chain: Chain,
    initial_parameters: Parameters,
    initial_layout_tag: LayoutTag,
    current: Configuration,
    successions: Vec<Succession>,
}

impl Configurations {
    /// `current` is [`ChangeLog::compute_configuration`] of `initial`.
    pub fn new(
        log: ChangeLog,
        cluster: &Arc<Cluster>,
        initial: &Configuration,
        current: Configuration,
    ) -> Result<Self, String> {
        Ok(Self {
            chain: log.verify_chain(cluster)?,
            successions: log.list_successions()?,
            log,
            initial_parameters: initial.parameters,
            initial_layout_tag: get_layout_tag(&initial.layout.digest()),
            current,
        })
    }

    /// The replicated state.
    pub fn log(&self) -> &ChangeLog {
        &self.log
    }

    /// Every applied change's link.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// The newest layout, parameters and device counts.
    pub fn current(&self) -> &Configuration {
        &self.current
    }

    /// The successions of all applied changes, oldest first.
    pub fn successions(&self) -> &[Succession] {
        &self.successions
    }

    /// Iterates over the parameters of every configuration, oldest first.
    pub fn iter_parameters(&self) -> impl Iterator<Item = &Parameters> {
        let later = (self.chain.iter_links()).map(|link| &link.amendment.parameters);
        std::iter::once(&self.initial_parameters).chain(later)
    }

    /// Returns the tag of every layout that the cluster has had. A segment means the same in all
    /// of them, so a session may state any.
    pub fn list_layout_tags(&self) -> Vec<LayoutTag> {
        let later_tags = (self.chain.iter_links().rev())
            .map(|link| get_layout_tag(&link.amendment.layout_digest.0));
        let mut tags: Vec<_> = later_tags.chain([self.initial_layout_tag]).collect();
        tags.dedup();
        tags
    }

    /// Deletes the proposal of `dispatcher`, whose keys were revoked.
    pub fn withdraw_proposal(&mut self, dispatcher: DispatcherId) {
        self.log.proposals.remove(&dispatcher);
    }

    /// Deletes the proposals that have expired at the logical time `time_ms`.
    pub fn delete_expired_proposals(&mut self, time_ms: u64) {
        (self.log.proposals).retain(|_, proposal| proposal.expires_at_ms >= time_ms);
    }

    /// Records the owners' clocks in `batch`, whose logical time is `time_ms`. If it has any, returns
    /// the lowest date that is not older than `window_ms - margin_ms` in real time. Call it before the batch's inputs.
    pub fn begin_batch(
        &mut self,
        batch: &Batch,
        time_ms: u64,
        window_ms: u64,
        margin_ms: u64,
    ) -> Option<u64> {
        let max_extension_ms = (Parameters::default().confirmation_window_ms)
            .saturating_sub(self.current.parameters.confirmation_window_ms);
        let ages = &mut self.log.command_ages;
        ages.record_clocks(batch.owner_clocks()?, time_ms, window_ms + max_extension_ms);
        Some(ages.find_min_date_ms(window_ms - margin_ms))
    }

    /// Executes [`crate::ClusterCommand::ProposeChange`]. `Err` is the final reply. A proposal
    /// waits `window_ms` of the rules' time for its confirmation.
    ///
    /// Whatever takes time in proportion to the layout follows the confirmation, and consumes both
    /// proposals. So one faulty dispatcher cannot slow execution.
    pub fn add_part(
        &mut self,
        context: &CommandContext,
        window_ms: u64,
        byte_count: u32,
        offset: u32,
        part: &[u8],
    ) -> Result<Transition, Box<ClusterReply>> {
        let refuse = |refusal| Box::new(ClusterReply::Refused(refusal));
        if (self
            .current
            .guest_dispatchers
            .binary_search(&context.dispatcher))
        .is_ok()
        {
            return Err(refuse(ChangeRefusal::GuestDispatcher));
        }
        let is_whole = (offset, part.len()) == (0, byte_count as usize);
        let window_ms = match is_whole {
            true => window_ms + self.compute_window_extension_ms(part),
            false => window_ms,
        };
        let proposal =
            (self.store_part(context, window_ms, byte_count, offset, part)).map_err(refuse)?;
        if proposal.bytes.len() < byte_count as usize {
            return Err(ClusterReply::PartStored.into());
        }
        let bytes = proposal.bytes.clone();
        let change = self.decode_change(&bytes).map_err(|refusal| {
            self.withdraw_proposal(context.dispatcher);
            refuse(refusal)
        })?;
        let min_date_ms = self.log.command_ages.find_min_date_ms(window_ms);
        let is_confirmation = self.log.proposals.iter().any(|(&dispatcher, other)| {
            dispatcher != context.dispatcher
                && other.date_ms >= min_date_ms
                && other.expires_at_ms >= context.timestamp_ms.max(context.time_ms)
                && (other.byte_count, &other.bytes) == (byte_count, &bytes)
        });
        let is_expired = context.timestamp_ms < min_date_ms
            || context.timestamp_ms.saturating_add(window_ms) < context.time_ms;
        if is_expired || !is_confirmation {
            return Err(ClusterReply::AwaitingConfirmation.into());
        }
        self.log.proposals.retain(|_, other| other.bytes != bytes);
        (self.prepare_transition(context.batch, change, bytes)).map_err(refuse)
    }

    /// Returns how much longer than `confirmation_window_ms` the change in `bytes` waits.
    fn compute_window_extension_ms(&self, bytes: &[u8]) -> u64 {
        let (parameters, roster) = (&self.current.parameters, self.chain.current().roster);
        Change::decode(bytes).map_or(0, |change| {
            change.compute_window_ms(parameters, roster.counts())
                - parameters.confirmation_window_ms
        })
    }

    fn store_part(
        &mut self,
        context: &CommandContext,
        window_ms: u64,
        byte_count: u32,
        offset: u32,
        part: &[u8],
    ) -> Result<&Proposal, ChangeRefusal> {
        self.delete_expired_proposals(context.time_ms);
        let proposals = &mut self.log.proposals;
        let own = proposals.get(&context.dispatcher);
        let is_continued =
            |it: &Proposal| (it.byte_count, it.bytes.len()) == (byte_count, offset as usize);
        let missing_count = (byte_count as usize).saturating_sub(offset as usize);
        if byte_count as usize > MAX_CHANGE_BYTES {
            return Err(ChangeRefusal::TooLarge);
        } else if part.is_empty()
            || part.len() > missing_count
            || (offset != 0 && !own.is_some_and(is_continued))
        {
            return Err(ChangeRefusal::UnexpectedPart);
        } else if own.is_none() && proposals.len() >= MAX_PROPOSAL_COUNT {
            return Err(ChangeRefusal::TooManyProposals);
        }
        let continued = proposals
            .remove(&context.dispatcher)
            .filter(|_| offset != 0);
        let mut bytes = continued.map(|proposal| proposal.bytes).unwrap_or_default();
        Arc::make_mut(&mut bytes).extend_from_slice(part);
        let date_ms = context.timestamp_ms.min(context.time_ms);
        Ok(proposals.entry(context.dispatcher).or_insert(Proposal {
            byte_count,
            bytes,
            date_ms,
            expires_at_ms: date_ms.saturating_add(window_ms),
        }))
    }

    fn decode_change(&self, bytes: &[u8]) -> Result<Change, ChangeRefusal> {
        let change = Change::decode(bytes).or(Err(ChangeRefusal::Malformed))?;
        let (amendment, cluster, number) =
            (&change.amendment, self.chain.current(), self.chain.number());
        if amendment.cluster_id != cluster.id {
            Err(ChangeRefusal::WrongCluster)
        } else if amendment.number != number + 1 {
            Err(ChangeRefusal::Outdated { number })
        } else if self.chain.published_number() != number {
            Err(ChangeRefusal::Unpublished { number })
        } else if cluster.roster.grow_to(amendment.device_counts).is_none()
            || amendment.adds_too_many_devices(cluster.roster.counts())
        {
            Err(ChangeRefusal::InvalidRoster)
        } else {
            Ok(change)
        }
    }

    fn prepare_transition(
        &self,
        batch: BatchId,
        change: Change,
        bytes: Arc<Vec<u8>>,
    ) -> Result<Transition, ChangeRefusal> {
        change.check_upgrade(self.chain.current(), &self.current.parameters)?;
        let mut chain = self.chain.clone();
        let link = Link {
            amendment: change.amendment.clone(),
            epoch: chain.current().epoch,
            height: batch.height,
            first_tick: change.compute_first_tick(batch.tick),
        };
        chain
            .append_link(link)
            .or(Err(ChangeRefusal::InvalidReplica))?;
        let links = self.chain.iter_links();
        Ok(Transition {
            configuration: derive_configuration(
                &self.current,
                &change,
                &self.initial_parameters,
                links,
            )?,
            change,
            bytes,
            chain,
        })
    }

    /// Applies `transition`, which the movement-authority rules have accepted.
    pub fn apply_transition(&mut self, transition: Transition) {
        self.successions
            .extend(transition.change.layout.successions);
        (self.chain, self.current) = (transition.chain, transition.configuration);
        let link = self.chain.iter_links().next_back().cloned();
        self.log.changes.extend(link.map(|link| AppliedChange {
            link,
            activation_height: None,
            signed_link: None,
            bytes: transition.bytes,
        }));
        self.log.proposals.clear();
    }
}
