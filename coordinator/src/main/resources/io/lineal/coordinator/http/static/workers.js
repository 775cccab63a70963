import { fetchApi } from "./api.js";
import { createBadge, createCard, createElement, createProgress } from "./dom.js";
import { createRegion, createTable, createTiles } from "./dom.js";
import { formatCount } from "./format.js";

const COORDINATOR_COLUMNS = [
  ["Role", (coordinator) => createBadge(coordinator.leader ? "LEADER" : "STANDBY")],
  ["URL", (coordinator) => coordinator.url, "code wide"],
  ["Process id", (coordinator) => coordinator.pid, "number"],
];

const WORKER_COLUMNS = [
  ["State", (worker) => createBadge(worker.state)],
  ["Worker", (worker) => worker.worker_id, "code"],
  ["Address", (worker) => worker.address, "code wide"],
  ["Load", (worker) => createProgress(worker.running_batch_count, worker.slot_count)],
  ["Batches", (worker) => worker.running_batch_count, "number"],
  ["Slots", (worker) => worker.slot_count, "number"],
];

function renderCluster({ epoch, coordinators, workers }) {
  const formatSum = (field) => formatCount(workers.reduce((sum, worker) => sum + worker[field], 0));
  return [
    createTiles([
      ["Workers", formatCount(workers.length)],
      ["Slots", formatSum("slot_count")],
      ["Assigned batches", formatSum("running_batch_count")],
      ["Leader epoch", epoch],
    ]),
    createCard("Coordinators", createTable(COORDINATOR_COLUMNS, coordinators, "None")),
    createCard("Workers", createTable(WORKER_COLUMNS, workers, "No worker is registered.")),
  ];
}

export function createWorkersPage() {
  const region = createRegion(renderCluster);
  const refreshPage = async () => region.updateRegion(await fetchApi("cluster"));
  return { element: createElement("div", {}, region.element), refreshPage };
}
