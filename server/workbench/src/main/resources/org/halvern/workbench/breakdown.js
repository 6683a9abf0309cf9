// Draws a cohort by sex, age and year at the index, as charts that are also lists.

import { element } from "./dom.js";
import { countIn } from "./result.js";

/** @import { Cell, Complete } from "./types.js" */

/** With more columns than this, their counts do not fit above them. */
const MOST_LABELLED = 12;
const MOST_YEARS_FILLED = 200;
const FEW = "fewer than 11";

/**
 * @param {Complete} answer
 * @returns {HTMLElement[]}
 */
export function drawBreakdown(answer) {
  const { breakdown } = answer;
  if (!breakdown || answer.count === 0) return [];
  return [
    chart("Sex", breakdown.sex.filter(isWorthShowing), answer),
    chart("Age at the index", breakdown.age.filter(isWorthShowing), answer),
    chart(
      answer.blurred ? "Year of the index, less years with few patients" : "Year of the index",
      withEmptyYears(breakdown.year, answer.blurred ? FEW : 0),
      answer,
    ),
  ];
}

/** @param {Cell} cell */
function isWorthShowing({ label, count }) {
  return count !== 0 || !["other", "unknown"].includes(label);
}

/**
 * Years that are left out would make distant ones look like neighbours.
 * @param {Cell[]} cells
 * @param {Cell["count"]} count of a year that is not listed
 * @returns {Cell[]}
 */
function withEmptyYears(cells, count) {
  const years = cells.map(({ label }) => Number(label));
  const first = Math.min(...years);
  const length = Math.max(...years) - first + 1;
  if (!(length > 0 && length <= MOST_YEARS_FILLED)) return cells;
  return Array.from(
    { length },
    (_, i) => cells[years.indexOf(first + i)] ?? { label: `${first + i}`, count },
  );
}

/**
 * @param {string} title
 * @param {Cell[]} cells
 * @param {Complete} answer
 */
function chart(title, cells, answer) {
  const numbers = cells.map(({ count }) => count).filter((count) => typeof count === "number");
  const largest = Math.max(1, ...numbers);
  const labelEvery = Math.ceil(cells.length / (cells.length > MOST_LABELLED ? 6 : MOST_LABELLED));
  const columns = cells.map(({ label, count }, i) => {
    const bar = element("div", typeof count === "string" ? "bar unknown" : "bar");
    if (typeof count === "number") bar.style.height = `${(100 * count) / largest}%`;
    const brief = countIn(answer, count).replace("fewer than ", "<");
    const column = element(
      "li",
      "",
      element("div", "plot", labelEvery === 1 && element("span", "", brief), bar),
      element("span", "label", i % labelEvery === 0 && label),
    );
    column.title = column.ariaLabel = `${label}: ${countIn(answer, count)}`;
    return column;
  });
  const peak = labelEvery > 1 && numbers.length > 0 && `at most ${countIn(answer, largest)}`;
  return element(
    "figure",
    "",
    element("figcaption", "", title, element("span", "hint", peak)),
    element("ul", labelEvery > 1 ? "columns dense" : "columns", ...columns),
  );
}
