#!/usr/bin/env python3
"""Sends each route its largest request on many connections at once, and cancels events meanwhile.

The nodes have the heaps of docs/tasks/deployment.md, and its cores if each job has 8. Exits with 1 if a node exits, a
request gets status 500, no request of a route gets an answer, or a cancel is not acknowledged within 5 s, on an open
connection or on a new one. The cancels come from another address than the load, unless --handshake-burst is given.
"""
import argparse
import functools
import http.client
import itertools
import json
import multiprocessing
import os
import re
import shutil
import ssl
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from dataclasses import dataclass
from datetime import datetime, timezone
from multiprocessing.pool import AsyncResult
from pathlib import Path
from typing import Any, Callable

LAUNCHER = str(Path(__file__).resolve().parent.parent / "gridshed")
HEAP_BY_SITE = {"center": "4g", "north": "2g", "south": "2g"}
# Indexes into a job's cores, which wrap around if it has fewer. The cancels' client shares the core of the idle region.
CORE_INDEXES = {"center": range(4), "north": range(4, 6), "south": range(6, 7), "load": range(7, 8)}
PORTS_PER_NODE = 7
LOAD_HOST = "127.0.0.2"
MIN_LOAD_S = 3.0
PREPARED_EVENT_COUNT = 40
MAX_JSON_BYTES = 4 << 20
MAX_DOCUMENT_BYTES = 512 << 10
MAX_ID_COUNT = 40_000
MAX_CANCEL_S = 5.0
OPENADR = "/openadr3/3.1.0"
DEVICE_IDS = [f"{index:063x}d" for index in range(100_000)]
# The first home has the most devices that a lookup lists.
HOME_IDS = [f"{max(index, 999):063x}h" for index in range(len(DEVICE_IDS))]
# These come last, because they cancel the events, or take devices out of the region.
LAST_PATHS = ("/v1/events/{event_id}/cancel", "/v1/cancel-all", "/v1/device-moves", "/v1/device-removals")


@functools.cache
def create_tls_context(ca_file: Path) -> ssl.SSLContext:
    return ssl.create_default_context(cafile=ca_file)


def select_cores(job_cores: list[int], name: str) -> set[int]:
    return {job_cores[index % len(job_cores)] for index in CORE_INDEXES[name]}


@dataclass(frozen=True)
class Client:
    port: int
    data_directory: Path

    def create_connection(self, source_host: str = "127.0.0.1") -> http.client.HTTPSConnection:
        context = create_tls_context(self.data_directory / "secrets/ca.pem")
        return http.client.HTTPSConnection("127.0.0.1", self.port, context=context, timeout=300, source_address=(source_host, 0))

    def send_request(
        self, method: str, path: str, body: bytes | None = None, open_connection: http.client.HTTPSConnection | None = None
    ) -> tuple[int, bytes]:
        """Returns the status, which is 0 after a connection failure, and at most the last 1 MiB of the response."""
        connection = open_connection or self.create_connection()
        token = (self.data_directory / "secrets/admin.token").read_text().strip()
        try:
            connection.request(method, path, body, {"Authorization": f"Bearer {token}", "Idempotency-Key": uuid.uuid4().hex})
            response, tail = connection.getresponse(), b""
            while chunk := response.read(1 << 20):
                tail = (tail + chunk)[-(1 << 20) :]
            return response.status, tail
        except (OSError, http.client.HTTPException):
            connection.close()
            return 0, b""
        finally:
            if not open_connection:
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
        "/v1/events/{event_id}/amend-previews": {"target_mw": 0.002, "confirm": True},
        "/v1/events/{event_id}/results/method": {"method": "control_group", "reason": "r" * 500},
        "/v1/programs/{name}": {"max_events_per_season": 10},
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
    if path == OPENADR + "/auth/token":
        return b"grant_type=client_credentials&client_id=c&client_secret=".ljust(16 << 10, b"s")
    if path.startswith(OPENADR):
        return encode_json(documents.get(path.split("/")[3], {}), MAX_DOCUMENT_BYTES)
    return files[path]() if path in files else encode_json(values.get(path, {}), MAX_JSON_BYTES)


def resolve_path(path: str, operation: dict[str, Any], ids: dict[str, str]) -> str:
    values = {"limit": 50 if path.startswith(OPENADR) else 1000, "reason": "r", "device_id": DEVICE_IDS[0]}
    names = [parameter["name"] for parameter in operation.get("parameters", []) if parameter["in"] == "query"]
    query = "&".join(f"{name}={values[name]}" for name in names if name in values)
    return re.sub(r"\{(\w+)}", lambda match: ids.get(match[1], "1"), path) + (f"?{query}" if query else "")


