# OMOP at full size

## The question

ATLAS definitions have run on at most 53 million rows at four sites of one machine. **Does realistic OMOP of three billion events or more fit the full-size machines, and what then sets the p99 of the library's definitions, as the page asks?** With 60 sites far more patients need a merge than with four, every site gets every concept set, and the summaries cross real links. One machine holds neither the data nor the links.

A second run asks: **do abridged plans remove the tail that the first run found, on the definitions that were kept back?** Their gain is in bytes to 60 sites, which four sites on one machine do not show.
