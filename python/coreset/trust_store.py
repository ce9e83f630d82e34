"""The contents of ca.crt: the CAs, and lines "revoked-before UNIX_SECONDS NODE". See src/rpc/trust_store.h."""

import re
import ssl
from pathlib import Path
from typing import Any

from coreset.errors import NotFoundError

MAX_PREFIX_SIZE_BYTES = 64
# A name that is long or has reserved characters is stored as a sanitized prefix, a period and a checksum.
REVOCATION_PATTERN = re.compile(rb"^revoked-before (\d+) ([^.\s]+\.?)", re.MULTILINE)


class TrustStore:
    """One state of the file. Unlike create_default_context, `context` trusts no system CA."""

    def __init__(self, ca_file: Path) -> None:
        self._ca_file = ca_file
        self.context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self.context.minimum_version = ssl.TLSVersion.TLSv1_3
        try:
            self._contents = ca_file.read_bytes()
            self.context.load_verify_locations(ca_file)
        except OSError as error:
            raise NotFoundError(f"cannot load a certificate from ca_file={ca_file}: {error}") from None

    def reload_file(self) -> "TrustStore":
        """Returns the file's present state, or this one while it is unreadable, as during a copy."""
        try:
            return self if self._ca_file.read_bytes() == self._contents else TrustStore(self._ca_file)
        except (OSError, NotFoundError):
            return self

    def check_is_not_revoked(self, certificate: Any) -> None:
        """Takes the result of SSLSocket.getpeercert."""
        name = dict(attributes[0] for attributes in certificate["subject"]).get("name", "")
        prefix = re.sub(rb"[^\w-]", b"_", name.encode()[:MAX_PREFIX_SIZE_BYTES])
        stored_name = prefix if prefix == name.encode() else prefix + b"."
        start_unix_seconds = ssl.cert_time_to_seconds(certificate["notBefore"])
        for unix_seconds, node in REVOCATION_PATTERN.findall(self._contents):
            if node in (b"*", stored_name) and start_unix_seconds < int(unix_seconds):
                raise ssl.SSLCertVerificationError(ssl.SSL_ERROR_SSL, f"the certificate of node={name} was revoked")
