# A region's list of exemptions filled its heap

**Found by** `fault-tests/route_limits.py`, in which 35 requests for `GET /v1/exemptions` at a region got no answer.

**How it showed.** In a repetition on three cores, with about 130 opt-outs of 40,000 devices each, the old generation of the 2 GB heap was 99% full, and the collector took 40% of the time.

**Cause.** A region stores a restriction's devices as a bitmap. Each request turned every bitmap of its page into strings, and kept them until the page was complete, although a response lists only 100 of each.

**Fix.** The reader takes the first 100 identifiers and the bitmap's cardinality. It reads the others only for a search that the first do not match, one restriction at a time.

**Cost.** None. A search without a match still reads every identifier.

**Test.** `LocalRegistryReaderTest.readsOnlyTheListedIdentifiersOfAMatchingRestriction` failed without the fix.
