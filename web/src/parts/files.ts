// Files that the screen saves.

export function download(name: string, type: string, parts: string[]) {
  const anchor = document.createElement("a");
  anchor.href = URL.createObjectURL(new Blob(parts, { type }));
  anchor.download = name;
  anchor.click();
  URL.revokeObjectURL(anchor.href);
}

/** Without it, Excel does not read a CSV file as UTF-8. */
export const BYTE_ORDER_MARK = "\uFEFF";

/** Keeps a cell as text in a spreadsheet, which would otherwise run a formula, drop leading zeros or round a long ID. */
export const asText = (text: string | bigint) => (text ? `'${text}` : "");

export type Cell = string | number | bigint | boolean;

/** One line of CSV. A validator could put a formula in any cell, so whatever looks like one is made text too. */
export function csvLine(cells: Cell[]): string {
  const safe = (text: string) => (/^\s*[-+=@]/.test(text) && !/^-[\d.]+$/.test(text) ? asText(text) : text);
  // A spreadsheet may split at semicolons or tabs, and so begin a cell in the middle of this one.
  const unsplit = (text: string) => text.replace(/([;\t\r\n][\s"]*)(?=[-+=@])/g, "$1'");
  const quoted = (text: string) => (/[",;\s]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text);
  return `${cells.map((cell) => quoted(unsplit(safe(String(cell))))).join(",")}\r\n`;
}
