#!/usr/bin/env python3
"""Sends random creations, amends and cancels to real servers under faults, and compares the devices with a reference model.

Region west is cut off for 19 minutes, in which two of its events have a gap of 16. A run takes 23 minutes and needs root.
Exits with 1 on a violation, 0 without one, and 2 if the run failed.
"""

import argparse
import math
import os
import random
import signal
import sys
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor, as_completed
from dataclasses import replace
from functools import partial
from pathlib import Path

from amend_checks import DURATION_LIMIT_S, SETTLING_S, AmendChecker, Event, Revision
from cluster import Cluster, enter_private_namespace
from coap_device import CoapDevice
from device import DEVICE_POWER_W
from history import Json
from schedule_model import Schedule, count_devices, create_schedule
from server_cluster import format_time, require_condition, wait_until
from workload import export_credentials

SETTINGS = {"dispatch": {"round_interval": "PT3S", "minimum_on_time": "PT3S", "minimum_off_time": "PT3S"}}
# The regions of each feeder. The first two have the long gap, and the last has a duration limit.
FEEDERS = {f"F{index}": ["north", "west" if index < 2 else "south"] for index in range(7)}
LIMITED_FEEDER = "F6"
DEVICES_PER_REGION = 24
CUT_S, GAP_START_S, GAP_END_S, HEAL_S, END_S = 60, 100, 1060, 1200, 1260
CHECK_COUNT = 6


class Thermostat(CoapDevice):
    """Pre-cooling leaves its load unchanged."""

    def enforce_lease(self, was_curtailing: bool = False) -> None:
        if self.held_command and self.held_command["action"] == "precondition":
            command = self.held_command
            self.end_curtailment()
            self.held_command = command
        else:
            super().enforce_lease(was_curtailing)


def draw_target(generator: random.Random) -> float:
    return generator.randint(6, 14) * DEVICE_POWER_W / 1e6


def draw_steps(generator: random.Random, start_time: float) -> list[Json]:
    steps: list[Json] = []
    is_gap = False
    for remaining_count in reversed(range(generator.randint(2, 4))):
        steps.append({"start": format_time(start_time), "target_mw": 0 if is_gap else draw_target(generator)})
        start_time += generator.choice([8, 25, 60] if is_gap else [35, 50, 70])
        is_gap = not is_gap and remaining_count > 1 and generator.random() < 0.6
    return [*steps, {"start": format_time(start_time), "target_mw": 0}]


def draw_creation(generator: random.Random) -> Json:
    start_time = int(time.time()) + generator.choice([2, 2, 30, 45])
    body: Json = {"restore_window_s": generator.choice([0, 8, 25])}
    if generator.random() < 0.6:
        body["steps"] = draw_steps(generator, start_time)
    else:
        end_time = start_time + generator.randint(50, 120)
        body.update(start=format_time(start_time), end=format_time(end_time), target_mw=draw_target(generator))
    shapes = {"precool_s": 600, "ramp_in_s": 10, "max_rebound_mw": 1, "max_ramp_mw_per_minute": 0.1}
    return body | {name: value for name, value in shapes.items() if generator.random() < 0.25}


def draw_amend(generator: random.Random, feeder: str) -> Json:
    now, regions = int(time.time()), FEEDERS[feeder]
    amends: list[Json] = [
        {"target_mw": draw_target(generator)},
        {"steps": draw_steps(generator, now + generator.choice([0, 0, 12]))},
        {"end": format_time(now + generator.randint(5, 100))},
        {"start": format_time(now + generator.choice([20, 50])), "end": format_time(now + 130)},
        {"restore_window_s": generator.choice([0, 12, 30])},
        {"priority": generator.randint(10, 80)},
        {"scope": {"feeders": [feeder], "regions": generator.choice([regions, regions, regions[:1], regions[1:]])}},
    ]
    return generator.choice(amends)


