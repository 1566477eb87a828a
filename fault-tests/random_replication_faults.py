#!/usr/bin/env python3
"""Runs random faults against the replicated logs of real server processes, under load.

Clients add exemptions at both sites, and import devices and readings. Meanwhile nodes are killed, paused and replaced, and
return with old or empty disks, and snapshots purge the logs. In the end every node must have each acknowledged exemption and
device, every node of the region each acknowledged reading, and the replicas of the center's and the control log equal snapshots.

Exits with 0 if all checks hold, 1 on a violation, and 2 if the set-up failed, or if the run was too short to include every fault
and a snapshot installation in every log. BASE_PORT selects 600 ports, and RECORD_DIRECTORY keeps the history and the nodes' logs.
"""

import argparse
import io
import itertools
import os
import random
import re
import shutil
import signal
import subprocess
import threading
import time
import urllib.parse
import zipfile
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime, timezone
from pathlib import Path

from harness import (
    HOST,
    PORTS_PER_NODE,
    READING_INTERVAL_S,
    Cluster,
    report_check,
    require_condition,
    reserve_ports,
    run_test,
    wait_until,
)

REGION = "north"
LOG_NAMES_BY_SITE = {"center": ["center"], REGION: ["control", "readings"]}
INITIAL_DEVICE_IDS = [f"initial-{index}" for index in range(50)]
READINGS_HEADER = "device_id,interval_start,interval_seconds,energy_wh\n"
RECOVERY_TIMEOUT_S = 180
FAULT_WEIGHTS = {"restart_node": 3, "pause_node": 2, "erase_disk": 3, "roll_back_disk": 3, "replace_node": 1, "restart_site": 1}


class RecoveryError(Exception):
    """A site did not recover from a fault."""


