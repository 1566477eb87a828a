#!/usr/bin/env python3
"""Overloads a cell of real processes whose gateway shards get a small share of one core.

Usage, on Linux in a checkout: benchmarks/overload.py OUTPUT_DIRECTORY [RETURNS_PER_S]

RETURNS_PER_S is the cell's capacity: half of the syncs that it serves, since a returning device
syncs with two nodes. For each multiple of it, the links of devices return for
10 s. Prints the returns that reached the current state in each second, and the time after the
overload in which 99% of the remaining ones did.
"""

import csv
import gzip
import json
import os
import subprocess
import sys
import time
from pathlib import Path

DEMAND_FACTORS = (1, 2, 5, 10)
START_S = 15
OVERLOAD_S = 10
PHASE_S = 25


def create_scenario(device_count: int) -> dict:
    timeline = [
        {
            "at_s": START_S + phase * PHASE_S + index * OVERLOAD_S / factor,
            "action": "disconnect_devices",
            "devices": {"fraction": 1},
            "mode": "silent",
            "spread_s": OVERLOAD_S / factor,
            "downtime_s": 0.001,
        }
        for phase, factor in enumerate(DEMAND_FACTORS)
        for index in range(factor)
    ]
    link = {"fraction": 1, "loss": 0.05, "delay_ms": {"median": 40, "p99": 400}}
    thermostat = {"fraction": 1, "load_kw_mean": 1.6, "shed_kw_mean": 0.32}
    return {
        "name": "overload",
        "duration_s": START_S + len(DEMAND_FACTORS) * PHASE_S,
        "device_count": device_count,
        "feeder_count": 100,
        "cluster": {"center_nodes": 1, "settings": {"gateway": {"shard_count": 1}}},
        "fleet": {
            "region_fractions": {"north": 1},
            "load_model": "statistical",
            "device_types": {"thermostat": thermostat},
        },
        "telemetry": {"history_h": 0},
        "network": {"device_links": [link]},
        "timeline": timeline,
    }


def find_shard_thread_ids(output_directory: Path) -> list[int]:
    thread_ids = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if str(output_directory).encode() in (process / "cmdline").read_bytes():
                thread_ids += [
                    int(name.parent.name)
                    for name in process.glob("task/*/comm")
                    if name.read_text().startswith("gateway-shard")
                ]
        except (FileNotFoundError, ProcessLookupError):
            continue  # It has ended.
    return thread_ids


def run_scenario(output_directory: Path, device_count: int) -> None:
    scenario_file = output_directory / "overload.yaml"
    scenario_file.write_text(json.dumps(create_scenario(device_count)))
    command = ["./gridshed", "scenario", "run", scenario_file]
    core = {max(os.sched_getaffinity(0))}
    with (
        subprocess.Popen([*command, "--output", output_directory / "run"]) as runner,
        # Shards have a nice value of 11, so this loop leaves each about 7% of the core.
        subprocess.Popen(["sh", "-c", "while :; do :; done"]) as busy_loop,
    ):
        try:
            os.sched_setaffinity(busy_loop.pid, core)
            thread_ids: list[int] = []
            while len(thread_ids) < 3 and runner.poll() is None:
                time.sleep(1)
                thread_ids = find_shard_thread_ids(output_directory)
            for thread_id in thread_ids:
                os.sched_setaffinity(thread_id, core)
            if runner.wait() != 0:
                sys.exit(f"The scenario failed with exit_status={runner.returncode}")
        finally:
            busy_loop.kill()


def print_goodput(run_directory: Path, returns_per_s: int) -> None:
    returns = []
    for path in run_directory.rglob("reconnects-*.csv.gz"):
        with gzip.open(path, "rt") as file:
            returns += [
                (int(row["link_up_us"]) / 1e6, int(row["current_state_us"]) / 1e6)
                for row in csv.DictReader(file)
                if int(row["current_state_us"] or 0) > 0
            ]
    origin_s = min(link_up_s for link_up_s, _ in returns)
    for phase, factor in enumerate(DEMAND_FACTORS):
        start_s = origin_s + phase * PHASE_S
        times_s = sorted(
            state_s - start_s
            for link_up_s, state_s in returns
            if -1 <= link_up_s - start_s < PHASE_S - 1
        )
        goodput = sum(2 <= time_s < OVERLOAD_S for time_s in times_s) / (OVERLOAD_S - 2)
        late_s = [time_s - OVERLOAD_S for time_s in times_s if time_s >= OVERLOAD_S]
        print(
            f"demand_per_s={factor * returns_per_s} goodput_per_s={goodput:.0f}"
            f" recovery_p99_s={late_s[len(late_s) * 99 // 100]:.1f}"
        )


def main() -> None:
    if len(sys.argv) not in (2, 3):
        sys.exit(__doc__)
    output_directory = Path(sys.argv[1]).resolve()
    returns_per_s = int(sys.argv[2]) if len(sys.argv) == 3 else 8000
    output_directory.mkdir(parents=True)
    run_scenario(output_directory, returns_per_s * OVERLOAD_S)
    print_goodput(output_directory / "run", returns_per_s)


if __name__ == "__main__":
    main()
