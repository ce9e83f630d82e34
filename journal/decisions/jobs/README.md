# Decisions: jobs and the job store

| Entry | Subject | Replaced by |
|---|---|---|
| [0002](0002-job-log-and-replay.md) | Recovery by log and replay | |
| [0055](0055-job-store.md) | Job store: one body of logic over two databases | [0260](0260-blobs-in-the-job-store.md), [0261](0261-postgresql-failures.md), in part |
| [0056](0056-job-life-cycle.md) | Job life cycle | [0250](0250-one-catalog-snapshot.md), in part |
| [0075](0075-derived-jobs.md) | Assign, recluster and transforms as jobs | [0220](../sampling/0220-sample-index.md), in part |
| [0117](0117-deleting-jobs.md) | Deleting jobs | [0260](0260-blobs-in-the-job-store.md), in part |
| [0250](0250-one-catalog-snapshot.md) | A job takes its versions from one snapshot of the catalog | |
| [0251](0251-admission-by-sample-share.md) | Admission and estimates follow a region's share of the sample | |
| [0260](0260-blobs-in-the-job-store.md) | Blobs in the job store | |
| [0261](0261-postgresql-failures.md) | Failures of PostgreSQL | |
| [1630](1630-postgresql-roles-publications-and-dumps.md) | PostgreSQL roles, publications, encodings and dumps | |
| [1780](1780-jobs-share-blobs.md) | Jobs share blobs | |
| [1781](1781-lineage-and-retention.md) | Which jobs inherit, and what relays keep | |
| [1880](1880-operations-and-series.md) | One host runs the night: operations and series | |
| [1921](1921-series-after-restore.md) | The catalog notes each result of a series | |
| [1960](1960-coordinator-memory.md) | The coordinator's memory | |
| [1962](1962-coordinator-estimates.md) | Estimates of the coordinator's memory and of a job's time | |
| [2081](2081-series-after-a-purge.md) | A series after a purge | |
| [2082](2082-years-of-use.md) | Years of use | |
| [2473](2473-ends-of-jobs-in-the-log.md) | The log has each end of a job without a result |
| [3160](3160-round-trips-before-the-first-part.md) | The round trips before an ordinary night's first part | |
