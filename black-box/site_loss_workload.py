"""Erases every disk of one or two sites, and follows the manual to restore them from the archive."""

import time
from collections.abc import Callable
from contextlib import ExitStack
from functools import partial

from cluster import Cluster
from server_cluster import require_condition, wait_until
from extension import Extension
from workload import Workload, format_readings

MAX_ARCHIVE_LAG_S = 10
MAX_ARCHIVE_RECOVERY_S = 30
RESTORE_TIMEOUT_S = 240


def get_cell_state(cluster: Cluster, cell: str) -> str | None:
    regions = cluster.send_request("GET", "/v1/regions", timeout_s=6, is_recorded=False).get("regions", [])
    return next(
        (
            item["state"]
            for region in regions
            for item in region.get("cells", [region])
            if item.get("cell", item["region"]) == cell
        ),
        None,
    )


def run_restore(cluster: Cluster, sites: list[str]) -> bool:
    result = cluster.run_cli("archive", "restore", "--site", ",".join(sites), is_checked=False)
    cluster.record_entry("note", restore_status=result.returncode, output=(result.stdout + result.stderr)[-400:])
    return result.returncode == 0


def restore_sites(cluster: Cluster, sites: list[str], record_loss: Callable[[], object]) -> float:
    """Erases and restores sites, and returns the time at which their disks were erased."""
    node_ids = [node_id for site in sites for node_id in cluster.node_ids[site]]
    for node_id in node_ids:
        cluster.processes[node_id].kill()
    for node_id in node_ids:
        cluster.kill_node(node_id)
        cluster.erase_disk(node_id)
        cluster.saved_directories.pop(node_id, None)
    record_loss()
    loss_time = time.time()
    require_condition(wait_until(partial(run_restore, cluster, sites), RESTORE_TIMEOUT_S, 2), f"sites={sites} were not restored")
    for node_id in node_ids:
        cluster.start_node(node_id)
    for region in (site for site in sites if site != "center"):
        require_condition(
            wait_until(lambda: get_cell_state(cluster, region) == "needs_rebuild", RESTORE_TIMEOUT_S, 1),
            f"region={region} needs no rebuild",
        )
        path = f"/v1/regions/{region}/rebuild?exemptions_reconciled=true&scheduled_events=keep"
        cluster.send_required("POST", path, operation="rebuild")
    require_condition(
        wait_until(lambda: all(map(cluster.is_node_ready, node_ids)), RESTORE_TIMEOUT_S, 1), f"sites={sites} are not ready"
    )
    return loss_time


class SiteLossExtension(Extension):
    def list_tasks(self, workload: Workload) -> list[Callable[[], None]]:
        return [partial(self.run_losses, workload)]

    def run_losses(self, workload: Workload) -> None:
        choices: list[list[str]] = []
        while time.time() + 120 < workload.deadline:
            time.sleep(self.random.uniform(15, 45))
            region, other_region = self.random.choices(self.cluster.cells, k=2)
            choices = choices or self.random.sample([[region], ["center"], ["center", other_region]], 3)
            sites = choices.pop()
            with ExitStack() as locks:
                for site in sites:
                    locks.enter_context(self.cluster.site_locks[site])
                time.sleep(MAX_ARCHIVE_LAG_S)  # A node's fault may have delayed the archive.
                self.lose_sites(workload, sites)

    def find_recovery_point(self, sites: list[str], loss_time: float) -> float:
        """Returns the time before which the archive must have everything. A stopped site archives nothing."""
        recovery_point = loss_time - MAX_ARCHIVE_LAG_S
        outages = [(end, start) for name in ["archive", *sites] for start, end in self.cluster.outages[name]]
        for end_time, start_time in sorted(outages, reverse=True):
            if end_time + MAX_ARCHIVE_RECOVERY_S > loss_time or end_time > recovery_point:
                recovery_point = min(recovery_point, start_time - MAX_ARCHIVE_LAG_S)
        return recovery_point

    def lose_sites(self, workload: Workload, sites: list[str]) -> None:
        cluster, regions = self.cluster, [site for site in sites if site != "center"]
        for site in sites:
            cluster.record_entry("fault", action="lose_site", site=site, node_ids=cluster.node_ids[site], duration_s=0)
        recovery_point = self.find_recovery_point(sites, time.time())
        loss_time = restore_sites(
            cluster, sites, partial(cluster.record_entry, "site_loss", sites=sites, recovery_point=recovery_point)
        )
        for site in sites:
            cluster.record_entry("ready", site=site, action="lose_site", recovery_s=round(time.time() - loss_time, 1))
        rows = [
            (device.device_id, start, device.acknowledged_readings[start])
            for device in workload.devices.values()
            for start, time in list(device.acknowledgement_times.items())
            if regions and recovery_point <= time <= loss_time + 15
        ]
        if rows:
            body = format_readings(rows)
            cluster.record_entry(
                "note", lost_readings_report=self.cluster.send_required("POST", "/v1/readings", body, is_recorded=False)
            )
