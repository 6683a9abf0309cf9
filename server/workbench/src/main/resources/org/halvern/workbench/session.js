// Who is using the page: the token's dialog, and what its holder may do.

import { asRefusal, identify, persist, token } from "./api.js";
import { button, byId, element, replacePage } from "./dom.js";
import { loadAnew, standIn } from "./failover.js";
import { issuerSessions } from "./issuer-sessions.js";
import * as signIn from "./sign-in.js";
import { hasSignedOut, startAfresh, tellOfSignOut } from "./sign-outs.js";

/** @import { Refusal } from "./api.js" */

/** Outlasts a token that stops working, so that its holder can still sign out. */
const NAME_KEY = "halvern.holder";
const CHECK_MILLIS = 5000;

/** Tabs of this gateway hear of a sign-out at once, even while the network is down. */
const otherTabs = new BroadcastChannel("halvern.signed-out");

/**
 * @typedef {object} Listener
 * @property {(name: string) => void} signedIn
 * @property {() => void} rejected
 * @property {() => boolean} hasUnsavedText
 * @property {(heir: {name?: string, takesOverFrom?: string}) => void} leaving who gets the query back
 * @property {(name: string, takesOverFrom: string) => void} staying when the page goes on with its query
 */

export class Session {
  /** @type {import("./types.js").Holder | undefined} */
  holder;
  #listener;
  #checking = new AbortController();
  #rejection = "";
  /** @type {Promise<Awaited<ReturnType<typeof signIn.offer>> | undefined>} */
  #offer = persist(signIn.offer, new AbortController().signal).catch(() => undefined);
  /** Why the token has not been checked yet. */
  #outage = "";
  #dialog = byId("token-dialog", HTMLDialogElement);
  #input = byId("token", HTMLInputElement);
  #problem = byId("token-problem", HTMLElement);
  #label = byId("show-token", HTMLButtonElement);

