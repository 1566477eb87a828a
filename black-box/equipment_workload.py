"""Chargers, a vendor's cloud and an MQTT connector in the first region, with faults of their processes.

The events of this equipment run one at a time, so that the checker can attribute a charger's profile, which names none.
"""

import argparse
import random
import signal
import time
from collections.abc import Callable
from functools import partial

from charger import MODEL, Charger
from cluster import Cluster
from server_cluster import format_time, require_condition, wait_until
from device import EVENT_LOOP
from extension import Extension
from final_state import read_evidence
from history import Json, get_region
from vendor_cloud import VendorCloud
from workload import Workload, export_credentials, record_placement

CHARGER_COUNT = 24
THERMOSTAT_COUNT = 32  # Half are in groups of four.
EVENT_GAP_S = 20


class EquipmentExtension(Extension):
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self.region = cluster.regions[0]
        self.charger_ids = [f"charger-{index}" for index in range(CHARGER_COUNT)]
        self.cloud = VendorCloud(
            cluster, {f"thermostat-{index}": f"g{index // 8}" if index % 2 else None for index in range(THERMOSTAT_COUNT)}
        )
        self.event_ids: list[str] = []
        connectors: list[tuple[str, str, int, Json]] = [
            ("chargers", "ocpp", 2, {"qualified_models": [MODEL]}),
            ("cloud", "vendor_cloud", 1, {"url": self.cloud.url, "requests_per_s": 10, "batch_size": 10}),
            ("relay", "mqtt", 2, {}),
        ]
        self.process_ids_by_cell = {
            cell: {connector[0]: cluster.add_connector(*connector, cell) for connector in connectors}
            for cell in cluster.cells
            if get_region(cell) == self.region
        }
        self.process_ids = {
            name: [process_id for ids in self.process_ids_by_cell.values() for process_id in ids[name]] for name, *_ in connectors
        }

    def prepare_load(self, workload: Workload) -> None:
        self.cluster.send_required("PUT", "/v1/programs/equipment", {})
        rows = [f"{device_id},ev_charger,7.2,chargers,," for device_id in self.charger_ids]
        rows += [f"{device_id},thermostat,3.6,cloud,{group_id or ''},290" for device_id, group_id in self.cloud.group_ids.items()]
        header = "region,program,device_id,device_type,rated_kw,connector,vendor_group,refresh_s\n"
        body = header + "".join(f"{self.region},equipment,{row}\n" for row in rows)
        self.cluster.send_required("POST", "/v1/devices", body, operation="import_equipment")
        cells = record_placement(self.cluster, [*self.charger_ids, *self.cloud.group_ids])
        self.chargers = [
            Charger(self.cluster, row["device_id"], row["key"], self.process_ids_by_cell[cells[row["device_id"]]]["chargers"])
            for row in export_credentials(self.cluster, self.charger_ids)
        ]
        require_condition(
            wait_until(lambda: all(charger.has_connected for charger in self.chargers), 90), "A charger has no login"
        )

    def list_tasks(self, workload: Workload) -> list[Callable[[], None]]:
        tasks: list[Callable[[], None]] = [partial(self.run_events, workload), partial(self.run_reconnects, workload)]
        tasks += [
            partial(self.run_exemptions, workload, device_ids)
            for device_ids in [self.charger_ids, list(self.cloud.group_ids)] * 2
        ]
        if not self.options.no_faults:
            tasks += [partial(self.run_process_faults, workload, name) for name in self.process_ids]
            tasks.append(partial(self.run_cloud_faults, workload))
        return tasks

    def run_events(self, workload: Workload) -> None:
        while time.time() + 45 < workload.deadline:
            self.event_ids.append(event_id := f"q{len(self.event_ids)}")
            path = f"/v1/events/{event_id}"
            body: Json = {"event_id": event_id, "target_mw": 0.22, "duration_s": self.random.choice([240, 1200]), "priority": 95}
            body |= {"scope": {"programs": ["equipment"]}, "restore_window_s": 0, "confirm": True}
            if (
                self.cluster.send_until_decided("POST", "/v1/events", body, operation="create_equipment_event")["http_status"]
                != 200
            ):
                time.sleep(3)
                continue
            time.sleep(self.random.uniform(5, 35))
            if self.random.random() < 0.5:
                body = {"end": format_time(time.time() + self.random.choice([15, 100])), "confirm": True}
                self.cluster.send_until_decided("PATCH", path, body, operation="amend_equipment_event")
                time.sleep(self.random.uniform(0, 20))
            for site in [self.region] * (self.random.random() < 0.3) + ["center"]:
                self.cluster.send_until_decided("POST", path + "/cancel", {}, site=site, operation="cancel_equipment_event")
            time.sleep(EVENT_GAP_S)

    def run_exemptions(self, workload: Workload, device_ids: list[str]) -> None:
        while time.time() + 30 < workload.deadline:
            time.sleep(self.random.uniform(5, 25))
            body = {"kind": "exemption", "reason": "medical", "device_ids": [self.random.choice(device_ids)]}
            response = self.cluster.send_until_decided(
                "POST", "/v1/exemptions", body, workload.deadline, operation="exempt_equipment"
            )
            if response["http_status"] == 200:
                time.sleep(max(0, min(self.random.uniform(10, 45), workload.deadline - time.time())))
                self.cluster.send_until_decided(
                    "DELETE", f"/v1/exemptions/{response['exemption_id']}", operation="unexempt_equipment"
                )

    def run_reconnects(self, workload: Workload) -> None:
        while time.time() < workload.deadline:
            EVENT_LOOP.call_soon_threadsafe(self.random.choice(self.chargers).close_connection)
            time.sleep(self.random.expovariate(0.3))

    def run_cloud_faults(self, workload: Workload) -> None:
        if outage_s := self.options.cloud_outage_s:
            wait_until(lambda: any(schedules[-1][1] for schedules in self.cloud.schedules.values()), 90)
            self.cloud.inject_fault("unreachable", outage_s)
        self.cloud.run_faults(self.options.seed, workload.deadline)

    def run_process_faults(self, workload: Workload, name: str) -> None:
        cluster, generator = self.cluster, random.Random(f"{self.options.seed}-{name}")
        node_ids = [node_id for site in cluster.cells for node_id in cluster.node_ids[site]]
        while time.time() + 50 < workload.deadline:
            time.sleep(generator.uniform(10, 45))
            process_id, action = generator.choice(self.process_ids[name]), generator.choice(
                ["kill", "pause", "cut", "cut_one_way"]
            )
            duration_s = min(generator.choice([2, 8, 15, 30]), workload.deadline - time.time())
            cluster.record_entry("service_fault", service=name, process_id=process_id, action=action, duration_s=duration_s)
            if action == "kill":
                cluster.kill_node(process_id)
                time.sleep(min(duration_s, 8))
                cluster.start_node(process_id)
            elif action == "pause":
                cluster.signal_node(process_id, signal.SIGSTOP)
                time.sleep(duration_s)
                cluster.signal_node(process_id, signal.SIGCONT)
            else:
                rules = [cluster.create_rule([process_id], node_ids), cluster.create_rule(node_ids, [process_id])]
                cluster.set_rules(name, rules if action == "cut" else [generator.choice(rules)])
                time.sleep(duration_s)
                cluster.set_rules(name, [])
            cluster.record_entry("service_healed", service=name, process_id=process_id)

    def record_final_state(self, workload: Workload) -> None:
        for process_id in sum(self.process_ids.values(), []):
            if (exit_status := self.cluster.processes[process_id].poll()) is not None:
                self.cluster.record_entry("crash", node_id=process_id, exit_status=exit_status)
        for event_id in self.event_ids:
            result = self.cluster.send_until_decided("POST", f"/v1/events/{event_id}/results", {}, is_recorded=False)
            for item in result.get("regions", []):
                pages = read_evidence(self.cluster, item["manifest"])
                self.cluster.record_entry("final", name="equipment_evidence", manifest=item["manifest"], pages=pages)
