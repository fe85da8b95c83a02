// Buttons that change the cluster, each after a confirmation.

import { hasPermission, hasRole } from "./api.js";
import { createNotice } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { formatMessage } from "./format.js";

const PRECONDITION_FAILED_STATUS = 412;

/** The server did not respond, or failed after it may have accepted the request. */
const isOutcomeUnknown = (error) => error.status === 0 || error.status >= 500;

const describeFailure = (error) =>
  error.status === PRECONDITION_FAILED_STATUS
    ? "This has changed since the dialog opened. Close the dialog to see its current state."
    : formatMessage(error.message);

function createDialog(label, { question, fields = {}, send }, onSuccess) {
  const failure = createElement("div", { class: "contents" });
  const confirmButton = createElement("button", { class: "primary" }, label);
  const closeButton = createElement(
    "button",
    { type: "button", click: () => dialog.close() },
    "Close",
  );

  /** The user may have closed the dialog, or left its page, while the request was in flight. */
  function reopenDialog() {
    if (!dialog.matches(":modal")) {
      dialog.close();
      document.body.append(dialog);
      dialog.showModal();
      // A key that was meant for the page must not repeat the request.
      closeButton.focus();
    }
  }

  async function submitForm(event) {
    event.preventDefault();
    confirmButton.disabled = true;
    try {
      await send(Object.fromEntries(new FormData(event.target)));
      dialog.close();
      onSuccess();
    } catch (error) {
      const title = isOutcomeUnknown(error) ? "The change is not confirmed:" : "Refused:";
      patchChildren(failure, createNotice("bad", title, describeFailure(error)));
      confirmButton.disabled = false;
      reopenDialog();
    }
  }

  const dialog = createElement(
    "dialog",
    // The close event is queued, so it can arrive after `reopenDialog`.
    { class: "card", "aria-label": label, close: () => dialog.open || dialog.remove() },
    createElement(
      "form",
      { submit: submitForm },
      createElement("p", {}, question),
      Object.entries(fields).map(([title, input]) => createElement("label", {}, title, input)),
      failure,
      createElement("footer", {}, closeButton, confirmButton),
    ),
  );
  return dialog;
}

/**
 * Returns `{element, showSubject}` for buttons that a token with `role` sees. An action is `{label,
 * isAvailable, prepare}`, and may have a `permission` that suffices too. `prepare(subject)` returns `{question, fields, send}`, so the request
 * applies to the subject as it was shown when the dialog opened. `send` gets the fields' values.
 */
export function createActions(role, actions, onSuccess) {
  let subject = null;
  const openDialog = ({ label, prepare }) => {
    const dialog = createDialog(label, prepare(subject), onSuccess);
    element.after(dialog);
    dialog.showModal();
  };
  const buttons = actions.map((action) =>
    createElement("button", { type: "button", click: () => openDialog(action) }, action.label),
  );
  const element = createElement("div", { class: "actions", hidden: true }, buttons);

  function showSubject(newSubject) {
    subject = newSubject;
    actions.forEach((action, index) => {
      const isPermitted = hasRole(role) || hasPermission(action.permission);
      buttons[index].hidden = !isPermitted || !action.isAvailable(subject);
    });
    element.hidden = buttons.every((button) => button.hidden);
  }

  return { element, showSubject };
}
