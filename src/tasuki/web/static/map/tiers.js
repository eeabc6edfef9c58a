// Lays a Clos out as one card for each domain, with a row for each tier. Names play no part but in the order.
//
// A layout is `{places, cards, width, height, showsLinks, showsNames}`, where `places` has each node's centre.
// With `namesAreShort`, only the last part of a node's name is shown, since its card has the rest.

import { byName, groupBy } from "../lib/format.js";

export const PITCH = 14;

const MOST_TIERS = 6;
const MOST_LINKS_WITHIN_TIERS = 0.1;
const LONGEST_ROW = 16;
const MOST_LINKS_SHOWN = 600;
const MOST_NAMES_SHOWN = 64;
const NAMED_PITCH = 2.4 * PITCH;
const WIDEST_OPEN_LAYOUT = 90 * PITCH;
const [PADDING, TITLE, GAP] = [5, 13, 8];

/** Whether links run up and down, as in a Clos, and not across, as in a wide-area network. */
export function isTiered({ nodes, links }) {
  const between = links.filter(([a, b]) => !a.isEndpoint && !b.isEndpoint);
  const across = between.filter(([a, b]) => a.tier === b.tier);
  const shallow = [...nodes.values()].every((node) => node.tier <= MOST_TIERS);
  return shallow && across.length <= MOST_LINKS_WITHIN_TIERS * between.length;
}

/** Of all ways to wrap the cards, takes the one that can be shown largest in a frame of this shape. */
export function tierLayout({ nodes, links }, aspect) {
  const domains = [...groupBy(nodes.values(), (node) => node.domain ?? "")].sort(([a], [b]) => byName(a, b));
  const hasEndpoints = ([, members]) => members.some((node) => node.isEndpoint);
  const [cores, pods] = [domains.filter((domain) => !hasEndpoints(domain)), domains.filter(hasEndpoints)];
  const size = ({ width, height }) => Math.max(width / aspect, height);
  if (nodes.size <= MOST_NAMES_SHOWN) {
    return { ...openLayout(cores, pods, aspect, NAMED_PITCH), showsNames: true, namesAreShort: true };
  }
  const open = links.length <= MOST_LINKS_SHOWN && openLayout(cores, pods, aspect);
  if (open && open.width <= WIDEST_OPEN_LAYOUT) return open;
  const longestRow = Math.max(LONGEST_ROW, Math.ceil(Math.sqrt((aspect * nodes.size) / domains.length)));
  const spacing = { tierGap: 5, bandGap: 3 * GAP, longestRow };
  const candidates = domains.map((_, index) => arrange(cores, pods, index + 1, spacing));
  return candidates.reduce((best, layout) => (size(layout) < size(best) ? layout : best));
}

/** A small fabric has all its pods in one row, and as much room for its links as the frame can spare. */
function openLayout(cores, pods, aspect, pitch = PITCH) {
  const spaced = (gap) =>
    arrange(cores, pods, Infinity, { tierGap: gap, bandGap: 2 * gap, longestRow: 4 * LONGEST_ROW, pitch });
  const gap = Math.max(2 * PITCH, spaced(0).width / aspect / 8);
  return { ...spaced(gap), showsLinks: true };
}

function arrange(cores, pods, podsInRow, spacing) {
  const [coreCards, podCards] = [cores, pods].map((group) =>
    group.map(([title, members]) => card(title, members, spacing)),
  );
  const widest = Math.max(...(podCards.length ? podCards : coreCards).map(({ width }) => width));
  const bands = [coreCards, podCards].map((cards) => wrap(cards, podsInRow * (widest + GAP)));
  const width = Math.max(...bands.flat().map(rowWidth));
  const layout = { places: new Map(), cards: [], width, height: 0 };
  for (const band of bands.filter((rows) => rows.length)) {
    if (layout.height) layout.height += spacing.bandGap - GAP;
    for (const row of band) addRow(layout, row);
  }
  return layout;
}

const rowWidth = (cards) => cards.reduce((total, { width }) => total + width + GAP, -GAP);

/** As few rows as fit, and those of like length. */
function wrap(cards, mostWidth) {
  const rows = Math.max(1, Math.ceil(rowWidth(cards) / mostWidth));
  return chunks(cards, Math.ceil(cards.length / rows));
}

function chunks(items, length) {
  const count = length && Math.ceil(items.length / length);
  return Array.from({ length: count }, (_, index) => items.slice(index * length, (index + 1) * length));
}

function addRow(layout, row) {
  let x = (layout.width - rowWidth(row)) / 2;
  const y = layout.height;
  for (const { title, width, height, places } of row) {
    layout.cards.push({ title, x, y, width, height });
    for (const [node, place] of places) layout.places.set(node.name, { x: x + place.x, y: y + place.y });
    x += width + GAP;
  }
  layout.height += Math.max(...row.map(({ height }) => height)) + GAP;
}

/** A long tier is filled column by column, which keeps a rack's switches together, above their rack. */
function card(title, members, { tierGap, longestRow, pitch = PITCH }) {
  const tiers = [...groupBy(members, (node) => node.tier)].sort(([a], [b]) => b - a);
  const blocks = tiers.map(([, tier]) => chunks(tier, Math.ceil(tier.length / longestRow)));
  const inner = Math.max(...blocks.map((columns) => columns.length), 2) * pitch;
  const places = new Map();
  let top = TITLE + PADDING / 2;
  for (const columns of blocks) {
    columns.forEach((column, across) => {
      const x = PADDING + (inner * (across + 0.5)) / columns.length;
      column.forEach((node, down) => places.set(node, { x, y: top + (down + 0.5) * PITCH }));
    });
    top += columns[0].length * PITCH + tierGap;
  }
  return {
    title,
    places,
    width: inner + 2 * PADDING,
    height: top - tierGap + PADDING + (pitch > PITCH ? TITLE / 2 : 0),
  };
}
