"""The operators and residents of run_load.py: random requests, outages of links, reboots and opt-outs."""

import argparse
import csv
import io
import random
import time
import traceback
import uuid
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from cluster import Cluster
from coap_device import CoapDevice
from device import DEVICE_POWER_W, Device, EVENT_LOOP
from history import Json, READING_INTERVAL_S, get_region
from mqtt_device import MqttDevice
from server_cluster import format_time, require_condition, wait_until

OPERATION_WEIGHTS = {
    "create_event": 5,
    "amend_event": 8,
    "cancel_event": 4,
    "cancel_all": 0.3,
    "add_exemption": 8,
    "remove_exemption": 7,
    "import_exemptions": 1,
    "update_devices": 5,
    "move_devices": 7,
    "remove_devices": 2,
    "enroll_devices": 4,
    "rotate_key": 1,
    "request_result": 3,
    "read_results": 3,
    "read_event": 6,
    "read_device": 12,
    "revoke_token": 0.5,
    "correct_reading": 1,
    "take_snapshot": 2,
}


def format_readings(readings: Iterable[tuple[str, int, int]]) -> str:
    """Returns the CSV file of tuples (device_id, start, energy_wh)."""
    return "device_id,interval_start,interval_seconds,energy_wh\n" + "".join(
        f"{device_id},{format_time(start)},{READING_INTERVAL_S},{energy_wh}\n" for device_id, start, energy_wh in readings
    )


def export_credentials(cluster: Cluster, device_ids: Iterable[str]) -> list[dict[str, str]]:
    export = cluster.send_request("POST", "/v1/credential-exports", {"device_ids": list(device_ids)}, is_recorded=False)
    return list(csv.DictReader(io.StringIO(export["text"]))) if export["http_status"] == 200 else []


def record_placement(cluster: Cluster, device_ids: Iterable[str]) -> dict[str, str]:
    """Returns the cell that the center has chosen for each device."""
    cells = {row["device_id"]: row.get("cell") or row["region"] for row in export_credentials(cluster, device_ids)}
    cluster.record_entry("placement", cells=cells)
    return cells


def connect_devices(cluster: Cluster, device_ids: Iterable[str], coap_fraction: float = 0.5) -> dict[str, Device]:
    devices: dict[str, Device] = {
        row["device_id"]: (CoapDevice if random.random() < coap_fraction else MqttDevice)(
            cluster, row["device_id"], row["key"], row["bootstrap_nodes"]
        )
        for row in export_credentials(cluster, device_ids)
    }
    require_condition(
        wait_until(lambda: bool(devices) and all(device.clock for device in devices.values()), 60),
        "Devices did not sync within 60 s",
    )
    return devices


