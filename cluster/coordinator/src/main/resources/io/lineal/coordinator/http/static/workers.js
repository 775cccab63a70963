import { fetchApi } from "./api.js";
import { createBadge, createCard, createElement, createProgress } from "./dom.js";
import { createRegion, createTable, createTiles } from "./dom.js";
import { formatCount, formatSeconds, formatTime } from "./format.js";

const MAX_LISTED_STAGE_COUNT = 3;
const COLLATOR = new Intl.Collator("en", { numeric: true });

const COORDINATOR_COLUMNS = [
  ["Role", (coordinator) => createBadge(coordinator.leader ? "LEADER" : "STANDBY")],
  ["URL", (coordinator) => coordinator.url, "code wide"],
  ["Process id", (coordinator) => coordinator.pid, "number"],
];

const WORKER_COLUMNS = [
  ["State", (worker) => createBadge(worker.state)],
  ["Address", (worker) => worker.address, "code"],
  ["Worker", (worker) => worker.worker_id, "code"],
  ["Running", renderStages, "wide"],
  ["Load", (worker) => createProgress(worker.running_batch_count, worker.slot_count)],
  ["Batches", (worker) => worker.running_batch_count, "number"],
  ["Slots", (worker) => worker.slot_count, "number"],
];

const LOST_WORKER_COLUMNS = [
  ["State", () => createBadge("LOST")],
  ["Address", (worker) => worker.address, "code"],
  ["Worker", (worker) => worker.worker_id, "code wide"],
  ["Lost at", (worker) => formatTime(worker.loss_time_millis)],
];

function renderStages({ running_stages: stages }) {
  const omittedCount = stages.length - MAX_LISTED_STAGE_COUNT;
  return [
    ...stages.slice(0, MAX_LISTED_STAGE_COUNT).map((stage) =>
      createElement(
        "div",
        {},
        createElement("a", { class: "code", href: `#/jobs/${stage.job_id}` }, stage.job_id),
        ` stage ${stage.stage_id} × ${stage.batch_count}, ${formatSeconds(stage.max_age_seconds)}`,
      ),
    ),
    omittedCount > 0 ? createElement("div", { class: "muted" }, `and ${omittedCount} more`) : null,
  ];
}

function renderSummary({ epoch, workers }) {
  const formatSum = (field) => formatCount(workers.reduce((sum, worker) => sum + worker[field], 0));
  const impairedWorkers = Map.groupBy(workers.filter((worker) => worker.state !== "ACTIVE"), (worker) => worker.state);
  return createTiles([
    ["Workers", formatCount(workers.length)],
    ...[...impairedWorkers].map(([state, group]) => [createBadge(state), formatCount(group.length)]),
    ["Slots", formatSum("slot_count")],
    ["Running batches", formatSum("running_batch_count")],
    ["Leader epoch", epoch],
  ]);
}

const createWorkerTable = (columns, emptyText) =>
  createRegion((workers) => createTable(columns, workers, emptyText, (worker) => worker.worker_id), "scrolling");

export function createWorkersPage() {
  const summary = createRegion(renderSummary);
  const coordinators = createRegion((rows) => createTable(COORDINATOR_COLUMNS, rows, "None"));
  const workers = createWorkerTable(WORKER_COLUMNS, "No worker is registered, or none matches.");
  const lostWorkers = createWorkerTable(LOST_WORKER_COLUMNS, "None under this leader.");
  let cluster = { workers: [], lost_workers: [] };
  const label = "Filter by address, worker, state or job";
  const filter = createElement("input", { type: "search", placeholder: label, "aria-label": label, oninput: showWorkers });

  // Impaired workers come first, and the order does not change with the load.
  function showWorkers() {
    const matchesFilter = (worker) =>
      [worker.address, worker.worker_id, worker.state ?? "LOST", ...(worker.running_stages ?? []).map((stage) => stage.job_id)]
        .some((text) => text.toLowerCase().includes(filter.value.trim().toLowerCase()));
    const compareWorkers = (left, right) =>
      (left.state === "ACTIVE") - (right.state === "ACTIVE") || COLLATOR.compare(left.address, right.address);
    workers.updateRegion(cluster.workers.filter(matchesFilter).sort(compareWorkers));
    lostWorkers.updateRegion(cluster.lost_workers.filter(matchesFilter));
  }

  const refreshPage = async () => {
    cluster = await fetchApi("cluster");
    summary.updateRegion(cluster);
    coordinators.updateRegion(cluster.coordinators);
    showWorkers();
  };
  const element = createElement(
    "div",
    {},
    summary.element,
    createCard("Workers", createElement("div", { class: "search" }, filter), workers.element),
    createCard("Lost workers", lostWorkers.element),
    createCard("Coordinators", coordinators.element),
  );
  return { element, refreshPage };
}
