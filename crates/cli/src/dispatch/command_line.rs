//! Converts a command back to arguments that a second dispatcher can paste into a shell.

use vumara_authority::{BlockId, Command, Device, Serial};

use super::output::Report;
use super::serials::SerialObject;

impl Report<'_> {
    /// Returns the arguments that send `command`, for every command that needs two dispatchers.
    pub(super) fn describe_command(&self, command: &Command) -> String {
        self.format_command(command, None)
    }

    /// Like [`Self::describe_command`], but adds the serial of the object that `command` names.
    pub(super) fn describe_with_serial(&self, command: &Command) -> String {
        let object = SerialObject::from_command(command);
        self.format_command(
            command,
            object.and_then(|it| self.serials.get(&it).copied()),
        )
    }

    fn format_command(&self, command: &Command, serial: Option<Serial>) -> String {
        let serial = serial.map_or_else(String::new, |serial| match self.area {
            Some(area) => format!(" --serial {area}:{serial}"),
            None => format!(" --serial {serial}"),
        });
        match command {
            Command::WithSerial { serial, command } => self.format_command(command, Some(*serial)),
            Command::Yield {
                train,
                block,
                leader,
            } => {
                let leader = leader.map_or_else(String::new, |it| format!("--to {} ", it.0));
                format!(
                    "yield {} {leader}{}",
                    train.0,
                    self.format_arguments(&[*block])
                )
            }
            &Command::MoveSwitch {
                block,
                switch_index,
                position_index,
            } => {
                let names = self.list_switch_names(block, switch_index, Some(position_index));
                format!("move-switch {}", format_names(&names))
            }
            &Command::ClampSwitch {
                block,
                switch_index,
                position_index,
            } => {
                let verb = position_index.map_or("unclamp", |_| "clamp");
                let names = self.list_switch_names(block, switch_index, position_index);
                format!("{verb}-switch {}", format_names(&names))
            }
            Command::ShowSwitches { block } => {
                format!("show-switches {}", self.format_arguments(&[*block]))
            }
            Command::WithdrawYield { train } => format!("withdraw-yield {}", train.0),
            Command::Impose { id, .. } | Command::ImposeWithReason { id, .. } => {
                format!("restriction {}", id.0)
            }
            Command::Lift { id } => format!("lift {}{serial}", id.0),
            Command::PermitOnSight { train, blocks } => {
                format!(
                    "permit-on-sight {} {}",
                    train.0,
                    self.format_arguments(blocks)
                )
            }
            Command::WithdrawOnSight { train } => format!("withdraw-on-sight {}", train.0),
            Command::WithdrawPermit { train } => {
                format!("withdraw the permit of train {}", train.0)
            }
            Command::WithdrawPassages { train } => {
                format!("withdraw the passages of train {}", train.0)
            }
            Command::BeginRemoval { train } => format!("begin-removal {}", train.0),
            Command::CompleteRemoval { train } => format!("complete-removal {}{serial}", train.0),
            Command::ReinstateTrain { train } => format!("reinstate {}{serial}", train.0),
            Command::RevokeKeys { device } => match device {
                Device::Sensor(block) => {
                    format!("revoke-keys sensor {}", self.format_arguments(&[*block]))
                }
                Device::Controller(block) => {
                    format!(
                        "revoke-keys controller {}",
                        self.format_arguments(&[*block])
                    )
                }
                Device::Train(train) => format!("revoke-keys train {}", train.0),
                Device::Dispatcher(index) => {
                    let area = self
                        .area
                        .map_or_else(String::new, |it| format!(" --area {it}"));
                    format!("revoke-keys dispatcher {}{area}", index.0)
                }
            },
            Command::PermitPassage {
                train,
                blocks,
                speed_kmh,
                closure,
                giver,
            } => {
                let closure =
                    closure.map_or_else(String::new, |id| format!("--closure {}{serial} ", id.0));
                let giver = giver.map_or_else(String::new, |giver| format!("--giver {} ", giver.0));
                let blocks = self.format_arguments(blocks);
                format!(
                    "permit-passage {} --speed-kmh {speed_kmh} {closure}{giver}{blocks}",
                    train.0
                )
            }
            Command::NameTrain { train, name } => format!("name-train {} {name:?}", train.0),
            Command::ListRestrictions { .. }
            | Command::ListReasons { .. }
            | Command::ListRestrictionDetails { .. } => "list".to_owned(),
            Command::ListTrains { .. } => "list-trains".to_owned(),
            Command::ListPassages { train } => format!("list-passages {}", train.0),
            Command::ListProposals { .. } => "list-proposals".to_owned(),
            Command::ShowRestriction { id } => format!("show-restriction {}", id.0),
            Command::ShowTrain { train }
            | Command::ShowTrainDetails { train }
            | Command::ShowTrainHolding { train } => {
                format!("show-train {}", train.0)
            }
            Command::ShowBlock { block } => {
                format!("show-block {}", self.format_arguments(&[*block]))
            }
        }
    }

    fn format_arguments(&self, blocks: &[BlockId]) -> String {
        format_names(&Vec::from_iter(
            blocks.iter().map(|&it| self.get_block_name(it)),
        ))
    }
}

/// Quotes `names` for a shell, so that none is read as an option.
fn format_names(names: &[&str]) -> String {
    let separator = names.iter().any(|it| it.starts_with('-')).then_some("--");
    shlex::try_join(separator.into_iter().chain(names.iter().copied()))
        .expect("a name in a layout has no control character")
}