class Workload:
    """One client thread per kind of change. Each records what was acknowledged."""

    def __init__(self, cluster):
        self.cluster, self.is_stopped = cluster, threading.Event()
        self.acknowledged_counts = Counter()
        self.exemption_reasons, self.device_ids, self.reading_rows = set(), set(INITIAL_DEVICE_IDS), []
        self.first_interval_s = (int(time.time()) // READING_INTERVAL_S - 1) * READING_INTERVAL_S
        changes = [self.import_devices, self.import_readings]
        changes += [lambda number, site=site: self.add_exemption(number, site) for site in LOG_NAMES_BY_SITE]
        self.threads = [threading.Thread(target=self.repeat_change, args=(change,), daemon=True) for change in changes]
        for thread in self.threads:
            thread.start()

    def repeat_change(self, change):
        for number in itertools.count():
            if self.is_stopped.wait(0.2):
                return
            try:
                change(number)
            except ValueError:
                pass  # A killed node has cut its response.

    def add_exemption(self, number, site):
        body = {"device_ids": [random.choice(INITIAL_DEVICE_IDS)], "reason": f"{site}-{number}"}
        if self.cluster.send_request("POST", "/v1/exemptions", body, site=site, timeout_s=5).get("outcome") == "acknowledged":
            self.exemption_reasons.add(body["reason"])
            self.acknowledged_counts[f"exemptions at {site}"] += 1

    def import_devices(self, number):
        device_ids = [f"device-{number}-{index}" for index in range(5)]
        body = "device_id,region,device_type,rated_kw\n" + "".join(f"{name},{REGION},water_heater,3.6\n" for name in device_ids)
        if self.cluster.send_request("POST", "/v1/devices", body, timeout_s=5).get("outcome") == "acknowledged":
            self.device_ids.update(device_ids)
            self.acknowledged_counts["devices"] += 1

    def import_readings(self, number):
        interval_number, device_index = divmod(number, len(INITIAL_DEVICE_IDS))
        start = datetime.fromtimestamp(self.first_interval_s - interval_number * READING_INTERVAL_S, timezone.utc)
        row = f"{INITIAL_DEVICE_IDS[device_index]},{start:%Y-%m-%dT%H:%M:%SZ},{READING_INTERVAL_S},{1 + number % 5}\n"
        if self.cluster.send_request("POST", "/v1/readings", READINGS_HEADER + row, timeout_s=5).get("outcome") == "acknowledged":
            self.reading_rows.append(row)
            self.acknowledged_counts["readings"] += 1

    def await_progress(self):
        """Without this, a client or a site that has stopped for good would leave nothing to lose."""
        earlier_counts = self.acknowledged_counts.copy()
        if not wait_until(lambda: len(self.acknowledged_counts.copy() - earlier_counts) == len(self.threads), RECOVERY_TIMEOUT_S):
            new_counts = dict(self.acknowledged_counts.copy() - earlier_counts)
            raise RecoveryError(f"Only new_counts={new_counts} were acknowledged in timeout_s={RECOVERY_TIMEOUT_S}")

    def stop_clients(self):
        self.is_stopped.set()
        for thread in self.threads:
            thread.join()


class FaultInjector:
    """Each fault ends before the next starts, so that at most one disk of a site is old or empty."""

    def __init__(self, cluster, seed):
        self.cluster, self.random = cluster, random.Random(seed)
        self.port_locks, self.node_numbers, self.fault_counts = {}, itertools.count(100), Counter()
        self.installed_snapshots = set()

    def inject_fault(self):
        site = self.random.choice(list(LOG_NAMES_BY_SITE))
        node_id = self.random.choice(self.cluster.node_ids[site])
        fault = getattr(self, self.random.choices(list(FAULT_WEIGHTS), weights=list(FAULT_WEIGHTS.values()))[0])
        self.cluster.record_entry("fault", True, action=fault.__name__, node_id=node_id)
        self.fault_counts[fault.__name__] += 1
        fault(site, node_id)
        self.await_recovery()
        for member_id, log_name in itertools.product(self.cluster.node_ids[site], LOG_NAMES_BY_SITE[site]):
            self.record_installation(member_id, log_name)

    def record_installation(self, node_id, log_name):
        """A log that starts after its snapshot has received it from a leader that had purged the entries."""
        directory = self.cluster.data_directory / "nodes" / node_id / f"{log_name}-log"
        first_indexes = [int(re.search(r"\d+", path.name)[0]) for path in directory.glob("*/current/log_*")]
        for path in directory.glob("*/sm/snapshot-*"):
            if (match := re.fullmatch(r"snapshot-(\d+)", path.name)) and int(match[1]) < min(first_indexes, default=0):
                self.installed_snapshots.add((log_name, node_id, int(match[1])))

    def await_recovery(self):
        def list_unready_nodes():
            return [node_id for node_id in self.cluster.processes if not self.cluster.is_node_ready(node_id)]

        if not wait_until(lambda: not list_unready_nodes(), RECOVERY_TIMEOUT_S):
            statuses = {node_id: self.cluster.processes[node_id].poll() for node_id in list_unready_nodes()}
            raise RecoveryError(f"Not ready after timeout_s={RECOVERY_TIMEOUT_S}, with exit_statuses={statuses}")

    def advance_logs(self, site, absent_id):
        """Lets the others commit. Snapshots also purge the closed segments, which the absent node may lack."""
        time.sleep(self.random.uniform(1, 4))
        for _ in range(self.random.choice([0, 2])):
            for node_id, log_name in itertools.product(self.cluster.node_ids[site], LOG_NAMES_BY_SITE[site]):
                if node_id != absent_id:
                    self.fault_counts["snapshot"] += bool(fetch_snapshot(self.cluster, node_id, log_name))

    def restart_with_crash(self, site, node_id):
        """Starts the node, and may kill it or a peer during its catch-up."""
        self.cluster.start_node(node_id)
        if self.random.random() < 0.5:
            time.sleep(self.random.uniform(1, 8))
            victim_id = self.random.choice([node_id, self.random.choice(self.cluster.node_ids[site])])
            self.kill_node(victim_id)
            self.cluster.start_node(victim_id)

    def kill_node(self, node_id, is_disk_erased=False):
        if (exit_status := self.cluster.processes[node_id].poll()) is not None:
            raise RecoveryError(f"node_id={node_id} has exited with exit_status={exit_status}")
        self.cluster.kill_node(node_id, is_disk_erased)

    def restart_node(self, site, node_id):
        self.kill_node(node_id)
        self.advance_logs(site, node_id)
        self.restart_with_crash(site, node_id)

    def pause_node(self, site, node_id):
        self.cluster.signal_nodes([node_id], signal.SIGSTOP)
        self.advance_logs(site, node_id)
        self.cluster.signal_nodes([node_id], signal.SIGCONT)

    def erase_disk(self, site, node_id):
        self.kill_node(node_id, is_disk_erased=True)
        self.advance_logs(site, node_id)
        self.restart_with_crash(site, node_id)

    def roll_back_disk(self, site, node_id):
        """Swaps the disk with an earlier copy. The first call for a node only makes that copy."""
        self.kill_node(node_id)
        disk, copy = self.cluster.data_directory / "nodes" / node_id, self.cluster.work_directory / f"{node_id}.copy"
        if not copy.exists():
            shutil.copytree(disk, copy)
            self.cluster.start_node(node_id)
            self.await_recovery()
            self.kill_node(node_id)
        shutil.rmtree(disk)
        shutil.copytree(copy, disk)
        self.advance_logs(site, node_id)
        self.restart_with_crash(site, node_id)

    def restart_site(self, site, _):
        for node_id in self.cluster.node_ids[site]:
            self.kill_node(node_id)
        self.cluster.start_site(site)

    def replace_node(self, site, node_id):
        """Follows docs/tasks/deployment.md, for a running node or a dead one."""
        cluster, new_id = self.cluster, f"{site}-{next(self.node_numbers)}"
        if self.random.random() < 0.5:
            self.kill_node(node_id)
        cluster.ports[new_id], self.port_locks[new_id] = reserve_ports(PORTS_PER_NODE)
        address = ["--host", HOST, "--base-port", cluster.ports[new_id]]
        cluster.run_cli("cluster", "add-node", new_id, "--site", site, *address, "--replace", node_id)
        cluster.start_node(new_id)
        if not wait_until(lambda: cluster.run_cli("log", "set-members", "--site", site, is_checked=False).returncode == 0, 120):
            raise RecoveryError(f"set-members has not replaced node_id={node_id}")
        cluster.node_ids[site] = [new_id if member_id == node_id else member_id for member_id in cluster.node_ids[site]]
        if node_id in cluster.processes:
            cluster.kill_node(node_id)
        self.port_locks.pop(node_id, None)


def fetch_snapshot(cluster, node_id, log_name):
    """Returns the archive, or None if the node refuses."""
    connection = cluster.open_connection(node_id, timeout_s=60)
    try:
        connection.request("GET", f"/v1/logs/{log_name}/snapshot", headers={"Authorization": "Bearer " + cluster.token})
        response = connection.getresponse()
        return response.read() if response.status == 200 else None
    finally:
        connection.close()


def compute_digests(cluster, files):
    """Equal states can have different encodings, which SnapshotDigest normalizes."""
    target = Path(cluster.launcher).parent / "cli/target"
    classpath = f"{target}/gridshed-cli.jar:{(target / 'classpath.txt').read_text().strip()}"
    java = Path(f"/proc/{next(iter(cluster.processes.values())).pid}/exe").readlink()
    main_class = "io.gridshed.cli.deployment.SnapshotDigest"
    return subprocess.run([java, "-cp", classpath, main_class, *files], capture_output=True, text=True, check=True).stdout.split()


def compare_snapshots(cluster, site, log_name, file_name):
    """Returns the violations. An entry may commit between two of the snapshots, so the caller repeats this."""
    node_ids, files = cluster.node_ids[site], []
    with ThreadPoolExecutor(len(node_ids)) as executor:
        for node_id, archive in zip(node_ids, executor.map(lambda node: fetch_snapshot(cluster, node, log_name), node_ids)):
            if archive is None:
                return [f"node_id={node_id} sends no snapshot"]
            directory = Path(os.environ.get("RECORD_DIRECTORY", cluster.work_directory), node_id)
            shutil.rmtree(directory / "data", ignore_errors=True)
            zipfile.ZipFile(io.BytesIO(archive)).extractall(directory)
            files.append(directory / "data" / file_name)
    digests = compute_digests(cluster, files)
    return [] if len(set(digests)) == 1 else [f"digests={dict(zip(node_ids, digests))}"]


def find_missing_readings(cluster, rows):
    """Returns the violations. A center node asks the replica that answered last, and after a pause the next one."""
    violations, body = [], READINGS_HEADER + "".join(rows)
    for paused_id in cluster.node_ids[REGION] * 2:
        cluster.signal_nodes([paused_id], signal.SIGSTOP)
        report = cluster.send_request("POST", "/v1/readings?dry_run=true", body, node_id=cluster.node_ids["center"][0])
        cluster.signal_nodes([paused_id], signal.SIGCONT)
        wait_until(lambda: cluster.is_node_ready(paused_id), RECOVERY_TIMEOUT_S)
        if report.get("repeated_count") != len(rows):
            violations.append(f"paused_id={paused_id} report={report}")
    return violations


def list_items(cluster, node_id, path):
    """Returns None if the node does not answer."""
    items, query = [], {"limit": 1000}
    while True:
        page = cluster.send_request("GET", f"{path}?{urllib.parse.urlencode(query)}", node_id=node_id)
        if page["http_status"] != 200:
            return None
        items += page["items"]
        if not page.get("next_cursor"):
            return items
        query["cursor"] = page["next_cursor"]


def compare_replicas(cluster, path, key_name, expected_keys):
    """Returns the violations. A change with an unknown outcome may still be on its way, so the caller repeats this."""
    violations = []
    for node_ids in cluster.node_ids.values():
        items_by_node = {node_id: list_items(cluster, node_id, path) for node_id in node_ids}
        for node_id, items in items_by_node.items():
            if items is None:
                violations.append(f"node_id={node_id} does not answer path={path}")
            elif missing_keys := expected_keys - {item[key_name] for item in items}:
                violations.append(f"node_id={node_id} lacks {len(missing_keys)}, such as {min(missing_keys)}")
            elif items != items_by_node[node_ids[0]]:
                violations.append(f"node_id={node_id} differs from node_id={node_ids[0]}")
    return violations


def check_state(cluster, workload):
    for path, key_name, expected_keys in [
        ("/v1/exemptions", "reason", workload.exemption_reasons),
        ("/v1/devices", "device_id", workload.device_ids),
    ]:
        wait_until(lambda: not compare_replicas(cluster, path, key_name, expected_keys), 60)
        violations = compare_replicas(cluster, path, key_name, expected_keys)
        report_check(cluster, f"all replicas have the same, acknowledged {path}", len(expected_keys), violations)
    for site, log_name, file_name in [("center", "center", "center.pb"), (REGION, "control", "region-state.pb")]:
        is_equal = wait_until(lambda: not compare_snapshots(cluster, site, log_name, file_name), 60)
        violations = [] if is_equal else compare_snapshots(cluster, site, log_name, file_name)
        report_check(cluster, f"all replicas have the same {file_name}", len(cluster.node_ids[site]), violations)
    violations = find_missing_readings(cluster, workload.reading_rows)
    report_check(cluster, "all replicas have the acknowledged readings", len(workload.reading_rows), violations)


def run_faults(cluster, arguments):
    cluster.import_devices([(device_id, REGION, "") for device_id in INITIAL_DEVICE_IDS])
    injector, workload = FaultInjector(cluster, arguments.seed), Workload(cluster)
    end_time, failures = time.time() + arguments.duration_s, []
    try:
        injector.await_recovery()
        while time.time() < end_time:
            injector.inject_fault()
            workload.await_progress()
    except RecoveryError as error:
        failures.append(str(error))
    workload.stop_clients()
    installation_counts = Counter(log_name for log_name, _, _ in injector.installed_snapshots)
    print(f"fault_counts={dict(injector.fault_counts)} installation_counts={dict(installation_counts)}")
    report_check(cluster, "every node recovers", injector.fault_counts.total() - injector.fault_counts["snapshot"], failures)
    check_state(cluster, workload)
    missing_names = {*FAULT_WEIGHTS, *sum(LOG_NAMES_BY_SITE.values(), [])} - {*injector.fault_counts, *installation_counts}
    require_condition(failures or not missing_names, f"The run had no fault or installation of missing_names={missing_names}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("launcher", help="the gridshed command")
    parser.add_argument("--voter-count", type=int, default=3, help="of the center and of the region")
    parser.add_argument("--duration-s", type=int, default=1800)
    parser.add_argument("--seed", type=int, default=1, help="of the faults")
    arguments = parser.parse_args()
    cluster_options = {"regions": (REGION,), "center_count": arguments.voter_count, "voter_count": arguments.voter_count}
    run_test(
        lambda cluster: run_faults(cluster, arguments), lambda: Cluster(os.path.abspath(arguments.launcher), **cluster_options)
    )


if __name__ == "__main__":
    main()
