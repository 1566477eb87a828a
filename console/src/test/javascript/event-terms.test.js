import assert from "node:assert/strict";
import { test } from "node:test";
import { listRemovedSteps } from "../../main/resources/console/scripts/model/event-steps.js";
import { compareTerms } from "../../main/resources/console/scripts/views/event-shape.js";
import { createLiveEvent, START_MILLIS } from "./fixtures.js";

const { event } = createLiveEvent({}).status;

/** @type {(minutes: number, targetMw: number) => Api.TargetStep} */
const createStep = (minutes, targetMw) => ({
  start: new Date(START_MILLIS + minutes * 60_000).toISOString(),
  target_mw: targetMw,
});

test("every changed term has its present value", () => {
  const amended = { ...event, name: "Renamed", restore_window_s: 10_800, ramp_in_s: 600, priority: event.priority + 1 };

  const changes = compareTerms(amended, event).filter(([, , presentValue]) => presentValue !== undefined);

  assert.deepEqual(
    changes.map(([label]) => label),
    ["Name", "Priority", "Ramp-in", "Restore window"],
  );
});

test("a later start removes only the steps that it moves past the end", () => {
  const present = { ...event, steps: [createStep(0, 10), createStep(20, 20), createStep(50, 30)] };
  const amended = { ...event, start: createStep(15, 0).start, steps: [createStep(15, 10), createStep(35, 20)] };

  assert.deepEqual(listRemovedSteps(present, amended, START_MILLIS - 1), [createStep(50, 30)]);
  assert.deepEqual(listRemovedSteps(present, present, START_MILLIS - 1), []);
});
