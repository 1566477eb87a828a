"""The ledger, premises readings and premises results."""

import csv
import io
import math
import re
from collections import Counter, defaultdict

from expected_dispatch import compute_dispatch_bounds
from expected_payments import EventRows, PaymentKey, Rate, RowPart, compute_payments, compute_premises_shed, sum_device_shed
from history import History, Json, READING_INTERVAL_S, parse_time
from result_checks import get_window, is_excluded, list_rows


def parse_csv(text: str) -> list[dict[str, str]]:
    return list(csv.DictReader(io.StringIO(text)))


def sum_lines(ledger: Json) -> Counter[PaymentKey]:
    sums: Counter[PaymentKey] = Counter()
    for row in (row for run in ledger["runs"] for row in parse_csv(run.get("lines", ""))):
        sums[row["event_id"] or row["season"], row["account_id"], row["home_id"], row["program"]] += int(row["amount_cents"])
    return sums


def has_window(evidence: Json) -> bool:
    start_s, end_s = get_window(evidence["manifest"]["parameters"])
    return start_s < end_s


def compute_curtailed_s(participant: Json, times: range) -> int:
    """Returns the whole seconds of the row's own intervals in which its commands curtail the device."""
    periods_ms: list[tuple[int, int]] = []
    for action, text in re.findall(r"(curtail|release)[^@ ]*@([^# ]+)#", participant.get("commands", "")):
        time_ms = round(1000 * parse_time(text))
        periods_ms = [(start_ms, min(end_ms, time_ms)) for start_ms, end_ms in periods_ms]
        if action == "curtail":
            periods_ms.append((time_ms, 1000 * times.stop))
    overlaps_ms = (
        min(end_ms, 1000 * (time + times.step)) - max(start_ms, 1000 * time)
        for offset, time in enumerate(times)
        if not is_excluded(participant, offset)
        for start_ms, end_ms in periods_ms
    )
    return sum(max(0, overlap_ms) for overlap_ms in overlaps_ms) // 1000


def divide_row(evidence: Json, row: Json) -> list[RowPart]:
    """Returns the part of each home and program that a result row names."""
    participant, others = row["participant"], row["participant"].get("other_homes", [])
    times = range(*get_window(evidence["manifest"]["parameters"]), READING_INTERVAL_S)
    unsettled = {"excluded_intervals": row.get("missed_release", {}).get("unsettled_intervals", [])}
    owned_count = sum(not is_excluded(participant, offset) and not is_excluded(unsettled, offset) for offset in range(len(times)))
    has_reading = "insufficient_history" not in row["flags"] and row["missing_interval_count"] < owned_count
    measured_s = (owned_count - row["missing_interval_count"]) * READING_INTERVAL_S
    scaled_s = max(measured_s, compute_curtailed_s(participant, times))
    own = participant | {"shed_wh": row["shed_wh"] - sum(other["shed_wh"] for other in others)}
    return [
        RowPart(
            home_id=payee.get("home_id") or "device:" + participant["device_id"],
            program=payee.get("program") or "default",
            shed_wh=payee["shed_wh"],
            scaled_shed_wh=payee["shed_wh"] * scaled_s // measured_s if has_reading else payee["shed_wh"],
            is_treated=payee["treated"],
            is_premises=evidence["name"] == "premises_evidence",
            is_own=payee is own,
            has_joined=payee["treated"] and payee.get("home_id") != participant.get("home_id"),
            is_measured=has_reading or owned_count == 0 or row["shed_wh"] != 0,
            is_shared="several_regions" in row["flags"],
            is_ineligible="ineligible" in row["flags"] and payee["treated"],
        )
        for payee in [own, *others]
    ]


def compute_expected_payments(history: History, ledger: Json, is_premises: bool) -> Counter[PaymentKey]:
    """Applies the acknowledged rates and occupants to the rows of the final results."""
    rates = {
        (body["program"], body["from"]): Rate(
            body["program"],
            parse_time(body["from"]),
            str(body["usd_per_kwh"]),
            str(body["usd_per_event"]),
            str(body["usd_per_season"]),
            body["season"],
        )
        for body in (request.body for request in history.requests["set_rate"] if request.start_time < ledger["time"])
    }
    accounts: dict[str, dict[float, str]] = defaultdict(dict)
    for meter in (row for request in history.requests["import_meters"] for row in request.rows):
        accounts[meter["home_id"]][parse_time(meter["start"]) if "start" in meter else 0] = meter["account_id"]
    events = {
        entry["event_id"]: EventRows(entry["event_id"], parse_time(entry["value"]["event"]["start"]), [])
        for entry in history.finals["event"]
        if "event" in entry["value"]
    }
    parts: dict[tuple[str, str], list[RowPart]] = defaultdict(list)
    for entry in history.finals["evidence"] + history.finals["premises_evidence"] * is_premises:
        # This load has no pre-cooling. check_event_starts compares the window with the requests.
        for row in list_rows(entry) if has_window(entry) else []:
            for part in divide_row(entry, row):
                parts[entry["event_id"], part.home_id].append(part)
    provisional_event_ids = {
        entry["event_id"] for entry in history.finals["evidence"] if entry["manifest"]["stage"] == "provisional"
    }
    for (event_id, home_id), home_parts in parts.items():
        shed_wh = compute_premises_shed(home_parts) if is_premises else sum_device_shed(home_parts)
        events[event_id].rows += [(home_id, program, program_wh) for program, program_wh in shed_wh.items()]
        deciding_parts = [part for part in home_parts if not part.is_premises or event_id in provisional_event_ids]
        events[event_id].ineligible_payees |= {(home_id, part.program) for part in deciding_parts if part.is_ineligible} - {
            (home_id, part.program) for part in deciding_parts if not part.is_ineligible
        }

    def get_account(home_id: str, time: float) -> str:
        return accounts[home_id].get(max((start for start in accounts[home_id] if start <= time), default=0), "")

    return Counter(compute_payments(list(events.values()), list(rates.values()), get_account))


