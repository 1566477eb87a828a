"""Tests the example's rules for commands and the lease, on a manual clock."""

import json
import math
import tempfile
import threading
import unittest
from pathlib import Path
from unittest import mock

from mqtt_device import Connection, Heater, Message, NodeSelector

REGION_TIME_MS = 1_800_000_000_000


def create_command(index: int, action: str = "water_heater_shed") -> Message:
    return {
        "epoch": 1,
        "index": index,
        "event_id": "E1",
        "action": action,
        "release_at_ms": 0,
        "not_before_ms": 0,
        "expires_at_ms": REGION_TIME_MS + 600_000,
        "deliver_by_ms": REGION_TIME_MS + 10_000,
    }


class HeaterTest(unittest.TestCase):
    def setUp(self) -> None:
        self.uptime_ms = 0
        self.enterContext(
            mock.patch("mqtt_device.get_uptime_ms", lambda: self.uptime_ms)
        )
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.boot_heater()

    def boot_heater(self) -> None:
        self.uptime_ms = 0
        self.heater = Heater(self.directory / "state.json", 300)
        self.heater.clock_sample = (0, 0, REGION_TIME_MS)

    def test_ignores_a_curtailment_older_than_a_release_after_a_reboot(self) -> None:
        self.heater.apply_command(create_command(9, "release"))
        self.boot_heater()
        self.heater.apply_command(create_command(8))
        self.assertFalse(self.heater.is_curtailing)

    def test_only_continues_a_curtailment_after_start_by(self) -> None:
        late = {"start_by_ms": REGION_TIME_MS}
        self.heater.apply_command(create_command(7) | late)
        self.assertFalse(self.heater.is_curtailing)
        self.heater.apply_command(create_command(8))
        self.heater.apply_command(create_command(9) | late)
        self.assertTrue(self.heater.is_curtailing)

    def test_discards_a_late_curtailment(self) -> None:
        self.uptime_ms = 9_000
        self.heater.apply_command(create_command(8))
        self.assertFalse(self.heater.is_curtailing)
        self.assertEqual(self.heater.state.index, 0)

    def test_resumes_after_a_reboot_only_until_the_lease_has_ended(self) -> None:
        self.heater.apply_command(create_command(8))
        self.boot_heater()
        self.heater.apply_command(create_command(8))
        self.assertTrue(self.heater.is_curtailing)

        self.uptime_ms = 598_500
        self.heater.advance_time()
        self.assertFalse(self.heater.is_curtailing)

        self.boot_heater()
        self.heater.apply_command(create_command(8))
        self.assertFalse(self.heater.is_curtailing)

    def create_connection(self) -> Connection:
        self.enterContext(mock.patch("mqtt_device.mqtt.Client"))
        return Connection(self.heater, {"device_id": "d", "key": "00"}, "ca.pem")

    def test_ends_the_lease_while_a_connection_attempt_blocks(self) -> None:
        self.heater.apply_command(create_command(8))
        connection = self.create_connection()
        test_end = threading.Event()
        self.addCleanup(test_end.set)
        connect = mock.Mock(side_effect=lambda *_: test_end.wait(60))
        self.enterContext(mock.patch.object(connection.client, "connect", connect))
        self.uptime_ms = 600_000

        with self.assertRaises(TimeoutError):
            connection.run_until_failure("node:1/2/3")
        self.assertFalse(self.heater.is_curtailing)

    def test_deletes_expired_readings_and_postpones_future_ones(self) -> None:
        self.heater.state.readings = [{"start_ms": 0}, {"start_ms": REGION_TIME_MS}]
        connection = self.create_connection()
        for start_ms, rejection in [(0, "expired"), (REGION_TIME_MS, "future")]:
            connection.upload_due_ms = math.inf
            reply = {
                "first_interval_start_ms": start_ms,
                "stored_count": 0,
                "credit_delay_ms": 0,
                "rejection": rejection,
                "rejected_count": 1,
            }
            connection.handle_message("down/readings", reply)
            self.assertEqual(self.heater.state.readings, [{"start_ms": REGION_TIME_MS}])
            self.assertEqual(connection.upload_due_ms == 0, rejection == "expired")

    def test_follows_only_the_ramp_of_its_own_event(self) -> None:
        self.heater.apply_command(create_command(8))
        ramp = {"release_at_ms": REGION_TIME_MS + 300_000}
        self.heater.apply_command(create_command(9, "release") | ramp)
        self.assertTrue(self.heater.is_curtailing)

        other_ramp = ramp | {"event_id": "E2"}
        self.heater.apply_command(create_command(10, "release") | other_ramp)
        self.assertFalse(self.heater.is_curtailing)

    def test_keeps_an_upload_within_the_payload_limit(self) -> None:
        reading = {"energy_wh": -9999, "curtailed_s": 300, "epoch": 2**62}
        self.heater.state.readings = [
            reading | {"start_ms": index * 300_000, "index": 2**62}
            for index in range(2880)
        ]
        self.assertLess(len(json.dumps(self.heater.create_upload(2880))), 64 << 10)

    def test_keeps_the_earlier_start_of_two_grants(self) -> None:
        self.heater.state.readings = [{"start_ms": 0}] * 20
        connection = self.create_connection()
        for self.uptime_ms in (0, 25_000):
            credit = {"credit_reading_count": 20, "credit_delay_ms": 40_000}
            connection.schedule_upload(credit)
        self.assertEqual(connection.upload_due_ms, 40_000)

    def test_tries_learned_and_bootstrap_nodes_in_turn(self) -> None:
        selector = NodeSelector(["a", "b"])
        selector.learn_nodes(["x", "y", "z"])
        addresses = [selector.select_node() for _ in range(60)]
        self.assertEqual(set(addresses[:6]), {"x", "y", "z"})
        self.assertEqual(set(addresses[-6:]), {"a", "b", "x", "y", "z"})

        selector.learn_nodes(["x", "y", "z"])
        self.assertEqual({selector.select_node() for _ in range(3)}, {"x", "y", "z"})

    def test_keeps_the_nodes_of_the_region_before_a_redirect(self) -> None:
        selector = NodeSelector(["a"])
        for nodes in (["x"], ["p"], ["p"]):
            selector.learn_nodes(nodes)
        self.assertEqual({selector.select_node() for _ in range(20)}, {"a", "x", "p"})

    def test_divides_a_sleep_between_the_intervals_that_it_spans(self) -> None:
        for self.uptime_ms in (0, 1000, 300_000, 500_000, 700_000, 900_000):
            self.heater.advance_time()
        readings = self.heater.create_upload(12)["readings"]
        self.assertEqual([reading["energy_wh"] for reading in readings], [375, 375])

    def test_records_only_whole_intervals(self) -> None:
        for self.uptime_ms in range(0, 800_000, 1000):
            self.heater.advance_time()
        upload = self.heater.create_upload(12)
        self.assertEqual(upload["first_interval_start_ms"], REGION_TIME_MS + 300_000)
        self.assertEqual(
            [reading["energy_wh"] for reading in upload["readings"]], [375]
        )
