import { fetchApi } from "./api.js";
import { createBadge, createCard, createElement, createProgress } from "./dom.js";
import { createRegion, createTable } from "./dom.js";
import { formatCount, formatSeconds, formatTime } from "./format.js";

const PAGE_SIZE = 50;

const COLUMNS = [
  ["Job", (job) => createElement("a", { href: `#/jobs/${job.job_id}` }, job.job_id), "code"],
  ["State", (job) => createBadge(job.state)],
  ["Description", renderDescription, "wide"],
  ["Submitted", (job) => formatTime(job.submit_time_millis)],
  ["Progress", (job) => createProgress(job.completed_task_count, job.task_count)],
  ["Tasks", (job) => formatCount(job.task_count), "number"],
  ["Rollbacks", (job) => formatCount(job.rollback_count), "number"],
  ["Time", (job) => formatSeconds(job.wall_seconds), "number"],
];

function renderDescription(job) {
  const hasFailed = job.state === "FAILED";
  return [
    job.description,
    hasFailed ? createElement("div", { class: "error-code" }, job.error_code) : null,
  ];
}

function renderJobs(jobs) {
  return [
    createTable(COLUMNS, jobs, "No jobs. Submit one with: lineal run JOB.sql --coordinator URL"),
    jobs.length === PAGE_SIZE
      ? createElement("a", { class: "more", href: `#/before/${jobs.at(-1).job_id}` }, "Older jobs")
      : null,
  ];
}

export function createJobsPage(beforeJobId) {
  const region = createRegion(renderJobs);
  const cursor = beforeJobId ? `&before=${encodeURIComponent(beforeJobId)}` : "";
  const refreshPage = async () =>
    region.updateRegion(await fetchApi(`jobs?limit=${PAGE_SIZE}${cursor}`));
  return { element: createCard("Jobs", region.element), refreshPage };
}
