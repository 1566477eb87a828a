#!/usr/bin/env python3
"""Runs the main job (import, connect, dispatch, hold, cancel, verify) and prints where its time goes.

Usage, on an otherwise idle Linux machine: benchmarks/time_breakdown.py ./gridshed DIR [--device-count N]

Times are seconds from a phase's start. Its resource figures end when 90% of its devices or all of its regions have finished.
  q             50% / 90% / 99% / all of the devices that confirmed, and the number that never did
  regions       when each region had finished 90% of its devices, or published its result
  m             the machine's cores, in percent: user / kernel / idle for a disk / taken by the host / idle
  THREAD_GROUP  its threads' time, in percent: user / kernel / disk / waiting for a core / sleeping
  cpu_s         CPU seconds of the busiest thread groups; "sim." marks the simulator's
  body, tail    the first 90% of the devices, and the next 9%. Their mean times: until the first command arrived /
                until the confirmation / of which the simulator's lag; then the percentage that needed a second command
  last          the same for the last 1%, and the percentage of the last 0.1% whose link was down during the phase
"""

import argparse
import csv
import gzip
import json
import multiprocessing
import re
import subprocess
import sys
import time
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from statistics import fmean
from typing import Any

from process_sampler import ProcessSampler

TIMELINE = """
- {at_s: 15, action: submit_event, event_id: E1, scope: all, target_mw: 450, end_at_s: 3600}
- {at_s: 85, action: cancel_event, event_id: E1}
- {at_s: 150, action: request_results, event_id: E1}
"""
FIRST_ROUND_S = 9


@dataclass(slots=True)
class Delivery:
    """One device's first command of a phase. Times are microseconds since the Unix epoch."""

    log_index: bytes
    first_arrival_us: int
    lag_us: int
    transmission_count: int = 0
    confirmed_us: int = 0


def read_json_lines(path: Path) -> list[dict[str, Any]]:
    return [json.loads(line) for line in path.read_text().splitlines()]


def read_device_log(path: Path) -> tuple[dict[bytes, dict[bytes, Delivery]], list[tuple[bytes, int, bytes]]]:
    """Returns the deliveries by action and device, and the changes of devices' links."""
    cancel_us = read_json_lines(path.parent / "operator.jsonl")[1]["sent_us"]
    deliveries: dict[bytes, dict[bytes, Delivery]] = {b"curtail": {}, b"release": {}}
    link_changes = []
    with gzip.open(path) as file:
        for line in file:
            if b",E1," in line:
                time_us, device_id, kind, _, log_index, _, action, _, _, _, lag_us, _ = line.split(b",")
                if action == b"release" and int(time_us) < cancel_us:
                    continue
                delivery = deliveries[action].setdefault(device_id, Delivery(log_index, int(time_us), int(lag_us or 0)))
                if not delivery.confirmed_us and kind == b"transmitted":
                    delivery.transmission_count += 1
                elif not delivery.confirmed_us and kind == b"confirmed":
                    delivery.confirmed_us = int(time_us)
            elif b",link_" in line:
                time_us, device_id, kind = line.split(b",")[:3]
                link_changes.append((device_id, int(time_us), kind))
    return deliveries, link_changes


def find_offline_devices(
    link_changes: list[tuple[bytes, int, bytes]], deliveries: dict[bytes, Delivery], start_us: int
) -> set[bytes]:
    offline_ids = set()
    for device_id, time_us, kind in sorted(link_changes):
        if device_id in deliveries and kind == b"link_down" and time_us < deliveries[device_id].confirmed_us:
            offline_ids.add(device_id)
        elif kind == b"link_up" and time_us < start_us:
            offline_ids.discard(device_id)
    return offline_ids


def describe_deliveries(deliveries: list[Delivery], start_us: int) -> str:
    arrival_s = fmean(delivery.first_arrival_us - start_us for delivery in deliveries) / 1e6
    confirmation_s = fmean(delivery.confirmed_us - delivery.first_arrival_us for delivery in deliveries) / 1e6
    lag_s = fmean(delivery.lag_us for delivery in deliveries) / 1e6
    repeated = fmean(delivery.transmission_count > 1 for delivery in deliveries)
    return f"{arrival_s:.2f}/{confirmation_s:.2f}/{lag_s:.2f} {repeated:.0%}"


