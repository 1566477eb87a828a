"""Takes devices offline once they have confirmed an emergency, and checks on real processes that their later shed is paid once.

They miss the emergency's cancel, and then that of the event which it had displaced.

Usage: python3 fault-tests/overrun_payments.py ./gridshed

The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import os
import sys
import time

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until
from mqtt_fleet import POWER_W
from payments import check_audits, check_credits, connect_devices, request_results

DEVICE_COUNT = 40
OFFLINE_COUNT = 4


def create_event(cluster, event_id, target_device_count, priority):
    body = {"event_id": event_id, "target_mw": target_device_count * POWER_W / 1e6, "duration_s": 3600, "confirm": True}
    cluster.send_expecting("acknowledged", "POST", "/v1/events", {**body, "priority": priority})


def wait_for_confirmed_devices(devices, event_id, min_count):
    def list_confirmed_devices():
        return [
            device
            for device in devices
            if device.is_curtailing
            and device.curtailed_periods[-1][2] == event_id
            and time.time() - device.curtailed_periods[-1][0] > READING_INTERVAL_S / 2
        ]

    require_condition(wait_until(lambda: len(list_confirmed_devices()) >= min_count, 90), f"{event_id=} lacks {min_count=}")
    return list_confirmed_devices()


def wait_for_readings(devices, end_time):
    require_condition(
        wait_until(lambda: all(max(device.acknowledged_readings, default=0) >= end_time for device in devices), 90),
        "Readings are missing",
    )


def test_overruns(cluster):
    devices = connect_devices(cluster, {f"d{index:03}": "north" for index in range(DEVICE_COUNT)}, lambda: False)
    wait_for_readings(devices, 0.1)
    create_event(cluster, "peak", 16, priority=50)
    peak_devices = wait_for_confirmed_devices(devices, "peak", 10)
    create_event(cluster, "emergency", 32, priority=95)
    offline_devices = wait_for_confirmed_devices(peak_devices, "emergency", OFFLINE_COUNT)[:OFFLINE_COUNT]
    for device in offline_devices:
        device.is_online = False
    require_condition(wait_until(lambda: not any(device.writer for device in offline_devices), 10), "A device is connected")
    online_devices = [device for device in devices if device not in offline_devices]
    for event_id in ("emergency", "peak"):
        cluster.send_expecting("acknowledged", "POST", f"/v1/events/{event_id}/cancel", {})
        wait_for_readings(online_devices, time.time() + 2 * READING_INTERVAL_S)
    for device in offline_devices:
        device.is_online = True
    require_condition(wait_until(lambda: not any(device.is_curtailing for device in devices), 60), "A device is curtailed")
    wait_for_readings(devices, time.time())

    versions = request_results(cluster, ["peak", "emergency"])
    check_credits(cluster, devices, set(), versions)
    violations = []
    for device in offline_devices:
        true_wh = device.compute_curtailed_s(0, time.time()) * POWER_W / 3600
        paid_wh = sum(
            row["shed_wh"] for _, rows in versions for row in rows if row["participant"]["device_id"] == device.device_id
        )
        # The last interval counts only if the overrun covers half of it.
        if abs(paid_wh - true_wh) > READING_INTERVAL_S * POWER_W / 3600:
            violations.append(f"device_id={device.device_id} {true_wh=:.0f} {paid_wh=}")
    report_check(cluster, "an offline device is paid its shed, to within one interval", len(offline_devices), violations)
    check_audits(cluster, ["peak", "emergency"])


run_test(test_overruns, lambda: Cluster(os.path.abspath(sys.argv[1]), regions=("north",), heap_mb=320))
