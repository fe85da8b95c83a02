// Shows the lines that differ between two texts.

import { createElement } from "./dom.js";

const CONTEXT_LINE_COUNT = 2;
const MAX_TABLE_CELL_COUNT = 4_000_000;
const MARKERS = { kept: " ", removed: "-", added: "+" };

export const splitTextLines = (text) => text?.split("\n") ?? [];

/** Splits after each escape "\n". The "n" after an escaped backslash is not part of one. */
export const splitJsonLines = (json) => json?.match(/(?=.)(?:[^\\]|\\[^n])*(?:\\n)?/gs) ?? [];

/** Returns `getLength(oldIndex, newIndex)`: the longest common subsequence from those indexes. */
function computeCommonLengths(oldLines, newLines) {
  const width = newLines.length + 1;
  if (width * oldLines.length > MAX_TABLE_CELL_COUNT) {
    return () => 0;
  }
  const lengths = new Uint16Array(width * (oldLines.length + 1));
  const getLength = (oldIndex, newIndex) => lengths[oldIndex * width + newIndex];
  for (let oldIndex = oldLines.length - 1; oldIndex >= 0; oldIndex--) {
    for (let newIndex = newLines.length - 1; newIndex >= 0; newIndex--) {
      lengths[oldIndex * width + newIndex] =
        oldLines[oldIndex] === newLines[newIndex]
          ? getLength(oldIndex + 1, newIndex + 1) + 1
          : Math.max(getLength(oldIndex + 1, newIndex), getLength(oldIndex, newIndex + 1));
    }
  }
  return getLength;
}

function countEqualLines(oldLines, newLines) {
  const index = oldLines.findIndex((line, lineIndex) => line !== newLines[lineIndex]);
  return index < 0 ? oldLines.length : index;
}

/** Returns a `{kind, number, text}` for each line of either text. */
function compareLines(oldLines, newLines) {
  const start = countEqualLines(oldLines, newLines);
  const suffixCount = countEqualLines(
    oldLines.slice(start).reverse(),
    newLines.slice(start).reverse(),
  );
  const [oldEnd, newEnd] = [oldLines.length - suffixCount, newLines.length - suffixCount];
  const getLength = computeCommonLengths(
    oldLines.slice(start, oldEnd),
    newLines.slice(start, newEnd),
  );
  const isRemoved = (oldIndex, newIndex) =>
    oldIndex < oldEnd &&
    (newIndex >= newEnd ||
      getLength(oldIndex - start + 1, newIndex - start) >=
        getLength(oldIndex - start, newIndex - start + 1));
  const lines = [];
  let [oldIndex, newIndex] = [0, 0];
  while (oldIndex < oldLines.length || newIndex < newLines.length) {
    const isInRange = oldIndex < oldEnd && newIndex < newEnd;
    const isInSuffix = oldIndex >= oldEnd && newIndex >= newEnd;
    if (isInSuffix || (isInRange && oldLines[oldIndex] === newLines[newIndex])) {
      oldIndex++;
      lines.push({ kind: "kept", text: newLines[newIndex++], number: newIndex });
    } else if (isRemoved(oldIndex, newIndex)) {
      lines.push({ kind: "removed", text: oldLines[oldIndex++], number: oldIndex });
    } else {
      lines.push({ kind: "added", text: newLines[newIndex++], number: newIndex });
    }
  }
  return lines;
}

export function createDiff(oldLines, newLines) {
  const lines = compareLines(oldLines, newLines);
  const isNearChange = (_line, index) =>
    lines
      .slice(Math.max(0, index - CONTEXT_LINE_COUNT), index + CONTEXT_LINE_COUNT + 1)
      .some(({ kind }) => kind !== "kept");
  const createLine = ({ kind, number, text }) =>
    createElement("div", { class: kind }, `${String(number).padStart(4)} ${MARKERS[kind]} ${text}`);
  return createElement("pre", { class: "diff" }, lines.filter(isNearChange).map(createLine));
}
