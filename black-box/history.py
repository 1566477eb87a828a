"""A history that run_load.py has recorded. All its processes share one wall clock."""

import csv
import io
import json
import math
from collections import Counter, defaultdict
from datetime import datetime
from operator import attrgetter
from pathlib import Path
from typing import Any

Json = dict[str, Any]

CLOCK_TOLERANCE_S = 0.3
READING_INTERVAL_S = 10
# These are archived before their acknowledgement.
ARCHIVED_OPERATIONS = ("import", "move", "remove", "rotate_key", "correct", "request_result", "approve_run")


def parse_time(text: str) -> float:
    return datetime.fromisoformat(text.replace("Z", "+00:00")).timestamp()


def read_entries(directory: Path) -> list[Json]:
    return list(map(json.loads, (directory / "history.jsonl").read_text().splitlines()))


def get_site(entry: Json) -> str:
    return str(entry["node_id"]).rsplit("-", 1)[0]


def get_region(site: str) -> str:
    """Returns the region of a cell, such as north for north-b. Any other site stands for itself."""
    return site.split("-")[0]


def list_cells(region: str, cell_counts: dict[str, int]) -> list[str]:
    count = cell_counts.get(region, 1)
    return [region] if count == 1 else [f"{region}-{chr(ord('a') + index)}" for index in range(count)]


def name_cells(value: Any, cell_counts: dict[str, int], is_creation: bool) -> None:
    """Replaces each region in a response or a result by its cells, in each of which the promises hold. A device keeps its region."""
    for item in value.values() if isinstance(value, dict) else value if isinstance(value, list) else ():
        name_cells(item, cell_counts, is_creation)
    if not isinstance(value, dict):
        return
    if "cell" in value and "region" in value and "device_id" not in value:
        value["region"] = value["cell"]
    if "event" in value and (parts := value.get("regions")):
        value["regions"] = [cell for part in parts for cell in part.get("cells", [part])]
    for name in ("effective", "refused"):
        if f"{name}_regions" in value:
            # An effective region claims a change for every cell. A creation concerns only the cells that it names.
            regions = [
                region
                for region in value[f"{name}_regions"]
                if region not in cell_counts or (name == "effective" and not is_creation)
            ]
            cells = [cell for region in regions for cell in list_cells(region, cell_counts)]
            value[f"{name}_regions"] = sorted({*cells, *value.get(f"{name}_cells", [])})


def get_number(command: Json) -> tuple[int, int]:
    return command["epoch"], command["index"]


def is_curtailment(entry: Json) -> bool:
    return bool(entry["command"]["action"] != "release")


def get_send_time(entry: Json) -> float:
    """Returns a lower bound of the time at which the node decided to send the command."""
    return float(max(entry["command"].get("deliver_by_ms", 0) / 1000 - 10 - CLOCK_TOLERANCE_S, entry.get("request_sent_time", 0)))


class Request:
    """All attempts with one idempotency key."""

    def __init__(self, attempts: list[Json]) -> None:
        first = min(attempts, key=lambda attempt: float(attempt["sent_time"]))
        self.attempts, self.start_time, self.site = attempts, first["sent_time"], get_region(get_site(first))
        self.operation, self.path, self.body, self.key = first.get("operation"), first["path"], first["body"], first["key"]
        self.accepted = [attempt for attempt in attempts if attempt["response"].get("outcome") in ("acknowledged", "pending")]
        self.refused = [attempt for attempt in attempts if attempt["response"]["http_status"] in (400, 404, 409)]
        self.is_refused = bool(self.refused) and not self.accepted
        self.commit_time = min((attempt["time"] for attempt in self.accepted), default=math.inf)
        self.acknowledgement_time = min(
            (attempt["time"] for attempt in self.accepted if attempt["response"]["outcome"] == "acknowledged"), default=math.inf
        )
        self.effective_times: dict[str, float] = {}
        for attempt in self.accepted:
            for region in attempt["response"].get("effective_regions", []):
                self.effective_times.setdefault(region, attempt["time"])
        self.response = self.accepted[0]["response"] if self.accepted else {}
        self.subject_id = (self.path.split("?")[0].split("/") + [""] * 2)[3]
        self.rows = list(csv.DictReader(io.StringIO(self.body))) if isinstance(self.body, str) else []

    def __repr__(self) -> str:
        return (
            f"<{self.operation} {self.site} {self.path} {json.dumps(self.body)[:170]} "
            f"key={self.key[:8]} start={self.start_time:.2f} effective={self.effective_times}>"
        )


