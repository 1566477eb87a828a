#!/usr/bin/env python3
"""Times a result, its payment run, its export and its audit on the stored data of one cell, in servers that have just started.

Usage, on Linux: benchmarks/result_speed.py --help

The first call runs scenarios/result-speed.yaml, which takes 12 minutes, and keeps the cluster's disks in the work directory.
Each call measures a copy of them, so all builds must print the same rows_root and lines_sha256.
"""

import argparse
import csv
import hashlib
import json
import os
import re
import shutil
import subprocess
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from process_sampler import TICKS_PER_S, read_file
from slow_archive import CREDENTIALS, SlowArchive, run_archive

REPOSITORY = Path(__file__).resolve().parent.parent
SCENARIO = REPOSITORY / "scenarios" / "result-speed.yaml"
NODE_IDS = [f"{site}-{number}" for site in ("center", "north") for number in (1, 2, 3)]
# A compiler thread that has ended would be missing from the counts.
JAVA_OPTIONS = "-Xmx5g -XX:ActiveProcessorCount=4 -XX:-UseDynamicNumberOfCompilerThreads"
START_TIMEOUT_S = 180
IDLE_CORE_COUNT = 0.7
THREAD_GROUPS = {"jit": r"C[12] Compiler", "gc": r"GC Thread|G1 ", "workers": r"background-"}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("work_directory", type=Path)
    parser.add_argument("--launcher", default=str(REPOSITORY / "gridshed"), help="the build to measure")
    parser.add_argument("--device-count", type=int, default=1_200_000, help="of the first call")
    parser.add_argument("--base-port", type=int, default=7400, help="of the first call, and of the S3 archive")
    parser.add_argument("--finalize", action="store_true", help="finalize the upgrade of data that an earlier release prepared")
    parser.add_argument("--archive-mb-per-s", type=float, help="use an S3 archive with this bandwidth in each direction")
    parser.add_argument("--skip", nargs="*", default=[], choices=["payment", "export"])
    parser.add_argument("--java-options", default=JAVA_OPTIONS, help="of each server; NODE is its name")
    return parser.parse_args()


def read_stat(file: Path) -> tuple[str, float]:
    """Returns the name and the CPU seconds of a process or thread."""
    name, _, values = read_file(str(file)).decode().partition("(")[2].rpartition(")")
    return name, sum(map(int, values.split()[11:13])) / TICKS_PER_S


