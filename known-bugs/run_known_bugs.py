#!/usr/bin/env python3
"""Runs the scripts that show the README's known issues on real server processes. Each is expected to fail.

A script exits with 1 while its bug exists, with 0 once it is gone, and with 2 if its set-up failed. CONTROL=1 leaves out
its trigger. This program exits with 1 unless every script shows its bug.
"""

import argparse
import os
import queue
import signal
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
PORTS_PER_JOB = 700
CORES_PER_JOB = 2
TIMEOUT_S = 420
# Some bugs are races, which one attempt can miss.
MAX_ATTEMPT_COUNT = 3


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scripts", nargs="*", type=Path, help="default: all")
    parser.add_argument("--launcher", type=Path, default=SCRIPT_DIRECTORY.parent / "gridshed")
    parser.add_argument("--job-count", type=int, default=max(1, len(os.sched_getaffinity(0)) // CORES_PER_JOB))
    parser.add_argument("--base-port", type=int, default=10200, help=f"each job takes {PORTS_PER_JOB} ports")
    return parser.parse_args()


def run_attempt(script: Path, launcher: Path, base_port: int) -> tuple[bool, str]:
    """Returns whether the script showed its bug, and its output."""
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as directory, tempfile.TemporaryFile("w+") as log:
        process = subprocess.Popen(
            [sys.executable, "-B", script, launcher],
            env={**os.environ, "BASE_PORT": str(base_port), "TMPDIR": directory},
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=subprocess.STDOUT,
            start_new_session=True,
        )
        try:
            process.wait(TIMEOUT_S)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
        log.seek(0)
        output = log.read()
    # An uncaught exception exits with 1 too, but reports no failed check.
    is_shown = process.returncode == 1 and "VIOLATED" in output
    return is_shown, f"{output}exit_status={process.returncode}"


def check_script(script: Path, launcher: Path, base_ports: queue.Queue[int]) -> bool:
    base_port, start_time = base_ports.get(), time.monotonic()
    try:
        for attempt_number in range(1, MAX_ATTEMPT_COUNT + 1):
            is_shown, output = run_attempt(script, launcher, base_port)
            if is_shown:
                break
    finally:
        base_ports.put(base_port)
    summary = f"{script.parent.name}/{script.name} ({time.monotonic() - start_time:.0f} s, attempt {attempt_number})"
    print(f"Fails as expected: {summary}" if is_shown else f"ERROR: {summary} does not show its bug:\n{output}", flush=True)
    return is_shown


def main() -> int:
    arguments = parse_arguments()
    # A background job ignores SIGINT, and the scripts' child processes would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    scripts = arguments.scripts or [path for path in sorted(SCRIPT_DIRECTORY.glob("*/*.py")) if os.access(path, os.X_OK)]
    launcher = arguments.launcher.resolve()
    base_ports: queue.Queue[int] = queue.Queue()
    for job_index in range(arguments.job_count):
        base_ports.put(arguments.base_port + PORTS_PER_JOB * job_index)
    subprocess.run([launcher, "--version"], check=True)  # Builds once, before the parallel runs.
    with ThreadPoolExecutor(arguments.job_count) as executor:
        results = list(executor.map(lambda script: check_script(script.resolve(), launcher, base_ports), scripts))
    print(f"{sum(results)} of {len(results)} scripts show their known bug")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
