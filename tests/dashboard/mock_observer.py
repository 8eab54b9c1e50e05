"""An observer of another release. Its bodies are version 1 of the interface: never change them."""

import gzip
import json
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

CLUSTER_IDS = {"west": "aa" * 16, "east": "bb" * 16}


def write_network_file(directory):
    """It has no cluster file, so all track comes from the observers."""
    entries = (
        f'[[areas]]\nname = "{name}"\ncluster_id = "{cluster_id}"\ncluster_file = "{name}"\n'
        for name, cluster_id in CLUSTER_IDS.items()
    )
    (directory / "network.toml").write_text("format_version = 1\n" + "".join(entries))


def create_layout(prefix, longitude):
    """A line of 3 blocks that starts at `longitude` on the equator."""
    return {
        "digest": prefix,
        "origin": {"longitude": longitude, "latitude": 0},
        "link_blocks": [0, 1, 2],
        "link_points": [[[4000 * i, 0], [4000 * (i + 1), 0]] for i in range(3)],
        "block_names": [f"{prefix}{index}" for index in range(3)],
        "block_lengths_m": [400] * 3,
        "link_lengths_dm": [4000] * 3,
        "retired_block_names": [],
        "switch_names": [],
        "stations": {},
        "borders": [],
    }


def create_train(train, path, state="running", reason=None):
    summary = {
        "train": train,
        "name": None,
        "state": state,
        "reason": reason,
        "permitted_count": len(path),
        "front": path[0],
        "is_front_certain": True,
        "queue_position": 0,
        "since": {"time_ms": 1000, "is_exact": True},
        "last_answer_ms": 1000,
    }
    return {"summary": summary, "details": {}, "path": path}


def create_report(cluster_id, layout, trains):
    health = {
        "cluster_id": cluster_id,
        "layout_digest": layout["digest"],
        "age_ms": 0,
        "fault_margin": 2,
        "error": None,
    }
    railway = {
        "height": 1,
        "time_ms": 2000,
        "train_count": 2,
        "train_names": [],
        "trains": trains,
        "block_flags": "00" * len(layout["block_names"]),
        "alarm_count": 0,
        "alarms": [],
        "restriction_count": 0,
        "unprotected_closure_count": 0,
        "held_closure_count": 0,
        "restrictions": [],
        "stop_all": None,
    }
    return {"health": health, "railway": railway}


class RequestHandler(BaseHTTPRequestHandler):
    def do_GET(self):
        body = self.server.bodies.get(self.path)
        self.send_response(404 if body is None else 200)
        self.send_header("Content-Length", str(len(body or b"")))
        self.end_headers()
        self.wfile.write(body or b"")

    def log_message(self, *_):
        pass


class MockObserver(ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), RequestHandler)
        self.bodies = {}
        self.address = f"127.0.0.1:{self.server_port}"
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def set_body(self, name, value):
        self.bodies[f"/v1/{name}"] = gzip.compress(json.dumps(value).encode())
