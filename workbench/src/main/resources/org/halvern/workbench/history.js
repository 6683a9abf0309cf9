// Each token holder's latest questions, kept in this browser. They name no patient.

import { button, byId, element, shown } from "./dom.js";

/** @import { Answer, Question } from "./types.js" */
/** @typedef {{question: Question, outcome: string, time: number}} Entry */

const MOST_ENTRIES = 50;

export class History {
  #key = "";
  #open;

  /** @param {(question: Question) => void} open */
  constructor(open) {
    this.#open = open;
    byId("clear-history", HTMLButtonElement).addEventListener("click", () => {
      localStorage.removeItem(this.#key);
      this.#draw();
    });
    this.#draw();
  }

  /** @param {string} [holder] */
  belongsTo(holder) {
    this.#key = holder ? `halvern.history.1.${holder}` : "";
    this.#draw();
  }

  /**
   * @param {Question} question
   * @param {Answer} answer
   */
  add(question, answer) {
    const outcome = answer.status === "complete" ? shown(answer.count) : "incomplete";
    const others = this.#entries().filter(
      ({ question: { query, snapshot } }) =>
        query !== question.query || snapshot !== question.snapshot,
    );
    const entries = [{ question, outcome, time: Date.now() }, ...others];
    for (let kept = MOST_ENTRIES; kept > 0; kept >>= 1) {
      try {
        localStorage.setItem(this.#key, JSON.stringify(entries.slice(0, kept)));
        break;
      } catch {
        // Long queries have filled the browser's store, so older ones give way.
      }
    }
    this.#draw();
  }

  /** @returns {Entry[]} */
  #entries() {
    return JSON.parse(localStorage.getItem(this.#key) ?? "[]");
  }

  #draw() {
    const items = this.#entries().map(({ question, outcome, time }) => {
      const when = new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
      const label = [
        element("strong", outcome === "incomplete" ? "warn" : "", outcome),
        element("span", "hint", when),
        element("code", "", gist(question.query)),
      ];
      return element(
        "li",
        "",
        button(label, () => this.#open(question)),
      );
    });
    if (items.length === 0) items.push(element("li", "hint", "Queries that you run appear here."));
    byId("history", HTMLElement).replaceChildren(...items);
  }
}

/**
 * The last statement, which is the one that is asked.
 * @param {string} query
 */
function gist(query) {
  const statements = query.replace(/^\s*--.*$/gm, "").split(/;\s*$/m);
  return (statements.findLast((text) => text.trim()) ?? "").trim().slice(0, 200);
}
