# OMOP at full size

## The question

ATLAS definitions have run on at most 53 million rows at four sites of one machine. **Does realistic OMOP of three billion events or more fit the full-size machines, and what then sets the p99 of the library's definitions, as the page asks?** With 60 sites far more patients need a merge than with four, every site gets every concept set, and the summaries cross real links. One machine holds neither the data nor the links.
