# `UNDER` lost a code that another concept also had

- **Found by** a model testing this release's changes to the readers.
- **How it showed.** A standard concept's patients were missing where a retired one with a lower id had its code. Of two standard ones, the second's rows were missed at a site whose table lists only that one, and were found under the first's ancestors everywhere.
- **Cause.** A shared code went to the lowest id, and the vocabulary forgot who else had it.
- **Fix.** It goes to a standard concept first. The vocabulary lists its other users, and `UNDER` and `OMOP:id` tell their rows apart by the rows' ids (`SharedCodes`). An event with no ids is the owner's.
- **Cost.** The vocabulary's format goes to 3, and a gateway holds that list on its heap: at most 8 MiB of text, past which the load is refused. Sites read the tags of such codes. Speed not measured.
- **Test.** The cases `vocabulary-retired-twin` and `vocabulary-standard-twins`.
