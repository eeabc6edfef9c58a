// Deployments that were refused, each with every reason and what would help.

import { get } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { clock } from "../lib/format.js";
import { empty, heading, reason } from "../lib/parts.js";

export class RefusalsView {
  root = h("div.sheet");

  load() {
    return get(["refusals"]);
  }

  show(refusals) {
    patch(
      this.root,
      heading("Refusals"),
      h(
        "p.muted",
        "A refused deployment changes nothing. These are the latest since this orchestrator took the lead.",
      ),
      refusals.length
        ? refusals.toReversed().map(card)
        : empty(
            "Nothing has been refused",
            "To see beforehand whether a change fits, run ",
            h("code", "tasuki plan FILE"),
            ".",
          ),
    );
  }
}

function card({ at_s, deployment, author, reasons }) {
  return h(
    "article",
    h("header", h("b.name", deployment), h("span.muted", `${clock(at_s)}, sent by ${author}`)),
    reasons.map(reason),
  );
}
