"""Takes old readings, of which the archive has the only copy, through a change of its location, and through its loss with every site.

Usage: python3 fault-tests/old_readings_copies.py ./gridshed

It follows docs/tasks/backup.md. The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import os
import shutil
import sys
import time
from pathlib import Path

import yaml

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until
from payments import format_time, send_readings

DAY_S = 86400
METER_INTERVAL_S = 150
READING_COUNT = 24
FIRST_START = (int(time.time()) // DAY_S - 20) * DAY_S


def read_series(cluster: Cluster) -> list[dict]:
    """Returns the premises meter's readings, or the error. A device's are read only by proofs, which old_evidence.py covers."""
    period = f"start={format_time(FIRST_START)}&end={format_time(FIRST_START + DAY_S)}"
    response = cluster.send_request("GET", f"/v1/readings?home_id=H1&{period}")
    return response.get("readings", [response])


def restart_cluster(cluster: Cluster, **sections: dict) -> None:
    config_file = cluster.data_directory / "cluster.yaml"
    config = yaml.safe_load(config_file.read_text())
    config["settings"] = {**(config.get("settings") or {}), **sections}
    config_file.write_text(yaml.safe_dump(config))
    for node_id in list(cluster.processes):
        cluster.kill_node(node_id)
    cluster.start_cluster()
    is_current = wait_until(lambda: cluster.run_cli("archive", "status", is_checked=False).returncode == 0, 120)
    require_condition(is_current, "The archive is not current")


def check_exit_status(cluster: Cluster, name: str, expected_status: int, *arguments: object) -> None:
    result = cluster.run_cli(*arguments, is_checked=False)
    report_check(cluster, name, 1, [] if result.returncode == expected_status else [result.stdout + result.stderr])


def check_series(cluster: Cluster, name: str, expected_series: list[dict]) -> None:
    series = read_series(cluster)
    report_check(cluster, f"{name}: the readings are identical", 1, [] if series == expected_series else [str(series)])
    check_exit_status(cluster, f"{name}: the archive is verified", 0, "archive", "status", "--verify")


def archive_old_readings(cluster: Cluster, archive_directory: Path) -> list[dict]:
    """Returns the premises meter's series, once only the archive has it and a device's."""
    cluster.import_devices([("d1", "north", "H1")])
    cluster.send_expecting("acknowledged", "POST", "/v1/meters", "meter_id,home_id,account_id\nM1,H1,A1\n")
    rows = [
        f"M1,{format_time(FIRST_START + index * METER_INTERVAL_S)},{METER_INTERVAL_S},{100 + index}\n"
        for index in range(READING_COUNT)
    ]
    cluster.send_expecting(
        "acknowledged", "POST", "/v1/readings", "meter_id,interval_start,interval_seconds,energy_wh\n" + "".join(rows)
    )
    report = send_readings(
        cluster, [("d1", FIRST_START + index * READING_INTERVAL_S, READING_INTERVAL_S, 5) for index in range(READING_COUNT)]
    )
    require_condition(report.get("outcome") == "acknowledged", f"The import failed: {report}")
    series = read_series(cluster)
    require_condition(len(series) == READING_COUNT, f"Readings are missing: {series}")

    restart_cluster(cluster, readings={"retention_days": 3})
    # Its snapshot writes the segments, and only those are archived.
    cluster.run_cli("backup", "create", cluster.work_directory / "flush")
    is_archived = wait_until(
        lambda: len({file.parents[1] for file in archive_directory.glob("north/*partitions/*/*-0")}) == 2
        and not any(cluster.data_directory.glob("nodes/*/readings-store/**/*.segment")),
        200,
    )
    require_condition(is_archived, "The readings have not left the nodes")
    return series


def test_old_readings(cluster: Cluster) -> None:
    old_location, new_location = cluster.data_directory / "archive", cluster.work_directory / "new-archive"
    backup_directory = cluster.work_directory / "backup"
    expected_series = archive_old_readings(cluster, old_location)

    restart_cluster(cluster, archive={"url": new_location.as_uri()})
    check_exit_status(cluster, "a location without the old readings fails the verification", 1, "archive", "status", "--verify")
    check_exit_status(cluster, "a backup without them fails", 1, "backup", "create", cluster.work_directory / "incomplete")
    check_exit_status(cluster, "a location without them is not adopted", 1, "archive", "adopt")
    cluster.run_cli("archive", "adopt", "--from", old_location.as_uri())
    shutil.rmtree(old_location)
    check_series(cluster, "after the move", expected_series)

    cluster.run_cli("backup", "create", backup_directory)
    damaged_file = next(new_location.glob("north/premises-partitions/*/*-0"))
    damaged_file.write_bytes(bytes(damaged_file.stat().st_size))
    check_exit_status(cluster, "a corrupt object fails the verification", 1, "archive", "status", "--verify")
    cluster.run_cli("archive", "adopt", "--from", backup_directory)
    check_series(cluster, "after the repair", expected_series)

    for node_id in list(cluster.processes):
        cluster.kill_node(node_id, is_disk_erased=True)
    shutil.rmtree(new_location)
    cluster.run_cli("backup", "restore", backup_directory, "--ignore-archive")
    for site in cluster.node_ids:
        cluster.start_site(site)
    cluster.wait_for_region_state("north", "needs_rebuild")
    cluster.run_cli("region", "rebuild", "north", "--old-nodes-retired", "--exemptions-reconciled")
    cluster.wait_for_region_state("north", "ready")
    check_series(cluster, "after the loss of every site and the archive", expected_series)


if __name__ == "__main__":
    run_test(test_old_readings, lambda: Cluster(os.path.abspath(sys.argv[1]), regions=["north"], heap_mb=320))
