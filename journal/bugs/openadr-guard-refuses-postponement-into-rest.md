# The capacity guard refused a postponement into the devices' rest

**Found by** an independent test of the dispatch fixes.

**How it showed.** An OpenADR emergency of 1,800 s shed 80 of 100 devices under a rest of 600 s. An amendment moved it 2,400 s later and raised it to 84 devices.
It got 409, and the homes stayed curtailed. An unchanged target passed, because only an increase is guarded.

**Cause.** The quote lets the replaced event run to its end and counts the rest from there, although the replacement releases the devices at once.

**Fix.** For a replacement in the same scope, the guard uses at least the capacity that was quoted for the replaced event. An amendment without a replacement is guarded by that figure too.

**Cost.** The guard errs toward acceptance if the capacity has fallen since. The first shares, and a postponement that also changes the scope,
needed [a second fix](openadr-guard-guesses-held-devices.md).

**Test.** `AmendmentTest.guardsAPostponementIntoTheDevicesRestByTheReplacedEventsCapacity` failed without the fix.
