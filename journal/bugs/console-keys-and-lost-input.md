# Keys, lost input and labels in the console

**Found by** an independent test of the console. Holding Enter opened and confirmed Stop all, a second Alt+S stacked a dialog, and Alt+S failed on macOS. The browser's Back lost a new event's input,
a duplicate event ID passed the preview, and a start was read in another region's zone. Two proofs had one file name. A search for "." threw.

**Cause.** A dialog took a key's repetition as a press, the shortcut tested only the character, the form's input was only in the DOM, and a browser removes "." from a path.

**Fix.** Repetitions of Enter are ignored in dialogs, and a key without a Latin letter is matched by its position. Input is kept per entry of the browser's history. The console looks up the event ID;
we first made the API's preview refuse it, and withdrew that, because programs may preview an existing event's values. A proof's file name has its device.

**Cost.** A preview with an event ID reads the list of events.

**Tests.** `ConsoleStateTest.needsASecondKeyPressToStopAllAndOpensOneDialog`, `restoresANewEventsInputAndRefusesAnEventIdInUse` and `reportsAnUnknownVersionAnUnmeasuredReboundAndASearchForADot`.
