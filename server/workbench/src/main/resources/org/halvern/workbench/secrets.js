// The tab's tokens, which last only while the tab stays at this gateway's workbench.
//
// Browsers keep each gateway's storage apart, so no page can clear what the same tab has left at
// another. So nothing is left: a page removes its secrets as it goes, unless the browser says that
// the next page is this workbench again. A page that crashed could not, so the next one discards
// whatever was not handed to it.

import { digest } from "./digest.js";

/** @typedef {"halvern.token" | "halvern.grant"} Key */

/** @type {Key[]} */
const KEYS = ["halvern.token", "halvern.grant"];
const HANDED_OVER_KEY = "halvern.handed-over";

/** A next page that takes longer has failed to load, and the tab may have been elsewhere since. */
const HAND_OVER_MILLIS = 30_000;
const VOUCH_MILLIS = 1000;

/** A duplicated tab starts with a copy of the storage, and its original vouches for that. */
const copies = new BroadcastChannel("halvern.copies");

let handsOver = false;
let hasLeft = false;

export const secrets = {
  /** @param {Key} key */
  get: (key) => (hasLeft ? null : sessionStorage.getItem(key)),
  /**
   * A page that the browser has kept may still finish a sign-in when the tab comes back to it.
   * @param {Key} key
   * @param {string} value
   */
  set(key, value) {
    if (!hasLeft) sessionStorage.setItem(key, value);
  },
  /** @param {Key} key */
  forget: (key) => sessionStorage.removeItem(key),
};

/** Whether the tab has been nowhere else since it was last here. */
export const hasStayed = await takeOver();
if (!hasStayed) KEYS.forEach(secrets.forget);

async function takeOver() {
  const age = Date.now() - Number(sessionStorage.getItem(HANDED_OVER_KEY));
  sessionStorage.removeItem(HANDED_OVER_KEY);
  // A browser that is short of memory drops a hidden page, and loads it again when it is shown.
  const wasDiscarded = "wasDiscarded" in document && document.wasDiscarded === true;
  // The browser names the last page only if that was at this same address.
  const { navigation } = /** @type {{navigation?: {activation?: {from: unknown}}}} */ (window);
  const isNext = navigation?.activation?.from !== null && age >= 0 && age < HAND_OVER_MILLIS;
  return isNext || wasDiscarded || (await isCopy());
}

/** @returns {Promise<boolean>} */
async function isCopy() {
  if (!sessionStorage.getItem(KEYS[0])) return false;
  const asked = fingerprint();
  copies.postMessage({ asked });
  return new Promise((answer) => {
    copies.addEventListener("message", ({ data }) => data.held === asked && answer(true));
    setTimeout(() => answer(false), VOUCH_MILLIS);
  });
}

function fingerprint() {
  return digest(`${secrets.get(KEYS[0])}`);
}

copies.addEventListener("message", ({ data }) => {
  if (data.asked === fingerprint()) copies.postMessage({ held: data.asked });
});

// The browser names the next page only if that has come, and from this same address.
addEventListener("pageswap", ({ activation }) => {
  const next = activation?.entry.url;
  handsOver = !!next && new URL(next).pathname === location.pathname;
});

addEventListener("pagehide", () => {
  if (handsOver) sessionStorage.setItem(HANDED_OVER_KEY, `${Date.now()}`);
  else KEYS.forEach(secrets.forget);
  hasLeft = true;
});

/** Loads the page anew for the same holder, also in a browser that names no next page. */
export function reload() {
  handsOver = true;
  location.reload();
}
