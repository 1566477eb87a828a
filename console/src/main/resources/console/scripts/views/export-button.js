/** @file A button that saves a file of the API. */

import { localizeMessage } from "../core/api-messages.js";
import { downloadFile } from "../core/navigation.js";
import { renderButton } from "./components.js";

/** @import { Context } from "../core/context.js" */

/** @type {Map<string, string>} by file name, the labels of the running exports, which outlast their page */
const progressLabels = new Map();

/**
 * @param {Context} context
 * @param {string} label
 * @param {string} fileName
 * @param {(reportProgress: (text: string) => void) => Promise<Blob>} fetchFile
 * @param {"small"} [style]
 */
export function renderExportButton(context, label, fileName, fetchFile, style) {
  /** @param {string} text */
  const reportProgress = (text) => progressLabels.set(fileName, `Downloading… ${text}`);
  const saveFile = async () => {
    if (progressLabels.has(fileName)) {
      return;
    }
    reportProgress("");
    context.renderConsole();
    try {
      downloadFile(fileName, [await fetchFile(reportProgress)]);
    } catch (error) {
      const reason = localizeMessage(/** @type {Error} */ (error).message, context.timeZone);
      context.showNotice("critical", `Cannot download ${fileName}: ${reason}`);
    }
    progressLabels.delete(fileName);
    context.renderConsole();
  };
  return renderButton(progressLabels.get(fileName) ?? label, saveFile, style);
}
