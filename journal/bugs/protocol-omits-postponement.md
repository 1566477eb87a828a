# The device protocol did not say that a postponement stops a running curtailment

**Found by** an independent test of dispatch, whose devices were written from `docs/reference/device-protocol.md`. They stayed curtailed through a postponement.

**Cause.** The page said only when a curtailment starts and ends. The agent and `examples/mqtt_device.py` already stopped.

**Fix.** The rule for the lease says that a new curtailment replaces a running one, and that the device returns to its fallback until the new `not_before_ms`.

**Cost.** Firmware that was written from the earlier text needs the same change.

**Test.** None: only the document changed.
