// One deployment: what it adds to a packet, how it is cut, and where its segments run.

import { addressOf } from "../lib/address.js";
import { h, patch } from "../lib/dom.js";
import { count, number } from "../lib/format.js";
import { LastAnswer } from "../lib/last-answer.js";
import {
  badge,
  choiceLinks,
  chosenDeployment,
  facts,
  factsOfCounts,
  heading,
  healthBadge,
  healthLines,
  meter,
  noneChosen,
  reason,
  section,
  stateOf,
  stayOn,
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
  #latest = new LastAnswer();
  #serving = new LastAnswer();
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
    if (!deployment) return {};
    const servingVersion = deployment.reachable_version ?? deployment.live_version;
    const isBehind = servingVersion != null && servingVersion < deployment.version;
    const [explanation, serving] = await Promise.all([
      explanationOf(deployment, this.#latest),
      isBehind && explanationOf(deployment, this.#serving, servingVersion),
    ]);
    const graph = explanation && (await this.#graphOf(deployment, explanation));
    return { deployment, explanation, serving, graph };
  }

  /** The graph waits for a solver's turn. It is asked for once for each split, and the rest is shown meanwhile. */
  #graphOf({ name, acknowledged_s }, { segments }) {
    const split = [name, acknowledged_s, segments.map(({ tables }) => tables)];
    const patience = new Promise((resolve) => setTimeout(resolve, GRAPH_PATIENCE_MS));
    return Promise.race([this.#graphs.ask(split, ["deployments", name, "graph"]), patience]);
  }

  show({ deployment, explanation, serving, graph }, context) {
    const { deployments } = context;
    stayOn(deployment, context);
    patch(
      this.#list,
      choiceLinks(deployments.map((each) => listItem(each, each === deployment, explanation?.budget_bytes))),
    );
    patch(this.#above, explanation ? summary(deployment, explanation, serving) : noneChosen(context));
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

function explanationOf({ name, acknowledged_s, state, hosts, lost_copies }, answers, version) {
  const period = Math.floor(performance.now() / EXPLANATION_LASTS_MS);
  const basis = [name, version, acknowledged_s, state, hosts, lost_copies, period];
  return answers.ask(basis, ["deployments", name, "explanation"], { version });
}

function listItem(deployment, current, budgetBytes) {
  const [{ name, metadata_bytes }, state] = [deployment, stateOf(deployment)];
  return {
    address: addressOf({ view: "programs", deployment: name }),
    current,
    content: [
      h("span.name", name),
      healthBadge(deployment) ||
        (state === "live" ? meter(metadata_bytes, budgetBytes, "carried") : badge(state)),
      h("span.number.muted", `${metadata_bytes} B`),
    ],
  };
}

function summary(deployment, explanation, serving) {
  const { name, tenant_mtu_bytes, delivered, waiting_for, stranded, warnings } = deployment;
  const state = stateOf(deployment);
  const link = (view, title) => h("a", { href: addressOf({ view, deployment: name }) }, title);
  return [
    heading(
      h("span.name", name),
      badge(state),
      healthBadge(deployment),
      link("fabric", "Routes"),
      link("rollouts", "Rollouts"),
    ),
    healthLines(deployment),
    waiting_for && h("p.muted", `Waiting for ${waiting_for}.`),
    serving && section(`Version ${serving.version} serves on`, hostList(serving)),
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

function hostChips(hosts) {
  return h(
    "span.chips",
    hosts.map((host) => switchLink(host.switch, !(host.loaded && host.in_service) && "warn")),
  );
}

function hostList({ segments }) {
  return table(
    [
      { title: "Segment", kind: "number", cell: ({ index }) => index },
      { title: "Tables", kind: "number", cell: ({ tables }) => tables.length },
      { title: "Switches", kind: "wide", cell: ({ hosts }) => hostChips(hosts) },
    ],
    segments,
  );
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
      hostChips(hosts),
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
