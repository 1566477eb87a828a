"""Gridshed server processes, each in its own network namespace, with a history file.

The calling script runs in a private network namespace that routes between the nodes, so nftables can drop packets
between any two hosts in one direction. It needs root, iproute2 and nftables.
"""

import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import threading
import time
import uuid
from collections import defaultdict
from collections.abc import Iterable, Sequence
from pathlib import Path
from typing import Any

# The stubs of yaml are optional.
# mypy: no-warn-unused-ignores
import yaml  # type: ignore[import]

from history import Json, get_region, list_cells
from server_cluster import ServerCluster, create_server_options, require_condition, wait_until

BASE_PORT = 14500  # The network namespaces are private, so no port can be in use.
SERVICE_HOST = "10.77.0.1"
DISK_BYTES = 4 << 30


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def enter_private_namespace() -> None:
    """Executes the script again in new network and mount namespaces, unless it already runs in them."""
    if os.environ.get("GRIDSHED_TEST_NAMESPACE") != "1":
        os.environ["GRIDSHED_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-nm", sys.executable, *sys.argv])
    run_shell("ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")


class Cluster(ServerCluster):
    def __init__(
        self,
        launcher: str,
        regions: Sequence[str],
        center_count: int,
        voter_count: int,
        non_voter_count: int,
        zone_count: int,
        settings: Json,
        output_directory: str,
        cell_counts: dict[str, int] | None = None,
    ) -> None:
        self.output_directory = Path(output_directory)
        super().__init__(launcher, regions, os.environ.get("SERVER_OPTIONS", create_server_options(320)), self.output_directory)
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.history_file = open(self.output_directory / "history.jsonl", "w")
        self.history_lock, self.rule_lock = threading.Lock(), threading.Lock()
        self.namespace_holders: dict[str, subprocess.Popen[bytes]] = {}
        self.rules: dict[str, list[str]] = {}
        self.zones: dict[str, str | None] = {}
        self.voter_ids: dict[str, list[str]] = {}
        self.has_memory_disks = False
        self.saved_directories: dict[str, Path] = {}
        self.outages: dict[str, list[tuple[float, float]]] = defaultdict(list)  # By the name of a mock service or site.
        self.cells = [cell for region in regions for cell in list_cells(region, cell_counts or {})]
        self.site_locks = {site: threading.Lock() for site in ["center", *self.cells]}  # A fault holds its site's lock.
        arguments = [f"--zones=zone-{index}" for index in range(zone_count)]
        arguments += [f"--cell-count={region}={count}" for region, count in (cell_counts or {}).items()]
        hosts_by_option: dict[tuple[str, str], list[str]] = defaultdict(list)
        for site_index, site in enumerate(["center", *self.cells]):
            count = center_count if site == "center" else voter_count
            hosts = [f"10.77.{site_index * 16 + index + 1}.2" for index in range(count + (site != "center") * non_voter_count)]
            # The cells of a region divide its hosts in order.
            hosts_by_option["--hosts", get_region(site)] += hosts[:count]
            hosts_by_option["--non-voter-hosts", get_region(site)] += hosts[count:]
        arguments += [f"{option}={name}={','.join(hosts)}" for (option, name), hosts in hosts_by_option.items() if hosts]
        self.initialize_cluster(BASE_PORT, "--time-zone", "UTC", *arguments)
        self.update_settings(**settings)
        self.create_service_certificate()
        for node in self.read_config()["nodes"]:
            node_id, host = node["id"], node["host"]
            self.zones[node_id] = node.get("zone")
            self.node_ids.setdefault(node["site"], []).append(node_id)
            if node["role"] == "voter":
                self.voter_ids.setdefault(node["site"], []).append(node_id)
            self.hosts[node_id], self.ports[node_id] = host, node["base_port"]
            self.create_namespace(node_id)
        self.node_by_host = {host: node_id for node_id, host in self.hosts.items()}
        self.set_rules("initial", [])

    def create_namespace(self, node_id: str) -> None:
        host, index = self.hosts[node_id], len(self.namespace_holders)
        holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert holder.stdout
        holder.stdout.readline()
        self.namespace_holders[node_id], gateway = holder, host[:-1] + "1"
        run_shell(
            f"ip link add v{index} type veth peer name eth0 netns {holder.pid} && ip addr add {gateway}/24 dev v{index}"
            f" && ip link set v{index} up && nsenter -t {holder.pid} -n sh -c 'ip link set lo up; ip addr add {host}/24 dev eth0;"
            f" ip link set eth0 up; ip route add default via {gateway}'"
        )

    def create_service_certificate(self) -> None:
        """Creates the certificate of the mock services, and makes the servers trust it."""
        key_file, certificate_file, store_file = (self.work_directory / f"service.{name}" for name in ("key", "pem", "p12"))
        keytool = Path(os.environ["JAVA_HOME"], "bin/keytool") if "JAVA_HOME" in os.environ else "keytool"
        run_shell(
            f"ip addr add {SERVICE_HOST}/32 dev lo && openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test"
            f" -addext subjectAltName=IP:{SERVICE_HOST} -keyout {key_file} -out {certificate_file} 2>/dev/null"
            f" && {keytool} -importcert -noprompt -file {certificate_file} -keystore {store_file} -storepass password 2>/dev/null"
        )
        self.service_tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        self.service_tls_context.load_cert_chain(certificate_file, key_file)
        self.server_options += f" -Djavax.net.ssl.trustStore={store_file} -Djavax.net.ssl.trustStorePassword=password"

    def read_config(self) -> Json:
        return dict(yaml.safe_load((self.data_directory / "cluster.yaml").read_text()))

    def update_settings(self, **sections: Json) -> None:
        config = self.read_config()
        config["settings"] |= sections
        (self.data_directory / "cluster.yaml").write_text(yaml.safe_dump(config))

    def add_connector(self, name: str, kind: str, process_count: int, settings: Json, region: str = "") -> list[str]:
        """Adds processes to the cell named region, by default the first, before the cluster starts, and returns their identifiers."""
        settings_file, region = self.work_directory / f"{name}.yaml", region or self.cells[0]
        settings_file.write_text(yaml.safe_dump(settings))
        process_ids = []
        for index in range(process_count):
            host = f"10.77.{200 + len(self.hosts)}.2"
            is_new = all(item["name"] != name for item in self.read_config().get("connectors") or [])
            options = ["--kind", kind, "--settings", settings_file] if is_new else []
            self.run_cli("connector", "add", name, "--region", region, "--public-host", host, *options)
            process = next(item for item in self.read_config()["connectors"] if item["name"] == name)["processes"][-1]
            self.hosts[process["id"]], self.ports[process["id"]] = host, process["base_port"]
            # The checks take the part before the hyphen for the site.
            self.node_by_host[host] = f"{region}-{name}{index + 1}"
            self.create_namespace(process["id"])
            process_ids.append(process["id"])
        return process_ids

    def list_node_ids(self) -> list[str]:
        return [node_id for node_ids in self.node_ids.values() for node_id in node_ids]

    def get_command_arguments(self, node_id: str) -> list[str]:
        return super().get_command_arguments(node_id) if node_id in self.zones else ["connector", "run", node_id]

    def start_node(self, node_id: str) -> None:
        directory = self.get_node_directory(node_id)
        if self.has_memory_disks and node_id in self.zones and not directory.is_mount():
            run_shell(
                f"mkdir -p {directory} && mv {directory} {directory}.old && mkdir {directory} && mount -t tmpfs -o size={DISK_BYTES} disk {directory}"
                f" && cp -a {directory}.old/. {directory} && rm -r {directory}.old"
            )
        super().start_node(node_id)

    def set_disk_full(self, node_id: str, is_full: bool) -> None:
        directory = self.get_node_directory(node_id)
        run_shell(f"mount -o remount,size={DISK_BYTES} {directory}")
        # The node may write between the measurement and the remount, which then fails.
        while (
            is_full and subprocess.run(["mount", "-o", f"remount,size={shutil.disk_usage(directory).used}", directory]).returncode
        ):
            pass

    def erase_disk(self, node_id: str) -> None:
        if (directory := self.get_node_directory(node_id)).is_mount():
            run_shell(f"umount --lazy {directory}")
        shutil.rmtree(directory, ignore_errors=True)

    def record_entry(self, kind: str, **fields: Any) -> Json:
        entry: Json = {"time": round(time.time(), 4), "kind": kind, **fields}
        line = json.dumps(entry) + "\n"
        with self.history_lock:
            self.history_file.write(line)
        if kind in ("fault", "service_fault", "crash", "note"):
            print(f"t={entry['time'] - self.start_time:6.1f} {kind} {json.dumps(fields)[:600]}", flush=True)
        return entry

    def record_request(self, **fields: Any) -> None:
        self.record_entry("operator", **fields)

    def get_command_prefix(self, node_id: str) -> list[str]:
        return ["nsenter", "-t", str(self.namespace_holders[node_id].pid), "-n"]

    def set_rules(self, name: str, rules: list[str]) -> None:
        """Replaces the nftables rules of the forward chain that are registered under name."""
        with self.rule_lock:
            self.rules[name] = rules
            body = "\n".join(rule for group in self.rules.values() for rule in group)
            script = (
                "add table ip faults\ndelete table ip faults\ntable ip faults { chain forward { type filter hook forward priority 0;\n"
                f"ct state new counter\n{body}\n}}\n}}\n"
            )
            subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)

    def create_rule(self, source_ids: Iterable[str], destination_ids: Iterable[str], condition: str = "") -> str:
        sources, destinations = (",".join(self.hosts[node_id] for node_id in ids) for ids in (source_ids, destination_ids))
        return f"ip saddr {{{sources}}} ip daddr {{{destinations}}} {condition} drop"

    def set_clock_offset(self, node_id: str, offset_s: int) -> None:
        """Steps the node's wall clock with libfaketime. The first call must precede the node's start."""
        offset_file = self.work_directory / f"{node_id}.offset"
        offset_file.with_suffix(".new").write_text(f"{offset_s:+d}\n")
        offset_file.with_suffix(".new").rename(offset_file)
        self.node_environments[node_id] = {
            "LD_PRELOAD": str(next(Path("/usr/lib").glob("*/faketime/libfaketime.so.1"))),
            "FAKETIME_TIMESTAMP_FILE": str(offset_file),
            "FAKETIME_CACHE_DURATION": "1",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
            "FAKETIME_FORCE_MONOTONIC_FIX": "0",
        }

    def kill_node(self, node_id: str, signal_number: int = signal.SIGKILL) -> None:
        if process := self.processes.pop(node_id, None):
            process.send_signal(signal_number)
            try:
                process.wait(60)
            except subprocess.TimeoutExpired:
                self.record_entry("crash", node_id=node_id, exit_status="no exit within 60 s of SIGTERM")
                process.kill()
                process.wait()

    def signal_node(self, node_id: str, signal_number: int) -> None:
        if process := self.processes.get(node_id):
            process.send_signal(signal_number)

    def send_until_decided(
        self, method: str, path: str, body: Json | str | None = None, deadline: float = 0, **options: Any
    ) -> Json:
        """Repeats a request with one key until its outcome is final or deadline passes, by default after 240 s."""
        key, deadline = uuid.uuid4().hex, deadline or time.time() + 240
        while True:
            response = self.send_request(method, path, body, key=key, **options)
            is_open = response["http_status"] in (0, 202, 429, 503, 504) or response.get("outcome") in ("pending", "unknown")
            if not is_open or time.time() > deadline:
                return response
            time.sleep(1)

    def send_required(self, method: str, path: str, body: Json | str | None = None, **options: Any) -> Json:
        response = self.send_until_decided(method, path, body, **options)
        is_acknowledged = response["http_status"] == 200 and response.get("outcome", "acknowledged") == "acknowledged"
        require_condition(is_acknowledged, f"{method} {path} failed: {response}")
        return response

    def are_regions_ready(self) -> bool:
        regions = self.send_request("GET", "/v1/regions", timeout_s=6, is_recorded=False).get("regions", [])
        return len(regions) == len(self.regions) and all(region["state"] == "ready" for region in regions)

    def start_cluster(self) -> None:
        for node_id in self.hosts:
            self.start_node(node_id)
        require_condition(
            wait_until(lambda: all(map(self.is_node_ready, self.list_node_ids())) and self.are_regions_ready(), 300, 0.5),
            "The cluster is not ready after 300 s",
        )

    def stop_cluster(self) -> None:
        for node_id in self.list_node_ids():
            self.kill_node(node_id)
            self.erase_disk(node_id)
        super().stop_cluster()
        for process in self.namespace_holders.values():
            process.kill()
            process.wait()
        with self.history_lock:
            self.history_file.flush()
