import { ApiError } from "./api.js";
import { createElement, createRegion } from "./dom.js";
import { createJobPage } from "./job.js";
import { createJobsPage } from "./jobs.js";
import { findPageOnLeader, isBehindProxy, listOtherCoordinators, updateCoordinators } from "./leader.js";
import { SignedOutError, listenForSignOut, takeTokenFromUrl } from "./session.js";
import { createWorkersPage } from "./workers.js";

const REFRESH_INTERVAL_MILLIS = 500;
const main = document.querySelector("main");
const warning = createRegion(renderWarning);
let currentPage;

// A page is { element, refreshPage }, where refreshPage resolves to true once nothing can change.
function createPage() {
  const [, section, argument] = location.hash.split("/");
  const selectedHash = section === "workers" ? "#/workers" : "#/jobs";
  for (const link of document.querySelectorAll("nav a")) {
    link.classList.toggle("selected", link.hash === selectedHash);
  }
  if (section === "workers") {
    return createWorkersPage();
  }
  return section === "jobs" && argument
    ? createJobPage(argument)
    : createJobsPage(new URLSearchParams(section === "search" ? argument : ""));
}

function renderWarning(outage) {
  if (!outage) {
    return null;
  }
  const createLink = (url) => createElement("a", { href: `${url}/${location.hash}` }, url);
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
  const pageUrl = isBehindProxy() ? null : await findPageOnLeader();
  if (pageUrl) {
    currentPage = undefined;
    location.replace(pageUrl);
  }
}

async function showPage() {
  takeTokenFromUrl();
  const page = (currentPage = createPage());
  main.replaceChildren(page.element);
  await updateCoordinators();
  let refreshTimeMillis = performance.now();
  while (page === currentPage) {
    try {
      const isFinal = await page.refreshPage();
      refreshTimeMillis = performance.now();
      showOutage(null);
      if (isFinal) {
        return;
      }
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
    await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLIS));
  }
}

document.getElementById("connection").append(warning.element);
listenForSignOut(showSignedOut);
addEventListener("hashchange", showPage);
showPage();
