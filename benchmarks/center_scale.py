#!/usr/bin/env python3
"""Times an import, a credential export and a restart of a cluster to which no device is connected.

Usage, on Linux: benchmarks/center_scale.py --help

The center has three nodes, and each cell one. A region gets as many cells as its devices need. The device file has the regions and feeders of national-event, in random order.
"""

import argparse
import json
import math
import multiprocessing
import os
import random
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

REGION_WEIGHTS = (24, 15, 11, 8, 7, 6, 5, 5, 4, 4, 3, 2.5, 2, 1.5, 1, 1)
DEVICE_TYPES = ("thermostat,3.5",) * 11 + ("water_heater,4.5",) * 6 + ("battery,5",) + ("ev_charger,7.2",) * 2
HEADER = "device_id,device_type,rated_kw,home_id,region,substation,feeder\n"
DEVICES_PER_FEEDER = 2000
MAX_CELL_DEVICE_COUNT = 2_500_000
BLOCK_ROW_COUNT = 100_000
RESTART_TIMEOUT_S = 300


def create_rows(block: tuple[int, int, int]) -> str:
    first_device, device_count, region_count = block
    feeder_count = device_count // DEVICES_PER_FEEDER
    regions = random.Random(0).choices(range(region_count), REGION_WEIGHTS[:region_count], k=feeder_count)
    generator = random.Random(first_device)
    rows = []
    for device in range(first_device, min(first_device + BLOCK_ROW_COUNT, device_count)):
        if device == first_device or generator.random() < 1 / 1.6:
            feeder = generator.randrange(feeder_count)
            home = f"h{device},r{regions[feeder // 8]},s{feeder // 8},f{feeder}"
        rows.append(f"d{device},{generator.choice(DEVICE_TYPES)},{home}\n")
    return "".join(rows)


def write_device_file(file: Path, device_count: int, region_count: int) -> None:
    blocks = [(first, device_count, region_count) for first in range(0, device_count, BLOCK_ROW_COUNT)]
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool, file.open("w") as output:
        output.write(HEADER)
        output.writelines(pool.imap(create_rows, blocks))


@contextmanager
def measure_time(name: str) -> Iterator[None]:
    start_s = time.monotonic()
    yield
    print(f"{name}_s={time.monotonic() - start_s:.2f}", flush=True)


class Cluster:
    def __init__(self, launcher: str, data_directory: Path) -> None:
        self.launcher = launcher
        self.data_directory = data_directory

    def start_command(self, *arguments: object) -> subprocess.Popen[str]:
        command = [self.launcher, *map(str, arguments), "--data-dir", str(self.data_directory)]
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)

    def run_command(self, *arguments: object) -> str:
        return read_output(self.start_command(*arguments))

    def cancel_events(self, url: str) -> None:
        """Repeats the request until it is acknowledged."""
        secrets = self.data_directory / "secrets"
        headers = {
            "Authorization": "Bearer " + (secrets / "admin.token").read_text().strip(),
            "Content-Type": "application/json",
            "Idempotency-Key": f"cancel-{time.time_ns()}",
        }
        request = urllib.request.Request(url + "/v1/cancel-all", b"{}", headers)
        context = ssl.create_default_context(cafile=secrets / "ca.pem")
        deadline_s = time.monotonic() + RESTART_TIMEOUT_S
        while time.monotonic() < deadline_s:
            try:
                with urllib.request.urlopen(request, timeout=30, context=context) as response:
                    if json.load(response)["outcome"] == "acknowledged":
                        return
            except OSError:
                time.sleep(0.05)
        raise TimeoutError(f"url={url} acknowledged no cancel within timeout_s={RESTART_TIMEOUT_S}")

    def restart_site(self, site: str) -> None:
        nodes = [node for node in json.loads(self.run_command("cluster", "status", "--json")) if node["site"] == site]
        for node in nodes:
            os.kill(node["process_id"], signal.SIGKILL)
        time.sleep(2)
        with measure_time(f"{site}_ready"):
            start = self.start_command("cluster", "up")
            if site == "center":
                with measure_time("center_cancel"):
                    self.cancel_events(nodes[0]["address"])
            read_output(start)


def read_output(process: subprocess.Popen[str]) -> str:
    output, errors = process.communicate()
    if process.returncode != 0:
        raise RuntimeError(f"command={process.args!r} failed: {output[-500:]} {errors[-500:]}")
    return output


def run_benchmark() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--launcher", default="./gridshed")
    parser.add_argument("--device-count", type=int, default=5_000_000)
    parser.add_argument("--region-count", type=int, default=4)
    parser.add_argument("--base-port", type=int, default=7400)
    options = parser.parse_args()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    device_file = options.work_directory / f"devices-{options.device_count}-{options.region_count}.csv"
    if not device_file.exists():
        write_device_file(device_file, options.device_count, options.region_count)
    small_file = options.work_directory / "one-device.csv"
    small_file.write_text(HEADER + "new-device,thermostat,3.5,new-home,r0,new-substation,new-feeder\n")
    cluster = Cluster(options.launcher, options.work_directory / "cluster")
    shutil.rmtree(cluster.data_directory, ignore_errors=True)
    regions = ",".join(f"r{region}" for region in range(options.region_count))
    weights = REGION_WEIGHTS[: options.region_count]
    cell_counts = [math.ceil(options.device_count * weight / sum(weights) / MAX_CELL_DEVICE_COUNT) for weight in weights]
    layout = ["--regions", regions, "--nodes-per-region", 1, "--base-port", options.base_port]
    layout += [f"--cell-count=r{region}={count}" for region, count in enumerate(cell_counts) if count > 1]
    try:
        cluster.run_command("cluster", "up", *layout)
        with measure_time("import"):
            cluster.run_command("device", "import", device_file)
        with measure_time("one_row_import"):
            cluster.run_command("device", "import", small_file)
        with measure_time("r0_credentials"):
            cluster.run_command("device", "credentials", "--region", "r0", "--output", cluster.data_directory / "credentials.csv")
        # A snapshot starts 5 s after an import.
        time.sleep(8 + options.device_count / 5e6)
        cluster.restart_site("center")
        cluster.restart_site("r0" if cell_counts[0] == 1 else "r0-a")
        health = json.loads(cluster.run_command("region", "status", "--json"))
        device_count = sum(region["device_count"] for region in health["regions"])
        if device_count != options.device_count + 1:
            raise RuntimeError(f"The regions have device_count={device_count} after the restarts")
        cluster.run_command("device", "show", f"d{options.device_count - 1}")
    finally:
        cluster.run_command("cluster", "down")


if __name__ == "__main__":
    run_benchmark()
