"""Runs random events, moves, removals, outages of devices and faults of nodes on real processes, and checks the payments.

Usage: SEED=1 python3 fault-tests/random_credit.py ./gridshed

DURATION_S sets the length of the history. The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import csv
import io
import os
import random
import signal
import subprocess
import sys
import time
from collections import Counter, defaultdict
from datetime import datetime, timezone

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until
from mqtt_fleet import POWER_W, Device

DEVICES_PER_REGION = 60
STATUS_PROBABILITY = 0.6
# A device's clock bounds make it start and end up to this much off the commanded times.
MIN_CURTAILED_S = 2


def format_time(unix_s):
    return datetime.fromtimestamp(unix_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


class RandomHistory:
    """Sends the requests and injects the faults of one seed."""

    def __init__(self, cluster, seed):
        self.cluster, self.generator = cluster, random.Random(seed)
        self.event_ids, self.running_ids, self.moved_ids = [], [], set()
        self.region_by_device_id = {
            f"{region}{index:03}": region for region in cluster.regions for index in range(DEVICES_PER_REGION)
        }
        cluster.import_devices([(device_id, region, "H-" + device_id) for device_id, region in self.region_by_device_id.items()])
        export = cluster.send_request("POST", "/v1/credential-exports", {"device_ids": list(self.region_by_device_id)})
        self.devices = [
            Device(cluster, row["device_id"], row["key"], row["region"], self.generator.random() < STATUS_PROBABILITY)
            for row in csv.DictReader(io.StringIO(export["text"]))
        ]
        require_condition(wait_until(lambda: all(device.clock for device in self.devices), 90), "The devices did not sync")

    def run_steps(self, duration_s):
        weights = {
            self.create_event: 4,
            self.cancel_event: 2,
            self.amend_event: 2,
            self.move_devices: 3,
            self.move_behind_paused_node: 1,
            self.remove_devices: 1,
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

    def restart_node(self):
        node_id = self.generator.choice(self.cluster.node_ids[self.generator.choice(self.cluster.regions)])
        self.cluster.kill_node(node_id)
        self.cluster.start_node(node_id)
        require_condition(wait_until(lambda: self.cluster.is_node_ready(node_id), 90), f"node_id={node_id} is not ready")

    def toggle_links(self):
        for device in self.generator.sample(self.devices, 14):
            device.is_online = not device.is_online or self.generator.random() < 0.4

    def finish_history(self):
        """Cancels all events, and returns once each enrolled device has uploaded its readings and the regions have forwarded them."""
        require_condition(
            wait_until(lambda: self.cluster.send_request("POST", "/v1/cancel-all", {}).get("outcome") == "acknowledged", 60),
            "cancel-all failed",
        )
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
        time.sleep(READING_INTERVAL_S)


def request_results(cluster, event_ids):
    """Returns a tuple (manifest, treated rows with the offsets of their readings) for the newest version of each event in each region."""
    versions = []
    for event_id in event_ids:
        response = cluster.send_request("POST", f"/v1/events/{event_id}/results", {})
        require_condition(response["http_status"] == 200 and not response.get("stale_regions"), f"No result: {response}")
        for manifest in (item["manifest"] for item in response["regions"]):
            rows = []
            for page in range(manifest["page_count"]):
                path = f"/v1/events/{event_id}/results/regions/{manifest['region']}/versions/{manifest['version']}/pages/{page}/evidence"
                evidence = cluster.send_request("GET", path)
                rows += [
                    {**row, "offsets": readings["interval_offsets"]}
                    for row, readings in zip(evidence["rows"], evidence["readings"])
                ]
            versions.append((manifest, [row for row in rows if row["participant"]["treated"]]))
    return versions


def check_credits(history, versions):
    owners, spans = defaultdict(list), defaultdict(set)
    for manifest, rows in versions:
        parameters = manifest["parameters"]
        start, end = (int(datetime.fromisoformat(parameters[name]).timestamp()) for name in ("window_start", "window_end"))
        window_count, ramps = (end - start) // READING_INTERVAL_S, parameters["event"]
        for row in rows:
            device_id, excluded = row["participant"]["device_id"], row["participant"]["excluded_intervals"]
            for offset in range(-ramps["ramp_in_interval_count"], window_count + ramps["ramp_out_interval_count"]):
                key = device_id, start + offset * READING_INTERVAL_S
                spans[key].add(manifest["event_id"])
                if offset in row["offsets"] and not any(part["start"] <= offset < part["end"] for part in excluded):
                    owners[key].append(
                        (manifest["event_id"], manifest["region"], "window" if 0 <= offset < window_count else "ramp")
                    )
    report_check(
        history.cluster,
        "no interval counts twice",
        len(owners),
        [f"{key} {value}" for key, value in owners.items() if len(value) > 1],
    )

    outcomes, violations = Counter(), []
    for device in history.devices:
        for start in device.acknowledged_readings:
            key = device.device_id, start
            obeyed_ids = {
                event_id
                for begin, end, event_id in device.curtailed_periods
                if min(end, start + READING_INTERVAL_S) - max(begin, start) >= MIN_CURTAILED_S
            }
            if not obeyed_ids:
                continue
            # An offline device obeys an event beyond its end, for which no event pays.
            outcome = owners[key][0][2] if owners[key] else "uncredited" if obeyed_ids & spans[key] else "after_event"
            outcomes[outcome, "moved" if device.device_id in history.moved_ids else "unmoved"] += 1
            if outcome == "uncredited":
                periods = [
                    (round(begin - start), round(end - start), event_id) for begin, end, event_id in device.curtailed_periods
                ]
                rows = [
                    (
                        manifest["event_id"],
                        manifest["region"],
                        manifest["parameters"]["window_start"],
                        row["participant"]["commands"],
                    )
                    for manifest, rows in versions
                    for row in rows
                    if row["participant"]["device_id"] == device.device_id
                ]
                violations.append(
                    f"device_id={device.device_id} start={format_time(start)} sends_status={device.sends_status} {periods=} {rows=}"
                )
    print("Curtailed intervals:", dict(outcomes))
    report_check(
        history.cluster, "each curtailed interval of an event counts in a window or a ramp", outcomes.total(), violations
    )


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


def check_audits(cluster, event_ids):
    violations = []
    for event_id in event_ids:
        newest_hash = cluster.send_request("GET", f"/v1/events/{event_id}/results")["versions"][-1]["event"]["hash"]
        directory = cluster.work_directory / f"export-{event_id}"
        cluster.run_cli("results", "export", event_id, "--output", directory)
        public_key = cluster.data_directory / "secrets/results-public.pem"
        audit = subprocess.run(
            [cluster.launcher, "results", "audit", directory, "--public-key", public_key, "--newest-hash", newest_hash],
            capture_output=True,
            text=True,
        )
        if audit.returncode:
            violations.append(f"event_id={event_id}: {audit.stdout}{audit.stderr}")
    report_check(cluster, "exports pass the audit", len(event_ids), violations)


def test_random_history(cluster):
    history = RandomHistory(cluster, int(os.environ.get("SEED", 1)))
    time.sleep(READING_INTERVAL_S)
    history.run_steps(int(os.environ.get("DURATION_S", 150)))
    history.finish_history()
    versions = request_results(cluster, history.event_ids)
    check_credits(history, versions)
    check_statement(cluster, versions)
    check_audits(cluster, history.event_ids[:2])


run_test(test_random_history, lambda: Cluster(os.path.abspath(sys.argv[1]), voter_count=3, heap_mb=320))
