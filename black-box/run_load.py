#!/usr/bin/env python3
"""Runs operators and devices against a replicated cluster under random faults, and checks the recorded history.

Exits with 1 if check_history.py reports a violation, 0 if not, and 2 if the run failed. It needs root, because each node
runs in its own network namespace. See docs/black-box-test.md.
"""

import argparse
import os
import random
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from check_history import check_directory
from cluster import Cluster, enter_private_namespace
from faults import FAULT_WEIGHTS, run_site_faults
from final_state import record_final_state
from workload import OPERATION_WEIGHTS, Workload

SETTINGS = {
    "dispatch": {"round_interval": "PT3S", "minimum_on_time": "PT10S", "minimum_off_time": "PT10S"},
    "center": {"rebalance_interval": "PT4S"},
    "results": {"provisional_delay_s": 20, "restatement_interval_s": 30},
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_option = parser.add_argument
    add_option("--launcher", default=str(Path(__file__).resolve().parent.parent / "gridshed"), help="the build to test")
    add_option("--output-directory", help="keeps history.jsonl and the nodes' logs")
    add_option("--seed", type=int, default=1, help="selects the faults; the threads' order varies between runs")
    add_option("--duration-s", type=int, default=150, help="of the requests and faults")
    add_option("--device-count", type=int, default=160, help="half use MQTT, and half CoAP")
    add_option("--hot-device-count", type=int, default=48, help="the devices that moves, imports and exemptions race on")
    add_option("--regions", type=lambda text: text.split(","), default="north,south", help="separated by commas")
    add_option("--center-count", type=int, default=3, help="a site of fewer than 3 nodes gets only faults of the whole site")
    add_option("--voter-count", type=int, default=3, help="per region")
    add_option("--non-voter-count", type=int, default=0, help="per region")
    add_option("--zone-count", type=int, default=0, help="most faults of a node then affect its whole zone")
    add_option("--request-rate", type=float, default=3.0, help="operator requests per second")
    add_option("--local-fraction", type=float, default=0.25, help="of the requests, to a region's own API")
    add_option("--no-faults", action="store_true", help="injects no fault into servers")
    add_option("--step-clocks", action="store_true", help="steps the wall clock of one node per site, with libfaketime")
    add_option("--fault-interval-s", type=float, default=20.0, help="the longest pause between a site's faults")
    add_option("--fault-time-factor", type=int, default=1, help="multiplies the faults' durations")
    add_option("--event-time-factor", type=int, default=1, help="makes events longer and rarer; 20 outlasts a lease renewal")
    add_option("--quiet-s", type=int, default=0, help="before the final reads; 130 or more also checks unrequested results")
    add_option(
        "--skip",
        nargs="*",
        default=[],
        choices=[*FAULT_WEIGHTS, *OPERATION_WEIGHTS],
        metavar="NAME",
        help="faults and operations to leave out",
    )
    return parser.parse_args()


def record_history(options: argparse.Namespace, output_directory: str) -> None:
    cluster = Cluster(
        options.launcher,
        options.regions,
        options.center_count,
        options.voter_count,
        options.non_voter_count,
        options.zone_count,
        SETTINGS,
        output_directory,
    )
    try:
        cluster.record_entry(
            "note", options={name: value for name, value in vars(options).items() if name not in ("launcher", "output_directory")}
        )
        for node_ids in cluster.node_ids.values() if options.step_clocks else []:
            cluster.set_clock_offset(node_ids[0], 0)
        cluster.start_cluster()
        workload = Workload(cluster, options)
        workload.enroll_fleet()
        cluster.record_entry("note", phase="load")
        workload.deadline = time.time() + options.duration_s
        with ThreadPoolExecutor(len(cluster.node_ids) + 2) as executor:
            tasks = [executor.submit(workload.run_operators), executor.submit(workload.run_residents)]
            tasks += [executor.submit(run_site_faults, workload, site) for site in cluster.node_ids if not options.no_faults]
        for task in tasks:
            task.result()
        record_final_state(workload)
    finally:
        cluster.stop_cluster()


def run_load() -> int:
    options = parse_arguments()
    if os.geteuid() != 0:
        print("run_load.py needs root, to create network namespaces", file=sys.stderr)
        return 2
    subprocess.run([options.launcher, "--version"], check=True)  # A build may need the network.
    enter_private_namespace()
    random.seed(options.seed)
    with tempfile.TemporaryDirectory(prefix="gridshed-record-") as temporary_directory:
        output_directory = options.output_directory or temporary_directory
        try:
            record_history(options, output_directory)
            return check_directory(Path(output_directory))
        except Exception:
            traceback.print_exc()
            return 2


if __name__ == "__main__":
    exit_status = run_load()
    sys.stdout.flush()
    os._exit(exit_status)  # Requests to the stopped cluster may still be waiting.
