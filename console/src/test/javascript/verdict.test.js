import assert from "node:assert/strict";
import { test } from "node:test";
import { assessEvent } from "../../main/resources/console/scripts/model/verdict.js";
import { createLiveEvent, createRegion, createRounds, START_MILLIS } from "./fixtures.js";

const NOW_MILLIS = START_MILLIS + 115_000;

/** @param {Partial<Api.RegionEventStatus>} overrides */
const changeSouth = (overrides) => ({ regions: [createRegion("north"), createRegion("south", overrides)] });

/** @type {[condition: string, status: Partial<Api.EventStatus>, expected: string][]} */
const ACTIVE_CASES = [
  ["the deficit is within 2%", { measured_mw: 98.1 }, "good: Target holds"],
  ["the deficit is within the interval", { measured_mw: 96, ...changeSouth({ margin_mw: 5 }) }, "good: Target holds"],
  ["the interval is wider than 10%", changeSouth({ margin_mw: 11 }), "warning: Uncertain"],
  [
    "a deficit within a wide interval has a reported shortfall",
    { measured_mw: 65, shortfall_mw: 30, ...changeSouth({ margin_mw: 60 }) },
    "critical: Below target",
  ],
  [
    "a deficit within a narrow interval has a reported shortfall",
    { measured_mw: 92, shortfall_mw: 8, ...changeSouth({ margin_mw: 9 }) },
    "warning: Below target",
  ],
  [
    "a deficit within a wide interval has a shortfall below 2%",
    { measured_mw: 65, shortfall_mw: 1, ...changeSouth({ margin_mw: 60 }) },
    "warning: Uncertain",
  ],
  [
    "the regions' unobserved shed adds up to more than 10%",
    { regions: ["north", "south"].map((name) => createRegion(name, { margin_mw: 6, unobserved_mw: 5 })) },
    "warning: Uncertain",
  ],
  ["the shed is on target despite a shortfall", { measured_mw: 99, shortfall_mw: 5 }, "good: Target holds"],
  ["the deficit is above 2%", { measured_mw: 97.9 }, "warning: Below target"],
  ["the deficit is above 10%", { measured_mw: 89 }, "critical: Below target"],
  ["the excess is above 2%", { measured_mw: 103 }, "warning: Above target"],
  [
    "sent commands will cover the deficit",
    { measured_mw: 60, ...changeSouth({ settling_mw: 38 }) },
    "warning: Settling",
  ],
  [
    "sent commands cover too little",
    { measured_mw: 60, ...changeSouth({ settling_mw: 25 }) },
    "critical: Below target",
  ],
  ["the measurement still includes a cancelled share", changeSouth({ state: "cancelled" }), "critical: Share lost"],
  [
    "sent commands would cover only the deficit that a cancelled share has caused so far",
    {
      measured_mw: 80,
      regions: [createRegion("north", { settling_mw: 19 }), createRegion("south", { state: "cancelled" })],
    },
    "critical: Below target",
  ],
  ["an alarm is raised", { alarms: ["no_reported_load"] }, "critical: Target holds · alarm"],
  ["a region is cut off", { unreachable_regions: ["east"] }, "critical: Total unknown"],
  ["a region has no measurement", changeSouth({ measured_mw: undefined }), "warning: Measuring"],
  ["a region's rounds have stopped", changeSouth({ rounds: createRounds(1, 8) }), "critical: Measurement is stale"],
  [
    "a region has cancelled locally",
    { measured_mw: 50, ...changeSouth({ state: "cancelled", measured_mw: undefined, rounds: createRounds(1, 2) }) },
    "critical: Below target",
  ],
];

for (const [condition, status, expected] of ACTIVE_CASES) {
  test(`reports '${expected}' when ${condition}`, () => {
    const { tone, headline } = assessEvent(createLiveEvent(status), false, NOW_MILLIS);

    assert.equal(`${tone}: ${headline}`, expected);
  });
}

