// A rollout as a timeline: the waves of switches, the flip, and the moment at which it was live.

import { addressOf, addressWith } from "../lib/address.js";
import { find, get } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { clock, duration } from "../lib/format.js";
import {
  badge,
  choiceLinks,
  empty,
  eventList,
  facts,
  heading,
  noSuchDeployment,
  section,
} from "../lib/parts.js";
import { episodes, laterTimeline, legend, startOf, timeline, tookS, turnsOf } from "../figures/timeline.js";

const ROLLOUTS_SHOWN = 100;

const keyOf = ({ deployment, version }) => `${deployment}/${version}`;

/** A version that went live is called so only while it serves. */
function stateOf({ state, serves, version }, deployment) {
  const isWanted = version >= deployment?.live_version && state !== "overtaken";
  if (isWanted && deployment.stopped) return "stopped";
  if (state !== "live" || serves) return state;
  return isWanted ? "rolling_out" : "replaced";
}

export class RolloutsView {
  root = h("div.chooser");

  async load({ choices: { deployment, rollout: key } }) {
    const found = await find(["rollouts"], { deployment, limit: ROLLOUTS_SHOWN });
    const rollouts = (found ?? []).reverse();
    const rollout = key
      ? rollouts.find((each) => keyOf(each) === key)
      : (rollouts.find(({ state }) => state === "rolling_out") ?? rollouts[0]);
    const query = { deployment: rollout?.deployment, version: rollout?.version };
    const events = rollout ? await get(["events"], query) : [];
    return { exists: found != null, rollouts, rollout, events: events.filter((each) => !each.is_of_deleted) };
  }

  show({ exists, rollouts, rollout, events }, { deployments, choices, nowS }) {
    const byName = new Map(deployments.map((each) => [each.name, each]));
    const shownState = (each) => stateOf(each, byName.get(each.deployment));
    const absence = choices.rollout
      ? empty("No such rollout", "It may be too old, or its deployment may have been deleted.")
      : empty("No recent rollouts", "Each version that is acknowledged appears here, wave by wave.");
    const everyone =
      choices.deployment && h("a.all", { href: addressOf({ view: "rollouts" }) }, "← All deployments");
    const latest = deployments.find(
      ({ name, version }) => name === rollout?.deployment && version === rollout.version,
    );
    patch(
      this.root,
      h(
        "nav",
        { "aria-label": "Rollouts" },
        everyone,
        choiceLinks(rollouts.map((each) => listItem(each, shownState(each), each === rollout))),
      ),
      h(
        "div.sheet",
        rollout && details(rollout, shownState(rollout), latest?.waiting_for, events, nowS),
        !rollout && (exists ? absence : noSuchDeployment()),
      ),
    );
  }
}

function listItem(rollout, state, current) {
  const { deployment, version } = rollout;
  return {
    address: addressWith({ rollout: keyOf(rollout) }),
    current,
    content: [
      h("span.name", deployment, h("span.muted", ` v${version}`)),
      state === "replaced" ? h("span.number.muted", duration(tookS(rollout))) : badge(state),
    ],
  };
}

function details(rollout, shownState, waitingFor, events, nowS) {
  const { deployment, version, state, author, acknowledged_s, live_s, waiting } = rollout;
  const link = (view, title) => h("a", { href: addressOf({ view, deployment }) }, title);
  const [own, ...later] = episodes(rollout);
  const switches = new Set([...turnsOf(own).map((turn) => turn.switch), ...waiting]);
  return [
    heading(
      h("span.name", deployment, h("span.muted", ` v${version}`)),
      badge(shownState),
      link("programs", "Program"),
      link("fabric", "Routes"),
    ),
    waitingFor && h("p.muted", `Waiting for ${waitingFor}.`),
    facts(
      ["Acknowledged", clock(acknowledged_s)],
      author && ["By", author],
      state !== "overtaken" && [live_s ? "Live after" : "So far", duration(tookS(rollout, nowS))],
      ["Waves", own.length],
      ["Switches", switches.size],
    ),
    section(
      "Timeline",
      timeline(rollout, own, nowS),
      legend(),
      own.length + waiting.length === 0 && h("p.muted", "No switch had to be reprogrammed for this version."),
    ),
    later.map((some) =>
      section(
        `Later, at ${clock(startOf(some[0]))}: its copies are moved or loaded again`,
        laterTimeline(some, nowS),
      ),
    ),
    section("Events", eventList(events, { named: false })),
  ];
}
