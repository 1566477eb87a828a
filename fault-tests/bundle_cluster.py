"""A cluster whose processes have only their bundles, as in docs/tasks/deployment.md, and the steps that several procedures share."""

import os
import shutil
import ssl
import subprocess
from collections import defaultdict
from pathlib import Path
from typing import Any

import yaml

from harness import HOST, Cluster, ServerCluster, create_server_options, require_condition, reserve_ports, wait_until

PORT_COUNT = 110
TIMEOUT_S = 300


class BundleCluster(Cluster):
    def __init__(self, launcher: str, settings: dict[str, Any]) -> None:
        ServerCluster.__init__(self, launcher, ["north"], create_server_options(heap_mb=320))
        self.hosts = defaultdict(lambda: HOST)
        self.history: list[dict[str, Any]] = []
        self.connector_ids: list[str] = []
        self.archive_directory = self.work_directory / "archive"
        self.archive_directory.mkdir()
        self.first_port, self.port_locks = reserve_ports(PORT_COUNT)
        layout = ["--regions", "north", "--center-nodes", 1, "--nodes-per-region", 3]
        self.initialize_cluster(self.first_port, *layout, "--archive", self.archive_directory.as_uri())
        self.update_settings(**settings)
        self.install_bundles("--with-logs")

    def update_settings(self, **sections: Any) -> None:
        config_file = self.data_directory / "cluster.yaml"
        config = yaml.safe_load(config_file.read_text())
        config["settings"] = {**(config.get("settings") or {}), **sections}
        config_file.write_text(yaml.safe_dump(config, sort_keys=False))

    def install_bundles(self, *options: str) -> None:
        """Copies new bundles over the installed ones, and reads the topology and the credentials anew."""
        config = yaml.safe_load((self.data_directory / "cluster.yaml").read_text())
        connectors = [process for connector in config.get("connectors") or [] for process in connector["processes"]]
        self.regions = [region["name"] for region in config["regions"]]
        self.node_ids = {
            site: [node["id"] for node in config["nodes"] if node["site"] == site] for site in ["center", *self.regions]
        }
        self.connector_ids = [process["id"] for process in connectors]
        self.ports = {process["id"]: process["base_port"] for process in config["nodes"] + connectors}
        self.token = (self.data_directory / "secrets/admin.token").read_text().strip()
        self.tls_context = ssl.create_default_context(cafile=self.data_directory / "secrets/ca.pem")
        output_directory = self.work_directory / "bundles"
        self.run_cli("cluster", "bundle", "--output", output_directory, *options)
        (self.work_directory / "hosts").mkdir(exist_ok=True)
        subprocess.run(
            ["cp", "-a", "--remove-destination", *output_directory.iterdir(), self.work_directory / "hosts"], check=True
        )
        shutil.rmtree(output_directory)

    def get_bundle_directory(self, process_id: str) -> Path:
        return self.work_directory / "hosts" / process_id

    def get_node_directory(self, node_id: str) -> Path:
        return self.get_bundle_directory(node_id) / "nodes"

    def start_node(self, node_id: str) -> None:
        arguments = ["connector", "run", node_id] if node_id in self.connector_ids else ["server", "--node", node_id]
        command = [
            self.launcher,
            *arguments,
            "--supervised",
            "--config",
            str(self.get_bundle_directory(node_id) / "cluster.yaml"),
        ]
        environment = {**os.environ, "GRIDSHED_JAVA_OPTIONS": self.server_options}
        with open(self.log_directory / f"{node_id}.log", "ab") as log:
            self.processes[node_id] = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=log, stderr=log, env=environment)

    def stop_node(self, node_id: str) -> None:
        process = self.processes.pop(node_id)
        process.terminate()
        process.wait()

    def restart_nodes(self, node_ids: list[str]) -> None:
        for node_id in node_ids:
            self.stop_node(node_id)
            self.start_node(node_id)

    def wait_for_site(self, site: str) -> None:
        require_condition(
            wait_until(lambda: all(map(self.is_node_ready, self.node_ids[site])), TIMEOUT_S), f"{site=} is not ready"
        )

    def run_until_success(self, *arguments: Any) -> None:
        is_successful = wait_until(lambda: self.run_cli(*arguments, is_checked=False).returncode == 0, TIMEOUT_S, 2)
        require_condition(is_successful, f"{arguments=} kept failing")

    def run_rolling_restart(self) -> None:
        self.install_bundles()
        for site in [*self.regions, "center"]:
            for node_id in self.node_ids[site]:
                if len(self.node_ids[site]) > 1:
                    self.run_cli("log", "transfer-leadership", "--node", node_id)
                self.restart_nodes([node_id])
                self.run_cli("cluster", "status", "--site", site, "--wait", TIMEOUT_S)
        self.restart_nodes(self.connector_ids)

    def erase_sites(self, sites: list[str]) -> None:
        for site in sites:
            for node_id in self.node_ids[site]:
                self.kill_node(node_id, is_disk_erased=True)

    def start_restored_sites(self, sites: list[str]) -> None:
        self.install_bundles("--with-logs", "--site", ",".join(sites))
        for site in sites:
            self.start_site(site)
        for region in (site for site in sites if site != "center"):
            self.wait_for_region_state(region, "needs_rebuild", TIMEOUT_S)
            options = ["--old-nodes-retired", "--exemptions-reconciled", "--scheduled-events", "keep"]
            # The exit status tells only whether the rebuild has finished within the request's timeout.
            self.run_cli("region", "rebuild", region, *options, is_checked=False)
