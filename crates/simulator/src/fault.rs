//! The faults that a simulation can inject.

use crate::{Effect, MILLISECOND, Micros};
use strum::EnumIter;
use vumara_adversary::peer::PeerFault;
use vumara_adversary::{Defect, ReplyFault};
use vumara_consensus::message::Message;
use vumara_protocol::{Claim, REPLICA_COUNT, ReplicaId, ReplicaMask};

/// A replica whose syncs or batches take at most this long still counts toward the deadline's 5.
pub(crate) const MAX_TOLERATED_SLOWNESS_US: Micros = 20 * MILLISECOND;

/// Names an active fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FaultId(pub(crate) u64);

/// A set of directed links between replicas.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub struct LinkSet([ReplicaMask; REPLICA_COUNT]);

impl LinkSet {
    /// The links from each of `senders` to each of `recipients`.
    pub fn one_way(senders: ReplicaMask, recipients: ReplicaMask) -> Self {
        let mut links = Self::default();
        for sender in senders.iter() {
            links.0[sender.index()] = recipients;
            links.0[sender.index()].remove(sender);
        }
        links
    }

    /// The links between `first` and `second`, in both directions.
    pub fn between(first: ReplicaMask, second: ReplicaMask) -> Self {
        Self::one_way(first, second).union(Self::one_way(second, first))
    }

    /// The links between `side` and all other replicas, in both directions.
    pub fn around(side: ReplicaMask) -> Self {
        Self::between(side, side.complement())
    }

    /// The links of both sets.
    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| {
            self.0[index].union(other.0[index])
        }))
    }

    pub(crate) fn contains(self, sender: ReplicaId, recipient: ReplicaId) -> bool {
        self.0[sender.index()].contains(recipient)
    }

    /// Classifies the partition that cutting these links makes.
    pub(crate) fn classify_partition(self) -> Effect {
        let mut cuts = ReplicaId::all().flat_map(|sender| {
            self.0[sender.index()]
                .iter()
                .map(move |other| (sender, other))
        });
        let is_bridged = |(first, second)| {
            ReplicaId::all().any(|via| !self.contains(first, via) && !self.contains(via, second))
        };
        if cuts
            .clone()
            .any(|(first, second)| !self.contains(second, first))
        {
            Effect::OneWayPartition
        } else if cuts.any(is_bridged) {
            Effect::NonTransitivePartition
        } else {
            Effect::Partition
        }
    }
}

impl std::fmt::Debug for LinkSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let list_indexes =
            |mask: ReplicaMask| mask.iter().map(ReplicaId::index).collect::<Vec<_>>();
        let entries = (self.0.iter().enumerate()).filter(|(_, mask)| !mask.is_empty());
        (formatter.debug_map())
            .entries(entries.map(|(sender, mask)| (sender, list_indexes(*mask))))
            .finish()
    }
}

/// A class of peer messages.
#[derive(Clone, Copy, Debug, EnumIter, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants mirror those of Message")]
pub enum MessageKind {
    Set,
    /// The sender's echo or abstention, alone.
    Echo,
    /// One vote alone, or a proposal.
    Vote,
    /// Several statements.
    Relay,
    Finalize,
    Checkpoint,
    Heartbeat,
    StartAnswer,
    /// `Repair`, `SetRepair` and `SetRequest`.
    Repair,
    /// Requests, responses and equivocation proofs.
    Data,
}

impl MessageKind {
    /// The class of `message`.
    pub fn of(message: &Message) -> Self {
        match message {
            Message::Set(_) => Self::Set,
            Message::Statements(statements) => match &statements[..] {
                [statement] if matches!(statement.claim, Claim::Votes { .. }) => Self::Vote,
                [_] => Self::Echo,
                _ => Self::Relay,
            },
            Message::Proposal { .. } => Self::Vote,
            Message::Finalize(_) => Self::Finalize,
            Message::Checkpoint(_) => Self::Checkpoint,
            Message::Heartbeat(_) => Self::Heartbeat,
            Message::StartAnswer { .. } => Self::StartAnswer,
            Message::Repair(_) | Message::SetRepair(_) | Message::SetRequest { .. } => Self::Repair,
            _ => Self::Data,
        }
    }
}

