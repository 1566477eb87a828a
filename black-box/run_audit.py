#!/usr/bin/env python3
"""Runs run_load.py with every client and fault, in two layouts at once, and sums their checks.

Exits with 1 on a violation, and with 2 if a run failed or a check of a promise had no case.
"""

import argparse
import re
import subprocess
import sys
from collections import Counter
from pathlib import Path

CLIENTS = "payments markets equipment sign_on webhooks archive fleet"
RUN_OPTIONS = {
    "zones": f"--voter-count 6 --zone-count 3 --fill-disks --cloud-outage-s 300 --with {CLIENTS}",
    "site-loss": f"--cell-counts north=2 --with {CLIENTS} site_loss",
}
# Few runs have an amend that is pending until its event ends.
RARE_CHECKS = {"P3 a refused amend commands no device"}
SOURCE_DIRECTORY = Path(__file__).resolve().parent


def list_promise_checks() -> set[str]:
    """Returns the literal names of the checks of P1 to P10."""
    return {
        name for file in SOURCE_DIRECTORY.glob("*_checks.py") for name in re.findall(r'(?<!f)"(P\d+ [^"]+)"', file.read_text())
    }


def run_audit() -> int:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other options go to run_load.py.")
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=480)
    options, other_arguments = parser.parse_known_args()
    options.output_directory.mkdir(parents=True, exist_ok=True)
    processes = {}
    for index, (name, run_options) in enumerate(RUN_OPTIONS.items()):
        command = [sys.executable, SOURCE_DIRECTORY / "run_load.py", "--output-directory", options.output_directory / name]
        command += [*f"--seed {options.seed + index} --duration-s {options.duration_s} {run_options}".split(), *other_arguments]
        with open(options.output_directory / f"{name}.txt", "w") as report_file:
            processes[name] = subprocess.Popen(command, stdout=report_file, stderr=report_file)
    violation_counts, case_counts = Counter[str](), Counter[str]()
    for name, process in processes.items():
        print(f"{options.output_directory / name}.txt: exit_status={process.wait()}", flush=True)
        report = (options.output_directory / f"{name}.txt").read_text()
        for violation_count, case_count, check_name in re.findall(
            r"^(?:held|VIOLATED) +(\d+) of +(\d+)  (.+)$", report, re.MULTILINE
        ):
            violation_counts[check_name] += int(violation_count)
            case_counts[check_name] += int(case_count)
    for check_name, count in sorted(case_counts.items()):
        print(
            f"{'VIOLATED' if violation_counts[check_name] else 'held':8} {violation_counts[check_name]:5} of {count:6}  {check_name}"
        )
    for check_name in (untested_names := sorted(name for name in list_promise_checks() - RARE_CHECKS if not case_counts[name])):
        print(f"no case: {check_name}")
    return max(2 * bool(untested_names), *(process.returncode for process in processes.values()))


if __name__ == "__main__":
    sys.exit(run_audit())
