"""A vote counts only while the process that cast it is known to be running."""

import dataclasses
import secrets
import selectors
import struct

import pytest
from mock_replicas import CLUSTER, SIGNING_KEYS, ManualClock, derive_keys, seal_frame, sign_answer
from nacl.signing import SigningKey
from test_vectors import CHALLENGE, VECTORS, get_body

from vumara import Client
from vumara.config import ReplacedKey, Replica
from vumara.connection import Connection
from vumara.crypto import compute_hash
from vumara.seals import SealVerifier
from vumara.voter import MAX_VOTES_PER_REPLICA
from vumara.wire import (
    HELLO,
    NONCE,
    SUBSCRIBE_FRAME,
    FrameType,
    Proof,
    encode_frame,
    parse_notification,
    pop_frame,
)

NEW_KEY = SigningKey(bytes([99]) * 32)
VOTERS = (4, 5, 6)


def replace_key(cluster, replica, key=NEW_KEY, last_height=1):
    replicas = list(cluster.replicas)
    replaced = ReplacedKey(replica, replicas[replica].public_key, last_height)
    replicas[replica] = Replica(bytes(key.verify_key), replicas[replica].address)
    return dataclasses.replace(
        cluster,
        replicas=tuple(replicas),
        replaced_keys=(*cluster.replaced_keys, replaced),
        configuration_number=cluster.configuration_number + 1,
    )


class MockSocket:
    """The connection to one replica, which seals with the newest nonce that it has read."""

    def __init__(self, connection, clock):
        self.connection, self.clock, self.challenge = connection, clock, secrets.token_bytes(8)
        self.frames, self.unread = {}, b""
        connection._keep_socket(self, clock())
        hello = HELLO.pack(2, CLUSTER.cluster_id, CLUSTER.epoch, connection.replica, self.challenge)
        self.deliver_bytes(encode_frame(FrameType.HELLO, hello))

    def close(self):
        pass

    def recv(self, _):
        return self.unread

    def deliver_bytes(self, data):
        self.unread = data
        self.connection.read_input(self, self.clock())

    def seal_frame(self, frame_type, body=b"", number=0):
        while frame := pop_frame(self.connection._stream.output):
            self.frames[frame[0]] = frame[1]
        device, _, _, nonce = NONCE.unpack(self.frames[FrameType.NONCE])
        key = derive_keys(device).keys[self.connection.replica]
        return seal_frame(key, self.challenge, nonce, encode_frame(frame_type, body), number)

    def send(self, _):
        return 0

    def send_key_response(self, signer=NEW_KEY, secret_id=bytes(32), entry=None):
        """Let the client request the key of sensor 0, and respond."""
        key = derive_keys(0).keys[self.connection.replica]
        entry = entry or bytes(16) + compute_hash(b"vumara key check", key)[:16]
        self.connection.write_output(self.clock())
        message = b"\x09vumara-v1\x0f" + CLUSTER.cluster_id + struct.pack("<I", 1) + secret_id
        body = secret_id + signer.sign(message).signature + bytes(6) + entry
        self.deliver_bytes(encode_frame(FrameType.KEY_RESPONSE, body))

    def send_frame(self, *frame, number=0):
        self.deliver_bytes(self.seal_frame(*frame, number=number))


class MockCluster:
    """A client whose one device waits for the answer to its first open."""

    def __init__(self, is_sensor, cluster=CLUSTER, is_train=False):
        self.clock = ManualClock()
        self.client = Client(cluster, {each: derive_keys(each) for each in (0, 4, 6)}, self.clock)
        self.client._selector.close()
        self.client._session_wait_budget_s = 0
        if is_train:
            self.device = self.client.add_train(0, CLUSTER.layout_digest)
        else:
            self.device = self.client.add_sensor(0) if is_sensor else self.client.add_dispatcher(0)
        self.sent = self.device.poll_transmission()
        self.sockets = [MockSocket(each, self.clock) for each in self.client._connections]

    @property
    def is_certified(self):
        return self.device.certificate is not None

    def seal_vote(self, replica, number=0):
        return self.sockets[replica].seal_frame(*sign_answer(replica, self.sent), number=number)

    def send_votes(self, replicas, number=0):
        for replica in replicas:
            self.sockets[replica].deliver_bytes(self.seal_vote(replica, number))


