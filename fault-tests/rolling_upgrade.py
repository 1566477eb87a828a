"""Upgrades a cluster of the previous release node by node, takes it back, upgrades it again, and finalizes, during events.

Usage: python3 rolling_upgrade.py LAUNCHER PREVIOUS_DISTRIBUTION OUTPUT_DIRECTORY [--fault zone|cut-off]

cli/src/test/fixtures/build-previous-release.sh prints PREVIOUS_DISTRIBUTION. The center and a region have six voters each, and the region
has an OCPP connector. With --fault cut-off, a second region is the one that is cut off. A stepped event runs throughout, and a further event
or its cancel is sent every few seconds. Exits with 1 if a request is not acknowledged, reach time exceeds its limit, replicas differ, or the
history has a violation. It takes 28 minutes, and needs 8 idle cores and both releases' AOT caches.
"""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

REQUEST_INTERVAL_S = 7
STEP_INTERVAL_S = 60
FAULT_DURATION_S = 45
MAX_REACH_S = 3
MEGAWATTS_PER_DEVICE = 0.001
FINALIZATION_MARKER = "finalize_upgrade {"


def list_fault_steps(fault):
    """Returns the steps that start a fault while only zone a has the new release."""
    if fault == "zone":
        return [
            {"action": "cut_server_power", "servers": {"zone": "c"}, "save_as": "lost_zone"},
            {"action": "finalize_upgrade", "is_refusal_expected": True, "delay_ms": 1000 * FAULT_DURATION_S},
            {"action": "restart_server", "servers": "lost_zone"},
        ]
    if fault == "cut-off":
        return [
            {"action": "partition_link", "from": {"region": "south"}, "to": other} for other in ("center", {"region": "north"})
        ]
    return []


def list_upgrade_steps(options):
    fault = options.fault

    def change_nodes(release, zone):
        handover = {"pause_s": options.pause_s} if release == "current" else {"should_drain": not options.skip_drain}
        return {"action": "change_release", "servers": {"zone": zone}, "release": release, **handover}

    def change_connectors(release):
        return {"action": "change_release", "servers": {"connector": "all"}, "release": release}

    comparison = {"action": "compare_replicas", "servers": "all"}
    refusal = {"action": "finalize_upgrade", "is_refusal_expected": True}
    steps = []
    if not options.skip_return:
        steps += [change_nodes("current", "a"), comparison, refusal]
        steps += [change_nodes("current", zone) for zone in "bc"] + [refusal, change_connectors("current")]
        steps += [change_connectors("previous"), change_nodes("previous", "a")]
        steps += [comparison] + [change_nodes("previous", zone) for zone in "bc"]
    steps += [change_nodes("current", "a"), *list_fault_steps(fault)]
    steps += [comparison] if fault else []
    steps += [change_nodes("current", zone) for zone in "bc"] + [change_connectors("current")]
    if fault == "cut-off":
        steps += [refusal] + [{**step, "action": "heal_link"} for step in list_fault_steps(fault)]
    steps += [{"action": "finalize_upgrade", "delay_ms": 5000}, {**comparison, "delay_ms": 3000}]
    return [
        {"at_s": 10, **step, "step_id": f"upgrade-{index}", **({"after_step": f"upgrade-{index - 1}"} if index else {})}
        for index, step in enumerate(steps)
    ]


def list_request_steps(options):
    """Events in a cut-off region are refused by design, so with that fault the further events concern only north."""
    fleet_mw = options.device_count * MEGAWATTS_PER_DEVICE
    end_s = options.duration_s
    delivery = {"retry_until_s": end_s, "expected_response": "acknowledged"}
    targets = [
        {"start_at_s": start_s, "target_mw": fleet_mw * (0.2, 0.3, 0.25)[index % 3]}
        for index, start_s in enumerate(range(0, end_s - 60, STEP_INTERVAL_S))
    ]
    steps = [{"at_s": 0, "action": "submit_event", "event_id": "stepped", "steps": targets, "end_at_s": 3600, **delivery}]
    event = {
        "scope": {"region": "north"} if options.fault == "cut-off" else "all",
        "target_mw": fleet_mw * 0.05,
        "end_at_s": 3600,
    }
    for index, start_s in enumerate(range(5, end_s - 30, 2 * REQUEST_INTERVAL_S)):
        steps.append({"at_s": start_s, "action": "submit_event", "event_id": f"E{index}", "priority": 95, **event, **delivery})
        steps.append({"at_s": start_s + REQUEST_INTERVAL_S, "action": "cancel_event", "event_id": f"E{index}", **delivery})
    steps.append({"at_s": end_s - 20, "action": "cancel_event", "event_id": "stepped", **delivery})
    return steps + [{"at_s": end_s, "action": "request_results", "event_id": "stepped", "retry_until_s": end_s + 60}]


