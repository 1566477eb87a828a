"""The checker passes a recorded history, and fails each doctored copy of it.

testdata/history.jsonl.gz was recorded with: run_load.py --center-count 1 --voter-count 1 --device-count 12
--hot-device-count 6 --duration-s 70 --request-rate 1.5 --no-faults --seed 3
"""

import contextlib
import copy
import gzip
import io
import json
import tempfile
import unittest
from pathlib import Path

from check_history import check_directory, check_history, list_failed_checks
from doctor_history import FALSE_OVERRUN
from history import Json, get_site, is_curtailment
from result_checks import list_rows
from server_cluster import format_time


class CheckHistoryTest(unittest.TestCase):
    def setUp(self) -> None:
        with gzip.open(Path(__file__).parent / "testdata/history.jsonl.gz", "rt") as file:
            self.entries: list[Json] = [json.loads(line) for line in file]

    def list_failures(self) -> list[str]:
        with tempfile.TemporaryDirectory() as directory:
            Path(directory, "history.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in self.entries))
            return list_failed_checks(check_history(Path(directory)))

    def get_exit_status(self) -> int:
        with tempfile.TemporaryDirectory() as directory, contextlib.redirect_stdout(io.StringIO()):
            Path(directory, "history.jsonl").write_text("".join(json.dumps(entry) + "\n" for entry in self.entries))
            return check_directory(Path(directory))

    def list_acknowledged(self, operation: str) -> list[Json]:
        return [
            entry
            for entry in self.entries
            if entry.get("operation") == operation and entry["response"].get("outcome") == "acknowledged"
        ]

    def list_curtailments(self) -> list[Json]:
        return [entry for entry in self.entries if entry["kind"] == "command" and is_curtailment(entry)]

    def list_treated_participants(self) -> list[Json]:
        rows = [row for entry in self.entries if entry.get("name") == "evidence" for row in list_rows(entry)]
        return [row["participant"] for row in rows if row["participant"]["treated"]]

    def repeat_curtailment(self, sent_time: float, **fields: str) -> None:
        """Adds a copy of the first curtailment, as the reply to a request at sent_time."""
        entry = copy.deepcopy(self.list_curtailments()[0])
        self.entries.append(
            {**entry, "time": sent_time + 0.01, "request_sent_time": sent_time, "request_number": [0, 0], **fields}
        )

    def test_passes_the_recorded_history(self) -> None:
        self.assertEqual(self.list_failures(), [])

    def test_fails_a_reply_with_a_superseded_command(self) -> None:
        self.repeat_curtailment(self.entries[-1]["time"])
        self.assertIn("P1 a reply is not older than a state that the region sent before the request", self.list_failures())

    def test_fails_two_commands_with_one_sequence_number(self) -> None:
        self.repeat_curtailment(self.list_curtailments()[0]["time"])
        self.entries[-1]["command"]["expires_at_ms"] -= 1
        self.assertIn("P2 one command per sequence number", self.list_failures())

    def test_fails_a_curtailment_after_a_cancel(self) -> None:
        self.repeat_curtailment(self.list_acknowledged("cancel_all")[-1]["time"] + 1)
        self.assertIn("P4 no curtailment after a cancel", self.list_failures())

    def test_fails_an_expiry_beyond_the_lease(self) -> None:
        self.list_curtailments()[0]["command"]["expires_at_ms"] += 1_000_000
        self.assertIn("P5 expiry at most 15 min ahead", self.list_failures())

    def test_fails_a_curtailment_of_an_exempt_device(self) -> None:
        exemption = next(
            entry
            for entry in self.list_acknowledged("exempt")
            if "device_ids" in entry["body"] and "event_id" not in entry["body"]
        )
        self.repeat_curtailment(exemption["time"] + 0.01, device_id=exemption["body"]["device_ids"][0])
        self.assertIn("P6 no curtailment is sent to a restricted device", self.list_failures())

    def test_fails_an_acknowledged_reading_that_is_not_stored(self) -> None:
        next(entry for entry in self.entries if entry.get("name") == "readings")["acknowledged_count"] += 1
        self.assertEqual(self.list_failures(), ["P7 the owner stores each acknowledged reading"])

    def test_fails_readings_whose_comparison_is_refused(self) -> None:
        next(entry for entry in self.entries if entry.get("name") == "readings")["value"] = {"http_status": 400}
        self.assertEqual(self.list_failures(), ["P7 the owner stores each acknowledged reading"])

    def test_accepts_only_an_exemption_that_ends_between_the_reads_of_replicas(self) -> None:
        entry = next(
            entry for entry in self.entries if entry.get("name") == "replicas" and "live" in entry["value"].get("north-1", {})
        )
        entry["value"]["north-2"], entry["sent_time"] = copy.deepcopy(entry["value"]["north-1"]), entry["time"] - 2
        entry["value"]["north-1"]["live"]["exemptions"].append(exemption := {"until": format_time(entry["time"])})
        self.assertEqual(self.list_failures(), [])
        exemption["until"] = format_time(entry["time"] + 5)
        self.assertEqual(self.list_failures(), ["A region's nodes agree on a device"])

    def test_fails_a_final_read_without_an_answer(self) -> None:
        next(entry for entry in self.entries if entry.get("name") == "list_events")["value"] = None
        self.assertEqual(self.list_failures(), ["A final read is answered"])

    def test_fails_an_overrun_of_a_device_that_has_confirmed_its_release(self) -> None:
        for participant in self.list_treated_participants():
            participant["interval_shares"] = [FALSE_OVERRUN]
        self.assertIn("P7 an overrun ends with the device's confirmation", self.list_failures())

    def test_fails_an_unrestricted_device_without_a_row_although_it_never_curtailed(self) -> None:
        device_id = min(participant["device_id"] for participant in self.list_treated_participants())
        self.entries = [
            entry
            for entry in self.entries
            if entry.get("operation") not in ("exempt", "import_exemptions")
            and not (
                entry.get("device_id") == device_id and entry["kind"] in ("opt_out", "curtailment_started", "curtailment_ended")
            )
        ]
        for participant in self.list_treated_participants():
            participant["treated"] = participant["device_id"] != device_id
        self.assertIn("A commanded device has a row", self.list_failures())

    def test_fails_a_version_that_changes(self) -> None:
        reads = [entry for entry in self.entries if entry.get("operation") == "read_regional_versions"]
        next(read for read in reversed(reads) if read["response"].get("versions"))["response"]["versions"][0]["hash"] = "0" * 64
        self.assertIn("P8 one hash per version", self.list_failures())

    def test_fails_a_command_in_a_refused_region(self) -> None:
        for create in self.list_acknowledged("create"):
            create["response"]["refused_regions"] = [get_site(self.list_curtailments()[0])]
        self.assertEqual(self.list_failures(), ["P10 no command in a refused region"])

    def test_fails_a_main_check_without_cases_if_the_run_has_its_workload(self) -> None:
        self.assertEqual(self.get_exit_status(), 0)
        self.entries[0]["options"]["extensions"] = ["sign_on"]
        self.assertEqual(self.get_exit_status(), 2)

    def test_refuses_a_history_without_the_final_reads(self) -> None:
        self.entries = [entry for entry in self.entries if entry["kind"] != "final"]
        with self.assertRaisesRegex(ValueError, "ends before the final reads"):
            self.list_failures()