@pytest.fixture(autouse=True)
def ignore_unregistration(monkeypatch):
    monkeypatch.setattr(selectors.DefaultSelector, "unregister", lambda *_: None)


@pytest.fixture(params=[True, False], ids=["sensor", "dispatcher"])
def mock(request):
    return MockCluster(request.param)


@pytest.mark.parametrize(("pause_ms", "expected"), [(2_900, True), (3_000, False)])
def test_votes_expire_although_their_connections_stay_open(mock, pause_ms, expected):
    mock.send_votes([4, 5])
    mock.clock.now_ms += pause_ms
    mock.send_votes([6])
    mock.sockets[6].send_frame(FrameType.PONG)
    assert mock.is_certified == expected


def test_delayed_votes_count_only_if_their_processes_still_respond(mock):
    frames = {replica: mock.seal_vote(replica) for replica in VOTERS}
    mock.clock.now_ms += 60_000
    for replica, frame in frames.items():
        mock.sockets[replica].deliver_bytes(frame)
    for replica in VOTERS:
        assert not mock.is_certified
        mock.sockets[replica].send_frame(FrameType.PONG)
        assert FrameType.PING in mock.sockets[replica].frames
    assert mock.is_certified


def test_votes_of_an_earlier_connection_and_unsealed_ones_do_not_count(mock):
    for replica in VOTERS:
        frame = mock.seal_vote(replica)
        mock.sockets[replica] = MockSocket(mock.sockets[replica].connection, mock.clock)
        mock.sockets[replica].send_frame(FrameType.PONG)
        mock.sockets[replica].deliver_bytes(frame + encode_frame(*sign_answer(replica, mock.sent)))
    assert not mock.is_certified
    mock.send_votes(VOTERS)
    assert mock.is_certified


def test_client_that_lacks_a_link_of_the_replicas_counts_no_vote_and_requests_it(mock):
    mock.send_votes(VOTERS, number=1)
    assert not mock.is_certified
    mock.sockets[4].seal_frame(FrameType.PONG)
    assert mock.sockets[4].frames[FrameType.LINK_REQUEST] == struct.pack("<I", 1)


def test_unanswered_link_request_is_repeated_after_a_second(mock):
    for delay_ms, expected in [(0, True), (900, False), (100, True)]:
        mock.clock.now_ms += delay_ms
        mock.send_votes([4], number=1)
        mock.sockets[4].seal_frame(FrameType.PONG)
        assert bool(mock.sockets[4].frames.pop(FrameType.LINK_REQUEST, None)) == expected


@pytest.mark.parametrize(
    ("announced_number", "last_number", "expected"),
    [(0, 1, [False, False]), (3, 2, [True, False]), (3, 3, [False, False])],
)
def test_moved_replica_keeps_its_connection_only_while_it_serves_later_links(
    mock, announced_number, last_number, expected
):
    connection = mock.sockets[0].connection
    mock.sockets[0].deliver_bytes(encode_frame(FrameType.LINK, struct.pack("<I", announced_number)))
    moved = dataclasses.replace(CLUSTER.replicas[0], address=("127.0.0.1", 1))
    for number in range(1, last_number + 1):
        connection.check_timeout(2_000 * number)
        assert connection.is_ready
        cluster = dataclasses.replace(
            CLUSTER, replicas=(moved, *CLUSTER.replicas[1:]), configuration_number=number
        )
        connection.follow_cluster(cluster, 2_000 * number)
    for delay_ms, is_ready in zip([2_999, 3_000], expected, strict=True):
        connection.check_timeout(2_000 * last_number + delay_ms)
        assert connection.is_ready == is_ready


@pytest.mark.parametrize("is_followed_online", [False, True])
@pytest.mark.parametrize(
    ("signer", "proven_device", "expected"),
    [(None, 0, False), (SIGNING_KEYS[4], 0, False), (NEW_KEY, 1, False), (NEW_KEY, 0, True)],
)
def test_rekeyed_replica_acknowledges_only_after_it_has_signed_for_the_sensors_key(
    is_followed_online, signer, proven_device, expected
):
    cluster = replace_key(CLUSTER, 4)
    mock = MockCluster(True, CLUSTER if is_followed_online else cluster)
    mock.sockets[4].connection.follow_cluster(cluster, mock.clock())
    mock.sockets[4].send_key_response()
    vote = mock.seal_vote(4)
    if signer:
        digest = compute_hash(b"vumara device key", derive_keys(proven_device).keys[4])
        message = b"\x09vumara-v1\x05" + CLUSTER.cluster_id + struct.pack("<I", 1) + digest
        mock.sockets[4].deliver_bytes(
            encode_frame(FrameType.KEY_PROOF, signer.sign(message).signature)
        )
    mock.sockets[4].deliver_bytes(vote)
    mock.send_votes([5, 6])
    assert mock.is_certified == expected


