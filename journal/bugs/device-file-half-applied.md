# A large `--device-file` was half applied

**Found by** the review of the fix for [ignored homes](device-file-ignores-homes.md).

**How it showed.** With over 40,000 devices and homes together, one unknown home gave exit status 1, which means that nothing changed, and the devices stayed exempt.

**Cause.** The CLI sent two requests, because the limit counted both lists as if every identifier had 64 bytes.

**Fix.** One request takes 40,000 of each, within the same 2.64 MB. The CLI no longer splits.

**Cost.** 40,000 rows whose two identifiers average over 31 bytes are refused, before anything changes.

**Test.** `HomesEndToEndTest.exemptsAllOrNothingOfAFileWithOver40000DevicesAndHomes`.
