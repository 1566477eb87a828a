# The OpenADR server curtailed renamed groups under their former names

## How it showed

An independent test of the fix renumbered 12 groups and started an event after the import's acknowledgement. 4 of 6 exempt homes were curtailed for 31 s.

## Cause

A connector found a changed profile only in its sweep, every 30 s. A command had the group's size but not its name, so a fresh curtailment was served under a stale name.

## Fix

Invariant: an attachment applies only commands that were read with its profile's `vendor_group`. Each command of the link now has that name. If a push has another one,
the attachment syncs. If a sync's answer has another one, the attachment is removed, which starts a sweep. Nothing stored changes, and a command of an older node, which
has no name, is applied as before.

## Cost

The name's bytes in each command. A device that is renamed during an event can be released until the sweep has attached it again.

## What it left

A curtailment that was read before the rename may still be served under the former name until its send permit ends, about 9 s later. That has been [fixed since](renamed-group-served-after-acknowledgement.md).

## Tests

`ConnectorLinkTest.appliesACurtailmentOnlyIfItsVendorGroupMatchesTheProfile`. No unit test checks that the node sets the field.
