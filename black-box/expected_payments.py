"""Computes what docs/tasks/payments.md owes, from exported result rows. It shares no code or value with the server."""

import math
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable
from dataclasses import dataclass, field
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
    # The home_id and program of those that earn no credits.
    ineligible_payees: set[tuple[str, str]] = field(default_factory=set)


@dataclass
class RowPart:
    """What one result row says about one home and program."""

    home_id: str
    program: str
    shed_wh: int
    is_treated: bool
    is_premises: bool
    # The row names this home and program first.
    is_own: bool
    # The event had curtailed the device in another home before.
    has_joined: bool
    is_measured: bool
    is_shared: bool
    is_ineligible: bool
    # shed_wh, scaled up from the row's measured time to its curtailed time.
    scaled_shed_wh: int


def sum_device_shed(parts: list[RowPart]) -> dict[str, int]:
    """Returns the Wh of each program of one home."""
    return {
        program: sum(part.shed_wh for part in parts if part.program == program and not part.is_premises)
        for program in sorted({part.program for part in parts})
    }


def compute_premises_shed(parts: list[RowPart]) -> dict[str, int]:
    """Returns the Wh of each program of one home, if all programs have the premises source."""
    device_wh = sum_device_shed(parts)
    meters = [part for part in parts if part.is_premises and part.is_own and part.is_treated]
    if any(meter.is_shared for meter in meters) or (not meters and any(part.has_joined for part in parts)):
        return device_wh
    treated = [part for part in parts if part.is_treated]
    weights = {
        program: max(0, sum(part.scaled_shed_wh for part in parts if part.program == program and not part.is_premises))
        for program in sorted({part.program for part in treated})
    }
    measured_programs = {part.program for part in treated if part.is_measured and not part.is_premises}
    if not any(weights.values()) or measured_programs != set(weights):
        weights = dict.fromkeys(weights, 1)
    total_wh = sum(meter.shed_wh for meter in meters)
    exact = {program: Fraction(abs(total_wh) * weight, sum(weights.values())) for program, weight in weights.items()}
    shares = {program: math.floor(share) for program, share in exact.items()}
    for program in sorted(exact, key=lambda program: -(exact[program] % 1))[: abs(total_wh) - sum(shares.values())]:
        shares[program] += 1
    return {program: shares.get(program, 0) * (-1 if total_wh < 0 else 1) for program in device_wh}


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
                payments[(event.event_id, *payee)] = cents
                if (home_id, program) in event.ineligible_payees:
                    continue
                payments[(event.event_id, *payee)] += int(100 * Fraction(rate.usd_per_event))
                if season_cents := int(100 * Fraction(rate.usd_per_season)):
                    payments.setdefault((rate.season, *payee), season_cents)
    return payments
