# A meter file moved past payments, or its dates had no effect

## How it showed

In an independent test of a first season, a new meter and account without a start moved $26 to the new occupant, and `123456` replaced the account `00123456`. A move that was corrected from July 1 to July 10 stayed on July 1.
An exchange of meters with equal dates made that day missing. Each import exited with 0 and no message.

## Cause

Each row was checked alone, and only against its own meter. No row could remove a period, so a stale one cut the stated end short.

## Fix

Invariant: the past changes only by stated dates, those dates take effect, and the report says so.

- A new meter without a start is refused if its home has a meter from another file. Each meter records the hash of the file that registered it, because a plain refusal would also refuse the repetition of an interrupted import.
  A row without a start no longer reopens an ended period unless the file has an `end` column.
- `MeterRevisionPlanner` takes all of a meter's rows, and logs the periods that they supersede with them, in one step. Entries without that field apply as before.
- An account, home or meter is compared with the spellings that the meter and the home have.
- `MeterFileFindings` reports backdated rows. It also names, with exit status 1, an exchange with equal dates and a lone row that starts within its own occupant's period.

Taking that lone row for a corrected date was rejected: an extract whose `start` is the billing period would erase the account's past. Cutting the old meter at midnight of an exchange was rejected, because its last hours would be unowned.
With both periods stored, the readings are kept, and a row with the time recovers the day.

## Cost

The changed rows of registered meters are held in the heap until the end of the file. A meter's record has 9 more bytes. A file that adds a second meter to a home now needs a `start`.

## Tests

`PremisesMetersTest`: `refusesANewMeterWithoutAStartInAHomeThatHasOne`, `correctsTheDateOfAMove`, `reportsAStartThatDoesNotTakeEffect`, `reportsAnExchangeOfMetersWithEqualDatesUntilItHasATime` and `refusesAnIdentifierThatLostItsLeadingZeros`.
`MeterFileParserTest` repeats an interrupted import.
