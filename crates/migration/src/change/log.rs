//! The replicated part of reconfiguration: applied changes, and proposals of the next one.

use super::transform::{derive_configuration, transform_snapshot};
use super::{
    CHANGE_PART_BYTES, Change, ChangeRefusal, ClusterReply, Link, MAX_CHANGE_BYTES, SignedLink,
};
use crate::authority::{
    BlockId, Configuration, DispatcherId, Encoding, Parameters, RulesVersion, Snapshot,
};
use crate::conversion::apply_layout_changes;
use crate::geometry::{Replacement, Track};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_protocol::{AnswerCertificate, BatchId, Cluster, LayoutTag, get_layout_tag};

/// The most dispatchers that have a proposal at one time. It bounds their memory to 32 MiB.
const MAX_PROPOSAL_COUNT: usize = 8;
const KEY_ACTIVATION_TICKS: u64 = 2_048;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct AppliedChange {
    pub link: Link,
    pub signed_link: Option<SignedLink>,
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
    expires_at_ms: u64,
}

/// What a snapshot holds of reconfiguration. Cloning it shares the changes' bytes.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ChangeLog {
    pub changes: Vec<AppliedChange>,
    proposals: BTreeMap<DispatcherId, Proposal>,
}

impl ChangeLog {
    /// Returns whether there is neither a change nor a proposal.
    pub fn is_empty(&self) -> bool {
        self.changes.is_empty() && self.proposals.is_empty()
    }

    /// Returns the configuration that the applied changes make of `initial`.
    fn compute_configuration(&self, initial: &Configuration) -> Result<Configuration, String> {
        let Some(amendment) = self.changes.last().map(|last| &last.link.amendment) else {
            return Ok(initial.clone());
        };
        let changes = self.decode_changes()?;
        let layout = apply_layout_changes(&initial.layout, changes.iter().map(|it| &it.layout))
            .map_err(|error| format!("changed layout: {error}"))?;
        let [sensor_count, train_count, dispatcher_count] = amendment.device_counts;
        if (layout.digest(), layout.block_count()) != (amendment.layout_digest.0, sensor_count) {
            return Err(format!(
                "the changes do not lead to layout_digest={}",
                amendment.layout_digest
            ));
        }
        if !amendment.parameters.is_valid(u32::MAX) {
            return Err(format!(
                "{:?} has a value outside its range",
                amendment.parameters
            ));
        }
        Ok(Configuration {
            layout: Arc::new(layout),
            parameters: amendment.parameters,
            train_count,
            dispatcher_count,
            rules_version: Default::default(),
        })
    }

    pub fn decode_changes(&self) -> Result<Vec<Change>, String> {
        (self.changes.iter().map(|it| Change::decode(&it.bytes)))
            .collect::<Result<_, _>>()
            .map_err(|error| format!("change: {error}"))
    }
}

/// The position of a [`super::ClusterCommand`] in the order.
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
    /// The rules that execute `batch`.
    pub rules_version: RulesVersion,
}

/// A confirmed and validated change, which the caller applies or refuses as a whole.
pub struct Transition {
    change: Change,
    bytes: Arc<Vec<u8>>,
    link: Link,
    cluster: Cluster,
    configuration: Configuration,
}

impl Transition {
    /// The change.
    pub fn change(&self) -> &Change {
        &self.change
    }
}

/// A [`ChangeLog`] with what follows from it.
#[derive(Clone)]
pub struct Configurations {
    log: ChangeLog,
    /// By configuration number.
    clusters: Vec<Cluster>,
    initial_parameters: Parameters,
    initial_layout_tag: LayoutTag,
    current: Configuration,
    /// By change.
    replacements: Vec<Vec<Replacement>>,
}

impl Configurations {
    /// Applies `log` to the initial configuration. It does not verify the links' certificates.
    pub fn new(log: ChangeLog, cluster: &Cluster, initial: &Configuration) -> Result<Self, String> {
        let mut clusters = vec![cluster.clone()];
        for (index, change) in log.changes.iter().enumerate() {
            let next = (change.link.apply_to(&clusters[index])).ok_or_else(|| {
                format!(
                    "configuration_number={} has an invalid roster or key",
                    index + 1
                )
            })?;
            clusters.push(next);
        }
        let changes = log.decode_changes()?;
        Ok(Self {
            current: log.compute_configuration(initial)?,
            replacements: Track::new(&initial.layout)
                .list_successive_replacements(changes.iter().map(|it| &it.layout)),
            log,
            clusters,
            initial_parameters: initial.parameters,
            initial_layout_tag: get_layout_tag(&initial.layout.digest()),
        })
    }

