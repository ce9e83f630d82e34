# Transport: blocking calls over a metered socket

## Problem

A job must report every byte that it puts on a socket, under TLS, and several jobs share the same peers. Service logic
is written as blocking calls, so that a simulation can run it. A host may carry 1,000 idle sites.

## Options

| Option | Outcome |
|---|---|
| Asio's asynchronous TLS stream with a Beast rate policy as the meter | Not built. Each blocking call would hand off to an I/O thread and back, and Asio's TLS engine copies every record through a BIO pair |
| Our own length-prefixed frames | Not built. It saves about 70 bytes a call, but the API needs an HTTP parser anyway |
| Beast's synchronous parser and serializer over OpenSSL with a custom BIO | Chosen |

The BIO calls `Socket`, which counts bytes, waits with `poll` and is the only place with timeouts. A connection belongs
to one call at a time, so a call's bytes are a difference of two counters. Nothing travels between calls: no session
tickets, no `close_notify`, and keepalive probes have no payload. In a test of 80 calls on 8 connections, the counts
equal the emulator's to the byte. Only one translation unit includes Beast.

## Progress

- A heartbeat is an HTTP 102 response. It is needed while the request is still arriving, not only while the handler runs:
  the client's write returns as soon as the kernel has the bytes, and a thin link can take far longer than the timeout to
  deliver them.
- A blocked writer cannot rely on `POLLOUT`, which waits for a third of the send buffer to drain. It treats any change in
  the kernel's send or receive queue as progress.
- A timeout counts four idle polls instead of comparing clocks, so a caller that was itself paused does not blame its peer.
- A stale pooled connection normally shows as readable before use. After a peer's reboot it fails only once written to.
  The request is then repeated only if under 2 KB were sent, since a large repeat would exceed the call's reserved bytes.

## Measurements

Loopback, client and server in one process, 32 virtual cores shared with compilers (load average about 14), one run each.

| Case | Direct | Through the emulator |
|---|---|---|
| First call: handshake bytes, time | 1.7 KB, 2 to 4 ms | 1.7 KB, 3 to 4 ms |
| Empty call on a pooled connection | 145 µs | 283 µs |
| 16 MiB replies, one connection | 1.09 GB/s | 1.05 GB/s |
| 1.5 GB in 1.9 MB replies, 200 connections | 0.22 s, 3.3 CPU s | 0.46 s, 4.4 CPU s |

In a profile of these and the emulator's cases, 71% of samples are in the kernel, led by wakeups and context switches;
AES-GCM takes 6% and `memmove` 8%. Removing the one copy through Beast's buffer would therefore gain little.

BBR is requested between coordinators and relays because it has no slow-start restart. On loopback it costs nothing
(1.11 against 1.09 GB/s). Its gain on a real long link is not measured: a proxy cannot show congestion control.

ThreadSanitizer reported a race inside OpenSSL when concurrent first handshakes filled the CA certificate's extension
cache. Certificates now fill it when they are parsed.
