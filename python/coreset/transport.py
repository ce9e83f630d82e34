"""HTTPS requests to whichever coordinator leads."""

import errno
import http.client
import json
import math
import os
import ssl
import tempfile
import time
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import urlsplit

import numpy as np

from coreset.documents import StrPath
from coreset.errors import (
    ERROR_CLASSES_BY_CODE,
    CoresetError,
    InvalidArgumentError,
    PermissionDeniedError,
    ResourceExhaustedError,
    UnavailableError,
)
from coreset.trust_store import TrustStore

# A node checks for a new certificate every second, so a client may have the new CA file first.
CERTIFICATE_RELOAD_SECONDS = 2
FIRST_RETRY_DELAY_SECONDS = 0.01
MAX_RETRY_DELAY_SECONDS = 0.25
# Equals kProtocolVersion in src/rpc/wire_format.h. A coordinator with another one refuses every request.
PROTOCOL_VERSION = 15

Result = TypeVar("Result")


class RetryableResponseError(Exception):
    def __init__(self, message: str, leader_url: str | None) -> None:
        super().__init__(message)
        self.leader_url = leader_url


def parse_url(url: str) -> tuple[str, int]:
    try:
        parts = urlsplit(url)
        if parts.scheme == "https" and parts.hostname and parts.path in ("", "/"):
            return parts.hostname, parts.port or http.client.HTTPS_PORT
    except ValueError:
        pass
    raise InvalidArgumentError(f"url={url!r}, expected https://HOST:PORT")


def encode_body(body: dict[str, Any]) -> bytes:
    """Accepts NumPy scalars and arrays, and omits members that are None."""
    members = {name: value for name, value in body.items() if value is not None}
    try:
        return json.dumps(members, allow_nan=False, default=lambda value: value.tolist()).encode()
    except (AttributeError, ValueError) as error:
        raise InvalidArgumentError(f"cannot encode parameters={members!r:.300} as JSON: {error}") from None


def read_json(response: http.client.HTTPResponse) -> Any:
    return json.loads(response.read())


def map_temporary_array(directory: StrPath, shape: tuple[int, ...], dtype: np.dtype[Any]) -> np.ndarray[Any, Any]:
    """Returns an array in an unnamed file, whose space is allocated so that no write to the array can fail."""
    size_bytes = math.prod(shape) * dtype.itemsize
    try:
        with tempfile.TemporaryFile(dir=directory) as file:
            os.posix_fallocate(file.fileno(), 0, size_bytes)
            return np.memmap(file, dtype, shape=shape)
    except OSError as error:
        error_class = ResourceExhaustedError if error.errno == errno.ENOSPC else InvalidArgumentError
        raise error_class(
            f"cannot allocate size_bytes={size_bytes} in scratch_directory={directory}: {error.strerror}"
        ) from None


def read_npy(response: http.client.HTTPResponse, scratch_directory: StrPath | None = None) -> np.ndarray[Any, Any]:
    """Reads the body into the array's own memory, without a copy. That is a file if `scratch_directory` is set."""
    try:
        np.lib.format.read_magic(response)
        shape, _, dtype = np.lib.format.read_array_header_1_0(response)
    except ValueError as error:
        raise ConnectionError(f"cannot read the .npy header: {error}") from None
    if dtype.kind != "f":
        raise CoresetError(f"the array has dtype={dtype}, expected floating-point values")
    array = (
        np.empty(shape, dtype) if scratch_directory is None else map_temporary_array(scratch_directory, shape, dtype)
    )
    size_bytes = response.readinto(array.reshape(-1).view(np.uint8).data)
    if size_bytes != array.nbytes:
        raise ConnectionError(f"the body ended at size_bytes={size_bytes}, expected {array.nbytes}")
    return array


