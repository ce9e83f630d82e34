# An assigned holder could not accept its copy

**Found by** an independent test of the operator's tools. After the log lost commits, `site-accept --replica-of` exited with 10 on a host with only its own certificate, and jobs stayed refused.

**Cause.** Every acceptance counted as a write to the site, and a transferred copy of a current partition needed an adoption, which is a command.

**Fix.** An assigned holder may accept without a command, and the acceptance binds its transferred copies of current partitions by name and digest. Adopting rows that the site lacks still needs the token.

**Test.** `test_assigned_holder_accepts_its_diverged_copy_without_the_token`.
