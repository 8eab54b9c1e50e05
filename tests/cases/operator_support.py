"""Shared code of the cases about audit logs, status, recovery and upgrades."""

import json
import subprocess
import time
import urllib.error
import urllib.request

from support import Cluster, wait_until


def get_unix_time_ms() -> int:
    return time.time_ns() // 1_000_000


def fetch_http(cluster: Cluster, port: int, path: str) -> tuple[int, str]:
    """Return the status code and body, or status 0 if the connection fails."""
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    try:
        with opener.open(f"http://{cluster.host}:{port}{path}", timeout=3) as response:
            return response.status, response.read().decode()
    except urllib.error.HTTPError as error:
        return error.code, error.read().decode()
    except OSError as error:
        return 0, str(error)


def get_observer_metric(cluster: Cluster, name: str) -> float | None:
    for line in fetch_http(cluster, 7480, "/metrics")[1].splitlines():
        if line.startswith(f"vumara_observer_{name} "):
            return float(line.split()[1])
    return None


def get_status(cluster: Cluster) -> dict:
    return json.loads(cluster.run("status", "--json").stdout)


def wait_for_observer(cluster: Cluster, timeout_s: float = 30) -> bool:
    """Wait until the audit log is beyond the height that is final now."""
    height = get_status(cluster)["final_height"]
    return wait_until(lambda: (get_observer_metric(cluster, "height") or 0) > height, timeout_s)


def export_events(cluster: Cluster, *options) -> tuple[subprocess.CompletedProcess, list[dict]]:
    result = cluster.run("audit", "export", *options)
    return result, [json.loads(line) for line in result.stdout.splitlines()]
