# An event was listed as finished while offline devices were curtailed

**Found by** an independent test of the console, as the rest of "No event running". After a cancel or an earlier end, `unfinished_only` left the event out at its hard end, and Stop all knew no event,
while offline devices held leases of up to 15 minutes.

**Cause.** The lists used the hard end and the phase, which describe only devices that receive their commands. The console made up for that by itself, for cancels alone.

**Fix.** A region lists a finished event while a release is unconfirmed and a lease can remain. The center asks the regions about each changed event for 15 minutes after its hard end, and takes no answer for unfinished.
The console now only reads the list. Adding this to the status that center nodes poll each second was rejected, because it would put a scan of observations on the path that detects a cut-off.

**Cost.** The center's list waits up to 300 ms for a region that does not answer. After a restart, a region lists such an event until its devices have reported.

**Tests.** `UnfinishedEventFilterTest`, and `ConsoleStateTest.showsTheRampOfARegionalCancelAndThenItsUnconfirmedReleases` with disconnected devices.
