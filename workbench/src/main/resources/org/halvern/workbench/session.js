// Who is using the page: the token's dialog, and what its holder may do.

import { asRefusal, identify, token } from "./api.js";
import { byId } from "./dom.js";

export class Session {
  /** @type {import("./types.js").Holder | undefined} */
  holder;
  #onChange;
  #dialog = byId("token-dialog", HTMLDialogElement);
  #input = byId("token", HTMLInputElement);
  #problem = byId("token-problem", HTMLElement);
  #label = byId("show-token", HTMLButtonElement);

  /** @param {() => void} onChange */
  constructor(onChange) {
    this.#onChange = onChange;
    this.#label.addEventListener("click", () => this.ask());
    byId("close-token", HTMLButtonElement).addEventListener("click", () => this.#dialog.close());
    byId("sign-out", HTMLButtonElement).addEventListener("click", () => {
      token.forget();
      location.replace(location.pathname);
    });
    byId("token-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      this.#signIn(this.#input.value.trim());
    });
  }

  /** Uses the token that this tab has, or asks for one. */
  resume() {
    if (token.get()) this.#signIn(token.get());
    else this.ask();
  }

  ask(problem = "") {
    this.#problem.textContent = problem;
    this.#problem.hidden = !problem;
    byId("sign-out", HTMLButtonElement).hidden = !token.get();
    if (!this.#dialog.open) this.#dialog.showModal();
  }

  /** @param {string} role */
  has(role) {
    return this.holder?.roles.some((held) => held === role || held === "admin") ?? false;
  }

  /** @param {string} secret */
  async #signIn(secret) {
    try {
      this.holder = await identify(secret);
    } catch (thrown) {
      this.ask(asRefusal(thrown).message);
      return;
    }
    token.set(secret);
    this.#input.value = "";
    this.#label.textContent = `Signed in as ${this.holder.name}`;
    this.#dialog.close();
    this.#onChange();
  }
}
