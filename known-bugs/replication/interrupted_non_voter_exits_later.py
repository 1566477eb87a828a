#!/usr/bin/env python3
"""A new non-voter that crashed during its first catch-up exits later, when it hears no leader for a few seconds.

Trigger: north-4 is killed during 'log set-members', after it has stored the first entries. It is started again, the command
succeeds, and north-4 is ready. Later the voters pause for 10 s.
Expected: north-4 keeps running, and is ready again after the pause.
Got: north-4 exits with "Log north-control ... has failed".
CONTROL=1 kills north-4 after 'set-members' has succeeded.
"""

import signal
import threading
import time

from harness import (
    HOST,
    IS_CONTROL,
    PORTS_PER_NODE,
    create_long_id,
    report_check,
    require_condition,
    reserve_ports,
    run_test,
    wait_until,
)

PAUSE_DURATION_S = 10


def test_interrupted_catch_up(cluster):
    voter_ids = list(cluster.node_ids["north"])
    cluster.wait_for_ready_nodes(voter_ids)
    cluster.import_devices(
        [(create_long_id(f"device-{index}"), "north", create_long_id(f"home-{index}")) for index in range(60000)]
    )
    cluster.ports["north-4"], port_locks = reserve_ports(PORTS_PER_NODE)
    cluster.run_cli(
        "cluster",
        "add-node",
        "north-4",
        "--site",
        "north",
        "--host",
        HOST,
        "--base-port",
        cluster.ports["north-4"],
        "--non-voter",
    )
    cluster.start_node("north-4")
    change = threading.Thread(
        target=cluster.run_cli, args=("log", "set-members", "--site", "north"), kwargs={"is_checked": False}
    )
    change.start()

    def has_stored_entry():
        for path in (cluster.data_directory / "nodes/north-4/control-log").glob("*/current/log_*"):
            try:
                with open(path, "rb") as segment:
                    return b"north-1" in segment.read(4096)
            except FileNotFoundError:
                pass
        return False

    deadline = time.time() + 60
    while not has_stored_entry():
        require_condition(time.time() < deadline, "node_id=north-4 has stored no entry")
        time.sleep(0.002)
    if IS_CONTROL:
        change.join()
        cluster.wait_for_ready_nodes(["north-4"])
    cluster.kill_node("north-4")
    cluster.start_node("north-4")
    change.join()
    cluster.run_cli("log", "set-members", "--site", "north")
    cluster.wait_for_ready_nodes(["north-4"])

    cluster.signal_nodes(voter_ids, signal.SIGSTOP)
    time.sleep(PAUSE_DURATION_S)
    cluster.signal_nodes(voter_ids, signal.SIGCONT)
    cluster.wait_for_ready_nodes(voter_ids)
    is_ready = wait_until(lambda: cluster.is_node_ready("north-4"), 15)
    print(*[line[:220] for line in cluster.read_process_log("north-4").splitlines() if "ERROR" in line], sep="\n")
    report_check(
        cluster,
        "the non-voter outlasts a pause of the voters",
        1,
        [] if is_ready else [f"node_id=north-4 is not ready; exit_status={cluster.processes['north-4'].poll()}"],
    )


run_test(test_interrupted_catch_up, regions=("north",), voter_count=3)
