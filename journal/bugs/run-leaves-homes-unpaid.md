# A payment run left homes unpaid, often without an omission

**Found by** independent tests of the ledger and of a season's operation.

**Invariant.** What a run does not pay is an omission that it lists, and a later run pays it.

| Symptom | Cause | Fix | Test in `PaymentRunTest` |
|---|---|---|---|
| 20 of 40 homes of a later occurrence were never paid | The homes came from the last device version, although a premises version was newer | Both sources name homes | `paysAHomeThatOnlyTheNewerPremisesResultHas` |
| A continued run omitted season credits for good | It skipped a season that its first attempt had booked | Every attempt books the remaining difference | `paysTheSeasonOfAnEventThatOnlyALaterAttemptBooks` |
| One rebuilt region stopped the pay of the others | The first unreadable row dropped the event | Rows are read by region. An unread region's homes keep their booked Wh, and the item records the region, so the next run reads again | `paysTheOtherRegionsWhileOneCannotBeRead` |
| A program without a rate got nothing, silently | Only the earliest rate of all programs was checked | The item stores its omissions, and each run within the recheck period lists them | `listsAProgramWithoutARateInEachRunUntilItIsPaid` |

A version whose regions had different sources was skipped too. Each region's newest version of each source now counts.

**Cost.** While a region is unread, a program's pool has only the other regions' rows, so their amounts can be adjusted once it is read.
