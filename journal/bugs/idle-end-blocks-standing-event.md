# Ending a standing OpenADR event at 0 refused its dispatches for 7 days

**Found by** an independent test of the clients.

**How it showed.** An operator amended the end of a paused event with no shed left. Dispatches for now and for 6 days later got 409.

**Cause.** No shed may start before the requested end, and that included the final steps of 0.

**Fix.** The requested end is that of the last shed.

**Cost.** None.

**Test.** `StandingDispatchTest.shedsEachDispatchInEveryRegion`.
