"""A simulated water heater that follows docs/reference/device-protocol.md over MQTT."""

import argparse
import csv
import json
import logging
import math
import os
import random
import threading
import time
from concurrent.futures import Future, wait
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

# The stubs of paho are optional.
# mypy: no-warn-unused-ignores
from paho.mqtt import client as mqtt  # type: ignore

Message = dict[str, Any]

HEATING_POWER_W = 4500
SYNC_INTERVAL_MS = 25_000
REPLY_TIMEOUT_MS = 5_000
MAX_UPLOAD_COUNT_WITHOUT_CREDIT = 12
# Keeps a payload below the limit of 64 KiB.
MAX_UPLOAD_COUNT = 500
BUFFER_DURATION_S = 48 * 3600


def get_uptime_ms() -> int:
    """Returns a monotonic time that keeps running during sleep."""
    return time.clock_gettime_ns(time.CLOCK_BOOTTIME) // 1_000_000


@dataclass
class DurableState:
    epoch: int = 0
    index: int = 0
    has_ended: bool = True
    energy_j: float = 0
    next_interval_start_ms: int = 0
    readings: list[Message] = field(default_factory=list)

    def save_to(self, path: Path) -> None:
        temporary_path = path.with_suffix(".tmp")
        with temporary_path.open("w") as output:
            json.dump(asdict(self), output)
            output.flush()
            os.fsync(output.fileno())
        temporary_path.replace(path)
        directory = os.open(path.parent, os.O_RDONLY)
        os.fsync(directory)
        os.close(directory)


