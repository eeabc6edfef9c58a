// The pieces that every view is made of.

import { addressOf, addressWith } from "./address.js";
import { h } from "./dom.js";
import { clock, count, number, sum, words } from "./format.js";

const MOST_NAMES_SHOWN = 12;

const TONES = new Map(
  Object.entries({
    live: "good",
    ready: "good",
    in_service: "good",
    rolling_out: "busy",
    reprogramming: "busy",
    draining: "warn",
    paused: "warn",
    detoured: "warn",
    degraded: "warn",
    blocked: "bad",
    stranded: "bad",
    down: "bad",
    stopped: "bad",
  }),
);

const EVENT_TONES = new Map(
  Object.entries({
    live: "good",
    detoured: "warn",
    restarted: "warn",
    stranded: "bad",
    rejected: "bad",
    guard_failed: "bad",
    packets_lost: "bad",
    register_writes_lost: "bad",
    counts_lost: "bad",
  }),
);

export const badge = (state) => h("span.badge", { class: TONES.get(state) }, words(state));

export const stateOf = ({ shown_state }) => shown_state;

/** A deployment that is stopped, or has yet to serve, is down too. Its state says so already. */
export const isAiling = ({ health, serving, stopped }) => health !== "healthy" && serving && !stopped;

export const healthBadge = (deployment) => isAiling(deployment) && badge(deployment.health);

export const healthLines = (deployment) =>
  isAiling(deployment) && deployment.health_reasons.map(({ message }) => h("p.muted", message));

/** As `tasuki status` has it: the live version, and then the latest if that is another. */
export const versionsOf = ({ version, live_version }) =>
  live_version === version ? `${version}` : `${live_version ?? "none"} → ${version}`;

/** Says which version `what` describes, unless it is the one that all packets meet. */
export function versionNote({ live_version }, version, what) {
  const live = live_version == null ? "No version is." : `Version ${live_version} is.`;
  return version > live_version && h("p.waits", `${what} version ${version}, which is not live yet. ${live}`);
}

export const section = (title, ...children) => h("section", h("h2", title), children);

export const heading = (title, ...beside) => h("div.heading", h("h1", title), beside);

export const field = (label, attributes) => h("label", label, h("input", attributes));

export const option = (value, title) => h("option", { value }, title);

/** Setting the same value again would close a list that the reader has open. */
export function setChoice(select, value) {
  if (select.value !== value) select.value = value;
}

export const empty = (title, ...advice) => h("div.empty", h("h2", title), h("p", advice));

export const deploymentLink = (name) =>
  h("a.name", { href: addressOf({ view: "programs", deployment: name }) }, name);

export const switchLink = (name, tone) =>
  h("a.chip", { href: addressOf({ view: "fabric", node: name }), class: tone }, name);

/** A long list folds. */
export function chips(all, mostShown = MOST_NAMES_SHOWN) {
  const [first, rest] = [all.slice(0, mostShown), all.slice(mostShown)];
  const folded =
    rest.length > 1 ? h("details", h("summary", `${rest.length} more`), h("span.chips", rest)) : rest;
  return h("span.chips", first, folded);
}

/** Each fact is `[label, value, tone]`. */
export function facts(...all) {
  return h(
    "dl.facts",
    all
      .filter(Boolean)
      .map(([label, value, tone]) => h("div", h("dt", label), h("dd", { class: tone }, value))),
  );
}

export function meter(used, limit, tone) {
  const width = limit ? Math.min(100, (100 * used) / limit) : 0;
  return h(
    "span.meter",
    { "aria-hidden": "true" },
    used > 0 && h("span", { class: tone, style: `width: ${width}%;` }),
  );
}

/** Each column is `{title, cell(row), kind}`, where a kind is a class such as `number` or `wide`. */
export function table(columns, rows) {
  return h(
    "table",
    h(
      "thead",
      h(
        "tr",
        columns.map(({ title, kind }) => h("th", { scope: "col", class: kind }, title)),
      ),
    ),
    h(
      "tbody",
      rows.map((row) =>
        h(
          "tr",
          columns.map(({ cell, kind }) => h("td", { class: kind }, cell(row))),
        ),
      ),
    ),
  );
}

