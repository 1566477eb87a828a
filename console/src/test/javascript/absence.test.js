import assert from "node:assert/strict";
import { test } from "node:test";
import { explainAbsence } from "../../main/resources/console/scripts/model/absence.js";

test("only an exemption from before the newest run explains missing earnings, with its start", () => {
  /** @type {Api.Exemption[]} */
  const exemptions = ["2027-06-01", "2027-08-01"].map((day) => ({
    exemption_id: day,
    kind: "exemption",
    created_at: day,
  }));

  assert.deepEqual(explainAbsence([], exemptions, "2027-07-01", { formatDateTime: String }), [
    "An exemption has kept its devices out of events since 2027-06-01.",
  ]);
});