@functools.cache
def get_load_connection(client: Client, index: int) -> http.client.HTTPSConnection:
    return client.create_connection(LOAD_HOST)


def send_burst(client: Client, method: str, path: str, body: bytes | None, connection_count: int) -> Counter[int]:
    """Sends two requests per client from the cancels' address, each on a new connection."""

    def send_requests(_: int) -> list[int]:
        return [client.send_request(method, path, body)[0] for _ in range(2)]

    with ThreadPoolExecutor(connection_count) as executor:
        return Counter(itertools.chain.from_iterable(executor.map(send_requests, range(connection_count))))


def send_load(client: Client, method: str, path: str, body: bytes | None, connection_count: int) -> Counter[int]:
    """Opens the missing connections in one burst first, since the limit on handshakes would spread out the requests."""

    def open_connection(index: int) -> None:
        connection = get_load_connection(client, index)
        for _ in range(10):
            if connection.sock is None:
                client.send_request("GET", "/v1/session", None, connection)

    def send_requests(index: int) -> list[int]:
        statuses: list[int] = []
        while not statuses or time.monotonic() < end_s:
            statuses.append(client.send_request(method, path, body, get_load_connection(client, index))[0])
        return statuses

    with ThreadPoolExecutor(connection_count) as executor:
        list(executor.map(open_connection, range(connection_count)))
        end_s = time.monotonic() + MIN_LOAD_S
        return Counter(itertools.chain.from_iterable(executor.map(send_requests, range(connection_count))))


def create_event(center: Client) -> str:
    """Repeats the request until the event is in effect in the regions, so that its cancel has to reach them."""
    deadline_s = time.monotonic() + 120
    while time.monotonic() < deadline_s:
        event_id = uuid.uuid4().hex
        status, response = center.send_request("POST", "/v1/events", encode_json(create_event_body(event_id=event_id)))
        if status == 200 and "north" in json.loads(response)["effective_regions"]:
            return event_id
        time.sleep(0.5)
    raise RuntimeError(f"POST /v1/events got status={status}: {response[-300:]!r}")


def measure_cancels(
    client: Client, connection: http.client.HTTPSConnection | None, take_event_id: Callable[[], str], load: AsyncResult
) -> float:
    """Returns the most seconds from sending a cancel during the load to its acknowledgement, or infinity without one."""
    max_duration_s = 0.0
    while not load.ready():
        load.wait(0.5)
        event_id = take_event_id()
        start_s = time.monotonic()
        status, response = client.send_request("POST", f"/v1/events/{event_id}/cancel", b"{}", connection)
        duration_s = time.monotonic() - start_s
        if status != 200:
            print(f"     A cancel got {status=} after {duration_s=:.2f}: {' '.join(response.decode().split())[:200]}", flush=True)
        max_duration_s = max(max_duration_s, duration_s if status == 200 else float("inf"))
    return max_duration_s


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


