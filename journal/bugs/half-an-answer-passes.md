# Half of an answer passed for a complete one

- **Found by** a model testing the clients.
- **How it showed.** Behind a proxy that ends bodies by closing the connection, a cut answer made `query --json` print `null` and exit 0.
- **Cause.** A body that is no JSON became a missing node, which suits a proxy's error page. With status 200, that counted as complete.
- **Fix.** Such a reply is a failed attempt, and the client moves on. The same held for a cut zip, and for Python and R, which raised a parser's error and tried no other gateway. All three now accept only whole JSON or a whole zip. Python also moves on after an error page that is not UTF-8.
- **Cost.** Python and R parse a count's JSON twice; not timed.
- **Tests.** `HalvernClientTest.halfOfAReplyIsAskedForAgain`, and `half` in the packages' tests.
