# The Python client failed just after `init --revoke` of the only coordinator

**Found by** an independent test of the operator's tools.

**Cause.** The client read the revocation at once, and did not retry a failed verification. The coordinator loads its new certificate up to
a second later.

**Fix.** The client retries verification for two seconds. It sends nothing to a coordinator that it has not verified.

**Test.** `test_python_client_waits_for_a_coordinator_to_load_its_new_certificate`.

**Cost.** A wrong CA file is reported two seconds later.
