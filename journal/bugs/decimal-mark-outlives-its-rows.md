# A decimal mark outlived the text that had shown it

- **Found by** a model testing the readers of files.
- **How it showed.** After a whole `--replace` without that text, `>100,000` was still over 100.
- **Cause.** `TextMarks` started from the kept mark even for a whole extract.
- **Fix.** A whole extract starts from none. No cost.
- **Test.** The case `mended-text-frees-mark`.
