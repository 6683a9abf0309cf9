// The gateway's HTTP API.

import { anyReady, atAnyGateway, unlessStuck } from "./failover.js";
import { watchProgress } from "./progress.js";
import { secrets } from "./secrets.js";

/** @import { Answer, CodeName, Complete, Found, FoundCodes, Holder, Outline, Question, Sites } from "./types.js" */
/** @import { Progress } from "./progress.js" */

const TOKEN_KEY = "halvern.token";
const LONGEST_PAUSE_MILLIS = 5000;

/** Nearly every everyday query is answered whole by then, and so is never asked twice. */
const LATE_MILLIS = 500;

/** A query with a lower time limit ranks as if it had come earlier by the difference. */
const UNHURRIED_MILLIS = 8000;

/** The gateway's own limit for a request that states none, and what it is allowed beyond any. */
const USUAL_LIMIT_MILLIS = 9000;
const GRACE_MILLIS = 6000;

/** How long a query waits for a busy network, beyond its time limit. */
const LOAD_WAIT_MILLIS = 120_000;

/** What the gateway advises a program to do, and how that is done on this page. */
const ADVICE = [
  ['raise "timeoutMs"', "choose a longer time limit"],
  ['send a token in the header "Authorization: Bearer TOKEN"', "enter a token that works first"],
];

/** An error body of the API, or status 0 if the gateway could not be reached. */
export class Refusal extends Error {
  /**
   * @param {number} status
   * @param {{error: string, code?: string, retry?: string, retryAfterMs?: number, line?: number, column?: number}} body
   */
  constructor(status, { error, code, retry, retryAfterMs, line, column }) {
    const text = ADVICE.reduce((said, [given, fitting]) => said.replace(given, fitting), error);
    super(text.charAt(0).toUpperCase() + text.slice(1));
    this.status = status;
    this.retry = retry;
    /** Only if the network is too busy for it now. */
    this.retryAfterMs = retryAfterMs;
    /** The cluster is down, rather than too busy for this request. */
    this.isOutage = status === 0 || code === "unavailable" || code === "no_ledger";
    this.place = line && column ? { line, column } : undefined;
  }
}

/** @param {unknown} thrown */
export function asRefusal(thrown) {
  return thrown instanceof Refusal
    ? thrown
    : new Refusal(0, { error: "The gateway did not answer. Check the connection." });
}

/**
 * Repeats a call for as long as the cluster cannot serve it.
 * @template T
 * @param {() => Promise<T>} attempt
 * @param {AbortSignal} signal
 * @param {(refusal: Refusal) => void} [onRefusal] told before each pause; it may throw to give up
 */
export async function persist(attempt, signal, onRefusal) {
  for (let pause = 500; ; pause = Math.min(2 * pause, LONGEST_PAUSE_MILLIS)) {
    signal.throwIfAborted();
    let millis = pause;
    try {
      return await attempt();
    } catch (thrown) {
      const refusal = asRefusal(thrown);
      if (signal.aborted || ![0, 503].includes(refusal.status)) throw thrown;
      onRefusal?.(refusal);
      millis = refusal.retryAfterMs ?? pause;
    }
    await new Promise((resume) => setTimeout(resume, millis));
  }
}

export const token = {
  get: () => secrets.get(TOKEN_KEY) ?? "",
  /** @param {string} secret */
  set: (secret) => secrets.set(TOKEN_KEY, secret),
  forget: () => secrets.forget(TOKEN_KEY),
  /** Called when any call finds it revoked or expired. @type {(refusal: Refusal) => void} */
  onRejected: () => {},
};

/** @typedef {{method?: "DELETE", body?: Record<string, unknown>, signal?: AbortSignal, secret?: string, key?: string, keepalive?: boolean, onProgress?: (progress: Progress) => void}} Options */

/**
 * An incomplete answer is returned, though its status is 503. Any other error is thrown.
 * With `onProgress` it is a query that waits for a busy network.
 * @param {string} path
 * @param {Options} options
 */
