#!/usr/bin/env python3
"""Shows that the checks can fail: doctors a recorded history in many ways, and lists each check that none of them violates.

Exits with 1 if there is such a check. A check without a case in the history is not listed.
"""

import argparse
import contextlib
import json
import re
import sys
import uuid
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any
from unittest.mock import ANY

from check_history import CHECKS
from history import History, Json, read_entries

Check = Callable[[History], None]

PAST, FUTURE = "2020-01-01T00:00:00Z", "2100-01-01T00:00:00Z"
FALSE_OVERRUN = {"start": 0, "end": 99, "own_weight": 1, "total_weight": 1, "precedence": 7}


def add_offset(offset: float) -> Callable[[Any], Any]:
    return lambda value: value + offset


def replace_text(old: str, new: str) -> Callable[[str], str]:
    return lambda text: text.replace(old, new)


def repeat_items(items: list[Any]) -> list[Any]:
    return items * 2


def reverse_items(items: list[Any]) -> list[Any]:
    return items[::-1]


# The kind, operation or name of the entries; a path in which * is every element; and the new value or a function of the old one.
# A change applies to every second entry, so that entries also disagree with each other.
CHANGES: list[tuple[str, str, Any]] = [
    ("command", "command.index", 1),
    ("command", "command.expires_at_ms", add_offset(10**7)),
    ("command", "command.expires_at_ms", add_offset(-(10**6))),
    ("command", "command.deliver_by_ms", add_offset(10**5)),
    ("command", "command.comfort_minimum_tenths", 1),
    ("command", "key_generation", -1),
    ("command", "node_id", "west-1"),
    ("command", "request_opt_out", [True, 10**6]),
    ("command", "command", lambda command: {**command, "action": "off"} if command.get("event_id") else command),
    ("command", "device_id", "d0002"),
    ("command", "time", add_offset(100)),
    ("applied", "time", add_offset(30)),
    ("curtailment_ended", "time", add_offset(100)),
    ("curtailment_started", "event_id", lambda _: uuid.uuid4().hex),
    ("stored", "values.*", add_offset(1)),
    ("stored", "time", add_offset(-1000)),
    ("snapshot", "http_status", 500),
    ("snapshot", "kind", "crash"),
    ("link", "kind", "rejected"),
    ("login_refused", "return_code", 4),
    ("create", "response", {"http_status": 409, "outcome": "refused"}),
    ("create", "body.priority", 1),
    ("import", "body", replace_text(",,40,", ",limited,40,")),
    ("amend", "response.http_status", 409),
    ("amend", "response.event.revision", add_offset(100)),
    ("amend", "body.end", PAST),
    ("cancel", "response.http_status", 404),
    ("cancel", "response.http_status", 503),
    ("cancel", "response.effective_regions", []),
    ("cancel", "response.event.hard_end", PAST),
    ("cancel", "time", add_offset(-30)),
    ("exempt", "time", add_offset(-30)),
    ("exempt", "response.exemption_id", "other"),
    ("exempt", "body.device_ids", ["d0002", "d0003", "d0004", "d0005"]),
    ("unexempt", "response.outcome", "acknowledged"),
    ("use_token", "response.http_status", 200),
    ("read_event", "response.event.state", "active"),
    ("read_event", "response.event.target_mw", 77),
    ("read_event", "response.regions.*.state", "active"),
    ("read_event", "response.regions.*.confirmed_count", 10**6),
    ("read_event", "response.regions.*.unconfirmed_release_count", -(10**6)),
    ("read_device", "response.live.exemptions", []),
    ("read_device", "response.live.curtailment", None),
    ("request_result", "response.event.hash", "0"),
    ("request_result", "response.event.manifest.missing_regions", ["north"]),
    ("read_versions", "response.versions", []),
    ("request_result", "response.event.manifest.previous_hash", "0"),
    ("request_result", "response.event.manifest.regions", []),
    ("devices", "value.*.number", [0, 0]),
    ("devices", "value.*.is_opted_out", None),
    ("devices", "value.*.buffered", [0]),
    ("device", "value.region", "west"),
    ("device", "value.home_id", "other"),
    ("device", "value.live.exemptions", []),
    ("device", "value.live.commands", []),
    ("device", "value.live.commands", lambda commands: commands[:2] * 5),
    ("device", "value.live.commands.*.is_curtailment", True),
    ("device", "value.live.commands.*.cause", "round"),
    ("device", "value.live.commands", lambda commands: [{**item, "cause": "round"} for item in commands for _ in range(2)]),
    ("center_exemptions", "value", []),
    ("list_events", "value", reverse_items),
    ("list_exemptions", "value", []),
    ("list_exemptions", "value", [{"exemption_id": ANY}]),
    ("device", "value.live.exemptions", [{"exemption_id": ANY, "until": FUTURE}]),
    ("list_local-actions", "value", []),
    ("list_audit", "value.*.hash", "0"),
    ("list_audit", "value", lambda items: items[:3]),
    ("replicas", "value.north-1.home_id", "other"),
    ("readings", "value.repeated_count", add_offset(-1)),
    ("readings", "value.conflict_count", 99),
    ("evidence", "pages.*.rows", repeat_items),
    ("evidence", "pages.*.rows", []),
    ("evidence", "pages.*.readings.*.interval_offsets", []),
    ("evidence", "pages.*.rows.*.participant.home_id", "other"),
    ("evidence", "pages.*.rows.*.shed_wh", add_offset(1)),
    ("evidence", "pages.*.rows.*.participant.interval_shares", [FALSE_OVERRUN]),
    ("replicas", "value.*.http_status", 503),
    ("archive", "is_current", False),
    ("equipment_command", "time", add_offset(40)),
    ("equipment_command", "time", add_offset(-1000)),
    ("equipment_command", "schedule.end", add_offset(10**4)),
    ("equipment_command", "target.reference", "0.0"),
    ("equipment_command", "schedule", lambda schedule: schedule or {"start": 0, "end": 2 * 10**9, "amperes": 0}),
    ("vendor_schedule", "schedule", {"start": 0, "end": 2 * 10**9}),
    ("charger_login", "http_status", 401),
    ("equipment_evidence", "pages.*.readings.*.energy_wh.*", lambda energy_wh: 2 * energy_wh),
    ("equipment_evidence", "pages.*.rows", repeat_items),
    ("equipment_evidence", "pages.*.readings.*.interval_offsets", []),
    ("ledger", "runs", lambda runs: runs + runs[1:]),
    ("ledger", "runs.*.billing", lambda text: text + text.partition("\n")[2]),
    ("ledger", "runs.*.line_count", 1),
    ("ledger", "runs.*.billing", replace_text(",default,", ",limited,")),
    ("ledger", "earnings.*", add_offset(1)),
    ("set_rate", "body.usd_per_kwh", add_offset(1)),
    ("read_premises", "response.readings.*.net_wh", add_offset(1)),
    ("read_premises", "response.readings", lambda readings: readings[:-1]),
    ("import_premises", "response.outcome", "unknown"),
    ("premises_evidence", "pages.*.rows", repeat_items),
    ("premises_evidence", "pages.*.rows.*.metered_wh", add_offset(1)),
    ("premises_evidence", "pages.*.rows.*.flags", ["several_regions"]),
    ("settlement", "value.http_status", 503),
    ("settlement", "value.document", replace_text('"measured_device_count" : ', '"measured_device_count" : 1')),
    ("settlement", "value.document", lambda text: re.sub(r'("baseline_wh" : \[ -?)(\d)', r"\g<1>9\2", text)),
    ("settlement", "value.document", lambda text: re.sub(r'("load_wh" : \[ -?)(\d)', r"\g<1>9\2", text)),
    ("settlement", "value.document", replace_text('"multiply ', '"multiply -')),
    ("settlement", "value.document", replace_text('"excluded_intervals" : [ ]', '"excluded_intervals" : [{"start":0,"end":99}]')),
    ("settlement", "value.document", lambda text: re.sub(r'("own_weight" : )(\d)', r"\g<1>9\2", text)),
    ("settlement", "value.document", lambda text: re.sub(r'("dispatched_periods" : \[ \{\s*"start" : ")\d+', r"\g<1>2001", text)),
    ("settlement", "value.document", replace_text('"north" : {', '"west" : {')),
    ("evidence", "pages.*.rows.*.participant.other_homes.*.home_id", "h9999"),
    ("evidence", "manifest.parameters", lambda parameters: {**parameters, "window_end": parameters["window_start"]}),
    ("settlement", "value.document", replace_text('"members_hash" : "', '"members_hash" : "0')),
    ("settlement", "value.document", replace_text('"interval_shares" :', '"excluded_intervals" : [ ], "other" :')),
    ("later_settlement", "value.document", replace_text('"event_seconds" : ', '"event_seconds" : 1')),
    ("set_resource", "body.resource.loss_factor", 2),
    ("sign_on", "user.is_disabled", True),
    ("sign_on", "response.principal.role", "administrator"),
    ("sign_on", "response.http_status", 401),
    ("use_grant", "response.http_status", 200),
    ("cancel_with_grant", "response.http_status", 401),
    ("webhook", "body", replace_text('"type"', '"payment_run":0,"type"')),
    ("webhook", "body", replace_text('"sequence":', '"sequence":9')),
    ("poll_feed", "response.items", repeat_items),
    ("poll_feed", "response.items.*.sequence", add_offset(10**6)),
    ("feed", "value", []),
    ("feed", "value.*.start", FUTURE),
    ("feed", "value.*.end", FUTURE),
]


