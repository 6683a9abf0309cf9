// Each token's latest questions, kept in this browser. They name no patient.

import { button, byId, element } from "./dom.js";
import { lookUp, showNames } from "./names.js";
import { codesIn, quote } from "./quoted.js";
import { countIn } from "./result.js";

/** @import { Answer, Question } from "./types.js" */
/** @typedef {{question: Question, outcome: string, time: number}} Entry */

const PREFIX = "halvern.history.1.";
const MOST_ENTRIES = 50;
const MOST_CODES = 3;
const INCOMPLETE = "incomplete";

export class History {
  #key = "";
  #open;
  #list = byId("history", HTMLElement);

  /** @param {(question: Question) => void} open */
  constructor(open) {
    this.#open = open;
    byId("clear-history", HTMLButtonElement).addEventListener("click", () => {
      if (confirm("Clear this token's history? It cannot be brought back.")) this.#save([]);
    });
    this.#draw();
  }

  /**
   * The network knows tokens and not people, so no token sees another's history.
   * @param {string} holder
   * @param {boolean} seesExactCounts release 0.2.0 may have copied such counts to one who does not
   */
  belongsTo(holder, seesExactCounts) {
    this.#key = PREFIX + holder;
    this.#save(this.#entries().filter(({ outcome }) => seesExactCounts || !/^\d/.test(outcome)));
    // Without their names the entries still show their codes.
    lookUp(this.#list.textContent ?? "").catch(() => {});
  }

  hide() {
    this.#key = "";
    this.#draw();
  }

  /**
   * A question that is listed keeps its place, and its count unless a withdrawal has changed that.
   * @param {Question} question
   * @param {Answer} answer
   */
  add(question, answer) {
    const entries = this.#entries();
    const outcome = answer.status === "complete" ? countIn(answer, answer.count) : INCOMPLETE;
    const listed = entries.find((entry) => keyOf(entry.question) === keyOf(question));
    if (!listed) entries.unshift({ question, outcome, time: Date.now() });
    else if (outcome !== INCOMPLETE) listed.outcome = outcome;
    this.#save(entries);
  }

  /** @param {Entry[]} entries */
  #save(entries) {
    for (let kept = MOST_ENTRIES; this.#key && kept > 0; kept >>= 1) {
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
    const focused = this.#list.querySelector("button:focus")?.getAttribute("value");
    const buttons = this.#entries().map(({ question, outcome, time }) => {
      const when = new Date(time).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });
      const label = [
        element(
          "strong",
          outcome === INCOMPLETE ? "warn" : "",
          outcome,
          !!question.newSince && " new",
        ),
        element("span", "hint", when, question.sites && ` · ${question.sites.join(", ")}`),
        element("code", "has-codes", gist(question.query), "\n"),
        element("code", "has-codes", definedCodes(question.query), "\n"),
      ];
      const control = button(label, () => this.#open(question));
      control.value = `${time}`;
      return control;
    });
    const items = buttons.map((control) => element("li", "", control));
    if (items.length === 0) items.push(element("li", "hint", "Queries that you run appear here."));
    this.#list.replaceChildren(...items);
    buttons.find((control) => control.value === focused)?.focus({ preventScroll: true });
    showNames();
  }
}

/** @param {Question} question */
function keyOf({ query, snapshot, sites, newSince }) {
  return `${snapshot} ${sites} ${newSince} ${query}`;
}

/**
 * The last statement before any reports, which is the one that is asked.
 * @param {string} query
 */
function gist(query) {
  const statements = query.replace(/^\s*--.*$/gm, "").split(/;\s*(?:--.*)?$/m);
  const cohort = statements.findLast(
    (text) => text.trim() && !/^\s*REPORT\b[^;]*\bCALLED\b/i.test(text),
  );
  return (cohort ?? "").trim().slice(0, 200);
}

/**
 * What a query is about, if its gist has only defined names, as every ATLAS definition's has.
 * @param {string} query
 */
function definedCodes(query) {
  if (!codesIn(gist(query)).next().done) return "";
  const codes = [...codesIn(query)].filter(({ code }) => !/^(OBSERVATION:|PERSON:|\*)/.test(code));
  return [...new Set(codes.map(({ code }) => quote(code)))].slice(0, MOST_CODES).join(", ");
}
