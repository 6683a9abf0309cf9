// Completes codes by their names, and keywords and defined names; and describes a code on hover.

import { autocompletion } from "@codemirror/autocomplete";
import { hoverTooltip } from "@codemirror/view";
import { asRefusal, findCodes } from "./api.js";
import { counted, element } from "./dom.js";
import { NAME, UNITS } from "./highlighting.js";
import { KEYWORDS, PHRASES } from "./keywords.js";
import { quote, quotedIn } from "./quoted.js";

/** @import { CompletionContext } from "@codemirror/autocomplete" */
/** @import { Code, FoundCodes } from "./types.js" */

const DEFINITION = new RegExp(`\\bDEFINE\\s+(${NAME.source})`, "giu");
const WORD_SO_FAR = /[\p{L}_][\p{L}\p{M}\p{Nd}_]*$/u;
const NAME_BEING_DEFINED = /\bDEFINE\s+[\p{L}\p{M}\p{Nd}_]*$/iu;

/**
 * The quotes or the comment around a position.
 * @param {import("@codemirror/state").EditorState} state
 * @param {number} position
 */
function enclosure(state, position) {
  const all = [...quotedIn(state.doc.toString())];
  const lineEnd = state.doc.lineAt(position).to;
  // With a quote missing, what seems to close one code opens the next.
  const lacksQuote = all.some(
    ({ from, to, closed }) => to === lineEnd && !closed && state.sliceDoc(from, from + 1) === '"',
  );
  for (const { from, to, closed, code, isPlain } of all) {
    if (from < position && position <= to - (closed ? 1 : 0)) {
      const isWhole = closed && (!lacksQuote || position === to - 1);
      const text = state.sliceDoc(from + 1, isWhole ? to - 1 : position).replaceAll('""', '"');
      return { from, to: isWhole ? to : position, text, code, isPlain };
    }
  }
  return undefined;
}

/**
 * What a search could not count, or "" if it counted everything.
 * @param {FoundCodes} found
 */
function gaps({ missingSites, partialSites }) {
  return [
    missingSites.length > 0 && `Not up to date: no answer from ${missingSites.join(", ")}`,
    partialSites.length > 0 && `Not counted: the rarest codes of ${partialSites.join(", ")}`,
  ]
    .filter(Boolean)
    .join(" · ");
}

/**
 * @param {Code} code
 * @param {FoundCodes} found
 */
function facts({ patients, units, descendants }, found) {
  const where = gaps(found) && " among those counted";
  const stored =
    typeof patients === "number"
      ? patients === 0
        ? `${where ? "none" : "at no site"}${where}`
        : `up to about ${counted(patients, "patient")}${where}, summed over sites`
      : `patients: ${patients}${where}`;
  const below = descendants > 0 && `${counted(descendants, "descendant")}, which UNDER takes`;
  return [stored, units.join(", "), below].filter(Boolean).join(" · ");
}

/**
 * A person who picks a name means the concept, with all its kinds and spellings. One who has written the code
 * itself means what they wrote.
 * @param {Code} picked
 * @param {string} typed
 */
function meansConcept({ code, descendants, mapped = 0 }, typed) {
  return descendants + mapped > 0 && code !== typed.trim();
}

/** @param {CompletionContext} context */
async function completeCode(context) {
  const quoted = enclosure(context.state, context.pos);
  if (quoted?.code === undefined) return null;
  // A pick replaces all that is in the quotes, so all of it is searched for.
  const typed = quoted.text;
  if (typed.endsWith("*")) return null;
  const search = new AbortController();
  context.addEventListener("abort", () => search.abort(), { onDocChange: true });
  const found = await findCodes(typed, search.signal).catch(asRefusal);
  if (found instanceof Error) {
    const failure = { label: "Codes cannot be searched", detail: found.message, apply: () => {} };
    return { from: quoted.from, filter: false, options: [failure] };
  }
  const { nearMisses } = found;
  const none = found.codes.length === 0;
  const options = (nearMisses ?? found).codes.map((code) => ({
    label: code.name || code.code,
    detail: [
      code.name && code.code,
      code.code.endsWith("*") ? "as a query, every code that starts so" : facts(code, found),
    ]
      .filter(Boolean)
      .join(" · "),
    apply: (quoted.isPlain && meansConcept(code, typed) ? "UNDER " : "") + quote(code.code),
    section: gaps(found) || undefined,
  }));
  // An empty list would not open. And coming first, this keeps Enter from taking a near miss.
  if (none) {
    options.unshift({
      label: gaps(found) ? "No match so far" : `No code or name matches "${typed}"`,
      detail: nearMisses ? `Near misses, for "${nearMisses.search}":` : "Try fewer or other words.",
      apply: quote(typed),
      section: gaps(found) || undefined,
    });
  }
  return { from: quoted.from, to: quoted.to, filter: false, options };
}

/** @param {CompletionContext} context */
function completeWord(context) {
  const word = context.matchBefore(WORD_SO_FAR);
  if (enclosure(context.state, context.pos) || context.matchBefore(NAME_BEING_DEFINED)) return null;
  if (!word && !context.explicit) return null;
  const from = word?.from ?? context.pos;
  const names = [...context.state.sliceDoc(0, from).matchAll(DEFINITION)].map((found) => found[1]);
  const typed = (word?.text ?? "").toUpperCase();
  const words = [...names, ...KEYWORDS, ...PHRASES, ...UNITS.map((unit) => `${unit}S`)];
  // After a whole word, Enter must start a new line.
  const whole = [...words, ...UNITS].flatMap((known) => known.toUpperCase().split(" "));
  if (whole.includes(typed)) return null;
  const options = words.filter((known) => known.toUpperCase().startsWith(typed));
  return { from, filter: false, options: options.map((label) => ({ label })) };
}

const codeCards = hoverTooltip(async (view, position) => {
  const quoted = enclosure(view.state, position);
  if (!quoted?.code) return null;
  const text = quoted.code;
  const found = await findCodes(text).catch(() => undefined);
  const code = found?.codes.find((one) => one.code === text);
  if (!found || !code) return null;
  const dom = element(
    "div",
    "code-card",
    element("strong", "", code.name || code.code),
    element("div", "hint", facts(code, found)),
    element("div", "hint", gaps(found)),
  );
  return { pos: quoted.from, end: quoted.to, above: true, create: () => ({ dom }) };
});

export const completion = [
  autocompletion({ override: [completeCode, completeWord], icons: false }),
  codeCards,
];
