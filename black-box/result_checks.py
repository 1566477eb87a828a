"""Readings (P7) and result versions (P8)."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterable
from fractions import Fraction

from history import History, Json, READING_INTERVAL_S, get_site, parse_time


def list_rows(evidence: Json) -> list[Json]:
    return [row for page in evidence["pages"] for row in page["rows"]]


def get_window(parameters: Json) -> tuple[int, int]:
    return int(parse_time(parameters["window_start"])), int(parse_time(parameters["window_end"]))


def is_excluded(participant: Json, offset: int) -> bool:
    return any(part["start"] <= offset < part["end"] for part in participant.get("excluded_intervals", []))


def get_share(participant: Json, offset: int) -> Fraction:
    """Returns the event's share of an interval that the row does not exclude."""
    shares = [share for share in participant.get("interval_shares", []) if share["start"] <= offset < share["end"]]
    return Fraction(shares[-1]["own_weight"], shares[-1]["total_weight"]) if shares else Fraction(1)


def list_shares(division: Json, count: int) -> list[Fraction]:
    """Returns the share of each of the window's intervals that a group or a result row has."""
    return [Fraction() if is_excluded(division, offset) else get_share(division, offset) for offset in range(count)]


def find_settled_end(participant: Json, window_count: int) -> int:
    """Returns the offset at which the window or the row's overrun ends."""
    shares = participant.get("interval_shares", [])
    return max([window_count, *(int(share["end"]) for share in shares if share["own_weight"] > 0 and share["precedence"] == 7)])


def may_be_restricted_before_start(history: History, device_id: str, event_id: str, window_end: float) -> bool:
    """Returns whether the device never curtailed, and an opt-out, exemption or move may have followed its selection. It then has no row."""
    entries, create_time = history.device_entries[device_id], history.creates[event_id].start_time
    if any(entry["kind"] == "curtailment_started" and entry["event_id"] == event_id for entry in entries):
        return False
    choices = [entry for entry in entries if entry["kind"] == "opt_out" and entry["time"] < window_end]
    choices = [entry for entry in choices if entry["time"] < create_time][-1:] + [
        entry for entry in choices if entry["time"] >= create_time
    ]
    home_ids = history.list_possible_values(device_id, "home_id", create_time, window_end)
    for request in history.requests["exempt"] + history.requests["import_exemptions"]:
        body = request.body if isinstance(request.body, dict) else {"home_ids": [row["home_id"] for row in request.rows]}
        is_covered = device_id in body.get("device_ids", []) or home_ids.intersection(body.get("home_ids", []))
        # An import can move the device into a home that is already exempt.
        is_new = request.acknowledgement_time > create_time or len(home_ids) > 1
        if is_covered and is_new and not request.is_refused and request.start_time < window_end:
            return True
    commands = [
        entry["command"] for entry in entries if entry["kind"] == "command" and entry["command"].get("event_id") == event_id
    ]
    begin_time = min((command["not_before_ms"] / 1000 for command in commands if command["action"] != "release"), default=0)
    has_moved = any(
        device_id in request.body["device_ids"]
        and not request.is_refused
        and request.acknowledgement_time > create_time
        and request.start_time < begin_time
        for request in history.requests["move"]
    )
    return has_moved or any(entry["is_opted_out"] for entry in choices)


def count_readings_after_removal(history: History, device_id: str, starts: Iterable[int]) -> int:
    """Returns how many of the intervals at starts end after the first removal of the device was sent."""
    removals = [request for request in history.requests["remove"] if device_id in request.body["device_ids"]]
    removal_time = min((request.start_time for request in removals if not request.is_refused), default=math.inf)
    return sum(start + READING_INTERVAL_S > removal_time for start in starts)


