// DOM nodes and number formats. Strings only ever become text nodes and property values.

export function createElement(tag, properties, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children.filter(Boolean));
  return element;
}

export const createCaption = (text) => createElement("p", { className: "muted" }, text);
export const createSpread = (...children) => createElement("div", { className: "spread" }, ...children);
export const createCard = (id, title, ...children) =>
  createElement("section", { id, className: "card" }, createElement("h2", {}, title), ...children);

export function createTable(headings, rows) {
  const createRow = (tag, cells) => createElement("tr", {}, ...cells.map((cell) => createElement(tag, {}, cell)));
  return createElement("table", {}, createRow("th", headings), ...rows.map((cells) => createRow("td", cells)));
}

export function createBar(start, end, limit) {
  const bar = createElement("div", { hidden: end === 0 });
  bar.style.marginLeft = `min(${(100 * start) / limit}%, 100% - 2px)`;
  bar.style.width = `${(100 * (end - start)) / limit}%`;
  return createElement("div", { className: "track" }, bar);
}

export function createFigures(figures) {
  const createFigure = ([name, value]) =>
    createElement("div", {}, createElement("dt", {}, name), createElement("dd", {}, value));
  return createElement("dl", {}, ...Object.entries(figures).map(createFigure));
}

export const createScrollingTable = (headings, rows) =>
  createElement("div", { className: "scrolling" }, createTable(headings, rows));

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");
export const formatSeconds = (seconds) => `${seconds.toFixed(seconds < 10 ? 2 : seconds < 100 ? 1 : 0)} s`;
export const formatTime = (unixMs) =>
  new Date(unixMs).toLocaleString([], { dateStyle: "medium", timeStyle: "short" });

export function formatBytes(size) {
  const exponent = Math.min(4, Math.floor(Math.log10(Math.max(1, size)) / 3));
  return `${(size / 1000 ** exponent).toFixed(exponent === 0 ? 0 : 1)} ${["B", "kB", "MB", "GB", "TB"][exponent]}`;
}

// Changes only the nodes that differ, so that polling disturbs neither focus, a text selection nor a scroll position.
export function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (!current.cloneNode().isEqualNode(child.cloneNode())) current.replaceWith(child);
    else if (!current.isEqualNode(child)) updateChildren(current, [...child.childNodes]);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}
