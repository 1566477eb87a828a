/**
 * Runs an event with a client that is generated from the OpenAPI description. In a directory with a copy of this file:
 *
 *   npx openapi-typescript-codegen --input openapi-center.json --output gridshed --useOptions --useUnionTypes
 *   npx tsc --module nodenext --types node generated-client.ts
 *   NODE_EXTRA_CA_CERTS=ca.pem node generated-client.js https://HOST:PORT TOKEN_FILE FEEDER
 */

import { randomUUID } from "node:crypto";
import { readFileSync } from "node:fs";
import { setTimeout } from "node:timers/promises";
import { DefaultService as api, OpenAPI } from "./gridshed";

async function runEvent() {
  const request = { target_mw: 0.01, duration_s: 600, scope: { feeders: [process.argv[4]] }, confirm: true };
  const preview = await api.postEventPreviews({ requestBody: request });
  console.log(`Previewed ${preview.target_mw} MW`);

  const eventId = randomUUID();
  const creation = await api.postEvents({ idempotencyKey: eventId, requestBody: { ...request, event_id: eventId } });
  console.log(`Creation: ${creation.outcome}`);
  while (!(await api.getEvent({ eventId })).confirmed_count) {
    await setTimeout(500);
  }
  console.log("Devices have confirmed");

  const amend = await api.patchEvent({ eventId, idempotencyKey: randomUUID(), requestBody: { target_mw: 0.005 } });
  console.log(`Amended to ${amend.event?.target_mw} MW`);
  const cancel = await api.postEventCancel({ eventId, idempotencyKey: randomUUID(), requestBody: { immediate: true } });
  console.log(`The event is ${cancel.event?.state}`);
}

OpenAPI.BASE = process.argv[2];
OpenAPI.TOKEN = readFileSync(process.argv[3], "utf8").trim();
runEvent();
