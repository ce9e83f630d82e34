# A substitute cannot confirm that a site has no rows

An independent test of the fix found that one dead node fails the late-row command, even if that site has no late rows.

| Option | Result |
|---|---|
| Accept an empty append, since it changes nothing | The command exits with 0 although the dead host has late rows that the other host lacks, and nobody repeats it |
| **Refuse empty local input at a substitute** | The other sites commit. The command exits with 3 and names the site, and the operator decides |

The manual states the refusal and how to go on. Input in an object store is the same for every host, and is not restricted.
