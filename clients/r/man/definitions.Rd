\name{definitions}
\alias{definitions}
\alias{definition}
\alias{save_definition}
\title{Saved definitions of a Halvern network}
\description{Saves a query for good and for all to read, and finds those that others have saved.}
\usage{
save_definition(gateway, name, query = NULL, atlas = NULL)
definition(gateway, name_and_version)
definitions(gateway, search = "")
}
\arguments{
  \item{gateway, query, atlas}{As for \code{\link{cohort}}.}
  \item{name}{Such as \code{"diabetes"}. Each save adds a version, unless the newest has this text.}
  \item{name_and_version}{Such as \code{"diabetes@2"}.}
  \item{search}{Words that must all be in the name, author or text.}
}
\value{
\code{save_definition} gives the name and version, which a query uses as \code{SAVED "diabetes@2"}.
\code{definition} gives the text. \code{definitions} gives a data frame with a row for each version, and the columns
\code{name}, \code{version}, \code{query}, \code{who} and \code{time}.
}
