# Other spellings of a home dropped its exemption

**Found by** independent tests of input files and of dispatch. The concurrent case was a known limit of [protective imports](../protective-imports.md).

**How it showed.** Beside exempt homes, `40012.0`, `3.10045E+11` and a name with a zero-width space were enrolled as new homes. A medical
list with `100` passed while the device of home `00100` was removed, and so did its new enrollment; an emergency then curtailed 19 of 20 such homes.

**Cause.** `SpellingCheck` folded only case, separators and leading zeros. It skipped removed devices, a returning device's identifiers counted as
unchanged, and nothing compared two imports that were checked before either committed.

**Fix.**

| Case | Now |
|---|---|
| Zero fraction, thousands separators, text markers, invisible characters | Folded |
| Scientific notation | Refused unless it is enrolled so, because the digits are lost |
| A medical list | Also compared with removed devices and other exemptions |
| A returning device | Checked as a new one |
| Concurrent imports | Each compares its identifiers again after its commit, so the later one sees both, names them and ends as `unknown` |

A device file is not compared with removed devices. A key derives from the exact `device_id`, so removal and a new enrollment is the only way to
correct one.

Two designs would refuse the concurrent spelling before its commit, and neither was built. A folded index in the state machine costs every node
memory for each identifier. A version that each batch must match makes two large imports rescan the directory for each other's batches.

**Cost.** An import keeps 8 bytes per new identifier until its end. It scans the directory again if the outbox shows a concurrent change,
and a medical list with new rows always does.

**Fixed later.** [Two spellings that are both enrolled](exemption-misses-enrolled-spelling.md), and [zeros after the 15th digit](identifier-cut-to-15-digits.md).

**Tests.** `ProtectiveImportTest`: the four with `Spelling` or `Identifiers` in their names.
