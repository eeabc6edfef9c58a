// A form that traces a packet. The address names the packet, and what is shown is always that packet's trace.

import { choose, chosen } from "../lib/address.js";
import { post } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { clock } from "../lib/format.js";
import { field, section, table } from "../lib/parts.js";
import { patiently } from "../lib/patience.js";

const RETRACE_MS = 2000;
const REST_PER_TRACE = 10;

export class TraceForm {
  #deployment = null;
  #basis = null;
  #question = null;
  #outcome = h("div", { role: "status" });
  #form = h(
    "form.toolbar",
    field("Port", { name: "port", type: "number", min: 0, max: 510, value: 1 }),
    field("From", { name: "source", placeholder: "any" }),
    field("To", { name: "destination", value: "10.0.0.2:80" }),
    field("TCP", { name: "tcp", type: "checkbox" }),
    h("button.primary", "Trace"),
  );

  root = section("Trace a packet", this.#form, this.#outcome);

  constructor() {
    this.#form.addEventListener("submit", (event) => {
      event.preventDefault();
      const trace = String(new URLSearchParams(new FormData(this.#form)));
      choose({ deployment: this.#deployment, first: null, trace });
      this.#ask(trace);
    });
  }

  /** Registers and routes change with no sign in a deployment's status, so a trace also expires. */
  show(deployment, revision) {
    const { name, acknowledged_s, live_version, reachable_version, serving, hosts, stranded } =
      deployment ?? {};
    const versions = [acknowledged_s, live_version, reachable_version];
    this.#basis = JSON.stringify([versions, revision, serving, hosts, stranded?.length]);
    this.#deployment = name;
    this.root.hidden = !deployment;
    const [trace, question] = [deployment && chosen().trace, this.#question];
    if (!trace) {
      this.#question = null;
      patch(this.#outcome);
    } else if (question?.trace !== trace || question.deployment !== name) {
      this.#fill(new URLSearchParams(trace));
      this.#ask(trace);
    } else if (question.expiresMs) {
      const isOutdated = question.basis !== this.#basis;
      if (isOutdated || performance.now() > question.expiresMs) this.#ask(trace, isOutdated);
    }
  }

  #fill(fields) {
    for (const input of this.#form.querySelectorAll("input")) {
      if (input.type === "checkbox") input.checked = fields.has(input.name);
      else input.value = fields.get(input.name) ?? input.defaultValue;
    }
  }

  async #ask(trace, hidesTheLast = true) {
    const question = (this.#question = { deployment: this.#deployment, trace, basis: this.#basis });
    const startedMs = performance.now();
    if (hidesTheLast) patch(this.#outcome, h("p.muted", "Tracing."));
    const send = () => post(["deployments", question.deployment, "trace"], this.#packetIn(trace));
    const outcome = await patiently(send).then(traced, (error) => h("p.notice.bad", error.message));
    const restMs = Math.max(RETRACE_MS, REST_PER_TRACE * (performance.now() - startedMs));
    question.expiresMs = performance.now() + restMs;
    if (question === this.#question) patch(this.#outcome, outcome);
  }

  #packetIn(trace) {
    const fields = new URLSearchParams(trace);
    const given = (name) => (fields.get(name) ?? this.#form.elements[name].defaultValue).trim();
    return {
      port: Number(given("port")),
      source: given("source") || null,
      destination: given("destination"),
      tcp: fields.has("tcp"),
    };
  }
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
