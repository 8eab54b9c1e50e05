"""The exceptions of this package."""

from .text import escape_unprintable


class VumaraError(Exception):
    """The base class of every exception in this package."""

    def __str__(self) -> str:
        return escape_unprintable(super().__str__())


class ConfigError(VumaraError):
    """A cluster, layout or key file is invalid."""


class EncodingError(VumaraError):
    """A value does not fit its type, or bytes are not a valid encoding."""


class ForkedProcessError(VumaraError):
    """A client is used in another process than the one that has created it. Nothing was sent."""


class KeysRevokedError(VumaraError):
    """Three replicas certified that the key generation of a device is not the current one."""


class LayoutMismatchError(VumaraError):
    """Three replicas certified that the layout of a device is not the cluster's."""


class CommandPendingError(VumaraError):
    """The previous command of a dispatcher has no certified reply yet."""


class RecoveredError(VumaraError, TimeoutError):
    """A recovery has abandoned a command, which may have executed. No reply will come."""
