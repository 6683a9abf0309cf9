# `250,000` beside semicolons is read as 250

- **Found by** a model testing the clients and readers.
- **How it showed.** Platelets of `250,000` in a file with semicolons put the patient under 50,000, with exit code 0. Release 0.2.0's manual promised a refusal.
- **Cause.** `WrittenNumbers` lets the separator settle the decimal mark.
- **Fix.** None yet.
- **What failed.** Refusing such a number whenever no number above it has shown the mark also refused a sound file whose first value is `1,025` and whose second is `1.234,5`. The reading has to stay provisional, and be refused at the end of the file if nothing confirmed it, across parts that are read side by side.
- **Test.** The case `thousands-beside-semicolons`, marked as a known bug.
