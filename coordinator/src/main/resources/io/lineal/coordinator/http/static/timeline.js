import { createBadge, createSvgElement, createTable } from "./dom.js";
import { formatSeconds } from "./format.js";

const WIDTH = 1200;
const LABEL_WIDTH = 70;
const ROW_HEIGHT = 20;
const AXIS_HEIGHT = 24;
const TICK_COUNT = 5;

const EVENT_COLUMNS = [
  ["Time", (event) => formatSeconds(event.seconds), "number"],
  ["Event", (event) => createBadge(event.kind)],
  ["Stage", (event) => event.stage_id ?? "", "number"],
  ["Cause and effect", (event) => event.message, "wide"],
];

export function renderChart(job) {
  const height = job.stages.length * ROW_HEIGHT;
  const getX = (seconds) =>
    LABEL_WIDTH + ((WIDTH - LABEL_WIDTH - 30) * seconds) / Math.max(job.wall_seconds, 0.001);
  const createLine = (className, seconds, ...children) =>
    createSvgElement("path", { class: className, d: `M${getX(seconds)} 0V${height}` }, children);
  const ticks = Array.from({ length: TICK_COUNT + 1 }, (_, index) => {
    const seconds = (job.wall_seconds * index) / TICK_COUNT;
    const labelAttributes = { class: "muted tick", x: getX(seconds), y: height + 17 };
    return [
      createLine("grid", seconds),
      createSvgElement("text", labelAttributes, formatSeconds(seconds)),
    ];
  });
  const rows = job.stages.map((stage, index) => [
    createSvgElement("text", { x: 0, y: index * ROW_HEIGHT + 14 }, `Stage ${stage.id}`),
    stage.start_seconds === null
      ? null
      : createSvgElement("rect", {
          class: `bar ${stage.determinism}`,
          x: getX(stage.start_seconds),
          y: index * ROW_HEIGHT + 4,
          width: Math.max(getX(stage.end_seconds ?? job.wall_seconds) - getX(stage.start_seconds), 2),
          height: ROW_HEIGHT - 8,
          rx: 3,
        }),
  ]);
  const markers = job.timeline.map((event) =>
    createLine(`marker ${event.kind}`, event.seconds, createSvgElement("title", {}, event.message)),
  );
  return createSvgElement(
    "svg",
    { class: "chart", viewBox: `0 0 ${WIDTH} ${height + AXIS_HEIGHT}` },
    ticks.flat(),
    rows.flat(),
    markers,
  );
}

export function renderEvents(events) {
  return createTable(EVENT_COLUMNS, events, "No losses, recomputations or rollbacks.");
}
