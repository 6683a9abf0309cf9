# `250,000` beside semicolons is read as 250

- **Found by** a model testing the clients and readers.
- **How it showed.** Platelets of `250,000` in a file with semicolons put the patient under 50,000, with exit code 0. Release 0.2.0's manual promised a refusal.
- **Cause.** `WrittenNumbers` lets the separator settle the decimal mark.
- **Fix.** Such a reading is a guess, which any later number like `2,5` confirms. A file that ends with the guess standing is refused at the guess's line and column. Parts that are read side by side are read again if the guess above them has changed, as they already were for the mark.
- **Cost.** A German file whose only fractions have three digits, such as specific gravities, now needs `--decimal comma`.
- **What failed.** Refusing such a number whenever no number above it has shown the mark also refused a sound file whose first value is `1,025` and whose second is `1.234,5`.
- **Test.** The case `thousands-beside-semicolons`, and `SavedFilesTest` on files of many parts.
