"""Sequence numbers, events, cancels and hard ends: P1 to P5, P9 and P10."""

import math
from collections import defaultdict
from collections.abc import Iterator

from history import History, Json, Request, get_number, get_region, get_send_time, get_site, is_curtailment, parse_time


def check_sequence_numbers(history: History) -> None:
    for device_id, entries in history.commands.items():
        contents: dict[tuple[int, int], Json] = {}
        highest_by_site: dict[str, list[tuple[float, tuple[int, int]]]] = defaultdict(list)
        for entry in entries:
            command, number = {key: value for key, value in entry["command"].items() if key != "deliver_by_ms"}, get_number(
                entry["command"]
            )
            first = contents.setdefault(number, {**command, "site": get_site(entry)})
            history.check_case(
                "P2 one command per sequence number",
                all(first.setdefault(key, value) == value for key, value in command.items()) and first["site"] == get_site(entry),
                first,
                entry,
            )
            seen = highest_by_site[get_site(entry)]
            if "request_sent_time" in entry:
                earlier = max((other for time, other in seen if time < entry["request_sent_time"]), default=(0, 0))
                history.check_case(
                    "P1 a reply is not older than a state that the region sent before the request",
                    number >= earlier,
                    earlier,
                    entry,
                )
                history.check_case(
                    "P1 a curtailment is not below the device's number",
                    not is_curtailment(entry) or list(number) >= entry["request_number"],
                    entry,
                )
            if not seen or number > seen[-1][1]:
                seen.append((entry["time"], number))


def find_creation_time(history: History, create: Request, region: str) -> float:
    """Returns when a cell of region was first known to have the event."""
    return min(create.effective_times.get(cell, math.inf) for cell in history.list_cells(region))


def list_cancels(history: History, event_id: str) -> Iterator[tuple[Request, dict[str, float]]]:
    create = history.creates[event_id]
    for request in history.requests["cancel"] + history.requests["cancel_all"]:
        if request.subject_id == event_id:
            yield request, request.effective_times
        elif request.operation == "cancel_all":
            if request.site == "center" and create.commit_time < request.start_time:
                yield request, {
                    region: request.effective_times.get(region, request.acknowledgement_time) for region in create.effective_times
                }
            elif find_creation_time(history, create, request.site) < request.start_time:
                yield request, request.effective_times


