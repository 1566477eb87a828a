"""Replays every request after the faults, ends all events, and records what each node then holds."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from cluster import Cluster
from faults import restart_crashed_nodes
from history import Json, get_region
from server_cluster import require_condition, wait_until
from workload import Workload, format_readings


def select_own_cell(node_id: str | None) -> str:
    """Returns the query that limits a read at a node to its own cell, where its region has several."""
    site = (node_id or "center").rsplit("-", 1)[0]
    return "" if site == get_region(site) else f"?cell={site}"


def get_cell(manifest: Json) -> str:
    return str(manifest.get("cell", manifest["region"]))


def list_workload_devices(workload: Workload, node_id: str | None = None) -> list[Json] | None:
    items = workload.cluster.list_items("/v1/devices" + select_own_cell(node_id), node_id=node_id)
    return None if items is None else [item for item in items if item["device_id"] in workload.devices]


def replay_request(send_attempt: Callable[[], Json]) -> None:
    """A request that no node had received is new, and can be pending behind the others. A node may close a slow TLS handshake."""
    wait_until(lambda: bool(send_attempt()["http_status"] not in (0, 202)), 30, 1)


def end_load(workload: Workload) -> None:
    cluster = workload.cluster
    workload.executor.shutdown()
    workload.attempt_executor.shutdown()
    restart_crashed_nodes(workload, cluster.list_node_ids())
    wait_until(cluster.are_regions_ready, 60)
    cluster.record_entry("note", phase="replay")
    workload.executor, workload.attempt_executor = ThreadPoolExecutor(12), ThreadPoolExecutor(12)
    list(workload.executor.map(replay_request, list(workload.unresolved_requests)))
    workload.send_change("cancel_all", "POST", "/v1/cancel-all", {})
    list(workload.executor.map(workload.install_key, workload.hot_device_ids))
    cluster.record_entry("note", phase="drain")
    drain_time = time.time()
    require_condition(items := list_workload_devices(workload), "The center did not list the devices after the faults")
    enrolled_devices = [workload.devices[item["device_id"]] for item in items or []]
    wait_until(
        lambda: time.time() > drain_time + 15
        and all(min(device.buffered_readings, default=drain_time + 5) >= drain_time + 5 for device in enrolled_devices),
        45,
    )
    for device in workload.devices.values():
        device.is_uploading = False
    time.sleep(4 + workload.options.quiet_s)


def record_final_state(workload: Workload) -> None:
    cluster = workload.cluster
    cluster.record_entry("note", phase="final")
    record_final = partial(cluster.record_entry, "final")
    record_final(name="regions", value=cluster.send_request("GET", "/v1/regions", is_recorded=False))
    record_final(
        name="devices",
        value={
            device_id: {
                "number": device.sequence_number,
                "is_curtailing": device.is_curtailing,
                "is_opted_out": device.is_opted_out,
                "buffered": sorted(device.buffered_readings),
                "type": type(device).__name__,
                "nodes": [cluster.node_by_host[node[0]] for node in device.nodes],
            }
            for device_id, device in workload.devices.items()
        },
    )
    for node_id in cluster.list_node_ids():
        devices = list_workload_devices(workload, node_id)
        record_final(name="list_devices", node_id=node_id, value=devices)
        for name in ("exemptions", "events", "audit" if node_id.startswith("center") else "local-actions"):
            path = "/v1/" + name + (select_own_cell(node_id) if name == "local-actions" else "")
            record_final(name="list_" + name, node_id=node_id, value=cluster.list_items(path, node_id=node_id))
    cluster.record_entry("final", name="center_exemptions", value=cluster.list_items("/v1/exemptions"))
    for device_id, details in zip(
        workload.device_ids,
        workload.executor.map(
            lambda device_id: cluster.send_request("GET", f"/v1/devices/{device_id}", is_recorded=False), workload.device_ids
        ),
    ):
        record_final(name="device", device_id=device_id, value=details)
    list(
        workload.executor.map(
            partial(record_replicas, workload),
            [(cell, device_id) for cell in cluster.cells for device_id in workload.device_ids],
        )
    )
    for event_id in workload.event_ids if workload.options.quiet_s >= 130 else []:
        record_final(
            name="scheduled_versions",
            event_id=event_id,
            value=cluster.send_request("GET", f"/v1/events/{event_id}/results", is_recorded=False),
        )
    list(workload.executor.map(partial(record_final_result, workload), workload.event_ids))
    list(
        ThreadPoolExecutor(len(cluster.node_ids["center"])).map(
            partial(record_stored_readings, workload), enumerate(cluster.node_ids["center"])
        )
    )


def record_replicas(workload: Workload, subject: tuple[str, str]) -> None:
    (cell, device_id), sent_time = subject, time.time()
    responses = {
        node_id: workload.cluster.send_request(
            "GET", f"/v1/devices/{device_id}{select_own_cell(node_id)}", node_id=node_id, is_recorded=False
        )
        for node_id in workload.cluster.node_ids[cell]
    }
    for response in responses.values():
        for name in ("last_heard", "power_kw", "is_confirmed", "curtailment"):
            response.get("live", {}).pop(name, None)
    workload.cluster.record_entry("final", name="replicas", device_id=device_id, sent_time=sent_time, value=responses)


def record_final_result(workload: Workload, event_id: str) -> None:
    cluster, path = workload.cluster, f"/v1/events/{event_id}/results"
    cluster.record_entry(
        "final", name="event", event_id=event_id, value=cluster.send_request("GET", f"/v1/events/{event_id}", is_recorded=False)
    )
    for _ in range(2):
        result = cluster.send_request("POST", path, {}, timeout_s=120, operation="request_result", is_final=True)
    for node_id in cluster.node_ids["center"]:
        cluster.send_request("GET", path, node_id=node_id, operation="read_versions", is_final=True)
    for item in result.get("regions", []):
        manifest = item["manifest"]
        for node_id in cluster.node_ids[get_cell(manifest)]:
            cluster.send_request(
                "GET",
                f"{path}/regions/{get_cell(manifest)}/versions",
                node_id=node_id,
                operation="read_regional_versions",
                is_final=True,
            )
        cluster.record_entry(
            "final", name="evidence", event_id=event_id, manifest=manifest, pages=read_evidence(cluster, manifest)
        )


def read_evidence(cluster: Cluster, manifest: Json) -> list[Json]:
    path = f"/v1/events/{manifest['event_id']}/results/regions/{get_cell(manifest)}/versions/{manifest['version']}"
    return [
        cluster.send_request("GET", f"{path}/pages/{page}/evidence", is_recorded=False) for page in range(manifest["page_count"])
    ]


def record_stored_readings(workload: Workload, partition: tuple[int, str]) -> None:
    """Records the report of a dry-run import of each device's acknowledged readings. A node runs one import at a time."""
    node_index, node_id = partition
    for device_id in workload.device_ids[node_index :: len(workload.cluster.node_ids["center"])]:
        if readings := sorted(workload.devices[device_id].acknowledged_readings.items()):
            body = format_readings((device_id, start, energy_wh) for start, energy_wh in readings)
            report = workload.cluster.send_request("POST", "/v1/readings?dry_run=true", body, node_id=node_id, is_recorded=False)
            workload.cluster.record_entry(
                "final", name="readings", device_id=device_id, acknowledged_count=len(readings), value=report
            )
