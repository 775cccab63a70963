import { createBadge, createElement, createSvgElement, createTable } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";

const WIDTH = 1200;
const LABEL_WIDTH = 70;
const ROW_HEIGHT = 20;
const AXIS_HEIGHT = 24;
const TICK_COUNT = 5;
const MIN_MARKER_DISTANCE = 8;
const MIN_COUNTED_EVENT_COUNT = 10;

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
  const createBar = (className, row, startSeconds, endSeconds, title) =>
    createSvgElement(
      "rect",
      {
        class: `bar ${className}`,
        x: getX(startSeconds),
        y: row * ROW_HEIGHT + 4,
        width: Math.max(getX(endSeconds) - getX(startSeconds), 2),
        height: ROW_HEIGHT - 8,
        rx: 3,
      },
      createSvgElement("title", {}, title),
    );
  const rows = job.stages.map((stage, index) => [
    createSvgElement("text", { x: 0, y: index * ROW_HEIGHT + 14 }, `Stage ${stage.id}`),
    stage.start_seconds === null
      ? null
      : createBar(stage.determinism, index, stage.start_seconds, stage.end_seconds ?? job.wall_seconds, stage.description),
    ...stage.repeated_work.map((work) =>
      createBar(work.kind, index, work.start_seconds, work.end_seconds, `${work.kind.toLowerCase()} work`),
    ),
  ]);
  // A job on hundreds of workers can have thousands of events, which would hide the bars.
  const visibleEvents = new Map(
    job.timeline.map((event) => [`${event.kind}/${Math.round(getX(event.seconds) / MIN_MARKER_DISTANCE)}`, event]),
  );
  const markers = [...visibleEvents.values()].map((event) =>
    createLine(`marker ${event.kind}`, event.seconds, createSvgElement("title", {}, event.message)),
  );
  const kinds = new Set(job.stages.flatMap((stage) => stage.repeated_work.map((work) => work.kind)));
  const legend = createElement("p", { class: "legend" }, [...kinds].map(createBadge), "Work that a loss has cost.");
  const chart = createSvgElement(
    "svg",
    { class: "chart", viewBox: `0 0 ${WIDTH} ${height + AXIS_HEIGHT}` },
    ticks.flat(),
    markers,
    rows.flat(),
  );
  return [chart, kinds.size > 0 ? legend : null];
}

export function renderEvents(events) {
  const counts = [...Map.groupBy(events, (event) => event.kind)].flatMap(([kind, group]) => [
    createBadge(kind),
    formatCount(group.length),
  ]);
  return [
    events.length > MIN_COUNTED_EVENT_COUNT ? createElement("p", { class: "legend" }, counts) : null,
    createTable(EVENT_COLUMNS, events, "No losses, recomputations or rollbacks."),
  ];
}
