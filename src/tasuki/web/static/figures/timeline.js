// A version's waves along a time axis, with a lane for each switch.

import { h } from "../lib/dom.js";
import { count, duration } from "../lib/format.js";
import { switchLink } from "../lib/parts.js";

const MOST_TICKS = 8;
const MARGIN_SHARE = 0.04;
const QUIET_S = 3;
const STEPS = ["preparing", "draining", "reprogramming", "flipping", "live"];

export const turnsOf = (waves) => waves.flatMap(({ switches }) => switches);
export const startOf = ({ switches }) => switches[0].draining_s;

/** From the request's arrival, as `tasuki rollout history` has it. */
export const tookS = ({ arrived_s, acknowledged_s, live_s }, nowS) =>
  (live_s ?? nowS) - (arrived_s ?? acknowledged_s);

const lastOf = (waves) =>
  Math.max(...turnsOf(waves).map((turn) => turn.loaded_s ?? turn.loading_s ?? turn.draining_s));
const unfinished = (waves) => turnsOf(waves).some(({ loaded_s }) => !loaded_s);

/** The rollout's own waves, then each later burst. On one axis, a repair an hour on would flatten the rest. */
export function episodes({ waves, live_s }) {
  const found = [[]];
  for (const wave of waves) {
    if (live_s && startOf(wave) > Math.max(live_s, lastOf(found.at(-1))) + QUIET_S) found.push([]);
    found.at(-1).push(wave);
  }
  return found;
}

export function timeline(rollout, waves, nowS) {
  const { state, arrived_s, acknowledged_s, flipped_s, live_s, waiting } = rollout;
  const beganS = arrived_s ?? acknowledged_s;
  const underWay = state === "rolling_out" || (state !== "overtaken" && unfinished(waves));
  const axis = new Axis(beganS, underWay ? nowS : Math.max(acknowledged_s, flipped_s, live_s, lastOf(waves)));
  const bars = [
    axis.bar("preparing", beganS, flipped_s),
    axis.bar("flipping", flipped_s, live_s),
    axis.bar("live", live_s, null),
  ];
  return h(
    "div.timeline",
    lane("", axis.ruler()),
    lane(h("b", "Version"), bars, live_s && duration(tookS(rollout))),
    waves.map((wave, index) => waveLanes(wave, index, axis, flipped_s && startOf(wave) >= flipped_s)),
    waiting.length > 0 &&
      h(
        "div.wave",
        h("b", "Still to drain"),
        waiting.map((name) => lane(switchLink(name))),
      ),
  );
}

export function laterTimeline(waves, nowS) {
  const axis = new Axis(startOf(waves[0]), unfinished(waves) ? nowS : lastOf(waves));
  return h(
    "div.timeline",
    lane("", axis.ruler()),
    waves.map((wave, index) => waveLanes(wave, index, axis, false)),
  );
}

export const legend = () =>
  h(
    "div.legend",
    STEPS.map((step) => h("span", h("span.swatch", { class: step }), step)),
  );

const lane = (label, bars, note) =>
  h("div.lane", h("span", label), h("div.span", bars), h("span.number.muted", note));

function waveLanes({ switches }, index, axis, afterFlip) {
  const size = `${count(switches.length, "switch")}${afterFlip ? ", after the flip" : ""}`;
  const lanes = switches.map(({ switch: name, draining_s, loading_s, loaded_s }) => {
    const bars = [
      axis.bar("draining", draining_s, loading_s),
      axis.bar("reprogramming", loading_s, loaded_s),
    ];
    return lane(switchLink(name), bars, loaded_s && duration(loaded_s - draining_s));
  });
  return h("div.wave", h("p", h("b", `Wave ${index + 1} `), h("span.muted", size)), lanes);
}

class Axis {
  constructor(startS, lastS) {
    this.startS = startS;
    this.spanS = Math.max(0.001, lastS - startS) * (1 + MARGIN_SHARE);
  }

  /** Ticks at 1, 2 or 5 times a power of ten. */
  ruler() {
    const unitS = Math.max(0.001, 10 ** Math.floor(Math.log10(this.spanS / MOST_TICKS)));
    const stepS = unitS * [1, 2, 5, 10].find((factor) => factor * unitS * MOST_TICKS >= this.spanS);
    const offsets = Array.from({ length: Math.floor(this.spanS / stepS) + 1 }, (_, index) => index * stepS);
    const tick = (offsetS) =>
      h("span", { style: `left: ${this.#share(offsetS)};` }, offsetS ? duration(offsetS) : "0");
    return h("div.ruler", offsets.map(tick));
  }

  /** A step that has not begun has no bar, and one that has not ended runs to the edge. */
  bar(step, fromS, toS) {
    if (fromS == null) return null;
    const lastedS = (toS ?? this.startS + this.spanS) - fromS;
    const style = `left: ${this.#share(fromS - this.startS)}; width: ${this.#share(lastedS)};`;
    const title = toS ? `${step}: ${duration(lastedS)}` : step;
    return h("span.bar", { class: toS ? step : `${step} open`, style, title });
  }

  #share(lengthS) {
    return `${(100 * lengthS) / this.spanS}%`;
  }
}
