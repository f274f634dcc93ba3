"""A client's token and TLS settings."""

import os
import re
import ssl
from dataclasses import dataclass

from ._process import get_process
from ._validation import create_type_error

# Leaves room for the other fields in a Hello of 16 KiB.
_MAX_TOKEN_SIZE = 16_000


@dataclass(frozen=True)
class TLSConfig:
    """Paths of PEM files. Without `ca_file`, the system's root certificates are used."""

    ca_file: str | os.PathLike[str] | None = None
    certificate_file: str | os.PathLike[str] | None = None
    key_file: str | os.PathLike[str] | None = None

    def __post_init__(self) -> None:
        for name, path in vars(self).items():
            if path is not None and not isinstance(path, (str, os.PathLike)):
                raise create_type_error(name, path, "a path")
            if path == "":
                raise ValueError(f"{name} is empty; expected a path or None")
        if self.key_file is not None and self.certificate_file is None:
            raise ValueError("key_file is set without certificate_file")


class Credentials:
    """`token` is empty and `ssl_context` is None if the client has none."""

    def __init__(self, token: str | None, tls: TLSConfig | None) -> None:
        if token is not None and not isinstance(token, str):
            raise create_type_error("token", token, "str")
        if tls is not None and not isinstance(tls, TLSConfig):
            raise create_type_error("tls", tls, "qcommit.TLSConfig")
        self.token = (token or "").strip()
        if not re.fullmatch(r"[!-~]*", self.token):
            raise ValueError("token contains a character other than printable ASCII")
        if len(self.token) > _MAX_TOKEN_SIZE:
            raise ValueError(f"token has {len(self.token)} bytes; the limit is {_MAX_TOKEN_SIZE}")
        self.ssl_context = None
        if tls is not None:
            with get_process().openssl_lock:
                self.ssl_context = ssl.create_default_context(cafile=tls.ca_file)
                if tls.certificate_file is not None:
                    self.ssl_context.load_cert_chain(tls.certificate_file, tls.key_file)