export function call(path, { secret = token.get(), key, ...others }) {
  const { body, signal, onProgress } = others;
  const loadWaitEnd = performance.now() + (onProgress ? LOAD_WAIT_MILLIS : 0);
  key ??= onProgress && randomId();
  return atAnyGateway(
    (gateway, timeoutMs, isStuck) => {
      const sent = body?.timeoutMs ? { ...body, timeoutMs } : body;
      const loadWait = Math.max(0, Math.round(loadWaitEnd - performance.now()));
      const options = { ...others, body: sent, secret, key };
      return callOnce(gateway, path, options, loadWait, isStuck);
    },
    Number(body?.timeoutMs ?? USUAL_LIMIT_MILLIS),
    signal,
  );
}

/**
 * @param {string} gateway
 * @param {string} path
 * @param {Options} options
 * @param {number} loadWait in milliseconds
 * @param {() => Promise<boolean>} isStuck
 */
async function callOnce(gateway, path, options, loadWait, isStuck) {
  const { method, body, signal, secret, key, keepalive, onProgress } = options;
  const limit = Number(body?.timeoutMs ?? USUAL_LIMIT_MILLIS) + Number(body?.waitMs ?? 0);
  const hung = new AbortController();
  let timer = setTimeout(() => hung.abort(), limit + GRACE_MILLIS);
  const begun = new AbortController();
  if (key && onProgress) {
    const last = performance.now() + loadWait;
    // A long wait is for a gateway that is busy, and not for one that is dead.
    watchProgress(gateway, key, begun.signal, (progress) => {
      onProgress(progress);
      if (performance.now() > last) return;
      clearTimeout(timer);
      timer = setTimeout(() => hung.abort(), limit + GRACE_MILLIS);
    });
  }
  const head = fetch(gateway + path, {
    method: method ?? (body ? "POST" : "GET"),
    headers: {
      Authorization: `Bearer ${secret}`,
      "Content-Type": "application/json",
      ...(key && { "Idempotency-Key": key }),
      ...(loadWait && { "Halvern-Load-Wait-Ms": `${loadWait}` }),
    },
    keepalive,
    body: body && JSON.stringify(body),
    signal: signal ? AbortSignal.any([signal, hung.signal]) : hung.signal,
  });
  const response = await unlessStuck(head, isStuck, hung).finally(() => {
    begun.abort();
    clearTimeout(timer);
  });
  // An export may take any time, so it is silence that ends a reply which has begun.
  const awaitMore = () => {
    clearTimeout(timer);
    timer = setTimeout(() => hung.abort(), USUAL_LIMIT_MILLIS + GRACE_MILLIS);
  };
  awaitMore();
  const watch = new TransformStream({
    transform(chunk, onward) {
      awaitMore();
      onward.enqueue(chunk);
    },
  });
  const watched = new Response(response.body?.pipeThrough(watch), { headers: response.headers });
  const isZip = response.headers.get("Content-Type") === "application/zip";
  const reply = await (isZip ? watched.blob() : watched.json()).finally(() => clearTimeout(timer));
  if (isZip) return { zip: reply, count: response.headers.get("Halvern-Count") };
  if (response.ok || reply.status === "incomplete") return reply;
  const refusal = new Refusal(response.status, reply);
  if (refusal.status === 401 && secret && secret === token.get()) token.onRejected(refusal);
  throw refusal;
}

/**
 * @param {string} secret
 * @param {AbortSignal} [signal]
 * @returns {Promise<Holder>}
 */
export async function identify(secret, signal) {
  if (!/^[!-~]+$/.test(secret)) throw new Refusal(401, { error: "this token is not valid" });
  return call("/v1/token", { secret, signal });
}

/**
 * @param {{query: string} | {atlas: unknown}} body
 * @param {AbortSignal} signal
 * @returns {Promise<{reading: string, outline: Outline, tagValues: string[], query?: string}>}
 */
export function read(body, signal) {
  return call("/v1/readings", { body, signal });
}

