# A corrected rate or resource was acknowledged without effect

## How it showed

In an independent test of a first season, a price that was corrected from June stopped in July, where only the event credit had changed. Repeating `--market caiso` reset a resource's method.
Removing `123` for the member `00123` removed nothing, and `--rates-from` alone wrote a rate of $0. Each exited with 0.

## Cause

Each dated record was a copy of all fields in force, so it could not tell a change from an inherited value. The other three were missing checks of the request.

## Fix

Invariant: a field holds until that field's next change. Rates and resource terms are stored as the changes that were requested, and `DatedFields` resolves them on reading.
Entries of version 5 replay as before. At the checkpoint, a field that equals its predecessor becomes inherited, and any other explicit, so the upgrade changes no amount.

Carrying a correction forward while the later values are equal needs no conversion, but would pass a later rate that was stated with the same value on purpose.

Only another market resets the method. A removal is refused for a home that is neither enrolled nor ever was a member, or that joins after the removal's time. A rate without any field is refused.

## Cost

A correction that an earlier release cut short stays so, and must be repeated from the later date.

## Tests

`DatedFieldsTest` compares random histories with a map per field, and converts histories of version 5. `DatedTermsTest` has the three requests.
