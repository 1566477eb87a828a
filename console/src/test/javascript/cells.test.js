import assert from "node:assert/strict";
import { test } from "node:test";
import { createEventSeries } from "../../main/resources/console/scripts/model/event-series.js";
import { RoundHistory } from "../../main/resources/console/scripts/model/round-history.js";
import { listClosedRegions } from "../../main/resources/console/scripts/model/verdict.js";
import { createLiveEvent, createRegion } from "./fixtures.js";

/**
 * Returns an event whose region north has the cells north and north-b, of which `cells` have answered.
 *
 * @param {Api.RegionEventStatus[]} cells
 */
function createSplitEvent(cells) {
  const { status } = createLiveEvent({
    regions: [createRegion("north", { rounds: [], cells }), createRegion("south")],
  });
  status.event.shares_mw = { north: 100, south: 50 };
  status.event.cell_shares_mw = { north: { north: 50, "north-b": 50 } };
  const history = new RoundHistory();
  history.mergeRounds(status.regions);
  return { status, history };
}

const FIRST_CELL = createRegion("north", { cell: "north" });

test("sums the rounds of every cell", () => {
  const sample = createEventSeries(createSplitEvent([FIRST_CELL, createRegion("north", { cell: "north-b" })])).at(-1);
  assert.deepEqual([sample?.measuredMw, sample?.isComplete], [150, true]);
});

test("marks the series as partial while a cell gives no rounds", () => {
  const sample = createEventSeries(createSplitEvent([FIRST_CELL])).at(-1);
  assert.deepEqual([sample?.measuredMw, sample?.targetMw, sample?.isComplete], [100, 150, false]);
});

test("lists a cell that has stopped while the rest of its region runs", () => {
  const { status } = createSplitEvent([FIRST_CELL, createRegion("north", { cell: "north-b", state: "cancelled" })]);
  assert.deepEqual(listClosedRegions(status), ["north-b"]);
});
