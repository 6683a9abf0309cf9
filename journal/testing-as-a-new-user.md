# Testing the workbench and the manual as a new user

## The problem

ATLAS readings, code search, the early count and the short manual had been tried only by their authors. A model that wrote none of them tried each, from a package outside the checkout.

## What it found

| Fault | How it showed | Fix |
| --- | --- | --- |
| **A refresh lost a patient.** A diagnosis was corrected by file to a date outside its visit. Loading the same extract again took `IN THE SAME VISIT` from 1 patient to 0. | A remark about "another data set", at a site that had only one. Our comparison of events had passed, since it left out visit keys. | `VisitNumbers` no longer takes a correction for another system's visit. |
| "type 2 diabetes mellitus" listed type 1 first. | Its code had a 2. Likewise "MI" put anemia before the concept with that synonym. | Words that stand alone in a name or synonym rank first. The vocabulary keeps a synonym's word even if a longer one holds it. |
| `omop:201826` found nothing, and a bare code listed its nameless `ERA:` form first. | Typing them. | Both now give the concept first. |
| A reading said ‘legend htn drugs to treat type 2 di’. | Circe's text ended in "excluding insulin". | Names are cut at 255 characters, not 40, and keep their accents. |
| A rule of several earlier windows was drawn across the entry. | A screenshot. | A group lies where its windows do. |
| A long reading seemed to end before its exits. | Firefox showed no scroll bar. | A shadow at the edge. It has no automatic test. |

Parentheses under `AS WRITTEN` were already known to change a `counts` token's noise. Five forms did. They are now removed from the form without a vocabulary, which is the one that is hashed. We first meant to do it all in the hash, but by then only some codes carry their table's qualifiers.

For the visits, we considered ignoring only corrections of ids that the load sends. An upgrade can change those ids, so all corrections are ignored, like those sent over HTTP. The price is that another system's visit goes unseen if every one of its events was corrected.

## What held

| Test | Result |
| --- | --- |
| 32 library definitions, chosen to cover many of the JSON's fields, read beside Circe's own text | No window, count, limit or exit was misread. |
| 94 variants of two `concept_synonym` files | None was misread. Eight broken ones were refused, with the line and cause. |
| A `counts` token with six queries a day | It got six whole answers and six equal early counts, and then 403. Another text, token, gateway or choice of sites got no early count, nor did a second try. |
| Firefox 153, TLS, and `oidc-provider` as the issuer | One person opened an ATLAS file, ran, exported and saved it, and signed out. At 390 pixels a second found it, built on it and read the result. |
| The tutorial's commands, on Eunomia's copy of GiBleed | Every figure matched. Its download was not tried. |
| A cluster that 0.3.0 loaded, refreshed and corrected, upgraded by the manual | All 283,178 events kept their patient, code, times and value, and an old snapshot its count. After a further delta and a whole extract, the bleeds equalled those worked out from the files. |
| The Python and R packages, installed elsewhere | The manual's examples ran. |
| Every 18th library definition as the page asks it, on 20,000 patients at three sites with six million concepts | All 62 counts equalled Circe's. On a busy machine the median took 0.10 s and the slowest 0.86 s; after the fixes, on a busier one, 0.14 and 0.88 s. Twenty searches in the first run took 0.08 to 0.68 s. |

## What is left

- By the code, a visit that an earlier refresh parted from its correction stays parted. Correcting that event again with the `visit_key` of a new export should join them. Neither was tried.
- During an upgrade, answers lack the deltas' rows between loading the whole extract and loading them again.
- A set's name loses signs such as `>`, and "equals 0" reads as at least 0 and at most 0.
- Code search shows no name for a qualified code, such as an era's.
- On a phone, the timeline can break a long code over two lines.
