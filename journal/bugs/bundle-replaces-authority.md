# `bundle` overwrote the authority's only key

- **Found by** a model testing the operator's tools.
- **How it showed.** With `ca.crt` missing, it made a new authority and exited 0. `status` then called all nodes unreachable. A node named `ca` would have replaced that file.
- **Cause.** The certificate alone decided whether the folder had ever had an authority.
- **Fix.** `bundle` stops if either half is there without the other, and refuses that name. No cost.
- **Test.** `LayoutTest.norIsTheAuthorityWhenItsCertificateIsLost` and `norByANodeOfItsName`.
