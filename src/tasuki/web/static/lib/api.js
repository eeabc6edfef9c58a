// Asks the orchestrator that served the page, and keeps the session, or a token that was typed in.

import { addressWith, chosen } from "./address.js";

const TOKEN_KEY = "tasuki-token";
const CARRIED = "tasuki-carried:";
const SESSION_PREFIX = "page-";
const TIMEOUT_MS = 20_000;

export const Status = {
  NO_ANSWER: 0,
  OTHER_LEADER: 307,
  UNKNOWN_TOKEN: 401,
  NOT_FOUND: 404,
  UNAVAILABLE: 503,
};

export class ApiError extends Error {
  constructor(status, message) {
    super(message);
    this.status = status;
  }
}

export const token = {
  get: () => sessionStorage.getItem(TOKEN_KEY),
  set: (value) => sessionStorage.setItem(TOKEN_KEY, value),
  forget: () => sessionStorage.removeItem(TOKEN_KEY),
};

/** Without TLS, whoever takes a stopped cluster's port would be sent a token that is still good. */
export const takesTokens = location.protocol === "https:";

/**
 * Signs in with the code in the address, or as the tab was at its last orchestrator. Says whether it did.
 *
 * A token in the address is dropped unused, so that nobody comes to rely on links that a history would keep.
 */
export async function signInFromAddress() {
  const { code, pad, token: written } = chosen();
  const carried = pad && carriedToken(pad);
  window.name = "";
  if (code || pad || written)
    history.replaceState(null, "", addressWith({ code: null, pad: null, token: null }));
  const given = code ? await answerOf(await send("session", { method: "POST" }, code)) : carried;
  if (given) token.set(given);
  return Boolean(given);
}

/** Has the cluster end the session. A token that was typed in is only forgotten. */
export async function endSession() {
  if (!token.get()?.startsWith(SESSION_PREFIX)) return;
  const response = await send("session", { method: "DELETE" });
  if (!response.ok) await answerOf(response);
}

export const addressAt = (host, changes = {}) => `${location.protocol}//${host}/${addressWith(changes)}`;

/**
 * Returns an address that signs this tab in at an orchestrator, once. Each is an origin with its own storage.
 *
 * An address stays in the browser's history, and a tab's name may be read by the next site that it shows. So
 * the address has a one-time pad and the name has the token under that pad: neither tells anything alone.
 */
export function carryTokenTo(host) {
  const plain = new TextEncoder().encode(token.get());
  const pad = crypto.getRandomValues(new Uint8Array(plain.length));
  window.name = CARRIED + xor(plain, pad).join(".");
  return addressAt(host, { pad: pad.join(".") });
}

function carriedToken(pad) {
  if (!window.name.startsWith(CARRIED)) return null;
  return new TextDecoder().decode(xor(window.name.slice(CARRIED.length).split("."), pad.split(".")));
}

const xor = (bytes, pad) => Uint8Array.from(bytes, (byte, index) => byte ^ pad[index]);

/** `get(["deployments", name], {limit: 5})` */
export async function get(parts, query = {}) {
  const search = new URLSearchParams(Object.entries(query).filter(([, value]) => value != null));
  return answerOf(await send(`${pathOf(parts)}?${search}`));
}

export async function post(parts, body) {
  return answerOf(await send(pathOf(parts), { method: "POST", body: JSON.stringify(body) }));
}

const pathOf = (parts) => `v1/${parts.map(encodeURIComponent).join("/")}`;

async function answerOf(response) {
  if (response.type === "opaqueredirect")
    throw new ApiError(Status.OTHER_LEADER, "Another orchestrator leads.");
  if (response.ok) return parse(await response.text());
  const problem = await response.json().catch(() => ({}));
  throw new ApiError(response.status, problem.detail ?? `The orchestrator answered ${response.status}.`);
}

/** A key or an argument may be wider than a Number, and is then a BigInt. */
function parse(text) {
  if (!/[^\d.]\d{16}/.test(text)) return JSON.parse(text);
  return JSON.parse(text, (_, value, { source = "" } = {}) =>
    /^-?\d+$/.test(source) && !Number.isSafeInteger(value) ? BigInt(source) : value,
  );
}

/** Null for what does not exist, as when a link names a deployment that has since been deleted. */
export async function find(parts, query) {
  try {
    return await get(parts, query);
  } catch (error) {
    if (error.status === Status.NOT_FOUND) return null;
    throw error;
  }
}

async function send(url, options = {}, bearer = token.get()) {
  try {
    return await fetch(url, {
      ...options,
      headers: { Authorization: `Bearer ${bearer}` },
      redirect: "manual",
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
  } catch {
    throw new ApiError(Status.NO_ANSWER, "The orchestrator does not answer.");
  }
}
