# Labels existed only at the holder that served `assign`

**Found by.** a review of the upgrade and the nightly recipe

**Symptom.** After a failover or a hedged call, `export-labels` at the site gave `not_found`, and losing the serving holder lost a
done job's labels.

**Cause.** Only the holder that answers the call writes a label file.

**Fix.** A holder without the file fetches the job's centers and transform, and labels the pinned rows again in a temporary
directory beside the output. The coordinator refuses if the rows were purged or retired. Labeling at every holder would double the
work and the centers' bytes, and still miss a holder that was down.

**Test.** `tests/interfaces/test_label_export.py`. The history check still requires a label file at a serving holder.

**Cost.** One new route. A site's key can now read the centers of a done assign job that labeled a site which it holds; such a job
may send them to it anyway. For a job of an earlier release, recomputed labels can differ from the stored ones on rows that
float32 could not resolve.
