"""A passage that is permitted during a radio outage makes its block on sight with the first answer.

Trigger: a Python train holds 3 blocks, and is not polled for longer than its reference heights
last. Meanwhile two dispatchers permit a passage on its last block. Expected: the first answer,
which leaves that block unconfirmed, makes the train move on sight in it. The control keeps polling.
"""

import time

from clients_support import poll_for
from devices_support import SensorGateway, list_ring_states, request_path
from support import Cluster, require, run_case

from vumara import commands

PATH = [0, 2, 4]
OUTAGE_S = 3
PARAMETERS = "report_interval_ms = 500\nreport_max_age_ms = 3000\npermission_lifetime_ms = 60000"


def check_passage(arguments):
    with Cluster(arguments, parameters=PARAMETERS) as cluster:
        cluster.start_replicas()
        with (
            SensorGateway(cluster.directory, list_ring_states([0])),
            cluster.connect_client() as client,
            cluster.connect_client() as console,
        ):
            train = client.add_train(0)
            request_path(client, train, PATH)
            for dispatcher in map(console.add_dispatcher, (0, 1)):
                passage = commands.PermitPassage(0, (2,), 25, None, None)
                reply = console.execute_command(dispatcher, passage, timeout_s=30)
            assert reply == commands.Applied(), reply
            poll_for(OUTAGE_S, client) if arguments.control else time.sleep(OUTAGE_S)
            train.send_move(PATH)
            client.wait_for_answers(train, timeout_s=30)
            assert arguments.control or train.reply.unconfirmed_mask >> 2, train.reply
            assert train.reply.authority[2].is_on_sight, train.reply
            blocks = train.get_permitted_path(PATH[:1])
            require(
                [block.is_on_sight for block in blocks] == [False, False, True],
                f"the permitted blocks are {blocks}, after {train.reply}",
            )


run_case(check_passage)
