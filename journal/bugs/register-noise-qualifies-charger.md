# Rounding qualified a model that never ends a profile, and failed a correct one

**Found by** an independent test of the connectors. Of 54 chargers that keep expired profiles and report no power, up to 11 got 0 A, and stayed there once the connector was killed. A correct 2.0.1 model with a register of 10 Wh failed 13 probes.

**Cause.** A power that is derived over 10 s errs by 360 W for each Wh of resolution. The probe took one such value, 316 W or 100 W above the limit, as proof of an expiry or of an early end.
In 2.0.1 a triggered sample has the aligned measurands, which were the register alone, so even chargers with a power got derived values.

**Invariant.** A probe advances only on a lower bound of the power.

**Fix.** `RegisterTrend` leaves out the largest step of the register, and adds 2 s to the duration. The bound must exceed the limit by 4.5 A. The aligned measurands include the power, and nothing is derived within 50 s of a measured power.
Estimating the resolution from the values' common divisor was rejected: a register that is updated once a minute has 1 Wh steps and still jumps.

**Cost.** A charger without a power needs about three more samples for each stage. A vehicle that draws under 10.5 A fails its probe.

**Remains.** A clock that steps back while the charger is offline extends a profile. OCPP has no timer that is independent of that clock, except one from the transaction's start. The profile now ends with its transaction at the latest.

**Tests.** `ChargerQuirkTest.takesNoRoundingOfTheRegisterForAnExpiry` and `qualifiesACorrectModelWithACoarseRegister`; 7 of their cases failed before.
