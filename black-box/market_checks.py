"""Market settlements, recomputed from the generated history and from what devices and meters reported.

The exact times of the control log are unknown here, so an export's periods and shares are used only after a check against their bounds.
"""

import hashlib
import json
import re
from collections import defaultdict
from fractions import Fraction
from functools import cache
from itertools import combinations

from cryptography.exceptions import InvalidSignature
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.serialization import load_pem_public_key

from expected_dispatch import ShareBounds, compute_dispatch_bounds
from expected_markets import (
    HOUR_S,
    Profile,
    compute_baselines,
    compute_hours,
    compute_profile,
    get_history_wh,
    sum_dispatched_seconds,
)
from history import History, Json, READING_INTERVAL_S, parse_time
from result_checks import get_window, list_rows, list_shares


def is_signature_valid(history: History, signed: Json) -> bool:
    for text in re.findall(r"-----BEGIN.*?END PUBLIC KEY-----", history.finals["public_keys"][0]["value"], re.DOTALL):
        key = load_pem_public_key(text.encode())
        assert isinstance(key, Ed25519PublicKey)
        try:
            key.verify(bytes.fromhex(signed["signature"]), signed["document"].encode())
            return True
        except InvalidSignature:
            pass
    return False


def find_resources(history: History, time: float) -> dict[str, tuple[Json, list[str]]]:
    """Returns the terms and the homes of each resource at time."""
    terms, names = {}, {}
    for request in sorted(history.requests["set_resource"], key=lambda request: str(request.body["resource"]["from"])):
        if parse_time((resource := request.body["resource"])["from"]) <= time:
            terms[resource["name"]] = resource
            names.update(dict.fromkeys(request.body["add_home_ids"], resource["name"]))
    return {name: (terms[name], sorted(home_id for home_id in names if names[home_id] == name)) for name in terms}


def list_reported_values(history: History) -> dict[str, dict[float, int | None]]:
    """Returns the Wh of each device and meter by the interval's start, or None if a correction makes it uncertain."""
    values: dict[str, dict[float, int | None]] = defaultdict(dict)
    for entry in history.entries["stored"]:
        values[entry["device_id"]].update({int(start): value for start, value in entry["values"].items()})
    for row in (row for request in history.requests["import_premises"] for row in request.rows):
        values[row["meter_id"]][parse_time(row["interval_start"])] = int(row["energy_wh"])
    for request in history.requests["correct"]:
        values[request.rows[0]["device_id"]][parse_time(request.rows[0]["interval_start"])] = None
    return values


def find_group_members(group: Json, subject_ids: list[str]) -> tuple[str, ...]:
    """Returns the subjects that have the group's members_hash, which names a meter by its home, or none."""
    for members in combinations(subject_ids, group["device_count"]):
        text = "".join(subject_id.removeprefix("m-") + "\n" for subject_id in members)
        if hashlib.sha256(text.encode()).hexdigest() == group["members_hash"]:
            return members
    return ()


