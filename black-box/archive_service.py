"""An S3 archive: SeaweedFS behind a proxy that makes it slow, full, corrupt or unreachable."""

import argparse
import http.client
import json
import os
import subprocess
import time
from collections.abc import Callable
from functools import partial

from cluster import Cluster
from server_cluster import require_condition, wait_until
from extension import Extension
from mock_service import MockService, Response, ServiceRequest
from workload import Workload

ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"
# The network namespace is private, but SeaweedFS names Unix sockets in /tmp after its ports.
MASTER_PORT, VOLUME_PORT, FILER_PORT, S3_PORT = (20000 + os.getpid() % 2000 * 4 + index for index in range(4))
SLOW_RESPONSE_S = 8


def send_upstream(port: int, request: ServiceRequest) -> tuple[int, bytes]:
    connection = http.client.HTTPConnection("127.0.0.1", port)
    try:
        connection.request(request.method, request.target, request.body, request.headers)
        response = connection.getresponse()
        return response.status, response.read()
    except OSError:
        return 502, b""
    finally:
        connection.close()


class ArchiveProxy(MockService):
    FAULTS = ("slow", "full", "corrupt", "unreachable")

    def handle_request(self, request: ServiceRequest) -> Response | None:
        fault = self.fault
        if fault == "unreachable":
            return None
        if fault == "full" and request.method == "PUT":
            return 507, b""
        time.sleep(SLOW_RESPONSE_S if fault == "slow" else 0)
        status, content = send_upstream(S3_PORT, request)
        if fault == "corrupt" and request.method == "GET" and not request.query and status == 200 and content:
            content = content[:-1] + bytes([content[-1] ^ 1])
        return status, content


class ArchiveExtension(Extension):
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        directory = cluster.work_directory / "weed"
        directory.mkdir()
        credentials = [{"accessKey": ACCESS_KEY, "secretKey": SECRET_KEY}]
        identity = {"name": "test", "actions": ["Admin", "Read", "Write", "List"], "credentials": credentials}
        (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
        arguments = (
            "-logtostderr server -ip=127.0.0.1 -dir=. -master.telemetry=false -master.peers=none -master.volumeSizeLimitMB=64"
            f" -master.port={MASTER_PORT} -volume.port={VOLUME_PORT} -filer.port={FILER_PORT} -s3.port={S3_PORT}"
            f" -volume.max=30 -s3 -s3.config=s3.json -filer.localSocket={directory}/filer.sock -s3.localSocket={directory}/s3.sock"
        )
        with open(directory / "weed.log", "wb") as log_file:
            cluster.processes["weed"] = subprocess.Popen(
                [os.environ.get("GRIDSHED_WEED", "weed"), *arguments.split()], cwd=directory, stdout=log_file, stderr=log_file
            )
        create_bucket = partial(send_upstream, FILER_PORT, ServiceRequest("POST", "/buckets/archive/", {}, b""))
        require_condition(wait_until(lambda: create_bucket()[0] == 201, 120), "SeaweedFS did not start within 120 s")
        self.proxy = ArchiveProxy(cluster, "archive", is_tls=False)
        cluster.update_settings(archive={"url": f"s3://archive/test?endpoint={self.proxy.url}"})
        (cluster.data_directory / "secrets/archive-credentials.yaml").write_text(
            json.dumps({"access_key_id": ACCESS_KEY, "secret_access_key": SECRET_KEY})
        )

    def list_tasks(self, workload: Workload) -> list[Callable[[], None]]:
        return [partial(self.proxy.run_faults, self.options.seed, workload.deadline)]

    def record_final_state(self, workload: Workload) -> None:
        is_current = wait_until(
            lambda: self.cluster.run_cli("archive", "status", "--verify", is_checked=False).returncode == 0, 90
        )
        self.cluster.record_entry("final", name="archive", is_current=bool(is_current))
