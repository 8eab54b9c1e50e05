//! The replicated part of reconfiguration: applied changes, and proposals of the next one.

use super::checks::{check_upgrade, compute_first_tick, derive_configuration};
use super::command_ages::CommandAges;
use super::{CHANGE_PART_BYTES, ChangeRefusal, ClusterReply};
use crate::replay::authority::{Configuration, DispatcherId, Parameters};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeMap;
use std::sync::Arc;
use vumara_authority::Encoding as _;
use vumara_change::{Chain, Change, Link, SignedLink};
use vumara_protocol::{Batch, BatchId, Cluster, LayoutTag, get_layout_tag};

const MAX_PROPOSAL_COUNT: usize = 8;
const MAX_CHANGE_BYTES: usize = 16 << 20;
const DEFAULT_WINDOW_MS: u64 = 60_000;

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct AppliedChange {
    link: Link,
    activation_height: Option<u64>,
    signed_link: Option<SignedLink>,
    bytes: Arc<Vec<u8>>,
}

impl AppliedChange {
    fn copy_part(&self, offset: u32) -> Vec<u8> {
        let remainder = self.bytes.get(offset as usize..).unwrap_or_default();
        remainder[..remainder.len().min(CHANGE_PART_BYTES)].to_vec()
    }
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
struct Proposal {
    byte_count: u32,
    bytes: Arc<Vec<u8>>,
    date_ms: u64,
    expires_at_ms: u64,
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub struct ChangeLog {
    changes: Vec<AppliedChange>,
    proposals: BTreeMap<DispatcherId, Proposal>,
    command_ages: CommandAges,
}

impl ChangeLog {
    fn get_unpublished_change(&self) -> Option<&AppliedChange> {
        self.changes
            .last()
            .filter(|last| last.signed_link.is_none())
    }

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
            version: initial.version,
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

    fn decode_changes(&self) -> Result<Vec<Change>, String> {
        (self.changes.iter().map(|it| Change::decode(&it.bytes)))
            .collect::<Result<_, _>>()
            .map_err(|error| format!("change: {error}"))
    }

    pub fn append_converted(
        &mut self,
        change: &Change,
        link: Link,
        signed_link: Option<SignedLink>,
    ) {
        let bytes = Arc::new(change.encode());
        self.changes.push(AppliedChange {
            link,
            activation_height: None,
            signed_link,
            bytes,
        });
    }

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

#[derive(Clone, Copy)]
pub struct CommandContext {
    pub batch: BatchId,
    pub time_ms: u64,
    pub dispatcher: DispatcherId,
    pub timestamp_ms: u64,
}

pub struct Transition {
    pub change: Change,
    bytes: Arc<Vec<u8>>,
    chain: Chain,
    pub configuration: Configuration,
}

#[derive(Clone)]
pub struct Configurations {
    pub log: ChangeLog,
    pub chain: Chain,
    initial_parameters: Parameters,
    initial_layout_tag: LayoutTag,
    pub current: Configuration,
}

impl Configurations {
    pub fn new(
        log: ChangeLog,
        cluster: &Arc<Cluster>,
        initial: &Configuration,
    ) -> Result<Self, String> {
        Ok(Self {
            chain: log.verify_chain(cluster)?,
            current: log.compute_configuration(initial)?,
            log,
            initial_parameters: initial.parameters,
            initial_layout_tag: get_layout_tag(&initial.layout.digest()),
        })
    }

    pub fn iter_parameters(&self) -> impl Iterator<Item = &Parameters> {
        let later = (self.chain.iter_links()).map(|link| &link.amendment.parameters);
        std::iter::once(&self.initial_parameters).chain(later)
    }

    pub fn list_layout_tags(&self) -> Vec<LayoutTag> {
        let later_tags = (self.chain.iter_links().rev())
            .map(|link| get_layout_tag(&link.amendment.layout_digest.0));
        let mut tags: Vec<_> = later_tags.chain([self.initial_layout_tag]).collect();
        tags.dedup();
        tags
    }

    pub fn withdraw_proposal(&mut self, dispatcher: DispatcherId) {
        self.log.proposals.remove(&dispatcher);
    }

    pub fn delete_expired_proposals(&mut self, time_ms: u64) {
        (self.log.proposals).retain(|_, proposal| proposal.expires_at_ms >= time_ms);
    }

    pub fn begin_batch(
        &mut self,
        batch: &Batch,
        time_ms: u64,
        window_ms: u64,
        margin_ms: u64,
    ) -> Option<u64> {
        let max_extension_ms =
            DEFAULT_WINDOW_MS.saturating_sub(self.current.parameters.confirmation_window_ms);
        let ages = &mut self.log.command_ages;
        ages.record_clocks(batch.owner_clocks()?, time_ms, window_ms + max_extension_ms);
        Some(ages.find_min_date_ms(window_ms - margin_ms))
    }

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
        check_upgrade(&change, self.chain.current(), &self.current.parameters)?;
        let mut chain = self.chain.clone();
        let link = Link {
            amendment: change.amendment.clone(),
            epoch: chain.current().epoch,
            height: batch.height,
            first_tick: compute_first_tick(&change, batch.tick),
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

    pub fn apply_transition(&mut self, transition: Transition) {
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

    /// Returns a number that rises whenever a change is applied, comes into force or is published.
    pub fn count_events(&self) -> u32 {
        let is_activated =
            (self.log.get_unpublished_change()).is_some_and(|it| it.activation_height.is_some());
        self.chain.number() + 2 * self.chain.published_number() + u32::from(is_activated)
    }

    pub fn finish_batch(&mut self, batch: &Batch) {
        let Some(last) = (self.log.changes.last_mut()).filter(|last| last.signed_link.is_none())
        else {
            return;
        };
        if self.chain.find_number_at_tick(batch.id().tick) == self.chain.number() {
            last.activation_height.get_or_insert(batch.id().height);
            let epoch = self.chain.current().epoch;
            last.signed_link = (SignedLink::list_publications(batch).into_iter())
                .map(|candidate| SignedLink { epoch, ..candidate })
                .find(|candidate| self.chain.publish_link(candidate.clone()).is_ok());
        }
    }

    pub fn show_configuration(&self, batch: BatchId) -> ClusterReply {
        let number = self.chain.number();
        match self.log.get_unpublished_change().map(|it| it.link.clone()) {
            None => ClusterReply::Published { number },
            Some(link) if self.chain.find_number_at_tick(batch.tick) < number => {
                ClusterReply::Pending { link }
            }
            Some(link) => ClusterReply::Current { link },
        }
    }

    pub fn read_change(&self, number: u32, offset: u32) -> ClusterReply {
        let Some(change) = self.log.changes.get((number as usize).wrapping_sub(1)) else {
            return ClusterReply::Refused(ChangeRefusal::UnknownChange);
        };
        let (byte_count, bytes) = (change.bytes.len() as u32, change.copy_part(offset));
        match change.signed_link.clone() {
            Some(signed_link) => ClusterReply::ChangePart {
                byte_count,
                signed_link,
                bytes,
            },
            None => ClusterReply::AppliedChangePart { byte_count, bytes },
        }
    }
}