def check_ledger(history: History) -> None:
    for ledger in history.finals["ledger"] + history.finals["premises_ledger"]:
        source = "premises" if ledger["name"] == "premises_ledger" else "devices"
        booked, expected = sum_lines(ledger), compute_expected_payments(history, ledger, source == "premises")
        premises_event_ids = {entry["event_id"] for entry in history.finals["premises_evidence"]}
        for key in (key for key in booked.keys() | expected.keys() if source == "devices" or key[0] in premises_event_ids):
            history.check_case(
                f"Ledger: the lines sum to what is owed from the {source}",
                booked[key] == expected[key],
                key,
                booked[key],
                expected[key],
            )
        runs = {run["run"]: run for run in ledger["runs"]}
        history.check_case("Ledger: a repeated run is empty", runs[max(runs)]["line_count"] == 0, runs[max(runs)])
        bills = [row for run in runs.values() for row in parse_csv(run.get("billing", ""))]
        for payment_id, count in Counter(row["payment_id"] for row in bills).items():
            history.check_case("Ledger: a payment_id is unique", count == 1, payment_id)
        differences: Counter[tuple[str, ...]] = Counter()
        for key, cents in sum_lines(ledger).items():
            differences[key[1:]] += cents
        for row in bills:
            differences[row["account_id"], row["home_id"], row["program"]] -= int(row["amount_cents"])
        for payee, cents in differences.items():
            history.check_case("Ledger: the bills sum to the lines", cents == 0, payee, cents)
        for home_id, cents in ledger["earnings"].items():
            history.check_case(
                "Ledger: a home's earnings equal its bills",
                cents == sum(int(row["amount_cents"]) for row in bills if row["home_id"] == home_id),
                home_id,
            )
        for entry in history.list_responses("approve_run", "read_billing"):
            if entry["time"] < ledger["time"]:
                run, response = runs.get(int(entry["path"].split("/")[3]), {}), entry["response"]
                is_unchanged = (
                    run.get("billing") == response["text"]
                    if "text" in response
                    else run.get("amount_cents") == response["amount_cents"]
                )
                history.check_case(
                    "Ledger: an approved run never changes", run.get("state") == "approved" and is_unchanged, entry
                )


def check_event_starts(history: History) -> None:
    """A region pays nothing without a window, so that must mean that the event ended there before its start."""
    for entry in history.finals["evidence"] if history.finals["ledger"] else []:
        bounds = compute_dispatch_bounds(history, entry["event_id"], entry["manifest"]["region"])
        history.check_case(
            "Ledger: only an event that ended before its start has no window",
            bounds.min_start < bounds.max_end if has_window(entry) else bounds.min_end <= bounds.max_start,
            entry["event_id"],
            entry["manifest"]["region"],
            bounds,
        )


def check_other_homes(history: History, event_id: str, participant: Json, start_time: float, end_time: float) -> None:
    """A further payee is a home of the device itself, or the program of another device in its home."""
    for other in participant.get("other_homes", []):
        history.check_case(
            "Ledger: a further payee had the device, or another device of its program",
            any(
                (row["program"] or "") == (other.get("program") or "")
                and (device_id == participant["device_id"] or not other["treated"])
                and other.get("home_id") in history.list_possible_values(device_id, "home_id", start_time, end_time)
                for device_id, row in history.initial_rows.items()
            ),
            event_id,
            participant,
        )


def check_curtailed_homes(history: History, evidence: Json) -> None:
    """Each home in which a device recorded a curtailment within the window is a treated payee of that device's row."""
    event_id, region = evidence["event_id"], evidence["manifest"]["region"]
    window_start_s, window_end_s = get_window(evidence["manifest"]["parameters"])
    for row in (row for row in list_rows(evidence) if row["participant"]["treated"]):
        device_id = row["participant"]["device_id"]
        # The devices of this test put no sequence number in their readings, so nothing proves that one missed its command.
        history.check_case("Ledger: no treated device is ineligible", "ineligible" not in row["flags"], event_id, device_id)
        paid_home_ids = {part.home_id for part in divide_row(evidence, row) if part.is_treated}
        for period_event_id, start, end, period_region in history.list_curtailed_periods(device_id):
            if (period_event_id, period_region) == (event_id, region) and max(start, window_start_s) < min(end, window_end_s):
                history.check_case(
                    "Ledger: a home in which a device was curtailed is a payee",
                    paid_home_ids
                    & history.list_possible_values(device_id, "home_id", history.creates[event_id].start_time, start),
                    event_id,
                    row["participant"],
                    start,
                )


