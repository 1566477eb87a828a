# Homes in two regions lowered a premises total

**Found by** [an audit of payments](../audit-of-payments-and-access.md#findings), at 58411eaf.

**How it showed.** The total was 82.6 kWh (80.4 to 84.7) for a true 88.4, although 156 homes counted twice.

**Cause.** A home that one region treated was a control in the other, and lowered that region's baselines. If each region treats a share `p` of `M` such homes, `D = p²M` count twice, and the controls take twice that from the total.
So the total lacks the shed of `D` homes. The audit's treated homes shed at least 25.8 Wh, so 156 of them explain at least 4.0 kWh, which reaches the interval.

The verifier confirmed that, on 4,000 homes without noise. 400 were in both regions, `p` was 0.62, and a treated home shed 30 Wh. The audit's own data were not run again.

| Seed | True Wh | Less `D` homes | With the meter in both regions | With the present rule | True Wh of the homes in one region |
|---|---|---|---|---|---|
| 1 | 75,750 | 71,370 | 71,600 | 65,820 | 65,820 |
| 2 | 76,290 | 71,220 | 72,679 | 65,850 | 65,850 |
| 3 | 76,140 | 71,520 | 71,996 | 65,940 | 65,940 |

**Fix.** The fix for [counting such a meter twice](../premises-meters.md#homes-in-several-regions) removed this bias too, because the meter is missing in both arms.

**Cost.** A premises total and a market's premises source omit the shed of those homes. The ledger pays them from their device meters.

**Test.** `PremisesStoreTest.withholdsASharedReadingFromResults`.
