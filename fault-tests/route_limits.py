#!/usr/bin/env python3
"""Sends each route its largest request on many connections at once, and cancels events meanwhile.

The nodes have the heaps of docs/deployment.md#sizing. Exits with 1 if a node exits, a request gets status 500, or a
cancel is not acknowledged within 5 s.
"""
import argparse
import http.client
import itertools
import json
import multiprocessing
import os
import re
import ssl
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timezone
from pathlib import Path
from typing import Any, Callable

LAUNCHER = str(Path(__file__).resolve().parent.parent / "gridshed")
HEAP_BY_SITE = {"center": "4g", "north": "2g", "south": "2g"}
PORTS_PER_NODE = 7
MAX_JSON_BYTES = 4 << 20
MAX_DOCUMENT_BYTES = 512 << 10
MAX_ID_COUNT = 40_000
MAX_CANCEL_S = 5.0
OPENADR = "/openadr3/3.1.0"
DEVICE_IDS = [f"{index:063x}d" for index in range(100_000)]
# The first home has the most devices that a lookup lists.
HOME_IDS = [f"{max(index, 999):063x}h" for index in range(len(DEVICE_IDS))]
# These come last, because they take devices out of the region.
LAST_PATHS = ("/v1/device-moves", "/v1/device-removals")


@dataclass(frozen=True)
class Client:
    port: int
    data_directory: Path

    def send_request(self, method: str, path: str, body: bytes | None = None) -> tuple[int, bytes]:
        """Returns the status, which is 0 after a connection failure, and at most the last 1 MiB of the response."""
        secrets = self.data_directory / "secrets"
        context = ssl.create_default_context(cafile=secrets / "ca.pem")
        connection = http.client.HTTPSConnection("127.0.0.1", self.port, context=context, timeout=300)
        token = (secrets / "admin.token").read_text().strip()
        try:
            connection.request(method, path, body, {"Authorization": f"Bearer {token}", "Idempotency-Key": uuid.uuid4().hex})
            response, tail = connection.getresponse(), b""
            while chunk := response.read(1 << 20):
                tail = (tail + chunk)[-(1 << 20) :]
            return response.status, tail
        except (OSError, http.client.HTTPException):
            return 0, b""
        finally:
            connection.close()

    def fetch_json(self, method: str, path: str, body: bytes | None = None) -> Any:
        status, response = self.send_request(method, path, body)
        if status not in (200, 201):
            raise RuntimeError(f"{method} {path} got status={status}: {response[-300:]!r}")
        return json.loads(response.splitlines()[-1] if path == "/v1/devices" else response)


def encode_json(value: Any, size_bytes: int = 0) -> bytes:
    return json.dumps(value).encode().ljust(size_bytes)


