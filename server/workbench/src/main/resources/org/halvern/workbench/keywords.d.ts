// The gateway writes keywords.js from the grammar.

export const KEYWORDS: string[];
/** Longer ones first. Alone, most of their words are ordinary names. */
export const PHRASES: string[];