def decode_error(response: http.client.HTTPResponse) -> Exception:
    try:
        document = read_json(response)
        code, message = document["error"]["code"], document["error"]["message"]
    except (ValueError, KeyError, TypeError):
        # A load balancer in front of the coordinators answers in its own format.
        return RetryableResponseError(f"HTTP status={response.status}", None)
    if code == UnavailableError.code:
        return RetryableResponseError(message, (document.get("leader") or {}).get("url"))
    if "unknown parameter protocol_version;" in message:
        return InvalidArgumentError(
            f"the coordinator has an earlier protocol version than this package's {PROTOCOL_VERSION}; "
            "run the same release of coreset, coresetd and the Python package on both"
        )
    return ERROR_CLASSES_BY_CODE.get(code, CoresetError)(message)


def make_headers(token: str) -> dict[str, str]:
    token = token.strip()
    if not (token.isascii() and token.isprintable()):
        raise InvalidArgumentError("token has a character that is not printable ASCII")
    return {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}


class Transport:
    """Opens one connection per attempt, so it is safe to share between threads and to inherit by fork."""

    def __init__(
        self,
        urls: Sequence[str],
        ca_file: StrPath,
        get_token: Callable[[], str],
        retry_seconds: float,
        timeout_seconds: float,
    ) -> None:
        if not urls:
            raise InvalidArgumentError("urls is empty, expected at least one coordinator")
        make_headers(get_token())
        self._addresses = [parse_url(url) for url in urls]
        self._leader_address = self._addresses[0]
        self._get_token = get_token
        self._retry_seconds = retry_seconds
        self._timeout_seconds = timeout_seconds
        self._trust_store = TrustStore(Path(ca_file).absolute())

    def send_request(
        self,
        method: str,
        target: str,
        read_response: Callable[[http.client.HTTPResponse], Result],
        body: dict[str, Any] | None = None,
    ) -> Result:
        """Retries for `retry_seconds` after the first failure, and then once more per coordinator."""
        encoded_body = None if body is None else encode_body(body)
        versioned_target = f"{target}{'&' if '?' in target else '?'}protocol_version={PROTOCOL_VERSION}"
        address = self._leader_address
        candidates = list(dict.fromkeys([address, *self._addresses]))
        failures: dict[tuple[str, int], Exception] = {}
        first_failure_time = None
        final_attempt_count = 0
        delay_seconds = FIRST_RETRY_DELAY_SECONDS
        while True:
            trust_store = self._trust_store = self._trust_store.reload_file()
            connection = http.client.HTTPSConnection(
                *address, timeout=self._timeout_seconds, context=trust_store.context
            )
            try:
                with closing(connection):
                    connection.connect()
                    trust_store.check_is_not_revoked(connection.sock.getpeercert())
                    connection.request(method, versioned_target, encoded_body, make_headers(self._get_token()))
                    with connection.getresponse() as response:
                        if response.status != http.client.OK:
                            raise decode_error(response)
                        result = read_response(response)
                self._leader_address = address
                return result
            except (RetryableResponseError, OSError, http.client.HTTPException) as error:
                failure = failures[address] = error

            if isinstance(failure, ssl.SSLCertVerificationError) and trust_store.reload_file() is not trust_store:
                continue  # The CA was rotated during the attempt.
            reasons = "; ".join(f"{host}:{port}: {error}" for (host, port), error in failures.items())
            now = time.monotonic()
            first_failure_time = first_failure_time or now
            elapsed_seconds = now - first_failure_time
            if elapsed_seconds >= min(self._retry_seconds, CERTIFICATE_RELOAD_SECONDS) and all(
                isinstance(failures.get(candidate), ssl.SSLCertVerificationError) for candidate in candidates
            ):
                raise PermissionDeniedError(f"cannot verify any coordinator against ca_file: {reasons}")
            final_attempt_count += elapsed_seconds >= self._retry_seconds

            # Coordinators take turns, except that a named leader that has not failed yet comes first.
            candidates.remove(address)
            candidates.append(address)
            if isinstance(failure, RetryableResponseError) and failure.leader_url:
                leader_address = parse_url(failure.leader_url)
                if leader_address not in failures:
                    candidates = list(dict.fromkeys([leader_address, *candidates]))
            if final_attempt_count >= len(candidates):
                raise UnavailableError(
                    f"no coordinator served {method} {target} within retry_seconds={self._retry_seconds}: {reasons}"
                )
            address = candidates[0]
            time.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)
