import assert from "node:assert/strict";
import { test } from "node:test";
import { localizeMessage } from "../../main/resources/console/scripts/core/api-messages.js";
import { formatScope, formatSum } from "../../main/resources/console/scripts/core/format.js";
import { TimeZone } from "../../main/resources/console/scripts/core/time-zone.js";
import { formatCsvLine } from "../../main/resources/console/scripts/model/result-rows.js";

test("never counts an unknown term of a sum as 0", () => {
  assert.deepEqual(
    [
      [2, 3],
      [0, 0],
      [2, undefined],
      [0, undefined],
    ].map(formatSum),
    ["5", "0", "≥ 2", "–"],
  );
});

test("writes formulas as text, and negative numbers as numbers", () => {
  assert.equal(formatCsvLine(["=1+1", "'@a", "-5", -5, 'a,"b"', undefined]), `'=1+1,''@a,'-5,-5,"a,""b""",\n`);
});

for (const [message, expected] of /** @type {const} */ ([
  [
    "start=2027-07-01T22:00:00.500Z is 59 minutes in the past.",
    "The start 2027-07-01 17:00:00 CDT is 59 minutes in the past.",
  ],
  ["target_mw=9000.000 is too high. To proceed, send a new request.", "The target of 9,000 MW is too high."],
  ["No enrolled device has scope.feeders=[f1, f2]", "No enrolled device has feeders f1, f2"],
  [
    "target_mw=9.000 is more than 2.0 times the capacity of 1.500 MW.",
    "The target of 9 MW is more than 2.0 times the capacity of 1.500 MW.",
  ],
  ["target_mw=1.0E-4 is too low", "The target of 0.0001 MW is too low"],
  ["precool_s needs a start", "The pre-cooling needs a start"],
  [
    "scope: scope.programs must have 1 to 5000 elements, or be left out",
    "Enter 1 to 5000 programs, or leave the field blank",
  ],
  [
    "The end must be after the last step's start=2027-07-01T22:00:00Z",
    "The end must be after the last step's start, 2027-07-01 17:00:00 CDT",
  ],
  [
    "max_rebound_mw=0.1 cannot be met: with restore_window_s=360, the planned return exceeds it by 0.200 MW.",
    "The rebound limit of 0.1 MW cannot be met: with the restore window of 6 min, the planned return exceeds it by 0.200 MW.",
  ],
  ["region=north has no device_id=a_b", "Region north has no device ID a_b"],
  ["Unknown event_id: peak", "Unknown event ID peak"],
  ["event_id=peak has no round_number=7", "Event ID peak has no round number 7"],
])) {
  test(`rewrites '${message}' for a form`, () => {
    assert.equal(localizeMessage(message, new TimeZone("America/Chicago")), expected);
  });
}

test("names the whole fleet before the regions that an event lacks", () => {
  assert.equal(
    formatScope({ scope: {}, locally_cancelled_regions: ["south"] }),
    "Whole fleet · Region south cancelled locally",
  );
});
