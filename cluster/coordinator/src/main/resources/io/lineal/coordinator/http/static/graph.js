import { createBadge, createElement, createSvgElement } from "./dom.js";
import { formatCount, formatOrigin } from "./format.js";

const NODE_WIDTH = 164;
const NODE_HEIGHT = 76;
const COLUMN_GAP = 28;
const ROW_GAP = 22;
const MAX_LABEL_LENGTH = 23;
// A wider graph scrolls, because its text would be too small if it shrank to the window.
const MAX_SHRUNK_WIDTH = 2000;

// Each stage goes one column left of its earliest consumer. A stage reads only smaller ids.
function assignColumns(stages) {
  const distances = new Map(stages.map((stage) => [stage.id, 0]));
  for (const stage of stages.toReversed()) {
    for (const inputId of stage.input_stage_ids) {
      distances.set(inputId, Math.max(distances.get(inputId), distances.get(stage.id) + 1));
    }
  }
  const maxDistance = Math.max(...distances.values());
  return new Map([...distances].map(([id, distance]) => [id, maxDistance - distance]));
}

// An edge that skips columns reserves its row in them, so that it crosses no node there.
function assignPositions(stages) {
  const columns = assignColumns(stages);
  const usedCells = new Set();
  const positions = new Map();
  for (const stage of stages.toSorted((a, b) => columns.get(a.id) - columns.get(b.id))) {
    const column = columns.get(stage.id);
    const consumerColumns = stages
      .filter((consumer) => consumer.input_stage_ids.includes(stage.id))
      .map((consumer) => columns.get(consumer.id));
    let row = 0;
    while (usedCells.has(`${column}/${row}`)) {
      row++;
    }
    for (let index = column; index < Math.max(column + 1, ...consumerColumns); index++) {
      usedCells.add(`${index}/${row}`);
    }
    positions.set(stage.id, {
      x: column * (NODE_WIDTH + COLUMN_GAP),
      y: row * (NODE_HEIGHT + ROW_GAP),
    });
  }
  return positions;
}

function renderEdge(producer, from, to) {
  const [startY, endY] = [from.y + NODE_HEIGHT / 2, to.y + NODE_HEIGHT / 2];
  const middleX = to.x - COLUMN_GAP / 2;
  return createSvgElement("path", {
    class: `edge ${producer.effective_determinism}`,
    d: `M${from.x + NODE_WIDTH} ${startY}H${to.x - COLUMN_GAP}C${middleX} ${startY} ${middleX} ${endY} ${to.x} ${endY}`,
  });
}

function renderNode(stage, { x, y }, hasFailed) {
  const { description } = stage;
  const label =
    description.length > MAX_LABEL_LENGTH
      ? `${description.slice(0, MAX_LABEL_LENGTH - 1)}…`
      : description;
  const isInherited = stage.determinism !== stage.effective_determinism;
  const barWidth = NODE_WIDTH - 24;
  const completedShare = stage.completed_task_count / Math.max(stage.task_count, 1);
  const counts = `${formatCount(stage.completed_task_count)} / ${formatCount(stage.task_count)}`;
  const origins = [...stage.origins, ...stage.inherited_origins].map(formatOrigin);
  return createSvgElement(
    "g",
    { class: `node ${hasFailed ? "FAILED" : stage.determinism}`, transform: `translate(${x} ${y})` },
    createSvgElement("title", {}, [description, ...origins].join("\n")),
    createSvgElement("rect", { class: "fill", width: NODE_WIDTH, height: NODE_HEIGHT, rx: 8 }),
    createSvgElement("rect", {
      class: `outline ${hasFailed ? "FAILED" : stage.effective_determinism} ${isInherited ? "inherited" : ""}`,
      width: NODE_WIDTH,
      height: NODE_HEIGHT,
      rx: 8,
    }),
    createSvgElement("text", { class: "heading", x: 12, y: 20 }, `Stage ${stage.id}${hasFailed ? " failed" : ""}`),
    stage.attempt_count > 1
      ? createSvgElement(
          "text",
          { class: "attempt", x: NODE_WIDTH - 12, y: 20 },
          `attempt ${stage.attempt_count}`,
        )
      : null,
    createSvgElement("text", { x: 12, y: 37 }, label),
    createSvgElement("text", { class: "muted", x: 12, y: 54 }, `${counts} ${stage.task_count === 1 ? "task" : "tasks"}`),
    createSvgElement("rect", { class: "track", x: 12, y: 62, width: barWidth, height: 5, rx: 2 }),
    createSvgElement("rect", {
      class: "bar",
      x: 12,
      y: 62,
      width: barWidth * completedShare,
      height: 5,
      rx: 2,
    }),
  );
}

export function renderGraph({ stages, failedStageId }) {
  if (stages.length === 0) {
    return null;
  }
  const positions = assignPositions(stages);
  const stagesById = new Map(stages.map((stage) => [stage.id, stage]));
  const width = Math.max(...[...positions.values()].map(({ x }) => x)) + NODE_WIDTH + 4;
  const height = Math.max(...[...positions.values()].map(({ y }) => y)) + NODE_HEIGHT + 4;
  const edges = stages.flatMap((stage) =>
    stage.input_stage_ids.map((id) =>
      renderEdge(stagesById.get(id), positions.get(id), positions.get(stage.id)),
    ),
  );
  return [
    createSvgElement(
      "svg",
      { class: width > MAX_SHRUNK_WIDTH ? "graph" : "graph shrinking", width, height, viewBox: `-2 -2 ${width} ${height}` },
      edges,
      stages.map((stage) => renderNode(stage, positions.get(stage.id), stage.id === failedStageId)),
    ),
    createElement(
      "p",
      { class: "legend" },
      ["DETERMINISTIC", "ORDER_SENSITIVE", "RANDOM"].map(createBadge),
      "A dashed outline is inherited: the stage is rolled back with that ancestor.",
    ),
  ];
}