/// What happens to a partition's messages.
#[derive(Clone, Copy, Debug, EnumIter, PartialEq, Eq)]
pub enum Healing {
    /// They are lost, and the replicas are not told.
    Silent,
    /// They are lost, and the links are established again when the partition ends.
    Reconnect,
    /// They arrive when the partition ends, as after TCP retransmissions.
    Retransmit,
}

/// How a process stops.
#[derive(Clone, Copy, Debug, EnumIter, PartialEq, Eq)]
pub enum Stop {
    /// Its connections are reset.
    Kill,
    /// Its connections fall silent.
    PowerLoss,
}

/// What a stopped replica's disk holds afterwards.
#[derive(Clone, Copy, Debug, EnumIter, PartialEq, Eq)]
pub enum Damage {
    /// Nothing.
    Wipe,
    /// What it held at the last [`crate::Simulation::copy_disks`], or else at genesis.
    Rollback,
    /// Its snapshots, and a log that fails its checksums.
    CorruptLog,
    /// Its log, and a newest snapshot that fails its checksum.
    CorruptSnapshot,
}

/// A Byzantine behaviour of `vumara-adversary`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Behaviour {
    /// Toward peers.
    Peer(PeerFault),
    /// Toward devices.
    Replies(ReplyFault),
}

/// A fault, which lasts from [`crate::Simulation::begin_fault`] to [`crate::Simulation::end_fault`].
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each variant documents its fields")]
pub enum Fault {
    /// `percent` of the messages on `links` are lost.
    Loss { links: LinkSet, percent: u32 },
    /// All messages of `kinds` on `links` are lost.
    SelectiveLoss {
        links: LinkSet,
        kinds: Vec<MessageKind>,
    },
    /// `percent` of all peer messages arrive twice.
    Duplication { percent: u32 },
    /// All peer messages take up to `max_delay_us` longer, and overtake each other.
    Reordering { max_delay_us: Micros },
    /// The same on `links` only, and for so long that they do not count as connected.
    Delay {
        links: LinkSet,
        max_delay_us: Micros,
    },
    /// `links` carry nothing.
    Partition { links: LinkSet, healing: Healing },
    /// No thread of `replicas` runs.
    Pause { replicas: ReplicaMask },
    /// `replicas` stop together, once the first of them has performed `action_count` more actions.
    Crash {
        replicas: ReplicaMask,
        stop: Stop,
        action_count: u32,
    },
    /// `replicas` stop at their next write.
    FullDisk { replicas: ReplicaMask },
    /// `replicas` lack the program of every upgrade, and stay in the ended release.
    MissingProgram { replicas: ReplicaMask },
    /// Each log sync and snapshot of `replicas` takes `delay_us`.
    SlowDisk {
        replicas: ReplicaMask,
        delay_us: Micros,
    },
    /// Each snapshot of `replicas` takes `delay_us` longer, as one of a large state does.
    SlowSnapshots {
        replicas: ReplicaMask,
        delay_us: Micros,
    },
    /// The disks of `replicas` perform at most `operations_per_s`, in steps of 10.
    LimitedDisk {
        replicas: ReplicaMask,
        operations_per_s: u64,
    },
    /// Each batch takes `replicas` `delay_us` to execute.
    SlowExecution {
        replicas: ReplicaMask,
        delay_us: Micros,
    },
    /// The wall clocks of `replicas` are off by `offset_ms`.
    ClockStep {
        replicas: ReplicaMask,
        offset_ms: i64,
    },
    /// `replicas`, and the clients with their bit in `clients`, reach the second process of each
    /// faulty replica instead of the first.
    TwinSplit { replicas: ReplicaMask, clients: u8 },
    /// The faulty replicas alter and sign again `percent` of their messages.
    Mutation { percent: u32 },
    /// Those of `replicas` that are faulty show `behaviour`.
    Byzantine {
        replicas: ReplicaMask,
        behaviour: Behaviour,
    },
    /// `replicas` also vote for a future batch, checkpoint and results that do not exist. They need
    /// not be among the faulty ones, and every check holds for them too.
    ForgedVotes { replicas: ReplicaMask },
    /// The implementations of `replicas` have `defect`. Once it has had an effect, a replica does
    /// not count toward the deadline's 5 until it has the same later snapshot as a correct one.
    Defect {
        replicas: ReplicaMask,
        defect: Defect,
    },
    /// The sensors of the spare blocks send `reports_per_s` in all, in steps of 1,000.
    Load { reports_per_s: u64 },
    /// The applications of the clients with their bit in `clients` make no periodic call. Those
    /// clients keep running, and their sensors still report changes.
    IdleApplications { clients: u8 },
    /// Nothing passes between the client at `client_index` and `replicas`.
    DeviceIsolation {
        client_index: usize,
        replicas: ReplicaMask,
    },
}

