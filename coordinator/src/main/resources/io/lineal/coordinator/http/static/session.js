// The token lives in the session storage of each tab, so it is gone when the last tab closes.
const TOKEN_KEY = "lineal-token";
const TOKEN_PARAMETER = "?token=";
const TAB_REPLY_TIMEOUT_MILLIS = 300;

const tabs = new BroadcastChannel("lineal-session");
const dialog = document.getElementById("token-dialog");
const signOutButton = document.getElementById("sign-out");
let pendingSignIn;

export class SignedOutError extends Error {}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);

function setToken(token) {
  if (token) {
    sessionStorage.setItem(TOKEN_KEY, token);
  } else {
    sessionStorage.removeItem(TOKEN_KEY);
  }
  signOutButton.hidden = !token;
}

// A sign-in link ends in "?token=" inside its fragment, which a browser sends to no server.
export function takeTokenFromUrl() {
  const [route, token] = location.hash.split(TOKEN_PARAMETER);
  setToken(token ?? getToken());
  if (token !== undefined) {
    history.replaceState(null, "", route);
  }
}

// Another coordinator has another origin and storage, so the token travels in the fragment.
export function createSignInUrl(coordinatorUrl) {
  return `${coordinatorUrl}/${location.hash || "#"}${TOKEN_PARAMETER}${getToken()}`;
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
