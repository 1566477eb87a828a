# An opt-out without a counter is ignored

**Found by** an independent test of MQTT input.

**Symptom.** Ten devices reported `is_opted_out: true` and left out `opt_out_counter`, as the protocol allows. They got ordinary replies, and then curtailments.

**Cause.** Only a counter above the committed one counted as a change, and both were 0.

**Options.** An error would have refused what the protocol allows. A counter that the node makes up would outrank the first real ones after a firmware update.

**Fix.** While a device's counter is 0, its later report wins (`OptOutReports`), from control log version 4 on. Any status can start such an opt-out. Only a sync
can end it, since a confirmation may omit the field. A counted state always outranks it.

**Cost.** Every sync now compares its state with the committed one, which takes two column lookups; this was not measured. Without a counter, a delayed sync can
end an opt-out until the next one.

**Test.** `UncountedOptOutTest`.
