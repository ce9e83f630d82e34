# The row cache missed a job that 256 others had followed

**Found.** A review of the code. With 300 jobs of another dataset after a done one, the next job with its seed had no
cache, so it would send its whole coreset again.

**Cause.** The search read the newest 256 records of all datasets and kinds.

**Fix.** It asks the job store for the dataset's jobs that hold coreset rows, and reads those until one fits.

**Test.** `CachedJobsTest.DoneJobIsFoundBehindManyUnrelatedJobs`.

**Cost.** A job with a new seed, k or ε reads the record of every stored clustering job of its dataset.
