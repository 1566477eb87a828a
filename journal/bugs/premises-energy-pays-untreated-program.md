# Premises energy went to a program without a curtailed device

**Found by** an independent test of the fix that added the [roster](../event-roster.md).

**Symptom.** Homes had two programs with the premises source, and only one program's device was curtailed. The other paid the energy at its rate: 30 cents instead of 304. After an upgrade, a correctly paid event lost the difference.

**Cause.** Rows had begun to name the programs of a treated home's unselected devices, and the premises figure went to the alphabetically first program.

**Fix.** Only a treated program gets the figure. The home's device rows decide which is treated, if one of them is, because an older premises row can name the program of an unselected device.

**Test.** `HomeMeasurementsTest.assignsNoEnergyToAProgramWithoutACurtailedDevice`.
