// The table of a job's versions, with the changes of each.

import { createBadge, createMutedText, createTable } from "./components.js";
import { createDiff, splitJsonLines, splitTextLines } from "./diff.js";
import { createElement } from "./dom.js";
import { formatDateTime } from "./format.js";

/** `field` is a path such as "sidecars[0].command". */
const isListField = (definition, field) =>
  Array.isArray(field.match(/[^.[\]]+/g).reduce((node, key) => node?.[key], definition));

/** The API gives a list as JSON and a string verbatim, so only `definitions` tell them apart. */
function createFieldChange({ field, old_value: oldValue, new_value: newValue }, definitions) {
  const isList = definitions.some((definition) => isListField(definition, field));
  const [oldLines, newLines] = [oldValue, newValue].map(isList ? splitJsonLines : splitTextLines);
  return createElement(
    "div",
    {},
    `${field} `,
    oldLines.length > 1 || newLines.length > 1
      ? createDiff(oldLines, newLines)
      : createMutedText(`${oldValue ?? "unset"} → ${newValue ?? "unset"}`),
  );
}

/** The API marks no stop, which keeps the definition, as a repeated submission does. */
function describeSameDefinition({ definitions, isStop }) {
  if (isStop) {
    return "Stops the job";
  }
  return definitions[1] && "A stop, or a submission of the same definition";
}

function createChanges(revision) {
  const changes = [
    revision.restart && createElement("div", {}, "Restarts the tasks"),
    revision.reverted_to_version &&
      createElement("div", {}, `Restores version ${revision.reverted_to_version}`),
    revision.deleted_version_count > 0 &&
      createElement(
        "div",
        {},
        `${revision.deleted_version_count} earlier versions are no longer kept; ` +
          "these changes include theirs, by any token",
      ),
    ...revision.changes.map((change) => createFieldChange(change, revision.definitions)),
  ].filter(Boolean);
  return changes.length > 0 ? changes : describeSameDefinition(revision);
}

const VERSION_COLUMNS = [
  {
    title: "Version",
    render: (revision) => [revision.version, " ", revision.stable && createBadge("stable")],
  },
  { title: "Submitted", render: (revision) => formatDateTime(revision.created_at) },
  { title: "Token", render: (revision) => revision.token ?? createMutedText("none") },
  { title: "Changes", style: "wide", render: createChanges },
];

/** `revisions` are ordered newest first. `stopVersion` is null unless the job is stopped. */
export function createHistoryTable(revisions, stopVersion) {
  const rows = revisions.map((revision, index) => ({
    ...revision,
    definitions: [revision.definition, revisions[index + 1]?.definition],
    isStop: revision.version === stopVersion,
  }));
  return createTable(VERSION_COLUMNS, rows);
}