def check_paid_rows(history: History) -> None:
    """Checks the columns of result rows that decide who is paid."""
    check_event_starts(history)
    for entry in history.finals["evidence"] if history.finals["ledger"] else []:
        create, end_time = history.creates[entry["event_id"]], parse_time(entry["manifest"]["parameters"]["window_end"])
        for participant in (row["participant"] for row in list_rows(entry)):
            device_id = participant["device_id"]
            home_ids = history.list_possible_values(
                device_id, "home_id", create.start_time, max(end_time, create.commit_time) + 35
            )
            history.check_case(
                "Ledger: a row has a home of the device during the event",
                participant.get("home_id") in home_ids,
                entry["event_id"],
                participant,
                home_ids,
            )
            check_other_homes(history, entry["event_id"], participant, create.start_time, max(end_time, create.commit_time) + 35)
        check_curtailed_homes(history, entry)
        # Rows without a window earn nothing, which check_ledger compares with the ledger.
        row_ids = {row["participant"]["device_id"] for row in list_rows(entry) if has_window(entry)}
        for request in history.requests["exempt"]:
            removals = [
                other for other in history.requests["unexempt"] if other.subject_id == request.response.get("exemption_id")
            ]
            removal_time = min(
                [
                    parse_time(request.body["until"]) if "until" in request.body else math.inf,
                    *(other.start_time for other in removals),
                ]
            )
            if (
                request.acknowledgement_time < create.start_time
                and removal_time > max(end_time, create.commit_time) + 35
                and "event_id" not in request.body
            ):
                for device_id in request.body.get("device_ids", []):
                    history.check_case(
                        "Ledger: a device that was exempt throughout has no row",
                        device_id not in row_ids,
                        entry["event_id"],
                        device_id,
                        request,
                    )


def check_premises(history: History) -> None:
    files = history.requests["import_premises"]
    values: dict[tuple[str, str], dict[int, int]] = defaultdict(dict)
    starts: dict[tuple[str, int], list[str]] = defaultdict(list)
    for line in (row for request in files for row in request.rows):
        values[line["meter_id"][2:], line["interval_start"]][int(line["revision"])] = int(line["energy_wh"])
        starts[line["meter_id"][2:], int(line["revision"])].append(line["interval_start"])
    for entry in history.list_responses("read_premises"):
        home_id, readings = entry["response"]["home_id"], entry["response"]["readings"]
        revisions = {item["interval_start"]: item["revision"] for item in readings}
        for item in readings:
            history.check_case(
                "Premises: a reading has its file's value",
                values[home_id, item["interval_start"]].get(item["revision"]) == item["net_wh"],
                home_id,
                item,
            )
        for request in files:
            revision = int(request.rows[0]["revision"])
            is_whole = all(revisions.get(start, 0) >= revision for start in starts[home_id, revision])
            if request.acknowledgement_time < entry["sent_time"]:
                history.check_case("Premises: an acknowledged file is visible", is_whole, home_id, revision, entry["sent_time"])
            elif request.start_time < entry["time"]:
                history.check_case(
                    "Premises: a file is visible whole or not at all",
                    is_whole or revision not in revisions.values(),
                    home_id,
                    revision,
                    entry["sent_time"],
                )
    newest = {
        (home_id, parse_time(start)): by_revision[max(by_revision)]
        for (home_id, start), by_revision in values.items()
        if by_revision
    }
    rows_by_home = defaultdict(list)
    for entry in history.finals["premises_evidence"]:
        start, end = get_window(entry["manifest"]["parameters"])
        for row in list_rows(entry):
            participant = row["participant"]
            rows_by_home[entry["event_id"], participant["home_id"]].append(
                (entry["manifest"]["region"], participant["treated"], row["shed_wh"])
            )
            times = [
                time for offset, time in enumerate(range(start, end, READING_INTERVAL_S)) if not is_excluded(participant, offset)
            ]
            if "several_regions" in row["flags"]:
                is_changed = any(
                    not history.is_device_unchanged(device_id)
                    for device_id, writes in history.imports.items()
                    if any(write.get("home_id") == participant["home_id"] for _, write in writes)
                )
                history.check_case("Premises: only a home in two regions is flagged so", is_changed, entry["event_id"], row)
            elif participant["treated"] and all((participant["home_id"], time) in newest for time in times):
                expected_wh = sum(newest[participant["home_id"], time] for time in times)
                history.check_case(
                    "Premises: a row meters the newest revisions",
                    row["metered_wh"] == expected_wh,
                    entry["event_id"],
                    expected_wh,
                    row,
                )
    for key, rows in rows_by_home.items():
        history.check_case(
            "Premises: a home's shed counts once in an event", sum(shed_wh != 0 for _, _, shed_wh in rows) <= 1, key, rows
        )
