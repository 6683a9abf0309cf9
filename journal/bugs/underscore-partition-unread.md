# A table partitioned by `_load_date` was read as empty

- **Found by** a model testing input formats.
- **How it showed.** `measurement/_load_date=2024-02-01/` gave "0 rows read" and exit 0.
- **Cause.** Both the list of a table's parts and the check for unread files passed over every folder that starts with `_`.
- **Fix.** As in Spark, a name with `=` is a partition. The check for unread files now passes over only the known work folders, so rows under any other underscore stop the load. It also took a skipped file such as `measurement/_late.csv` for read, because its folder was.
- **Cost.** A folder such as `_old` with tables in it now stops the load.
- **Test.** `WholeInputTest`.
