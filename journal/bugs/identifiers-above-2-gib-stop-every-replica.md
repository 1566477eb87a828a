# More than 2 GiB of identifiers stopped every center node

## How it showed

A design review read that `DeviceIdTable` throws in `apply` once all identifiers ever enrolled exceed 2 GiB: 47M of the form `urn:uuid:...`, which is within the documented fleet. Every replay would throw again.

## Cause

An identifier's address was a signed 32-bit offset.

## Fix

An address now names a page within a span of 4 GiB, and the identifier's index selects the span, since addresses only grow. That covers the table's 134M indexes with identifiers of any length, in the same 4 bytes each.
Snapshots hold pages and no addresses, so their format is unchanged, and a site that has stopped replays its entry.

## Test

`DeviceIdTableTest.findsAndRestoresIdsBeyondTheRangeOfAnAddress` uses spans of two pages.

Run once at full size: the released table threw at 33,029,137 identifiers of 64 bytes, and the new one held and found 68M.
