# Leads on devices and the registry

Independent tests and reviews left these suspicions without trying them.

| Lead | Result |
|---|---|
| An exemption misses a second enrolled spelling of its home | [Fixed](bugs/exemption-misses-enrolled-spelling.md) |
| A spreadsheet zeroes the digits after the 15th | [Fixed](bugs/identifier-cut-to-15-digits.md) |
| A truncated file's last row clears a home | [Fixed](bugs/truncated-device-file.md) |
| `Home ID,ICD-10` under a title is read as a row | [Fixed](bugs/header-taken-for-data.md) |
| A paused center node commits an import late | Fixed [during](bugs/paused-node-repeats-import.md) and [before](bugs/paused-node-takes-abandoned-file.md) the import |
| A stale medical list adds a removed exemption again | [Fixed](bugs/paused-node-takes-abandoned-file.md) for a pause before the file is read. After a later pause it still can, and curtails nobody |
| Large exemptions cause status 429 during a partition | [Fixed](bugs/waiting-exemptions-exhaust-body-budget.md) |
| A region's exemption of a home reaches every region | True, by `RestrictionTable.mergeRestriction`, and needed: a device that joins the home in another region must be exempt. The page was wrong, and is corrected |
| A moved device keeps its feeder | Refuted as a defect, by reading. A move changes who commands the device, not its wiring, and `DeviceDirectory.matchLabels` finds a feeder's devices in every region. The page now says so |
| `device show` lists no exemptions during a move | [Fixed](bugs/device-show-omits-exemptions.md) |
| A removed device's key cannot be rotated, and still uploads | True, by `Enrollment.checkOwned`. It stores only readings from before the removal, as documented. Rotating before the removal stops that, and the page now says so |
| An opt-out without a counter alternates between nodes | By reading, no new defect. Every sync carries the present state, so two nodes differ only by a delayed sync, the [known cost](bugs/opt-out-without-counter-ignored.md). A node that still has the opt-out withholds curtailments until the next sync |
| An expired curtailment is not pushed after a late amend | [Fixed](bugs/late-earlier-end-not-pushed.md) |
| A lagging node takes uploads after a move, or under a revoked key | [Fixed](bugs/lagging-node-stores-readings.md) earlier |
| A device that is moved before a scheduled start stays charged | [Fixed](bugs/unstarted-devices-are-charged.md) earlier for a device that confirms its release |
| With UDP blocked, CoAP failures reset a moved agent's nodes and suspend its uploads | Refuted for the present agent by `MovedDeviceTest.uploadsOverMqttWhileUdpIsBlocked` |
| The agent's bootstrap fallback fails under loss | Refuted by `SlowLinkCancelTest`: moved devices with 25% loss are released within 102 s without any push |
| The example device postpones a granted upload | [Fixed](bugs/example-device-backlog-loop.md) earlier |
| The example device's readings are wrong after a sleep | [Fixed](bugs/example-device-sleep.md) |
| The CLI exits with 1 after an attempt of unknown outcome | [Fixed](bugs/rejection-after-unknown-attempt.md) |
| `device export --region North` is empty | [Fixed](bugs/unknown-region-exports-nothing.md) |
| `"device_types": [0]` is accepted | [Fixed](bugs/number-accepted-for-name.md) |
| `event amend --end 23:30` means the next day | [Fixed](bugs/amended-end-on-wrong-day.md) |
| An exemption misses a second enrolled spelling of its device | [Fixed](bugs/exemption-misses-enrolled-spelling.md) |
| A readings file with both energy columns loses rows | [Fixed](bugs/second-energy-column-ignored.md) |
| A lagging node takes a login, takes a status and pushes a release under a revoked key | [Fixed for the login](bugs/revoked-key-on-lagging-node.md). The release is harmless, and the status was fixed later |
| `device show` omits the lease of a device that was moved while offline | [Fixed](bugs/unknown-lease-not-shown.md) |
| Firmware of 0.2.0 follows another event's ramp | [Fixed](bugs/ramp-prolongs-cancelled-curtailment.md), except after a restart |
| Firmware of 0.2.0 gives up its region's nodes | Open: [no server can reach it](bugs/moved-device-gives-up-its-nodes.md) while its bootstrap nodes are down |
| A file reader misreads a file as users save it | Refuted for 291 variants of a device file, a medical list, a `--device-file`, a readings import and an input of `baseline compute`. Each gave the expected values or was refused |
| A move's destination answers a hello with 4.04 | [Fixed](bugs/valid-key-refused-as-certain.md) |