class History:
    """The entries of history.jsonl, indexed by kind, device and request, and the verdicts on them."""

    def __init__(self, directory: Path, entries: list[Json]) -> None:
        self.directory = directory
        self.case_counts: Counter[str] = Counter()
        self.violations: dict[str, list[tuple[Any, ...]]] = defaultdict(list)
        self.entries: dict[str, list[Json]] = defaultdict(list)
        self.commands: dict[str, list[Json]] = defaultdict(list)
        self.device_entries: dict[str, list[Json]] = defaultdict(list)
        self.finals: dict[str, list[Json]] = defaultdict(list)
        attempts = defaultdict(list)
        self.site_losses = [entry for entry in entries if entry["kind"] == "site_loss"]
        self.cell_counts: dict[str, int] = next(
            (entry["options"].get("cell_counts", {}) for entry in entries if "options" in entry), {}
        )
        self.first_cells: dict[str, str] = {
            key: cell for entry in entries if entry["kind"] == "placement" for key, cell in entry["cells"].items()
        }
        for entry in entries:
            if self.cell_counts and entry["kind"] in ("operator", "final"):
                name_cells(entry, self.cell_counts, entry.get("operation") in ("create", "create_equipment_event"))
            if entry["kind"] == "operator" and self.may_have_lost_outcome(entry):
                entry["response"] = {"http_status": 0, "lost_response": entry["response"]}
            self.entries[entry["kind"]].append(entry)
            if entry["kind"] == "final":
                self.finals[entry["name"]].append(entry)
            elif "device_id" in entry:
                self.device_entries[entry["device_id"]].append(entry)
                if entry["kind"] == "command":
                    self.commands[entry["device_id"]].append(entry)
            elif entry["kind"] == "operator" and entry["key"]:
                attempts[entry["key"]].append(entry)
        self.first_send_times = {key: min(entry["sent_time"] for entry in entries) for key, entries in attempts.items()}
        self.requests: dict[Any, list[Request]] = defaultdict(list)
        for request in sorted(map(Request, attempts.values()), key=attrgetter("start_time")):
            self.requests[request.operation].append(request)
        self.curtailments = [entry for entry in self.entries["command"] if is_curtailment(entry)]
        self.event_curtailments = defaultdict(list)
        for entry in self.curtailments:
            self.event_curtailments[entry["command"]["event_id"]].append(entry)
        self.creates = {request.body["event_id"]: request for request in self.requests["create"]}
        self.phase_times = {entry["phase"]: entry["time"] for entry in self.entries["note"] if "phase" in entry}
        self.initial_rows = {row["device_id"]: row for row in self.requests["import"][0].rows}
        for device_id, row in self.initial_rows.items():
            row["cell"] = self.first_cells.get(device_id, row["region"])
        self.final_devices = {entry["device_id"]: entry["value"] for entry in self.finals["device"]}
        self.imports = defaultdict(list)
        for request in self.requests["import"]:
            for row in request.rows if not request.is_refused else []:
                self.imports[row["device_id"]].append((request, row))

    def may_be_lost(self, site: str, time: float) -> bool:
        """Returns whether time is within the archive's lag before a loss of site, or of a cell of that region."""
        return any(
            any(site in (lost, get_region(lost)) for lost in loss["sites"]) and loss["recovery_point"] <= time <= loss["time"] + 1
            for loss in self.site_losses
        )

    def is_lasting_curtailment(self, entry: Json) -> bool:
        """Returns whether the command is a curtailment whose round no loss of its region can have erased."""
        return is_curtailment(entry) and not self.may_be_lost(get_site(entry), get_send_time(entry))

    def may_have_lost_readings(self, start_time: float, end_time: float) -> bool:
        return any(
            loss["sites"] != ["center"] and loss["recovery_point"] <= end_time and start_time <= loss["time"]
            for loss in self.site_losses
        )

    def may_have_lost_outcome(self, attempt: Json) -> bool:
        """Applies the table of docs/reference/guarantees.md#after-a-lost-site."""
        site, response = get_region(get_site(attempt)), attempt["response"]
        if attempt["method"] == "GET" or not self.may_be_lost(site, attempt["time"]):
            return False
        if response["http_status"] == 200 and attempt.get("operation") in ARCHIVED_OPERATIONS:
            return False
        regions = response.get("effective_regions", [])
        return (
            site != "center"
            or response["http_status"] != 200
            or any(self.may_be_lost(region, attempt["time"]) for region in regions)
        )

    def list_fault_periods(self) -> list[tuple[float, float, Json]]:
        """Returns each fault of servers with its start, and the time at which its site was ready again."""
        periods = []
        for fault in self.entries["fault"]:
            if "duration_s" in fault:
                ready_times = [entry["time"] for entry in self.entries["ready"] if entry["site"] == fault["site"]]
                periods.append(
                    (fault["time"], min((time for time in ready_times if time > fault["time"]), default=math.inf), fault)
                )
        return periods

    def is_device_unchanged(self, device_id: str) -> bool:
        moves = self.requests["move"] + self.requests["remove"]
        return len(self.imports[device_id]) == 1 and not any(device_id in request.body["device_ids"] for request in moves)

    def check_case(self, name: str, is_satisfied: object, *details: Any) -> None:
        self.case_counts[name] += 1
        if not is_satisfied:
            self.violations[name].append(details)

    def list_responses(self, *operations: str) -> list[Json]:
        return [
            entry
            for entry in self.entries["operator"]
            if entry.get("operation") in operations and entry["response"]["http_status"] == 200
        ]

    def list_possible_values(self, device_id: str, column: str, start_time: float, end_time: float) -> set[str]:
        """Returns the values that column can have at the center or in a region at some time between start_time and end_time."""
        writes = [
            (request, row[column]) for request, row in self.imports[device_id] if column in row and request.start_time < end_time
        ]
        return {
            value
            for request, value in writes
            if not any(request.commit_time < other.start_time and other.acknowledgement_time < start_time for other, _ in writes)
        }

    def list_possible_regions(self, device_id: str, start_time: float, end_time: float) -> set[str | None]:
        """Returns the regions that can own the device at some time between start_time and end_time."""
        changes = [
            (request, request.body.get("destination_region"))
            for request in self.requests["move"] + self.requests["remove"]
            if device_id in request.body["device_ids"] and not request.is_refused
        ]
        return {
            region
            for request, region in changes + [(request, row["region"]) for request, row in self.imports[device_id]]
            if request.start_time < end_time
            and not any(
                request.commit_time < other.start_time and other.acknowledgement_time < start_time for other, _ in changes
            )
        }

    def list_cells(self, region: str) -> list[str]:
        return list_cells(region, self.cell_counts)

    def list_possible_cells(self, device_id: str, start_time: float, end_time: float) -> set[str]:
        """Like list_possible_regions. Only a move or a removal lets a device leave its first cell."""
        if len(self.list_possible_regions(device_id, 0, math.inf)) == 1:
            return {self.initial_rows[device_id]["cell"]}
        return {
            cell
            for region in self.list_possible_regions(device_id, start_time, end_time)
            if region
            for cell in self.list_cells(region)
        }

    def list_curtailed_periods(self, device_id: str) -> list[list[Any]]:
        """Returns lists [event_id, start_time, end_time, region]."""
        periods: list[list[Any]] = []
        region = None
        for entry in self.device_entries[device_id]:
            if entry["kind"] == "applied" and entry["action"] != "release":
                region = get_site(entry)
            elif entry["kind"] == "curtailment_started":
                periods.append([entry["event_id"], entry["time"], entry["time"], region])
            elif entry["kind"] == "curtailment_ended":
                periods[-1][2] = entry["time"]
        return periods