def check_versions(history: History) -> None:
    hashes: dict[tuple[str, str | None, int], Json] = {}
    newest: dict[tuple[str, str | None], list[tuple[float, int]]] = defaultdict(list)
    for entry in history.list_responses("request_result", "read_versions", "read_regional_versions"):
        response, event_id = entry["response"], entry["path"].split("/")[3]
        items = response.get("versions", [response])
        published = [part for item in items for part in ([item["event"], *item["regions"]] if "event" in item else [item])]
        for item in published:
            manifest = item["manifest"]
            key = (event_id, manifest.get("region"), manifest["version"])
            history.check_case(
                "P8 one hash per version",
                hashes.setdefault(key, item)["hash"]
                == item["hash"]
                == hashlib.sha256(item["signed"]["document"].encode()).hexdigest(),
                key,
            )
        chain = (event_id, entry["path"].split("/")[6] if "/regions/" in entry["path"] else None)
        version = max(
            (item["manifest"]["version"] for item in published if item["manifest"].get("region") == chain[1]), default=0
        )
        earlier = max((other for time, other in newest[chain] if time < entry["sent_time"]), default=0)
        history.check_case(
            "P8 a visible version stays visible",
            version >= earlier,
            chain,
            version,
            earlier,
            entry["node_id"],
            entry["sent_time"],
        )
        newest[chain].append((entry["time"], version))
    for (event_id, region, version), item in hashes.items():
        if previous := hashes.get((event_id, region, version - 1)):
            history.check_case("P8 hash chain", item["manifest"]["previous_hash"] == previous["hash"], event_id, region, version)
            for reference in previous["manifest"].get("regions", []):
                history.check_case(
                    "A listed region stays",
                    any(
                        other["region"] == reference["region"] and other["version"] >= reference["version"]
                        for other in item["manifest"]["regions"]
                    ),
                    event_id,
                    version,
                )
        if region is None:
            total = sum(
                hashes[event_id, reference["region"], reference["version"]]["manifest"]["totals"]["shed_wh"]
                for reference in item["manifest"]["regions"]
            )
            history.check_case("Total of the regions", total == item["manifest"]["totals"]["shed_wh"], event_id, version)
    final_requests = defaultdict(list)
    for entry in history.entries["operator"]:
        if entry.get("is_final") and entry["method"] == "POST":
            final_requests[entry["path"].split("/")[3]].append(entry["response"])
    for entry in history.finals["scheduled_versions"]:
        if (requested := final_requests[entry["event_id"]][0])["http_status"] == 200:
            scheduled = (entry["value"]["versions"] or [{"regions": []}])[-1]
            figures = [
                {
                    item["manifest"]["region"]: [item["manifest"][name] for name in ("totals", "rows_root", "parameters")]
                    for item in version["regions"]
                }
                for version in (scheduled, requested)
            ]
            differences = [
                (
                    region,
                    [
                        (key, value, other[key])
                        for first, other in zip(figures[0].get(region, [{}] * 3), parts)
                        if isinstance(first, dict)
                        for key, value in first.items()
                        if value != other.get(key)
                    ],
                )
                for region, parts in figures[1].items()
                if figures[0].get(region) != parts
            ]
            history.check_case("The scheduled versions include all late data", not differences, entry["event_id"], differences)
    for event_id, responses in final_requests.items():
        if history.creates[event_id].accepted:
            history.check_case(
                "A finished event has a complete result",
                responses[-1]["http_status"] == 200 and not responses[-1]["event"]["manifest"]["missing_regions"],
                event_id,
                str(responses[-1])[:500],
            )
            if all(response["http_status"] == 200 for response in responses):
                history.check_case(
                    "A repeated request makes no version",
                    responses[0]["event"]["hash"] == responses[-1]["event"]["hash"],
                    event_id,
                )


