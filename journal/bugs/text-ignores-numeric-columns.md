# `>10.000` was 10 beside the number `12.000,5`

- **Found by** a model testing the readers of files.
- **How it showed.** A bound in text was off by a thousand, though the same file's `value_as_number` showed the mark.
- **Cause.** The earlier fix assumed that typed numbers show nothing. That holds for JSON and Parquet, but a delimited file spells them out.
- **Fix.** The load stops for `--decimal` if those numbers contradict how such a text would be read.
- **What failed.** The first fix let them settle the mark. Saving a sample as a German spreadsheet does then made `>1.030` over a thousand, since that respells numbers and leaves texts alone.
- **Cost.** A file with points in its numbers, commas in its texts, and a text with two readings now stops for `--decimal`.
- **Test.** `WrittenResultsTest.numbersThatContradictATextsReadingStopTheLoad`.
