// What is said beside the map: of one node, of the chosen routes, or of the whole fabric.

import { addressOf, addressWith } from "../lib/address.js";
import { h } from "../lib/dom.js";
import { RESOURCES, count, groupBy, number, percent, sum } from "../lib/format.js";
import {
  badge,
  chips,
  deploymentLink,
  eventList,
  facts,
  healthBadge,
  healthLines,
  isAiling,
  meter,
  reason,
  section,
  stateOf,
  versionNote,
  versionsOf,
} from "../lib/parts.js";

const STAGE_RESOURCES = ["table_slots", "sram_blocks", "tcam_blocks", "registers"];

const nodeLink = (name, tone) => h("a.chip", { href: addressWith({ node: name }), class: tone }, name);

const closable = (cleared, ...title) =>
  h(
    "div.heading",
    title,
    h("a.close", { href: addressWith(cleared), "aria-label": "Close", title: "Close" }, "×"),
  );

/** `uses` has `{used, limit}` by resource. */
export function useTable(uses) {
  return h(
    "div.uses",
    Object.entries(RESOURCES).map(([resource, title]) => {
      const { used, limit } = uses[resource];
      return [
        h("span", title),
        meter(used, limit),
        h("span.number", number(used), h("span.muted", ` / ${number(limit)}`)),
      ];
    }),
  );
}

/** `detail` is null for an endpoint, and for a tenant, who may not see what else a switch holds. */
export function nodePanel(node, state, detail) {
  return [
    closable({ node: null }, h("h1.name", node.name), state && badge(state)),
    !detail && h("p.muted", node.isEndpoint ? "An endpoint: a rack of hosts." : "A switch on your routes."),
    detail && switchSections(detail),
    section(count(node.neighbours.length, "link"), chips(node.neighbours.map(({ name }) => nodeLink(name)))),
  ];
}

function switchSections({
  model,
  domain,
  p4runtime,
  device_id,
  reprogram_count,
  resources,
  stages,
  deployments,
  blocked,
}) {
  const guests = deployments.map((name) =>
    h("a.chip", { href: addressWith({ deployment: name, tenant: null, pair: null }) }, name),
  );
  return [
    h(
      "p.muted",
      `${model} in ${domain}, reprogrammed ${count(reprogram_count, "time")}.`,
      h("br"),
      `P4Runtime ${p4runtime}, device ${device_id}.`,
    ),
    blocked.length > 0 && section("Why it cannot be drained", blocked.map(reason)),
    section("Use against limits", useTable(resources)),
    section("Stage by stage", stageChart(stages)),
    section("Segments of", guests.length ? chips(guests) : h("p.muted", "No deployment.")),
  ];
}

function stageChart(stages) {
  const column = (resource, { used, limit }, stage) =>
    h(
      "span.column",
      { title: `Stage ${stage}: ${used} of ${limit} ${RESOURCES[resource]}` },
      h("span", { style: `height: ${limit && (100 * used) / limit}%;` }),
    );
  return h(
    "div.stages",
    STAGE_RESOURCES.map((resource) => [
      h("span", RESOURCES[resource]),
      h(
        "span.columns",
        stages.map((stage, index) => column(resource, stage[resource], index)),
      ),
    ]),
  );
}

export const pairOf = ({ from, to }) => `${from}-${to}`;

/** Each of `routed` is `{deployment, version, detoured, walks}`. */
export function routesPanel(title, routed, { pair, deployment, tenant }) {
  const heading = h("h1.name", title);
  return [
    deployment || tenant
      ? closable({ deployment: null, tenant: null, pair: null }, heading)
      : h("div.heading", heading),
    routed.map((each) => (deployment ? pairSections(each, pair) : summaryLine(each))),
  ];
}

function badges({ deployment, detoured }) {
  return [badge(stateOf(deployment)), healthBadge(deployment), detoured && badge("detoured")];
}

function summaryLine(routed) {
  const { name } = routed.deployment;
  const link = h("a.name", { href: addressWith({ deployment: name, tenant: null }) }, name);
  return [h("p.line", link, badges(routed)), healthLines(routed.deployment)];
}