/** The links of a list to choose from. Each item is `{address, current, content}`. */
export function choiceLinks(items) {
  return items.map(({ address, current, content }) =>
    h("a", { href: address, "aria-current": current && "true" }, content),
  );
}

export function reason({ code, message, needed, available, proven, subjects, remedy }) {
  const amounts = needed != null && available != null;
  return h(
    "div.reason",
    h("p", h("code.code", code), message),
    amounts &&
      h(
        "p.amounts",
        meter(Math.min(needed, available), Math.max(needed, available)),
        `needs ${number(needed)}, has ${number(available)}`,
      ),
    subjects.length > 0 && chips(subjects.map((subject) => h("span.chip", subject))),
    remedy && h("p.remedy", remedy),
    proven && h("p.muted", "Proven: more time would not find a way."),
  );
}

/** The latest first. */
export function eventList(events, { named = true } = {}) {
  if (!events.length) return h("p.muted", "Nothing has happened yet.");
  return h(
    "ol.events",
    runsOf(events)
      .reverse()
      .map((run) => eventLine(run, named)),
  );
}

/** A wave makes one event for each of its switches, and those are shown as one line. */
function runsOf(events) {
  const runs = [];
  for (const event of events) {
    const last = runs.at(-1)?.[0];
    const alike =
      last?.kind === event.kind && last.deployment === event.deployment && event.switches.length === 1;
    if (alike) runs.at(-1).push(event);
    else runs.push([event]);
  }
  return runs;
}

function eventLine(run, named) {
  const { at_s, kind, deployment, message, author, is_of_deleted } = run.at(-1);
  const subject = is_of_deleted ? h("span.muted", `${deployment} (deleted)`) : deploymentLink(deployment);
  return h(
    "li",
    { class: EVENT_TONES.get(kind) },
    h("time", clock(at_s)),
    h(
      "span",
      named && deployment && [subject, " "],
      message,
      run.length > 1 && h("span.muted", ` And ${count(run.length - 1, "other")}.`),
      author && h("span.muted", ` (${author})`),
    ),
  );
}

const namedIn = (choices) => choices.deployment || choices.first;

/** The deployment that the address names, and the first only if it names none. */
export const chosenDeployment = ({ deployments, choices }) =>
  namedIn(choices) ? deployments.find(({ name }) => name === namedIn(choices)) : deployments[0];

/** Notes in the address which deployment came first, so that no other takes its place. Tabs do not pass it on. */
export function stayOn(deployment, { choices }) {
  if (deployment && !namedIn(choices)) history.replaceState(null, "", addressWith({ first: deployment.name }));
}

export const noSuchDeployment = () => empty("No such deployment", "It may have been deleted.");

/** What stands in the place of a `chosenDeployment` that does not exist. */
export const noneChosen = ({ choices }) => (namedIn(choices) ? noSuchDeployment() : noDeployments());

export const noDeployments = () =>
  empty(
    "Nothing is deployed yet",
    "Deploy a program with ",
    h("code", "tasuki apply FILE"),
    ", and it will appear here.",
  );

/** Rows for `facts`: the digests that these deployments lost, the age of their oldest counts, and any gaps. */
export function factsOfCounts(deployments) {
  const ageS = Math.max(0, ...deployments.map((each) => each.counts_age_s ?? Infinity));
  const isStale = deployments.some((each) => each.stale_counts_s);
  const age = ["Age of counts", ageS < Infinity ? `${Math.ceil(ageS)} s` : "unknown", isStale && "bad"];
  const hasGaps = deployments.some((each) => each.count_gaps);
  const lostDigests = sum(deployments.flatMap((each) => Object.values(each.lost_digests)));
  return [
    lostDigests > 0 && ["Lost digests", number(lostDigests), "bad"],
    age,
    hasGaps && ["Uncounted after a crash or restore", "unknown", "bad"],
  ].filter(Boolean);
}
