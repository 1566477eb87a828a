# A key rotation ended the opt-outs that a vendor had reported

**Found by** an independent test of the operator's tools.

**Symptom.** After `secret rotate-device`, `secret status` asked for a rotation of every device. That ended the residents' opt-outs at an OpenADR vendor, which reports a state only every 19 minutes, and an event listed their homes.

**Cause.** A new key stands for a new unit, whose opt-out counter starts at 0. A vendor's device uses no key, and its reports are ordered by time.

**Fix.** A vendor's device keeps its opt-out through a rotation, also during a move or a restore. Entries of version 5 replay as before.

**Cost.** None: the vendor's next report ends the opt-out of a replaced unit.

**Test.** `VendorOptOutTest`.
