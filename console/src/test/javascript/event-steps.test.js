import assert from "node:assert/strict";
import { test } from "node:test";
import { findTargetStep, listAmendedSteps } from "../../main/resources/console/scripts/model/event-steps.js";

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
  assert.deepEqual(
    listAmendedSteps(EVENT, { target_mw: 2 }, EARLY_MILLIS),
    createSteps([10, 2], [11, 2.5], [12, 0], [14, 1.5]),
  );
});

test("a start shifts the steps, and an end cuts them", () => {
  assert.deepEqual(
    listAmendedSteps(EVENT, { start: formatHour(11), end: formatHour(14) }, EARLY_MILLIS),
    createSteps([11, 1], [12, 2.5], [13, 0]),
  );
});

test("new steps replace the target from the first one on", () => {
  assert.deepEqual(
    listAmendedSteps({ ...EVENT, steps: undefined }, { steps: createSteps([13, 5]) }, EARLY_MILLIS),
    createSteps([10, 2.5], [13, 5]),
  );
});
