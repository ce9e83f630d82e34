# A live node was reported as down after a rotation

**Found by** a test of certificate rotation. After `init --finish-rotation`, the next call on an idle connection failed, because its
handshake had used a certificate that was now revoked. A probe is not repeated, so it reported the node as down.

**Fix.** A reload of the credentials retires the idle connections, at the cost of one handshake each.

**Test.** `TlsTransportTest.ServerIsReachedWithoutAnErrorAfterARotation`.
