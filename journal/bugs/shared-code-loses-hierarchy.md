# `UNDER` lost a code that a retired concept also had

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** A standard concept's patients were missing where a retired one with a lower id had its code.
- **Cause.** A shared code went to the lowest id, which had no place in the hierarchy.
- **Fix.** It goes to a standard concept first. Of two standard ones it still goes to the lower id, so `UNDER` misses the other at a site whose table lists only that one.
- **Cost.** A bit for each concept during a load; not measured.
- **Test.** The case `vocabulary-retired-twin`.
