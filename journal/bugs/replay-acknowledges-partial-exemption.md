# A replayed exemption was acknowledged for a restored region that lacked it

**Found by** an independent test of the operator's tools. It was a regression of d28e4255.

**Symptom.** An exemption of devices in two regions was acknowledged during an outage of the archive. The center and one region were lost and restored. The same request was then acknowledged for both regions, and the next event curtailed the restored region's devices.

**Cause.** A region holds the whole decision, but only its own devices of the restriction. The restore took the decision from any one copy.

**Fix.** Invariant: a restore recovers the key of a registry change only if it recovers the whole change. Each region of an exemption must hold the copy, which follows all of its part, or have survived with its part.
One with homes is whole in every region, and a removed one needs no part. A second restore does not take the decision of a restriction that the first recovered without it.
The key of another registry change, such as a revocation, is dropped if one of its regions was lost. The replay is then decided anew, as in 44df8a5a.

**Rejected.** Putting the whole restriction into the copy would lose less. But it would undo a region's later removal of single devices, and large copies would displace others from a cell's 16 MiB.

**Cost.** The replay creates a second exemption beside the surviving part of the first, and both must be removed to end it.

**Tests.** `DecisionCopiesTest.decidesAnExemptionAnewWhosePartWasLostWithARegion` and `acknowledgesNoReplayedRevocationForARestoredRegionThatLacksIt`. Its tests `keepsTheKeyOf*` show that other keys stay.
