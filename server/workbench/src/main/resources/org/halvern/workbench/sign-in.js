// Single sign-on: the trip to the issuer and back, and renewing the token that it gave.

import { call, Refusal, token } from "./api.js";
import { digest } from "./digest.js";
import { standIn } from "./failover.js";
import { issuerSessions } from "./issuer-sessions.js";
import { secrets } from "./secrets.js";
import { startAfresh } from "./sign-outs.js";

const TRIP_KEY = "halvern.trip";
const GRANT_KEY = "halvern.grant";

/** Shared by all tabs, so that the next person is asked who they are in any of them. */
const SIGNED_OUT_KEY = "halvern.signed-out";

/** A copied tab has the same refresh token, and an issuer takes its second use for theft. */
const renewals = new BroadcastChannel("halvern.renewals");

/** @typedef {{accessToken?: string, refreshToken?: string, renewAt: number, shownName?: string}} Grant */

/** Taken as this module loads, so that the rest of the page sees the link that it was left at. */
const arrival = takeArrival();

export const hasReturned = arrival !== undefined;

function takeArrival() {
  const answer = new URLSearchParams(location.hash.slice(1));
  if (!answer.has("signed-in")) return undefined;
  const trip = JSON.parse(sessionStorage.getItem(TRIP_KEY) ?? "{}");
  sessionStorage.removeItem(TRIP_KEY);
  history.replaceState(null, "", location.pathname + (trip.hash ?? ""));
  return { answer, trip };
}

/**
 * @param {string} path
 * @param {Record<string, unknown>} [body]
 */
function callOpenly(path, body) {
  return call(path, { body, secret: "" });
}

function redirectUri() {
  return `${location.origin}/signed-in`;
}

/** @returns {Promise<{offered: boolean, signOutUrl?: string}>} */
export function offer() {
  return callOpenly("/v1/sign-in");
}

export async function goToIssuer() {
  // The issuer would send the browser back to an address that does not answer.
  const other = await standIn();
  if (other) return location.assign(`${other}/${location.hash}`);
  const askAgain = localStorage.getItem(SIGNED_OUT_KEY) !== null;
  const { url, ...trip } = await callOpenly("/v1/sign-in", {
    redirectUri: redirectUri(),
    askAgain,
  });
  sessionStorage.setItem(TRIP_KEY, JSON.stringify({ ...trip, hash: location.hash }));
  location.assign(url);
}

/** The access token for the code that the issuer has sent the browser back with. */
export async function redeemCode() {
  if (!arrival?.trip.state || arrival.answer.get("state") !== arrival.trip.state) {
    throw new Refusal(401, { error: "this sign-in was not begun in this tab; try again" });
  }
  const code = arrival.answer.get("code");
  if (!code) {
    const why = arrival.answer.get("error_description") ?? arrival.answer.get("error");
    throw new Refusal(401, { error: `the issuer refused the sign-in: ${why}` });
  }
  const body = { code, verifier: arrival.trip.verifier, redirectUri: redirectUri() };
  // Someone whose account has no role is then asked which account to use.
  askAgain();
  const reply = await callOpenly("/v1/sign-in/tokens", body);
  localStorage.removeItem(SIGNED_OUT_KEY);
  issuerSessions.add(reply.signOutUrl);
  await startAfresh(reply.accessToken);
  return keep(reply);
}

/** @param {{accessToken: string, expiresInMs: number}} reply */
function keep({ expiresInMs, ...rest }) {
  const renewAt = Date.now() + expiresInMs / 2;
  secrets.set(GRANT_KEY, JSON.stringify({ ...rest, renewAt }));
  return rest.accessToken;
}

/** @returns {Grant | null} */
function grant() {
  return JSON.parse(secrets.get(GRANT_KEY) ?? "null");
}

/** It still names the session to the gateways after it has stopped working. */
export function lastToken() {
  return grant()?.accessToken ?? token.get();
}

export function shownName() {
  return grant()?.shownName;
}

/** A refresh token may work only once. @type {Promise<string | undefined> | undefined} */
let renewal;

/** A new access token, if the last is half used and the issuer gives one. */
export function renewIfDue() {
  renewal ??= renew().finally(() => {
    renewal = undefined;
  });
  return renewal;
}

async function renew() {
  const old = grant();
  if (!old?.refreshToken || Date.now() < old.renewAt) return undefined;
  const { refreshToken } = old;
  const id = idOf(old);
  const giveBack = await claim(id);
  if (!giveBack) return undefined;
  const isStillWanted = () => grant()?.refreshToken === refreshToken;
  try {
    const reply = await callOpenly("/v1/sign-in/tokens", { refreshToken });
    if (!isStillWanted()) return undefined;
    const secret = keep({ refreshToken, ...reply });
    renewals.postMessage({ refreshToken, next: grant() });
    return secret;
  } catch (thrown) {
    giveBack();
    if (thrown instanceof Refusal && thrown.status < 500 && isStillWanted()) {
      secrets.set(GRANT_KEY, JSON.stringify({ ...grant(), refreshToken: undefined }));
    }
    return undefined;
  }
}

/**
 * Some issuers give the same refresh token each time.
 * @param {Grant} one
 */
function idOf({ refreshToken = "", renewAt }) {
  return `halvern.renewal.${digest(refreshToken)}.${renewAt}`;
}

/**
 * Gives one renewal to one tab. It stays taken, so that a tab which misses the news never repeats it.
 * @param {string} id
 * @returns {Promise<(() => void) | undefined>} what gives it back, unless another tab has it
 */
function claim(id) {
  // Browsers have no locks on a page without TLS, unless it is on this machine.
  if (!navigator.locks) return Promise.resolve(() => {});
  return new Promise((claimed) => {
    navigator.locks.request(id, { ifAvailable: true }, (lock) =>
      lock ? new Promise((release) => claimed(() => release(undefined))) : claimed(undefined),
    );
  });
}

/** @param {(secret: string) => void} use told when a copy of this tab has renewed their token */
export function onRenewalElsewhere(use) {
  renewals.addEventListener("message", ({ data }) => {
    if (grant()?.refreshToken !== data.refreshToken) return;
    secrets.set(GRANT_KEY, JSON.stringify(data.next));
    use(data.next.accessToken);
  });
}

/** The next person who signs in at this gateway is asked who they are. */
export function askAgain() {
  localStorage.setItem(SIGNED_OUT_KEY, "");
}

export function forgetGrant() {
  if (issuerSessions.any()) askAgain();
  secrets.forget(GRANT_KEY);
}
