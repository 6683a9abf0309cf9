// A question as a link. It is all in the fragment, which browsers send to no server.

/** Browsers refuse an address not much longer than this. */
const MOST_CHARACTERS = 500_000;

/** Marks the tab's history from one signing out to the next. */
const VISIT_KEY = "halvern.visit";

/**
 * Undefined if the query is too long for one.
 * @param {import("./types.js").Question} question
 */
export function linkTo({ query, snapshot }) {
  const fields = new URLSearchParams(snapshot ? { snapshot, query } : { query });
  const link = `${location.origin}${location.pathname}#${fields}`;
  return link.length <= MOST_CHARACTERS ? link : undefined;
}

/** @param {string} [link] */
export function showInAddressBar(link = location.pathname) {
  history.replaceState({ visit: visit() }, "", link);
}

/** Back must not bring the next person to the links that were opened until now. */
export function forgetLinks() {
  sessionStorage.setItem(VISIT_KEY, `${visit() + 1}`);
  showInAddressBar();
}

function visit() {
  return Number(sessionStorage.getItem(VISIT_KEY));
}

/** @returns {import("./types.js").Question | undefined} */
export function linkedQuestion() {
  showInAddressBar((history.state?.visit ?? visit()) === visit() ? location.href : undefined);
  const fields = new URLSearchParams(location.hash.slice(1));
  const query = fields.get("query");
  return query ? { query, snapshot: fields.get("snapshot") ?? undefined } : undefined;
}
