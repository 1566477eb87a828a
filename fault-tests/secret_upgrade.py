#!/usr/bin/env python3
"""Takes devices through an upgrade, moves, rotations and restores, on nodes that have only their bundles. Then tests approvals.

Usage: secret_upgrade.py OLD_LAUNCHER NEW_LAUNCHER
"""
import csv
import os
import shutil
import signal
import subprocess
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import yaml

from harness import Cluster, report_check, require_condition, run_test, wait_until
from mqtt_fleet import Device
from payment_ledger import call_api, restart_center_leader
from site_loss import restore_sites


class BundledCluster(Cluster):
    def start_node(self, node_id):
        """Runs the node from a new bundle, with the logs and the archive of the administration directory."""
        bundle = self.work_directory / "bundles" / node_id
        shutil.rmtree(bundle, ignore_errors=True)
        self.run_cli("cluster", "bundle", "--node", node_id, "--output", bundle.parent)
        for name in ("nodes", "archive"):
            (self.data_directory / name).mkdir(exist_ok=True)
            (bundle / name).symlink_to(self.data_directory / name)
        command = [self.launcher, "server", "--supervised", "--config", bundle / "cluster.yaml", "--node", node_id]
        environment = {**os.environ, "GRIDSHED_JAVA_OPTIONS": "-Xms64m -Xmx512m -XX:TieredStopAtLevel=1"}
        with open(self.work_directory / f"{node_id}.log", "ab") as log:
            self.processes[node_id] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment)


