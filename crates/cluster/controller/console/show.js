// Making elements, putting them on the page, and writing numbers. No text is ever taken for HTML.

const SVG = ["svg", "path"];

export const byId = (id) => document.getElementById(id);

/** `make("td.number", {title: "…"}, "7")`. The attributes may be left out; so may any child. */
export function make(selector, ...children) {
  const [tag, ...classes] = selector.split(".");
  const element = SVG.includes(tag)
    ? document.createElementNS("http://www.w3.org/2000/svg", tag)
    : document.createElement(tag);
  classes.filter(Boolean).forEach((name) => element.classList.add(name));
  const attributes = children[0]?.constructor === Object ? children.shift() : {};
  Object.entries(attributes).forEach(([name, value]) => set(element, name, value));
  element.append(...present(children));
  return element;
}

const present = (children) => children.flat().filter((child) => child != null && child !== false);

function set(element, name, value) {
  // The page's security policy allows styles only by this way.
  if (name === "style") element.style.cssText = value;
  else element.setAttribute(name, value);
}

/**
 * Makes `parent` hold `children`, by changing what it holds already. So focus, selections and
 * clicks survive, and changes can be animated. Elements with a `data-key` are matched by that.
 */
export function show(parent, ...children) {
  const key = (node, at) => node.dataset?.key ?? `${at} ${node.nodeName}`;
  const wanted = present(children).map((it) => (it instanceof Node ? it : new Text(it)));
  const old = new Map([...parent.childNodes].map((node, at) => [key(node, at), node]));
  const next = wanted.map((node, at) => {
    const twin = old.get(key(node, at));
    old.delete(key(node, at));
    return twin ? update(twin, node) : node;
  });
  old.forEach((node) => node.remove());
  let place = parent.firstChild;
  for (const node of next) {
    if (node === place) place = place.nextSibling;
    else parent.insertBefore(node, place);
  }
}

function update(node, model) {
  if (node instanceof Text) {
    if (node.data !== model.data) node.data = model.data;
    return node;
  }
  for (const name of node.getAttributeNames()) {
    if (!model.hasAttribute(name)) node.removeAttribute(name);
  }
  for (const { name, value } of model.attributes) {
    if (node.getAttribute(name) !== value) set(node, name, value);
  }
  show(node, ...model.childNodes);
  return node;
}

export const sum = (items, part) => items.reduce((total, item) => total + part(item), 0);
export const percent = (part, whole) => `${((100 * part) / (whole || 1)).toFixed(2)}%`;
export const whole = new Intl.NumberFormat("en-US", { maximumFractionDigits: 0 }).format;
export const counted = (number, noun) => `${whole(number)} ${noun}${number === 1 ? "" : "s"}`;

export function size(bytes) {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  let unit = 0;
  for (; bytes >= 999.5 && unit < units.length - 1; unit++) bytes /= 1000;
  return `${+bytes.toFixed(unit > 0 && bytes < 100 ? 1 : 0)} ${units[unit]}`;
}

export function duration(seconds) {
  const units = [
    [86400, "d"],
    [3600, "h"],
    [60, "min"],
  ];
  const [length, unit] = units.find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${Math.floor(seconds / length)} ${unit}`;
}

/** The time of day, with the date as its title. */
export function clockTime(unix_ms) {
  const date = new Date(unix_ms);
  return make("time", { title: date.toLocaleString("en-GB") }, date.toLocaleTimeString("en-GB"));
}

/** A bar of `parts`, each a class and an amount, out of `total`. */
export function bar(parts, total) {
  const part = ([kind, amount]) => make(`i.${kind}`, { style: `width: ${percent(amount, total)}` });
  return make("span.bar", parts.map(part));
}

/** A line through `values`, oldest first. */
export function sparkline(kind, values) {
  const top = 1.15 * Math.max(...values, 1);
  const point = (value, at) => `${(100 * at) / (values.length - 1)},${29 - (28 * value) / top}`;
  const line = values.length > 1 && values.map(point).join("L");
  return make(
    `svg.sparkline.${kind}`,
    { viewBox: "0 0 100 30", preserveAspectRatio: "none", "aria-hidden": true },
    line && make("path.area", { d: `M${line}V30H0Z` }),
    line && make("path.line", { d: `M${line}` }),
  );
}

/** Why a server slows a tenant's appends, by the names that the API uses. */
export const THROTTLE_CAUSES = {
  undurable_log: "uploads to the store have fallen behind its log",
  log_memory: "its log has filled its share of the server's memory",
  compaction: "compaction has fallen behind its log",
  index_memory: "the server has no memory left for more layers",
};
