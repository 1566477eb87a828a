import assert from "node:assert/strict";
import { test } from "node:test";
import { TimeZone } from "../../main/resources/console/scripts/core/time-zone.js";

const chicago = new TimeZone("America/Chicago");

test("formats and parses with the offset in force at that time", () => {
  assert.equal(chicago.formatDateTime("2027-07-02T05:00:00Z"), "2027-07-02 00:00:00 CDT");
  assert.equal(chicago.parseLocal("2027-03-14T01:59"), "2027-03-14T07:59:00.000Z");
  assert.equal(chicago.parseLocal("2027-03-14T03:00:30"), "2027-03-14T08:00:30.000Z");
  assert.equal(new TimeZone("Z").formatDateTime(0), "1970-01-01 00:00:00 UTC");
});

test("refuses a local time that a change of offset skips or repeats", () => {
  assert.throws(() => chicago.parseLocal("2027-03-14T02:30"), /does not exist in America\/Chicago/);
  assert.throws(() => chicago.parseLocal("2027-11-07T01:30"), /occurs twice in America\/Chicago/);
});

test("adds the date to a time on another local day", () => {
  const nowMillis = Date.parse("2027-07-02T04:00:00Z");

  assert.equal(chicago.formatTime("2027-07-01T22:00:00Z", nowMillis), "17:00:00 CDT");
  assert.equal(chicago.formatTime("2027-07-02T05:30:00Z", nowMillis), "2027-07-02 00:30:00 CDT");
});
