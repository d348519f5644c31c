"""A branch's files over HTTP, with no mount."""

import base64
import contextlib
import errno
import http.client
import itertools
import json
import os
import random
import ssl
import time
import urllib.error
import urllib.request
import uuid
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Literal
from urllib.parse import unquote_to_bytes, urlencode, urlsplit

from ._connection import Connection, Repeats, SecureConnection, TooLate
from ._errors import Busy, TineError, Unavailable, from_reply

TreePath = str | os.PathLike[str]
"""A path from the root of a branch's tree, such as "src/main.py"."""

_SILENCE = 15.0  # seconds; a write may rightly wait 8 for a lease
_LISTINGS = 10  # begun before merges are taken to be too frequent

_ERRNOS = {
    "not_found": errno.ENOENT,
    "exists": errno.EEXIST,
    "not_dir": errno.ENOTDIR,
    "is_dir": errno.EISDIR,
    "not_empty": errno.ENOTEMPTY,
    "name_too_long": errno.ENAMETOOLONG,
    "not_permitted": errno.EPERM,
    "read_only": errno.EROFS,
}


@dataclass(frozen=True)
class Entry:
    """One name in a directory. `mode` has only the permissions, and `target` is a symbolic link's."""

    name: str
    kind: Literal["file", "dir", "symlink", "pipe", "socket"]
    mode: int
    size: int
    modified_ns: int
    target: str = ""


def _unquoted(text: str) -> str:
    return os.fsdecode(unquote_to_bytes(text))


class _NoRedirects(urllib.request.HTTPRedirectHandler):
    """A redirect would take the branch's secret elsewhere."""

    def redirect_request(self, *_: object) -> None:
        return None


class _Connector(urllib.request.HTTPHandler, urllib.request.HTTPSHandler):
    def __init__(self, tls: ssl.SSLContext | None, repeats: Repeats | None) -> None:
        urllib.request.AbstractHTTPHandler.__init__(self)
        self._tls, self._repeats = tls, repeats

    def http_open(self, req: urllib.request.Request) -> http.client.HTTPResponse:
        return self.do_open(Connection, req, repeats=self._repeats)

    def https_open(self, req: urllib.request.Request) -> http.client.HTTPResponse:
        return self.do_open(SecureConnection, req, repeats=self._repeats, context=self._tls)


