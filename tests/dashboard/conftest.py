"""The dashboard in headless Chromium, on 7 replica processes.

Chromium is taken from the environment variable CHROMIUM, or else from PATH.
"""

import os
import re
import shutil

import pytest
from dashboard_support import (
    LAYOUT,
    PARAMETERS,
    RECORD_TEXTS,
    run_observer,
)
from local_cluster import TIMEOUT_S, LocalCluster, reserve_ports
from playwright.sync_api import expect, sync_playwright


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
def cluster(tmp_path, layout, parameters):
    with LocalCluster(tmp_path, layout, parameters) as cluster:
        yield cluster


@pytest.fixture
def observer(cluster):
    """Its port stays reserved, so that a test can restart it at the same address."""
    (port,), port_lock = reserve_ports(1)
    with port_lock, run_observer(cluster, f"127.0.0.1:{port}") as process:
        yield process


@pytest.fixture
def page(browser, observer):
    """The live dashboard. It must raise no error and request nothing from another origin."""
    url = observer.stdout.readline().removeprefix("Dashboard: ").strip()
    page = browser.new_page(viewport={"width": 1400, "height": 800})
    page.set_default_timeout(TIMEOUT_S * 1000)
    errors, urls, messages = [], [], []
    page.on("pageerror", lambda error: errors.append(error))
    page.on("request", lambda request: urls.append(request.url))
    page.on("console", lambda message: messages.append(message.text))
    page.add_init_script(RECORD_TEXTS)
    page.goto(url)
    expect(page.locator("#age")).to_contain_text("Live")
    yield page
    # `page.close()` waits without a timeout for a page that a change may be reloading.
    page.context.close()
    assert errors == []
    assert all(requested.startswith(url) for requested in urls)
    assert [text for text in messages if re.search("Security Policy|Trusted", text)] == []
