/** @file The building blocks of pages: panels, tables, figures and badges. */

import { localizeMessage } from "../core/api-messages.js";
import { html } from "../core/dom.js";
import { formatDuration, UNKNOWN } from "../core/format.js";
import { createAddress } from "../core/navigation.js";

/** @import { Tone } from "../core/context.js" */
/** @import { Child } from "../core/dom.js" */
/** @import { Resource } from "../core/resource.js" */

/**
 * A column's heading, its cell, and optionally the class of both.
 *
 * @template T
 * @typedef {[heading: string, renderCell: (row: T) => Child, className?: "number" | "wrap"]} Column
 */

/**
 * @param {Child} title
 * @param {Child} [subtitle]
 * @param {Child} [actions]
 */
export function renderPageHeader(title, subtitle, actions) {
  return html.div(
    { class: "page-header" },
    html.div(html.h1(title), subtitle && html.p({ class: "muted" }, subtitle)),
    html.div({ class: "actions" }, actions),
  );
}

/**
 * @param {Child} title
 * @param {Child} content
 * @param {Child} [actions]
 */
export function renderPanel(title, content, actions) {
  return html.section(
    { class: "panel" },
    html.div({ class: "panel-header" }, html.h2(title), html.div({ class: "actions" }, actions)),
    content,
  );
}

/**
 * @template T
 * @param {string} label the table's accessible name
 * @param {T[]} rows
 * @param {(Column<T> | false)[]} columns
 * @param {string} [emptyText]
 */
export function renderTable(label, rows, columns, emptyText = "None.") {
  if (rows.length === 0) {
    return renderNote(emptyText);
  }
  const shownColumns = columns.filter((column) => column !== false);
  return html.div(
    { class: "table-container", role: "group", "aria-label": label, tabindex: 0 },
    html.table(
      html.thead(html.tr(shownColumns.map(([heading, , style]) => html.th({ scope: "col", class: style }, heading)))),
      html.tbody(
        rows.map((row) =>
          html.tr(
            shownColumns.map(([heading, renderCell, style]) =>
              html.td({ class: style, "data-heading": heading }, renderCell(row) ?? UNKNOWN),
            ),
          ),
        ),
      ),
    ),
  );
}

/** @param {[label: string, value: Child, note?: Child][]} figures */
export function renderFigures(figures) {
  return html.dl(
    { class: "figures" },
    figures.map(([label, value, note]) => html.div(html.dt(label), html.dd(value), html.dd({ class: "note" }, note))),
  );
}

/** @param {[label: string, value: Child][]} properties */
export function renderProperties(properties) {
  return html.dl(
    { class: "properties" },
    properties.map(([label, value]) => [html.dt(label), html.dd(value || UNKNOWN)]),
  );
}

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function renderBadge(tone, text) {
  return html.span({ class: `badge ${tone}` }, text);
}

/** @param {Child} content */
export function renderNote(content) {
  return html.p({ class: "panel-note" }, content);
}

/**
 * @param {Tone} tone
 * @param {Child} content
 */
export function renderCallout(tone, content) {
  return html.div({ class: `callout ${tone}`, role: tone === "critical" ? "alert" : undefined }, html.div(content));
}

/**
 * @param {string} label
 * @param {() => void} onClick
 * @param {"primary" | "danger" | "small"} [style]
 */
export function renderButton(label, onClick, style) {
  return html.button({ type: "button", class: style, onclick: onClick }, label);
}

/**
 * @param {Child} label
 * @param {string} pageName
 * @param {Record<string, string | number>} [parameters]
 */
export function renderLink(label, pageName, parameters) {
  return html.a({ href: createAddress(pageName, parameters) }, label);
}

/** @param {string} hash */
export function renderHash(hash) {
  return html.code({ title: hash }, hash.slice(0, 12));
}

/**
 * Renders a resource's value, marked if it is stale, or else its error or a loading note.
 *
 * @template T
 * @param {Resource<T>} resource
 * @param {(value: T) => Child} renderValue
 */
export function renderResource(resource, renderValue) {
  const { value, error } = resource;
  const errorText = localizeMessage(error?.message ?? "");
  if (value === undefined) {
    return error ? renderCallout("critical", errorText) : renderNote("Loading…");
  }
  const isStale = resource.isStale();
  return html.div(
    { class: "resource" },
    isStale && html.p({ class: "stale-note" }, `Stale: ${formatDuration(resource.getAgeMillis())} old. ${errorText}`),
    html.div({ class: isStale ? "stack stale" : "stack" }, renderValue(value)),
  );
}
