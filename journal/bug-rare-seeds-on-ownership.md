# Rare sequences of removals, moves and restores leave a reading unused (open)

**Found by** the deterministic simulation. 13 of 6,000 seeds failed at 091f13dc, and 18 of 6,000 at 5a503805. After the fixes for those, 4 of 20,000 finished seeds from 1200001 failed at a889b3c2.

| Seed and commit | Sequence | Effect |
|---|---|---|
| 1102788, 5a503805 | An offline, curtailed device is removed and enrolled again three times within its lease | The interval of the third removal counts for no event |
| 1207043, a889b3c2 | Not traced | A curtailed interval counts for no event |
| 1208048, a889b3c2 | Not traced | A device has not applied its desired state at the end |
| 1217899, a889b3c2 | Not traced | `The owner of device_id=north-device-4 lacks its acknowledged reading of interval_start_ms=` |
| 1219909, a889b3c2 | Not traced | `The owner of device_id=south-device-13 lacks its acknowledged reading of interval_start_ms` |
| 1102008, 5a503805 | A removed device is enrolled again after its region's backup. The center is restored, and then that region. | An acknowledged reading is stored, but no region owns its interval |
| 1104802, 5a503805 | A device changes its region three times within 70 s | Two regions store one reading. The model of results found no second credit. |

**No fix was built,** and the causes are not established.

**Test.** `SimulationTest.creditsEachCurtailedIntervalOfARareSeed` is expected to fail. Any change to the product can change what its seed does.
