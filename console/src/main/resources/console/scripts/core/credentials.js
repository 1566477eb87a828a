/** @file The tab's bearer token: a local one, or one of single sign-on, which is renewed. */

import { ApiClient } from "./api.js";

/**
 * @typedef {object} Grant
 * @property {string} token
 * @property {string} [signInId] shared by duplicated tabs
 * @property {string} [refreshToken]
 * @property {number} [lifetimeMillis]
 * @property {number} [requestedMillis]
 */

const GRANT_KEY = "gridshed.grant";
const AUTHORIZATION_KEY = "gridshed.authorization";
const RENEWAL_RETRY_MILLIS = 5000;

const anonymousApi = new ApiClient(
  () => "none",
  () => {},
);

/** @type {Promise<void> | undefined} */
let renewal;
let renewalError = "";

/** A rotated refresh token works once, so the tabs of a sign-in share each new grant, and its end. */
const channel = globalThis.document && new BroadcastChannel(GRANT_KEY);
channel?.addEventListener("message", ({ data }) => replaceGrant(data.signInId, data.grant));

/**
 * @param {string | undefined} signInId nothing changes if this tab has left that sign-in
 * @param {Grant | null} grant
 */
function replaceGrant(signInId, grant) {
  const present = readGrant();
  if (present?.refreshToken && present.signInId === signInId) {
    saveGrant(grant);
    renewalError = "";
  }
}

/**
 * @param {string | undefined} signInId
 * @param {Grant | null} grant
 */
function publishGrant(signInId, grant) {
  replaceGrant(signInId, grant);
  channel?.postMessage({ signInId, grant });
}

/** Returns why the sign-in is about to end, and the milliseconds until then. */
export function findRenewalFailure() {
  const { refreshToken, lifetimeMillis, requestedMillis = 0 } = readGrant() ?? {};
  const reason = refreshToken ? renewalError : "The identity provider gave no refresh token.";
  return lifetimeMillis && reason
    ? { reason, remainingMillis: Math.max(0, requestedMillis + lifetimeMillis - Date.now()) }
    : undefined;
}

/** Forgets the grant at once, and then ends its sign-in at the center. Rejects if that has not confirmed it. */
export async function endSignIn() {
  const grant = readGrant();
  if (!grant?.refreshToken) {
    saveGrant(null);
    return;
  }
  publishGrant(grant.signInId, null);
  await new ApiClient(
    () => grant.token,
    () => {},
  ).sendChange(
    { method: "POST", path: "v1/sign-on/revocations", body: { refresh_token: grant.refreshToken } },
    crypto.randomUUID(),
  );
}

/** @returns {Grant | null} */
export function readGrant() {
  return JSON.parse(sessionStorage.getItem(GRANT_KEY) ?? "null");
}

/** @param {Grant | null} grant */
export function saveGrant(grant) {
  if (grant) {
    sessionStorage.setItem(GRANT_KEY, JSON.stringify(grant));
  } else {
    sessionStorage.removeItem(GRANT_KEY);
  }
}

/** Waits for a renewal only if the token is about to expire, so that a slow provider delays no cancel. */
export async function getToken() {
  const { refreshToken, lifetimeMillis = Infinity, requestedMillis = 0 } = readGrant() ?? {};
  const usedFraction = Math.abs(Date.now() - requestedMillis) / lifetimeMillis;
  if (refreshToken && usedFraction > 0.25) {
    renewal ??= renewGrant();
    if (usedFraction > 0.9) {
      await renewal;
    }
  }
  return readGrant()?.token ?? "none";
}

async function renewGrant() {
  const finishRenewal = () => {
    renewal = undefined;
  };
  try {
    const expiringToken = readGrant()?.token;
    await navigator.locks.request(`${GRANT_KEY}.${readGrant()?.signInId}`, async () => {
      const { token, refreshToken, signInId } = readGrant() ?? {};
      if (refreshToken && token === expiringToken) {
        const grant = await fetchGrant("v1/sign-on/renewals", { refresh_token: refreshToken });
        publishGrant(signInId, { ...grant, signInId });
      }
    });
    finishRenewal();
  } catch (error) {
    renewalError = /** @type {Error} */ (error).message;
    setTimeout(finishRenewal, RENEWAL_RETRY_MILLIS);
  }
}

/**
 * @param {string} path
 * @param {Api.SignOnCodeRequest | Api.SignOnRenewalRequest} request
 * @returns {Promise<Grant>}
 */
async function fetchGrant(path, request) {
  const requestedMillis = Date.now();
  // Not a read, because the reads that wait for the token may hold every connection.
  /** @type {Api.SignOnGrant} */
  const grant = await anonymousApi.sendChange({ method: "POST", path, body: request }, crypto.randomUUID());
  return {
    token: grant.token,
    refreshToken: grant.refresh_token,
    lifetimeMillis: grant.lifetime_s * 1000,
    requestedMillis,
  };
}

/** Asks the center until it answers. */
export async function fetchIsSignOnEnabled() {
  for (;;) {
    try {
      /** @type {Api.SignOn} */
      const signOn = await anonymousApi.readJson("v1/sign-on");
      return signOn.is_enabled;
    } catch {
      await new Promise((resolve) => setTimeout(resolve, RENEWAL_RETRY_MILLIS));
    }
  }
}

/** Leaves the console for the provider's page. */
export async function startSignOn() {
  /** @type {Api.SignOnAuthorization} */
  const authorization = await anonymousApi.readJson("v1/sign-on/authorizations", { redirect_uri: getRedirectUri() });
  sessionStorage.setItem(AUTHORIZATION_KEY, JSON.stringify({ ...authorization, hash: location.hash }));
  location.assign(authorization.url);
}

/** Saves a grant if the provider has just redirected to this tab. */
export async function finishSignOn() {
  const parameters = new URLSearchParams(location.search);
  const authorization = JSON.parse(sessionStorage.getItem(AUTHORIZATION_KEY) ?? "{}");
  if (parameters.get("state") !== authorization.state) {
    return;
  }
  sessionStorage.removeItem(AUTHORIZATION_KEY);
  history.replaceState(null, "", getRedirectUri() + authorization.hash);
  const code = parameters.get("code");
  if (!code) {
    throw new Error(`The identity provider refused the sign-in with error=${parameters.get("error")}.`);
  }
  const request = { code, code_verifier: authorization.code_verifier, redirect_uri: getRedirectUri() };
  saveGrant({ ...(await fetchGrant("v1/sign-on/tokens", request)), signInId: crypto.randomUUID() });
}

function getRedirectUri() {
  return location.origin + location.pathname;
}