impl Fault {
    /// Returns whether the fault keeps the link, or the replica if both ends are equal, from
    /// counting toward the deadline's 5 correct replicas.
    pub(crate) fn disrupts_link(&self, sender: ReplicaId, recipient: ReplicaId) -> bool {
        match self {
            Self::Loss { links, .. }
            | Self::SelectiveLoss { links, .. }
            | Self::Delay { links, .. }
            | Self::Partition { links, .. } => links.contains(sender, recipient),
            Self::Pause { replicas } => replicas.contains(sender),
            Self::SlowDisk { replicas, delay_us } | Self::SlowExecution { replicas, delay_us } => {
                replicas.contains(sender) && *delay_us > MAX_TOLERATED_SLOWNESS_US
            }
            _ => false,
        }
    }
}

/// The active faults, oldest first.
#[derive(Default)]
pub(crate) struct ActiveFaults(pub(crate) Vec<(FaultId, Fault)>);

impl ActiveFaults {
    pub(crate) fn iter(&self) -> impl DoubleEndedIterator<Item = &Fault> {
        self.0.iter().map(|(_, fault)| fault)
    }

    /// Returns what `select` yields for the newest fault for which it yields anything.
    pub(crate) fn find_newest<T>(&self, select: impl FnMut(&Fault) -> Option<T>) -> Option<T> {
        self.iter().rev().find_map(select)
    }

    /// The replicas that have a Byzantine behaviour now.
    pub(crate) fn find_attackers(&self) -> ReplicaMask {
        self.iter()
            .fold(ReplicaMask::default(), |attackers, fault| match fault {
                Fault::Byzantine { replicas, .. } => attackers.union(*replicas),
                _ => attackers,
            })
    }

    /// Returns whether a fault disrupts either direction between `first` and `second`.
    pub(crate) fn disrupts_pair(&self, first: ReplicaId, second: ReplicaId) -> bool {
        (self.iter()).any(|it| it.disrupts_link(first, second) || it.disrupts_link(second, first))
    }

    pub(crate) fn lacks_program(&self, replica: ReplicaId) -> bool {
        (self.iter()).any(
            |fault| matches!(fault, Fault::MissingProgram { replicas } if replicas.contains(replica)),
        )
    }

    pub(crate) fn is_paused(&self, replica: ReplicaId) -> bool {
        (self.iter())
            .any(|fault| matches!(fault, Fault::Pause { replicas } if replicas.contains(replica)))
    }

    pub(crate) fn is_disk_full(&self, replica: ReplicaId) -> bool {
        (self.iter()).any(
            |fault| matches!(fault, Fault::FullDisk { replicas } if replicas.contains(replica)),
        )
    }

    pub(crate) fn is_isolated(&self, client: usize, replica: ReplicaId) -> bool {
        self.iter().any(|fault| {
            matches!(fault, Fault::DeviceIsolation { client_index, replicas }
                if *client_index == client && replicas.contains(replica))
        })
    }

    pub(crate) fn is_idle(&self, client_index: usize) -> bool {
        self.iter().any(|fault| {
            matches!(fault, Fault::IdleApplications { clients } if clients & (1 << client_index) != 0)
        })
    }

    pub(crate) fn get_twin_split(&self) -> Option<(ReplicaMask, u8)> {
        self.find_newest(|fault| match fault {
            Fault::TwinSplit { replicas, clients } => Some((*replicas, *clients)),
            _ => None,
        })
    }
}
