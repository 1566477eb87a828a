#!/usr/bin/env python3
"""Runs chargers and both kinds of vendor's cloud in two regions under random faults, and checks the equipment's own record.

Operators start and cancel events with ramps, exempt, move and remove devices, and change their connectors. Meanwhile nodes and
connector processes are killed, paused and cut off, and one region is restored from the archive.
Exits with 1 after a violation, 0 without one, and 2 if the run failed or lacked a kind of case. It needs root.
"""

import argparse
import math
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, as_completed
from functools import partial
from pathlib import Path
from threading import Thread

from charger import MODEL, Charger
from charger_profiles import MAX_PURPOSES, Profile
from cluster import Cluster, enter_private_namespace
from device import EVENT_LOOP
from history import READING_INTERVAL_S, Json
from openadr_vendor import OpenAdrVendor
from run_load import SETTINGS
from server_cluster import format_time, require_condition, wait_until
from site_loss_workload import MAX_ARCHIVE_LAG_S, restore_sites
from vendor_cloud import VendorCloud
from workload import export_credentials

REGIONS = ["north", "south"]
DEVICE_COUNT = 32  # Of each kind. Half of a vendor's are in groups of four.
RECOVERY_TIMEOUT_S = 180


def create_group_ids(kind: str) -> dict[str, str | None]:
    return {f"{kind}-{index}": f"g{index // 8}" if index % 2 else None for index in range(DEVICE_COUNT)}


