# The console kept old notices, hid earnings, and gave a home's shed to each device

**Found by** an independent test of the console in Chromium.

| How it showed | Cause | Fix |
|---|---|---|
| Each device's proof in a premises version had the whole home's Wh | The page ignored the source | The page, the list of rows and `results proof` name the home and its revenue meter. A row has no meter ID |
| "Pending in south" outlasted the import's delivery | The notice had no updater | It follows the region's pending changes |
| The forecast omitted a recovered region for 5 minutes | Its interval; a link to the open page did nothing | It shows its age, and reloads on a recovery, an error or a click |
| A home without devices lost its earnings; an open page kept an old amount or an error | They were inside the devices' panel, and loaded once | They stand alone, and load every 10 s |
| A home that earned nothing had the same text as before any run | | Earnings have `newest_run_approved_at`, and devices `is_disqualified`. The page names each present cause |
| In a cancel's ramp, the action was "the one that it was sent before the release" | The status ignored the action that the ramp keeps | It reads that. An unconfirmed release still has none |
| Commands were sorted by a hidden time; a region called another's home removed; failed differences named no region | | Each is shown |

**Cost.** An open home page reads its earnings every 10 s.

**Test.** `ConsoleRecordsTest`.
