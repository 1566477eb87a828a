# A replaced node served its devices for another minute

## How it showed

An independent test of the operator's tools replaced a running voter during an event. It stayed ready for over 90 s and served devices for 57 s, while its peers refused its observations. The measured shed was 0.050 MW of a true 0.086.

## Cause

A replaced node stays a member of the log until its successor has joined, so its barriers pass, and it ignored a topology that does not list it. Only the expiry of its region time stopped it.

## Fix

Within a second of applying such a topology, the node counts as retired: it is not ready, and its region time is invalid, so it serves no device and gives up its leadership. It still votes.
A node without which the remaining voters are no majority, such as a site's only voter, serves on as before.

## Test

`ReplacedNodeEndToEndTest`.
