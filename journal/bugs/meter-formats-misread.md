# Three meter formats were misread

An independent test of a first season found each, with exit status 0.

| Showed as | Cause | Fix | Test in `ReadingFormatTest` |
|---|---|---|---|
| One missing hour of a wide file discarded the day | A row's quality was the worst of all its quality columns | `WideQualityColumns` pairs them with intervals, and refuses a header that does not determine the pairs | `appliesAWideStatusToItsOwnInterval`, `refusesAWideHeaderWithAStatusForSomeIntervals` |
| A CMEP load profile counted as actual, and blocked the metered value | The purpose was never read | `SUMMARY`, `PROFILE`, `TEMPLATE` and `REJECT` are skipped and listed | `skipsCmepRecordsThatAreNotMetered` |
| NEM12 with `Australia/Adelaide` was 30 minutes late | The zone's standard offset was used | Zones of the National Electricity Market select UTC+10. Others, such as Perth, keep their standard time | `readsNem12InMarketTime` |

## Sources

Both are secondary; we could not open either specification itself.

- CMEP: the field descriptions in the comments of a public Go parser, which define seven purposes. `OK`, `RESEND` and `HISTORY` are metered data. Southern California Edison's note of June 1998 on usage history
  (files.cpuc.ca.gov/wkgrp/wk-group/dai/cdt/msg00012.htm) confirms that it sends metered usage as `History`.
- NEM12: the vignette "NEM timestamps" of the CRAN package `aemo`, and the glossary of NEM-Review. Both state that the market keeps UTC+10 all year. Neither is about the file format.

## Cost

Readings that an earlier release misread stay stored. A CMEP profile needs a correction, and so do NEM12 days that were imported with Adelaide's zone.
