/** @file Modal dialogs: one that collects values, and one that confirms and sends a change. Both show live state. */

import { localizeMessage } from "../core/api-messages.js";
import { html, patchChildren } from "../core/dom.js";
import { Submission } from "../model/submission.js";
import { renderButton, renderCallout } from "../views/components.js";
import { renderForm } from "../views/forms.js";

/** @import { ApiRequest } from "../core/api.js" */
/** @import { Context, Refreshable } from "../core/context.js" */
/** @import { Child } from "../core/dom.js" */
/** @import { TimeZone } from "../core/time-zone.js" */
/** @import { FormValues } from "../views/forms.js" */

/**
 * @typedef {object} Form
 * @property {string} title
 * @property {string} submitLabel
 * @property {TimeZone} [timeZone] of the times in its fields and messages
 * @property {() => Child} renderFields
 * @property {(values: FormValues, showForm: () => void) => Promise<Change | undefined>} onSubmit returns the change to
 *   confirm, if any. `showForm` opens the form again, with its input.
 * @property {() => void} [onBack] called if the operator closes the form
 */

/**
 * @typedef {object} Change
 * @property {string} title
 * @property {(isUnanswered: boolean) => Child} renderDetails `isUnanswered`: the answer is overdue or lost
 * @property {string} confirmLabel
 * @property {string} subject names the change in its outcome: "Cancel of E1"
 * @property {(values: FormValues) => ApiRequest} createRequest
 * @property {string} [intent] dialogs with equal intents repeat an unanswered request instead of creating another
 * @property {boolean} [isPersistent] the intent also holds after a reload
 * @property {TimeZone} [timeZone] of the times in its messages
 * @property {boolean} [isStop] the change only releases devices, so its button has the focus
 * @property {Refreshable} [resource] refreshed while the dialog is open
 * @property {() => string[]} [getWarnings] the guards' warnings, if they are known beforehand
 * @property {() => Promise<void>} [checkPrecondition] if it rejects, no new request is sent
 * @property {(error: Error | undefined) => Promise<void>} [onRefused] updates the details, before the operator can confirm again
 * @property {(response: Api.OperationResponse) => void} [onCommitted]
 */

const OVERDUE_ANSWER_MILLIS = 2000;
const CLOCK_RESOLUTION_MILLIS = 5;

/**
 * Opens a form. It keeps its input if `onSubmit` rejects, or if the operator goes back from the confirmation.
 *
 * @param {Context} context
 * @param {Form} form
 * @returns {HTMLDialogElement}
 */
export function openFormDialog(context, form) {
  const { title, submitLabel, timeZone = context.timeZone, renderFields, onSubmit, onBack } = form;
  const dialog = document.createElement("dialog");
  let isSubmitting = false;
  let errorText = "";
  const showForm = () => showDialog(context, dialog, title, renderContent);
  /** @param {FormValues} values */
  const submitForm = async (values) => {
    if (isSubmitting) {
      return;
    }
    isSubmitting = true;
    errorText = "";
    context.renderConsole();
    try {
      const change = await onSubmit(values, showForm);
      const wasOpen = dialog.open;
      dialog.close("submitted");
      if (change && wasOpen) {
        openChangeDialog(context, { timeZone, ...change }, showForm);
      }
    } catch (error) {
      errorText = localizeMessage(/** @type {Error} */ (error).message, timeZone);
    }
    isSubmitting = false;
    context.renderConsole();
  };
  /** @returns {Child} */
  const renderContent = () =>
    renderForm("stack", submitForm, [
      html.h2(title),
      html.div({ class: "field-grid" }, renderFields()),
      errorText && renderCallout("critical", errorText),
      html.div(
        { class: "actions" },
        renderButton("Back", () => dialog.close()),
        html.button({ class: "primary", "aria-disabled": isSubmitting && "true" }, submitLabel),
      ),
    ]);
  dialog.addEventListener("close", () => dialog.returnValue !== "submitted" && onBack?.());
  showForm();
  return dialog;
}

/**
 * Asks for confirmation and sends the change.
 *
 * @param {Context} context
 * @param {Change} change
 * @param {() => void} [onBack] called if the dialog closes before the change has committed
 */
