"""An OCPP 1.6J charger of 7.2 kW with a vehicle that is never full. It records each profile that it receives."""

import asyncio
import base64
import json
import math
import os
import random
import time
import traceback
from typing import Any

from cluster import Cluster
from server_cluster import format_time
from device import EVENT_LOOP
from history import Json, READING_INTERVAL_S, parse_time

RATED_AMPERES, VOLTAGE = 30, 240
MODEL = {"vendor": "Test", "model": "Charger", "firmware": "1"}
CALL_TIMEOUT_S = 20
TEXT, CLOSE, PING, PONG = 1, 8, 9, 10


def encode_frame(opcode: int, payload: bytes) -> bytes:
    """Returns a WebSocket frame whose masking key is zero."""
    length = bytes([0x80 | len(payload)]) if len(payload) < 126 else b"\xfe" + len(payload).to_bytes(2)
    return bytes([0x80 | opcode]) + length + bytes(4) + payload


async def read_frame(reader: asyncio.StreamReader) -> tuple[int, bytes]:
    header, length = await reader.readexactly(2)
    if length >= 126:
        length = int.from_bytes(await reader.readexactly(2 if length == 126 else 8))
    return header & 15, await reader.readexactly(length)


class Charger:
    def __init__(self, cluster: Cluster, device_id: str, key: str, process_ids: list[str]) -> None:
        self.cluster, self.device_id, self.key, self.process_ids = cluster, device_id, key, process_ids
        self.profile: Json | None = None
        self.energy_wh, self.metered_s = 1000.0, math.floor(time.time())
        self.queued_samples: list[Json] = []
        self.queued_calls: list[tuple[str, Json]] = []
        self.pending_call: tuple[str, float, int] | None = None  # Its identifier, send time and number of queued samples.
        self.writer: asyncio.StreamWriter | None = None
        self.process_id, self.has_connected = "", False
        self.tasks = [asyncio.run_coroutine_threadsafe(task, EVENT_LOOP) for task in (self.run_connections(), self.run_timers())]

    def record_entry(self, kind: str, **fields: Any) -> None:
        self.cluster.record_entry(kind, equipment_id=self.device_id, process_id=self.process_id, **fields)

    def get_amperes(self) -> float:
        profile = self.profile
        return float(profile["amperes"] if profile and profile["start"] <= self.metered_s < profile["end"] else RATED_AMPERES)

    def create_sample(self, context: str) -> Json:
        values = {"Energy.Active.Import.Register": self.energy_wh, "Power.Active.Import": self.get_amperes() * VOLTAGE}
        return {
            "timestamp": format_time(self.metered_s),
            "sampledValue": [
                {"measurand": name, "context": context, "value": str(round(value))} for name, value in values.items()
            ],
        }

    def create_call(self, action: str) -> tuple[str, Json]:
        payloads: dict[str, Json] = {
            "BootNotification": dict(zip(("chargePointVendor", "chargePointModel", "firmwareVersion"), MODEL.values())),
            "StatusNotification": {"connectorId": 1, "errorCode": "NoError", "status": "Charging"},
            "MeterValues": {"connectorId": 1, "meterValue": [self.create_sample("Trigger")]},
        }
        return action, payloads.get(action, {})

    def answer_call(self, action: str, payload: Json) -> Json:
        if action == "SetChargingProfile":
            fields = payload["csChargingProfiles"]
            self.profile = {
                "start": parse_time(fields["validFrom"]),
                "end": parse_time(fields["validTo"]),
                "amperes": min(RATED_AMPERES, fields["chargingSchedule"]["chargingSchedulePeriod"][0]["limit"]),
            }
            self.record_entry("equipment_command", schedule=self.profile if self.profile["amperes"] < RATED_AMPERES else None)
        elif action == "ClearChargingProfile":
            status, self.profile = "Accepted" if self.profile else "Unknown", None
            self.record_entry("equipment_command", schedule=None)
            return {"status": status}
        elif action == "GetConfiguration":
            return {"unknownKey": payload.get("key", [])}
        elif action == "TriggerMessage":
            self.queued_calls.append(self.create_call(payload["requestedMessage"]))
        return {"status": "Accepted"}

    def handle_message(self, writer: asyncio.StreamWriter, message: list[Any]) -> None:
        if message[0] == 2:
            writer.write(encode_frame(TEXT, json.dumps([3, message[1], self.answer_call(*message[2:])]).encode()))
        elif self.pending_call and message[1] == self.pending_call[0]:
            if message[0] == 3 and (sample_count := self.pending_call[2]):
                self.record_entry("samples_stored", until=parse_time(self.queued_samples[sample_count - 1]["timestamp"]))
                # The charger sometimes sends acknowledged samples again.
                del self.queued_samples[: sample_count * (random.random() < 0.9)]
            self.pending_call = None

    def close_connection(self) -> None:
        if self.writer:
            self.writer.transport.abort()

    async def run_timers(self) -> None:
        while True:
            await asyncio.sleep(0.2)
            while self.metered_s + 1 <= time.time():
                self.energy_wh, self.metered_s = self.energy_wh + self.get_amperes() * VOLTAGE / 3600, self.metered_s + 1
                if self.metered_s % READING_INTERVAL_S == 0:
                    self.queued_samples.append(self.create_sample("Sample.Clock"))
                    self.record_entry("register", boundary=self.metered_s, register_wh=round(self.energy_wh))
            if self.pending_call and time.time() > self.pending_call[1] + CALL_TIMEOUT_S:
                self.close_connection()
            elif self.writer and not self.pending_call and (self.queued_calls or self.queued_samples):
                samples = [] if self.queued_calls else self.queued_samples[:50]
                call = ("MeterValues", {"connectorId": 1, "meterValue": samples}) if samples else self.queued_calls.pop(0)
                self.pending_call = (os.urandom(8).hex(), time.time(), len(samples))
                self.writer.write(encode_frame(TEXT, json.dumps([2, self.pending_call[0], *call]).encode()))

    async def run_connections(self) -> None:
        login = base64.b64encode(f"{self.device_id}:{self.key}".encode()).decode()
        while True:
            await asyncio.sleep(random.uniform(0.5, 3))
            self.process_id, writer = random.choice(self.process_ids), None
            host, port = self.cluster.hosts[self.process_id], self.cluster.ports[self.process_id]
            try:
                async with asyncio.timeout(10):
                    reader, writer = await asyncio.open_connection(host, port, ssl=self.cluster.tls_context)
                    writer.write(
                        f"GET /ocpp/{self.device_id} HTTP/1.1\r\nHost: {host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
                        f"Sec-WebSocket-Key: {base64.b64encode(os.urandom(16)).decode()}\r\nSec-WebSocket-Version: 13\r\n"
                        f"Sec-WebSocket-Protocol: ocpp1.6\r\nAuthorization: Basic {login}\r\n\r\n".encode()
                    )
                    status = int((await reader.readuntil(b"\r\n\r\n")).split()[1])
                self.record_entry("charger_login", http_status=status)
                if status != 101:
                    continue
                actions = (
                    ["StatusNotification", "MeterValues"] if self.has_connected else ["BootNotification", "StatusNotification"]
                )
                self.writer, self.queued_calls, self.has_connected = writer, list(map(self.create_call, actions)), True
                while (frame := await read_frame(reader))[0] != CLOSE:
                    if frame[0] == PING:
                        writer.write(encode_frame(PONG, frame[1]))
                    elif frame[0] == TEXT:
                        self.handle_message(writer, json.loads(frame[1]))
            except (OSError, EOFError):
                pass
            except Exception:
                self.cluster.record_entry("harness_error", detail=traceback.format_exc())
            finally:
                self.writer = self.pending_call = None
                if writer:
                    writer.transport.abort()
