"""Exemptions and opt-outs (P6), device records, keys and owners."""

import math
from collections import defaultdict
from collections.abc import Iterator

from history import History, Json, Request, get_region, get_send_time, get_site, is_curtailment, parse_time


def list_covered_devices(history: History, request: Request) -> Iterator[tuple[str, float, list[str] | None]]:
    """Yields (device_id, time from which it is certainly covered, regions in which that holds or None for all)."""
    body = request.body if isinstance(request.body, dict) else {"home_ids": [request.rows[0]["home_id"]]}
    for device_id in body.get("device_ids", []):
        yield device_id, request.acknowledgement_time, None
    for home_id in body.get("home_ids", []):
        for device_id, writes in history.imports.items():
            if history.list_possible_values(device_id, "home_id", request.start_time, request.commit_time) == {home_id}:
                is_local = request.site != "center" and any(
                    device_id in other.body["device_ids"] and not other.is_refused
                    for other in history.requests["move"] + history.requests["remove"]
                )
                if not is_local:
                    yield device_id, request.acknowledgement_time, None if request.site == "center" else [request.site]
            elif request.site == "center":
                for write, row in writes:
                    if (
                        row.get("home_id") == home_id
                        and write.start_time > request.commit_time
                        and write.response.get("updated_count")
                    ):
                        yield device_id, max(write.acknowledgement_time, request.acknowledgement_time), None


def check_restrictions(history: History) -> None:
    applied_entries = [entry for entry in history.entries["applied"] if entry["action"] != "release"]
    for request in history.requests["exempt"] + history.requests["import_exemptions"]:
        if request.acknowledgement_time == math.inf:
            continue
        body = request.body if isinstance(request.body, dict) else request.rows[0]
        removals = [
            other
            for other in history.requests["unexempt"]
            if other.subject_id == request.response.get("exemption_id") and not other.is_refused
        ]
        until_time = parse_time(body["until"]) - 1 if "until" in body else math.inf
        for device_id, start_time, regions in list_covered_devices(history, request):
            # A regional removal uncovers the region's devices, and the homes for devices that join them later.
            end_time = min(
                [
                    until_time,
                    *(
                        other.start_time
                        for other in removals
                        if other.site == "center"
                        or start_time > max(other.start_time, request.acknowledgement_time)
                        or other.site in history.list_possible_regions(device_id, other.start_time, other.commit_time)
                    ),
                ]
            )

            def is_covered(entry: Json, event_id: str) -> bool:
                return bool(
                    body.get("event_id", event_id) == event_id
                    and entry["time"] < end_time
                    and (not regions or get_region(get_site(entry)) in regions)
                )

            sent = [
                entry
                for entry in history.commands[device_id]
                if is_curtailment(entry) and is_covered(entry, entry["command"]["event_id"]) and get_send_time(entry) > start_time
            ]
            history.check_case("P6 no curtailment is sent to a restricted device", not sent, request, sent[:1])
            applied = [
                entry
                for entry in applied_entries
                if entry["device_id"] == device_id and entry["time"] > start_time and is_covered(entry, entry["event_id"])
            ]
            history.check_case("P6 a restricted device applies no curtailment", not applied, request, applied[:1])
            reads = [
                entry
                for entry in history.list_responses("read_device")
                if entry["response"]["device_id"] == device_id and entry["sent_time"] > start_time
            ]
            if final := history.final_devices.get(device_id):
                reads.append({"time": history.finals["device"][-1]["time"], "response": final, "node_id": "final"})
            for read in reads:
                response = read["response"]
                if (
                    read["time"] < end_time
                    and response.get("live")
                    and response["region"] in (regions or [response["region"]])
                    and response["enrollment"] == "enrolled"
                    and (len(history.list_possible_regions(device_id, read.get("sent_time", read["time"]), read["time"])) == 1)
                ):
                    history.check_case(
                        "P6 a device lists its restriction",
                        body["reason"] in [item.get("reason") for item in response["live"]["exemptions"]],
                        request,
                        read,
                    )
        if "exemption_id" in request.response and "event_id" not in body:
            for entry in history.finals["list_exemptions"]:
                is_listed = request.response["exemption_id"] in [item["exemption_id"] for item in entry["value"] or []]
                if until_time > entry["time"] and not removals and get_site(entry) == "center":
                    history.check_case("P6 the center lists a restriction", is_listed, request, entry["node_id"])
                elif any(other.site == "center" and other.accepted for other in removals):
                    history.check_case("A removed restriction is not listed", not is_listed, request, entry["node_id"])
    for entry in history.finals["center_exemptions"]:
        listed_ids = {item["exemption_id"] for item in entry["value"]}
        for device_id, details in history.final_devices.items():
            for item in details["live"]["exemptions"] if details["enrollment"] == "enrolled" else []:
                history.check_case(
                    "The center lists each restriction of a device",
                    item["exemption_id"] in listed_ids or "until" in item,
                    device_id,
                    item,
                )
            for item in entry["value"] if details["enrollment"] == "enrolled" else []:
                if (
                    device_id in item.get("device_ids", []) or details["home_id"] in item.get("home_ids", [])
                ) and "until" not in item:
                    history.check_case(
                        "P6 the region has each restriction that the center lists",
                        item["exemption_id"] in [other["exemption_id"] for other in details["live"]["exemptions"]],
                        device_id,
                        details["region"],
                        item,
                    )
    additions = {request.response.get("exemption_id"): request for request in history.requests["exempt"]}
    for request in history.requests["unexempt"]:
        for device_id in (
            additions[request.subject_id].body.get("device_ids", []) if request.site != "center" and request.accepted else []
        ):
            if (
                history.list_possible_regions(device_id, request.start_time, request.commit_time) == {request.site}
                and device_id in history.final_devices
                and additions[request.subject_id].acknowledgement_time < request.start_time
                and history.final_devices[device_id]["enrollment"] == "enrolled"
            ):
                history.check_case(
                    "A regional removal holds",
                    request.subject_id
                    not in [item["exemption_id"] for item in history.final_devices[device_id]["live"]["exemptions"]],
                    device_id,
                    request,
                )
    for entry in history.curtailments:
        if "request_opt_out" in entry and entry["request_opt_out"][0]:
            is_revoked = any(
                other["kind"] == "opt_out" and other["counter"] > entry["request_opt_out"][1] and other["time"] < entry["time"]
                for other in history.device_entries[entry["device_id"]]
            )
            history.check_case("P6 no curtailment answers an opt-out", is_revoked, entry)
    history.case_counts["P6 no curtailment answers an opt-out"] += sum(
        entry.get("request_opt_out", [0])[0] for entry in history.entries["command"]
    )


