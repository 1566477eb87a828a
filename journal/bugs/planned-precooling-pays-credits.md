# A cancelled event paid for pre-cooling that was only planned

**Found by** reading the fix of [a related bug](cancelled-precooling-pays-every-candidate.md).

**How it showed.** If an amend added pre-cooling and the cancel came before the next round, every candidate earned the credits, also an exempt one. If no thermostat was selected, a selected device that never confirmed the cancel earned them.

**Cause.** Only a round gave a pre-cooling event its roster entry. And an event without a window counted as begun by its plan to pre-cool.

**Fix.** The start of pre-cooling is recorded like the event's start, before the next entry of any kind. An event without a window has `has_precooling` only if a pre-cooling period began before its cancel.

**Cost.** If a thermostat did pre-cool, a device that never confirms the cancel still earns the credit: it may have been curtailed. [A fix for that failed](unconfirmed-command-earns-credit.md).

**Test.** `CancelledEventCreditTest`.
