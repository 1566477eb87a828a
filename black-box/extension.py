"""The interface of the optional parts of a run, which --with selects."""

import argparse
import random
from collections.abc import Callable

from cluster import Cluster
from workload import Workload


class Extension:
    """The constructor runs before the nodes start, and may change cluster.yaml."""

    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        self.cluster, self.options = cluster, options
        self.random = random.Random(f"{options.seed}-{type(self).__name__}")

    def prepare_cluster(self) -> None:
        """Runs while the cluster has no device."""

    def prepare_load(self, workload: Workload) -> None:
        """Runs after the enrollment of the devices."""

    def list_tasks(self, workload: Workload) -> list[Callable[[], None]]:
        """Returns functions that run concurrently until workload.deadline."""
        return []

    def finish_load(self, workload: Workload) -> None:
        """Runs after the last event and upload, before the final reads."""

    def record_final_state(self, workload: Workload) -> None:
        """Runs after the final reads."""