export function openChangeDialog(context, change, onBack) {
  const dialog = document.createElement("dialog");
  const { timeZone = context.timeZone } = change;
  // Any other change is idempotent in itself, and an old key would replay a stop instead of stopping what runs now.
  const { submissions } = context;
  const dialogId = crypto.randomUUID();
  let intent = change.intent ?? dialogId;
  let submission = submissions.findSubmission(intent);
  /** @type {number | undefined} */
  let sendingSinceMillis;
  let hasSent = false;
  let preconditionError = "";
  /** @type {string[] | undefined} */
  let refusalWarnings;
  const getWarnings = () => refusalWarnings ?? change.getWarnings?.() ?? [];

  /** @param {FormValues} values */
  const sendChange = async (values) => {
    const request = change.createRequest(values);
    intent = change.intent ?? dialogId + JSON.stringify(request);
    submission = submissions.findSubmission(intent);
    if (!submission) {
      const body = getWarnings().length > 0 ? { ...request.body, confirm: true } : request.body;
      await change.checkPrecondition?.();
      if (!dialog.open) {
        return;
      }
      submission = new Submission(context, { ...request, body }, change.subject, timeZone);
      submissions.bindIntent(intent, submission, change.isPersistent === true);
    }
    const completion = submission.sendRequest();
    context.monitor.unfinishedEvents.refreshValue(true);
    await completion;
    if (!submission.response && !submission.isOutstanding()) {
      submissions.releaseIntent(intent);
      await change.onRefused?.(submission.error);
    }
    hasSent = true;
  };

  /** Runs before each rendering, because the notice may also learn the outcome. */
  const handleOutcome = () => {
    if (!hasSent || !submission || submission.isUnknown || !dialog.open) {
      return;
    }
    submissions.releaseIntent(intent);
    if (change.intent && submission.response?.stopped_event_state) {
      preconditionError = `${submission.describeOutcome()} Confirm again to create a new event.`;
      submission = undefined;
    } else if (submission.response) {
      dialog.close("committed");
      change.onCommitted?.(submission.response);
    } else if (submission.error?.hasType("confirmation-required")) {
      refusalWarnings = [submission.error.message];
      submission = undefined;
    }
  };

  /** @param {FormValues} values */
  const submitForm = async (values) => {
    if (sendingSinceMillis !== undefined) {
      return;
    }
    sendingSinceMillis = performance.now();
    hasSent = false;
    preconditionError = "";
    // The request is created before the next rendering, so it has the values that were on the screen.
    const completion = sendChange(values).catch((error) => {
      preconditionError = `Nothing was sent. ${localizeMessage(error.message, timeZone)}`;
    });
    context.renderConsole();
    await completion;
    sendingSinceMillis = undefined;
    context.renderConsole();
  };

  const renderContent = () => {
    handleOutcome();
    const isSending = sendingSinceMillis !== undefined;
    const sendingMillis = performance.now() - (sendingSinceMillis ?? Infinity);
    // A node that has answered a poll since is waiting for a region.
    const isOverdue =
      sendingMillis > OVERDUE_ANSWER_MILLIS &&
      context.monitor.unfinishedEvents.getAgeMillis() > sendingMillis + CLOCK_RESOLUTION_MILLIS;
    const errorText = preconditionError || (!isSending && submission?.error && submission.describeOutcome());
    const warnings = getWarnings().map((warning) => localizeMessage(warning, timeZone));
    return renderForm("stack", submitForm, [
      html.h2(change.title),
      html.div({ class: "stack" }, change.renderDetails(isOverdue || submission?.isUnknown === true)),
      warnings.length > 0 && renderGuard(warnings),
      errorText && renderCallout("critical", errorText),
      submission?.isOutstanding() && html.p({ class: "muted" }, "Leaving this dialog does not withdraw the request."),
      renderActions(dialog, change, isSending, submissions.findSubmission(intent) !== undefined),
    ]);
  };
  showDialog(context, dialog, change.title, renderContent, change.resource, () => submission);
  dialog.addEventListener("close", () => dialog.returnValue !== "committed" && onBack?.());
}

/**
 * @param {HTMLDialogElement} dialog
 * @param {Change} change
 * @param {boolean} isSending
 * @param {boolean} isRetry
 */
function renderActions(dialog, { isStop, confirmLabel }, isSending, isRetry) {
  return html.div(
    { class: "actions" },
    html.button({ type: "button", autofocus: !isStop, onclick: () => dialog.close() }, isSending ? "Close" : "Back"),
    html.button(
      { class: isStop ? "danger" : "primary", autofocus: isStop, "aria-disabled": isSending && "true" },
      isSending ? "Sending…" : isRetry ? "Retry" : confirmLabel,
    ),
  );
}

/** @param {string[]} warnings */
function renderGuard(warnings) {
  return renderCallout("warning", [
    html.p({ role: "alert" }, html.strong("This needs explicit confirmation. "), warnings.join(" ")),
    html.label(
      { class: "checkbox", "data-key": warnings.length },
      html.input({ type: "checkbox", required: true }),
      "I have checked these values and intend them",
    ),
  ]);
}

/**
 * Shows `dialog`, and renders it with the console until it closes.
 *
 * @param {Context} context
 * @param {HTMLDialogElement} dialog
 * @param {string} title
 * @param {() => Child} renderContent
 * @param {Refreshable} [resource]
 * @param {() => Submission | undefined} [getSubmission] returns the change whose state the dialog shows
 */
function showDialog(context, dialog, title, renderContent, resource, getSubmission) {
  /** @type {string | undefined} */
  let shownError;
  const renderDialog = () => {
    patchChildren(dialog, renderContent());
    // An error is the last thing before the buttons, and a tall dialog scrolls.
    const error = dialog.querySelector("form > .callout.critical")?.textContent;
    if (error && error !== shownError) {
      dialog.scrollTop = dialog.scrollHeight;
    }
    shownError = error;
  };
  const entry = { renderDialog, resource, getSubmission };
  dialog.ariaLabel = title;
  dialog.returnValue = "";
  dialog.onclose = () => {
    context.openDialogs.delete(entry);
    dialog.remove();
    context.renderConsole();
  };
  // The key that opened the dialog must not also confirm it.
  dialog.onkeydown = (event) => {
    if (event.repeat && event.key === "Enter") {
      event.preventDefault();
    }
  };
  context.openDialogs.add(entry);
  document.body.append(dialog);
  entry.renderDialog();
  dialog.showModal();
  resource?.refreshValue();
}
