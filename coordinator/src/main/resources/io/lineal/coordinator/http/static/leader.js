// Finds the leader when this page's coordinator has died, hangs or has become a standby.
const READINESS_INTERVAL_MILLIS = 5000;
const PROBE_TIMEOUT_MILLIS = 1000;

const coordinatorUrls = new Set();
let clusterId;
let readinessTimeMillis = -Infinity;

async function fetchJson(url) {
  const response = await fetch(url, { cache: "no-store", signal: AbortSignal.timeout(PROBE_TIMEOUT_MILLIS) });
  return response.json();
}

// Must be called while the coordinator answers.
export async function updateCoordinators() {
  if (performance.now() - readinessTimeMillis > READINESS_INTERVAL_MILLIS) {
    const readiness = await fetchJson("/ready").catch(() => null);
    if (readiness) {
      readinessTimeMillis = performance.now();
      clusterId = readiness.cluster_id;
      readiness.coordinator_urls.forEach((url) => coordinatorUrls.add(url));
    }
  }
}

const isOwnUrl = (url) => url === location.origin || url === location.origin.replace("//localhost:", "//127.0.0.1:");

export const listOtherCoordinators = () => [...coordinatorUrls].filter((url) => !isOwnUrl(url));

// A load balancer or proxy switches by itself, and the coordinators behind it may be out of reach.
export const isBehindProxy = () => ![...coordinatorUrls].some(isOwnUrl);

// Resolves to the URL of another coordinator that leads this cluster, or to null.
export function findOtherLeader() {
  const probes = listOtherCoordinators().map(async (url) => {
    const role = await fetchJson(`${url}/ui/role`);
    return role.leader && role.cluster_id === clusterId ? url : Promise.reject();
  });
  return Promise.any(probes).catch(() => null);
}