def create_scenario(options):
    has_south = options.fault == "cut-off"
    appliance = {"load_kw_mean": 2, "shed_kw_mean": 1, "shed_kw_sigma": 0.1, "active_fraction": 1}
    return {
        "name": "rolling-upgrade",
        "duration_s": options.duration_s,
        "seed": 1,
        "device_count": options.device_count,
        "feeder_count": 40,
        "cluster": {"nodes_per_region": 6, "center_nodes": 6, "zone_count": 3},
        "fleet": {
            "region_fractions": {"north": 0.7, "south": 0.3} if has_south else {"north": 1},
            "exempt_fraction": 0.015,
            "load_model": "statistical",
            "device_types": {
                "thermostat": {"fraction": 0.98, **appliance},
                "ev_charger": {"fraction": 0.02, "transports": {"ocpp": 1}, **appliance},
            },
        },
        "telemetry": {"interval_s": 15},
        "network": {
            "device_links": [
                {"class": "home", "fraction": 1, "loss": 0.05, "duplication": 0.02, "delay_ms": {"median": 40, "p99": 400}}
            ],
            "center_region_round_trip_ms": {"north": 10, "south": 30} if has_south else {"north": 10},
            "intra_site_round_trip_ms": 4,
        },
        "timeline": list_request_steps(options) + list_upgrade_steps(options),
    }


def run_scenario(options):
    """Returns the exit status, and the timeline's second at which the upgrade was finalized."""
    options.output_directory.mkdir(parents=True)
    scenario_file = options.output_directory / "scenario.json"
    scenario_file.write_text(json.dumps(create_scenario(options), indent=1))
    command = [options.launcher, "scenario", "run", scenario_file, "--output", options.output_directory / "run"]
    command += ["--previous-release", options.previous_distribution, "--base-port", os.environ.get("BASE_PORT", "0")]
    finalization_s = None
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as process:
        for line in process.stdout:
            print(line, end="", flush=True)
            if FINALIZATION_MARKER in line:
                finalization_s = float(line.split()[0])
    return process.returncode, finalization_s


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("launcher")
    parser.add_argument("previous_distribution")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--fault", choices=("zone", "cut-off"))
    parser.add_argument("--skip-return", action="store_true", help="Upgrade once, without going back")
    parser.add_argument("--skip-drain", action="store_true", help="Go back without draining the nodes")
    parser.add_argument(
        "--pause-s", type=int, default=75, help="The wait before a node that cannot drain, as in 'cluster restart'"
    )
    parser.add_argument("--device-count", type=int, default=10_000)
    parser.add_argument(
        "--duration-s", type=int, default=1620, help="The time for which requests are sent; the upgrade must end within it"
    )
    options = parser.parse_args()

    exit_status, finalization_s = run_scenario(options)
    if exit_status != 0 or finalization_s is None:
        return exit_status or 2
    steps = json.loads((options.output_directory / "run/report.json").read_text())["steps"]
    reach_times = sorted((float(step["worst_region_reach_p95_s"] or "inf"), step["at_s"], step["action"]) for step in steps)
    slow_steps = [step for step in reach_times if step[0] > MAX_REACH_S]
    print(f"request_count={len(steps)} median_reach_s={reach_times[len(steps) // 2][0]} max_reach_s={reach_times[-1][0]}")
    print(f"{'VIOLATED' if slow_steps else 'HELD'}: reach time within {MAX_REACH_S} s: {slow_steps}")
    if finalization_s > max(step["at_s"] for step in steps):
        print(f"The requests ended before finalization_s={finalization_s}. Raise --duration-s.")
        return 2
    return 1 if slow_steps else 0


if __name__ == "__main__":
    sys.exit(main())
