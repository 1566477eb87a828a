"""Live status, program limits and the rules of selection."""

import math
from collections import Counter
from typing import Any

from history import History, Json, get_region, get_site, is_curtailment, parse_time

MINIMUM_TIME_S = 10  # minimum_on_time and minimum_off_time of run_load.py


def check_live_status(history: History) -> None:
    periods = {device_id: history.list_curtailed_periods(device_id) for device_id in history.initial_rows}

    def find_period(device_id: str, entry: Json) -> list[Any] | None:
        return next(
            (period for period in periods[device_id] if period[1] < entry["sent_time"] - 2 and period[2] > entry["time"] + 2),
            None,
        )

    for read in history.list_responses("read_device"):
        live, device_id = read["response"].get("live"), read["response"]["device_id"]
        if (
            live
            and not live["missing_history_regions"]
            and (period := find_period(device_id, read))
            and get_region(get_site(read)) in ("center", get_region(period[3]))
        ):
            curtailment = live.get("curtailment")
            is_extended = any(
                is_curtailment(entry) and read["sent_time"] < entry["time"] < period[2] for entry in history.commands[device_id]
            )
            history.check_case(
                "A curtailed device is shown as curtailed",
                curtailment,
                device_id,
                period,
                read["node_id"],
                read["sent_time"],
                read["response"]["enrollment"],
                {key: value for key, value in live.items() if key not in ("commands", "exemptions")},
                live["commands"][-3:],
            )
            if curtailment and curtailment["phase"] != "scheduled" and not is_extended:
                history.check_case(
                    "note: The curtailment ends by its Until",
                    period[2] <= parse_time(curtailment["until"]) + 1,
                    device_id,
                    period,
                    read["sent_time"],
                    curtailment,
                    live["is_confirmed"],
                )
    for read in history.list_responses("read_event"):
        event_id = read["response"]["event"]["event_id"]
        for status in read["response"]["regions"] if not read["response"]["age_ms"] else []:
            curtailed_ids = [
                device_id
                for device_id in periods
                if (period := find_period(device_id, read)) and (period[0], period[3]) == (event_id, status["region"])
            ]
            if status["state"] in ("cancelled", "ended") and not status["assigned_count"]:
                history.check_case(
                    "unconfirmed_release_count covers the curtailed devices",
                    len(curtailed_ids) <= status["unconfirmed_release_count"] + status["unobserved_count"],
                    event_id,
                    read["node_id"],
                    read["sent_time"],
                    curtailed_ids,
                    {key: value for key, value in status.items() if "count" in key or key == "region"},
                )
            history.check_case(
                "Counts are consistent", status["confirmed_count"] <= status["assigned_count"] <= status["selected_count"], read
            )


def check_programs(history: History) -> None:
    for device_id, row in history.initial_rows.items():
        periods = history.list_curtailed_periods(device_id) if row["program"] else []
        event_ids = {period[0] for period in periods if not history.may_be_lost(period[3], period[1])}
        if event_ids:
            history.check_case("Events per season", len(event_ids) <= 2, device_id, periods)
        for event_id in event_ids:
            own = [period for period in periods if period[0] == event_id]
            history.check_case("Duration per event", own[-1][2] - own[0][1] <= 61, device_id, periods)


def check_assignments(history: History) -> None:
    """Checks the dispatch rules against the command history of each device that never changed its region."""
    for device_id, details in history.final_devices.items():
        commands = (
            details.get("live", {}).get("commands", []) if len(history.list_possible_regions(device_id, 0, math.inf)) == 1 else []
        )
        previous_by_event: dict[str, Json] = {}
        for previous, command in zip([None, *commands], commands):
            event_id, time = command["event_id"], parse_time(command["time"])
            own_previous, previous_by_event[event_id] = previous_by_event.get(event_id), command
            if (
                command["is_curtailment"]
                and own_previous
                and own_previous["cause"] == "round"
                and "start" not in history.creates[event_id].body
            ):
                history.check_case(
                    "Minimum off time",
                    time - parse_time(own_previous["time"]) >= MINIMUM_TIME_S - 1,
                    device_id,
                    own_previous,
                    command,
                )
            if (
                own_previous
                and not command["is_curtailment"]
                and command["cause"] == "round"
                and "start" not in history.creates[event_id].body
                and not history.initial_rows[device_id]["program"]
            ):
                history.check_case(
                    "note: Minimum on time",
                    time - parse_time(own_previous["time"]) >= MINIMUM_TIME_S - 1
                    or any(
                        request.subject_id == event_id and "target_mw" in request.body for request in history.requests["amend"]
                    ),
                    device_id,
                    own_previous,
                    command,
                )
            if command["is_curtailment"] and previous:
                history.check_case("One event at a time", not previous["is_curtailment"], device_id, previous, command)
                if previous["cause"] == "displacement":
                    priorities = [history.creates[item["event_id"]].body["priority"] for item in (previous, command)]
                    history.check_case(
                        "Only a higher priority or an emergency takes a device",
                        priorities[1] > priorities[0] or priorities[1] >= 90,
                        device_id,
                        previous,
                        command,
                    )
        for event_id, count in Counter(
            command["event_id"]
            for command, following in zip(commands, commands[1:])
            if command["is_curtailment"] and parse_time(command["start"]) < parse_time(following["time"])
        ).items():
            history.check_case("At most 3 starts", count <= 3, device_id, event_id, commands)
    for device_id, row in history.initial_rows.items():
        periods = history.list_curtailed_periods(device_id) if row["program"] else []
        for first, second in zip(periods, periods[1:]):
            was_connected = not any(
                entry["kind"] in ("link", "reboot") and first[1] < entry["time"] < second[1]
                for entry in history.device_entries[device_id]
            )
            if first[0] != second[0] and second[1] - first[2] > 1 and was_connected:
                history.check_case(
                    "note: Rest between events",
                    second[1] - first[2] >= 30 - 12,
                    device_id,
                    first,
                    second,
                    [history.creates[period[0]].body for period in (first, second)],
                )
