"""Makes an S3 archive slow, full, corrupt and unreachable in turn, and checks dispatch, the alerts' metrics and a restore.

Usage: GRIDSHED_WEED=/path/to/weed python3 fault-tests/archive_faults.py ./gridshed

A proxy in front of SeaweedFS injects the faults. The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import http.client
import json
import os
import re
import statistics
import subprocess
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from harness import HOST, Cluster, report_check, require_condition, reserve_ports, run_test, wait_until
from payments import connect_devices
from site_loss import restore_sites

CREDENTIALS = {"access_key_id": "test-access-key", "secret_access_key": "test-secret-key"}
FAULTS = ("slow", "full", "corrupt", "unreachable")
SLOW_RESPONSE_S = 20
REQUEST_COUNT = 9
MAX_ADDED_LATENCY_S = 0.25
ALERT_LAG_S = 10


class FaultProxy(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    fault, upstream_port = "none", 0

    def forward_request(self) -> None:
        fault = FaultProxy.fault
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        if fault == "unreachable":
            self.close_connection = True
            return
        if fault == "full" and self.command == "PUT":
            self.send_error(507)
            return
        time.sleep(SLOW_RESPONSE_S if fault == "slow" else 0)
        upstream = http.client.HTTPConnection(HOST, self.upstream_port)
        upstream.request(self.command, self.path, body, dict(self.headers))
        response = upstream.getresponse()
        content = response.read()
        upstream.close()
        if fault == "corrupt" and self.command == "GET" and "?" not in self.path and response.status == 200:
            content = content[:-1] + bytes([content[-1] ^ 1])
        self.send_response(response.status)
        self.send_header("Content-Length", str(len(content)))
        self.end_headers()
        self.wfile.write(content)

    do_GET = do_PUT = do_DELETE = forward_request

    def log_message(self, *arguments: object) -> None:
        pass


def create_bucket(filer_port: int) -> bool:
    connection = http.client.HTTPConnection(HOST, filer_port)
    try:
        connection.request("POST", "/buckets/archive/")
        return connection.getresponse().status == 201
    except OSError:
        return False
    finally:
        connection.close()


def create_cluster() -> Cluster:
    cluster = Cluster(os.path.abspath(sys.argv[1]), regions=["north"], center_count=3, voter_count=3, heap_mb=320)
    first_port, locks = reserve_ports(9)
    cluster.port_locks += locks
    directory = cluster.work_directory / "weed"
    directory.mkdir()
    keys = {"accessKey": CREDENTIALS["access_key_id"], "secretKey": CREDENTIALS["secret_access_key"]}
    identity = {"name": "test", "actions": ["Admin", "Read", "Write", "List"], "credentials": [keys]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    names = [f"{service}.{option}" for service in ("master", "volume", "filer", "s3") for option in ("port.grpc", "port")]
    command = [os.environ.get("GRIDSHED_WEED", "weed"), "-logtostderr", "server", f"-ip={HOST}", f"-ip.bind={HOST}", "-dir=."]
    command += (
        "-master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64 -volume.max=30 -s3 -s3.port.iceberg=0".split()
    )
    command += ["-s3.config=s3.json", f"-filer.localSocket={directory}/filer.sock", f"-s3.localSocket={directory}/s3.sock"]
    command += [f"-{name}={first_port + index}" for index, name in enumerate(names)]
    with open(cluster.work_directory / "weed.log", "wb") as log_file:
        cluster.processes["weed"] = subprocess.Popen(command, cwd=directory, stdout=log_file, stderr=log_file)
    require_condition(wait_until(lambda: create_bucket(first_port + names.index("filer.port")), 60), "SeaweedFS did not start")
    FaultProxy.upstream_port = first_port + names.index("s3.port")
    proxy = ThreadingHTTPServer((HOST, first_port + len(names)), FaultProxy)
    proxy.handle_error = lambda *_: None
    threading.Thread(target=proxy.serve_forever, daemon=True).start()
    config_file = cluster.data_directory / "cluster.yaml"
    settings = {"archive": {"url": f"s3://archive/test?endpoint=http://{HOST}:{proxy.server_port}"}}
    config_file.write_text(config_file.read_text().replace("settings: {}", "settings: " + json.dumps(settings)))
    (cluster.data_directory / "secrets/archive-credentials.yaml").write_text(json.dumps(CREDENTIALS))
    return cluster


def is_alert_condition_met(cluster: Cluster, site: str) -> bool:
    text = "".join(cluster.send_request("GET", "/metrics", node_id=node_id)["text"] for node_id in cluster.node_ids[site])
    gauges = re.findall(r"^gridshed_archive_(lag_seconds|healthy)\S* (\S+)$", text, re.MULTILINE)
    return any(float(value) > ALERT_LAG_S if name == "lag_seconds" else float(value) == 0 for name, value in gauges)


def measure_latencies(cluster: Cluster, devices: list, prefix: str) -> dict[str, float]:
    """Returns the median seconds to the acknowledgement of an emergency and of its cancel."""
    samples: dict[str, list[float]] = {"emergency": [], "cancel": []}
    for index in range(REQUEST_COUNT):
        event = {"event_id": f"{prefix}-{index}", "target_mw": 0.02, "duration_s": 600, "priority": 95, "confirm": True}
        for name, path, body in (("emergency", "/v1/events", event), ("cancel", f"/v1/events/{event['event_id']}/cancel", {})):
            start_time = time.time()
            cluster.send_expecting("acknowledged", "POST", path, body)
            samples[name].append(time.time() - start_time)
            is_obeyed = wait_until(lambda: any(device.is_curtailing for device in devices) == (name == "emergency"), 15)
            require_condition(is_obeyed, f"The devices did not follow the {name} of {event}")
    medians = {name: round(statistics.median(values), 3) for name, values in samples.items()}
    cluster.record_entry(
        "measurement", True, fault=prefix, median_s=medians, max_s={name: round(max(samples[name]), 3) for name in samples}
    )
    return medians


def end_fault(cluster: Cluster) -> None:
    FaultProxy.fault = "none"
    is_current = wait_until(
        lambda: not any(is_alert_condition_met(cluster, site) for site in cluster.node_ids)
        and cluster.run_cli("archive", "status", "--verify", is_checked=False).returncode == 0,
        120,
    )
    report_check(cluster, "the archive becomes current", 1, [] if is_current else ["timeout_s=120"])


def test_archive_faults(cluster: Cluster) -> None:
    end_fault(cluster)
    devices = connect_devices(cluster, {f"d{index}": "north" for index in range(40)}, lambda: True)
    measure_latencies(cluster, devices, "warm-up")
    baseline = measure_latencies(cluster, devices, "none")
    for fault in FAULTS:
        FaultProxy.fault = fault
        latencies = measure_latencies(cluster, devices, fault)
        violations = [name for name in baseline if latencies[name] > baseline[name] + MAX_ADDED_LATENCY_S]
        report_check(cluster, f"{fault}: requests take no longer", len(baseline), violations)
        violations = [site for site in cluster.node_ids if not wait_until(lambda: is_alert_condition_met(cluster, site), 90)]
        report_check(cluster, f"{fault}: each site meets the condition of an alert", len(cluster.node_ids), violations)
        end_fault(cluster)

    expected_hash = cluster.send_request("POST", "/v1/events/none-0/results", {})["regions"][0]["hash"]
    for node_id in cluster.node_ids["north"]:
        cluster.kill_node(node_id, is_disk_erased=True)
    FaultProxy.fault = "corrupt"
    restore = cluster.run_cli("archive", "restore", "--site", "north", is_checked=False)
    is_refused = "corrupt" in restore.stderr and restore.returncode and not (cluster.data_directory / "nodes/north-1").exists()
    report_check(cluster, "a restore refuses damaged objects", 1, [] if is_refused else [restore.stderr])
    FaultProxy.fault = "none"
    restore_sites(cluster, ["north"])
    versions = cluster.send_request("GET", "/v1/events/none-0/results/regions/north/versions")
    report_check(cluster, "the restored region has its result", 1, [] if expected_hash in str(versions) else [str(versions)])


if __name__ == "__main__":
    run_test(test_archive_faults, create_cluster)
