/** @file The tab's bearer token: a local one, or one of single sign-on, which is renewed. */

import { ApiClient } from "./api.js";

/** @typedef {{ token: string, refreshToken?: string, lifetimeMillis?: number, requestedMillis?: number }} Grant */

const GRANT_KEY = "gridshed.grant";
const AUTHORIZATION_KEY = "gridshed.authorization";
const RENEWAL_RETRY_MILLIS = 5000;

const anonymousApi = new ApiClient(
  () => "none",
  () => {},
);

/** @type {Promise<void> | undefined} */
let renewal;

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
    renewal ??= renewGrant(refreshToken);
    if (usedFraction > 0.9) {
      await renewal;
    }
  }
  return readGrant()?.token ?? "none";
}

/** @param {string} refreshToken */
async function renewGrant(refreshToken) {
  const finishRenewal = () => {
    renewal = undefined;
  };
  try {
    const grant = await fetchGrant("v1/sign-on/renewals", { refresh_token: refreshToken });
    // The user may have signed out meanwhile.
    saveGrant(readGrant() && grant);
    finishRenewal();
  } catch {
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

/** A region's node has no such route. */
export function fetchIsSignOnEnabled() {
  return anonymousApi.readJson("v1/sign-on").then(
    (/** @type {Api.SignOn} */ signOn) => signOn.is_enabled,
    () => false,
  );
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
  saveGrant(
    await fetchGrant("v1/sign-on/tokens", {
      code,
      code_verifier: authorization.code_verifier,
      redirect_uri: getRedirectUri(),
    }),
  );
}

function getRedirectUri() {
  return location.origin + location.pathname;
}
