import { createElement } from "./dom.js";
import { formatOrigin } from "./format.js";

// Splits a line at the ends of the marks on it. Each part gets the innermost one.
function renderLine(text, lineNumber, marks) {
  const spans = marks
    .filter(({ position }) => position.line <= lineNumber && lineNumber <= position.end_line)
    .map((mark) => ({
      mark,
      start: mark.position.line === lineNumber ? mark.position.column - 1 : 0,
      end: mark.position.end_line === lineNumber ? mark.position.end_column : text.length,
    }))
    .sort((left, right) => left.end - left.start - (right.end - right.start));
  const bounds = [...new Set([0, text.length, ...spans.flatMap(({ start, end }) => [start, end])])];
  bounds.sort((left, right) => left - right);
  const parts = bounds.slice(1).map((end, index) => {
    const part = text.slice(bounds[index], end);
    const mark = spans.find((span) => span.start <= bounds[index] && end <= span.end)?.mark;
    return mark ? createElement("mark", { class: mark.className, title: mark.title }, part) : part;
  });
  return createElement("li", {}, parts);
}

export function renderSql({ sql, origins, errorPosition }) {
  const marks = [
    ...(errorPosition ? [{ position: errorPosition, className: "FAILED", title: "The job failed here" }] : []),
    ...origins.map((origin) => ({ position: origin.position, className: origin.determinism, title: formatOrigin(origin) })),
  ];
  const lines = sql.trimEnd().split(/\r\n|\r|\n/);
  return createElement(
    "ol",
    { class: "sql" },
    lines.map((text, index) => renderLine(text, index + 1, marks)),
  );
}
