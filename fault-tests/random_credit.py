"""Runs random events, moves, removals, imports, outages of devices and faults of nodes on real processes, and checks the payments.

Usage: SEED=1 python3 fault-tests/random_credit.py ./gridshed

DURATION_S sets the length of the history. The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import csv
import math
import os
import random
import signal
import sys
import time
from collections import Counter
from datetime import datetime

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until
from mqtt_fleet import POWER_W
from payments import (
    check_audits,
    check_credits,
    connect_devices,
    format_time,
    request_results,
    send_readings,
    wait_for_empty_outboxes,
)

DEVICES_PER_REGION = 60
STATUS_PROBABILITY = 0.6


class RandomHistory:
    """Sends the requests and injects the faults of one seed."""

    def __init__(self, cluster, seed):
        self.cluster, self.generator = cluster, random.Random(seed)
        self.event_ids, self.running_ids, self.moved_ids = [], [], set()
        self.region_by_device_id = {
            f"{region}{index:03}": region for region in cluster.regions for index in range(DEVICES_PER_REGION)
        }
        self.removed_ids = []
        self.moves = []  # Tuples (device_id, epoch, effective_time).
        self.devices = connect_devices(cluster, self.region_by_device_id, lambda: self.generator.random() < STATUS_PROBABILITY)

    def run_steps(self, duration_s):
        weights = {
            self.create_event: 4,
            self.cancel_event: 2,
            self.amend_event: 2,
            self.move_devices: 3,
            self.move_behind_paused_node: 1,
            self.remove_devices: 1,
            self.enroll_removed_devices: 1,
            self.import_offline_readings: 3,
            self.restart_node: 1,
            self.toggle_links: 7,
        }
        deadline = time.time() + duration_s
        while time.time() < deadline:
            self.generator.choices(list(weights), list(weights.values()))[0]() if self.running_ids else self.create_event()
            time.sleep(self.generator.uniform(1, 5))

    def create_event(self):
        if len(self.running_ids) == 3:
            self.cancel_event()
        body = {
            "event_id": f"E{len(self.event_ids)}",
            "target_mw": self.generator.randint(20, 55) * POWER_W / 1e6,
            "priority": self.generator.choice([10, 40, 60, 95]),
            "restore_window_s": self.generator.choice([0, 20]),
            "duration_s": self.generator.choice([40, 3600]),
            "start": format_time(time.time() + self.generator.choice([0, 0, 15])),
            "confirm": True,
        }
        self.cluster.send_request("POST", "/v1/events", body)
        if self.cluster.send_request("GET", "/v1/events/" + body["event_id"])["http_status"] == 200:
            self.event_ids.append(body["event_id"])
            self.running_ids.append(body["event_id"])

    def cancel_event(self):
        event_id = self.running_ids.pop(self.generator.randrange(len(self.running_ids)))
        self.cluster.send_request("POST", f"/v1/events/{event_id}/cancel", {"ramp_s": self.generator.choice([0, 15])})

    def amend_event(self):
        body = {"target_mw": self.generator.randint(10, 50) * POWER_W / 1e6, "confirm": True}
        self.cluster.send_request("PATCH", f"/v1/events/{self.generator.choice(self.running_ids)}", body)

    def move_devices(self, source=None):
        source = source or self.generator.choice(self.cluster.regions)
        destination = next(region for region in self.cluster.regions if region != source)
        device_ids = self.generator.sample(
            [device_id for device_id, region in self.region_by_device_id.items() if region == source], 5
        )
        self.cluster.send_request("POST", "/v1/device-moves", {"device_ids": device_ids, "destination_region": destination})
        self.region_by_device_id.update(dict.fromkeys(device_ids, destination))
        self.moved_ids.update(device_ids)
        for device_id in device_ids:
            live = self.cluster.send_request("GET", f"/v1/devices/{device_id}").get("live", {})
            if "effective_at" in live:
                self.moves.append((device_id, live["epoch"], datetime.fromisoformat(live["effective_at"]).timestamp()))

    def move_behind_paused_node(self):
        source = self.generator.choice(self.cluster.regions)
        node_ids = [self.generator.choice(self.cluster.node_ids[source])]
        self.cluster.signal_nodes(node_ids, signal.SIGSTOP)
        self.move_devices(source)
        time.sleep(READING_INTERVAL_S)
        self.cluster.signal_nodes(node_ids, signal.SIGCONT)

    def remove_devices(self):
        device_ids = self.generator.sample(list(self.region_by_device_id), 3)
        self.cluster.send_request("POST", "/v1/device-removals", {"device_ids": device_ids})
        for device_id in device_ids:
            del self.region_by_device_id[device_id]
        self.removed_ids += device_ids

    def enroll_removed_devices(self):
        regions = {device_id: self.generator.choice(self.cluster.regions) for device_id in self.removed_ids}
        if regions:
            self.cluster.import_devices([(device_id, region, "H-" + device_id) for device_id, region in regions.items()])
        self.region_by_device_id.update(regions)
        self.moved_ids.update(regions)
        self.removed_ids = []

    def import_offline_readings(self):
        self.import_readings([device for device in self.devices if not device.is_online and self.generator.random() < 0.5])

    def import_readings(self, devices):
        """Imports what the devices have yet to upload, in random order and files. Returns whether every file was acknowledged."""
        rows = [
            (device.device_id, start, READING_INTERVAL_S, energy_wh)
            for device in devices
            for start, energy_wh in dict(device.buffered_readings).items()
        ]
        self.generator.shuffle(rows)
        file_count = min(len(rows), self.generator.randint(1, 4))
        reports = [send_readings(self.cluster, rows[index::file_count]) for index in range(file_count)]
        return all(report.get("outcome") == "acknowledged" for report in reports)

    def restart_node(self):
        node_id = self.generator.choice(self.cluster.node_ids[self.generator.choice(self.cluster.regions)])
        self.cluster.kill_node(node_id)
        self.cluster.start_node(node_id)
        require_condition(wait_until(lambda: self.cluster.is_node_ready(node_id), 90), f"node_id={node_id} is not ready")

    def toggle_links(self):
        for device in self.generator.sample(self.devices, 14):
            device.is_online = not device.is_online or self.generator.random() < 0.4

    def finish_history(self):
        """Cancels all events, and imports the readings of the offline devices. Returns when the outboxes are empty."""
        require_condition(
            wait_until(lambda: self.cluster.send_request("POST", "/v1/cancel-all", {}).get("outcome") == "acknowledged", 60),
            "cancel-all failed",
        )
        time.sleep(2 * READING_INTERVAL_S)
        require_condition(wait_until(lambda: self.import_readings(self.devices), 60), "The last import failed")
        wait_for_empty_outboxes(self.cluster)

    def upload_readings(self):
        """Returns once each enrolled device has uploaded its readings and the regions have forwarded them."""
        end_time = time.time()
        enrolled = [device for device in self.devices if device.device_id in self.region_by_device_id]
        for device in enrolled:
            device.is_online = True
        require_condition(
            wait_until(
                lambda: all(max(device.acknowledged_readings, default=0) >= end_time + READING_INTERVAL_S for device in enrolled),
                150,
            ),
            "Readings are missing",
        )
        for device in self.devices:
            device.stop_device()
        wait_for_empty_outboxes(self.cluster)


def check_effective_times(history):
    devices = {device.device_id: device for device in history.devices}
    violations = []
    for device_id, epoch, effective_time in history.moves:
        adoption_time = min(
            (applied_time for applied_time, number in devices[device_id].applied_numbers if number[0] >= epoch), default=math.inf
        )
        violations += [
            f"{device_id=} obeyed {event_id=} from {begin=} to {end=}, across or on the wrong side of {effective_time=}"
            for begin, end, event_id in devices[device_id].curtailed_periods
            if (begin < effective_time if begin >= adoption_time else end > effective_time)
        ]
    report_check(history.cluster, "effective_at separates the curtailments of the two regions", len(history.moves), violations)


def check_equal_payments(cluster, imported_versions, uploaded_versions):
    imported, uploaded = (
        {
            (manifest["event_id"], manifest["region"], row["participant"]["device_id"]): row["shed_wh"]
            for manifest, rows in versions
            for row in rows
        }
        for versions in (imported_versions, uploaded_versions)
    )
    violations = [
        f"{key} imported_wh={imported.get(key)} uploaded_wh={uploaded.get(key)}"
        for key in {*imported, *uploaded}
        if imported.get(key) != uploaded.get(key)
    ]
    report_check(cluster, "imported readings give the payments of their uploads", len(uploaded), violations)


def check_statement(cluster, versions):
    directory = cluster.work_directory / "statement"
    cluster.run_cli(
        "results",
        "statement",
        "--from",
        format_time(cluster.start_time - 60),
        "--to",
        format_time(time.time() + 60),
        "--output",
        directory,
    )
    with open(directory / "homes.csv", encoding="utf-8-sig") as homes_file:
        stated_wh = Counter({row["home_id"]: int(row["total_wh"]) for row in csv.DictReader(homes_file)})
    expected_wh = Counter()
    for _, rows in versions:
        for row in rows:
            expected_wh[row["participant"]["home_id"]] += row["shed_wh"]
    violations = [
        f"home_id={home_id} stated_wh={stated_wh[home_id]} expected_wh={expected_wh[home_id]}"
        for home_id in {*stated_wh, *expected_wh}
        if stated_wh[home_id] != expected_wh[home_id]
    ]
    report_check(cluster, "the statement adds up to the newest rows", len(expected_wh), violations)


def test_random_history(cluster):
    history = RandomHistory(cluster, int(os.environ.get("SEED", 1)))
    time.sleep(READING_INTERVAL_S)
    history.run_steps(int(os.environ.get("DURATION_S", 150)))
    history.finish_history()
    imported_versions = request_results(cluster, history.event_ids)
    history.upload_readings()
    versions = request_results(cluster, history.event_ids)
    check_credits(cluster, history.devices, history.moved_ids, versions)
    check_equal_payments(cluster, imported_versions, versions)
    check_effective_times(history)
    check_statement(cluster, versions)
    check_audits(cluster, history.event_ids[:2])


if __name__ == "__main__":
    run_test(test_random_history, lambda: Cluster(os.path.abspath(sys.argv[1]), voter_count=3, heap_mb=320))
