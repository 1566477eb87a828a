#!/usr/bin/env python3
"""Follows the upgrade and the procedures of docs/tasks/backup.md and runbooks.md on one cluster that runs from bundles.

The earlier release records payments, premises meters, a connector, a held request, a sealed event and an added region.
Each procedure is preceded by new changes, and must keep every acknowledged one.
Usage: [PROCEDURES=NAME,NAME] manual_procedures.py OLD_LAUNCHER NEW_LAUNCHER
"""
import csv
import os
import shutil
import sys
import time
import uuid
from pathlib import Path
from typing import Any

import yaml

from bundle_cluster import TIMEOUT_S, BundleCluster
from harness import READING_INTERVAL_S, report_check, require_condition, run_test, wait_until
from mqtt_fleet import Device
from payments import format_time
from sealed_events import are_events_sealed, send_until_answered

DEVICE_COUNT = 12
METER_INTERVAL_S = 15 * READING_INTERVAL_S
METER_START_S = (int(time.time()) // 3600 - 2) * 3600
SETTINGS = {"approval": {"threshold_mw": 0.5, "timeout": "PT8H"}}


class ProcedureTest:
    def __init__(self, cluster: BundleCluster) -> None:
        self.cluster = cluster
        self.devices: list[Device] = []
        self.change_count = 0
        self.revoked_token = ""
        self.expected: dict[str, Any] = {}

    def call_api(self, method: str, path: str, body: Any = None, **options: Any) -> dict[str, Any]:
        response = send_until_answered(self.cluster, method, path, body, key=uuid.uuid4().hex, **options)
        require_condition(response["http_status"] in (200, 201), f"{method} {path}: {response}")
        return response

    def import_devices(self, rows: list[str]) -> None:
        self.call_api(
            "POST",
            "/v1/devices",
            "device_id,region,home_id,connector,device_type,rated_kw\n" + "".join(f"{row},water_heater,3.6\n" for row in rows),
        )

    def connect_devices(self) -> None:
        """Every second device uses the connector."""
        cluster = self.cluster
        self.import_devices([f"d{index},north,H{index},{'edge' * (index % 2)}" for index in range(DEVICE_COUNT)])
        for row in csv.DictReader(self.call_api("POST", "/v1/credential-exports", {})["text"].splitlines()):
            device = Device(cluster, row["device_id"], row["key"], "north", sends_status=True)
            if int(row["device_id"][1:]) % 2:
                device.bootstrap_ports = device.ports = [cluster.ports[cluster.connector_ids[0]]]
            self.devices.append(device)
        require_condition(not self.list_unserved_devices(), "The devices did not sync")

    def list_unserved_devices(self) -> list[str]:
        for device in self.devices:
            device.clock = None
        wait_until(lambda: all(device.clock for device in self.devices), TIMEOUT_S)
        return [device.device_id for device in self.devices if not device.clock]

    def start_run(self) -> int:
        run_number = int(self.call_api("POST", "/v1/payment-runs", {})["run"])
        is_ready = wait_until(lambda: self.call_api("GET", f"/v1/payment-runs/{run_number}")["state"] == "ready", TIMEOUT_S)
        require_condition(is_ready, f"{run_number=} did not finish")
        return run_number

    def publish_event(self, event_id: str) -> None:
        self.call_api(
            "POST",
            "/v1/events",
            {"event_id": event_id, "target_mw": 0.02, "duration_s": 600, "confirm": True, "scope": {"regions": ["north"]}},
        )
        require_condition(
            wait_until(lambda: any(device.is_curtailing for device in self.devices), TIMEOUT_S), "No device curtails"
        )
        time.sleep(2 * READING_INTERVAL_S)
        self.call_api("POST", f"/v1/events/{event_id}/cancel", {"immediate": True})
        time.sleep(2 * READING_INTERVAL_S)
        self.call_api("POST", f"/v1/events/{event_id}/results", {})

    def populate_cluster(self) -> None:
        cluster = self.cluster
        cluster.run_cli("connector", "add", "edge", "--kind", "mqtt", "--base-port", cluster.first_port + 100)
        cluster.run_cli(
            "region", "add", "west", "--hosts", "127.0.0.1", "--time-zone", "UTC", "--base-port", cluster.first_port + 40
        )
        cluster.install_bundles("--with-logs", "--site", "west")
        cluster.install_bundles("--node", cluster.connector_ids[0])
        cluster.start_site("west")
        cluster.start_node(cluster.connector_ids[0])
        cluster.wait_for_region_state("west", "ready", TIMEOUT_S)
        cluster.run_cli(
            "program", "set", "default", "--usd-per-kwh", 1, "--usd-per-event", 2, "--rates-from", "2020-01-01T00:00Z"
        )
        self.connect_devices()
        self.publish_event("paid")
        cluster.run_cli("payment", "approve", self.start_run())
        require_condition(self.call_api("GET", "/v1/payment-runs/1")["amount_cents"] > 0, "The run pays nothing")
        require_condition(wait_until(lambda: are_events_sealed(cluster), TIMEOUT_S), "The event is not sealed")
        tomorrow = {"duration_s": 600, "start": format_time(time.time() + 86400), "confirm": True}
        self.call_api("POST", "/v1/events", {"event_id": "tomorrow", "target_mw": 0.01, **tomorrow})
        held = cluster.send_request("POST", "/v1/events", {"event_id": "held", "target_mw": 1, **tomorrow})
        require_condition("approval_id" in held, f"The request is not held: {held}")
        issued = self.call_api("POST", "/v1/tokens", {"principal": "dismissed", "role": "dispatcher"})
        self.call_api("DELETE", "/v1/tokens/" + issued["token_id"])
        self.revoked_token = issued["token"]

    def add_changes(self) -> None:
        """Adds a device to each region, a meter with a reading, and exemptions at the center and at a region."""
        self.change_count += 1
        number = self.change_count
        self.import_devices([f"{region}-d{number},{region},{region}-H{number}," for region in self.cluster.regions])
        self.call_api("POST", "/v1/meters", f"meter_id,home_id,account_id\nM{number},north-H{number},A{number}\n")
        row = f"M{number},{format_time(METER_START_S)},{METER_INTERVAL_S},{number}\n"
        self.call_api("POST", "/v1/readings", "meter_id,interval_start,interval_seconds,energy_wh\n" + row)
        self.call_api("POST", "/v1/exemptions", {"home_ids": [f"west-H{number}"], "reason": f"center {number}"})
        self.call_api("POST", "/v1/exemptions", {"home_ids": [f"north-H{number}"], "reason": f"north {number}"}, site="north")
        is_merged = wait_until(lambda: f"north {number}" in self.list_reasons("center"), TIMEOUT_S)
        require_condition(is_merged, "The center did not merge the region's exemption")
        self.expected = self.read_state()

    def list_reasons(self, site: str) -> list[str]:
        return sorted(item["reason"] for item in self.call_api("GET", "/v1/exemptions?limit=1000", site=site)["items"])

    def read_state(self) -> dict[str, Any]:
        def read_path(path: str) -> dict[str, Any]:
            return self.call_api("GET", path)

        devices = csv.DictReader(read_path("/v1/device-exports")["text"].splitlines())
        period = f"start={format_time(METER_START_S)}&end={format_time(METER_START_S + METER_INTERVAL_S)}"
        return {
            "devices": sorted((row["device_id"], row["region"], row["home_id"], row["connector"]) for row in devices),
            "device counts": {
                item["region"]: (item["device_count"], item["exempt_count"]) for item in read_path("/v1/regions")["regions"]
            },
            **{f"exemptions of {site}": self.list_reasons(site) for site in self.cluster.node_ids},
            "events": sorted((item["event_id"], item["state"]) for item in read_path("/v1/events")["items"]),
            "rows": read_path("/v1/events/paid/results/regions/north/versions/1/pages/0/rows")["rows"],
            "billing": read_path("/v1/payment-runs/1/billing")["text"],
            "held requests": [item["approval_id"] for item in read_path("/v1/approvals")["items"]],
            "premises readings": [
                read_path(f"/v1/readings?home_id=north-H{number + 1}&{period}")["readings"] for number in range(self.change_count)
            ],
            "revoked token": [
                send_until_answered(self.cluster, "GET", "/v1/events", site=site, token=self.revoked_token)["http_status"]
                for site in self.cluster.node_ids
            ],
        }

    def check_changes(self, procedure_name: str) -> None:
        cluster = self.cluster
        for site in cluster.node_ids:
            cluster.wait_for_site(site)
        for region in cluster.regions:
            cluster.wait_for_region_state(region, "ready", TIMEOUT_S)
        state = self.read_state()
        violations = [
            f"{key}: actual={state[key]} {expected=}"
            for key, expected in self.expected.items()
            if not contains_fields(state[key], expected)
        ]
        report_check(cluster, f"{procedure_name}: every acknowledged change stays", len(self.expected), violations)

    def restore_sites(self, sites: list[str], *command: Any) -> str:
        """Returns the command's messages."""
        self.cluster.erase_sites(sites)
        messages: str = self.cluster.run_cli(*command).stderr
        self.cluster.start_restored_sites(sites)
        if "center" in sites:
            self.expected["held requests"] = []
        return messages

    def create_backup(self) -> Path:
        directory = self.cluster.work_directory / f"backup-{self.change_count}"
        self.cluster.run_cli("backup", "create", directory)
        self.cluster.run_cli("backup", "verify", directory)
        return directory

    def exempt_device(self, site: str, reason: str) -> None:
        self.cluster.run_until_success(
            "device", "exempt", "north-d1", "--reason", reason, "--site", site, "--idempotency-key", reason
        )
        for name in ("exemptions of center", "exemptions of north"):
            self.expected[name] = sorted([*self.expected[name], reason])

    def upgrade_cluster(self) -> None:
        cluster = self.cluster
        self.create_backup()
        cluster.launcher = os.path.abspath(sys.argv[2])
        for region in cluster.regions:
            cluster.restart_nodes(cluster.node_ids[region])
        cluster.restart_nodes(cluster.connector_ids)
        cluster.wait_for_site("north")
        row = f"d0,{format_time(METER_START_S)},{READING_INTERVAL_S},1\n"
        status = cluster.send_request("POST", "/v1/readings", "device_id,interval_start,interval_seconds,energy_wh\n" + row)[
            "http_status"
        ]
        report_check(
            cluster, "the earlier center treats an upgraded region as cut off", 1, [] if status == 503 else [f"{status=}"]
        )
        cluster.restart_nodes(cluster.node_ids["center"])
        cluster.run_until_success("archive", "status", "--verify")

    def replace_node(self, old_id: str = "north-2", new_id: str = "north-4", port_offset: int = 50) -> None:
        cluster = self.cluster
        options = ["--site", "north", "--host", "127.0.0.1", "--base-port", cluster.first_port + port_offset]
        if old_id in cluster.processes:
            cluster.kill_node(old_id, is_disk_erased=True)
        cluster.run_cli("cluster", "add-node", new_id, *options, "--replace", old_id)
        cluster.install_bundles("--node", new_id)
        cluster.start_node(new_id)

    def replace_corrupt_disk(self) -> None:
        self.cluster.kill_node("north-1", is_disk_erased=True)
        self.cluster.start_node("north-1")

    def regain_quorum(self) -> None:
        cluster = self.cluster
        cluster.kill_node("north-3", is_disk_erased=True)
        cluster.stop_node("north-1")
        cluster.run_cli("log", "accept-data-loss", "--node", "north-1", "--data-dir", cluster.get_bundle_directory("north-1"))
        cluster.start_node("north-1")
        require_condition(wait_until(lambda: cluster.is_node_ready("north-1"), TIMEOUT_S), "node_id=north-1 is not ready")
        self.replace_node("north-3", "north-5", port_offset=60)

    def exempt_without_center(self) -> None:
        self.cluster.kill_node("center-1")
        self.exempt_device("north", "cut-off")
        self.cluster.start_node("center-1")
        wait_until(lambda: "cut-off" in self.list_reasons("center"), TIMEOUT_S)

    def repair_archive(self) -> None:
        cluster = self.cluster
        unmounted = cluster.archive_directory.rename(cluster.work_directory / "unmounted")
        # A node can create the directory again before the file exists.
        while not cluster.archive_directory.is_symlink():
            shutil.rmtree(cluster.archive_directory, ignore_errors=True)
            try:
                cluster.archive_directory.symlink_to(cluster.data_directory / "cluster.yaml")
            except FileExistsError:
                pass
        self.exempt_device("center", "outage")
        require_condition(cluster.run_cli("archive", "status", "--verify", is_checked=False).returncode, "The archive works")
        replacement = cluster.work_directory / "replacement"
        replacement.symlink_to(unmounted)
        replacement.replace(cluster.archive_directory)
        cluster.run_until_success("archive", "status", "--verify")

    def refill_damaged_archive(self) -> None:
        cluster = self.cluster
        (cluster.archive_directory / "north/control").rename(cluster.work_directory / "damaged-control")
        cluster.run_until_success("archive", "status", "--verify")

    def change_location(self) -> None:
        """This is also the response to a leaked backup secret."""
        cluster = self.cluster
        earlier_directory, cluster.archive_directory = cluster.archive_directory, cluster.work_directory / "second-archive"
        cluster.archive_directory.mkdir()
        cluster.run_cli("secret", "rotate-backup")
        cluster.update_settings(archive={"url": cluster.archive_directory.as_uri()})
        cluster.run_rolling_restart()
        cluster.run_until_success("archive", "status")
        cluster.run_cli("archive", "adopt", "--from", earlier_directory.as_uri())
        cluster.run_until_success("archive", "status", "--verify")
        shutil.rmtree(earlier_directory.resolve())

    def restore_region(self) -> None:
        self.restore_sites(["north"], "archive", "restore", "--site", "north")

    def restore_center(self) -> None:
        self.restore_sites(["center"], "archive", "restore", "--site", "center")

    def restore_center_and_region(self) -> None:
        self.restore_sites(["center", "north"], "archive", "restore", "--site", "center,north")

    def restore_site_on_old_disks(self) -> None:
        cluster = self.cluster
        cluster.stop_node("west-1")
        disk_copy = shutil.copytree(cluster.get_node_directory("west-1"), cluster.work_directory / "disk-copy")
        cluster.start_node("west-1")
        cluster.wait_for_site("west")
        self.add_changes()
        cluster.erase_sites(["west"])
        disk_copy.rename(cluster.get_node_directory("west-1"))
        cluster.start_node("west-1")
        cluster.wait_for_region_state("west", "cell_rolled_back", TIMEOUT_S)
        self.restore_sites(["west"], "archive", "restore", "--site", "west")

    def restore_from_damaged_archive(self) -> None:
        cluster = self.cluster
        cluster.erase_sites(["west"])
        max((cluster.archive_directory / "west/control/records").glob("0*")).write_bytes(bytes(100))
        require_condition(
            cluster.run_cli("archive", "restore", "--site", "west", is_checked=False).returncode, "No damage was found"
        )
        messages = cluster.run_cli("archive", "restore", "--site", "west", "--accept-data-loss").stderr
        report_check(cluster, "the restore names its loss", 1, [] if "west/control after" in messages else [messages])
        cluster.start_restored_sites(["west"])

    def rebuild_region_without_archive(self) -> None:
        self.cluster.erase_sites(["west"])
        shutil.rmtree(self.cluster.archive_directory / "west")
        self.cluster.run_cli("region", "init-cell", "west")
        self.cluster.start_restored_sites(["west"])

    def restore_backup_with_archive(self) -> None:
        backup = self.create_backup()
        self.add_changes()
        self.restore_sites(list(self.cluster.node_ids), "backup", "restore", backup)

    def return_to_backup(self) -> None:
        """Billing has paid a run that the backup lacks."""
        cluster = self.cluster
        self.publish_event("unbilled")
        self.expected = self.read_state()
        backup = self.create_backup()
        billed_file, rest_file = cluster.work_directory / "billed.csv", cluster.work_directory / "rest.csv"
        run_number = self.start_run()
        billed_to = format_time(time.time())
        cluster.run_cli("payment", "reconcile", run_number, "--no-exports", "--output", billed_file)
        require_condition(len(billed_file.read_text().splitlines()) > 1, "The lost run pays nothing")
        sites = list(cluster.node_ids)
        cluster.erase_sites(sites)
        shutil.rmtree(cluster.archive_directory)
        cluster.archive_directory.mkdir()
        messages = cluster.run_cli("backup", "restore", backup, "--ignore-archive").stderr
        report_check(cluster, "the restore names its loss", 1, [] if "Every change after" in messages else [messages])
        cluster.start_restored_sites(sites)
        self.expected["held requests"] = []
        for region in cluster.regions:
            cluster.wait_for_region_state(region, "ready", TIMEOUT_S)
        cluster.run_cli("payment", "reconcile", self.start_run(), billed_file, "--billed-to", billed_to, "--output", rest_file)
        report_check(cluster, "the lost run is not paid again", 1, rest_file.read_text().splitlines()[1:])

    def run_drill(self) -> None:
        """Other ports stand for other hosts. The restored copy must have the state, and leave the running cluster as it is."""
        production = self.cluster
        drill = BundleCluster(production.launcher, {})
        try:
            for directory in (drill.data_directory, drill.archive_directory, drill.work_directory / "hosts"):
                shutil.rmtree(directory)
            shutil.copytree(production.data_directory, drill.data_directory)
            # A region's readings refer to its control log, which is therefore copied later.
            for log_directory in sorted(production.archive_directory.glob("*/*"), reverse=True):
                target = drill.archive_directory / log_directory.relative_to(production.archive_directory)
                shutil.copytree(log_directory, target, ignore=shutil.ignore_patterns("tmp"))
            config = yaml.safe_load((drill.data_directory / "cluster.yaml").read_text())
            for node in config["nodes"]:
                node["base_port"] += drill.first_port - production.first_port
            (drill.data_directory / "cluster.yaml").write_text(yaml.safe_dump({**config, "connectors": []}, sort_keys=False))
            drill.update_settings(archive={"url": drill.archive_directory.as_uri()})
            sites = list(production.node_ids)
            drill.run_cli("archive", "restore", "--site", ",".join(sites), "--drill")
            drill.start_restored_sites(sites)
            rehearsal = ProcedureTest(drill)
            rehearsal.change_count, rehearsal.revoked_token = self.change_count, self.revoked_token
            rehearsal.expected = {**self.expected, "held requests": []}
            rehearsal.check_changes("the drill's copy")
        finally:
            drill.stop_cluster()
        production.run_cli("archive", "status")

    def replace_authority(self) -> None:
        for command in ("add-authority", "issue", "retire-authority"):
            self.cluster.run_cli("certificate", command)
            self.cluster.run_rolling_restart()

    def run_procedures(self) -> None:
        procedures = [
            self.replace_node,
            self.restore_region,
            self.restore_center,
            self.restore_center_and_region,
            self.restore_site_on_old_disks,
            self.restore_from_damaged_archive,
            self.rebuild_region_without_archive,
            self.restore_backup_with_archive,
            self.return_to_backup,
            self.run_drill,
            self.replace_corrupt_disk,
            self.regain_quorum,
            self.exempt_without_center,
            self.repair_archive,
            self.refill_damaged_archive,
            self.change_location,
            self.replace_authority,
        ]
        if selected_names := os.environ.get("PROCEDURES"):
            procedures = [getattr(self, name) for name in selected_names.split(",")]
        self.populate_cluster()
        for procedure in [self.upgrade_cluster, *procedures]:
            self.add_changes()
            procedure()
            self.check_changes(procedure.__name__)
            report_check(self.cluster, f"{procedure.__name__}: devices synchronize", DEVICE_COUNT, self.list_unserved_devices())


def contains_fields(actual: Any, expected: Any) -> bool:
    """Tests for equality, except that an object may have gained fields in the later release."""
    if isinstance(expected, dict):
        return all(key in actual and contains_fields(actual[key], value) for key, value in expected.items())
    if isinstance(expected, list):
        return len(actual) == len(expected) and all(map(contains_fields, actual, expected))
    return bool(actual == expected)


if __name__ == "__main__":
    run_test(lambda cluster: ProcedureTest(cluster).run_procedures(), lambda: BundleCluster(sys.argv[1], SETTINGS))
