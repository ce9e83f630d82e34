# Link emulator: a virtual transmit clock per direction

## Problem

Job time on thin links is the headline figure, so the emulator's rate must hold while the nodes saturate every core.
netem needs privileges and may be absent, and it does not count payload per node.

## Design

Each direction of a link keeps the time at which its transmitter becomes idle. A connection reads one chunk (2 ms of the
link, 1,460 bytes to 256 KiB), reserves the next interval, and reads again when that interval ends. One reservation per
connection makes the link a round robin without a scheduler. The chunk is delivered half a round trip later.

A late timer would leave the link idle, and a token bucket's burst allowance would hide that only by making short
messages too fast. Instead, a chunk that was already waiting in the socket is backdated to the end of its predecessor, by
at most 50 ms. A chunk that was not waiting gets no credit.

`splice` was rejected without a trial: its two pipes add four descriptors to each of thousands of connections, and
copying costs only about 1 CPU second per 1.5 GB, spread over up to 8 threads.

## Measurements

One call per connection, on open connections; load average about 14 on 32 cores; one run each. The ideal is the bytes at
the link's rate plus one round trip.

| Link | Transfer | Ideal | Measured |
|---|---|---|---|
| 1 Mbit/s, 150 ms | 250 KB | 2.153 s | 2.155 s |
| 20 Mbit/s, 150 ms | 5 MB | 2.153 s | 2.154 s |
| 20 Mbit/s, 150 ms | 8 x 600 KB | 2.073 s | 2.071 to 2.074 s |
| 20 Mbit/s, 150 ms | 1 byte | 150.0 ms | 151.0 ms |
| 1 Gbit/s, 330 ms | 8 x 30 MB | 2.253 s | 2.248 to 2.285 s |
| 1 Gbit/s, 150 ms | 250 MB | 2.153 s | 2.351 s, including the handler's copy of the reply |

A first call takes three round trips (455 ms at 150 ms): TCP, TLS and the call.
