// One deployment: what it adds to a packet, how it is cut, and where its segments run.

import { addressOf } from "../lib/address.js";
import { find } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { count, number } from "../lib/format.js";
import {
  badge,
  choiceLinks,
  chosenDeployment,
  facts,
  factsOfCounts,
  heading,
  meter,
  noneChosen,
  reason,
  section,
  stateOf,
  switchLink,
  table,
  versionNote,
  versionsOf,
} from "../lib/parts.js";
import { ProgramGraph } from "../figures/graph.js";
import { cutCaption, headerChart } from "../figures/header.js";

// An explanation is read from the store, and only its hosts change between versions.
const EXPLANATION_LASTS_MS = 5000;
const GRAPH_PATIENCE_MS = 250;

export class ProgramsView {
  #explanations = new LastAnswer();
  #graphs = new LastAnswer();
  #graph = new ProgramGraph();
  #list = h("nav", { "aria-label": "Deployments" });
  #above = h("div");
  #below = h("div");
  #awaited = h("p.muted", "Waiting for the orchestrator to work out the graph.");
  #graphSection = section("Tables, by segment", this.#awaited, this.#graph.root);

  root = h("div.chooser", this.#list, h("div.sheet", this.#above, this.#graphSection, this.#below));

  async load(context) {
    const deployment = chosenDeployment(context);
    const explanation = deployment && (await this.#explanationOf(deployment));
    return { deployment, explanation, graph: explanation && (await this.#graphOf(deployment, explanation)) };
  }

  #explanationOf({ name, acknowledged_s, state, hosts }) {
    const period = Math.floor(performance.now() / EXPLANATION_LASTS_MS);
    return this.#explanations.ask(
      [name, acknowledged_s, state, hosts, period],
      ["deployments", name, "explanation"],
    );
  }

  /** The graph waits for a solver's turn. It is asked for once for each split, and the rest is shown meanwhile. */
  #graphOf({ name, acknowledged_s }, { segments }) {
    const split = [name, acknowledged_s, segments.map(({ tables }) => tables)];
    const patience = new Promise((resolve) => setTimeout(resolve, GRAPH_PATIENCE_MS));
    return Promise.race([this.#graphs.ask(split, ["deployments", name, "graph"]), patience]);
  }

  show({ deployment, explanation, graph }, context) {
    const { deployments } = context;
    patch(
      this.#list,
      choiceLinks(deployments.map((each) => listItem(each, each === deployment, explanation?.budget_bytes))),
    );
    patch(this.#above, explanation ? summary(deployment, explanation) : noneChosen(context));
    patch(
      this.#below,
      explanation?.savings.length > 0 && section("What would save bytes", savings(explanation)),
    );
    this.#graphSection.hidden = !explanation;
    this.#graph.root.hidden = !graph;
    this.#awaited.hidden = Boolean(graph);
    if (graph)
      this.#graph.show(
        graph,
        explanation.segments.map((segment) => captions(segment, explanation)),
      );
  }
}

/** Keeps the last answer for as long as the question's key stays the same. A failure is not kept. */
class LastAnswer {
  #last = null;

  ask(key, parts) {
    const text = JSON.stringify(key);
    if (this.#last?.text !== text) {
      const asked = (this.#last = { text, answer: find(parts) });
      asked.answer.catch(() => (asked.text = null));
    }
    return this.#last.answer;
  }
}

function listItem(deployment, current, budgetBytes) {
  const [{ name, metadata_bytes }, state] = [deployment, stateOf(deployment)];
  return {
    address: addressOf({ view: "programs", deployment: name }),
    current,
    content: [
      h("span.name", name),
      state === "live" ? meter(metadata_bytes, budgetBytes, "carried") : badge(state),
      h("span.number.muted", `${metadata_bytes} B`),
    ],
  };
}

function summary(deployment, explanation) {
  const { name, tenant_mtu_bytes, delivered, waiting_for, stranded, warnings } = deployment;
  const state = stateOf(deployment);
  const link = (view, title) => h("a", { href: addressOf({ view, deployment: name }) }, title);
  return [
    heading(h("span.name", name), badge(state), link("fabric", "Routes"), link("rollouts", "Rollouts")),
    waiting_for && h("p.muted", `Waiting for ${waiting_for}.`),
    versionNote(deployment, explanation.version, "The segments and bytes below are of"),
    facts(
      ["Version", versionsOf(deployment)],
      ["Tables", explanation.tables.length],
      ["Segments", explanation.segments.length],
      ["Added bytes", [explanation.metadata_bytes, h("small", ` / ${explanation.budget_bytes}`)]],
      ["Tenant MTU", number(tenant_mtu_bytes)],
      ["Delivered", number(delivered)],
      ...factsOfCounts([deployment]),
    ),
    stranded.length + warnings.length > 0 && section("Warnings", [...stranded, ...warnings].map(reason)),
    section("The carried header, cut by cut", headerChart(explanation)),
  ];
}

function captions(segment, { segments }) {
  const { index, tables, sram_blocks, tcam_blocks, registers, hosts } = segment;
  const holds = [
    count(tables.length, "table"),
    `${sram_blocks} SRAM`,
    `${tcam_blocks} TCAM`,
    registers.length > 0 && count(registers.length, "register"),
  ];
  return {
    above: [
      h("b", `Segment ${index}`),
      h("span.muted", holds.filter(Boolean).join(" · ")),
      h(
        "span.chips",
        hosts.map((host) => switchLink(host.switch, !(host.loaded && host.in_service) && "warn")),
      ),
    ],
    below: index + 1 < segments.length && cutCaption(segment),
  };
}

function savings(explanation) {
  return table(
    [
      { title: "Stop carrying", cell: ({ value }) => h("span.name", value.name) },
      { title: "Bits", kind: "number", cell: ({ value }) => value.bits },
      { title: "Bytes after", kind: "number", cell: (saving) => saving.metadata_bytes_after },
      { title: "How", kind: "wide", cell: ({ advice }) => advice },
    ],
    explanation.savings,
  );
}
