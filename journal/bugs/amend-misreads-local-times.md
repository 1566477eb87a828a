# An amend misread local times

**Found by** an independent test of the core. With `--region`, homes were curtailed 3 hours early. `--end 17:00` of a two-day event meant tomorrow.

**Cause.** The command took the zone of the present shares, and the date of the present end.

**Fix.** It takes the zones of the new scope, and refuses a time that the event has on two days.

**Tests.** `LocalTimesTest.takesTheZoneOfAnAmendsNewScope` and `refusesAnEndWithoutADateThatAnEventHasOnTwoDays`.
