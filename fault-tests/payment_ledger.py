#!/usr/bin/env python3
"""Pays a simulated fleet for its events, through leader failures and the loss of the center, and compares every amount.

Usage: DEVICE_COUNT=110000 EVENT_COUNT=15 payment_ledger.py LAUNCHER
"""
import csv
import io
import os
import random
import statistics
import subprocess
import sys
import time
import uuid
from collections import Counter
from datetime import datetime, timezone
from typing import Any

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until

# harness adds black-box/ to the module path.
from expected_payments import EventRows, PaymentKey, Rate, compute_payments

DEVICE_COUNT = int(os.environ.get("DEVICE_COUNT", 10000))
EVENT_COUNT = int(os.environ.get("EVENT_COUNT", 3))
TIMEOUT_S = 900


def format_time(epoch_s: float) -> str:
    return datetime.fromtimestamp(epoch_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def call_api(cluster: Cluster, method: str, path: str, body: Any = None) -> dict[str, Any]:
    """Repeats the request under one idempotency key until it has status 200."""
    key, deadline = uuid.uuid4().hex, time.time() + 120
    while (response := cluster.send_request(method, path, body, key=key, timeout_s=300))["http_status"] != 200:
        require_condition(time.time() < deadline and response["http_status"] != 400, f"{method} {path}: {response}")
        time.sleep(0.2)
    return dict(response)


def read_csv(cluster: Cluster, path: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(call_api(cluster, "GET", path)["text"])))


def restart_center_leader(cluster: Cluster) -> None:
    def find_leader() -> str | None:
        leader_id: str | None = call_api(cluster, "GET", "/v1/node")["logs"]["center"].get("leader_id")
        return leader_id

    leader_id = wait_until(find_leader, 60)
    cluster.kill_node(leader_id)
    cluster.start_node(leader_id)


