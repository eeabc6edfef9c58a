// Asks again while the orchestrator says that it is unavailable, as it does between two of its terms.

import { Status } from "./api.js";

/** An answer that takes longer than this is late, and the reader is told. */
export const LATE_MS = 3000;
const RETRY_MS = 200;

/** Each change of the fabric begins a new term, and so does a link's drain. A short gap is no outage. */
export async function patiently(ask, isStillWanted = () => true) {
  const deadlineMs = performance.now() + LATE_MS;
  for (;;) {
    try {
      return await ask();
    } catch (error) {
      const mayPass = error.status === Status.UNAVAILABLE && performance.now() < deadlineMs;
      if (!mayPass || !isStillWanted()) throw error;
      await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
    }
  }
}
