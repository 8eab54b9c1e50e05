//! The subcommands, and the commands that each one sends.

use anyhow::{Result, ensure};
use vumara_authority::{
    BlockId, Command, Device, DispatcherId, Layout, MAX_PASSAGE_SPEED_KMH,
    MAX_RESTRICTION_BLOCK_COUNT, Restriction, RestrictionId, TrainId,
};
use vumara_observer::audit::get_restricted_blocks;

use super::order::Order;
use super::selection::{Selection, find_block};
use super::serials::AreaSerial;
use super::switches::SwitchArguments;

#[derive(Clone, clap::Subcommand)]
pub enum Action {
    /// Stop trains inside and before blocks
    Stop(Area),
    /// Stop one train
    StopTrain {
        /// The train's index
        train: u32,
        #[command(flatten)]
        options: RestrictionOptions,
    },
    /// Stop every train
    StopAll(RestrictionOptions),
    /// Close blocks to new grants. Trains keep the blocks that they hold
    Close(Area),
    /// Limit the speed on blocks
    LimitSpeed {
        /// The limit
        #[arg(long, value_name = "KM/H", value_parser = clap::value_parser!(u16).range(1..))]
        speed_kmh: u16,
        #[command(flatten)]
        area: Area,
    },
    /// Lift restrictions. Another dispatcher's restriction needs two dispatchers
    Lift {
        /// The restrictions' identifiers
        #[arg(value_name = "ID", required = true)]
        ids: Vec<u32>,
        /// Lift them only if they have these serials: one per ID, or for a single ID one per area, separated by commas [default: those that this console has last shown]
        #[arg(long = "serial", value_name = "SERIAL", value_delimiter = ',')]
        serials: Vec<AreaSerial>,
    },
    /// Let a train pass blocks with unknown detection once, on sight. Needs two dispatchers
    PermitOnSight {
        #[command(flatten)]
        train: TrainArgument,
        #[command(flatten)]
        selection: Selection,
    },
    /// Let a train take blocks once, on sight, whatever their sensors report. Needs two dispatchers
    PermitPassage {
        #[command(flatten)]
        train: TrainArgument,
        /// The speed ceiling
        #[arg(long, value_name = "KM/H")]
        #[arg(value_parser = clap::value_parser!(u16).range(1..=i64::from(MAX_PASSAGE_SPEED_KMH)))]
        speed_kmh: u16,
        /// The closure that the train may enter
        #[arg(long, value_name = "ID")]
        closure: Option<u32>,
        /// Act only if the closure has this serial [default: the one that this console has last shown]
        #[arg(long, requires = "closure")]
        serial: Option<AreaSerial>,
        /// The train that holds the blocks now. Each is reserved for TRAIN when it is released
        #[arg(long, value_name = "TRAIN")]
        giver: Option<u32>,
        #[command(flatten)]
        selection: Selection,
    },
    /// Withdraw a train's on-sight permit, and its passages on blocks that it does not hold
    WithdrawOnSight(TrainArgument),
    /// Keep a train out of a block, and ask it to give the block back if it holds it
    Yield {
        #[command(flatten)]
        train: TrainArgument,
        /// The block's name
        block: String,
        /// The train that goes first. The order ends when that train has taken the block
        #[arg(long = "to", value_name = "LEADER")]
        leader: Option<u32>,
    },
    /// Withdraw a train's yield order
    WithdrawYield(TrainArgument),
    /// Move a switch of a block that no train holds. Needs two dispatchers
    MoveSwitch {
        #[command(flatten)]
        switch: SwitchArguments,
        /// The position's name
        position: String,
    },
    /// Confirm that staff have secured a switch, so that trains pass it at 20 km/h without its
    /// detection. Needs two dispatchers
    ClampSwitch {
        #[command(flatten)]
        switch: SwitchArguments,
        /// The name of the position in which it is secured
        position: String,
    },
    /// Return a clamped switch to its controller. Needs two dispatchers
    UnclampSwitch(SwitchArguments),
    /// Refuse all further requests of a failed train. Needs two dispatchers
    BeginRemoval(TrainArgument),
    /// Confirm that the train has stopped, and release its blocks. Needs two dispatchers
    CompleteRemoval(RemovalArguments),
    /// Cancel a removal, or admit a removed train again. Needs two dispatchers
    Reinstate(RemovalArguments),
    /// Revoke a device's keys. Needs two dispatchers
    #[command(subcommand)]
    RevokeKeys(DeviceArgument),
    /// Give a train a unique name
    NameTrain {
        #[command(flatten)]
        train: TrainArgument,
        /// Up to 32 bytes. An empty name deletes it
        name: String,
    },
    /// List all restrictions
    List {
        /// Include the reasons in JSON. Text always has them
        #[arg(long)]
        reasons: bool,
    },
    /// List all trains
    ListTrains,
    /// List a train's passages
    ListPassages(TrainArgument),
    /// List the commands that wait for a second dispatcher
    ListProposals,
    /// Show a restriction and its blocks
    ShowRestriction {
        /// The restriction's identifier
        id: u32,
    },
    /// Show a train's status, blocks, on-sight permit, position in the queue and yield order
    ShowTrain(TrainArgument),
    /// Show a block's holder, detection, restrictions and switches
    ShowBlock {
        /// The block's name
        block: String,
    },
    /// Show the positions, movements, clamps and failures of a block's switches
    ShowSwitches {
        /// The block's name
        block: String,
    },
}

