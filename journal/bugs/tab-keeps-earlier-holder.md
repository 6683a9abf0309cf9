# A tab kept an earlier user's access at another gateway

- **Found by** models trying the workbench of 0.6.0 as new users.
- **How it showed.** After a new token at one gateway, Back showed the earlier user's exact counts at the other. Sign out reached neither the issuer nor the network once the page had dropped its token, or a token was pasted over a sign-on. With two sessions it left a working token in storage.
- **Cause.** A tab kept a secret for each gateway's address, and only a sign-out hunted the others down.
- **Fix.** [A tab leaves no token behind](../a-tab-has-one-holder.md), which also says what that costs.
- **Test.** `TabWalkTest`. Two older tests that left the page and came back now sign in again.
