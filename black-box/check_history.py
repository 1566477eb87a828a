#!/usr/bin/env python3
"""Checks a history of run_load.py against the promises, from what clients sent and received alone.

Exits with 1 on a violation, and with 2 if the history is incomplete or a main check has no case.
A check whose name starts with "note" fails no run.
"""

import argparse
import sys
from pathlib import Path

from access_checks import check_sign_on
from case_coverage import list_checks_without_cases
from command_checks import check_events, check_hard_ends, check_redirects, check_sequence_numbers
from dispatch_checks import check_assignments, check_live_status, check_programs
from equipment_checks import check_equipment_commands, check_equipment_readings, check_equipment_releases
from feed_checks import check_changes, check_deliveries
from history import History, read_entries
from market_checks import check_settlements
from overrun_checks import check_overruns
from payment_checks import check_ledger, check_paid_rows, check_premises
from registry_checks import check_registry, check_restrictions
from result_checks import check_readings, check_versions
from service_checks import check_availability, check_final_reads, check_replicas, check_requests

CHECKS = (
    check_sequence_numbers,
    check_events,
    check_hard_ends,
    check_replicas,
    check_redirects,
    check_restrictions,
    check_registry,
    check_live_status,
    check_programs,
    check_assignments,
    check_requests,
    check_availability,
    check_versions,
    check_readings,
    check_overruns,
    check_final_reads,
    check_equipment_commands,
    check_equipment_releases,
    check_equipment_readings,
    check_ledger,
    check_paid_rows,
    check_premises,
    check_settlements,
    check_sign_on,
    check_deliveries,
    check_changes,
)


def check_history(directory: Path) -> History:
    history = History(directory, read_entries(directory))
    if history.entries["harness_error"]:
        raise ValueError(f"The recording failed: {history.entries['harness_error'][0]['detail']}")
    if not history.finals["readings"]:
        raise ValueError(f"{directory}/history.jsonl ends before the final reads")
    for check in CHECKS:
        check(history)
    return history


def list_failed_checks(history: History) -> list[str]:
    return [name for name in history.violations if not name.startswith("note")]


def check_directory(directory: Path, max_printed_count: int = 2) -> int:
    try:
        history = check_history(directory)
    except (OSError, ValueError) as error:
        print(error, file=sys.stderr)
        return 2
    for name, case_count in sorted(history.case_counts.items()):
        violations = history.violations.get(name, [])
        print(f"{'VIOLATED' if violations else 'held':8} {len(violations):5} of {case_count:6}  {name}")
        for details in violations[:max_printed_count]:
            print("    ", str(details)[:1400])
    untested_names = list_checks_without_cases(history)
    for name in untested_names:
        print(f"no case: {name}")
    return 1 if list_failed_checks(history) else 2 if untested_names else 0


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the --output-directory of run_load.py")
    parser.add_argument("--max-printed-count", type=int, default=2, help="violations to print per check")
    arguments = parser.parse_args()
    sys.exit(check_directory(arguments.directory, arguments.max_printed_count))
