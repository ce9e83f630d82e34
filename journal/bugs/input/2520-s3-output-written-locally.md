# An `s3://` output went to a local directory

- **Found by** an independent test of the clients.
- **Symptom:** `run`, `fetch`, `solve` and `CoresetKMeans.save` reported success, and wrote below `./s3:/`.
- **Cause:** Only the Parquet writer knew URIs. To every other writer, a URI was a relative path.
- **Fix:** `check_output_is_local` refuses a URI. `OutputFile`, `TemporaryDirectory`, the generator and the local cluster call it before they create anything.
- **Test:** `test_outputs_that_must_be_local_refuse_a_uri`.
- **Cost:** A local directory named `s3:` needs an absolute path.
