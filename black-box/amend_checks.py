"""Compares what the devices of random_amends.py did with the schedules that the center accepted."""

import math
from collections import Counter, defaultdict
from dataclasses import dataclass, field

from history import Json
from schedule_model import Schedule

# A few rounds, in which devices are added or released.
SETTLING_S = 18
CLOCK_TOLERANCE_S = 3
DEVICE_TOLERANCE = 2
DURATION_LIMIT_S = 50


@dataclass
class Revision:
    """An accepted request. effective_times has, by region, when it was known to have arrived."""

    schedule: Schedule
    number: int
    restore_window_s: float
    sent_time: float
    effective_times: dict[str, float]
    was_pending: bool


@dataclass
class Event:
    event_id: str
    regions: list[str]
    is_limited: bool
    revisions: list[Revision] = field(default_factory=list)
    local_cancel_times: dict[str, tuple[float, float]] = field(default_factory=dict)
    statuses: list[tuple[float, Json]] = field(default_factory=list)
    # Each device's curtailed periods.
    periods: dict[str, list[tuple[float, float]]] = field(default_factory=lambda: defaultdict(list))

    def list_held_revisions(self, region: str, from_time: float, to_time: float) -> list[Revision]:
        """Returns the revisions that region may have followed between the two times."""
        replacement_times = [later.effective_times.get(region, math.inf) for later in self.revisions[1:]] + [math.inf]
        return [
            revision
            for revision, replacement_time in zip(self.revisions, replacement_times)
            if revision.sent_time <= to_time and from_time < replacement_time
        ]

    def count_curtailed(self, region: str, time_s: float) -> int:
        return sum(
            start <= time_s < end
            for device_id, periods in self.periods.items()
            if device_id.startswith(region)
            for start, end in periods
        )


class AmendChecker:
    """outages has the times at which a region's nodes were killed or paused, and so may have run no round."""

    def __init__(self, outages: list[tuple[str, float, float]], start_time: float) -> None:
        self.outages, self.start_time = outages, start_time
        self.case_counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)

    def record_case(self, check: str, is_met: bool, event: Event, time_s: float, detail: str) -> None:
        self.case_counts[check] += 1
        if not is_met:
            self.violations[check].append(f"t={time_s - self.start_time:.0f} event_id={event.event_id} {detail}")

    def check_event(self, event: Event) -> None:
        for time_s, status in event.statuses:
            is_disturbed = any(region in event.regions and start <= time_s < end for region, start, end in self.outages)
            if not is_disturbed:
                self.check_regions(event, time_s)
                self.check_total(event, time_s, status)
        if event.is_limited:
            self.check_duration_limit(event)

    def check_regions(self, event: Event, time_s: float) -> None:
        window_s = max(revision.restore_window_s for revision in event.revisions if revision.sent_time <= time_s)
        for region in event.regions:
            from_time, count = time_s - window_s - SETTLING_S, event.count_curtailed(region, time_s)
            schedules = [revision.schedule for revision in event.list_held_revisions(region, from_time, time_s)]
            is_cancelled = event.local_cancel_times.get(region, (0, math.inf))[1] < from_time
            targets = [
                max(schedule.list_targets(from_time, time_s + schedule.ramp_in_s + CLOCK_TOLERANCE_S))
                for schedule in schedules
                if region in schedule.regions and not is_cancelled
            ]
            limit = max(targets) + DEVICE_TOLERANCE if any(targets) else 0
            detail = f"region={region} count={count} limit={limit}"
            self.record_case("a region sheds only what a schedule that it holds asks for", count <= limit, event, time_s, detail)

    def check_total(self, event: Event, time_s: float, status: Json) -> None:
        from_time = time_s - SETTLING_S
        sent = [revision for revision in event.revisions if revision.sent_time <= time_s + CLOCK_TOLERANCE_S]
        held = [revision for region in event.regions for revision in event.list_held_revisions(region, from_time, time_s)]
        newest, cancel_times = sent[-1], [times for times in event.local_cancel_times.values() if times[0] <= time_s]
        change_times = [newest.sent_time, *newest.effective_times.values(), *(times[1] for times in cancel_times)]
        if (
            any(from_time < change_time <= time_s + CLOCK_TOLERANCE_S for change_time in change_times)
            or any(len(revision.schedule.list_targets(from_time, time_s + CLOCK_TOLERANCE_S)) > 1 for revision in held)
            or not (target := newest.schedule.get_target(time_s))
            or event.is_limited
        ):
            return
        count = sum(event.count_curtailed(region, time_s) for region in event.regions)
        is_shown_cancelled = status["state"] == "cancelled" and len(cancel_times) == len(event.regions)
        shortfall = target if is_shown_cancelled else status["shortfall_count"]
        detail = f"count={count} target={target} shortfall={shortfall}"
        # The center cannot know of a cancel in a region that it does not reach.
        if not set(status["unreachable_regions"]) & event.local_cancel_times.keys():
            is_met = count + shortfall >= target - DEVICE_TOLERANCE
            self.record_case("the target is shed, or a shortfall is reported", is_met, event, time_s, detail)
        if not cancel_times and not any(revision.was_pending for revision in sent):
            is_met = abs(count - target) <= DEVICE_TOLERANCE
            self.record_case("an event that every region follows sheds its target", is_met, event, time_s, detail)

    def check_duration_limit(self, event: Event) -> None:
        """A period continues an occurrence unless some revision has a gap since the previous one began."""
        for device_id, periods in event.periods.items():
            first_start = previous_start = periods[0][0]
            for start, end in periods:
                if any(0 in revision.schedule.list_targets(previous_start, start) for revision in event.revisions):
                    first_start = start
                previous_start, detail = start, f"device_id={device_id} duration_s={end - first_start:.0f}"
                is_met = end - first_start <= DURATION_LIMIT_S + CLOCK_TOLERANCE_S
                self.record_case("duration limits hold", is_met, event, end, detail)

    def check_resumption(self, event: Event, region: str, cut_time: float, heal_time: float) -> None:
        """region has half of the target of the revision that it held at cut_time."""
        schedule = event.list_held_revisions(region, cut_time, cut_time)[0].schedule
        for time_s in range(int(cut_time + 15 * 60), int(heal_time)):
            targets = schedule.list_targets(time_s - SETTLING_S, time_s + CLOCK_TOLERANCE_S)
            if len(targets) == 1 and (target := targets.pop()):
                count = event.count_curtailed(region, time_s)
                is_met, detail = abs(count - target / 2) <= DEVICE_TOLERANCE, f"count={count} target={target}"
                self.record_case("a region resumes after 15 minutes without contact", is_met, event, time_s, detail)
