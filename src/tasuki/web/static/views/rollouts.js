// A rollout as a timeline: the waves of switches, the flip, and the moment at which it was live.

import { addressOf, addressWith } from "../lib/address.js";
import { find, get } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { clock, duration } from "../lib/format.js";
import { badge, choiceLinks, empty, eventList, facts, heading, section } from "../lib/parts.js";
import { episodes, laterTimeline, legend, startOf, timeline, turnsOf } from "../figures/timeline.js";

const ROLLOUTS_SHOWN = 100;

const keyOf = ({ deployment, version }) => `${deployment}/${version}`;

export class RolloutsView {
  root = h("div.chooser");

  async load({ choices: { deployment, rollout: key } }) {
    const rollouts = ((await find(["rollouts"], { deployment, limit: ROLLOUTS_SHOWN })) ?? []).reverse();
    const rollout =
      rollouts.find((each) => keyOf(each) === key) ??
      rollouts.find(({ state }) => state === "rolling_out") ??
      rollouts[0];
    const events = rollout ? await get(["events"], { deployment: rollout.deployment }) : [];
    return { rollouts, rollout, events: events.filter(({ version }) => version === rollout.version) };
  }

  show({ rollouts, rollout, events }, { deployments, choices, nowS }) {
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
        choiceLinks(rollouts.map((each) => listItem(each, each === rollout))),
      ),
      h(
        "div.sheet",
        rollout
          ? details(rollout, latest?.waiting_for, events, nowS)
          : empty("No recent rollouts", "Each version that is acknowledged appears here, wave by wave."),
      ),
    );
  }
}

function listItem(rollout, current) {
  const { deployment, version, state, acknowledged_s, live_s } = rollout;
  return {
    address: addressWith({ rollout: keyOf(rollout) }),
    current,
    content: [
      h("span.name", deployment, h("span.muted", ` v${version}`)),
      state === "live" ? h("span.number.muted", duration(live_s - acknowledged_s)) : badge(state),
    ],
  };
}

function details(rollout, waitingFor, events, nowS) {
  const { deployment, version, state, author, acknowledged_s, live_s, waiting } = rollout;
  const link = (view, title) => h("a", { href: addressOf({ view, deployment }) }, title);
  const [own, ...later] = episodes(rollout);
  const switches = new Set([...turnsOf(own).map((turn) => turn.switch), ...waiting]);
  return [
    heading(
      h("span.name", deployment, h("span.muted", ` v${version}`)),
      badge(state),
      link("programs", "Program"),
      link("fabric", "Routes"),
    ),
    waitingFor && h("p.muted", `Waiting for ${waitingFor}.`),
    facts(
      ["Acknowledged", clock(acknowledged_s)],
      author && ["By", author],
      state !== "overtaken" && [
        live_s ? "Live after" : "So far",
        duration((live_s ?? nowS) - acknowledged_s),
      ],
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
