# A `recruit` token could name a version that anyone might still save

- **Found by** a model testing 0.6.0, by reading.
- **How it showed.** `token create` took `recruit:a:trial@2:ID` with no `trial@2`. Whoever saved that version next chose the list, to which no site had consented.
- **Cause.** Only the role's form and its site were checked.
- **Fix.** The version must be saved first.
- **Cost.** A token that an earlier release made, and a role that single sign-on gives, are not checked.
- **Test.** `StudiesTest.noTokenIsMadeForAVersionThatAnyoneCouldStillSave`.
