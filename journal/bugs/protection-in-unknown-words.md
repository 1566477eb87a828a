# A device file's protection in unknown words was ignored

## How it showed

A column `Heart Pump` with `Y`, or the note `iron lung`, was ignored, and the device could be curtailed.

## Cause

An undeclared column was questioned only for the words of a list, and no list is complete.

## Fix

`MarkerCounts` judges an unknown column by the distribution of its values, which needs no word. Few homes are protected, so a protection is a flag or a short code on a few rows, in either polarity.
The error comes after the last row, so that a known word such as `oxygen` is reported before the suggested mapping can hide it. Free text can only be judged by words, and that list is longer now.

| Option | Outcome |
|---|---|
| Longer word lists alone | Tried in several earlier fixes. Each test found other words |
| Refuse every unknown column that has a value, except a list of descriptive names | Built first, and withdrawn. It refused an `isp`, a rate code or a note, which 0.3.0 documents as ignored, and all 10 exports of `OrdinaryDeviceFileTest`. An operator who needs a mapping for every file pastes it unread |
| Refuse every flag that differs between rows | An evenly split flag, such as `two_zone`, is no protection |
| Refuse every sparse column | Notes, a second address line and a battery's capacity are sparse |
| **A flag or short code on at most a quarter of the rows** | Taken. A quarter is a guess, and several times the share of a medical list |

## Cost

A rare flag with an unknown name needs a mapping once. A protection is still dropped if it is free text in words that no list has, or an unknown flag on over a quarter of a file's rows.

## Tests

`ProtectiveImportTest.ignoresNoUnknownColumnOfADeviceThatCouldBeCurtailed` failed on 0.3.0's rule. `OrdinaryDeviceFileTest` has exports that must pass and markers that must not.
