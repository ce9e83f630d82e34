# Stored values indexed tables without a bound

**Found by** a review of the code (0360), then by two new fuzzers: a heap overflow, a division by zero, and allocations sized by a
stored dimension or by an index file's directory. Each needs a wrong value behind a valid checksum.

**Cause.** The readers of stored coresets, centers, profiles and index directories trusted their tables to agree.

**Fix.** They check the tables first. A result gives `data_loss`, and an index file is rebuilt.

**Tests.** `ResultReaderTest`, `IndexFileTest`, `stored_job_fuzzer` and `index_file_fuzzer`. In 150 s each under ASan and UBSan on a
loaded host, the fuzzers ran 1,448 and 7,177 inputs without a finding, which is shallow.
