// Joins the parts of the page.

import { token } from "./api.js";
import { Definitions } from "./definitions.js";
import { button, byId, element } from "./dom.js";
import { Drafts } from "./drafts.js";
import { Editor } from "./editor.js";
import { EXAMPLES } from "./examples.js";
import { copyHistory, History } from "./history.js";
import { Importer } from "./importing.js";
import { forgetEarlierLinks, forgetLinks, linkTo, readLink, showInAddressBar } from "./link.js";
import { Meaning } from "./meaning.js";
import { Records } from "./records.js";
import { offerRecruits } from "./recruits.js";
import { Runner } from "./runner.js";
import { Saver } from "./saving.js";
import { hasStayed } from "./secrets.js";
import { forgetLastHolder, Session } from "./session.js";
import { hasReturned } from "./sign-in.js";
import { siteChoice } from "./site-choice.js";
import { SiteHealth } from "./sites.js";

/** @import { Question } from "./types.js" */

/** To be run as soon as there is a valid token. @type {Question | undefined} */
let waiting;

const editor = new Editor(() => {
  meaning.refresh();
  runner.markIfOutdated();
  importer.clearRemark();
});
const meaning = new Meaning(editor);
const importer = new Importer(editor);
const drafts = new Drafts(editor);
const past = new History(open);
const definitions = new Definitions(editor, importer, (name) => saver.suggest(name));
const saver = new Saver(editor, importer, () => definitions.refresh());
const records = new Records(open);
const health = new SiteHealth();
const session = new Session({
  signedIn(name) {
    past.belongsTo(name, session.has("members"), session.holder?.expires);
    const draft = drafts.takeBack(name);
    if (draft) editor.text = draft;
    if (draft && waiting) importer.replaceText(waiting.query);
    waiting ??= runner.unfinished;
    health.watch(session.has("status"));
    siteChoice.allow(session.has("sites"));
    offerRecruits(session.holder?.roles ?? []);
    definitions.allow(session.has("counts") || session.has("members"));
    records.allow(session.has("members"));
    meaning.refresh();
    runner.reset();
    editor.focus();
    if (waiting) run(waiting);
  },
  rejected() {
    waiting ??= runner.unfinished;
    health.watch(false);
    definitions.allow(false);
    records.allow(false);
    meaning.refresh();
    past.noteThatItsTokenIsDead();
    runner.reset("Your token has stopped working. Enter another to go on.");
  },
  hasUnsavedText: () => importer.hasUnsavedText,
  leaving({ name, takesOverFrom }) {
    const unfinished = waiting ?? runner.unfinished;
    // A late answer would put its link back into the address bar.
    runner.reset();
    drafts.putAway(name);
    if (name && takesOverFrom) copyHistory(takesOverFrom, name);
    forgetLinks();
    // An earlier question would take the place of the text that was to be kept.
    if (takesOverFrom && unfinished?.query === editor.text) showInAddressBar(linkTo(unfinished));
  },
  staying(name, takesOverFrom) {
    copyHistory(takesOverFrom, name);
    // An older draft would take the place of the text that is kept.
    drafts.takeBack(name);
  },
});
const runner = new Runner({ editor, meaning, past, importer, session, records, run });

/** @param {Question} question */
function run(question) {
  siteChoice.show(question.sites);
  waiting = session.holder ? undefined : question;
  if (!waiting) runner.run(question);
  else if (token.get()) runner.reset("It will run once the cluster can check your token.");
  else session.ask();
}

/** @param {Question} question */
function open(question) {
  importer.replaceText(question.query);
  // The editor makes line ends uniform, and the result is compared with its text.
  run({ ...question, query: editor.text });
}

async function runTheEditor() {
  if (await importer.settled()) run({ query: editor.text, sites: siteChoice.sites() });
}

siteChoice.onChange(() => runner.markIfOutdated());
siteChoice.onEnter(runTheEditor);
byId("with-breakdown", HTMLInputElement).addEventListener("input", () => runner.markIfOutdated());
byId("run", HTMLButtonElement).addEventListener("click", runTheEditor);
addEventListener("keydown", (event) => {
  if (event.defaultPrevented || document.querySelector("dialog[open]")) return;
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) {
    event.preventDefault();
    runTheEditor();
  } else if (event.key === "Escape") {
    runner.cancel();
  }
});
// A page that the browser kept in memory has given up its token, and must not show its results.
addEventListener("pageshow", ({ persisted }) => {
  if (!persisted) return;
  document.body.style.display = "none";
  location.reload();
});
addEventListener("hashchange", () => {
  const { question, state } = readLink();
  if (question) open(question);
  else if (state === "damaged") runner.reset();
  importer.tellOfLink(state);
});

byId("examples", HTMLElement).append(
  ...EXAMPLES.map(({ title, query }) =>
    element(
      "li",
      "",
      button([title], () => {
        importer.replaceText(query);
        editor.focus();
        byId("query-card", HTMLElement).scrollIntoView({ block: "nearest" });
      }),
    ),
  ),
);

const absentHolder = hasStayed || hasReturned ? undefined : forgetLastHolder();
if (absentHolder) {
  drafts.putAwayWhatWasLeft(absentHolder);
  forgetEarlierLinks();
}

const link = readLink();
waiting = link.question;
editor.text = waiting?.query ?? (link.state === "damaged" ? "" : EXAMPLES[0].query);
if (waiting) waiting.query = editor.text;
importer.noteKept();
importer.offerBack(drafts.restoreAfterReload(hasReturned));
importer.tellOfLink(link.state);
runner.reset();
session.resume();
