//! A dispatcher's commands about the cluster itself, such as a configuration change.

use std::time::{Duration, Instant};

use vumara_authority::{Encoding, RestrictionId};
use vumara_change::{
    Change, ChangeChecks, ChangeRefusal, ClusterCommand, ClusterReply, DeviceSummary, Link,
    PublishedChange, SignedLink, TrackState,
};
use vumara_protocol::DeviceId;

use crate::{Certified, ClientError, DispatcherClient, Micros, read_monotonic_us};

/// The time between two queries while a new key's tick is ahead.
const ACTIVATION_POLL_INTERVAL: Duration = Duration::from_millis(50);
/// Several times the 2,048 ticks of a cluster on four sites.
const ACTIVATION_TIMEOUT: Duration = Duration::from_secs(120);

/// Why a step of a configuration change failed.
#[derive(Debug, thiserror::Error)]
pub enum ConsoleError {
    /// No certified reply.
    #[error(transparent)]
    Client(#[from] ClientError),
    /// The cluster refused.
    #[error("refused: {0}")]
    Refused(#[from] ChangeRefusal),
    /// The reply does not fit the command, or a key stays pending for two minutes.
    #[error("unexpected reply={0:?}")]
    UnexpectedReply(Box<ClusterReply>),
}

impl From<ClusterReply> for ConsoleError {
    fn from(reply: ClusterReply) -> Self {
        match reply {
            ClusterReply::Refused(refusal) => Self::Refused(refusal),
            reply => Self::UnexpectedReply(reply.into()),
        }
    }
}

/// `timeout` limits the wait for each reply.
impl DispatcherClient {
    /// Proposes `change`. Returns whether that confirmed another dispatcher's proposal: the change
    /// is then applied, and the replicas publish its link. They refuse a raise of
    /// `report_max_age_ms + removal_wait_ms` above all earlier values, which needs [`ChangeChecks`].
    ///
    /// [`Self::backdate_commands`] ends with the first part, or no long upload could be confirmed.
    /// The cluster refuses a part that does not follow the previous one within the window.
    pub fn propose_change(
        &mut self,
        change: &Change,
        timeout: Duration,
    ) -> Result<bool, ConsoleError> {
        Ok(self
            .upload_change(change, ChangeChecks::default(), timeout)?
            .0)
    }

    /// Like [`Self::propose_change`], with `checks`. If `change` has several parts, it also returns the value of
    /// [`read_monotonic_us`] before the last one, which starts the confirmation window.
    pub fn upload_change(
        &mut self,
        change: &Change,
        checks: ChangeChecks,
        timeout: Duration,
    ) -> Result<(bool, Option<Micros>), ConsoleError> {
        let (mut reply, mut last_part_us) = (ClusterReply::PartStored, None);
        for (index, command) in ClusterCommand::split_change(change).into_iter().enumerate() {
            if reply == ClusterReply::PartStored {
                last_part_us = (index > 0).then(read_monotonic_us);
                reply = self
                    .send_cluster_command(&command.with_checks(checks), timeout)?
                    .reply;
                self.backdate_commands(None);
            }
        }
        match reply {
            ClusterReply::AwaitingConfirmation => Ok((false, last_part_us)),
            ClusterReply::Pending { .. } | ClusterReply::Current { .. } => Ok((true, last_part_us)),
            reply => Err(reply.into()),
        }
    }

    /// Waits until the newest change is in force, and the replicas have published its link. Returns
    /// its number.
    pub fn wait_for_change(&mut self, timeout: Duration) -> Result<u32, ConsoleError> {
        let deadline = Instant::now() + ACTIVATION_TIMEOUT;
        loop {
            match self.show_configuration(timeout)? {
                (number, None) => return Ok(number),
                _ if Instant::now() < deadline => std::thread::sleep(ACTIVATION_POLL_INTERVAL),
                (_, Some(link)) => return Err(ClusterReply::Pending { link }.into()),
            }
        }
    }

    /// Returns the number of the newest published configuration, and the link of the next one if
    /// that is already applied. It does not wait for that link.
    pub fn show_configuration(
        &mut self,
        timeout: Duration,
    ) -> Result<(u32, Option<Link>), ConsoleError> {
        let command = ClusterCommand::ShowConfiguration;
        match self.send_cluster_command(&command, timeout)?.reply {
            ClusterReply::Published { number } => Ok((number, None)),
            ClusterReply::Pending { link } | ClusterReply::Current { link } => {
                Ok((link.amendment.number.saturating_sub(1), Some(link)))
            }
            reply => Err(reply.into()),
        }
    }

    /// Reads the published link to configuration `number`, without the layout's difference.
    pub fn fetch_link(
        &mut self,
        number: u32,
        timeout: Duration,
    ) -> Result<SignedLink, ConsoleError> {
        let offset = u32::MAX;
        let command = ClusterCommand::ReadChange { number, offset };
        match self.send_cluster_command(&command, timeout)?.reply {
            ClusterReply::ChangePart { signed_link, .. } => Ok(signed_link),
            reply => Err(reply.into()),
        }
    }

    /// Reads the published change that led to configuration `number`.
    pub fn fetch_change(
        &mut self,
        number: u32,
        timeout: Duration,
    ) -> Result<PublishedChange, ConsoleError> {
        let signed_link = self.fetch_link(number, timeout)?;
        let change = self.fetch_applied_change(number, timeout)?;
        Ok(PublishedChange {
            signed_link,
            layout: Some(change.layout),
            roles: Some(change.roles),
        })
    }

    /// Reads the change that led to configuration `number`, whether or not it is published.
    pub fn fetch_applied_change(
        &mut self,
        number: u32,
        timeout: Duration,
    ) -> Result<Change, ConsoleError> {
        let mut encoding = Vec::new();
        loop {
            let offset = encoding.len() as u32;
            let command = ClusterCommand::ReadChange { number, offset };
            match self.send_cluster_command(&command, timeout)?.reply {
                ClusterReply::ChangePart {
                    byte_count, bytes, ..
                }
                | ClusterReply::AppliedChangePart { byte_count, bytes } => {
                    encoding.extend(bytes);
                    if encoding.len() >= byte_count as usize {
                        return Ok(Change::decode(&encoding).map_err(ClientError::from)?);
                    }
                }
                reply => return Err(reply.into()),
            }
        }
    }

    /// Sends [`ClusterCommand::CheckClosure`]. Like [`Self::send_command`], it repeats the query
    /// while a block is `Unknown` and its sensor has not had time to report.
    pub fn check_closure(
        &mut self,
        id: RestrictionId,
        timeout: Duration,
    ) -> Result<Certified<ClusterReply>, ClientError> {
        let command = ClusterCommand::CheckClosure { id };
        self.repeat_while_warming_up(
            timeout,
            |client| client.send_cluster_command(&command, timeout),
            |reply| {
                matches!(
                    reply,
                    ClusterReply::Closure {
                        track: TrackState::Unknown { .. },
                        ..
                    }
                )
            },
        )
    }

    /// Lists all devices, in order of their identifiers.
    pub fn list_devices(&mut self, timeout: Duration) -> Result<Vec<DeviceSummary>, ConsoleError> {
        let (mut devices, mut next) = (Vec::new(), Some(DeviceId(0)));
        while let Some(first_device) = next {
            let command = ClusterCommand::ListDevices { first_device };
            match self.send_cluster_command(&command, timeout)?.reply {
                ClusterReply::Devices {
                    entries,
                    next_device,
                } => {
                    devices.extend(entries);
                    next = next_device;
                }
                reply => return Err(reply.into()),
            }
        }
        Ok(devices)
    }
}
