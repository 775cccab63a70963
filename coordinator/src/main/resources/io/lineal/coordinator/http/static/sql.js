import { createElement } from "./dom.js";
import { formatOrigin } from "./format.js";

// Splits a line at the ends of the origins on it. The innermost origin marks each part.
function renderLine(text, lineNumber, origins) {
  const spans = origins
    .filter(({ position }) => position.line <= lineNumber && lineNumber <= position.end_line)
    .map((origin) => ({
      origin,
      start: origin.position.line === lineNumber ? origin.position.column - 1 : 0,
      end: origin.position.end_line === lineNumber ? origin.position.end_column : text.length,
    }))
    .sort((left, right) => left.end - left.start - (right.end - right.start));
  const bounds = [...new Set([0, text.length, ...spans.flatMap(({ start, end }) => [start, end])])];
  bounds.sort((left, right) => left - right);
  const parts = bounds.slice(1).map((end, index) => {
    const part = text.slice(bounds[index], end);
    const origin = spans.find((span) => span.start <= bounds[index] && end <= span.end)?.origin;
    return origin
      ? createElement("mark", { class: origin.determinism, title: formatOrigin(origin) }, part)
      : part;
  });
  return createElement("li", {}, parts);
}

export function renderSql({ sql, origins }) {
  const lines = sql.trimEnd().split(/\r\n|\r|\n/);
  return createElement(
    "ol",
    { class: "sql" },
    lines.map((text, index) => renderLine(text, index + 1, origins)),
  );
}
