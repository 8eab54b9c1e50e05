//! The blocking client for one train.

use std::time::Duration;

use vumara_authority::{BlockId, HeldBlock, Layout, Request, SegmentId, TrainReply};
use vumara_change::Link;
use vumara_protocol::DeviceKeys;

use crate::position::{is_facing_path, list_occupied_segments, may_hide_overrun, may_hide_rear};
use crate::{DeviceHandle, TrainHandle, read_monotonic_us};

use super::{Certified, ClientError, Driver, ServiceConfig, compute_deadline};

/// One train on its own connections.
pub struct TrainClient {
    driver: Driver,
    train: TrainHandle,
    layout: Layout,
}

impl TrainClient {
    /// Opens a session, which fences every earlier client of this train. `layout` is the one from
    /// which the train takes its paths.
    pub fn connect(
        config: &ServiceConfig,
        layout: &Layout,
        keys: DeviceKeys,
        timeout: Duration,
    ) -> Result<Self, ClientError> {
        let (mut driver, id) = (Driver::new(config, &layout.digest())?, keys.device);
        driver.wait_for_roster(id, timeout)?;
        let train = driver.client.add_train(driver.group, keys)?;
        driver.open_session(id, DeviceHandle::Train(train), timeout)?;
        Ok(Self {
            driver,
            train,
            layout: layout.clone(),
        })
    }

    /// Sends `request` and waits for its reply. After a timeout, send the next request as usual.
    pub fn send_request(
        &mut self,
        request: &Request,
        timeout: Duration,
    ) -> Result<Certified<TrainReply>, ClientError> {
        let ticket = self
            .driver
            .client
            .send_request(read_monotonic_us(), self.train, request)?;
        self.driver
            .wait_for_reply(ticket, compute_deadline(timeout), timeout)
    }

    /// Serves the connections for `duration`, and repeats the last request whenever the cluster has
    /// notified the train, so the permission can change. A train that requests less often than every
    /// 7/16 of `report_max_age_ms` must wait with this, or it cannot prove every report fresh.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), ClientError> {
        let (driver, deadline) = (&mut self.driver, compute_deadline(duration));
        loop {
            driver.run_once(deadline)?;
            while driver.client.poll_event().is_some() {}
            if read_monotonic_us() >= deadline {
                return driver.check_device();
            }
        }
    }

    /// Returns the last certified reply. After [`Self::connect`] it tells what the train holds.
    pub fn get_reply(&self) -> Option<&TrainReply> {
        self.driver.client.get_train_reply(self.train)
    }

    /// Returns the held block that the last reply asks the train to give back (rule 26). The permission
    /// keeps it: end the path before the block once the train can stop there.
    pub fn find_recalled_block(&self) -> Option<BlockId> {
        self.get_reply()?.find_recalled_block()
    }

    /// Calls [`Client::replace_keys`](crate::Client::replace_keys). The next request completes it.
    pub fn replace_keys(&mut self, keys: DeviceKeys) -> Result<(), ClientError> {
        self.driver.client.owner.check_current()?;
        let device = DeviceHandle::Train(self.train);
        Ok((self.driver.client).replace_keys(read_monotonic_us(), device, keys)?)
    }

    /// Returns the client's epoch, which rises when it adopts a recovery. The train may then hold other
    /// blocks than before: see [`Self::get_reply`].
    pub fn get_epoch(&self) -> u32 {
        self.driver.client.get_cluster().epoch
    }

    /// Returns [`Client::get_link`](crate::Client::get_link).
    pub fn get_link(&self) -> Option<&Link> {
        self.driver.client.get_link()
    }

    /// Returns [`Client::get_permitted_blocks`](crate::Client::get_permitted_blocks) at the current time.
    /// `occupied_segments` are all that any part of the train is on, in its direction of travel, and
    /// in any layout of the cluster.
    pub fn get_permitted_path(&self, occupied_segments: &[SegmentId]) -> &[HeldBlock] {
        if !is_facing_path(
            self.driver.client.get_requested_path(self.train),
            occupied_segments,
        ) {
            return &[];
        }
        (self.driver.client).get_permitted_blocks(
            read_monotonic_us(),
            self.train,
            occupied_segments,
        )
    }

    /// Like [`Self::get_permitted_path`]. `is_occupying` is asked only about the newest request's path,
    /// and about the segments that adjoin the train in the layout of [`Self::connect`]. If that lacks
    /// a block of the cluster, a train in the first block of its path, or in its last permitted one, gets none.
    #[deprecated = "after a layout change it can stop the train: use get_permitted_path"]
    pub fn get_permitted_blocks(&self, is_occupying: impl Fn(SegmentId) -> bool) -> &[HeldBlock] {
        let occupied = self.list_occupied_segments(&self.layout, is_occupying);
        let permitted = self.get_permitted_path(&occupied);
        let block_count = self.driver.client.get_cluster().roster.sensor_count;
        let is_outdated = self.layout.block_count() < block_count;
        let path = self.driver.client.get_requested_path(self.train);
        match may_hide_overrun(
            is_outdated,
            permitted.last().map(|it| it.segment),
            &occupied,
        ) || may_hide_rear(is_outdated, path, &occupied)
        {
            true => &[],
            false => permitted,
        }
    }

    /// Returns [`Client::get_permitted_distance_m`](crate::Client::get_permitted_distance_m) at the current time.
    /// `layout` is the one from which the train takes its position.
    pub fn get_permitted_distance_m(
        &self,
        layout: &Layout,
        is_occupying: impl Fn(SegmentId) -> bool,
        front_offset_m: f64,
    ) -> f64 {
        let occupied = self.list_occupied_segments(layout, is_occupying);
        let (now, client) = (read_monotonic_us(), &self.driver.client);
        client.get_permitted_distance_m(now, self.train, layout, &occupied, front_offset_m)
    }

    fn list_occupied_segments(
        &self,
        layout: &Layout,
        is_occupying: impl Fn(SegmentId) -> bool,
    ) -> Vec<SegmentId> {
        let iter_successors = |segment| {
            let successors = (layout.contains_segment(segment)).then(|| layout.successors(segment));
            successors.into_iter().flatten()
        };
        let path = self.driver.client.get_requested_path(self.train);
        let reverse_segment = |segment| layout.segment_reverse(segment);
        list_occupied_segments(path, is_occupying, reverse_segment, iter_successors)
    }
}
