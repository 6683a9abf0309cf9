# Pseudonyms that began with `local:` were accepted, and prefixed again

- **Found by** a model testing the clients and loaders.
- **How it showed.** A local source that was refreshed from the site's export renamed `local:a:17` to `local:a:local:a:17`. Another site could load `local:a:17` and join it.
- **Cause.** Nothing checked the prefix.
- **Fix.** `LocalIds` refuses any such name but the site's own, on every way in, and adds the prefix only where it is missing.
- **Cost.** None.
- **Test.** The case `local-prefix`.

The manual said that no pseudonym may begin with `local:`. Refusing all would have stopped an export from loading back, and a local patient's event from being corrected by id, and both are promised too.
