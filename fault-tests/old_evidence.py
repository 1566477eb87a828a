"""Restarts a cluster 101 days after an event, and checks its proofs and a restatement once its readings are only in the archive.

Usage: python3 fault-tests/old_evidence.py ./gridshed

It needs libfaketime. The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import glob
import os
import sys
import time

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until
from payments import connect_devices, request_results, send_readings
from random_credit import check_audits
from site_loss import restore_sites

CORRECTION_WH = 3


def read_proof(cluster: Cluster, device_id: str) -> dict:
    return cluster.send_request("GET", f"/v1/events/old/results/regions/north/versions/1/proof?device_id={device_id}")


def flush_readings(cluster: Cluster) -> None:
    """Only segments are archived. A snapshot writes them, and a cell that runs for 101 days takes many."""
    for node_id in cluster.node_ids["north"]:
        connection = cluster.open_connection(node_id, timeout_s=60)
        connection.request("GET", "/v1/logs/readings/snapshot", headers={"Authorization": "Bearer " + cluster.token})
        connection.getresponse().read()
        connection.close()
        segment_files = list(cluster.data_directory.glob(f"nodes/{node_id}/readings-store/*.segment"))
        require_condition(segment_files, f"node_id={node_id} has no segment after its snapshot")


def check_archived_proof(cluster: Cluster, name: str, device_id: str, expected_proof: dict) -> None:
    has_no_segments = wait_until(lambda: not list(cluster.data_directory.glob("nodes/*/readings-store/*.segment")), 600)
    report_check(cluster, f"{name}: the readings leave the nodes", 1, [] if has_no_segments else ["timeout_s=600"])
    proof = read_proof(cluster, device_id)
    report_check(cluster, f"{name}: the proof is identical", 1, [] if proof == expected_proof else [str(proof)])


def test_old_evidence(cluster: Cluster) -> None:
    devices = connect_devices(cluster, {f"d{index}": "north" for index in range(80)}, lambda: True)
    time.sleep(READING_INTERVAL_S)
    event = {"event_id": "old", "target_mw": 0.07, "duration_s": 40, "restore_window_s": 0, "confirm": True}
    cluster.send_expecting("acknowledged", "POST", "/v1/events", event)
    end_time = time.time() + 40
    is_uploaded = wait_until(lambda: all(max(device.acknowledged_readings, default=0) > end_time for device in devices), 120)
    require_condition(is_uploaded, "Readings are missing")
    for device in devices:
        device.stop_device()
    device = next(device for device in devices if device.curtailed_periods)
    ((first_manifest, _),) = request_results(cluster, ["old"])
    expected_proof = read_proof(cluster, device.device_id)
    require_condition(expected_proof["http_status"] == 200, f"No proof: {expected_proof}")

    flush_readings(cluster)
    for node_id in list(cluster.processes):
        cluster.kill_node(node_id)
    (library,) = glob.glob("/usr/lib/*/faketime/libfaketime.so.1")
    os.environ.update(LD_PRELOAD=library, FAKETIME="+101d", FAKETIME_DONT_FAKE_MONOTONIC="1", FAKETIME_FORCE_MONOTONIC_FIX="0")
    cluster.start_cluster()
    require_condition(wait_until((cluster.data_directory / "archive/north/partitions").exists, 300), "No partition was archived")
    check_archived_proof(cluster, "after 101 days", device.device_id, expected_proof)
    for node_id in cluster.node_ids["north"]:
        cluster.kill_node(node_id, is_disk_erased=True)
    restore_sites(cluster, ["north"])
    check_archived_proof(cluster, "after a restore", device.device_id, expected_proof)

    start = next(start for start, energy_wh in sorted(device.acknowledged_readings.items()) if energy_wh == 0)
    report = send_readings(
        cluster, [(device.device_id, start, READING_INTERVAL_S, CORRECTION_WH)], "/v1/reading-corrections?reason=test"
    )
    require_condition(report.get("outcome") == "acknowledged", f"The correction failed: {report}")
    ((manifest, _),) = request_results(cluster, ["old"])
    difference_wh = first_manifest["totals"]["shed_wh"] - manifest["totals"]["shed_wh"]
    report_check(
        cluster, "the restatement has the correction", 1, [] if difference_wh == CORRECTION_WH else [f"{difference_wh=}"]
    )
    check_audits(cluster, ["old"])


if __name__ == "__main__":
    run_test(test_old_evidence, lambda: Cluster(os.path.abspath(sys.argv[1]), regions=["north"], voter_count=3, heap_mb=320))