def check_routes(
    clients: dict[str, Client],
    nodes: list[subprocess.Popen[bytes]],
    options: argparse.Namespace,
    job_index: int,
    load_cores: set[int],
) -> int:
    """Returns the number of routes that failed."""
    center = clients["center"]
    ids = prepare_cluster(center)
    routes = [
        (site, method.upper(), path, operation)
        for site in ("north", "center")
        for path, operations in clients[site].fetch_json("GET", "/v1/openapi.json")["paths"].items()
        for method, operation in operations.items()
        if re.search(options.routes, f"{site} {method.upper()} {path}")
    ]
    failure_count = 0
    event_ids: list[str] = []

    def take_event_id() -> str:
        try:
            return event_ids.pop()
        except IndexError:
            return create_event(center)

    # Changes come first, so that the reads find full pages. The load has its own process, so that it delays no cancel here.
    routes.sort(
        key=lambda route: (LAST_PATHS.index(route[2]) if route[2] in LAST_PATHS else -1, route[1] == "DELETE", route[1] == "GET")
    )
    with multiprocessing.Pool(1, os.sched_setaffinity, (0, load_cores)) as pool:
        for site, method, path, operation in routes[job_index :: options.job_count]:
            event_ids += [create_event(center) for _ in range(PREPARED_EVENT_COUNT - len(event_ids))]
            body = create_body(method, path, ids["programID"])
            ids["log"] = "center" if site == "center" else "control"
            connection = clients[site].create_connection()
            clients[site].send_request("GET", "/v1/session", None, connection)
            start_s = time.monotonic()
            load = pool.apply_async(
                send_burst if options.handshake_burst else send_load,
                (clients[site], method, resolve_path(path, operation, ids), body, options.connections),
            )
            with ThreadPoolExecutor(2) as executor:
                open_cancel_s, new_cancel_s = executor.map(
                    lambda used: measure_cancels(clients[site], used, take_event_id, load), [connection, None]
                )
            connection.close()
            if path == "/v1/cancel-all":
                event_ids.clear()
            statuses, load_s = dict(sorted(load.get().items())), time.monotonic() - start_s
            has_exit = any(node.poll() is not None for node in nodes)
            has_failed = has_exit or 500 in statuses or list(statuses) == [0] or max(open_cancel_s, new_cancel_s) > MAX_CANCEL_S
            failure_count += has_failed
            print(
                f"{'FAIL' if has_failed else 'ok  '} {site} {method} {path} {statuses} {open_cancel_s=:.2f} {new_cancel_s=:.2f} {load_s=:.0f}",
                flush=True,
            )
            if has_exit:
                print("A node has exited")
                break
    return failure_count


def run_job(options: argparse.Namespace, all_cores: list[int], job_index: int) -> int:
    """Checks a share of the routes on a cluster of its own. Returns the number of routes that failed."""
    core_count = len(all_cores) // options.job_count
    job_cores = all_cores[job_index * core_count :][:core_count]
    base_port = options.base_port + job_index * len(HEAP_BY_SITE) * PORTS_PER_NODE
    directory = Path(tempfile.mkdtemp(prefix="gridshed-route-limits-"))
    print(f"The nodes' data and logs are in {directory}, which stays after a failure", flush=True)
    sizes = ["--regions", "north,south", "--center-nodes", "1", "--nodes-per-region", "1"]
    location = ["--data-dir", str(directory), "--base-port", str(base_port)]
    subprocess.run([LAUNCHER, "cluster", "init", *sizes, *location], check=True, stdout=subprocess.DEVNULL)
    # No device is online, so the guard would refuse every OpenADR event.
    config = directory / "cluster.yaml"
    settings = json.dumps({"openadr": {"programs": {"emergency": {"confirm": True}}}})
    config.write_text(config.read_text().replace("settings: {}", f"settings: {settings}"))
    nodes = []
    for site, heap in HEAP_BY_SITE.items():
        # The node inherits the cores, and this process keeps those of the last one.
        os.sched_setaffinity(0, select_cores(job_cores, site))
        nodes.append(
            subprocess.Popen(
                [LAUNCHER, "server", "--supervised", "--config", str(config), "--node", f"{site}-1"],
                stdin=subprocess.PIPE,
                stdout=(directory / f"{site}.log").open("wb"),
                stderr=subprocess.STDOUT,
                env={**os.environ, "GRIDSHED_JAVA_OPTIONS": f"-Xmx{heap}"},
            )
        )
    clients = {site: Client(base_port + PORTS_PER_NODE * index, directory) for index, site in enumerate(HEAP_BY_SITE)}
    try:
        failure_count = check_routes(clients, nodes, options, job_index, select_cores(job_cores, "load"))
    finally:
        for node in nodes:
            node.kill()
            node.wait()
    if not failure_count:
        shutil.rmtree(directory)
    return failure_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7400)
    parser.add_argument("--connections", type=int, default=690, help="a region allows 700 besides cancels")
    parser.add_argument("--routes", default="", help="a regular expression for 'SITE METHOD PATH'")
    parser.add_argument("--job-count", type=int, default=1, help="clusters that divide the routes and the cores; 10 GB each")
    parser.add_argument(
        "--handshake-burst", action="store_true", help="send the load on new connections from the cancels' address; a known issue"
    )
    options = parser.parse_args()
    # Builds once, before the jobs start.
    subprocess.run([LAUNCHER, "--help"], check=True, stdout=subprocess.DEVNULL)
    with ProcessPoolExecutor(options.job_count) as executor:
        job = functools.partial(run_job, options, sorted(os.sched_getaffinity(0)))
        failure_count = sum(executor.map(job, range(options.job_count)))
    print(f"{failure_count=}")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
