# A cancelled event that pre-cooled no device paid every candidate

**Found by** an independent test of the fix that added the [roster](../event-roster.md).

**Symptom.** An event with `precool_s` and no thermostat was cancelled before its start. All 30 homes got $26, also two that had opted out.

**Cause.** No device was ever eligible, so the roster had no entry. Such an event reads as one of format version 5, in which every candidate takes part. Its planned pre-cooling made it count as begun.

**Fix.** A round of an event with pre-cooling and selected devices appends an empty entry if the roster has none.

That missed [two more cases](planned-precooling-pays-credits.md), whose fix replaced it.

**Test.** `ResultParticipantsTest.listsNoParticipantOfACancelledEventThatPrecooledNoDevice`.
