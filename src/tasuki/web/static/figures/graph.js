// A program's tables as a graph: one band for each segment, with each table to the right of what it reads.

import { h, patch, svg } from "../lib/dom.js";
import { count, groupBy, shortened } from "../lib/format.js";

const [BOX_HEIGHT, ROW_HEIGHT, COLUMN_GAP, PADDING] = [17, 22, 16, 8];
const COLUMN_WIDTH = { least: 96, most: 170 };
const LETTER_WIDTH = 6.05;
const LEAST_ROWS = 6;
// More lines across the cuts than this hide the tables, and are then drawn only for the table pointed at.
const MOST_CROSSINGS_SHOWN = 24;

export class ProgramGraph {
  #arrows = svg("svg.arrows", { "aria-hidden": "true" });
  #bands = h("div.bands");
  #readout = h("p.readout");
  #drawn = null;
  #boxes = [];
  #links = [];
  #captions = [];

  constructor() {
    this.root = h(
      "div.program-graph",
      h("div.scroller", h("div.canvas", this.#bands, this.#arrows)),
      this.#readout,
    );
    for (const kind of ["pointerover", "focusin"])
      this.#bands.addEventListener(kind, ({ target }) => this.#light(target));
    this.#bands.addEventListener("pointerleave", () => this.#light(null));
    this.#bands.addEventListener("keydown", (event) => this.#press(event));
    // Captions wrap and the window changes, so the arrows follow wherever the boxes have come to be.
    new ResizeObserver(() => this.#drawArrows()).observe(this.#bands);
  }

  /** `captions[i]` has what stands `above` segment i, and `below` it, at the cut. */
  show(graph, captions) {
    const width = this.root.clientWidth - 2;
    if (this.#drawn?.graph !== graph || this.#drawn.width !== width) this.#draw(graph, width);
    this.#drawn = { graph, width };
    this.#captions.forEach(({ above, below }, segment) => {
      patch(above, captions[segment]?.above);
      patch(below, captions[segment]?.below);
    });
  }

  #draw(graph, width) {
    this.#boxes = graph.tables.flatMap((table) =>
      table.segments.map((segment) => ({ table, segment, sources: [] })),
    );
    this.#links = join(this.#boxes, graph.edges);
    const crossings = this.#links.filter(crosses);
    for (const { from } of crossings) from.handsOn = true;
    this.root.classList.toggle("crowded", crossings.length > MOST_CROSSINGS_SHOWN);
    const bands = graph.carried_bytes.map((_, segment) =>
      this.#boxes.filter((box) => box.segment === segment),
    );
    const room = width - 2 * PADDING + COLUMN_GAP;
    for (const band of bands) arrange(band, Math.floor(room / COLUMN_WIDTH.least));
    const columns = Math.max(0, ...this.#boxes.map(({ column }) => column)) + 1;
    const columnWidth = Math.floor(Math.max(COLUMN_WIDTH.least, Math.min(COLUMN_WIDTH.most, room / columns)));
    this.#captions = bands.map(() => ({ above: h("div.caption"), below: h("div.cut") }));
    this.#bands.style.minWidth = `${columns * columnWidth + 2 * PADDING - COLUMN_GAP}px`;
    this.#bands.replaceChildren(
      ...bands.flatMap((band, segment) => {
        const { above, below } = this.#captions[segment];
        const rows = Math.max(0, ...band.map(({ row }) => row + 1));
        return [
          above,
          h(
            "div.band",
            { style: `height: ${rows * ROW_HEIGHT + PADDING}px;` },
            band.map((box) => drawBox(box, columnWidth)),
          ),
          below,
        ];
      }),
    );
    if (this.#boxes.length) this.#bands.querySelector(".table").tabIndex = 0;
    this.#drawArrows();
    this.#light(null);
  }

  #drawArrows() {
    for (const link of this.#links) {
      link.element = svg("path", { d: curve(link), class: crosses(link) && "crossing" });
    }
    this.#arrows.replaceChildren(...this.#links.map(({ element }) => element));
  }

