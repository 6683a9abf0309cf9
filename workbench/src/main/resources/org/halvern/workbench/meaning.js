// Keeps the reading, the picture and the error mark in step with the editor.

import { asRefusal, read, token } from "./api.js";
import { button, byId, element } from "./dom.js";
import { drawTimeline } from "./timeline.js";

const PAUSE_MILLIS = 300;

export class Meaning {
  #editor;
  #reading = new AbortController();
  #timer = 0;
  /** @type {{query: string, refusal: import("./api.js").Refusal} | undefined} */
  #errorOfRun;
  #card = byId("meaning", HTMLElement);
  #problem = byId("problem", HTMLElement);

  /** @param {import("./editor.js").Editor} editor */
  constructor(editor) {
    this.#editor = editor;
  }

  /** Reads the query again once typing has paused. Until then the old reading is dimmed. */
  refresh() {
    clearTimeout(this.#timer);
    this.#reading.abort();
    this.#reading = new AbortController();
    this.#card.classList.add("stale");
    this.#timer = setTimeout(() => this.#read(this.#reading.signal), PAUSE_MILLIS);
  }

  /**
   * Some errors, such as mixed units, are only found by running. A late reading must not hide them.
   * @param {import("./api.js").Refusal} refusal
   */
  showErrorOfRun(refusal) {
    this.#errorOfRun = { query: this.#editor.text, refusal };
    this.#showError(refusal);
  }

  /** @param {import("./api.js").Refusal} [refusal] */
  #showError(refusal) {
    this.#editor.mark(refusal);
    this.#problem.hidden = !refusal;
    if (!refusal) return;
    const { place, message } = refusal;
    const jump = place
      ? button(
          [`Line ${place.line}, column ${place.column}`],
          () => this.#editor.focus(place),
          "quiet",
        )
      : "";
    this.#problem.replaceChildren(jump, element("div", "verbatim", message));
  }

  /** @param {AbortSignal} signal */
  async #read(signal) {
    const query = this.#editor.text;
    if (!query.trim() || !token.get()) {
      this.#showError();
      this.#show("", token.get() ? "" : "Enter a token to see what the query means.");
      return;
    }
    try {
      const { reading, outline } = await read(query, signal);
      this.#showError(this.#errorOfRun?.query === query ? this.#errorOfRun.refusal : undefined);
      this.#show(drawTimeline(outline), reading);
    } catch (thrown) {
      if (!signal.aborted) this.#showError(asRefusal(thrown));
    }
  }

  /**
   * @param {Node | string} picture
   * @param {string} reading
   */
  #show(picture, reading) {
    const lines = reading.split("\n").map((line) => {
      const paragraph = element("p", "", line.trimStart());
      paragraph.style.marginLeft = `${(line.length - line.trimStart().length) * 0.55}em`;
      return paragraph;
    });
    const timeline = byId("timeline", HTMLElement);
    timeline.replaceChildren(picture);
    // A picture that does not fit beside the reading goes above it.
    this.#card.classList.remove("wide");
    this.#card.classList.toggle("wide", timeline.scrollWidth > timeline.clientWidth);
    byId("reading", HTMLElement).replaceChildren(...lines);
    this.#card.classList.remove("stale");
  }
}
