"""Computes what docs/tasks/payments.md owes, from exported result rows. It shares no code or value with the server."""

import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass
from fractions import Fraction

BUCKET_COUNT = 8192

# The event_id or season, account_id, home_id and program.
PaymentKey = tuple[str, str, str, str]


@dataclass
class Rate:
    program: str
    start_s: float
    usd_per_kwh: str
    usd_per_event: str
    usd_per_season: str
    season: str


@dataclass
class EventRows:
    event_id: str
    start_s: float
    # The home_id, program and shed_wh of each device, treated or control.
    rows: list[tuple[str, str, int]]


def divide_cents(total_cents: int, weights: dict[str, int]) -> dict[str, int]:
    weight_sum = sum(weights.values()) or 1
    exact = {home_id: Fraction(total_cents * weight, weight_sum) for home_id, weight in weights.items()}
    cents = {home_id: math.floor(share) for home_id, share in exact.items()}
    order = sorted(exact, key=lambda home_id: (-(exact[home_id] % 1), zlib.crc32(home_id.encode()) % BUCKET_COUNT, home_id))
    for home_id in order[: total_cents - sum(cents.values())]:
        cents[home_id] += 1
    return cents


def compute_payments(
    events: list[EventRows], rates: list[Rate], get_account: Callable[[str, float], str]
) -> dict[PaymentKey, int]:
    payments: dict[PaymentKey, int] = {}
    for event in sorted(events, key=lambda event: (event.start_s, event.event_id)):
        rates_in_force = {
            rate.program: rate for rate in sorted(rates, key=lambda rate: rate.start_s) if rate.start_s <= event.start_s
        }
        shed_wh: dict[str, Counter[str]] = defaultdict(Counter)
        for home_id, program, device_wh in event.rows:
            shed_wh[program][home_id] += device_wh
        for program, rate in rates_in_force.items():
            total_usd = Fraction(max(0, sum(shed_wh[program].values())), 1000) * Fraction(rate.usd_per_kwh)
            weights = {home_id: max(0, home_wh) for home_id, home_wh in shed_wh[program].items()}
            for home_id, cents in divide_cents(math.floor(100 * total_usd + Fraction(1, 2)), weights).items():
                payee = (get_account(home_id, event.start_s), home_id, program)
                payments[(event.event_id, *payee)] = cents + int(100 * Fraction(rate.usd_per_event))
                if season_cents := int(100 * Fraction(rate.usd_per_season)):
                    payments.setdefault((rate.season, *payee), season_cents)
    return payments
