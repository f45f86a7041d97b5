// Strings become text nodes, so no name or key is ever parsed as markup.

/**
 * @template Row
 * @typedef {object} Column
 * @property {string} title
 * @property {(row: Row) => string} getText
 * @property {string} [className]
 * @property {(row: Row) => boolean} [isWarning]
 */

/**
 * @param {string} selector
 * @returns {Element}
 */
export function getElement(selector) {
  const element = document.querySelector(selector);
  if (!element) {
    throw new Error(`no element matches ${selector}`);
  }
  return element;
}

/** @param {string} namespace */
function createElementFactory(namespace) {
  /** @type {(name: string, attributes: Record<string, string | number>, ...children: (Node | string)[]) => Element} */
  return (name, attributes, ...children) => {
    const element = document.createElementNS(namespace, name);
    for (const [attribute, value] of Object.entries(attributes)) {
      element.setAttribute(attribute, String(value));
    }
    element.append(...children);
    return element;
  };
}

export const createHTML = createElementFactory("http://www.w3.org/1999/xhtml");
export const createSVG = createElementFactory("http://www.w3.org/2000/svg");

/**
 * Replaces only the cells that differ, so that a selection of unchanged text survives.
 * @param {Element} table
 * @param {Element[][]} rows the cells of each row
 */
function updateCells(table, rows) {
  while (table.children.length > rows.length) {
    table.lastElementChild?.remove();
  }
  for (const [rowIndex, cells] of rows.entries()) {
    const row = table.children[rowIndex] ?? table.appendChild(createHTML("tr", {}));
    if (row.children.length !== cells.length) {
      row.replaceChildren(...cells);
    }
    for (const [columnIndex, cell] of cells.entries()) {
      if (!cell.isEqualNode(row.children[columnIndex])) {
        row.children[columnIndex].replaceWith(cell);
      }
    }
  }
}

/**
 * @template Row
 * @param {string} selector
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 */
export function renderTable(selector, rows, columns) {
  const table = getElement(selector);
  const titles = columns.map(({ title, className = "" }) => createHTML("th", { scope: "col", class: className }, title));
  const cells = rows.map((row) =>
    columns.map(({ getText, className = "", isWarning }) =>
      createHTML("td", { class: isWarning?.(row) ? `${className} warning` : className }, getText(row))));
  updateCells(table, [titles, ...cells]);
  table.toggleAttribute("hidden", rows.length === 0);
}
