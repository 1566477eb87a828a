# A cancel's ramp or a move restarted the duration limit

**Found by** independent tests of dispatch and of request histories, on real processes.

**Symptom.** An emergency took devices from a cancel's ramp, and they were curtailed for 125 s under a limit of 80 s. Devices that moved during
an event were curtailed for 38 s under a limit of 20 s, and the event counted twice.

**Cause.** A ramp's shadow had no limit to inherit. A transfer record had the season count, but not which events it contained.

**Fix.** From format version 4 on, a ramp's shadow keeps the limit. A transfer record lists the events that can still select the device, each with
the time of its limit. The destination keeps them in `AdoptedChargeStore`, apart from its events, because the adoption can arrive first.

A ramp also hid a device's earlier restore time, so that a higher priority could take a resting device as if it were still curtailed.
`Eligibility.getHeldUntilMillis` now gives the one end that the rest, the inherited limit and the handover all use.

The first version used an adopted limit as it was. An independent test moved offline devices before a scheduled begin and then brought the start
forward, and their commands expired about 4 minutes after a limit of 20 s. A round now bounds an earlier limit by its own begin plus the program's duration
(`ProgramUsageTest.countsTheDurationLimitOfAMovedDeviceFromAStartThatIsBroughtForward`).

An OpenADR replacement after a move also restarted the limit, because it read only the replaced event's charges in this region. It now reads the adopted
ones too (`ProgramUsageTest.keepsTheDurationLimitAndTheChargeOfAMovedDeviceThroughAReplacement`).

**Cost.** A transfer record grows by the event's identifier and about 12 bytes for each such event.

**Tests.** `ProgramUsageTest.keepsTheDurationLimitOfADeviceThatIsTakenFromARamp`, `keepsTheDurationLimitAndTheChargeThroughAMove` and
`takesNoRestingDeviceFromARampThatBeganAfterItsRestoreTime`. `OwnershipTest` had asserted the double count.
