# The capacity guard guessed which held devices a quote omits

**Found by** reviews of the fixes for [other devices](openadr-guard-counts-other-devices.md) and for [a postponement](openadr-guard-refuses-postponement-into-rest.md).

| Amendment that raises the target | Capacity | Target | Answer |
|---|---|---|---|
| Postponed into the devices' rest, with a wider scope | 2,000 kW | 1,600 kW | 409, and the event ran on |
| An emergency that selects in its predecessor's restore window | 2,000 kW | 5,000 kW | 200 |
| Narrowed to a quarter of the held devices | 875 kW | 1,800 kW | 200 |

**Cause.** The center added all or none of the predecessor's share to a quote, by the times, priorities and scopes. The answer also depends on each device's program and labels.

**Fix.** The request for a quote names the predecessor. The region returns the fraction of its assigned devices that are in the new scope but not in the quote, and the center adds that
fraction of the share. Neither field is stored.

**Cost.** One more scan of the scope for such a quote. The fraction counts devices, not watts. A standing quote, or one from a node of an earlier release, has no fraction and gets the former estimate.

**Tests.** `AmendmentTest.countsTheDevicesThatWouldRestForAPostponementThatChangesTheScope`, `countsNoHeldCapacityTwiceForAnEmergencyThatSelectsInTheRestoreWindow` and
`countsOnlyTheHeldDevicesInANarrowerScope` failed without the fix. Their regions are scripted; `PredecessorQuoteTest` shows the fractions of the real planner.
