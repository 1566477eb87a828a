# One OpenADR event dispatches many events

## Problem

[Steps](event-steps.md) made one OpenADR event one event, which cannot shed after its end or beyond 7 days. A grid operator that keeps one standing event, and amends it from 0 for each dispatch, got a refusal from the second week on.

## Invariants

1. A finished event stays finished. A later shed is another event, `ID-2`, and inherits nothing.
2. A later event never continues a shed of an earlier one. That would escape its opt-outs, its duration limits and an operator's earlier end, so such an extension is refused.
3. A cancel of the OpenADR event, by its owner or at the center, ends all of its events, and those that do not exist yet.
4. The center creates an event by itself only for a document that no approval threshold applies to.

## Options

| Option | Verdict |
|---|---|
| Reopen the ended event | Its result is published, and its devices' periods are sealed |
| Lift the 7 days | The event would have no result until its end, and its control group shrinks with each occurrence |
| An event per occurrence, with inheritance | That was the design before steps, and each inheritance had its bugs |
| **Another event only where one cannot hold the shed** | Taken. Documents that worked keep their one event |

A paused event whose next shed would outlast its 7 days is cancelled in the entry that creates its successor. Ending it first would take two entries, and a refusal of the second would leave half of a request.

## What failed

`RandomRevisionsTest` failed at once, because its model knew one event per document. It now follows the newest event, and asserts that the previous one had ended and was not cancelled.
The deterministic simulation knew no event `ID-2` either, and failed in seed 14. Each amendment now declares the event that it may create, to which the same checks of gaps and cancels apply.

## A paused event that is reused

Final steps of 0 keep an event paused for up to 7 days, and the next dispatch inherited its "now", its requested end and its missing regions.

| Option | Verdict, by reading the code and its tests |
|---|---|
| An event ends with its last shed | It fixes neither "now", which belongs to the document, nor a schedule, whose event has sheds left. An amendment to 0 and back would then be a new event: it would escape opt-outs and a region's cancel, find its devices in the restore window, and add the whole target to the share that a cut-off region still runs. 44df8a5a keeps such an event amendable |
| An amend adds the missing region | A cancelled share cannot reopen, so a restored region needs a new event anyway |
| A paused event that lacks a ready region is replaced by a later event | Built, and dropped before it landed. An independent test found that the successor curtailed 3 of 16 homes that had opted out, overwrote 9 of 9 operators' earlier ends in a race, and escaped a regional cancel in 4 of 6 attempts at 150 ms of latency. It also made `cancel-all` at a rebuilt region stop nothing |
| **"Now" and the requested end depend on sheds alone, not on whether the event is paused or has ended** | Taken. A missing region stays missing until the paused event ends |

A second attempt at the replacement must carry the opt-outs over, check the predecessor's revision at the commit, and have a region refuse the successor of an event that it has cancelled.

## Limits

- A cancel at one region's own API does not reach a later event.
- A polled schedule gets its next event only while its server answers.
- A poll still takes one request per about 20 granted targets, and cannot see a target that was not granted. The server decides both: OpenADR has no query for all targets, and the response is the same with and without a hidden one (`PollingTest.narrowsTheScopeByATargetThatIsNotGranted`, expected to fail).
- An event that the upgrade from f5ea7f3c finds at zero, or after its present shed, does not continue. The checkpoint of version 5 drops its steps, and must do so on every replica.
  Planning each such link anew would also revive the events that 44df8a5a has reported as ended for good, and that their owners have replaced: the two have the same state.
  `StandingEventTest.dispatchesTheLaterShedOfALinkThatAnEarlierFormatConverted` is expected to fail.
