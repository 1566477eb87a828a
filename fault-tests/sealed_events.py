#!/usr/bin/env python3
"""Seals many events, then empties one node of each site, kills every node, and restores both sites from the archive.

After each fault the sealed events must give the same answers, and the replicas must have equal records.
Usage: EVENT_COUNT=200 sealed_events.py LAUNCHER
"""
import contextlib
import io
import os
import re
import subprocess
import sys
import time
import zipfile
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, report_check, require_condition, run_test, wait_until
from random_replication_faults import compare_snapshots, fetch_snapshot

EVENT_COUNT = int(os.environ.get("EVENT_COUNT", 200))
DEVICE_COUNT = 1000
TIMEOUT_S = 300
LOGS = [("center", "center"), ("north", "control"), ("north", "readings")]


def send_until_answered(cluster: Cluster, method: str, path: str, body: Any = None, **options: Any) -> dict[str, Any]:
    def send_once() -> dict[str, Any] | None:
        response = cluster.send_request(method, path, body, **options)
        return response if response["http_status"] not in (0, 202, 429, 503, 504) else None

    response = wait_until(send_once, TIMEOUT_S)
    require_condition(response, f"{method} {path} has no answer")
    return response


def create_event(cluster: Cluster, event_id: str, key: str) -> dict[str, Any]:
    body = {"event_id": event_id, "target_mw": 0.03, "duration_s": 600, "confirm": True}
    return send_until_answered(cluster, "POST", "/v1/events", body, key=key)


def finish_event(cluster: Cluster, index: int) -> None:
    create_event(cluster, f"e{index}", f"create-{index}")
    time.sleep(0.5)
    for action in ("cancel", "results"):
        send_until_answered(cluster, "POST", f"/v1/events/e{index}/{action}", {}, key=f"{action}-{index}")


def are_events_sealed(cluster: Cluster) -> bool:
    with contextlib.closing(cluster.open_connection("north-1", timeout_s=60)) as connection:
        connection.request("GET", "/metrics", headers={"Authorization": "Bearer " + cluster.token})
        metrics = connection.getresponse().read().decode()
    return bool(re.search(r"^gridshed_region_unsealed_events\S* 0(\.0)?$", metrics, re.MULTILINE))


def read_answers(cluster: Cluster) -> dict[str, Any]:
    def read_field(path: str, field_name: str, **options: Any) -> Any:
        return send_until_answered(cluster, "GET", path, **options)[field_name]

    answers = {"refusal": create_event(cluster, "e0", "refused")["detail"]}
    for node_id in cluster.node_ids["center"] + cluster.node_ids["north"]:
        events = read_field("/v1/events?limit=1000", "items", node_id=node_id)
        answers[f"{node_id} events"] = [(event["event_id"], event["revision"], event["state"]) for event in events]
        for index in range(0, DEVICE_COUNT, 100):
            answers[f"{node_id} d{index}"] = read_field(f"/v1/devices/d{index:08}", "live", node_id=node_id).get("commands")
        for index in range(0, EVENT_COUNT, 20):
            path = f"/v1/events/e{index}/results/regions/north/versions/1/pages/0/rows"
            answers[f"{node_id} e{index}"] = read_field(path, "rows", node_id=node_id)
    return answers


def check_sites(cluster: Cluster, fault_name: str, expected: dict[str, Any]) -> None:
    answers = read_answers(cluster)
    report_check(
        cluster, f"{fault_name}: equal answers", len(expected), [key for key in expected if answers[key] != expected[key]]
    )
    for site, log_name, file_name in [("center", "center", "center.pb"), ("north", "control", "region-state.pb")]:
        is_equal = wait_until(lambda: not compare_snapshots(cluster, site, log_name, file_name), TIMEOUT_S)
        report_check(cluster, f"{fault_name}: equal replicas of log={log_name}", 3, [] if is_equal else ["The digests differ"])


def test_sealed_events(cluster: Cluster) -> None:
    options = ["--enroll", "--device-count", str(DEVICE_COUNT), "--data-dir", str(cluster.data_directory)]
    with open(cluster.work_directory / "fleet.log", "wb") as log_file:
        environment = {**os.environ, "GRIDSHED_JAVA_OPTIONS": "-Xmx500m"}
        fleet = subprocess.Popen([cluster.launcher, "fleet", "run", *options], stdout=log_file, stderr=log_file, env=environment)
    cluster.processes["fleet"] = fleet

    def is_fleet_online() -> bool:
        regions = cluster.send_request("GET", "/v1/regions").get("regions", [])
        return any(region.get("online_count", 0) > 0.9 * DEVICE_COUNT for region in regions)

    require_condition(wait_until(is_fleet_online, TIMEOUT_S), "The fleet did not connect")
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda index: finish_event(cluster, index), range(EVENT_COUNT)))
    require_condition(wait_until(lambda: are_events_sealed(cluster), TIMEOUT_S), "An event is not sealed")
    expected = read_answers(cluster)
    require_condition(any(expected[f"north-1 d{index}"] for index in range(0, DEVICE_COUNT, 100)), "No device was commanded")
    cluster.kill_node("fleet")

    # Several snapshots purge the logs, so that an empty node needs the files of the record store.
    for index in range(4):
        finish_event(cluster, EVENT_COUNT + index)
        for site, log_name in LOGS:
            for node_id in cluster.node_ids[site]:
                archive = wait_until(lambda: fetch_snapshot(cluster, node_id, log_name), TIMEOUT_S)
                has_table_file = any(name.endswith(".sst") for name in zipfile.ZipFile(io.BytesIO(archive)).namelist())
                require_condition(has_table_file, f"log={log_name} of node_id={node_id} has no record on disk")
    expected = {**expected, **{key: value for key, value in read_answers(cluster).items() if key.endswith("events")}}
    for node_id in ("center-3", "north-3"):
        cluster.kill_node(node_id, is_disk_erased=True)
        cluster.start_node(node_id)
        require_condition(wait_until(lambda: cluster.is_node_ready(node_id), TIMEOUT_S), f"node_id={node_id} is not ready")
    for site, log_name in LOGS:
        log_directory = cluster.data_directory / f"nodes/{site}-3/{log_name}-log"
        table_files = wait_until(lambda: list(log_directory.glob("*/sm/**/*.sst")), TIMEOUT_S)
        require_condition(table_files, f"log={log_name} was refilled without a snapshot")
    check_sites(cluster, "empty disks", expected)

    for is_disk_erased in (False, True):
        for node_id in cluster.node_ids["center"] + cluster.node_ids["north"]:
            cluster.kill_node(node_id, is_disk_erased)
        if is_disk_erased:
            cluster.run_cli("archive", "restore", "--site", "center,north")
        cluster.start_site("center")
        cluster.start_site("north")
        if is_disk_erased:
            cluster.wait_for_region_state("north", "needs_rebuild")
            cluster.run_cli("region", "rebuild", "north", "--old-nodes-retired", "--exemptions-reconciled", is_checked=False)
        cluster.wait_for_region_state("north", "ready")
        check_sites(cluster, "restore" if is_disk_erased else "SIGKILL", expected)


if __name__ == "__main__":
    run_test(test_sealed_events, lambda: Cluster(sys.argv[1], regions=["north"], center_count=3, voter_count=3))
