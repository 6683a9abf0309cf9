// What was being typed: kept in the tab over a reload, and put away for whoever signs out.

const KEY = "halvern.draft";

export class Drafts {
  #editor;
  #leaving = new AbortController();

  /** @param {import("./editor.js").Editor} editor */
  constructor(editor) {
    this.#editor = editor;
    const keep = () =>
      sessionStorage.setItem(KEY, JSON.stringify({ hash: location.hash, text: editor.text }));
    // A phone may discard a hidden tab without unloading it.
    for (const event of ["beforeunload", "visibilitychange"]) {
      addEventListener(event, keep, { signal: this.#leaving.signal });
    }
  }

  /**
   * Even if the address still links to an earlier result. A link that was opened anew comes first.
   * @param {boolean} isBackFromIssuer
   * @returns {string | undefined} the draft, if that link has taken its place
   */
  restoreAfterReload(isBackFromIssuer) {
    const [arrival] = performance.getEntriesByType("navigation");
    const isNew = arrival instanceof PerformanceNavigationTiming && arrival.type === "navigate";
    const draft = JSON.parse(sessionStorage.getItem(KEY) ?? "{}");
    if (draft.hash !== location.hash) return undefined;
    // A reload that failed, and is tried again, arrives as such a link.
    if (isNew && location.hash && !isBackFromIssuer) return draft.text;
    this.#editor.text = draft.text;
    return undefined;
  }

  /** @param {string} [holder] */
  putAway(holder) {
    this.#leaving.abort();
    sessionStorage.removeItem(KEY);
    if (holder) sessionStorage.setItem(`${KEY}.${holder}`, this.#editor.text);
  }

  /** @param {string} holder of the tab when it was last at this page */
  putAwayWhatWasLeft(holder) {
    const { text } = JSON.parse(sessionStorage.getItem(KEY) ?? "{}");
    sessionStorage.removeItem(KEY);
    if (text) sessionStorage.setItem(`${KEY}.${holder}`, text);
  }

  /** @param {string} holder */
  takeBack(holder) {
    const key = `${KEY}.${holder}`;
    const text = sessionStorage.getItem(key);
    sessionStorage.removeItem(key);
    return text;
  }
}
