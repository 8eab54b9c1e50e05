//! Lets a fleet drive one cluster or a network, with the identifiers of the plan's layout.

use std::borrow::Cow;

use vumara_authority::{BlockId, Command, HeldBlock, Request, SegmentId, SensorState, TrainReply};
use vumara_client::{
    Client, ConnectionId, DeviceHandle, DispatcherHandle, Endpoint, Event, GroupId, LinkStore,
    Micros, NetworkTrainHandle, ReplicaStatus, SensorHandle, Ticket, TrainHandle,
};
use vumara_config::ClusterConfig;
use vumara_layout::AreaId;
use vumara_protocol::{DeviceId, ReplicaMask};

use super::areas::{AreaClients, replace_keys};
use crate::LoadError;
use crate::setup::Setup;

/// One cluster gets no border request, so that it may run an earlier release.
pub(crate) enum Clients {
    Cluster(Box<Client>),
    Network(Box<AreaClients>),
}

impl Clients {
    pub(super) fn new(setup: &Setup) -> Self {
        let mut clients = Vec::from_iter(setup.clusters.iter().map(|cluster| {
            let mut client = Client::new(
                cluster.to_cluster(),
                &cluster.parameters,
                &cluster.layout_digest.0,
                rand::random(),
            );
            client.set_answer_interval(
                u8::try_from(setup.send_interval_us / 1000).unwrap_or(u8::MAX),
            );
            client.set_notifications_enabled(setup.config.uses_notifications);
            (client, cluster.get_device_addresses())
        }));
        match &setup.network {
            Some(network) => Self::Network(Box::new(AreaClients::new(setup, network, clients))),
            None => Self::Cluster(Box::new(clients.swap_remove(0).0)),
        }
    }

    #[inline]
    pub(crate) fn get_endpoint(&self) -> &dyn Endpoint {
        match self {
            Self::Cluster(client) => &**client,
            Self::Network(areas) => &areas.client,
        }
    }

    #[inline]
    pub(crate) fn get_endpoint_mut(&mut self) -> &mut dyn Endpoint {
        match self {
            Self::Cluster(client) => &mut **client,
            Self::Network(areas) => &mut areas.client,
        }
    }

    /// Returns the area of `connection`, and its identifier in that area's client.
    #[inline]
    pub(crate) fn split_connection(&self, connection: ConnectionId) -> (AreaId, ConnectionId) {
        match self {
            Self::Cluster(_) => (AreaId(0), connection),
            Self::Network(areas) => areas.client.split_connection(connection),
        }
    }

    /// Sensors report in a recovered epoch only once its manifest is stored.
    pub(super) fn open_link_stores(&mut self, setup: &Setup) -> Vec<LinkStore> {
        let open_store = |(area, cluster): (_, &ClusterConfig)| {
            LinkStore::open_tolerantly(&cluster.get_link_directory(), self.get_area_client(area))
        };
        ((0..).map(AreaId).zip(&setup.clusters).map(open_store)).collect()
    }

    pub(super) fn get_area_client(&mut self, area: AreaId) -> &mut Client {
        match self {
            Self::Cluster(client) => client,
            Self::Network(areas) => areas.client.get_area_client_mut(area),
        }
    }

    /// Adds the dispatchers `ids` of `area` on one connection set.
    pub(super) fn add_dispatchers(
        &mut self,
        setup: &Setup,
        area: AreaId,
        ids: &[u32],
    ) -> Result<Vec<DispatcherHandle>, LoadError> {
        let roster = setup.clusters[area.index()].roster;
        let (mut handles, mut group) = (Vec::new(), None);
        for id in ids {
            let client = self.get_area_client(area);
            let group = *group.get_or_insert_with(|| client.add_group(ReplicaMask::ALL));
            let device = DeviceId(roster.device_count() - roster.dispatcher_count + id);
            let keys = setup.keys[area.index()].derive_keys(device, 0);
            let handle = client.add_dispatcher(group, keys)?;
            handles.push(match self {
                Self::Cluster(_) => handle,
                Self::Network(areas) => areas.register_dispatcher(area, handle),
            });
        }
        Ok(handles)
    }

    /// `command` has the identifiers of the dispatcher's area.
    pub(super) fn send_command(
        &mut self,
        now: Micros,
        dispatcher: DispatcherHandle,
        command: &Command,
    ) -> Result<(), LoadError> {
        let (area, handle) = match self {
            Self::Cluster(_) => (AreaId(0), dispatcher),
            Self::Network(areas) => areas.dispatchers[dispatcher.0 as usize],
        };
        (self.get_area_client(area)).send_command(now, handle, command)?;
        Ok(())
    }

    pub(super) fn add_train_group(&mut self, replicas: ReplicaMask) -> GroupId {
        match self {
            Self::Cluster(client) => client.add_group(replicas),
            Self::Network(areas) => GroupId(areas.client.add_group().0),
        }
    }

    pub(super) fn add_sensor_group(&mut self, replicas: ReplicaMask) -> GroupId {
        match self {
            Self::Cluster(client) => client.add_group(replicas),
            Self::Network(areas) => areas.add_sensor_group(),
        }
    }

    /// Lists the groups, in the areas' clients, that carry the sensors of `group`.
    pub(super) fn list_sensor_groups(&self, group: GroupId) -> Vec<(AreaId, GroupId)> {
        match self {
            Self::Cluster(_) => vec![(AreaId(0), group)],
            Self::Network(areas) => areas.list_sensor_groups(group),
        }
    }

