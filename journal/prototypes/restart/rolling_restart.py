"""Usage: [CENTER_COUNT=N] rolling_restart.py LAUNCHER FLEET_LAUNCHER DIRECTORY CELL_COUNT VOTER_COUNT DEVICE_COUNT PHASE...

Holds an event on a local cluster while each PHASE runs, and prints the true shed, the reach times and each node's share.
A phase is "restart", "crash" (SIGKILL, and a start 5 s later), "add" (a non-voter), "remove" or "apply" (its removal without
a drain), "upgrade" (a restart by $NEW_LAUNCHER), "pause" (of the devices, for 100 s), or a number of seconds to wait.
FLEET_LAUNCHER is that of 0.3.0, whose devices and CSV history this script needs.
"""

import csv
import gzip
import json
import os
import re
import signal
import ssl
import subprocess
import sys
import threading
import time
import urllib.request
import uuid
from collections import defaultdict
from datetime import datetime, timezone
from pathlib import Path

launcher, fleet_launcher, directory = sys.argv[1], sys.argv[2], Path(sys.argv[3])
cell_count, voter_count, device_count = map(int, sys.argv[4:7])
regions = [f"r{index}" for index in range(cell_count)]
target_mw = device_count * 0.0004
base_port = int(os.environ.get("BASE_PORT", 7400))
os.environ["GRIDSHED_DATA_DIR"] = str(directory)
start_time = time.time()
signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
is_finished = threading.Event()
requests, measurements, sync_counts, phases = [], [], [], []


def run_cli(*arguments):
    print(f"t={time.time() - start_time:.0f} gridshed", *arguments, flush=True)
    subprocess.run([launcher, *map(str, arguments)], check=True)


def read_ports():
    return dict(re.findall(r"- id: (\S+)\n(?:  .*\n)*?  base_port: (\d+)", (directory / "cluster.yaml").read_text()))


def call_node(port, path, body=None, key=None):
    headers = {"Authorization": "Bearer " + (directory / "secrets/admin.token").read_text().strip()}
    headers.update({"Content-Type": "application/json", "Idempotency-Key": key} if key else {})
    data = None if body is None else json.dumps(body).encode()
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls_context))
    with opener.open(urllib.request.Request(f"https://127.0.0.1:{port}{path}", data, headers), timeout=20) as response:
        return response.read().decode()


def call_center(path, body=None):
    """Tries the next node after a lost connection or status 503, as the CLI does."""
    key, failure = body is not None and str(uuid.uuid4()), None
    for port in [port for node_id, port in read_ports().items() if node_id.startswith("center")] * 2:
        try:
            return json.loads(call_node(port, path, body, key))
        except OSError as error:
            failure = error.read().decode() if hasattr(error, "read") else str(error)
            if getattr(error, "code", 503) < 500:
                break
    return {"outcome": failure}


def create_event(event_id, megawatts, device_type):
    end = datetime.fromtimestamp(time.time() + 7200, timezone.utc).isoformat()
    scope = {"device_types": [device_type]}
    return call_center("/v1/events", {"event_id": event_id, "target_mw": megawatts, "end": end, "scope": scope, "confirm": True})


def send_probes():
    """Alternates a new event and its cancel, on devices that the held event does not use."""
    while not is_finished.is_set():
        event_id = f"probe-{len(requests)}"
        requests.append((event_id, "event", time.time(), create_event(event_id, target_mw / 4, "water_heater").get("outcome")))
        time.sleep(9)
        sent_time = time.time()
        requests.append((event_id, "cancel", sent_time, call_center(f"/v1/events/{event_id}/cancel", {"immediate": True}).get("outcome")))
        is_finished.wait(9)


def sample_status():
    while not is_finished.wait(1):
        status = call_center("/v1/events/held")
        measurements.append((time.time(), status.get("measured_mw"), status.get("confirmed_count"), status.get("assigned_count")))


def sample_syncs():
    while not is_finished.wait(10):
        counts = {}
        for node_id, port in read_ports().items():
            try:
                if node_id.startswith("r0"):
                    metrics = call_node(port, "/metrics")
                    counts[node_id] = [
                        float(re.search(rf"(?m)^gridshed_gateway_{name}_total (\S+)", metrics)[1]) for name in ("syncs", "pushes_first")
                    ]
            except (OSError, TypeError):
                pass
        sync_counts.append((time.time(), counts))


def run_phase(phase):
    global launcher
    extra_id = f"r0-x{sum(name == 'add' for name, _, _ in phases) + (phase == 'add')}"
    if phase == "restart":
        run_cli("cluster", "restart")
    elif phase == "upgrade":
        launcher = os.environ["NEW_LAUNCHER"]
        run_cli("cluster", "restart")
    elif phase == "pause":
        fleet.send_signal(signal.SIGSTOP)
        time.sleep(100)
        fleet.send_signal(signal.SIGCONT)
    elif phase == "crash":
        os.kill(int((directory / "run/r0-2.pid").read_text()), signal.SIGKILL)
        time.sleep(5)
        run_cli("cluster", "up")
    elif phase == "add":
        port = base_port + 400 + 10 * len(phases)
        run_cli("cluster", "add-node", extra_id, "--site=r0", "--host=127.0.0.1", "--zone=a", "--non-voter", f"--base-port={port}")
        run_cli("cluster", "up")
    elif phase == "remove":
        run_cli("cluster", "remove-node", extra_id)
    elif phase == "apply":
        config_file = directory / "cluster.yaml"
        config_file.write_text(re.sub(rf"- id: {extra_id}\n(?:  .*\n)*", "", config_file.read_text()))
        run_cli("cluster", "apply")
    else:
        time.sleep(int(phase))


