// Draws a topology once, and then changes only the classes of the nodes and the lines laid over them.

import { h, patch, setAttribute, svg } from "../lib/dom.js";
import { groupBy, shortened } from "../lib/format.js";
import { PITCH } from "./tiers.js";
import { linkName, stepsOf } from "./topology.js";
import { Viewport } from "./viewport.js";

const SIDE = PITCH - 3;
const LAYERS = ["ground", "loads", "nodes", "routes", "names", "marks", "selection", "hover"];
export const LOAD_LEVELS = [0, 0.25, 0.5, 0.9];
const ZOOM_STEP = 1.5;
const DIRECTIONS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

/** A mark for each state, so that none is told by its colour alone. */
export const MARKS = {
  down: "m-3-3l6 6m0-6l-6 6",
  draining: "m-3-1.5l3 3l3-3",
  reprogramming: "m-3 1.5l3-3l3 3",
  drained: "m-3 0h6",
  blocked: "m0-3.2v3.4m0 2.6v.2",
};

export class FabricMap {
  #cells = new Map();
  #selected = null;
  #layers = Object.fromEntries(LAYERS.map((name) => [name, svg(`g.${name}`)]));
  #tip = h("div.tip", { hidden: true });
  #drawing = svg(
    "svg.map",
    {
      tabindex: 0,
      role: "application",
      "aria-label": "Map of the fabric. Arrows choose a node, plus and minus zoom, and 0 shows all.",
    },
    Object.values(this.#layers),
  );
  #viewport = new Viewport(this.#drawing);

  /** `describe(name)` fills the tip, and `select(name)` hears of the reader's choice, or of null. */
  constructor({ describe, select }) {
    Object.assign(this, { describe, select });
    this.root = h("div.frame", this.#drawing, this.#tip, this.#zoomButtons());
    this.#drawing.addEventListener("pointerover", (event) => this.#hover(event.target));
    this.#drawing.addEventListener("pointerleave", () => this.#hover(this.#drawing));
    this.#drawing.addEventListener("click", ({ target }) => {
      if (!this.#viewport.dragged) select(target.dataset.node ?? null);
    });
    this.#drawing.addEventListener("keydown", (event) => this.#press(event));
  }

  get aspect() {
    return this.root.clientWidth / this.root.clientHeight || 1;
  }

