// In the editor, names each code and underlines those that match nothing, with their repairs.

import { startCompletion } from "@codemirror/autocomplete";
import { StateEffect, StateField } from "@codemirror/state";
import { Decoration, EditorView, WidgetType } from "@codemirror/view";
import { element } from "./dom.js";
import { nameOf } from "./names.js";
import { codesIn, placesOfTag, quote } from "./quoted.js";

/** @import { DecorationSet } from "@codemirror/view" */
/** @import { Unmatched } from "./types.js" */

/** The style sheet draws the name, so that it is never selected or copied with the query. */
class Name extends WidgetType {
  /** @param {string} name */
  constructor(name) {
    super();
    this.name = name;
  }

  /** @param {Name} other */
  eq(other) {
    return other.name === this.name;
  }

  toDOM() {
    const hint = element("span", "code-name");
    hint.title = this.name;
    return hint;
  }
}

/** @type {import("@codemirror/state").StateEffectType<DecorationSet>} */
const setNames = StateEffect.define();

export const codeNames = StateField.define({
  create: () => Decoration.none,
  update: (/** @type {DecorationSet} */ shown, change) =>
    change.effects.find((effect) => effect.is(setNames))?.value ?? shown.map(change.changes),
  provide: (field) => EditorView.decorations.from(field),
});

/** @param {import("@codemirror/state").Text} doc */
export function namesFor(doc) {
  const hints = [...codesIn(doc.toString())].flatMap(({ to, code }) => {
    const name = nameOf(code);
    const rest = doc.sliceString(to, Math.min(doc.lineAt(to).to, to + 400));
    if (!name || rest.includes(`-- ${name}`)) return [];
    return [Decoration.widget({ widget: new Name(name), side: 1 }).range(to)];
  });
  return setNames.of(Decoration.set(hints));
}

/**
 * @param {string} query
 * @param {Unmatched[]} unmatched
 * @returns {import("@codemirror/lint").Diagnostic[]}
 */
export function underlines(query, unmatched) {
  const byCode = new Map(unmatched.filter(({ isTag }) => !isTag).map((one) => [one.code, one]));
  /** @type {ReturnType<typeof underlines>} */
  const ofTags = unmatched
    .filter(({ isTag }) => isTag)
    .flatMap(({ code, why: message }) =>
      placesOfTag(query, code).map(({ from, to }) => ({ from, to, severity: "warning", message })),
    );
  /** @type {ReturnType<typeof underlines>} */
  const ofCodes = [...codesIn(query)].flatMap(({ from, to, code }) => {
    const one = byCode.get(code);
    if (!one) return [];
    const action = {
      name: repairLabel(one),
      apply: (/** @type {EditorView} */ view) => repair(view, one),
    };
    return [{ from, to, severity: "warning", message: one.why, actions: [action] }];
  });
  return [...ofCodes, ...ofTags];
}

/** @param {Unmatched} unmatched */
export function repairLabel({ suggestion, needsUnder }) {
  if (needsUnder) return "Write UNDER before it";
  return suggestion ? `Write ${quote(suggestion)}` : "Search for it";
}

/**
 * Writes the suggestion wherever the code stands or, with none, opens the search on it.
 * @param {EditorView} view
 * @param {Unmatched} unmatched
 */
export function repair(view, { code, suggestion, needsUnder }) {
  const places = [...codesIn(view.state.doc.toString())].filter((one) => one.code === code);
  view.focus();
  if (needsUnder) {
    const plain = places.filter(({ isPlain }) => isPlain);
    view.dispatch({ changes: plain.map(({ from }) => ({ from, insert: "UNDER " })) });
  } else if (suggestion) {
    const insert = quote(suggestion);
    view.dispatch({ changes: places.map(({ from, to }) => ({ from, to, insert })) });
  } else if (places.length > 0) {
    view.dispatch({ selection: { anchor: places[0].to - 1 }, scrollIntoView: true });
    startCompletion(view);
  }
}
