// Joins the parts of the page, and runs one question at a time.

import { ask, asRefusal } from "./api.js";
import { button, byId, element } from "./dom.js";
import { Editor } from "./editor.js";
import { EXAMPLES } from "./examples.js";
import { History } from "./history.js";
import { linkedQuestion, linkTo } from "./link.js";
import { Meaning } from "./meaning.js";
import { drawComplete, drawIncomplete, drawRefusal } from "./result.js";
import { Session } from "./session.js";
import { SiteHealth } from "./sites.js";

/** @import { Question } from "./types.js" */

const DRAFT_KEY = "halvern.draft";

/** The query that the result belongs to. @type {string | undefined} */
let answered;
/** To be run as soon as there is a valid token. @type {Question | undefined} */
let waiting;
let running = new AbortController();

const cancel = byId("cancel", HTMLButtonElement);
const editor = new Editor(() => {
  meaning.refresh();
  markIfOutdated();
});
const meaning = new Meaning(editor);
const past = new History(open);
const health = new SiteHealth();
const session = new Session(() => {
  past.belongsTo(session.holder?.name);
  health.watch(session.has("status"));
  meaning.refresh();
  stop("Run the query to see its cohort.");
  editor.focus();
  if (waiting) run(waiting);
});

function timeoutMs() {
  return Number(byId("timeout", HTMLSelectElement).value);
}

function markIfOutdated() {
  const outdated = answered !== undefined && answered !== editor.text;
  byId("outdated", HTMLElement).hidden = !outdated;
  byId("result-card", HTMLElement).classList.toggle("stale", outdated);
}

/**
 * @param {HTMLElement} content
 * @param {string} [query]
 */
function show(content, query) {
  const result = byId("result", HTMLElement);
  const losesFocus = result.contains(document.activeElement) || document.activeElement === cancel;
  answered = query;
  cancel.disabled = !content.classList.contains("busy");
  result.replaceChildren(content);
  markIfOutdated();
  if (losesFocus) byId("run", HTMLButtonElement).focus();
}

/** @param {string} remark */
function stop(remark) {
  running.abort();
  show(element("p", "idle", remark));
}

/** @param {Question} question */
async function run(question) {
  waiting = session.holder ? undefined : question;
  if (waiting) return session.ask();
  running.abort();
  running = new AbortController();
  const { signal } = running;
  const { query } = question;
  show(element("p", "idle busy", "Asking the sites…"));
  try {
    const answer = await ask(question, timeoutMs(), signal);
    const setting = {
      question: { query, snapshot: answer.snapshot.id },
      earlier: question.snapshot !== undefined,
      mayExport: session.has("members"),
      timeoutMs,
      run,
    };
    const complete = answer.status === "complete";
    show(complete ? drawComplete(answer, setting) : drawIncomplete(answer, setting), query);
    past.add(setting.question, answer);
    history.replaceState(null, "", linkTo(setting.question) ?? location.pathname);
  } catch (thrown) {
    if (signal.aborted) return;
    const refusal = asRefusal(thrown);
    show(drawRefusal(refusal, question, run), query);
    if (refusal.place && query === editor.text) meaning.showErrorOfRun(refusal);
    if (refusal.status === 401) {
      waiting = question;
      session.ask(refusal.message);
    }
  }
}

/** @param {Question} question */
function open(question) {
  editor.text = question.query;
  // The editor makes line ends uniform, and the result is compared with its text.
  run({ ...question, query: editor.text });
}

function runTheEditor() {
  run({ query: editor.text });
}

byId("run", HTMLButtonElement).addEventListener("click", runTheEditor);
cancel.addEventListener("click", () => stop("Cancelled."));
addEventListener("keydown", (event) => {
  if (event.defaultPrevented || document.querySelector("dialog[open]")) return;
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    runTheEditor();
  } else if (event.key === "Escape" && !cancel.disabled) {
    stop("Cancelled.");
  }
});
addEventListener("hashchange", () => {
  const linked = linkedQuestion();
  if (linked) open(linked);
});
addEventListener("beforeunload", () => {
  sessionStorage.setItem(DRAFT_KEY, JSON.stringify({ hash: location.hash, text: editor.text }));
});

byId("examples", HTMLElement).append(
  ...EXAMPLES.map(({ title, query }) =>
    element(
      "li",
      "",
      button([title], () => {
        editor.text = query;
        editor.focus();
      }),
    ),
  ),
);

// A reload keeps what was being typed, even if the address still links to an earlier result.
const draft = JSON.parse(sessionStorage.getItem(DRAFT_KEY) ?? "{}");
waiting = linkedQuestion();
editor.text = waiting?.query ?? EXAMPLES[0].query;
if (waiting) waiting.query = editor.text;
if (draft.hash === location.hash) editor.text = draft.text;
stop("Run the query to see its cohort.");
session.resume();
