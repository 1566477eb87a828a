# A feeder's move was refused, but moved a part of the feeder

## How it showed

An independent fault test moved a feeder with devices on both sides of directory index 40,000, while an upper one had a pending move. The answer was `refused`, the lower devices moved, and every replay was refused.
The same test suspected that a replay moves devices that joined the feeder later, in a range that had been empty. It did.

## Cause

The move commits one entry per 40,000 indexes, and reported a later entry's refusal as that of the whole request.

## Fix

`LabelledMove` decides in its first entry, for all devices: it is refused there, or accepted for good. If another request takes a device between that entry and its part, the answer is `unknown`,
and a repetition commits that part under a new key. A last entry closes the move, so a replay only reports.

One entry for the whole move would be simpler. Splitting a region moves millions of devices, though, and no cancel could be applied meanwhile.

## Cost

One more entry and audit record per move. A move that an earlier release refused in part stays refused under its key; a new key moves the rest.

## Test

`FeederMoveTest`.
