// Every node is built here. Strings become text nodes, so no user text is ever parsed as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) {
      element[name] = value;
    } else {
      element.setAttribute(name, value);
    }
  }
  element.append(...children.flat().filter((child) => child !== null));
  return element;
}

export function createElement(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvgElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

// Each column is [heading, row => cell content, optional class name].
// A row with a key keeps its element when other rows come and go.
export function createTable(columns, rows, emptyText, getKey = (_, index) => index) {
  if (rows.length === 0) {
    return createElement("p", { class: "empty" }, emptyText);
  }
  const createRow = (tag, key, getContent) =>
    createElement(
      "tr",
      { "data-key": key },
      columns.map((column) => createElement(tag, { class: column[2] ?? "" }, getContent(column))),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", "", (column) => column[0])),
    createElement("tbody", {}, rows.map((row, index) => createRow("td", getKey(row, index), (column) => column[1](row)))),
  );
}

export function createBadge(name) {
  return createElement("span", { class: `badge ${name}` }, name.replaceAll("_", " "));
}

export function createProgress(completedCount, totalCount) {
  return createElement("progress", { value: completedCount, max: Math.max(totalCount, 1) });
}

export function createTiles(tiles) {
  return createElement(
    "dl",
    { class: "tiles" },
    tiles.map(([label, value]) =>
      createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value)),
    ),
  );
}

const getKey = (node) => node.dataset?.key;

function patchNode(node, template) {
  if (node.nodeType === Node.TEXT_NODE) {
    if (node.data !== template.data) {
      node.data = template.data;
    }
    return;
  }
  node.getAttributeNames().filter((name) => !template.hasAttribute(name)).forEach((name) => node.removeAttribute(name));
  for (const { name, value } of template.attributes) {
    if (node.getAttribute(name) !== value) {
      node.setAttribute(name, value);
    }
  }
  node.onclick = template.onclick;
  patchChildren(node, [...template.childNodes]);
}

// Changes only what differs, because a replaced or moved node loses its focus, selection and pending click.
function patchChildren(parent, templates) {
  const keys = new Set(templates.map(getKey));
  [...parent.childNodes].filter((node) => !keys.has(getKey(node))).forEach((node) => node.remove());
  const nodesByKey = new Map([...parent.childNodes].map((node) => [getKey(node), node]));
  let next = parent.firstChild;
  for (const template of templates) {
    const key = getKey(template);
    const node = key === undefined ? next : nodesByKey.get(key);
    nodesByKey.delete(key);
    if (node?.nodeName !== template.nodeName) {
      parent.insertBefore(template, next);
      continue;
    }
    patchNode(node, template);
    if (node === next) {
      next = next.nextSibling;
    } else {
      parent.insertBefore(node, next);
    }
  }
  while (next) {
    const node = next;
    next = node.nextSibling;
    node.remove();
  }
}

// A region renders its data whenever that changes. Its elements may have no handler but onclick.
export function createRegion(render, className = "") {
  const element = createElement("div", { class: `region ${className}` });
  let renderedJson;
  const updateRegion = (data) => {
    const json = JSON.stringify(data);
    if (json !== renderedJson) {
      renderedJson = json;
      patchChildren(element, [...createElement("div", {}, render(data)).childNodes]);
    }
  };
  return { element, updateRegion };
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), children);
}
