/** @file Builds and updates DOM trees. A string always becomes a text node, so no data is parsed as markup. */

/** @typedef {Node | string | false | undefined | Child[]} Child An absent child keeps its index in the parent. */
/** @typedef {Record<string, string | number | boolean | undefined | ((event: Event) => void)>} Attributes */
/** @typedef {(first?: Attributes | Child, ...children: Child[]) => Element} ElementBuilder */

const SCROLL_MARGIN_PIXELS = 60;
const HANDLER_NAMES = /** @type {const} */ (["onclick", "oninput", "onsubmit"]);

/** One builder per tag: `html.p({ class: "note" }, "text")`. The attributes are optional. */
export const html = /** @type {Record<keyof HTMLElementTagNameMap, ElementBuilder>} */ (
  createBuilders("http://www.w3.org/1999/xhtml")
);
export const svg = /** @type {Record<keyof SVGElementTagNameMap, ElementBuilder>} */ (
  createBuilders("http://www.w3.org/2000/svg")
);

/**
 * Makes the children of `parent` equal to `content`. A node with the same index, tag and `data-key` is reused, which
 * preserves focus, text selection and typed input.
 *
 * @param {Element} parent
 * @param {Child} content
 */
export function patchChildren(parent, content) {
  const expectedNodes = createNodes(content);
  expectedNodes.forEach((expected, index) => {
    const actual = parent.childNodes[index];
    if (actual === undefined) {
      parent.append(expected);
    } else {
      patchNode(actual, expected);
    }
  });
  while (parent.childNodes.length > expectedNodes.length) {
    parent.lastChild?.remove();
  }
}

/**
 * @param {ChildNode} actual
 * @param {Node} expected
 */
function patchNode(actual, expected) {
  if (actual instanceof Text && expected instanceof Text) {
    if (actual.data !== expected.data) {
      actual.data = expected.data;
    }
  } else if (
    actual instanceof Element &&
    expected instanceof Element &&
    actual.tagName === expected.tagName &&
    actual.getAttribute("data-key") === expected.getAttribute("data-key")
  ) {
    patchAttributes(actual, expected);
    patchChildren(actual, [...expected.childNodes]);
  } else {
    actual.replaceWith(expected);
  }
}

/**
 * @param {Element} actual
 * @param {Element} expected
 */
function patchAttributes(actual, expected) {
  for (const name of actual.getAttributeNames()) {
    // The user, not the page, opens a <details>.
    if (!expected.hasAttribute(name) && name !== "open") {
      actual.removeAttribute(name);
    }
  }
  for (const { name, value } of expected.attributes) {
    if (actual.getAttribute(name) !== value) {
      actual.setAttribute(name, value);
    }
  }
  for (const name of HANDLER_NAMES) {
    Reflect.set(actual, name, Reflect.get(expected, name));
  }
}

/** @param {string} namespace */
function createBuilders(namespace) {
  /** @type {(target: object, tag: string) => ElementBuilder} */
  const get =
    (_, tag) =>
    (first, ...children) => {
      const element = document.createElementNS(namespace, tag);
      if (typeof first === "object" && !(first instanceof Node) && !Array.isArray(first)) {
        setAttributes(element, first);
        element.append(...createNodes(children));
      } else {
        element.append(...createNodes([first, children]));
      }
      return element;
    };
  return new Proxy({}, { get });
}

/**
 * @param {Element} element
 * @param {Attributes} attributes
 */
function setAttributes(element, attributes) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") {
      Reflect.set(element, name, value);
    } else if (value !== undefined && value !== false) {
      element.setAttribute(name, value === true ? "" : String(value));
    }
  }
}

/**
 * @param {Child} content
 * @returns {Node[]}
 */
function createNodes(content) {
  if (Array.isArray(content)) {
    return content.flatMap(createNodes);
  }
  return [content instanceof Node ? content : new Text(content || "")];
}

/**
 * Scrolls the page until `element` begins just below the header, which stays in view and varies in height.
 *
 * @param {Element | null} element
 */
export function scrollBelowHeader(element) {
  const headerBottom = Math.max(0, document.querySelector("header")?.getBoundingClientRect().bottom ?? 0);
  scrollBy(0, (element?.getBoundingClientRect().top ?? headerBottom) - headerBottom - SCROLL_MARGIN_PIXELS);
}
