"""An S3 archive with a limited bandwidth: SeaweedFS behind a TCP relay. It needs `weed`, or its path in GRIDSHED_WEED."""

import json
import os
import socket
import socketserver
import subprocess
import threading
import time
import urllib.request
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

CREDENTIALS = {"access_key_id": "benchmark", "secret_access_key": "benchmark-secret"}
START_TIMEOUT_S = 120
CHUNK_BYTES = 16384


class Link:
    """One direction of the link that all connections share."""

    def __init__(self) -> None:
        self.bytes_per_s = float("inf")
        self.byte_count = 0
        self.free_time = 0.0
        self.lock = threading.Lock()

    def copy_bytes(self, source: socket.socket, target: socket.socket) -> None:
        with suppress(OSError):
            while chunk := source.recv(CHUNK_BYTES):
                with self.lock:
                    self.byte_count += len(chunk)
                    end_time = self.free_time = max(self.free_time, time.monotonic()) + len(chunk) / self.bytes_per_s
                time.sleep(max(0, end_time - time.monotonic()))
                target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)


class SlowArchive(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, s3_port: int) -> None:
        super().__init__(("127.0.0.1", 0), socketserver.BaseRequestHandler)
        self.s3_port, self.uplink, self.downlink = s3_port, Link(), Link()
        self.url = f"s3://archive/benchmark?endpoint=http://127.0.0.1:{self.server_address[1]}"

    def finish_request(self, request: socket.socket, client_address: object) -> None:
        with socket.create_connection(("127.0.0.1", self.s3_port)) as upstream:
            threading.Thread(target=self.uplink.copy_bytes, args=(request, upstream), daemon=True).start()
            self.downlink.copy_bytes(upstream, request)


def create_bucket(filer_port: int) -> None:
    deadline = time.monotonic() + START_TIMEOUT_S
    while True:
        try:
            urllib.request.urlopen(urllib.request.Request(f"http://127.0.0.1:{filer_port}/buckets/archive/", method="POST"))
            return
        except OSError:
            if time.monotonic() > deadline:
                raise
            time.sleep(1)


@contextmanager
def run_archive(directory: Path, first_port: int) -> Iterator[SlowArchive]:
    """SeaweedFS takes four ports from first_port on, and those 10,000 higher."""
    directory.mkdir()
    keys = [{"accessKey": CREDENTIALS["access_key_id"], "secretKey": CREDENTIALS["secret_access_key"]}]
    (directory / "s3.json").write_text(json.dumps({"identities": [{"name": "all", "actions": ["Admin"], "credentials": keys}]}))
    ports = [f"-{name}.port={first_port + index}" for index, name in enumerate(("master", "volume", "filer", "s3"))]
    options = "-logtostderr server -ip=127.0.0.1 -dir=. -master.telemetry=false -master.peers=none -s3 -s3.config=s3.json".split()
    options += ["-master.volumeSizeLimitMB=256", "-volume.max=30", "-filer.localSocket=filer.sock", "-s3.localSocket=s3.sock"]
    with (directory / "weed.log").open("wb") as log:
        server = subprocess.Popen([os.environ.get("GRIDSHED_WEED", "weed"), *options, *ports], cwd=directory, stdout=log, stderr=log)
    try:
        create_bucket(first_port + 2)
        with SlowArchive(first_port + 3) as archive:
            threading.Thread(target=archive.serve_forever, daemon=True).start()
            yield archive
            archive.shutdown()
    finally:
        server.kill()
        server.wait()
