# An exemption missed a second enrolled spelling of its home

**Found by** the review of the fix for [second spellings](second-spelling-of-home.md).

**How it showed.** Concurrent imports enroll `h284` and `H284`, and 0.2.0 enrolled `40012.0` beside `40012`. An exemption of one was acknowledged, and the other's devices stayed dispatchable.

**Cause.** Only imports compared spellings, and they pass an identifier that is enrolled itself.

**Fix.** The node that takes an exemption, an opt-out or a medical list, at the center or a region, adds every enrolled spelling of its homes and devices. The state machines still compare exactly.
A device file may use any spelling that an exemption names.

**Options.** A refusal would leave a medical home unprotected until someone repairs the registry. A scan of the directory for each request is too slow for a wave of opt-outs.
The table of home names only grows, so `SpellingIndex` indexes the new names at each lookup, outside the replicated state.

**Cost.** Up to 22 bytes per home and per device (calculated) on a node that has taken such a request. Its first one after a start builds the index: 2.9 s for 5M homes in one run on busy cores, and then 0.3 ms.

**Not covered.** An exemption that was added earlier keeps its one spelling. Add it again.

**Tests.** `ProtectiveImportTest`: `acknowledgesNoExemptionThatMissesASecondEnrolledSpelling`, `exemptsEveryEnrolledSpellingOfAHomeAndStillEnrollsItsDevices` and `exemptsEveryEnrolledSpellingOfADevice`. `LocalExemptionKeyTest`, for a region.
