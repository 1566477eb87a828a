"""The rules of docs/reference/device-protocol.md for a device, without a transport. It records what it sends and receives."""

import asyncio
import math
import random
import re
import threading
import time
import traceback
from abc import ABC, abstractmethod
from collections.abc import Awaitable
from typing import Any

from cluster import Cluster
from history import Json, READING_INTERVAL_S

Node = tuple[str, int, int, int]

DEVICE_POWER_W = 3600
EVENT_LOOP = asyncio.new_event_loop()
threading.Thread(target=EVENT_LOOP.run_forever, daemon=True).start()


def parse_nodes(text: str) -> list[Node]:
    """Returns tuples (host, device_port, backlog_port, mqtt_port)."""
    return [
        (host, int(port), int(backlog_port), int(mqtt_port))
        for host, port, backlog_port, mqtt_port in re.findall(r"(\S+):(\d+)/(\d+)/(\d+)", text)
    ]


class Device(ABC):
    """The rules for the device, without a transport."""

    carries_readings = False
    sync_interval_s = 3
    SYNC_TIMEOUT_S = 3
    MAX_CURRENT_READING_COUNT = 12

    def __init__(self, cluster: Cluster, device_id: str, key: str, bootstrap_nodes: str) -> None:
        self.cluster, self.device_id, self.key, self.key_generation = cluster, device_id, key, 0
        self.bootstrap_nodes = self.nodes = parse_nodes(bootstrap_nodes)
        self.sequence_number, self.has_ended, self.is_interrupted = (0, 0), False, False
        self.is_online, self.is_uploading, self.is_opted_out, self.opt_out_counter = True, True, False, 0
        # The region time of the last sync, and the monotonic times of its request and its reply.
        self.clock: tuple[int, float, float] | None = None
        self.held_command: Json | None = None
        self.end_ms = self.credit_count = 0
        self.next_sync_time = self.upload_deadline = self.resend_probability = 0.0
        self.buffered_readings: dict[int, int] = {}
        self.acknowledged_readings: dict[int, int] = {}
        self.acknowledgement_times: dict[int, float] = {}
        self.curtailed_periods: list[list[Any]] = []
        self.boot_time, self.energy_j, self.energy_time = time.time(), 0.0, time.time()
        self.next_interval_start = math.ceil(self.boot_time / READING_INTERVAL_S) * READING_INTERVAL_S
        self.initialize_transport()
        self.tasks = [
            asyncio.run_coroutine_threadsafe(self.run_task(task), EVENT_LOOP)
            for task in (self.run_transport(), self.run_timers())
        ]

    @abstractmethod
    def initialize_transport(self) -> None:
        ...

    @abstractmethod
    async def run_transport(self) -> None:
        ...

    @abstractmethod
    def advance_transport(self) -> None:
        ...

    @abstractmethod
    def close_sessions(self) -> None:
        ...

    @abstractmethod
    def send_upload(self, first_start: int, values: list[int]) -> None:
        ...

    async def run_task(self, task: Awaitable[None]) -> None:
        try:
            await task
        except Exception:
            self.cluster.record_entry("harness_error", detail=traceback.format_exc())

    @property
    def is_curtailing(self) -> bool:
        return bool(self.curtailed_periods) and self.curtailed_periods[-1][1] is None

    def compute_curtailed_s(self, start_time: float, end_time: float) -> float:
        return math.fsum(
            max(0, min(end_time, end or time.time()) - max(start_time, start)) for start, end, _ in self.curtailed_periods[-20:]
        )

    def record_entry(self, kind: str, host: str | None = None, **fields: Any) -> None:
        self.cluster.record_entry(kind, device_id=self.device_id, node_id=self.cluster.node_by_host.get(host or ""), **fields)

    def set_opt_out(self, is_opted_out: bool) -> None:
        self.is_opted_out, self.opt_out_counter = is_opted_out, self.opt_out_counter + 1
        if is_opted_out:
            self.has_ended = True
            self.end_curtailment()
        self.next_sync_time = 0
        self.record_entry("opt_out", is_opted_out=is_opted_out, counter=self.opt_out_counter)

    def set_online(self, is_online: bool) -> None:
        self.is_online, self.next_sync_time = is_online, 0
        self.record_entry("link", is_online=is_online)

    def reboot_device(self) -> None:
        self.is_interrupted |= self.is_curtailing
        self.end_curtailment()
        self.clock, self.nodes, self.boot_time, self.next_sync_time = None, self.bootstrap_nodes, time.time(), 0
        self.record_entry("reboot")
        self.close_sessions()

    def install_key(self, key: str, key_generation: int, bootstrap_nodes: str) -> None:
        self.key, self.key_generation, self.bootstrap_nodes = key, key_generation, parse_nodes(bootstrap_nodes)
        self.record_entry("key_installed", key_generation=key_generation)
        self.reboot_device()

    def end_curtailment(self) -> None:
        self.held_command = None
        if self.is_curtailing:
            self.curtailed_periods[-1][1] = time.time()
            self.record_entry("curtailment_ended")

    def get_time_bounds(self) -> tuple[float, float]:
        assert self.clock
        region_time_ms, sent_time, received_time = self.clock
        now = time.monotonic()
        return region_time_ms + (now - received_time) * 999 - 1000, region_time_ms + (now - sent_time) * 1001 + 1000

    def get_status(self) -> Json:
        now = time.time()
        self.energy_j += (now - self.energy_time - self.compute_curtailed_s(self.energy_time, now)) * DEVICE_POWER_W
        self.energy_time = now
        return {
            "epoch": self.sequence_number[0],
            "index": self.sequence_number[1],
            "is_curtailing": self.is_curtailing,
            "is_opted_out": self.is_opted_out,
            "opt_out_counter": self.opt_out_counter,
            "uptime_ms": int((now - self.boot_time) * 1000),
            "energy_j": int(self.energy_j),
            "power_w": 0 if self.is_curtailing else DEVICE_POWER_W,
        }

    def create_request_context(self) -> Json:
        return {
            "sent_monotonic": time.monotonic(),
            "sent_time": round(time.time(), 4),
            "number": self.sequence_number,
            "opt_out": [self.is_opted_out, self.opt_out_counter],
        }

    def apply_command(self, command: Json, host: str, request: Json | None = None, **fields: Any) -> None:
        if request:
            fields.update(
                request_sent_time=request["sent_time"], request_number=request["number"], request_opt_out=request["opt_out"]
            )
        self.record_entry("command", host, command=command, key_generation=self.key_generation, **fields)
        number, is_curtailment = (command["epoch"], command["index"]), command["action"] != "release"
        is_resumption = number == self.sequence_number and is_curtailment and not self.held_command and not self.has_ended
        if not is_curtailment and number >= self.sequence_number and self.held_command and not fields.get("is_token"):
            if command.get("event_id") != self.held_command["event_id"]:
                self.end_ms = 0
                self.enforce_lease()
        if (number <= self.sequence_number and not is_resumption) or (is_curtailment and self.is_opted_out):
            return
        if is_curtailment and (not self.clock or self.get_time_bounds()[1] >= command["deliver_by_ms"]):
            self.record_entry("discarded", host, number=number)
            self.next_sync_time = min(self.next_sync_time, time.time() + 0.5)
            return
        self.sequence_number, self.has_ended = number, False
        self.record_entry(
            "applied",
            host,
            number=number,
            action=command["action"],
            event_id=command.get("event_id"),
            is_resumption=is_resumption,
        )
        was_curtailing = self.is_curtailing
        self.is_interrupted &= bool(command.get("start_by_ms")) and not is_resumption
        if is_curtailment:
            if self.held_command and self.held_command["event_id"] != command["event_id"]:
                self.end_curtailment()
            self.held_command, self.end_ms = command, command["expires_at_ms"]
        elif self.is_curtailing:
            self.end_ms = min(self.end_ms, command["release_at_ms"])
        else:
            self.held_command = None
        self.enforce_lease(was_curtailing)
        if request or fields.get("is_token"):
            self.next_sync_time = 0

    def enforce_lease(self, was_curtailing: bool = False) -> None:
        command = self.held_command
        if command and self.clock:
            lower_ms, upper_ms = self.get_time_bounds()
            is_too_late = not (was_curtailing or self.is_curtailing) and 0 < command.get("start_by_ms", 0) <= upper_ms
            if upper_ms >= self.end_ms or is_too_late or self.is_interrupted:
                self.has_ended = True
                self.end_curtailment()
            elif not self.is_curtailing and lower_ms >= command["not_before_ms"]:
                self.curtailed_periods.append([time.time(), None, command["event_id"]])
                self.record_entry("curtailment_started", event_id=command["event_id"])

    def handle_sync_reply(self, reply: Json, request: Json, host: str) -> None:
        if reply["result"] == "current":
            self.clock = (reply["region_time_ms"], request["sent_monotonic"], time.monotonic())
            self.credit_count = reply["credit_reading_count"]
            self.apply_command(reply["desired"], host, request)
            if reply.get("nodes"):
                self.nodes = parse_nodes(reply["nodes"])
            if reply.get("stored_count"):
                self.handle_upload_reply(reply, host)
            EVENT_LOOP.call_later(reply["credit_delay_ms"] / 1000, self.upload_buffer)
        elif reply["result"] != "keepalive":
            self.record_entry(
                reply["result"],
                host,
                nodes=reply.get("nodes"),
                listed_node_ids=[self.cluster.node_by_host.get(node[0]) for node in parse_nodes(reply.get("nodes") or "")],
                held_command=self.held_command,
                end_ms=self.end_ms,
                request_sent_time=request["sent_time"],
                request_number=request["number"],
                key_generation=self.key_generation,
            )
            if reply["result"] == "redirect":
                self.nodes = parse_nodes(reply["nodes"])
                self.close_sessions()

    def handle_upload_reply(self, reply: Json, host: str) -> None:
        self.upload_deadline = 0
        first_start = reply["first_interval_start_ms"] // 1000
        starts = [first_start + index * READING_INTERVAL_S for index in range(reply["stored_count"])]
        values = {start: self.buffered_readings.pop(start) for start in starts if start in self.buffered_readings}
        self.acknowledged_readings.update(values)
        self.acknowledgement_times.update(dict.fromkeys(values, time.time()))
        if values:
            self.record_entry("stored", host, values=values)
        if reply.get("rejection"):
            self.record_entry("rejected", host, reply=reply)

    def upload_buffer(self) -> None:
        if not self.is_uploading or not self.is_online or time.time() < self.upload_deadline:
            return
        starts, source = sorted(self.buffered_readings), self.buffered_readings
        if len(starts) > self.MAX_CURRENT_READING_COUNT:
            starts = starts[: min(self.credit_count, 200)]
        elif starts and self.carries_readings and len(starts) < 3:
            return
        elif not starts and self.acknowledged_readings and random.random() < self.resend_probability:
            source = self.acknowledged_readings
            offset = random.randrange(len(source))
            starts = sorted(source)[offset : offset + random.randint(1, self.MAX_CURRENT_READING_COUNT)]
        if starts:
            self.upload_deadline = time.time() + 2
            self.send_upload(starts[0], [source[start] for start in starts])

    async def run_timers(self) -> None:
        await asyncio.sleep(random.random())
        while True:
            await asyncio.sleep(0.2)
            self.enforce_lease()
            while (end := self.next_interval_start + READING_INTERVAL_S) <= time.time():
                energy_wh = round(
                    (READING_INTERVAL_S - self.compute_curtailed_s(self.next_interval_start, end)) * DEVICE_POWER_W / 3600
                )
                self.buffered_readings[self.next_interval_start] = energy_wh
                self.record_entry("measured", start=self.next_interval_start, energy_wh=energy_wh)
                self.next_interval_start = end
            self.advance_transport()


def encode_varints(*values: int) -> bytes:
    encoded = bytearray()
    for value in values:
        while value > 127:
            encoded.append(value & 127 | 128)
            value >>= 7
        encoded.append(value)
    return bytes(encoded)
