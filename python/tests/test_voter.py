"""The voter and the connections, against lying replicas."""

import dataclasses
import random
import socketserver
import threading

import pytest
from mock_replicas import (
    CLUSTER,
    ManualClock,
    certify_input,
    create_context,
    derive_keys,
    get_pending_input,
    seal_frame,
    send_votes,
    sign_answer,
)

from vumara import Client, Dispatcher, EncodingError, Sensor, commands
from vumara.borsh import encode_value
from vumara.wire import HELLO, INPUT_HEADER, FrameType, Input, InputKind, encode_frame

DISPATCHER_DEVICE = 6
CORRECT_REPLY = commands.Refused(commands.UnknownRestriction())
CORRECT_DECISION = encode_value(commands.CommandReply, CORRECT_REPLY)
WRONG_DECISION = encode_value(commands.CommandReply, commands.Applied())


@pytest.fixture(params=["acknowledgements", "signed answers"])
def device(request):
    if request.param == "acknowledgements":
        return Sensor(create_context(ManualClock()), derive_keys(0))
    return Dispatcher(create_context(ManualClock()), derive_keys(DISPATCHER_DEVICE))


def test_two_fast_repeating_liars_are_outvoted(device):
    send_votes(device, [0, 1] * 10, height=99)
    send_votes(device, [2, 3] * 10, height=5)
    assert device.certificate is None
    send_votes(device, [4], height=5)
    assert device.certificate.answer.height == 5


def test_liars_cannot_vote_for_other_replicas(device):
    sent = get_pending_input(device)
    send_votes(device, [0, 1])
    send_votes(device, range(2, 7), signer=0)
    for replica in range(2, 7):
        device.handle_frame(replica, *sign_answer(0, sent))
    assert device.certificate is None


def test_answers_of_another_epoch_or_input_do_not_count(device):
    other_input = dataclasses.replace(get_pending_input(device), reference_height=1)
    send_votes(device, range(7), epoch=2)
    send_votes(device, range(7), sent=other_input)
    assert device.certificate is None


def test_a_liar_cannot_evict_the_votes_of_others(device):
    send_votes(device, [2, 3], height=5)
    for height in range(100, 120):
        send_votes(device, [0], height=height)
    send_votes(device, [4], height=5)
    assert device.certificate.answer.height == 5


def test_a_replica_may_vote_for_several_heights(device):
    send_votes(device, [0, 1], height=5)
    send_votes(device, [0, 1, 2], height=6)
    assert device.certificate.answer.height == 6


def test_random_frames_certify_nothing(device):
    generator = random.Random(1)
    for _ in range(2_000):
        body = generator.randbytes(generator.randrange(200))
        try:
            device.handle_frame(generator.randrange(7), generator.choice([3, 4]), body)
        except EncodingError:
            continue
    assert device.certificate is None


def test_certificate_needs_three_distinct_signers():
    dispatcher = Dispatcher(create_context(ManualClock()), derive_keys(DISPATCHER_DEVICE))
    certify_input(dispatcher)
    certificate = dispatcher.certificate
    assert certificate.verify_proofs(CLUSTER)
    repeated = dataclasses.replace(certificate, proofs=certificate.proofs[:2] * 2)
    assert not repeated.verify_proofs(CLUSTER)
    for fields in ({"height": 0}, {"decision": b"\2"}):
        answer = dataclasses.replace(certificate.answer, **fields)
        assert not dataclasses.replace(certificate, answer=answer).verify_proofs(CLUSTER)


class ReplicaHandler(socketserver.StreamRequestHandler):
    """Serves one connection with the behaviour of `self.server`."""

    def handle(self):
        replica, behaviour = self.server.replica, self.server.behaviour
        self.server.connection_count += 1
        hello = HELLO.pack(2, CLUSTER.cluster_id, CLUSTER.epoch, replica, bytes(8))
        self.wfile.write(encode_frame(FrameType.HELLO, hello))
        key, nonce = derive_keys(DISPATCHER_DEVICE).keys[replica], None
        while frame := self.rfile.read(int.from_bytes(self.rfile.read(2), "little")):
            if behaviour == "silent" or (
                behaviour == "first connection hangs" and self.server.connection_count == 1
            ):
                continue
            if frame[0] == FrameType.NONCE:
                nonce = frame[-8:]
                continue
            if frame[0] == FrameType.SUBSCRIBE:
                continue
            if frame[0] == FrameType.RECEIPT_REQUEST:
                self.wfile.write(encode_frame(FrameType.RECEIPT, frame[1:] + b"\0\0\xff"))
                continue
            if frame[0] == FrameType.PING:
                self.wfile.write(encode_frame(FrameType.PONG))
                continue
            device, generation, kind, *fields = INPUT_HEADER.unpack_from(frame, 1)
            sent = Input(device, generation, InputKind(kind), *fields, frame[25:-16])
            decision = WRONG_DECISION if behaviour == "lying" else CORRECT_DECISION
            is_open = sent.kind is InputKind.OPEN
            answer = encode_frame(*sign_answer(replica, sent, b"" if is_open else decision))
            if behaviour == "malformed":
                answer = encode_frame(FrameType.ANSWER, answer[3:20])
            answer = seal_frame(key, bytes(8), nonce, answer) + bytes(
                2 * (behaviour == "malformed")
            )
            self.wfile.write(answer * (20 if behaviour == "lying" else 1))


@pytest.fixture
def connect_client():
    servers, clients = [], []

    def connect(*behaviours):
        replicas = []
        for index, behaviour in enumerate(behaviours):
            server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), ReplicaHandler)
            server.replica, server.behaviour, server.connection_count = index, behaviour, 0
            server.handle_error = lambda *_: None
            threading.Thread(target=server.serve_forever, args=[0.01]).start()
            servers.append(server)
            replicas.append(
                dataclasses.replace(CLUSTER.replicas[index], address=server.server_address)
            )
        cluster = dataclasses.replace(CLUSTER, replicas=tuple(replicas))
        clients.append(Client(cluster, {DISPATCHER_DEVICE: derive_keys(DISPATCHER_DEVICE)}))
        return clients[-1]

    yield connect
    for client in clients:
        client.close()
    for server in servers:
        server.shutdown()
        server.server_close()


@pytest.mark.parametrize("fault", ["lying", "malformed", "silent"])
def test_three_correct_replicas_suffice(connect_client, fault):
    client = connect_client(
        fault, fault, "silent", "silent", "correct", "correct", "first connection hangs"
    )
    reply = client.execute_command(client.add_dispatcher(0), commands.Lift(1), timeout_s=60)
    assert reply == CORRECT_REPLY


def test_two_against_two_times_out(connect_client):
    client = connect_client("lying", "lying", "correct", "correct", "silent", "silent", "silent")
    dispatcher = client.add_dispatcher(0)
    client.wait_for_answers(dispatcher, timeout_s=60)
    with pytest.raises(TimeoutError, match="timeout_s=1 expired"):
        client.execute_command(dispatcher, commands.Lift(1), timeout_s=1)
    assert dispatcher.reply is None
