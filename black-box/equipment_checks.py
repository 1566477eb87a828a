"""The promises behind a connector, as chargers and a vendor's cloud saw them."""

import math
from collections import defaultdict
from fractions import Fraction

from history import CLOCK_TOLERANCE_S, History, Json, READING_INTERVAL_S, Request, parse_time
from result_checks import get_share, get_window, is_excluded, list_rows

# A command that was written before the acknowledgement may be in transit. The batch adapter abandons a request after 5 s.
MAX_SEND_DELAYS_S = {"charger": 0.5, "cloud": 5}
MAX_RELEASE_DELAY_S = 60
ESTIMATED_FLAG = 32


def get_kind(entry: Json) -> str:
    return "cloud" if entry["process_id"] == "cloud" else "charger"


def find_effective_time(requests: list[Request], event_id: str, region: str) -> float:
    return min(
        (request.effective_times.get(region, math.inf) for request in requests if request.subject_id == event_id),
        default=math.inf,
    )


def check_equipment_commands(history: History) -> None:
    creates = [request for request in history.requests["create_equipment_event"] if not request.is_refused]
    cancels, amends = history.requests["cancel_equipment_event"], history.requests["amend_equipment_event"]
    first_region = history.entries["note"][0]["options"]["regions"][0]  # It has all equipment.
    highest_numbers: dict[str, list[int]] = {}
    release_times: dict[str, float] = {}
    for entry in history.entries["equipment_command"]:
        kind, schedule, device_id, time = get_kind(entry), entry["schedule"], entry["equipment_id"], entry["time"]
        region = history.first_cells.get(device_id, first_region)
        if kind == "cloud" and not entry["target"]["is_group"]:
            number = list(map(int, entry["target"]["reference"].split(".")))
            history.check_case("P1 cloud: no older state is sent", number >= highest_numbers.get(device_id, []), entry)
            highest_numbers[device_id] = max(number, highest_numbers.get(device_id, []))
        if not schedule:
            release_times[device_id] = time
            continue
        create = [
            request
            for request in creates
            if request.start_time < time and schedule.get("event_id", request.body["event_id"]) == request.body["event_id"]
        ][-1:]
        history.check_case(f"P10 {kind}: a curtailment has an accepted event", create, entry)
        history.check_case(f"P5 {kind}: the end is at most 15 min ahead", schedule["end"] <= time + 900, entry)
        if not create:
            continue
        event_id, delay_s = create[0].body["event_id"], MAX_SEND_DELAYS_S[kind] + CLOCK_TOLERANCE_S
        cancel_time = find_effective_time(cancels, event_id, region)
        history.check_case(
            f"P4 {kind}: no curtailment is sent after the bound", time <= cancel_time + delay_s, cancel_time, entry
        )
        history.check_case(
            f"P4 {kind}: no curtailment follows a cancel's release", release_times.get(device_id, 0) < cancel_time, entry
        )
        ends = [parse_time(request.response["event"]["hard_end"]) for request in create if request.accepted]
        ends += [
            parse_time(request.body["end"]) for request in amends if request.subject_id == event_id and not request.is_refused
        ]
        if len(ends) > 1 and time > (amend_time := find_effective_time(amends, event_id, region)):
            name = "an amended end holds after the bound" if time > amend_time + delay_s else "an amended end holds at once"
            prefix = "" if time > amend_time + delay_s else "note: "
            history.check_case(f"{prefix}P5 {kind}: {name}", schedule["end"] <= ends[-1], amend_time, ends, entry)
        if create[0].accepted:
            history.check_case(f"P5 {kind}: the end is within the hard end", schedule["end"] <= max(ends), ends, entry)


def list_curtailed_periods(history: History) -> dict[str, list[tuple[float, float]]]:
    changes = defaultdict(list)
    for entry in history.entries["vendor_schedule"] + [
        entry for entry in history.entries["equipment_command"] if get_kind(entry) == "charger"
    ]:
        changes[entry["equipment_id"]].append(entry)
    return {
        device_id: [
            (max(entry["time"], entry["schedule"]["start"]), min(following["time"], entry["schedule"]["end"]))
            for entry, following in zip(entries, [*entries[1:], {"time": math.inf}])
            if entry["schedule"]
        ]
        for device_id, entries in changes.items()
    }


