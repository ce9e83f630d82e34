# Journal

A decision's entry records the problem, the options with their measurements, and the failures. A bug's entry records how it was found, its cause,
the fix and its test. Numbers give the order. Names and figures are those of the entry's commit; the [manual](../README.md#documentation) describes the present.

| Area | Decisions | Bugs |
|---|---|---|
| Accuracy and the coreset | [decisions/coreset](decisions/coreset/README.md) | [bugs/coreset](bugs/coreset/README.md) |
| Seeding and sampling | [decisions/sampling](decisions/sampling/README.md) | |
| Encodings | [decisions/encodings](decisions/encodings/README.md) | |
| Centers and the solver | [decisions/centers](decisions/centers/README.md) | [bugs/centers](bugs/centers/README.md) |
| Segment IDs | | [bugs/segments](bugs/segments/README.md) |
| Rounding and value ranges | | [bugs/numerics](bugs/numerics/README.md) |
| Input files and sites | [decisions/input](decisions/input/README.md) | [bugs/input](bugs/input/README.md) |
| Catalog, partitions and copies | [decisions/catalog](decisions/catalog/README.md) | [bugs/catalog](bugs/catalog/README.md) |
| Jobs and the job store | [decisions/jobs](decisions/jobs/README.md) | [bugs/jobs](bugs/jobs/README.md) |
| Links and faults | [decisions/faults](decisions/faults/README.md) | [bugs/faults](bugs/faults/README.md) |
| Interfaces and operations | [decisions/interfaces](decisions/interfaces/README.md) | [bugs/interfaces](bugs/interfaces/README.md) |
| Tests and measurements | [decisions/testing](decisions/testing/README.md) | [bugs/testing](bugs/testing/README.md) |
| Reviews and audits | [decisions/reviews](decisions/reviews/README.md) | |

Four redesigns replace most of the earlier bug entries in their areas, also those marked as open: the [catalog log](decisions/catalog/1590-one-commit-point.md),
[origins](decisions/input/1600-origins-before-rounding.md), [input rules](decisions/input/1610-input-rules-on-structure-and-names.md) and [segment IDs by overlap](decisions/centers/1620-segment-ids-by-overlap.md).
