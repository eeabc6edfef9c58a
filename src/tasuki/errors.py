"""The exceptions, divided by who must act. A program that does not fit gets a `Refusal` instead."""


class TasukiError(Exception):
    """The message is a whole sentence for a person, and names the place at fault."""


class InputError(TasukiError):
    """The input is wrong, and its sender must correct it. Nothing has changed."""


class UnsupportedError(InputError):
    """Valid P4 that uses a feature, named in the message, which cannot be split or run."""


class NotFoundError(TasukiError):
    """The caller named something that does not exist, or that is not theirs to see."""


class ForbiddenError(TasukiError):
    """The caller's token does not allow this."""


class EndedTokenError(ForbiddenError):
    """The caller's token was replaced, removed or rotated while the call was open."""


class DamagedError(TasukiError):
    """Stored data is not what was saved. The operator must repair it, or restore a backup."""


class ConflictError(TasukiError):
    """The caller acted on a state that has since changed, and must look again."""


class IncompatibleError(ConflictError):
    """This version or cluster cannot work with its peers or its store. The operator must run another."""


class QuotaError(TasukiError):
    """A tenant has reached a quota that the operator set."""


class TooFastError(QuotaError):
    """A tenant is over its rate. The same request may succeed later."""


class UnavailableError(TasukiError):
    """A temporary failure, after which the outcome is unknown. The caller should try again."""


class TooLateError(UnavailableError):
    """The request's time ran out before it was decided, and it will not be applied."""


class OvertakenError(UnavailableError):
    """An edit has replaced the version that a write was planned for. The write must be planned again."""


class DeposedError(UnavailableError):
    """This process no longer leads. Whether its last write took effect is for the next leader to find."""
