"""Replays every request after the faults, ends all events, and records what each node then holds."""

import operator
import re
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial

from cluster import format_time, wait_until
from faults import restart_crashed_nodes
from history import Json
from workload import Workload


def record_final_state(workload: Workload) -> None:
    cluster = workload.cluster
    workload.executor.shutdown()
    restart_crashed_nodes(workload, cluster.hosts)
    wait_until(cluster.are_regions_ready, 60)
    cluster.record_entry("note", phase="replay")
    workload.executor = ThreadPoolExecutor(12)
    list(workload.executor.map(operator.call, list(workload.unresolved_requests)))
    workload.send_change("cancel_all", "POST", "/v1/cancel-all", {})
    list(workload.executor.map(workload.install_key, workload.hot_device_ids))
    cluster.record_entry("note", phase="drain")
    drain_time = time.time()
    enrolled_devices = [workload.devices[item["device_id"]] for item in cluster.list_items("/v1/devices") or []]
    wait_until(
        lambda: time.time() > drain_time + 15
        and all(min(device.buffered_readings, default=drain_time + 5) >= drain_time + 5 for device in enrolled_devices),
        45,
    )
    for device in workload.devices.values():
        device.is_uploading = False
    time.sleep(4 + workload.options.quiet_s)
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
    for node_id in cluster.hosts:
        for name in ("devices", "exemptions", "events", "audit" if node_id.startswith("center") else "local-actions"):
            record_final(name="list_" + name, node_id=node_id, value=cluster.list_items("/v1/" + name, node_id=node_id))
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
            [(region, device_id) for region in cluster.regions for device_id in workload.device_ids],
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
    region, device_id = subject
    responses = {
        node_id: workload.cluster.send_request("GET", f"/v1/devices/{device_id}", node_id=node_id, is_recorded=False)
        for node_id in workload.cluster.node_ids[region]
    }
    for response in responses.values():
        for name in ("last_heard", "power_kw", "is_confirmed", "curtailment"):
            response.get("live", {}).pop(name, None)
    workload.cluster.record_entry("final", name="replicas", device_id=device_id, value=responses)


def record_final_result(workload: Workload, event_id: str) -> None:
    cluster, path = workload.cluster, f"/v1/events/{event_id}/results"
    cluster.record_entry(
        "final", name="event", event_id=event_id, value=cluster.send_request("GET", f"/v1/events/{event_id}", is_recorded=False)
    )
    for _ in range(2):
        result = cluster.send_request("POST", path, {}, operation="request_result", is_final=True)
    for node_id in cluster.node_ids["center"]:
        cluster.send_request("GET", path, node_id=node_id, operation="read_versions", is_final=True)
    for item in result.get("regions", []):
        manifest = item["manifest"]
        for node_id in cluster.node_ids[manifest["region"]]:
            cluster.send_request(
                "GET",
                f"{path}/regions/{manifest['region']}/versions",
                node_id=node_id,
                operation="read_regional_versions",
                is_final=True,
            )
        pages = [
            cluster.send_request(
                "GET",
                f"{path}/regions/{manifest['region']}/versions/{manifest['version']}/pages/{page}/evidence",
                is_recorded=False,
            )
            for page in range(manifest["page_count"])
        ]
        cluster.record_entry("final", name="evidence", event_id=event_id, manifest=manifest, pages=pages)


def find_moved_reading(workload: Workload, node_id: str, body: str, owner: str) -> Json | None:
    """Returns the report of a region other than owner to which the one reading of body belongs, if that region stores it."""
    for region in workload.cluster.regions:
        if region == owner:
            continue
        query = f"dry_run=true&region={region}"
        report = workload.cluster.send_request("POST", f"/v1/readings?{query}", body, node_id=node_id, is_recorded=False)
        if report.get("repeated_count") or report.get("conflict_count"):
            return {**report, "region": region}
        # After the device has left, a region accepts a correction only of a reading that was forwarded to it.
        if "did not own" in report.get("detail", ""):
            path = f"/v1/reading-corrections?reason=check&{query}"
            report = workload.cluster.send_request("POST", path, body, node_id=node_id, is_recorded=False)
            if report.get("outcome") == "acknowledged":
                return {**report, "region": region, "counted_count": 0, "forwarded_count": 1}
    return None


def compare_readings(
    workload: Workload, node_id: str, device_id: str, readings: list[tuple[int, int]], region: str
) -> list[Json]:
    """Returns the reports of dry-run imports that cover readings. It splits them where the owner changes, or lacks one."""
    body = "device_id,interval_start,interval_seconds,energy_wh\n" + "".join(
        f"{device_id},{format_time(start)},10,{value}\n" for start, value in readings
    )
    report = workload.cluster.send_request(
        "POST", f"/v1/readings?dry_run=true&region={region}", body, node_id=node_id, is_recorded=False
    )
    if not (match := re.search(r"line (\d+): region \S+ did not own", report.get("detail", ""))):
        if report.get("counted_count") and len(readings) > 1:
            return [
                report for reading in readings for report in compare_readings(workload, node_id, device_id, [reading], region)
            ]
        if report.get("counted_count"):
            report = find_moved_reading(workload, node_id, body, region) or report
        return [{"region": region, **report, "first_start": readings[0][0]}]
    if owned_count := int(match[1]) - 2:
        return [
            report
            for part in (readings[:owned_count], readings[owned_count:])
            for report in compare_readings(workload, node_id, device_id, part, region)
        ]
    regions = workload.cluster.regions
    if (device_id, readings[0][0], region) in workload.unowned_intervals:
        return [{"http_status": 0, "detail": "no owner", "first_start": readings[0][0]}]
    workload.unowned_intervals.add((device_id, readings[0][0], region))
    return compare_readings(workload, node_id, device_id, readings, regions[(regions.index(region) + 1) % len(regions)])


def record_stored_readings(workload: Workload, partition: tuple[int, str]) -> None:
    node_index, node_id = partition
    for device_id in workload.device_ids[node_index :: len(workload.cluster.node_ids["center"])]:
        if readings := sorted(workload.devices[device_id].acknowledged_readings.items()):
            workload.cluster.record_entry(
                "final",
                name="readings",
                device_id=device_id,
                acknowledged_count=len(readings),
                value=dict(enumerate(compare_readings(workload, node_id, device_id, readings, workload.cluster.regions[0]))),
            )