@pytest.mark.parametrize(
    ("signer", "pad_id", "expected"),
    [(NEW_KEY, b"n" * 32, True), (SIGNING_KEYS[4], b"n" * 32, False), (NEW_KEY, b"o" * 32, False)],
)
def test_key_is_accepted_only_for_the_secret_that_the_new_key_has_signed(signer, pad_id, expected):
    mock, key = MockCluster(True, replace_key(CLUSTER, 4)), b"k" * 16
    wrapping_key = compute_hash(b"vumara wrapping key", b"".join(derive_keys(0).keys))[:16]
    pad = compute_hash(b"vumara key pad", wrapping_key + b"\x04" + pad_id)[:16]
    wrapped_key = bytes(left ^ right for left, right in zip(key, pad, strict=True))
    check_value = compute_hash(b"vumara key check", key)[:16]
    mock.sockets[4].send_key_response(signer, b"n" * 32, wrapped_key + check_value)
    assert (mock.device.keys.keys[4] == key) == expected
    assert mock.sockets[4].connection.lacks_key(mock.device.keys) != expected


def test_missing_key_is_logged_and_named_by_a_timeout(caplog):
    mock = MockCluster(True, replace_key(CLUSTER, 4))
    mock.sockets[4].send_key_response(NEW_KEY, b"n" * 32, bytes(32))
    expected = "replica 4: the key file of device=0 has no key"
    assert caplog.text.count(expected) == 1
    with pytest.raises(TimeoutError, match=expected):
        mock.client.wait_until(lambda: False, 0)


def test_documented_frames(monkeypatch):
    monkeypatch.setattr(secrets, "token_bytes", lambda _: get_body("nonce")[-8:])
    cluster = dataclasses.replace(CLUSTER, replaced_keys=(ReplacedKey(0, bytes(32), 0),))
    seals = SealVerifier(cluster, 0, CHALLENGE, derive_keys(1))
    assert seals.poll_nonce(0) == VECTORS["nonce"]
    seals.verify_key_proof(get_body("key_proof"))
    seals.record_seal(get_body("open_seal"))
    frame = (FrameType.ACKNOWLEDGEMENT, get_body("open_acknowledged"))
    assert seals.admit_frame(*frame, 0, bytearray()) == [frame]
    seals.record_seal(get_body("notification_seal"))
    frame = (FrameType.NOTIFICATION, get_body("notification"))
    assert seals.admit_frame(*frame, 0, bytearray()) == [frame]
    assert parse_notification(frame[1]) == (3, True, (1,))
    assert VECTORS["subscribe"][:-1] + b"\x0d" == SUBSCRIBE_FRAME


def test_held_answers_to_one_input_cost_few_verifications(monkeypatch):
    mock = MockCluster(is_sensor=False)
    frames = [
        mock.sockets[6].seal_frame(*sign_answer(6, mock.sent, height=height))
        for height in range(1, 101)
    ]
    mock.clock.now_ms += 4_000
    for frame in frames:
        mock.sockets[6].deliver_bytes(frame)
    verified = []
    monkeypatch.setattr(Proof, "verify_contents", lambda *arguments: verified.append(arguments))
    mock.sockets[6].send_frame(FrameType.PONG)
    assert len(verified) == MAX_VOTES_PER_REPLICA


@pytest.mark.parametrize("is_revoked", [False, True])
def test_connections_end_when_the_key_of_their_seals_is_retired(mock, is_revoked, monkeypatch):
    monkeypatch.setattr(Connection, "write_output", lambda *_: None)
    mock.send_votes(VOTERS)
    mock.client._send_inputs(mock.clock())
    assert all(each.is_ready for each in mock.client._connections)
    if is_revoked:
        mock.device.is_revoked = True
    else:
        mock.device.replace_keys(dataclasses.replace(mock.device.keys, generation=1))
    mock.client._send_inputs(mock.clock())
    assert not any(each.is_ready for each in mock.client._connections)