class Cluster:
    def __init__(self, options: argparse.Namespace) -> None:
        self.options = options
        self.directory = options.work_directory.resolve() / "cluster"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def run_command(self, *arguments: object, check: bool = True) -> subprocess.CompletedProcess[str]:
        environment = {**os.environ, "GRIDSHED_DATA_DIR": str(self.directory)}
        command = [self.options.launcher, *map(str, arguments)]
        return subprocess.run(command, env=environment, check=check, stdout=subprocess.PIPE, text=True)

    def read_json(self, *arguments: object) -> Any:
        return json.loads(self.run_command(*arguments, "--json").stdout)

    def wait_until_success(self, *arguments: str) -> None:
        deadline = time.monotonic() + START_TIMEOUT_S
        while self.run_command(*arguments, check=False).returncode != 0:
            if time.monotonic() > deadline:
                raise TimeoutError(f"command={arguments} has not succeeded within timeout_s={START_TIMEOUT_S}")
            time.sleep(2)

    @contextmanager
    def run_servers(self) -> Iterator[None]:
        """Unlike 'cluster up', this gives each server the JVM options of a machine of its own."""
        try:
            for node_id in NODE_IDS:
                with (self.options.work_directory / f"{node_id}.log").open("w") as log:
                    self.processes[node_id] = subprocess.Popen(
                        [self.options.launcher, "server", "--config", self.directory / "cluster.yaml", "--node", node_id],
                        env={**os.environ, "GRIDSHED_JAVA_OPTIONS": self.options.java_options.replace("NODE", node_id)},
                        stdout=log,
                        stderr=log,
                    )
            self.wait_until_success("region", "status")
            yield
        finally:
            for process in self.processes.values():
                process.terminate()
            for process in self.processes.values():
                process.wait()

    def read_cpu_seconds(self) -> Counter[str]:
        """Returns the time of each site's processes, and of some of their threads."""
        seconds: Counter[str] = Counter()
        for node_id, process in self.processes.items():
            site = node_id.split("-")[0]
            seconds[site] += read_stat(Path(f"/proc/{process.pid}/stat"))[1]
            for name, thread_seconds in map(read_stat, Path(f"/proc/{process.pid}/task").glob("*/stat")):
                for group in (group for group, pattern in THREAD_GROUPS.items() if re.match(pattern, name)):
                    seconds[f"{site}_{group}"] += thread_seconds
        return seconds

    def wait_until_idle(self) -> None:
        """Waits for the replay and the warm-up after a start, for at most a minute."""
        for _ in range(30):
            start_seconds = self.read_cpu_seconds()
            time.sleep(2)
            seconds = self.read_cpu_seconds() - start_seconds
            if seconds["north"] + seconds["center"] < 2 * IDLE_CORE_COUNT:
                return

    @contextmanager
    def measure_step(self, name: str) -> Iterator[None]:
        start_time, start_seconds = time.monotonic(), self.read_cpu_seconds()
        start_client_seconds = sum(os.times()[2:4])
        yield
        cpu = " ".join(f"{key}={seconds:.1f}" for key, seconds in sorted((self.read_cpu_seconds() - start_seconds).items()))
        client_seconds = sum(os.times()[2:4]) - start_client_seconds
        print(f"{name}: time_s={time.monotonic() - start_time:.1f} cpu_s: {cpu} cli={client_seconds:.1f}", flush=True)


def import_accounts(cluster: Cluster) -> None:
    device_file, meter_file = (cluster.options.work_directory / name for name in ("devices.csv", "meters.csv"))
    cluster.run_command("device", "export", "--output", device_file)
    with device_file.open() as devices:
        home_ids = dict.fromkeys(row["home_id"] for row in csv.DictReader(devices))
    rows = (f"m{index},{home_id},{4_000_000_000 + 37 * index}\n" for index, home_id in enumerate(home_ids))
    meter_file.write_text("meter_id,home_id,account_id\n" + "".join(rows))
    cluster.run_command("meter", "import", meter_file)


def prepare_data(cluster: Cluster, prepared_directory: Path) -> None:
    options = cluster.options
    cluster.run_command("cluster", "init", "--regions=north", "--scenario", SCENARIO, "--base-port", options.base_port)
    output_directory = options.work_directory / "scenario"
    try:
        cluster.run_command("cluster", "up")
        cluster.run_command("program", "set", "default", "--usd-per-kwh=2", "--usd-per-event=1", "--usd-per-season=25")
        scenario_options = ["--data-dir", cluster.directory, "--device-count", options.device_count, "--output", output_directory]
        cluster.run_command("scenario", "run", SCENARIO, *scenario_options)
        import_accounts(cluster)
    finally:
        cluster.run_command("cluster", "down")
    cluster.directory.rename(prepared_directory)


def measure_result(cluster: Cluster) -> str:
    """Returns the hash of the version."""
    with cluster.measure_step("result"):
        version = cluster.read_json("results", "request", "E1")
    with cluster.measure_step("unchanged result"):
        repeated = cluster.read_json("results", "request", "E1")
    if repeated["event"]["hash"] != version["event"]["hash"]:
        raise AssertionError("The second request has made a version")
    manifest = version["regions"][0]["manifest"]
    figures = json.dumps([manifest[name] for name in ("totals", "strata", "intervals")]).encode()
    row_count = manifest["totals"]["treated_count"] + manifest["totals"]["control_count"]
    print(f"row_count={row_count} rows_root={manifest['rows_root'][:16]} totals_sha256={hashlib.sha256(figures).hexdigest()[:16]}")
    return str(version["event"]["hash"])


