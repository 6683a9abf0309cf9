// The controls that limit a question to some sites, and count its members by site.

import { byId } from "./dom.js";

const controls = byId("site-choice", HTMLElement);
const names = byId("only-sites", HTMLInputElement);
const bySite = byId("with-by-site", HTMLInputElement);
const coverage = byId("with-coverage", HTMLInputElement);

let isAllowed = false;

export const siteChoice = {
  /** @param {boolean} hasRole whether the token may name sites */
  allow(hasRole) {
    isAllowed = hasRole;
    this.show(this.sites());
  },

  /**
   * Sites that came with a link stay in view for any token, so that they can be cleared.
   * @param {string[]} [sites]
   */
  show(sites) {
    names.value = sites?.join(", ") ?? "";
    controls.hidden = !isAllowed && !sites;
  },

  sites: () => sitesIn(names.value),

  countsBySite: () => isAllowed && bySite.checked,

  showsCoverage: () => isAllowed && coverage.checked,

  /** @param {() => void} listener */
  onChange: (listener) => names.addEventListener("input", listener),
};

/**
 * Undefined stands for all sites.
 * @param {string | null} text
 */
export function sitesIn(text) {
  return text?.match(/[^\s,]+/g) ?? undefined;
}
