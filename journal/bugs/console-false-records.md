# False statements about exemptions, homes and results

**Found by** an independent test of the console.

| Shown | Cause | Fix |
|---|---|---|
| "None." for a home whose device is exempt, and the reverse | A search compared only the identifiers that the request had named | An exact identifier also matches the home's devices, or the device's home |
| "None." beside an opt-out at the device or a pending removal | The table had only the center's exemptions | It names both, and the regions that may differ |
| An exemption without a subject | A regional removal takes the home out, and the other regions' devices stay covered unnamed | The center names them, and the dialog says what a removal covers |
| "Normal operation" in a former region, "Curtailed" without a confirmation, a release at the hard end | See `bug-device-show-contradicts-device.md` | |
| "Rebound 0.000 kWh" | The sum of no interval | A dash until one has ended |
| No figure for a difference in ramps | | A figure, and columns for ramps and rebound |

**Cost.** A search of exemptions or of the audit log first looks up one home and one device.

**Tests.** `ConsoleStateTest.findsTheExemptionOfADeviceByItsHomeAndTheReverse`, `namesWhatARegionalRemovalLeavesCovered`, `showsAHomesOwnOptOutAndAnUnconfirmedCurtailment` and `reportsAnUnknownVersionAnUnmeasuredReboundAndASearchForADot`.