#[derive(Clone, clap::Args)]
pub struct Area {
    #[command(flatten)]
    pub selection: Selection,
    #[command(flatten)]
    options: RestrictionOptions,
}

#[derive(Clone, Default, clap::Args)]
pub struct RestrictionOptions {
    /// The restriction's identifier; a large area also takes the following ones [default: random]
    #[arg(long)]
    pub id: Option<u32>,
    /// Whether the console has drawn `id`, so that another may replace it if it is in use.
    #[arg(skip)]
    pub is_id_random: bool,
    /// Why the restriction is imposed, in up to 200 bytes
    #[arg(long, value_name = "TEXT")]
    pub reason: Option<String>,
}

#[derive(Clone, clap::Args)]
pub struct TrainArgument {
    /// The train's index
    train: u32,
}

#[derive(Clone, clap::Args)]
pub struct RemovalArguments {
    #[command(flatten)]
    pub train: TrainArgument,
    /// Act only if the removal has this serial [default: the one that this console has last shown]
    #[arg(long)]
    pub serial: Option<AreaSerial>,
}

#[derive(Clone, clap::Subcommand)]
pub enum DeviceArgument {
    /// A train, by index
    Train { index: u32 },
    /// A sensor, by the name of its block
    Sensor { block: String },
    /// A switch controller, by the name of its block
    Controller { block: String },
    /// A dispatcher, by index
    Dispatcher { index: u32 },
}

pub enum Plan {
    Impose(Order),
    /// Sends each command, whatever the replies to the others.
    Send(Vec<Command>),
    /// Sends the query for the first page of a list, and then for each following page.
    List(Command),
}

impl Action {
    /// Whether the arguments or the reply can name a block.
    pub fn needs_layout(&self) -> bool {
        self.lists_blocks() || self.to_selection().is_some()
    }

    /// Gives a `lift` of one identifier in several areas that identifier once per serial.
    pub fn expand_lift_ids(&mut self) {
        if let Self::Lift { ids, serials } = self
            && let ([id], [_, _, ..]) = (&ids[..], &serials[..])
            && serials.iter().all(|it| it.area.is_some())
        {
            *ids = vec![*id; serials.len()];
        }
    }

    pub fn has_reasons(&self) -> bool {
        matches!(self, Self::List { reasons: true })
    }

    pub fn is_stop(&self) -> bool {
        matches!(
            self,
            Self::Stop(_) | Self::StopTrain { .. } | Self::StopAll(_)
        )
    }

    /// Returns what selects the action's blocks, if it has any.
    pub fn to_selection(&self) -> Option<Selection> {
        match self {
            Self::Yield { block, .. }
            | Self::ShowBlock { block }
            | Self::ShowSwitches { block }
            | Self::MoveSwitch {
                switch: SwitchArguments { block, .. },
                ..
            }
            | Self::ClampSwitch {
                switch: SwitchArguments { block, .. },
                ..
            }
            | Self::UnclampSwitch(SwitchArguments { block, .. })
            | Self::RevokeKeys(
                DeviceArgument::Sensor { block } | DeviceArgument::Controller { block },
            ) => Some(Selection::from_name(block)),
            _ => self.clone().get_selection_mut().cloned(),
        }
    }

