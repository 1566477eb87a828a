# Results of hundreds of feeder events

**Problem.** 500 feeder results should take 2 minutes. Homes draw their feeders independently of their device indexes, so 1,667 devices touch most
of a region's 879 pages. A result read each page from its first to its last participant, twice, and committed one log entry per page.

All runs are `FeederResultsBenchmark` with 1.8M devices and 500 events, on 8 threads of a 32-core machine whose load average was 25-70.
Every complete run gave the same total, 0.08% below the truth.

| Step | Until the center lists all | CPU |
|---|---|---|
| Before | 65 results after 120 s; stopped | not recorded |
| Read only participants, keep them for the second pass, skip other devices' varints 8 bytes at a time, group pages into entries | 150 s | 864 s |
| Due events share decompressed blocks, 60,000 devices at a time | 126 s | 607 s |
| A page with one home no longer counts as dense | 86 s (with debug logging, by mistake) and 115 s | 439 s and 448 s |

The changes of the second line were not timed separately. We expected them to suffice, but 44% of the profile was then Zstandard: a block holds
256 devices, and a feeder has a home in about one block of seven.

Sharing decoded readings among events would take 11 kB per device, and would need invalidation by log index. Sharing re-encoded extracts of
immutable segments takes about 2 kB and none. Its first run gained little. A page counted as dense if its participants filled half of their own range, which
one home always does, so about half of the decompression bypassed the extracts.

Smaller blocks would change the store's format and its compression; we did not try them. Rows are still paged by device index, so a
statement sends 879 requests for such an event.
