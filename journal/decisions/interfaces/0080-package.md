# Packaging

**Problem.** The programs load about 110 MB of shared libraries from the conda environment through an absolute RPATH, so
they ran only on the build host.

| Option | Outcome |
|---|---|
| Ship the conda environment | Not tried: it includes compilers, Python and PostgreSQL |
| Link statically | Not tried: it needs our own builds of Arrow and its dependencies |
| Copy what `ldd` lists, strip it, set `$ORIGIN` | Chosen: a 44 MB tarball in 15 s, which needs only glibc |

conda writes its prefix into libraries, for example as the directory from which OpenSSL loads its configuration and
modules. That path may belong to any user on another host. The packager overwrites it with slashes of the same length,
and a test checks that no file still has it.

## Procedures tried

On loopback, with each daemon holding only its own key. The first five are tests.

- Certificate renewal one node at a time, token renewal, adding a site, retiring a site, restoring SQLite and a site.
- From the tarball: replacing the CA during a job, moving a site, `pg_dump` and `pg_restore`, and promoting a synchronous
  PostgreSQL replica, after which the last done job was still done.
- A second build with another protocol version, as one site and as one relay: the job named the node and both versions.
  With every node upgraded, a rerun was identical.

The systemd unit passes `systemd-analyze verify`, but was not started: the test host does not run systemd.

The protocol version is the only thing that keeps two releases from sharing a job. Two sites that sample differently would
give a valid but irreproducible result, so such a change must raise it.
