#!/usr/bin/env python3
"""Checks that a receiver on loopback gets every notification, despite its outage, leader failures and a receiver that hangs.

Usage: HOME_COUNT=100000 OUTAGE_S=300 webhook_delivery.py LAUNCHER
"""
import base64
import hmac
import json
import os
import socket
import sys
import threading
import time
from collections import Counter
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from harness import FIRST_PORT, HOST, Cluster, report_check, require_condition, run_test, wait_until
from payment_ledger import call_api, format_time, restart_center_leader

HOME_COUNT = int(os.environ.get("HOME_COUNT", 100000))
OUTAGE_S = int(os.environ.get("OUTAGE_S", 300))
RECEIVER_PORT = FIRST_PORT + 600

# The type, event_id and home_id.
Notification = tuple[str, str, str]


def list_notifications(page: dict[str, Any]) -> list[Notification]:
    return [(item["type"], item.get("event_id", ""), home_id) for item in page["items"] for home_id in item.get("home_ids", [""])]


class Receiver(BaseHTTPRequestHandler):
    secret = b""
    received: Counter[Notification] = Counter()
    signature_checks: list[bool] = []

    def do_POST(self) -> None:
        body = self.rfile.read(int(self.headers["Content-Length"]))
        page = json.loads(body)
        content = f"{self.headers['webhook-id']}.{self.headers['webhook-timestamp']}.".encode() + body
        signature = base64.b64encode(hmac.digest(self.secret, content, "sha256")).decode()
        self.signature_checks.append(self.headers["webhook-signature"] == "v1," + signature)
        self.received.update(list_notifications(page))
        # The backlog then lasts long enough for a failover to interrupt it.
        time.sleep(0.2)
        self.send_response_only(204)
        self.end_headers()


def start_receiver() -> ThreadingHTTPServer:
    server = ThreadingHTTPServer((HOST, RECEIVER_PORT), Receiver)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server


def create_event(cluster: Cluster, event_id: str, delay_s: int) -> None:
    request = {"event_id": event_id, "target_mw": 1, "start": format_time(time.time() + delay_s), "duration_s": 30}
    call_api(cluster, "POST", "/v1/events", {**request, "restore_window_s": 0, "confirm": True})


def poll_feed(cluster: Cluster) -> Counter[Notification]:
    notifications: Counter[Notification] = Counter()
    page = call_api(cluster, "GET", "/v1/changes")
    while page["items"]:
        notifications.update(list_notifications(page))
        page = call_api(cluster, "GET", "/v1/changes?cursor=" + page["next_cursor"])
    return notifications


def check_delivery(cluster: Cluster) -> None:
    home_ids = [f"h{index}" for index in range(HOME_COUNT)]
    cluster.import_devices(
        [(f"d{index}", cluster.regions[index % 2], home_ids[index % HOME_COUNT]) for index in range(HOME_COUNT * 7 // 5)]
    )
    server, hanging_socket = start_receiver(), socket.create_server((HOST, RECEIVER_PORT + 1))
    cluster.run_cli("webhook", "set", "hanging", f"http://{HOST}:{RECEIVER_PORT + 1}/")
    webhook = json.loads(cluster.run_cli("webhook", "set", "notifier", f"http://{HOST}:{RECEIVER_PORT}/", "--json").stdout)
    Receiver.secret = base64.b64decode(webhook["secret"].removeprefix("whsec_"))
    create_event(cluster, "cancelled", 86400)
    require_condition(wait_until(lambda: Receiver.received, 60), "The receiver got nothing")

    server.shutdown()
    server.server_close()
    outage_end = time.time() + OUTAGE_S
    create_event(cluster, "completed", 15)
    restart_center_leader(cluster)
    call_api(cluster, "POST", "/v1/events/cancelled/cancel")
    time.sleep(60)
    call_api(cluster, "POST", "/v1/events/completed/results")
    cluster.run_cli("payment", "run")
    cluster.run_cli("payment", "approve", 1)
    cluster.run_cli("webhook", "list")
    time.sleep(max(0, outage_end - time.time()))

    start_receiver()
    require_condition(wait_until(lambda: len(Receiver.received) > 2 * HOME_COUNT, 120), "Delivery did not resume")
    restart_center_leader(cluster)
    cluster.record_entry("failover", True, received_count=len(Receiver.received))
    types_by_event = {"cancelled": ["scheduled", "cancelled"], "completed": ["scheduled", "started", "ended"]}
    expected = {
        ("event_" + name, event_id, home_id)
        for event_id, names in types_by_event.items()
        for name in names
        for home_id in home_ids
    }
    expected |= {("result_published", "completed", ""), ("payments_approved", "", "")}
    wait_until(lambda: len(Receiver.received) >= len(expected), 300)
    duplicate_count = Receiver.received.total() - len(Receiver.received)
    cluster.record_entry("measurement", True, catch_up_s=round(time.time() - outage_end), duplicate_count=duplicate_count)
    report_check(
        cluster, "the receiver has every notification", len(expected), list(map(str, expected ^ Receiver.received.keys()))
    )
    checks = Receiver.signature_checks
    report_check(cluster, "every request is signed", len(checks), ["invalid signature"] * checks.count(False))
    polled = poll_feed(cluster)
    polled.subtract(expected)
    report_check(
        cluster, "the feed has each notification once", len(expected), [str(key) for key, count in polled.items() if count]
    )
    cluster.run_cli("webhook", "remove", "hanging")
    hanging_socket.close()


if __name__ == "__main__":
    run_test(check_delivery, lambda: Cluster(sys.argv[1], center_count=3))
