// The sessions at the issuer that this tab has begun here. Their tokens go when the tab leaves or
// changes hands, but Sign out must still end them. What is kept for that lets nobody in.

import { hasStayed } from "./secrets.js";

const KEY = "halvern.issuer-sessions";
const MOST_KEPT = 10;

/** Absent until the tab first comes here, and then whether it has been away since. */
const AWAY_KEY = "halvern.was-away";

// A trip to the issuer leaves two pages in the tab's history, and a new tab has at most one.
if (!hasStayed) {
  const wasAway = sessionStorage.getItem(AWAY_KEY) !== null || history.length > 2;
  sessionStorage.setItem(AWAY_KEY, `${wasAway}`);
}

/** @returns {string[]} the address at which each one ends, the newest last */
function all() {
  return JSON.parse(sessionStorage.getItem(KEY) ?? "[]");
}

export const issuerSessions = {
  /** @param {string} [signOutUrl] absent if the issuer has no place for that */
  add(signOutUrl = "") {
    sessionStorage.setItem(KEY, JSON.stringify([...all(), signOutUrl].slice(-MOST_KEPT)));
  },
  any: () => all().length > 0,
  /** No page can know what the tab did at another gateway. */
  maybeElsewhere: () => sessionStorage.getItem(AWAY_KEY) !== "false",
  newestUrl: () => all().at(-1),
  /** Each names its session to the gateways too. */
  idTokens: () =>
    all().flatMap((url) => (url && new URL(url).searchParams.get("id_token_hint")) || []),
  forget: () => sessionStorage.removeItem(KEY),
};
