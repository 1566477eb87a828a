#!/usr/bin/env python3
"""Runs operators and devices against a replicated cluster under random faults, and checks the recorded history.

Exits with 1 if check_history.py reports a violation, 0 if not, and 2 if the run failed. It needs root, because each node
runs in its own network namespace. See docs/internals/testing.md.
"""

import argparse
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor, as_completed
from functools import partial
from pathlib import Path

from archive_service import ArchiveExtension
from check_history import check_directory
from cluster import Cluster, enter_private_namespace
from equipment_workload import EquipmentExtension
from extension import Extension
from faults import FAULT_WEIGHTS, run_site_faults
from final_state import end_load, record_final_state
from fleet_workload import FleetExtension
from market_workload import MarketExtension
from payment_workload import PaymentExtension
from sign_on_workload import SignOnExtension
from site_loss_workload import SiteLossExtension
from webhook_workload import WebhookExtension
from workload import OPERATION_WEIGHTS, Workload

SETTINGS = {
    "dispatch": {"round_interval": "PT3S", "minimum_on_time": "PT10S", "minimum_off_time": "PT10S"},
    "center": {"rebalance_interval": "PT4S"},
    "results": {"provisional_delay_s": 20, "restatement_interval_s": 30},
}
# In the order of their steps. The markets need the payments' meters, and the feed is read last.
EXTENSIONS: dict[str, type[Extension]] = {
    "payments": PaymentExtension,
    "markets": MarketExtension,
    "equipment": EquipmentExtension,
    "fleet": FleetExtension,
    "sign_on": SignOnExtension,
    "site_loss": SiteLossExtension,
    "archive": ArchiveExtension,
    "webhooks": WebhookExtension,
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
    add_option(
        "--cell-counts",
        type=lambda text: {region: int(count) for region, count in (item.split("=") for item in text.split(","))},
        default={},
        help="the regions of several cells, such as north=2",
    )
    add_option("--center-count", type=int, default=3, help="a site of fewer than 3 nodes gets only faults of the whole site")
    add_option("--voter-count", type=int, default=3, help="per cell")
    add_option("--non-voter-count", type=int, default=0, help="per cell")
    add_option("--zone-count", type=int, default=0, help="most faults of a node then affect its whole zone")
    add_option("--request-rate", type=float, default=3.0, help="operator requests per second")
    add_option("--local-fraction", type=float, default=0.25, help="of the requests, to a region's own API")
    add_option("--no-faults", action="store_true", help="injects no fault into servers")
    add_option("--step-clocks", action="store_true", help="steps the wall clock of one node per site, with libfaketime")
    add_option("--fill-disks", action="store_true", help="keeps each node's data on a tmpfs, which a fault fills")
    add_option("--with", dest="extensions", nargs="*", default=[], choices=EXTENSIONS, help="further clients and faults")
    add_option("--fleet-device-count", type=int, default=10000, help="of --with fleet, which only adds load")
    add_option("--cloud-outage-s", type=int, default=0, help="of the vendor's first outage, which begins in an event")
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
        options.cell_counts,
    )
    try:
        cluster.record_entry(
            "note", options={name: value for name, value in vars(options).items() if name not in ("launcher", "output_directory")}
        )
        for node_ids in cluster.node_ids.values() if options.step_clocks else []:
            cluster.set_clock_offset(node_ids[0], 0)
        cluster.has_memory_disks = options.fill_disks
        extensions = [
            create_extension(cluster, options) for name, create_extension in EXTENSIONS.items() if name in options.extensions
        ]
        cluster.start_cluster()
        for extension in extensions:
            extension.prepare_cluster()
        workload = Workload(cluster, options)
        workload.enroll_fleet()
        for extension in extensions:
            extension.prepare_load(workload)
        cluster.record_entry("note", phase="load")
        workload.deadline = time.time() + options.duration_s
        tasks = [workload.run_operators, workload.run_residents]
        tasks += [partial(run_site_faults, workload, site) for site in cluster.node_ids if not options.no_faults]
        tasks += [task for extension in extensions for task in extension.list_tasks(workload)]
        executor = ThreadPoolExecutor(len(tasks))
        for future in as_completed([executor.submit(task) for task in tasks]):
            future.result()
        end_load(workload)
        for extension in extensions:
            extension.finish_load(workload)
        record_final_state(workload)
        for extension in extensions:
            cluster.record_entry("note", final_reads=type(extension).__name__)
            extension.record_final_state(workload)
        cluster.record_entry("note", phase="complete")
    finally:
        cluster.stop_cluster()


def run_load() -> int:
    options = parse_arguments()
    if os.geteuid() != 0:
        print("run_load.py needs root, to create network namespaces", file=sys.stderr)
        return 2
    subprocess.run([options.launcher, "--version"], check=True)  # A build may need the network.
    enter_private_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    random.seed(options.seed)
    with tempfile.TemporaryDirectory(prefix="gridshed-record-") as temporary_directory:
        output_directory = options.output_directory or temporary_directory
        try:
            record_history(options, output_directory)
            return check_directory(Path(output_directory))
        except (Exception, KeyboardInterrupt):
            traceback.print_exc()
            return 2


if __name__ == "__main__":
    exit_status = run_load()
    sys.stdout.flush()
    os._exit(exit_status)  # Requests to the stopped cluster may still be waiting.
