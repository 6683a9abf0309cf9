# One broken connection got a good load refused

- **Found by** a model testing [final refusals](../a-refusal-is-final.md). No release had this.
- **How it showed.** An upload broke off, and its retry got 409: "an earlier copy of this request was refused".
- **Cause.** The reader took the broken connection for a file that ends too soon, which is a 400. The site had just begun to remember a 400 by its key, though nobody had heard this one.
- **Fix.** A failure of the connection is a 503 before any reader sees it (`UnbrokenBody`).
- **Test.** `LateCopiesTest.anUploadThatBreaksOffIsNoRefusal`.
