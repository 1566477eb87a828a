"""A vendor whose OpenADR 3.1 client polls a connector for its water heaters of 3.6 kW."""

import re
import time
from urllib.parse import urlencode

from cluster import Cluster
from history import READING_INTERVAL_S, Json, parse_time
from server_cluster import format_time

API_PATH = "/openadr3/3.1.0"
PAGE_SIZE = 50
POLL_INTERVAL_S = 3


def parse_duration(text: str) -> float:
    return sum(float(number) * {"H": 3600, "M": 60, "S": 1}[unit] for number, unit in re.findall(r"([\d.]+)([HMS])", text))


def create_interval(start: float, duration_s: int, payload_type: str, value: object) -> Json:
    period = {"start": format_time(start), "duration": f"PT{duration_s}S"}
    return {"id": 0, "intervalPeriod": period, "payloads": [{"type": payload_type, "values": [value]}]}


class OpenAdrVendor:
    """Its groups never change, whatever the operator imports. Run run_polls for each process, and run_meters, on a thread each."""

    def __init__(self, cluster: Cluster, name: str, group_ids: dict[str, str | None]) -> None:
        self.cluster, self.name, self.group_ids, self.is_running = cluster, name, group_ids, True
        self.periods_by_process: dict[str, dict[str, tuple[float, float]]] = {}  # And then by target.
        self.curtailed_times: dict[str, list[float]] = {device_id: [] for device_id in group_ids}
        self.readings: dict[tuple[str, int], int] = {}  # By device and start.
        self.acknowledgement_times: dict[tuple[str, int], float] = {}

    def is_curtailed(self, device_id: str) -> bool:
        target = f"group:{group_id}" if (group_id := self.group_ids[device_id]) else f"device:{device_id}"
        periods = [periods[target] for periods in list(self.periods_by_process.values()) if target in periods]
        return any(start <= time.time() < end for start, end in periods)

    def run_meters(self) -> None:
        start = int(time.time()) // READING_INTERVAL_S * READING_INTERVAL_S + READING_INTERVAL_S
        while self.is_running:
            time.sleep(0.2)
            for device_id in filter(self.is_curtailed, self.group_ids):
                self.curtailed_times[device_id].append(time.time())
            if time.time() >= (end := start + READING_INTERVAL_S):
                for device_id, times in self.curtailed_times.items():
                    curtailed_s = len({int(second) for second in times if start <= second < end})
                    self.readings[device_id, start] = READING_INTERVAL_S - curtailed_s
                start = end

    def send_request(self, process_id: str, token: str, method: str, path: str, body: Json | str | None = None) -> Json:
        return self.cluster.send_request(
            method, API_PATH + path, body, node_id=process_id, token=token, timeout_s=10, is_recorded=False
        )

    def poll_events(self, process_id: str, token: str) -> None:
        """After a failure, the events stay until their ends."""
        events: list[Json] = []
        while (
            len(page := self.send_request(process_id, token, "GET", f"/events?skip={len(events)}").get("items", [None]))
            == PAGE_SIZE
        ):
            events += page
        if page == [None]:
            return
        periods = {}
        for event in events + page:
            for target in event.get("targets") or []:
                start = parse_time(event["intervalPeriod"]["start"])
                periods[target] = (start, start + parse_duration(event["intervalPeriod"]["duration"]))
        if periods != self.periods_by_process.get(process_id):
            self.cluster.record_entry("openadr_targets", process_id=process_id, periods=periods)
        self.periods_by_process[process_id] = periods

    def report_telemetry(self, process_id: str, token: str) -> None:
        """Reports each state, and repeats a reading until an answer names its resource."""
        due_keys = [key for key in list(self.readings) if key not in self.acknowledgement_times]
        resources = []
        for device_id in self.group_ids:
            state = "RUNNING_CURTAILED" if self.is_curtailed(device_id) else "RUNNING_NORMAL"
            intervals = [
                create_interval(start, READING_INTERVAL_S, "USAGE", self.readings[key, start] / 1000)
                for key, start in due_keys
                if key == device_id
            ]
            intervals.append(create_interval(time.time(), 0, "OPERATING_STATE", state))
            resources.append({"resourceName": device_id, "intervals": intervals})
        report = {"eventID": "telemetry", "clientName": self.name, "resources": resources}
        answer = self.send_request(process_id, token, "POST", "/reports", report)
        if answer["http_status"] == 201:
            named_ids = {resource["resourceName"] for resource in answer["resources"]}
            self.acknowledgement_times |= {key: time.time() for key in due_keys if key[0] in named_ids}

    def run_polls(self, process_id: str) -> None:
        secret = (self.cluster.data_directory / f"secrets/connector-{self.name}.secret").read_text().strip()
        form = urlencode({"grant_type": "client_credentials", "client_id": self.name, "client_secret": secret})
        while self.is_running:
            if token := self.send_request(process_id, "none", "POST", "/auth/token", form).get("access_token"):
                self.poll_events(process_id, token)
                time.sleep(1)  # A state's time has whole seconds, and confirms only what was served before it.
                self.report_telemetry(process_id, token)
            time.sleep(POLL_INTERVAL_S - 1)
