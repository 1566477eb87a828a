#!/usr/bin/env python3
"""Measures how soon a cell of six voters has a new leader after its leader's zone is paused.

Usage: failover_time.py GRIDSHED DATA_DIRECTORY BASE_PORT TRIAL_COUNT
Prints each trial's start time and duration, then the sorted durations. The nodes' logs stay in DATA_DIRECTORY.
"""
import os
import random
import re
import signal
import subprocess
import sys
import time
from datetime import datetime, timezone
from pathlib import Path
from typing import Optional

NODE_IDS = [f"north-{number}" for number in range(1, 7)]
ZONE_COUNT = 3
SETTLE_S = 4
ELECTION_TIMEOUT_S = 30
LEADER_PATTERN = re.compile(r"^(\S+) .*stage=leading log=\S*control", re.M)


def find_last_election(directory: Path) -> Optional[tuple[float, str]]:
    """Returns the time at which a node last became ready as the control log's leader, and that node."""
    return max(
        (
            (datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp(), node_id)
            for node_id in NODE_IDS
            for text in LEADER_PATTERN.findall((directory / "logs" / f"{node_id}.log").read_text())
        ),
        default=None,
    )


def measure_failover_s(directory: Path) -> float:
    election = find_last_election(directory)
    assert election is not None, "No node has logged stage=leading"
    zone = NODE_IDS[NODE_IDS.index(election[1]) % ZONE_COUNT :: ZONE_COUNT]
    pids = [int((directory / "run" / f"{node_id}.pid").read_text().split()[0]) for node_id in zone]
    start_time = time.time()
    try:
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        while time.time() < start_time + ELECTION_TIMEOUT_S:
            time.sleep(0.5)
            election = find_last_election(directory)
            if election is not None and election[0] > start_time:
                duration_s = election[0] - start_time
                print(
                    f"{datetime.fromtimestamp(start_time, timezone.utc):%T.%f} paused={zone} duration_s={duration_s:.2f}",
                    flush=True,
                )
                return duration_s
        raise TimeoutError(f"No leader after timeout_s={ELECTION_TIMEOUT_S}")
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def main() -> None:
    gridshed, directory, base_port, trial_count = sys.argv[1:]
    environment = os.environ | {"GRIDSHED_DATA_DIR": directory, "GRIDSHED_LOG_LEVEL": "DEBUG"}
    layout = ["--regions", "north", "--center-nodes", "1", "--nodes-per-region", "6", "--zones", "a,b,c"]
    subprocess.run([gridshed, "cluster", "init", "--base-port", base_port, *layout], env=environment, check=True)
    durations_s = []
    try:
        subprocess.run([gridshed, "cluster", "up"], env=environment, check=True)
        for _ in range(int(trial_count)):
            time.sleep(SETTLE_S + random.random())
            durations_s.append(measure_failover_s(Path(directory)))
    finally:
        subprocess.run([gridshed, "cluster", "down"], env=environment, check=True)
    print(" ".join(f"{duration_s:.2f}" for duration_s in sorted(durations_s)))


if __name__ == "__main__":
    main()
