# An event deleted the limit of another system's transaction

## How it showed

In an independent test, chargers had a former system's `TxProfile` of 16 A, in transactions numbered by their Unix second. They drew 32 A after a cancel.

## Cause

The connector took any identifier within 90 days of the present second for one of its own.

## Fix

`TransactionIds` issues identifiers with a 19-bit tag of the device and a serial number, in a range that no small counter and no Unix second has. The charger thus keeps the record of who began its transaction.

| Option | Why not |
|---|---|
| Remember the started transactions in the process | After a restart or a move, a charger that stays suspended after the connector's pause would not be resumed |
| Store them in the cell | A commit before each `StartTransaction` answer, and a copy at each move |

## Cost

A system that draws random identifiers matches with a probability of 2^-21. A transaction that began under 0.3.0 counts as another system's until it ends.

## Tests

`ScriptedChargerTest.takesOnlyAnIdentifierThatItHasIssuedForItsOwnTransaction` failed before the fix.
