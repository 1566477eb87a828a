"""The reference model of an event's schedule for random_amends.py, written from docs/tasks/events.md."""

import math
from dataclasses import dataclass, replace

from device import DEVICE_POWER_W
from history import Json, parse_time

Rows = dict[float, int]


def count_devices(megawatts: float) -> int:
    return round(megawatts * 1e6 / DEVICE_POWER_W)


def parse_rows(body: Json) -> Rows:
    steps = body.get("steps") or [body]
    return {parse_time(step["start"]): count_devices(step["target_mw"]) for step in steps}


@dataclass(frozen=True)
class Schedule:
    """Each of rows is a target in devices, and holds until the next row or end_time."""

    rows: Rows
    end_time: float
    regions: list[str]
    ramp_in_s: float
    is_cancelled: bool = False

    def get_target(self, time_s: float) -> int:
        row_time = max((row_time for row_time in self.rows if row_time <= time_s), default=None)
        return 0 if row_time is None or time_s >= self.end_time or self.is_cancelled else self.rows[row_time]

    def list_targets(self, from_time: float, to_time: float) -> set[int]:
        times = [from_time, to_time, *(row_time for row_time in self.rows if from_time < row_time < to_time)]
        return {self.get_target(time_s) for time_s in times}

    def find_shed_row(self, time_s: float) -> float:
        """Returns the start of the row that sheds at time_s or next, or infinity."""
        times = sorted(self.rows)
        return min(
            (start for start, end in zip(times, [*times[1:], self.end_time]) if self.rows[start] and time_s < end),
            default=math.inf,
        )

    def apply_amend(self, body: Json, time_s: float) -> "Schedule":
        rows, end_time = dict(self.rows), parse_time(body["end"]) if "end" in body else self.end_time
        if "target_mw" in body:
            rows[self.find_shed_row(time_s)] = count_devices(body["target_mw"])
        if "start" in body:
            start_time = self.find_shed_row(time_s)
            offset_s = parse_time(body["start"]) - start_time
            rows = {row_time + offset_s: target for row_time, target in rows.items() if row_time >= start_time}
        if "steps" in body:
            new_rows = parse_rows(body)
            rows = {row_time: target for row_time, target in {**rows, self.end_time: 0}.items() if row_time < min(new_rows)}
            rows, end_time = rows | new_rows, max(new_rows)
        return replace(
            self,
            rows={row_time: target for row_time, target in rows.items() if row_time < end_time},
            end_time=end_time,
            regions=body["scope"]["regions"] if "scope" in body else self.regions,
        )


def create_schedule(body: Json) -> Schedule:
    rows = parse_rows(body)
    end_time = parse_time(body["end"]) if "end" in body else max(rows)
    rows.pop(end_time, None)
    return Schedule(rows, end_time, body["scope"]["regions"], body.get("ramp_in_s", 0))
