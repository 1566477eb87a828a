# Periodic uploads were taken for an outage, and a backlog in parts was not

**Found by** reading the fix of [displaced offline devices](displaced-offline-device-unpaid.md). Without a status, a device that uploads several intervals at once had a short emergency's
rebound charged to the first event. A backlog in several uploads was credited only to the end of its first part.

**Cause.** The evidence of an outage was that one upload held all readings since the release.

**Fix.** The evidence is now that those readings came in uploads at least twice as long as the device's upload before the lease. Lengths are capped at an hour, so that two events see the same ones.
Calling every upload of more than two readings a backlog would miss an outage of 10 minutes with the default interval.

**Cost.** Results read two more hours of shared devices' readings.

**What remains.** An outage that is shorter than two of a device's periodic uploads leaves the same readings in the same entries as no outage, so it cannot be shown. The commands as given then decide.
A periodic uploader that has just booted has no earlier upload, and is taken for offline.
Committing each displaced device's confirmation would show the outage, as it does for [moves](former-region-counts-returned-device.md). That needs a time per device and release in every event's history, and was not built.
`ResultParticipantsTest.creditsAnOutageBetweenTwoPeriodicUploadsWithoutStatus` is expected to fail.

**Tests.** `ResultParticipantsTest.followsTheCommandsOfADeviceWithoutStatusThatUploadsSeveralIntervalsAtOnce` and `creditsABacklogWithoutStatusThatArrivesInSeveralUploads`.

## The fix took an earlier backlog for the device's period

An independent test let devices return from an outage just before an event. Their next outage then did not show, and they were paid 36 Wh for 80. The usual length is now the second shortest upload
before the release, if that is less. The shortest would take a periodic uploader for offline after one partial upload. Results read one more hour of shared devices' readings.
`ResultParticipantsTest.creditsABacklogWithoutStatusThatFollowsAnEarlierBacklog` shows it. Two backlogs with fewer than two ordinary uploads around them still look like periodic uploads.

## Replaced since

[Curtailment periods](../curtailment-periods.md) decide the credit without the length of an upload, which ended these limits. The tests above were [removed with the rule](../curtailment-periods.md#replaced-tests).