class SecretTest:
    def __init__(self, cluster):
        self.cluster, self.devices, self.revoked_keys = cluster, {}, set()

    def install_keys(self):
        """Returns the identifiers of the devices whose key is new."""
        changed_ids = []
        for row in csv.DictReader(call_api(self.cluster, "POST", "/v1/credential-exports", {})["text"].splitlines()):
            previous = self.devices.get(row["device_id"])
            if previous and previous.key == row["key"]:
                continue
            if previous:
                previous.stop_device()
                self.revoked_keys.add((previous.device_id, previous.key))
            self.devices[row["device_id"]] = Device(self.cluster, row["device_id"], row["key"], row["region"], True)
            changed_ids.append(row["device_id"])
        return changed_ids

    def check_keys(self, phase):
        report_check(self.cluster, f"{phase}: exported keys are the installed ones", len(self.devices), self.install_keys())
        revoked = [Device(self.cluster, *login, region, True) for login in self.revoked_keys for region in self.cluster.regions]
        for device in self.devices.values():
            device.clock = None
        wait_until(lambda: all(device.clock for device in self.devices.values()), 45)
        unserved_ids = [device_id for device_id, device in self.devices.items() if not device.clock]
        report_check(self.cluster, f"{phase}: an installed key synchronizes", len(self.devices), unserved_ids)
        if revoked:
            served_ids = wait_until(lambda: [device.device_id for device in revoked if device.clock], 3)
            report_check(self.cluster, f"{phase}: a revoked key gets no state", len(revoked), served_ids)
        for device in revoked:
            device.stop_device()

    def change_devices(self, prefix):
        """Enrolls 8 devices. Of these and of each earlier 8, it moves some, and rotates some before or after the move."""
        step = len(self.devices) // 8
        self.cluster.import_devices([(f"{prefix}-{index}", self.cluster.regions[index % 2], "") for index in range(8)])
        self.install_keys()
        device_ids = sorted(self.devices)
        self.rotate_keys(device_ids[step::8])
        for destination, offset in (("south", 0), ("north", 1)):
            self.cluster.run_cli("device", "move", "--to", destination, *device_ids[(step + offset) % 3 :: 3], is_checked=False)
        self.check_keys(f"moves with {prefix}")
        self.rotate_keys(device_ids[step + 3 :: 8])
        self.check_keys(f"rotations with {prefix}")

    def rotate_keys(self, device_ids):
        self.cluster.run_cli("device", "rotate-key", *device_ids, is_checked=False)
        report_check(self.cluster, "only rotated keys change", len(self.devices), sorted({*self.install_keys()} ^ {*device_ids}))

    def restart_sites(self):
        for site in [*self.cluster.regions, "center"]:
            for node_id in self.cluster.node_ids[site]:
                self.cluster.kill_node(node_id)
            self.cluster.start_site(site)
        require_condition(wait_until(lambda: all(map(self.cluster.is_node_ready, self.cluster.ports)), 90), "A node is not ready")

    def restore_site(self, site):
        for node_id in self.cluster.node_ids[site]:
            self.cluster.kill_node(node_id, is_disk_erased=True)
        restore_sites(self.cluster, [site])

    def check_secrets(self):
        cluster = self.cluster
        self.change_devices("old")
        cluster.launcher = sys.argv[2]
        config_file = cluster.data_directory / "cluster.yaml"
        config = yaml.safe_load(config_file.read_text())
        config["settings"] = {**(config.get("settings") or {}), "approval": {"threshold_mw": 0.025}}
        config_file.write_text(yaml.safe_dump(config, sort_keys=False))
        self.restart_sites()
        self.check_keys("upgrade")
        self.change_devices("upgraded")
        cluster.run_cli("secret", "rotate-all")
        self.restart_sites()
        self.check_keys("rotate-all")
        self.change_devices("rotated")
        for site in ("south", "center"):
            self.restore_site(site)
            self.check_keys(f"restore of {site}")
        cluster.run_cli("secret", "retire-token")
        self.restart_sites()
        statuses = {node: cluster.send_request("GET", "/v1/events", node_id=node)["http_status"] for node in cluster.ports}
        report_check(cluster, "a retired token is refused", len(statuses), [node for node in statuses if statuses[node] != 401])
        cluster.token = (cluster.data_directory / "secrets/admin.token").read_text().strip()
        self.change_devices("restored")

    def create_event(self, target_mw):
        """Repeats the request under one idempotency key until it is acknowledged or pending."""
        request, key = {"target_mw": target_mw, "duration_s": 600, "restore_window_s": 0, "confirm": True}, uuid.uuid4().hex

        def send_attempt():
            response = self.cluster.send_request("POST", "/v1/events", request, key=key)
            return response if response["http_status"] in (200, 202) else None

        return wait_until(send_attempt, 60)

    def check_approvals(self):
        cluster = self.cluster
        approver_token = cluster.run_cli("token", "create", "approver", "--role", "dispatcher").stdout.strip()
        held, rejected = (f"/v1/approvals/{self.create_event(0.05)['approval_id']}" for _ in range(2))
        statuses = [cluster.send_request("POST", held + "/approve", {})["http_status"]]
        restart_center_leader(cluster)
        call_api(cluster, "POST", rejected + "/reject")
        self.restore_site("center")
        curtailed_ids = [device_id for device_id, device in self.devices.items() if device.curtailed_periods]
        report_check(cluster, "no curtailment precedes the approval", len(self.devices), curtailed_ids)
        cluster.token = approver_token
        call_api(cluster, "POST", held + "/approve", {})
        statuses.append(cluster.send_request("POST", rejected + "/approve", {})["http_status"])
        report_check(cluster, "own and rejected requests are refused", 2, [str(status) for status in statuses if status != 409])
        is_curtailing = wait_until(lambda: any(device.is_curtailing for device in self.devices.values()), 60)
        report_check(cluster, "an approved event curtails", 1, [] if is_curtailing else ["No device curtails"])
        call_api(cluster, "POST", "/v1/cancel-all", {"immediate": True})
        wait_until(lambda: not any(device.is_curtailing for device in self.devices.values()), 60)
        with ThreadPoolExecutor(12) as executor:
            futures = [executor.submit(self.create_event, 0.01) for _ in range(12)]
            cluster.signal_nodes(["center-1"], signal.SIGSTOP)
            time.sleep(3)
            cluster.signal_nodes(["center-1"], signal.SIGCONT)
        accepted_count = sum("approval_id" not in future.result() for future in futures)
        report_check(cluster, "split events count in the sum", 12, [] if accepted_count == 2 else [f"{accepted_count=}"])


def check_access(cluster):
    test = SecretTest(cluster)
    test.check_secrets()
    test.check_approvals()


if __name__ == "__main__":
    run_test(check_access, lambda: BundledCluster(sys.argv[1], center_count=3))
