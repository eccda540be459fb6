"""One-line descriptions of the errors that a command reports."""

from pathlib import Path

# A message may quote a value of any size from the input.
MAXIMUM_MESSAGE_LENGTH = 4000


def describe_error(error: Exception) -> str:
    """Return the error's message. That of an OSError names the path, without the error number."""
    if not isinstance(error, OSError) or error.strerror is None:
        return _shorten_message(str(error)) or type(error).__name__
    if error.filename is None:
        return error.strerror
    if isinstance(error, FileNotFoundError):
        return f"{error.filename} does not exist"
    if isinstance(error, IsADirectoryError):
        return f"{error.filename2 or error.filename} is a directory, not a file"
    if isinstance(error, NotADirectoryError):
        return f"{error.filename}: a component of the path is a file, not a directory"
    if isinstance(error, FileExistsError) and Path(error.filename).is_file():
        return f"{error.filename} is a file, not a directory"
    return f"cannot access {error.filename}: {error.strerror.lower()}"


def _shorten_message(message: str) -> str:
    if len(message) <= MAXIMUM_MESSAGE_LENGTH:
        return message
    part_length = MAXIMUM_MESSAGE_LENGTH // 16
    return f"{message[:part_length]} ... {message[-part_length:]}"
