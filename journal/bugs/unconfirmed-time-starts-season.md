# A wrong clock began the next season for good

**Found by** an independent test of the operator's tools.

**Symptom.** A cell started alone with its clock beyond a program's next `season_start`. After `region reset-time`, every season count was still 0, and 12 of 25
devices were curtailed past their limit.

**Cause.** The reset took back events, exemptions and release times, but not a season's start.

**Fix.** No season starts until another site has confirmed region time. Undoing the start in the reset was rejected: the counts that devices bring from
other regions cannot be derived again.

**Cost.** A cell that restarts while it is cut off starts a season only once the link heals. Its counts are then derived from the true start.

**Test.** `TimeResetTest.keepsTheSeasonCountsThroughAnUnconfirmedTimeBeyondTheNextSeasonStart`.
