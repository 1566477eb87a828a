#!/usr/bin/env python3
"""Erases every disk of a region, of the center, and of both, under a simulated fleet, and restores them from the archive.

Usage: DEVICE_COUNT=500000 site_loss.py LAUNCHER
"""
import json
import os
import subprocess
import sys
import time
from datetime import datetime, timedelta, timezone
from pathlib import Path

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test, wait_until

DEVICE_COUNT = int(os.environ.get("DEVICE_COUNT", 20000))
LOSS_DELAY_S = int(os.environ.get("LOSS_DELAY_S", 60))
# A day at the default interval of 300 s. The fleet's default of 24 hours would be 30 times as many at this test's interval.
HISTORY_READING_COUNT = 288
MAX_RECOVERY_S = 900
MAX_LOST_READINGS_S = 10


def format_time(offset_days: int) -> str:
    return (datetime.now(timezone.utc) + timedelta(days=offset_days)).strftime("%Y-%m-%dT%H:%M:%SZ")


def create_event(cluster: Cluster, event_id: str, *options: str) -> None:
    target_mw = DEVICE_COUNT / 20000
    cluster.run_cli(
        "event", "create", "--event-id", event_id, "--target-mw", target_mw, "--duration", "1h", "--confirm", *options
    )


def await_confirmations(cluster: Cluster, event_id: str) -> bool:
    def has_confirmations() -> bool:
        regions = cluster.send_request("GET", f"/v1/events/{event_id}").get("regions", [])
        return any(region.get("confirmed_count", 0) > 0 for region in regions)

    return bool(wait_until(has_confirmations, MAX_RECOVERY_S))


def await_fleet(cluster: Cluster) -> None:
    def is_online() -> bool:
        regions = cluster.send_request("GET", "/v1/regions").get("regions", [])
        return any(region.get("online_count", 0) > 0.8 * DEVICE_COUNT for region in regions)

    require_condition(wait_until(is_online, 600), "The fleet did not connect")


def read_statement(cluster: Cluster, name: str, period: tuple[str, str]) -> dict[str, bytes]:
    directory: Path = cluster.work_directory / name
    cluster.run_cli("results", "statement", "--from", period[0], "--to", period[1], "--output", directory)
    return {file.name: file.read_bytes() for file in directory.iterdir() if file.is_file()}


def sample_readings_indexes(cluster: Cluster, end_time: float) -> list[tuple[float, int]]:
    """Returns pairs of a time and the highest index of the readings log that any node had applied by then, or slightly later."""
    samples: list[tuple[float, int]] = []
    while len(samples) < 50 or time.time() < end_time:
        sample_time = time.time()
        nodes = [cluster.send_request("GET", "/v1/node", node_id=node_id) for node_id in cluster.node_ids["north"]]
        samples.append((sample_time, max(node["logs"]["readings"]["applied_index"] for node in nodes)))
        time.sleep(0.2)
    return samples


def restore_sites(cluster: Cluster, sites: list[str]) -> float:
    """Follows docs/tasks/backup.md for erased sites. Returns a time before which no restored region answered a device."""
    cluster.run_cli("archive", "restore", "--site", ",".join(sites))
    for site in sites:
        cluster.start_site(site)
    regions = [site for site in sites if site != "center"]
    for region in regions:
        cluster.wait_for_region_state(region, "needs_rebuild")
    rebuild_time = time.time()
    for region in regions:
        options = ["--old-nodes-retired", "--exemptions-reconciled", "--scheduled-events", "keep"]
        cluster.run_cli("region", "rebuild", region, *options, is_checked=False)
    for region in cluster.regions:
        cluster.wait_for_region_state(region, "ready")
    return rebuild_time


def read_statement_at_loss(
    cluster: Cluster, period: tuple[str, str], loss_time: float
) -> tuple[dict[str, bytes], list[tuple[float, int]]]:
    """Returns the statement that is current at loss_time, since late readings can add a version, and the samples until then."""
    path = "/v1/events/paid/results/regions/north/versions"
    while True:
        versions = cluster.send_request("GET", path)
        require_condition(versions["http_status"] == 200, f"path={path} has response={versions}")
        statement = read_statement(cluster, f"before-{time.time_ns()}", period)
        samples = sample_readings_indexes(cluster, loss_time)
        if cluster.send_request("GET", path) == versions:
            return statement, samples