def change_values(container: Any, path: list[str], change: Any) -> None:
    keys = range(len(container)) if isinstance(container, list) else list(container) if isinstance(container, dict) else []
    for key in keys:
        if path[0] in ("*", key) and path[1:]:
            change_values(container[key], path[1:], change)
        elif path[0] in ("*", key):
            container[key] = change(container[key]) if callable(change) else change


def get_label(entry: Json) -> str:
    return str(entry.get("operation", entry["name"] if entry["kind"] == "final" else entry["kind"]))


def run_checks(directory: Path, entries: list[Json], checks: Iterable[Check]) -> History:
    history = History(directory, entries)
    for check in checks:
        with contextlib.suppress(LookupError, TypeError, ValueError):  # A doctored entry may also be malformed.
            check(history)
    return history


def list_unviolated_checks(directory: Path) -> list[str]:
    """A violation counts only if the doctored history has more of them than the recorded one."""
    entries = read_entries(directory)
    recorded = {check: run_checks(directory, entries, [check]) for check in CHECKS}
    remaining = {
        (check, name) for check, history in recorded.items() for name in +history.case_counts if not name.startswith("note")
    }
    check_count = len(remaining)
    for label, path, change in CHANGES:
        doctored = list(entries)
        for index in [index for index, entry in enumerate(entries) if get_label(entry) == label][::2]:
            doctored[index] = json.loads(json.dumps(entries[index]))
            change_values(doctored[index], path.split("."), change)
        violations = run_checks(directory, doctored, {check for check, _ in remaining}).violations
        remaining = {(check, name) for check, name in remaining if len(violations[name]) <= len(recorded[check].violations[name])}
    print(f"{len(CHANGES)} doctored histories violate {check_count - len(remaining)} of {check_count} checks")
    return sorted(name for _, name in remaining)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --output-directory of run_load.py")
    arguments = parser.parse_args()
    for check_name in (check_names := list_unviolated_checks(arguments.directory)):
        print("not violated:", check_name)
    sys.exit(bool(check_names))
