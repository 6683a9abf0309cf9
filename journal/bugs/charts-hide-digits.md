# The charts hid digits, and drew noise as peaks

- **Found by** a model testing the workbench in a browser.
- **How it showed.** At 320 pixels, ≈500 read as ≈50. For a `counts` token, years with 5 and 4 patients were peaks of ≈15.
- **Cause.** Eleven columns shared the width, whatever their counts' length. Any number got a bar, though blurring turns 10 into as much as 22.
- **Fix.** Each cell is a row, with its count in a column of its own width. A blurred count of up to 22 has no bar, and shows its upper bound. Many years stay columns, with their rows under them.
- **Cost.** The breakdown is taller.
- **Test.** `WorkbenchMisleadingTest`.
