"""What a network train has stored applies only to the journey in which it was stored."""

import contextlib
import time

import pytest
from local_cluster import TIMEOUT_S
from test_network import EASTBOUND, Railway

import vumara

POSITION, PATH = EASTBOUND[5:7], EASTBOUND[5:]


@pytest.fixture
def railway(tmp_path):
    with contextlib.ExitStack() as stack:
        yield Railway(tmp_path, stack)


def run_other_process(railway, is_deregistering):
    """Run a process of train 0 that has its own link directory, and opens every session."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("VUMARA_LINK_DIRECTORY", str(railway.directory.parent / "other-links"))
        network = vumara.load_network(railway.directory)
    with vumara.NetworkTrain(network, railway.keys, 0) as train:
        train.wait_until(lambda: all(train.replies), TIMEOUT_S)
        if is_deregistering:
            train.send_move([])
            train.wait_for_answers(TIMEOUT_S)


@pytest.mark.parametrize("event", ["restart", "other process", "registration"])
def test_new_process_waits_for_a_dead_area_under_its_rear(railway, event):
    railway.register_train(0, POSITION)
    if event != "restart":
        run_other_process(railway, event == "registration")
    railway.areas[1].kill_replicas()
    train = railway.start_process(0)
    railway.wait_until(lambda: train.replies[2])
    if event == "registration":
        train.send_registration(POSITION)
        railway.wait_until(lambda: railway.list_held(0, 2))
    railway.request_path(0, PATH)
    railway.wait_until(lambda: len(railway.list_held(0, 2)) == 2)
    end_s = time.monotonic() + 2
    railway.wait_until(lambda: railway.list_permitted(0) or time.monotonic() >= end_s)
    assert railway.list_permitted(0) == []
    railway.areas[1].start_replicas()
    if event == "registration":
        del railway.paths[0]
        train.send_registration(POSITION)
        railway.wait_until(lambda: train.replies[1] and railway.list_held(0, 1))
        railway.request_path(0, PATH)
    railway.wait_for_permission(0, PATH)


@pytest.mark.parametrize(("has_other_process", "expected"), [(False, []), (True, [0])])
def test_stored_deregistration_releases_blocks_unless_another_process_has_had_the_session(
    railway, has_other_process, expected
):
    railway.register_train(0, POSITION)
    railway.areas[2].kill_replicas()
    # This process knows the session of area 2 only from its files.
    train = railway.start_process(0)
    train.send_move([])
    train.wait_for_answers(TIMEOUT_S)
    railway.trains.pop(0).close()
    railway.areas[2].start_replicas()
    if has_other_process:
        run_other_process(railway, False)
    train = railway.start_process(0)
    railway.wait_until(lambda: not train._planner.is_deregistering(2))
    assert railway.list_held(0, 2) == expected


def test_deregistration_whose_deletion_is_lost_spares_the_next_journey(railway):
    train = railway.register_train(0, POSITION[:1])
    railway.wait_until(lambda: all(train.replies))
    railway.areas[2].kill_replicas()
    train.send_move([])
    train.wait_for_answers(TIMEOUT_S)
    directory = railway.network.areas[2].cluster.link_directory
    railway.wait_until(lambda: any(directory.glob("*.deregistration")))
    [file] = directory.glob("*.deregistration")
    content = file.read_bytes()
    railway.areas[2].start_replicas()
    railway.place_train(0, POSITION[1:])
    train.send_registration(POSITION[1:])
    railway.wait_until(lambda: railway.list_held(0, 2))
    railway.trains.pop(0).close()
    file.write_bytes(content)
    train = railway.start_process(0)
    railway.wait_until(lambda: not train._planner.is_deregistering(2))
    assert railway.list_held(0, 2) == [0]
