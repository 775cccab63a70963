import { fetchApi } from "./api.js";
import { createBadge, createCard, createElement } from "./dom.js";
import { createRegion, createTable, createTiles } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatOrigin } from "./format.js";
import { formatSeconds, formatTime } from "./format.js";
import { renderGraph } from "./graph.js";
import { renderSql } from "./sql.js";
import { renderChart, renderEvents } from "./timeline.js";

const TERMINAL_STATES = ["SUCCEEDED", "FAILED", "CANCELLED"];

const formatQuantiles = (quantiles, formatValue) =>
  quantiles ? [quantiles.p50, quantiles.p99, quantiles.max].map(formatValue).join(" · ") : "";

const STAGE_COLUMNS = [
  ["Stage", (stage) => stage.id, "number"],
  ["Class", renderStageClass],
  ["Description and origins", renderStageDescription, "wide"],
  ["Attempt", (stage) => stage.attempt_count, "number"],
  ["Recomputed", (stage) => formatCount(stage.recomputed_task_count), "number"],
  ["Rows", (stage) => formatCompact(stage.row_count), "number"],
  ["Output", renderStageBytes, "number"],
  ["CPU", (stage) => formatSeconds(stage.cpu_seconds), "number"],
  ["Task time p50 · p99 · max", (s) => formatQuantiles(s.task_seconds, formatSeconds), "number"],
  ["Task rows p50 · p99 · max", (s) => formatQuantiles(s.task_rows, formatCompact), "number"],
];

function renderStageClass({ determinism, effective_determinism: effective }) {
  return [
    createBadge(determinism),
    effective === determinism
      ? null
      : createElement("div", { class: `origin ${effective}` }, `reads ${effective}`),
  ];
}

function renderStageBytes(stage) {
  return [
    formatBytes(stage.output_bytes),
    stage.spilled_bytes === 0
      ? null
      : createElement("div", { class: "muted" }, `${formatBytes(stage.spilled_bytes)} spilled`),
  ];
}

function createPlanDisclosure(jobId) {
  const text = createElement("pre", {});
  const loadPlan = async (event) => {
    if (event.target.open) {
      text.textContent = await fetchApi(`jobs/${encodeURIComponent(jobId)}/plan`).catch(String);
    }
  };
  const summary = createElement("summary", {}, "Operators and measurements (EXPLAIN ANALYZE)");
  return createElement("details", { ontoggle: loadPlan }, summary, text);
}

function renderStageDescription(stage) {
  return [
    stage.description,
    stage.checkpointed ? createElement("span", { class: "muted" }, " · checkpointed") : null,
    ...[...stage.origins, ...stage.inherited_origins].map((origin) =>
      createElement("div", { class: `origin ${origin.determinism}` }, formatOrigin(origin)),
    ),
  ];
}

async function cancelJob(jobId) {
  if (confirm(`Cancel job ${jobId}?`)) {
    await fetchApi(`jobs/${jobId}/cancel`, "POST").catch((error) => alert(error.message));
  }
}

function renderHeading({ jobId, state, errorCode, errorMessage }) {
  return [
    createElement(
      "h1",
      {},
      createElement("span", { class: "code" }, jobId),
      createBadge(state),
      TERMINAL_STATES.includes(state)
        ? null
        : createElement("button", { onclick: () => cancelJob(jobId) }, "Cancel job"),
    ),
    state === "FAILED"
      ? createElement("p", { class: "error" }, createElement("b", {}, errorCode), errorMessage)
      : null,
  ];
}

function renderSummary(job) {
  const formatSum = (field) => formatCount(job.stages.reduce((sum, stage) => sum + stage[field], 0));
  return createTiles([
    ["Submitted", formatTime(job.submit_time_millis)],
    ["Wall time", formatSeconds(job.wall_seconds)],
    ["CPU time", formatSeconds(job.cpu_seconds)],
    ["Tasks", `${formatSum("completed_task_count")} / ${formatSum("task_count")}`],
    ["Rollbacks", job.rollback_count],
    ...job.outputs.map((output) => [
      `Published ${output.table}`,
      `${formatCount(output.row_count)} rows`,
    ]),
  ]);
}

export function createJobPage(jobId) {
  const heading = createRegion(renderHeading);
  const summary = createRegion(renderSummary);
  const graph = createRegion(renderGraph);
  const chart = createRegion(renderChart);
  const events = createRegion(renderEvents);
  const stages = createRegion((rows) => createTable(STAGE_COLUMNS, rows, "No stages."));
  const sql = createRegion(renderSql);
  events.element.classList.add("events");
  const element = createElement(
    "div",
    {},
    heading.element,
    summary.element,
    createCard("Stage graph", graph.element),
    createCard("Timeline", chart.element, events.element),
    createCard("Stages", stages.element, createPlanDisclosure(jobId)),
    createCard("SQL", sql.element),
  );
  const refreshPage = async () => {
    const job = await fetchApi(`jobs/${encodeURIComponent(jobId)}`);
    heading.updateRegion({
      jobId: job.job_id,
      state: job.state,
      errorCode: job.error_code,
      errorMessage: job.error_message,
    });
    summary.updateRegion(job);
    graph.updateRegion(job.stages);
    chart.updateRegion(job);
    events.updateRegion(job.timeline);
    stages.updateRegion(job.stages);
    sql.updateRegion({ sql: job.sql, origins: job.stages.flatMap((stage) => stage.origins) });
    return TERMINAL_STATES.includes(job.state);
  };
  return { element, refreshPage };
}