def check_equipment_releases(history: History) -> None:
    periods = list_curtailed_periods(history)
    for request in history.requests["exempt_equipment"]:
        if request.acknowledgement_time < math.inf:
            device_id, exemption_id = request.body["device_ids"][0], request.response["exemption_id"]
            end_time = min(
                (other.start_time for other in history.requests["unexempt_equipment"] if other.subject_id == exemption_id),
                default=math.inf,
            )
            overlaps = [
                period
                for period in periods.get(device_id, [])
                if max(period[0], request.acknowledgement_time) < min(period[1], end_time)
            ]
            history.check_case(
                f"P6 {device_id.split('-')[0]}: an exempt device is not curtailed", not overlaps, request, overlaps
            )
    for device_id, own_periods in periods.items():
        if own_periods:
            deadline = history.phase_times["drain"] + MAX_RELEASE_DELAY_S
            history.check_case(
                "P4 equipment: each device is released after the faults",
                own_periods[-1][1] <= deadline,
                device_id,
                own_periods[-1],
            )
    for entry in history.entries["charger_login"]:
        history.check_case("A charger's valid login is not refused", entry["http_status"] in (101, 503), entry)


def check_equipment_readings(history: History) -> None:
    true_values: dict[tuple[str, int], int] = {}
    registers = {(entry["equipment_id"], entry["boundary"]): entry["register_wh"] for entry in history.entries["register"]}
    for (device_id, start), register_wh in registers.items():
        if (device_id, start + READING_INTERVAL_S) in registers:
            true_values[device_id, start] = registers[device_id, start + READING_INTERVAL_S] - register_wh
    for entry in history.entries["vendor_usage"]:
        for index, energy_wh in enumerate(entry["energy_wh"]):
            true_values[entry["equipment_id"], entry["start"] + index * READING_INTERVAL_S] = energy_wh
    # A charger sends its samples in order. The batch API has no acknowledgement, so each served interval counts.
    acknowledged_ends: dict[str, float] = {}
    for entry in history.entries["samples_stored"]:
        if entry["time"] < history.phase_times["final"]:
            acknowledged_ends[entry["equipment_id"]] = max(entry["until"], acknowledged_ends.get(entry["equipment_id"], 0))
    shares: dict[tuple[str, int], Fraction] = defaultdict(Fraction)
    for entry in history.finals["equipment_evidence"]:
        start, end = get_window(entry["manifest"]["parameters"])
        readings = {item["device_index"]: item for page in entry["pages"] for item in page["readings"]}
        for participant in (row["participant"] for row in list_rows(entry)):
            device_id, item = participant["device_id"], readings.get(participant["device_index"], defaultdict(list))
            values = dict(zip(item["interval_offsets"], zip(item["energy_wh"], item["flags"])))
            for offset, time in enumerate(range(start, end, READING_INTERVAL_S)):
                if (device_id, time) not in true_values or history.may_have_lost_readings(time, time + 60):
                    continue
                kind = device_id.split("-")[0]
                if kind != "charger" or time + READING_INTERVAL_S <= acknowledged_ends.get(device_id, 0):
                    history.check_case(f"P7 {kind}: a result has each reading", offset in values, device_id, time)
                if offset in values and not values[offset][1] & ESTIMATED_FLAG:
                    history.check_case(
                        f"P7 {kind}: a reading equals the meter's",
                        values[offset][0] == true_values[device_id, time],
                        device_id,
                        time,
                        values[offset],
                        true_values[device_id, time],
                    )
                if participant["treated"] and not is_excluded(participant, offset):
                    shares[device_id, time] += get_share(participant, offset)
    for key, share in shares.items():
        history.check_case("P7 equipment: an interval counts once in total", share <= 1, key, share)