class Workload:
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options, self.random = cluster, options, random.Random(options.seed)
        self.deadline, self.executor = 0.0, ThreadPoolExecutor(200)
        self.device_ids = [f"d{index:04}" for index in range(options.device_count)]
        self.home_ids = [f"h{index:04}" for index in range(options.device_count // 2)]
        # Registry changes and exemptions go to these devices and homes, so that they race each other.
        self.hot_device_ids = self.device_ids[: options.hot_device_count]
        self.hot_home_ids = self.home_ids[: options.hot_device_count // 2]
        self.event_ids: list[str] = []
        self.open_event_ids: list[str] = []
        self.exemption_ids: list[str] = []
        self.removed_ids: set[str] = set()
        self.unresolved_requests: list[Callable[[], Json]] = []
        self.attempt_executor = ThreadPoolExecutor(32)  # For the requests of tasks that can run while executor shuts down.
        self.counter = iter(range(1, 10**9))

    def enroll_fleet(self) -> None:
        cluster, regions = self.cluster, self.cluster.regions
        cluster.send_required(
            "PUT",
            "/v1/programs/limited",
            {"max_events_per_season": 2, "max_event_duration_s": 60, "min_rest_s": 30},
        )
        has_relay = "equipment" in self.options.extensions
        relayed_ids = [
            device_id
            for device_id in self.device_ids[1 :: 4 * len(regions)]
            if has_relay and device_id not in self.hot_device_ids
        ]
        rows = [
            f"{device_id},{regions[index // 2 % len(regions)]},water_heater,3.6,{self.home_ids[index // 2]},f{index % 3},"
            f"{'limited' * (index % 7 == 0)},40,{'relay' * (device_id in relayed_ids)}\n"
            for index, device_id in enumerate(self.device_ids)
        ]
        cluster.send_required(
            "POST",
            "/v1/devices",
            "device_id,region,device_type,rated_kw,home_id,feeder,program,comfort_min,connector\n" + "".join(rows),
            operation="import",
        )
        record_placement(cluster, self.device_ids)
        self.devices = connect_devices(cluster, [device_id for device_id in self.device_ids if device_id not in relayed_ids])
        self.devices |= connect_devices(cluster, relayed_ids, coap_fraction=0) if relayed_ids else {}
        for device in self.devices.values():
            device.resend_probability = 0.05
            if isinstance(device, CoapDevice) and self.random.random() < 0.6:
                device.loss_probability, device.duplicate_probability, device.delay_probability, device.max_delay_s = (
                    0.05,
                    0.05,
                    0.15,
                    14,
                )

    def send_change(
        self, operation: str, method: str, path: str, body: Json | str | None, site: str = "center", attempt_count: int = 3
    ) -> Json:
        """Sends one request with one key, to one or several nodes at once, and repeats it while its outcome is open."""
        cluster, key = self.cluster, uuid.uuid4().hex
        send_attempt = partial(cluster.send_request, method, path, body, site, key, operation=operation)
        if self.random.random() < 0.25 and operation not in ("import", "import_exemptions"):
            node_ids = cluster.list_operator_nodes(site)
            for node_id in self.random.sample(node_ids, min(2, len(node_ids))):
                self.attempt_executor.submit(send_attempt, node_id)
        for _ in range(attempt_count):
            response = send_attempt()
            if response["http_status"] not in (0, 202, 429, 503, 504):
                break
            time.sleep(1)
        if operation not in ("import", "import_exemptions"):
            self.unresolved_requests.append(send_attempt)
        return response

    def select_site(self) -> str:
        return self.random.choice(self.cluster.regions) if self.random.random() < self.options.local_fraction else "center"

    def select_hot_devices(self, max_count: int = 3) -> list[str]:
        return self.random.sample(self.hot_device_ids, self.random.randint(1, max_count))

    def create_event(self) -> None:
        if len(self.open_event_ids) >= 4:
            return self.cancel_event()
        event_id, draw = f"e{next(self.counter)}", self.random.random
        body: Json = {
            "event_id": event_id,
            "target_mw": round(self.random.uniform(0.1, 0.4) * len(self.device_ids) * DEVICE_POWER_W / 1e6, 3),
            "confirm": True,
            "duration_s": self.random.choice([25, 40, 60, 120, 1200]) * self.options.event_time_factor,
            "priority": self.random.choice([30, 50, 50, 70, 95]),
            "restore_window_s": self.random.choice([0, 5, 20]),
        }
        if draw() < 0.25:
            body["start"], body["ramp_in_s"] = format_time(time.time() + self.random.randint(3, 30)), self.random.choice(
                [0, 0, 10]
            )
        scope = {
            **({"regions": [self.random.choice(self.cluster.regions)]} if draw() < 0.3 else {}),
            **({"feeders": ["f0", "f1"]} if draw() < 0.2 else {}),
        }
        if {"equipment", "fleet"} & set(self.options.extensions):
            scope["device_types"] = ["water_heater"]
        if scope:
            body["scope"] = scope
        self.event_ids.append(event_id)
        self.open_event_ids.append(event_id)
        if self.send_change("create", "POST", "/v1/events", body).get("outcome") == "refused":
            self.close_event(event_id)

    def close_event(self, event_id: str) -> None:
        self.open_event_ids = [other_id for other_id in self.open_event_ids if other_id != event_id]

    def select_event(self) -> str:
        return self.random.choice((self.open_event_ids if self.random.random() < 0.85 else None) or self.event_ids[-6:] or ["e0"])

    def amend_event(self) -> None:
        body: Json = self.random.choice(
            [
                {"target_mw": round(self.random.uniform(0.05, 0.5) * len(self.device_ids) * DEVICE_POWER_W / 1e6, 3)},
                {"end": format_time(time.time() + self.random.choice([2, 5, 10, 30, 60, 200]) * self.options.event_time_factor)},
                {"restore_window_s": self.random.randint(0, 30)},
                {"start": format_time(time.time() + self.random.randint(1, 25))},
            ]
        )
        event_id = self.select_event()
        response = self.send_change("amend", "PATCH", f"/v1/events/{event_id}", {**body, "confirm": True})
        if response["http_status"] == 409 and "start" not in body:
            self.close_event(event_id)

    def cancel_event(self) -> None:
        event_id, site = self.select_event(), self.select_site()
        response = self.send_change(
            "cancel", "POST", f"/v1/events/{event_id}/cancel", {"ramp_s": self.random.choice([0, 0, 0, 10, 30])}, site
        )
        if site == "center" and response["http_status"] in (200, 404, 409):
            self.close_event(event_id)

    def cancel_all(self) -> None:
        self.send_change("cancel_all", "POST", "/v1/cancel-all", {"ramp_s": self.random.choice([0, 10])}, self.select_site())

    def add_exemption(self) -> None:
        body: Json = {"kind": self.random.choice(["exemption", "opt_out"]), "reason": f"r{next(self.counter)}"}
        body |= (
            {"home_ids": [self.random.choice(self.hot_home_ids)]}
            if self.random.random() < 0.45
            else {"device_ids": self.select_hot_devices(2)}
        )
        if body["kind"] == "opt_out" and self.random.random() < 0.3:
            body["event_id"] = self.select_event()
        if self.random.random() < 0.3:
            body["until"] = format_time(time.time() + self.random.randint(15, 60))
        if exemption_id := self.send_change("exempt", "POST", "/v1/exemptions", body, self.select_site()).get("exemption_id"):
            self.exemption_ids.append(exemption_id)

    def import_exemptions(self) -> None:
        self.send_change(
            "import_exemptions",
            "POST",
            "/v1/exemption-imports",
            f"home_id,reason,until\n{self.random.choice(self.hot_home_ids)},r{next(self.counter)},{format_time(time.time() + 60)}\n",
            attempt_count=1,
        )

    def remove_exemption(self) -> None:
        if len(self.exemption_ids) > 6:
            exemption_id, site = self.random.choice(self.exemption_ids), self.select_site()
            if (
                self.send_change("unexempt", "DELETE", f"/v1/exemptions/{exemption_id}", None, site)["http_status"] in (200, 404)
                and site == "center"
            ):
                self.exemption_ids = [other_id for other_id in self.exemption_ids if other_id != exemption_id]

    def read_device(self, device_id: str | None = None, site: str | None = None) -> Json:
        curtailed_ids = [
            other_id for other_id, device in self.devices.items() if device.is_curtailing and not device.is_online and not site
        ]
        device_id = device_id or self.random.choice((self.random.random() < 0.6 and curtailed_ids) or self.hot_device_ids)
        return self.cluster.send_request(
            "GET", f"/v1/devices/{device_id}", site=site or self.select_site(), timeout_s=10, operation="read_device"
        )

    def update_devices(self) -> None:
        details = self.read_device(site="center")
        if details.get("enrollment") == "enrolled":
            column, value = self.random.choice(
                [("home_id", self.random.choice(self.hot_home_ids)), ("comfort_min", 30 + next(self.counter) % 300 / 10)]
            )
            self.send_change(
                "import",
                "POST",
                "/v1/devices",
                f"device_id,region,device_type,rated_kw,{column}\n{details['device_id']},{details['region']},water_heater,3.6,{value}\n",
                attempt_count=1,
            )

    def move_devices(self) -> None:
        self.send_change(
            "move",
            "POST",
            "/v1/device-moves",
            {"device_ids": self.select_hot_devices(2), "destination_region": self.random.choice(self.cluster.regions)},
        )

    def remove_devices(self) -> None:
        device_ids = self.select_hot_devices(1)
        # An enrollment may then race the removal.
        self.removed_ids.update(device_ids)
        if self.send_change("remove", "POST", "/v1/device-removals", {"device_ids": device_ids})["http_status"] == 200:
            self.removed_ids.update(device_ids)

    def enroll_devices(self, device_id: str | None = None) -> None:
        if device_id or self.removed_ids:
            device_id = device_id or self.random.choice(sorted(self.removed_ids))
            response = self.send_change(
                "import",
                "POST",
                "/v1/devices",
                f"device_id,region,device_type,rated_kw\n{device_id},{self.random.choice(self.cluster.regions)},water_heater,3.6\n",
                attempt_count=1,
            )
            if response.get("outcome") == "acknowledged":
                self.removed_ids.discard(device_id)

    def rotate_key(self) -> None:
        device_id = self.random.choice(self.hot_device_ids)
        self.send_change("rotate_key", "POST", "/v1/key-rotations", {"device_ids": [device_id]})
        time.sleep(self.random.uniform(2, 8))
        self.install_key(device_id)

    def install_key(self, device_id: str) -> None:
        generation = self.read_device(device_id, "center").get("key_generation")
        rows, device = export_credentials(self.cluster, [device_id]), self.devices[device_id]
        if (
            rows
            and rows[0]["key"] != device.key
            and generation is not None
            and generation == self.read_device(device_id, "center").get("key_generation")
        ):
            EVENT_LOOP.call_soon_threadsafe(device.install_key, rows[0]["key"], generation, rows[0]["bootstrap_nodes"])

    def request_result(self) -> None:
        if self.event_ids:
            event_id, site = self.random.choice(self.event_ids[-12:]), self.select_site()
            cells = [cell for cell in self.cluster.cells if get_region(cell) == site]
            path = f"/v1/events/{event_id}/results" + (f"/regions/{self.random.choice(cells)}/versions" if cells else "")
            self.cluster.send_request("POST", path, {}, site, timeout_s=20, operation="request_result")

    def read_results(self) -> None:
        if self.event_ids:
            event_id, cell = self.random.choice(self.event_ids[-12:]), self.random.choice(self.cluster.cells)
            self.cluster.send_request("GET", f"/v1/events/{event_id}/results", timeout_s=10, operation="read_versions")
            path, site = f"/v1/events/{event_id}/results/regions/{cell}/versions", self.random.choice(
                ["center", get_region(cell)]
            )
            self.cluster.send_request("GET", path, site=site, timeout_s=10, operation="read_regional_versions")

    def read_event(self) -> None:
        site = self.select_site()
        query = "?after_round=100000" + ("&max_age_ms=20000" if site == "center" and self.random.random() < 0.5 else "")
        self.cluster.send_request(
            "GET", f"/v1/events/{self.select_event()}{query}", site=site, timeout_s=10, operation="read_event"
        )

    def revoke_token(self) -> None:
        details = self.cluster.send_request(
            "POST", "/v1/tokens", {"principal": f"p{next(self.counter)}", "role": "viewer"}, is_recorded=False
        )
        if "token" in details:
            self.send_change("revoke_token", "DELETE", f"/v1/tokens/{details['token_id']}", None)
            for node_id in self.cluster.list_node_ids():
                self.attempt_executor.submit(
                    self.cluster.send_request,
                    "GET",
                    "/v1/session",
                    node_id=node_id,
                    token=details["token"],
                    timeout_s=5,
                    operation="use_token",
                    token_id=details["token_id"],
                )

    def correct_reading(self) -> None:
        device = self.devices[self.random.choice(self.device_ids[len(self.hot_device_ids) :] or self.device_ids)]
        if starts := list(device.acknowledged_readings):
            self.send_change(
                "correct",
                "POST",
                "/v1/reading-corrections?reason=test",
                format_readings([(device.device_id, self.random.choice(starts), self.random.randint(0, 10))]),
            )

    def take_snapshot(self) -> None:
        """Downloads a log's snapshot as a backup does, so that restarted and emptied nodes load snapshots."""
        site = self.random.choice(list(self.cluster.node_ids))
        log_name = "center" if site == "center" else self.random.choice(["control", "readings"])
        response = self.cluster.send_request("GET", f"/v1/logs/{log_name}/snapshot", site=site, is_recorded=False)
        self.cluster.record_entry(
            "snapshot", site=site, log_name=log_name, http_status=response["http_status"], detail=response.get("detail")
        )

    def run_operation(self, name: str) -> None:
        try:
            getattr(self, name)()
        except Exception:
            self.cluster.record_entry("harness_error", detail=traceback.format_exc())

    def run_operators(self) -> None:
        weights = {
            name: weight
            / (self.options.event_time_factor if name in ("create_event", "cancel_event", "cancel_all", "amend_event") else 1)
            for name, weight in OPERATION_WEIGHTS.items()
            if name not in self.options.skip
        }
        while time.time() < self.deadline:
            self.executor.submit(self.run_operation, self.random.choices(list(weights), list(weights.values()))[0])
            time.sleep(self.random.expovariate(self.options.request_rate))

    def run_residents(self) -> None:
        while time.time() < self.deadline:
            device = self.devices[self.random.choice(self.hot_device_ids if self.random.random() < 0.6 else self.device_ids)]
            draw, schedule = self.random.random(), partial(EVENT_LOOP.call_soon_threadsafe, EVENT_LOOP.call_later)
            if draw < 0.5 and device.is_online:
                schedule(0, device.set_online, False)
                schedule(
                    min(self.random.choice([3, 8, 20, 40, 140]) * self.options.fault_time_factor, self.deadline - time.time()),
                    device.set_online,
                    True,
                )
            elif draw < 0.7:
                schedule(0, device.reboot_device)
            elif not device.is_opted_out:
                schedule(0, device.set_opt_out, True)
                schedule(self.random.uniform(1, 30), device.set_opt_out, False)
            time.sleep(self.random.expovariate(1 / self.options.fault_time_factor))
