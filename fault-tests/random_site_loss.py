"""Runs the random history of random_credit.py with exemptions, results and losses of whole sites, and checks what the clients saw.

Usage: SEED=1 python3 fault-tests/random_site_loss.py ./gridshed

LOSS_COUNT sets the number of losses. The exit status is 0 if all checks hold, 1 on a violation and 2 if the set-up failed.
"""

import os
import sys
import time

from harness import READING_INTERVAL_S, Cluster, report_check, require_condition, run_test
from payments import check_credits, request_results, send_readings, wait_for_empty_outboxes
from random_credit import RandomHistory, check_audits, check_effective_times, check_statement
from site_loss import restore_sites

# What was acknowledged this long before a loss must survive it.
MAX_ARCHIVE_LAG_S = 3
DELIVERY_TIMEOUT_S = 10
STEPS_BETWEEN_LOSSES_S = 40


class LossHistory(RandomHistory):
    def __init__(self, cluster: Cluster, seed: int) -> None:
        super().__init__(cluster, seed)
        self.cancel_times: dict[str, float] = {}
        self.exemption_times: dict[str, float] = {}
        self.result_hashes: list[tuple[str, str]] = []
        self.outage_intervals: list[tuple[str, int]] = []
        self.reading_reports: list[dict] = []
        self.last_rebuild_time = 0.0

    def cancel_event(self) -> None:
        event_id = self.running_ids.pop(self.generator.randrange(len(self.running_ids)))
        self.cluster.send_expecting("acknowledged", "POST", f"/v1/events/{event_id}/cancel", {})
        self.cancel_times[event_id] = time.time()

    def exempt_device(self) -> None:
        device_id = self.generator.choice(sorted(set(self.region_by_device_id) - self.moved_ids))
        site = self.generator.choice(["center", self.region_by_device_id[device_id]])
        body = {"kind": "exemption", "reason": "medical", "device_ids": [device_id]}
        self.cluster.send_expecting("acknowledged", "POST", "/v1/exemptions", body, site)
        self.exemption_times.setdefault(device_id, time.time())

    def publish_result(self) -> None:
        for event_id in list(self.cancel_times)[-1:]:
            response = self.cluster.send_request("POST", f"/v1/events/{event_id}/results", {})
            require_condition(response["http_status"] == 200, f"No result: {response}")
            self.result_hashes.append((event_id, response["event"]["hash"]))

    def list_acknowledged_readings(self) -> list[tuple[str, int, int, int]]:
        return [
            (device.device_id, start, READING_INTERVAL_S, energy_wh)
            for device in self.devices
            for start, energy_wh in dict(device.acknowledged_readings).items()
        ]

    def lose_sites(self, sites: list[str] | None = None) -> None:
        cluster = self.cluster
        sites = sites or sorted(self.generator.sample(list(cluster.node_ids), self.generator.choice([1, 1, 2, 3])))
        self.exempt_device()
        expected_readings = self.list_acknowledged_readings()
        periods = [(device, device.curtailed_periods[-1]) for device in self.devices if device.is_curtailing]
        time.sleep(MAX_ARCHIVE_LAG_S)
        self.publish_result()
        node_ids = [node_id for site in sites for node_id in cluster.node_ids[site]]
        for node_id in node_ids:
            cluster.processes[node_id].kill()
        for node_id in node_ids:
            cluster.kill_node(node_id, is_disk_erased=True)
        rebuild_time = restore_sites(cluster, sites)
        for device, (begin, end, event_id) in periods:
            first_start = (int(begin) // READING_INTERVAL_S + 1) * READING_INTERVAL_S
            last_start = int(min(end or rebuild_time, rebuild_time)) - READING_INTERVAL_S
            # An earlier rebuild may have cancelled the event that an offline device still obeys.
            if event_id in self.running_ids and begin > self.last_rebuild_time:
                self.outage_intervals += [
                    (device.device_id, start) for start in range(first_start, last_start, READING_INTERVAL_S)
                ]
        self.last_rebuild_time = rebuild_time
        wait_for_empty_outboxes(cluster)
        self.reading_reports.append(send_readings(cluster, expected_readings, "/v1/readings?dry_run=true"))
        report = send_readings(cluster, self.list_acknowledged_readings())
        require_condition(report.get("outcome") == "acknowledged", f"The import of lost readings failed: {report}")


def check_protections(history: LossHistory) -> None:
    periods = [
        (device.device_id, max(applied_time for applied_time, _ in device.applied_numbers if applied_time <= begin), event_id)
        for device in history.devices
        for begin, _, event_id in device.curtailed_periods
    ]
    for name, times, position in (("cancel", history.cancel_times, 2), ("exemption", history.exemption_times, 0)):
        violations = [
            str(period) for period in periods if period[1] > times.get(period[position], period[1]) + DELIVERY_TIMEOUT_S
        ]
        report_check(history.cluster, f"no curtailment arrives after its {name}", len(times), violations)


def check_surviving_data(history: LossHistory) -> None:
    cluster = history.cluster
    exempt_ids = [device_id for device_id in history.exemption_times if device_id in history.region_by_device_id]
    violations = [
        device_id for device_id in exempt_ids if not cluster.send_request("GET", f"/v1/devices/{device_id}")["live"]["exemptions"]
    ]
    report_check(cluster, "each exemption survives", len(exempt_ids), violations)
    violations = [
        f"{event_id=} {expected_hash=}"
        for event_id, expected_hash in history.result_hashes
        if all(
            item["event"]["hash"] != expected_hash
            for item in cluster.send_request("GET", f"/v1/events/{event_id}/results")["versions"]
        )
    ]
    report_check(cluster, "each result version survives", len(history.result_hashes), violations)
    violations = [str(report) for report in history.reading_reports if report["repeated_count"] != report["reading_count"]]
    report_check(cluster, "each reading survives", sum(report["reading_count"] for report in history.reading_reports), violations)


def test_random_losses(cluster: Cluster) -> None:
    history = LossHistory(cluster, int(os.environ.get("SEED", 1)))
    time.sleep(READING_INTERVAL_S)
    for _ in range(int(os.environ.get("LOSS_COUNT", 4))):
        history.create_event()
        history.run_steps(STEPS_BETWEEN_LOSSES_S)
        history.lose_sites()
    history.create_event()
    history.run_steps(STEPS_BETWEEN_LOSSES_S)
    history.finish_history()
    history.upload_readings()
    check_protections(history)
    check_surviving_data(history)
    versions = request_results(cluster, history.event_ids)
    owners = check_credits(cluster, history.devices, history.moved_ids, versions)
    violations = [str(key) for key in history.outage_intervals if not owners[key]]
    report_check(cluster, "curtailments count until the rebuild", len(history.outage_intervals), violations)
    check_effective_times(history)
    check_statement(cluster, versions)
    check_audits(cluster, history.event_ids[:2])


if __name__ == "__main__":
    run_test(test_random_losses, lambda: Cluster(os.path.abspath(sys.argv[1]), voter_count=3, heap_mb=320))
