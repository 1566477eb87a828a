"""Idempotency, the audit log, tokens, the agreement of replicas, and availability."""

import math
import re
from collections import Counter, defaultdict

from history import CLOCK_TOLERANCE_S, History, Json, get_region, get_site, parse_time

SETTLING_S = 5


def remove_ending_exemptions(device: Json, start_time: float, end_time: float) -> Json:
    """Returns the device without the exemptions that end during the reads, which only the earlier reads can list."""
    if "live" not in device:
        return device
    exemptions = [
        item
        for item in device["live"]["exemptions"]
        if not ("until" in item and start_time - CLOCK_TOLERANCE_S <= parse_time(item["until"]) <= end_time + CLOCK_TOLERANCE_S)
    ]
    return {**device, "live": {**device["live"], "exemptions": exemptions}}


def check_final_reads(history: History) -> None:
    """The other checks skip a read without an answer, so it must fail here."""
    name = "A final read is answered"
    for entry in history.entries["final"]:
        if entry["name"].startswith("list_") or entry["name"] == "center_exemptions":
            history.check_case(name, entry["value"] is not None, entry)
        elif entry["name"] == "replicas":
            history.check_case(name, all(response["http_status"] in (200, 404) for response in entry["value"].values()), entry)
        elif entry["name"] in ("event", "scheduled_versions", "settlement", "later_settlement"):
            is_optional = not history.creates[entry["event_id"]].accepted
            history.check_case(name, entry["value"]["http_status"] in ((200, 404) if is_optional else (200,)), entry)
    for entry in history.entries["operator"]:
        if entry.get("is_final") and entry["method"] == "GET" and history.creates[entry["path"].split("/")[3]].accepted:
            history.check_case(name, entry["response"]["http_status"] == 200, entry)


def check_replicas(history: History) -> None:
    for entry in history.finals["replicas"]:
        responses = [
            remove_ending_exemptions(response, entry.get("sent_time", entry["time"]), entry["time"])
            for response in entry["value"].values()
            if response["http_status"] in (200, 404)
        ]
        history.check_case("A region's nodes agree on a device", all(response == responses[0] for response in responses), entry)
    for name in ("list_events", "list_exemptions", "list_local-actions"):
        first_by_site: Json = {}
        for entry in history.finals[name]:
            if entry["value"] is not None:
                items = [item for item in entry["value"] if "until" not in item]
                first = first_by_site.setdefault(get_site(entry) if "local" in name else get_region(get_site(entry)), items)
                history.check_case(
                    "A site's nodes agree on " + name,
                    items == first,
                    entry["node_id"],
                    [(item, other) for item, other in zip(items, first) if item != other][:1],
                )


