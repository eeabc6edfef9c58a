// Switches and links that are wanted out of service: which may be powered off or unplugged, and what holds the others.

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

function card(request) {
  const { name, state, switches, allow_drops, created_s, drained, blocked } = request;
  const settled = new Set([...drained, ...blocked.map((each) => each.switch)]);
  const group = (title, names, tone) =>
    names.length > 0 && h("div.group", h("h3", title), chips(names.map((each) => switchLink(each, tone))));
  const alike = [...groupBy(blocked, ({ is_down, reasons }) => JSON.stringify([is_down, reasons])).values()];
  return h(
    "article",
    h(
      "header",
      h("b.name", name),
      badge(state),
      h("span.muted", `since ${clock(created_s)}${allow_drops ? ", drops allowed" : ""}`),
    ),
    progress(drained, switches, "switch"),
    group("Safe to power off", drained, "good"),
    group(
      "Draining",
      switches.filter((each) => !settled.has(each)),
      "warn",
    ),
    alike.map((some) => [
      group(
        some[0].is_down ? "Blocked, and down" : "Blocked, and still carrying traffic",
        some.map((each) => each.switch),
        "bad",
      ),
      some[0].reasons.map(reason),
    ]),
    linksOf(request),
  );
}

function progress(drained, all, noun) {
  const share = `${drained.length} of ${count(all.length, noun)} drained`;
  return all.length > 0 && h("p.amounts", meter(drained.length, all.length, "good"), share);
}

/** A request's links are drained all together, or not at all. */
function linksOf({ links, drained_links: drained, links_blocked: reasons }) {
  if (!links.length) return null;
  const unsettled = reasons.length ? ["Blocked, and not safe to unplug", "bad"] : ["Draining", "warn"];
  const [title, tone] = drained.length ? ["Safe to unplug", "good"] : unsettled;
  const named = links.map(({ a, b }) => h("span.chip", { class: tone }, `${a} – ${b}`));
  return [progress(drained, links, "link"), h("div.group", h("h3", title), chips(named)), reasons.map(reason)];
}
