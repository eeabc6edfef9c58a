// What a packet carries behind each segment, to scale against the budget.

import { h } from "../lib/dom.js";
import { count, shortened, sum } from "../lib/format.js";
import { chips } from "../lib/parts.js";

const MOST_VALUES_SHOWN = 5;
const MOST_TICKS = 12;

export function headerChart({ budget_bytes, tag_bytes, metadata_bytes, segments }) {
  const scaleBytes = Math.max(budget_bytes, metadata_bytes);
  const width = (bytes) => `width: ${(100 * bytes) / scaleBytes}%;`;
  const rows = segments.map((segment, index) => {
    const bytes = tag_bytes + segment.carried_bytes;
    return [
      h("span.muted", index + 1 < segments.length ? `${index} → ${index + 1}` : `${index} → out`),
      h(
        "div.track",
        { style: `background-size: ${100 / scaleBytes}% 100%;` },
        h(
          "div.wire",
          h("span.tag", { style: width(tag_bytes), title: `The tag: ${count(tag_bytes, "byte")}` }, "tag"),
          segment.carried_bytes > 0 &&
            h("span.carried", {
              style: width(segment.carried_bytes),
              title: `Values: ${count(segment.carried_bytes, "byte")}`,
            }),
        ),
        h(
          "div.values",
          h("span.gap", { style: width(tag_bytes) }),
          segment.carried.map((value) =>
            h("span", { style: width(value.bits / 8), title: `${value.name}: ${count(value.bits, "bit")}` }),
          ),
        ),
      ),
      h("span.number", { class: bytes === metadata_bytes ? "widest" : "muted" }, `${bytes} B`),
    ];
  });
  return [
    h("div.header-chart", h("span"), ruler(scaleBytes), h("span.number.muted", "budget"), rows),
    h(
      "p.muted",
      "The bar is what is added to the packet. The line under it is the values that cross the cut: ",
      "what reaches past the bar costs nothing, as it shares bits or rides in the packet's own headers.",
    ),
  ];
}

function ruler(scaleBytes) {
  const stepBytes = 2 ** Math.max(0, Math.ceil(Math.log2(scaleBytes / MOST_TICKS)));
  const ticks = Array.from({ length: Math.round(scaleBytes / stepBytes) }, (_, index) => index * stepBytes);
  return h(
    "div.ruler",
    [...ticks, scaleBytes].map((bytes) =>
      h("span", { style: `left: ${(100 * bytes) / scaleBytes}%;` }, bytes),
    ),
  );
}

/** The values that cross one cut, in words. */
export function cutCaption({ carried, carried_bytes }) {
  const bits = sum(carried.map((value) => value.bits));
  const story = ({ name, writers, readers }) =>
    [
      name,
      `Written by: ${writers.join(", ") || "the packet's arrival"}`,
      `Read by: ${readers.join(", ") || "the packet's way out"}`,
    ].join("\n");
  return [
    h("b", `${count(carried_bytes, "byte")} carried`),
    bits > 0 && h("span.muted", `for ${count(bits, "bit")}:`),
    chips(
      carried.map((value) =>
        h("span.chip", { title: story(value) }, shortened(value.name, 32), h("span.muted", ` ${value.bits}`)),
      ),
      MOST_VALUES_SHOWN,
    ),
  ];
}