def compute_group_profile(terms: Json, members: tuple[str, ...], start_s: int, end_s: int) -> Profile:
    floor_wh = 0 if (terms["market"], terms["source"]) == ("caiso", "premises") else -1000
    sum_hour = cache(lambda hour: sum(max(floor_wh, get_history_wh(subject_id, hour * HOUR_S)) for subject_id in members))
    return compute_profile(terms["market"], lambda time: sum_hour(time // HOUR_S), start_s, end_s)


def list_dispatched_periods(load: Json) -> list[tuple[int, int]]:
    return [
        (round(parse_time(period["start"]) * 1000), round(parse_time(period["end"]) * 1000))
        for period in load["dispatched_periods"]
    ]


def check_dispatched_periods(history: History, evidence: Json, load: Json) -> None:
    bounds = compute_dispatch_bounds(history, evidence["event_id"], evidence["manifest"]["region"])
    periods = [(start_ms / 1000, end_ms / 1000) for start_ms, end_ms in list_dispatched_periods(load)]
    details = (evidence["event_id"], evidence["manifest"]["region"], periods, bounds)
    history.check_case(
        "Market: the dispatched periods follow the requests",
        all(bounds.min_start <= start < end <= bounds.max_end for start, end in periods)
        and (
            bounds.max_start >= bounds.min_end
            or any(start <= bounds.max_start and bounds.min_end <= end for start, end in periods)
        ),
        *details,
    )
    start_s, end_s = window = get_window(evidence["manifest"]["parameters"])
    history.check_case(
        "Market: the dispatched periods span the result's window",
        get_window(load["parameters"]) == window
        and (
            0 <= periods[0][0] - start_s < READING_INTERVAL_S and 0 <= end_s - periods[-1][1] < READING_INTERVAL_S
            if periods
            else start_s == end_s
        ),
        window,
        *details,
    )


def check_shares(history: History, share_bounds: ShareBounds, evidence: Json, load: Json, group: Json, subject_id: str) -> None:
    event_id, region = evidence["event_id"], evidence["manifest"]["region"]
    times = range(*get_window(load["parameters"]), READING_INTERVAL_S)
    shares = list_shares(group, len(times))
    device_ids = [
        device_id for device_id, row in history.initial_rows.items() if subject_id in (device_id, "m-" + row["home_id"])
    ]
    for time, share in zip(times, shares):
        low, high = (
            share_bounds.compute_bounds(event_id, region, device_ids, time)
            if sum_dispatched_seconds(list_dispatched_periods(load), time)
            else (Fraction(), Fraction())
        )
        name = "Market: a share follows the devices' records" if high - low < 1 else "Market: a contested share is a fraction"
        history.check_case(name, low <= share <= high, event_id, subject_id, time, share, low, high)
        if other_share := share_bounds.sum_other_shares(event_id, subject_id, time):
            history.check_case(
                "Market: a share and those of curtailing events sum to at most 1",
                share + other_share <= 1,
                event_id,
                subject_id,
                time,
                share,
            )
    for participant in (row["participant"] for row in list_rows(evidence)):
        if participant["device_id"] == subject_id and participant["treated"]:
            row_shares = list_shares(participant, len(times))
            # A row starts at the survey of its stratum, and a market at the window's start.
            first_offsets = evidence["manifest"]["parameters"]["event"]["first_intervals"] or [0]
            first = max(0, first_offsets[participant["stratum"] % len(first_offsets)]) if participant["stratum"] >= 0 else 0
            history.check_case(
                "Market: a treated device has the shares of its row",
                shares[first:] == row_shares[first:],
                event_id,
                participant,
                group,
            )


def check_summed_load(
    history: History,
    share_bounds: ShareBounds,
    evidence: Json,
    terms: Json,
    subject_ids: list[str],
    load: Json,
    values: dict[str, dict[float, int | None]],
) -> None:
    start_s, end_s = get_window(load["parameters"])
    times = range(start_s, end_s, READING_INTERVAL_S)
    if not subject_ids or not times or any(values[subject_id].get(time) is None for subject_id in subject_ids for time in times):
        return
    details = (terms["name"], subject_ids, start_s, end_s, {name: value for name, value in load.items() if name != "parameters"})
    groups = [(group, find_group_members(group, subject_ids)) for group in load["groups"]]
    has_each_member = sorted(subject_id for _, members in groups for subject_id in members) == subject_ids
    history.check_case("Market: each member is in one group", has_each_member, *details)
    if not has_each_member:
        return
    divisions = {str((group.get("excluded_intervals"), group.get("interval_shares"))) for group, _ in groups}
    history.check_case("Market: members with equal shares are one meter", len(divisions) == len(groups), *details)
    for group, members in groups:
        for subject_id in members:
            check_shares(history, share_bounds, evidence, load, group, subject_id)
    groups = [(group, members) for group, members in groups if any(list_shares(group, len(times)))]
    baselines = compute_baselines(
        terms["market"], [compute_group_profile(terms, members, start_s, end_s) for _, members in groups]
    )
    expected_wh, baseline, measured_count = [Fraction()] * len(times), [Fraction()] * len(times), 0
    for (group, members), group_baseline in zip(groups, baselines):
        measured_count += len(members)
        for offset, share in enumerate(list_shares(group, len(times))):
            baseline[offset] += share * group_baseline[offset]
            expected_wh[offset] += share * sum(values[subject_id][times[offset]] or 0 for subject_id in members)
        is_positive = not group["adjustment"].startswith("multiply -")
        history.check_case("Market: an adjustment ratio is not negative", is_positive, *details)
    history.check_case(
        "Market: every member with readings is measured", load["measured_device_count"] == measured_count, *details
    )
    history.check_case(
        "Market: the load is the sum of the members",
        all(
            abs(actual - expected) <= 0.500001 for actual, expected in zip(load["intervals"]["load_wh"], expected_wh, strict=True)
        ),
        [float(value) for value in expected_wh],
        *details,
    )
    history.check_case(
        f"Market: the {terms['market']} baseline of an interval is within 1 Wh",
        all(abs(actual - expected) <= 1 for actual, expected in zip(load["intervals"]["baseline_wh"], baseline, strict=True)),
        [round(float(value), 2) for value in baseline[:4]],
        *details,
    )


def check_settlements(history: History) -> None:
    summaries = {entry["event_id"]: entry["value"].get("event") for entry in history.finals["event"]}
    values, share_bounds = list_reported_values(history), ShareBounds(history)
    evidence: dict[str, dict[str, Json]] = defaultdict(dict)
    for entry in history.finals["evidence"]:
        evidence[entry["event_id"]][entry["manifest"]["region"]] = entry
    documents = {(entry["event_id"], entry["market"]): entry["value"].get("document") for entry in history.finals["settlement"]}
    for entry in history.finals["later_settlement"]:
        if document := documents[entry["event_id"], entry["market"]]:
            hours = [[item["hours"] for item in json.loads(text)["resources"]] for text in (document, entry["value"]["document"])]
            history.check_case(
                "Market: a device's later home changes no settlement", hours[0] == hours[1], entry["event_id"], hours
            )
    for entry in history.finals["settlement"]:
        if not (summary := summaries[entry["event_id"]]):
            continue
        history.check_case("Market: an event has a settlement", entry["value"]["http_status"] == 200, entry)
        if entry["value"]["http_status"] != 200:
            continue
        history.check_case("Market: the signature is valid", is_signature_valid(history, entry["value"]), entry["event_id"])
        resources = find_resources(history, parse_time(summary["start"]))
        for performance in json.loads(entry["value"]["document"])["resources"]:
            performance["regions"] = {name.split("/")[-1]: load for name, load in performance["regions"].items()}  # By cell.
            terms, home_ids = resources[performance["resource"]["name"]]
            has_terms = terms.items() <= performance["resource"].items() and performance["home_count"] == len(home_ids)
            history.check_case(
                "Market: the terms and members are those at the event's start",
                has_terms,
                terms,
                home_ids,
                performance["resource"],
            )
            results = evidence[entry["event_id"]]
            has_regions = set(performance["regions"]) == set(results)
            history.check_case("Market: the regions are those of the result", has_regions, entry["event_id"], list(results))
            if not has_regions:
                continue
            intervals: dict[int, tuple[int, int]] = defaultdict(lambda: (0, 0))
            periods = [period for load in performance["regions"].values() for period in list_dispatched_periods(load)]
            for region, load in performance["regions"].items():
                rows = [row for row in history.initial_rows.values() if row["home_id"] in home_ids and row["cell"] == region]
                subject_ids = sorted(
                    {row["device_id"] if terms["source"] == "devices" else "m-" + row["home_id"] for row in rows}
                )
                start_s, end_s = get_window(load["parameters"])
                check_dispatched_periods(history, results[region], load)
                check_summed_load(history, share_bounds, results[region], terms, subject_ids, load, values)
                for offset, (baseline_wh, load_wh) in enumerate(
                    zip(load["intervals"]["baseline_wh"], load["intervals"]["load_wh"])
                ):
                    time = start_s + offset * READING_INTERVAL_S
                    if sum_dispatched_seconds(list_dispatched_periods(load), time) or load["intervals"]["device_counts"][offset]:
                        intervals[time] = intervals[time][0] + baseline_wh, intervals[time][1] + load_wh
            for hour, expected in zip(performance["hours"], compute_hours(terms, intervals, periods), strict=True):
                history.check_case(
                    "Market: an hour follows the market's rules",
                    hour["performance_wh"] == expected["performance_wh"]
                    and (hour.get("performance_factor") is None) == (expected["performance_factor"] is None)
                    and abs((hour.get("performance_factor") or 0) - (expected["performance_factor"] or 0)) <= 0.000501,
                    terms,
                    hour,
                    expected,
                )
