// A rollout as a timeline: the waves of switches, the flip, and the moment at which it was live.

import { addressOf, addressWith } from "../lib/address.js";
import { find, get } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { clock, count, duration } from "../lib/format.js";
import { badge, choiceLinks, empty, eventList, facts, heading, section, switchLink } from "../lib/parts.js";

const MOST_TICKS = 8;
const MARGIN_SHARE = 0.04;
const ROLLOUTS_SHOWN = 100;

const keyOf = ({ deployment, version }) => `${deployment}/${version}`;
const turnsOf = ({ waves }) => waves.flatMap(({ switches }) => switches);

export class RolloutsView {
  root = h("div.chooser");

  async load({ choices: { deployment, rollout: key } }) {
    const rollouts = ((await find(["rollouts"], { deployment, limit: ROLLOUTS_SHOWN })) ?? []).reverse();
    const rollout = rollouts.find((each) => keyOf(each) === key) ?? rollouts.find(({ state }) => state === "rolling_out") ?? rollouts[0];
    const events = rollout ? await get(["events"], { deployment: rollout.deployment }) : [];
    return { rollouts, rollout, events: events.filter(({ version }) => version === rollout.version) };
  }

  show({ rollouts, rollout, events }, { deployments, choices, nowS }) {
    const everyone = choices.deployment && h("a.all", { href: addressOf({ view: "rollouts" }) }, "← All deployments");
    const latest = deployments.find(({ name, version }) => name === rollout?.deployment && version === rollout.version);
    patch(
      this.root,
      h("nav", { "aria-label": "Rollouts" }, everyone, choiceLinks(rollouts.map((each) => listItem(each, each === rollout)))),
      h("div.sheet", rollout ? details(rollout, latest?.waiting_for, events, nowS) : empty("No recent rollouts", "Each version that is acknowledged appears here, wave by wave.")),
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
  const { deployment, version, state, author, acknowledged_s, live_s, waves, waiting } = rollout;
  const link = (view, title) => h("a", { href: addressOf({ view, deployment }) }, title);
  const switches = new Set([...turnsOf(rollout).map((turn) => turn.switch), ...waiting]);
  return [
    heading(h("span.name", deployment, h("span.muted", ` v${version}`)), badge(state), link("programs", "Program"), link("fabric", "Routes")),
    waitingFor && h("p.muted", `Waiting for ${waitingFor}.`),
    facts(
      ["Acknowledged", clock(acknowledged_s)],
      author && ["By", author],
      state !== "overtaken" && [live_s ? "Live after" : "So far", duration((live_s ?? nowS) - acknowledged_s)],
      ["Waves", waves.length],
      ["Switches", switches.size],
    ),
    section("Timeline", timeline(rollout, nowS), !switches.size && h("p.muted", "No switch had to be reprogrammed for this version.")),
    section("Events", eventList(events, { named: false })),
  ];
}

function timeline(rollout, nowS) {
  const { state, acknowledged_s: startS, flipped_s, live_s, waves, waiting } = rollout;
  const turns = turnsOf(rollout);
  const underWay = state === "rolling_out" || (state !== "overtaken" && turns.some(({ loaded_s }) => !loaded_s));
  const times = turns.flatMap(({ draining_s, loading_s, loaded_s }) => [draining_s, loading_s, loaded_s]);
  const lastS = Math.max(startS + 0.001, flipped_s, live_s, ...times, underWay ? nowS : 0);
  const endS = lastS + (underWay ? 0 : MARGIN_SHARE * (lastS - startS));
  const at = (timeS) => `left: ${(100 * (timeS - startS)) / (endS - startS)}%;`;
  const bar = (kind, title, fromS, toS) => {
    const lastedS = (toS ?? endS) - fromS;
    const style = `${at(fromS)} width: ${(100 * lastedS) / (endS - startS)}%;`;
    return fromS != null && h("span.bar", { class: toS ? kind : `${kind} open`, style, title: toS ? `${title}: ${duration(lastedS)}` : title });
  };
  const lane = (label, bars, note) => h("div.lane", h("span", label), h("div.span", bars), h("span.number.muted", note));
  const turnLane = ({ switch: name, draining_s, loading_s, loaded_s }) => lane(
    switchLink(name),
    [bar("draining", "Draining", draining_s, loading_s), bar("reprogramming", "Reprogramming", loading_s, loaded_s)],
    loaded_s && duration(loaded_s - draining_s),
  );
  const versionBars = [bar("preparing", "Preparing", startS, flipped_s), bar("flipping", "Flipping", flipped_s, live_s), live_s && bar("live", "Live", live_s, null)];
  return [
    h(
      "div.timeline",
      lane("", h("div.ruler", ticks(endS - startS).map((offsetS) => h("span", { style: at(startS + offsetS) }, offsetS ? duration(offsetS) : "0")))),
      lane(h("b", "Version"), versionBars, live_s && duration(live_s - startS)),
      waves.map(({ switches }, index) => h("div.wave", waveTitle(index, switches, flipped_s), switches.map(turnLane))),
      waiting.length > 0 && h("div.wave", h("p", h("b", "Still to drain")), waiting.map((name) => lane(switchLink(name)))),
    ),
    h("div.legend", ["preparing", "draining", "reprogramming", "flipping", "live"].map((kind) => h("span", h("span.swatch", { class: kind }), kind))),
  ];
}

function waveTitle(index, switches, flippedS) {
  const late = flippedS != null && switches[0].draining_s >= flippedS;
  return h("p", h("b", `Wave ${index + 1}`), h("span.muted", ` ${count(switches.length, "switch")}${late ? ", after the flip" : ""}`));
}

/** Round offsets: multiples of 1, 2 or 5 times a power of ten. */
function ticks(spanS) {
  const unitS = Math.max(0.001, 10 ** Math.floor(Math.log10(spanS / MOST_TICKS)));
  const stepS = unitS * [1, 2, 5, 10].find((factor) => factor * unitS * MOST_TICKS >= spanS);
  return Array.from({ length: Math.floor(spanS / stepS) + 1 }, (_, index) => index * stepS);
}
