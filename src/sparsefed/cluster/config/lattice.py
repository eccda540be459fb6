"""The lattice in `manifest.json` is chosen with the downlink, which `cluster.toml` can change."""

from sparsefed.budget.recipe import PRESETS, Downlink
from sparsefed.budget.settings import Settings
from sparsefed.errors import InputError
from sparsefed.model.manifest import Manifest


def check_lattice(manifest: Manifest, settings: Settings) -> None:
    """Raise InputError if the built-in forecaster's lattice was chosen for another downlink."""
    recipe, is_fine = settings.get_recipe(), manifest.index_dtype.itemsize > 1
    if recipe.downlink == Downlink.EXACT and is_fine == PRESETS[settings.preset].needs_fine_lattice:
        return  # It publishes whole steps of any lattice, and the preset's rates fit this one.
    if "forecaster" in manifest.attributes and is_fine != recipe.needs_fine_lattice:
        raise InputError(
            f"the preset {settings.preset!r} with the downlink {recipe.downlink.value!r} needs a "
            f"{'coarse' if is_fine else 'fine'} lattice, which manifest.json does not have. Create "
            "the directory with 'sparsefed init --preset', or undo the change in cluster.toml; a "
            "restored backup brings its own settings"
        )
