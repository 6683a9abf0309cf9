// Colours single words. Whether they make a query is for the gateway's parser to say.

import { HighlightStyle, StreamLanguage, syntaxHighlighting } from "@codemirror/language";
import { tags } from "@lezer/highlight";
import { KEYWORDS, PHRASES } from "./keywords.js";

export const UNITS = ["SECOND", "MINUTE", "HOUR", "DAY", "WEEK"];

/** A code, unit or time, which may lack its closing quote. */
export const QUOTED = /"(?:[^"\n]|"")*"?/;
export const NAME = /[\p{L}\p{M}\p{Nd}_]+/u;

const PHRASE = new RegExp(
  `^(${PHRASES.join("|").replaceAll(" ", "\\s+")})(?!${NAME.source})`,
  "iu",
);

/** @param {import("@codemirror/language").StringStream} stream */
function token(stream) {
  if (stream.eatSpace()) return null;
  if (stream.match(/^--.*/)) return "comment";
  if (stream.peek() === '"' && stream.match(QUOTED)) return "string";
  if (stream.match(/^[+-]?(\d+\.?\d*|\.\d+)(e[+-]?\d+)?(?!\w)/i)) return "number";
  if (stream.match(PHRASE)) return "keyword";
  if (NAME.test(stream.peek() ?? "") && stream.match(NAME)) {
    const word = stream.current().toUpperCase();
    if (UNITS.includes(word.replace(/S$/, ""))) return "number";
    return KEYWORDS.includes(word) ? "keyword" : "variableName";
  }
  stream.next();
  return null;
}

export const highlighting = [
  StreamLanguage.define({
    token,
    languageData: { commentTokens: { line: "--" }, closeBrackets: { brackets: ["(", '"'] } },
  }),
  syntaxHighlighting(
    HighlightStyle.define([
      { tag: tags.keyword, class: "word-keyword" },
      { tag: tags.string, class: "word-code" },
      { tag: tags.number, class: "word-number" },
      { tag: tags.comment, class: "word-comment" },
    ]),
  ),
];
