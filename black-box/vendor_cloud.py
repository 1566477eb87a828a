"""A vendor's cloud with the batch API, and its thermostats of 3.6 kW. It records each command, also during an outage."""

import json
import math
import random
import time

from cluster import Cluster
from history import Json, READING_INTERVAL_S
from mock_service import MockService, Response, ServiceRequest

MAX_PROCESSING_DELAY_S = 25


class VendorCloud(MockService):
    FAULTS = ("unreachable", "late", "lost_response", "quota")

    def __init__(self, cluster: Cluster, group_ids: dict[str, str | None]) -> None:
        super().__init__(cluster, "cloud")
        self.group_ids, self.version = group_ids, 0
        self.start_s = math.ceil(time.time() / READING_INTERVAL_S) * READING_INTERVAL_S
        self.change_versions = dict.fromkeys(group_ids, 0)
        # The times from which each schedule was in force.
        self.schedules: dict[str, list[tuple[float, Json | None]]] = {device_id: [(0, None)] for device_id in group_ids}

    def list_members(self, target: Json) -> list[str]:
        members = [device_id for device_id, group_id in self.group_ids.items() if group_id == target["id"]]
        return members if target["is_group"] else [target["id"]]

    def process_command(self, command: Json) -> None:
        with self.lock:
            self.version += 1
            for device_id in (member for target in command["targets"] for member in self.list_members(target)):
                schedule, previous = command.get("schedule"), self.schedules[device_id][-1][1]
                if not schedule and previous and command["release_at_ms"] > 1000 * time.time() >= previous["start_ms"]:
                    schedule = {**previous, "end_ms": min(previous["end_ms"], command["release_at_ms"])}
                self.schedules[device_id].append((time.time(), schedule))
                self.change_versions[device_id] = self.version
                self.cluster.record_entry("vendor_schedule", equipment_id=device_id, schedule=convert_schedule(schedule))

    def count_curtailed_seconds(self, device_id: str, start_s: int) -> int:
        schedules = (
            next(schedule for change_time, schedule in reversed(self.schedules[device_id]) if change_time <= second)
            for second in range(start_s, start_s + READING_INTERVAL_S)
        )
        return sum(
            bool(schedule and schedule["start_ms"] <= 1000 * (start_s + offset) < schedule["end_ms"])
            for offset, schedule in enumerate(schedules)
        )

    def get_published_end(self) -> int:
        return int(time.time() - 5) // READING_INTERVAL_S * READING_INTERVAL_S

    def query_usage(self, query: Json) -> Json:
        first_start = max(self.start_s, query["from_ms"] // 1000)
        starts = range(first_start, self.get_published_end(), READING_INTERVAL_S)
        curtailed_s = [self.count_curtailed_seconds(query["device_id"], start) for start in starts]
        energy_wh = [READING_INTERVAL_S - seconds for seconds in curtailed_s]
        self.cluster.record_entry("vendor_usage", equipment_id=query["device_id"], start=first_start, energy_wh=energy_wh)
        return {
            "device_id": query["device_id"],
            "start_ms": first_start * 1000,
            "energy_wh": energy_wh,
            "curtailed_s": curtailed_s,
        }

    def list_changes(self, cursor: str) -> Json:
        devices = [
            {
                "device_id": device_id,
                "group_id": self.group_ids[device_id],
                "is_online": True,
                "is_opted_out": False,
                "schedule": self.schedules[device_id][-1][1],
                "is_applied": True,
            }
            for device_id, version in self.change_versions.items()
            if not cursor or version > int(cursor)
        ]
        return {
            "cursor": str(self.version),
            "has_more": False,
            "usage_until_ms": self.get_published_end() * 1000,
            "devices": devices,
        }

    def handle_request(self, request: ServiceRequest) -> Response | None:
        fault, body = self.fault, json.loads(request.body or "{}")
        for target in body.get("targets", []):
            for device_id in self.list_members(target):
                self.cluster.record_entry(
                    "equipment_command",
                    equipment_id=device_id,
                    process_id="cloud",
                    schedule=convert_schedule(body.get("schedule")),
                    target=target,
                )
        if fault in ("unreachable", "quota"):
            return (429, {}) if fault == "quota" else None
        if request.path == "/v1/commands":
            time.sleep(random.uniform(0, MAX_PROCESSING_DELAY_S) if fault == "late" else 0)
            self.process_command(body)
            return None if fault == "lost_response" else (202, {})
        with self.lock:
            if request.path == "/v1/device-changes":
                return 200, self.list_changes(request.query.get("cursor", ""))
            return 200, {"series": [series for series in map(self.query_usage, body["devices"]) if series["energy_wh"]]}


def convert_schedule(schedule: Json | None) -> Json | None:
    return schedule and {"event_id": schedule["event_id"], "start": schedule["start_ms"] / 1000, "end": schedule["end_ms"] / 1000}
