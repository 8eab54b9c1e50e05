"""Fuzzes the Python client's decoders with Atheris. The arguments are those of libFuzzer."""

import contextlib
import json
import sys
import tempfile
from pathlib import Path

import atheris

with atheris.instrument_imports(include=["vumara"]):
    from vumara import Cluster, ConfigError, EncodingError, chain, config, wire
    from vumara.borsh import decode_value, encode_value
    from vumara.commands import Command, CommandReply
    from vumara.controller import SwitchReply
    from vumara.movement import Request, TrainReply

FUZZ_DIRECTORY = Path(__file__).parent
CLUSTER_FILE = FUZZ_DIRECTORY / "../crates/cli/tests/fixtures/format-1/cluster.toml"
SCHEMAS = (TrainReply, CommandReply, Request, Command, SwitchReply)
FRAME_SELECTOR, CLUSTER_SELECTOR, KEY_SELECTOR = range(len(SCHEMAS), len(SCHEMAS) + 3)
OPEN = wire.Input(0, 0, wire.InputKind.OPEN, 0, 0, 0, 0)


def decode_frames(cluster: Cluster, stream: bytearray) -> None:
    while frame := wire.pop_frame(stream):
        frame_type, body = frame
        if frame_type == wire.FrameType.HELLO:
            wire.parse_hello(cluster, 0, body)
        elif frame_type == wire.FrameType.ANSWER:
            _, answer, proof = wire.parse_signed_answer(body)
            assert not proof.verify_contents(cluster, answer.contents)
        elif frame_type == wire.FrameType.RECEIPT:
            wire.parse_receipt(body)
        elif frame_type == wire.FrameType.NOTIFICATION:
            wire.parse_notification(body)
        else:
            assert wire.verify_acknowledgement(body, OPEN, bytes(16), cluster.epoch) is None


def run_input(cluster: Cluster, file: Path, data: bytes) -> None:
    """The first byte of `data` selects the decoder. Only the documented exceptions may escape."""
    selector, body = int.from_bytes(data[:1]) % (KEY_SELECTOR + 1), data[1:]
    with contextlib.suppress(ConfigError, EncodingError):
        if selector < len(SCHEMAS):
            value = decode_value(SCHEMAS[selector], body)
            assert encode_value(SCHEMAS[selector], value) == body
        elif selector == FRAME_SELECTOR:
            decode_frames(cluster, bytearray(body))
        else:
            file.write_bytes(body)
            if selector == CLUSTER_SELECTOR:
                chain.load_cluster(file)
            else:
                config.load_device_keys(file, cluster)


def list_seeds(cluster: Cluster) -> list[bytes]:
    header = {"format_version": config.FORMAT_VERSION, "cluster_id": cluster.cluster_id.hex()}
    entry = {"device": 0, "generation": 0, "keys": ["00" * 16] * 7}
    hello = wire.HELLO.pack(wire.PROTOCOL_VERSION, cluster.cluster_id, cluster.epoch, 0, bytes(8))
    answer = bytes(wire.ANSWER_HEADER.size + wire.PROOF_HEADER.size)
    return [
        bytes([FRAME_SELECTOR])
        + wire.encode_frame(wire.FrameType.HELLO, hello)
        + wire.encode_frame(wire.FrameType.ANSWER, answer),
        bytes([CLUSTER_SELECTOR]) + CLUSTER_FILE.read_bytes(),
        bytes([KEY_SELECTOR]) + f"{json.dumps(header)}\n{json.dumps(entry)}\n".encode(),
    ]


def main() -> None:
    cluster, corpus = chain.load_cluster(CLUSTER_FILE), FUZZ_DIRECTORY / "corpus/python_client"
    corpus.mkdir(parents=True, exist_ok=True)
    for index, seed in enumerate(list_seeds(cluster)):
        (corpus / f"seed-{index}").write_bytes(seed)
    with tempfile.NamedTemporaryFile() as file:
        arguments = [*sys.argv, str(corpus)]
        atheris.Setup(arguments, lambda data: run_input(cluster, Path(file.name), data))
        atheris.Fuzz()


if __name__ == "__main__":
    main()
