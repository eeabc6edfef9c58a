import { find } from "./api.js";

/** Keeps the last answer for as long as the question's key stays the same. A failure is not kept. */
export class LastAnswer {
  #last = null;

  ask(key, parts, query) {
    const text = JSON.stringify(key);
    if (this.#last?.text !== text) {
      const asked = (this.#last = { text, answer: find(parts, query) });
      asked.answer.catch(() => (asked.text = null));
    }
    return this.#last.answer;
  }
}
