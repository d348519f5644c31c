"""The errors that the control API returns."""


class TineError(Exception):
    """A call failed. `code` is the control API's name for the reason."""

    code = "internal"


class Invalid(TineError):
    """The request is wrong as it stands."""

    code = "invalid"


class Denied(TineError):
    """The admin token is wrong."""

    code = "denied"


class NotFound(TineError):
    """No branch has that name."""

    code = "not_found"


class Exists(TineError):
    """A branch has that name already."""

    code = "exists"


class Discarded(TineError):
    """The branch was discarded during the call."""

    code = "discarded"


class Overtaken(TineError):
    """The target has taken another merge than the one in `after_merge`. Nothing was changed."""

    code = "overtaken"


class Owned(TineError):
    """A local mount owns the branch's files, and is in the way or does not answer. Nothing was changed."""

    code = "owned"


class Incomplete(TineError):
    """The branch may have lost writes, and its user has not accepted that. Nothing was changed."""

    code = "incomplete"


class OverLimit(TineError):
    """The call would pass a limit, which the message names. Nothing was changed."""

    code = "limit"


class Busy(TineError):
    """The cluster stayed overloaded. Nothing was changed."""

    code = "busy"
    retry_after: float | None = None
    """For a fork that was refused because of overload, the seconds after which to ask again."""


class Unavailable(TineError):
    """No node completed the call, which may or may not have taken effect."""

    code = "unavailable"


def from_reply(code: str, message: str, retry_after: float | None = None) -> TineError:
    error = {kind.code: kind for kind in TineError.__subclasses__()}.get(code, TineError)(message)
    error.code = code
    if isinstance(error, Busy):
        error.retry_after = retry_after
    return error
