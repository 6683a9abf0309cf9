# A tab leaves no token behind

Three releases in a row let the next person at a tab see the last one's results. Each time a browser had kept a token at one gateway's address while the tab went on at another, and each fix taught the pages to hunt down one more case through [the ledger](sign-outs-in-the-ledger.md). A change of holder was never told to the network at all.

## The rule

A page removes its tokens as the tab leaves it. It keeps them only if the browser says that the next page is this same workbench, as at a reload.

**Why it holds.** To change hands or sign out at another gateway, a tab must first leave this one. The page then gets `pagehide`, and the only thing that spares its tokens is a `pageswap` that names the next page. The browser names that page only once it has arrived from the same origin, so a reload that fails spares nothing. After `pagehide` the page can store no token, even if the browser brings it back from memory with a sign-in half done.

A page that crashes gets no event. Nor does one whose scripts never loaded, which a reader of the first version pointed out. So the next page also discards whatever was not handed to it within 30 s, by a page that the browser names as the one before. It spares a duplicated tab, if an open page of that address holds the same token, and a page that the browser discarded to save memory, which never left.

A tab that comes back also forgets who was there. Otherwise the dialog would offer the next person that holder's history. The query that was being typed is put away under the holder's name.

| Option | Why not |
| --- | --- |
| Tell the network of a change of holder too | A fourth path. The token still lies at the other address, and the tab's two tokens cannot be linked. |
| Keep tokens only in memory | Every reload and duplicated tab would sign people out. |
| Keep them in `window.name`, which follows the tab | Any page that the tab visits may read it, and browsers clear it at different moments. |
| Decide only on arrival, by the kind of navigation | The token still lies in storage, where any page of that origin can read it. A failed Back that is then reloaded looks like a reload. |

The second guard of 0.6.0, that a returning tab drops its token after anyone's sign-out, is deleted. It was what made Sign out forget the issuer.

## The issuer's session

That is a cookie, and no page can see it. So the page keeps, apart from the tokens, the address at which each session that it began can be ended. The ID token in that address lets nobody in, and now also names the session to the ledger.

For a session that was begun at another gateway, I first sent every sign-out to the issuer. The tests then showed how odd that is for an admin who has only ever pasted a token. A tab now goes there if it may have been elsewhere: it has left this gateway once, or it came with over two pages in its history, which any trip to the issuer leaves. If the issuer has no such address, the page says so.

## What is left

- A tab that signed in at one gateway, and was then taken back to its very first page, looks new at another. Signing out there with a pasted token leaves the issuer's session.
- A session that the issuer replaced at a forced login has neither a cookie nor a token in the tab. The network ends its access tokens only if it was begun at the gateway of the sign-out.
- The price is one more sign-in after a visit to any other address. Only Chromium was tried.

`TabWalkTest` has the cases, and seeded walks. `-Dsteps=200` walks further.
