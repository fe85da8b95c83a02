import { createSession, fetchJson } from "../api.js";
import { createMutedText, createNotice } from "../components.js";
import { createElement, patchChildren } from "../dom.js";
import { formatMessage } from "../format.js";
import { startLogin } from "../single-sign-on.js";

function createFailure(error) {
  const isRefusal = error.status === 401 || error.status === 403;
  const title = isRefusal ? "The token was refused:" : "The token could not be checked:";
  return createNotice("bad", title, formatMessage(error.message));
}

/** `signOutError` is why the server refused the previous token, if it did. */
export function createLoginPage(signOutError, onSignIn) {
  const failure = createElement(
    "div",
    { class: "contents" },
    signOutError && createFailure(signOutError),
  );
  const input = createElement("input", {
    id: "token",
    type: "password",
    required: true,
    autofocus: true,
    autocomplete: "off",
    pattern: "\\s*[!-~]+\\s*",
    title: "A token consists of printable ASCII characters.",
  });
  const submitToken = async (event) => {
    event.preventDefault();
    try {
      await createSession(input.value.trim());
      onSignIn();
    } catch (error) {
      showFailure(error);
    }
  };
  const showFailure = (error) => patchChildren(failure, createFailure(error));
  const createProviderButton = (provider) =>
    createElement(
      "button",
      { type: "button", class: "primary", click: () => startLogin(provider).catch(showFailure) },
      `Sign in with ${provider}`,
    );
  const providerButtons = createElement("div", { class: "contents" });
  // A token still works if this request fails.
  fetchJson("/v1/login").then(
    ({ providers }) => providerButtons.append(...providers.map(createProviderButton)),
    () => {},
  );
  const form = createElement(
    "form",
    { class: "card login", submit: submitToken },
    createElement("h1", {}, "Sign in"),
    failure,
    providerButtons,
    createElement("label", { for: "token" }, "API token"),
    input,
    createElement("button", { class: "primary" }, "Sign in"),
    createMutedText(
      "Enter the value of TILLER_TOKEN. Only this tab keeps it.",
    ),
  );
  return { elements: [form], pollers: [] };
}
