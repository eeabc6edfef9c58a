// The map, its controls and its legend.

import { choose } from "../lib/address.js";
import { find, get } from "../lib/api.js";
import { h, patch, svg } from "../lib/dom.js";
import { RESOURCES, groupBy, number, words } from "../lib/format.js";
import {
  badge,
  empty,
  eventList,
  noDeployments,
  noSuchDeployment,
  option,
  section,
  setChoice,
} from "../lib/parts.js";
import { FabricMap, LOAD_LEVELS, MARKS } from "../map/map.js";
import { nodePanel, overviewPanel, pairOf, routesPanel, useTable } from "../map/panel.js";
import { stressLayout } from "../map/stress.js";
import { isTiered, tierLayout } from "../map/tiers.js";
import { Topology, walksOf } from "../map/topology.js";

const LEVELS = 5;
const MOST_DEPLOYMENTS_ROUTED = 16;
const EVENTS_SHOWN = 100;
// A stage counts as used once it holds one table, so stages would make nearly every host look full.
const FILLING = Object.keys(RESOURCES).filter((resource) => resource !== "stages");
const NO_STATUS = { states: {}, blocked: [], broken_links: [], drained_links: [], loads: [], used: {} };

export class FabricView {
  #fabric = null;
  #drawn = null;
  #states = new Map();
  #used = new Map();
  #map = new FabricMap({ describe: (name) => this.#describe(name), select: (node) => choose({ node }) });
  #search = h("input", {
    id: "search",
    type: "search",
    list: "node-names",
    placeholder: "Find a node  /",
    "aria-label": "Find a node",
  });
  #names = h("datalist", { id: "node-names" });
  #routes = h("select");
  #shade = h(
    "select",
    option("", "Fullest resource"),
    Object.entries(RESOURCES).map(([name, title]) => option(name, title)),
  );
  #layout = h(
    "select",
    option("", "Automatic"),
    option("tiers", "By domain and tier"),
    option("graph", "By distance"),
  );
  #fabricControls = h("span.controls", h("label", "Shade", this.#shade), h("label", "Layout", this.#layout));
  #legend = h("div.legend");
  #panel = h("aside.panel", { "aria-label": "Details" });
  #blank = h("div.blank");

  constructor() {
    const toolbar = h(
      "div.toolbar",
      this.#search,
      this.#names,
      h("label", "Routes", this.#routes),
      this.#fabricControls,
    );
    this.root = h(
      "div.fabric",
      h("div.stage", toolbar, this.#blank, this.#map.root, this.#legend),
      this.#panel,
    );
    this.#search.addEventListener("change", () => this.#find(this.#search.value.trim().toLowerCase()));
    this.#routes.addEventListener("change", () => {
      choose({
        deployment: null,
        tenant: null,
        pair: null,
        node: null,
        ...Object.fromEntries(new URLSearchParams(this.#routes.value)),
      });
    });
    this.#shade.addEventListener("change", () => choose({ shade: this.#shade.value }));
    this.#layout.addEventListener("change", () => choose({ layout: this.#layout.value }));
  }

  async load({ cluster, deployments, choices }) {
    const wanted = deployments.filter(({ name, tenant }) =>
      choices.deployment ? name === choices.deployment : !cluster || tenant === choices.tenant,
    );
    const [status, events, ...routed] = await Promise.all([
      cluster ? get(["fabric", "status"]) : NO_STATUS,
      get(["events"], { limit: EVENTS_SHOWN }),
      ...wanted.slice(0, MOST_DEPLOYMENTS_ROUTED).map(loadRoutes),
    ]);
    const { key, topology } = cluster ? await this.#loadFabric(status) : crossedBy(routed);
    const node = topology.nodes.get(choices.node);
    const detail = node?.limits ? await get(["switches", node.name]) : null;
    const maintenance = status.drained_links.length ? await get(["maintenance"]) : [];
    const unrouted = wanted.length - routed.length;
    return { status, maintenance, events, routed, unrouted, key, topology, node, detail };
  }

  async #loadFabric({ nodes, links, revision }) {
    const key = `${nodes} ${links} ${revision}`;
    if (this.#fabric?.key !== key) this.#fabric = { key, topology: Topology.ofFabric(await get(["fabric"])) };
    return this.#fabric;
  }

  show(loaded, context) {
    const { status, routed, topology } = loaded;
    const { choices, cluster, deployments } = context;
    this.#states = new Map([
      ...status.blocked.map((name) => [name, "blocked"]),
      ...Object.entries(status.states),
    ]);
    this.#used = new Map(Object.entries(status.used));
    this.#showControls(context);
    patch(this.#panel, this.#details(loaded, context));
    patch(
      this.#legend,
      legend(this.#states, status, { withStates: Boolean(cluster), withRoutes: routed.length > 0 }),
    );
    patch(
      this.#blank,
      !topology.nodes.size &&
        (deployments.length
          ? empty("No routes yet", "They appear when a version goes live.")
          : noDeployments()),
    );
    this.#map.root.hidden = this.#legend.hidden = !topology.nodes.size;
    if (!topology.nodes.size) return;
    this.#draw(loaded, cluster ? choices.layout : "graph");
    const resources = Object.hasOwn(RESOURCES, choices.shade) ? [choices.shade] : FILLING;
    this.#map.paint({
      lookOf: (node) => ({ state: this.#states.get(node.name), level: this.#level(node, resources) }),
      walks: routed
        .flatMap(({ walks }) => walks)
        .filter((walk) => !choices.pair || pairOf(walk) === choices.pair),
      loads: status.loads,
      brokenLinks: status.broken_links.map(({ a, b }) => [a, b]),
      drainedLinks: status.drained_links.map(({ a, b }) => [a, b]),
      selected: choices.node,
    });
  }

  #draw({ key, topology }, kind) {
    if (this.#drawn === `${key} ${kind}`) return;
    this.#drawn = `${key} ${kind}`;
    const layOut = (kind ? kind === "tiers" : isTiered(topology)) ? tierLayout : stressLayout;
    this.#map.draw(topology, layOut(topology, this.#map.aspect));
    this.#names.replaceChildren(...[...topology.nodes.keys()].map((name) => option(name)));
  }

  #showControls({ cluster, deployments, choices: { deployment, tenant, shade, layout } }) {
    const value = (choice) => new URLSearchParams(choice).toString();
    const groups = [...groupBy(deployments, (each) => each.tenant)].map(([owner, owned]) => {
      const options = owned.map(({ name }) => option(value({ deployment: name }), name));
      return owner && cluster
        ? h("optgroup", { label: owner }, option(value({ tenant: owner }), `All of ${owner}`), options)
        : options;
    });
    patch(this.#routes, option("", cluster ? "None" : "All of yours"), groups);
    setChoice(this.#routes, value(deployment ? { deployment } : tenant ? { tenant } : {}));
    setChoice(this.#shade, shade ?? "");
    setChoice(this.#layout, layout ?? "");
    this.#fabricControls.hidden = !cluster;
  }

  #details(loaded, context) {
    const { node, detail, routed, events } = loaded;
    const { cluster, caller, choices } = context;
    if (node) return nodePanel(node, cluster && this.#stateOf(node), detail);
    if (choices.deployment && !routed.length) return noSuchDeployment();
    if (cluster && !routed.length) return overviewPanel(loaded, context);
    const routes = routesPanel(choices.deployment ?? choices.tenant ?? caller.name, routed, choices);
    const left = loaded.unrouted > 0 && h("p.muted", `And ${loaded.unrouted} more, which are not on the map.`);
    return [routes, left, section("Latest events", eventList(events))];
  }

  #stateOf({ name }) {
    return this.#states.get(name) ?? "in_service";
  }

  #level({ name, limits }, resources) {
    const used = this.#used.get(name);
    if (!used) return 0;
    const fullest = Math.max(...resources.map((resource) => (used[resource] ?? 0) / (limits[resource] || 1)));
    return Math.min(LEVELS, Math.ceil(LEVELS * fullest));
  }

  #describe(name) {
    const node = this.#map.topology.nodes.get(name);
    const used = this.#used.get(name) ?? {};
    const uses =
      node.limits &&
      Object.entries(node.limits).map(([resource, limit]) => [
        resource,
        { used: used[resource] ?? 0, limit },
      ]);
    return [
      h("p.line", h("b.name", name), node.domain != null && badge(this.#stateOf(node))),
      uses && useTable(Object.fromEntries(uses)),
    ];
  }

  #find(text) {
    const names = [...(this.#map.topology?.nodes.keys() ?? [])];
    const node =
      names.find((name) => name.toLowerCase() === text) ??
      names.find((name) => name.toLowerCase().includes(text));
    this.#search.setCustomValidity(node ? "" : "No node has such a name.");
    if (this.#search.reportValidity()) choose({ node: text && node });
  }
}

async function loadRoutes(deployment) {
  const routes = await find(["deployments", deployment.name, "routes"]);
  const { version, detoured } = routes ?? {};
  return { deployment, version, detoured, walks: routes ? walksOf(routes) : [] };
}

function crossedBy(routed) {
  const walks = routed.flatMap((each) => each.walks);
  return { key: JSON.stringify(walks.map(({ nodes }) => nodes)), topology: Topology.ofWalks(walks) };
}

function legend(states, { broken_links, drained_links }, { withStates, withRoutes }) {
  const key = (width, ...shapes) =>
    svg("svg.key", { viewBox: `-6 -6 ${width} 12`, width, height: 12, "aria-hidden": "true" }, shapes);
  const box = (kind, x = 0) =>
    svg("rect", { class: kind, x: x - 5.5, y: -5.5, width: 11, height: 11, rx: 2 });
  const line = (kind) => key(22, svg(`path.${kind}`, { d: "M-5 0h20" }));
  const counts = groupBy(states.values(), (state) => state);
  const levels = Array.from({ length: LEVELS + 1 }, (_, level) => box(`node level-${level}`, 12 * level));
  return [
    withStates && h("span", "empty", key(12 * levels.length, levels), "full"),
    h("span", key(12, svg("circle.node.level-0", { r: 4.2 })), "endpoint"),
    withStates &&
      Object.entries(MARKS).map(([state, mark]) =>
        h(
          "span",
          key(12, box(`node ${state}`), svg(`path.mark.${state}`, { d: `M0 0${mark}` })),
          words(state),
          counts.has(state) && h("b", number(counts.get(state).length)),
        ),
      ),
    broken_links.length > 0 && h("span", line("broken"), "broken link"),
    drained_links.length > 0 && h("span", line("under-maintenance"), "link under maintenance"),
    withStates &&
      !withRoutes &&
      h(
        "span",
        "link reserved or used",
        LOAD_LEVELS.map((least, level) => [line(`load.load-${level}`), `over ${100 * least}%`]),
      ),
    withRoutes && [
      h("span", line("carrying"), "route"),
      h("span", line("backup"), "backup"),
      h("span", key(12, box("host"), svg("text.segment", 0)), "segment"),
    ],
  ];
}
