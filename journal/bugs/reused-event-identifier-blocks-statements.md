# An event identifier that was used again after a restore blocked every later statement

**Found by** an independent test of the operator's tools.

**Symptom.** A statement had settled an event that a restore of both sites then lost. The operator created an event with the same identifier, and `results statement --previous`
exited with 2 and wrote nothing.

**Cause.** The statement took the new event for a later version of the settled one.

**Fix.** An event that starts after the previous period, and of which no site has a settled version, is settled as a new one. The statement lists the lost one as an
omission, and takes nothing back. Any other difference of hashes is still an error.

**Cost.** Both events have a signed version 1, since no site knows the first. Large numbers for every event after a restore were rejected: they are different events.

**Test.** `ResultRecoveryTest.settlesALaterEventThatHasTheIdentifierOfALostOne`.