def print_report():
    shed_mw = defaultdict(float)
    for file in (directory / "history").glob("truth*.jsonl"):
        for record in map(json.loads, file.read_text().splitlines()):
            for offset, watt_hours in enumerate(record["shed_wh"] if record["event_id"] == "held" else []):
                shed_mw[record["start_epoch_s"] + offset] += watt_hours * 3600 / 1e6
    rows = defaultdict(list)
    for file in (directory / "history").glob("device-log*.csv.gz"):
        for row in csv.DictReader(gzip.open(file, "rt")):
            if row["kind"] == "applied":
                rows[row["device_id"]].append(row)
    reach_times = defaultdict(list)
    for event_id, kind, sent_time, outcome in requests:
        delays = []
        for device_rows in rows.values():
            starts = [row for row in device_rows if row["event_id"] == event_id and row["action"] != "release"]
            if starts:
                first_us = int(starts[0]["time_us"])
                ends = [row for row in device_rows if row["action"] == "release" and int(row["time_us"]) >= first_us]
                time_us = first_us if kind == "event" else int(ends[0]["time_us"]) if ends else float("inf")
                delays += [time_us / 1e6 - sent_time] if time_us / 1e6 > sent_time else []
        reach_times[kind].append((sent_time, sorted(delays)[int(0.95 * len(delays))] if delays else float("nan"), outcome))
    for name, start, end in phases:
        errors = [100 * (sum(shed_mw[t] for t in range(s, s + 10)) / 10 / target_mw - 1) for s in range(int(start), int(end), 10)]
        values = [row for row in measurements if start <= row[0] <= end]
        measured = [row[1] for row in values if row[1] is not None] or [0]
        confirmed = [row[2] / row[3] for row in values if row[2] is not None and row[3]] or [0]
        print(f"phase={name} t={start - start_time:.0f}..{end - start_time:.0f} duration_s={end - start:.0f}")
        print(f"  true shed error per 10 s: {min(errors):+.2f}% to {max(errors):+.2f}%")
        print(f"  measured: {min(measured):.3f} to {max(measured):.3f} of {target_mw} MW, in {len(measured)} of {len(values)} reads")
        print(f"  least confirmed share: {min(confirmed):.3f}")
        for kind, items in reach_times.items():
            items = [item for item in items if start <= item[0] <= end]
            print(f"  {kind} applied p95:", *(f"{item[1]:.1f}" + ("" if item[2] == "acknowledged" else f"({item[2]})") for item in items))
    print("Percent of the syncs/first pushes of r0:")
    for (_, before), (at, after) in zip(sync_counts, sync_counts[1:]):
        deltas = {key: [a - b if a >= b else a for a, b in zip(after[key], before.get(key, [0, 0]))] for key in after}
        totals = [max(1, sum(delta[index] for delta in deltas.values())) for index in (0, 1)]
        print(f"t={at - start_time:4.0f}", *(f"{key}={100 * d[0] / totals[0]:2.0f}/{100 * d[1] / totals[1]:2.0f}" for key, d in deltas.items()))


run_cli(
    *("cluster", "up", "--regions", ",".join(regions), "--nodes-per-region", voter_count, "--center-nodes", os.environ.get("CENTER_COUNT", voter_count)),
    *("--zones", "a,b,c", "--base-port", base_port),
)
tls_context = ssl.create_default_context(cafile=directory / "secrets/ca.pem")
device_type = {"load_kw_mean": 1.6, "shed_kw_mean": 1.5, "shed_kw_sigma": 0.1, "active_fraction": 1.0}
link = {"class": "home", "fraction": 1.0, "loss": 0.05, "duplication": 0.02, "delay_ms": {"median": 40, "p99": 400}}
scenario = {
    **{"name": "rolling-restart", "duration_s": 3600, "device_count": device_count, "feeder_count": 100},
    "fleet": {
        "region_fractions": {region: 1 / cell_count for region in regions},
        "mqtt_fraction": 0.03,
        "permanently_offline_fraction": 0.05,
        "load_model": "statistical",
        "device_types": {"thermostat": {"fraction": 0.7, **device_type}, "water_heater": {"fraction": 0.3, **device_type}},
    },
    "telemetry": {"interval_s": 300, "history_h": 0},
    "network": {"device_links": [{**link, "uplink_kbit_s": 1000}], "idle_mapping_timeout_s": [30, 180]},
}
(directory / "scenario.yaml").write_text(json.dumps(scenario))
# The CLI of 0.3.0 reads only a cluster.yaml of its own format.
fleet_directory = directory / "fleet-client"
fleet_directory.mkdir()
(fleet_directory / "secrets").symlink_to(directory / "secrets")
(fleet_directory / "cluster.yaml").write_text((directory / "cluster.yaml").read_text().replace("format_version: 2", "format_version: 1"))
fleet_options = ["--enroll", "--scenario", directory / "scenario.yaml", "--output", directory / "history", "--data-dir", fleet_directory]
fleet = subprocess.Popen([fleet_launcher, "fleet", "run", *fleet_options], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
try:
    print(fleet.stdout.readline(), flush=True)
    time.sleep(15)
    print(create_event("held", target_mw, "thermostat"), flush=True)
    threads = [threading.Thread(target=task, daemon=True) for task in (send_probes, sample_status, sample_syncs)]
    for thread in threads:
        thread.start()
    for phase in sys.argv[7:]:
        phase_start = time.time()
        run_phase(phase)
        phases.append((phase, phase_start, time.time()))
    is_finished.set()
    time.sleep(20)
finally:
    is_finished.set()
    fleet.terminate()
    fleet.wait()
    run_cli("cluster", "down")
    (directory / "samples.json").write_text(json.dumps([start_time, requests, measurements, sync_counts, phases]))
print_report()
