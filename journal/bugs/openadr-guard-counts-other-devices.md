# The capacity guard passed a replacement on capacity that it did not have

**Found by** reading, in independent tests of the OpenADR and dispatch fixes. Both cases reproduced. A target of 1,500 kW moved to another device type with 200 kW of capacity, and 5,000 kW
two hours later passed on a quote of 2,000 kW.

**Cause.** The share that the replaced event holds was always added to the quote, also for other devices, and to a forecast that includes those devices.
An unchanged target was not guarded in any scope.

**Fix.** The share is added only if the scopes can overlap and the new event selects before the hard end of the old one. A target that moves to a disjoint scope is guarded as new.

**Cost.** A narrowing is a reduction, and stays unguarded.

**Tests.** `AmendmentTest.guardsATargetThatMovesToOtherDevices` and `countsNoHeldCapacityTwiceForAStartAfterTheEnd`.

A later review found one more case: an emergency that selects in its predecessor's restore window can take those devices, so its quote already has them.
Adding nothing there was tried and undone: under a program with a rest the quote lacks them, and an independent test showed that the guard then refused a postponement
while 80 homes stayed curtailed. The center cannot tell the two quotes apart, so [the region now says what it omits](openadr-guard-guesses-held-devices.md).