  #light(target) {
    const box = this.#boxes.find(({ element }) => element === target);
    const own = this.#links.filter(({ from, to }) => from === box || to === box);
    const near = new Set(own.flatMap(({ from, to }) => [from, to]));
    this.root.classList.toggle("lit", Boolean(box));
    for (const each of this.#boxes)
      each.element.classList.toggle("near", near.has(each) || each.table === box?.table);
    for (const link of this.#links) link.element.classList.toggle("near", own.includes(link));
    patch(
      this.#readout,
      box
        ? readout(box, own)
        : h(
            "span.muted",
            "Point at a table to see what it reads and who reads it. ",
            "Orange: read beyond a cut. Dashed: repeated in several segments.",
          ),
    );
  }

  /** One stop for Tab, and arrows within, so that 400 tables are no obstacle. */
  #press(event) {
    const tables = [...this.#bands.querySelectorAll(".table")];
    const step = { ArrowRight: 1, ArrowDown: 1, ArrowLeft: -1, ArrowUp: -1 }[event.key];
    const next = tables.includes(event.target) && tables[tables.indexOf(event.target) + step];
    if (!next) return;
    event.preventDefault();
    event.target.tabIndex = -1;
    next.tabIndex = 0;
    next.focus();
  }
}

const crosses = ({ from, to }) => from.segment !== to.segment;

/** A reader of a repeated table uses the nearest copy that is not after it. */
function join(boxes, edges) {
  const copies = groupBy(boxes, ({ table }) => table.name);
  return edges.flatMap((edge) =>
    (copies.get(edge.reader) ?? []).flatMap((to) => {
      const from = copies.get(edge.writer)?.findLast(({ segment }) => segment <= to.segment);
      if (!from) return [];
      if (from.segment === to.segment) to.sources.push(from);
      return [{ from, to, edge }];
    }),
  );
}

/** Tables come in program order. Each takes the first column with room, and the free row nearest its source's. */
function arrange(band, mostColumns) {
  const rows = Math.max(LEAST_ROWS, Math.ceil((1.6 * band.length) / Math.max(1, mostColumns)));
  const columns = [];
  for (const box of band) {
    const [latest] = box.sources.filter(({ column }) => column != null).sort((a, b) => b.column - a.column);
    box.column = latest ? latest.column + 1 : 0;
    while (columns[box.column]?.size >= rows) box.column++;
    const taken = (columns[box.column] ??= new Set());
    const free = [...Array(rows).keys()].filter((row) => !taken.has(row));
    const wanted = latest?.row ?? 0;
    [box.row] = free.sort((a, b) => Math.abs(a - wanted) - Math.abs(b - wanted));
    taken.add(box.row);
  }
}

function drawBox(box, columnWidth) {
  const { table, column, row, handsOn } = box;
  const kinds = [table.segments.length > 1 && "repeated", handsOn && "hands-on"].filter(Boolean);
  const width = columnWidth - COLUMN_GAP;
  const corner = `left: ${PADDING + column * columnWidth}px; top: ${row * ROW_HEIGHT}px;`;
  const style = `${corner} width: ${width}px; height: ${BOX_HEIGHT}px;`;
  const attributes = { style, tabindex: -1, role: "img", "aria-label": table.name, class: kinds.join(" ") };
  return (box.element = h(
    "span.table",
    attributes,
    shortened(table.name, Math.floor((width - 5) / LETTER_WIDTH)),
  ));
}

function curve({ from, to }) {
  const [a, b] = [from, to].map(({ element }) => ({
    left: element.offsetLeft,
    right: element.offsetLeft + element.offsetWidth,
    y: element.parentElement.offsetTop + element.offsetTop + BOX_HEIGHT / 2,
  }));
  const bend = from.segment === to.segment ? (b.left - a.right) / 2 : 2 * COLUMN_GAP;
  return `M${a.right} ${a.y}C${a.right + bend} ${a.y} ${b.left - bend} ${b.y} ${b.left} ${b.y}`;
}

function readout(box, links) {
  const list = (title, end, some) =>
    some.length > 0 &&
    h(
      "span",
      h("span.muted", `${title} `),
      some.map((link) => `${link[end].table.name} (${count(link.edge.bits, "bit")})`).join(", "),
    );
  return [
    h("b.name", box.table.name),
    h("span.muted", `${box.table.sram_blocks} SRAM and ${count(box.table.tcam_blocks, "TCAM block")}`),
    list(
      "reads",
      "from",
      links.filter(({ to }) => to === box),
    ),
    list(
      "read by",
      "to",
      links.filter(({ from }) => from === box),
    ),
  ];
}
