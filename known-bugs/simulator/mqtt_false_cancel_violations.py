#!/usr/bin/env python3
"""`scenario run` reports violations of P4 over MQTT that the servers did not commit, if the simulator's MQTT threads are delayed.

Trigger: around a cancel, the simulator's `fleet-mqtt` threads get almost no CPU time, as on a busy machine. The servers are not touched.
Expected: the checker reports a violation only if a node wrote a curtailment after the acknowledgement. A packet capture with kernel
  timestamps decides that: a curtailment is a TCP segment from an MQTT port with a length that occurs only during the event.
Got: the last such segment precedes the acknowledgement, and the checker reports violations.
CONTROL=1 delays no thread.
"""

import json
import os
import re
import shutil
import socket
import struct
import subprocess
import sys
import tempfile
import threading
from collections import Counter
from pathlib import Path


SO_TIMESTAMPNS, SO_RCVBUFFORCE, IPV4_PROTOCOL = 35, 33, 0x0800
SCENARIO = {
    "name": "mqtt-lag",
    "duration_s": 40,
    "device_count": 3000,
    "feeder_count": 4,
    "cluster": {"nodes_per_region": 3, "center_nodes": 1},
    "fleet": {
        "region_fractions": {"north": 1},
        "mqtt_fraction": 1,
        "load_model": "statistical",
        "device_types": {
            "thermostat": {"fraction": 1, "load_kw_mean": 2, "shed_kw_mean": 1, "shed_kw_sigma": 0.1, "active_fraction": 1}
        },
    },
    "timeline": [
        {"at_s": 10, "action": "submit_event", "event_id": "E1", "target_mw": 2.2, "end_at_s": 3600},
        {"at_s": 25, "action": "cancel_event", "event_id": "E1"},
    ],
}


def enter_private_namespace():
    """Executes the script again in a new network namespace, so that the capture has only its own packets."""
    if os.environ.get("GRIDSHED_TEST_NAMESPACE") != "1":
        os.environ["GRIDSHED_TEST_NAMESPACE"] = "1"
        os.execvp("unshare", ["unshare", "-n", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def capture_segments(segments):
    """Appends (kernel_time, source_port, payload_length) for each TCP segment with a payload on this namespace's loopback interface."""
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(IPV4_PROTOCOL))
    capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    while True:
        packet, ancillary, _, _ = capture.recvmsg(64, 64)
        if packet[9] == socket.IPPROTO_TCP and (length := struct.unpack(">H", packet[2:4])[0] - 20 - 4 * (packet[32] >> 4)):
            seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
            segments.append((seconds + nanoseconds / 1e9, struct.unpack(">H", packet[20:22])[0], length))


def starve_mqtt_threads(process_id, duration_s):
    thread_ids = [
        int(task.name)
        for task in Path(f"/proc/{process_id}/task").iterdir()
        if (task / "comm").read_text().startswith("fleet-mqtt")
    ]
    all_cpus = os.sched_getaffinity(0)
    busy_loops = [
        subprocess.Popen(["taskset", "-c", str(max(all_cpus)), "timeout", str(duration_s), "sh", "-c", "while :; do :; done"])
        for _ in range(12)
    ]
    for policy, cpus in ((os.SCHED_IDLE, {max(all_cpus)}), (os.SCHED_OTHER, all_cpus)):
        for thread_id in thread_ids:
            os.sched_setaffinity(thread_id, cpus)
            os.sched_setscheduler(thread_id, policy, os.sched_param(0))
        for busy_loop in busy_loops:
            busy_loop.wait()
    print(f"Starved thread_count={len(thread_ids)} for duration_s={duration_s}")


def run_scenario(directory):
    output_directory, segments = directory / "output", []
    (directory / "scenario.yaml").write_text(json.dumps(SCENARIO))
    threading.Thread(target=capture_segments, args=(segments,), daemon=True).start()
    process = subprocess.Popen(
        [sys.argv[1], "scenario", "run", directory / "scenario.yaml", "--output", output_directory],
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        env={
            **os.environ,
            "GRIDSHED_JAVA_OPTIONS": "-Xmx900m",
            "GRIDSHED_SERVER_JAVA_OPTIONS": "-Xmx400m -XX:+UseSerialGC -XX:ActiveProcessorCount=2",
        },
    )
    lines = []
    for line in process.stdout:
        lines.append(line)
        if "submit_event" in line and "acknowledged" in line.lower() and os.environ.get("CONTROL") != "1":
            threading.Timer(12, starve_mqtt_threads, (process.pid, 5)).start()
    process.wait()
    print("".join(line[:260].rstrip() + "\n" for line in lines if re.search("P4|p4|violation|_event", line)))
    requests = {record["action"]: record for record in map(json.loads, open(output_directory / "operator.jsonl"))}
    event_time, cancel_time, acknowledgement_time = (
        requests[action][name] / 1e6
        for action, name in (("submit_event", "sent_us"), ("cancel_event", "sent_us"), ("cancel_event", "received_us"))
    )
    mqtt_ports = {
        int(port) + 6 for port in re.findall(r"base_port: (\d+)", (output_directory / "cluster/cluster.yaml").read_text())
    }
    segments = [segment for segment in segments if segment[1] in mqtt_ports]
    idle_lengths = {
        length
        for kernel_time, _, length in segments
        if not event_time <= kernel_time <= acknowledgement_time + 10 and kernel_time > event_time - 8
    }
    counts = Counter(
        length for kernel_time, _, length in segments if event_time < kernel_time < cancel_time and length not in idle_lengths
    )
    curtailment_times = [kernel_time for kernel_time, _, length in segments if counts[length] >= 20]
    violation_count = json.loads((output_directory / "report.json").read_text())["violation_count"]
    print(
        f"violation_count={violation_count}; curtailment_lengths={[length for length in counts if counts[length] >= 20]} "
        f"captured_curtailment_count={len(curtailment_times)}; "
        f"the last was written {max(curtailment_times) - acknowledgement_time:+.3f} s from the acknowledgement"
    )
    print("VIOLATED" if violation_count else "HELD")
    return int(violation_count > 0)


enter_private_namespace()
work_directory, exit_status = Path(tempfile.mkdtemp(prefix="gridshed-history-")), 2
try:
    exit_status = run_scenario(work_directory)
except Exception as error:
    print(repr(error))
finally:
    shutil.rmtree(work_directory)
print(f"exit_status={exit_status}", flush=True)
os._exit(exit_status)
