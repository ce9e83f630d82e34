# Python accepted a revoked coordinator

**Found by.** a review of the credentials

**Symptom.** After `init --revoke` of a coordinator, `Client` still sent it the API token.

**Cause.** OpenSSL ignores the revocation lines of `ca.crt`. The client also reloaded the file only after a failed verification,
so it kept trusting a CA that had been removed.

**Fix.** Each attempt uses the file's present contents, and checks the certificate against its revocations before it sends a
request. Browsers and Prometheus still cannot read those lines.

**Test.** `tests/interfaces/test_credentials.py`:
`test_python_client_refuses_a_revoked_coordinator_until_it_has_a_new_certificate`.

**Cost.** One read of a small file per request.
