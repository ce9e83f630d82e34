# Decisions: interfaces and operations

| Entry | Subject | Replaced by |
|---|---|---|
| [0007](0007-exit-handlers.md) | A double free at exit | |
| [0080](0080-package.md) | Packaging | |
| [0081](0081-python-package.md) | Python package | [0282](0282-in-process-fit.md), in part |
| [0082](0082-fetch.md) | Fetching a large coreset | |
| [0083](0083-status-page.md) | Status page | |
| [0111](0111-predict-assign-and-ingest.md) | predict, assign at small k, and ingest | [0230](../centers/0230-one-center-index.md), [0282](0282-in-process-fit.md), in part |
| [0262](0262-credentials-and-health.md) | Credentials and node health | |
| [0263](0263-progress-estimate.md) | The progress estimate | |
| [0282](0282-in-process-fit.md) | Fitting and predicting in the Python process | |
| [1741](1741-exact-incremental-labels.md) | Exact incremental labels | |
| [1900](1900-assign-reuses-earlier-labels.md) | assign reuses earlier labels | |
| [2120](2120-layers-of-the-source.md) | Layers of the source, and the parts of the job life cycle | |
