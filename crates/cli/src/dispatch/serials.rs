//! Reads the serials that the output prints (rule 24).
//!
//! A serial from after a reply could be that of a later object, which a pasted command would then
//! affect. So it is read first: an outdated one only gets that command refused.

use std::collections::{BTreeMap, BTreeSet};
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use vumara_authority::{Command, CommandReply, RestrictionDetails, RestrictionId, Serial, TrainId};
use vumara_client::ClientError;

use super::session::Session;

pub type Serials = BTreeMap<SerialObject, Serial>;

/// The value of `--serial`. Each area has its own serials, so in a network it is `AREA:SERIAL`.
#[derive(Clone)]
pub struct AreaSerial {
    pub area: Option<String>,
    pub serial: Serial,
}

impl AreaSerial {
    pub fn applies_to(&self, area: &str) -> bool {
        self.area.as_ref().is_none_or(|it| it == area)
    }
}

impl FromStr for AreaSerial {
    type Err = <Serial as FromStr>::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (area, serial) = (text.split_once(':')).map_or((None, text), |it| (Some(it.0), it.1));
        Ok(Self {
            area: area.map(str::to_owned),
            serial: serial.parse()?,
        })
    }
}

/// What has a serial.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum SerialObject {
    Restriction(RestrictionId),
    Removal(TrainId),
}

impl SerialObject {
    /// Returns the object whose serial `command` can state.
    pub fn from_command(command: &Command) -> Option<Self> {
        match *command.split_serial().0 {
            Command::Lift { id } => Some(Self::Restriction(id)),
            Command::PermitPassage { closure, .. } => closure.map(Self::Restriction),
            Command::CompleteRemoval { train } | Command::ReinstateTrain { train } => {
                Some(Self::Removal(train))
            }
            _ => None,
        }
    }
}

impl Session {
    /// Adds the serial of `object` to `serials`, if it exists. Returns it if it is a restriction.
    pub fn read_serial(
        &mut self,
        object: SerialObject,
    ) -> Result<Option<RestrictionDetails>, ClientError> {
        let train = match object {
            SerialObject::Restriction(id) => return self.read_restriction_details(id),
            SerialObject::Removal(train) => train,
        };
        if let CommandReply::TrainDetails(details) =
            self.send_query(&Command::ShowTrainDetails { train })?
        {
            (self.serials).extend(details.removal_serial.map(|serial| (object, serial)));
        }
        Ok(None)
    }

    pub fn fetch_restriction_details(
        &mut self,
        id: RestrictionId,
    ) -> Result<Option<RestrictionDetails>, ClientError> {
        let query = Command::ListRestrictionDetails { first_id: id };
        let CommandReply::RestrictionDetails { entries, .. } = self.send_query(&query)? else {
            return Ok(None);
        };
        Ok(entries.into_iter().find(|it| it.summary.id == id))
    }

    /// Returns the restriction `id`, and adds its serial to `serials`.
    pub fn read_restriction_details(
        &mut self,
        id: RestrictionId,
    ) -> Result<Option<RestrictionDetails>, ClientError> {
        let details = self.fetch_restriction_details(id)?;
        if let Some(details) = &details {
            (self.serials).insert(SerialObject::Restriction(id), details.serial);
        }
        Ok(details)
    }

    /// Reads the serials for the proposals in `exchanges`, and then the proposals again.
    pub fn read_proposal_serials(&mut self) -> Result<(), ClientError> {
        let mut objects = BTreeSet::new();
        for exchange in &self.exchanges {
            if let CommandReply::Proposals { entries, .. } = &exchange.reply {
                let commands = entries.iter().map(|proposal| &proposal.command);
                objects.extend(commands.filter_map(SerialObject::from_command));
            }
        }
        if objects.is_empty() {
            return Ok(());
        }
        self.exchanges.clear();
        (objects.into_iter()).try_for_each(|object| self.read_serial(object).map(drop))?;
        self.read_pages(&Command::ListProposals { first_index: 0 })
    }

    /// Reads the serials of this dispatcher's restrictions `ids`, as far as the cluster answers. Here
    /// the query can follow the order: only this session can give an identifier this owner again.
    pub fn read_own_serials(&mut self, ids: &[RestrictionId]) {
        for &id in ids {
            let Ok(details) = self.read_restriction_details(id) else {
                return;
            };
            if details.is_some_and(|it| it.summary.owner != self.console.dispatcher) {
                self.serials.remove(&SerialObject::Restriction(id));
            }
        }
    }
}
