# A listed event was cancelled for good after a 404

**Found by** reading, in an independent test of the OpenADR fixes. It reproduced with a server that lists an event, answers 404 for its identifier, and fails `GET /vens`.

**Cause.** Any failure of the poll started the task `cancels`, which took the 404 for a deletion. A poll asks by identifier only for an event that the list lacks.

**Fix.** That task runs only while no poll gets through the lists. It ignores a 404 if the first page of the list has the event.

**Cost.** A slow list delays such a deletion by one request, of at most 10 s. If the list fails too, or has the event on a later page, the 404 still counts.

**Test.** `PollingTest.cancelsNoListedEventWhileThePollFails`.
