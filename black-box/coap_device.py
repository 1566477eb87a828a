"""A device that uses CoAP with OSCORE."""

import hmac
import os
import random
import socket
import time
from collections.abc import Callable
from typing import Any

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.ciphers.aead import AESCCM
from cryptography.hazmat.primitives.keywrap import InvalidUnwrap, aes_key_unwrap

from device import Device, EVENT_LOOP, Node, encode_varints
from history import Json, READING_INTERVAL_S

ACTIONS: list[tuple[str, list[str]]] = [
    ("release", ["release_at_ms"]),
    ("setpoint_offset", ["offset_tenths_celsius"]),
    ("cycling", ["off_percent", "period_s"]),
    ("water_heater_shed", []),
    ("battery_discharge", ["power_w"]),
    ("charging_limit", ["limit_w"]),
]


def encode_zigzag(value: int) -> int:
    return value * 2 if value >= 0 else -value * 2 - 1


class PayloadReader:
    def __init__(self, data: bytes) -> None:
        self.data, self.offset = data, 0

    def has_remaining(self) -> bool:
        return self.offset < len(self.data)

    def read_varint(self) -> int:
        value = shift = 0
        while True:
            digit = self.data[self.offset]
            value, shift, self.offset = value | (digit & 127) << shift, shift + 7, self.offset + 1
            if digit < 128:
                return value

    def read_string(self) -> str:
        length = self.read_varint()
        self.offset += length
        return self.data[self.offset - length : self.offset].decode()

    def read_fields(self, *names: str) -> Json:
        return {name: self.read_varint() for name in names}

    def read_command(self) -> Json:
        command = {**self.read_fields("epoch", "index"), "event_id": self.read_string(), "event_revision": self.read_varint()}
        command["action"], parameter_names = ACTIONS[self.read_varint()]
        return command | self.read_fields(
            *parameter_names,
            "comfort_minimum_tenths",
            "comfort_maximum_tenths",
            "not_before_ms",
            "expires_at_ms",
            "deliver_by_ms",
        )

    def read_start_by(self) -> Json:
        return self.read_fields("start_by_ms") if self.has_remaining() else {}

    def read_push(self) -> Json:
        return self.read_command() | self.read_start_by()

    def read_reply(self) -> Json:
        code = self.read_varint()
        if code == 0:
            reply: Json = {
                "result": "current",
                "region_time_ms": self.read_varint(),
                "desired": self.read_command(),
                **self.read_fields("credit_reading_count", "credit_delay_ms"),
                "nodes": self.read_string(),
            }
            for names in (["request_interval_ms"], ["stored_count", "first_interval_start_ms"]):
                if self.has_remaining():
                    reply |= self.read_fields(*names)
            reply["desired"] |= self.read_start_by()
            return reply
        if code <= 3:
            return {
                "result": ("keepalive", "redirect", "unavailable")[code - 1],
                "nodes": self.read_string() if code == 2 else None,
            }
        return {
            "result": "upload",
            **self.read_fields(
                "first_interval_start_ms",
                "stored_count",
                "credit_reading_count",
                "credit_delay_ms",
                *(["rejection", "rejected_count"] if code == 5 else []),
            ),
        }


def parse_coap(datagram: bytes, offset: int = 0) -> tuple[int, bytes, dict[int, bytes], bytes]:
    """Returns (code, token, options by number, payload). offset=1 parses an OSCORE plaintext."""
    code, token = (datagram[0], b"") if offset else (datagram[1], datagram[4 : 4 + (datagram[0] & 15)])
    offset, number, options = offset or 4 + len(token), 0, {}
    while offset < len(datagram) and datagram[offset] != 255:
        values, offset = [datagram[offset] >> 4, datagram[offset] & 15], offset + 1
        for index in (0, 1):
            if values[index] == 13:
                values[index], offset = datagram[offset] + 13, offset + 1
        number += values[0]
        options[number], offset = datagram[offset : offset + values[1]], offset + values[1]
    return code, token, options, datagram[offset + 1 :]


