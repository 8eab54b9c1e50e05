"""The dashboard across a recovery."""

import shutil
import subprocess

from dashboard_support import (
    impose_restrictions,
    register_trains,
    report_states,
    search_for,
    wait_until,
    with_long_lifetimes,
)
from local_cluster import TIMEOUT_S, build_programs
from playwright.sync_api import expect

from vumara import SensorState, commands, load_cluster


def recover_cluster(cluster):
    def run_recover(*arguments):
        subprocess.run(
            [build_programs()["vumara"], "recover", *arguments], cwd=cluster.directory, check=True
        )

    cluster.kill_replicas()
    configs = [f"--config=replica-{index}/replica.toml" for index in range(7)]
    for index, config in enumerate(configs):
        run_recover("collect", config, f"--output=evidence-{index}")
    run_recover(
        "--cluster=cluster.toml", "--output=epoch-1", *(f"evidence-{index}" for index in range(7))
    )
    for index, config in enumerate(configs):
        run_recover("install", config, f"epoch-1/replica-{index}")
    for name in ("genesis.snapshot", "cluster.toml"):
        shutil.copy(cluster.directory / "epoch-1" / name, cluster.directory)
    cluster.start_replicas()


def test_shows_a_recovery_s_stop_and_its_serial(cluster, request):
    with cluster.connect_client() as client:
        impose_restrictions(client, [commands.SpeedLimit((0,), 40)])
    recover_cluster(cluster)
    page = request.getfixturevalue("page")
    expect(page.locator("#restrictions")).to_contain_text(
        "Stop of all trains#4294967295 · recovery"
    )
    page.locator("#restrictions").get_by_role("button", name="#4294967295").click()
    expect(page.locator("#selection")).to_contain_text("Serial: 1.1")


def test_an_open_page_follows_the_new_epoch(cluster, page):
    with cluster.connect_client() as client:
        register_trains(client, [2])
        # Its batch follows the registration, which is therefore in every replica's log.
        client.execute_command(client.add_dispatcher(0), commands.ShowTrain(0), TIMEOUT_S)
    search_for(page, "Bridge")
    expect(page.locator("#selection")).to_contain_text("Held by train 0")
    expect(page.locator("#audit")).to_contain_text("epoch 0")
    page.wait_for_url("**/#block=Bridge&*")
    recover_cluster(cluster)
    expect(page.locator("#audit")).to_contain_text("epoch 1")
    expect(page.locator("#age")).to_contain_text("Live")
    expect(page.locator("#stop-banner")).to_be_visible()
    expect(page.locator("#selection")).to_contain_text("Held by train 0")


@with_long_lifetimes
def test_a_fenced_block_is_an_alarm_only_until_its_sensor_reports(cluster, request):
    with cluster.connect_client() as client:
        report_states(client, [client.add_sensor(0)], {0: SensorState.CLEAR})
        client.execute_command(client.add_dispatcher(0), commands.ShowBlock(0), TIMEOUT_S)
    recover_cluster(cluster)
    page = request.getfixturevalue("page")
    alarms = page.locator("#alarms")
    expect(alarms).to_contain_text("WestSensor silent")
    cluster.config = load_cluster(cluster.directory)
    with cluster.connect_client() as client:
        report_states(client, [client.add_sensor(0)], {0: SensorState.CLEAR})
    expect(alarms).to_contain_text("Blocks fenced after a recovery: 1.")
    expect(alarms).not_to_contain_text("West")
    search_for(page, "West")
    expect(page.locator("#selection")).to_contain_text("Sensor: fenced")


def test_a_fence_hides_no_disturbed_or_silent_sensor(cluster, request):
    recover_cluster(cluster)
    alarms = request.getfixturevalue("page").locator("#alarms")
    cluster.config = load_cluster(cluster.directory)
    with cluster.connect_client() as client:
        sensors = [client.add_sensor(0)]

        def is_shown(state, expected):
            report_states(client, sensors, {0: state})
            return expected in alarms.text_content()

        wait_until(lambda: is_shown(SensorState.DISTURBED, "WestSensor disturbed"))
        wait_until(lambda: is_shown(SensorState.CLEAR, "fenced after a recovery: 1."))
    # The fence lasts for 2 h.
    expect(alarms).to_contain_text("WestSensor silent")
