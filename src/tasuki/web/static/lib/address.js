// All that the reader has chosen is in the address's fragment, so every state can be linked to and gone back to.

export function chosen() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

export function addressOf(choices) {
  return `#${new URLSearchParams(Object.entries(choices).filter(([, value]) => value != null && value !== ""))}`;
}

/** The present address with some choices changed. Null clears one. */
export function addressWith(changes) {
  return addressOf({ ...chosen(), ...changes });
}

const WANTED_KEY = "tasuki-wanted";
const WANTED_FOR_MS = 600_000;

/** A sign-in link names no view, and may be opened in another tab. So the view waits for it in shared storage. */
export function keepForSignIn() {
  if (location.hash.length > 1) localStorage.setItem(WANTED_KEY, JSON.stringify([Date.now(), location.hash]));
}

export function goToKeptAddress() {
  const [keptMs, hash] = JSON.parse(localStorage.getItem(WANTED_KEY)) ?? [];
  localStorage.removeItem(WANTED_KEY);
  if (Date.now() - keptMs < WANTED_FOR_MS && location.hash.length <= 1) history.replaceState(null, "", hash);
}

export function choose(changes) {
  location.hash = addressWith(changes);
}