    /// The number of the newest configuration.
    pub fn number(&self) -> u32 {
        self.log.changes.len() as u32
    }

    /// The keys and roster of the newest configuration.
    pub fn cluster(&self) -> &Cluster {
        &self.clusters[self.log.changes.len()]
    }

    /// Returns the last link if it has no certificate.
    pub fn get_unpublished_link(&self) -> Option<&Link> {
        let last = self.log.changes.last()?;
        last.signed_link.is_none().then_some(&last.link)
    }

    fn iter_links(&self) -> impl DoubleEndedIterator<Item = &Link> {
        self.log.changes.iter().map(|change| &change.link)
    }

    /// The replicated state.
    pub fn log(&self) -> &ChangeLog {
        &self.log
    }

    /// The newest layout, parameters and device counts.
    pub fn current(&self) -> &Configuration {
        &self.current
    }

    /// The blocks that each applied change has replaced, oldest first.
    pub fn replacements(&self) -> &[Vec<Replacement>] {
        &self.replacements
    }

    /// Returns the tag of every layout that the cluster has had. A segment means the same in all
    /// of them, so a session may state any.
    pub fn list_layout_tags(&self) -> Vec<LayoutTag> {
        let later_tags =
            (self.iter_links().rev()).map(|link| get_layout_tag(&link.amendment.layout_digest.0));
        let mut tags: Vec<_> = later_tags.chain([self.initial_layout_tag]).collect();
        tags.dedup();
        tags
    }

    /// Deletes the proposal of `dispatcher`, whose keys were revoked.
    pub fn withdraw_proposal(&mut self, dispatcher: DispatcherId) {
        self.log.proposals.remove(&dispatcher);
    }

    /// Executes [`super::ClusterCommand::ProposeChange`]. `Err` is the final reply. A proposal
    /// waits `window_ms` of the rules' time for its confirmation.
    ///
    /// Whatever takes time in proportion to the layout follows the confirmation, and consumes both
    /// proposals. So one faulty dispatcher cannot slow execution.
    pub fn add_part(
        &mut self,
        context: &CommandContext,
        window_ms: u64,
        (byte_count, offset, part): (u32, u32, &[u8]),
    ) -> Result<Transition, Box<ClusterReply>> {
        let refuse = |refusal| Box::new(ClusterReply::Refused(refusal));
        let is_whole = (offset, part.len()) == (0, byte_count as usize);
        let window_ms = match is_whole && context.rules_version >= RulesVersion::V3 {
            true => window_ms + self.compute_window_extension_ms(part),
            false => window_ms,
        };
        let proposal =
            (self.store_part(context, window_ms, byte_count, offset, part)).map_err(refuse)?;
        if proposal.bytes.len() < byte_count as usize {
            return Err(ClusterReply::PartStored.into());
        }
        let bytes = proposal.bytes.clone();
        let change = self
            .decode_change(&bytes, context.rules_version)
            .map_err(|refusal| {
                self.withdraw_proposal(context.dispatcher);
                refuse(refusal)
            })?;
        let is_confirmation = self.log.proposals.iter().any(|(&dispatcher, other)| {
            dispatcher != context.dispatcher
                && other.expires_at_ms >= context.timestamp_ms.max(context.time_ms)
                && (other.byte_count, &other.bytes) == (byte_count, &bytes)
        });
        let is_expired = context.rules_version >= RulesVersion::V3
            && context.timestamp_ms.saturating_add(window_ms) < context.time_ms;
        if is_expired || !is_confirmation {
            return Err(ClusterReply::AwaitingConfirmation.into());
        }
        self.log.proposals.retain(|_, other| other.bytes != bytes);
        (self.prepare_transition(context.batch, change, bytes)).map_err(refuse)
    }

    /// Returns how much longer than `confirmation_window_ms` the change in `bytes` waits.
    fn compute_window_extension_ms(&self, bytes: &[u8]) -> u64 {
        let (parameters, roster) = (&self.current.parameters, self.cluster().roster);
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
        let proposals = &mut self.log.proposals;
        proposals.retain(|_, proposal| proposal.expires_at_ms >= context.time_ms);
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
        Ok(proposals.entry(context.dispatcher).or_insert(Proposal {
            byte_count,
            bytes,
            expires_at_ms: (context.timestamp_ms.min(context.time_ms)).saturating_add(window_ms),
        }))
    }

