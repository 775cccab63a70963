// The token lives in the session storage of each tab, so it is gone when the last tab closes.
const TOKEN_KEY = "lineal-token";
// A tab that shows another site misses a broadcast, so a token is valid only in the epoch in which it was stored.
const EPOCH_KEY = "lineal-session-epoch";
const TOKEN_PARAMETER = "?token=";
const TAB_REPLY_TIMEOUT_MILLIS = 300;

const tabs = new BroadcastChannel("lineal-session");
const dialog = document.getElementById("token-dialog");
const signOutButton = document.getElementById("sign-out");
let pendingSignIn;

export class SignedOutError extends Error {}

const getEpoch = () => localStorage.getItem(EPOCH_KEY) ?? "0";

export const getToken = () => (sessionStorage.getItem(EPOCH_KEY) === getEpoch() ? sessionStorage.getItem(TOKEN_KEY) : null);

function setToken(token) {
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
    sessionStorage.setItem(EPOCH_KEY, getEpoch());
  } else {
    sessionStorage.clear();
  }
  signOutButton.hidden = !token;
}

// Ends the session in every tab of this origin.
export function endSession() {
  localStorage.setItem(EPOCH_KEY, Number(getEpoch()) + 1);
  setToken(null);
}

// A sign-in link ends in "?token=" inside its fragment, which a browser sends to no server. Returns whether it does.
export function takeTokenFromUrl() {
  const [route, token] = location.hash.split(TOKEN_PARAMETER);
  setToken(token ?? getToken());
  if (token !== undefined) {
    history.replaceState(null, "", route);
  }
  return token !== undefined;
}

// Another coordinator has another origin and storage, so the token travels in the fragment.
export const createSignInUrl = (pageUrl, token) => (token ? `${pageUrl}${TOKEN_PARAMETER}${token}` : pageUrl);

// All tabs move together and leave no token behind, because a sign-out reaches only its own origin.
// A leader is { url, token }, with a null token unless it has given the proof.
export function listenForMove(listener) {
  tabs.addEventListener("message", ({ data }) => {
    if (data.leader) {
      setToken(null);
      listener(data.leader);
    }
  });
  return (leader) => {
    tabs.postMessage({ leader });
    endSession();
    listener(leader);
  };
}

function requestTokenFromTabs() {
  return new Promise((resolve) => {
    const signal = AbortSignal.timeout(TAB_REPLY_TIMEOUT_MILLIS);
    signal.onabort = () => resolve(null);
    tabs.addEventListener("message", ({ data }) => data.token && resolve(data.token), { signal });
    tabs.postMessage({ requestsToken: true });
  });
}

function promptForToken(wasRejected) {
  const input = dialog.querySelector("input");
  dialog.querySelector(".error").hidden = !wasRejected;
  dialog.returnValue = "";
  dialog.showModal();
  return new Promise((resolve) => {
    dialog.onclose = () => {
      resolve(dialog.returnValue === "submit" ? input.value.trim() : null);
      input.value = "";
    };
  });
}

async function obtainToken(wasRejected) {
  setToken(null);
  const token = (!wasRejected && (await requestTokenFromTabs())) || (await promptForToken(wasRejected));
  if (!token) {
    throw new SignedOutError();
  }
  setToken(token);
}

// Resolves once a token is stored. Concurrent requests share one dialog.
export function signIn(wasRejected) {
  pendingSignIn ??= obtainToken(wasRejected).finally(() => (pendingSignIn = undefined));
  return pendingSignIn;
}

export function listenForSignOut(listener) {
  const signOut = () => {
    setToken(null);
    listener();
  };
  signOutButton.onclick = () => {
    endSession();
    tabs.postMessage({ signsOut: true });
    signOut();
  };
  tabs.addEventListener("message", ({ data }) => {
    if (data.signsOut) {
      signOut();
    } else if (data.requestsToken && getToken()) {
      tabs.postMessage({ token: getToken() });
    }
  });
}
