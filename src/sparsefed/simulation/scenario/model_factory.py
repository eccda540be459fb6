"""Loads a user's `model.factory`, and attributes the errors of that code to it."""

import pkgutil
import sys
import traceback
from collections.abc import Callable
from typing import Any

from sparsefed.errors import InputError
from sparsefed.simulation.scenario.definition import ModelSection


class FactoryError(InputError):
    """A user's model does not keep the contract of docs/own-models.md."""


def load_factory(section: ModelSection) -> Callable[..., Any]:
    # The directory is last, so that none of its files can hide a module that sparsefed imports.
    if section.module_directory not in sys.path:
        sys.path.append(section.module_directory)
    action = f"importing {section.factory} from {section.module_directory}"
    factory: object = call_model(action, pkgutil.resolve_name, section.factory)
    if not callable(factory):
        raise FactoryError(f"model.factory: {section.factory} is not a function")
    return factory


def call_model(action: str, function: Callable[..., Any], *arguments: object) -> Any:
    """Return the result of a user's `function`, or raise FactoryError with its source line."""
    try:
        return function(*arguments)
    except (Exception, SystemExit) as error:
        frames = [
            frame
            for frame in traceback.extract_tb(error.__traceback__)[1:]
            if "importlib" not in frame.filename and frame.filename != pkgutil.__file__
        ]
        location = f" ({frames[0].filename}, line {frames[0].lineno})" if frames else ""
        raise FactoryError(
            f"model.factory: {action} raised {type(error).__name__}: {error}{location}"
        ) from error
