// Signs in, polls, and shows the view that the address names.
//
// A view is a class with `load(context)`, which may only ask, and `show(loaded, context)`, which may only
// draw. So an answer that comes after the reader has moved on is simply never shown.

import { addressOf, chosen, goToKeptAddress, keepForSignIn } from "./lib/address.js";
import {
  ApiError,
  Status,
  addressAt,
  carryTokenTo,
  endSession,
  get,
  signInFromAddress,
  takesTokens,
  token,
} from "./lib/api.js";
import { h, patch } from "./lib/dom.js";
import { clock } from "./lib/format.js";
import { LATE_MS, patiently } from "./lib/patience.js";
import { DropsView } from "./views/drops.js";
import { EntriesView } from "./views/entries.js";
import { EventsView } from "./views/events.js";
import { FabricView } from "./views/fabric.js";
import { MaintenanceView } from "./views/maintenance.js";
import { ProgramsView } from "./views/programs.js";
import { RefusalsView } from "./views/refusals.js";
import { RolloutsView } from "./views/rollouts.js";

const MOST_NAMED = 12;
const POLL_MS = 1000;
const LONGEST_POLL_MS = 5000;
// A leader that answers slowly is busy, and is then left alone for this many times as long as it took.
const REST_PER_WAIT = 4;
// What is shown is marked as old once a poll is late, or once it has this age.
const OLD_MS = LONGEST_POLL_MS + LATE_MS;

const VIEWS = [
  { name: "fabric", title: "Fabric", View: FabricView },
  { name: "programs", title: "Programs", View: ProgramsView },
  { name: "rollouts", title: "Rollouts", View: RolloutsView },
  { name: "drops", title: "Drops", View: DropsView },
  { name: "refusals", title: "Refusals", View: RefusalsView },
  { name: "entries", title: "Entries", View: EntriesView },
  { name: "maintenance", title: "Maintenance", View: MaintenanceView, operatorOnly: true },
  { name: "events", title: "Events", View: EventsView },
];

const element = (id) => document.getElementById(id);

/** What one token has been shown. Nothing of it outlives the token. */
class Session {
  #caller = null;
  #shown = null;
  #views = new Map();
  #round = 0;
  #timer = null;
  #shownMs = Infinity;
  #currentView = null;