    pub fn get_selection_mut(&mut self) -> Option<&mut Selection> {
        match self {
            Self::Stop(area) | Self::Close(area) | Self::LimitSpeed { area, .. } => {
                Some(&mut area.selection)
            }
            Self::PermitOnSight { selection, .. } | Self::PermitPassage { selection, .. } => {
                Some(selection)
            }
            _ => None,
        }
    }

    pub fn get_options_mut(&mut self) -> Option<&mut RestrictionOptions> {
        match self {
            Self::Stop(area) | Self::Close(area) | Self::LimitSpeed { area, .. } => {
                Some(&mut area.options)
            }
            Self::StopTrain { options, .. } | Self::StopAll(options) => Some(options),
            _ => None,
        }
    }

    pub fn get_serials(&self) -> &[AreaSerial] {
        match self {
            Self::Lift { serials, .. } => serials,
            Self::PermitPassage { serial, .. } => serial.as_slice(),
            Self::CompleteRemoval(removal) | Self::Reinstate(removal) => removal.serial.as_slice(),
            _ => &[],
        }
    }

    pub fn can_name_serial(&self) -> bool {
        matches!(
            self,
            Self::Lift { .. }
                | Self::PermitPassage { .. }
                | Self::CompleteRemoval(_)
                | Self::Reinstate(_)
        )
    }

    /// Whether the reply can name blocks that the arguments do not.
    pub fn lists_blocks(&self) -> bool {
        matches!(
            self,
            Self::ListTrains
                | Self::ListPassages(_)
                | Self::ListProposals
                | Self::ShowRestriction { .. }
                | Self::ShowTrain(_)
        )
    }

    /// `layout` must be present if [`Self::needs_layout`].
    pub fn create_plan(&self, layout: Option<&Layout>) -> Result<Plan> {
        let get_layout = || layout.expect("needs_layout() is true for this action");
        let command = match self {
            Self::Stop(area) => {
                return area.create_plan(get_layout(), |blocks| Restriction::StopBlocks { blocks });
            }
            Self::Close(area) => {
                return area.create_plan(get_layout(), |blocks| Restriction::Closure { blocks });
            }
            &Self::LimitSpeed {
                speed_kmh,
                ref area,
            } => {
                return area.create_plan(get_layout(), |blocks| Restriction::SpeedLimit {
                    blocks,
                    speed_kmh,
                });
            }
            Self::StopTrain { train, options } => {
                let train = TrainId(*train);
                return options.create_plan(Restriction::StopTrain { train });
            }
            Self::StopAll(options) => return options.create_plan(Restriction::StopAll),
            Self::Lift { ids, serials } => {
                check_serial_count(ids, serials)?;
                let commands = (ids.iter().enumerate()).map(|(index, &id)| {
                    let id = RestrictionId(id);
                    add_serial(Command::Lift { id }, serials.get(index))
                });
                return Ok(Plan::Send(commands.collect()));
            }
            Self::List { .. } => {
                let first_id = RestrictionId(0);
                return Ok(Plan::List(Command::ListRestrictionDetails { first_id }));
            }
            Self::ListTrains => {
                return Ok(Plan::List(Command::ListTrains {
                    first_train: TrainId(0),
                }));
            }
            Self::ListProposals => {
                return Ok(Plan::List(Command::ListProposals { first_index: 0 }));
            }
            Self::ListPassages(train) => {
                return Ok(Plan::List(Command::ListPassages {
                    train: train.to_id(),
                }));
            }
            Self::NameTrain { train, name } => Command::NameTrain {
                train: train.to_id(),
                name: name.clone(),
            },
            Self::PermitPassage {
                train,
                speed_kmh,
                closure,
                serial,
                giver,
                selection,
            } => add_serial(
                Command::PermitPassage {
                    train: train.to_id(),
                    blocks: find_permit_blocks(selection, get_layout())?,
                    speed_kmh: *speed_kmh,
                    closure: closure.map(RestrictionId),
                    giver: giver.map(TrainId),
                },
                serial.as_ref(),
            ),
            Self::Yield {
                train,
                block,
                leader,
            } => Command::Yield {
                train: train.to_id(),
                block: find_block(get_layout(), block)?,
                leader: leader.map(TrainId),
            },
            Self::WithdrawYield(train) => Command::WithdrawYield {
                train: train.to_id(),
            },
            Self::PermitOnSight { train, selection } => Command::PermitOnSight {
                train: train.to_id(),
                blocks: find_permit_blocks(selection, get_layout())?,
            },
            Self::WithdrawOnSight(train) => Command::WithdrawOnSight {
                train: train.to_id(),
            },
            Self::BeginRemoval(train) => Command::BeginRemoval {
                train: train.to_id(),
            },
            Self::CompleteRemoval(removal) => {
                let train = removal.train.to_id();
                add_serial(Command::CompleteRemoval { train }, removal.serial.as_ref())
            }
            Self::Reinstate(removal) => {
                let train = removal.train.to_id();
                add_serial(Command::ReinstateTrain { train }, removal.serial.as_ref())
            }
            Self::RevokeKeys(device) => Command::RevokeKeys {
                device: match device {
                    DeviceArgument::Train { index } => Device::Train(TrainId(*index)),
                    DeviceArgument::Sensor { block } => {
                        Device::Sensor(find_block(get_layout(), block)?)
                    }
                    DeviceArgument::Controller { block } => {
                        Device::Controller(find_block(get_layout(), block)?)
                    }
                    DeviceArgument::Dispatcher { index } => {
                        Device::Dispatcher(DispatcherId(*index))
                    }
                },
            },
            Self::ShowRestriction { id } => Command::ShowRestriction {
                id: RestrictionId(*id),
            },
            Self::ShowTrain(train) => Command::ShowTrainDetails {
                train: train.to_id(),
            },
            Self::MoveSwitch { switch, position } => switch.create_move(get_layout(), position)?,
            Self::ClampSwitch { switch, position } => {
                switch.create_clamp(get_layout(), Some(position))?
            }
            Self::UnclampSwitch(switch) => switch.create_clamp(get_layout(), None)?,
            Self::ShowSwitches { block } => Command::ShowSwitches {
                block: find_block(get_layout(), block)?,
            },
            Self::ShowBlock { block } => Command::ShowBlock {
                block: find_block(get_layout(), block)?,
            },
        };
        Ok(Plan::Send(vec![command]))
    }
}

