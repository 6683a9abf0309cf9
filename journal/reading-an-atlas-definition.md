# A reading of an ATLAS definition that can be checked

## The problem

The manual tells researchers to check a query's reading. In release 0.3.0 a first exposure to celecoxib read `* with table=drug_exposure with column=standard where standard_id in set0_celecoxib or … where has_ids not in yes`. That is true, and nobody can check it.

## Options

| Option | Outcome |
| --- | --- |
| Print the JSON, as Circe's templates do | It says what the definition means, and not what we took it to mean. The page also keeps only the translated text, which people edit and save. Not built. |
| Put the sentences into the translation as comments | They would outlive an edit, and then lie. Not built. |
| New syntax for a table's rows | The text would be shorter too. But saved texts and links would still read as tags, and the language would grow for one format. Not built. |
| **Recognise the translation's forms in the tree that runs** | Chosen. It serves the page, the command and the API alike, and old texts too. |

## How

`CriterionRows` writes a selector's shape with a number in place of each concept set, and looks that up among the thirteen that `TableRows` can print. Anything else is read tag by tag, as before.
`StudyGuardWords` and `StudyReading` have the windows, observation, limits and eras. They apply only under both `AS WRITTEN` and `BY DAY`. A set's name is the user's own text, so the reading ends with what each set holds.

The forms are thus known in two modules. `AtlasReadingTest` holds them together: none of the library's 1,100 definitions may show a tag.
It also makes single edits of twenty kinds to the translated texts, such as another table in one branch or a dropped `WHOLLY`. Each must change the reading.

| The library, and three studies on GiBleed | Before | After |
| --- | --- | --- |
| Size of all readings | 3.6 MB | 1.9 MB |
| Time for all readings and outlines, cold, on a busy machine | 0.5 s | 0.7 s |

## Wrong guesses

- We took the standard and the source set to be two sets. One definition uses the same for both, and read as tags.
- ATLAS's three limits usually all say "first". Printed one by one they suggested three choices, so a limit that cannot change anything is left out.
- An era is two nested periods in our language, and took eight lines. It now takes one. That gives the gap plus the offset as the distance that joins two rows, since Circe's SQL does so, though ATLAS prints the gap alone.

## What is left

A set's name is in lower case, as in the text. A listed unit or sex appears twice, by code and by id. The timeline shows a rule of several criteria only by its name.
