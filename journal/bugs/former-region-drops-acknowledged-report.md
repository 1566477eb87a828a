# A former region's OpenADR server acknowledged a report that it discarded

## How it showed

An independent test of the fix moved 12 devices during an event. The former region answered 201 and listed them, and 10 of 12 readings and opt-outs were lost.

## Cause

A regression. A departed device stays a resource until its lease ends, so that its state can confirm the release. `VenReports` therefore listed it as accepted.

## Fix

The answer omits every departed resource, as `/resources` does, so the VEN repeats the report to the new region. The state still confirms the release, and a removed
device's earlier readings are still stored.

## Cost

If the VEN stops reporting the device before it has confirmed the release, the former region waits for the lease's end.

## Tests

`VtnAdapterTest.omitsADepartedResourceFromTheReportResponse`.