class Files:
    """One branch's tree. It caches nothing, follows no symbolic link, and is safe to share between threads.

    A missing file and the like raise `OSError`, as on a disk. Anything else raises a `TineError`.
    """

    def __init__(self, urls: Sequence[str], user: str, secret: str, *, retry_for: float = 30, tls: ssl.SSLContext | None = None) -> None:
        self._urls = [*urls]
        self._authorization = "Basic " + base64.b64encode(f"{user}:{secret}".encode()).decode()
        self._retry_for = retry_for
        self._tls = tls

    @classmethod
    def from_env(cls) -> "Files":
        """The tree of the branch whose variables this process has, as from `tine env`. It needs no token."""
        try:
            scheme = "https" if os.environ["TINE_TLS"] == "true" else "http"
            urls = [f"{scheme}://{door}" for door in os.environ["TINE_S3_DOORS"].split(",")]
            return cls(urls, os.environ["TINE_USER"], os.environ["TINE_SECRET"])
        except KeyError as missing:
            raise ValueError(f"{missing} is not set; give this process the variables of 'tine env BRANCH'") from None

    def read(self, path: TreePath) -> bytes:
        """Returns one version of a file, whole."""
        return self._call("GET", "file", path)

    def write(self, path: TreePath, data: bytes | str, *, mode: int | None = None) -> None:
        """Sets a file's contents atomically, and makes it and its directories if need be. Text is written as UTF-8."""
        body = data.encode() if isinstance(data, str) else bytes(memoryview(data))
        self._call("PUT", "file", path, body, {} if mode is None else {"mode": f"{mode:o}"})

    def remove(self, path: TreePath) -> None:
        """Removes a file, or an empty directory."""
        self._call("DELETE", "file", path)

    def list(self, path: TreePath = "") -> list[Entry]:
        """A directory's entries, in byte order of their names. They never show part of a merge."""
        earlier = None
        for _ in range(_LISTINGS):
            page = json.loads(self._call("GET", "dir", path))
            entries, merged = page["entries"], page["merged"]
            while page["more"]:
                last = page
                page = json.loads(self._call("GET", "dir", path, query={"after": unquote_to_bytes(entries[-1]["name"])}))
                if page["merged"] != last["merged"] and page["named"] != last["named"]:
                    break
                entries += page["entries"]
            else:
                if page["merged"] == merged or entries == earlier:
                    return [
                        Entry(_unquoted(e["name"]), e["kind"], e["mode"], e["size"], e["modified_ns"], _unquoted(e.get("target", "")))
                        for e in entries
                    ]
                earlier = entries  # a merge may have edited some of them, unless the next listing is the same
        raise Busy(f"merges keep changing {path!r} while it is listed; try again, or list it in a fork")

    def _call(self, method: str, kind: str, path: TreePath, body: bytes | None = None, query: Mapping[str, str | bytes] = {}) -> bytes:
        """Repeats a request on one node after another. Its id makes a change happen once."""
        name = os.fsencode(path).removeprefix(b"./")
        target = f"/.tine/{kind}?{urlencode({'path': b'' if name == b'.' else name, **query})}"
        headers = {"Authorization": self._authorization, "Tine-Request-Id": uuid.uuid4().hex, "Content-Type": "application/octet-stream"}
        failing: float | None = None
        lost: Unavailable | None = None  # an attempt that may have changed something
        repeats = None if method == "GET" else Repeats()
        for attempt in itertools.count():
            url = self._urls[0]
            try:
                return self._attempt(urllib.request.Request(url + target, body, headers, method=method), repeats)
            except TooLate:
                raise Unavailable("a node failed during the change, which may have been made, and it is too late to repeat it") from lost
            except (Busy, Unavailable) as error:
                if isinstance(error, Unavailable):
                    self._urls = [*(other for other in self._urls if other != url), url]
                    refused = isinstance(error.__cause__, ConnectionRefusedError)
                    lost = lost if refused or method == "GET" else error
                if repeats and not lost:  # no attempt so far has changed anything
                    repeats = Repeats()
                failing = failing or time.monotonic()
                if time.monotonic() - failing >= self._retry_for:
                    raise lost or error from None
            except TineError as error:
                if lost:
                    raise Unavailable(f"a node failed during the change, which may have been made; another then said: {error}") from lost
                if error.code in _ERRNOS:
                    raise OSError(_ERRNOS[error.code], str(error), os.fspath(path)) from None
                raise
            time.sleep(random.uniform(0.5, 1) * min(0.01 * 2 ** min(attempt, 7), 1))
        raise AssertionError

    def _attempt(self, request: urllib.request.Request, repeats: Repeats | None) -> bytes:
        node = urlsplit(request.full_url)
        # Loopback is never proxied. None takes the proxies from the environment.
        proxies: dict[str, str] | None = {} if node.hostname in ("localhost", "127.0.0.1", "::1") else None
        handlers = urllib.request.ProxyHandler(proxies), _Connector(self._tls, repeats), _NoRedirects()
        try:
            with urllib.request.build_opener(*handlers).open(request, timeout=_SILENCE) as response:
                answer: bytes = response.read()
                return answer
        except urllib.error.HTTPError as refusal:
            with refusal, contextlib.suppress(ValueError, KeyError, TypeError, OSError, http.client.HTTPException):
                reply = json.load(refusal)
                raise from_reply(reply["code"], reply["message"]) from None
            kind = Unavailable if refusal.code >= http.client.INTERNAL_SERVER_ERROR else TineError
            raise kind(f"{node.netloc} answered {refusal.code}, and not as a Tine node of this release would") from None
        except (OSError, http.client.HTTPException) as error:
            cause = error.reason if isinstance(error, urllib.error.URLError) and isinstance(error.reason, OSError) else error
            if isinstance(cause, ssl.SSLCertVerificationError):
                raise cause from None
            raise Unavailable(f"{node.netloc}: {cause}") from cause
