"""Times the import of one day of 15-minute readings, and emergencies before and during it. Prints one JSON object.

Usage: premises_import.py LAUNCHER METER_COUNT [wide|nem12|csv] [NODES_PER_SITE]
Every fifth meter also has an export channel. Few homes have a device, so both regions store nearly every reading.
"""

import datetime
import json
import os
import random
import ssl
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
import uuid
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

BASE_PORT = int(os.environ.get("BASE_PORT", 10200))
DEVICE_COUNT = 20_000
DAY = datetime.datetime.now(datetime.timezone.utc).date() - datetime.timedelta(days=1)
PROFILES = [[int(random.lognormvariate(5.5, 0.8)) for _ in range(96)] for _ in range(10_007)]


def list_series(meter: int) -> list[tuple[bool, int]]:
    """Returns, for each channel of the meter, whether it is the export and the index of its profile."""
    return [(False, meter % len(PROFILES))] + [(True, (7 * meter + 1) % len(PROFILES))] * (meter % 5 == 0)


def write_readings(path: Path, meter_count: int, file_format: str) -> int:
    """Returns the net energy of the file in Wh."""
    cells = [",".join(f"{value / 1000:.3f}" for value in profile) for profile in PROFILES]
    sums = [sum(profile) for profile in PROFILES]
    times = [f"{index // 4:02}:{index % 4 * 15:02}" for index in range(96)]
    headers = {
        "wide": "meter_id,date,direction,unit," + ",".join(times),
        "nem12": "100,NEM12,202601010000,MDP,RETAILER",
        "csv": "meter_id,direction,interval_start,interval_seconds,energy_wh",
    }
    rows = [["", *(f"{DAY}T{start}Z,900,{value}\n" for start, value in zip(times, profile))] for profile in PROFILES]
    net_wh = 0
    with path.open("w") as file:
        file.write(headers[file_format] + "\n")
        for meter in range(meter_count):
            for is_export, profile in list_series(meter):
                net_wh += -sums[profile] if is_export else sums[profile]
                direction = "export" if is_export else "import"
                if file_format == "wide":
                    file.write(f"m{meter},{DAY},{direction},kwh,{cells[profile]}\n")
                elif file_format == "nem12":
                    file.write(f"200,m{meter},E1B1,1,{'B1' if is_export else 'E1'},N1,1,kWh,15,\n")
                    file.write(f"300,{DAY:%Y%m%d},{cells[profile]},A,,,20260101000000,\n")
                else:
                    file.write(f"m{meter},{direction},".join(rows[profile]))
        file.write("900\n" if file_format == "nem12" else "")
    return net_wh


class Cluster:
    def __init__(self, launcher: str, directory: Path) -> None:
        self.launcher, self.directory = launcher, directory

    def format_command(self, *arguments: object) -> list[str]:
        return [self.launcher, *map(str, arguments), "--data-dir", str(self.directory)]

    def run_command(self, *arguments: object) -> str:
        result = subprocess.run(self.format_command(*arguments), capture_output=True, text=True)
        assert result.returncode == 0, f"arguments={arguments} failed: {result.stdout[-700:]} {result.stderr[-700:]}"
        return result.stdout

    def send_request(self, path: str, body: dict[str, Any] | None = None) -> Any:
        token = (self.directory / "secrets/admin.token").read_text().strip()
        headers = {"Authorization": "Bearer " + token, "Idempotency-Key": uuid.uuid4().hex, "Content-Type": "application/json"}
        data = None if body is None else json.dumps(body).encode()
        context = ssl.create_default_context(cafile=self.directory / "secrets/ca.pem")
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context))
        with opener.open(urllib.request.Request(f"https://127.0.0.1:{BASE_PORT}{path}", data, headers)) as response:
            return json.load(response)

    def measure_emergencies(self, is_done: Callable[[int], bool]) -> dict[str, float]:
        """Creates and cancels events. Each latency ends when every region has committed the event."""
        latencies_ms: list[int] = []
        while not latencies_ms or not is_done(len(latencies_ms)):
            start_time = time.monotonic()
            response = self.send_request("/v1/events", {"target_mw": 0.05, "duration_s": 600, "priority": 90})
            latencies_ms.append(round(1000 * (time.monotonic() - start_time)))
            assert response["outcome"] == "acknowledged", response
            self.send_request(f"/v1/events/{response['event']['event_id']}/cancel", {"immediate": True})
            time.sleep(1)
        return {"event_count": len(latencies_ms), "median_ms": statistics.median(latencies_ms), "max_ms": max(latencies_ms)}

    def measure_import(self, *arguments: object) -> tuple[Any, dict[str, float]]:
        """Returns the import's report, and its duration with the latencies of concurrent emergencies."""
        start_time = time.monotonic()
        with ThreadPoolExecutor() as executor:
            future = executor.submit(lambda: (self.run_command(*arguments, "--json"), time.monotonic()))
            latencies = self.measure_emergencies(lambda _: future.done())
        output, end_time = future.result()
        return json.loads(output), {"duration_s": round(end_time - start_time, 1), **latencies}


def measure_cluster(cluster: Cluster, meter_count: int, file_format: str) -> dict[str, Any]:
    meters, readings = cluster.directory / "meters.csv", cluster.directory / "readings.csv"
    meters.write_text("meter_id,home_id,account_id\n" + "".join(f"m{meter},h{meter},a{meter}\n" for meter in range(meter_count)))
    expected_wh = write_readings(readings, meter_count, file_format)
    cluster.measure_emergencies(lambda count: count == 3)
    idle = cluster.measure_emergencies(lambda count: count == 10)
    _, registration = cluster.measure_import("meter", "import", meters)
    report, timing = cluster.measure_import("readings", "import", readings, "--format", file_format, "--time-zone", "UTC")
    assert report["counted_count"] == 96 * sum(len(list_series(meter)) for meter in range(meter_count)), report
    assert report["premises"]["import_wh"] - report["premises"]["export_wh"] == expected_wh, report
    for meter in random.sample(range(meter_count), 100):
        stored = cluster.send_request(f"/v1/readings?home_id=h{meter}")["readings"]
        for is_export, profile in list_series(meter):
            assert [row["export_wh" if is_export else "import_wh"] for row in stored] == PROFILES[profile], f"meter={meter}"
    size = {"format": file_format, "reading_count": report["counted_count"], "file_bytes": readings.stat().st_size}
    return {**size, "idle": idle, "meters": registration, "readings": timing}


def run_benchmark(launcher: str, meter_count: str, file_format: str = "wide", node_count: str = "3") -> None:
    with tempfile.TemporaryDirectory(prefix="gridshed-premises-") as directory:
        cluster = Cluster(launcher, Path(directory) / "cluster")
        layout = ["--regions", "north,south", "--center-nodes", node_count, "--nodes-per-region", node_count]
        cluster.run_command("cluster", "init", "--base-port", BASE_PORT, *layout)
        try:
            cluster.run_command("cluster", "up")
            command = cluster.format_command("fleet", "run", "--enroll", "--device-count", DEVICE_COUNT)
            with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True) as fleet:
                try:
                    assert fleet.stdout and fleet.stdout.readline().startswith("Ready"), "The fleet has not connected"
                    print(json.dumps(measure_cluster(cluster, int(meter_count), file_format)))
                finally:
                    fleet.terminate()
        finally:
            cluster.run_command("cluster", "down")


if __name__ == "__main__":
    run_benchmark(*sys.argv[1:])
