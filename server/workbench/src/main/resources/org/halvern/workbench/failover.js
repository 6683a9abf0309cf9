// Gateways that stand in for each other. "Moving on" in docs/http.md states the rule, which all
// clients share.

import { reload } from "./secrets.js";

const CHECK_AFTER_MILLIS = 500;
const READY_MILLIS = 1000;

const listed = document.querySelector("meta[name=gateways]")?.getAttribute("content")?.split(" ");

// A proxy may pose as a direct visit, so the page checks its own address too.
const others = listed?.includes(location.origin) ? listed : [];

/** The page's own has no address. One that has failed is asked last from then on. */
let gateways = ["", ...others.filter((origin) => origin !== location.origin)];

export function allGateways() {
  return gateways;
}

/** The address of the gateway that answered last, for a link that others can open. */
export function originInUse() {
  return gateways[0] || location.origin;
}

/** Another gateway's address, if this page's own is down and that one is not. */
export async function standIn() {
  if (gateways.length === 1 || (await anyUp([""]))) return undefined;
  const up = gateways.filter(Boolean).map(async (one) => (await anyUp([one])) && one);
  return (await Promise.all(up)).find(Boolean) || undefined;
}

/** Reloads the page, or opens it at another gateway if its own could not serve it. */
export async function loadAnew() {
  const other = await standIn();
  if (other) location.assign(`${other}/${location.hash}`);
  else reload();
}

/**
 * Tries each gateway once. A refusal uses up the request's time, and a failure without a word does not.
 * @template T
 * @param {(gateway: string, millis: number, isStuck: () => Promise<boolean>) => Promise<T>} attempt
 * @param {number} limitMillis
 * @param {AbortSignal} [signal]
 */
export async function atAnyGateway(attempt, limitMillis, signal) {
  const untried = [...gateways];
  let millis = limitMillis;
  let refusal;
  for (;;) {
    const gateway = untried.shift() ?? "";
    const sent = performance.now();
    const isStuck = async () =>
      untried.length > 0 && !(await anyReady([gateway])) && (await anyReady(untried));
    try {
      return await attempt(gateway, Math.round(millis), isStuck);
    } catch (thrown) {
      const { retry } = /** @type {{retry?: string}} */ (thrown);
      if (signal?.aborted || (retry ?? "elsewhere") !== "elsewhere") throw thrown;
      gateways = [...gateways.filter((each) => each !== gateway), gateway];
      if (retry) {
        refusal = thrown;
        millis -= performance.now() - sent;
      }
      if (untried.length === 0 || millis <= limitMillis / 4) throw refusal ?? thrown;
    }
  }
}

/**
 * Waits for a reply to begin, and hangs up if its gateway is stuck meanwhile.
 * @param {Promise<Response>} head
 * @param {() => Promise<boolean>} isStuck
 * @param {AbortController} connection
 */
export function unlessStuck(head, isStuck, connection) {
  let waiting = true;
  const look = async () => {
    const stuck = waiting && (await isStuck());
    if (waiting && stuck) connection.abort();
    else if (waiting) setTimeout(look, CHECK_AFTER_MILLIS);
  };
  setTimeout(look, CHECK_AFTER_MILLIS);
  return head.finally(() => {
    waiting = false;
  });
}

/** Whether one of the gateways can start a query, which takes the ledger too. */
export function anyReady(among = gateways, millis = READY_MILLIS) {
  return anyAnswers("/ready", among, millis);
}

/** Whether one of the gateways runs, whatever the rest of the network does. */
export function anyUp(among = gateways, millis = READY_MILLIS) {
  return anyAnswers("/health", among, millis);
}

/**
 * @param {string} path
 * @param {string[]} among
 * @param {number} millis
 */
function anyAnswers(path, among, millis) {
  const checks = among.map(async (gateway) => {
    const { ok } = await fetch(gateway + path, { signal: AbortSignal.timeout(millis) });
    return ok || Promise.reject();
  });
  return Promise.any(checks).catch(() => false);
}
