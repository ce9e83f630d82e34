# Empty arguments selected the defaults

**Found by** an independent test of the clients. `assign_labels(sites=[])` labeled every site, and an empty idempotency
key gave a new job on each retry.

**Cause.** The clients and the API treated an empty value as an absent one.

**Fix.** The API refuses both, and the clients no longer replace an empty key.

**Test.** `test_empty_site_list_and_empty_idempotency_key_are_refused`.

**Cost.** A program that sends an empty value for the default must omit it or send null.
