"""Rates, occupants, premises readings, changes of source, and payment runs that race each other."""

import argparse
import time
from collections.abc import Callable
from functools import partial

from cluster import Cluster
from server_cluster import format_time, require_condition, wait_until
from extension import Extension
from final_state import read_evidence
from history import Json, READING_INTERVAL_S
from workload import Workload

PROGRAMS = ("default", "limited")
PREMISES_EVENT_COUNT = 12
PREMISES_HEADER = "meter_id,interval_start,interval_seconds,energy_wh,revision\n"


class PaymentExtension(Extension):
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self.start_s = self.imported_end_s = self.revision = 0
        self.premises_rows: dict[tuple[str, int], str] = {}
        self.rate_times: set[tuple[str, int]] = set()
        self.premises_event_ids: set[str] = set()

    def set_rate(self, program: str, start_s: int, source: str = "devices") -> None:
        self.rate_times.add((program, start_s))
        body: Json = {"program": program, "from": format_time(start_s), "season": "summer", "source": source}
        body |= {
            "usd_per_kwh": round(self.random.uniform(5, 90), 3),
            "usd_per_event": self.random.randint(0, 200) / 100,
            "usd_per_season": self.random.randint(0, 30),
        }
        self.cluster.send_required("POST", "/v1/rates", body, operation="set_rate")

    def prepare_load(self, workload: Workload) -> None:
        self.start_s = self.imported_end_s = int(time.time()) // READING_INTERVAL_S * READING_INTERVAL_S + READING_INTERVAL_S
        rows = "".join(f"m-{home_id},{home_id},first-{home_id}\n" for home_id in workload.home_ids)
        self.cluster.send_required("POST", "/v1/meters", "meter_id,home_id,account_id\n" + rows, operation="import_meters")
        for program in PROGRAMS:
            self.set_rate(program, self.start_s - 60)

    def list_tasks(self, workload: Workload) -> list[Callable[[], None]]:
        operations = [self.change_terms, self.import_premises_readings, self.read_premises_readings, self.change_source]
        return [
            partial(self.repeat_operation, operation, workload)
            for operation in [*operations, self.run_payments, self.run_payments]
        ]

    def repeat_operation(self, operation: Callable[[Workload], None], workload: Workload) -> None:
        while time.time() + 10 < workload.deadline:
            time.sleep(self.random.uniform(2, 20))
            operation(workload)

    def change_terms(self, workload: Workload) -> None:
        """Backdates a rate or a change of occupant."""
        start_s, home_id = self.random.randint(self.start_s - 30, int(time.time())), self.random.choice(workload.home_ids)
        if self.random.random() < 0.3:
            self.set_rate(self.random.choice(PROGRAMS), start_s)
        else:
            body = f"meter_id,home_id,account_id,start\nm-{home_id},{home_id},a{next(workload.counter)},{format_time(start_s)}\n"
            self.cluster.send_required("POST", "/v1/meters", body, operation="import_meters")

    def import_premises_readings(self, workload: Workload) -> None:
        """Imports the new intervals of every home, and sometimes revises earlier ones. A meter has its first two devices' load and more."""
        end_s, self.revision = int(time.time() - 2) // READING_INTERVAL_S * READING_INTERVAL_S, self.revision + 1
        first_s = max(self.start_s, self.imported_end_s - self.random.choice([0, 0, 6]) * READING_INTERVAL_S)
        rows = {}
        for index, home_id in enumerate(workload.home_ids):
            devices = [workload.devices[device_id] for device_id in workload.device_ids[2 * index : 2 * index + 2]]
            for start in range(first_s, end_s, READING_INTERVAL_S):
                energy_wh = sum(
                    round(READING_INTERVAL_S - device.compute_curtailed_s(start, start + READING_INTERVAL_S))
                    for device in devices
                )
                rows[
                    home_id, start
                ] = f"m-{home_id},{format_time(start)},{READING_INTERVAL_S},{energy_wh + self.random.randint(0, 4)},{self.revision}\n"
        if rows:
            self.cluster.send_required(
                "POST", "/v1/readings", PREMISES_HEADER + "".join(rows.values()), operation="import_premises"
            )
            self.premises_rows |= rows
            self.imported_end_s = end_s

    def read_premises_readings(self, workload: Workload, home_ids: list[str] | None = None) -> None:
        for home_id in home_ids or self.random.sample(workload.home_ids[len(workload.hot_home_ids) :], 3):
            query = f"home_id={home_id}&start={format_time(self.start_s)}&end={format_time(time.time() + 60)}"
            self.cluster.send_request("GET", f"/v1/readings?{query}", timeout_s=10, operation="read_premises")

    def send_source(self, event_id: str, method: str, deadline: float = 0) -> Json:
        body = {"method": method, "reason": "test", "confirm": True}
        return self.cluster.send_until_decided(
            "POST", f"/v1/events/{event_id}/results/method", body, deadline, operation="request_result"
        )

    def change_source(self, workload: Workload) -> None:
        if workload.event_ids:
            self.premises_event_ids.add(event_id := self.random.choice(workload.event_ids))
            self.send_source(event_id, self.random.choice(["premises:control_group", "control_group"]), workload.deadline)

    def run_payments(self, workload: Workload, timeout_s: float = 15) -> bool:
        """Starts a run, and approves it after a delay in which another may supersede it."""
        send_request = partial(self.cluster.send_until_decided, deadline=time.time() + timeout_s)
        if (run := send_request("POST", "/v1/payment-runs", {}, operation="start_run").get("run")) is None:
            return False
        path = f"/v1/payment-runs/{run}"
        wait_until(
            lambda: self.cluster.send_request("GET", path, is_recorded=False).get("state") not in (None, "running"),
            timeout_s,
            0.5,
        )
        time.sleep(self.random.uniform(0, 4) if time.time() < workload.deadline else 0)
        is_approved = send_request("POST", path + "/approval", None, operation="approve_run")["http_status"] == 200
        self.cluster.send_request(
            "GET", f"/v1/payment-runs/{self.random.choice([run, self.random.randint(1, run)])}/billing", operation="read_billing"
        )
        return bool(is_approved)

    def finish_load(self, workload: Workload) -> None:
        self.import_premises_readings(workload)
        self.read_premises_readings(workload, workload.home_ids[len(workload.hot_home_ids) :])
        # A region that a home has entered needs its readings again.
        self.cluster.send_required(
            "POST", "/v1/readings", PREMISES_HEADER + "".join(self.premises_rows.values()), is_recorded=False
        )
        list(workload.executor.map(partial(self.send_source, method="control_group"), self.premises_event_ids))

    def record_ledger(self, workload: Workload, name: str) -> None:
        """Approves two runs, of which the second must be empty, and records all runs."""
        for _ in range(2):
            require_condition(self.run_payments(workload, 180), "A final payment run was not approved within 180 s")
        require_condition(runs := self.cluster.list_items("/v1/payment-runs") or [], "The center did not list its payment runs")
        for run in runs:
            for part in ("lines", "billing") if run["state"] == "approved" else ():
                run[part] = self.cluster.send_required("GET", f"/v1/payment-runs/{run['run']}/{part}", is_recorded=False)["text"]
        earnings = {
            home_id: self.cluster.send_required("GET", f"/v1/homes/{home_id}/earnings", is_recorded=False)["total_cents"]
            for home_id in workload.home_ids[::4]
        }
        self.cluster.record_entry("final", name=name, runs=runs, earnings=earnings)

    def record_premises_result(self, event_id: str) -> None:
        result = self.send_source(event_id, "premises:control_group")
        for item in result.get("regions", []):
            pages = read_evidence(self.cluster, item["manifest"])
            self.cluster.record_entry(
                "final", name="premises_evidence", event_id=event_id, manifest=item["manifest"], pages=pages
            )

    def record_final_state(self, workload: Workload) -> None:
        self.record_ledger(workload, "ledger")
        for event_id in self.random.sample(workload.event_ids, min(PREMISES_EVENT_COUNT, len(workload.event_ids))):
            self.record_premises_result(event_id)
        for program, start_s in sorted(self.rate_times):
            self.set_rate(program, start_s, "premises")
        self.record_ledger(workload, "premises_ledger")
