#!/usr/bin/env python3
"""Loses the source of a move just after curtailed devices have left it for a region with another event, and checks their payments.

Usage: python3 fault-tests/restored_source.py ./gridshed

The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import os
import sys
import time

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until
from mqtt_fleet import POWER_W
from payments import check_credits, request_results
from random_credit import check_statement
from random_site_loss import LossHistory

MOVED_COUNT = 10


def create_event(history: LossHistory, region: str, device_count: int) -> None:
    body = {"event_id": region, "target_mw": device_count * POWER_W / 1e6, "duration_s": 3600, "confirm": True}
    history.cluster.send_expecting("acknowledged", "POST", "/v1/events", body | {"scope": {"regions": [region]}})
    history.event_ids.append(region)
    history.running_ids.append(region)


def test_restored_source(cluster: Cluster) -> None:
    history = LossHistory(cluster, seed=1)
    time.sleep(READING_INTERVAL_S)
    create_event(history, "north", 25)
    require_condition(
        wait_until(lambda: sum(device.is_curtailing for device in history.devices) >= MOVED_COUNT, 60), "No device curtailed"
    )
    time.sleep(2 * READING_INTERVAL_S)
    moved = [device for device in history.devices if device.is_curtailing][:MOVED_COUNT]
    history.moved_ids.update(device.device_id for device in moved)
    history.region_by_device_id.update(dict.fromkeys(history.moved_ids, "south"))
    cluster.send_expecting(
        "acknowledged", "POST", "/v1/device-moves", {"device_ids": sorted(history.moved_ids), "destination_region": "south"}
    )
    create_event(history, "south", 70)
    history.lose_sites(["north"])
    require_condition(
        wait_until(lambda: any(device.curtailed_periods[-1][2] == "south" for device in moved), 90),
        "South curtailed no moved device",
    )
    time.sleep(2 * READING_INTERVAL_S)
    history.finish_history()
    history.upload_readings()
    versions = request_results(cluster, history.event_ids)
    owners = check_credits(cluster, history.devices, history.moved_ids, versions)
    paying_ids = {owner[0] for (device_id, _), items in owners.items() if device_id in history.moved_ids for owner in items}
    report_check(cluster, "both events pay moved devices", 2, sorted(set(history.event_ids) - paying_ids))
    check_statement(cluster, versions)


if __name__ == "__main__":
    run_test(test_restored_source, lambda: Cluster(os.path.abspath(sys.argv[1]), heap_mb=320))
