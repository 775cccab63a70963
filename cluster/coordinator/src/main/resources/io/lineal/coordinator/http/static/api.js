import { getToken, signIn } from "./session.js";

const TIMEOUT_MILLIS = 2500;
const MAX_TIMEOUT_MILLIS = 60_000;
// Behind a load balancer, each of a browser's six connections may lead to the same hung leader.
const CONNECTION_COUNT = 6;
let timeoutCount = 0;

// The leader's answer to a request that a retry would not change.
export class ApiError extends Error {}

async function sendRequest(path, method, token) {
  const timeoutMillis = TIMEOUT_MILLIS * 2 ** Math.max(0, timeoutCount - CONNECTION_COUNT);
  try {
    const response = await fetch(`/api/v1/${path}`, {
      method,
      headers: { Authorization: `Bearer ${token}` },
      redirect: "manual",
      cache: "no-store",
      signal: AbortSignal.timeout(Math.min(timeoutMillis, MAX_TIMEOUT_MILLIS)),
    });
    const text = await response.text();
    timeoutCount = 0;
    return { response, text };
  } catch (error) {
    timeoutCount += error.name === "TimeoutError" ? 1 : 0;
    throw new Error(error.name === "TimeoutError" ? "it does not answer" : "it cannot be reached");
  }
}

export async function fetchApi(path, method = "GET") {
  if (!getToken()) {
    await signIn(false);
  }
  const token = getToken();
  const { response, text } = await sendRequest(path, method, token);
  if (response.status === 401) {
    if (token === getToken()) {
      await signIn(true);
    }
    return fetchApi(path, method);
  }
  const isJson = response.headers.get("Content-Type")?.startsWith("application/json");
  if (response.ok) {
    return isJson ? JSON.parse(text) : text;
  }
  if (!isJson) {
    throw new Error(response.type === "opaqueredirect" ? "it is a standby" : `HTTP status ${response.status}`);
  }
  const body = JSON.parse(text);
  throw new (response.status < 500 ? ApiError : Error)(`${body.error_code}: ${body.message}`);
}
