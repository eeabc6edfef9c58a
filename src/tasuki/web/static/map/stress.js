// Lays out any graph so that distance on the screen follows distance in hops.
//
// This is stress minimisation by stochastic gradient descent (Zheng, Pawar and Goodman, 2018). The order of
// the pairs is fixed, so a fabric looks the same on every visit.

import { PITCH } from "./tiers.js";
import { hopsFrom } from "./topology.js";

const ROUNDS = 30;
const MOST_MOVES = 8_000_000;
const LAST_STEP = 0.05;
const MOST_NAMES_SHOWN = 80;
const MOST_LINKS_SHOWN = 4000;
const LEAST_CELLS = 220;
const SEARCH_STEP = 0.25;
const GOLDEN_ANGLE = 2.39996;

export function stressLayout({ nodes, links }, aspect) {
  const all = [...nodes.values()];
  const switches = all.filter((node) => !node.isEndpoint);
  const showsNames = switches.length <= MOST_NAMES_SHOWN;
  const cell = showsNames ? { x: 4.2 * PITCH, y: 2 * PITCH } : { x: PITCH, y: PITCH };
  const points = levelled(relax(switches));
  const cells = stretched(
    points,
    Math.max(LEAST_CELLS, (showsNames ? 3 : 7) * all.length),
    (aspect * cell.y) / cell.x,
  );
  const taken = [];
  const placed = new Map(switches.map((node, index) => [node, nearestFree(cells[index], taken)]));
  for (const node of all.filter(({ isEndpoint }) => isEndpoint)) {
    placed.set(node, nearestFree(beside(node.neighbours.map((each) => placed.get(each))), taken));
  }
  const { left, top, right, bottom } = bounds([...placed.values()]);
  const centre = ({ x, y }) => ({ x: (x - left + 0.5) * cell.x, y: (y - top + 0.5) * cell.y });
  return {
    places: new Map([...placed].map(([node, place]) => [node.name, centre(place)])),
    cards: [],
    width: (right - left + 1) * cell.x,
    height: (bottom - top + 1) * cell.y,
    showsLinks: links.length <= MOST_LINKS_SHOWN,
    showsNames,
  };
}

function relax(nodes) {
  const points = nodes.map((_, index) => spiral(index, 1));
  const { hops, farthest } = distances(nodes);
  const rounds = Math.max(6, Math.min(ROUNDS, Math.floor(MOST_MOVES / hops.length)));
  const stride = strideThrough(hops.length);
  for (let round = 0; round < rounds; round++) {
    const step = farthest ** 2 * (LAST_STEP / farthest ** 2) ** (round / (rounds - 1));
    for (
      let done = 0, pair = round % hops.length;
      done < hops.length;
      done++, pair = (pair + stride) % hops.length
    ) {
      if (hops[pair])
        pull(points[Math.floor(pair / nodes.length)], points[pair % nodes.length], hops[pair], step);
    }
  }
  return points;
}

/** Parts that are not joined are held a little farther apart than any two nodes that are. */
function distances(nodes) {
  const hops = new Int16Array(nodes.length ** 2);
  nodes.forEach((node, row) => {
    const reached = hopsFrom([node]);
    nodes.forEach((other, column) => (hops[row * nodes.length + column] = reached.get(other) ?? -1));
  });
  const farthest = hops.reduce((most, each) => Math.max(most, each), 0) + 1;
  return { hops: hops.map((each) => (each < 0 ? farthest : each)), farthest };
}

/** A stride that shares no factor with `length` visits every index once, in a scattered order. */
function strideThrough(length) {
  const commonFactor = (a, b) => (b ? commonFactor(b, a % b) : a);
  let stride = Math.ceil(0.618 * length);
  while (commonFactor(stride, length) > 1) stride++;
  return stride;
}

function pull(a, b, wanted, step) {
  const dx = a.x - b.x || 1e-3;
  const dy = a.y - b.y;
  const length = Math.sqrt(dx * dx + dy * dy);
  const share = (Math.min(1, step / (wanted * wanted)) * (length - wanted)) / (2 * length);
  a.x -= share * dx;
  a.y -= share * dy;
  b.x += share * dx;
  b.y += share * dy;
}

/** Turns the long axis to lie along the screen's. */
function levelled(points) {
  const centre = centreOf(points);
  const offsets = points.map(({ x, y }) => ({ x: x - centre.x, y: y - centre.y }));
  const total = (term) => offsets.reduce((sum, point) => sum + term(point), 0);
  const angle =
    Math.atan2(
      2 * total(({ x, y }) => x * y),
      total(({ x, y }) => x * x - y * y),
    ) / 2;
  const [cos, sin] = [Math.cos(angle), Math.sin(angle)];
  return offsets.map(({ x, y }) => ({ x: x * cos + y * sin, y: y * cos - x * sin }));
}

/** Spreads the points over a grid of so many cells. A thin graph stays thin. */
function stretched(points, cellCount, aspect) {
  const { left, top, right, bottom } = bounds(points);
  const width = right - left || 1;
  const height = Math.max(bottom - top, width / 2);
  const [columns, rows] = [Math.sqrt(cellCount * aspect), Math.sqrt(cellCount / aspect)];
  return points.map(({ x, y }) => ({ x: (columns * (x - left)) / width, y: (rows * (y - top)) / height }));
}

/** Searches outwards in a spiral. Snapping to the grid would line nodes up, and hide links behind them. */
function nearestFree(wanted, taken) {
  for (let index = 0; ; index++) {
    const offset = spiral(index, SEARCH_STEP);
    const place = { x: wanted.x + offset.x, y: wanted.y + offset.y };
    if (taken.every(({ x, y }) => Math.abs(x - place.x) >= 1 || Math.abs(y - place.y) >= 1)) {
      taken.push(place);
      return place;
    }
  }
}

function spiral(index, step) {
  const [radius, angle] = [step * Math.sqrt(index), index * GOLDEN_ANGLE];
  return { x: radius * Math.cos(angle), y: radius * Math.sin(angle) };
}

/** An endpoint stands to one side of its switches, off the link between them. */
function beside(points) {
  const { x, y } = centreOf(points);
  const [first, last] = [points[0], points.at(-1)];
  const angle = first ? Math.atan2(last.y - first.y, last.x - first.x) : 0;
  return { x: x - 0.7 * Math.sin(angle), y: y + 0.7 * Math.cos(angle) };
}

function centreOf(points) {
  const mean = (axis) => points.reduce((sum, point) => sum + point[axis], 0) / (points.length || 1);
  return { x: mean("x"), y: mean("y") };
}

function bounds(points) {
  const [xs, ys] = [points.map(({ x }) => x), points.map(({ y }) => y)];
  return { left: Math.min(...xs), top: Math.min(...ys), right: Math.max(...xs), bottom: Math.max(...ys) };
}
