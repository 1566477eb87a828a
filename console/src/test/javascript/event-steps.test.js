import assert from "node:assert/strict";
import { test } from "node:test";
import { TimeZone } from "../../main/resources/console/scripts/core/time-zone.js";
import { findTargetStep, parseSteps } from "../../main/resources/console/scripts/model/event-steps.js";

/** @param {number} hour */
const formatHour = (hour) => new Date(Date.UTC(2027, 6, 1, hour)).toISOString();

/** @param {[number, number][]} rows */
const createSteps = (...rows) => rows.map(([hour, megawatts]) => ({ start: formatHour(hour), target_mw: megawatts }));

const EVENT = {
  start: formatHour(10),
  end: formatHour(16),
  target_mw: 2.5,
  steps: createSteps([10, 1], [11, 2.5], [12, 0], [14, 1.5]),
};
const EARLY_MILLIS = Date.parse(formatHour(8));

test("the target is that of the present or next step above 0 MW, and not the peak", () => {
  assert.equal(findTargetStep(EVENT, EARLY_MILLIS)?.target_mw, 1);
  assert.equal(findTargetStep(EVENT, Date.parse(formatHour(13)))?.target_mw, 1.5);
});

const UTC = new TimeZone("UTC");

test("a time after midnight is on the next day", () => {
  assert.deepEqual(
    parseSteps("23:00, 1\n1:00, 2\n2:00, 0", UTC, formatHour(22)),
    createSteps([23, 1], [25, 2], [26, 0]),
  );
  assert.deepEqual(parseSteps("0:00, 1", UTC, formatHour(22)), createSteps([24, 1]));
});

for (const [text, expected] of /** @type {const} */ ([
  ["18:00, 1\n17:00, 2", /Line 2 of the steps must be later than the line before it/],
  ["18:00, 0.0001", /Line 1 of the steps must have 0 MW, or at least 0.001/],
  ["2027-02-30 18:00, 1", /The date 2027-02-30 does not exist/],
  ["2027-13-01 18:00, 1", /The date 2027-13-01 does not exist/],
  ["25:00, 1", /Line 1 of the steps must have a time and MW/],
])) {
  test(`refuses the steps ${JSON.stringify(text)}`, () => {
    assert.throws(() => parseSteps(text, UTC, formatHour(10)), expected);
  });
}
