// A question as a link. It is all in the fragment, which browsers send to no server.

import { digest } from "./digest.js";
import { sitesIn } from "./site-choice.js";

/** Browsers refuse an address not much longer than this. */
const MOST_CHARACTERS = 500_000;

/** Marks the tab's history from one signing out to the next. */
const VISIT_KEY = "halvern.visit";

/**
 * Undefined if the query is too long for one.
 * @param {import("./types.js").Question} question
 */
export function linkTo({ query, snapshot, sites, newSince }, origin = location.origin) {
  // The check comes first, so that a link which is cut short still has it.
  const check = checkOf({ query, snapshot, sites, newSince });
  const fields = new URLSearchParams(snapshot ? { check, snapshot, query } : { check, query });
  if (sites) fields.set("sites", `${sites}`);
  if (newSince) fields.set("newSince", newSince);
  const link = `${origin}${location.pathname}#${fields}`;
  return link.length <= MOST_CHARACTERS ? link : undefined;
}

/** @param {import("./types.js").Question} question */
function checkOf({ query, snapshot = "", sites, newSince = "" }) {
  return digest(`${newSince}${sites ? `${sites} ` : ""}${snapshot} ${query}`);
}

/** @param {string} [link] */
export function showInAddressBar(link = location.pathname) {
  history.replaceState({ visit: visit() }, "", link);
}

/** Back must not bring the next person to the links that were opened until now. */
export function forgetLinks() {
  forgetEarlierLinks();
  showInAddressBar();
}

/** Likewise, but for a link that has only just been opened. */
export function forgetEarlierLinks() {
  sessionStorage.setItem(VISIT_KEY, `${visit() + 1}`);
}

function visit() {
  return Number(sessionStorage.getItem(VISIT_KEY));
}

/**
 * A link that someone wrote, or that release 0.3 made, has no check.
 * @returns {{question?: import("./types.js").Question, state: "whole" | "unchecked" | "damaged"}}
 */
export function readLink() {
  showInAddressBar((history.state?.visit ?? visit()) === visit() ? location.href : undefined);
  const fields = new URLSearchParams(location.hash.slice(1));
  const [query, check] = [fields.get("query"), fields.get("check")];
  const [snapshot, sites] = [fields.get("snapshot") ?? undefined, sitesIn(fields.get("sites"))];
  const newSince = fields.get("newSince") ?? undefined;
  const question = query ? { query, snapshot, sites, newSince } : undefined;
  if (check === null) return { question, state: question?.snapshot ? "unchecked" : "whole" };
  return question && check === checkOf(question)
    ? { question, state: "whole" }
    : { state: "damaged" };
}
