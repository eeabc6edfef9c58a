// One deployment's tables and what they hold, and a form that traces a packet through them.

import { addressOf, addressWith } from "../lib/address.js";
import { find, post } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { clock, number } from "../lib/format.js";
import {
  choiceLinks,
  chosenDeployment,
  heading,
  meter,
  noneChosen,
  section,
  table,
  versionNote,
} from "../lib/parts.js";

const MOST_ROWS = 200;
const RETRACE_MS = 2000;
const REST_PER_TRACE = 10;
const SEPARATORS = { lpm: "/", ternary: " &&& ", range: ".." };

export class EntriesView {
  #deployment = null;
  #basis = null;
  #question = null;
  #list = h("nav", { "aria-label": "Deployments" });
  #tables = h("div");
  #outcome = h("div", { role: "status" });
  #form = h(
    "form.toolbar",
    field("Port", { name: "port", type: "number", min: 0, max: 510, value: 1 }),
    field("From", { name: "source", value: "10.0.0.1:49152" }),
    field("To", { name: "destination", value: "10.0.0.2:80" }),
    field("TCP", { name: "tcp", type: "checkbox" }),
    h("button.primary", "Trace"),
  );
  #tracing = section("Trace a packet", this.#form, this.#outcome);

  root = h("div.chooser", this.#list, h("div.sheet", this.#tables, this.#tracing));

  constructor() {
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      const fields = new FormData(this.#form);
      // A change of leader loads the page anew, from another origin. Only the address outlives that.
      const asked = { deployment: this.#deployment, trace: String(new URLSearchParams(fields)) };
      history.replaceState(null, "", addressWith(asked));
      this.#trace(packetIn(fields));
    });
  }

  async load(context) {
    const [deployment, wanted] = [chosenDeployment(context), context.choices.table];
    const tables = (deployment && (await find(["deployments", deployment.name, "tables"]))) ?? [];
    const chosen = tables.find(({ name, entries }) => (wanted ? name === wanted : entries));
    const query = { table: chosen?.name, limit: chosen ? MOST_ROWS : 0 };
    const held = deployment && (await find(["deployments", deployment.name, "entries"], query));
    return { deployment, tables, chosen, held };
  }

  show({ deployment, tables, chosen, held }, context) {
    this.#follow(deployment, held?.revision, context.choices.trace);
    const items = context.deployments.map(({ name }) => ({
      address: addressOf({ view: "entries", deployment: name }),
      current: name === this.#deployment,
      content: h("span.name", name),
    }));
    patch(this.#list, choiceLinks(items));
    this.#tracing.hidden = !deployment;
    if (!deployment) return patch(this.#tables, noneChosen(context));
    patch(
      this.#tables,
      heading(h("span.name", deployment.name)),
      versionNote(deployment, held?.version, "These tables and entries are of"),
      section("Tables", tableList(deployment, tables, context.choices.trace)),
      chosen && section(`Entries of ${chosen.name}`, rowList(chosen, held?.table_entries ?? [])),
      !chosen && context.choices.table && h("p.muted", `It has no table ${context.choices.table}.`),
    );
  }

  /** A trace is of one deployment. Registers and routes change with no sign in its status, so it also expires. */
  #follow(deployment, revision, traceInAddress) {
    const { name, acknowledged_s, live_version, reachable_version, serving, hosts, stranded } =
      deployment ?? {};
    const versions = [acknowledged_s, live_version, reachable_version];
    const basis = JSON.stringify([versions, revision, serving, hosts, stranded?.length]);
    if (name !== this.#deployment) {
      this.#question = null;
      patch(this.#outcome);
    }
    this.#deployment = name;
    this.#basis = basis;
    const question = this.#question;
    if (!question && deployment && traceInAddress) this.#askAgain(new URLSearchParams(traceInAddress));
    if (!question?.expiresMs) return;
    const isOutdated = question.basis !== basis;
    if (isOutdated || performance.now() > question.expiresMs) this.#trace(question.packet, isOutdated);
  }

  #askAgain(fields) {
    for (const input of this.#form.querySelectorAll("input")) {
      if (input.type === "checkbox") input.checked = fields.has(input.name);
      else input.value = fields.get(input.name) ?? input.defaultValue;
    }
    this.#trace(packetIn(new FormData(this.#form)));
  }

  async #trace(packet, hidesTheLast = true) {
    const question = (this.#question = { packet, basis: this.#basis });
    const startedMs = performance.now();
    if (hidesTheLast) patch(this.#outcome, h("p.muted", "Tracing."));
    const outcome = await post(["deployments", this.#deployment, "trace"], packet).then(traced, (error) =>
      h("p.notice.bad", error.message),
    );
    const restMs = Math.max(RETRACE_MS, REST_PER_TRACE * (performance.now() - startedMs));
    question.expiresMs = performance.now() + restMs;
    if (question === this.#question) patch(this.#outcome, outcome);
  }
}

function packetIn(form) {
  return {
    port: Number(form.get("port")),
    source: form.get("source"),
    destination: form.get("destination"),
    tcp: form.has("tcp"),
  };
}

function field(label, attributes) {
  return h("label", label, h("input", attributes));
}

function tableList(deployment, tables, trace) {
  const choices = { view: "entries", deployment: deployment.name, trace };
  const link = ({ name }) => h("a.name", { href: addressOf({ ...choices, table: name }) }, name);
  return table(
    [
      { title: "Table", cell: link },
      { title: "Keys", kind: "wide", cell: ({ keys }) => keys.map(({ name }) => name).join(", ") },
      {
        title: "Entries",
        kind: "number",
        cell: (each) => `${number(each.entries)} / ${number(each.max_size)}`,
      },
      { title: "", cell: ({ entries, max_size }) => meter(entries, max_size) },
    ],
    tables,
  );
}

function rowList({ keys, actions, entries }, rows) {
  const keyColumns = keys.map((key) => ({
    title: key.name,
    cell: (row) => h("span.name", row.default_action ? "default" : match(row.match[key.name], key)),
  }));
  const call = ({ action_name, action_params }) => {
    const widths = actions[action_name];
    const given = Object.entries(action_params).map(
      ([name, each]) => `${name}=${value(each, name, widths[name])}`,
    );
    return `${action_name}(${given.join(", ")})`;
  };
  const action = {
    title: "Action",
    kind: "wide",
    cell: (row) => (row.actions ?? [row]).map(call).join(" or "),
  };
  return [
    table([...keyColumns, { title: "Priority", kind: "number", cell: (row) => row.priority }, action], rows),
    entries > MOST_ROWS && h("p.muted", `The first ${MOST_ROWS}. \`tasuki entries list\` shows them all.`),
  ];
}

function match(given, { name, kind, bits }) {
  if (kind === "exact") return value(given, name, bits);
  const second = kind === "lpm" ? given[1] : value(given[1], name, bits);
  return `${value(given[0], name, bits)}${SEPARATORS[kind]}${second}`;
}

/** BMv2 keeps no types, so only a value's width and name can tell that it is an address. */
function value(given, name, bits) {
  if (typeof given === "string") return given;
  if (typeof given === "bigint") return given < 0n ? `${given}` : `0x${given.toString(16)}`;
  const bytes = (count) =>
    Array.from({ length: count }, (_, at) => Math.floor(given / 256 ** (count - 1 - at)) % 256);
  if (bits === 48)
    return bytes(6)
      .map((byte) => byte.toString(16).padStart(2, "0"))
      .join(":");
  return bits === 32 && /addr|src|dst|target|hop|ip$/i.test(name) ? bytes(4).join(".") : given;
}

function traced({ version, hops, steps, out_port, drop, dropped_by }) {
  const verdict = drop ? `drops it: ${dropped_by ?? drop}` : `sends it out of port ${out_port}`;
  return [
    h(
      "p",
      h("b", `Version ${version} ${verdict}.`),
      ` Its route: ${hops.map(({ node }) => node).join(" → ")}`,
      h("span.muted", ` Traced at ${clock(Date.now() / 1000)}.`),
    ),
    table(
      [
        { title: "Source", cell: ({ source }) => h("span.name", source) },
        { title: "Switch", cell: (step) => h("span.name", step.switch ?? "") },
        { title: "Step", cell: ({ text }) => h("span.name", text) },
        { title: "Outcome", kind: "wide", cell: outcome },
      ],
      steps,
    ),
  ];
}

function outcome({ holds, lookup }) {
  if (!lookup) return String(holds ?? "");
  const found = lookup.hit ? `hit ${Object.values(lookup.entry).join(", ")}` : "miss";
  return `${found} → ${lookup.action ?? "no action"}`;
}
