"""Devices that record when they were curtailed, and which of their readings were acknowledged."""

import asyncio
import json
import math
import random
import struct
import threading
import time

from harness import HOST, READING_INTERVAL_S

MQTT_PORT_OFFSET = 6
POWER_W = 3600  # 0 W while curtailed.
EVENT_LOOP = asyncio.new_event_loop()
threading.Thread(target=EVENT_LOOP.run_forever, daemon=True).start()


def encode_string(text):
    return struct.pack(">H", len(text.encode())) + text.encode()


def encode_packet(header, body):
    length, encoded = len(body), bytearray([header])
    while True:
        length, digit = divmod(length, 128)
        encoded.append(digit | (128 if length else 0))
        if not length:
            return bytes(encoded) + body


async def read_packet(reader):
    header, length, shift = (await reader.readexactly(1))[0], 0, 0
    while True:
        digit = (await reader.readexactly(1))[0]
        length, shift = length | (digit & 127) << shift, shift + 7
        if digit < 128:
            return header, await reader.readexactly(length)


class Device:
    """An MQTT 3.1.1 water heater, written from docs/reference/device-protocol.md."""

    SYNC_INTERVAL_S = 3
    SYNC_TIMEOUT_S = 5
    RESEND_PROBABILITY = 0.1
    MAX_CURRENT_READING_COUNT = 12

    def __init__(self, cluster, device_id, key, region, sends_status):
        self.cluster, self.device_id, self.key = cluster, device_id, key
        self.bootstrap_ports = self.ports = [cluster.ports[node_id] + MQTT_PORT_OFFSET for node_id in cluster.node_ids[region]]
        self.sequence_number, self.has_ended = (0, 0), False
        self.is_online, self.sends_status = True, sends_status
        self.applied_numbers = []  # Tuples (time, sequence_number).
        self.clock = self.held_command = self.writer = self.port = None
        self.end_ms = self.next_sync_time = self.credit_count = 0
        self.pending_syncs, self.buffered_readings, self.acknowledged_readings = {}, {}, {}
        self.curtailed_periods = []  # Lists [start_time, end_time or None, event_id].
        self.boot_time = time.time()
        self.next_interval_start = math.ceil(self.boot_time / READING_INTERVAL_S) * READING_INTERVAL_S
        self.tasks = [asyncio.run_coroutine_threadsafe(task, EVENT_LOOP) for task in (self.run_connections(), self.run_timers())]

    @property
    def is_curtailing(self):
        return bool(self.curtailed_periods) and self.curtailed_periods[-1][1] is None

    def compute_curtailed_s(self, start_time, end_time):
        return sum(max(0, min(end_time, end or time.time()) - max(start_time, start)) for start, end, _ in self.curtailed_periods)

    def upload_readings(self, first_start, values):
        readings = [{"energy_wh": value} for value in values]
        for offset, reading in enumerate(readings if self.sends_status else []):
            start = first_start + offset * READING_INTERVAL_S
            end = start + READING_INTERVAL_S
            epoch, index = max((number for applied_time, number in self.applied_numbers if applied_time <= end), default=(0, 0))
            reading.update(curtailed_s=round(self.compute_curtailed_s(start, end)), epoch=epoch, index=index)
        self.publish_message(
            "readings", {"interval_s": READING_INTERVAL_S, "first_interval_start_ms": first_start * 1000, "readings": readings}
        )

    def stop_device(self):
        self.end_curtailment()
        self.is_online = False
        for task in self.tasks:
            task.cancel()

    def close_connection(self):
        if self.writer:
            self.writer.transport.abort()
            self.writer = None

    def end_curtailment(self):
        self.held_command = None
        if self.is_curtailing:
            self.curtailed_periods[-1][1] = time.time()

    def get_time_bounds(self):
        region_time_ms, sent_time, received_time = self.clock
        now = time.monotonic()
        return region_time_ms + (now - received_time) * 999 - 1000, region_time_ms + (now - sent_time) * 1001 + 1000

    def get_status(self):
        uptime_s = time.time() - self.boot_time
        return {
            "epoch": self.sequence_number[0],
            "index": self.sequence_number[1],
            "is_curtailing": self.is_curtailing,
            "is_opted_out": False,
            "opt_out_counter": 0,
            "uptime_ms": int(uptime_s * 1000),
            "energy_j": int((uptime_s - self.compute_curtailed_s(0, math.inf)) * POWER_W),
            "power_w": 0 if self.is_curtailing else POWER_W,
        }

    def publish_message(self, topic, payload):
        if self.writer:
            self.writer.write(
                encode_packet(0x30, encode_string(f"devices/{self.device_id}/up/{topic}") + json.dumps(payload).encode())
            )

    def apply_command(self, command, request_sent_time=None):
        number, is_curtailment = (command["epoch"], command["index"]), command["action"] != "release"
        is_resumption = number == self.sequence_number and is_curtailment and not self.held_command and not self.has_ended
        if number <= self.sequence_number and not is_resumption:
            return
        if is_curtailment and (not self.clock or self.get_time_bounds()[1] >= command["deliver_by_ms"]):
            self.next_sync_time = 0
            return
        self.sequence_number, self.has_ended = number, False
        self.applied_numbers.append((time.time(), number))
        if is_curtailment:
            if self.held_command and self.held_command["event_id"] != command["event_id"]:
                self.end_curtailment()
            self.held_command, self.end_ms = command, command["expires_at_ms"]
        elif self.is_curtailing:
            self.end_ms = min(self.end_ms, command["release_at_ms"])
        else:
            self.held_command = None
        self.enforce_lease()
        if request_sent_time:
            self.next_sync_time = 0

    def enforce_lease(self):
        command = self.held_command
        if command and self.clock:
            lower_ms, upper_ms = self.get_time_bounds()
            if upper_ms >= self.end_ms:
                self.has_ended = True
                self.end_curtailment()
            elif not self.is_curtailing and lower_ms >= command["not_before_ms"]:
                self.curtailed_periods.append([time.time(), None, command["event_id"]])

    def handle_message(self, topic, payload):
        if topic == "desired":
            self.apply_command(payload)
            self.publish_message("confirm", self.get_status())
        elif topic == "sync" and payload["request_id"] in self.pending_syncs:
            sent_monotonic, sent_time = self.pending_syncs.pop(payload["request_id"])
            if payload["result"] == "current":
                self.pending_syncs.clear()
                self.clock = (payload["region_time_ms"], sent_monotonic, time.monotonic())
                self.credit_count = payload["credit_reading_count"]
                self.apply_command(payload["desired"], sent_time)
                EVENT_LOOP.call_later(payload["credit_delay_ms"] / 1000, self.upload_buffer)
            else:
                if payload["result"] == "redirect":
                    self.ports = [int(address.rsplit("/", 1)[1]) for address in payload["nodes"].split()]
                self.close_connection()
        elif topic == "readings":
            for index in range(payload["stored_count"]):
                start = payload["first_interval_start_ms"] // 1000 + index * READING_INTERVAL_S
                if start in self.buffered_readings:
                    self.acknowledged_readings[start] = self.buffered_readings.pop(start)

    def upload_buffer(self):
        starts = sorted(self.buffered_readings)
        if len(starts) > self.MAX_CURRENT_READING_COUNT:
            starts = starts[: self.credit_count]
        if starts:
            self.upload_readings(starts[0], [self.buffered_readings[start] for start in starts])
        elif self.acknowledged_readings and not self.buffered_readings and random.random() < self.RESEND_PROBABILITY:
            starts = sorted(self.acknowledged_readings)[-random.randint(1, self.MAX_CURRENT_READING_COUNT) :]
            self.upload_readings(starts[0], [self.acknowledged_readings[start] for start in starts])

    async def run_timers(self):
        while True:
            await asyncio.sleep(0.1)
            self.enforce_lease()
            now = time.time()
            while (end := self.next_interval_start + READING_INTERVAL_S) <= now:
                energy_wh = (READING_INTERVAL_S - self.compute_curtailed_s(self.next_interval_start, end)) * POWER_W / 3600
                self.buffered_readings[self.next_interval_start], self.next_interval_start = round(energy_wh), end
            if not self.is_online or any(now - sent > self.SYNC_TIMEOUT_S for _, sent in self.pending_syncs.values()):
                self.pending_syncs.clear()
                self.close_connection()
            elif self.writer and now >= self.next_sync_time:
                request_id, self.next_sync_time = random.getrandbits(31), now + self.SYNC_INTERVAL_S
                self.pending_syncs[request_id] = (time.monotonic(), round(now, 3))
                self.publish_message(
                    "sync", {**self.get_status(), "request_id": request_id, "buffered_reading_count": len(self.buffered_readings)}
                )

    async def run_connections(self):
        failure_count = 0
        while True:
            await asyncio.sleep(random.uniform(0.3, 1))
            if not self.is_online:
                continue
            if failure_count >= 2 * len(self.ports):
                self.ports, failure_count = self.bootstrap_ports, 0
            self.port, writer = random.choice(self.ports), None
            failure_count += 1
            try:
                async with asyncio.timeout(self.SYNC_TIMEOUT_S):
                    reader, writer = await asyncio.open_connection(HOST, self.port, ssl=self.cluster.tls_context)
                    login = b"".join(map(encode_string, (self.device_id, self.device_id, self.key)))
                    writer.write(encode_packet(0x10, encode_string("MQTT") + bytes([4, 0xC2, 0, 60]) + login))
                    return_code = (await read_packet(reader))[1][1]
                    if return_code:
                        continue
                    writer.write(encode_packet(0x82, b"\0\1" + encode_string(f"devices/{self.device_id}/down/#") + b"\0"))
                    await read_packet(reader)
                self.pending_syncs.clear()
                self.writer, self.next_sync_time, failure_count = writer, 0, 0
                while True:
                    header, body = await read_packet(reader)
                    if header >> 4 == 3:
                        topic_end = 2 + struct.unpack(">H", body[:2])[0]
                        self.handle_message(body[2:topic_end].decode().rsplit("/", 1)[1], json.loads(body[topic_end:]))
            except (OSError, EOFError):
                pass
            finally:
                self.writer = None
                if writer:
                    writer.transport.abort()
