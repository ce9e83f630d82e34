# A deleted job's coreset and pins stayed after its only dependent was cancelled

**Found.** An independent test of the core. The job was in no list, but its sampled rows and its pins were still stored
after 20 s and a restart.

**Cause.** Only a deletion looked for deleted jobs without dependents. A dependent that ended without a result, or a
crash between a deletion's two commits, left the job until some client deleted another.

**Fix.** The leader also looks at the start of its term, after a failed deletion, and after a job with a source has
ended without a result.

**Test.** `tests/interfaces/test_dependent_jobs.py` and
`JobDependentsTest.DeletedJobIsPurgedOnceItsOnlyDependentEndsWithoutAResult`.

**Cost.** Each of those events reads every job's record once, as a deletion does.
