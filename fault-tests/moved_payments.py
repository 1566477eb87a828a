"""Runs directed cases around moves on real processes, and checks which event pays for each curtailed interval.

Usage: python3 fault-tests/moved_payments.py ./gridshed

The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import os
import sys
import time
from datetime import datetime

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until
from mqtt_fleet import POWER_W
from payments import (
    MIN_CURTAILED_S,
    check_audits,
    check_credits,
    connect_devices,
    format_time,
    request_results,
    send_readings,
    wait_for_empty_outboxes,
)

DEVICE_COUNTS = {"north": 60, "south": 10}
GROUP_SIZE = 8


def create_event(cluster, event_id, region, target_device_count, **fields):
    body = {"event_id": event_id, "target_mw": target_device_count * POWER_W / 1e6, "duration_s": 3600, "confirm": True}
    cluster.send_expecting("acknowledged", "POST", "/v1/events", {**body, "scope": {"regions": [region]}, **fields})


def move_devices(cluster, devices, region):
    """Returns effective_at in Unix seconds."""
    body = {"device_ids": [device.device_id for device in devices], "destination_region": region}
    return datetime.fromisoformat(
        cluster.send_expecting("acknowledged", "POST", "/v1/device-moves", body)["effective_at"]
    ).timestamp()


def wait_for_commanded_devices(devices, event_id, min_count):
    def list_commanded_devices():
        return [device for device in devices if (device.held_command or {}).get("event_id") == event_id]

    require_condition(
        wait_until(lambda: len(list_commanded_devices()) >= min_count, 150), f"{event_id=} lacks {min_count=} devices"
    )
    return list_commanded_devices()


def run_moves(cluster, north_devices):
    """Returns the moved online devices, their first effective_at, and a device that moved while it was offline."""
    create_event(cluster, "running", "north", 2 * GROUP_SIZE)
    offline, *curtailed = wait_for_commanded_devices(north_devices, "running", GROUP_SIZE + 1)[: GROUP_SIZE + 1]
    require_condition(wait_until(lambda: offline.curtailed_periods, 30), "The device did not curtail")
    offline.stop_device()
    move_devices(cluster, [offline], "south")
    released = curtailed[::2]
    opt_out = {"kind": "opt_out", "event_id": "running", "device_ids": [device.device_id for device in released]}
    cluster.send_expecting("acknowledged", "POST", "/v1/exemptions", opt_out)
    time.sleep(4 * READING_INTERVAL_S)
    create_event(cluster, "scheduled", "north", 2 * GROUP_SIZE, start=format_time(time.time() + 60))
    scheduled = wait_for_commanded_devices(
        [device for device in north_devices if device not in (offline, *curtailed)], "scheduled", GROUP_SIZE
    )

    moved = curtailed + scheduled
    effective_time = move_devices(cluster, moved, "south")
    delay_s = effective_time - time.time()
    report_check(
        cluster, "a confirmed move takes effect within two intervals", 1, [f"{delay_s=}"] * (delay_s > 2 * READING_INTERVAL_S)
    )
    cluster.send_expecting("acknowledged", "POST", "/v1/events/scheduled/cancel", {})
    create_event(cluster, "destination", "south", 60, priority=95)
    twice_moved = wait_for_commanded_devices(moved, "destination", GROUP_SIZE)[::2]
    time.sleep(2 * MIN_CURTAILED_S)
    move_devices(cluster, twice_moved, "east")
    time.sleep(2 * READING_INTERVAL_S)
    for name, group in {"released": released, "scheduled": scheduled, "twice_moved": twice_moved}.items():
        require_condition(
            any(period[2] == "destination" for device in group for period in device.curtailed_periods),
            f"The destination curtailed no device of group={name}",
        )
    return moved, effective_time, offline


def check_payers(cluster, moved, owners):
    """The event that a moved device obeyed pays for the interval."""
    obeyed = [
        (device.device_id, start, event_id)
        for device in moved
        for start in device.acknowledged_readings
        for begin, end, event_id in device.curtailed_periods
        if min(end, start + READING_INTERVAL_S) - max(begin, start) >= MIN_CURTAILED_S and event_id != "scheduled"
    ]
    violations = [
        f"{device_id=} {start=} {event_id=} owners={owners[device_id, start]}"
        for device_id, start, event_id in obeyed
        if [(owner[0], owner[2]) for owner in owners[device_id, start]] != [(event_id, "window")]
    ]
    report_check(cluster, "the obeyed event pays", len(obeyed), violations)


def check_long_row(cluster, device):
    """The source credits a row whole, instead of an incomplete finer series, while its offline device may obey it."""
    start = (int(device.curtailed_periods[0][0]) // READING_INTERVAL_S + 3) * READING_INTERVAL_S
    versions = []
    for length_s, energy_wh in [(READING_INTERVAL_S, 0), (3 * READING_INTERVAL_S, 12)]:
        send_readings(cluster, [(device.device_id, start, length_s, energy_wh)])
        ((_, rows),) = request_results(cluster, ["running"])
        versions += [row for row in rows if row["participant"]["device_id"] == device.device_id]
    before, after = versions
    actual = (
        after["readings"]["energy_wh"][-1],
        after["metered_wh"] - before["metered_wh"],
        after["shed_wh"] - before["shed_wh"],
    )
    expected = (12, 12, 2 * READING_INTERVAL_S * POWER_W // 3600 - 12)
    report_check(cluster, "a long row is credited whole", 1, [f"{expected=} {actual=} {after=}"] * (actual != expected))


def check_files(cluster, device, effective_time):
    """The device belongs to north before effective_time, and to south from then on."""
    start = effective_time - READING_INTERVAL_S
    rows = [(device.device_id, row_start, READING_INTERVAL_S, 15) for row_start in (start, effective_time)]
    spanning_report = send_readings(cluster, [(device.device_id, start, 2 * READING_INTERVAL_S, 0)])
    conflict_report = send_readings(cluster, rows)
    # 50 Wh in one interval exceed the default meter range.
    refusals = [send_readings(cluster, [(*row[:3], 50)], "/v1/reading-corrections?reason=dispute") for row in rows]
    require_condition(all("impossible for" in str(refusal) for refusal in refusals), f"The first range is too wide: {refusals=}")
    body = f"device_id,region,device_type,rated_kw,meter_max_kw\n{device.device_id},south,water_heater,3.6,24\n"
    cluster.send_expecting("acknowledged", "POST", "/v1/devices", body)
    correction_report = send_readings(cluster, [(*row[:3], 50) for row in rows], "/v1/reading-corrections?reason=dispute")
    repetition_report = send_readings(cluster, [(*row[:3], 50) for row in rows])
    cases = [
        (spanning_report, {"unowned_count": 1, "counted_count": 0, "conflict_count": 0}),
        (conflict_report, {"conflict_count": 2, "reading_count_by_region": {"north": 1, "south": 1}}),
        (correction_report, {"counted_count": 2}),
        (repetition_report, {"repeated_count": 2}),
    ]
    violations = [f"{expected=} {report=}" for report, expected in cases if {**report, **expected} != report]
    report_check(cluster, "each row of a file goes to its owner", len(cases), violations)


def test_moves(cluster):
    regions = {f"{region}{index:03}": region for region, count in DEVICE_COUNTS.items() for index in range(count)}
    devices = connect_devices(cluster, regions, lambda: True)
    time.sleep(READING_INTERVAL_S)
    moved, effective_time, offline = run_moves(cluster, [device for device in devices if regions[device.device_id] == "north"])
    devices.remove(offline)
    cluster.send_expecting("acknowledged", "POST", "/v1/cancel-all", {})
    end_time = time.time()
    require_condition(
        wait_until(lambda: all(max(device.acknowledged_readings, default=0) >= end_time for device in devices), 90),
        "Readings are missing",
    )
    for device in devices:
        device.stop_device()
    wait_for_empty_outboxes(cluster)

    versions = request_results(cluster, ["running", "scheduled", "destination"])
    check_payers(cluster, moved, check_credits(cluster, devices, {device.device_id for device in moved}, versions))
    in_south = next(
        device for device in moved if cluster.send_request("GET", f"/v1/devices/{device.device_id}")["region"] == "south"
    )
    check_files(cluster, in_south, effective_time)
    check_long_row(cluster, offline)
    check_audits(cluster, ["running"])


run_test(test_moves, lambda: Cluster(os.path.abspath(sys.argv[1]), regions=("north", "south", "east"), heap_mb=320))
