// Every dropped packet, by reason and by tenant, and whether any are being dropped now.

import { get } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { byName, groupBy, number, percent, sum, words } from "../lib/format.js";
import {
  deploymentLink,
  empty,
  facts,
  factsOfCounts,
  heading,
  meter,
  reason,
  section,
  table,
} from "../lib/parts.js";

// Nodes report twice a second, so a rate from one poll to the next would flicker.
const RATE_WINDOW_S = 5;

const MEANINGS = new Map(
  Object.entries({
    program: "The program's own verdict. No fault of the fabric.",
    too_many_passes: "It needed more passes through the program than max_passes allows.",
    clone_lost: "A clone's values were lost from their stash, or it could not be parsed again.",
    no_such_port: "The program chose a port that the deployment lacks.",
    too_big: "Longer than the tenant's MTU.",
    no_path: "No path with all the program's segments was left.",
    link_overload: "A link was full.",
    switch_failure: "Lost with a node that failed. An upper bound.",
    engine_fault: "A switch could not run it. This is a bug of Tasuki's, and not the program's verdict.",
    overtaken: "Held up by a failure until a later packet had met its register.",
    hold_overflow: "Too many packets waited for a register to change hands.",
    over_budget: "It would have carried more than the budget.",
    unknown_vni: "No port at that endpoint has the VNI.",
    unknown_tag: "Its routes were gone.",
    malformed: "Not VXLAN, or cut short.",
    endpoint_overload: "Hosts sent faster than their endpoint could read.",
    too_late: "So long on its way that the entries it had begun with were gone.",
    cpu_over_rate: "Delivered to the CPU port, but beyond the rate of packet-ins.",
    cpu_unread: "Delivered to the CPU port, but a controller did not get it.",
    over_demand: "Beyond its declared demand, with no capacity to spare.",
    fabric_overload: "Shed where it entered, since a switch could not keep up.",
  }),
);

const keyOf = (drops) => `${drops.deployment} ${drops.reason}`;
const packetsOf = (rows) => sum(rows.map(({ packets }) => packets));
const ppsOf = (rows) => sum(rows.map(({ pps }) => pps));
const isFault = (drops) => drops.reason !== "program";

export class DropsView {
  #samples = [];

  root = h("div.sheet");

  load() {
    return get(["drops"]);
  }

  show(all, { deployments, nowS, followsLastPoll }) {
    if (!followsLastPoll) this.#samples = []; // What was dropped meanwhile is no present rate.
    const rows = this.#withRates(
      all.filter(({ packets }) => packets),
      nowS,
    );
    const total = (key) => sum(deployments.map((deployment) => deployment[key]));
    const faults = packetsOf(rows.filter(isFault));
    const stranded = deployments.filter((deployment) => deployment.stranded.length);
    patch(
      this.root,
      heading("Drops"),
      facts(
        ["Entered", number(total("entered"))],
        ["Delivered", number(total("delivered"))],
        ["Dropped by programs", number(packetsOf(rows) - faults)],
        ["Dropped otherwise", number(faults), faults > 0 && "bad"],
        ["Of those, fate unknown", number(total("unknown_fate"))],
        ["Waiting", number(total("waiting"))],
        ["Register losses", number(total("register_losses")), total("register_losses") > 0 && "bad"],
        ...factsOfCounts(deployments),
      ),
      stranded.map(({ name, stranded: reasons }) =>
        section(["No path now for ", deploymentLink(name)], reasons.map(reason)),
      ),
      rows.length
        ? [
            section("By reason", byReason(rows)),
            section("By tenant and deployment", byDeployment(rows, deployments)),
          ]
        : empty("No packet has been dropped", "Each one that is will be counted here, with its reason."),
    );
  }

  #withRates(rows, nowS) {
    const counts = new Map(rows.map((row) => [keyOf(row), row.packets]));
    this.#samples = [
      ...this.#samples.filter(
        ({ atS }, index, all) => atS > nowS - RATE_WINDOW_S || index === all.length - 1,
      ),
      { atS: nowS, counts },
    ];
    const [first] = this.#samples;
    const rate = (row) => Math.max(0, row.packets - (first.counts.get(keyOf(row)) ?? 0)) / (nowS - first.atS);
    return rows.map((row) => ({ ...row, pps: nowS > first.atS ? rate(row) : 0 }));
  }
}

const rateCell = (rows) =>
  ppsOf(rows) > 0 && h("span", { class: rows.some(isFault) && "bad" }, `${number(Math.ceil(ppsOf(rows)))}/s`);

/** The fabric's faults first, and the largest of those first. */
function reasonsOf(rows) {
  const groups = [...groupBy(rows, (row) => row.reason).values()];
  return groups.sort((a, b) => isFault(b[0]) - isFault(a[0]) || packetsOf(b) - packetsOf(a));
}

function byReason(rows) {
  return table(
    [
      { title: "Reason", cell: ([first]) => h("code.code", first.reason) },
      { title: "Packets", kind: "number", cell: (some) => number(packetsOf(some)) },
      {
        title: "Share",
        cell: (some) => meter(packetsOf(some), packetsOf(rows), isFault(some[0]) ? "bad" : "plain"),
      },
      { title: "Now", kind: "number", cell: rateCell },
      { title: "Meaning", kind: "wide", cell: ([first]) => h("span.muted", MEANINGS.get(first.reason)) },
    ],
    reasonsOf(rows),
  );
}

function byDeployment(rows, deployments) {
  const entered = new Map(deployments.map((each) => [each.name, each.entered]));
  const faults = (some) => packetsOf(some.filter(isFault));
  const groups = [...groupBy(rows, (row) => row.deployment).values()];
  groups.sort((a, b) => faults(b) - faults(a) || byName(a[0].deployment, b[0].deployment));
  const reasonColumn = ([{ reason: code }]) => ({
    title: words(code),
    kind: "number",
    cell: (some) =>
      some
        .filter((row) => row.reason === code)
        .map((row) => h("span", { class: isFault(row) && "bad" }, number(row.packets))),
  });
  const share = (some) =>
    entered.get(some[0].deployment) > 0 && percent(packetsOf(some) / entered.get(some[0].deployment));
  return table(
    [
      {
        title: "Tenant",
        cell: ([{ tenant, deployment }]) => tenant ?? h("span.muted", deployment ? "operator" : "none"),
      },
      {
        title: "Deployment",
        kind: "wide",
        cell: ([{ deployment }]) => (deployment ? deploymentLink(deployment) : h("span.muted", "none")),
      },
      ...reasonsOf(rows).map(reasonColumn),
      { title: "Of entered", kind: "number", cell: share },
      { title: "Faults now", kind: "number", cell: (some) => rateCell(some.filter(isFault)) },
    ],
    groups,
  );
}
