//! Maps a fault's `kind` and `variant` to a behaviour of the adversary.

use anyhow::{Result, bail};
use vumara_adversary::peer::{
    DEFAULT_FLOOD_BYTES_PER_S, FloodFault, Lateness, Lie, Obstruction, PeerFault, SetFault,
    Strategy, list_timed_attacks,
};
use vumara_adversary::{Defect, DeviceFault, ReplyFault, StatementFault, parse_variant};

use super::{Fault, FaultKind};

pub enum Behaviour {
    Peer(PeerFault),
    WrongReplies(ReplyFault),
    /// Without a variant, the seed selects the defect.
    Defect(Option<Defect>),
    /// Without a variant, the devices divide all variants among them.
    Devices(Option<DeviceFault>),
}

impl Fault {
    /// Returns `None` for the kinds that the harness implements itself.
    pub fn parse_behaviour(&self) -> Result<Option<Behaviour>> {
        let name = self.variant.as_deref();
        Ok(Some(match self.kind {
            FaultKind::LateProposal => Behaviour::Peer(PeerFault::LateProposal(parse_variant(
                Lateness::VARIANTS,
                name,
            )?)),
            FaultKind::FalseInputSets => Behaviour::Peer(PeerFault::FalseInputSets(parse_variant(
                SetFault::VARIANTS,
                name,
            )?)),
            FaultKind::Adaptive => {
                let obstructions = (Obstruction::VARIANTS.iter())
                    .map(|(name, variant)| (*name, PeerFault::Obstruction(Some(*variant))));
                let variants = Vec::from_iter(obstructions.chain(list_timed_attacks()));
                let default = PeerFault::Adaptive(Strategy::BEST_KNOWN);
                Behaviour::Peer(parse_variant(&variants, name)?.unwrap_or(default))
            }
            FaultKind::LyingStateTransfer => Behaviour::Peer(PeerFault::LyingStateTransfer(
                parse_variant(Lie::VARIANTS, name)?,
            )),
            FaultKind::Flood => Behaviour::Peer(PeerFault::Flood {
                variant: parse_variant(FloodFault::VARIANTS, name)?,
                bytes_per_s: self.bytes_per_s.unwrap_or(DEFAULT_FLOOD_BYTES_PER_S),
            }),
            FaultKind::WrongReplies => Behaviour::WrongReplies(
                parse_variant(ReplyFault::VARIANTS, name)?.unwrap_or_default(),
            ),
            FaultKind::FalseStatements => Behaviour::Peer(PeerFault::FalseStatements(
                parse_variant(StatementFault::VARIANTS, name)?.unwrap_or_default(),
            )),
            FaultKind::ImplementationBug => {
                let variants = [Defect::VARIANTS, Defect::SWITCH_VARIANTS].concat();
                Behaviour::Defect(parse_variant(&variants, name)?)
            }
            FaultKind::FaultyDevices => {
                Behaviour::Devices(parse_variant(DeviceFault::VARIANTS, name)?)
            }
            kind if let Some(name) = name => {
                bail!("variant={name:?} is not allowed: kind={kind} has no variants")
            }
            FaultKind::Equivocate => Behaviour::Peer(PeerFault::Equivocate),
            FaultKind::PartialProposal => Behaviour::Peer(PeerFault::PartialProposal),
            _ => return Ok(None),
        }))
    }
}
