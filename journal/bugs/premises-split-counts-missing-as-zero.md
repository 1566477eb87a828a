# Missing device readings moved a home's premises energy to another program

**Found by** an independent test of the operator's tools.

**How it showed.** Two equal heaters of a home were in two programs with the premises source. One uploaded five of six readings after the event was settled on premises meters. The programs got 16 and 100 Wh for a true 58 and 58, and the run listed nothing.

**Cause.** The division weighs by the last device version, which is not restated after a change of source, and a row with one reading counted as complete.

**Fix.** A row's weight is scaled from its measured intervals to all that it expects. A run lists the homes whose division rests on incomplete rows, with the requests that restate them. An equal division was rejected: one missing reading would give a thermostat half of a battery's energy.

**What remains.** The weight is an estimate until those requests. A correction of complete device readings after the change of source is not listed.

**Test.** `PaymentRunTest.dividesAHomesPremisesEnergyWithoutCountingMissingDeviceReadingsAsZero`. The black-box test's model scales its weights too.
