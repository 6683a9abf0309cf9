# Times the R client for sizes.py: r_client.R URL QUERY COUNT
library(halvern)

arguments <- commandArgs(trailingOnly = TRUE)
network <- gateway(arguments[1])
query <- arguments[2]
calls <- list(
  "count" = function() count_cohort(network, query)$count,
  "count, breakdown" = function() count_cohort(network, query, breakdown = TRUE)$count,
  "cohort" = function() nrow(cohort(network, query)),
  "cohort, OMOP" = function() nrow(cohort(network, query, format = "omop"))
)
for (name in names(calls)) {
  calls[[name]]()
  seconds <- system.time(found <- calls[[name]]())[["elapsed"]]
  cat(sprintf("R %s\t%.3f%s\n", name, seconds, if (found == as.numeric(arguments[3])) "" else " WRONG"))
}
