# Producers slow to the archive's rate

## Problem

In [one cell of 12M devices](reports/time.md#what-failed), a result's rows put the readings archive into `needs_snapshot`, and the request failed three times.
Each voter keeps 32 MB of unarchived entries. The rows are 48 bytes each, and nothing made their writer wait. Reading the code showed three more causes:

- A follower wrote as soon as its lag reached 4 s. A slow archive thus got six writers of the same record, each with a sixth of its bandwidth.
- A wait for the archive failed after 10 s, also while the archive progressed.
- The center's call had a deadline of 5 minutes, and the CLI sent its request to a second node after 30 s. That computed the version again.

## Invariant

While the archive confirms an entry at least every 20 s, results, imports, payment runs and uploads do not fill the buffer. No other entry waits for room.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where an entry waits | On the node that appends it, before the append. Each log classifies its entries in one function | At the leader, which knows the archive's position exactly. The wait would count toward the append's timeout, and the outcome would be unknown. In each producer: the next one would forget it |
| How far bulk entries may lead | What the archive wrote in 2 s, from 1 to 8 MB | A fixed 8 MB: at 0.5 MB/s, a token or an import would wait 16 s for its confirmation |
| Uploads | A limit of their own, 16 MB, less six times the bytes in flight | The same window. A follower learns of room later than the leader, so a result would starve its uploads. They would also stop 8 s into an outage |
| A stalled archive | Uploads continue, and bulk entries fail | All continue: a result cannot be acknowledged then, and would only make the archive's recovery longer |
| Imports into a control log | The cell reports that its archive is behind, and the center's importer waits | Delaying the entries in the cell: exemptions follow them in order |
| A long request | The cell shares one computation among calls with the same key, and answers each with its progress | A job at the center, which its failover would lose. A longer timeout, which only moves the limit |

A call is answered with progress only if there was some during the call. Otherwise a computation that fails at its start would be repeated for ever.
A follower now writes only if the archive's position has not moved for 4 s, plus the time that the next record takes at 512 kB/s.

## Measured

`result_speed.py --archive-mb-per-s 0.5` publishes 1.1M rows to an S3 archive that accepts less than a tenth of the rate at which they are produced, which is over 8 MB/s. One run each:

| Build | Outcome |
|---|---|
| 0.3.0 | All three voters reported `needs_snapshot`, and the request failed |
| Paced | Published after 132 s and 53 MB, with no `needs_snapshot`. The CLI printed the progress every 4 s |

`SlowArchiveTest` repeats this with 40,000 rows and a buffer of 512 kB.

## Wrong guess

The first progress report counted the pages that were handed to the writer. With 32 entries in flight, a result of 20 pages showed no progress while it was stored. It now counts committed pages.

## Not covered

A large import of exemptions is not paced, since it protects homes. Above 32 MB it can still cause a snapshot. No run has combined a slow archive with a reconnect storm.