function pairSections(routed, chosenPair) {
  const { name, version, segments, metadata_bytes, stranded, waiting_for } = routed.deployment;
  return [
    h(
      "p.line",
      badges(routed),
      h("a", { href: addressOf({ view: "programs", deployment: name }) }, "Program"),
      h("a", { href: addressOf({ view: "rollouts", deployment: name }) }, "Rollouts"),
    ),
    healthLines(routed.deployment),
    waiting_for && h("p.muted", `Waiting for ${waiting_for}.`),
    versionNote(routed.deployment, version, "The segments and bytes are of"),
    facts(["Version", versionsOf(routed.deployment)], ["Segments", segments], ["Added bytes", metadata_bytes]),
    stranded.length > 0 && section("No path", stranded.map(reason)),
    section(
      routed.version ? `Routes of version ${routed.version}` : "Routes",
      routed.walks.length
        ? [...groupBy(routed.walks, pairOf)].map(([pair, walks]) =>
            pairLines(pair, walks, pair === chosenPair),
          )
        : h("p.muted", "None yet."),
    ),
  ];
}

function pairLines(pair, walks, current) {
  const carrying = walks.filter(({ share }) => share);
  const { from, to } = walks[0];
  const hop = ({ runs }, name, index) => {
    const here = runs.flatMap((at, segment) => (at === index ? [segment] : []));
    return h(
      "a",
      { href: addressWith({ node: name }), class: here.length > 0 && "runs" },
      name,
      here.length > 0 && h("sup", here.join(",")),
    );
  };
  return h(
    "div.pair",
    h(
      "a",
      { href: addressWith({ pair: current ? null : pair }), "aria-current": current && "true" },
      `Port ${from} → ${to}`,
      h(
        "span.muted",
        `${count(carrying.length, "route")}, ${count(walks.length - carrying.length, "backup")}`,
      ),
    ),
    (current ? walks : carrying).map((walk) =>
      h(
        "p.path",
        h("b", walk.share ? percent(walk.share) : "backup"),
        walk.path.map((name, index) => [index ? " › " : " ", hop(walk, name, index)]),
      ),
    ),
  );
}

export function overviewPanel({ status, maintenance, events }, { cluster, deployments }) {
  const [total, serving] = [sum(Object.values(cluster.switches)), cluster.switches.in_service];
  const unsettled = deployments.filter((each) => stateOf(each) !== "live");
  const ailing = deployments.filter(isAiling);
  const widest = Math.max(0, ...deployments.map(({ metadata_bytes }) => metadata_bytes));
  const down = Object.keys(status.states).filter((name) => status.states[name] === "down");
  const names = (title, all) =>
    all.length > 0 && section(title, chips(all.map((name) => nodeLink(name, "bad"))));
  return [
    facts(
      ["In service", [number(serving), h("small", ` / ${number(total)}`)]],
      ["Live", [deployments.length - unsettled.length, h("small", ` / ${deployments.length}`)]],
      ["Most bytes", [widest, h("small", ` / ${cluster.budget_bytes}`)]],
    ),
    names("Down", down),
    names("Cannot be drained", status.blocked),
    status.broken_links.length > 0 &&
      section(
        "Broken links",
        chips(status.broken_links.map(({ a, b }) => h("span.chip.bad", `${a} – ${b}`))),
      ),
    status.drained_links.length > 0 && section("Links under maintenance", maintenance.map(linkLines)),
    unsettled.length > 0 && section("Not fully live", unsettled.map(unsettledLines)),
    ailing.length > 0 && section("Not healthy", ailing.map(ailingLines)),
    section("Latest events", eventList(events)),
  ];
}

/** A request's links are drained all together, or not at all. */
function linkLines({ links, drained_links, links_blocked }) {
  const state = drained_links.length ? "drained" : links_blocked.length ? "blocked" : "draining";
  return links.map(({ a, b }) =>
    h("p.line", h("a.name", { href: addressOf({ view: "maintenance" }) }, `${a} – ${b}`), badge(state)),
  );
}

function ailingLines(deployment) {
  return [h("p.line", deploymentLink(deployment.name), healthBadge(deployment)), healthLines(deployment)];
}

function unsettledLines(deployment) {
  return h(
    "p.line",
    deploymentLink(deployment.name),
    h("span.muted", `version ${versionsOf(deployment)}`),
    badge(stateOf(deployment)),
    healthBadge(deployment),
  );
}
