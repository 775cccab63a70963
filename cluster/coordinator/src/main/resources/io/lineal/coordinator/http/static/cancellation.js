// A confirmed cancellation is repeated until a leader has ended the job, also after the page has moved to another one.
import { ApiError, fetchApi } from "./api.js";
import { createElement, createRegion } from "./dom.js";
import { SignedOutError } from "./session.js";

export const TERMINAL_STATES = ["SUCCEEDED", "FAILED", "CANCELLED"];
const CANCEL_PARAMETER = "?cancel=";
const RETRY_INTERVAL_MILLIS = 500;

const pendingJobIds = new Set();
const problemsByJobId = new Map();
export const cancellationNotices = createRegion(renderNotices);

function renderNotices({ pending, problems }) {
  const createButton = (jobId) => createElement("button", { onclick: () => dismissProblem(jobId) }, "Dismiss");
  return [
    ...pending.map((jobId) => createElement("p", { class: "error" }, `Cancelling job ${jobId}. Keep this tab open.`)),
    ...problems.map(([jobId, problem]) =>
      createElement("p", { class: "error" }, `Job ${jobId} was not cancelled: ${problem}`, createButton(jobId)),
    ),
  ];
}

const updateNotices = () => cancellationNotices.updateRegion({ pending: [...pendingJobIds], problems: [...problemsByJobId] });

function dismissProblem(jobId) {
  problemsByJobId.delete(jobId);
  updateNotices();
}

// Resolves to why the job was not cancelled, or to null.
async function sendCancellation(jobId) {
  for (;;) {
    try {
      const { state } = await fetchApi(`jobs/${encodeURIComponent(jobId)}/cancel`, "POST");
      if (TERMINAL_STATES.includes(state)) {
        return state === "CANCELLED" ? null : `it has already ended as ${state}.`;
      }
    } catch (error) {
      if (error instanceof ApiError || error instanceof SignedOutError) {
        return error.message || "you are not signed in.";
      }
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MILLIS));
  }
}

export async function cancelJob(jobId) {
  if (pendingJobIds.has(jobId)) {
    return;
  }
  pendingJobIds.add(jobId);
  dismissProblem(jobId);
  const problem = await sendCancellation(jobId);
  pendingJobIds.delete(jobId);
  if (problem) {
    problemsByJobId.set(jobId, problem);
  }
  updateNotices();
}

export function createPageUrl(coordinatorUrl) {
  const suffix = pendingJobIds.size > 0 ? CANCEL_PARAMETER + [...pendingJobIds].join(",") : "";
  return `${coordinatorUrl}/${location.hash || "#"}${suffix}`;
}

// Anyone can make a link, so without the token in it the user must confirm again.
export function takeCancellationsFromUrl(hasToken) {
  const [route, jobIds] = location.hash.split(CANCEL_PARAMETER);
  if (jobIds === undefined) {
    return;
  }
  history.replaceState(null, "", route);
  for (const jobId of jobIds.split(",")) {
    if (hasToken) {
      cancelJob(jobId);
    } else {
      problemsByJobId.set(jobId, "the previous leader may not have received the request. Cancel it again.");
      updateNotices();
    }
  }
}
