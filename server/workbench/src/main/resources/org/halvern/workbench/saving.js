// Saves the editor's query as a definition.

import { asRefusal, call, randomId } from "./api.js";
import { idOf, listDefinitions } from "./definitions.js";
import { byId } from "./dom.js";

/** @import { Definition } from "./types.js" */

export class Saver {
  /** @type {Definition[]} */
  #existing = [];
  /** @type {{name: string, query: string, key: string} | undefined} */
  #unconfirmed;
  #dialog = byId("save-dialog", HTMLDialogElement);
  #name = byId("save-name", HTMLInputElement);
  #remark = byId("save-remark", HTMLElement);
  #submit = byId("save", HTMLButtonElement);

  /**
   * @param {import("./editor.js").Editor} editor
   * @param {import("./importing.js").Importer} importer
   * @param {() => void} onSaved
   */
  constructor(editor, importer, onSaved) {
    byId("show-save", HTMLElement).addEventListener("click", async () => {
      if (await importer.settled()) this.#show();
    });
    byId("close-save", HTMLElement).addEventListener("click", () => this.#dialog.close());
    this.#name.addEventListener("input", () => this.#tellIfTaken());
    byId("save-form", HTMLFormElement).addEventListener("submit", async (event) => {
      event.preventDefault();
      const body = { name: this.#name.value.trim(), query: editor.text };
      // Saving the same again after a failure is a retry, since the first may have counted.
      if (this.#unconfirmed?.name !== body.name || this.#unconfirmed.query !== body.query) {
        this.#unconfirmed = { ...body, key: randomId() };
      }
      this.#submit.disabled = true;
      try {
        const saved = await call("/v1/definitions", { body, key: this.#unconfirmed.key });
        this.#unconfirmed = undefined;
        this.#dialog.close();
        importer.tellOfSave(body.query, idOf(saved));
        onSaved();
      } catch (thrown) {
        this.#say(asRefusal(thrown).message, "bad");
        if (!document.querySelector("dialog[open]")) this.#dialog.showModal();
      } finally {
        this.#submit.disabled = false;
      }
    });
  }

  /** @param {string} name */
  suggest(name) {
    this.#name.value = name;
  }

  async #show() {
    this.#say("", "");
    this.#dialog.showModal();
    this.#name.select();
    this.#existing = await listDefinitions("").catch(() => []);
    if (this.#remark.hidden) this.#tellIfTaken();
  }

  #tellIfTaken() {
    const newest = this.#existing.find(({ name }) => name === this.#name.value.trim());
    const author = newest?.whoName ?? newest?.who;
    this.#say(newest ? `This adds a version after ${idOf(newest)}, by ${author}.` : "", "");
  }

  /**
   * @param {string} text
   * @param {"bad" | ""} tone
   */
  #say(text, tone) {
    this.#remark.textContent = text;
    this.#remark.className = `notice verbatim ${tone}`;
    this.#remark.hidden = !text;
  }
}
