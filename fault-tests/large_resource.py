"""Exports the settlement of a market resource with 620,000 homes, whose identifiers are UUIDs. It needs about 5 GB.

Usage: python3 fault-tests/large_resource.py ./gridshed

The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import json
import os
import sys
import uuid

from harness import Cluster, report_check, require_condition, run_test, wait_until

HOME_COUNT = int(os.environ.get("HOME_COUNT", 620_000))


def test_settlement(cluster: Cluster) -> None:
    home_ids = [str(uuid.uuid4()) for _ in range(HOME_COUNT)]
    devices_file, homes_file = cluster.work_directory / "devices.csv", cluster.work_directory / "homes.csv"
    devices_file.write_text(
        "device_id,region,device_type,rated_kw,home_id\n"
        + "".join(f"{uuid.uuid4()},north,water_heater,3.6,{home_id}\n" for home_id in home_ids)
    )
    homes_file.write_text("home_id\n" + "".join(home_id + "\n" for home_id in home_ids))
    cluster.run_cli("device", "import", devices_file)
    cluster.run_cli(*"resource set R1 --market pjm --source premises --from 2020-01-01 --add-homes".split(), homes_file)
    cluster.run_cli(*"event create --event-id E1 --target-mw 1 --duration 10s --restore-window 0s --confirm".split())
    require_condition(
        wait_until(lambda: cluster.send_request("POST", "/v1/events/E1/results", {})["http_status"] == 200, 90),
        "E1 has no result",
    )

    output_directory = cluster.work_directory / "e1"
    export = cluster.run_cli("settlement", "export", "E1", "--market", "pjm", "--output", output_directory, is_checked=False)

    report_check(cluster, "the settlement is exported", 1, [export.stderr] if export.returncode else [])
    if not export.returncode:
        load = json.loads((output_directory / "settlement.json").read_text())["resources"][0]["regions"]["north"]
        member_count = sum(group["device_count"] for group in load["groups"])
        report_check(cluster, "the region has every member", 1, [] if member_count == HOME_COUNT else [f"{member_count=}"])


run_test(test_settlement, lambda: Cluster(os.path.abspath(sys.argv[1]), regions=("north",), heap_mb=2500))