    pub(super) fn add_train(
        &mut self,
        setup: &Setup,
        group: GroupId,
        index: u32,
    ) -> Result<TrainHandle, LoadError> {
        match self {
            Self::Cluster(client) => {
                Ok(client.add_train(group, setup.derive_train_keys(AreaId(0), index))?)
            }
            Self::Network(areas) => areas.add_train(setup, group, index),
        }
    }

    pub(super) fn add_sensor(
        &mut self,
        setup: &Setup,
        group: GroupId,
        block: BlockId,
    ) -> Result<SensorHandle, LoadError> {
        match self {
            Self::Cluster(client) => {
                Ok(client.add_sensor(group, setup.keys[0].derive_keys(DeviceId(block.0), 0))?)
            }
            Self::Network(areas) => areas.add_sensor(setup, group, block),
        }
    }

    pub(super) fn open_session(&mut self, now: Micros, device: DeviceHandle) {
        match self {
            Self::Cluster(client) => client.open_session(now, device),
            Self::Network(areas) => areas.open_session(now, device),
        }
    }

    pub(super) fn restart_train(&mut self, now: Micros, train: TrainHandle) {
        match self {
            Self::Cluster(client) => client.restart_train(now, train),
            Self::Network(areas) => (areas.client).restart_train(now, NetworkTrainHandle(train.0)),
        }
    }

    /// Gives `device` the keys of its next generation in `area`.
    pub(super) fn reissue_keys(
        &mut self,
        now: Micros,
        setup: &Setup,
        area: AreaId,
        handle: DeviceHandle,
        device: DeviceId,
    ) {
        let issue_keys = |generation: u16| {
            let issuer = setup.keys[area.index()].create_issuer(&setup.clusters[area.index()]);
            Some(issuer(device, generation.checked_add(1)?))
        };
        match self {
            Self::Cluster(client) => replace_keys(client, now, handle, issue_keys),
            Self::Network(areas) => areas.reissue_keys(now, area, handle, issue_keys),
        }
    }

    #[inline]
    pub(super) fn prefetch_sensor(&self, sensor: SensorHandle) {
        match self {
            Self::Cluster(client) => client.prefetch_sensor(sensor),
            Self::Network(areas) => areas.prefetch_sensor(sensor),
        }
    }

    #[inline]
    pub(super) fn prefetch_train(&self, train: TrainHandle) {
        if let Self::Cluster(client) = self {
            client.prefetch_train(train);
        }
    }

    /// Calls `visit` with the sensor of each acknowledgement that [`Self::poll_event`] will return.
    #[inline]
    pub(super) fn visit_acknowledged_sensors(&mut self, visit: impl Fn(SensorHandle)) {
        match self {
            Self::Cluster(client) => {
                for event in client.iter_events() {
                    if let Event::Acknowledged { sensor, .. } = event {
                        visit(*sensor);
                    }
                }
            }
            Self::Network(areas) => areas.visit_acknowledged_sensors(visit),
        }
    }

    #[inline]
    pub(super) fn report_state(
        &mut self,
        now: Micros,
        sensor: SensorHandle,
        state: SensorState,
    ) -> Ticket {
        match self {
            Self::Cluster(client) => client.report_state(now, sensor, state),
            Self::Network(areas) => areas.report_state(now, sensor, state),
        }
    }

    /// `request` is a `Register` or a `Move`.
    pub(super) fn send_request(
        &mut self,
        now: Micros,
        scheduled_us: Micros,
        train: TrainHandle,
        request: &Request,
    ) -> Result<(), LoadError> {
        match self {
            Self::Cluster(client) => Ok(client.send_request(now, train, request).map(drop)?),
            Self::Network(areas) => areas.send_request(now, scheduled_us, train, request),
        }
    }

    pub(super) fn get_train_reply(&self, train: TrainHandle) -> Option<Cow<'_, TrainReply>> {
        match self {
            Self::Cluster(client) => client.get_train_reply(train).map(Cow::Borrowed),
            Self::Network(areas) => Some(Cow::Owned(areas.merge_replies(train))),
        }
    }

    pub(super) fn get_permitted_blocks(
        &self,
        now: Micros,
        train: TrainHandle,
        occupied_segments: &[SegmentId],
    ) -> Cow<'_, [HeldBlock]> {
        match self {
            Self::Cluster(client) => client
                .get_permitted_blocks(now, train, occupied_segments)
                .into(),
            Self::Network(areas) => areas
                .get_permitted_blocks(now, train, occupied_segments)
                .into(),
        }
    }

    /// Returns whether the permission of `train` may shrink by `time_us` without an answer.
    pub(super) fn may_lapse(&self, train: TrainHandle, time_us: Micros) -> bool {
        match self {
            Self::Cluster(client) => {
                client.get_permission_deadline(train) <= time_us
                    || (client.get_train_reply(train)).is_some_and(|it| it.unconfirmed_mask != 0)
            }
            Self::Network(_) => true,
        }
    }

    /// Lists the 7 replicas of each area in turn.
    pub(super) fn list_replica_statuses(&self) -> Vec<ReplicaStatus> {
        match self {
            Self::Cluster(client) => client.get_replica_statuses().to_vec(),
            Self::Network(areas) => (areas.client.get_network().area_ids())
                .flat_map(|area| {
                    areas
                        .client
                        .get_area_client(area)
                        .get_replica_statuses()
                        .clone()
                })
                .collect(),
        }
    }

    #[inline]
    pub(super) fn poll_event(&mut self) -> Option<(AreaId, Event)> {
        match self {
            Self::Cluster(client) => Some((AreaId(0), client.poll_event()?)),
            Self::Network(areas) => areas.poll_event(),
        }
    }
}
