"""Patches for `inject_patch` that imitate other Python builds, containers and resolvers."""

import ctypes
import os
import socket

_PR_SET_CHILD_SUBREAPER = 36  # From linux/prctl.h.


def delete_names_that_conda_lacks():
    vars(os).pop("memfd_create", None)
    vars(socket).pop("TCP_NOTSENT_LOWAT", None)


def adopt_orphans():
    """Become the parent of orphaned descendants, as a container's first process does."""
    assert ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, 1) == 0
