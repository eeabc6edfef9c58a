// One deployment's tables and what they hold. The server words the rows, as it does for `tasuki entries list`.

import { addressOf, addressWith, choose } from "../lib/address.js";
import { find } from "../lib/api.js";
import { h, patch } from "../lib/dom.js";
import { number } from "../lib/format.js";
import { LastAnswer } from "../lib/last-answer.js";
import {
  choiceLinks,
  chosenDeployment,
  field,
  heading,
  meter,
  noneChosen,
  section,
  stayOn,
  table,
  versionNote,
} from "../lib/parts.js";
import { TraceForm } from "./tracing.js";

export class EntriesView {
  #searched = {};
  #found = new LastAnswer();
  #trace = new TraceForm();
  #list = h("nav", { "aria-label": "Deployments" });
  #tables = h("div");
  #title = h("h2");
  #search = h(
    "form.toolbar",
    field("Find rows", { name: "find", type: "search", maxlength: 200, placeholder: "10.0.9. forward" }),
    h("button", "Find"),
  );
  #rows = h("div");
  #contents = h("section", this.#title, this.#search, this.#rows);

  root = h("div.chooser", this.#list, h("div.sheet", this.#tables, this.#contents, this.#trace.root));

  constructor() {
    this.#search.addEventListener("submit", (event) => {
      event.preventDefault();
      choose({ table: this.#searched.table, find: this.#search.elements.find.value.trim(), start: null });
    });
  }

  async load(context) {
    const [deployment, { choices }] = [chosenDeployment(context), context];
    if (!deployment) return {};
    const path = (part) => ["deployments", deployment.name, part];
    const held = await find(path("entries"), { limit: 0 });
    const tables = (await find(path("tables"))) ?? [];
    const chosen = tables.find(({ name, entries }) => (choices.table ? name === choices.table : entries));
    const query = { table: chosen?.name, words: choices.find, start: choices.start };
    const basis = [deployment.name, deployment.acknowledged_s, held?.version, held?.revision, query];
    const found = chosen && (await this.#found.ask(basis, path("rows"), query));
    return { deployment, tables, chosen, held, found };
  }

  show({ deployment, tables, chosen, held, found }, context) {
    const { choices } = context;
    stayOn(deployment, context);
    this.#trace.show(deployment, held?.revision);
    const items = context.deployments.map(({ name }) => ({
      address: addressOf({ view: "entries", deployment: name }),
      current: name === deployment?.name,
      content: h("span.name", name),
    }));
    patch(this.#list, choiceLinks(items));
    this.#contents.hidden = !found;
    if (!deployment) return patch(this.#tables, noneChosen(context));
    patch(
      this.#tables,
      heading(h("span.name", deployment.name)),
      versionNote(deployment, held?.version, "These tables and entries are of"),
      section("Tables", tableList(deployment, tables, choices.trace)),
      !chosen && choices.table && h("p.muted", `It has no table ${choices.table}.`),
    );
    if (found) this.#showRows(chosen, found, choices.find);
  }

  #showRows(chosen, found, words = "") {
    if (this.#searched.table !== chosen.name || this.#searched.words !== words)
      this.#search.elements.find.value = words;
    this.#searched = { table: chosen.name, words };
    patch(this.#title, `${chosen.has_const_entries ? "Const entries" : "Entries"} of ${chosen.name}`);
    patch(this.#rows, pager(chosen, found, words), found.rows.length > 0 && rowList(chosen, found.rows));
  }
}

function tableList(deployment, tables, trace) {
  const choices = { view: "entries", deployment: deployment.name, trace };
  const link = ({ name }) => h("a.name", { href: addressOf({ ...choices, table: name }) }, name);
  return table(
    [
      { title: "Table", cell: (each) => [link(each), each.is_owned && h("span.muted", " owned by the file")] },
      { title: "Keys", kind: "wide", cell: ({ keys }) => keys.map(({ name }) => name).join(", ") },
      {
        title: "Entries",
        kind: "number",
        cell: (each) => `${number(each.entries)} / ${number(each.max_size)}`,
      },
      { title: "", cell: ({ entries, max_size }) => meter(entries, max_size) },
    ],
    tables,
  );
}

/** Says which rows were looked at, and leads to the others. */
function pager({ name }, { start, end, entries, rows }, words) {
  const link = (at, title) => h("a", { href: addressWith({ table: name, start: at }) }, title);
  const span = `${number(start + 1)} to ${number(end)} of ${number(entries)}`;
  const looked = words ? `Found ${number(rows.length)} in rows ${span}.` : `Rows ${span}.`;
  return h(
    "p.line",
    h("span.muted", end > start ? looked : start ? `No rows after ${number(start)}.` : "No rows."),
    start > 0 && link(null, "First rows"),
    end < entries && link(end, words ? "Search on" : "Next rows"),
  );
}

function rowList({ keys }, rows) {
  const keyColumns = keys.map(({ name }) => ({
    title: name,
    kind: "verbatim",
    cell: ({ match }) =>
      match?.[name] ? h("span.name", match[name]) : h("span.muted", match ? "anything" : "default"),
  }));
  const priority = { title: "Priority", kind: "number", cell: (row) => row.priority };
  return table([...keyColumns, priority, { title: "Action", kind: "wide", cell: (row) => row.action }], rows);
}
