# An active order with only a start was no span

- **Found by** a model testing the readers of files.
- **How it showed.** It lasted one day.
- **Cause.** Only a resource's own Period could be open.
- **Fix.** That of its instructions can too. An order that nobody closed thus goes on, as a condition does.
- **Test.** `RareInputsTest`.
- **A replaced expectation.** The case `fhir-repeated-elements` expected no end for such an order, which was this bug. It now expects an open one.