def print_command_phases(directory: Path, sampler: ProcessSampler) -> None:
    with multiprocessing.Pool() as pool:
        logs = pool.map(read_device_log, sorted(directory.glob("device-log-*.csv.gz")))
    with open(directory / "devices.csv") as file:
        region_by_device = {row[0].encode(): row[1] for row in csv.reader(file)}
    link_changes = [change for _, changes in logs for change in changes]
    requests = read_json_lines(directory / "operator.jsonl")
    for name, action, request in zip(("dispatch", "cancel"), (b"curtail", b"release"), requests):
        start_us = request["sent_us"]
        deliveries = {device_id: delivery for log, _ in logs for device_id, delivery in log[action].items()}
        # Later rounds add devices. The phase is that of the log entries whose commands arrived before the second round.
        first_entries = {
            (region_by_device[device_id], delivery.log_index)
            for device_id, delivery in deliveries.items()
            if name == "cancel" or delivery.first_arrival_us < start_us + FIRST_ROUND_S * 1e6
        }
        deliveries = {
            key: value for key, value in deliveries.items() if (region_by_device[key], value.log_index) in first_entries
        }
        device_ids = sorted(
            (key for key in deliveries if deliveries[key].confirmed_us), key=lambda key: deliveries[key].confirmed_us
        )
        ordered = [deliveries[device_id] for device_id in device_ids]
        indexes = [int(fraction * (len(ordered) - 1)) for fraction in (0.5, 0.9, 0.99, 1)]
        seconds = [(delivery.confirmed_us - start_us) / 1e6 for delivery in ordered]
        seconds_by_region: dict[str, list[float]] = {}
        for device_id, value in zip(device_ids, seconds):
            seconds_by_region.setdefault(region_by_device[device_id], []).append(value)
        offline_ids = find_offline_devices(link_changes, deliveries, start_us)
        print(
            f"{name} n={len(ordered)} ack {(request['received_us'] - start_us) / 1e6:.2f}",
            f"first {(min(delivery.first_arrival_us for delivery in ordered) - start_us) / 1e6:.2f}",
            "q " + "/".join(f"{seconds[index]:.2f}" for index in indexes) + f"/{len(deliveries) - len(ordered)}",
            "regions "
            + ",".join(f"{key[0]}{values[int(0.9 * len(values))]:.2f}" for key, values in sorted(seconds_by_region.items())),
            sampler.describe_range(start_us / 1e6, ordered[indexes[1]].confirmed_us / 1e6, ("shards", "sim.loops")),
            "body " + describe_deliveries(ordered[: indexes[1]], start_us),
            "tail " + describe_deliveries(ordered[indexes[1] : indexes[2]], start_us),
            "last " + describe_deliveries(ordered[indexes[2] :], start_us),
            f"{fmean(device_id in offline_ids for device_id in device_ids[int(0.999 * len(device_ids)):]):.0%}",
        )
    print("hold", sampler.describe_range(requests[0]["sent_us"] / 1e6 + 15, requests[1]["sent_us"] / 1e6, ()))


def print_start_phases(progress: list[tuple[float, str]], sampler: ProcessSampler) -> None:
    end_s, import_s = next(
        (time_s, float(m[1])) for time_s, line in progress if (m := re.match(r"The import took ([\d.]+)", line))
    )
    print(f"import {import_s}", sampler.describe_range(end_s - import_s, end_s, ()))
    counts = [
        (time_s, int(m[1].replace(",", "")) / int(m[2].replace(",", "")))
        for time_s, line in progress
        if (m := re.match(r"([\d,]+) of ([\d,]+) devices connected", line))
    ]
    start_s = counts[0][0]
    times = [next((time_s for time_s, share in counts if share >= fraction), counts[-1][0]) for fraction in (0.5, 0.9, 0.99, 1)]
    quantiles = "/".join(f"{time_s - start_s:.0f}" for time_s in times)
    print(
        f"connect q {quantiles} from {counts[0][1]:.0%} to {counts[-1][1]:.2%}",
        sampler.describe_range(start_s, times[1], ("shards",)),
    )


def print_verification_phase(directory: Path, sampler: ProcessSampler) -> None:
    manifests = read_json_lines(directory / "manifests.jsonl")
    start_s, end_s = manifests[0]["requested_us"] / 1e6, manifests[0]["read_us"] / 1e6
    seconds_by_region = {
        row["region"]: datetime.fromisoformat(row["manifest"]["manifest"]["published_at"]).timestamp() - start_s
        for row in manifests
        if "region" in row
    }
    regions = ",".join(f"{region[0]}{seconds:.1f}" for region, seconds in seconds_by_region.items())
    print(f"verify {end_s - start_s:.1f} regions {regions}", sampler.describe_range(start_s, end_s, ("pools",)))


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("launcher")
    parser.add_argument("directory", type=Path, help="a new directory for the run's history")
    parser.add_argument("--device-count", default="5000000")
    arguments = parser.parse_args()
    command = [
        arguments.launcher,
        "bench",
        "peak-event",
        "--device-count",
        arguments.device_count,
        "--output",
        str(arguments.directory),
    ]
    for setting in ("telemetry.history_h=0", "duration_s=152", f"timeline={TIMELINE}"):
        command += ["--set", setting]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        assert process.stdout is not None
        sampler = ProcessSampler(process.pid)
        sampler.start()
        progress = []
        for line in process.stdout:
            progress.append((time.time(), line))
            print(line, end="", file=sys.stderr)
    sampler.is_stopped.set()
    sampler.join()
    directory = arguments.directory / "peak-event"
    subprocess.run([arguments.launcher, "history", "export", str(directory)], check=True, stdout=sys.stderr)
    print_start_phases(progress, sampler)
    print_command_phases(directory, sampler)
    print_verification_phase(directory, sampler)
    report = json.loads((directory / "report.json").read_text())
    print(
        "worst_p95",
        *(f"{step['worst_region_reach_p95_s']:.2f}" for step in report["steps"]),
        "violations",
        report["violation_count"],
    )
    print(*(line.strip() for _, line in progress if re.match("result E1|device status|event status|live heap", line)), sep="; ")
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
