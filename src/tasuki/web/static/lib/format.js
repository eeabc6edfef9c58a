// Numbers, times and names as they are shown.

const NUMBER = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });
const TIME = new Intl.DateTimeFormat(undefined, { timeStyle: "medium", hourCycle: "h23" });
const DATE_AND_TIME = new Intl.DateTimeFormat(undefined, {
  dateStyle: "short",
  timeStyle: "short",
  hourCycle: "h23",
});

export const RESOURCES = {
  stages: "Stages",
  table_slots: "Table slots",
  sram_blocks: "SRAM blocks",
  tcam_blocks: "TCAM blocks",
  registers: "Registers",
  route_entries: "Route entries",
};

/** Puts `pod2` before `pod10`. */
export const byName = new Intl.Collator("en", { numeric: true }).compare;

export const number = (value) => NUMBER.format(value);

export const words = (code) => code.replaceAll("_", " ");

export function count(amount, noun) {
  const ending = amount === 1 ? "" : noun.endsWith("ch") ? "es" : "s";
  return `${number(amount)} ${noun}${ending}`;
}

export function percent(share) {
  if (share > 0 && share < 0.001) return "<0.1%";
  return `${number(100 * share)}%`;
}

export function duration(seconds) {
  if (seconds < 1) return `${Math.round(1000 * Math.max(0, seconds))} ms`;
  if (seconds < 120) return `${number(seconds)} s`;
  return seconds < 7200 ? `${number(seconds / 60)} min` : `${number(seconds / 3600)} h`;
}

export function clock(atS) {
  const date = new Date(1000 * atS);
  return (date.toDateString() === new Date().toDateString() ? TIME : DATE_AND_TIME).format(date);
}

/** Keeps the end, which is where P4's dotted names differ. */
export function shortened(name, mostLetters) {
  return name.length <= mostLetters ? name : `…${name.slice(1 - mostLetters)}`;
}

export const sum = (values) => values.reduce((total, value) => total + value, 0);

export function groupBy(items, keyOf) {
  const groups = new Map();
  for (const item of items) {
    const key = keyOf(item);
    if (!groups.has(key)) groups.set(key, []);
    groups.get(key).push(item);
  }
  return groups;
}