    fn decode_change(
        &self,
        bytes: &[u8],
        rules_version: RulesVersion,
    ) -> Result<Change, ChangeRefusal> {
        let change = Change::decode(bytes).or(Err(ChangeRefusal::Malformed))?;
        let (amendment, cluster, number) = (&change.amendment, self.cluster(), self.number());
        if amendment.cluster_id != cluster.id {
            Err(ChangeRefusal::WrongCluster)
        } else if amendment.number != number + 1 {
            Err(ChangeRefusal::Outdated { number })
        } else if self.get_unpublished_link().is_some() {
            Err(ChangeRefusal::Unpublished { number })
        } else if cluster.roster.grow_to(amendment.device_counts).is_none()
            || (rules_version >= RulesVersion::V3
                && amendment.adds_too_many_devices(cluster.roster.counts()))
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
        let delay_ticks = (change.amendment.get_new_key()).map_or(0, |_| KEY_ACTIVATION_TICKS + 1);

        let link = Link {
            amendment: change.amendment.clone(),
            epoch: self.cluster().epoch,
            height: batch.height,
            first_tick: batch.tick.saturating_add(delay_ticks),
        };
        let cluster = link
            .apply_to(self.cluster())
            .ok_or(ChangeRefusal::InvalidReplica)?;
        let links = self.iter_links();
        Ok(Transition {
            configuration: derive_configuration(
                &self.current,
                &change,
                &self.initial_parameters,
                links,
            )?,
            change,
            bytes,
            link,
            cluster,
        })
    }

    /// Applies `transition` if `snapshot`, the current state, allows it. Returns the new state.
    /// `withheld_blocks` count as held. `convert` gives the configuration that the rules run with.
    pub fn apply_transition(
        &mut self,
        transition: Transition,
        snapshot: Snapshot,
        withheld_blocks: &[BlockId],
        convert: impl Fn(&Configuration) -> Configuration,
    ) -> Result<Snapshot, ChangeRefusal> {
        let configurations = (&convert(&self.current), &convert(&transition.configuration));
        let (snapshot, replacements) = transform_snapshot(
            snapshot,
            withheld_blocks,
            &transition.change,
            configurations,
        )?;
        self.replacements.push(replacements);
        self.clusters.push(transition.cluster);
        self.current = transition.configuration;
        self.log.changes.push(AppliedChange {
            link: transition.link,
            signed_link: None,
            bytes: transition.bytes,
        });
        self.log.proposals.clear();
        Ok(snapshot)
    }

    /// Executes [`super::ClusterCommand::ShowConfiguration`] in `batch`.
    pub fn show_configuration(&self, batch: BatchId) -> ClusterReply {
        match self.get_unpublished_link().cloned() {
            None => ClusterReply::Published {
                number: self.number(),
            },
            Some(link) if link.epoch >= self.cluster().epoch && link.first_tick > batch.tick => {
                ClusterReply::Pending { link }
            }
            Some(link) => ClusterReply::Current { link },
        }
    }

    /// Executes [`super::ClusterCommand::PublishLink`]. It has no effect once the newest link is published.
    pub fn publish_link(&mut self, certificate: AnswerCertificate) -> ClusterReply {
        let (number, epoch) = (self.number(), self.cluster().epoch);
        if let Some(last) = (self.log.changes.last_mut()).filter(|last| last.signed_link.is_none())
        {
            let signed_link = SignedLink { epoch, certificate };
            if !signed_link.proves_link(&last.link, &self.clusters[number as usize - 1]) {
                return ClusterReply::Refused(ChangeRefusal::InvalidCertificate);
            }
            last.signed_link = Some(signed_link);
        }
        ClusterReply::Published { number }
    }

    /// Executes [`super::ClusterCommand::ReadChange`].
    pub fn read_change(&self, number: u32, offset: u32) -> ClusterReply {
        let change = self.log.changes.get((number as usize).wrapping_sub(1));
        let Some((change, signed_link)) = change.and_then(|it| Some((it, it.signed_link.clone()?)))
        else {
            return ClusterReply::Refused(ChangeRefusal::UnknownChange);
        };

        ClusterReply::ChangePart {
            byte_count: change.bytes.len() as u32,
            signed_link,
            bytes: change.copy_part(offset),
        }
    }

    /// Executes [`super::ClusterCommand::ReadAppliedChange`].
    pub fn read_applied_change(&self, number: u32, offset: u32) -> ClusterReply {
        match self.log.changes.get((number as usize).wrapping_sub(1)) {
            Some(change) => ClusterReply::AppliedChangePart {
                byte_count: change.bytes.len() as u32,
                bytes: change.copy_part(offset),
            },
            None => ClusterReply::Refused(ChangeRefusal::UnknownChange),
        }
    }
}
