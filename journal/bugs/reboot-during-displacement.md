# A reboot during a displacement shortened the rest

**Found** by seed 67 at 59d8fa03. A device rebooted 4 ms before another event took it over. It reconnected 11 s later, before `start_by`, and began that event without its rest of 37 s.

**Options.** The checker could have counted a reboot's break as part of the curtailment. That would excuse the failure, and leave a compressor with a short cycle.

**Fix.** A device whose curtailment a reboot has interrupted treats a new one with `start_by` as expired. It needs no further durable state. The event loses that device, as it does after `start_by`.

**Test.** `ShadowRulesTest.doesNotStartADisplacingCurtailmentAfterAReboot`.
