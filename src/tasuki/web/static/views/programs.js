// One deployment: what it adds to a packet, how it is cut, and where its segments run.

import { addressOf } from "../lib/address.js";
import { find } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { count, number } from "../lib/format.js";
import { badge, choiceLinks, empty, facts, heading, meter, noDeployments, reason, section, switchLink, table } from "../lib/parts.js";
import { ProgramGraph } from "../program/graph.js";
import { cutCaption, headerChart } from "../program/header.js";

// An explanation is read from the store, and only its hosts change between versions.
const EXPLANATION_LASTS_MS = 5000;

export class ProgramsView {
  #kept = {};
  #graph = new ProgramGraph();
  #list = h("nav", { "aria-label": "Deployments" });
  #above = h("div");
  #below = h("div");
  #graphSection = section("Tables, by segment", this.#graph.root);

  root = h("div.chooser", this.#list, h("div.sheet", this.#above, this.#graphSection, this.#below));

  async load({ deployments, choices }) {
    const deployment = choices.deployment ? deployments.find(({ name }) => name === choices.deployment) : deployments[0];
    if (!deployment) return {};
    const key = JSON.stringify([deployment.name, deployment.acknowledged_s, deployment.state, deployment.hosts]);
    if (this.#kept.key !== key || performance.now() > this.#kept.untilMs) this.#kept = await this.#explain(deployment, key);
    return { deployment, ...this.#kept };
  }

  /** The graph takes a solver's turn, so it is asked for again only when the split has changed. */
  async #explain({ name, acknowledged_s }, key) {
    const explanation = await find(["deployments", name, "explanation"]);
    const split = JSON.stringify([name, acknowledged_s, explanation?.segments.map(({ tables }) => tables)]);
    const graph = this.#kept.split === split ? this.#kept.graph : await find(["deployments", name, "graph"]);
    return { key, split, explanation, graph, untilMs: performance.now() + EXPLANATION_LASTS_MS };
  }

  show({ deployment, explanation, graph }, { deployments }) {
    const found = Boolean(explanation && graph);
    patch(this.#list, choiceLinks(deployments.map((each) => listItem(each, each === deployment, explanation?.budget_bytes))));
    patch(this.#above, found ? summary(deployment, explanation, graph) : deployments.length ? empty("No such deployment", "It may have been deleted.") : noDeployments());
    patch(this.#below, found && explanation.savings.length > 0 && section("What would save bytes", savings(explanation)));
    this.#graphSection.hidden = !found;
    if (found) this.#graph.show(graph, explanation.segments.map((segment) => captions(segment, explanation)));
  }
}

function listItem({ name, state, metadata_bytes }, current, budgetBytes) {
  return {
    address: addressOf({ view: "programs", deployment: name }),
    current,
    content: [h("span.name", name), state === "live" ? meter(metadata_bytes, budgetBytes, "carried") : badge(state), h("span.number.muted", `${metadata_bytes} B`)],
  };
}

function summary({ name, state, tenant_mtu_bytes, delivered, waiting_for, stranded, warnings }, explanation, graph) {
  const link = (view, title) => h("a", { href: addressOf({ view, deployment: name }) }, title);
  return [
    heading(h("span.name", name), badge(state), link("fabric", "Routes"), link("rollouts", "Rollouts")),
    waiting_for && h("p.muted", `Waiting for ${waiting_for}.`),
    facts(
      ["Version", explanation.version],
      ["Tables", graph.tables.length],
      ["Segments", explanation.segments.length],
      ["Added bytes", [explanation.metadata_bytes, h("small", ` / ${explanation.budget_bytes}`)]],
      ["Lower bound", h("abbr", { title: `In this model: ${explanation.bound_model}` }, explanation.lower_bound_bytes)],
      ["Tenant MTU", number(tenant_mtu_bytes)],
      ["Delivered", number(delivered)],
    ),
    stranded.length + warnings.length > 0 && section("Warnings", [...stranded, ...warnings].map(reason)),
    section("The carried header, cut by cut", headerChart(explanation)),
  ];
}

function captions(segment, { segments }) {
  const { index, tables, sram_blocks, tcam_blocks, registers, hosts } = segment;
  const holds = [count(tables.length, "table"), `${sram_blocks} SRAM`, `${tcam_blocks} TCAM`, registers.length > 0 && count(registers.length, "register")];
  return {
    above: [
      h("b", `Segment ${index}`),
      h("span.muted", holds.filter(Boolean).join(" · ")),
      h("span.chips", hosts.map((host) => switchLink(host.switch, !(host.loaded && host.in_service) && "warn"))),
    ],
    below: index + 1 < segments.length && cutCaption(segment),
  };
}

function savings(explanation) {
  return table([
    { title: "Stop carrying", cell: ({ value }) => h("span.name", value.name) },
    { title: "Bits", kind: "number", cell: ({ value }) => value.bits },
    { title: "Bytes after", kind: "number", cell: (saving) => saving.metadata_bytes_after },
    { title: "How", kind: "wide", cell: ({ advice }) => advice },
  ], explanation.savings);
}