def check_events(history: History) -> None:
    for event_id, create in history.creates.items():
        curtailments, scope = history.event_curtailments[event_id], create.body.get("scope", {})
        if create.refused:
            history.check_case(
                "P10 a refused event commands no device", not curtailments and not create.accepted, create, curtailments[:1]
            )
        refused_regions = {region for attempt in create.accepted for region in attempt["response"]["refused_regions"]}
        cancels = list(list_cancels(history, event_id))
        amends = [request for request in history.requests["amend"] if request.subject_id == event_id]
        summaries = {
            request.response["event"]["revision"]: request.response["event"]
            for request in [create, *amends]
            if request.response.get("event") and request.response["event"]["state"] != "cancelled"
        }
        for entry in curtailments:
            region, command, send_time = get_site(entry), entry["command"], get_send_time(entry)
            history.check_case(
                "P10 no command in a refused region",
                region not in refused_regions and get_region(region) in scope.get("regions", [get_region(region)]),
                create,
                entry,
            )
            history.check_case(
                "Scope", history.initial_rows[entry["device_id"]]["feeder"] in scope.get("feeders", ["f0", "f1", "f2"]), entry
            )
            history.check_case(
                "P5 expiry at most 15 min ahead", command["expires_at_ms"] <= command["deliver_by_ms"] + 891_000, entry
            )
            if summary := summaries.get(command["event_revision"]):
                history.check_case(
                    "P5 expiry within the revision's hard end",
                    command["expires_at_ms"] / 1000 <= parse_time(summary["end"]) + summary["restore_window_s"] + 0.01,
                    summary,
                    entry,
                )
                if parse_time(summary["end"]) > send_time + 600 and not history.initial_rows[entry["device_id"]]["program"]:
                    history.check_case("P9 leases are renewed", command["expires_at_ms"] / 1000 > send_time + 400, entry)
            for request, effective_times in cancels:
                if region in effective_times:
                    history.check_case("P4 no curtailment after a cancel", send_time < effective_times[region], request, entry)
            for request in amends:
                if (
                    "end" in request.body
                    and send_time > request.effective_times.get(region, math.inf)
                    and not any(
                        other is not request
                        and not other.is_refused
                        and {"end", "restore_window_s"} & set(other.body)
                        and other.commit_time > request.start_time
                        and other.start_time < entry["time"]
                        for other in amends
                    )
                ):
                    summary = request.response["event"]
                    history.check_case(
                        "P3 an amended end holds",
                        command["expires_at_ms"] / 1000 <= parse_time(request.body["end"]) + summary["restore_window_s"] + 0.01,
                        request,
                        entry,
                    )
        for request in amends:
            if request.refused and request.accepted:
                revision = request.response["event"]["revision"]
                history.check_case(
                    "P3 a refused amend commands no device",
                    not request.effective_times
                    and not any(entry["command"]["event_revision"] == revision for entry in curtailments),
                    request,
                )
        reads = [entry for entry in history.list_responses("read_event") if entry["response"]["event"]["event_id"] == event_id]
        reads += [
            {"node_id": "center-1", "sent_time": entry["time"] - 0.001, "time": entry["time"], "response": entry["value"]}
            for entry in history.finals["event"]
            if entry["event_id"] == event_id and entry["value"]["http_status"] == 200
        ]
        for read in reads:
            summary, site = read["response"]["event"], get_region(get_site(read))
            for request, effective_times in cancels:
                if (
                    request.site in (site, "center")
                    and request.acknowledgement_time < read["sent_time"]
                    and (site == "center" or set(history.list_cells(site)) <= set(effective_times))
                ):
                    history.check_case(
                        "P3 a read shows a cancel",
                        summary["state"] in ("cancelled", "ended"),
                        request,
                        read["node_id"],
                        read["sent_time"],
                        summary,
                    )
                    for status in read["response"]["regions"]:
                        history.check_case(
                            "Regional status shows a cancel", status["state"] in ("cancelled", "ended"), request, read
                        )
            for request in amends:
                if request.acknowledgement_time < read["sent_time"]:
                    for status in read["response"]["regions"]:
                        # A rebuild cancels the region's share, which then takes no amend.
                        is_rebuilt = any(status["region"] in loss["sites"] for loss in history.site_losses)
                        if status["region"] in request.effective_times and not (is_rebuilt and status["state"] == "cancelled"):
                            history.check_case(
                                "Regional status shows an amend",
                                status["revision"] >= request.response["event"]["revision"],
                                request,
                                read,
                            )
            for field in ("target_mw", "end", "restore_window_s") if site == "center" else ():
                writes = [
                    request
                    for request in [create, *amends]
                    if (field in request.body or request is create)
                    and not request.is_refused
                    and request.start_time < read["time"]
                ]
                values = {
                    request.body.get(field) or request.response.get("event", {}).get(field)
                    for request in writes
                    if not any(
                        request.commit_time < other.start_time
                        and min(other.effective_times.values(), default=math.inf) < read["sent_time"]
                        for other in writes
                    )
                }
                history.check_case(
                    "P3 a read shows the last amend",
                    summary[field] in values or None in values or not summary[field],
                    field,
                    values,
                    read["sent_time"],
                    summary,
                )
        for entry in history.entries["operator"]:
            if (
                entry.get("operation") in ("read_event", "cancel", "amend")
                and entry["path"].split("?")[0].split("/")[3] == event_id
                and entry["response"]["http_status"] == 404
            ):
                if get_site(entry) != "center" or entry.get("operation") == "read_event":
                    known_time = (
                        create.commit_time
                        if get_site(entry) == "center"
                        else find_creation_time(history, create, get_region(get_site(entry)))
                    )
                    # A replay gets the outcome of its key's first attempt.
                    sent_time = history.first_send_times.get(entry["key"], entry["sent_time"])
                    history.check_case("P3 an event is known", sent_time < known_time, entry)
        for request in amends + history.requests["cancel"]:
            if request.subject_id == event_id and request.site == "center" and request.start_time > create.commit_time:
                history.check_case(
                    "P3 an event is known",
                    all(attempt["response"]["http_status"] != 404 for attempt in request.attempts),
                    request,
                )


def check_hard_ends(history: History) -> None:
    """After a cancel at the center, no curtailment ends later than a hard_end that the center has shown."""
    cancel_times = {
        request.subject_id: request.commit_time
        for request in reversed(history.requests["cancel"])
        if request.site == "center" and request.accepted
    }
    for read in history.entries["operator"]:
        summary = read["response"].get("event", {})
        if (
            get_site(read) == "center"
            and "hard_end" in summary
            and read["time"] >= cancel_times.get(summary["event_id"], math.inf)
            and summary["state"] == "cancelled"
        ):
            late = [
                entry
                for entry in history.event_curtailments[summary["event_id"]]
                if get_send_time(entry) > read["time"]
                and entry["command"]["expires_at_ms"] / 1000 > max(parse_time(summary["hard_end"]) + 1.5, get_send_time(entry))
            ]
            history.check_case(
                "P5 no curtailment ends after a cancel's hard end",
                not late,
                read["path"],
                read["node_id"],
                read["time"],
                summary,
                late[:1],
            )


def check_redirects(history: History) -> None:
    for entry in history.entries["redirect"]:
        earlier = [
            other
            for other in history.commands[entry["device_id"]]
            if other["time"] < entry["time"] and list(get_number(other["command"])) == entry["request_number"]
        ]
        site = get_site(entry)
        if not earlier or get_site(earlier[0]) != site:
            continue
        # Before 0.4.0, every redirect left the site, and its entry had no such list.
        if {get_site({"node_id": node_id}) for node_id in entry.get("listed_node_ids", [])} != {site}:
            history.check_case("P4 release before a redirect", not is_curtailment(earlier[0]), entry)
        elif is_curtailment(earlier[0]) and (event_id := earlier[0]["command"]["event_id"]) in history.creates:
            for request, effective_times in list_cancels(history, event_id):
                is_before_cancel = entry["request_sent_time"] < effective_times.get(site, math.inf)
                history.check_case("P4 no curtailment after a cancel", is_before_cancel, request, entry)
