"""Simulated batteries that take part in no event. Their syncs and uploads add load, and no check reads them."""

import os
import subprocess

from extension import Extension
from server_cluster import require_condition, wait_until
from workload import Workload


class FleetExtension(Extension):
    def prepare_cluster(self) -> None:
        cluster, log_file = self.cluster, self.cluster.work_directory / "fleet.log"
        command = [
            cluster.launcher,
            "fleet",
            "run",
            "--enroll",
            "--threads=1",
            f"--device-count={self.options.fleet_device_count}",
        ]
        command += [
            "--set=fleet.device_types={battery: {fraction: 1}}",
            "--set=telemetry.history_h=0",
            "--set=fleet.exempt_fraction=0",
            "--set=fleet.opted_out_fraction=0",
        ]
        environment = {**os.environ, "GRIDSHED_JAVA_OPTIONS": "-Xmx500m", "GRIDSHED_DATA_DIR": str(cluster.data_directory)}
        with open(log_file, "wb") as output:
            process = cluster.processes["fleet"] = subprocess.Popen(command, stdout=output, stderr=output, env=environment)
        wait_until(lambda: "Ready" in log_file.read_text() or process.poll() is not None, 180)
        require_condition("Ready" in log_file.read_text(), f"The fleet did not connect: {log_file.read_text()[-500:]}")

    def finish_load(self, workload: Workload) -> None:
        require_condition(self.cluster.processes["fleet"].poll() is None, "The fleet has exited")
        self.cluster.kill_node("fleet")
