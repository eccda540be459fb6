import os
import subprocess
import sys
from pathlib import Path


def run_with_bounds_checks(function):
    """Numba reads the variable at its import. An access outside an array then raises IndexError."""
    path = function.__code__.co_filename
    code = f"import runpy; runpy.run_path({path!r})[{function.__name__!r}]()"
    environment = os.environ | {"NUMBA_BOUNDSCHECK": "1"}
    root_directory = Path(__file__).parents[2]
    subprocess.run([sys.executable, "-c", code], env=environment, cwd=root_directory, check=True)
