// What has happened, by time, severity, kind and deployment, with repeats folded.

import { addressWith, choose } from "../lib/address.js";
import { get } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { clock, number } from "../lib/format.js";
import { deploymentLink, empty, heading, option, setChoice, table } from "../lib/parts.js";

const MOST_SHOWN = 200;
const TONES = { warning: "warn", error: "bad" };

export class EventsView {
  #selects = {
    hours: h("select", option("", "Any time"), option(1, "1 hour"), option(12, "12 hours"), option(168, "7 days")),
    severity: h("select", option("", "Any"), option("warning", "Warnings and errors"), option("error", "Errors")),
    audited: h("select", option("", "Anything"), option("true", "Someone's request")),
  };
  #list = h("div");

  root = h(
    "div.sheet",
    heading("Events"),
    h(
      "div.toolbar",
      h("label", "Within", this.#selects.hours),
      h("label", "Severity", this.#selects.severity),
      h("label", "Caused by", this.#selects.audited),
    ),
    this.#list,
  );

  constructor() {
    for (const [name, select] of Object.entries(this.#selects))
      select.addEventListener("change", () => choose({ [name]: select.value }));
  }

  load({ choices: { hours, severity, audited, kind, deployment }, nowS }) {
    const since_s = hours > 0 ? Math.max(0, nowS - 3600 * hours) : null;
    return get(["events"], { since_s, severity, audited, kind, deployment, folded: true, limit: MOST_SHOWN });
  }

  show(events, { choices }) {
    for (const [name, select] of Object.entries(this.#selects)) setChoice(select, choices[name] ?? "");
    const undo = (name) =>
      choices[name] && h("a.chip", { href: addressWith({ [name]: null }) }, `Only ${choices[name]} ✕`);
    patch(
      this.#list,
      h("p.line", undo("deployment"), undo("kind")),
      events.length ? table(COLUMNS, events.toReversed()) : empty("No event matches", "Loosen a filter."),
      events.length === MOST_SHOWN && h("p.muted", `These are the latest ${MOST_SHOWN}.`),
    );
  }
}

const COLUMNS = [
  { title: "Time", cell: ({ at_s }) => clock(at_s) },
  {
    title: "Kind",
    cell: ({ kind, severity }) => h("a.chip", { href: addressWith({ kind }), class: TONES[severity] }, kind),
  },
  {
    title: "Deployment",
    cell: ({ deployment, is_of_deleted }) =>
      is_of_deleted ? h("span.muted", `${deployment} (deleted)`) : deployment && deploymentLink(deployment),
  },
  { title: "By", cell: ({ author }) => author },
  {
    title: "What",
    kind: "wide",
    cell: ({ message, count, first_at_s }) => [
      message,
      count > 1 && h("span.muted", ` The last of ${number(count)} since ${clock(first_at_s)}.`),
    ],
  },
];
