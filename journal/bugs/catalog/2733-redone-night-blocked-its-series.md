# Redoing a night whose first day was dropped blocked the series

**Found by** an independent test of nightly use. The job waited for its whole timeout, and the next night's submission exited with 8.

**Cause.** A dropped partition counted as late, although no scheduled ingest brings back a day that the window has passed.

**Fix.** If a dropped partition of the range precedes every current one, the job is refused at once with `not_found`. A day that was dropped inside the window is still awaited.

**Cost.** To redo such a night, ingest its first days before the submission.

**Test.** `test_night_whose_first_day_was_dropped_is_refused_without_waiting`.
