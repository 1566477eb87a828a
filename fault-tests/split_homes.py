#!/usr/bin/env python3
"""Settles an event on premises meters while some homes have devices in two regions, and checks that no Wh counts twice.

Usage: split_homes.py LAUNCHER
"""
import csv
import sys
import time
from collections import Counter, defaultdict

from harness import READING_INTERVAL_S, Cluster, require_condition, run_test
from payment_ledger import PaymentTest, Rate, format_time, read_csv

METER_INTERVAL_S = 15 * READING_INTERVAL_S
LOAD_WH = 1000
SHED_PER_DEVICE_WH = 10


def split_homes(cluster: Cluster) -> set[str]:
    """Gives half of the devices of south the home of a device of north, and returns those homes."""
    devices = read_csv(cluster, "/v1/device-exports")
    north, south = ([device for device in devices if device["region"] == region][::2] for region in cluster.regions)
    lines = ["device_id,region,device_type,rated_kw,home_id"]
    for host, guest in zip(north, south):
        lines.append(f"{guest['device_id']},south,{guest['device_type']},{guest['rated_kw']},{host['home_id']}")
    cluster.send_expecting("acknowledged", "POST", "/v1/devices", "\n".join(lines) + "\n", timeout_s=300)
    return {line.rsplit(",", 1)[1] for line in lines[1:]}


def export_rows(cluster: Cluster, source: str) -> list[dict[str, str]]:
    cluster.run_cli("results", "request", "E1", "--source", source)
    directory = cluster.work_directory / source
    cluster.run_cli("results", "export", "E1", "--output", directory, "--newest-only", "--no-readings")
    return [row for file in directory.glob("regions/*/*/rows.csv") for row in csv.DictReader(file.read_text().splitlines())]


def check_split_homes(cluster: Cluster) -> None:
    test = PaymentTest(cluster)
    test.start_fleet()
    split_ids = split_homes(cluster)
    test.home_ids = sorted({device["home_id"] for device in read_csv(cluster, "/v1/device-exports")})
    for program in ("default", "storage"):
        test.set_rate(Rate(program, int(time.time()) - 60, "1", "0", "0", "summer"), "--source", "premises")
    test.run_event("E1")
    end_s = (time.time() // METER_INTERVAL_S + 1) * METER_INTERVAL_S
    time.sleep(end_s + 2 * READING_INTERVAL_S - time.time())
    cluster.kill_node("fleet")

    device_wh: Counter[str] = Counter()
    treating_regions: dict[str, set[str]] = defaultdict(set)
    regions = {device["device_id"]: device["region"] for device in read_csv(cluster, "/v1/device-exports")}
    treated_counts: Counter[str] = Counter()
    for row in export_rows(cluster, "devices"):
        device_wh[row["home_id"]] += int(row["shed_wh"])
        if row["arm"] == "treated":
            treated_counts[row["home_id"]] += 1
            treating_regions[row["home_id"]].add(regions[row["device_id"]])
    require_condition(any(len(names) > 1 for names in treating_regions.values()), "No home was treated by both regions")

    shed_start_s = test.events["E1"].start_s // METER_INTERVAL_S * METER_INTERVAL_S
    meter_file = cluster.work_directory / "readings.csv"
    meter_file.write_text(
        "home_id,interval_start,interval_seconds,energy_wh\n"
        + "".join(
            f"{home_id},{format_time(start_s)},{METER_INTERVAL_S},"
            f"{LOAD_WH - SHED_PER_DEVICE_WH * treated_counts[home_id] * (start_s == shed_start_s)}\n"
            for home_id in test.home_ids
            for start_s in range(int(shed_start_s), int(end_s), METER_INTERVAL_S)
        )
    )
    cluster.run_cli("readings", "import", meter_file)
    premises_wh: Counter[str] = Counter()
    for row in export_rows(cluster, "premises"):
        premises_wh[row["home_id"]] += int(row["shed_wh"])
    expected_wh = Counter({home_id: SHED_PER_DEVICE_WH * treated_counts[home_id] for home_id in set(test.home_ids) - split_ids})
    test.compare_amounts("a revenue meter counts once, or not at all if it is shared", premises_wh, expected_wh)

    run_number = test.measure_run()
    measured_wh: Counter[str] = Counter()
    for line in read_csv(cluster, f"/v1/payment-runs/{run_number}/lines"):
        measured_wh[line["home_id"]] += int(line["measured_wh"] or 0)
    for home_id in split_ids:
        expected_wh[home_id] = device_wh[home_id]
    paid_wh = Counter({home_id: expected_wh[home_id] for home_id in measured_wh.keys() | (+expected_wh).keys()})
    test.compare_amounts("a home with a shared meter is paid from its device rows", measured_wh, paid_wh)


if __name__ == "__main__":
    run_test(check_split_homes, lambda: Cluster(sys.argv[1]))
