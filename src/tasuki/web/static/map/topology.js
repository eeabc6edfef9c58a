// The graph that the map draws: all of the fabric for the operator, and for a tenant what its routes cross.

import { byName } from "../lib/format.js";

/** Each node is `{name, isEndpoint, domain, limits, neighbours, tier}`, and each link is two nodes. */
export class Topology {
  constructor(switches, endpoints, links) {
    const described = [...switches, ...endpoints.map((name) => ({ name, isEndpoint: true }))];
    described.sort((a, b) => byName(a.name, b.name));
    this.nodes = new Map(described.map((node) => [node.name, { ...node, neighbours: [] }]));
    this.links = links.map((ends) => ends.map((name) => this.nodes.get(name)));
    for (const [a, b] of this.links) {
      a.neighbours.push(b);
      b.neighbours.push(a);
    }
    const all = [...this.nodes.values()];
    const tiers = hopsFrom(all.filter((node) => node.isEndpoint));
    for (const node of all) {
      node.tier = tiers.get(node) ?? 1;
      if (node.isEndpoint) node.domain = node.neighbours[0]?.domain;
    }
  }

  static ofFabric({ switches, endpoints, links, models }) {
    const limits = new Map(Object.entries(models).map(([name, model]) => [name, limitsOf(model)]));
    return new Topology(
      switches.map(({ name, domain, model }) => ({ name, domain, limits: limits.get(model) })),
      endpoints.map(({ name }) => name),
      [
        ...links.map(({ a, b }) => [a, b]),
        ...endpoints.flatMap(({ name, switches }) => switches.map((each) => [name, each])),
      ],
    );
  }

  static ofWalks(walks) {
    const switches = new Set(walks.flatMap(({ path }) => path));
    const endpoints = new Set(walks.flatMap(({ nodes }) => [nodes[0], nodes.at(-1)]));
    const links = new Map(walks.flatMap(({ nodes }) => stepsOf(nodes)).map((ends) => [linkName(ends), ends]));
    return new Topology(
      [...switches].map((name) => ({ name })),
      [...endpoints],
      [...links.values()],
    );
  }
}

function limitsOf(model) {
  return {
    stages: model.stages,
    table_slots: model.stages * model.tables_per_stage,
    sram_blocks: model.stages * model.sram_blocks_per_stage,
    tcam_blocks: model.stages * model.tcam_blocks_per_stage,
    registers: model.stages * model.registers_per_stage,
    route_entries: model.route_entries,
  };
}

/** The hops to every node that can be reached, from the nearest of `starts`. */
export function hopsFrom(starts) {
  const hops = new Map(starts.map((node) => [node, 0]));
  for (const [node, distance] of hops) {
    for (const next of node.neighbours) if (!hops.has(next)) hops.set(next, distance + 1);
  }
  return hops;
}

/** A deployment's routes, each with `nodes`: its path from endpoint to endpoint. */
export function walksOf({ ports, routes }) {
  const endpoints = new Map(ports.map(({ port, endpoint }) => [port, endpoint]));
  return routes.map((route) => ({
    ...route,
    nodes: [endpoints.get(route.from), ...route.path, endpoints.get(route.to)],
  }));
}

export const stepsOf = (names) => names.slice(1).map((name, index) => [names[index], name]);

export const linkName = (ends) => [...ends].sort().join("\t");
