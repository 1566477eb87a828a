# A renewal started a curtailment that the device had declined after a reboot

**Found by** simulation seed 12, whose course a change elsewhere had altered. A device rebooted during one event, and another displaced it. It [declined](reboot-during-displacement.md) that command, but began it 3 s later, after 21 s of a rest of 28.

**Cause.** A device confirms a command that it declines. The region takes a timely confirmation for a start, and renews the command without `start_by`, so that it can resume after a reboot.

| Option | Verdict |
|---|---|
| The region counts only the confirmations of devices that report a curtailment | It would protect earlier firmware too. But a device that is not curtailing for another reason would be released a minute later, and we could not measure that for each transport. Left to try |
| **The device also declines that event's later commands, until a release** | Taken. The event loses the device, as it does after `start_by` |

**Not fixed.** The declined event is not durable, but the stored command has ended, so a second reboot forgets the interruption as well. Earlier firmware has neither rule.

**Test.** `ShadowRulesTest.doesNotStartTheRenewalOfACurtailmentThatItDeclinedAfterAReboot`.