class PaymentTest:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.random = random.Random(int(os.environ.get("SEED", 1)))
        self.programs: dict[str, str] = {}
        self.home_ids: list[str] = []
        self.move_in_times: dict[str, int] = {}
        self.rates: list[Rate] = []
        self.events: dict[str, EventRows] = {}
        self.opt_outs: set[tuple[str, str]] = set()
        self.booked: Counter[PaymentKey] = Counter()
        self.billed: Counter[tuple[str, ...]] = Counter()

    def start_fleet(self) -> None:
        cluster = self.cluster
        command = [
            cluster.launcher,
            "fleet",
            "run",
            "--enroll",
            "--device-count",
            str(DEVICE_COUNT),
            "--data-dir",
            cluster.data_directory,
        ]
        log_path = cluster.work_directory / "fleet.log"
        with open(log_path, "wb") as log_file:
            environment = {**os.environ, "GRIDSHED_JAVA_OPTIONS": f"-Xmx{500 + DEVICE_COUNT // 300}m"}
            cluster.processes["fleet"] = subprocess.Popen(command, stdout=log_file, stderr=log_file, env=environment)
        require_condition(wait_until(lambda: "Ready" in log_path.read_text(), TIMEOUT_S), "The fleet did not connect")
        devices = read_csv(cluster, "/v1/device-exports")
        self.home_ids = sorted({device["home_id"] for device in devices})
        cluster.run_cli("program", "set", "storage")
        lines = ["device_id,region,device_type,rated_kw,program"]
        for device in devices:
            self.programs[device["device_id"]] = "storage" if device["device_type"] == "battery" else "default"
            if device["device_type"] == "battery":
                lines.append(f"{device['device_id']},{device['region']},battery,{device['rated_kw']},storage")
        cluster.send_expecting("acknowledged", "POST", "/v1/devices", "\n".join(lines) + "\n", timeout_s=300)
        self.import_meters("meter_id,home_id,account_id", [f"m-{home_id},{home_id},first-{home_id}" for home_id in self.home_ids])

    def import_meters(self, header: str, rows: list[str]) -> None:
        meter_file = self.cluster.work_directory / "meters.csv"
        meter_file.write_text("\n".join([header, *rows]) + "\n")
        self.cluster.run_cli("meter", "import", meter_file)

    def change_occupants(self, move_in_s: int) -> None:
        home_ids = [home_id for home_id in self.sample_homes(0.02) if home_id not in self.move_in_times]
        self.move_in_times.update(dict.fromkeys(home_ids, move_in_s))
        rows = [f"m-{home_id},{home_id},second-{home_id},{format_time(move_in_s)}" for home_id in home_ids]
        self.import_meters("meter_id,home_id,account_id,start", rows)

    def get_account(self, home_id: str, time_s: float) -> str:
        return ("second-" if time_s >= self.move_in_times.get(home_id, float("inf")) else "first-") + home_id

    def sample_homes(self, fraction: float) -> list[str]:
        return self.random.sample(self.home_ids, int(fraction * len(self.home_ids)))

    def set_rate(self, rate: Rate, *more_options: str) -> None:
        self.rates.append(rate)
        options = f"--usd-per-kwh {rate.usd_per_kwh} --usd-per-event {rate.usd_per_event} --usd-per-season {rate.usd_per_season}"
        self.cluster.run_cli(
            "program",
            "set",
            rate.program,
            *options.split(),
            *more_options,
            "--season",
            rate.season,
            "--rates-from",
            format_time(rate.start_s),
        )

    def run_event(self, event_id: str) -> None:
        before_home_ids = self.sample_homes(0.03)
        opt_out = call_api(self.cluster, "POST", "/v1/exemptions", {"kind": "opt_out", "home_ids": before_home_ids})
        self.opt_outs.update((event_id, home_id) for home_id in before_home_ids)
        request = {
            "event_id": event_id,
            "target_mw": DEVICE_COUNT / 20000,
            "duration_s": 30,
            "restore_window_s": 0,
            "confirm": True,
        }
        event = call_api(self.cluster, "POST", "/v1/events", request)["event"]
        self.events[event_id] = EventRows(event_id, datetime.fromisoformat(event["start"]).timestamp(), [])
        time.sleep(15)
        call_api(
            self.cluster, "POST", "/v1/exemptions", {"kind": "opt_out", "home_ids": self.sample_homes(0.01), "event_id": event_id}
        )
        wait_until(lambda: call_api(self.cluster, "GET", f"/v1/events/{event_id}")["event"]["state"] == "ended", TIMEOUT_S)
        call_api(self.cluster, "DELETE", "/v1/exemptions/" + opt_out["exemption_id"])

    def export_result(self, event_id: str) -> list[dict[str, str]]:
        """Reads the rows of the newest version, and returns the treated ones."""
        call_api(self.cluster, "POST", f"/v1/events/{event_id}/results")
        directory = self.cluster.work_directory / uuid.uuid4().hex
        self.cluster.run_cli("results", "export", event_id, "--output", directory, "--newest-only", "--no-readings")
        rows = [row for file in directory.glob("regions/*/*/rows.csv") for row in csv.DictReader(file.read_text().splitlines())]
        self.events[event_id].rows = [(row["home_id"], self.programs[row["device_id"]], int(row["shed_wh"])) for row in rows]
        return [row for row in rows if row["arm"] == "treated"]

    def restate_event(self, event_id: str) -> None:
        interval_start = format_time((self.events[event_id].start_s // READING_INTERVAL_S + 2) * READING_INTERVAL_S)
        rows = [f"{row['device_id']},{interval_start},{READING_INTERVAL_S},3\n" for row in self.export_result(event_id)[:2000]]
        correction_file = self.cluster.work_directory / "correction.csv"
        correction_file.write_text("device_id,interval_start,interval_seconds,energy_wh\n" + "".join(rows))
        self.cluster.run_cli("readings", "correct", correction_file, "--reason", "Misread meters")
        self.export_result(event_id)

    def get_run(self, run_number: int) -> dict[str, Any]:
        return call_api(self.cluster, "GET", f"/v1/payment-runs/{run_number}")

    def start_run(self) -> int:
        return int(call_api(self.cluster, "POST", "/v1/payment-runs")["run"])

    def measure_cancel_s(self) -> float:
        event_id = uuid.uuid4().hex
        request = {
            "event_id": event_id,
            "target_mw": 0.01,
            "start": format_time(time.time() + 86400),
            "duration_s": 600,
            "confirm": True,
        }
        call_api(self.cluster, "POST", "/v1/events", request)
        start_time = time.time()
        call_api(self.cluster, "POST", f"/v1/events/{event_id}/cancel")
        return time.time() - start_time

    def measure_run(self) -> int:
        """Completes a run, and reports the latency of cancels before and during it."""
        latencies = {"idle": [self.measure_cancel_s() for _ in range(30)], "during_run": []}
        start_time, run_number = time.time(), self.start_run()
        while self.get_run(run_number)["state"] == "running":
            latencies["during_run"].append(self.measure_cancel_s())
        summary = {
            name: [len(values), round(statistics.median(values), 3), round(max(values), 3)]
            for name, values in latencies.items()
            if values
        }
        self.cluster.record_entry("measurement", True, run_s=round(time.time() - start_time, 1), cancel_count_median_max=summary)
        return run_number

    def approve_and_check_run(self, name: str, run_number: int) -> int:
        """Compares the sums of all approved runs with the expected amounts, and returns the run's number of lines."""
        require_condition(wait_until(lambda: self.get_run(run_number)["state"] == "ready", TIMEOUT_S), "The run did not finish")
        run = call_api(self.cluster, "POST", f"/v1/payment-runs/{run_number}/approval")
        self.cluster.record_entry("run", True, name=name, account_count=len(self.home_ids) + len(self.move_in_times), run=run)
        for row in read_csv(self.cluster, f"/v1/payment-runs/{run_number}/lines"):
            self.booked[row["event_id"] or row["season"], row["account_id"], row["home_id"], row["program"]] += int(
                row["amount_cents"]
            )
        for row in read_csv(self.cluster, f"/v1/payment-runs/{run_number}/billing"):
            self.billed[row["account_id"], row["home_id"], row["program"]] += int(row["amount_cents"])
        expected = Counter(compute_payments(list(self.events.values()), self.rates, self.get_account))
        expected_bills: Counter[tuple[str, ...]] = Counter()
        for key, cents in expected.items():
            expected_bills[key[1:]] += cents
        self.compare_amounts(f"{name}: ledger lines", self.booked, expected)
        self.compare_amounts(f"{name}: billing rows", self.billed, expected_bills)
        violations = [str(key) for key, cents in self.booked.items() if cents < 0 or (key[0], key[2]) in self.opt_outs]
        report_check(self.cluster, f"{name}: no negative amount, and none for an opted-out home", len(self.booked), violations)
        return int(run["line_count"])

    def compare_amounts(self, name: str, actual: Counter[Any], expected: Counter[Any]) -> None:
        keys = actual.keys() | expected.keys()
        violations = [f"{key}: actual={actual[key]} expected={expected[key]}" for key in keys if actual[key] != expected[key]]
        report_check(self.cluster, name, len(keys), violations)

    def check_payments(self) -> None:
        cluster = self.cluster
        self.start_fleet()
        self.set_rate(Rate("default", int(time.time()) - 60, "1.375", "0.75", "25", "summer"))
        self.set_rate(Rate("storage", int(time.time()) - 60, "20", "0", "100.5", "summer"))
        for event_index in range(EVENT_COUNT):
            if event_index == EVENT_COUNT // 2:
                self.set_rate(Rate("default", int(time.time()), "33.333333", "1.1", "30", "summer"))
                self.change_occupants(int(time.time()))
            self.run_event(f"E{event_index}")
        time.sleep(2 * READING_INTERVAL_S)
        cluster.kill_node("fleet")
        for event_id in self.events:
            self.export_result(event_id)

        superseded_number, run_number = self.measure_run(), self.start_run()
        wait_until(lambda: self.get_run(run_number)["item_count"] >= EVENT_COUNT // 3, TIMEOUT_S)
        restart_center_leader(cluster)
        require_condition(self.get_run(run_number)["state"] == "running", "The run finished before the failover")
        self.approve_and_check_run("interrupted run", run_number)
        wait_until(lambda: all(map(cluster.is_node_ready, cluster.node_ids["center"])), TIMEOUT_S)
        status = cluster.send_request("POST", f"/v1/payment-runs/{superseded_number}/approval")["http_status"]
        report_check(cluster, "a superseded run is refused", 1, [] if status == 409 else [f"http_status={status}"])

        self.restate_event("E0")
        self.change_occupants(int(self.events[f"E{EVENT_COUNT - 1}"].start_s))
        require_condition(self.approve_and_check_run("adjustments", self.start_run()) > 0, "Nothing was adjusted")

        for node_id in cluster.node_ids["center"]:
            cluster.kill_node(node_id, is_disk_erased=True)
        cluster.run_cli("archive", "restore", "--site", "center")
        cluster.start_site("center")
        line_count = self.approve_and_check_run("repeated run after a restore", self.start_run())
        report_check(cluster, "a repeated run is empty", 1, [f"line_count={line_count}"] if line_count else [])


if __name__ == "__main__":
    run_test(lambda cluster: PaymentTest(cluster).check_payments(), lambda: Cluster(sys.argv[1], center_count=3, heap_mb=900))
