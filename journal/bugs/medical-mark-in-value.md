# A medical mark in the value of an ordinary column was ignored

**Found by** an independent test of the clients.

**How it showed.** With `Customer Class` set to `Life Support`, an import exited with 0, and 8 of 20 such devices were curtailed.

**Cause.** Values were read only in columns whose name suggests a flag.

**Fix.** A few unambiguous values refuse a row in any ignored column. `Non-Medical` and `Medical Arts Apartments` pass.
At first they had to start the cell. An independent test showed that this passed `E-1 Medical Baseline` and refused `Life support: none`. They now match anywhere, unless the adjacent word denies them;
a denial elsewhere in the cell does not count, because of `Life support - no battery`. `Participation` and `Opt In` count as statuses.
A third test passed `RES_MEDICAL_BASELINE`, `Pool=No;Life Support=Yes`, `Life support - removed from DR program` and marks in an unnamed column, and refused `No known medical needs`. `ProtectiveMarks` now finds a mark first,
and then tests the words on either side of it. `Medical` after a name, as in `Acme Medical`, still passes, because customers' names are common in such files.

A fourth test showed that this took another field's value for a denial (`Life Support | N/A | Gate code 1234`, `NO-DO NOT CURTAIL`), so that 30 of 40 marked devices were curtailed, and that it refused `Medical=N, Pool=Y`.
Each search for a denial near a mark had missed some mark. Now only a whole field denies one: a negation and the mark, or the mark and a negative value that is bound to it. Any mark outside such fields refuses the file,
and `do not curtail` is never denied. `Don't curtail`, `E-1 Medical`, `Medical Y`, `(Medical)` and `Medical equipment` are marks too.

A fifth test passed `Medical` in a JSON list or object, on its own line and after a label, and `DoNotCurtail`; 16 of 32 such devices were curtailed. Those are marks now, unless the JSON value is negative or empty.

**Cost.** One regular expression for each ignored cell, which was not measured. Ambiguous text refuses a file, such as `Commercial - Medical - Office`, an empty `Medical=`, `Life support - no`, or a denial within a longer sentence.

**Test.** `ProtectiveMarksTest` has these tests' examples; 43 failed before the fourth change, and 10 before the fifth. `DeviceFileParserTest.refusesAnExtraColumnThatMayHoldAProtection` and `refusesAMedicalMarkWithinOtherText`.