def measure_payment(cluster: Cluster) -> None:
    with cluster.measure_step("payment run"):
        run = json.loads(cluster.run_command("payment", "run", "--json", check=False).stdout)
    lines_file = cluster.directory / "lines.csv"
    with cluster.measure_step("payment export"):
        cluster.run_command("payment", "export", run["run"], "--lines", "--output", lines_file)
    lines_hash = hashlib.sha256(lines_file.read_bytes()).hexdigest()
    print(f"line_count={run['line_count']} amount_cents={run['amount_cents']} lines_sha256={lines_hash[:16]}")


def measure_export(cluster: Cluster, version_hash: str) -> None:
    public_key = cluster.directory / "secrets" / "results-public.pem"
    for scope in (["--no-readings"], []):
        output_directory = cluster.directory / "export"
        with cluster.measure_step(" ".join(["export", *scope])):
            cluster.run_command("results", "export", "E1", "--output", output_directory, *scope)
        with cluster.measure_step(" ".join(["audit", *scope])):
            cluster.run_command("results", "audit", output_directory, "--public-key", public_key, "--newest-hash", version_hash, *scope)
        shutil.rmtree(output_directory)


def configure_archive(cluster: Cluster, archive: SlowArchive) -> None:
    config_file = cluster.directory / "cluster.yaml"
    config_file.write_text(config_file.read_text().replace("\nsettings:\n", f"\nsettings:\n  archive: {{url: '{archive.url}'}}\n"))
    (cluster.directory / "secrets" / "archive-credentials.yaml").write_text(json.dumps(CREDENTIALS))


@contextmanager
def limit_archive(cluster: Cluster, archive: SlowArchive) -> Iterator[None]:
    """Limits the bandwidth once the sites have filled the new location, and fails if an archiver then needs a snapshot."""

    def count_snapshot_needs() -> int:
        logs = (cluster.options.work_directory / f"{node_id}.log" for node_id in NODE_IDS)
        return sum(log.read_text().count("state=NEEDS_SNAPSHOT") for log in logs)

    cluster.wait_until_success("archive", "status")
    cluster.wait_until_idle()
    archive.uplink.bytes_per_s = archive.downlink.bytes_per_s = cluster.options.archive_mb_per_s * 1e6
    initial_count, initial_bytes = count_snapshot_needs(), archive.uplink.byte_count
    try:
        yield
    finally:
        need_count = count_snapshot_needs() - initial_count
        print(f"archive: uploaded_mb={(archive.uplink.byte_count - initial_bytes) / 1e6:.0f} needs_snapshot_count={need_count}")
    if need_count > 0:
        raise AssertionError("An archiver has needed a snapshot")


def run_benchmark() -> None:
    options = parse_arguments()
    options.work_directory.mkdir(parents=True, exist_ok=True)
    cluster, prepared_directory = Cluster(options), options.work_directory / "prepared"
    shutil.rmtree(cluster.directory, ignore_errors=True)
    if not prepared_directory.exists():
        prepare_data(cluster, prepared_directory)
    shutil.copytree(prepared_directory, cluster.directory)
    with ExitStack() as stack:
        archive = None
        if options.archive_mb_per_s:
            archive = stack.enter_context(run_archive(cluster.directory / "weed", options.base_port + 100))
            configure_archive(cluster, archive)
        stack.enter_context(cluster.run_servers())
        if options.finalize:
            cluster.run_command("cluster", "upgrade", "finalize")
        if archive:
            stack.enter_context(limit_archive(cluster, archive))
        cluster.wait_until_idle()
        version_hash = measure_result(cluster)
        if "payment" not in options.skip:
            measure_payment(cluster)
        if "export" not in options.skip:
            measure_export(cluster, version_hash)
    shutil.rmtree(cluster.directory)


if __name__ == "__main__":
    run_benchmark()
