"""The web page's sessions that one caller has signed out of."""

from dataclasses import dataclass

MOST_LISTED = 256

SessionId = tuple[int, str]
"""The state's serial when the session began, and a random salt."""


@dataclass(frozen=True, slots=True)
class SignOuts:
    """To stay small it lists only the youngest. Every session that began by `ended_through` has ended too."""

    listed: tuple[SessionId, ...] = ()
    ended_through: int = -1

    def has_ended(self, session: SessionId) -> bool:
        return session[0] <= self.ended_through or session in self.listed

    def joined(self, other: "SignOuts") -> "SignOuts":
        both = sorted({*self.listed, *other.listed})
        unlisted = (serial for serial, _ in both[:-MOST_LISTED])
        return SignOuts(tuple(both[-MOST_LISTED:]), max(self.ended_through, other.ended_through, *unlisted))
