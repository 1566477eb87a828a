import assert from "node:assert/strict";
import { test } from "node:test";
import { ApiClient, encodePath } from "../../main/resources/console/scripts/core/api.js";
import { Resource } from "../../main/resources/console/scripts/core/resource.js";

test("sends a change at once while reads occupy their four connections", async ({ mock }) => {
  const { promise: readsMayFinish, resolve: finishReads } = createLatch();
  const fetchMock = mock.method(globalThis, "fetch", async (/** @type {string} */ path) => {
    await (path === "read" && readsMayFinish);
    return Response.json(path);
  });
  const api = new ApiClient(
    () => "token",
    () => {},
  );
  const reads = Array.from({ length: 10 }, () => api.readJson("read"));

  assert.equal(await api.sendChange({ method: "POST", path: "cancel" }, "key"), "cancel");
  assert.equal(fetchMock.mock.callCount(), 5);
  finishReads();
  assert.deepEqual(await Promise.all(reads), Array(10).fill("read"));
});

test("keeps an identifier within its path segment", () => {
  assert.equal(encodePath`v1/devices/${"a/b?c#d"}`, "v1/devices/a%2Fb%3Fc%23d");
});

test("marks a value as stale while the next answer is overdue", async ({ mock }) => {
  let nowMillis = 1_000_000;
  mock.method(Date, "now", () => nowMillis);
  const resource = new Resource(
    (previous) => (previous ? createLatch().promise : Promise.resolve("first")),
    2000,
    () => {},
  );
  await resource.refreshValue();
  nowMillis += 2000;
  resource.refreshValue();
  assert.equal(resource.isStale(), false);

  nowMillis += 8001;

  assert.deepEqual([resource.value, resource.isStale()], ["first", true]);
});

function createLatch() {
  let resolve = () => {};
  /** @type {Promise<string>} */
  const promise = new Promise((resolvePromise) => {
    resolve = () => resolvePromise("");
  });
  return { promise, resolve };
}