test("does not report that the target holds from a stale status", () => {
  assert.equal(assessEvent(createLiveEvent(), true, NOW_MILLIS).headline, "No current data");
});

test("raises no alarm for a deficit in the first minute, unless capacity is short", () => {
  const assessAtStart = (/** @type {number} */ shortfallMw) =>
    assessEvent(createLiveEvent({ measured_mw: 0, shortfall_mw: shortfallMw }), false, START_MILLIS + 5000).headline;

  assert.deepEqual([0, 30].map(assessAtStart), ["Ramping up", "Below target"]);
});

test("shows that a scheduled event curtails devices during its ramp-in", () => {
  const headlines = [0, 200].map(
    (assignedCount) =>
      assessEvent(createLiveEvent({ assigned_count: assignedCount }, "scheduled"), false, START_MILLIS - 1).headline,
  );

  assert.deepEqual(headlines, ["Scheduled", "Ramping up"]);
});

test("reports an earlier end as pending until the hard end that the region follows, and a cancel beyond it", () => {
  /** @type {(state: "cancelled" | "ended", offsetMillis: number) => string} */
  const assessAtHardEnd = (state, offsetMillis) => {
    const liveEvent = createLiveEvent({ pending_regions: ["south"] }, state);
    return assessEvent(liveEvent, false, Date.parse(liveEvent.status.event.hard_end) + offsetMillis).headline;
  };

  assert.equal(assessAtHardEnd("cancelled", 1), "Cancel pending");
  assert.equal(assessAtHardEnd("ended", -1), "End pending");
  assert.equal(assessAtHardEnd("ended", 1), "Ended");
});

test("names an extension that arrived too late, not capacity, as the cause of a shortfall", () => {
  const south = changeSouth({ state: "ended", measured_mw: undefined });
  const liveEvent = createLiveEvent({ measured_mw: 50, shortfall_mw: 50, ...south });
  const { detail } = assessEvent(liveEvent, false, NOW_MILLIS);

  assert.match(detail, /50.0 MW had ended in south/);
  assert.doesNotMatch(detail, /Capacity/);
});

test("attributes the part of a raise that no region takes to the local cancel", () => {
  const south = changeSouth({ state: "cancelled", is_cancelled_locally: true, measured_mw: undefined });
  const liveEvent = createLiveEvent({ measured_mw: 60, shortfall_mw: 60, ...south });
  Object.assign(liveEvent.status.event, { target_mw: 120, shares_mw: { north: 60, south: 50 } });

  assert.doesNotMatch(assessEvent(liveEvent, false, NOW_MILLIS).detail, /Capacity/);
});

test("reports no curtailed device for an event that is cancelled a day ahead", () => {
  const dayBeforeMillis = START_MILLIS - 86_400_000;
  const ramp = createLiveEvent({ assigned_count: 0 }, "cancelled");
  const pending = createLiveEvent({ assigned_count: 0, pending_regions: ["south"] }, "cancelled");

  assert.equal(assessEvent(ramp, false, dayBeforeMillis).headline, "Cancelled");
  assert.match(assessEvent(pending, false, dayBeforeMillis).detail, /^Unless the cancel reaches south/);
});

test("reports no confirmed release for a region that has lost the event", () => {
  const liveEvent = createLiveEvent({ regions: [createRegion("north", { assigned_count: 0 })] }, "ended");
  const { detail } = assessEvent(liveEvent, false, Date.parse(liveEvent.status.event.hard_end));

  assert.equal(detail, "No record of it in south.");
});

test("a cancel names the end of the last unconfirmed lease", () => {
  const leaseEnd = new Date(NOW_MILLIS + 660_000).toISOString();
  const liveEvent = createLiveEvent(changeSouth({ unconfirmed_lease_end: leaseEnd }), "cancelled");
  liveEvent.status.assigned_count = 10;
  liveEvent.status.event.hard_end = new Date(NOW_MILLIS + 30_000).toISOString();

  assert.match(assessEvent(liveEvent, false, NOW_MILLIS).detail, /^Connected .* 30 s, and the others within 11 min/);
});
