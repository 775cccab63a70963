import { fetchApi } from "./api.js";
import { TERMINAL_STATES, cancelJob } from "./cancellation.js";
import { createBadge, createCard, createElement } from "./dom.js";
import { createRegion, createTable, createTiles } from "./dom.js";
import { formatBytes, formatCompact, formatCount, formatOrigin } from "./format.js";
import { formatAssignments, formatQuantity, formatSeconds, formatTime } from "./format.js";
import { renderGraph } from "./graph.js";
import { renderProgress } from "./progress.js";
import { renderSql } from "./sql.js";
import { renderChart, renderEvents } from "./timeline.js";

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
  ["Finished task time\np50 · p99 · max", (s) => formatQuantiles(s.task_seconds, formatSeconds), "number"],
  ["Task output rows\np50 · p99 · max", (s) => formatQuantiles(s.task_rows, formatCompact), "number"],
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

// The route says whether it is open, so that it stays open on the next leader.
function createPlanDisclosure(jobId, isOpen) {
  const region = createRegion((text) => createElement("pre", {}, text));
  const summary = createElement("summary", {}, "Operators and measurements (EXPLAIN ANALYZE)");
  const element = createElement("details", { ontoggle: togglePlan }, summary, region.element);
  element.open = isOpen;
  function togglePlan() {
    if (element.isConnected) {
      history.replaceState(null, "", `#/jobs/${jobId}${element.open ? "/plan" : ""}`);
      // The page's next refresh repeats the request, and reports its failure.
      refreshPlan().catch(() => region.updateRegion("Waiting for the leader."));
    }
  }
  async function refreshPlan() {
    if (element.open) {
      region.updateRegion(await fetchApi(`jobs/${encodeURIComponent(jobId)}/plan`));
    }
  }
  return { element, refreshPlan };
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

function confirmCancellation(jobId) {
  if (confirm(`Cancel job ${jobId}?`)) {
    cancelJob(jobId);
  }
}

function renderErrorLink({ statement, line, column, stage_id: stageId }) {
  const showError = () => document.querySelector(".sql mark.FAILED")?.scrollIntoView({ block: "center" });
  const label = `Show statement ${statement}, line ${line}, column ${column}${stageId === null ? "" : ` (stage ${stageId})`}`;
  return createElement("button", { onclick: showError }, label);
}

function renderHeading({ job_id: jobId, state, metadata, ...job }) {
  return [
    createElement(
      "h1",
      {},
      metadata.name ? createElement("span", {}, metadata.name) : null,
      createElement("span", { class: metadata.name ? "code muted" : "code" }, jobId),
      createBadge(state),
      TERMINAL_STATES.includes(state)
        ? null
        : createElement("button", { onclick: () => confirmCancellation(jobId) }, "Cancel job"),
    ),
    state === "FAILED"
      ? createElement(
          "p",
          { class: "error" },
          createElement("b", {}, job.error_code),
          job.error_message,
          job.error_position ? renderErrorLink(job.error_position) : null,
        )
      : null,
  ];
}

function describeOutput({ table, change, row_count: rowCount }) {
  return change ? [`Table ${table}`, change.toLowerCase()] : [`Published ${table}`, formatQuantity(rowCount, "row")];
}

function renderSummary(job) {
  const formatSum = (field) => formatCount(job.stages.reduce((sum, stage) => sum + stage[field], 0));
  return createTiles([
    ["Submitted", formatTime(job.submit_time_millis)],
    ["Wall time", formatSeconds(job.wall_seconds)],
    ["CPU time", formatSeconds(job.cpu_seconds)],
    ["Tasks", `${formatSum("completed_task_count")} / ${formatSum("task_count")}`],
    ["Rollbacks", job.rollback_count],
    ...job.outputs.map(describeOutput),
  ]);
}

function renderMetadata(metadata) {
  const { name, timeout_seconds: timeoutSeconds } = metadata.pool;
  const fields = [
    ["Pool", timeoutSeconds === null ? name : `${name}, timeout ${formatSeconds(timeoutSeconds)}`],
    ["Submitter", metadata.submitter],
    ["Parameters", formatAssignments(metadata.parameters)],
    ["Labels", formatAssignments(metadata.labels)],
    ["Reads", metadata.input_tables.join(", ")],
    ["Writes", metadata.output_tables.join(", ")],
  ];
  return createElement(
    "p",
    { class: "metadata" },
    fields
      .filter(([, value]) => value)
      .map(([label, value]) => createElement("span", {}, createElement("span", { class: "muted" }, `${label} `), value)),
  );
}

export function createJobPage(jobId, showsPlan) {
  const heading = createRegion(renderHeading);
  const metadata = createRegion(renderMetadata);
  const summary = createRegion(renderSummary);
  const progress = createRegion(renderProgress);
  const graph = createRegion(renderGraph);
  const chart = createRegion(renderChart);
  const events = createRegion(renderEvents, "scrolling events");
  const stages = createRegion((rows) => createTable(STAGE_COLUMNS, rows, "No stages."));
  const plan = createPlanDisclosure(jobId, showsPlan);
  const sql = createRegion(renderSql);
  const element = createElement(
    "div",
    {},
    heading.element,
    metadata.element,
    summary.element,
    progress.element,
    createCard("Stage graph", graph.element),
    createCard("Timeline", chart.element, events.element),
    createCard("Stages", stages.element, plan.element),
    createCard("SQL", sql.element),
  );
  const refreshPage = async () => {
    const job = await fetchApi(`jobs/${encodeURIComponent(jobId)}`);
    const errorPosition = job.error_position;
    heading.updateRegion(job);
    metadata.updateRegion(job.metadata);
    summary.updateRegion(job);
    progress.updateRegion(job.progress ?? null);
    graph.updateRegion({ stages: job.stages, failedStageId: errorPosition?.stage_id });
    chart.updateRegion(job);
    events.updateRegion(job.timeline);
    stages.updateRegion(job.stages);
    sql.updateRegion({ sql: job.sql, origins: job.stages.flatMap((stage) => stage.origins), errorPosition });
    await plan.refreshPlan();
    return TERMINAL_STATES.includes(job.state);
  };
  return { element, refreshPage };
}
