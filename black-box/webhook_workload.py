"""A customer's system, which receives the change feed through a webhook with outages, and also polls it."""

import argparse
import time
from collections.abc import Callable
from functools import partial

from cluster import Cluster
from server_cluster import wait_until
from extension import Extension
from history import Json
from mock_service import MockService, Response, ServiceRequest
from workload import Workload


class WebhookReceiver(MockService):
    FAULTS = ("unreachable", "slow", "error", "redirect")

    def handle_request(self, request: ServiceRequest) -> Response | None:
        fault = self.fault
        headers = {name: value for name, value in request.headers.items() if name.startswith("webhook-")}
        self.cluster.record_entry("webhook", headers=headers, body=request.body.decode(), is_accepted=not fault)
        time.sleep(20 if fault == "slow" else 0)
        return None if fault in ("unreachable", "slow") else ({"error": 500, "redirect": 304}.get(fault, 200), b"")


class WebhookExtension(Extension):
    def __init__(self, cluster: Cluster, options: argparse.Namespace) -> None:
        super().__init__(cluster, options)
        self.receiver = WebhookReceiver(cluster, "receiver")
        self.cursor = ""

    def prepare_load(self, workload: Workload) -> None:
        self.cluster.send_required("PUT", "/v1/webhooks/notifier", {"url": self.receiver.url}, operation="set_webhook")

    def list_tasks(self, workload: Workload) -> list[Callable[[], None]]:
        return [partial(self.run_polls, workload), partial(self.receiver.run_faults, self.options.seed, workload.deadline)]

    def poll_feed(self) -> Json:
        page = self.cluster.send_request(
            "GET", "/v1/changes" + (self.cursor and f"?cursor={self.cursor}"), timeout_s=10, operation="poll_feed"
        )
        self.cursor = page.get("next_cursor", self.cursor)
        return page

    def run_polls(self, workload: Workload) -> None:
        while time.time() < workload.deadline:
            self.poll_feed()
            time.sleep(2)

    def record_final_state(self, workload: Workload) -> None:
        time.sleep(3)
        wait_until(lambda: self.poll_feed().get("items") == [], 60)
        polled_cursor, self.cursor, items = self.cursor, "", []
        while (
            page := self.cluster.send_required(
                "GET", "/v1/changes" + (self.cursor and f"?cursor={self.cursor}"), is_recorded=False
            )
        )["items"]:
            items += page["items"]
            self.cursor = page["next_cursor"]
        self.cursor = polled_cursor
        wait_until(lambda: self.poll_feed().get("items") == [], 60)
        wait_until(
            lambda: "pending_since" not in self.cluster.send_required("GET", "/v1/webhooks", is_recorded=False)["items"][0], 60
        )
        self.cluster.record_entry("final", name="feed", value=items)
