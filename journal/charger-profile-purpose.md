# Which profile a curtailment uses

## Problem

The connector wrote a `ChargePointMaxProfile` on stack level 0. In OCPP 1.6 a profile replaces any other with its purpose and level, so an event [deleted the limit of a circuit](bugs/installed-charger-limit-deleted.md).

## Invariant

At every instant a charger draws at most what it would draw without the connector, and after a release exactly that. `ForeignLimitsTest` compares a charger with an unconnected twin that has the same random profiles.

## Facts

From EVerest's libocpp (`lib/ocpp/v16/smart_charging.cpp` and `charge_point_impl.cpp`); the specification's text was not available.

- Within a purpose, the valid profile with the highest stack level prevails. A `TxProfile` overrides every `TxDefaultProfile`. The station's maximum caps both.
- 1.6 cannot list profiles. Its composite schedule shows the hardware's limit where no profile applies.
- A `TxProfile` needs a transaction, and ends with it. Only 2.0.1 requires its identifier.

## Options

All were judged by reasoning.

| Option | Verdict |
|---|---|
| The maximum on another stack level | Any level can be taken, and a higher one overrides an installer's 8 A with our 10 A |
| Level 0, if the composite schedule shows no limit | A 16 A circuit and 16 A hardware look alike, and the enrolled rating may be the circuit's |
| A `TxDefaultProfile` | It can replace a resident's schedule |
| The maximum in 2.0.1, after `GetChargingProfiles` | Safe, but a second mechanism, and a charger whose level 0 is taken needs the first anyway |
| **A `TxProfile`, only where the composite schedule allows its limit** | Chosen. Nothing that outlives a transaction can be replaced, and the maximum always holds. A limit of 0 A raises nothing, and needs no query |

## Costs and remainders

- A transaction that starts offline is not limited, and one that starts online is limited a round trip later. A limit above 0 A takes one more round trip.
- The composite schedule includes our own profile. To raise a limit, the connector therefore clears, queries and writes, so the vehicle may draw more for two round trips.
- A charger that does not answer the mandatory `GetCompositeSchedule` at first remained a candidate, bounded by its present draw. That [exceeded later defaults](bugs/charger-without-schedule-exceeds-default.md), so it now gets only 0 A.
- A `TxProfile` of an earlier CSMS can exist during the one transaction in which the charger changes its CSMS. [That transaction is recognized](bugs/former-transaction-profile-replaced.md).
- A clock that steps back while the charger is offline extends its profile. No kind of profile avoids that: a relative one counts from the transaction's start, on the same clock. It ends with the transaction.

## Runs

All were on one heavily shared machine, once each.

- The dispatch of `scenarios/charger-faults.yaml`, with 6 A and a connector killed in its first second: p50 0.46 s and p95 6.1 s before, 1.16 s and 12.6 s after. The kill found 1,352 and 551 of about 1,860 chargers commanded, and its chargers make the tail in both.
- The whole scenario after the change: no violation, and 881.9 kWh verified of a true 871.7.

## What failed

The first version restricted a higher limit by a schedule that still showed our own 0 A. It wrote a profile that began when the old one ended, and only a second query corrected that.
