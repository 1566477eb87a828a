# Feeder excesses were understated, and cut to ten

**Found by** an independent test of the core.

**How it showed.** A feeder in two regions showed an excess of 0.5 MW, against 0.84 MW with the same devices in one region. Of 14 feeders at ten times their limits, the API and the CLI named 10.

**Cause.** The center kept the larger of the regions' excesses, although each is over that region's part of the limit. A region kept only its ten largest.

**Fix.** The center adds them, and a region lists all. A refusal names the largest, and says how many feeders exceed their limits.

**Cost.** A round's entry grows by the name and about 8 bytes per exceeded feeder; it now has the list once, not twice. The sum errs upward: one region's slack does not offset another's excess, and each adds its own allowance for noise.

**Tests.** `ReturnQuoterTest` and `FeederShareTest.listsTheExcessOfEveryFeeder`.
