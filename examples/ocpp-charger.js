// A charger of 7.2 kW with a vehicle that is never full, on the library ocpp-rpc. See docs/reference/ocpp.md.
// Strict mode checks every message, in both directions, against the schemas of OCPP.
import { readFileSync } from "node:fs";
import { RPCClient } from "ocpp-rpc";

const VOLTAGE = 240;
const RATED_AMPERES = 30;
const TICK_MILLIS = 100;

if (process.argv.length !== 6 || !process.env.OCPP_PASSWORD) {
  console.error(
    "Usage: OCPP_PASSWORD=KEY node ocpp-charger.js wss://HOST:PORT/ocpp DEVICE_ID ocpp1.6|ocpp2.0.1 CA_FILE",
  );
  process.exit(2);
}
const [endpoint, identity, protocol, caFile] = process.argv.slice(2);
const isVersion16 = protocol === "ocpp1.6";
const client = new RPCClient({
  endpoint,
  identity,
  password: process.env.OCPP_PASSWORD,
  protocols: [protocol],
  strictMode: true,
  wsOpts: { ca: readFileSync(caFile) },
});

const queuedSamples = [];
let profile = null;
let amperes = RATED_AMPERES;
let energyWattHours = 0;
let meteredMillis = Math.floor(Date.now() / 1000) * 1000;
let alignedIntervalMillis = 900_000;
let isAccepted = false;
let isUploading = false;

function printEvent(fields) {
  console.log(JSON.stringify(fields));
}

/** Returns whether the call got a result. */
function tryCall(action, payload) {
  return client.call(action, payload).then(
    () => true,
    (error) => {
      printEvent({ failed_call: action, error: error.message });
      return false;
    },
  );
}

function createSample(context) {
  const values = {
    "Energy.Active.Import.Register": Math.round(energyWattHours),
    "Power.Active.Import": amperes * VOLTAGE,
  };
  return {
    timestamp: new Date(meteredMillis).toISOString(),
    sampledValue: Object.entries(values).map(([measurand, value]) => ({
      measurand,
      context,
      value: isVersion16 ? String(value) : value,
    })),
  };
}

function trySendSamples(meterValue) {
  return tryCall("MeterValues", { [isVersion16 ? "connectorId" : "evseId"]: 1, meterValue });
}

function sendBootNotification(reason) {
  return tryCall(
    "BootNotification",
    isVersion16
      ? { chargePointVendor: "Example", chargePointModel: "Charger", firmwareVersion: "1" }
      : { reason, chargingStation: { vendorName: "Example", model: "Charger", firmwareVersion: "1" } },
  );
}

async function startTransaction() {
  const timestamp = new Date().toISOString();
  if (isVersion16) {
    await tryCall("Authorize", { idTag: "resident" });
    await tryCall("StartTransaction", { connectorId: 1, idTag: "resident", meterStart: 0, timestamp });
    await tryCall("StatusNotification", { connectorId: 1, errorCode: "NoError", status: "Charging" });
  } else {
    const idToken = { idToken: "resident", type: "Local" };
    await tryCall("Authorize", { idToken });
    await tryCall("StatusNotification", { evseId: 1, connectorId: 1, connectorStatus: "Occupied", timestamp });
    await tryCall("TransactionEvent", {
      eventType: "Started",
      triggerReason: "Authorized",
      seqNo: 0,
      timestamp,
      idToken,
      evse: { id: 1 },
      transactionInfo: { transactionId: "1", chargingState: "Charging" },
    });
  }
}

function advanceMeter() {
  while (meteredMillis + TICK_MILLIS <= Date.now()) {
    meteredMillis += TICK_MILLIS;
    energyWattHours += (amperes * VOLTAGE * TICK_MILLIS) / 3_600_000;
    if (meteredMillis % alignedIntervalMillis === 0) {
      queuedSamples.push(createSample("Sample.Clock"));
      printEvent({ boundary_ms: meteredMillis, register_wh: Math.round(energyWattHours) });
    }
  }
  const isLimited =
    profile && Date.parse(profile.validFrom) <= meteredMillis && meteredMillis < Date.parse(profile.validTo);
  const newAmperes = Math.min(
    RATED_AMPERES,
    isLimited ? [profile.chargingSchedule].flat()[0].chargingSchedulePeriod[0].limit : Infinity,
  );
  if (newAmperes !== amperes) {
    amperes = newAmperes;
    printEvent({ power_w: amperes * VOLTAGE });
  }
}

async function uploadSamples() {
  if (isAccepted && !isUploading && queuedSamples.length > 0) {
    isUploading = true;
    const samples = queuedSamples.slice(0, 100);
    if (await trySendSamples(samples)) {
      queuedSamples.splice(0, samples.length);
    }
    isUploading = false;
  }
}

client.handle("SetChargingProfile", ({ params }) => {
  profile = params.csChargingProfiles ?? params.chargingProfile;
  return { status: "Accepted" };
});
client.handle("ClearChargingProfile", () => {
  const status = profile ? "Accepted" : "Unknown";
  profile = null;
  return { status };
});
// This charger has no other profile.
client.handle("GetCompositeSchedule", () => ({ status: "Accepted" }));
client.handle("GetConfiguration", ({ params }) => ({ unknownKey: params.key }));
client.handle("GetVariables", ({ params }) => ({
  getVariableResult: params.getVariableData.map((item) => ({ ...item, attributeStatus: "UnknownVariable" })),
}));
client.handle("ChangeConfiguration", ({ params }) => {
  if (params.key === "ClockAlignedDataInterval") {
    alignedIntervalMillis = 1000 * Number(params.value);
  }
  return { status: "Accepted" };
});
client.handle("SetVariables", ({ params }) => ({
  setVariableResult: params.setVariableData.map(({ component, variable, attributeValue }) => {
    if (component.name === "AlignedDataCtrlr" && variable.name === "Interval") {
      alignedIntervalMillis = 1000 * Number(attributeValue);
    }
    return { component, variable, attributeStatus: "Accepted" };
  }),
}));
client.handle("TriggerMessage", ({ params }) => {
  const sendMessage = {
    BootNotification: () => sendBootNotification("Triggered"),
    Heartbeat: () => tryCall("Heartbeat", {}),
    MeterValues: () => trySendSamples([createSample("Trigger")]),
  }[params.requestedMessage];
  setTimeout(() => sendMessage?.(), 0);
  return { status: sendMessage ? "Accepted" : "NotImplemented" };
});

for (const eventName of ["strictValidationFailure", "badMessage"]) {
  client.on(eventName, ({ error }) => {
    printEvent({ invalid_message: error.message });
    process.exit(1);
  });
}
client.on("open", async () => {
  if (!isAccepted && (await sendBootNotification("PowerUp"))) {
    isAccepted = true;
    await startTransaction();
  }
  await tryCall("Heartbeat", {});
});

// The library reconnects by itself only after a first connection.
function connectClient() {
  client.connect().catch((error) => {
    printEvent({ failed_connection: error.message });
    setTimeout(connectClient, 1000);
  });
}

connectClient();
setInterval(() => {
  advanceMeter();
  uploadSamples();
}, TICK_MILLIS);