class OscoreContext:
    def __init__(self, key: str, sender_id: bytes, recipient_id: bytes, id_context: bytes, salt: bytes = b"") -> None:
        self.sender_id, self.recipient_id, self.id_context, self.partial_iv = sender_id, recipient_id, id_context, 0
        self.pseudorandom_key = hmac.digest(salt, bytes.fromhex(key), "sha256")
        self.sender_cipher, self.recipient_cipher = (
            AESCCM(self.derive_bytes(name, b"Key", 16), 8) for name in (sender_id, recipient_id)
        )
        self.common_iv = int.from_bytes(self.derive_bytes(b"", b"IV", 13))
        self.received_partial_ivs: set[bytes] = set()

    def derive_bytes(self, identifier: bytes, label: bytes, length: int) -> bytes:
        info = (
            bytes([0x85, 0x40 + len(identifier)])
            + identifier
            + b"\x58\x18"
            + self.id_context
            + bytes([10, 0x60 + len(label)])
            + label
            + bytes([length])
        )
        return hmac.digest(self.pseudorandom_key, info + b"\1", "sha256")[:length]

    def compute_nonce(self, identifier: bytes, partial_iv: bytes) -> bytes:
        return (
            int.from_bytes(bytes([len(identifier)]) + identifier.rjust(7, b"\0") + partial_iv.rjust(5, b"\0")) ^ self.common_iv
        ).to_bytes(13)

    @staticmethod
    def compute_aad(identifier: bytes, partial_iv: bytes) -> bytes:
        external = (
            b"\x85\1\x81\x0a"
            + bytes([0x40 + len(identifier)])
            + identifier
            + bytes([0x40 + len(partial_iv)])
            + partial_iv
            + b"\x40"
        )
        return b"\x83\x68Encrypt0\x40" + bytes([0x40 + len(external)]) + external

    def protect_request(self, token: bytes, path: bytes, payload: bytes) -> tuple[bytes, bytes]:
        self.partial_iv += 1
        partial_iv = self.partial_iv.to_bytes((self.partial_iv.bit_length() + 7) // 8)
        ciphertext = self.sender_cipher.encrypt(
            self.compute_nonce(self.sender_id, partial_iv),
            bytes([2, 0xB0 + len(path)]) + path + b"\xff" + payload,
            self.compute_aad(self.sender_id, partial_iv),
        )
        option = bytes([0x18 | len(partial_iv)]) + partial_iv + b"\x18" + self.id_context + self.sender_id
        return (
            partial_iv,
            bytes([0x50 | len(token), 2])
            + os.urandom(2)
            + token
            + bytes([0x9D, len(option) - 13])
            + option
            + b"\xff"
            + ciphertext,
        )


class CoapDevice(Device):
    """Keeps a primary and a standby session. Its link loses, duplicates and delays datagrams in both directions."""

    loss_probability, duplicate_probability, delay_probability, max_delay_s = 0.0, 0.0, 0.0, 0.0

    def initialize_transport(self) -> None:
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setblocking(False)
        self.carries_readings = random.random() < 0.6
        self.sessions: dict[str, list[OscoreContext]] = {}
        self.requests: dict[bytes, Json] = {}
        self.selected_nodes: list[Node] = []
        self.failure_count = self.turn = 0
        self.answer_deadline = self.arrival_time = 0.0

    async def run_transport(self) -> None:
        EVENT_LOOP.add_reader(self.socket, self.receive_datagram)

    def close_sessions(self) -> None:
        self.sessions, self.requests, self.selected_nodes, self.answer_deadline = {}, {}, [], 0
        self.next_sync_time = time.time() + 0.3

    def pass_link(self, function: Callable[..., None], *arguments: Any) -> None:
        if self.is_online and random.random() >= self.loss_probability:
            for _ in range(1 + (random.random() < self.duplicate_probability)):
                if random.random() < self.delay_probability:
                    EVENT_LOOP.call_later(self.max_delay_s * random.random() ** 3, function, *arguments)
                else:
                    function(*arguments)

    def write_datagram(self, datagram: bytes, address: tuple[str, int]) -> None:
        try:
            self.socket.sendto(datagram, address)
        except OSError:
            pass

    def receive_datagram(self) -> None:
        try:
            datagram, address = self.socket.recvfrom(2000)
        except OSError:
            return
        self.pass_link(self.handle_datagram, datagram, address, round(time.time(), 4))

    def encode_status(self) -> bytes:
        status = self.get_status()
        return encode_varints(
            status["epoch"],
            status["index"],
            status["is_curtailing"] + 2 * status["is_opted_out"],
            status["opt_out_counter"],
            encode_zigzag(status["energy_j"]),
            status["uptime_ms"],
            encode_zigzag(status["power_w"]),
        )

    @staticmethod
    def encode_chunk(first_start: int, values: list[int]) -> bytes:
        deltas = [2 * encode_zigzag(value - previous) for value, previous in zip(values, [0, *values])]
        return encode_varints(1, READING_INTERVAL_S, first_start, len(values), *deltas)

    def send_protected(self, node: Node, path: bytes, payload: bytes, is_backlog: bool = False) -> None:
        context, token = self.sessions[node[0]][is_backlog], os.urandom(6)
        partial_iv, datagram = context.protect_request(token, path, payload)
        self.requests[token] = {**self.create_request_context(), "context": context, "partial_iv": partial_iv, "node": node}
        self.pass_link(self.write_datagram, datagram, (node[0], node[2 if is_backlog else 1]))

    def send_upload(self, first_start: int, values: list[int]) -> None:
        if self.selected_nodes and self.selected_nodes[0][0] in self.sessions:
            self.send_protected(
                self.selected_nodes[0],
                b"readings",
                self.encode_chunk(first_start, values),
                len(values) > self.MAX_CURRENT_READING_COUNT,
            )

    def send_sync(self, node: Node) -> None:
        is_primary = node == self.selected_nodes[0]
        if node[0] not in self.sessions:
            token, is_curtailed = os.urandom(6), bool(self.held_command)
            payload = (bytes([1, len(self.device_id)]) + self.device_id.encode() + bytes([3 if is_curtailed else 0])).ljust(
                48, b"\0"
            )
            self.requests[token] = {**self.create_request_context(), "node": node}
            self.pass_link(self.write_datagram, b"\x56\x02" + os.urandom(2) + token + b"\xb5hello\xff" + payload, node[:2])
            return
        payload = self.encode_status() + encode_varints(int(is_primary), 20, len(self.buffered_readings)) + bytes(5)
        starts = sorted(self.buffered_readings)
        if is_primary and self.carries_readings and self.is_uploading and 0 < len(starts) <= self.MAX_CURRENT_READING_COUNT:
            chunk = self.encode_chunk(starts[0], [self.buffered_readings[start] for start in starts])
            payload += encode_varints(len(chunk)) + chunk
        self.send_protected(node, b"sync", payload)

    def advance_transport(self) -> None:
        now = time.time()
        if not self.is_online:
            return
        if self.answer_deadline and now > self.answer_deadline:
            self.answer_deadline, self.failure_count, self.next_sync_time = 0, self.failure_count + 1, 0
            self.selected_nodes = self.selected_nodes[1:]
            if self.failure_count % (2 * len(self.nodes)) == 0:
                self.nodes, self.selected_nodes, self.sessions = self.bootstrap_nodes, [], {}
        if now >= self.next_sync_time:
            self.requests = {token: request for token, request in self.requests.items() if now - request["sent_time"] < 40}
            self.selected_nodes = [node for node in self.selected_nodes if node in self.nodes]
            while len(self.selected_nodes) < min(2, len(self.nodes)):
                self.selected_nodes.append(random.choice([node for node in self.nodes if node not in self.selected_nodes]))
            self.next_sync_time, self.turn = now + self.sync_interval_s, self.turn + 1
            self.answer_deadline = self.answer_deadline or now + self.SYNC_TIMEOUT_S
            for node in self.selected_nodes[: 2 if self.turn % 3 == 0 else 1]:
                self.send_sync(node)

    def apply_token(self, token: bytes, host: str, arrival_time: float) -> None:
        token_key = hmac.digest(
            hmac.digest(b"release", bytes.fromhex(self.key), "sha256"), b"gridshed release token 1\1", "sha256"
        )[:16]
        try:
            plaintext = aes_key_unwrap(token_key, token)
        except InvalidUnwrap:
            return
        if any(plaintext[:14]):
            self.apply_command(
                {
                    "epoch": int.from_bytes(plaintext[:8]),
                    "index": int.from_bytes(plaintext[8:14]),
                    "action": "release",
                    "release_at_ms": int.from_bytes(plaintext[14:20]),
                },
                host,
                is_token=True,
                arrival_time=arrival_time,
            )

    def handle_datagram(self, datagram: bytes, address: tuple[str, int], arrival_time: float) -> None:
        (code, token, options, payload), host = parse_coap(datagram), address[0]
        self.arrival_time = arrival_time
        if code == 2:
            if host in self.sessions:
                self.handle_push(self.sessions[host][0], token, options[9], payload, address, arrival_time)
        elif request := self.requests.pop(token, None):
            node = request["node"]
            if 9 in options:
                context, partial_iv = request["context"], options[9][1 : 1 + (options[9][0] & 7)] if options[9] else b""
                nonce = context.compute_nonce(
                    *((context.recipient_id, partial_iv) if partial_iv else (context.sender_id, request["partial_iv"]))
                )
                plaintext = context.recipient_cipher.decrypt(
                    nonce, payload, context.compute_aad(context.sender_id, request["partial_iv"])
                )
                if plaintext[0] != 0x44:
                    return self.record_entry("error", host, reply=plaintext.hex())
                reply = PayloadReader(parse_coap(plaintext, 1)[3]).read_reply()
                if reply["result"] == "upload":
                    return self.handle_upload_reply(reply, host)
                if reply["result"] == "current" and self.selected_nodes[:1] == [node]:
                    self.answer_deadline = self.failure_count = 0
                self.handle_sync_reply(reply, request, host)
            elif code == 0x44 and "context" not in request:
                if len(payload) == 47:
                    self.apply_token(payload[15:], host, arrival_time)
                if node in self.selected_nodes and host not in self.sessions:
                    recipient_id = os.urandom(5)
                    id_context = payload[4:15] + recipient_id + os.urandom(8)
                    self.sessions[host] = [
                        OscoreContext(self.key, payload[:4], recipient_id, id_context, salt) for salt in (b"", b"backlog")
                    ]
                    self.send_sync(node)
            elif code == 0x81:
                if len(payload) >= 32:
                    self.apply_token(payload[:32], host, arrival_time)
                if request.get("context") in self.sessions.get(host, []):
                    del self.sessions[host]
                    if node in self.selected_nodes and request["context"].partial_iv > 1:
                        self.send_sync(node)
            elif code == 0x84:
                self.record_entry(
                    "login_refused",
                    host,
                    return_code=404,
                    request_sent_time=request["sent_time"],
                    key_generation=self.key_generation,
                )

    def apply_command(self, command: Json, host: str, request: Json | None = None, **fields: Any) -> None:
        super().apply_command(command, host, request, **{"arrival_time": self.arrival_time, **fields})

    def handle_push(
        self, context: OscoreContext, token: bytes, option: bytes, payload: bytes, address: tuple[str, int], arrival_time: float
    ) -> None:
        partial_iv = option[1 : 1 + (option[0] & 7)]
        nonce, aad = context.compute_nonce(context.recipient_id, partial_iv), context.compute_aad(
            context.recipient_id, partial_iv
        )
        try:
            plaintext = context.recipient_cipher.decrypt(nonce, payload, aad)
        except InvalidTag:
            return
        if partial_iv not in context.received_partial_ivs:
            context.received_partial_ivs.add(partial_iv)
            self.apply_command(PayloadReader(parse_coap(plaintext, 1)[3]).read_push(), address[0])
            ciphertext = context.sender_cipher.encrypt(nonce, b"\x44\xff" + self.encode_status(), aad)
            self.pass_link(
                self.write_datagram, bytes([0x50 | len(token), 0x44]) + os.urandom(2) + token + b"\x90\xff" + ciphertext, address
            )
