"""An outside HTTP service that the cluster calls, with injected outages. It listens in the script's own network namespace."""

import json
import random
import threading
import time
import traceback
from abc import ABC, abstractmethod
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, urlsplit

from cluster import SERVICE_HOST, Cluster
from history import Json

Response = tuple[int, Json | bytes]


@dataclass
class ServiceRequest:
    method: str
    target: str
    headers: dict[str, str]
    body: bytes

    @property
    def path(self) -> str:
        return urlsplit(self.target).path

    @property
    def query(self) -> dict[str, str]:
        return dict(parse_qsl(urlsplit(self.target).query))


class MockService(ABC):
    """A subclass interprets `fault`. A response of None closes the connection."""

    FAULTS: tuple[str, ...] = ()

    def __init__(self, cluster: Cluster, name: str, is_tls: bool = True) -> None:
        self.cluster, self.name, self.fault = cluster, name, ""
        self.lock = threading.RLock()
        serve_request = self.serve_request

        class Handler(BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(self) -> None:
                serve_request(self)

            do_POST = do_PUT = do_DELETE = do_GET

        server = ThreadingHTTPServer((SERVICE_HOST, 0), Handler)
        setattr(server, "handle_error", lambda *_: None)
        if is_tls:
            server.socket = cluster.service_tls_context.wrap_socket(server.socket, True, do_handshake_on_connect=False)
        server.socket.listen(128)
        self.url = f"{'https' if is_tls else 'http'}://{SERVICE_HOST}:{server.server_port}"
        threading.Thread(target=server.serve_forever, daemon=True).start()

    @abstractmethod
    def handle_request(self, request: ServiceRequest) -> Response | None:
        ...

    def serve_request(self, handler: BaseHTTPRequestHandler) -> None:
        length = int(handler.headers.get("Content-Length", 0))
        body, response = handler.rfile.read(length), None
        headers = {name.lower(): value for name, value in handler.headers.items()}
        try:
            if len(body) == length:
                response = self.handle_request(ServiceRequest(handler.command, handler.path, headers, body))
        except Exception:
            self.cluster.record_entry("harness_error", detail=traceback.format_exc())
        if not response:
            handler.close_connection = True
            return
        status, content = response
        handler.send_response_only(status)
        if isinstance(content, dict):
            handler.send_header("Content-Type", "application/json")
            content = json.dumps(content).encode()
        handler.send_header("Content-Length", str(len(content)))
        handler.end_headers()
        handler.wfile.write(content)

    def inject_fault(self, fault: str, duration_s: float) -> None:
        self.cluster.record_entry("service_fault", service=self.name, action=fault, duration_s=duration_s)
        self.cluster.outages[self.name].append((time.time(), time.time() + duration_s))
        self.fault = fault
        time.sleep(duration_s)
        self.fault = ""
        self.cluster.record_entry("service_healed", service=self.name)

    def run_faults(self, seed: int, deadline: float) -> None:
        """Injects each of FAULTS in turn, in a random order."""
        generator, faults = random.Random(f"{seed}-{self.name}"), list[str]()
        while time.time() + 65 < deadline:
            time.sleep(generator.uniform(15, 60))
            faults = faults or generator.sample(self.FAULTS, len(self.FAULTS))
            self.inject_fault(faults.pop(), min(generator.choice([5, 15, 30]), deadline - time.time()))
