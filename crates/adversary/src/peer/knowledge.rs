//! What a faulty replica knows: the colluders' keys, and what the traffic has shown.

use std::collections::{BTreeMap, VecDeque};

use vumara_consensus::message::{Message, VoteMessage};
use vumara_consensus::{Limits, Micros};
use vumara_protocol::{
    AGREEMENT_QUORUM, Certificate, Identity, REPLICA_COUNT, ReplicaId, ReplicaMask, Signature,
    Statement, Vote,
};

const RETAINED_STATEMENT_COUNT: usize = 256;
const RETAINED_DURATION_COUNT: usize = 15;

pub(super) struct Knowledge {
    pub identity: Identity,
    pub limits: Limits,
    pub active_colluders: ReplicaMask,
    colluders: Vec<Identity>,
    /// The highest view in a vote or certificate of the node.
    pub view: u64,
    /// The leaders that each replica last named as suspects.
    suspects: [ReplicaMask; REPLICA_COUNT],
    votes: BTreeMap<(u64, Statement), BTreeMap<ReplicaId, Signature>>,
    /// When the node sent its set, for each view that has not ended.
    set_times: BTreeMap<u64, Micros>,
    view_durations: VecDeque<Micros>,
}

impl Knowledge {
    pub fn new(identity: Identity, mut colluders: Vec<Identity>) -> Self {
        colluders.retain(|colluder| colluder.replica != identity.replica);
        Self {
            limits: Limits::new(&identity.cluster.roster),
            identity,
            active_colluders: ReplicaMask::ALL,
            colluders,
            view: 0,
            suspects: Default::default(),
            votes: BTreeMap::new(),
            set_times: BTreeMap::new(),
            view_durations: VecDeque::new(),
        }
    }

    pub fn observe_incoming(&mut self, sender: ReplicaId, message: &Message) {
        match message {
            Message::Heartbeat(heartbeat) => self.suspects[sender.index()] = heartbeat.suspected,
            Message::Vote(vote) if self.list_correct().contains(sender) => {
                let key = (vote.statement.view(), vote.statement);
                (self.votes.entry(key).or_default()).insert(sender, vote.signature);
                if self.votes.len() > RETAINED_STATEMENT_COUNT {
                    self.votes.pop_first();
                }
            }
            _ => {}
        }
    }

    pub fn observe_outgoing(&mut self, now: Micros, message: &Message) {
        match message {
            Message::InputSet(set) => _ = self.set_times.insert(set.view, now),
            Message::Vote(vote) => self.view = self.view.max(vote.statement.view()),
            Message::Certificate(Certificate { statement, .. }) => {
                let view = statement.view();
                self.view = self.view.max(view);
                self.set_times = self.set_times.split_off(&view);
                if let Some(start) = self.set_times.remove(&view)
                    && self.list_correct().contains(ReplicaId::leader_of(view))
                {
                    self.view_durations.truncate(RETAINED_DURATION_COUNT - 1);
                    self.view_durations.push_front(now.saturating_sub(start));
                }
            }
            _ => {}
        }
    }

    /// Iterates over the identities that this replica may sign as, starting with its own.
    pub fn iter_identities(&self) -> impl Iterator<Item = &Identity> {
        let colluders = (self.colluders.iter())
            .filter(|colluder| self.active_colluders.contains(colluder.replica));
        std::iter::once(&self.identity).chain(colluders)
    }

    pub fn list_faulty(&self) -> ReplicaMask {
        self.iter_identities().map(|item| item.replica).collect()
    }

    pub fn list_correct(&self) -> ReplicaMask {
        self.list_faulty().complement()
    }

    /// Returns the first `count` correct replicas that lead after the first faulty one. All
    /// colluders get the same result.
    pub fn select_victims(&self, count: usize) -> ReplicaMask {
        let (faulty, correct) = (self.list_faulty(), self.list_correct());
        let order = (ReplicaId::all().chain(ReplicaId::all()))
            .skip_while(|replica| !faulty.contains(*replica));
        (order
            .filter(|replica| correct.contains(*replica))
            .take(count))
        .collect()
    }

    /// The number of correct replicas that suspect this one as a leader.
    pub fn count_accusers(&self) -> usize {
        (self.list_correct().iter())
            .filter(|replica| self.suspects[replica.index()].contains(self.identity.replica))
            .count()
    }

    /// The median duration of the recent views of correct leaders.
    pub fn estimate_view_duration(&self) -> Micros {
        let mut durations = Vec::from(self.view_durations.clone());
        durations.sort_unstable();
        durations.get(durations.len() / 2).copied().unwrap_or(0)
    }

    /// Adds the signatures of all faulty replicas to the correct replicas' votes for `statement`.
    /// Returns a certificate only if the last of those votes completed it.
    pub fn complete_certificate(&self, statement: Statement) -> Option<Certificate> {
        let mut votes = self.votes.get(&(statement.view(), statement))?.clone();
        let faulty = self.list_faulty();
        votes.retain(|signer, _| !faulty.contains(*signer));
        (votes.len() + faulty.len() == AGREEMENT_QUORUM).then(|| {
            for identity in self.iter_identities() {
                votes.insert(identity.replica, Vote::sign(identity, statement).signature);
            }
            Certificate {
                statement,
                signatures: votes.into_iter().collect(),
            }
        })
    }

    pub fn sign_vote(&self, statement: Statement) -> Message {
        Message::Vote(VoteMessage {
            statement,
            signature: Vote::sign(&self.identity, statement).signature,
            leader_signature: None,
            suspected: self.select_victims(2),
        })
    }

    /// Replaces the suspects in `message` by 2 correct replicas, so that no faulty replica ever
    /// helps to skip another.
    pub fn falsify_suspects(&self, mut message: Message) -> Message {
        match &mut message {
            Message::Vote(vote) => vote.suspected = self.select_victims(2),
            Message::Heartbeat(heartbeat) => heartbeat.suspected = self.select_victims(2),
            _ => {}
        }
        message
    }
}