def check_readings(history: History) -> None:
    acknowledged: dict[str, dict[int, int]] = defaultdict(dict)
    corrections: dict[str, dict[float, set[int]]] = defaultdict(lambda: defaultdict(set))
    for entry in history.entries["stored"]:
        acknowledged[entry["device_id"]].update({int(start): value for start, value in entry["values"].items()})
    for request in history.requests["correct"]:
        corrections[request.rows[0]["device_id"]][parse_time(request.rows[0]["interval_start"])].add(
            int(request.rows[0]["energy_wh"])
        )
    for entry in history.entries["rejected"] + history.entries["error"]:
        history.check_case("A valid message is not rejected", False, entry)
    for entry in history.finals["readings"]:
        report, device_id = entry["value"], entry["device_id"]
        unowned_count = min(
            report.get("unowned_count", 0), count_readings_after_removal(history, device_id, acknowledged[device_id])
        )
        stored_count = report.get("repeated_count", 0) + report.get("conflict_count", 0) + unowned_count
        history.check_case("P7 the owner stores each acknowledged reading", stored_count == entry["acknowledged_count"], entry)
        history.check_case("P7 the first value stays", report.get("conflict_count", 0) <= len(corrections[device_id]), entry)
    credited, treated, windows = defaultdict(list), defaultdict(set), {}
    for entry in history.finals["evidence"]:
        manifest, event_id = entry["manifest"], entry["event_id"]
        start, end = get_window(manifest["parameters"])
        windows[event_id, manifest["region"]] = start, end
        rows = list_rows(entry)
        readings = {item["device_index"]: item for page in entry["pages"] for item in page["readings"]}
        history.check_case(
            "Total of the rows",
            sum(row["shed_wh"] for row in rows) == manifest["totals"]["shed_wh"],
            event_id,
            manifest["region"],
        )
        for row in rows:
            participant = row["participant"]
            device_id, item = participant["device_id"], readings.get(
                participant["device_index"], {"interval_offsets": [], "energy_wh": []}
            )
            values = {
                start + offset * READING_INTERVAL_S: value for offset, value in zip(item["interval_offsets"], item["energy_wh"])
            }
            wrong = {
                time: value
                for time, value in values.items()
                if time in acknowledged[device_id]
                and value != acknowledged[device_id][time]
                and value not in corrections[device_id].get(time, ())
            }
            history.check_case("P7 evidence has the uploaded values", not wrong, event_id, device_id, wrong)
            if participant["treated"]:
                treated[event_id].add(device_id)
                excluded = {
                    start + index * READING_INTERVAL_S
                    for part in participant.get("excluded_intervals", [])
                    for index in range(part["start"], part["end"])
                }
                owned = [time for time in range(start, end, READING_INTERVAL_S) if time not in excluded]
                history.check_case(
                    "P7 metered energy is the sum of the readings",
                    row["metered_wh"] == sum(values.get(time, 0) for time in owned)
                    or row["missing_interval_count"] > sum(time not in values for time in owned),
                    event_id,
                    row,
                    values,
                )
                settled_end = start + find_settled_end(participant, (end - start) // READING_INTERVAL_S) * READING_INTERVAL_S
                for time in owned + [time for time in range(end, settled_end, READING_INTERVAL_S) if time not in excluded]:
                    if time in values:
                        share = get_share(participant, (time - start) // READING_INTERVAL_S)
                        credited[device_id, time].append((event_id, manifest["region"], share))
                    if time in acknowledged[device_id] and not any(
                        device_id in request.body["device_ids"]
                        for request in history.requests["move"] + history.requests["remove"]
                    ):
                        history.check_case("P7 a result has each acknowledged reading", time in values, event_id, device_id, time)
    for key, events in credited.items():
        history.check_case("P7 an interval counts once in total", sum(share for _, _, share in events) <= 1, key, events)
    for event_id, entries in history.event_curtailments.items():
        for device_id, region in (
            {(entry["device_id"], get_site(entry)) for entry in entries if history.is_lasting_curtailment(entry)}
            if windows
            else ()
        ):
            if not may_be_restricted_before_start(
                history, device_id, event_id, windows.get((event_id, region), (0, 0))[1] + READING_INTERVAL_S
            ):
                history.check_case("A commanded device has a row", device_id in treated[event_id], event_id, device_id, region)
    for device_id, entries in history.device_entries.items():
        start_entry: Json = {}
        region = ""
        for entry in entries if windows else ():
            if entry["kind"] == "applied" and entry["action"] != "release" and not start_entry:
                region = get_site(entry)
            elif entry["kind"] == "curtailment_started":
                start_entry = entry
            elif entry["kind"] == "curtailment_ended":
                start, end = windows.get((start_entry["event_id"], region), (0, 0))
                for time in range(start, end, READING_INTERVAL_S):
                    if (
                        start_entry["time"] <= time
                        and time + READING_INTERVAL_S <= entry["time"]
                        and time in acknowledged[device_id]
                    ):
                        history.check_case(
                            "note: A curtailed interval in its event's window is credited",
                            sum(share for _, _, share in credited.get((device_id, time), [])) == 1,
                            device_id,
                            start_entry["event_id"],
                            region,
                            time,
                        )
                start_entry = {}
