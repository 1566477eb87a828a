# Premises meters

## Problem

Markets settle on the revenue meter, and none of seven ordinary exports could be imported. A correction was limited to one log entry, because that was its unit of atomicity.

## Invariant

**A read as of a log index has exactly the imports that had committed by then, and an interval's value depends only on them and on the order of their commits.**
Batches are staged under a random identifier per attempt. The commit names their number, and has no effect if a restore has lost one. Ranks (revision, quality, correction) are compared
when reading, so concurrent, repeated and abandoned attempts need no lock and no cleanup.

## Options

These were decided by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| The store | A second segment store in the readings log, on a grid of 15 minutes | The devices' grid: 3 to 15 copies of each value. RocksDB: a second archive and retention |
| The key | Meter, register and channel, with versioned homes | The home: a corrected period would leave readings with the wrong one. Summed registers: a revision of one would replace the sum |
| The center's registry | The record store | The heap, for a table that no emergency reads |
| A home without devices | Every region | One by hash: the home would enroll elsewhere without history |
| Old or unknown rows | Reported, and the others stored | Refusal: Green Button downloads often reach back beyond the retention period |
| A row without a date that changes an account | Refused | Applied: it would pay the new occupant for past events |

Abandoned batches take space until retention, and each attempt keeps a small record in the heap for good.

## Checks

`PremisesStoreTest` compares random indexes with a map, across interleaved attempts, snapshots and archiving. The deterministic simulation imports no meter files, and there is no Spin model.
`PremisesMetersTest` compares every stored reading of 45 days in six layouts, across both clock changes.

| Public samples | Independent parser | Equal totals | The others |
|---|---|---|---|
| 117 NEM12 files of `aguinane/nem-reader` | That project's | 99 | 9 have only reactive energy. 8 are its invalid examples: we refuse 7, and read 1 that it cannot. 1 has a record broken over lines, which we refuse |
| 13 Green Button files of `asciipip/greenbutton-python` | That project's | 9 | 1 has daily intervals, which we refuse. 3 are lower by under 0.001% |

We examined one of those three. It has 105,407 values of 5 minutes, one short of whole quarters. We had dropped such an incomplete sum without a word; it is now reported as missing.
CMEP was checked against sample records and a generator's source, not against its specification.

## Speed

One run each, on 6 cores of a heavily loaded shared machine, with one node per site: a day of 300,000 meters, 34.6M readings, 218 MB of wide CSV.

| Phase | Time | Acknowledgement of an emergency, median and maximum |
|---|---|---|
| Idle | | 104 and 218 ms |
| `meter import` | 10.5 s | 178 and 378 ms |
| `readings import`, into two regions | 29.9 s | 110 and 187 ms |

That rate would take 500 s for 5M meters. The disk is no limit: the file would have 3.6 GB. In a profile, one thread of the center spent 36% in the CSV library, 32% on numbers and runs, and 25% on encoding.
Encoding has since moved to a second thread, and the regions receive batches at the same time. Neither change is measured. The next step is to split the file among threads, as device imports do.
Long CSV took 6 times the samples per reading.
