import { ApiError } from "./api.js";
import { cancellationNotices, createPageUrl, takeCancellationsFromUrl } from "./cancellation.js";
import { createElement, createRegion } from "./dom.js";
import { createJobPage } from "./job.js";
import { createJobsPage } from "./jobs.js";
import { findLeader, isBehindProxy, listOtherCoordinators, updateCoordinators } from "./leader.js";
import { SignedOutError, createSignInUrl, endSession, listenForMove, listenForSignOut, takeTokenFromUrl } from "./session.js";
import { createWorkersPage } from "./workers.js";

const REFRESH_INTERVAL_MILLIS = 500;
// A page that cannot change must still notice a failover, because its links and requests need a leader.
const FINAL_REFRESH_INTERVAL_MILLIS = 3000;
const main = document.querySelector("main");
const warning = createRegion(renderWarning);
const moveAllTabs = listenForMove(moveTab);
let currentPage;
let isMoving = false;

// A page is { element, refreshPage }, where refreshPage resolves to true once nothing can change.
function createPage() {
  const [, section, argument, option] = location.hash.split("/");
  const selectedHash = section === "workers" ? "#/workers" : "#/jobs";
  for (const link of document.querySelectorAll("nav a")) {
    link.classList.toggle("selected", link.hash === selectedHash);
  }
  if (section === "workers") {
    return createWorkersPage();
  }
  return section === "jobs" && argument
    ? createJobPage(argument, option === "plan")
    : createJobsPage(new URLSearchParams(section === "search" ? argument : ""));
}

function renderWarning(outage) {
  if (!outage) {
    return null;
  }
  const createLink = (url) => createElement("a", { href: createPageUrl(url), onclick: endSession }, url);
  return createElement(
    "p",
    { class: "error" },
    createElement("b", {}, `This page is ${outage.ageSeconds} s out of date`),
    `It is waiting for a leader. The last request to the coordinator failed: ${outage.cause}.`,
    outage.urls.length > 0 ? " Other coordinators: " : null,
    outage.urls.flatMap((url) => [createLink(url), " "]),
  );
}

function showOutage(outage) {
  warning.updateRegion(outage);
  main.classList.toggle("outdated", outage !== null);
}

function showMessage(...children) {
  currentPage = undefined;
  showOutage(null);
  main.replaceChildren(createElement("p", { class: "error" }, children));
}

function showSignedOut() {
  showMessage("You are not signed in. ", createElement("button", { onclick: showPage }, "Sign in"));
}

async function handleOutage(error, refreshTimeMillis) {
  const ageSeconds = Math.round((performance.now() - refreshTimeMillis) / 1000);
  showOutage({ cause: error.message, ageSeconds, urls: isBehindProxy() ? [] : listOtherCoordinators() });
  const leader = isBehindProxy() ? null : await findLeader();
  if (leader && !isMoving) {
    moveAllTabs(leader);
  }
}

function moveTab({ url, token }) {
  if (!isMoving) {
    isMoving = true;
    currentPage = undefined;
    location.replace(createSignInUrl(createPageUrl(url), token));
  }
}

async function showPage() {
  takeCancellationsFromUrl(takeTokenFromUrl());
  const page = (currentPage = createPage());
  main.replaceChildren(page.element);
  await updateCoordinators();
  let refreshTimeMillis = performance.now();
  while (page === currentPage) {
    let isFinal = false;
    try {
      isFinal = await page.refreshPage();
      refreshTimeMillis = performance.now();
      showOutage(null);
      await updateCoordinators();
    } catch (error) {
      if (page !== currentPage) {
        return;
      } else if (error instanceof SignedOutError) {
        showSignedOut();
      } else if (error instanceof ApiError) {
        showMessage(error.message);
      } else {
        await handleOutage(error, refreshTimeMillis);
      }
    }
    await new Promise((resolve) => setTimeout(resolve, isFinal ? FINAL_REFRESH_INTERVAL_MILLIS : REFRESH_INTERVAL_MILLIS));
  }
}

document.getElementById("connection").append(warning.element, cancellationNotices.element);
listenForSignOut(showSignedOut);
addEventListener("hashchange", showPage);
showPage();
