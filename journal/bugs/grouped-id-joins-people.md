# The id `1,000` was read as `1`

- **Found by** a model testing the clients and readers.
- **How it showed.** Persons 1 and 1000 were one member.
- **Cause.** Any zeros after a mark were taken for decimals.
- **Fix.** Three zeros after up to three digits are refused, unless `--decimal` names that mark.
- **Cost.** A column of decimals with three places needs `--decimal`.
- **Test.** The case `ids-as-numbers`.