pub fn check_serial_count(ids: &[u32], serials: &[AreaSerial]) -> Result<()> {
    ensure!(
        serials.is_empty() || serials.len() == ids.len(),
        "--serial needs one value per identifier, but serial_count={} and id_count={}",
        serials.len(),
        ids.len()
    );
    Ok(())
}

fn add_serial(command: Command, serial: Option<&AreaSerial>) -> Command {
    match serial {
        Some(serial) => command.with_serial(serial.serial),
        None => command,
    }
}

fn find_permit_blocks(selection: &Selection, layout: &Layout) -> Result<Vec<BlockId>> {
    let blocks = selection.find_blocks(layout)?;
    let (block_count, limit) = (blocks.len(), vumara_authority::MAX_PATH_LENGTH);
    ensure!(
        block_count <= limit,
        "block_count={block_count} exceeds the limit of {limit} for a permit"
    );
    Ok(blocks)
}

impl Area {
    fn create_plan(
        &self,
        layout: &Layout,
        create_restriction: impl Fn(Vec<BlockId>) -> Restriction,
    ) -> Result<Plan> {
        let blocks = self.selection.find_blocks(layout)?;
        self.options.create_plan(create_restriction(blocks))
    }
}

impl RestrictionOptions {
    fn create_plan(&self, restriction: Restriction) -> Result<Plan> {
        if let Some(id) = self.id {
            let block_count = get_restricted_blocks(&restriction).len();
            let count = block_count.div_ceil(MAX_RESTRICTION_BLOCK_COUNT).max(1);
            ensure!(
                id.checked_add(count as u32 - 1).is_some(),
                "--id {id} leaves too few identifiers for restriction_count={count}"
            );
        }
        Ok(Plan::Impose(Order {
            restriction,
            first_id: self.id,
            is_id_random: self.is_id_random,
            reason: self.reason.clone(),
        }))
    }
}

impl TrainArgument {
    pub fn to_id(&self) -> TrainId {
        TrainId(self.train)
    }
}
