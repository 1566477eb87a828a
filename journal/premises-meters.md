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

## Homes in several regions

Each region gave such a home a row for the whole meter. **Invariant:** a revenue meter's interval counts in at most one region.

| Option | Assessment |
|---|---|
| Refuse such homes | Every move of a home's devices one at a time creates one |
| The first nonzero row counts (built first, in the ledger) | The total, statements and markets still added both, and the other region's shed stayed in a control |
| A stratum for them, with both rows | Unbiased only with controls that are split too. A single such home is paid twice |
| Regions ask each other whom they treated | A lost region would block the others' results, and overlapping events would still both count it |
| The center marks the intervals in which several regions own a device of the home (chosen) | Results treat them as missing in both arms, and the ledger pays the home from its device rows. The total omits that shed |

A home that moves as a whole has a row in each region, which excludes the intervals in which that region had none of its devices.

An audit then found that a region got no more readings of a home once its only device there had another `home_id`, although its rows kept the former home, and that market exports used the present homes.
The center now keeps each change of home, and both read the members at the time concerned.

`split_homes.py`, with 3,000 devices at 17092fd0, matched the premises shed of 2,246 homes exactly, and the measurement that the ledger used for 2,086. It was not run on the earlier code.
One case was open, and has been [fixed since](bugs/revenue-meter-counts-twice.md): a row keeps its home for the whole event, but the mark ends when an import takes the second region's device out of the home. Both rows then count the later intervals.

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

### Five million meters

At 300,000 meters, parsing took 12 s of one thread and encoding 9.5 s of another, which would be 200 and 160 s at 5M. Both CSV formats are now parsed in blocks on up to 8 threads, and encoded on 4.
A row near a clock change depends on the earlier rows, so its start is resolved when its block is consumed. The gain of each change by itself, and the earlier code at this size, were not measured.

Two runs at c90b606e, on a quiet 32-core machine with nine nodes: 576M readings in 3.6 GB of wide CSV, which both regions stored. The totals and 100 homes' readings were checked in each.

| Phase | Time, s | Acknowledgement of an emergency, median and maximum in ms |
|---|---|---|
| Idle | | 116 and 270; 101 and 110 |
| `meter import` | 123; 122 | 403 and 2,772; 505 and 1,217 |
| `readings import` | 221; 238 | 135 and 225; 130 and 1,088 |

The disk and network would allow a few seconds. Delivery starts only after the whole file is checked, and sends one batch at a time to a region; these runs did not time it separately. NEM12, CMEP and Green Button still have one parsing thread.

**A loss that this work found.** The center encodes 16 MB of values at a time. In a large file of 5-minute rows sorted by time, a quarter of an hour that spanned two such groups became two incomplete sums, and so was missing:
52,136 in a test of 60,000 quarters. An incomplete sum now moves to the next group.

### Every format at full size

With `-Dpremises.homeCount=10000` at 17092fd0, all six layouts stored equal readings for 45 days across the autumn clock change. The spring change ran only with 4 homes.
No request timed out. The run took an hour on an overloaded machine, much of it in the test's own 10,000 reads per layout, which probably explains why earlier attempts did not finish.

Of 92 variants of two members files, and 121 of a long and a wide CSV file, none was misread. The rest were refused with their cause; a wide file whose columns run backward is one of them. An unknown member's message lacks its line.
