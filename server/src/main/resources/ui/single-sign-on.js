// The authorization code flow. The server builds the requests, and this tab keeps their state.

import { ApiError, createSession, sendRequest } from "./api.js";

const CHALLENGE_KEY = "tiller.login";

const postJson = async (path, body) => (await sendRequest("POST", path, { body })).json();

/** Leaves the page for that of `provider`, which redirects to "/ui/". */
export async function startLogin(provider) {
  const challenge = await postJson("/v1/login/start", {
    provider,
    redirect_uri: `${location.origin}/ui/`,
  });
  sessionStorage.setItem(CHALLENGE_KEY, JSON.stringify({ ...challenge, hash: location.hash }));
  location.assign(challenge.url);
}

/** Creates the session if this page is the provider's redirect, and returns to the earlier page. */
export async function finishLogin() {
  const query = new URLSearchParams(location.search);
  if (!query.has("state")) {
    return;
  }
  const challenge = JSON.parse(sessionStorage.getItem(CHALLENGE_KEY));
  sessionStorage.removeItem(CHALLENGE_KEY);
  history.replaceState(null, "", location.pathname + (challenge?.hash ?? ""));
  if (query.get("state") !== challenge?.state) {
    throw new ApiError(403, "this tab did not begin that login");
  } else if (!query.has("code")) {
    throw new ApiError(403, query.get("error_description") ?? query.get("error") ?? "no code");
  }
  const { secret } = await postJson("/v1/login", { ...challenge.request, code: query.get("code") });
  await createSession(secret, { isLogin: true });
}
