import { fetchApi } from "./api.js";
import { createBadge, createCard, createElement, createProgress } from "./dom.js";
import { createRegion, createTable } from "./dom.js";
import { formatAssignments, formatCount, formatSeconds, formatTime } from "./format.js";

const PAGE_SIZE = 50;
const STATES = ["RUNNING", "COMMITTING", "SUCCEEDED", "FAILED", "CANCELLED"];
const TEXT_FIELDS = [
  ["text", "Text in name, SQL, parameters or error"],
  ["table", "Table"],
  ["label", "Label KEY=VALUE"],
  ["pool", "Pool"],
  ["submitter", "Submitter"],
];

const COLUMNS = [
  ["Job", (job) => createElement("a", { href: `#/jobs/${job.job_id}` }, job.job_id), "code"],
  ["State", (job) => createBadge(job.state)],
  ["Description", renderDescription, "wide"],
  ["Pool", ({ metadata }) => [metadata.pool.name, createNote(metadata.submitter)]],
  ["Submitted", (job) => formatTime(job.submit_time_millis)],
  ["Progress", renderProgress],
  ["Rollbacks", (job) => formatCount(job.rollback_count), "number"],
  ["Time", (job) => [formatSeconds(job.wall_seconds), createNote(`${formatSeconds(job.cpu_seconds)} CPU`)], "number"],
];

const createNote = (text) => (text ? createElement("div", { class: "muted" }, text) : null);

function renderDescription({ description, metadata, state, error_code: errorCode }) {
  // A job that has ended early may have published none of its tables, or only some.
  const verb = state === "FAILED" || state === "CANCELLED" ? "was to write" : "writes";
  const notes = [
    metadata.output_tables.length > 0 ? `${verb} ${metadata.output_tables.join(", ")}` : "",
    formatAssignments(metadata.parameters),
    formatAssignments(metadata.labels),
  ];
  return [
    metadata.name ? createElement("b", { title: description }, metadata.name) : description,
    createNote(notes.filter(Boolean).join(" · ")),
    state === "FAILED" ? createElement("div", { class: "error-code" }, errorCode) : null,
  ];
}

function renderProgress({ progress, state }) {
  if (!progress) {
    return state === "SUCCEEDED" ? createProgress(1, 1) : null;
  }
  const { fraction, remaining_seconds: seconds, wait_reason: reason } = progress;
  return [
    createProgress(fraction, 1),
    createNote(seconds === null ? null : `${formatSeconds(seconds)} left`),
    reason ? createElement("div", { class: "wait-reason", title: progress.wait_message }, "Waiting: ", createBadge(reason)) : null,
  ];
}

function createSearchForm(query) {
  const submitSearch = (event) => {
    event.preventDefault();
    const conditions = [...new FormData(event.currentTarget)].filter(([, value]) => value.trim() !== "");
    location.hash = conditions.length > 0 ? `#/search/${new URLSearchParams(conditions)}` : "#/jobs";
  };
  const states = createElement(
    "select",
    { name: "state", "aria-label": "State", onchange: (event) => event.target.form.requestSubmit() },
    ["", ...STATES].map((state) => createElement("option", { value: state }, state || "Any state")),
  );
  states.value = query.get("state") ?? "";
  return createElement(
    "form",
    { class: "search", role: "search", onsubmit: submitSearch },
    TEXT_FIELDS.map(([name, label]) =>
      createElement("input", { name, value: query.get(name) ?? "", placeholder: label, "aria-label": label }),
    ),
    states,
    createElement("button", {}, "Search"),
  );
}

export function createJobsPage(query) {
  const withParameter = (name, value) => new URLSearchParams({ ...Object.fromEntries(query), [name]: value });
  const emptyText = query.size > 0 ? "No job matches." : "No jobs. Submit one with: lineal run JOB.sql --coordinator URL";
  const region = createRegion(({ jobs, next_before: nextBefore }) => [
    createTable(COLUMNS, jobs, nextBefore ? "None of the latest jobs matches." : emptyText, (job) => job.job_id),
    nextBefore
      ? createElement("a", { class: "more", href: `#/search/${withParameter("before", nextBefore)}` }, "Older jobs")
      : null,
  ]);
  const refreshPage = async () =>
    region.updateRegion(await fetchApi(`job-search?${withParameter("limit", PAGE_SIZE)}`));
  return { element: createCard("Jobs", createSearchForm(query), region.element), refreshPage };
}
