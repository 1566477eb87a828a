/** @file Labelled form controls, and readers of their values. */

import { html } from "../core/dom.js";
import { createAddress, openAddress } from "../core/navigation.js";

/** @import { Attributes, Child } from "../core/dom.js" */

// The API's limits, in the units of the forms.
export const MAX_DURATION_MINUTES = 10_080;
export const TARGET_INPUT = { type: "number", step: "any", min: 0.001, max: 1_000_000, required: true };
export const RAMP_INPUT = { type: "number", step: "any", min: 0, max: 120 };
export const WINDOW_INPUT = { ...RAMP_INPUT, max: 480 };
export const TIME_INPUT = { type: "datetime-local", min: "2000-01-02T00:00", max: "2098-12-31T00:00" };
export const TEXT_INPUT = { maxlength: 500 };

/**
 * @param {string} label
 * @param {Attributes} attributes those of the input
 * @param {string} [hint]
 */
export function renderField(label, attributes, hint) {
  return html.label(
    { class: "field" },
    html.span(label),
    html.input({ autocomplete: "off", spellcheck: "false", ...attributes }),
    hint && html.small(hint),
  );
}

/** @param {string} hint */
export function renderTokenField(hint) {
  const attributes = { type: "password", name: "token", required: true, autofocus: true, pattern: "\\s*[!-~]+\\s*" };
  return renderField("Token", attributes, hint);
}

/**
 * @param {string} label
 * @param {string} name
 * @param {[value: string, label: string][]} options
 */
export function renderSelect(label, name, options) {
  return html.label(
    { class: "field" },
    html.span(label),
    html.select(
      { name },
      options.map(([value, text]) => html.option({ value }, text)),
    ),
  );
}

/**
 * Renders a group of checkboxes, all checked at first.
 *
 * @param {string} label
 * @param {string} name
 * @param {[value: string, label: string][]} options
 * @param {string[]} [checkedValues] all if absent
 */
export function renderCheckboxes(label, name, options, checkedValues) {
  return html.fieldset(
    html.legend(label),
    options.map(([value, text]) =>
      html.label(
        { class: "checkbox" },
        html.input({ type: "checkbox", name, value, checked: checkedValues?.includes(value) ?? true }),
        text,
      ),
    ),
  );
}

/**
 * @param {string} className
 * @param {(values: FormValues) => void} onSubmit called only when the controls' own constraints hold
 * @param {Child} content
 */
export function renderForm(className, onSubmit, content) {
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    onSubmit(new FormValues(/** @type {HTMLFormElement} */ (event.currentTarget)));
  };
  return html.form({ class: className, onsubmit }, content);
}

/**
 * Renders a form that opens `pageName` with the typed text as the parameter `input.name`.
 *
 * @param {string} label
 * @param {Attributes & { name: string }} input
 * @param {string} buttonLabel
 * @param {string} pageName
 * @param {Record<string, string | number>} [parameters]
 */
export function renderSearchForm(label, input, buttonLabel, pageName, parameters) {
  return renderForm(
    "inline-form",
    (values) => openAddress(createAddress(pageName, { ...parameters, [input.name]: values.getText(input.name) ?? "" })),
    [renderField(label, input), html.button(buttonLabel)],
  );
}

/** The submitted values of a form. A blank control gives `undefined`. */
export class FormValues {
  #data;

  /** @param {HTMLFormElement | string} form or the result of `serializeValues` */
  constructor(form) {
    this.#data = typeof form === "string" ? new URLSearchParams(form) : new FormData(form);
  }

  serializeValues() {
    return new URLSearchParams([...this.#data].map(([name, value]) => [name, String(value)])).toString();
  }

  /** @param {string} name a required control of the type `file` */
  getFile(name) {
    return /** @type {File} */ (this.#data.get(name));
  }

  /** @param {string} name */
  getText(name) {
    return String(this.#data.get(name) ?? "").trim() || undefined;
  }

  /** @param {string} name */
  getNumber(name) {
    const text = this.getText(name);
    return text === undefined ? undefined : Number(text);
  }

  /** @param {string} name a control in minutes */
  getSeconds(name) {
    const minutes = this.getNumber(name);
    return minutes === undefined ? undefined : Math.round(minutes * 60);
  }

  /**
   * A control with nothing but commas gives an empty list, which the API refuses, and never an absent filter.
   *
   * @param {string} name a control with comma-separated values
   */
  getList(name) {
    return this.getText(name)
      ?.split(",")
      .map((item) => item.trim())
      .filter(Boolean);
  }

  /** @param {string} name */
  getCheckedValues(name) {
    return this.#data.getAll(name).map(String);
  }
}
