// The network's saved definitions: finding one, and bringing it into the editor.

import { asRefusal, call, persist } from "./api.js";
import { button, byId, element } from "./dom.js";

/** @import { Definition } from "./types.js" */

/** A query that uses a definition must start with the same ones. */
const HEADERS = /^(\s*(BY\s+DAY|AS\s+WRITTEN|AS\s+OF\s*(TODAY|"[^"]*"))\s*;)*/i;
const MOST_NAMES = 100;
const TYPING_PAUSE_MILLIS = 250;

/** @param {{name: string, version: number}} definition */
export function idOf({ name, version }) {
  return `${name}@${version}`;
}

/**
 * In order of name and from the newest version back, without their texts.
 * @param {string} search
 * @param {AbortSignal} [signal]
 * @returns {Promise<Definition[]>}
 */
export function listDefinitions(search, signal) {
  return call(`/v1/definitions?${new URLSearchParams({ search, brief: "true" })}`, { signal });
}

/** @param {Definition} definition */
function origin({ who, whoName = who, time }) {
  return `${whoName}, ${new Date(time).toLocaleDateString([], { dateStyle: "medium" })}`;
}

export class Definitions {
  #mayRead = false;
  #listing = new AbortController();
  #reading = new AbortController();
  #search = byId("definition-search", HTMLInputElement);
  #list = byId("definitions", HTMLElement);
  #dialog = byId("definition-dialog", HTMLDialogElement);
  #title = byId("definition-title", HTMLElement);
  #version = byId("definition-version", HTMLSelectElement);
  #text = byId("definition-text", HTMLElement);
  #needText = ["edit-definition", "build-on-definition"].map((id) => byId(id, HTMLButtonElement));

  /**
   * @param {import("./editor.js").Editor} editor
   * @param {import("./importing.js").Importer} importer
   * @param {(name: string) => void} onOpened told whose text the editor now has, or ""
   */
  constructor(editor, importer, onOpened) {
    /** @type {(id: string, change: () => void) => void} */
    const offer = (id, change) =>
      byId(id, HTMLButtonElement).addEventListener("click", () => {
        this.#dialog.close();
        change();
        editor.focus();
        byId("query-card", HTMLElement).scrollIntoView({ block: "nearest" });
      });
    const reference = () => `SAVED "${this.#version.value}"`;
    offer("insert-definition", () => editor.insert(reference()));
    offer("build-on-definition", () => {
      const headers = this.#text.textContent?.replace(/--.*/g, "").match(HEADERS)?.[0] ?? "";
      importer.replaceText(`${headers.replace(/\s+/g, " ")} ${reference()}`.trim());
      editor.focus({ line: 1, column: editor.text.length + 1 });
      onOpened("");
    });
    offer("edit-definition", () => {
      importer.replaceText(this.#text.textContent ?? "");
      onOpened(this.#title.textContent ?? "");
    });
    byId("close-definition", HTMLElement).addEventListener("click", () => this.#dialog.close());
    this.#version.addEventListener("change", () => this.#read());
    let timer = 0;
    this.#search.addEventListener("input", () => {
      clearTimeout(timer);
      timer = setTimeout(() => this.refresh(), TYPING_PAUSE_MILLIS);
    });
    this.refresh();
  }

  /** @param {boolean} mayRead */
  allow(mayRead) {
    this.#mayRead = mayRead;
    this.refresh();
  }

  async refresh() {
    this.#listing.abort();
    this.#listing = new AbortController();
    const { signal } = this.#listing;
    /** @param {string} text */
    const say = (text) => this.#list.replaceChildren(element("li", "hint", text));
    if (!this.#mayRead) return say("A token that may query shows them.");
    const search = this.#search.value.trim();
    try {
      const all = await persist(
        () => listDefinitions(search, signal),
        signal,
        () => say("They will show once the cluster answers."),
      );
      if (all.length > 0) this.#draw(all);
      else say(search ? "None has all of these words." : "Queries that anyone saves appear here.");
    } catch (thrown) {
      if (!signal.aborted) say(asRefusal(thrown).message);
    }
  }

  /** @param {Definition[]} all */
  #draw(all) {
    const newest = all.filter(({ name }, at) => name !== all[at - 1]?.name);
    const items = newest.slice(0, MOST_NAMES).map((definition) => {
      const label = [idOf(definition), element("span", "hint", origin(definition))];
      const control = button(label, () => this.#show(definition));
      return element("li", "", control);
    });
    const hidden = newest.length - items.length;
    if (hidden > 0) items.push(element("li", "hint", `Search to find the other ${hidden}.`));
    this.#list.replaceChildren(...items);
  }

  /** @param {Definition} found */
  async #show(found) {
    const { name } = found;
    /** @param {Definition[]} versions */
    const options = (versions) =>
      versions.map((one) => new Option(`Version ${one.version}, by ${origin(one)}`, idOf(one)));
    this.#title.textContent = name;
    this.#version.replaceChildren(...options([found]));
    this.#dialog.showModal();
    this.#read();
    // A newer version may lack the words that were searched for, or have been saved since.
    const all = await listDefinitions(`${name}@`).catch(() => [found]);
    if (this.#title.textContent !== name) return;
    const chosen = this.#version.value;
    this.#version.replaceChildren(...options(all.filter((one) => one.name === name)));
    this.#version.value = chosen;
  }

  async #read() {
    this.#reading.abort();
    this.#reading = new AbortController();
    const { signal } = this.#reading;
    for (const control of this.#needText) control.disabled = true;
    this.#text.textContent = "Loading…";
    try {
      const { query } = await call(`/v1/definitions/${this.#version.value}`, { signal });
      signal.throwIfAborted();
      this.#text.textContent = query;
      for (const control of this.#needText) control.disabled = false;
    } catch (thrown) {
      if (!signal.aborted) this.#text.textContent = asRefusal(thrown).message;
    }
  }
}
