// Tells the network of a sign-out, and learns of those that other tabs have made.

import { call } from "./api.js";

/** The number of the newest sign-out in the network that this tab has allowed for. */
const SEEN_KEY = "halvern.sign-outs-seen";
const NEWS_MILLIS = 4000;

/**
 * Undefined while the network cannot say.
 * @param {string} accessToken
 * @returns {Promise<{last: string, newest: string} | undefined>}
 */
function news(accessToken) {
  const signal = AbortSignal.timeout(NEWS_MILLIS);
  const request = { body: { accessToken }, secret: "", signal };
  return call("/v1/sign-in/endings", request).catch(() => undefined);
}

/** @param {string} [newest] */
function noteSeen(newest = "") {
  const seen = Number(sessionStorage.getItem(SEEN_KEY));
  sessionStorage.setItem(SEEN_KEY, `${Math.max(seen, Number(newest))}`);
}

/**
 * For a token that was just given, which no earlier sign-out concerns.
 * @param {string} secret
 */
export async function startAfresh(secret) {
  noteSeen((await news(secret))?.newest);
}

/**
 * Whether this token's session has signed out since the last look.
 * @param {string} secret
 */
export async function hasSignedOut(secret) {
  const reply = await news(secret);
  if (Number(reply?.last) > Number(sessionStorage.getItem(SEEN_KEY))) return true;
  noteSeen(reply?.newest);
  return false;
}

/**
 * Returns once every gateway knows. The request outlasts the tab.
 * @param {string} accessToken
 */
export function tellOfSignOut(accessToken) {
  return call("/v1/sign-in/endings", {
    body: { accessToken, end: true },
    secret: "",
    keepalive: true,
  });
}
