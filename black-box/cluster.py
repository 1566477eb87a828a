"""Gridshed server processes, each in its own network namespace, with a REST client and a history file.

The calling script runs in a private network namespace that routes between the nodes, so nftables can drop packets
between any two hosts in one direction. It needs root, iproute2 and nftables.
"""

import http.client
import json
import os
import random
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import uuid
from collections.abc import Callable, Iterable, Sequence
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

import yaml  # type: ignore[import]

from history import Json, READING_INTERVAL_S

BASE_PORT = 14500  # The network namespaces are private, so no port can be in use.
SERVER_OPTIONS = (
    "-Xms64m -Xmx320m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:ActiveProcessorCount=2 -XX:-UseTransparentHugePages"
)


class SetupError(Exception):
    """A precondition failed, so the run has no verdict."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def wait_until(predicate: Callable[[], object], timeout_s: float, poll_interval_s: float = 0.2) -> bool:
    deadline = time.time() + timeout_s
    while not (value := predicate()) and time.time() < deadline:
        time.sleep(poll_interval_s)
    return bool(value)


def format_time(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def run_shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def enter_private_namespace() -> None:
    """Executes the script again in a new network namespace, unless it already runs in one."""
    if os.environ.get("GRIDSHED_TEST_NAMESPACE") != "1":
        os.environ["GRIDSHED_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    run_shell("ip link set lo up && echo 1 > /proc/sys/net/ipv4/ip_forward")


class Cluster:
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
    ) -> None:
        self.launcher, self.regions = os.path.abspath(launcher), list(regions)
        self.work_directory = Path(tempfile.mkdtemp(prefix="gridshed-history-"))
        self.data_directory = self.work_directory / "cluster"
        self.output_directory = Path(output_directory)
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.history_file = open(self.output_directory / "history.jsonl", "w")
        self.history_lock, self.rule_lock = threading.Lock(), threading.Lock()
        self.start_time = time.time()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.namespace_holders: dict[str, subprocess.Popen[bytes]] = {}
        self.rules: dict[str, list[str]] = {}
        self.hosts: dict[str, str] = {}
        self.ports: dict[str, int] = {}
        self.zones: dict[str, str | None] = {}
        self.node_ids: dict[str, list[str]] = {}
        self.voter_ids: dict[str, list[str]] = {}
        self.node_environments: dict[str, dict[str, str]] = {}
        arguments = [f"--zones=zone-{index}" for index in range(zone_count)]
        for site_index, site in enumerate(["center", *regions]):
            count = center_count if site == "center" else voter_count
            hosts = [f"10.77.{site_index * 16 + index + 1}.2" for index in range(count + (site != "center") * non_voter_count)]
            arguments += ["--hosts", f"{site}={','.join(hosts[:count])}"]
            if hosts[count:]:
                arguments += ["--non-voter-hosts", f"{site}={','.join(hosts[count:])}"]
        self.run_cli(
            "cluster",
            "init",
            "--base-port",
            BASE_PORT,
            "--time-zone",
            "UTC",
            "--reading-interval",
            READING_INTERVAL_S,
            *arguments,
        )
        config_file = self.data_directory / "cluster.yaml"
        config = yaml.safe_load(config_file.read_text())
        config["settings"] = settings
        config_file.write_text(yaml.safe_dump(config))
        for index, node in enumerate(config["nodes"]):
            node_id, host = node["id"], node["host"]
            self.zones[node_id] = node.get("zone")
            self.node_ids.setdefault(node["site"], []).append(node_id)
            if node["role"] == "voter":
                self.voter_ids.setdefault(node["site"], []).append(node_id)
            self.hosts[node_id], self.ports[node_id] = host, node["base_port"]
            holder = subprocess.Popen(
                ["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE
            )
            assert holder.stdout
            holder.stdout.readline()
            self.namespace_holders[node_id], gateway = holder, host[:-1] + "1"
            run_shell(
                f"ip link add v{index} type veth peer name eth0 netns {holder.pid} && ip addr add {gateway}/24 dev v{index}"
                f" && ip link set v{index} up && nsenter -t {holder.pid} -n sh -c 'ip link set lo up; ip addr add {host}/24 dev eth0;"
                f" ip link set eth0 up; ip route add default via {gateway}'"
            )
        self.node_by_host = {host: node_id for node_id, host in self.hosts.items()}
        self.token = (self.data_directory / "secrets/admin.token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=self.data_directory / "secrets/ca.pem")
        self.set_rules("initial", [])

    def record_entry(self, kind: str, **fields: Any) -> Json:
        entry: Json = {"time": round(time.time(), 4), "kind": kind, **fields}
        line = json.dumps(entry) + "\n"
        with self.history_lock:
            self.history_file.write(line)
        if kind in ("fault", "crash", "note"):
            print(f"t={entry['time'] - self.start_time:6.1f} {kind} {json.dumps(fields)[:600]}", flush=True)
        return entry

    def run_cli(self, *arguments: Any) -> subprocess.CompletedProcess[str]:
        command = [self.launcher, *map(str, arguments)]
        environment = {
            **os.environ,
            "GRIDSHED_JAVA_OPTIONS": "-Xmx400m -XX:TieredStopAtLevel=1",
            "GRIDSHED_DATA_DIR": str(self.data_directory),
        }
        result = subprocess.run(command, capture_output=True, text=True, env=environment)
        require_condition(result.returncode == 0, f"command={command} failed: {result.stdout}{result.stderr}")
        return result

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

    def start_node(self, node_id: str) -> None:
        with open(self.output_directory / f"{node_id}.log", "ab") as log_file:
            self.processes[node_id] = subprocess.Popen(
                [
                    "nsenter",
                    "-t",
                    str(self.namespace_holders[node_id].pid),
                    "-n",
                    self.launcher,
                    "server",
                    "--supervised",
                    "--config",
                    str(self.data_directory / "cluster.yaml"),
                    "--node",
                    node_id,
                ],
                stdin=subprocess.PIPE,
                stdout=log_file,
                stderr=log_file,
                env={
                    **os.environ,
                    "GRIDSHED_JAVA_OPTIONS": os.environ.get("SERVER_OPTIONS", SERVER_OPTIONS),
                    **self.node_environments.get(node_id, {}),
                },
            )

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

    def get_node_directory(self, node_id: str) -> Path:
        return self.data_directory / "nodes" / node_id

    def is_node_ready(self, node_id: str) -> bool:
        return bool(
            self.send_request("GET", "/health/ready", node_id=node_id, timeout_s=3, is_recorded=False)["http_status"] == 200
        )

    def are_regions_ready(self) -> bool:
        regions = self.send_request("GET", "/v1/regions", timeout_s=6, is_recorded=False).get("regions", [])
        return len(regions) == len(self.regions) and all(region["state"] == "ready" for region in regions)

    def start_cluster(self) -> None:
        for node_id in self.hosts:
            self.start_node(node_id)
        require_condition(
            wait_until(lambda: all(map(self.is_node_ready, self.hosts)) and self.are_regions_ready(), 180, 0.5),
            "The cluster is not ready after 180 s",
        )

    def find_leader(self, site: str, log_index: int = 0) -> str | None:
        for node_id in random.sample(self.node_ids[site], len(self.node_ids[site])):
            logs = self.send_request("GET", "/v1/node", node_id=node_id, timeout_s=1, is_recorded=False).get("logs")
            if logs and (leader_id := logs[sorted(logs)[log_index % len(logs)]].get("leader_id")):
                return str(leader_id)
        return None

    def send_request(
        self,
        method: str,
        path: str,
        body: Json | str | None = None,
        site: str = "center",
        key: str | None = None,
        node_id: str | None = None,
        timeout_s: float = 30,
        token: str | None = None,
        is_recorded: bool = True,
        **labels: Any,
    ) -> Json:
        """Returns the JSON body with the added field http_status, which is 0 if the outcome is unknown."""
        node_id = node_id or random.choice(
            [node for node in self.node_ids[site] if node in self.processes] or self.node_ids[site]
        )
        headers = {"Authorization": "Bearer " + (token or self.token)}
        if method != "GET":
            headers["Idempotency-Key"] = key = key or uuid.uuid4().hex
        sent_time = time.time()
        connection = http.client.HTTPSConnection(
            self.hosts[node_id], self.ports[node_id], context=self.tls_context, timeout=timeout_s
        )
        try:
            connection.request(method, path, json.dumps(body) if isinstance(body, dict) else body, headers)
            response = connection.getresponse()
            text, content_type = response.read().decode(errors="replace"), response.getheader("Content-Type", "")
            if "json" not in content_type:
                result: Json = {"text": text}
            else:
                result = json.loads(text.strip().splitlines()[-1] if "ndjson" in content_type else text)
            result = {**(result if isinstance(result, dict) else {"items": result}), "http_status": response.status}
        except (OSError, http.client.HTTPException, ValueError, IndexError) as error:
            result = {"http_status": 0, "detail": repr(error)}
        finally:
            connection.close()
        if is_recorded:
            self.record_entry(
                "operator",
                node_id=node_id,
                method=method,
                path=path,
                response=result,
                body=body,
                key=key,
                sent_time=round(sent_time, 4),
                **labels,
            )
        return result

    def send_expecting(self, expected_outcome: str, *arguments: Any, **options: Any) -> Json:
        response = self.send_request(*arguments, **options)
        require_condition(response.get("outcome") == expected_outcome, f"expected_outcome={expected_outcome}, got {response}")
        return response

    def list_items(self, path: str, **options: Any) -> list[Json] | None:
        """Returns the items of all pages, or None if a request fails."""
        items: list[Json] = []
        cursor = None
        while True:
            page = self.send_request(
                "GET",
                path + ("&" if "?" in path else "?") + "limit=1000" + (f"&cursor={cursor}" if cursor else ""),
                is_recorded=False,
                **options,
            )
            if page["http_status"] != 200:
                return None
            items += page["items"]
            if not (cursor := page.get("next_cursor")):
                return items

    def stop_cluster(self) -> None:
        for process in [*self.processes.values(), *self.namespace_holders.values()]:
            process.kill()
            process.wait()
        self.processes.clear()
        with self.history_lock:
            self.history_file.flush()
        shutil.rmtree(self.work_directory, ignore_errors=True)
