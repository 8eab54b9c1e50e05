"""The output voter: an answer counts once 3 distinct replicas have authenticated it."""

import struct
from collections import deque
from dataclasses import dataclass, field, replace

from .config import Cluster, DeviceKeys
from .crypto import verify_cofactored_signature
from .errors import EncodingError
from .statements import follow_statement
from .wire import Answer, Input, Proof, parse_signed_answer, verify_acknowledgement

QUORUM_SIZE = 3
MAX_VOTES_PER_REPLICA = 4
ANSWER_NAME_SIZE = 36
"""The device and the input's digest, which precede an answer's result."""


@dataclass(frozen=True)
class Certificate:
    """A certified answer. `proofs` is empty for a sensor, whose answers carry only tags."""

    answer: Answer
    proofs: tuple[Proof, ...]
    epoch: int | None = None
    statements: tuple[bytes, ...] = field(default=(), repr=False)
    """The signed statements that lead to `epoch` from the client's cluster file."""

    def verify_proofs(self, cluster: Cluster) -> bool:
        """Return whether 3 distinct replicas of one configuration signed `answer`.

        A key that a change of `cluster` has replaced counts only for answers up to that change.
        An answer of an earlier epoch counts only if the recovery has kept it, and `cluster` is that
        of a client which was running in that epoch.
        """
        answer = self.answer
        fields = (answer.outcome, answer.session, answer.height, answer.batch_time_ms)
        result = struct.pack("<BIQQI", *fields, len(answer.decision)) + answer.decision
        if answer.contents[ANSWER_NAME_SIZE:] != result:
            return False
        try:
            for statement in self.statements:
                cluster = follow_statement(cluster, statement)
        except EncodingError:
            return False
        if self.epoch is not None and self.epoch < cluster.epoch:
            if self.answer.height > dict(cluster.kept_heights).get(self.epoch, -1):
                return False
            while cluster.epoch > self.epoch and cluster.previous:
                cluster = cluster.previous
        replicas = list(cluster.replicas)
        for key in reversed(cluster.replaced_keys):
            if self.answer.height > key.last_height:
                break
            if self._has_quorum(cluster):
                return True
            replicas[key.replica] = replace(replicas[key.replica], public_key=key.public_key)
            cluster = replace(cluster, replicas=tuple(replicas))
        return self._has_quorum(cluster)

    def _has_quorum(self, cluster: Cluster) -> bool:
        contents, verify = self.answer.contents, verify_cofactored_signature
        signers = {p.replica for p in self.proofs if p.verify_contents(cluster, contents, verify)}
        return len(signers) >= QUORUM_SIZE


class Voter:
    """Collects the answers to one input. A mismatch never ends the vote."""

    def __init__(self, cluster: Cluster, keys: DeviceKeys, sent: Input) -> None:
        self._cluster = cluster
        self.keys = keys
        self._sent = sent
        self._votes: list[deque[tuple[bytes, Proof | None]]] = [
            deque(maxlen=MAX_VOTES_PER_REPLICA) for _ in cluster.replicas
        ]

    def add_acknowledgement(self, replica: int, body: bytes) -> Certificate | None:
        """Count an Acknowledgement frame from the connection to `replica`."""
        key = self.keys.keys[replica]
        answer = verify_acknowledgement(body, self._sent, key, self._cluster.epoch)
        if answer is None or self._has_voted(replica, answer):
            return None
        return self._add_vote(replica, answer, None)

    def add_signed_answer(self, replica: int, body: bytes) -> Certificate | None:
        """Count an Answer frame from the connection to `replica`."""
        input_digest, answer, proof = parse_signed_answer(body)
        if (
            input_digest != self._sent.digest
            or proof.replica != replica
            or self._has_voted(replica, answer)
            or not proof.verify_contents(self._cluster, answer.contents)
        ):
            return None
        return self._add_vote(replica, answer, proof)

    def follow_cluster(self, cluster: Cluster) -> None:
        """Count only the keys of `cluster` from now on."""
        for votes, old, new in zip(
            self._votes, self._cluster.replicas, cluster.replicas, strict=True
        ):
            if old.public_key != new.public_key:
                votes.clear()
        self._cluster = cluster

    def discard_votes(self, replica: int) -> None:
        """Forget the votes of `replica`, which may have been repaired since it sent them."""
        self._votes[replica].clear()

    def _has_voted(self, replica: int, answer: Answer) -> bool:
        return any(contents == answer.contents for contents, _ in self._votes[replica])

    def _add_vote(self, replica: int, answer: Answer, proof: Proof | None) -> Certificate | None:
        self._votes[replica].append((answer.contents, proof))
        proofs = [p for votes in self._votes for voted, p in votes if voted == answer.contents]
        if len(proofs) < QUORUM_SIZE:
            return None
        signed = tuple(p for p in proofs if p is not None)
        return Certificate(answer, signed, self._cluster.epoch, self._cluster.statements)
