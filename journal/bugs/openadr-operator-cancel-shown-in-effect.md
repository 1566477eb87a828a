# An event that an operator had cancelled was shown as in effect

**Found by** an independent test of the clients. After `event cancel` at the center, `GET /events/ID` had the live period, revision 1 and both regions, with no device curtailed.

**Cause.** The response tested only the grid operator's own cancel and the regions' cancels.

**Fix.** The event has the period of a cancel, no regions, the next revision and a later modification time.

**Cost.** None. A cancel from before the upgrade only empties `Gridshed-Regions`.

**Test.** `AmendmentTest.showsAnOperatorsCancelToTheGridOperator`.

**A regression.** An independent test of this fix sent `cancel-all` within an hour of an event's end, and the completed event lost its period and got a new revision.
`cancel-all` selects events for that hour, as a margin for clock errors. The cancel now records that the event had ended, and then leaves its document, revision and
modification time unchanged. It is still final. Test: `AmendmentTest.keepsTheDocumentOfACompletedEventAtACancelAll`.

**A second regression.** An independent test of the clients cancelled an event that was paused at 0 kW. It has no step and no active dispatch event, so it counted as ended, and the grid operator saw no cancel.
The first fix took the end of the last dispatch event, and a further test showed that this belongs to an earlier revision, so that it errs both ways. Each revision now stores the end of its period.
Test: `AmendmentTest.showsACancelAllOfAnEventAtZeroOnlyBeforeItsEnd`.
