/** @file Modal dialogs: one that collects values, and one that confirms and sends a change. */

import { ApiError } from "../core/api.js";
import { html, patchChildren } from "../core/dom.js";
import { renderButton, renderCallout } from "../views/components.js";
import { renderForm } from "../views/forms.js";

/** @import { Context } from "../core/context.js" */
/** @import { Child } from "../core/dom.js" */
/** @import { FormValues } from "../views/forms.js" */

/**
 * @typedef {object} Change
 * @property {string} title
 * @property {() => Child} renderDetails
 * @property {string} confirmLabel
 * @property {string} subject names the change in its outcome: "Cancel of E1"
 * @property {boolean} [isStop] the change only releases devices, so its button has the focus
 * @property {string[]} [warnings] the guards' warnings, if they are known beforehand
 * @property {(key: string, isGuardConfirmed: boolean, values: FormValues) => Promise<Api.OperationResponse>} sendRequest
 * @property {(response: Api.OperationResponse) => void} [onCommitted]
 */

/**
 * Opens a form. If `onSubmit` throws or rejects, the dialog stays open with the error.
 *
 * @param {string} title
 * @param {string} submitLabel
 * @param {() => Child} renderFields
 * @param {(values: FormValues) => unknown} onSubmit
 */
export function openFormDialog(title, submitLabel, renderFields, onSubmit) {
  const dialog = createDialog(title);
  let isSubmitting = false;
  /** @param {FormValues} values */
  const submitForm = async (values) => {
    if (isSubmitting) {
      return;
    }
    isSubmitting = true;
    renderDialog();
    try {
      await onSubmit(values);
      dialog.close();
    } catch (error) {
      isSubmitting = false;
      renderDialog(/** @type {Error} */ (error).message);
    }
  };
  /** @param {string} [errorText] */
  const renderDialog = (errorText) =>
    patchChildren(
      dialog,
      renderForm("stack", submitForm, [
        html.h2(title),
        html.div({ class: "field-grid" }, renderFields()),
        errorText && renderCallout("critical", errorText),
        html.div(
          { class: "actions" },
          renderButton("Back", () => dialog.close()),
          html.button({ class: "primary", "aria-disabled": isSubmitting && "true" }, submitLabel),
        ),
      ]),
    );
  renderDialog();
  dialog.showModal();
}

/**
 * Asks for confirmation and sends the change. After an unknown outcome, a retry has the same idempotency key.
 *
 * @param {Context} context
 * @param {Change} change
 */
export function openChangeDialog(context, change) {
  const dialog = createDialog(change.title);
  const state = { key: crypto.randomUUID(), warnings: change.warnings ?? [], isSending: false, isUnknown: false };
  /** @type {string | undefined} */
  let errorText;

  /** @param {unknown} error */
  const handleFailure = (error) => {
    const problem = error instanceof ApiError ? error.problem : undefined;
    const isRefused = problem?.outcome === "refused";
    const hadNoEffect = problem !== undefined && (problem.status < 500 || problem.status === 503);
    // Only a refusal, which is recorded under the key, also settles an earlier attempt.
    state.isUnknown = !isRefused && (state.isUnknown || !hadNoEffect);
    if (isRefused || (error instanceof ApiError && error.hasType("idempotency-key-reused"))) {
      state.key = crypto.randomUUID();
    }
    if (problem && error instanceof ApiError && error.hasType("confirmation-required")) {
      state.warnings = [problem.detail.replace(/ To proceed.*/, "")];
      return;
    }
    const detail = /** @type {Error} */ (error).message;
    errorText = state.isUnknown
      ? `${change.subject}: outcome unknown. It may have taken effect, and a retry is safe. ${detail}`
      : `${change.subject} did not take effect. ${detail}`;
    // The notice outlasts the dialog, which the operator may have closed already.
    context.showNotice("critical", errorText);
  };

  /** @param {FormValues} values */
  const sendChange = async (values) => {
    if (state.isSending) {
      return;
    }
    state.isSending = true;
    errorText = undefined;
    renderDialog();
    try {
      const response = await change.sendRequest(state.key, state.warnings.length > 0, values);
      dialog.close();
      reportOutcome(context, change.subject, response);
      change.onCommitted?.(response);
    } catch (error) {
      handleFailure(error);
    }
    state.isSending = false;
    renderDialog();
    context.refreshData(true);
  };

  const renderDialog = () =>
    patchChildren(
      dialog,
      renderForm("stack", sendChange, [
        html.h2(change.title),
        html.div({ class: "stack" }, change.renderDetails()),
        state.warnings.length > 0 && renderGuard(state.warnings),
        errorText && renderCallout("critical", errorText),
        html.div(
          { class: "actions" },
          html.button({ type: "button", autofocus: !change.isStop, onclick: () => dialog.close() }, "Back"),
          html.button(
            {
              class: change.isStop ? "danger" : "primary",
              autofocus: change.isStop,
              "aria-disabled": state.isSending && "true",
            },
            state.isSending ? "Sending…" : state.isUnknown ? "Retry" : change.confirmLabel,
          ),
        ),
      ]),
    );
  renderDialog();
  dialog.showModal();
}

/** @param {string[]} warnings */
function renderGuard(warnings) {
  return renderCallout("warning", [
    html.p({ role: "alert" }, html.strong("This needs explicit confirmation. "), warnings.join(" ")),
    html.label(
      { class: "checkbox" },
      html.input({ type: "checkbox", required: true }),
      "I have checked these values and intend them",
    ),
  ]);
}

/**
 * @param {Context} context
 * @param {string} subject
 * @param {Api.OperationResponse} response
 */
function reportOutcome(context, subject, response) {
  /** @type {[string, string[]][]} */
  const groups = [
    ["In effect in", response.effective_regions],
    ["Pending in", response.pending_regions],
    ["Left out:", response.refused_regions],
  ];
  const sentences = groups
    .filter(([, regions]) => regions.length > 0)
    .map(([label, regions]) => `${label} ${regions.join(", ")}.`);
  const isComplete = response.outcome === "acknowledged" && response.refused_regions.length === 0;
  // The detail of a pending outcome repeats the regions.
  const detail = response.pending_regions.length > 0 ? "Delivery continues." : (response.detail ?? "");
  const text = [`${subject}: ${response.outcome}.`, ...sentences, detail].join(" ");
  context.showNotice(isComplete ? "good" : "warning", text);
}

/** @param {string} title */
function createDialog(title) {
  const dialog = document.createElement("dialog");
  dialog.ariaLabel = title;
  dialog.addEventListener("close", () => dialog.remove());
  document.body.append(dialog);
  return dialog;
}
