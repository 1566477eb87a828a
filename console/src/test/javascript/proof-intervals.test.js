import assert from "node:assert/strict";
import { test } from "node:test";
import { listProofIntervals } from "../../main/resources/console/scripts/model/proof-intervals.js";

test("a long row with an unsettled interval adds no shed", () => {
  const row = {
    participant: { treated: true, excluded_intervals: [{ start: 2, end: 4 }] },
    flags: [],
    missed_release: { interval_sheds: [], unsettled_intervals: [{ start: 1, end: 2 }] },
  };
  const readings = { interval_offsets: [0, 1, 4], energy_wh: [0, 20, 0], flags: [1, 1 | (3 << 8), 1] };
  const parameters = { interval_seconds: 60, window_start: "2026-07-01T17:00:00Z", window_end: "2026-07-01T17:05:00Z" };
  const proof = { row, readings, baseline_wh: [10, 10, 10, 10, 10] };

  const intervals = listProofIntervals(
    /** @type {Api.DeviceProof} */ (/** @type {unknown} */ (proof)),
    /** @type {Api.VerificationParameters} */ (parameters),
  );

  assert.deepEqual(
    intervals.map((interval) => interval.shedWh),
    [10, undefined, 10],
  );
});
