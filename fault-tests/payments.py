"""Reads published results, and compares them with what the devices did."""

import csv
import io
import re
import subprocess
from collections import Counter, defaultdict
from datetime import datetime, timezone
from fractions import Fraction

from harness import READING_INTERVAL_S, report_check, require_condition, wait_until
from mqtt_fleet import Device

# harness adds black-box/ to the module path.
from result_checks import find_settled_end

# A device's clock bounds make it start and end up to this much off the commanded times.
MIN_CURTAILED_S = 2


def format_time(unix_s):
    return datetime.fromtimestamp(unix_s, timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ")


def connect_devices(cluster, region_by_device_id, draw_sends_status):
    """Enrolls the devices, and returns them once they have synchronized."""
    cluster.import_devices([(device_id, region, "H-" + device_id) for device_id, region in region_by_device_id.items()])
    export = cluster.send_request("POST", "/v1/credential-exports", {"device_ids": list(region_by_device_id)})
    devices = [
        Device(cluster, row["device_id"], row["key"], row["region"], draw_sends_status())
        for row in csv.DictReader(io.StringIO(export["text"]))
    ]
    require_condition(wait_until(lambda: all(device.clock for device in devices), 90), "The devices did not sync")
    return devices


def send_readings(cluster, rows, path="/v1/readings"):
    """Sends tuples (device_id, interval_start, interval_seconds, energy_wh), and returns the last report."""
    lines = [f"{device_id},{format_time(start)},{length_s},{energy_wh}\n" for device_id, start, length_s, energy_wh in rows]
    return cluster.send_request("POST", path, "device_id,interval_start,interval_seconds,energy_wh\n" + "".join(lines))


def wait_for_empty_outboxes(cluster):
    def is_outbox_empty(node_id):
        metrics = cluster.send_request("GET", "/metrics", node_id=node_id).get("text", "")
        return re.search(r"^gridshed_readings_outbox_bytes\S* 0.0$", metrics, re.MULTILINE)

    node_ids = [node_id for region in cluster.regions for node_id in cluster.node_ids[region]]
    require_condition(wait_until(lambda: all(map(is_outbox_empty, node_ids)), 60), "An outbox is not empty")


def request_results(cluster, event_ids):
    """Returns a tuple (manifest, treated rows with the offsets of their readings) for the newest version of each event in each region."""
    versions = []
    for event_id in event_ids:
        response = cluster.send_request("POST", f"/v1/events/{event_id}/results", {})
        require_condition(response["http_status"] == 200 and not response.get("stale_regions"), f"No result: {response}")
        for manifest in (item["manifest"] for item in response["regions"]):
            rows = []
            for page in range(manifest["page_count"]):
                path = f"/v1/events/{event_id}/results/regions/{manifest['region']}/versions/{manifest['version']}/pages/{page}/evidence"
                evidence = cluster.send_request("GET", path)
                rows += [
                    {**row, "offsets": readings["interval_offsets"], "readings": readings}
                    for row, readings in zip(evidence["rows"], evidence["readings"])
                ]
            versions.append((manifest, [row for row in rows if row["participant"]["treated"]]))
    return versions


def get_share(participant, offset):
    """Returns the event's share of an interval that the row does not exclude."""
    shares = [share for share in participant["interval_shares"] if share["start"] <= offset < share["end"]]
    return Fraction(shares[-1]["own_weight"], shares[-1]["total_weight"]) if shares else 1


def check_credits(cluster, devices, moved_ids, versions):
    """Returns the tuples (event_id, region, period, share) that credit each pair (device_id, interval_start)."""
    owners, spans, windows = defaultdict(list), defaultdict(set), defaultdict(set)
    for manifest, rows in versions:
        parameters = manifest["parameters"]
        start, end = (int(datetime.fromisoformat(parameters[name]).timestamp()) for name in ("window_start", "window_end"))
        window_count, ramps = (end - start) // READING_INTERVAL_S, parameters["event"]
        for row in rows:
            device_id, excluded = row["participant"]["device_id"], row["participant"]["excluded_intervals"]
            settled_end = find_settled_end(row["participant"], window_count)
            for offset in range(
                -ramps["ramp_in_interval_count"], max(settled_end, window_count + ramps["ramp_out_interval_count"])
            ):
                key = device_id, start + offset * READING_INTERVAL_S
                spans[key].add(manifest["event_id"])
                if 0 <= offset < window_count:
                    windows[key].add(manifest["event_id"])
                if offset in row["offsets"] and not any(part["start"] <= offset < part["end"] for part in excluded):
                    owners[key].append(
                        (
                            manifest["event_id"],
                            manifest["region"],
                            "window" if 0 <= offset < settled_end else "ramp",
                            get_share(row["participant"], offset),
                        )
                    )
    report_check(
        cluster,
        "the shares of each credited interval sum to one",
        len(owners),
        [f"{key} {value}" for key, value in owners.items() if sum(owner[3] for owner in value) != 1],
    )

    outcomes, violations = Counter(), []
    for device in devices:
        for start in device.acknowledged_readings:
            key = device.device_id, start
            obeyed_ids = {
                event_id
                for begin, end, event_id in device.curtailed_periods
                if min(end, start + READING_INTERVAL_S) - max(begin, start) >= MIN_CURTAILED_S
            }
            if not obeyed_ids:
                continue
            # No event pays for an overrun in less than half of an interval, or for that of an event that had not started.
            outcome = owners[key][0][2] if owners[key] else "uncredited" if obeyed_ids & spans[key] else "after_event"
            outcomes[outcome, "moved" if device.device_id in moved_ids else "unmoved"] += 1
            if outcome == "uncredited" or (outcome != "window" and obeyed_ids & windows[key]):
                periods = [
                    (round(begin - start), round(end - start), event_id) for begin, end, event_id in device.curtailed_periods
                ]
                rows = [
                    (
                        manifest["event_id"],
                        manifest["region"],
                        manifest["parameters"]["window_start"],
                        row["participant"]["commands"],
                    )
                    for manifest, rows in versions
                    for row in rows
                    if row["participant"]["device_id"] == device.device_id
                ]
                violations.append(
                    f"device_id={device.device_id} start={format_time(start)} {outcome=} sends_status={device.sends_status} {periods=} {rows=}"
                )
    print("Curtailed intervals:", dict(outcomes))
    report_check(
        cluster, "each curtailed interval counts, and is paid if it lies in its event's window", outcomes.total(), violations
    )
    return owners


def check_audits(cluster, event_ids):
    violations = []
    for event_id in event_ids:
        newest_hash = cluster.send_request("GET", f"/v1/events/{event_id}/results")["versions"][-1]["event"]["hash"]
        directory = cluster.work_directory / f"export-{event_id}"
        cluster.run_cli("results", "export", event_id, "--output", directory)
        public_key = cluster.data_directory / "secrets/results-public.pem"
        audit = subprocess.run(
            [cluster.launcher, "results", "audit", directory, "--public-key", public_key, "--newest-hash", newest_hash],
            capture_output=True,
            text=True,
        )
        if audit.returncode:
            violations.append(f"event_id={event_id}: {audit.stdout}{audit.stderr}")
    report_check(cluster, "exports pass the audit", len(event_ids), violations)
