"""An OCPP charger of 7.2 kW with a vehicle that is never full. It records each profile that it receives."""

import asyncio
import base64
import json
import math
import os
import random
import time
import traceback
from collections.abc import Sequence
from typing import Any

from charger_profiles import MIN_AMPERES, RATED_AMPERES, Profile, ProfileStore
from cluster import Cluster
from server_cluster import format_time
from device import EVENT_LOOP
from history import Json, READING_INTERVAL_S, parse_time

VOLTAGE = 240
MODEL = {"vendor": "Test", "model": "Charger", "firmware": "1"}
CALL_TIMEOUT_S = 20
TEXT, CLOSE, PING, PONG = 1, 8, 9, 10
TRANSACTION_ID_201 = "1"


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
    def __init__(
        self,
        cluster: Cluster,
        device_id: str,
        key: str,
        process_ids: list[str],
        version: str = "ocpp1.6",
        installed_profiles: Sequence[Profile] = (),
        stays_suspended: bool = False,
    ) -> None:
        """With stays_suspended, only a higher limit ends a suspension that a limit of 0 A has caused."""
        self.cluster, self.device_id, self.key, self.process_ids = cluster, device_id, key, process_ids
        self.version, self.is_version_16, self.stays_suspended = version, version == "ocpp1.6", stays_suspended
        self.profiles, self.installed_profiles = ProfileStore(installed_profiles), ProfileStore(installed_profiles)
        self.amperes, self.is_suspended = self.profiles.compute_amperes(time.time()), False
        self.transaction_id: int | None = None
        self.start_time = format_time(time.time())
        self.registers: dict[int, int] = {}  # By boundary.
        self.acknowledgement_times: dict[int, float] = {}
        self.limited_times: list[float] = []  # When the connector's profile was below the charger's own limit.
        self.excess_times: list[float] = []
        self.energy_wh, self.metered_s = 1000.0, math.floor(time.time())
        self.queued_samples: list[Json] = []
        self.queued_calls: list[tuple[str, Json]] = []
        self.pending_call: tuple[str, float, int] | None = None  # Its identifier, send time and number of queued samples.
        self.writer: asyncio.StreamWriter | None = None
        self.process_id, self.has_connected = "", False
        self.tasks = [asyncio.run_coroutine_threadsafe(task, EVENT_LOOP) for task in (self.run_connections(), self.run_timers())]

    def record_entry(self, kind: str, **fields: Any) -> None:
        self.cluster.record_entry(kind, equipment_id=self.device_id, process_id=self.process_id, **fields)

    def apply_profiles(self) -> None:
        now = time.time()
        limit, own_limit = self.profiles.compute_amperes(now), self.installed_profiles.compute_amperes(now)
        was_suspended = self.is_suspended
        if self.profiles.find_amperes("TxProfile", now) is not None or not self.stays_suspended:
            self.is_suspended = limit < MIN_AMPERES
        self.amperes = 0 if self.is_suspended else limit
        if limit != own_limit:
            (self.limited_times if limit < own_limit else self.excess_times).append(now)
        if self.is_suspended != was_suspended:
            self.queued_calls.append(self.create_call("StatusNotification" if self.is_version_16 else "TransactionEvent"))

    def create_sample(self, context: str) -> Json:
        values = {"Energy.Active.Import.Register": self.energy_wh, "Power.Active.Import": self.amperes * VOLTAGE}
        return {
            "timestamp": format_time(self.metered_s),
            "sampledValue": [
                {"measurand": name, "context": context, "value": str(round(value)) if self.is_version_16 else round(value)}
                for name, value in values.items()
            ],
        }

    def create_meter_values(self, samples: list[Json]) -> Json:
        if not self.is_version_16:
            return {"evseId": 1, "meterValue": samples}
        return {"connectorId": 1, "meterValue": samples} | ({"transactionId": self.transaction_id} if self.transaction_id else {})

    def create_call(self, action: str) -> tuple[str, Json]:
        state = "SuspendedEVSE" if self.is_suspended else "Charging"
        names = ("chargePointVendor", "chargePointModel") if self.is_version_16 else ("vendorName", "model")
        model: Json = dict(zip((*names, "firmwareVersion"), MODEL.values()))
        payloads: dict[str, Json] = {
            "BootNotification": model if self.is_version_16 else {"reason": "PowerUp", "chargingStation": model},
            "StartTransaction": {"connectorId": 1, "idTag": "owner", "meterStart": 1000, "timestamp": self.start_time},
            "StatusNotification": {"connectorId": 1, "errorCode": "NoError", "status": state},
            "TransactionEvent": {
                "eventType": "Updated",
                "timestamp": format_time(time.time()),
                "triggerReason": "ChargingStateChanged",
                "seqNo": int(time.time()),
                "evse": {"id": 1},
                "transactionInfo": {"transactionId": TRANSACTION_ID_201, "chargingState": state},
            },
            "MeterValues": self.create_meter_values([self.create_sample("Trigger")]),
        }
        return action, payloads.get(action, {})

    def is_own_transaction(self, request: Json) -> bool:
        """Returns whether a SetChargingProfile is for the running transaction, which only 1.6 need not name."""
        if self.is_version_16:
            return bool(request["csChargingProfiles"].get("transactionId", self.transaction_id) == self.transaction_id)
        return bool(request["chargingProfile"].get("transactionId") == TRANSACTION_ID_201)

    def answer_call(self, action: str, payload: Json) -> Json:
        if action == "SetChargingProfile":
            profile = Profile.parse_request(payload)
            if profile.purpose == "TxProfile" and not self.is_own_transaction(payload):
                return {"status": "Rejected"}
            if not self.profiles.try_store(profile, may_replace=self.is_version_16):
                return {"status": "Rejected"}
            schedule = {"start": profile.start, "end": profile.end, "amperes": profile.amperes}
            self.record_entry("equipment_command", schedule=schedule if profile.amperes < RATED_AMPERES else None)
        elif action == "ClearChargingProfile":
            self.record_entry("equipment_command", schedule=None)
            is_removed = self.profiles.try_remove(payload["id" if self.is_version_16 else "chargingProfileId"])
            return {"status": "Accepted" if is_removed else "Unknown"}
        elif action == "GetCompositeSchedule":
            start = int(time.time())
            periods = {"chargingRateUnit": "A", "chargingSchedulePeriod": self.profiles.list_periods(start, payload["duration"])}
            if self.is_version_16:
                return {"status": "Accepted", "scheduleStart": format_time(start), "chargingSchedule": periods}
            return {"status": "Accepted", "schedule": {"scheduleStart": format_time(start), **periods}}
        elif action == "GetConfiguration":
            return {"unknownKey": payload.get("key", [])}
        elif action == "GetVariables":
            values = dict(zip(("VendorName", "Model", "FirmwareVersion"), MODEL.values()))
            results = [(item, values.get(item["variable"]["name"])) for item in payload["getVariableData"]]
            return {
                "getVariableResult": [
                    item
                    | (
                        {"attributeStatus": "Accepted", "attributeValue": value}
                        if value
                        else {"attributeStatus": "UnknownVariable"}
                    )
                    for item, value in results
                ]
            }
        elif action == "TriggerMessage":
            self.queued_calls.append(self.create_call(payload["requestedMessage"]))
        return {"status": "Accepted"}

    def handle_message(self, writer: asyncio.StreamWriter, message: list[Any]) -> None:
        if message[0] == 2:
            writer.write(encode_frame(TEXT, json.dumps([3, message[1], self.answer_call(*message[2:])]).encode()))
            self.apply_profiles()
        elif self.pending_call and message[1] == self.pending_call[0]:
            if message[0] == 3:
                self.transaction_id = message[2].get("transactionId", self.transaction_id)
            if message[0] == 3 and (sample_count := self.pending_call[2]):
                for sample in self.queued_samples[:sample_count]:
                    self.acknowledgement_times.setdefault(int(parse_time(sample["timestamp"])), time.time())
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
                self.energy_wh, self.metered_s = self.energy_wh + self.amperes * VOLTAGE / 3600, self.metered_s + 1
                if self.metered_s % READING_INTERVAL_S == 0:
                    self.queued_samples.append(self.create_sample("Sample.Clock"))
                    self.registers[self.metered_s] = round(self.energy_wh)
                    self.record_entry("register", boundary=self.metered_s, register_wh=round(self.energy_wh))
            self.apply_profiles()
            if self.pending_call and time.time() > self.pending_call[1] + CALL_TIMEOUT_S:
                self.close_connection()
            elif self.writer and not self.pending_call and (self.queued_calls or self.queued_samples):
                samples = [] if self.queued_calls else self.queued_samples[:50]
                call = ("MeterValues", self.create_meter_values(samples)) if samples else self.queued_calls.pop(0)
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
                        f"Sec-WebSocket-Protocol: {self.version}\r\nAuthorization: Basic {login}\r\n\r\n".encode()
                    )
                    status = int((await reader.readuntil(b"\r\n\r\n")).split()[1])
                self.record_entry("charger_login", http_status=status)
                if status != 101:
                    continue
                actions = ["BootNotification"] * (not self.has_connected)
                actions += ["StartTransaction"] * (self.is_version_16 and not self.transaction_id)
                actions += ["StatusNotification" if self.is_version_16 else "TransactionEvent"]
                actions += ["MeterValues"] * self.has_connected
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
