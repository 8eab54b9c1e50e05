"""Shared steps of the dispatching cases: sensors, trains, consoles and layout changes."""

import json
import secrets
import subprocess
import threading
import time

from support import Cluster, wait_until

import vumara

OCCUPIED = vumara.SensorState.OCCUPIED


def build_line_layout(block_count: int, prefix: str = "B", y_m: int = 0) -> dict:
    """Segment 2i runs forward through block i, from x = 400i to x = 400(i + 1)."""
    return {
        "format": "vumara-layout",
        "version": 2,
        "boundaries": [
            {"name": f"{prefix}n{i}", "x_m": 400 * i, "y_m": y_m} for i in range(block_count + 1)
        ],
        "blocks": [
            {
                "name": f"{prefix}{i}",
                "length_m": 400,
                "links": [[f"{prefix}n{i}", f"{prefix}n{i + 1}"]],
            }
            for i in range(block_count)
        ],
    }


def split_block(layout: dict, name: str) -> dict:
    """Return `layout` with the block `name` replaced by `NAMEa` and `NAMEb`."""
    (block,) = [each for each in layout["blocks"] if each["name"] == name]
    ((start, end),) = block["links"]
    ends = [each for each in layout["boundaries"] if each["name"] in (start, end)]
    middle = {"name": f"{name}-middle"}
    middle |= {axis: (ends[0][axis] + ends[1][axis]) / 2 for axis in ("x_m", "y_m")}
    halves = [
        {"name": f"{name}a", "length_m": 200, "links": [[start, middle["name"]]]},
        {"name": f"{name}b", "length_m": 200, "links": [[middle["name"], end]]},
    ]
    blocks = [each for each in layout["blocks"] if each is not block] + halves
    return layout | {"boundaries": [*layout["boundaries"], middle], "blocks": blocks}


def add_block(layout, name, start_boundary, end_position, length_m=400):
    """Return `layout` with a block from `start_boundary` to the new boundary `NAME-end`."""
    boundary = {"name": f"{name}-end", "x_m": end_position[0], "y_m": end_position[1]}
    block = {"name": name, "length_m": length_m, "links": [[boundary["name"], start_boundary]]}
    boundaries, blocks = [*layout["boundaries"], boundary], [*layout["blocks"], block]
    return layout | {"boundaries": boundaries, "blocks": blocks}


def write_statements(cluster, statements):
    """Return the options of `change prepare` that pass the TOML text `statements`."""
    (cluster.directory / "track.toml").write_text(statements)
    return ["--successors=track.toml"]


class SensorGateway:
    """Reports `states`, a dict by block identifier, on a thread. A missing block is silent."""

    def __init__(self, cluster: Cluster, states: dict):
        self.states = dict(states)
        self.sensors = {}
        self._client = cluster.connect_client()
        self._is_stopped = threading.Event()
        self._thread = threading.Thread(target=self._report_states, daemon=True)

    def __enter__(self):
        self._thread.start()
        self.wait_until_acknowledged()
        return self

    def __exit__(self, *_):
        self._is_stopped.set()
        self._thread.join()
        self._client.close()

    def wait_until_acknowledged(self) -> None:
        def is_acknowledged():
            return all(
                block in self.sensors and self.sensors[block].acknowledged_state is state
                for block, state in list(self.states.items())
            )

        assert wait_until(is_acknowledged, 30), "the reports were not acknowledged in 30 s"

    def _report_states(self) -> None:
        while not self._is_stopped.is_set():
            for block, state in list(self.states.items()):
                if block not in self.sensors:
                    self.sensors[block] = self._client.add_sensor(block)
                self.sensors[block].report_state(state)
            deadline = time.monotonic() + 0.05
            while time.monotonic() < deadline:
                self._client.poll(0.02)


def run_dispatch(cluster: Cluster, *options, dispatcher: int = 0) -> subprocess.CompletedProcess:
    return cluster.run("dispatch", f"--dispatcher={dispatcher}", *options)


def apply_command(cluster: Cluster, *options, dispatcher: int = 0) -> str:
    """Run a command of one dispatcher that must exit with 0. Returns its output."""
    result = run_dispatch(cluster, *options, dispatcher=dispatcher)
    assert result.returncode == 0, (options, result.stdout, result.stderr)
    return result.stdout


def query_result(cluster: Cluster, *options, dispatcher: int = 0) -> dict:
    """Return the first JSON result of a command that must exit with 0."""
    output = apply_command(cluster, "--json", *options, dispatcher=dispatcher)
    return json.loads(output)["results"][0]


def query_block(cluster: Cluster, name: str) -> dict:
    return query_result(cluster, "show-block", name)["reply"]["block"]


def prepare_change(cluster: Cluster, layout=None, parameters=None, options=()):
    """Return the result of `change prepare`, and the name of the change file."""
    name = f"change-{secrets.token_hex(4)}"
    options = list(options)
    if layout is not None:
        (cluster.directory / f"{name}.json").write_text(json.dumps(layout))
        options.append(f"--layout={name}.json")
    if parameters is not None:
        (cluster.directory / f"{name}.toml").write_text(parameters)
        options.append(f"--parameters={name}.toml")
    return cluster.run("change", "prepare", *options, f"--output={name}.change"), f"{name}.change"


def submit_change(cluster: Cluster, layout=None, parameters=None, options=(), ending_ids=None):
    """Prepare a change and confirm it twice. Returns the result of the last step that ran."""
    result, file_name = prepare_change(cluster, layout, parameters, options)
    command = ["change", "confirm", file_name]
    command += [f"--ending-restrictions={ending_ids}"] if ending_ids else []
    if result.returncode == 0:
        result = cluster.run(*command, "--dispatcher=0")
    if result.returncode == 4:
        result = cluster.run(*command, "--dispatcher=1")
    return result


def export_layout(cluster: Cluster) -> dict:
    result = cluster.run("change", "export-layout", "--output=exported.json")
    assert result.returncode == 0, result.stderr
    return json.loads((cluster.directory / "exported.json").read_text())


def get_block_ids(cluster: Cluster) -> dict:
    """Return the identifier of each block of the current layout, by name."""
    return {block["name"]: index for index, block in enumerate(export_layout(cluster)["blocks"])}


def register_train(client: vumara.Client, index: int, path: list) -> vumara.Train:
    train = client.add_train(index)
    train.send_registration(path)
    client.wait_for_answers(train, timeout_s=30)
    assert isinstance(train.reply.outcome, vumara.movement.Accepted), train.reply
    return train


def import_railjson(arguments, infrastructure: dict, options=()) -> dict:
    """Return the JSON layout that `vumara layout import` makes of `infrastructure`."""
    source, output = (arguments.directory / f"{secrets.token_hex(4)}.json" for _ in range(2))
    source.write_text(json.dumps(infrastructure))
    command = [arguments.binary, "layout", "import", source, f"--output={output}", *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    return json.loads(output.read_text())
