# Searches and codes that are nearly right

## The problem

"gastrointestinal bleeding" found nothing on GiBleed, where the concept is "Gastrointestinal hemorrhage". The list did not open, so the words stayed in their quotes and ran as a code, with a complete count of 0.
Neither stemming nor edit distance joins "bleeding" to "hemorrhage". The word has to be dropped, and the user told.

## Options

| Option | Outcome |
| --- | --- |
| A Lucene index of the vocabulary | The usual answer, but each gateway would build and keep an index for each vocabulary version, beside a file that it already scans in a fraction of a second. Not built. |
| Edit distance against every concept | It defeats the scan's test on raw bytes, which is what makes millions of concepts affordable. Not built. |
| A Porter stemmer | Its stems need not be starts of the word (`therapy` gives `therapi`), and the search matches substrings. Cutting one of ten endings always finds all that the word did. |
| **Respell against the stored codes, then search once more** | Chosen. The stored code that bears out the most typed letters decides which words are respelt and which dropped. The user sees the search that was made instead. |

Near misses have a field of their own, so that a program that tests `codes` for emptiness is not misled. In the workbench the first row is the notice, so Enter takes none by accident.
Words with digits are never respelt: `LOINC:1742-7` is not nearly `LOINC:1742-6`. Suggestions for a code differ only in case, punctuation or a missing system.
Both see codes through one `Catalogue`, or a suggestion would spell out free text that a `counts` token may not see.

With 1,000,000 concepts and 50,000 stored codes, the third try of each on a 32-core machine at a load of 60:

| Request | Seconds |
| --- | --- |
| `fractures`, which matches | 0.04 |
| `gastrointestinal bleedng` | 0.26 |
| Seven words, four of them misspelt | 0.33 |
| 28 words that match nothing, near the limit of 200 characters | 1.1 |
| Naming one code; one that needs a suggestion; 1,000 codes | 0.01; 0.11; 0.05 |

A pasted query of 20,000 codes, half of them unknown, was named and underlined in 3.8 s, and then took 19 ms a key.

## Ids, synonyms and slips

A later test found nothing for a concept's id, for "GI bleed", or for a code with two digits swapped.

A search is a bag of words, so the vocabulary keeps only those words of `concept_synonym` that a name lacks. They lie in the code's record, where the scan of raw bytes finds them. The price is that a result cannot say which synonym matched.
We first held those words on the heap while building. With four million invented synonyms, a load that had fitted in 4 GiB ran out of memory. They now wait in a temporary file, and it fits again. The vocabulary grew from 810 to 928 MB.

A near number is still another thing, so a slip is never repaired by one click. The search lists the stored codes that are one slip away with their names, swaps first.

With six million concepts and those synonyms, five tries each on a busy machine:

| Request | Seconds |
| --- | --- |
| A name, as the gateway's first searches of this vocabulary | 3.0, 0.6, 0.5, 0.13, 0.11 |
| A concept's id | 0.11 to 0.13 |
| A code with two digits swapped | 0.10 to 0.22 |
| Two words that match nothing | 0.21 to 0.35 |
| Naming 1,000 stored codes; 1,000 concept ids | 0.02 to 0.04; 0.09 to 0.14 |

## What is left

A misspelt name that only the vocabulary has gets no near miss, and nor does such a code.
