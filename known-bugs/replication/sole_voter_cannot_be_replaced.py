#!/usr/bin/env python3
"""The documented replacement of a running node fails if that node is its site's only voter.

Trigger: 'cluster add-node north-2 --replace north-1', start north-2, 'log set-members'.
Expected: the command succeeds, and north-2 gets ready.
Got: exit status 3, "This node has not caught up since its start; try another", at every repetition.
CONTROL=1 leaves out --replace.
"""

from harness import HOST, IS_CONTROL, PORTS_PER_NODE, report_check, require_condition, reserve_ports, run_test, wait_until


def test_replacement(cluster):
    cluster.wait_for_ready_nodes(["north-1"])
    cluster.ports["north-2"], port_locks = reserve_ports(PORTS_PER_NODE)
    cluster.run_cli(
        "cluster",
        "add-node",
        "north-2",
        "--site",
        "north",
        "--host",
        HOST,
        "--base-port",
        cluster.ports["north-2"],
        *([] if IS_CONTROL else ["--replace", "north-1"]),
    )
    cluster.start_node("north-2")
    require_condition(
        wait_until(lambda: cluster.send_request("GET", "/health/ready", node_id="north-2")["http_status"], 60),
        "node_id=north-2 does not answer",
    )
    is_changed = any(cluster.run_cli("log", "set-members", "--site", "north", is_checked=False).returncode == 0 for _ in range(2))
    is_ready = is_changed and wait_until(lambda: cluster.is_node_ready("north-2"), 30)
    report_check(
        cluster, "set-members admits the new voter", 1, [] if is_ready else [f"is_changed={is_changed} is_ready={is_ready}"]
    )


run_test(test_replacement, regions=("north",), heap_mb=256)
