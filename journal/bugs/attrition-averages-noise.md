# Two queries with attrition averaged the noise away

- **Found by** a model testing the clients, as a lead; `experiments/answers/averaging.py` then showed it on a cluster.
- **How it showed.** Two tables of 125 rows, with a rare code and without, gave its count to an error of 0.6, and exactly for 75% of 60 codes. That takes over 100 plain queries, so a day's queries bought some 250 small counts.
- **Cause.** Each row has noise of its own, and the table was charged as one query.
- **Fix.** A table counts as one query for every five rows begun. Those two now cost 50.
- **Not taken.** One noise for all rows would make their differences exact. A query for each row would tax every use of the workbench, which always asks for attrition; a breakdown already gives four numbers for one query.
- **Cost.** A `counts` token gets fewer long tables in a day. Tables of five rows still average five times as fast as plain queries.
- **Test.** `SecurityTest.aLongTableOfAttritionCountsAsSeveralQueries`.
