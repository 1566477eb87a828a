# What a result version stores

## Problem

A version must stay checkable after log compaction and after raw readings expire, must never be partly visible, and must be
published within 20 s for 1.2M treated devices. Under `control_group` every control is an input too: 4.2M devices, with 72
intervals on 11 days each, make 3.3 billion readings.

## Options

| Option | Cost per version | Verdict |
|---|---|---|
| Copy each row's readings into the log | About 3.3 GB at one byte per reading, replicated three times (estimated, not built) | Rejected. One late control reading changes every row of its stratum, so each restatement would pay it again. |
| Store only one root per page, and recompute leaves on demand | About 16 bytes per row (estimated) | Rejected. Rows alone could not be authenticated, and a diff could not tell whose readings changed. |
| Rows with a hash of their readings; the readings stay in the store, pinned against retention | 48 bytes per row, measured, of which 32 are the hash | Chosen |

The price is retention. An attempt pins all 45 days of comparable hours, not just the 10 days that most devices use, because a
device with gaps reads further back. Pins are never released.

The pin is the attempt's first log entry, and availability is checked after it has applied. In the other order, retention could
delete a day between the computation and the manifest. Days that had already expired shorten `look_back_days`, which is in the
manifest, so the version is still a pure function of what it states.

## Other decisions

- **Manifests are JSON text, signed as bytes.** Protobuf has no canonical encoding, and an outsider would need our schema. With
  text, `sha256sum` and `openssl` suffice. A Merkle leaf is the row's CSV fields for the same reason.
- **One open attempt, in memory.** Appending parts to a file would change a file that a snapshot has hard-linked. The parts become
  an immutable file when the manifest applies, which stalls the readings log's apply thread for one sequential write (72 MB for
  1.5M devices; not timed).
- **Compute everything, then append.** Overlapping the two would save time, but a recomputation that changes nothing would then
  still write all its rows.
- **Two passes over the controls.** The standard error needs each control's residual, which needs the factors from all controls.
  Keeping the profiles between the passes would take about 600 MB in the largest region.
- **`row_hash` and `pages.csv` in an export.** Recomputation locates a changed figure, but not a changed home identifier, which
  nothing recomputes. These two let the audit name the line.

## Measured

`VerifierBenchmark` with 200,000 devices on 4 threads, on a shared machine with a load average of 100-300: 15.3, 8.2 and 7.5 s of
CPU in three consecutive runs, with the same root each time. Extrapolated, 4.2M devices take about 160 s of CPU, and a region of
1.5M about 5 s on 12 threads. Neither has been run, and there has been no profiling. The store decodes whole 6-hour partitions, so a
window that straddles two reads about twice what it uses.