def check_requests(history: History) -> None:
    audit_lists = [entry["value"] for entry in history.finals["list_audit"] if entry["value"]]
    # Each cell of a region logs its own part of a request there.
    audit_counts: Counter[str] = Counter()
    for (key, _), count in Counter((item.get("request_id"), item.get("site")) for item in (audit_lists or [[]])[0]).items():
        audit_counts[key] = max(audit_counts[key], count)
    for items in audit_lists:
        history.check_case(
            "One audit log", [item["hash"] for item in items[: len(audit_lists[0])]] == [item["hash"] for item in audit_lists[0]]
        )
    for operation in (
        "create",
        "amend",
        "cancel",
        "cancel_all",
        "exempt",
        "unexempt",
        "move",
        "remove",
        "rotate_key",
        "revoke_token",
    ):
        for request in history.requests[operation]:
            lost_times = [attempt["time"] for attempt in request.attempts if history.may_be_lost("center", attempt["time"])]
            is_lost = bool(lost_times)
            # A region that applied an acknowledged request also keeps its key.
            is_key_kept = not is_lost or (request.effective_times and request.acknowledgement_time <= max(lost_times))
            prefix = "" if is_key_kept else "note: (a restored center may lack the key) "
            is_final = all(attempt["sent_time"] < refusal["time"] for refusal in request.refused for attempt in request.accepted)
            history.check_case(
                prefix + "A refusal is final" if request.site == "center" else "note: A refusal of a region is final",
                is_final and (operation == "amend" or not (request.refused and request.accepted)),
                request,
                [
                    (
                        attempt["node_id"],
                        attempt["sent_time"],
                        attempt["time"],
                        attempt["response"]["http_status"],
                        attempt["response"].get("detail"),
                    )
                    for attempt in request.attempts
                ],
            )
            history.check_case(
                prefix + "One decision per key",
                len({attempt["response"].get("exemption_id") for attempt in request.accepted}) <= 1
                and all(attempt["response"]["http_status"] != 422 for attempt in request.attempts),
                request,
                [attempt["response"] for attempt in request.attempts],
            )
            for attempt in request.accepted:
                lost = [
                    region
                    for region, time in request.effective_times.items()
                    if time < attempt["sent_time"] and region not in attempt["response"]["effective_regions"]
                ]
                history.check_case("An effective region stays effective", not lost, request, attempt)
            if "final" in history.phase_times:
                last = request.attempts[-1]
                history.check_case(
                    "Delivery completes", last["response"]["http_status"] in (200, 400, 404, 409), request, last["response"]
                )
                if request.accepted or (
                    request.refused and request.site == "center" and request.refused[0]["response"].get("outcome")
                ):
                    history.check_case(
                        "One audit entry per request",
                        audit_counts[request.key] == 1 or (is_lost and not audit_counts[request.key]),
                        request,
                        audit_counts[request.key],
                    )
    revocations = {request.subject_id: request for request in history.requests["revoke_token"]}
    for entry in history.entries["operator"]:
        history.check_case("No status 500", entry["response"]["http_status"] != 500, entry)
        if entry.get("operation") == "use_token" and entry["sent_time"] > revocations[entry["token_id"]].acknowledgement_time:
            history.check_case(
                "A revoked token is refused",
                entry["response"]["http_status"] != 200,
                revocations[entry["token_id"]],
                entry["node_id"],
                entry["sent_time"],
            )
    for entry in history.entries["snapshot"]:
        history.check_case("No status 500", entry["http_status"] != 500, entry)
    for entry in history.finals["archive"]:
        history.check_case("The archive is current and intact after its faults", entry["is_current"])
    for entry in history.entries["crash"]:
        history.check_case("No node exits or stays unready", False, entry)
    history.case_counts["No node exits or stays unready"] += len(history.entries["ready"])
    for log_file in history.directory.glob("*.log"):
        for line in set(
            re.sub(r"\d+", "N", line[24:200]) for line in log_file.read_text(errors="replace").splitlines() if " ERROR " in line
        ):
            history.check_case("note: error in a node's log", False, log_file.name, line)


def check_availability(history: History) -> None:
    """Checks requests that began at least SETTLING_S after the last fault of a minority, while no whole site was faulty."""
    periods = history.list_fault_periods()
    for entry in history.entries["operator"]:
        response, start_time = entry["response"].get("lost_response", entry["response"]), entry["sent_time"]
        faults = [
            fault
            for start, end, fault in periods
            if start < entry["time"]
            and start_time < end + SETTLING_S
            and (get_site(entry) == "center" or get_region(fault["site"]) == get_region(get_site(entry)))
        ]
        if (
            entry.get("operation") not in ("create", "amend", "cancel", "exempt", "read_event", "read_device")
            or start_time > history.phase_times.get("replay", math.inf)
            or any(
                fault["action"] in ("cut_site", "kill_site", "pause_site", "lose_site", "lose_packets")
                or start_time < fault["time"] + SETTLING_S
                or entry["node_id"] in fault["node_ids"]
                or (fault["action"] in ("cut_pair", "old_disk") and fault["site"] == get_site(entry))
                for fault in faults
            )
        ):
            continue
        is_served = (
            response["http_status"] not in (0, 202, 503, 504)
            and not response.get("unreachable_regions")
            and not (entry["operation"] == "create" and response.get("refused_regions"))
        )
        history.check_case(
            "note: A site serves with a faulty minority",
            is_served or not faults,
            entry["node_id"],
            entry["operation"],
            start_time,
            entry["time"],
            {
                key: value
                for key, value in response.items()
                if key in ("http_status", "detail", "unreachable_regions", "refused_regions")
            },
            [
                (fault["time"], fault["action"], fault["duration_s"], fault["node_ids"], fault["leader_id"], fault["rules"])
                for fault in faults
            ],
        )
    for kind, max_gap_s in (("command", 8), ("stored", 30)):
        times = defaultdict(list)
        for entry in history.entries[kind]:
            times[get_site(entry)].append(entry["time"])
        for site, values in times.items():
            for start_time, end_time in zip(values, values[1:]):
                if end_time - start_time > 1:
                    faults = [
                        fault
                        for start, end, fault in periods
                        if fault["site"] == site and start < end_time and start_time < end + SETTLING_S
                    ]
                    history.check_case(
                        "A region with a connected majority answers devices",
                        end_time - start_time < max_gap_s
                        or any(fault["action"] in ("kill_site", "pause_site", "lose_site", "lose_packets") for fault in faults),
                        kind,
                        site,
                        start_time,
                        end_time - start_time,
                        faults,
                    )