def format_time(unix_s: float) -> str:
    return datetime.fromtimestamp(unix_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def create_event_body(**fields: Any) -> dict[str, Any]:
    start = format_time(time.time() + 86_400)
    return {"target_mw": 0.001, "start": start, "duration_s": 7 * 86_400, "confirm": True, **fields}


def create_device_file() -> bytes:
    rows = (f"{device},north,water_heater,3.6,{home}\n" for device, home in zip(DEVICE_IDS, HOME_IDS))
    return ("device_id,region,device_type,rated_kw,home_id\n" + "".join(rows)).encode()


def create_readings_file(device_count: int, interval_count: int) -> bytes:
    first_s = (time.time() // 300 - 300) * 300
    starts = [format_time(first_s + 300 * index) for index in range(interval_count)]
    rows = (f"{device},{start},300,5\n" for device in DEVICE_IDS[:device_count] for start in starts)
    return ("device_id,interval_start,interval_seconds,energy_wh\n" + "".join(rows)).encode()


def create_body(method: str, path: str, program_id: str) -> bytes | None:
    """Returns a request at the route's limit of identifiers and bytes. Files are smaller than their limit of gigabytes."""
    devices = {"device_ids": DEVICE_IDS[-MAX_ID_COUNT:]}
    steps = [
        {"id": index, "payloads": [{"type": "DISPATCH_SETPOINT_RELATIVE", "values": [1 + index % 2]}]} for index in range(2016)
    ]
    period = {"start": format_time(time.time() + 86_400), "duration": "PT5M"}
    documents: dict[str, Any] = {
        "events": {"programID": program_id, "intervalPeriod": period, "intervals": steps},
        "programs": {"programName": "emergency"},
    }
    values: dict[str, Any] = {
        "/v1/credential-exports": devices,
        "/v1/device-moves": {**devices, "destination_region": "south"},
        "/v1/device-removals": devices,
        "/v1/key-rotations": devices,
        "/v1/exemptions": {**devices, "kind": "opt_out"},
        "/v1/event-previews": create_event_body(),
        "/v1/events": create_event_body(name="n" * 500),
        "/v1/events/{event_id}": {"target_mw": 0.002, "confirm": True},
        "/v1/events/{event_id}/results/method": {"method": "control_group", "reason": "r" * 500},
        "/v1/tokens": {"principal": "p" * 64, "role": "viewer"},
    }
    files: dict[str, Callable[[], bytes]] = {
        "/v1/devices": create_device_file,
        "/v1/exemption-imports": lambda: "\n".join(["home_id,reason", *(f"{home},r" for home in HOME_IDS)]).encode(),
        "/v1/readings": lambda: create_readings_file(4000, 100),
        "/v1/reading-corrections": lambda: create_readings_file(400, 100),
    }
    if method in ("GET", "DELETE"):
        return None
    if path.startswith(OPENADR):
        return encode_json(documents.get(path.split("/")[3], {}), MAX_DOCUMENT_BYTES)
    return files[path]() if path in files else encode_json(values.get(path, {}), MAX_JSON_BYTES)


def resolve_path(path: str, method: str, ids: dict[str, str]) -> str:
    resolved = re.sub(r"\{(\w+)}", lambda match: ids.get(match[1], "1"), path)
    if method == "GET":
        return resolved + ("" if path.startswith(OPENADR) else "?limit=1000")
    return resolved + ("?reason=r" if path == "/v1/reading-corrections" else "")


def send_load(client: Client, method: str, path: str, body: bytes | None, connection_count: int) -> Counter[int]:
    def send_requests(_: int) -> list[int]:
        return [client.send_request(method, path, body)[0] for _ in range(2)]

    with ThreadPoolExecutor(connection_count) as executor:
        return Counter(itertools.chain.from_iterable(executor.map(send_requests, range(connection_count))))


def measure_cancel(center: Client, client: Client) -> float:
    """Returns the seconds from sending the cancel of a new event to its acknowledgement, or infinity without one."""
    event_id = uuid.uuid4().hex
    if center.send_request("POST", "/v1/events", encode_json(create_event_body(event_id=event_id)))[0] != 200:
        event_id = "subject"
    start_s = time.monotonic()
    status, _ = client.send_request("POST", f"/v1/events/{event_id}/cancel", b"{}")
    return time.monotonic() - start_s if status == 200 else float("inf")


def prepare_cluster(center: Client) -> dict[str, str]:
    """Enrolls the devices, and returns a value for each path parameter."""
    deadline_s = time.monotonic() + 120
    while center.send_request("GET", "/v1/regions")[1].count(b'"ready"') < 2 and time.monotonic() < deadline_s:
        time.sleep(0.5)
    center.fetch_json("POST", "/v1/devices", create_device_file())
    center.fetch_json("POST", "/v1/events", encode_json(create_event_body(event_id="subject")))
    program_id = center.fetch_json("POST", OPENADR + "/programs", encode_json({"programName": "emergency"}))["id"]
    event = center.fetch_json("POST", OPENADR + "/events", create_body("POST", OPENADR + "/events", program_id))
    return {
        "programID": program_id,
        "eventID": event["id"],
        "event_id": "subject",
        "region": "north",
        "device_id": DEVICE_IDS[0],
        "home_id": HOME_IDS[0],
        "method": "control_group",
    }


def check_routes(clients: dict[str, Client], nodes: list[subprocess.Popen[bytes]], options: argparse.Namespace) -> int:
    """Returns the number of routes that failed."""
    center = clients["center"]
    ids = prepare_cluster(center)
    routes = [
        (site, method.upper(), path)
        for site in ("north", "center")
        for path, methods in clients[site].fetch_json("GET", "/v1/openapi.json")["paths"].items()
        for method in methods
        if re.search(options.routes, f"{site} {method.upper()} {path}")
    ]
    failure_count = 0
    # Changes come first, so that the reads find full pages. The load has its own process, so that it delays no cancel here.
    routes.sort(key=lambda route: (route[2] in LAST_PATHS, route[1] == "DELETE", route[1] == "GET"))
    with multiprocessing.Pool(1) as pool:
        for site, method, path in routes:
            body = create_body(method, path, ids["programID"])
            if path == "/v1/logs/{log}/snapshot":
                ids["log"] = "center" if site == "center" else "control"
            load = pool.apply_async(
                send_load, (clients[site], method, resolve_path(path, method, ids), body, options.connections)
            )
            cancel_s = 0.0
            while not load.ready():
                cancel_s = max(cancel_s, measure_cancel(center, clients[site]))
                load.wait(0.5)
            statuses = dict(sorted(load.get().items()))
            has_exit = any(node.poll() is not None for node in nodes)
            has_failed = has_exit or 500 in statuses or cancel_s > MAX_CANCEL_S
            failure_count += has_failed
            print(f"{'FAIL' if has_failed else 'ok  '} {site} {method} {path} {statuses} {cancel_s=:.2f}", flush=True)
            if has_exit:
                print("A node has exited")
                break
    return failure_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--connections", type=int, default=690, help="a region allows 700 besides cancels")
    parser.add_argument("--routes", default="", help="a regular expression for 'SITE METHOD PATH'")
    options = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="gridshed-route-limits-"))
    print(f"The nodes' data and logs are in {directory}", flush=True)
    sizes = ["--regions", "north,south", "--center-nodes", "1", "--nodes-per-region", "1"]
    location = ["--data-dir", str(directory), "--base-port", str(options.base_port)]
    subprocess.run([LAUNCHER, "cluster", "init", *sizes, *location], check=True, stdout=subprocess.DEVNULL)
    # No device is online, so the guard would refuse every OpenADR event.
    config = directory / "cluster.yaml"
    settings = json.dumps({"openadr": {"programs": {"emergency": {"confirm": True}}}})
    config.write_text(config.read_text().replace("settings: {}", f"settings: {settings}"))
    nodes = [
        subprocess.Popen(
            [LAUNCHER, "server", "--supervised", "--config", str(config), "--node", f"{site}-1"],
            stdin=subprocess.PIPE,
            stdout=(directory / f"{site}.log").open("wb"),
            stderr=subprocess.STDOUT,
            env={**os.environ, "GRIDSHED_JAVA_OPTIONS": f"-Xmx{heap}"},
        )
        for site, heap in HEAP_BY_SITE.items()
    ]
    clients = {site: Client(options.base_port + PORTS_PER_NODE * index, directory) for index, site in enumerate(HEAP_BY_SITE)}
    try:
        return 1 if check_routes(clients, nodes, options) else 0
    finally:
        for node in nodes:
            node.kill()


if __name__ == "__main__":
    sys.exit(main())
