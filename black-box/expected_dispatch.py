"""Bounds on when an event was in force and on its share of an interval, from the operators' requests and the devices' own records."""

import math
from collections import defaultdict
from dataclasses import dataclass
from fractions import Fraction

from command_checks import list_cancels
from history import CLOCK_TOLERANCE_S, History, READING_INTERVAL_S, get_region, parse_time
from result_checks import get_window, list_rows, list_shares

# The longest restore window or cancel ramp of the workload.
MAX_RESTORE_S = 30
# A region counts a curtailment until it has logged the confirmation of the next command.
CONFIRMATION_S = 10


@dataclass
class DispatchBounds:
    """Bounds on the time from which an event was in force in one region without a pause, and on its end there."""

    min_start: float
    max_start: float
    min_end: float
    max_end: float


def compute_dispatch_bounds(history: History, event_id: str, region: str) -> DispatchBounds:
    create = history.creates[event_id]
    changes = [create] + [
        request for request in history.requests["amend"] if request.subject_id == event_id and not request.is_refused
    ]
    summaries = [request.response.get("event", {}) for request in changes] + [request.body for request in changes]
    summaries += [entry["value"].get("event", {}) for entry in history.finals["event"] if entry["event_id"] == event_id]
    starts, ends = ([parse_time(summary[name]) for summary in summaries if name in summary] for name in ("start", "end"))
    start_times, end_times = (
        [request.effective_times.get(region, math.inf) for request in changes if request is create or name in request.body]
        for name in ("start", "end")
    )
    cancels = list(list_cancels(history, event_id))
    # A cancel of all events also ends one that it raced.
    cancel_send_times = [
        request.start_time
        for request in history.requests["cancel"] + history.requests["cancel_all"]
        if request.site in ("center", get_region(region))
        and (request.subject_id == event_id or request.operation == "cancel_all")
        and request.effective_times.get(region, math.inf) > create.start_time
    ]
    return DispatchBounds(
        max(create.start_time, min(starts)) - CLOCK_TOLERANCE_S,
        max(starts + start_times) + CLOCK_TOLERANCE_S,
        min(ends + cancel_send_times) - CLOCK_TOLERANCE_S,
        min([max(ends + end_times), *(times.get(region, math.inf) for _, times in cancels)]) + CLOCK_TOLERANCE_S,
    )


class ShareBounds:
    """Bounds an event's share of a meter's interval. An offline device does not learn of its selection, so result rows add to its records."""

    def __init__(self, history: History) -> None:
        self.history = history
        self.windows = {
            (entry["event_id"], entry["manifest"]["region"]): get_window(entry["manifest"]["parameters"])
            for entry in history.finals["evidence"]
        }
        self.selections = {(entry["command"]["event_id"], entry["device_id"]) for entry in history.curtailments} | {
            (entry["event_id"], row["participant"]["device_id"])
            for entry in history.finals["evidence"]
            for row in list_rows(entry)
            if row["participant"]["treated"]
        }
        self.row_shares: dict[tuple[str, int], dict[str, Fraction]] = defaultdict(dict)
        for entry in history.finals["evidence"]:
            times = range(*get_window(entry["manifest"]["parameters"]), READING_INTERVAL_S)
            for participant in (row["participant"] for row in list_rows(entry) if row["participant"]["treated"]):
                for time, share in zip(times, list_shares(participant, len(times))):
                    self.row_shares[participant["device_id"], time][entry["event_id"]] = share

    def sum_other_shares(self, event_id: str, device_id: str, start_s: int) -> Fraction:
        """Returns the share of an interval that the rows of the other events have, if they curtailed the device in it."""
        curtailing_ids = {
            other_id
            for other_id, start, end, _ in self.history.list_curtailed_periods(device_id)
            if other_id != event_id
            and start < start_s + READING_INTERVAL_S - CLOCK_TOLERANCE_S
            and start_s + CLOCK_TOLERANCE_S < end
        }
        return sum((self.row_shares[device_id, start_s].get(other_id, Fraction()) for other_id in curtailing_ids), Fraction())

    def compute_bounds(self, event_id: str, region: str, device_ids: list[str], start_s: int) -> tuple[Fraction, Fraction]:
        """Returns the lowest and highest share of an interval in which the event was in force. A revenue meter has several devices."""
        end_s = start_s + READING_INTERVAL_S
        periods = [period for device_id in device_ids for period in self.history.list_curtailed_periods(device_id)]
        other_ids = [
            other_id
            for other_id in self.history.creates
            if other_id != event_id and self.may_share_interval(event_id, other_id, region, device_ids, end_s)
        ]
        if not other_ids:
            return Fraction(1), Fraction(1)
        covering_ids = {other_id for other_id, start, end, _ in periods if start <= start_s and end_s <= end}
        overlapping_ids = {other_id for other_id, start, end, _ in periods if start < end_s and start_s < end + CONFIRMATION_S}
        is_treated = any((event_id, device_id) in self.selections for device_id in device_ids)
        if covering_ids - {event_id} and not is_treated:
            return Fraction(), Fraction()
        if len(device_ids) == 1 and len(covering_ids) == 1 and covering_ids == overlapping_ids:
            (curtailing_id,) = covering_ids
            window_start_s, window_end_s = self.windows.get((curtailing_id, region), (0, 0))
            if window_start_s <= start_s < window_end_s:
                return (Fraction(curtailing_id == event_id),) * 2
        # Where periods overlap, the older counts. A revenue meter's shares also depend on its devices' expected powers.
        creates, low_s, other_s = self.history.creates, 0.0, 0.0
        for curtailing_id, start, end, _ in periods if len(device_ids) == 1 else ():
            window_start_s, window_end_s = self.windows.get((curtailing_id, region), (0, 0))
            curtailed_s = max(0, min(end, end_s) - max(start, start_s) - CLOCK_TOLERANCE_S) * (
                window_start_s <= start_s < window_end_s
            )
            if curtailing_id == event_id and all(start < creates[other_id].start_time for other_id in other_ids):
                low_s += curtailed_s
            elif curtailing_id != event_id and start < creates[event_id].start_time:
                other_s += curtailed_s
        return Fraction(low_s / READING_INTERVAL_S), 1 - Fraction(other_s / READING_INTERVAL_S)

    def may_share_interval(self, event_id: str, other_id: str, region: str, device_ids: list[str], end_s: int) -> bool:
        """Returns whether other_id selected a device, was created before end_s, and may have had it after event_id was created."""
        selected_ids = [device_id for device_id in device_ids if (other_id, device_id) in self.selections]
        if not selected_ids or self.history.creates[other_id].start_time >= end_s:
            return False
        finish_time = self.windows.get((other_id, region), (0, math.inf))[1] + MAX_RESTORE_S
        # A period lasts until the device has confirmed a later command.
        release_times = [
            min(
                (entry["time"] for entry in self.history.commands[device_id] if entry["time"] > finish_time - MAX_RESTORE_S),
                default=math.inf,
            )
            for device_id in selected_ids
        ]
        return bool(max(finish_time, *release_times) > self.history.creates[event_id].start_time)