def create_installed_profiles(index: int) -> list[Profile]:
    """Returns no limit, a circuit's, a permanent default, or a default that alternates between 16 A and 8 A."""
    now = int(time.time())
    default = Profile(1, "TxDefaultProfile", 0, 0, math.inf, 16)
    lower = [
        Profile(2 + level, "TxDefaultProfile", 1 + level, now + 240 * level, now + 240 * level + 60, 8) for level in range(8)
    ]
    choices: list[list[Profile]] = [[], [Profile(1, MAX_PURPOSES[index % 2], 0, 0, math.inf, 16)], [default], [default, *lower]]
    return choices[index // 2 % 4]


class EquipmentRun:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.seed, self.deadline, self.loss_time = cluster, seed, math.inf, math.inf
        self.cloud = VendorCloud(cluster, create_group_ids("batch"))
        self.vendor = OpenAdrVendor(cluster, "openadr", create_group_ids("openadr"))
        self.group_ids = {f"ocpp-{index}": None for index in range(DEVICE_COUNT)} | self.cloud.group_ids | self.vendor.group_ids
        self.regions = {device_id: REGIONS[2 * int(device_id.split("-")[1]) // DEVICE_COUNT] for device_id in self.group_ids}
        self.chargers: dict[str, Charger] = {}
        self.exemptions: list[tuple[str, str, float, float]] = []  # Tuples (device_id, site, acknowledgement, removal).
        # When each device was removed or at another connector.
        self.unenrolled_periods: dict[str, list[tuple[float, float]]] = defaultdict(list)
        self.counts: Counter[str] = Counter()
        self.violations: list[str] = []
        connectors: list[tuple[str, str, int, Json]] = [
            ("ocpp", "ocpp", 2, {"qualified_models": [MODEL]}),
            ("batch", "vendor_cloud", 1, {"url": self.cloud.url, "requests_per_s": 10, "batch_size": 20}),
            ("openadr", "openadr_vtn", 1, {}),
        ]
        self.process_ids = {
            (name, region): cluster.add_connector(name, kind, count, settings, region)
            for name, kind, count, settings in connectors
            for region in REGIONS
        }

    def import_devices(self, device_ids: list[str], has_connector: bool = True) -> Json:
        rows = []
        for device_id in device_ids:
            kind = device_id.split("-")[0]
            appliance = "ev_charger,7.2" if kind == "ocpp" else "water_heater,3.6"
            route = f"{kind},{self.group_ids[device_id] or ''}" if has_connector else ","
            rows.append(f"{device_id},{self.regions[device_id]},{appliance},{route}\n")
        body = "device_id,region,device_type,rated_kw,connector,vendor_group\n" + "".join(rows)
        return self.send_committed("/v1/devices", body)

    def send_committed(self, path: str, body: Json | str) -> Json:
        """Repeats a change of the registry until it is decided, or waits only for the release of equipment."""
        key = os.urandom(16).hex()

        def find_response() -> Json:
            response = self.cluster.send_request("POST", path, body, key=key)
            is_decided = response["http_status"] in (200, 400, 404, 409) and response.get("outcome") not in ("pending", "unknown")
            return response if is_decided or "has yet to confirm a release" in response.get("detail", "") else {}

        require_condition(response := wait_until(find_response, 400, 1), f"path={path} is not decided")
        return response

    def connect_equipment(self) -> None:
        require_condition(self.import_devices(list(self.group_ids))["http_status"] == 200, "The import has failed")
        for row in export_credentials(self.cluster, [f"ocpp-{index}" for index in range(DEVICE_COUNT)]):
            device_id, index = row["device_id"], int(row["device_id"].split("-")[1])
            process_ids, version = self.process_ids["ocpp", self.regions[device_id]], ("ocpp1.6", "ocpp2.0.1")[index % 2]
            self.chargers[device_id] = Charger(
                self.cluster, device_id, row["key"], process_ids, version, create_installed_profiles(index), index % 5 == 0
            )
        Thread(target=self.vendor.run_meters, daemon=True).start()
        for region in REGIONS:
            Thread(target=self.vendor.run_polls, args=self.process_ids["openadr", region], daemon=True).start()

        def count_candidates() -> int:
            preview = self.cluster.send_request("POST", "/v1/event-previews", {"target_mw": 0.01, "duration_s": 600})
            return sum(region.get("candidate_count") or 0 for region in preview.get("regions", []))

        require_condition(wait_until(lambda: count_candidates() == len(self.group_ids), 120, 2), "A device is no candidate")

    def run_event(self, generator: random.Random) -> None:
        event_id = f"E{generator.getrandbits(32)}"
        body = {"event_id": event_id, "target_mw": 0.3, "duration_s": 1200, "priority": 95, "confirm": True}
        response = self.cluster.send_until_decided("POST", "/v1/events", body)
        time.sleep(generator.uniform(15, 45) if response["http_status"] == 200 else 3)
        self.counts["event"] += response["http_status"] == 200
        self.cluster.send_until_decided("POST", f"/v1/events/{event_id}/cancel", {"ramp_s": generator.choice([0, 20])})
        time.sleep(generator.uniform(5, 20))

    def run_exemption(self, generator: random.Random) -> None:
        device_id = generator.choice(list(self.group_ids))
        site = generator.choice(["center", "center", self.regions[device_id]])
        body = {"kind": "exemption", "reason": "medical", "device_ids": [device_id]}
        response = self.cluster.send_until_decided("POST", "/v1/exemptions", body, time.time() + 45, site=site)
        acknowledgement_time = time.time()
        time.sleep(generator.uniform(5, 45))
        if response.get("outcome") == "acknowledged":
            self.exemptions.append((device_id, site, acknowledgement_time, time.time()))
        if exemption_id := response.get("exemption_id"):
            for api_site in dict.fromkeys([site, "center"]):
                self.cluster.send_until_decided("DELETE", f"/v1/exemptions/{exemption_id}", site=api_site)

    def change_device(self, device_ids: list[str], generator: random.Random) -> None:
        """Moves a device, removes it or takes it from its connector, and undoes that after a while."""
        device_id, action = generator.choice(device_ids), generator.choice(["move", "move", "removal", "connector change"])
        if action == "move":
            for _ in range(2):
                destination = REGIONS[1 - REGIONS.index(self.regions[device_id])]
                response = self.send_committed("/v1/device-moves", {"device_ids": [device_id], "destination_region": destination})
                if response["http_status"] == 200:
                    self.regions[device_id] = destination
                    self.counts[action] += 1
                    if charger := self.chargers.get(device_id):
                        charger.process_ids = self.process_ids["ocpp", destination]
                time.sleep(generator.uniform(5, 30))
            return
        start_time = time.time()
        if action == "removal":
            response = self.send_committed("/v1/device-removals", {"device_ids": [device_id]})
        else:
            response = self.import_devices([device_id], has_connector=False)
        self.counts[action] += response["http_status"] in (200, 202)
        time.sleep(generator.uniform(5, 40))
        require_condition(
            wait_until(lambda: self.import_devices([device_id])["http_status"] in (200, 202), RECOVERY_TIMEOUT_S, 2),
            f"device_id={device_id} cannot be enrolled again",
        )
        self.unenrolled_periods[device_id].append((start_time, time.time()))
        if charger := self.chargers.get(device_id):
            charger.key = wait_until(partial(export_credentials, self.cluster, [device_id]), RECOVERY_TIMEOUT_S, 1)[0]["key"]

    def reconnect_charger(self, generator: random.Random) -> None:
        EVENT_LOOP.call_soon_threadsafe(generator.choice(list(self.chargers.values())).close_connection)
        time.sleep(generator.expovariate(0.3))

    def inject_fault(self, site: str, process_ids: list[str], generator: random.Random) -> None:
        time.sleep(generator.uniform(5, 30))
        cluster, process_id = self.cluster, generator.choice(process_ids)
        action, duration_s = generator.choice(["kill", "pause", "cut"]), generator.choice([2, 8, 20])
        with cluster.site_locks[site]:
            cluster.record_entry("fault", process_id=process_id, action=action, duration_s=duration_s)
            self.counts[f"{action} of a {'node' if process_id in cluster.zones else 'connector'}"] += 1
            if action == "kill":
                cluster.kill_node(process_id)
                time.sleep(duration_s)
                cluster.start_node(process_id)
            elif action == "pause":
                cluster.signal_node(process_id, signal.SIGSTOP)
                time.sleep(duration_s)
                cluster.signal_node(process_id, signal.SIGCONT)
            else:
                others = [node_id for node_id in cluster.list_node_ids() if node_id != process_id]
                cluster.set_rules(
                    process_id, [cluster.create_rule([process_id], others), cluster.create_rule(others, [process_id])]
                )
                time.sleep(duration_s)
                cluster.set_rules(process_id, [])
            if process_id in cluster.zones:
                wait_until(partial(cluster.is_node_ready, process_id), RECOVERY_TIMEOUT_S, 1)

    def restore_region(self) -> None:
        time.sleep((self.deadline - time.time()) * 0.4)
        with self.cluster.site_locks["center"], self.cluster.site_locks["north"]:
            time.sleep(MAX_ARCHIVE_LAG_S)
            self.loss_time = self.cluster.record_entry("fault", action="lose_site", site="north")["time"]
            restore_sites(self.cluster, ["north"], lambda: None)
        self.counts["restore"] += 1

    def repeat_action(self, action: Callable[[random.Random], None], index: int) -> None:
        generator = random.Random(f"{self.seed}-{index}")
        while time.time() < self.deadline:
            action(generator)

    def run_load(self, duration_s: int) -> None:
        self.deadline = time.time() + duration_s
        actions: list[Callable[[random.Random], None]] = [self.run_event, self.reconnect_charger, *[self.run_exemption] * 12]
        actions += [partial(self.change_device, list(self.group_ids)[index::5]) for index in range(5)]
        actions += [partial(self.inject_fault, site, node_ids) for site, node_ids in self.cluster.node_ids.items()]
        for region in REGIONS:
            process_ids = [process_id for key, ids in self.process_ids.items() if key[1] == region for process_id in ids]
            actions.append(partial(self.inject_fault, region, process_ids))
        tasks: list[Callable[[], None]] = [partial(self.repeat_action, action, index) for index, action in enumerate(actions)]
        tasks += [self.restore_region, partial(self.cloud.run_faults, self.seed, self.deadline)]
        executor = ThreadPoolExecutor(len(tasks))
        for future in as_completed([executor.submit(task) for task in tasks]):
            future.result()

    def is_in_lost_period(self, acknowledgement_time: float) -> bool:
        """Returns whether the lost region may have had a change only on its own disks."""
        return self.loss_time - MAX_ARCHIVE_LAG_S <= acknowledgement_time <= self.loss_time + 1

    def list_curtailed_times(self, device_id: str) -> list[float]:
        if charger := self.chargers.get(device_id):
            return charger.limited_times
        if device_id in self.vendor.group_ids:
            return self.vendor.curtailed_times[device_id]
        changes = [*self.cloud.schedules[device_id], (time.time(), None)]
        periods = [
            (max(start, schedule["start_ms"] / 1000), min(end, schedule["end_ms"] / 1000))
            for (start, schedule), (end, _) in zip(changes, changes[1:])
            if schedule
        ]
        return [start + step / 5 for start, end in periods for step in range(math.ceil(5 * (end - start)))]

    def check_exemptions(self) -> None:
        for device_id, site, start, end in self.exemptions:
            if site == "north" and self.is_in_lost_period(start):
                end = min(end, self.loss_time)
            times = self.list_curtailed_times(device_id)
            self.counts[f"exemption of a device that is ever curtailed, {device_id.split('-')[0]}"] += bool(times)
            if overlap := [curtailed for curtailed in times if start <= curtailed <= end]:
                self.violations.append(
                    f"device_id={device_id} is exempt at site={site} from {start}, and curtailed at {overlap[0]}"
                )

    def list_unreleased(self) -> list[str]:
        now = time.time()
        return [device_id for device_id in self.group_ids if max(self.list_curtailed_times(device_id), default=0) > now - 2] + [
            device_id
            for device_id, charger in self.chargers.items()
            if charger.is_suspended or charger.profiles.profiles != charger.installed_profiles.profiles
        ]

    def check_final_states(self) -> None:
        wait_until(lambda: not self.list_unreleased(), RECOVERY_TIMEOUT_S, 1)
        self.violations += [f"device_id={device_id} has not returned to its own limits" for device_id in self.list_unreleased()]
        self.violations += [
            f"device_id={device_id} exceeded its own limit at {charger.excess_times[0]}"
            for device_id, charger in self.chargers.items()
            if charger.excess_times
        ]

    def list_acknowledged_readings(self, device_id: str) -> dict[int, int]:
        """Returns the energy by start. The batch API has no acknowledgement, so each interval at that connector counts."""
        if charger := self.chargers.get(device_id):
            times = dict(charger.acknowledgement_times)
            return {
                start: charger.registers[end] - charger.registers[start]
                for start in times
                if (end := start + READING_INTERVAL_S) in times
                and not any(self.is_in_lost_period(times[key]) for key in (start, end))
            }
        if device_id in self.vendor.group_ids:
            return {
                key[1]: self.vendor.readings[key]
                for key, acknowledgement_time in list(self.vendor.acknowledgement_times.items())
                if key[0] == device_id and not self.is_in_lost_period(acknowledgement_time)
            }
        return {
            start: READING_INTERVAL_S - self.cloud.count_curtailed_seconds(device_id, start)
            for start in range(self.cloud.start_s, int(self.deadline), READING_INTERVAL_S)
            if not any(first - READING_INTERVAL_S < start < last for first, last in self.unenrolled_periods[device_id])
        }

    def check_readings(self) -> None:
        """An imported estimate counts only where no reading is stored, and a true value conflicts only with a wrong one."""
        for device_id in sorted(self.group_ids):
            readings = {
                start: energy for start, energy in self.list_acknowledged_readings(device_id).items() if start < self.deadline
            }
            self.counts[f"reading, {device_id.split('-')[0]}"] += len(readings)
            self.counts["reading of a device that was ever unenrolled"] += len(readings) * bool(
                self.unenrolled_periods[device_id]
            )
            for quality, problem_count in (("estimated", "counted_count"), ("actual", "conflict_count")):
                rows = [
                    f"{device_id},{format_time(start)},{READING_INTERVAL_S},{energy},{quality}\n"
                    for start, energy in readings.items()
                ]
                body = "device_id,interval_start,interval_seconds,energy_wh,quality\n" + "".join(rows)
                report = self.cluster.send_required("POST", "/v1/readings", body)
                if report[problem_count]:
                    self.violations.append(
                        f"device_id={device_id} has {problem_count}={report[problem_count]} with quality={quality}"
                    )


def run_checks(options: argparse.Namespace, output_directory: str) -> int:
    cluster = Cluster(options.launcher, REGIONS, 3, 3, 0, 0, SETTINGS, output_directory)
    try:
        run = EquipmentRun(cluster, options.seed)
        cluster.start_cluster()
        run.connect_equipment()
        run.run_load(options.duration_s)
        cluster.send_required("POST", "/v1/cancel-all", {})
        run.check_final_states()
        run.check_exemptions()
        run.check_readings()
        run.violations += [f"process_id={name} has exited" for name, process in cluster.processes.items() if process.poll()]
    finally:
        cluster.stop_cluster()
    print(*(f"{count:6} {name}" for name, count in sorted(run.counts.items())), sep="\n")
    print(*(f"VIOLATION: {violation}" for violation in run.violations), sep="\n")
    require_condition(run.violations or all(run.counts.values()), "A kind of case has not occurred")
    return 1 if run.violations else 0


def run_equipment() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--launcher", default=str(Path(__file__).resolve().parent.parent / "gridshed"), help="the build to test")
    parser.add_argument("--output-directory", help="keeps history.jsonl and the processes' logs")
    parser.add_argument("--seed", type=int, default=1, help="selects the requests and faults; the threads' order varies")
    parser.add_argument("--duration-s", type=int, default=360, help="of the requests and faults")
    options = parser.parse_args()
    subprocess.run([options.launcher, "--version"], check=True)  # A build may need the network.
    enter_private_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with tempfile.TemporaryDirectory(prefix="gridshed-record-") as temporary_directory:
        try:
            return run_checks(options, options.output_directory or temporary_directory)
        except (Exception, KeyboardInterrupt):
            traceback.print_exc()
            return 2


if __name__ == "__main__":
    exit_status = run_equipment()
    sys.stdout.flush()
    os._exit(exit_status)  # Requests to the stopped cluster may still be waiting.
