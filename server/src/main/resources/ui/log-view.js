// Follows the end of one output stream of a task.

import { sendRequest } from "./api.js";
import { createCard, createMutedText, createNotice } from "./components.js";
import { createElement, patchChildren } from "./dom.js";
import { formatCount, formatMessage } from "./format.js";

const TAIL_BYTES = 64 * 1024;
const MAX_CHARACTERS = 256 * 1024;
const MAX_READS_PER_REFRESH = 3;
/** A control sequence of ECMA-48, such as a color code. */
const CONTROL_SEQUENCE = /\x1b\[[0-?]*[ -/]*[@-~]/g;
const UNFINISHED_CONTROL_SEQUENCE = /\x1b(\[[0-?]{0,64})?$/;

/** Returns `{element, poller}`. `stream` is "stdout" or "stderr". */
export function createLogView(taskId, stream) {
  const output = createElement("pre", { class: "log", id: stream, tabindex: 0, hidden: true });
  const status = createMutedText("loading");
  const failure = createElement("div");
  // A chunk may end within a character.
  let decoder = new TextDecoder();
  let nextOffset = null;
  let isComplete = false;
  let unshownText = "";

  /** Returns the chunk's size. A negative `offset` counts from the end. */
  async function readChunk(offset) {
    const parameters = { stream, offset };
    const response = await sendRequest("GET", `/v1/tasks/${taskId}/logs`, { parameters });
    const bytes = new Uint8Array(await response.arrayBuffer());
    const endOffset = Number(response.headers.get("tiller-next-offset"));
    const skippedCount = endOffset - bytes.length - (nextOffset ?? 0);
    if (skippedCount > 0) {
      decoder = new TextDecoder();
      unshownText += `${nextOffset ? "\n" : ""}[${formatCount(skippedCount)} bytes not shown]\n`;
    }
    nextOffset = endOffset;
    isComplete = response.headers.get("tiller-complete") === "true";
    const newBytes = bytes.subarray(Math.max(0, -skippedCount));
    unshownText += decoder.decode(newBytes, { stream: !isComplete });
    return bytes.length;
  }

  /** Skips to the end of a stream that grows faster than it is read. */
  async function readToEnd() {
    for (let readCount = 0; readCount < MAX_READS_PER_REFRESH; readCount++) {
      if ((await readChunk(nextOffset ?? -TAIL_BYTES)) < TAIL_BYTES || isComplete) {
        return;
      }
    }
    await readChunk(-TAIL_BYTES);
  }

  const isAtEnd = () => output.scrollHeight - output.scrollTop - output.clientHeight < 8;

  function showText() {
    const wasAtEnd = isAtEnd();
    const text = isComplete ? unshownText : unshownText.replace(UNFINISHED_CONTROL_SEQUENCE, "");
    unshownText = unshownText.slice(text.length);
    output.hidden = false;
    output.append(text.replace(CONTROL_SEQUENCE, ""));
    if (wasAtEnd) {
      if (output.textContent.length > MAX_CHARACTERS) {
        output.textContent = output.textContent.slice(-MAX_CHARACTERS / 2);
      }
      output.scrollTop = output.scrollHeight;
    }
  }

  async function refresh() {
    if (isComplete) {
      return;
    }
    // More output would displace the lines that the user is reading.
    if (!isAtEnd()) {
      status.textContent = "paused; scroll to the end to follow";
      return;
    }
    try {
      await readToEnd();
      const progress = isComplete ? "end of output" : "following";
      status.textContent = nextOffset === 0 ? `empty, ${progress}` : progress;
      patchChildren(failure);
    } catch (error) {
      status.textContent = "not following";
      const message = formatMessage(error.message);
      patchChildren(failure, createNotice("bad", "Cannot read the output:", message));
      throw error;
    } finally {
      if (unshownText) {
        showText();
      }
    }
  }

  const element = createCard(stream, [failure, output], status);
  return { element, poller: { refresh, elements: [output], intervalMs: 1000 } };
}
