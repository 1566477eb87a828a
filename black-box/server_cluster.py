"""What black-box/ and fault-tests/ share: Gridshed server processes, their command line, and a REST client."""

import http.client
import json
import os
import random
import shutil
import ssl
import subprocess
import tempfile
import time
import uuid
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from datetime import datetime, timezone
from pathlib import Path
from typing import Any, TypeVar

from history import Json, READING_INTERVAL_S, get_region

T = TypeVar("T")


class SetupError(Exception):
    """A precondition failed, so the run has no verdict."""


def require_condition(condition: object, message: str) -> None:
    if not condition:
        raise SetupError(message)


def wait_until(predicate: Callable[[], T], timeout_s: float, poll_interval_s: float = 0.2) -> T:
    """Returns the first true value of predicate, or its last value after timeout_s."""
    deadline = time.time() + timeout_s
    while not (value := predicate()) and time.time() < deadline:
        time.sleep(poll_interval_s)
    return value


def format_time(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def create_server_options(heap_mb: int) -> str:
    return (
        f"-Xms64m -Xmx{heap_mb}m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:ActiveProcessorCount=2 -XX:-UseTransparentHugePages"
    )


class ServerCluster(ABC):
    """A subclass decides where the nodes run, fills node_ids, hosts and ports, and keeps the history."""

    request_timeout_s = 30

    def __init__(self, launcher: str, regions: Sequence[str], server_options: str, log_directory: Path | None = None) -> None:
        self.launcher, self.regions, self.server_options = os.path.abspath(launcher), list(regions), server_options
        self.work_directory = Path(tempfile.mkdtemp(prefix="gridshed-test-"))
        self.data_directory = self.work_directory / "cluster"
        self.log_directory = log_directory or self.work_directory
        self.start_time = time.time()
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.node_ids: dict[str, list[str]] = {}  # By site: the center, or a cell.
        self.hosts: dict[str, str] = {}
        self.ports: dict[str, int] = {}
        self.node_environments: dict[str, dict[str, str]] = {}

    @abstractmethod
    def record_request(self, **fields: Any) -> None:
        """Adds a request of send_request and its response to the history."""

    def get_command_prefix(self, node_id: str) -> list[str]:
        """Returns the words that precede the launcher in the node's command line."""
        return []

    def get_command_arguments(self, node_id: str) -> list[str]:
        return ["server", "--node", node_id]

    def initialize_cluster(self, base_port: int, *arguments: Any) -> None:
        self.run_cli("cluster", "init", "--base-port", base_port, "--reading-interval", READING_INTERVAL_S, *arguments)
        self.token = (self.data_directory / "secrets/admin.token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=self.data_directory / "secrets/ca.pem")

    def run_cli(self, *arguments: Any, is_checked: bool = True) -> subprocess.CompletedProcess[str]:
        command = [self.launcher, *map(str, arguments)]
        environment = {
            **os.environ,
            "GRIDSHED_JAVA_OPTIONS": "-Xmx512m -XX:TieredStopAtLevel=1",
            "GRIDSHED_DATA_DIR": str(self.data_directory),
        }
        result = subprocess.run(command, capture_output=True, text=True, env=environment)
        require_condition(not is_checked or result.returncode == 0, f"command={command} failed: {result.stdout}{result.stderr}")
        return result

    def start_node(self, node_id: str) -> None:
        arguments = [*self.get_command_arguments(node_id), "--supervised", "--config", str(self.data_directory / "cluster.yaml")]
        with open(self.log_directory / f"{node_id}.log", "ab") as log_file:
            self.processes[node_id] = subprocess.Popen(
                [*self.get_command_prefix(node_id), self.launcher, *arguments],
                stdin=subprocess.PIPE,
                stdout=log_file,
                stderr=log_file,
                env={**os.environ, "GRIDSHED_JAVA_OPTIONS": self.server_options, **self.node_environments.get(node_id, {})},
            )

    def list_operator_nodes(self, site: str) -> list[str]:
        """Returns the nodes of the center, of a cell, or of all cells of a region."""
        return self.node_ids.get(site) or [
            node for cell, ids in self.node_ids.items() if get_region(cell) == site for node in ids
        ]

    def get_node_directory(self, node_id: str) -> Path:
        return self.data_directory / "nodes" / node_id

    def is_node_ready(self, node_id: str) -> bool:
        return bool(
            self.send_request("GET", "/health/ready", node_id=node_id, timeout_s=3, is_recorded=False)["http_status"] == 200
        )

    def create_connection(self, node_id: str, timeout_s: float) -> http.client.HTTPSConnection:
        return http.client.HTTPSConnection(self.hosts[node_id], self.ports[node_id], context=self.tls_context, timeout=timeout_s)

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
        timeout_s: float | None = None,
        token: str | None = None,
        is_recorded: bool = True,
        **labels: Any,
    ) -> Json:
        """Returns the JSON body with the added field http_status, which is 0 if the outcome is unknown."""
        if not node_id:
            node_ids = self.list_operator_nodes(site)
            node_id = random.choice([node for node in node_ids if node in self.processes] or node_ids)
        headers = {"Authorization": "Bearer " + (token or self.token)}
        if method != "GET":
            headers["Idempotency-Key"] = key = key or uuid.uuid4().hex
        sent_time = time.time()
        connection = self.create_connection(node_id, timeout_s or self.request_timeout_s)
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
            self.record_request(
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
        for process in self.processes.values():
            process.kill()
            process.wait()
        self.processes.clear()
        shutil.rmtree(self.work_directory, ignore_errors=True)
