// The sites' health: one line in the header, and every replica in a dialog.

import { asRefusal, isReady, sites } from "./api.js";
import { byId, counted, element } from "./dom.js";

/** @import { Sites } from "./types.js" */

const REFRESH_MILLIS = 3000;

export class SiteHealth {
  #summary = byId("show-sites", HTMLButtonElement);
  #details = byId("sites", HTMLElement);
  #allowed = false;

  constructor() {
    const dialog = byId("sites-dialog", HTMLDialogElement);
    this.#summary.addEventListener("click", () => dialog.showModal());
    byId("close-sites", HTMLButtonElement).addEventListener("click", () => dialog.close());
    setInterval(() => document.hidden || this.#refresh(), REFRESH_MILLIS);
    this.watch(false);
  }

  /** @param {boolean} allowed whether the token may read the sites' health */
  watch(allowed) {
    this.#allowed = allowed;
    this.#show("", "Sites", "This needs a token that also has the role status.");
    this.#refresh();
  }

  async #refresh() {
    if (!this.#allowed) return;
    const [report, ready] = await Promise.all([
      sites().catch(asRefusal),
      isReady().catch(() => false),
    ]);
    if (!this.#allowed) return;
    if (report instanceof Error) {
      this.#show("bad", "Sites unknown", report.message);
      return;
    }
    const all = Object.values(report).map(health);
    const down = all.filter((state) => state === "down").length;
    const tone = down > 0 ? "bad" : all.includes("degraded") ? "warn" : "good";
    const total = counted(all.length, "site");
    if (down > 0) this.#show(tone, `${down} of ${total} down`, table(report));
    else if (ready) this.#show(tone, `${total} up`, table(report));
    else this.#show("bad", `${total} up, but no query can start`, table(report));
  }

  /** @type {(tone: string, summary: string, details: Node | string) => void} */
  #show(tone, summary, details) {
    this.#summary.className = `light ${tone}`;
    this.#summary.textContent = summary;
    this.#details.replaceChildren(details);
  }
}

/** @param {Sites[string]} replicas */
function health(replicas) {
  if (replicas.every(({ standing }) => standing === "down")) return "down";
  return replicas.every(({ standing }) => standing === "good") ? "up" : "degraded";
}

/** @param {Sites} report */
function table(report) {
  const tones = { up: "good", degraded: "warn", down: "bad" };
  const rows = Object.entries(report).map(([site, replicas]) => {
    const state = health(replicas);
    const chips = replicas.map(({ name, standing, roundTripMillis }) =>
      element(
        "li",
        "",
        `${name}: ${standing === "good" ? `${roundTripMillis.toFixed(1)} ms` : standing}`,
      ),
    );
    return element(
      "tr",
      "",
      element("th", "", site),
      element("td", "", element("span", `badge ${tones[state]}`, state)),
      element("td", "", element("ul", "chips", ...chips)),
    );
  });
  return element("table", "", ...rows);
}
