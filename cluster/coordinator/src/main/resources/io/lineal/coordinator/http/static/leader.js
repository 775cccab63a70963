// Finds the leader when this page's coordinator has died, hangs or has become a standby.
import { getToken } from "./session.js";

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

async function computeMac(token, ...parts) {
  const encoder = new TextEncoder();
  const key = await crypto.subtle.importKey("raw", encoder.encode(token), { name: "HMAC", hash: "SHA-256" }, false, ["sign"]);
  const mac = await crypto.subtle.sign("HMAC", key, encoder.encode(parts.join("\n")));
  return Array.from(new Uint8Array(mac), (byte) => byte.toString(16).padStart(2, "0")).join("");
}

// Another program may listen on the port of a dead coordinator, so the token follows only the proof of
// TokenProof.java. A browser has no HMAC on a plain HTTP page beyond loopback, which then signs in again.
async function probeCoordinator(url) {
  const token = isSecureContext ? getToken() : null;
  const nonce = token && crypto.randomUUID();
  const challenge = token ? `${url} ${nonce} ${await computeMac(token, "challenge", url, nonce)}` : "";
  const role = await fetchJson(`${url}/ui/role?${new URLSearchParams({ challenge })}`);
  const isProven = !token || role.proof === (await computeMac(token, "proof", challenge, clusterId, role.coordinator_id));
  if (!role.leader || role.cluster_id !== clusterId || !isProven) {
    throw new Error(`${url} does not lead this cluster`);
  }
  return { url, token };
}

// Resolves to another coordinator that leads this cluster, with the token that it may get, or to null.
export const findLeader = () => Promise.any(listOtherCoordinators().map(probeCoordinator)).catch(() => null);
