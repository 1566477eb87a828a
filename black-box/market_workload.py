"""Market resources with 45 days of history, whose members change, and their settlements. It needs the payment workload's meters."""

import time
from collections.abc import Callable
from functools import partial

from server_cluster import format_time
from expected_markets import DAY_S, HOUR_S, LOOK_BACK_DAY_COUNT, MARKET_INTERVALS_S, get_history_wh, list_baseline_days
from extension import Extension
from history import Json, READING_INTERVAL_S
from workload import Workload

HOMES_PER_RESOURCE = 4
MAX_PREMISES_ROW_S = 15 * READING_INTERVAL_S


class MarketExtension(Extension):
    def prepare_load(self, workload: Workload) -> None:
        end_s = int(time.time()) // MAX_PREMISES_ROW_S * MAX_PREMISES_ROW_S - 4 * MAX_PREMISES_ROW_S
        self.home_ids = {
            "devices": workload.home_ids[-3 * HOMES_PER_RESOURCE :],
            "premises": workload.home_ids[-6 * HOMES_PER_RESOURCE : -3 * HOMES_PER_RESOURCE],
        }
        midnight_s, last_hour_s = end_s // DAY_S * DAY_S, end_s // HOUR_S * HOUR_S
        hours = list(range(midnight_s - (LOOK_BACK_DAY_COUNT + 1) * DAY_S, last_hour_s, HOUR_S))
        recent_rows = [(start, MAX_PREMISES_ROW_S) for start in range(last_hour_s, end_s, MAX_PREMISES_ROW_S)]
        self.import_history(
            "device_id", workload.device_ids[-6 * HOMES_PER_RESOURCE :], [(hour, HOUR_S) for hour in hours] + recent_rows
        )
        days = {0, *list_baseline_days(end_s, "ercot")}
        hours = [hour for hour in hours if midnight_s // DAY_S - hour // DAY_S in days]
        rows = [(start, MAX_PREMISES_ROW_S) for hour in hours for start in range(hour, hour + HOUR_S, MAX_PREMISES_ROW_S)]
        self.import_history("meter_id", [f"m-{home_id}" for home_id in self.home_ids["premises"]], rows + recent_rows)
        for source, home_ids in self.home_ids.items():
            for index, market in enumerate(MARKET_INTERVALS_S):
                self.set_resource(market, source, end_s, home_ids[index::3])

    def import_history(self, column: str, subject_ids: list[str], rows: list[tuple[int, int]]) -> None:
        body = f"{column},interval_start,interval_seconds,energy_wh\n" + "".join(
            f"{subject_id},{format_time(start)},{length_s},{get_history_wh(subject_id, start) * length_s // READING_INTERVAL_S}\n"
            for subject_id in subject_ids
            for start, length_s in rows
        )
        report = self.cluster.send_required("POST", "/v1/readings", body, timeout_s=120, is_recorded=False)
        self.cluster.record_entry("note", history_report=report)

    def set_resource(self, market: str, source: str, start_s: int, home_ids: list[str]) -> None:
        terms: Json = {"name": f"{market}-{source}", "from": format_time(start_s), "market": market, "source": source}
        terms |= {"loss_factor": self.random.randint(100, 110) / 100, "commitment_mw": self.random.randint(1, 12) / 1000}
        self.cluster.send_required(
            "POST", "/v1/resources", {"resource": terms, "add_home_ids": home_ids}, operation="set_resource"
        )

    def list_tasks(self, workload: Workload) -> list[Callable[[], None]]:
        return [partial(self.run_changes, workload)]

    def run_changes(self, workload: Workload) -> None:
        """Moves a home to a resource, with new terms, from a time up to 2 minutes ago."""
        while time.time() + 30 < workload.deadline:
            time.sleep(self.random.uniform(10, 40))
            market, source = self.random.choice(list(MARKET_INTERVALS_S)), self.random.choice(list(self.home_ids))
            self.set_resource(
                market, source, int(time.time()) - self.random.randint(0, 120), [self.random.choice(self.home_ids[source])]
            )
            if workload.event_ids:
                self.cluster.send_request(
                    "GET",
                    f"/v1/events/{self.random.choice(workload.event_ids)}/settlements/{market}",
                    operation="read_settlement",
                )

    def record_settlement(self, name: str, subject: tuple[str, str]) -> None:
        response = self.cluster.send_until_decided("GET", "/v1/events/%s/settlements/%s" % subject, is_recorded=False)
        self.cluster.record_entry("final", name=name, event_id=subject[0], market=subject[1], value=response)

    def record_final_state(self, workload: Workload) -> None:
        self.cluster.record_entry(
            "final", name="public_keys", value=(self.cluster.data_directory / "secrets/results-public.pem").read_text()
        )
        event_ids = self.random.sample(workload.event_ids, min(25, len(workload.event_ids)))
        subjects = [(event_id, market) for event_id in event_ids for market in MARKET_INTERVALS_S]
        list(workload.executor.map(partial(self.record_settlement, "settlement"), subjects))
        row = f"{workload.device_ids[-1]},{self.cluster.regions[(len(workload.home_ids) - 1) % len(self.cluster.regions)]},water_heater,3.6,new-home\n"
        self.cluster.send_required(
            "POST", "/v1/devices", "device_id,region,device_type,rated_kw,home_id\n" + row, operation="import"
        )
        list(workload.executor.map(partial(self.record_settlement, "later_settlement"), subjects[:15]))