def check_registry(history: History) -> None:
    for entry in history.curtailments:
        values = history.list_possible_values(entry["device_id"], "comfort_min", get_send_time(entry) - 0.5, entry["time"])
        history.check_case(
            "Comfort limit",
            entry["command"]["comfort_minimum_tenths"] in {round(float(value) * 10) for value in values},
            values,
            entry,
        )
    for request in history.requests["rotate_key"]:
        device_id = request.body["device_ids"][0]
        generation = 1 + sum(
            other.body == request.body and other.commit_time < request.start_time for other in history.requests["rotate_key"]
        )
        late = [
            entry
            for entry in history.commands[device_id]
            if entry["key_generation"] < generation
            and not entry.get("is_token")
            and get_send_time(entry) > request.acknowledgement_time
        ]
        history.check_case("A revoked key gets no state", not late, request, late[:1])
    for entry in history.curtailments:
        regions = history.list_possible_cells(entry["device_id"], get_send_time(entry), entry["time"])
        history.check_case("Only the owner curtails", get_site(entry) in regions, regions, entry)
    for entry in history.entries["login_refused"]:
        if entry["return_code"] in (4, 5, 404) and not any(
            request.body["device_ids"][0] == entry["device_id"] for request in history.requests["rotate_key"]
        ):
            is_known = any(
                get_site(other) == get_site(entry) and other["time"] < entry["request_sent_time"]
                for other in history.commands[entry["device_id"]]
            )
            history.check_case("A refusal is certain", not is_known, entry)
    listings: dict[str, Json] = defaultdict(dict)
    for entry in history.finals["list_devices"]:
        for item in entry["value"] or []:
            listings[item["device_id"]][entry["node_id"]] = item
    states = history.finals["devices"][0]["value"] if history.finals["devices"] else {}
    for device_id, details in history.final_devices.items():
        expected = {key: value for key, value in details.items() if key not in ("live", "http_status")}
        owners = {
            node_id.rsplit("-", 1)[0] for node_id, item in listings[device_id].items() if item["enrollment"] == "enrolled"
        } - {"center"}
        history.check_case(
            "One owner",
            owners == ({details.get("cell", details["region"])} if details["enrollment"] == "enrolled" else set())
            and details["enrollment"] != "releasing",
            owners,
            expected,
        )
        for node_id, item in listings[device_id].items():
            history.check_case(
                "Every node has the same record", item["enrollment"] != "enrolled" or item == expected, node_id, item, expected
            )
        for column in ("home_id", "comfort_min"):
            values = history.list_possible_values(device_id, column, history.phase_times["final"], math.inf)
            history.check_case(
                "The last import holds",
                str(details[column]).removesuffix(".0") in {value.removesuffix(".0") for value in values},
                values,
                expected,
            )
        if details["enrollment"] == "enrolled":
            live, state = details["live"], states[device_id]
            history.check_case(
                "The device holds its region's last state",
                [live["epoch"], live["index"]] == state["number"] and not state["is_curtailing"],
                device_id,
                state,
                live["epoch"],
                live["index"],
            )
            history.check_case(
                "Opt-out state",
                live["is_opted_out_locally"] == state["is_opted_out"],
                device_id,
                state,
                live["is_opted_out_locally"],
            )
            listed = {(command["epoch"], command["index"]) for command in live["commands"]}
            events = {command["event_id"] for command in live["commands"] if command["is_curtailment"]}
            received = {
                entry["command"]["event_id"] for entry in history.commands[device_id] if history.is_lasting_curtailment(entry)
            }
            history.check_case(
                "Command history", received <= events or len(listed) >= 20, device_id, received - events, live["commands"]
            )
            history.check_case(
                "P7 the buffer drains",
                not state["buffered"] or state["buffered"][0] >= history.phase_times["drain"],
                device_id,
                state,
            )
