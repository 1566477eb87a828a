"""Erases a new region at a random instant after its first start, and restores it. Each round has a new cluster.

Usage: ROUND_COUNT=50 SEED=1 python3 fault-tests/first_start_loss.py ./gridshed

The exit status is 0 if every restore succeeds, 1 if one fails and 2 if the set-up failed.
"""

import os
import random
import sys
import time
from collections import Counter

from harness import Cluster, SetupError, report_check, wait_until
from site_loss import restore_sites

ROUND_COUNT = int(os.environ.get("ROUND_COUNT", 50))
MAX_DELAY_S = 1.0


def list_archived_logs(cluster: Cluster) -> tuple[str, ...]:
    return tuple(log for log in ("control", "readings") if any(cluster.data_directory.glob(f"archive/north/{log}/records/0*")))


def lose_new_region(cluster: Cluster, generator: random.Random) -> tuple[str, ...]:
    """Returns the logs that the archive had at the loss. A start takes seconds, so the instant follows one of its stages."""
    cluster.start_site("center")
    cluster.start_site("north")
    stages = [
        lambda: True,
        lambda: cluster.is_node_ready("north-1") or any(cluster.data_directory.glob("archive/north")),
        lambda: list_archived_logs(cluster),
    ]
    wait_until(generator.choice(stages), 150, poll_interval_s=0.01)
    time.sleep(MAX_DELAY_S * generator.random() ** 3)
    cluster.kill_node("north-1", is_disk_erased=True)
    archived_logs = list_archived_logs(cluster)
    wait_until(lambda: cluster.is_node_ready("center-1"), 150)
    return archived_logs


def main() -> int:
    generator = random.Random(int(os.environ.get("SEED", 1)))
    counts: Counter[tuple[str, ...]] = Counter()
    failures = []
    for _ in range(ROUND_COUNT):
        cluster = Cluster(os.path.abspath(sys.argv[1]), regions=["north"], heap_mb=256)
        try:
            archived_logs = lose_new_region(cluster, generator)
            counts[archived_logs] += 1
            try:
                restore_sites(cluster, ["north"])
                cluster.import_devices([("d1", "north", "H1")])
            except SetupError as error:
                failures.append(f"{archived_logs=}: {error}")
        finally:
            cluster.stop_cluster()
            for lock in cluster.port_locks:
                lock.close()
    print(f"Rounds by the logs that were archived: {dict(counts)}")
    report_check(cluster, "the region is restored, and takes an import", ROUND_COUNT, failures)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
