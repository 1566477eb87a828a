import assert from "node:assert/strict";
import { test } from "node:test";
import { createEventSeries } from "../../main/resources/console/scripts/model/event-series.js";
import { RoundHistory } from "../../main/resources/console/scripts/model/round-history.js";
import { createLiveEvent, createRegion, createRounds } from "./fixtures.js";

/**
 * Answers one poll as the API does.
 *
 * @param {RoundHistory} history
 * @param {Record<string, number>} roundCounts by region that answers
 * @param {string} [cancelledRegion]
 */
function pollRounds(history, roundCounts, cancelledRegion) {
  history.mergeRounds(
    Object.entries(roundCounts).map(([region, roundCount]) =>
      createRegion(region, {
        rounds: createRounds(history.afterRound + 1, roundCount),
        state: region === cancelledRegion ? "cancelled" : "active",
      }),
    ),
  );
}

test("fills in the rounds of a region that cancelled while it was cut off, then polls only for new ones", () => {
  const history = new RoundHistory();
  pollRounds(history, { north: 3, south: 2 });
  pollRounds(history, { north: 9 });
  assert.equal(history.afterRound, 9);

  pollRounds(history, { north: 10, south: 6 }, "south");
  pollRounds(history, { north: 11, south: 6 }, "south");

  assert.deepEqual(history.getRounds("north"), createRounds(1, 11));
  assert.deepEqual(history.getRounds("south"), createRounds(1, 6));
  assert.equal(history.afterRound, 11);
});

test("sums the regions' measurements, and their margins in quadrature", () => {
  const sample = createEventSeries(createLiveEvent()).at(-1);

  assert.deepEqual(
    [sample?.targetMw, sample?.measuredMw, sample?.marginMw, sample?.addedCount, sample?.isComplete],
    [100, 100, Math.hypot(0.5, 0.5), 4, true],
  );
});

for (const state of /** @type {const} */ (["active", "cancelled"])) {
  test(`treats the time after the last round of a region that is ${state} as unknown`, () => {
    const regions = [createRegion("north"), createRegion("south", { state, rounds: createRounds(1, 3) })];

    const sample = createEventSeries(createLiveEvent({ regions })).at(-1);

    assert.deepEqual([sample?.targetMw, sample?.measuredMw, sample?.isComplete], [100, 50, false]);
  });
}

test("keeps an outage unknown after the region's rounds resume", () => {
  const rounds = [...createRounds(1, 3), ...createRounds(8, 12)];

  const samples = createEventSeries(
    createLiveEvent({ regions: [createRegion("north"), createRegion("south", { rounds })] }),
  );

  assert.deepEqual(
    samples.flatMap((sample, index) => (sample.isComplete ? [] : [index + 1])),
    [5, 6, 7],
  );
});

test("drops the measurement of a cut-off region after one round interval", () => {
  const liveEvent = createLiveEvent();
  liveEvent.status.regions = [createRegion("north", { rounds: createRounds(13, 14) })];
  liveEvent.history.mergeRounds(liveEvent.status.regions);

  const samples = createEventSeries(liveEvent).slice(-2);

  assert.deepEqual(
    samples.map((sample) => [sample.measuredMw, sample.isComplete]),
    [
      [100, true],
      [50, false],
    ],
  );
});

test("bounds the samples of a week-long event without losing a round's devices", () => {
  const rounds = createRounds(1, 60_480);
  const regions = [createRegion("north", { rounds }), createRegion("south", { rounds })];

  const samples = createEventSeries(createLiveEvent({ regions }));

  assert.ok(samples.length <= 301, `sample_count=${samples.length}`);
  assert.equal(
    samples.reduce((sum, sample) => sum + sample.addedCount, 0),
    4 * rounds.length,
  );
});
