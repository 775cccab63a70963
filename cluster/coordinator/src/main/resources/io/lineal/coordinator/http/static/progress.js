import { createBadge, createCard, createElement, createProgress, createTable } from "./dom.js";
import { formatBytes, formatCount, formatQuantity, formatSeconds } from "./format.js";

const formatTasks = ({ first_task: first, task_count: count }) => (count === 1 ? first : `${first}–${first + count - 1}`);

const BATCH_COLUMNS = [
  ["Stage", (batch) => batch.stage_id, "number"],
  ["Tasks", formatTasks, "number"],
  ["Age", (batch) => formatSeconds(batch.age_seconds), "number"],
  ["CPU", (batch) => formatSeconds(batch.cpu_seconds), "number"],
  ["Input", (batch) => formatBytes(batch.estimated_input_bytes), "number"],
  ["Rows read", (batch) => formatCount(batch.input_row_count), "number"],
  ["Worker", (batch) => createElement("span", { title: batch.worker_id }, batch.worker_address), "code"],
  ["Waiting for", (batch) => batch.waiting_for ?? "", "wide"],
];

export function renderProgress(progress) {
  if (!progress) {
    return null;
  }
  const { remaining_seconds: seconds, running_batches: batches, running_batch_count: batchCount } = progress;
  const facts = [
    seconds === null ? "remaining time unknown" : `about ${formatSeconds(seconds)} left`,
    `${formatQuantity(batchCount, "batch", "batches")} running${batches.length < batchCount ? `, the oldest ${batches.length} listed` : ""}`,
    `${formatQuantity(progress.pending_task_count, "task")} pending`,
  ];
  const getKey = (batch) => `${batch.stage_id}/${batch.first_task}/${batch.worker_id}`;
  return createCard(
    "Progress",
    createElement(
      "p",
      { class: "estimate" },
      createProgress(progress.fraction, 1),
      createElement("b", {}, `${Math.floor(100 * progress.fraction)}%`),
      facts.join(" · "),
    ),
    progress.wait_reason
      ? createElement("p", { class: "wait" }, "Waiting: ", createBadge(progress.wait_reason), " ", progress.wait_message)
      : null,
    createElement("div", { class: "scrolling batches" }, createTable(BATCH_COLUMNS, batches, "No task is running.", getKey)),
  );
}