def lose_sites(cluster: Cluster, sites: list[str], samples: list[tuple[float, int]]) -> None:
    name = "-".join(sites)
    require_condition(samples[0][1] < samples[-1][1], "No reading was uploaded before the loss")
    node_ids = [node_id for site in sites for node_id in cluster.node_ids[site]]
    for node_id in node_ids:
        cluster.processes[node_id].kill()
    loss_time = time.time()
    for node_id in node_ids:
        cluster.kill_node(node_id, is_disk_erased=True)
    if "north" in sites:
        logs = json.loads(cluster.run_cli("archive", "status", "--json", is_checked=False).stdout)["logs"]
        archived_index = next(log["last_index"] for log in logs if log["log"] == "readings")
        lost_s = loss_time - max((sample_time for sample_time, index in samples if index <= archived_index), default=0)
        cluster.record_entry("measurement", True, sites=sites, lost_readings_s=round(lost_s, 1))
        report_check(cluster, f"{name}: lost readings", 1, [f"lost_s={lost_s}"] if lost_s > MAX_LOST_READINGS_S else [])
    restore_sites(cluster, sites)
    await_fleet(cluster)
    create_event(cluster, name)
    is_dispatched = await_confirmations(cluster, name)
    recovery_s = time.time() - loss_time
    cluster.record_entry("measurement", True, sites=sites, recovery_s=round(recovery_s, 1))
    is_late = not is_dispatched or recovery_s > MAX_RECOVERY_S
    report_check(cluster, f"{name}: dispatch resumes", 1, [f"recovery_s={recovery_s}"] if is_late else [])
    cluster.run_cli("event", "cancel", name)


def test_site_loss(cluster: Cluster) -> None:
    command = [
        cluster.launcher,
        "fleet",
        "run",
        "--enroll",
        f"--set=telemetry.history_h={HISTORY_READING_COUNT * READING_INTERVAL_S / 3600}",
        "--device-count",
        str(DEVICE_COUNT),
        "--data-dir",
        str(cluster.data_directory),
    ]
    with open(cluster.work_directory / "fleet.log", "wb") as log_file:
        environment = {**os.environ, "GRIDSHED_JAVA_OPTIONS": f"-Xmx{500 + DEVICE_COUNT // 100}m"}
        cluster.processes["fleet"] = subprocess.Popen(command, stdout=log_file, stderr=log_file, env=environment)
    await_fleet(cluster)
    create_event(cluster, "paid")
    require_condition(await_confirmations(cluster, "paid"), "No device confirmed the first event")
    create_event(cluster, "tomorrow", "--start", format_time(1))
    time.sleep(30)
    cluster.run_cli("event", "cancel", "paid")
    time.sleep(20)
    cluster.run_cli("results", "request", "paid")
    loss_time = time.time() + LOSS_DELAY_S
    period = (format_time(-1), format_time(0))
    expected, samples = read_statement_at_loss(cluster, period, loss_time)
    require_condition(expected["homes.csv"].count(b"\n") > 1, "The statement pays no home")
    for sites in (["north"], ["center"], ["center", "north"]):
        lose_sites(cluster, sites, samples if sites == ["north"] else sample_readings_indexes(cluster, loss_time))
        statement = read_statement(cluster, "after-" + "-".join(sites), period)
        report_check(
            cluster, "identical statement", len(expected), [name for name in expected if statement.get(name) != expected[name]]
        )
    cluster.run_cli("event", "amend", "tomorrow", "--start", format_time(0), "--confirm")
    report_check(
        cluster, "the scheduled event runs", 1, [] if await_confirmations(cluster, "tomorrow") else ["confirmed_count=0"]
    )


if __name__ == "__main__":
    run_test(test_site_loss, lambda: Cluster(sys.argv[1], regions=["north"], center_count=3, voter_count=3, heap_mb=1024))