  draw(topology, layout) {
    Object.assign(this, { topology, places: layout.places, showsLinks: layout.showsLinks });
    const nodes = [...topology.nodes.values()];
    this.#cells = new Map(nodes.map((node) => [node.name, cell(node, this.places.get(node.name))]));
    const links = layout.showsLinks ? topology.links.map(([a, b]) => [a.name, b.name]) : [];
    patch(this.#layers.ground, layout.cards.map(card), this.#lines("links", links));
    patch(
      this.#layers.names,
      layout.showsNames && nodes.map((node) => this.#name(node, layout.namesAreShort)),
    );
    this.#layers.nodes.replaceChildren(...this.#cells.values());
    this.#viewport.fit(layout);
  }

  /** `lookOf(node)` gives `{state, level}`. Each walk is a route, as `walksOf` gives it. */
  paint({ lookOf, walks, loads, brokenLinks, drainedLinks, selected }) {
    const crossed = new Set(walks.flatMap(({ nodes }) => nodes));
    const marks = [];
    for (const [name, element] of this.#cells) {
      const { state, level } = lookOf(this.topology.nodes.get(name));
      const aside = walks.length > 0 && !state && !crossed.has(name);
      setAttribute(element, "class", `node ${state ?? `level-${level}`}${aside ? " aside" : ""}`);
      if (state) marks.push({ name, state });
    }
    patch(this.#layers.loads, this.#loads(walks.length ? [] : loads));
    const outOfUse = [this.#lines("under-maintenance", drainedLinks), this.#lines("broken", brokenLinks)];
    patch(this.#layers.routes, this.#routes(walks), outOfUse);
    patch(this.#layers.marks, this.#stops(walks, new Set(marks.map(({ name }) => name))), this.#marks(marks));
    patch(this.#layers.selection, this.#outline(selected, { withLinks: !walks.length }));
    const newlySelected = selected !== this.#selected && this.places.get(selected);
    if (newlySelected) this.#viewport.reveal(newlySelected);
    this.#selected = selected;
    this.#hover(this.#layers.nodes.querySelector(":hover") ?? this.#drawing);
  }

  #lines(kind, links) {
    const known = links.filter((ends) => ends.every((name) => this.places.has(name)));
    const strokes = known
      .map((ends) => ends.map((name) => this.places.get(name)))
      .map(([a, b]) => `M${a.x} ${a.y}L${b.x} ${b.y}`);
    return svg(`path.${kind}`, { d: strokes.join("") });
  }

  #routes(walks) {
    const linksOf = (some) =>
      new Map(some.flatMap(({ nodes }) => stepsOf(nodes)).map((ends) => [linkName(ends), ends]));
    const carrying = linksOf(walks.filter(({ share }) => share));
    const spare = [...linksOf(walks).values()].filter((ends) => !carrying.has(linkName(ends)));
    return [this.#lines("backup", spare), this.#lines("carrying", [...carrying.values()])];
  }

  /** Marks where the routes that carry traffic begin, and which segments run where. A state matters more. */
  #stops(walks, troubled) {
    const carrying = walks.filter(({ share }) => share);
    const ports = new Set(carrying.flatMap(({ nodes }) => [nodes[0], nodes.at(-1)]));
    const runs = carrying.flatMap(({ path, runs }) =>
      runs.map((hop, segment) => ({ name: path[hop], segment })),
    );
    const at = (name, ...shapes) =>
      this.places.has(name) &&
      !troubled.has(name) &&
      svg("g", { transform: `translate(${this.places.get(name).x} ${this.places.get(name).y})` }, shapes);
    return [
      [...ports].map((name) => at(name, svg("circle.port", { r: SIDE / 2.6 }))),
      [...groupBy(runs, ({ name }) => name)].map(([name, here]) => {
        const segments = new Set(here.map(({ segment }) => segment));
        return at(
          name,
          square("rect.host", { x: 0, y: 0 }, SIDE + 2),
          svg("text.segment", segments.size > 1 ? "+" : [...segments]),
        );
      }),
    ];
  }

  #marks(marks) {
    return [...groupBy(marks, ({ state }) => state)].map(([state, marked]) => {
      const strokes = marked
        .map(({ name }) => this.places.get(name))
        .map(({ x, y }) => `M${x} ${y}${MARKS[state]}`);
      return svg(`path.mark.${state}`, { d: strokes.join("") });
    });
  }

  #name({ name }, isShort) {
    const { x, y } = this.places.get(name);
    const label = isShort ? shortened(name.split("-").at(-1), 7) : shortened(name, 15);
    return svg("text.label", { x, y: y + SIDE + 2 }, label);
  }

  /** A link is as heavy as the fuller of its two directions. Where links are not drawn, only full ones show. */
  #loads(loads) {
    const level = ({ reserved_mbps, measured_mbps, mbps }) =>
      LOAD_LEVELS.findLastIndex((least) => Math.max(reserved_mbps, measured_mbps) / mbps >= least);
    const shown = loads.filter((load) => this.showsLinks || level(load) > 1);
    return [...groupBy(shown, level)]
      .sort(([a], [b]) => a - b)
      .map(([level, group]) =>
        this.#lines(
          `load.load-${level}`,
          group.map(({ a, b }) => [a, b]),
        ),
      );
  }

  #outline(name, { withLinks }) {
    const node = this.topology.nodes.get(name);
    if (!node) return null;
    const links = withLinks ? node.neighbours.map((other) => [name, other.name]) : [];
    return [this.#lines("own-links", links), square("rect.ring", this.places.get(name), SIDE + 4)];
  }

  #hover(target) {
    const name = target.dataset.node;
    patch(this.#layers.hover, name && this.#outline(name, { withLinks: true }));
    this.#tip.hidden = !name;
    if (!name) return;
    patch(this.#tip, this.describe(name));
    const [frame, box] = [this.root, target].map((element) => element.getBoundingClientRect());
    const { offsetWidth, offsetHeight } = this.#tip;
    const left = box.right + offsetWidth + 16 < frame.right ? box.right + 12 : box.left - offsetWidth - 12;
    const top = Math.min(box.top, frame.bottom - offsetHeight - 8);
    this.#tip.style.translate = `${left - frame.left}px ${top - frame.top}px`;
  }

  #zoomActions = {
    "+": {
      title: "Zoom in",
      label: "+",
      act: () => this.#viewport.zoomBy(ZOOM_STEP, this.places.get(this.#selected)),
    },
    "-": { title: "Zoom out", label: "−", act: () => this.#viewport.zoomBy(1 / ZOOM_STEP) },
    0: { title: "Show all", label: "Fit", act: () => this.#viewport.fit() },
  };

  #zoomButtons() {
    return h(
      "div.zoom",
      ["+", "-", "0"].map((key) => {
        const { title, label, act } = this.#zoomActions[key];
        const button = h(
          "button",
          { type: "button", title: `${title} (${key})`, "aria-label": title },
          label,
        );
        button.addEventListener("click", act);
        return button;
      }),
    );
  }

  #press(event) {
    if (event.ctrlKey || event.metaKey || event.altKey) return;
    if (event.key in DIRECTIONS) this.#step(DIRECTIONS[event.key]);
    else if (event.key in this.#zoomActions) this.#zoomActions[event.key].act();
    else if (event.key === "Escape") this.select(null);
    else return;
    event.preventDefault();
  }

  /** Goes to the nearest node that way. One straight ahead is better than one off to the side. */
  #step([dx, dy]) {
    const from = this.places.get(this.#selected) ?? { x: -dx, y: -dy };
    let best = { cost: Infinity, name: this.#selected };
    for (const [name, { x, y }] of this.places) {
      const ahead = (x - from.x) * dx + (y - from.y) * dy;
      const cost = Math.abs(ahead) + 3 * Math.abs((x - from.x) * dy + (y - from.y) * dx);
      if ((ahead > 0 || !this.places.has(this.#selected)) && cost < best.cost) best = { cost, name };
    }
    this.#selected = best.name;
    this.#viewport.reveal(this.places.get(best.name));
    patch(this.#layers.selection, this.#outline(best.name, { withLinks: false }));
    this.select(best.name);
  }
}

function square(selector, { x, y }, side, attributes = {}) {
  return svg(selector, { x: x - side / 2, y: y - side / 2, width: side, height: side, rx: 2, ...attributes });
}

function cell({ name, isEndpoint }, place) {
  if (isEndpoint) return svg("circle", { cx: place.x, cy: place.y, r: SIDE / 2.6, "data-node": name });
  return square("rect", place, SIDE, { "data-node": name });
}

function card({ title, x, y, width, height }) {
  return [
    svg("rect.card", { x, y, width, height, rx: 4 }),
    svg("text.title", { x: x + 6.5, y: y + 11 }, shortened(title, Math.floor(width / 5.5))),
  ];
}
