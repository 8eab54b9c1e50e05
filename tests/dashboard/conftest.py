"""The dashboard in headless Chromium, on 7 replica processes.

Chromium is taken from the environment variable CHROMIUM, or else from PATH.
"""

import os
import shutil

import pytest
from dashboard_support import (
    LAYOUT,
    PARAMETERS,
    open_page,
    read_url,
    run_observer,
)
from local_cluster import LocalCluster, reserve_ports
from playwright.sync_api import sync_playwright


@pytest.fixture(scope="module")
def browser():
    path = os.environ.get("CHROMIUM") or shutil.which("chromium")
    assert path, "chromium is not on PATH: install it, or set CHROMIUM"
    with sync_playwright() as playwright:
        # Chromium refuses to start its sandbox as root.
        yield playwright.chromium.launch(
            executable_path=path,
            chromium_sandbox=os.geteuid() != 0,
            args=["--disable-gpu", "--disable-quic", "--disable-background-networking"],
        )


@pytest.fixture
def layout():
    return LAYOUT


@pytest.fixture
def parameters():
    return PARAMETERS


@pytest.fixture
def liars():
    return ()


@pytest.fixture
def cluster(tmp_path, layout, parameters, liars):
    with LocalCluster(tmp_path, layout, parameters, liars) as cluster:
        yield cluster


@pytest.fixture
def observer(cluster):
    """Its port stays reserved, so that a test can restart it at the same address."""
    (port,), port_lock = reserve_ports(1)
    with port_lock, run_observer(cluster, f"127.0.0.1:{port}") as process:
        yield process


@pytest.fixture
def page(browser, observer):
    with open_page(browser, read_url(observer)) as page:
        yield page