class Heater:
    """The rules for commands, the lease and readings. It runs also while offline."""

    def __init__(self, state_file: Path, interval_s: int) -> None:
        self.state_file = state_file
        self.interval_ms = interval_s * 1000
        stored = json.loads(state_file.read_text()) if state_file.exists() else {}
        self.state = DurableState(**stored)
        # The last sync's send time, receive time and region time.
        self.clock_sample: tuple[int, int, int] | None = None
        self.curtailment: Message | None = None
        self.is_curtailing = False
        self.was_interrupted = not self.state.has_ended
        self.declined_event_id: str | None = None
        self.metered_until_ms = get_uptime_ms()
        self.interval_start_ms: int | None = None
        self.interval_start_energy_j: float | None = None
        self.curtailed_ms = 0

    def get_time_bounds(self) -> tuple[float, float]:
        if self.clock_sample is None:
            return -math.inf, math.inf
        sent_ms, received_ms, region_ms = self.clock_sample
        now_ms = get_uptime_ms()
        lower = region_ms + (now_ms - received_ms) * 0.999 - 1000
        return lower, region_ms + (now_ms - sent_ms) * 1.001 + 1000

    def get_status(self) -> Message:
        return {
            "epoch": self.state.epoch,
            "index": self.state.index,
            "is_curtailing": self.is_curtailing,
            "energy_j": round(self.state.energy_j),
            "uptime_ms": self.metered_until_ms,
            "power_w": 0 if self.is_curtailing else HEATING_POWER_W,
        }

    def apply_command(self, command: Message) -> bool:
        """Returns whether to sync at once, because the command is new or was late."""
        sequence = (command["epoch"], command["index"])
        stored = (self.state.epoch, self.state.index)
        is_release = command["action"] == "release"
        can_resume = not self.state.has_ended and self.curtailment is None
        if sequence < stored or (sequence == stored and not can_resume):
            return False
        if not is_release and self.get_time_bounds()[1] >= command["deliver_by_ms"]:
            return True
        if self.was_interrupted and sequence > stored and command.get("start_by_ms"):
            self.declined_event_id = command["event_id"]
        if is_release or command["event_id"] != self.declined_event_id:
            self.declined_event_id = None
        if self.declined_event_id:
            command = {**command, "expires_at_ms": 0}
        else:
            self.was_interrupted = False
        self.state.epoch, self.state.index = sequence
        self.state.has_ended = is_release
        self.state.save_to(self.state_file)
        if not is_release:
            self.curtailment = command
        elif (
            self.curtailment
            and self.is_curtailing
            and self.curtailment["event_id"] == command["event_id"]
        ):
            end_ms = min(self.curtailment["expires_at_ms"], command["release_at_ms"])
            self.curtailment["expires_at_ms"] = end_ms
        else:
            self.curtailment = None
        self.advance_time()
        return True

    def get_end_ms(self, curtailment: Message) -> int:
        """Applies start_by_ms only to a curtailment that has not started."""
        start_by_ms = 0 if self.is_curtailing else curtailment.get("start_by_ms", 0)
        expires_at_ms = curtailment["expires_at_ms"]
        return int(min(expires_at_ms, start_by_ms or expires_at_ms))

    def advance_time(self) -> None:
        now_ms = get_uptime_ms()
        elapsed_ms, self.metered_until_ms = now_ms - self.metered_until_ms, now_ms
        power_w, was_curtailing = self.get_status()["power_w"], self.is_curtailing
        self.state.energy_j += power_w * elapsed_ms / 1000
        self.curtailed_ms += elapsed_ms if self.is_curtailing else 0
        lower, upper = self.get_time_bounds()
        if self.curtailment and upper >= self.get_end_ms(self.curtailment):
            self.curtailment = None
            self.state.has_ended = True
            self.state.save_to(self.state_file)
        is_due = bool(self.curtailment and lower >= self.curtailment["not_before_ms"])
        if is_due != self.is_curtailing:
            # A real heater switches here, and heats anyway below its comfort limit.
            self.is_curtailing = is_due
            logging.info("curtailment %s", "started" if is_due else "ended")
        if self.clock_sample:
            region_ms = int((lower + upper) / 2)
            # After a sleep, the end of the elapsed time belongs to the new interval.
            late_ms = min(region_ms % self.interval_ms, elapsed_ms)
            self.begin_interval(
                region_ms - region_ms % self.interval_ms,
                self.state.energy_j - power_w * late_ms / 1000,
                late_ms if was_curtailing else 0,
            )

    def begin_interval(self, start_ms: int, energy_j: float, curtailed_ms: int) -> None:
        """Records the previous interval if it was measured from start to end.

        energy_j is the total at start_ms, and curtailed_ms counts from then.
        """
        previous_ms, state = self.interval_start_ms, self.state
        if previous_ms is not None and start_ms <= previous_ms:
            return
        is_consecutive = previous_ms == start_ms - self.interval_ms
        is_unused = start_ms - self.interval_ms >= state.next_interval_start_ms
        if is_consecutive and is_unused and self.interval_start_energy_j is not None:
            previous_curtailed_ms = self.curtailed_ms - curtailed_ms
            start_wh = self.interval_start_energy_j // 3600
            reading = {
                "start_ms": previous_ms,
                "energy_wh": int(energy_j // 3600 - start_wh),
                "curtailed_s": min(previous_curtailed_ms, self.interval_ms) // 1000,
                "epoch": state.epoch,
                "index": state.index,
            }
            state.readings.append(reading)
            del state.readings[: -BUFFER_DURATION_S * 1000 // self.interval_ms]
            state.next_interval_start_ms = start_ms
            state.save_to(self.state_file)
            logging.info("recorded %s", json.dumps(reading))
        self.interval_start_ms, self.curtailed_ms = start_ms, curtailed_ms
        self.interval_start_energy_j = energy_j if is_consecutive else None

    def create_upload(self, max_count: int) -> Message:
        """Returns the oldest readings, up to the first gap."""
        readings = self.state.readings[: min(max_count, MAX_UPLOAD_COUNT)]
        first_ms = readings[0]["start_ms"]
        return {
            "interval_s": self.interval_ms // 1000,
            "first_interval_start_ms": first_ms,
            "readings": [
                {key: value for key, value in reading.items() if key != "start_ms"}
                for index, reading in enumerate(readings)
                if reading["start_ms"] == first_ms + index * self.interval_ms
            ],
        }

    def delete_readings(self, first_ms: int, count: int) -> None:
        end_ms = first_ms + count * self.interval_ms
        self.state.readings = [
            reading
            for reading in self.state.readings
            if not first_ms <= reading["start_ms"] < end_ms
        ]
        self.state.save_to(self.state_file)

    def apply_upload_reply(self, reply: Message) -> bool:
        """Returns whether the reply removed readings from the buffer."""
        first_ms, count = reply["first_interval_start_ms"], reply["stored_count"]
        if reply.get("rejection") in ("expired", "off_grid"):
            count = reply["rejected_count"]
            logging.warning("deleted %d readings as %s", count, reply["rejection"])
        else:
            logging.info("stored %d readings from %d", count, first_ms)
        self.delete_readings(first_ms, count)
        return bool(count)


class Connection:
    """One MQTT connection to one node."""

    def __init__(self, heater: Heater, credentials: Message, ca_file: str) -> None:
        self.heater = heater
        escapes = {ord(character): f"%{ord(character):X}" for character in "%/+#"}
        self.prefix = f"devices/{credentials['device_id'].translate(escapes)}/"
        self.client = mqtt.Client(protocol=mqtt.MQTTv5)
        self.client.tls_set(ca_certs=ca_file)
        self.client.username_pw_set(credentials["device_id"], credentials["key"])
        self.client.on_connect = lambda *_: self.client.subscribe(
            self.prefix + "down/#"
        )
        self.client.on_subscribe = lambda *_: self.send_sync()
        self.client.on_message = lambda _client, _data, message: self.handle_message(
            message.topic.removeprefix(self.prefix), json.loads(message.payload)
        )
        self.request_id = random.getrandbits(30)
        # The login has the same timeout as a sync.
        self.sync_sent_ms: int | None = get_uptime_ms()
        self.sync_due_ms = self.upload_due_ms = math.inf
        self.upload_timeout_at_ms = self.upload_count = 0
        self.nodes: list[str] = []
        self.retry_after_ms = 0

    def connect_to(self, address: str) -> None:
        """Enforces the lease while another thread blocks in DNS, TCP and TLS."""
        host, ports = address.rsplit(":", 1)
        port = int(ports.split("/")[2])
        outcome: Future[int] = Future()

        def open_socket() -> None:
            try:
                outcome.set_result(self.client.connect(host.strip("[]"), port))
            except OSError as error:
                outcome.set_exception(error)

        threading.Thread(target=open_socket, daemon=True).start()
        while wait([outcome], timeout=0.1).not_done:
            self.heater.advance_time()
            self.check_reply_timeout()
        outcome.result()

    def check_reply_timeout(self) -> None:
        sent_ms = self.sync_sent_ms
        if sent_ms is not None and get_uptime_ms() >= sent_ms + REPLY_TIMEOUT_MS:
            raise TimeoutError(f"no reply within {REPLY_TIMEOUT_MS} ms")

    def run_until_failure(self, address: str) -> None:
        self.connect_to(address)
        while self.client.loop(timeout=0.1) == mqtt.MQTT_ERR_SUCCESS:
            next_start_ms = self.heater.state.next_interval_start_ms
            self.heater.advance_time()
            now_ms = get_uptime_ms()
            has_new_reading = self.heater.state.next_interval_start_ms != next_start_ms
            is_sync_due = now_ms >= self.sync_due_ms or has_new_reading
            self.check_reply_timeout()
            if is_sync_due and self.sync_sent_ms is None:
                self.send_sync()
            if now_ms >= max(self.upload_due_ms, self.upload_timeout_at_ms):
                self.upload_due_ms = math.inf
                self.upload_timeout_at_ms = now_ms + REPLY_TIMEOUT_MS
                self.publish_json(
                    "up/readings", self.heater.create_upload(self.upload_count)
                )

    def send_sync(self) -> None:
        self.request_id += 1
        self.sync_sent_ms = get_uptime_ms()
        self.sync_due_ms = self.sync_sent_ms + SYNC_INTERVAL_MS
        sync_fields = {
            "request_id": self.request_id,
            "buffered_reading_count": len(self.heater.state.readings),
        }
        self.publish_json("up/sync", self.heater.get_status() | sync_fields)

    def handle_message(self, topic: str, message: Message) -> None:
        if topic == "down/desired":
            is_sync_due = self.heater.apply_command(message)
            self.publish_json("up/confirm", self.heater.get_status())
            if is_sync_due and self.heater.state.index != message["index"]:
                self.sync_due_ms = 0
        elif topic == "down/readings":
            self.upload_timeout_at_ms = 0
            # Without progress or a delay, the next attempt follows the next sync.
            if self.heater.apply_upload_reply(message) or message["credit_delay_ms"]:
                self.schedule_upload(message)
        elif topic == "down/sync" and message["request_id"] == self.request_id:
            self.handle_sync_reply(message)
        elif topic == "down/error":
            logging.error("the node refused a publication: %s", message["message"])

    def handle_sync_reply(self, reply: Message) -> None:
        sent_ms, self.sync_sent_ms = self.sync_sent_ms, None
        self.nodes = reply.get("nodes", "").split() or self.nodes
        if reply["result"] in ("redirect", "unavailable"):
            self.retry_after_ms = reply.get("retry_after_ms", 0)
            self.client.disconnect()
        elif reply["result"] == "current" and sent_ms is not None:
            self.heater.clock_sample = (
                sent_ms,
                get_uptime_ms(),
                reply["region_time_ms"],
            )
            if self.heater.apply_command(reply["desired"]):
                self.sync_due_ms = 0
            self.schedule_upload(reply)

    def schedule_upload(self, credit: Message) -> None:
        due_ms, count = get_uptime_ms(), len(self.heater.state.readings)
        if count == 0:
            self.upload_due_ms = math.inf
        elif count > MAX_UPLOAD_COUNT_WITHOUT_CREDIT:
            count = credit["credit_reading_count"]
            due_ms += credit["credit_delay_ms"]
            if count == 0 and credit["credit_delay_ms"] > 0:
                self.sync_due_ms = min(self.sync_due_ms, due_ms)
        if count > 0:
            self.upload_count = count
            self.upload_due_ms = min(self.upload_due_ms, due_ms)

    def publish_json(self, topic: str, message: Message) -> None:
        self.client.publish(self.prefix + topic, json.dumps(message))


class NodeSelector:
    """Tries each learned node twice, then also former and bootstrap nodes in turn."""

    def __init__(self, bootstrap_nodes: list[str]) -> None:
        self.bootstrap_nodes = random.sample(bootstrap_nodes, len(bootstrap_nodes))
        self.nodes: list[str] = []
        self.former_nodes: list[str] = []
        self.learn_nodes(bootstrap_nodes)

    def learn_nodes(self, nodes: list[str]) -> None:
        if set(nodes).isdisjoint(self.nodes):
            self.former_nodes = [
                node for node in self.nodes if node not in self.bootstrap_nodes
            ]
        self.nodes = random.sample(nodes, len(nodes))
        self.attempt_count = 0

    def select_node(self) -> str:
        turn = self.attempt_count - 2 * len(self.nodes)
        self.attempt_count += 1
        if turn < 0:
            return self.nodes[turn % len(self.nodes)]
        nodes = self.nodes if turn % 2 else self.former_nodes + self.bootstrap_nodes
        return nodes[turn // 2 % len(nodes)]


def run_device(heater: Heater, credentials: Message, ca_file: str) -> None:
    selector = NodeSelector(credentials["bootstrap_nodes"].split())
    backoff_ms = 500
    while True:
        address = selector.select_node()
        connection = Connection(heater, credentials, ca_file)
        previous_sample = heater.clock_sample
        try:
            connection.run_until_failure(address)
            logging.warning("the connection to %s has closed", address)
        except OSError as error:
            logging.warning("the connection to %s failed: %s", address, error)
        if connection.nodes:
            selector.learn_nodes(connection.nodes)
        has_synced = heater.clock_sample != previous_sample
        max_backoff_ms = 5_000 if heater.curtailment else 20_000
        backoff_ms = 500 if has_synced else min(2 * backoff_ms, max_backoff_ms)
        delay_ms = max(connection.retry_after_ms, random.uniform(0.5, 1) * backoff_ms)
        reconnect_at_ms = get_uptime_ms() + delay_ms
        while get_uptime_ms() < reconnect_at_ms:
            heater.advance_time()
            time.sleep(0.1)


def run_command_line() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("device_id")
    parser.add_argument("--credentials", type=Path, required=True, help="CSV export")
    parser.add_argument("--ca-file", required=True, help="the cluster's ca.pem")
    parser.add_argument("--state-file", type=Path, required=True)
    parser.add_argument("--interval-s", type=int, default=300, help="reading interval")
    options = parser.parse_args()
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    with options.credentials.open(newline="", encoding="utf-8") as file:
        rows = [
            row for row in csv.DictReader(file) if row["device_id"] == options.device_id
        ]
    if not rows:
        parser.error(f"{options.credentials} has no device_id={options.device_id}")
    run_device(Heater(options.state_file, options.interval_s), rows[0], options.ca_file)


if __name__ == "__main__":
    run_command_line()
