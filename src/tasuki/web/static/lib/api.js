// Asks the orchestrator that served the page, and keeps the token.

import { addressWith, chosen } from "./address.js";

const TOKEN_KEY = "tasuki-token";
const CARRIED = "tasuki-carried:";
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

/** Takes a token out of the address, or from the tab's last orchestrator. Says whether there was one. */
export function adoptToken() {
  const { token: written, pad } = chosen();
  const given = written || (pad && carriedToken(pad));
  window.name = "";
  if (given) token.set(given);
  if (written || pad) history.replaceState(null, "", addressWith({ token: null, pad: null }));
  return Boolean(given);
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

async function send(url, options = {}) {
  try {
    return await fetch(url, {
      ...options,
      headers: { Authorization: `Bearer ${token.get()}` },
      redirect: "manual",
      cache: "no-store",
      signal: AbortSignal.timeout(TIMEOUT_MS),
    });
  } catch {
    throw new ApiError(Status.NO_ANSWER, "The orchestrator does not answer.");
  }
}
