# A waiting query asks nothing again while any missing site is down (open)

- **Found by** a model checking the promises under faults, twice.
- **How it shows.** Sites b and c were down, and `waitMs` was 25 s. Site b returned after 7 s, and the answer 18 s later still named it, with the old bounds. If c is retired during a wait, the request waits to its end and has no `lostSites`.
- **Cause.** `Waiting.answer` asks again only once no missing site is down.
- **Not fixed, and not yet tried.** It could ask again whenever the set of sites that are down changes, and every 10 s or so.
- **Test.** None yet.
