// Switches that are wanted out of service: which may be powered off, and what holds the others.

import { get } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { clock, count, groupBy } from "../lib/format.js";
import { badge, chips, empty, heading, meter, reason, switchLink } from "../lib/parts.js";

export class MaintenanceView {
  root = h("div.sheet");

  load() {
    return get(["maintenance"]);
  }

  show(requests) {
    patch(
      this.root,
      heading("Maintenance"),
      requests.length
        ? requests.map(card)
        : empty(
            "No maintenance is under way",
            "Take switches out of service with ",
            h("code", "tasuki drain"),
            ".",
          ),
    );
  }
}

function card({ name, state, switches, allow_drops, created_s, drained, blocked }) {
  const settled = new Set([...drained, ...blocked.map((each) => each.switch)]);
  const group = (title, names, tone) =>
    names.length > 0 && h("div.group", h("h3", title), chips(names.map((each) => switchLink(each, tone))));
  const alike = [...groupBy(blocked, ({ reasons }) => JSON.stringify(reasons)).values()];
  return h(
    "article",
    h(
      "header",
      h("b.name", name),
      badge(state),
      h("span.muted", `since ${clock(created_s)}${allow_drops ? ", drops allowed" : ""}`),
    ),
    h(
      "p.amounts",
      meter(drained.length, switches.length, "good"),
      `${drained.length} of ${count(switches.length, "switch")} drained`,
    ),
    group("Safe to power off", drained, "good"),
    group(
      "Draining",
      switches.filter((each) => !settled.has(each)),
      "warn",
    ),
    alike.map((some) => [
      group(
        "Blocked, and still carrying traffic",
        some.map((each) => each.switch),
        "bad",
      ),
      some[0].reasons.map(reason),
    ]),
  );
}