/**
 * Aborting closes the connection, which cancels the query on every node.
 * @param {Question & {breakdown: boolean, bySite: boolean, coverage: boolean, impact?: boolean, timeoutMs: number, waitMs?: number}} request
 * @param {AbortSignal} signal
 * @param {(progress: Progress) => void} onProgress
 * @param {(count: Complete) => void} [onCount] gets the bare count first, if the answer is late
 * @returns {Promise<Answer>}
 */
export async function ask(request, signal, onProgress, onCount) {
  const runId = randomId();
  const answered = new AbortController();
  const waiting = AbortSignal.any([signal, answered.signal]);
  if (onCount) askForCount(request, runId, waiting, onCount);
  try {
    // New members have no such cost, and a gateway of release 0.5 knows no such field.
    const impact = (request.impact && !request.newSince) || undefined;
    const body = { ...request, impact, attrition: true, runId };
    return await call("/v1/queries", { body, signal, onProgress });
  } finally {
    answered.abort();
  }
}

/**
 * A gateway that is busy, or has yet to take the run's snapshot, says 404 at no cost to the sites.
 * @param {Question} question
 * @param {string} countOf
 * @param {AbortSignal} signal
 * @param {(count: Complete) => void} onCount
 */
async function askForCount({ query, sites, newSince }, countOf, signal, onCount) {
  for (let pause = LATE_MILLIS; ; pause *= 2) {
    await new Promise((resume) => setTimeout(resume, pause));
    if (signal.aborted) return;
    // A short limit moves it ahead of its own run, behind which it would wait for cores.
    const timeoutMs = Math.max(UNHURRIED_MILLIS - 2 * pause, UNHURRIED_MILLIS / 2);
    const body = { countOf, query, sites, newSince, timeoutMs };
    const reply = await call("/v1/queries", { body, signal }).catch(asRefusal);
    if (reply.status === "complete" && !signal.aborted) onCount(reply);
    if (reply.status !== 404) return;
  }
}

/** `crypto.randomUUID` is lacking on a page without TLS. */
export function randomId() {
  return crypto.getRandomValues(new Uint32Array(4)).join("-");
}

/**
 * @param {Question & {breakdown: boolean, bySite: boolean, coverage: boolean, columns?: boolean}} question
 * @param {"csv" | "omop"} format
 * @param {number} timeoutMs
 * @param {AbortSignal} signal
 * @param {(progress: Progress) => void} onProgress
 * @returns {Promise<{zip: Blob, count: string | null}>} a gateway of release 0.4 gives no count
 */
export async function exportCohort(question, format, timeoutMs, signal, onProgress) {
  const body = { ...question, impact: undefined, format, timeoutMs };
  const reply = await call("/v1/cohorts", { body, signal, onProgress });
  if (reply.zip) return reply;
  const error = reply.lostSites
    ? `this snapshot is gone for good from ${reply.lostSites.join(", ")}, so run the query on the newest`
    : `no answer from ${reply.missingSites.join(", ")}`;
  throw new Refusal(503, { error });
}

/**
 * @param {{site: string, definition: string, snapshot: string}} list
 * @param {number} timeoutMs
 * @returns {Promise<string[]>}
 */
export async function fetchRecruits(list, timeoutMs) {
  const reply = await call("/v1/recruits", { body: { ...list, timeoutMs } });
  if (reply.patients) return reply.patients;
  throw new Refusal(503, { error: `no answer from ${reply.missingSites.join(", ")}` });
}

/**
 * @param {string[]} codes
 * @param {AbortSignal} [signal]
 * @returns {Promise<Found<CodeName>>}
 */
export function nameCodes(codes, signal) {
  return call("/v1/code-names", { body: { codes }, signal });
}

/**
 * @param {string} search
 * @param {AbortSignal} [signal]
 * @returns {Promise<FoundCodes>}
 */
export function findCodes(search, signal) {
  return call(`/v1/codes?${new URLSearchParams({ search, limit: "30", partial: "true" })}`, {
    signal,
  });
}

/** @returns {Promise<Sites>} */
export async function sites() {
  return (await call("/v1/sites", { signal: AbortSignal.timeout(5000) })).sites;
}

export function isReady() {
  return anyReady(undefined, 5000);
}
