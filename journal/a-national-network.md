# A national network

## The question

**Does a network of 300 sites and 200 million patients start, load and answer exactly, and what stops it first?** The walls come from patients and sites, so each patient gets about 20 events. One machine cannot say: 300 processes and their data need about 400 GB, and a gateway's directory 11 GB more.
