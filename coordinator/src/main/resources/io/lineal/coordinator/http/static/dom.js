// Every node is built here. Strings become text nodes, so no user text is ever parsed as markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (name.startsWith("on")) {
      element.addEventListener(name.slice(2), value);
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
export function createTable(columns, rows, emptyText) {
  if (rows.length === 0) {
    return createElement("p", { class: "empty" }, emptyText);
  }
  const createRow = (tag, getContent) =>
    createElement(
      "tr",
      {},
      columns.map((column) => createElement(tag, { class: column[2] ?? "" }, getContent(column))),
    );
  return createElement(
    "table",
    {},
    createElement("thead", {}, createRow("th", (column) => column[0])),
    createElement("tbody", {}, rows.map((row) => createRow("td", (column) => column[1](row)))),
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

// A region is redrawn only when its data changes, which keeps text selections and scroll offsets.
export function createRegion(render) {
  const element = createElement("div", { class: "region" });
  let renderedJson;
  const updateRegion = (data) => {
    const json = JSON.stringify(data);
    if (json !== renderedJson) {
      renderedJson = json;
      element.replaceChildren(...[render(data)].flat().filter((child) => child !== null));
    }
  };
  return { element, updateRegion };
}

export function createCard(title, ...children) {
  return createElement("section", { class: "card" }, createElement("h2", {}, title), children);
}
