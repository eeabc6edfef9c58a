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

export function choose(changes) {
  location.hash = addressWith(changes);
}