class AmendWorkload:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.seed, self.start_time = cluster, seed, 0.0
        self.events: dict[str, Event] = {}
        self.devices: list[Thermostat] = []
        self.outages: list[tuple[str, float, float]] = []
        # The method, path, body, key and first decided response of each request to the center.
        self.requests: list[tuple[str, str, Json, str, Json]] = []

    def enroll_fleet(self) -> None:
        self.cluster.send_required("PUT", "/v1/programs/free", {"max_events_per_season": 1000})
        limits = {"max_events_per_season": 1000, "max_event_duration_s": DURATION_LIMIT_S}
        self.cluster.send_required("PUT", "/v1/programs/limited", limits)
        rows = {
            f"{region}-{feeder}-{index}": f"{region},thermostat,3.6,{feeder},{'limited' if feeder == LIMITED_FEEDER else 'free'}"
            for feeder, regions in FEEDERS.items()
            for region in regions
            for index in range(DEVICES_PER_REGION)
        }
        lines = "".join(f"{device_id},{row}\n" for device_id, row in rows.items())
        self.cluster.send_required("POST", "/v1/devices", "device_id,region,device_type,rated_kw,feeder,program\n" + lines)
        self.cluster.send_required("POST", "/v1/feeders", "feeder,max_rebound_mw\nF5,1\n")
        for row in export_credentials(self.cluster, rows):
            self.devices.append(Thermostat(self.cluster, row["device_id"], row["key"], row["bootstrap_nodes"]))
            self.devices[-1].is_uploading = False
        require_condition(wait_until(lambda: self.count_candidates() == len(rows), 90, 1), "Not every device is a candidate")

    def count_candidates(self) -> int:
        preview = self.cluster.send_request("POST", "/v1/event-previews", {"target_mw": 0.001, "duration_s": 40})
        return sum(region["candidate_count"] for region in preview.get("regions", []))

    def sleep_until(self, offset_s: float) -> None:
        time.sleep(max(0, self.start_time + offset_s - time.time()))

    def send_until_committed(self, method: str, path: str, body: Json, key: str, site: str = "center") -> Json:
        while (response := self.cluster.send_request(method, path, body, site, key))["http_status"] in (0, 429, 503, 504):
            time.sleep(0.5)
        require_condition(response["http_status"] < 500, f"{method} {path} failed: {response}")
        return response

    def revise_event(self, event: Event, method: str, path: str, body: Json, schedule: Schedule) -> None:
        """Sends the request, and records schedule as the event's next revision unless it is refused."""
        key, sent_time = uuid.uuid4().hex, time.time()
        response = self.send_until_committed(method, path, body, key)
        self.requests.append((method, path, body, key, response))
        if summary := response.get("event"):
            pending = response["pending_regions"]
            times = {region: time.time() for region in event.regions if region not in pending}
            window_s = summary["restore_window_s"]
            event.revisions.append(Revision(schedule, summary["revision"], window_s, sent_time, times, bool(pending)))
            self.events[event.event_id] = event

    def create_event(self, event_id: str, feeder: str, body: Json) -> Event:
        event = Event(event_id, FEEDERS[feeder], feeder == LIMITED_FEEDER)
        body = body | {"event_id": event_id, "confirm": True, "scope": {"feeders": [feeder], "regions": event.regions}}
        self.revise_event(event, "POST", "/v1/events", body, create_schedule(body))
        return event

    def amend_event(self, event: Event, body: Json) -> None:
        """Leaves out an amend whose meaning depends on the second in which it commits."""
        schedule, now = event.revisions[-1].schedule, time.time()
        if "target_mw" in body and schedule.find_shed_row(now - 3) != schedule.find_shed_row(now + 15):
            return
        if math.isfinite(schedule.find_shed_row(now)) or not body.keys() & {"start", "target_mw"}:
            amended = schedule.apply_amend(body, now)
            self.revise_event(event, "PATCH", f"/v1/events/{event.event_id}", body | {"confirm": True}, amended)

    def run_random_events(self, feeder: str) -> None:
        generator, deadline = random.Random(f"{self.seed} {feeder}"), self.start_time + END_S
        while time.time() < deadline:
            event = self.create_event(f"{feeder}-{time.time() - self.start_time:.0f}", feeder, draw_creation(generator))
            path = f"/v1/events/{event.event_id}/cancel"
            while event.revisions and time.time() < min(deadline, (schedule := event.revisions[-1].schedule).end_time):
                time.sleep(generator.choice([0.3, 4, 25, 35, 45]))
                draw, region = generator.random(), generator.choice(event.regions)
                if draw < 0.06:
                    self.revise_event(event, "POST", path, {}, replace(schedule, is_cancelled=True))
                    break
                if draw < 0.14:
                    sent_time = time.time()
                    if self.send_until_committed("POST", path, {}, uuid.uuid4().hex, region)["http_status"] < 300:
                        event.local_cancel_times.setdefault(region, (sent_time, time.time()))
                else:
                    self.amend_event(event, draw_amend(generator, feeder))
            # The next event of the feeder must find its devices free.
            wait_until(lambda: time.time() > deadline or not self.is_listed(event), END_S, 3)
            time.sleep(5)

    def is_listed(self, event: Event) -> bool:
        items = self.cluster.list_items("/v1/events?unfinished_only=true")
        return items is None or any(item["event_id"] == event.event_id for item in items)

    def run_long_gap(self, feeder: str) -> None:
        generator = random.Random(f"{self.seed} {feeder}")
        rows = [(2, True), (GAP_START_S, False), (GAP_END_S, True), (GAP_END_S + 70, True), (END_S + 60, False)]
        steps = [
            {"start": format_time(self.start_time + offset_s), "target_mw": draw_target(generator) * sheds}
            for offset_s, sheds in rows
        ]
        event = self.create_event(f"{feeder}-gap", feeder, {"steps": steps, "restore_window_s": 8})
        for offset_s in (25, GAP_START_S + generator.randint(5, 900), GAP_END_S + 40):
            self.sleep_until(offset_s)
            if feeder == "F1":
                self.amend_event(event, {"target_mw": draw_target(generator)})

    def set_partition(self, region: str, is_cut_off: bool) -> None:
        center_ids, node_ids = self.cluster.node_ids["center"], self.cluster.node_ids[region]
        rules = [self.cluster.create_rule(center_ids, node_ids), self.cluster.create_rule(node_ids, center_ids)]
        self.cluster.set_rules(region, rules if is_cut_off else [])
        self.cluster.record_entry("fault", region=region, is_cut_off=is_cut_off)

    def restart_leader(self, site: str) -> None:
        node_id, start_time = self.cluster.find_leader(site) or self.cluster.node_ids[site][0], time.time()
        self.cluster.record_entry("fault", action="SIGKILL", node_id=node_id)
        self.cluster.kill_node(node_id)
        time.sleep(5)
        self.cluster.start_node(node_id)
        self.outages.append((site, start_time, time.time() + SETTLING_S))
        require_condition(wait_until(lambda: self.cluster.is_node_ready(node_id), 120), f"node_id={node_id} is not ready")

    def run_long_partition(self) -> None:
        self.sleep_until(CUT_S)
        self.set_partition("west", True)
        self.sleep_until(GAP_END_S - 300)
        self.restart_leader("west")
        self.sleep_until(HEAL_S)
        self.set_partition("west", False)

    def run_short_faults(self) -> None:
        generator = random.Random(self.seed)
        while time.time() + 150 < self.start_time + END_S:
            time.sleep(generator.randint(40, 70))
            if generator.random() < 0.5:
                self.restart_leader(generator.choice(["center", "north", "south"]))
            else:
                self.set_partition("south", True)
                time.sleep(generator.choice([15, 60]))
                self.set_partition("south", False)

    def record_status(self, event: Event) -> None:
        sent_time, path = time.time(), f"/v1/events/{event.event_id}?after_round=1000000"
        status = self.cluster.send_request("GET", path, timeout_s=10, is_recorded=False)
        if status["http_status"] == 200:
            summary = {"shortfall_count": count_devices(status["shortfall_mw"]), "state": status["event"]["state"]}
            event.statuses.append((sent_time, summary | {"unreachable_regions": status["unreachable_regions"]}))
            self.cluster.record_entry("status", event_id=event.event_id, status=status)
            for revision in event.revisions:
                for region in set(event.regions) - set(status["pending_regions"]):
                    if revision.number <= status["event"]["revision"]:
                        revision.effective_times.setdefault(region, time.time())

    def record_statuses(self, feeder: str) -> None:
        while time.time() < self.start_time + END_S:
            for event in [event for event_id, event in list(self.events.items()) if event_id.startswith(feeder)][-2:]:
                self.record_status(event)
            time.sleep(2)

    def run_load(self) -> None:
        self.start_time = int(time.time())
        tasks = [
            partial(self.run_long_gap if "west" in regions else self.run_random_events, feeder)
            for feeder, regions in FEEDERS.items()
        ]
        tasks += [partial(self.record_statuses, feeder) for feeder in FEEDERS]
        tasks += [partial(self.run_long_partition), partial(self.run_short_faults)]
        executor = ThreadPoolExecutor(len(tasks))
        for future in as_completed([executor.submit(task) for task in tasks]):
            future.result()

    def check_record(self) -> AmendChecker:
        checker = AmendChecker(self.outages, self.start_time)
        for device in self.devices:
            for start_time, end_time, event_id in device.curtailed_periods:
                self.events[event_id].periods[device.device_id].append((start_time, end_time or time.time()))
        for event in self.events.values():
            checker.check_event(event)
            if "west" in event.regions:
                checker.check_resumption(event, "west", self.start_time + CUT_S, self.start_time + HEAL_S)
        for method, path, body, key, first in self.requests:
            replay = self.send_until_committed(method, path, body, key)
            answers = [(response["http_status"] < 300, response.get("event", {}).get("revision")) for response in (first, replay)]
            event = Event(path, [], False)
            # A pending amend is refused in the end if every region had ended or cancelled the event when it arrived.
            is_resolved = first.get("outcome") == "pending" and not first["effective_regions"]
            is_met = answers[0] == answers[1] or (
                is_resolved and set(first["pending_regions"]) <= set(replay.get("refused_regions", []))
            )
            checker.record_case("a replay gets its first answer", is_met, event, time.time(), str(answers))
        return checker


def run_test() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--launcher", default=str(Path(__file__).resolve().parent.parent / "gridshed"))
    parser.add_argument("--output-directory", required=True, help="keeps history.jsonl and the nodes' logs")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    enter_private_namespace()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    cluster = Cluster(options.launcher, ["north", "south", "west"], 3, 3, 0, 0, SETTINGS, options.output_directory)
    try:
        cluster.start_cluster()
        workload = AmendWorkload(cluster, options.seed)
        workload.enroll_fleet()
        workload.run_load()
        checker = workload.check_record()
        for check, case_count in checker.case_counts.items():
            print(f"{check}: {len(checker.violations[check])} violations in {case_count} cases")
            print("".join(f"    {violation}\n" for violation in checker.violations[check][:40]), end="")
        require_condition(len(checker.case_counts) == CHECK_COUNT, "A check has no case")
        return int(any(checker.violations.values()))
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        return 2
    finally:
        cluster.stop_cluster()


if __name__ == "__main__":
    exit_status = run_test()
    sys.stdout.flush()
    os._exit(exit_status)  # The workload's threads may still be waiting.
