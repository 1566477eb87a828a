"""Computes a resource's performance as the manual defines it, from generated history. It shares no code with the servers."""

import math
import zlib
from collections import defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from fractions import Fraction
from functools import cache

from history import Json, READING_INTERVAL_S

HOUR_S, DAY_S = 3600, 86400
LOOK_BACK_DAY_COUNT = 45
MARKET_INTERVALS_S = {"pjm": 3600, "caiso": 300, "ercot": 900}

# Returns the Wh of a reading interval from its start. It is constant for each clock hour.
Load = Callable[[int], int]


def get_history_wh(subject_id: str, start_s: int) -> int:
    """Returns the generated Wh of a device's or a meter's reading interval, which is constant for each clock hour. Meters also export."""
    return zlib.crc32(f"{subject_id} {start_s // HOUR_S}".encode()) % 9 + (2 if subject_id.startswith("d") else -2)


def get_day_type(time_s: int, market: str) -> int:
    weekday = (time_s // DAY_S + 3) % 7
    return 0 if weekday < 5 else weekday if market == "pjm" else 5


def list_baseline_days(start_s: int, market: str) -> list[int]:
    """Returns the days of the event's type, counted back from it."""
    return [
        day
        for day in range(1, LOOK_BACK_DAY_COUNT + 1)
        if get_day_type(start_s - day * DAY_S, market) == get_day_type(start_s, market)
    ]


@dataclass
class Profile:
    """One group's mean load on its baseline days in each interval of the window, and its loads in the adjustment period."""

    window_wh: list[Fraction]
    # By interval.
    actual_wh: list[int]
    usual_wh: list[Fraction]


def compute_profile(market: str, get_load: Load, start_s: int, end_s: int) -> Profile:
    def sum_load(first_s: int, last_s: int, day: int) -> int:
        return sum(
            get_load(hour_s - day * DAY_S) * (min(last_s, hour_s + HOUR_S) - max(first_s, hour_s)) // READING_INTERVAL_S
            for hour_s in range(first_s // HOUR_S * HOUR_S, last_s, HOUR_S)
        )

    days, is_weekday, midnight_s = (
        list_baseline_days(start_s, market),
        not get_day_type(start_s, market),
        start_s // DAY_S * DAY_S,
    )
    if market == "caiso":
        days = days[: 10 if is_weekday else 4]
    elif market == "pjm":
        count = 5 if is_weekday else 3
        while sum(sum_load(start_s, end_s, day) for day in days[:count]) > 0 and (
            low_days := [
                day
                for day in days[:count]
                if 4 * count * sum_load(start_s, end_s, day) < sum(sum_load(start_s, end_s, other) for other in days[:count])
            ]
        ):
            days = [day for day in days if day not in low_days]
        days = sorted(days[:count], key=lambda day: -sum_load(start_s, end_s, day))[: count - 1]
    else:
        days = sorted(days[:10], key=lambda day: -sum_load(midnight_s, midnight_s + DAY_S, day))[1:-1]
    period = range(start_s - (3 if market == "ercot" else 4) * HOUR_S, start_s - HOUR_S, READING_INTERVAL_S)
    average_hour = cache(lambda hour: Fraction(sum(get_load(hour * HOUR_S - day * DAY_S) for day in days), len(days)))
    return Profile(
        [average_hour(time // HOUR_S) for time in range(start_s, end_s, READING_INTERVAL_S)],
        [get_load(time) for time in period],
        [average_hour(time // HOUR_S) for time in period],
    )


def compute_baselines(market: str, profiles: list[Profile]) -> list[list[Fraction]]:
    """Adjusts the profiles of a region's groups. They share one ratio."""
    if market == "pjm":
        addends = [Fraction(sum(item.actual_wh) - sum(item.usual_wh), len(item.actual_wh)) for item in profiles]
        return [[value + addend for value in item.window_wh] for item, addend in zip(profiles, addends)]
    actual_wh = [sum(values) for values in zip(*(item.actual_wh for item in profiles))]
    usual_wh = [sum(values) for values in zip(*(item.usual_wh for item in profiles))]
    has_export = any(value < 0 for value in actual_wh + usual_wh)
    ratio = Fraction(1) if sum(usual_wh) <= 0 or (market == "ercot" and has_export) else Fraction(sum(actual_wh), sum(usual_wh))
    if market == "caiso":
        ratio = min(max(ratio, Fraction(4, 5)), Fraction(6, 5))
    return [[value * ratio for value in item.window_wh] for item in profiles]


def sum_dispatched_seconds(periods: list[tuple[int, int]], start_s: int) -> Fraction:
    """Returns the length of the union of periods within the reading interval from start_s."""
    total_ms, position_ms = 0, start_s * 1000
    for period_start_ms, period_end_ms in sorted(periods):
        end_ms = min(period_end_ms, (start_s + READING_INTERVAL_S) * 1000)
        total_ms += max(0, end_ms - max(period_start_ms, position_ms))
        position_ms = max(position_ms, end_ms)
    return Fraction(total_ms, 1000)


def compute_hours(terms: Json, intervals: dict[int, tuple[int, int]], periods: list[tuple[int, int]]) -> list[Json]:
    """Applies a resource's terms to the baseline and the load, in Wh, by the start of their reading interval.

    periods has the start and end, in Unix milliseconds, of each time in which the event was in force in a region.
    """
    loss_factor, committed_w = Fraction(str(terms["loss_factor"])), Fraction(str(terms["commitment_mw"])) * 10**6
    reductions: dict[int, dict[int, list[tuple[int, Fraction]]]] = defaultdict(lambda: defaultdict(list))
    for start_s, (baseline_wh, load_wh) in sorted(intervals.items()):
        reduction = baseline_wh - load_wh, sum_dispatched_seconds(periods, start_s)
        reductions[start_s // HOUR_S][start_s // MARKET_INTERVALS_S[terms["market"]]].append(reduction)
    hours = []
    for by_interval in reductions.values():
        parts = [[reduction_wh for reduction_wh, _ in part] for part in by_interval.values()]
        performance_wh = loss_factor * sum(max(0, sum(part)) if terms["market"] == "caiso" else sum(part) for part in parts)
        limits_wh = [committed_w * sum(seconds for _, seconds in part) / HOUR_S for part in by_interval.values()]
        delivered_wh = sum(min(max(loss_factor * sum(part), Fraction()), limit_wh) for part, limit_wh in zip(parts, limits_wh))
        hours.append(
            {
                "performance_wh": int(math.copysign(math.floor(abs(performance_wh) + Fraction(1, 2)), performance_wh)),
                "performance_factor": float(delivered_wh / sum(limits_wh)) if sum(limits_wh) else None,
            }
        )
    return hours
