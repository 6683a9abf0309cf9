# An example or a History entry replaced text that was never run

- **Found by** a model testing the workbench in a browser.
- **How it showed.** On a phone there was no way back. A link that was opened again showed an old edit.
- **Cause.** Only Ctrl+Z undid it, and a draft was restored on any arrival at the same address.
- **Fix.** The page offers to bring the text back. A link that is opened anew shows its own query.
- **Cost.** None.
- **Test.** `WorkbenchMishapsTest.textThatAnExampleReplacedCanBeBroughtBack`. Also `aLinkThatIsOpenedAgainShowsItsOwnQuery`.