  get tabs() {
    return VIEWS.filter(({ operatorOnly }) => !(operatorOnly && this.#caller?.tenant));
  }

  stop() {
    clearTimeout(this.#timer);
    return ++this.#round;
  }

  async poll() {
    const round = this.stop();
    const startedMs = performance.now();
    const lateInMs = Math.min(LATE_MS, this.#shownMs + OLD_MS - Date.now());
    const warn = () => this.#fail(new ApiError(Status.NO_ANSWER, "The orchestrator does not answer yet."));
    this.#timer = setTimeout(warn, lateInMs);
    try {
      const isWorthWaiting = () => round === this.#round && !document.body.classList.contains("stale");
      const answers = await patiently(() => this.#load(), isWorthWaiting);
      if (round === this.#round) this.#show(answers);
    } catch (error) {
      if (round === this.#round) this.#fail(error);
    }
    if (round !== this.#round) return;
    clearTimeout(this.#timer);
    element("view").ariaBusy = "false";
    if (document.hidden) return void (this.#currentView = null);
    const restMs = Math.min(LONGEST_POLL_MS, REST_PER_WAIT * (performance.now() - startedMs));
    this.#timer = setTimeout(() => this.poll(), Math.max(POLL_MS, restMs));
  }

  async #load() {
    const caller = (this.#caller ??= await get(["caller"]));
    const choices = chosen();
    const tab = this.tabs.find(({ name }) => name === choices.view) ?? VIEWS[0];
    const [cluster, deployments] = await Promise.all([
      caller.tenant ? null : get(["cluster"]),
      get(["deployments"], { allow_stale: true }),
    ]);
    const context = { caller, cluster, deployments, choices, nowS: cluster?.now_s ?? Date.now() / 1000 };
    if (!this.#views.has(tab)) this.#views.set(tab, new tab.View());
    const view = this.#views.get(tab);
    return { tab, view, context, loaded: await view.load(context) };
  }

  #show({ tab, view, context, loaded }) {
    const { caller, cluster, deployments } = (this.#shown = context);
    if (!view.root.isConnected) element("view").replaceChildren(view.root);
    view.show(loaded, { ...context, followsLastPoll: view === this.#currentView });
    [this.#currentView, this.#shownMs] = [view, Date.now()];
    document.title = `${tab.title} · ${cluster?.fabric ?? caller.name} · Tasuki`;
    document.body.classList.remove("stale");
    patch(
      element("tabs"),
      this.tabs.map((each, index) => tabLink(each, index, each === tab, context.choices)),
    );
    patch(
      element("identity"),
      cluster && [h("b", cluster.fabric), h("span", `led by ${cluster.leader}`)],
      h("span", caller.name),
    );
    const known = cluster ?? { stopped: deployments.some(({ stopped }) => stopped) };
    patch(
      element("notices"),
      signInNotice && h("p.notice.warn", signInNotice),
      troubles(known).map((text) => h("p.notice.bad", text)),
    );
  }

  #fail(error) {
    if (error.status === Status.UNKNOWN_TOKEN) return signOut("That sign-in is unknown, or has ended.");
    if (error.status === Status.OTHER_LEADER) return followLeader();
    if (!(error instanceof ApiError)) console.error(error);
    const isCutOff = [Status.NO_ANSWER, Status.UNAVAILABLE].includes(error.status);
    const known = isCutOff ? Object.entries(this.#shown?.cluster?.orchestrators ?? {}) : [];
    const others = known.filter(([, host]) => host !== location.host);
    this.#currentView = null;
    document.body.classList.add("stale");
    patch(
      element("notices"),
      h(
        "p.notice.warn",
        `${error.message} Trying again.`,
        this.#shown && ` What you see is from ${clock(this.#shown.nowS)}.`,
        others.map(([name, host]) => h("a", { href: addressAt(host) }, `Go to ${name}`)),
      ),
    );
  }
}

function tabLink({ name, title }, index, current, { deployment }) {
  const attributes = { href: addressOf({ view: name, deployment }), "aria-current": current && "page" };
  return h("a", { ...attributes, "aria-keyshortcuts": index + 1, title: `Key: ${index + 1}` }, title);
}

function troubles({ frozen, stopped, failures: all = [], machines_down: machines = [] }) {
  const lostWithAMachine = new Set(machines.flatMap(({ nodes, control }) => [...nodes, ...control]));
  const failures = all.filter(({ name }) => !lostWithAMachine.has(name));
  const down = failures.slice(0, MOST_NAMED).map(({ name }) => name);
  const more = failures.length > MOST_NAMED ? ` and ${failures.length - MOST_NAMED} more` : "";
  return [
    frozen && `Nothing may change. ${frozen}`,
    stopped && "The operator has stopped the cluster, so it carries no traffic.",
    ...machines.map(outage),
    down.length > 0 && `Not answering: ${down.join(", ")}${more}.`,
  ].filter(Boolean);
}

function outage({ name, state, nodes, control, off_in_s: offInS }) {
  const parts = [`${nodes.length} nodes`, ...control].join(", ");
  if (state === "off") return `Machine ${name} is off (${parts}). Start it, or run: tasuki machines drain ${name}`;
  if (offInS) return `Machine ${name} is said to be off, which counts in ${Math.ceil(offInS)} s.`;
  return `Machine ${name} is silent (${parts}). If it is off, run: tasuki machines off ${name}`;
}

/** Asked for the page itself, a follower redirects to the leader, and the browser keeps the fragment. */
function followLeader() {
  session.stop();
  window.removeEventListener("hashchange", followAddress); // It would use up the session that is carried.
  history.replaceState(null, "", carryTokenTo(location.host));
  location.reload();
}

let session = null;
/** Why the last change to who is signed in failed, while the earlier session goes on. */
let signInNotice = "";

function start() {
  session?.stop();
  session = token.get() ? new Session() : null;
  signInNotice = "";
  for (const id of ["view", "tabs", "identity", "notices"]) element(id).replaceChildren();
  element("sign-in").hidden = Boolean(session);
  element("sign-out").hidden = !session;
  if (!session) element("token").focus();
  refresh();
}

function refresh() {
  element("view").ariaBusy = String(Boolean(session));
  session?.poll();
}

function signOut(why) {
  token.forget();
  element("sign-in-error").textContent = why;
  start();
}

/** The tab stays signed in until the cluster has ended the session, so that the reader can try again. */
async function askToSignOut() {
  try {
    await endSession();
    signOut("");
  } catch (error) {
    signInNotice = `You are still signed in. ${error.message}`;
    element("notices").prepend(h("p.notice.warn", signInNotice));
  }
}

/** A link that was used before changes nothing for a tab that is signed in. */
async function followAddress() {
  signInNotice = "";
  const isNew = await signInFromAddress().catch((error) => {
    element("sign-in-error").textContent = error.message;
    signInNotice = `${error.message} You are still signed in as before.`;
  });
  if (isNew) goToKeptAddress();
  else if (!token.get()) keepForSignIn();
  if (isNew || !session) start();
  else refresh();
}

element("typed").hidden = element("typed").disabled = !takesTokens;
element("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  token.set(element("token").value.trim());
  event.target.reset();
  start();
});
element("sign-out").addEventListener("click", askToSignOut);
element("notices").addEventListener("click", (event) => {
  if (!event.target.matches("a")) return;
  event.preventDefault();
  location.assign(carryTokenTo(event.target.host));
});
window.addEventListener("hashchange", followAddress);
document.addEventListener("visibilitychange", () => document.hidden || session?.poll());
document.addEventListener("keydown", (event) => {
  if (event.ctrlKey || event.metaKey || event.altKey || event.target.matches("input, select")) return;
  if (/^[1-9]$/.test(event.key)) element("tabs").children[event.key - 1]?.click();
  if (event.key === "/" && element("search")) {
    event.preventDefault();
    element("search").select();
  }
});

followAddress();
