import assert from "node:assert/strict";
import { test } from "node:test";
import { ApiClient } from "../../main/resources/console/scripts/core/api.js";
import { computeDifferenceWh, fetchRowChanges } from "../../main/resources/console/scripts/model/row-changes.js";

test("keeps the largest differences of all steps, whatever their sign", async ({ mock }) => {
  mock.method(globalThis, "fetch", async (/** @type {string} */ path) => {
    const changes = Array.from({ length: 100 }, (_, index) => ({
      before: { shed_wh: path.includes("/pages/24/") && index === 7 ? 507 : 0 },
      after: { shed_wh: index },
    }));
    return Response.json({ changes });
  });
  const api = new ApiClient(
    () => "token",
    () => {},
  );
  const version = /** @type {Api.ResultVersion} */ ({
    regions: [{ manifest: { event_id: "E1", region: "north", version: 2, page_count: 25 } }],
  });

  const partial = await fetchRowChanges(api, undefined, version, undefined);
  const complete = await fetchRowChanges(api, undefined, version, partial);

  assert.deepEqual(
    [partial.readPageCount, complete.readPageCount, complete.changeCount, complete.changes.length],
    [20, 25, 2500, 400],
  );
  assert.deepEqual(complete.changes.slice(0, 2).map(computeDifferenceWh), [-500, 99]);
});
