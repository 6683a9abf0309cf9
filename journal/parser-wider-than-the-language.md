# A grammar wider than the language

## The problem

The language has no precedence: `a OR b THEN c` is an error that must show both readings. A grammar that accepts exactly the language
stops at THEN knowing only that it wanted OR, and has not seen the rest. It also cannot tell a guard from a cohort-level AND until it has
passed an operand of any length, since only the window at the end differs. And names can double at each definition, so a text of 60
definitions stands for 2^60 codes.

## What was chosen

- **The grammar takes any flat chain of links**, and the analyzer refuses mixed chains. With the whole chain in hand, a reading is the chain
  grouped with one operator binding tightest. One token settles every choice: the generated parser has no call to `adaptivePredict`.
  The strict grammar was not built, so there is no timing against it; it was ruled out by the errors that it could not give.
- **A name shares its definition's tree, and carries the size that it would have.** Limits are checked on those sizes at each operator.
  Lists are flattened only afterwards, once for each instance, and only if the final cohort uses them. Flattening at each DEFINE would
  copy a 20,000-code list once for each of 40,000 definitions that mention it; `LimitsTest` holds that text.
- **Nesting is counted on tokens, before parsing**, because the parser is recursive. The deepest query fits a 256 KB stack.
- **The reading is made from the tree**, not the text, so a wrong tree shows as a wrong reading.

## Numbers

Parsing and the reading, in a loop in one JVM (Temurin 25, AMD EPYC, 32 cores, a load average of 28 from other work); the median of 101 runs or more.

| text | ms |
| --- | --- |
| the statin query | 0.11 (331 the first time in a JVM) |
| a list of 15,000 codes | 21 |
| that list, named and used in 60 steps | 18 |
| 60 doubling definitions, refused | 0.12 |
| 1 MiB of opening parentheses, refused | 3.1 |

The first call is 3,000 times the warm one, so a gateway should parse a query before it serves.

## What went wrong

- I assumed that a mixed chain always has two readings. A property test (each reading offered is the same text with parentheses, differs
  from the other, and is not itself ambiguous) found chains whose left side is one step with guards: `a AND b EVER AFTER IT OR c` has only
  one grouping, and the error showed it twice. It now says "needs parentheses" and shows the one.
- The mixed-unit rule first counted "no unit" as a unit. That would refuse a plain `"L" > 120` wherever one row lacks its unit, and the
  language promises that units change the meaning of a query only when several are stored. It now counts stated units alone.
- The fuzz test (300,000 damaged queries in its longest run) found nothing: no failure but a refusal, and no place outside the text.