  /** @param {Listener} listener */
  constructor(listener) {
    this.#listener = listener;
    token.onRejected = (refusal) => {
      this.#reject(refusal.message);
      this.#renew();
    };
    this.#label.addEventListener("click", () => this.ask());
    byId("close-token", HTMLButtonElement).addEventListener("click", () => this.#dialog.close());
    byId("sign-out", HTMLButtonElement).addEventListener("click", () => this.#signOut());
    byId("token-form", HTMLFormElement).addEventListener("submit", (event) => {
      event.preventDefault();
      const takesOver = event.submitter?.id === "take-over";
      const tell = (/** @type {Refusal} */ refusal) => this.#tell(refusal.message);
      this.#signIn(this.#input.value.trim(), tell, tell, { takesOver });
    });
    otherTabs.addEventListener("message", ({ data }) => data === lastName() && this.#forget());
    signIn.onRenewalElsewhere((secret) => this.#useRenewed(secret));
    const offer = byId("sign-in", HTMLButtonElement);
    offer.addEventListener("click", () => signIn.goToIssuer().catch((e) => this.#explain(e)));
    this.#offer.then((found) => offer.toggleAttribute("hidden", !found?.offered));
    setInterval(async () => {
      if (await this.#hasEnded()) return;
      await this.#renew();
      // Every call reports a rejection by itself.
      if (this.holder && !document.hidden) this.#noticeNewRoles().catch(() => {});
    }, CHECK_MILLIS);
    // A hidden tab's timers run late.
    addEventListener("visibilitychange", () => document.hidden || this.#hasEnded());
  }

  /** Uses the token that this tab has, or asks for one. */
  resume() {
    if (signIn.hasReturned) {
      this.#describe("Signing you in…");
      signIn.redeemCode().then(
        (secret) => this.#check(secret),
        (thrown) => this.#explain(thrown),
      );
    } else if (token.get()) {
      signIn.renewIfDue().then((secret) => this.#check(secret ?? token.get()));
    } else {
      this.ask();
    }
  }

  /**
   * @param {string} secret
   * @param {(refusal: Refusal) => void} onRefused
   */
  #check(secret, onRefused = ({ message }) => this.ask(message)) {
    this.#describe("Checking your token…");
    const onOutage = (/** @type {Refusal} */ { message }) => {
      this.#outage = message;
      this.#describe("Waiting for the cluster…", "light warn");
    };
    this.#signIn(secret, onOutage, onRefused);
  }

  /** Drops the token if a sign-out elsewhere concerns it. */
  async #hasEnded() {
    const secret = signIn.lastToken();
    if (!secret || !(await hasSignedOut(secret)) || secret !== signIn.lastToken()) return false;
    this.#forget();
    return true;
  }

  /** A renewed token has the roles of the person's groups as they are now. */
  async #noticeNewRoles() {
    const { roles } = await identify(token.get());
    if (this.holder && `${[...roles].sort()}` !== `${[...this.holder.roles].sort()}`) {
      this.#check(token.get());
    }
  }

  async #renew() {
    const secret = await signIn.renewIfDue();
    if (secret) this.#useRenewed(secret);
  }

  /** @param {string} secret */
  #useRenewed(secret) {
    if (this.holder) token.set(secret);
    else this.#check(secret, ({ message }) => this.#reject(message));
  }

  /** @param {unknown} thrown */
  #explain(thrown) {
    if (!this.holder) this.#describe("Not signed in", "light warn");
    this.ask(asRefusal(thrown).message);
  }

  ask(problem = this.#rejection || this.#outage) {
    this.#problem.textContent = problem;
    this.#problem.hidden = !problem;
    byId("take-over", HTMLButtonElement).hidden = !lastName();
    byId("sign-out", HTMLButtonElement).hidden = !lastName() && !issuerSessions.any();
    if (!this.#dialog.open) this.#dialog.showModal();
  }

  /**
   * A dialog that was closed stays so, since it would take the keys of someone who is typing.
   * @param {string} problem
   */
  #tell(problem) {
    if (this.#dialog.open) this.ask(problem);
    else if (!this.holder) this.#describe(problem, "light warn");
  }

  /** @param {string} role */
  has(role) {
    return this.holder?.roles.some((held) => held === role || held === "admin") ?? false;
  }

  /**
   * @param {string} secret
   * @param {(refusal: Refusal) => void} onOutage
   * @param {(refusal: Refusal) => void} onRefused
   * @param {{takesOver: boolean}} [pasted] if it was, and whether the same person goes on with it
   */
  async #signIn(secret, onOutage, onRefused, pasted) {
    this.#checking.abort();
    this.#checking = new AbortController();
    const { signal } = this.#checking;
    let holder;
    try {
      if (!pasted && (await this.#hasEnded())) return;
      holder = await persist(() => identify(secret, signal), signal, onOutage);
      if (pasted) await startAfresh(secret);
      // A sign-out or another token may have come meanwhile.
      signal.throwIfAborted();
    } catch (thrown) {
      if (!signal.aborted) onRefused(asRefusal(thrown));
      return;
    }
    // Only now, since the earlier holder stays if the new token is refused.
    if (pasted) signIn.forgetGrant();
    let takesOver = pasted?.takesOver;
    const { name } = holder;
    const last = lastName() ?? name;
    // Unlike a person, a dead token never comes back for its query.
    const isDead = !token.get() && !last.startsWith("oidc:");
    if (last !== name && (isDead || this.#listener.hasUnsavedText())) {
      takesOver ||= await isSamePerson(last, name);
    }
    // A new page would come from another gateway, whose address has no query or history.
    const stays = last !== name && takesOver && (await standIn()) !== undefined;
    if (signal.aborted) return;
    this.holder = holder;
    token.set(secret);
    sessionStorage.setItem(NAME_KEY, name);
    if (stays) this.#listener.staying(name, last);
    else if (last !== name)
      return this.#leave(takesOver ? { name, takesOverFrom: last } : { name: last });
    this.#rejection = this.#outage = this.#input.value = "";
    this.#describe(`Signed in as ${signIn.shownName() ?? name}`);
    this.#dialog.close();
    this.#listener.signedIn(name);
  }

  /**
   * No dialog opens yet, since it would take the keys of someone who is typing.
   * @param {string} why
   */
  #reject(why) {
    token.forget();
    this.holder = undefined;
    this.#rejection = why;
    this.#describe("Your token has stopped working", "light bad");
    this.#listener.rejected();
  }

  async #signOut() {
    const warning = "Your token has stopped working, so signing out loses the query in the editor.";
    if (this.#rejection && !confirm(warning)) return;
    const tokens = [signIn.lastToken(), ...issuerSessions.idTokens()].filter(Boolean);
    otherTabs.postMessage(lastName());
    const notice = this.#forget(false);
    notice.replaceChildren("Signing out…");
    const goOn = () => this.#leaveForIssuer(notice);
    const onOutage = (/** @type {Refusal} */ { message }) =>
      notice.replaceChildren(
        element(
          "p",
          "",
          "This page is signed out, but the network has not been told, so pages of other gateways may not be. Leave this page open until it has been, or close the whole browser.",
        ),
        element("p", "hint", message),
        button(["Go on without telling it"], goOn),
      );
    // A token that is refused is of no use to any other page either.
    const tell = (/** @type {string} */ secret) =>
      persist(() => tellOfSignOut(secret), new AbortController().signal, onOutage);
    await Promise.allSettled(tokens.map(tell));
    await goOn();
  }

  /**
   * A tab that may have signed in at another gateway goes to the issuer even with a pasted token.
   * @param {HTMLElement} notice
   */
  async #leaveForIssuer(notice) {
    const { offered, signOutUrl } = (await signIn.offer().catch(() => this.#offer)) ?? {};
    const issuer = issuerSessions.newestUrl() || signOutUrl;
    const mayHaveSession = issuerSessions.any() || (offered && issuerSessions.maybeElsewhere());
    issuerSessions.forget();
    if (!mayHaveSession) return loadAnew();
    signIn.askAgain();
    if (issuer) return location.assign(issuer);
    const warning =
      "This page is signed out, but it could not end a session with your organisation. If you had one, close the whole browser.";
    notice.replaceChildren(element("p", "", warning), button(["Go on"], loadAnew));
  }

  #forget(loadsAnew = true) {
    const name = lastName();
    this.#checking.abort();
    this.holder = undefined;
    token.forget();
    signIn.forgetGrant();
    sessionStorage.removeItem(NAME_KEY);
    return this.#leave({ name }, loadsAnew);
  }

  /**
   * A new page leaves nothing behind, not even what Undo would bring back.
   * @param {Parameters<Listener["leaving"]>[0]} heir
   */
  #leave(heir, loadsAnew = true) {
    this.#listener.leaving(heir);
    // The browser shows this page until the next one comes, however long that takes.
    const notice = element("div", "leaving", "One moment…");
    replacePage(notice);
    if (loadsAnew) loadAnew();
    return notice;
  }

  /** @param {string} text */
  #describe(text, className = "") {
    this.#label.textContent = text;
    this.#label.className = className;
  }
}

/**
 * The network knows tokens and not people, so only whoever is at the page can tell.
 * @param {string} last
 * @param {string} next
 */
async function isSamePerson(last, next) {
  // A hidden tab's question would be dismissed unseen.
  if (document.hidden) {
    await new Promise((shown) => addEventListener("visibilitychange", shown, { once: true }));
  }
  return confirm(`Was the token ${last} yours? OK keeps its query and history for ${next}.`);
}

/** A tab that has been elsewhere may be in other hands. Gives the name of its last holder here. */
export function forgetLastHolder() {
  const name = lastName();
  sessionStorage.removeItem(NAME_KEY);
  signIn.forgetGrant();
  return name;
}

function lastName() {
  return sessionStorage.getItem(NAME_KEY) ?? undefined;
}
