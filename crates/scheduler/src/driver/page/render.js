// Builds elements, and patches them into the page so that a text selection survives a refresh.
// Text from the cluster reaches the page only as text nodes.

const MIN_HISTORY_SECONDS = 60;

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  if (className) element.className = className;
  element.append(...children);
  return element;
}

function createSvgElement(tag, attributes) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  return element;
}

// Without `isCurrent`, the latest sample is drawn but not printed.
export function createChart({ title, format, maximum, series }, history, isCurrent) {
  const seconds = Math.max(history.length, MIN_HISTORY_SECONDS);
  const lines = series.map(([, , getValue]) => history.map(getValue));
  const top = maximum ?? (Math.max(0, ...lines.flat()) || 1);
  const svg = createSvgElement("svg", { viewBox: `0 0 ${seconds} 1`, preserveAspectRatio: "none", "aria-hidden": true });
  const figures = series.map(([label, color], index) => {
    const values = lines[index];
    const commands = values.map((value, second) => {
      if (value === null) return "";
      const command = (values[second - 1] ?? null) === null ? "M" : "L";
      return `${command}${seconds - values.length + second + 1} ${1 - value / top}`;
    });
    const path = createSvgElement("path", { d: commands.join("") });
    svg.prepend(path);
    const latest = isCurrent ? (values.at(-1) ?? null) : null;
    const figure = createElement("div", "", createElement("b", "", latest === null ? "–" : format(latest)), label);
    path.style.color = figure.style.color = `var(--${color})`;
    return figure;
  });
  const axis = [`last ${seconds} s`, `scale 0 to ${format(top)}`].map((text) => createElement("span", "", text));
  return createElement(
    "section",
    "",
    createElement("h2", "", title),
    createElement("div", "figures", ...figures),
    svg,
    createElement("div", "axis muted", ...axis),
  );
}

function isSelected(node) {
  const selection = getSelection();
  return !selection.isCollapsed && selection.containsNode(node, true);
}

function patchNode(current, next) {
  if (current.nodeType === Node.TEXT_NODE) {
    // Selected text stays as it is until the selection ends.
    if (current.data !== next.data && !isSelected(current)) current.data = next.data;
    return;
  }
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of next.attributes) {
    if (current.getAttribute(name) === value) continue;
    // The content security policy forbids setting `style` as an attribute.
    if (name === "style") current.style.cssText = value;
    else current.setAttribute(name, value);
  }
  patchChildren(current, [...next.childNodes]);
}

// Gives `parent` the content of `nodes`. Children are matched by `data-key`, or else by position.
export function patchChildren(parent, nodes) {
  const getKey = (node, index) => `${node.nodeName} ${node.dataset?.key ?? index}`;
  const unmatched = new Map([...parent.childNodes].map((node, index) => [getKey(node, index), node]));
  const children = nodes.map((next, index) => {
    const current = unmatched.get(getKey(next, index));
    if (!unmatched.delete(getKey(next, index))) return next;
    patchNode(current, next);
    return current;
  });
  // Keys can repeat, as for a lost worker whose address another has taken.
  const kept = new Set(children);
  [...parent.childNodes].filter((node) => !kept.has(node)).forEach((node) => node.remove());
  let cursor = parent.firstChild;
  for (const child of children) {
    if (child !== cursor && child.parentNode === parent && isSelected(child)) {
      // Moving it would end the selection, so the nodes before it move instead.
      while (cursor !== child) {
        cursor = cursor.nextSibling;
        cursor.previousSibling.remove();
      }
    }
    if (child === cursor) cursor = cursor.nextSibling;
    else parent.insertBefore(child, cursor);
  }
}

export const patchText = (parent, text) => patchChildren(parent, [new Text(text)]);

// `columns` maps each heading to a function of an item. The first `textColumnCount` are aligned left.
export function patchTable(table, { columns, textColumnCount, getKey, getClassName, emptyText }, items) {
  const createRow = (tag, className, texts) =>
    createElement(
      "tr",
      className,
      ...texts.map((text, index) => createElement(tag, index < textColumnCount ? "text" : "", text)),
    );
  const rows = items.map((item) => {
    const row = createRow("td", getClassName?.(item), Object.values(columns).map((getText) => getText(item)));
    row.dataset.key = getKey(item);
    return row;
  });
  const header = createRow("th", "", rows.length > 0 ? Object.keys(columns) : [emptyText]);
  patchChildren(table, [header, ...rows]);
}
